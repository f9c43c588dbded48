//! After a restore has undone a move, the device is back on its old seat, and sends its unacked readings there. Its
//! other seat may have them, where no ledger of this feeder would show it. The coordinators' leader finds that out.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use nordlicht_core::Mono;
use nordlicht_core::message::sealed::{Filled, UnnamedMoves};
use nordlicht_core::ranges::{contains, merged};
use nordlicht_core::roster::SeatSet;
use nordlicht_wire::{FeederId, Seat, SeatId, Window};

use crate::feeder::Ledger;

/// A leader that has stopped asking may have been replaced by one that has not read the memos.
const QUESTION_LIFE: Duration = Duration::from_secs(3);

/// The windows in which other seats have readings of one feeder's devices.
#[derive(Clone, Debug, Default)]
struct Seats {
    named: BTreeMap<SeatId, Vec<(Window, Window)>>,
    /// Those of devices whose moves no memo names. Any seat may be theirs, unless its device is known to have `stayed`.
    unnamed: Option<Vec<(Window, Window)>>,
    stayed: SeatSet,
}

/// What a gateway has been told of such moves. It only grows.
#[derive(Default)]
pub struct Undone {
    /// When the leader last asked, unless it has told the outcome since.
    pub asked: Option<Mono>,
    /// A gateway that is away may have any earlier reading of the moved devices.
    pub doubted_until: Window,
    feeders: BTreeMap<FeederId, Arc<Seats>>,
    until: Window,
    /// The last of those that it has been told.
    unnamed: Arc<UnnamedMoves>,
    /// Whether intakes may have been told of anything.
    is_in_force: bool,
}

/// One feeder's part.
#[derive(Clone, Debug, Default)]
pub struct Elsewhere {
    /// No later reading is in doubt.
    pub until: Window,
    doubted_until: Window,
    /// None until the leader has had its say.
    seats: Option<Arc<Seats>>,
}

/// What a ledger has of the seats from the `first` on.
pub fn filled(ledger: &Ledger, first: Seat) -> Filled {
    let mut all = Filled::new();
    for word in first.index as usize / 64..words(ledger) {
        let (seen, mut starts) = (|window| ledger.get(window).map_or(0, |it| it.seen(word)), [Window(0); 64]);
        let bits = |of: u64| (0..if of == 0 { 0 } else { 64 }).filter(move |bit: &usize| of >> bit & 1 == 1);
        for (window, _) in ledger.since(Window(0)) {
            bits(seen(window) & !seen(window.minus(1))).for_each(|bit| starts[bit] = window);
            for bit in bits(seen(window) & !seen(window.plus(1))) {
                let seat = Seat { index: (word * 64 + bit) as SeatId, ..first };
                all.extend((seat.index >= first.index).then_some((seat, starts[bit]..window.plus(1))));
            }
        }
    }
    all
}

/// So many words of 64 seats hold all that it has.
fn words(ledger: &Ledger) -> usize {
    let each = ledger.since(Window(0)).filter_map(|(_, entry)| Some(entry.slot_bits().next()?.len()));
    each.max().unwrap_or(0)
}

/// The seats with a reading from after the `moves`. Only the filled windows prove that, as a device that has come back
/// may have had its others saved here since.
fn stayed(ledger: &Ledger, moves: &UnnamedMoves) -> SeatSet {
    let mut seen = vec![0; words(ledger)];
    for (_, entry) in
        ledger.since(moves.left_by).filter(|(it, _)| contains(&moves.filled, &(*it..it.plus(1))))
    {
        seen.iter_mut().enumerate().for_each(|(word, bits)| *bits |= entry.seen(word));
    }
    (0..64 * seen.len())
        .filter(|seat| seen[seat / 64] >> (seat % 64) & 1 == 1)
        .map(|it| it as SeatId)
        .collect()
}

impl Undone {
    pub fn is_asked(&self, now: Mono) -> bool {
        self.asked.is_some_and(|at| now.since(at) < QUESTION_LIFE)
    }

    pub fn on_told(&mut self, elsewhere: &Filled) {
        self.asked = None;
        for (seat, windows) in elsewhere {
            self.until = self.until.max(windows.end);
            let known = Arc::make_mut(self.feeders.entry(seat.feeder).or_default())
                .named
                .entry(seat.index)
                .or_default();
            *known = merged(known.iter().copied().chain([(windows.start, windows.end)]));
        }
    }

    pub fn on_unnamed<'a>(
        &mut self,
        moves: Arc<UnnamedMoves>,
        ledger: impl Fn(FeederId) -> Option<&'a Ledger>,
    ) {
        if moves == self.unnamed {
            return;
        }
        self.until = self.until.max(moves.filled.last().map_or(Window(0), |it| it.1));
        for &feeder in &moves.feeders {
            let seats = Arc::make_mut(self.feeders.entry(feeder).or_default());
            seats.unnamed = Some(merged(seats.unnamed.iter().flatten().chain(&moves.filled).copied()));
            seats.stayed = ledger(feeder).map(|it| stayed(it, &moves)).unwrap_or_default();
        }
        self.unnamed = moves;
    }

    /// Whether the intakes need [`Self::of`], if no reading before `floor` is taken.
    pub fn is_due(&mut self, is_awaited: bool, floor: Window) -> bool {
        let is_in_force = is_awaited || self.until.max(self.doubted_until) > floor;
        std::mem::replace(&mut self.is_in_force, is_in_force) || is_in_force
    }

    /// While the leader's word is `awaited`, that is the window before which readings wait for it.
    pub fn of(&self, feeder: FeederId, awaited: Option<Window>) -> Elsewhere {
        match (awaited, self.feeders.get(&feeder)) {
            (Some(until), _) => Elsewhere { until, ..Elsewhere::default() },
            (None, Some(seats)) => Elsewhere {
                until: self.until.max(self.doubted_until),
                doubted_until: self.doubted_until,
                seats: Some(seats.clone()),
            },
            (None, None) => Elsewhere::default(),
        }
    }
}

impl Elsewhere {
    /// Whether another seat has a reading of this one's device. None if that is not known yet.
    pub fn may_have(&self, seat: SeatId, window: Window) -> Option<bool> {
        if window >= self.until {
            return Some(false);
        }
        let Seats { named, unnamed, stayed } = &**self.seats.as_ref()?;
        let mut all = named.get(&seat).into_iter().chain(unnamed.iter().filter(|_| !stayed.contains(seat)));
        let is_doubted = window < self.doubted_until && all.clone().next().is_some();
        Some(all.any(|filled| contains(filled, &(window..window.plus(1))))).filter(|has| *has || !is_doubted)
    }
}

#[cfg(test)]
mod tests {
    use nordlicht_store::{Encoder, Row};

    use super::*;

    #[test]
    fn only_the_readings_that_a_ledger_has_are_taken() {
        let mut undone = Undone::default();
        let awaited = undone.of(3, Some(Window(90)));
        assert_eq!([89, 90].map(|it| awaited.may_have(0, Window(it))), [None, Some(false)]);
        let saved = [(4, 20), (5, 20), (5, 21), (5, 49), (5, 50), (70, 21)];
        undone.on_told(&filled(&ledger_of(&saved), Seat { feeder: 3, index: 5 }));
        undone.on_told(&Filled::new());
        assert_eq!(taken(&undone), saved[1..]);
    }

    #[test]
    fn the_readings_of_unnamed_moves_are_taken_from_every_seat_whose_device_may_have_left() {
        // Seat 1 is silent since the moves. The reading of seat 2 may have come after the restore.
        let ledger = ledger_of(&[(1, 20), (2, 35), (70, 40)]);
        let filled = vec![(Window(20), Window(21)), (Window(40), Window(41))];
        let mut undone = Undone::default();
        undone.on_unnamed(UnnamedMoves { feeders: vec![3], left_by: Window(30), filled }.into(), |_| {
            Some(&ledger)
        });
        let all = (0..80).filter(|seat| *seat != 70).flat_map(|seat| [(seat, 20), (seat, 40)]);
        assert_eq!(taken(&undone), Vec::from_iter(all));
        undone.doubted_until = Window(90);
        assert_eq!([1, 70].map(|seat| undone.of(3, None).may_have(seat, Window(50))), [None, Some(false)]);
    }

    fn ledger_of(saved: &[(SeatId, u64)]) -> Ledger {
        let mut ledger = Ledger::default();
        for &(seat, window) in saved {
            ledger.merge(
                &Encoder::default().encode(3, &[Row { seat, window: Window(window), ..Row::default() }]),
            );
        }
        ledger
    }

    fn taken(undone: &Undone) -> Vec<(SeatId, u64)> {
        let all = (0..80).flat_map(|seat| (0..60).map(move |window| (seat, window)));
        all.filter(|&(seat, window)| undone.of(3, None).may_have(seat, Window(window)).unwrap()).collect()
    }
}
