//! The part of applying a command that is the same for all devices of a feeder.

use core::cell::Cell;
use core::hint::select_unpredictable;

use nordlicht_wire::{Anchor, Command, Counted, FeederId, Mono};

use crate::clocks::{BOUNDS, TAUGHT};

/// A command, with the answers to the last questions that were put to it. A host of many devices gives them all the same
/// one, and neighbours ask the same.
pub struct Terms<'a> {
    pub command: Command<'a>,
    pub(crate) recalls: bool,
    /// The first anchors, and how many of those there are.
    taught: ([Anchor; TAUGHT], usize),
    feeder: Cell<Option<FeederTerms>>,
    /// By the place of a device's bound: a clock, and what that read, if the command names it.
    clocks: [Cell<(u64, Option<Mono>)>; BOUNDS],
    /// One for each of a feeder's relays.
    rolls: [Cell<Roll>; 2],
}

#[derive(Clone, Copy)]
pub(crate) struct FeederTerms {
    feeder: FeederId,
    /// As [`Command::orders_for`] and [`Command::relieves`].
    pub activations: [i16; 2],
    pub relieves: bool,
}

/// Both are wider than in a ticket, so that -1 can stand for none.
#[derive(Clone, Copy)]
struct Roll {
    roll: i64,
    counted_up_to: i64,
}

impl<'a> Terms<'a> {
    pub fn of(command: Command<'a>) -> Self {
        let mut taught = [Anchor { clock: 0, issued: Mono(0), slack_us: 0 }; TAUGHT];
        let count = taught.iter_mut().zip(command.anchors()).map(|(place, anchor)| *place = anchor).count();
        Self {
            command,
            recalls: command.counted().any(|it| it == Counted::RECALL),
            taught: (taught, count),
            feeder: Cell::new(None),
            clocks: Default::default(),
            rolls: [const { Cell::new(Roll { roll: -1, counted_up_to: -1 }) }; 2],
        }
    }

    /// The anchor whose clock a device learns in this place.
    #[inline(always)]
    pub(crate) fn taught(&self, place: usize) -> Option<&Anchor> {
        (place < self.taught.1).then_some(&self.taught.0[place])
    }

    /// All of [`Self::taught`], for a command that has them all.
    #[inline(always)]
    pub(crate) fn all_taught(&self) -> &[Anchor; TAUGHT] {
        &self.taught.0
    }

    /// What the clock of a device's bound read when the command was signed. No clock has the number 0.
    #[inline(always)]
    pub(crate) fn issued(&self, place: usize, clock: u64) -> Option<Mono> {
        match self.clocks[place].get() {
            (last, issued) if last == clock => issued,
            _ if clock == 0 => None,
            _ => self.look_up_clock(place, clock),
        }
    }

    #[cold]
    fn look_up_clock(&self, place: usize, clock: u64) -> Option<Mono> {
        let issued = self.command.anchor_of(clock).map(|anchor| anchor.issued);
        self.clocks[place].set((clock, issued));
        issued
    }

    /// As [`Command::counts`].
    #[inline(always)]
    pub(crate) fn counts(&self, roll: u32, number: u32) -> bool {
        let (first, second) = (self.rolls[0].get(), self.rolls[1].get());
        // Which relay's ticket a device uses is a toss-up.
        let last = select_unpredictable(first.roll == i64::from(roll), first, second);
        i64::from(number)
            <= if last.roll == i64::from(roll) { last } else { self.look_up_roll(roll) }.counted_up_to
    }

    #[cold]
    fn look_up_roll(&self, roll: u32) -> Roll {
        let found =
            Roll { roll: roll.into(), counted_up_to: self.command.counted_up_to(roll).map_or(-1, i64::from) };
        self.rolls[1].set(self.rolls[0].replace(found));
        found
    }

    #[inline(always)]
    pub(crate) fn for_feeder(&self, feeder: FeederId) -> FeederTerms {
        self.feeder.get().filter(|last| last.feeder == feeder).unwrap_or_else(|| self.look_up_feeder(feeder))
    }

    #[cold]
    fn look_up_feeder(&self, feeder: FeederId) -> FeederTerms {
        let (activations, relieves) = (self.command.orders_for(feeder), self.command.relieves(feeder));
        let terms = FeederTerms { feeder, activations, relieves };
        self.feeder.set(Some(terms));
        terms
    }
}

#[cfg(test)]
mod tests {
    use nordlicht_wire::{CommandHead, MAX_DATAGRAM, SigningKey};

    use super::*;

    #[test]
    fn no_answer_depends_on_the_questions_before_it() {
        let anchors = [0, 7, 8, 9].map(|clock| Anchor { clock, issued: Mono(100 + clock), slack_us: 0 });
        let counted = [(1, 0), (2, 1), (2, 2), (u32::MAX, 1)].map(|(roll, up_to)| Counted { roll, up_to });
        let (key, mut buffer) = (SigningKey::from_bytes(&[1; 32]), [0; MAX_DATAGRAM]);
        let signed = Command::sign(&CommandHead::default(), &anchors, &[], &counted, &key, &mut buffer);
        let (command, rolls, clocks) = (Command::parse(signed).unwrap(), [0, 1, 2, u32::MAX], [0, 5, 7, 9]);
        for questions in 0..1usize << 8 {
            let terms = Terms::of(command);
            for which in [0, 2, 4, 6].map(|shift| questions >> shift & 3) {
                let (roll, clock) = (rolls[which], clocks[which]);
                let counts = [0, 1, 2, 3].map(|number| terms.counts(roll, number));
                assert_eq!(counts.iter().filter(|&&counts| counts).count(), [0, 1, 3, 2][which]);
                assert_eq!(terms.issued(1, clock), (clock > 5).then_some(Mono(100 + clock)));
            }
        }
    }
}
