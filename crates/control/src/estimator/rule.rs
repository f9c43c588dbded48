//! The rule: of `n` votes that were due, those beyond a frequency must outnumber the rest by 5 √n.

/// A vote this close to a frequency counts in part for each side. So the estimate can lie between the steps of
/// coarse meters.
const BLUR_MHZ: i32 = 5;
/// The square of the 5, and so the number of unanimous votes that prove a move.
const UNANIMOUS: f32 = 25.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    Down = -1,
    Up = 1,
}

/// The votes since some time.
struct Span {
    votes: usize,
    /// The lead that they need.
    bar: f32,
    since_us: u64,
}

/// Votes from the newest back, in spans that each contain the one before.
#[derive(Default)]
pub struct Poll {
    /// The live meters from which the votes are drawn.
    meters: f32,
    votes: Vec<u16>,
    missing: u32,
    spans: Vec<Span>,
}

impl Poll {
    pub fn start(&mut self, meters: f32) {
        self.votes.clear();
        self.spans.clear();
        (self.meters, self.missing) = (meters.max(1.0), 0);
    }

    /// A vote that is missing counts against any move.
    #[inline]
    pub fn add(&mut self, vote: Option<u16>) {
        self.missing += u32::from(vote.is_none());
        self.votes.extend(vote);
    }

    /// Whether more are missing than the links lose.
    pub fn misses_many(&self) -> bool {
        32 * self.missing as usize > self.votes.len()
    }

    /// Makes a span of all votes so far. `listed` members were due in it, with or without a say, where its length
    /// should hold `usual`. The difference counts against any move, so liars gain nothing by timing their votes.
    pub fn end_span(&mut self, since_us: u64, listed: usize, usual: f32) {
        let (listed, slack) = (listed.max(1) as f32, usual.sqrt() / 2.0 + 1.0);
        let due = self.votes.len() as f32 + self.missing as f32;
        let fair = due * listed.clamp(usual - 2.0 * slack, usual + slack) / listed;
        // A small region would wait too long for so many votes, and takes worse odds.
        let unanimous = (2.0 * self.meters.log2() + 3.0).min(UNANIMOUS);
        // The more of all meters have voted, the less is left to chance.
        let margin = (unanimous * fair * (1.0 - fair / self.meters).max(0.0)).sqrt();
        self.spans.push(Span {
            votes: self.votes.len(),
            bar: margin + self.missing as f32 + (due - fair).abs(),
            since_us,
        });
    }

    /// The start of the shortest span that proves the frequency to have reached `mhz`, if it is not before `oldest_us`.
    pub fn proves(&self, mhz: i32, direction: Direction, oldest_us: u64) -> Option<u64> {
        let (mut lead, mut counted) = (0, 0);
        for span in self.spans.iter().take_while(|span| span.since_us >= oldest_us) {
            // In halves of a millihertz, beyond the point from which a frequency rounds to `mhz`.
            let weight = |&vote: &u16| {
                (2 * (i32::from(vote) - mhz) + direction as i32).clamp(-2 * BLUR_MHZ, 2 * BLUR_MHZ)
            };
            lead += self.votes[counted..span.votes].iter().map(weight).sum::<i32>() * direction as i32;
            counted = span.votes;
            if lead > 0 && lead as f32 >= span.bar * (2 * BLUR_MHZ) as f32 {
                return Some(span.since_us);
            }
        }
        None
    }

    /// The furthest frequency from `from_mhz` that some span proves, with that span's start.
    pub fn furthest(&self, from_mhz: u16, direction: Direction, oldest_us: u64) -> Option<(u16, u64)> {
        let (mut mhz, mut found) = (i32::from(from_mhz), None);
        let (mut stride, mut is_rising) = (1, true);
        while stride > 0 {
            let next_mhz = mhz + stride * direction as i32;
            match self.proves(next_mhz, direction, oldest_us) {
                Some(since_us) => (mhz, found) = (next_mhz, Some(since_us)),
                None => is_rising = false,
            }
            stride = if is_rising { stride * 2 } else { stride / 2 };
        }
        found.map(|since_us| (mhz as u16, since_us))
    }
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
        poll.end_span(0, listed, usual.unwrap_or(listed as f32));
        poll.furthest(50_000, Direction::Down, 0).map(|(mhz, _)| mhz)
    }

    #[test]
    fn the_movers_must_lead_by_five_times_the_root_of_the_votes_due() {
        for (movers, others) in [(25, 0), (75, 25), (250, 150)] {
            for other in [Some(50_100), None] {
                let moves = |movers| moved(1_000_000, &[(movers, Some(49_700)), (others, other)], None);
                assert_eq!((moves(movers - 1), moves(movers)), (None, Some(49_705)));
            }
        }
    }

    #[test]
    fn a_census_gives_the_median_and_finds_it_between_coarse_steps() {
        assert_eq!(moved(5, &[(2, Some(45_000)), (1, Some(49_800)), (2, Some(50_000))], None), Some(49_800));
        assert_eq!(moved(100, &[(49, Some(45_000)), (51, Some(50_000))], None), Some(49_995));
        assert_eq!(moved(100, &[(50, Some(49_790)), (50, Some(49_800))], None), Some(49_795));
    }

    #[test]
    fn votes_that_crowd_a_span_prove_nothing() {
        let votes = [(500, Some(49_700)), (13, Some(50_000))];
        assert!(moved(100_000, &votes, None).is_some());
        assert_eq!(moved(100_000, &votes, Some(25.0)), None);
    }
}
