//! A Parquet file that has no name until it is whole, so that a crash leaves nothing of it.

use std::fs::File;

use anyhow::{Context, Result};
use parquet::file::writer::SerializedFileWriter;

use crate::caveats::Caveats;
use crate::parquet::{Layout, finish};
use crate::sorted::no_room;
use crate::table::Table;

/// A reader of one device decodes one or two groups, and the list of all groups.
const GROUP_ROWS: usize = 1 << 19;

pub struct Draft<T: 'static> {
    table: Table<T>,
    layout: Layout,
    writer: SerializedFileWriter<File>,
    /// The next row group. It is written only once another row follows, so the last can have every caveat.
    records: Vec<T>,
    rows: u64,
}

impl<T> Draft<T> {
    pub fn new(table: Table<T>) -> Result<Self> {
        let layout = Layout::new(table)?;
        let writer = layout.start(tempfile::tempfile().with_context(no_room)?)?;
        Ok(Self { table, layout, writer, records: Vec::new(), rows: 0 })
    }

    pub fn extend(&mut self, records: impl IntoIterator<Item = T>) -> Result<()> {
        for record in records {
            if self.records.len() == GROUP_ROWS {
                self.write_group(None)?;
            }
            self.records.push(record);
        }
        Ok(())
    }

    fn write_group(&mut self, caveats: Option<&str>) -> Result<()> {
        self.layout
            .encode(self.table, &self.records, caveats)?
            .append_to(&mut self.writer)
            .with_context(no_room)?;
        self.rows += self.records.len() as u64;
        self.records.clear();
        Ok(())
    }

    /// Also returns the number of rows.
    pub fn finish(mut self, caveats: &Caveats) -> Result<(File, u64)> {
        if !self.records.is_empty() {
            self.write_group(caveats.words().as_deref())?;
        }
        Ok((finish(self.writer, caveats).with_context(no_room)?, self.rows))
    }
}
