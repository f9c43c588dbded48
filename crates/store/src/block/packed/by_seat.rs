//! Turns the rows of 64 seats round, so that each seat's values lie together.

use crate::block::group::{GROUP, Group, Lanes};

/// Keeps its buffers between words.
#[derive(Default)]
pub struct BySeat {
    planes: usize,
    /// The watts, the tones and the timings, each with spare groups at the end.
    turned: [Vec<Group>; 3],
    spare: Vec<Group>,
}

impl BySeat {
    /// Takes those three plane by plane. There may be no timings.
    #[inline(always)]
    pub fn turn(&mut self, lanes: impl Lanes, columns: [&[Group]; 3]) {
        self.planes = columns[0].len();
        self.spare.resize(self.planes, [0; GROUP]);
        for (rows, turned) in columns.into_iter().zip(&mut self.turned) {
            turned.resize(self.planes + 2, [0; GROUP]);
            if !rows.is_empty() {
                lanes.turn(rows, &mut turned[..self.planes], &mut self.spare);
            }
        }
    }

    /// The seat's, and whatever follows them.
    #[inline(always)]
    pub fn of(&self, seat: usize) -> [&[i32]; 3] {
        std::array::from_fn(|column| &self.turned[column].as_flattened()[seat * self.planes..])
    }
}
