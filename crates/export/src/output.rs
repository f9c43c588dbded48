//! The file being written. It gets its name only once it is whole and synced.
//!
//! Each row ends with the caveats that were known when it was written. The last row is held back, and so has them all.

use std::fs::File;
use std::io::{Seek, Write};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use ::parquet::file::writer::SerializedFileWriter;
use anyhow::{Context, Result, bail, ensure};
use tempfile::{NamedTempFile, TempPath};

use crate::caveats::Caveats;
use crate::table::Table;
use crate::{csv, parquet, partial};

/// Records that a thread gathers before it writes: one row group.
const BATCH: usize = 1 << 19;
/// Text is ten times larger, and gains nothing from large batches.
const CSV_BATCH: usize = 1 << 14;
const POISONED: &str = "no thread panics while it writes";

enum Sink {
    Csv(Mutex<File>),
    Parquet(parquet::Layout, Box<Mutex<SerializedFileWriter<File>>>),
}

/// Threads share it, each with its own [`Batch`]. Dropped unfinished, it removes what it wrote.
pub struct Output<T: 'static> {
    table: Table<T>,
    sink: Sink,
    partial: TempPath,
    path: PathBuf,
    rows: AtomicU64,
    caveats: Caveats,
    held_back: Mutex<Option<T>>,
}

impl<T> Output<T> {
    pub fn create(path: &Path, table: Table<T>, caveats: Caveats) -> Result<Self> {
        let is_csv = match path.extension().map(|extension| extension.to_ascii_lowercase()) {
            Some(extension) if extension == "csv" => true,
            Some(extension) if extension == "parquet" => false,
            _ => bail!("--out must end in .parquet or .csv, and {} doesn't", path.display()),
        };
        ensure!(!path.is_dir(), "--out must name a file, and {} is a folder", path.display());
        let (mut file, partial) = partial::create(path)
            .map(NamedTempFile::into_parts)
            .with_context(|| format!("cannot write {}", path.display()))?;
        let sink = if is_csv {
            file.write_all(csv::header(table, None).as_bytes())
                .with_context(|| format!("cannot write {}", path.display()))?;
            Sink::Csv(Mutex::new(file))
        } else {
            let layout = parquet::Layout::new(table)?;
            let writer = layout.start(file)?;
            Sink::Parquet(layout, Box::new(Mutex::new(writer)))
        };
        let (rows, held_back) = Default::default();
        Ok(Self { table, sink, partial, path: path.to_owned(), rows, caveats, held_back })
    }

    pub fn batch(&self) -> Batch<'_, T> {
        let limit = if matches!(self.sink, Sink::Csv(_)) { CSV_BATCH } else { BATCH };
        Batch { output: self, records: Vec::new(), limit }
    }

    fn write(&self, records: &[T]) -> Result<()> {
        let caveats = self.caveats.words();
        match &self.sink {
            _ if records.is_empty() => {}
            Sink::Csv(file) => {
                let text = csv::encode(self.table, records, caveats.as_deref())?;
                file.lock().expect(POISONED).write_all(&text)?;
            }
            Sink::Parquet(layout, file) => {
                let group = layout.encode(self.table, records, caveats.as_deref())?;
                group.append_to(&mut file.lock().expect(POISONED))?;
            }
        }
        self.rows.fetch_add(records.len() as u64, Relaxed);
        Ok(())
    }

    /// Returns the number of rows.
    pub fn finish(self) -> Result<u64> {
        let last = self.held_back.lock().expect(POISONED).take();
        self.write(last.as_slice()).with_context(|| format!("cannot write {}", self.path.display()))?;
        let Self { table, sink, partial, path, rows, caveats, .. } = self;
        let finish = || {
            let file = match sink {
                Sink::Csv(file) => {
                    let mut file = file.into_inner().expect(POISONED);
                    if last.is_none() {
                        file.rewind()?;
                        file.write_all(csv::header(table, caveats.words().as_deref()).as_bytes())?;
                    }
                    file
                }
                Sink::Parquet(_, file) => parquet::finish(file.into_inner().expect(POISONED), &caveats)?,
            };
            file.sync_all()?;
            partial.persist(&path)?;
            anyhow::Ok(File::open(partial::folder(&path))?.sync_all()?)
        };
        finish().with_context(|| format!("cannot write {}", path.display()))?;
        Ok(rows.into_inner())
    }
}

pub struct Batch<'a, T: 'static> {
    output: &'a Output<T>,
    records: Vec<T>,
    limit: usize,
}

impl<T> Batch<'_, T> {
    #[inline]
    pub fn push(&mut self, record: T) -> Result<()> {
        self.records.push(record);
        if self.records.len() < self.limit { Ok(()) } else { self.flush() }
    }

    pub fn flush(&mut self) -> Result<()> {
        if let Some(last) = self.records.pop() {
            let output = self.output;
            let earlier = output.held_back.lock().expect(POISONED).replace(last);
            self.records.splice(..0, earlier);
            output.write(&self.records).with_context(|| format!("cannot write {}", output.path.display()))?;
            self.records.clear();
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use ::parquet::file::reader::{FileReader, SerializedFileReader};
    use ::parquet::record::Field;

    use super::*;
    use crate::caveats::Caveat;
    use crate::table::Getter::{Flag, Int, Long, Real, Time, Word};

    const TABLE: Table<i32> = &[
        ("time", Time(|&n| 1_799_085_599_998 + n as u64)),
        ("int", Int(|&n| -n)),
        ("long", Long(|&n| i64::from(n) << 32)),
        ("real", Real(|&n| (n != 1).then_some(f64::from(n) / 4.0))),
        ("flag", Flag(|&n| n == 1)),
        ("word", Word(|&n| ["even", "odd"][n as usize % 2])),
    ];

    fn write(path: &Path, rows: i32) -> Output<i32> {
        let output = Output::create(path, TABLE, Caveats::default()).unwrap();
        let mut batch = output.batch();
        (0..rows).for_each(|n| batch.push(n).unwrap());
        batch.flush().unwrap();
        output
    }

    #[test]
    fn csv_has_a_header_and_utc_times() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("out.CSV");
        assert_eq!(write(&path, 3).finish().unwrap(), 3);
        let expected = "time,int,long,real,flag,word,caveats\n\
                        2027-01-04T17:59:59.998Z,0,0,0.0,false,even,\n\
                        2027-01-04T17:59:59.999Z,-1,4294967296,,true,odd,\n\
                        2027-01-04T18:00:00.000Z,-2,8589934592,0.5,false,even,\n";
        assert_eq!(std::fs::read_to_string(path).unwrap(), expected);
    }

    #[test]
    fn parquet_reads_back_with_no_row_group_or_several() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("out.parquet");
        for rows in [0, BATCH as i32 + 2] {
            write(&path, rows).finish().unwrap();
            let mut n = 0;
            for row in SerializedFileReader::new(File::open(&path).unwrap()).unwrap() {
                let expected = [
                    Field::TimestampMillis(1_799_085_599_998 + i64::from(n)),
                    Field::Int(-n),
                    Field::Long(i64::from(n) << 32),
                    if n == 1 { Field::Null } else { Field::Double(f64::from(n) / 4.0) },
                    Field::Bool(n == 1),
                    Field::Str(["even", "odd"][n as usize % 2].into()),
                    Field::Null,
                ];
                assert!(row.unwrap().get_column_iter().map(|column| column.1).eq(&expected), "row {n}");
                n += 1;
            }
            assert_eq!(n, rows);
        }
    }

    #[test]
    fn a_caveat_that_is_found_after_the_last_row_is_in_the_file() {
        let folder = tempfile::tempdir().unwrap();
        for rows in [0, 1, 3] {
            let [csv, parquet] = ["out.csv", "out.parquet"].map(|name| folder.path().join(name));
            for path in [&csv, &parquet] {
                let output = write(path, rows);
                output.caveats.warn(Caveat::Missing, "a gateway is lost");
                output.caveats.mark(Caveat::NotFinal);
                assert_eq!(output.finish().unwrap(), rows as u64);
            }
            let text = std::fs::read_to_string(csv).unwrap();
            assert!(
                text.ends_with("not_final missing\n") && text.lines().count() == rows as usize + 1,
                "{text}"
            );

            let file = SerializedFileReader::new(File::open(parquet).unwrap()).unwrap();
            let metadata = file.metadata().file_metadata().key_value_metadata().unwrap();
            assert_eq!(metadata[0].value.as_deref(), Some("not_final missing\nwarning: a gateway is lost"));
            let last = file.into_iter().last().map(|row| row.unwrap().into_columns().pop().unwrap().1);
            assert_eq!(last, (rows > 0).then(|| Field::Str("not_final missing".into())));
        }
    }

    #[test]
    fn an_unfinished_file_is_removed_and_replaces_nothing() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("out.csv");
        std::fs::write(&path, "earlier").unwrap();
        drop(write(&path, 3));
        assert_eq!(std::fs::read_to_string(path).unwrap(), "earlier");
        assert_eq!(folder.path().read_dir().unwrap().count(), 1);
    }
}
