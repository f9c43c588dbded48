//! Readings that a device has sent under a seat which it didn't have in their window.
//!
//! A welcome usually names a device's newest seat, or none if it is revoked. So one that was moved twice, or booted just
//! before a move, or was moved and then revoked, would never learn the seat of some of its readings. The gateway that
//! gets such a reading asks the coordinators for the device's seats. It has the relays name the one that the device
//! needs next, and then tells the device that it has another.
//!
//! While no coordinator answers, it asks the gateways, which each search the tables of their own feeders. Some may be
//! away, so their hints can lead a device to a seat, but never refuse a reading.
//!
//! A device drops a refused reading, and it may have been reinstated unknown to this gateway. So a refusal takes the
//! coordinators' word, both on the device's seats and that no enrolment has changed them by the reading's window.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use nordlicht_core::message::roster::DEVICES_IN_A_QUESTION;
use nordlicht_core::roster::Term;
use nordlicht_core::{Mono, Roster};
use nordlicht_wire::{DeviceId, FeederId, HORIZON_WINDOWS, Key, ReadingHead, Refusal, Seat, Verdict, Window};

/// Readings that wait, and histories. The devices of further readings send them again.
const MOST: usize = 200_000;
/// The relays have this long to hear of a detour, before its device is told to ask them.
const ROUND: Duration = Duration::from_millis(40);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(250);
/// Then a reading from after a move is answered with that, and any other is left for its device to send again.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
/// The gateways are asked once the coordinators have left so many questions unanswered.
const MISSES: u32 = 2;
/// Each of them has to search its tables.
const ASK_GATEWAYS_EVERY: Duration = Duration::from_secs(1);
const NOT_ENROLLED: Verdict = Verdict::Refused(Refusal::NotEnrolled);

type History = Vec<(Seat, Term)>;

/// An authentic, valid reading, and the term of the seat that it names.
#[derive(Clone, Copy)]
pub struct Stray {
    pub device: DeviceId,
    pub key: Key,
    pub head: ReadingHead,
    /// Its [`nordlicht_wire::Reading::print`].
    pub print: u32,
    pub term: Term,
    pub from: SocketAddr,
}

/// What to send now.
pub struct Round {
    pub verdicts: Vec<(Stray, Verdict)>,
    pub detours: Vec<(DeviceId, Option<Seat>)>,
}

#[derive(Default)]
pub struct Misseated {
    /// The version of the roster that `histories` are at least as new as.
    version: u64,
    histories: BTreeMap<DeviceId, History>,
    /// No enrolment that the roster lacks counts before this window.
    pub confirmed_until: Window,
    /// As `histories`, from the gateways. Seats may be missing.
    hints: BTreeMap<DeviceId, History>,
    waiting: VecDeque<(Mono, Stray)>,
    /// Those whose detours went out in the last round.
    moved: Vec<Stray>,
    next_round: Mono,
    asked: Option<Mono>,
    /// Rises with each question that goes unanswered.
    turn: usize,
    /// The same since the last answer.
    misses: u32,
    asked_gateways: Option<Mono>,
}

/// What the tables of some `feeders` have of the seats of these devices.
pub fn hints(
    roster: &Roster,
    feeders: impl Iterator<Item = FeederId>,
    mut devices: Vec<DeviceId>,
) -> Vec<(DeviceId, History)> {
    devices.truncate(DEVICES_IN_A_QUESTION);
    devices.sort_unstable();
    let mut found = BTreeMap::<DeviceId, History>::new();
    for (feeder, roll) in feeders.filter_map(|feeder| Some((feeder, roster.roll(feeder)?))) {
        let Some(table) = roll.table().filter(|table| table.revision() >= roll.revision()) else { continue };
        for (index, device) in (0..).zip(table.devices()).filter(|(_, it)| devices.binary_search(it).is_ok())
        {
            found
                .entry(device)
                .or_default()
                .extend(table.term(index).map(|term| (Seat { feeder, index }, term)));
        }
    }
    Vec::from_iter(found)
}

impl Stray {
    /// The seat that its device is to take next, unless the reading is to be refused.
    fn next_seat(&self, history: &History, now: Window) -> Option<(Seat, Term)> {
        let covering = history.iter().find(|(_, term)| term.covers(self.head.window()));
        if self.head.window() < self.term.until {
            return covering.copied();
        }
        // Its device may have older readings still. After a revocation, its last seat refuses this one.
        let is_next = |(_, term): &&(Seat, Term)| {
            self.term.until <= term.from && term.from.max(now.minus(HORIZON_WINDOWS)) < term.until
        };
        let next = history.iter().filter(is_next).min_by_key(|(_, term)| term.from);
        next.filter(|_| self.term.moved || covering.is_some()).copied()
    }
}

impl Misseated {
    pub fn add(&mut self, now: Mono, stray: Stray) {
        if self.waiting.len() < MOST {
            self.waiting.push_back((now, stray));
        }
    }

    pub fn on_histories(&mut self, version: u64, histories: Vec<(DeviceId, History)>) {
        if self.histories.len() >= MOST {
            self.histories.clear();
        }
        if version >= self.version {
            self.histories.extend(histories);
            (self.asked, self.misses) = (None, 0);
        }
    }

    pub fn on_hints(&mut self, version: u64, hints: Vec<(DeviceId, History)>) {
        if self.hints.len() >= MOST {
            self.hints.clear();
        }
        for (device, seats) in hints.into_iter().filter(|_| version == self.version) {
            let known = self.hints.entry(device).or_default();
            known.retain(|(seat, _)| seats.iter().all(|(other, _)| other != seat));
            known.extend(seats);
        }
    }

    /// Decides on the waiting readings by this version of the roster, if a round is due.
    pub fn decide(&mut self, now: Mono, window: Window, version: u64) -> Option<Round> {
        if now < self.next_round || self.waiting.is_empty() && self.moved.is_empty() {
            return None;
        }
        self.next_round = now + ROUND;
        if std::mem::replace(&mut self.version, version) != version {
            self.histories.clear();
            self.hints.clear();
        }
        let mut verdicts = Vec::from_iter(self.moved.drain(..).map(|stray| (stray, Verdict::Moved)));
        let mut needed = BTreeMap::<DeviceId, (Seat, Term)>::new();
        self.waiting.retain(|&(since, stray)| {
            let hinted = || stray.next_seat(self.hints.get(&stray.device)?, window).map(Some);
            match self.histories.get(&stray.device).map(|it| stray.next_seat(it, window)).or_else(hinted) {
                Some(Some(next)) => {
                    let first = needed.entry(stray.device).or_insert(next);
                    *first = if next.1.from < first.1.from { next } else { *first };
                    self.moved.push(stray);
                }
                Some(None) if stray.head.window() < self.confirmed_until.max(stray.term.from) => {
                    verdicts.push((stray, NOT_ENROLLED))
                }
                _ if now.since(since) < ANSWER_TIMEOUT => return true,
                None if stray.term.moved && stray.term.until <= stray.head.window() => {
                    verdicts.push((stray, Verdict::Moved))
                }
                _ => {}
            }
            false
        });
        let mut detours = Vec::new();
        for (device, (seat, term)) in needed {
            // Without coordinators, a relay has no other way to learn a device's newest seat, and welcomes none without it.
            let hinted = self.hints.get(&device).filter(|_| !self.histories.contains_key(&device));
            let newest = hinted.into_iter().flatten().find(|(_, term)| term.is_open());
            detours.extend(newest.map(|(seat, _)| (device, Some(*seat))));
            detours.push((device, (!term.is_open()).then_some(seat)));
        }
        Some(Round { verdicts, detours })
    }

    /// The devices to ask about, and a number that picks the coordinator.
    pub fn question(&mut self, now: Mono) -> Option<(Vec<DeviceId>, usize)> {
        if self.waiting.is_empty() || self.asked.is_some_and(|at| now.since(at) < ASK_AGAIN_AFTER) {
            return None;
        }
        let mut devices = BTreeSet::new();
        for (_, stray) in &self.waiting {
            if devices.insert(stray.device) && devices.len() == DEVICES_IN_A_QUESTION {
                break;
            }
        }
        if self.asked.replace(now).is_some() {
            (self.turn, self.misses) = (self.turn + 1, self.misses.saturating_add(1));
        }
        Some((Vec::from_iter(devices), self.turn))
    }

    /// Whether the last question is to go to the gateways too.
    pub fn asks_gateways(&mut self, now: Mono) -> bool {
        let is_due =
            self.misses >= MISSES && self.asked_gateways.is_none_or(|at| now.since(at) >= ASK_GATEWAYS_EVERY);
        self.asked_gateways = if is_due { Some(now) } else { self.asked_gateways };
        is_due
    }
}

#[cfg(test)]
mod tests {
    use nordlicht_core::roster::{Roll, SeatTable};
    use nordlicht_wire::Interval;

    use super::*;

    /// On feeder 0 from window 10, on 1 from 20, and from 30 on feeder 2 or revoked.
    fn history(is_revoked: bool) -> History {
        let terms = [(10, Window(20), true), (20, Window(30), !is_revoked), (30, Window::NEVER, false)];
        let terms = terms.map(|(from, until, moved)| Term { from: Window(from), until, moved });
        (0..).map(|feeder| Seat { feeder, index: 0 }).zip(terms).take(3 - usize::from(is_revoked)).collect()
    }

    /// The feeder of the detour and the verdict, for a reading of `window` under the seat on `feeder`.
    fn fate(told: Option<History>, feeder: usize, window: u64) -> (Option<u16>, Option<Verdict>) {
        fate_on(told.clone().unwrap_or(history(false))[feeder], told, window)
    }

    /// The roster is confirmed up to window 38.
    fn fate_on(
        (seat, term): (Seat, Term),
        told: Option<History>,
        window: u64,
    ) -> (Option<u16>, Option<Verdict>) {
        let mut misseated = Misseated { confirmed_until: Window(38), ..Misseated::default() };
        let head = ReadingHead {
            seat,
            time_ms: Window(window).start_ms(),
            interval: Interval::Ms200,
            boot: 1,
            report: 1,
        };
        misseated.add(
            Mono(0),
            Stray { device: 7, key: Key([0; 16]), head, print: 0, term, from: ([127, 0, 0, 1], 1).into() },
        );
        assert!(misseated.decide(Mono(0), Window(40), 1).unwrap().verdicts.is_empty());
        assert_eq!(misseated.question(Mono(0)), Some((vec![7], 0)));
        misseated.on_histories(1, Vec::from_iter(told.map(|it| (7, it))));
        let first = misseated.decide(Mono(0) + ANSWER_TIMEOUT, Window(40), 1).unwrap();
        assert!(first.detours.is_empty() || first.verdicts.is_empty(), "the relays hear first");
        let later = misseated
            .decide(Mono(0) + 2 * ANSWER_TIMEOUT, Window(40), 1)
            .into_iter()
            .flat_map(|it| it.verdicts);
        let detour = first.detours.first().and_then(|(_, seat)| Some((*seat)?.feeder));
        (detour, first.verdicts.into_iter().chain(later).next().map(|(_, verdict)| verdict))
    }

    #[test]
    fn a_device_is_led_through_every_seat_that_it_may_have_readings_of() {
        let (moved, refused) = (Some(Verdict::Moved), Some(NOT_ENROLLED));
        let twice =
            [(0, 35), (1, 35), (2, 25), (1, 15), (2, 5)].map(|(on, at)| fate(Some(history(false)), on, at));
        assert_eq!(
            twice,
            [(Some(1), moved), (None, moved), (Some(1), moved), (Some(0), moved), (None, refused)]
        );
        let revoked = [(0, 25), (0, 35), (1, 35)].map(|(on, at)| fate(Some(history(true)), on, at));
        assert_eq!(revoked, [(Some(1), moved), (Some(1), moved), (None, refused)]);
    }

    #[test]
    fn without_coordinators_nothing_is_refused_on_a_guess() {
        assert_eq!([fate(None, 0, 25), fate(None, 2, 25)], [(None, Some(Verdict::Moved)), (None, None)]);
    }

    #[test]
    fn a_revoked_device_that_may_have_been_reinstated_keeps_its_readings() {
        assert_eq!(fate(Some(history(true)), 1, 38), (None, None), "its seats may have changed since");
        assert_eq!(fate_on(history(true)[1], None, 35), (None, None), "it may have a seat on another feeder");
    }

    /// As [`fate`], but with all detours, if no coordinator answers and the gateways have only the tables of `known`.
    fn hinted_fate(known: &[u16], feeder: usize, window: u64) -> (Vec<Option<u16>>, Option<Verdict>) {
        let ((seat, term), mut misseated) = (history(false)[feeder], Misseated::default());
        let table = |(_, term): (Seat, Term)| {
            let table = SeatTable::default().changed([3, 7, 5].into_iter().collect(), &[], term.from);
            let leaving = if term.is_open() { &[][..] } else { &[(1, true)] };
            Roll::new(0, table.changed(table.ids_with(&[]), leaving, term.until))
        };
        let whole = Roster::new(1, history(false).into_iter().map(table).collect());
        let head = ReadingHead {
            seat,
            time_ms: Window(window).start_ms(),
            interval: Interval::Ms200,
            boot: 1,
            report: 1,
        };
        misseated.add(
            Mono(0),
            Stray { device: 7, key: Key([0; 16]), head, print: 0, term, from: ([127, 0, 0, 1], 1).into() },
        );
        let (mut detours, mut verdict) = (Vec::new(), None);
        for now in (0..50).map(|round| Mono(0) + round * ROUND) {
            let Some(round) = misseated.decide(now, Window(40), 1) else { continue };
            assert!(round.detours.iter().flat_map(|it| it.1).all(|seat| seat.index == 1));
            detours.extend(round.detours.iter().map(|(_, seat)| seat.map(|it| it.feeder)));
            verdict = verdict.or(round.verdicts.first().map(|(_, verdict)| *verdict));
            let Some((devices, _)) = misseated.question(now).filter(|_| misseated.asks_gateways(now)) else {
                continue;
            };
            for held in known {
                misseated.on_hints(1, hints(&whole, [*held].into_iter(), devices.clone()));
            }
        }
        (detours, verdict)
    }

    #[test]
    fn without_coordinators_the_gateways_tables_lead_a_device_through_its_seats() {
        let (all, moved) = (&[0, 1, 2, 2], Some(Verdict::Moved));
        assert_eq!(hinted_fate(all, 2, 15), (vec![Some(2), Some(0)], moved));
        assert_eq!(hinted_fate(all, 0, 35), (vec![Some(2), Some(1)], moved));
        assert_eq!(hinted_fate(all, 1, 35), (vec![Some(2), None], moved));
        assert_eq!(hinted_fate(&[1, 2], 2, 15), (vec![], None), "the seat's gateways are away");
        assert_eq!(hinted_fate(&[0], 0, 35), (vec![], moved));
    }
}
