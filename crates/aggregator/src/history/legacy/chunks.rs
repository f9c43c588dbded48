//! The bodies of chunk files of versions 1 to 6, frozen.
//!
//! Version 1 has all regions in one file, no breakdowns, no balances, and a shorter form of commands. Version 2 lacks
//! each row's sound feeders, and version 3 the evidence of its balance. Up to version 4, every spread is
//! [old](nordlicht_core::frequency::Spread::is_old). Version 6 ends with a set of feeders for each row, which nothing
//! needs any more. None has a cell's conflicts or eighths.

use std::sync::Arc;

use nordlicht_api::reply::Basis;
use nordlicht_core::Totals;
use nordlicht_wire::{FeederId, Fence, RegionId};

use crate::history::format::{Sums, restore};
use crate::window::balance::Balance;
use crate::window::chunk::{Chunk, ChunkKey, Grade, Logged, Row};

type Cell = (Sums, ([i64; 5], Option<[i64; 7]>));
type CommandV1 = (u64, RegionId, Fence, u16, i16, i16, u8, Basis, u16, (FeederId, FeederId), u32);
/// With its limits, and its part of a dispatch.
type Command = (CommandV1, Arc<[(FeederId, i16)]>, i16, i64);

pub fn decode(version: u8, key: ChunkKey, mut body: &[u8]) -> Option<Chunk> {
    let (mut chunk, mut before) = (Chunk::empty(key), Row::default());
    for place in &mut chunk.rows {
        let (grade, mut row) = take_row(version, &before, &mut body)?;
        before.cells.clone_from(&row.cells);
        for cell in &mut row.cells {
            let spread = &mut cell.breakdown.spread;
            (spread.is_old, cell.eighths) = (spread.is_old || version < 5 && spread.readings() > 0, 0);
        }
        *place = (grade, Arc::new(row));
    }
    chunk.logged = u64::from_le_bytes(take(&mut body)?);
    for _ in chunk.rows.iter().filter(|_| version > 5) {
        take::<Vec<u8>>(&mut body)?;
    }
    body.is_empty().then_some(chunk)
}

fn take<T: serde::de::DeserializeOwned>(bytes: &mut &[u8]) -> Option<T> {
    let (value, rest) = postcard::take_from_bytes(bytes).ok()?;
    *bytes = rest;
    Some(value)
}

fn take_row(version: u8, before: &Row, bytes: &mut &[u8]) -> Option<(Grade, Row)> {
    if version == 1 {
        let (grade, cells, commands): (Grade, Vec<Sums>, Vec<CommandV1>) = take(bytes)?;
        let cell = |(place, sums)| Totals {
            breakdown: Default::default(),
            ..restore(before.cell(place), (sums, Default::default()))
        };
        let commands = commands.into_iter().map(|it| command((it, Arc::default(), 0, 0))).collect();
        return Some((
            grade,
            Row { cells: cells.into_iter().enumerate().map(cell).collect(), commands, ..Row::default() },
        ));
    }
    let (grade, cells, commands, mut balance): (Grade, Vec<Cell>, Vec<Command>, Option<Balance>) =
        take(bytes)?;
    let cell = |(place, (sums, (often, seldom))): (usize, Cell)| {
        let seldom = seldom.map(|it| std::array::from_fn(|index| it.get(index).copied().unwrap_or(0)));
        restore(before.cell(place), (sums, (often, seldom)))
    };
    let sound = if version > 2 { take(bytes)? } else { Default::default() };
    if let Some(balance) = balance.as_mut().filter(|_| version > 3) {
        balance.evidence = take(bytes)?;
    }
    let cells = cells.into_iter().enumerate().map(cell).collect();
    Some((grade, Row { cells, commands: commands.into_iter().map(command).collect(), balance, sound }))
}

fn command((old, limits, dispatch, dispatch_w): Command) -> Logged {
    let (
        time_ms,
        region,
        fence,
        controller,
        activation,
        boost,
        classes,
        basis,
        frequency_mhz,
        feeders,
        limited,
    ) = old;
    Logged {
        time_ms,
        region,
        fence,
        controller,
        activation,
        boost,
        classes,
        basis,
        frequency_mhz,
        feeders,
        limited_feeders: limited,
        limits,
        dispatch,
        dispatch_w,
        reserve: None,
        products: Default::default(),
        recharge_w: 0,
    }
}

#[cfg(test)]
mod tests {
    use nordlicht_api::reply::Step;
    use nordlicht_core::frequency::Spread;
    use nordlicht_core::totals::Breakdown;

    use super::*;
    use crate::history::format::{self, difference};

    fn cell(counts: [u32; 3], mhz: [u16; 3], devices: u32) -> Totals {
        let breakdown =
            Breakdown { spread: Spread { counts, mhz, ..Spread::default() }, ..Breakdown::default() };
        Totals { readings: counts.iter().sum(), devices, breakdown, ..Totals::default() }
    }

    /// A chunk whose rows all have these cells, as it is read from a file of that version and then stored anew.
    fn stored_as(version: u8, grade: Grade, cells: &[Totals]) -> Chunk {
        let mut body = Vec::new();
        for row in 0..50 {
            let stored = |cell: &Totals| -> Cell {
                let (sums, (often, seldom)) =
                    difference(if row == 0 { Totals::default() } else { *cell }, *cell);
                (sums, (often, seldom.map(|it| std::array::from_fn(|index| it[index]))))
            };
            let row = (
                grade,
                Vec::from_iter(cells.iter().map(stored)),
                Vec::<Command>::new(),
                None::<Balance>,
                0u8,
            );
            body = postcard::to_extend(&row, body).unwrap();
        }
        body.extend(vec![0; if version > 5 { 8 + 50 } else { 8 }]);
        format::decode(&format::encode(&decode(version, ChunkKey::new(Step::Window, 7), &body).unwrap()))
            .unwrap()
    }

    fn median(chunk: &Chunk) -> u16 {
        Totals::median_mhz(chunk.rows[49].1.cells.iter()).unwrap()
    }

    #[test]
    fn old_files_keep_their_medians() {
        let medians = |cells: &[Totals]| [4, 5, 6].map(|it| median(&stored_as(it, Grade::Final, cells)));
        let odd = [cell([0, 11, 10], [0, 45_000, 49_901], 21), cell([1, 20, 0], [45_000, 50_200, 0], 21)];
        assert_eq!(medians(&odd), [49_901, 50_200, 50_200]);
        let fast = [cell([0, 80, 0], [0, 45_000, 0], 10), cell([0, 20, 0], [0, 50_000, 0], 20)];
        assert_eq!(medians(&fast), [45_000, 50_000, 50_000]);
        assert_eq!(stored_as(6, Grade::Final, &fast).rows[49].1.cells, fast);
    }

    #[test]
    fn so_do_longer_windows_that_are_added_up_from_them() {
        let parts = [cell([0, 11, 5], [0, 45_000, 49_901], 16), cell([0, 11, 4], [0, 45_000, 50_300], 15)];
        let medians = [4, 5].map(|version| {
            let stored = stored_as(version, Grade::Final, &parts);
            let sum = Totals::sum(stored.rows[0].1.cells.iter().copied().chain([Totals::default()]));
            let other = stored_as(version, Grade::Final, &[cell([0, 29, 0], [0, 50_200, 0], 29)]);
            median(&stored_as(5, Grade::Final, &[sum, other.rows[0].1.cells[0]]))
        });
        assert_eq!(medians, [49_901, 50_200]);
    }

    #[test]
    fn a_final_count_of_the_same_readings_moves_no_median_that_may_have_been_final() {
        let medians = [(4, Grade::Open), (5, Grade::Final), (5, Grade::Open)].map(|(version, grade)| {
            let mut new = stored_as(6, Grade::Final, &[cell([0, 9, 0], [0, 50_002, 0], 9)]);
            new.merge(&stored_as(version, grade, &[cell([0, 9, 0], [0, 50_000, 0], 9)]));
            median(&new)
        });
        assert_eq!(medians, [50_000, 50_000, 50_002]);
    }
}
