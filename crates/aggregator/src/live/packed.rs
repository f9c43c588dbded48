//! A chunk in memory. Once live views have passed it, each feeder's totals are kept as a column of differences, in a
//! quarter of the room. A late reading then rewrites one column.

use std::sync::Arc;

use nordlicht_api::reply::Step;
use nordlicht_core::Totals;

use crate::history::format::{decode_column, encode_column};
use crate::window::chunk::{Chunk, ChunkKey};

const ROWS: usize = ChunkKey::rows_of(Step::Window) as usize;

pub type Column = [Totals; ROWS];

/// Cheap to clone.
#[derive(Clone)]
pub struct HeldChunk {
    /// Without cells once it is packed. Its rows get their grades only as they go to history.
    pub chunk: Arc<Chunk>,
    /// Indexed by a feeder's place. One without readings may be empty or missing.
    columns: Option<Arc<Vec<Arc<[u8]>>>>,
    /// For each row, a number that changes whenever the row gains readings.
    pub edits: [u32; ROWS],
}

impl HeldChunk {
    pub fn empty(key: ChunkKey) -> Self {
        Self { chunk: Arc::new(Chunk::empty(key)), columns: None, edits: [0; ROWS] }
    }

    pub fn note_edit(&mut self, row: usize) {
        self.edits[row] = self.edits[row].wrapping_add(1);
    }

    pub fn is_packed(&self) -> bool {
        self.columns.is_some()
    }

    pub fn pack(&mut self) {
        let rows = &mut Arc::make_mut(&mut self.chunk).rows;
        let feeders = rows.iter().map(|(_, row)| row.cells.len()).max().unwrap_or(0);
        let column = |place| encode_column(rows.iter().map(|(_, row)| row.cell(place))).into();
        self.columns = Some(Arc::new((0..feeders).map(column).collect()));
        for (_, row) in rows.iter_mut().filter(|(_, row)| !row.cells.is_empty()) {
            *row = Arc::new(row.without_cells());
        }
    }

    pub fn column(&self, place: usize) -> Column {
        let mut column = [Totals::default(); _];
        if let Some(bytes) = self.columns.as_ref().and_then(|columns| columns.get(place)) {
            column.iter_mut().zip(decode_column(bytes)).for_each(|(cell, totals)| *cell = totals);
        }
        column
    }

    pub fn set_column(&mut self, place: usize, column: &Column) {
        let columns = Arc::make_mut(self.columns.as_mut().expect("only a packed chunk has columns"));
        columns.resize(columns.len().max(place + 1), Arc::default());
        columns[place] = encode_column(column.iter().copied()).into();
    }

    /// With its cells.
    pub fn unpacked(&self) -> Arc<Chunk> {
        let Some(columns) = self.columns.as_ref().filter(|columns| !columns.is_empty()) else {
            return self.chunk.clone();
        };
        let mut rows = Vec::from_iter(self.chunk.rows.iter().map(|(_, row)| row.without_cells()));
        for (place, bytes) in columns.iter().enumerate() {
            for (row, totals) in rows.iter_mut().zip(decode_column(bytes)).filter(|(_, it)| it.readings > 0) {
                row.widen(columns.len());
                row.cells[place] = totals;
            }
        }
        let rows = self.chunk.rows.iter().zip(rows).map(|((grade, _), row)| (*grade, Arc::new(row)));
        Arc::new(Chunk { rows: rows.collect(), ..*self.chunk })
    }
}
