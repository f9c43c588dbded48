//! How much more often a direct device greets than its tickets ask.
//!
//! One that gets fewer commands greets when its link loses those. So this is how a relay knows a lossy link, and it bounds
//! what the saving can add to any device's greetings.

use std::time::Duration;

use nordlicht_core::Mono;

use crate::dispatch::Thrift;

/// A device that lacks an answer or a command greets again and again. Hellos that follow each other within this are of one
/// occasion.
const ONE_OCCASION: Duration = Duration::from_secs(2);
/// Of so many greetings, one may be out of turn.
const OUT_OF_TURN_ONE_IN: u32 = 16;

#[derive(Clone, Copy)]
struct Occasion {
    last: Mono,
    /// A lost hello has been counted, or is not to be.
    has_missed: bool,
}

#[derive(Clone, Copy, Default)]
pub struct Habit {
    occasion: Option<Occasion>,
    /// When it would have had all its greetings, had it kept to the pace that is allowed.
    due: Mono,
    /// The most that it can do without.
    pub thrift: Thrift,
}

impl Habit {
    /// An occasion counts as one greeting, or as two if a hello was lost. The first doesn't count, since a fleet that
    /// starts or changes its relays has troubles which say nothing about one link.
    pub fn on_welcome(&mut self, now: Mono, life_s: u8, has_missed: bool) {
        let is_repeat = self.occasion.is_some_and(|it| now.since(it.last) < ONE_OCCASION);
        let is_new = self.occasion.is_some() && !is_repeat;
        let occasion = self.occasion.get_or_insert(Occasion { last: now, has_missed: true });
        occasion.has_missed &= !is_new;
        let greetings = u32::from(is_new) + u32::from(has_missed && !occasion.has_missed);
        (occasion.last, occasion.has_missed) = (now, occasion.has_missed || has_missed);
        // A device greets three times in a ticket's life.
        let routine = Duration::from_secs(life_s.into()) / 3;
        let gap = routine - routine / OUT_OF_TURN_ONE_IN;
        self.due = (self.due.max(now) + greetings * gap).min(now + 4 * gap);
        self.thrift = match self.due.since(now) {
            // Its trouble may not be over, and its next hello may be lost.
            _ if is_repeat => Thrift::None,
            ahead if ahead <= 2 * gap => Thrift::HalfTheRenewals,
            ahead if ahead <= 3 * gap => Thrift::SecondCopies,
            _ => Thrift::None,
        };
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// In ten hours: the greetings out of turn of a device that loses a renewal once in so many seconds while it is
    /// regular, and the seconds for which it is.
    fn play(lasts_s: u32) -> (u32, u32) {
        let (mut habit, mut rng) = (Habit::default(), SmallRng::seed_from_u64(1));
        let (mut out_of_turn, mut regular_s) = (0, 0);
        for second in 0..36_000 {
            let is_regular = habit.thrift == Thrift::HalfTheRenewals;
            let has_lost = is_regular && rng.random_ratio(1, lasts_s);
            (out_of_turn, regular_s) = (out_of_turn + u32::from(has_lost), regular_s + u32::from(is_regular));
            if has_lost || second % 20 == 7 || second == 0 {
                // Four datagrams may be lost, and a renewal comes 1.6 times a second.
                let has_missed = rng.random_bool(2.5 / f64::from(lasts_s));
                habit.on_welcome(Mono(second * 1_000_000), 60, false);
                if has_missed {
                    habit.on_welcome(Mono(second * 1_000_000 + 200_000), 60, true);
                }
            }
        }
        (out_of_turn, regular_s)
    }

    #[test]
    fn a_device_that_keeps_greeting_gets_everything_and_a_hard_start_is_not_held_against_it() {
        let mut habit = Habit::default();
        let mut thrift_at = |ms: u64, has_missed| {
            habit.on_welcome(Mono(ms * 1000), 60, has_missed);
            habit.thrift
        };
        thrift_at(0, true);
        assert!((1..9).all(|turn| thrift_at(800 * turn, true) == Thrift::None));
        assert_eq!([10_000, 30_000].map(|ms| thrift_at(ms, false)), [Thrift::HalfTheRenewals; 2]);
    }

    #[test]
    fn a_good_link_stays_regular_and_no_link_adds_a_tenth_to_its_greetings() {
        assert_eq!(play(u32::MAX), (0, 35_999));
        assert!(play(1250).1 > 34_000, "a fibre: {:?}", play(1250));
        for lasts_s in [3, 12, 60, 300] {
            assert!(play(lasts_s).0 < 1800 / 10, "{lasts_s}: {:?}", play(lasts_s));
        }
    }
}
