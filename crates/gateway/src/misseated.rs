//! Readings that a device has sent under a seat which it didn't have in their window.
//!
//! A welcome names only a device's newest seat, or none if it is revoked. So one that was moved twice, or booted just
//! before a move, or was moved and then revoked, has readings of a seat that it can't learn. The gateway that gets such
//! a reading asks the coordinators for the device's seats, sends it on under the right one, and passes the verdict back.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use nordlicht_core::Mono;
use nordlicht_core::message::roster::DEVICES_IN_A_QUESTION;
use nordlicht_core::roster::Term;
use nordlicht_wire::{Ack, DeviceId, Reading, Refusal, Seat, Verdict, Window};

/// Of each of the three kinds that are kept. The devices of further readings send them again.
const MOST: usize = 200_000;
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(250);
/// Then a reading from after its seat's term gets the verdict of that term, and an earlier one none.
const PATIENCE: Duration = Duration::from_secs(1);
/// Longer than any commit, so that no verdict comes for a reading that is forgotten.
const FORWARDED_LIFE: Duration = Duration::from_secs(35);

/// An authentic, valid reading, and the term of the seat that it names.
#[derive(Clone, Copy, Debug)]
pub struct Stray {
    pub device: DeviceId,
    pub reading: Reading,
    pub term: Term,
    pub from: SocketAddr,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    Answer(Verdict),
    Forward(Seat),
}

type Slot = (Seat, Window, u8);

#[derive(Default)]
pub struct Misseated {
    /// The version of the roster that `histories` are at least as new as.
    version: u64,
    histories: BTreeMap<DeviceId, Vec<(Seat, Term)>>,
    waiting: VecDeque<(Mono, Stray)>,
    asked: Option<Mono>,
    /// By their right slots.
    forwarded: BTreeMap<Slot, Stray>,
    expiring: VecDeque<(Mono, Slot)>,
}

impl Stray {
    /// `history` is None if the coordinators have not told it.
    fn fate(&self, history: Option<&[(Seat, Term)]>) -> Option<Fate> {
        let (window, not_enrolled) = (self.reading.head.window(), Verdict::Refused(Refusal::NotEnrolled));
        let is_later = window >= self.term.until;
        let Some(history) = history else {
            return is_later.then_some(Fate::Answer(if self.term.moved {
                Verdict::Moved
            } else {
                not_enrolled
            }));
        };
        Some(match history.iter().find(|(_, term)| term.covers(window)) {
            None => Fate::Answer(not_enrolled),
            // It will take its newest seat, and send the reading again under that.
            Some(_) if is_later && history.iter().any(|(_, term)| term.is_open()) => {
                Fate::Answer(Verdict::Moved)
            }
            Some((seat, _)) => Fate::Forward(*seat),
        })
    }
}

impl Misseated {
    pub fn add(&mut self, now: Mono, stray: Stray) {
        if self.waiting.len() < MOST {
            self.waiting.push_back((now, stray));
        }
    }

    pub fn on_histories(&mut self, version: u64, histories: Vec<(DeviceId, Vec<(Seat, Term)>)>) {
        if self.histories.len() >= MOST {
            self.histories.clear();
        }
        if version >= self.version {
            self.histories.extend(histories);
            self.asked = None;
        }
    }

    /// The waiting readings whose fate is known by this version of the roster.
    pub fn decide(&mut self, now: Mono, version: u64) -> Vec<(Stray, Fate)> {
        if std::mem::replace(&mut self.version, version) != version {
            self.histories.clear();
        }
        while let Some((_, slot)) = self.expiring.pop_front_if(|(at, _)| now.since(*at) > FORWARDED_LIFE) {
            self.forwarded.remove(&slot);
        }
        let mut decided = Vec::new();
        self.waiting.retain(|(since, stray)| {
            let history = self.histories.get(&stray.device).map(Vec::as_slice);
            let waits = history.is_none() && now.since(*since) < PATIENCE;
            decided.extend(stray.fate(history).filter(|_| !waits).map(|fate| (*stray, fate)));
            waits
        });
        decided.retain(|(stray, fate)| match fate {
            Fate::Answer(_) => true,
            Fate::Forward(seat) => self.note_forwarded(now, *seat, *stray),
        });
        decided
    }

    /// An ack names only slots, so a slot is forwarded for one reading alone.
    fn note_forwarded(&mut self, now: Mono, seat: Seat, stray: Stray) -> bool {
        let slot = (seat, stray.reading.head.window(), stray.reading.head.slot());
        if !self.forwarded.contains_key(&slot) && self.forwarded.len() < MOST {
            self.expiring.push_back((now, slot));
            self.forwarded.insert(slot, stray);
        }
        let known = self.forwarded.get_mut(&slot).filter(|known| known.reading == stray.reading);
        known.map(|known| known.from = stray.from).is_some()
    }

    /// The devices to ask a coordinator about, and whether the last question has gone unanswered.
    pub fn question(&mut self, now: Mono) -> Option<(Vec<DeviceId>, bool)> {
        if self.waiting.is_empty() || self.asked.is_some_and(|at| now.since(at) < ASK_AGAIN_AFTER) {
            return None;
        }
        let mut devices = BTreeSet::new();
        for (_, stray) in &self.waiting {
            if devices.insert(stray.device) && devices.len() == DEVICES_IN_A_QUESTION {
                break;
            }
        }
        Some((Vec::from_iter(devices), self.asked.replace(now).is_some()))
    }

    /// The device whose readings were forwarded under this seat.
    pub fn device_at(&self, seat: Seat) -> Option<DeviceId> {
        let mut all = self.forwarded.range((seat, Window(0), 0)..(seat, Window::NEVER, 0));
        all.next().map(|(_, stray)| stray.device)
    }

    /// The readings that this verdict on forwarded ones is for.
    pub fn covered(&self, ack: &Ack) -> impl Iterator<Item = &Stray> {
        let slots = (ack.seat, ack.first, 0)..(ack.seat, ack.first.plus(Ack::WINDOWS), 0);
        self.forwarded
            .range(slots)
            .filter(|((_, window, slot), _)| ack.covers(*window, *slot))
            .map(|(_, it)| it)
    }
}

#[cfg(test)]
mod tests {
    use nordlicht_wire::{Interval, ReadingHead, Values};

    use super::*;

    const NOT_ENROLLED: Fate = Fate::Answer(Verdict::Refused(Refusal::NotEnrolled));

    fn seat(feeder: u16) -> Seat {
        Seat { feeder, index: 0 }
    }

    /// On feeder 0 from window 10, on 1 from 20, and from 30 on feeder 2 or revoked.
    fn history(is_revoked: bool) -> Vec<(Seat, Term)> {
        let terms = [(10, 20, true), (20, 30, !is_revoked), (30, u64::MAX, false)];
        let terms = terms.map(|(from, until, moved)| Term {
            from: Window(from),
            until: Window(until).min(Window::NEVER),
            moved,
        });
        (0..).map(seat).zip(terms).take(3 - usize::from(is_revoked)).collect()
    }

    fn stray(feeder: u16, window: u64, power_w: i32) -> Stray {
        let head = ReadingHead {
            seat: seat(feeder),
            time_ms: Window(window).start_ms(),
            interval: Interval::Ms200,
            boot: 1,
        };
        let reading = Reading { head, values: Values { power_w, ..Values::default() } };
        Stray {
            device: 7,
            reading,
            term: history(false)[usize::from(feeder)].1,
            from: ([127, 0, 0, 1], 1).into(),
        }
    }

    fn fates(history: Option<Vec<(Seat, Term)>>, strays: &[Stray]) -> Vec<Fate> {
        let mut misseated = Misseated::default();
        strays.iter().for_each(|stray| misseated.add(Mono(0), *stray));
        assert!(misseated.decide(Mono(0), 1).is_empty());
        assert_eq!(misseated.question(Mono(0)), Some((vec![7], false)));
        misseated.on_histories(1, Vec::from_iter(history.map(|it| (7, it))));
        misseated.decide(Mono(0) + PATIENCE, 1).into_iter().map(|(_, fate)| fate).collect()
    }

    #[test]
    fn a_reading_goes_to_the_seat_of_its_window_unless_its_device_can_take_it_there() {
        let [moved, to_0, to_1] =
            [Fate::Answer(Verdict::Moved), Fate::Forward(seat(0)), Fate::Forward(seat(1))];
        let strays = [stray(0, 25, 1), stray(2, 25, 1), stray(1, 15, 1), stray(2, 5, 1)];
        assert_eq!(fates(Some(history(false)), &strays), [moved, to_1, to_0, NOT_ENROLLED]);
        assert_eq!(fates(Some(history(true)), &[stray(0, 25, 1), stray(0, 35, 1)]), [to_1, NOT_ENROLLED]);
        assert_eq!(fates(None, &strays), [moved], "without coordinators nothing is refused on a guess");
    }

    #[test]
    fn a_slot_is_forwarded_for_one_reading_alone() {
        let strays = [stray(2, 25, 1), stray(2, 25, 2), stray(2, 25, 1)];
        assert_eq!(fates(Some(history(false)), &strays).len(), 2);
    }
}
