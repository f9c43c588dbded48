//! Tells a retry from another reading in the same slot, where the slot's bit can't.
//!
//! A second device may have the same id. And after a blackout cluster time may have resumed too soon, so that a
//! rebooted device dates new readings into used slots. So a gateway acks a duplicate only once it has found that very
//! reading: in the feeder's newest blocks, where most retries are, or else in its log.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use itertools::{Either, Itertools};
use nordlicht_store::{Block, Reader, Row, Sought};
use nordlicht_wire::FeederId;

/// An authenticated reading whose slot is taken, perhaps by another.
#[derive(Clone, Copy, PartialEq)]
pub struct Suspect {
    pub row: Row,
    pub from: SocketAddr,
}

/// Suspects, each with whether its slot has that very reading, once the slot is found.
pub struct Findings(Vec<(Suspect, Option<bool>)>);

impl Findings {
    pub fn new(suspects: Vec<Suspect>) -> Self {
        let mut all = Vec::from_iter(suspects.into_iter().map(|suspect| (suspect, None)));
        all.sort_unstable_by_key(|(it, _)| it.row);
        // A device sends a reading again while it waits for a search.
        all.dedup();
        Self(all)
    }

    pub fn search(&mut self, block: &Block) {
        for (index, same) in block.compare(&self.0, |(suspect, _)| &suspect.row) {
            *self.0[index].1.get_or_insert(false) |= same;
        }
    }

    /// Those whose slot was found, and the others.
    pub fn split(mut self) -> (Vec<(Suspect, bool)>, Vec<Suspect>) {
        // One ack covers a seat's neighbouring slots if they come in order.
        self.0.sort_unstable_by_key(|(it, _)| (it.row.seat, it.row.window));
        self.0.into_iter().partition_map(|(suspect, same)| match same {
            Some(same) => Either::Left((suspect, same)),
            None => Either::Right(suspect),
        })
    }
}

/// Of each feeder, each suspect whose slot was found in the log, and whether the log has that very reading there.
pub fn vet(
    reader: &Reader,
    suspects: Vec<(FeederId, Vec<Suspect>)>,
) -> Vec<(FeederId, Vec<(Suspect, bool)>)> {
    let (mut sought, mut all) = (Sought::default(), BTreeMap::new());
    for (feeder, suspects) in suspects {
        suspects.iter().for_each(|it| sought.add(feeder, it.row.window..it.row.window.plus(1)));
        all.insert(feeder, Findings::new(suspects));
    }
    let search = |block: Block| all.get_mut(&block.feeder()).into_iter().for_each(|it| it.search(&block));
    if let Err(error) = reader.find(&sought, search) {
        tracing::warn!("can't read the log: {error}");
    }
    all.into_iter().map(|(feeder, findings)| (feeder, findings.split().0)).collect()
}

#[cfg(test)]
mod tests {
    use nordlicht_store::Encoder;
    use nordlicht_wire::{Values, Window};

    use super::*;

    #[test]
    fn a_search_tells_retries_from_rivals_and_from_slots_that_the_block_lacks() {
        let row = |window, seat, power_w| Row {
            window: Window(window),
            seat,
            values: Values { power_w, ..Values::default() },
            ..Row::default()
        };
        let slots = || (0..4).flat_map(|window| (0..300).map(move |seat| (window, seat)));
        // Dense planes are bitmaps, and sparse ones are lists.
        let is_saved =
            |(window, seat): &(u64, u32)| *window != 2 && seat % [1, 3, 1, 70][*window as usize] == 0;
        let saved =
            Vec::from_iter(slots().filter(is_saved).map(|(window, seat)| row(window, seat, seat as i32)));
        let sent = slots().chain(slots()).map(|(window, seat)| row(window, seat, (seat + seat % 2) as i32));
        let mut findings =
            Findings::new(sent.map(|row| Suspect { row, from: ([127, 0, 0, 1], 1).into() }).collect());
        findings.search(&Encoder::default().encode(0, &saved));
        let (found, others) = findings.split();
        assert_eq!((found.len(), others.len()), (saved.len(), 1200 - saved.len()));
        assert!(
            found.iter().all(
                |(it, same)| is_saved(&(it.row.window.0, it.row.seat)) && *same == (it.row.seat % 2 == 0)
            )
        );
    }
}
