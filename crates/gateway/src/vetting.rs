//! Tells a retry from another reading in the same slot, where the slot's bit can't.
//!
//! A second device may have the same id. And after a blackout cluster time may have resumed too soon, so that a
//! rebooted device dates new readings into used slots. So a gateway acks a duplicate only once it has found that very
//! reading: in the feeder's newest blocks, where most retries are, or else in its log.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::ops::Range;

use itertools::{Either, Itertools};
use nordlicht_core::ClusterTime;
use nordlicht_store::{Block, Reader, Row, Sought};
use nordlicht_wire::{FeederId, MAX_AHEAD_MS, Window};

use crate::rivals::Seats;
use crate::vouching::Vouched;

/// Where the copy, and where former holders, may have readings that the ledger lacks.
pub type Lacking<'a> = (&'a BTreeSet<Window>, &'a Range<Window>);

/// For which of a feeder's windows a clear bit, and the roster, can be believed.
#[derive(Clone, Copy)]
pub struct Trust<'a> {
    from: Window,
    /// None is everywhere.
    lacking: Option<Lacking<'a>>,
    pub roster: &'a Vouched,
    rivals: Option<&'a Seats>,
    /// The windows of which a former holder that is away may have readings that were never acked.
    unacked_elsewhere: Option<&'a Range<Window>>,
    /// The windows of the offers that have yet to be fetched, by gateway.
    put_off: Option<&'a BTreeMap<u16, Range<Window>>>,
}

impl<'a> Trust<'a> {
    pub fn new(steady_since: Option<ClusterTime>, lacking: Option<Lacking<'a>>, roster: &'a Vouched) -> Self {
        let from = steady_since.map_or(Window::NEVER, |time| Window::of_ms(time.ms() + MAX_AHEAD_MS).plus(1));
        Self { from, lacking, roster, rivals: None, unacked_elsewhere: None, put_off: None }
    }

    pub fn with_put_off(self, offers: &'a BTreeMap<u16, Range<Window>>) -> Self {
        Self { put_off: Some(offers).filter(|it| !it.is_empty()), ..self }
    }

    pub fn with_rivals(self, seats: Option<&'a Seats>, unacked_elsewhere: &'a Range<Window>) -> Self {
        Self { rivals: seats, unacked_elsewhere: Some(unacked_elsewhere), ..self }
    }

    /// The seats that get no free slot of this window yet.
    #[inline]
    pub fn waiting(&self, window: Window) -> Option<&'a Seats> {
        self.rivals.filter(|_| !self.is_compared(window) || self.may_be_elsewhere(window))
    }

    /// Whether a misdated reading of this window could meet one that an absent gateway has.
    #[inline]
    pub fn may_be_misdated(&self, window: Window) -> bool {
        window < self.from && self.may_be_elsewhere(window)
    }

    #[inline]
    fn may_be_elsewhere(&self, window: Window) -> bool {
        self.unacked_elsewhere.is_some_and(|windows| windows.contains(&window))
    }

    #[inline]
    fn is_compared(&self, window: Window) -> bool {
        self.lacking.is_some_and(|(copy, formers)| !copy.contains(&window) && !formers.contains(&window))
            && self.put_off.is_none_or(|offers| offers.values().all(|it| !it.contains(&window)))
    }

    /// Whether a clear bit means that no other gateway has an acked reading in that slot.
    #[inline]
    pub fn covers_free(&self, window: Window) -> bool {
        window >= self.from || self.is_compared(window)
    }
}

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
        all.sort_unstable_by_key(|(it, _)| it.row.identity());
        // A device sends a reading again while it waits for a search.
        all.dedup();
        Self(all)
    }

    pub fn search(&mut self, block: &Block) {
        for (index, same) in block.compare(&self.0, |(suspect, _)| &suspect.row) {
            self.0[index].1.get_or_insert(same);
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
    use nordlicht_wire::Values;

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
