//! Looks for a span of sample time whose votes prove the estimate wrong.

use nordlicht_wire::WINDOW_MS;

use super::destination::has_enough_movers;
use super::evidence::{Attempt, Span};
use super::speeds::Arrived;
use super::tally::{Count, Tally};
use super::{Estimator, STEP_MHZ};

/// The votes of this long before a span say whether it comes out of calm.
pub const BEFORE_MS: u64 = 90;
/// One vote in this many is dissent. Under half of that is calm.
const DISSENT_ONE_IN: u32 = 8;
/// A span ends this long before the newest vote that favours it. The newest buckets still lack the slow links.
const STEP_ENDS_MS: [u64; 10] = [0, 1, 2, 3, 5, 8, 12, 18, 26, 36];
const NUDGE_ENDS_MS: [u64; 3] = [2, 10, 22];
/// A span is not lengthened once the votes against it lead by this many.
const HOPELESS: u32 = 20;
/// Up to this many votes, every length of span is tried.
const FEW_VOTES: u32 = 40;
/// By then the other votes have seen what alarms saw.
const LONGEST_ALARM_MS: u64 = 48;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Votes {
    /// Sentinels in and out of turn. Meters that saw no jump are silent, so they are no fair sample.
    Alarms,
    Sentinels,
    /// They come a feeder at a time, so only settled buckets are a fair sample.
    Gateways,
}

pub struct Move {
    pub estimate: i16,
    pub first_ms: u64,
    pub last_ms: u64,
}

pub struct Search<'a> {
    pub estimator: &'a Estimator,
    pub now_ms: u64,
    pub votes: Votes,
    pub rising: bool,
    /// Only votes a whole step away count for it.
    pub is_step: bool,
    /// The buckets and votes that it has looked at.
    pub effort: u64,
}

/// Who is for a move.
#[derive(Clone, Copy)]
pub struct Support {
    pub movers: u32,
    /// Meters that are known to be bad. Unless the frequency has moved, the movers are bad too, and both
    /// together must still be a minority.
    pub excused: u32,
    /// The votes a whole step away on the other side are among them, beside the frozen ones.
    pub excuses_far_side: bool,
    is_out_of_calm: bool,
}

impl Search<'_> {
    pub fn run(&mut self) -> Option<Move> {
        let (tally, side) = (self.tally(), usize::from(self.rising));
        let (newest_ms, ends_ms) = if self.is_step {
            (tally.newest_far_ms[side], &STEP_ENDS_MS[..])
        } else {
            (tally.newest_ms, &NUDGE_ENDS_MS[..])
        };
        let oldest_ms = self.estimator.oldest_ms(self.now_ms, self.votes);
        let stale_ms = self.now_ms.saturating_sub(self.longest_ms());
        if newest_ms < oldest_ms.max(stale_ms) || (self.is_step && tally.unrest[side] == 0) {
            return None;
        }
        let (newest_ms, until_ms) = (newest_ms.min(self.now_ms), self.estimator.until_ms);
        let ends = ends_ms.iter().map(|&ms| newest_ms.saturating_sub(ms));
        ends.chain([self.settled_ms()])
            .filter(|&last_ms| last_ms >= until_ms)
            .find_map(|last_ms| self.ending_at(oldest_ms, last_ms))
    }

    /// Tries the shortest span first.
    fn ending_at(&mut self, oldest_ms: u64, last_ms: u64) -> Option<Move> {
        let side = usize::from(self.rising);
        let (mut count, mut arrived, mut worth_trying) = (Count::default(), Arrived::default(), 0);
        for (length_ms, first_ms) in (1..=self.longest_ms()).zip((oldest_ms..=last_ms).rev()) {
            let bucket = self.count(first_ms);
            count += bucket;
            self.effort += 1;
            arrived += self.arrived(first_ms);
            let movers = if self.is_step { count.far[side] } else { count.beyond[side] };
            let at_best = movers + count.frozen + count.far[1 - side];
            if count.all > 2 * at_best + HOPELESS || count.all > 4 * movers + HOPELESS {
                return None;
            }
            // Far-off bad meters and noise are a majority for ever. A nudge needs the near votes to lean its way.
            let near = [0, 1].map(|side| count.beyond[side] - count.far[side]);
            match (3 * near[1 - side]).checked_sub(near[side]).filter(|_| !self.is_step) {
                Some(0..HOPELESS) => continue,
                Some(_) => return None,
                None => {}
            }
            let is_new = (bucket.all > 0 && count.all >= worth_trying) || length_ms == WINDOW_MS;
            if !is_new || !has_enough_movers(movers, count.all) || 2 * at_best <= count.all {
                continue;
            }
            // In a span with many votes, one more bucket changes little.
            worth_trying = count.all + count.all.saturating_sub(FEW_VOTES) / 6;
            let span = |votes, attempt| {
                let electorate = self.electorate(last_ms, votes, count.all, attempt);
                let heard_share = f64::from(count.all) / f64::from(electorate.max(1));
                let (bad_turnout, bad_share) = self.odds(last_ms, heard_share, self.share(first_ms), arrived);
                let is_depleted = self.estimator.turnout.alive < 0.9;
                Span { attempt, length_ms, electorate, is_depleted, bad_turnout, heard: count.all, bad_share }
            };
            if !span(at_best, self.attempt()).is_proof(at_best) {
                continue;
            }
            let support = self.support(first_ms, movers, &count);
            let attempt =
                if self.is_step && !support.is_out_of_calm { Attempt::Retry } else { self.attempt() };
            let span = span(movers + support.excused, attempt);
            if 2 * (movers + support.excused) <= count.all || !span.is_proof(movers + support.excused) {
                continue;
            }
            if let Some(estimate) = self.destination(span, support, first_ms, last_ms) {
                return Some(Move { estimate, first_ms, last_ms });
            }
            // Too few feeders or witnesses bear it out. Among this many votes, that is no accident.
            self.effort += u64::from(count.all);
            worth_trying = if count.all > 4 * FEW_VOTES { 3 * count.all } else { worth_trying };
        }
        None
    }

    /// The chance that a bad meter has a vote among those heard, and the most that bad ones usually have of them.
    fn odds(&self, last_ms: u64, heard_share: f64, share: f64, arrived: Arrived) -> (f64, Option<f64>) {
        let due_share = share * 2.0 * f64::from(arrived.of_fastest_at_most) / WINDOW_MS as f64;
        // The sentinels' turns can come in bunches, so more may be heard than are due on average.
        let bad_turnout =
            if self.votes == Votes::Alarms { due_share } else { due_share.max(heard_share) }.min(1.0);
        let bad_share = match self.votes {
            Votes::Sentinels => Some(f64::from(arrived.of_fastest / arrived.all)),
            // Every missing vote may be an honest one.
            Votes::Gateways if last_ms <= self.settled_ms() => Some(0.5 * bad_turnout / heard_share),
            _ => None,
        };
        (bad_turnout, bad_share.filter(|&share| share < 1.0).map(|share| share.max(0.5)))
    }

    fn support(&self, first_ms: u64, movers: u32, count: &Count) -> Support {
        let side = usize::from(self.rising);
        let Estimator { sentinels, gateways, stepped_ms, .. } = self.estimator;
        let [before, earlier] = [1, 1 + BEFORE_MS].map(|back_ms| {
            let mut count = sentinels.sum(first_ms.saturating_sub(back_ms), BEFORE_MS);
            count += gateways.sum(first_ms.saturating_sub(back_ms), BEFORE_MS);
            count
        });
        // A true step that has yet to be proven is dissent too. But it is either new, or that of most meters.
        let has_bad_side = |count: &Count| {
            let dissents = count.far.map(|far| far * DISSENT_ONE_IN >= count.all);
            dissents[1 - side] && !dissents[side] && 5 * count.far[1 - side] < 3 * count.all
        };
        let excuses_far_side = self.votes != Votes::Alarms
            && first_ms >= stepped_ms + 2 * BEFORE_MS
            && [before, earlier].iter().all(has_bad_side);
        let known_bad = count.frozen + if excuses_far_side { count.far[1 - side] } else { 0 };
        // Some honest meters hit a frozen value by chance, but fewer than miss it.
        let excused = known_bad.saturating_sub(count.all - movers - known_bad);
        Support {
            movers,
            excused,
            excuses_far_side,
            is_out_of_calm: 2 * before.far[side] * DISSENT_ONE_IN < before.all,
        }
    }

    fn attempt(&self) -> Attempt {
        match self.is_step {
            true => Attempt::FirstTry,
            false if self.estimator.estimate.unsigned_abs() >= STEP_MHZ => Attempt::Trim,
            false => Attempt::Nudge,
        }
    }

    /// Every enrolled meter. If many are silent, the rest speak for the region, but only with one voice.
    fn electorate(&self, last_ms: u64, votes: u32, heard: u32, attempt: Attempt) -> u32 {
        let Estimator { sources, turnout, .. } = self.estimator;
        let alive = match self.votes {
            Votes::Alarms => 1.0,
            _ if 10 * votes < 9 * heard || (attempt != Attempt::FirstTry && turnout.contested()) => 1.0,
            // Bad meters close to the truth show as no dissent, so a stall could pass for their majority.
            _ if self.is_step && last_ms <= self.settled_ms() => turnout.alive,
            _ => turnout.usual(),
        };
        (f64::from(sources.enrolled) * alive).ceil() as u32
    }

    /// The share of a minority's meters that have such a vote in a window.
    fn share(&self, first_ms: u64) -> f64 {
        let served = if self.votes == Votes::Gateways { 1.0 } else { self.estimator.served(first_ms) };
        self.tally().share * served
    }

    fn arrived(&self, time_ms: u64) -> Arrived {
        let Estimator { speeds, relays_heard_ms, .. } = self.estimator;
        speeds.arrived(match self.votes {
            Votes::Gateways => u64::MAX,
            _ => relays_heard_ms.saturating_sub(time_ms),
        })
    }

    fn count(&self, time_ms: u64) -> Count {
        let mut count = self.tally().count(time_ms);
        if self.votes == Votes::Alarms {
            count += self.estimator.sentinels.count(time_ms);
        }
        count
    }

    fn longest_ms(&self) -> u64 {
        if self.votes == Votes::Alarms { LONGEST_ALARM_MS } else { WINDOW_MS }
    }

    fn settled_ms(&self) -> u64 {
        self.fair_tally().settled_ms(self.now_ms)
    }

    pub fn tally(&self) -> &Tally {
        if self.votes == Votes::Alarms { &self.estimator.alarms } else { self.fair_tally() }
    }

    fn fair_tally(&self) -> &Tally {
        if self.votes == Votes::Gateways { &self.estimator.gateways } else { &self.estimator.sentinels }
    }
}
