//! Puts the copies of a command on all of a concentrator's links.
//!
//! In a drift each device gets several commands for each reading. So the usual copies are drawn in columns, many at once, and
//! only the others one by one, from the same draws.

use std::ops::Range;

use multiversion::multiversion;
use nordlicht_runtime::prefetch;
use nordlicht_scenario::Link;
use nordlicht_wire::{Summons, Vote};

use super::line::Odds;
use super::stamps::{Filling, NO_COPY};
use super::{Arrival, CommandId, Line, Naps, Trips, fault};
use crate::wheel::{TICK_US, Tick, Wheel};

pub(super) const FAN_OUT_US: u32 = nordlicht_scenario::Concentrator::FAN_OUT_US_PER_DEVICE;

/// What a fan-out needs of the lines, by home.
pub struct Columns {
    /// The low bits of the tick at which the last frame arrives on the way down.
    pub last_down: Vec<u32>,
    /// See [`rank`].
    ranks: Vec<u8>,
    /// The stretches of homes with one kind of link, in order.
    runs: Vec<(Range<usize>, Link)>,
}

/// That of the line's device. One that has a fault or is unheard needs a look as a voter does, and so counts as the first.
fn rank(line: &Line) -> u8 {
    if line.is_heard() && line.faults & !fault::OVERLOAD == 0 { line.rank } else { 0 }
}

impl Columns {
    pub fn new(lines: &[Line], now_us: u64) -> Self {
        let mut end = 0;
        let runs = lines.chunk_by(|a, b| a.link == b.link).map(|run| {
            end += run.len();
            (end - run.len()..end, run[0].link)
        });
        Self {
            last_down: vec![(now_us / TICK_US) as u32; lines.len()],
            ranks: lines.iter().map(rank).collect(),
            runs: runs.collect(),
        }
    }

    #[inline]
    pub fn note(&mut self, home: u32, line: &Line) {
        self.ranks[home as usize] = rank(line);
    }
}

/// One fan-out of a command.
pub(super) struct Wave<'a> {
    pub id: CommandId,
    pub homes: Range<usize>,
    /// By link: the place of its turn, from 1.
    pub places: &'a [u16],
    pub sent_us: u64,
    pub seed: u32,
    pub summons: Summons,
    /// Its estimate must reach napping voters on the real clock.
    pub is_news: bool,
    /// Whether copies may wait for their stamps.
    pub may_wait: bool,
}

/// A link's random bits in a wave. The mixing is that of MurmurHash3, which is one to one.
#[inline(always)]
fn draw(seed: u32, link: u32) -> u32 {
    let mut bits = seed.wrapping_add(link.wrapping_mul(0x9E37_79B9));
    bits = (bits ^ bits >> 16).wrapping_mul(0x85EB_CA6B);
    bits = (bits ^ bits >> 13).wrapping_mul(0xC2B2_AE35);
    bits ^ bits >> 16
}

impl Wave<'_> {
    /// Puts the copies that have no mishap, are for no voter and can wait into `filling`.
    #[inline(never)]
    pub fn spread_usual(&self, columns: &mut Columns, trips: &Trips, filling: &mut Filling) {
        let first = columns.runs.partition_point(|(run, _)| run.end <= self.homes.start);
        for (run, link) in columns.runs[first..].iter().take_while(|(run, _)| run.start < self.homes.end) {
            let homes = run.start.max(self.homes.start)..run.end.min(self.homes.end);
            let links = homes.start - self.homes.start..homes.end - self.homes.start;
            spread_run(
                self,
                (trips.odds(*link), filling.first - trips.later(), links.start as u32),
                &self.places[links.clone()],
                &columns.ranks[homes.clone()],
                &mut columns.last_down[homes],
                &mut filling.ticks[links],
            );
        }
    }

    /// Sends a copy to each link that has none in `filling`. `others` is room for their numbers.
    #[inline(never)]
    pub fn spread_others(
        &self,
        (lines, columns, naps): (&[Line], &mut Columns, &Naps),
        trips: &mut Trips,
        (filling, on_real_clock): (&mut Filling, &mut Wheel<(u32, CommandId)>),
        others: &mut Vec<usize>,
    ) {
        let Self { id, ref homes, places, sent_us, seed, summons, is_news, may_wait } = *self;
        debug_assert!(homes.clone().all(|home| columns.ranks[home] == rank(&lines[home])));
        others.clear();
        others.extend(
            memchr::memchr_iter(NO_COPY, filling.ticks).inspect(|link| prefetch(&lines[homes.start + link])),
        );
        for &link in &*others {
            let (home, line) = ((homes.start + link) as u32, &lines[homes.start + link]);
            if !(line.is_heard() && line.takes_commands()) {
                continue;
            }
            // A voter that this command may call for must be woken on time.
            let is_summoned =
                summons.is_member(line.rank) && (is_news || !summons.rests(line.rank)) && naps.has(home);
            let waits = may_wait && line.faults & fault::HOLD == 0 && !is_summoned;
            let bits = draw(seed, link as u32);
            trips.cross_by(
                u64::from(bits) << 48 | u64::from(bits),
                line.link,
                &mut columns.last_down[home as usize],
                sent_us + u64::from(FAN_OUT_US * u32::from(places[link])),
                |Arrival { tick, is_held }| {
                    // A device gets the commands that wait in the order of their fan-outs, and each only once.
                    if !(waits && !is_held && filling.put(link, tick)) {
                        on_real_clock.push(tick, (home, id));
                    }
                },
            );
        }
    }
}

/// [`Trips::cross_by`] and [`Filling::put`] in 32 bits, for links of one kind. A copy that is drawn for `first` waits no tick.
#[multiversion(targets = "simd")]
fn spread_run(
    wave: &Wave,
    run: (Odds, Tick, u32),
    places: &[u16],
    ranks: &[u8],
    last_down: &mut [u32],
    ticks: &mut [u8],
) {
    let (Odds { mishap, least_us, jitter_us, .. }, first, first_link) = run;
    let (sent, least_us) = ((wave.sent_us / TICK_US) as u32, (wave.sent_us % TICK_US) as u32 + least_us);
    let (mishap, seed) = (mishap.min(u32::MAX.into()) as u32, wave.seed);
    let members = wave.summons.quota.max(Vote::NOMINAL_QUOTA);
    let count = places.len();
    let (ranks, last_down, ticks) = (&ranks[..count], &mut last_down[..count], &mut ticks[..count]);
    for place in 0..count {
        let bits = draw(seed, first_link + place as u32);
        let drawn_us =
            least_us + FAN_OUT_US * u32::from(places[place]) + (((bits & 0xFFFF) * jitter_us) >> 16);
        let drawn = sent.wrapping_add(drawn_us.div_ceil(TICK_US as u32));
        let ticks_after =
            |tick: u32, earlier: u32| tick.wrapping_sub(earlier).cast_signed().max(0).cast_unsigned();
        let tick = drawn.wrapping_add(ticks_after(last_down[place], drawn));
        let wait = ticks_after(tick, first as u32);
        let is_usual = (bits > mishap) & (ranks[place] >= members) & (wait < NO_COPY.into());
        last_down[place] = if is_usual { tick } else { last_down[place] };
        ticks[place] = if is_usual { wait as u8 } else { NO_COPY };
    }
}

#[cfg(test)]
mod tests {
    use fastrand::Rng;

    use super::*;
    use crate::network::Stamps;

    const HOMES: Range<usize> = 30..1030;
    /// The low bits of a tick go round during the test.
    const START_US: u64 = ((1 << 32) - 900) * TICK_US;

    /// For each of 300 waves, the ticks that its copies wait. Then the copies on the real clock.
    fn spread(in_columns: bool, untidy: f64) -> impl PartialEq {
        let (mut rng, mut naps) = (Rng::with_seed(1), Naps::new(1100));
        let lines = Vec::from_iter((0..1100).map(|home| {
            let mut line = Line::new(Link::ALL[home / 130 % 4], 0, START_US);
            line.set_heard_at((rng.u8(..40) != 0).then_some(0));
            (line.rank, line.faults) = (rng.u8(..), 1u8.unbounded_shl(rng.u32(..100)));
            naps.begin(home as u32, rng.u64(..2));
            line
        }));
        let (mut columns, mut wheel) = (Columns::new(&lines, START_US), Wheel::new(START_US));
        let (mut trips, mut stamps) =
            (Trips::new(Rng::with_seed(2), untidy, untidy), Stamps::new(START_US, 1));
        let (mut places, mut now_us) = (Vec::from_iter(1..=HOMES.len() as u16), START_US);
        let waits = Vec::from_iter((0..300).map(|id| {
            now_us += rng.u64(..9000);
            rng.shuffle(&mut places);
            // Some are worked out late, and behind some a fault has delayed a frame.
            stamps.stamp(now_us / TICK_US + rng.u64(..20), now_us + 10_000, |_, _| {});
            columns.last_down[rng.usize(HOMES)] = (now_us / TICK_US + rng.u64(..400)) as u32;
            let summons = Summons { quota: rng.u8(..40), estimate_mhz: 0 };
            let (seed, is_news) = (rng.u32(..), rng.bool());
            let wave = Wave {
                id,
                homes: HOMES,
                places: &places,
                sent_us: now_us,
                seed,
                summons,
                is_news,
                may_wait: true,
            };
            let mut delivery = stamps.begin(id, true, HOMES.start as u32..HOMES.end as u32, now_us);
            let mut filling = delivery.filling();
            if in_columns {
                wave.spread_usual(&mut columns, &trips, &mut filling);
                assert!(filling.ticks.iter().filter(|&&ticks| ticks != NO_COPY).count() > 500);
            }
            wave.spread_others(
                (&lines, &mut columns, &naps),
                &mut trips,
                (&mut filling, &mut wheel),
                &mut Vec::new(),
            );
            filling.ticks.to_vec()
        }));
        let mut on_real_clock = Vec::new();
        while let Some((late_us, due)) = wheel.take(now_us + 1_000_000, usize::MAX) {
            on_real_clock.extend(due.iter().map(|&(home, id)| (late_us, home, id)));
        }
        (waits, on_real_clock)
    }

    #[test]
    fn columns_give_the_arrivals_of_copies_that_cross_one_by_one() {
        for untidy in [0.0, 0.05] {
            assert!(spread(true, untidy) == spread(false, untidy), "{untidy}");
        }
    }

    #[test]
    fn mishaps_and_delays_are_even_and_independent_of_each_other_and_of_the_neighbour() {
        let (mut rng, mut counts) = (Rng::with_seed(3), [0.0f64; 512]);
        for seed in std::iter::repeat_with(|| rng.u32(..)).take(1024) {
            for [own, next] in (0..1000).map(|pair| [0, 1].map(|link| draw(seed, 2 * pair + link))) {
                counts[(own >> 29 << 6 | (own >> 13 & 7) << 3 | next >> 13 & 7) as usize] += 1.0;
            }
        }
        let chi_squared: f64 = counts.iter().map(|count| (count - 2000.0).powi(2) / 2000.0).sum();
        assert!((400.0..630.0).contains(&chi_squared), "{chi_squared}");
    }
}
