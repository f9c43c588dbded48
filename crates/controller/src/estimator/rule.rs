//! The rule: of `n` votes that were due, those beyond a frequency must outnumber the rest by 5 √n.

use super::{NEAR_MHZ, NOMINAL_MHZ};

/// In halves of a millihertz. A vote within 5 mHz of a frequency counts in part for each side, so the estimate can
/// lie between the steps of coarse meters.
pub const WHOLE_VOTE: i32 = 10;
/// The square of the 5, and so the number of unanimous votes that prove a move.
const UNANIMOUS: f32 = 25.0;
/// Each vote too many in a span counts so much against. At 1, a crowd would fill any gap that chance leaves among the others.
const CROWDING: f32 = 1.25;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    Down = -1,
    Up = 1,
}

/// The votes since some time.
pub struct VoteSpan {
    votes: usize,
    /// The lead that they need.
    bar: f32,
    /// The part of that which is for chance.
    margin: f32,
    since_us: u64,
    excused: u32,
}

/// Votes from the newest back, in spans that each contain the one before.
#[derive(Default)]
pub struct Poll {
    /// The live meters from which the votes are drawn.
    meters: f32,
    /// How many times the slack of a crowded span a thin one has.
    gap: f32,
    votes: Vec<u16>,
    missing: u32,
    pending: u32,
    excused: u32,
    spans: Vec<VoteSpan>,
}

impl Poll {
    pub fn start(&mut self, meters: f32) {
        self.votes.clear();
        self.spans.clear();
        self.gap = 1.0;
        (self.meters, self.missing, self.pending, self.excused) = (meters.max(1.0), 0, 0, 0);
    }

    /// For a poll without frozen members. It is short, and a ramp would wait long for a span without a gap.
    pub fn allow_gaps(&mut self) {
        self.gap = 2.0;
    }

    /// A vote that is missing counts against any move.
    #[inline]
    pub fn add(&mut self, vote: Option<u16>) {
        self.missing += u32::from(vote.is_none());
        self.votes.extend(vote);
    }

    /// A vote that is due, and not missing yet. It counts against as far as the missing ones show a stall.
    pub fn add_pending(&mut self) {
        self.pending += 1;
    }

    /// A vote that is missing, and no longer waited for.
    pub fn add_excused(&mut self) {
        self.excused += 1;
    }

    /// Whether the span that starts then has left out more votes than lossy links explain.
    pub fn excuses_many(&self, since_us: u64) -> bool {
        self.spans.iter().any(|span| span.since_us == since_us && 8 * span.excused as usize > span.votes)
    }

    /// Whether a fifth are missing. Liars that withhold so many votes have too few left to be most of the quick ones.
    pub fn misses_many(&self) -> bool {
        4 * self.missing as usize > self.votes.len()
    }

    /// Makes a span of all votes so far. `listed` members were due in it, with or without a say, where its length
    /// should hold `usual`. The difference counts against any move, so liars gain nothing by timing their votes.
    /// So do `presumed` members, who are known only by a sample. That is negative for some that should have had no say.
    pub fn end_span(&mut self, since_us: u64, listed: usize, usual: f32, presumed: f32) {
        let (listed, slack) = (listed.max(1) as f32, usual.sqrt() / 2.0 + 1.0);
        let due = self.votes.len() as f32 + self.missing as f32 + presumed;
        let fair = due * listed.clamp(usual - self.gap * slack, usual + slack) / listed;
        // A small region would wait too long for so many votes, and takes worse odds.
        let unanimous = (2.0 * self.meters.log2() + 3.0).min(UNANIMOUS);
        // The more of all meters have voted, the less is left to chance.
        // A span that lacks members is held against its length, and how many it happens to have is chance too.
        let chance = fair + 3.0 * (fair - due).max(0.0) + presumed.abs();
        let margin = (unanimous * chance * (1.0 - fair / self.meters).max(0.0)).sqrt();
        let stalled =
            self.pending as f32 * (4.0 * self.missing as f32 / due.min(fair).max(1.0)).powi(2).min(1.0);
        self.spans.push(VoteSpan {
            votes: self.votes.len(),
            bar: margin
                + self.missing as f32
                + presumed
                + stalled
                + (CROWDING * (due - fair)).max(fair - due),
            margin,
            since_us,
            excused: self.excused,
        });
    }

    /// Makes every span need as many votes again, which squares the odds against a proof by chance.
    pub fn raise_bar(&mut self) {
        self.spans.iter_mut().for_each(|span| span.bar += span.margin * (std::f32::consts::SQRT_2 - 1.0));
    }

    /// The shortest span that proves the frequency to have reached `mhz`, if it starts at `oldest_us` or later.
    pub fn proof(&self, mhz: i32, direction: Direction, oldest_us: u64) -> Option<&VoteSpan> {
        let (mut lead, mut counted) = (0, 0);
        self.spans.iter().take_while(|span| span.since_us >= oldest_us).find(|span| {
            let votes = &self.votes[std::mem::replace(&mut counted, span.votes)..span.votes];
            lead += votes.iter().map(|&vote| weight(vote, mhz, direction)).sum::<i32>();
            lead > 0 && lead as f32 >= span.bar * WHOLE_VOTE as f32
        })
    }

    /// Where the votes move an estimate, and the start of the span that proves it.
    pub fn verdict(&self, from_mhz: u16, direction: Direction, oldest_us: u64) -> Option<(u16, u64)> {
        let at = |distance: i32| i32::from(from_mhz) + distance * direction as i32;
        let proven = furthest(|distance| self.proof(at(distance), direction, oldest_us).is_some());
        let span = (proven > 0).then(|| self.proof(at(proven), direction, oldest_us))??;
        // What is proven lies in the tail of the honest votes: short of the truth, or beyond it where liars help. So the
        // estimate goes to the median of the votes near it. Beyond the proof it goes little, and starts no activation.
        let near = self.votes[..span.votes]
            .iter()
            .filter(|&&vote| at(proven).abs_diff(vote.into()) <= NEAR_MHZ.into());
        let is_backed =
            |distance| near.clone().map(|&vote| weight(vote, at(distance), direction)).sum::<i32>() > 0;
        let is_active = at(proven).abs_diff(NOMINAL_MHZ.into()) > NEAR_MHZ.into();
        let most = proven + if is_active { 2 + proven / 2 } else { 0 };
        let distance = furthest(|distance| distance <= most && is_backed(distance));
        (distance > 0).then(|| (at(distance) as u16, span.since_us))
    }
}

/// By how much a vote is for having reached `mhz`, in parts of a [`WHOLE_VOTE`].
#[inline]
pub fn weight(vote: u16, mhz: i32, direction: Direction) -> i32 {
    // From the point at which a frequency rounds to `mhz`.
    (2 * (i32::from(vote) - mhz) * direction as i32 + 1).clamp(-WHOLE_VOTE, WHOLE_VOTE)
}

/// The highest number for which this holds, as it does for all lower ones, or 0.
fn furthest(holds: impl Fn(i32) -> bool) -> i32 {
    let (mut found, mut stride, mut is_rising) = (0, 1, true);
    while stride > 0 {
        if holds(found + stride) {
            found += stride
        } else {
            is_rising = false
        }
        stride = if is_rising { stride * 2 } else { stride / 2 };
    }
    found
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Where these numbers of votes for each value move an estimate of 50 Hz.
    fn moved(meters: u32, votes: &[(usize, Option<u16>)], usual: Option<f32>) -> Option<u16> {
        let mut poll = Poll::default();
        poll.start(meters as f32);
        votes.iter().for_each(|&(count, vote)| (0..count).for_each(|_| poll.add(vote)));
        let listed = votes.iter().map(|(count, _)| count).sum();
        poll.end_span(0, listed, usual.unwrap_or(listed as f32), 0.0);
        poll.verdict(50_000, Direction::Down, 0).map(|(mhz, _)| mhz)
    }

    #[test]
    fn the_movers_must_lead_by_five_times_the_root_of_the_votes_due() {
        for (movers, others) in [(25, 0), (75, 25), (250, 150)] {
            for other in [Some(50_100), None] {
                let moves = |movers| moved(1_000_000, &[(movers, Some(49_700)), (others, other)], None);
                assert_eq!((moves(movers - 1), moves(movers)), (None, Some(49_700)));
            }
        }
    }

    #[test]
    fn a_census_gives_the_median_and_finds_it_between_coarse_steps() {
        assert_eq!(moved(5, &[(2, Some(45_000)), (1, Some(49_800)), (2, Some(50_000))], None), Some(49_800));
        assert_eq!(moved(100, &[(49, Some(45_000)), (51, Some(50_000))], None), None);
        assert_eq!(moved(100, &[(50, Some(49_790)), (50, Some(49_800))], None), Some(49_795));
    }

    #[test]
    fn it_goes_a_little_beyond_the_proof_but_not_to_start_an_activation() {
        let moved_by = |one, others| moved(1_000_000, &[(1, Some(one)), (24, Some(others))], None);
        assert_eq!(moved_by(49_965, 49_950), Some(49_953));
        assert_eq!(moved_by(49_975, 49_965), Some(49_980));
    }

    #[test]
    fn votes_that_crowd_a_span_prove_nothing() {
        let votes = [(500, Some(49_700)), (13, Some(50_000))];
        assert!(moved(100_000, &votes, None).is_some());
        assert_eq!(moved(100_000, &votes, Some(25.0)), None);
    }
}
