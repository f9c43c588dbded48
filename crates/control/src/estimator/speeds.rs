//! How soon each feeder's sentinels reach a relay, and so how early a minority could be heard.

/// Later than this, a minority is taken to have been heard in full.
const AGES: usize = 20;
/// Votes may come this much sooner than usual: a relay that has seen a step reads its socket more often.
const SOONER_MS: usize = 1;
/// A vote that took longer has met a queue, and says nothing about its link.
const QUEUED_MS: u8 = 64;
/// Where a smaller share of votes is usually in, a change of links could double it.
const LEAST_HEARD: f32 = 0.3;
const FEEDER_MEMORY: f32 = 512.0;
const REGION_MEMORY: f32 = 512.0;
/// Votes are credited to their feeders this many at a time, since the feeders' counts are seldom in the cache.
const BATCH: usize = 4096;

/// Recent votes by their delay in milliseconds.
#[derive(Clone, Default)]
struct Delays {
    votes: [f32; AGES],
    all: f32,
}

impl Delays {
    fn add(&mut self, delay_ms: u8, memory: f32) {
        self.votes.get_mut(usize::from(delay_ms)).into_iter().for_each(|votes| *votes += 1.0);
        self.all += 1.0;
        if self.all >= memory {
            self.votes.iter_mut().chain([&mut self.all]).for_each(|votes| *votes /= 2.0);
        }
    }

    /// The share that is in at each age. With no votes to go by, all are.
    fn heard(&self) -> [f32; AGES] {
        let mut sum = 0.5;
        self.votes.map(|votes| {
            sum += votes;
            sum / (self.all + 0.5)
        })
    }

    /// A share `p` of these votes differs from that of all `meters` with a variance of this times `p * (1 - p)`.
    fn chance(&self, meters: f32, panel_share: f32) -> f32 {
        // Halving keeps older votes in part, so the counts rest on up to twice as many as they add up to.
        let votes = if self.all >= FEEDER_MEMORY / 2.0 { 2.0 * self.all } else { self.all };
        (1.0 / votes + (1.0 - panel_share) / (meters * panel_share)).min(0.25)
    }
}

/// One feeder in a ranking.
struct Feeder {
    heard: [f32; AGES],
    /// Its share of the region's meters.
    weight: f32,
    /// See [`Delays::chance`].
    chance: f32,
}

/// What is usually known of the votes of one millisecond, at some age. Both are shares of the region's votes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Arrived {
    pub all: f32,
    /// Those of the half of the region whose feeders are fastest.
    pub of_fastest: f32,
    /// The same, if they come sooner than usual.
    pub of_fastest_at_most: f32,
}

impl std::ops::AddAssign for Arrived {
    #[inline]
    fn add_assign(&mut self, other: Self) {
        self.all += other.all;
        self.of_fastest += other.of_fastest;
        self.of_fastest_at_most += other.of_fastest_at_most;
    }
}

pub struct Speeds {
    feeders: Vec<Delays>,
    region: Delays,
    /// Votes that `feeders` don't have yet, each as its feeder and delay.
    batch: Vec<(u16, u8)>,
    /// For each age, the share of the votes heard that the fastest half has.
    fastest_share: [f32; AGES],
    arrived: [Arrived; AGES],
}

impl Speeds {
    const ALL: Arrived = Arrived { all: 1.0, of_fastest: 0.5, of_fastest_at_most: 0.5 };

    pub fn new(feeders: usize) -> Self {
        let (feeders, region) = (vec![Delays::default(); feeders], Delays::default());
        Self { feeders, region, batch: Vec::new(), fastest_share: [1.0; AGES], arrived: [Self::ALL; AGES] }
    }

    #[inline]
    pub fn take(&mut self, feeder: u16, delay_ms: u8) {
        if delay_ms < QUEUED_MS {
            self.region.add(delay_ms, REGION_MEMORY);
            self.batch.push((feeder, delay_ms));
            if self.batch.len() == BATCH {
                self.credit_feeders();
            }
        }
    }

    fn credit_feeders(&mut self) {
        for (feeder, delay_ms) in self.batch.drain(..) {
            self.feeders[usize::from(feeder)].add(delay_ms, FEEDER_MEMORY);
        }
    }

    /// Finds the fastest half for each age. A feeder's votes are few, so this follows changes slowly.
    pub fn rank(&mut self, sizes: &[u32], panel_share: f64) {
        self.credit_feeders();
        let enrolled = sizes.iter().sum::<u32>().max(1) as f32;
        let feeder = |(delays, &size): (&Delays, &u32)| Feeder {
            heard: delays.heard(),
            weight: size as f32 / enrolled,
            chance: delays.chance(size as f32, panel_share as f32),
        };
        let mut feeders: Vec<Feeder> = self.feeders.iter().zip(sizes).map(feeder).collect();
        for age in 0..AGES {
            feeders.sort_unstable_by(|a, b| b.heard[age].total_cmp(&a.heard[age]));
            let all: f32 = feeders.iter().map(|feeder| feeder.heard[age] * feeder.weight).sum();
            let (mut of_fastest, mut room, mut variance) = (0.0, 0.5_f32, 0.0);
            for Feeder { heard, weight, chance } in &feeders {
                of_fastest += heard[age] * weight.min(room);
                room = (room - weight).max(0.0);
                variance += weight * ((heard[age] - all).powi(2) - chance * heard[age] * (1.0 - heard[age]));
            }
            // Among many feeders with few votes each, half seem fast by chance alone. But no half can be more than
            // one true deviation above the mean.
            let of_fastest = of_fastest.min((all + variance.max(0.0).sqrt()) / 2.0);
            self.fastest_share[age] = if all > 0.0 { of_fastest / all } else { 1.0 };
        }
    }

    /// Follows the delays of the region as a whole, which can change at once.
    pub fn review(&mut self) {
        let heard = self.region.heard();
        let of_fastest = |age: usize| (heard[age] * self.fastest_share[age]).min(0.5);
        self.arrived = std::array::from_fn(|age| {
            let sooner = age + SOONER_MS;
            let is_known = sooner < AGES && heard[sooner] >= LEAST_HEARD;
            let of_fastest_at_most = if is_known { of_fastest(sooner) } else { 0.5 };
            Arrived { all: heard[age], of_fastest: of_fastest(age), of_fastest_at_most }
        });
    }

    pub fn median_ms(&self) -> Option<u64> {
        (0..AGES as u64).find(|&age_ms| self.arrived(age_ms).all >= 0.5)
    }

    #[inline]
    pub fn arrived(&self, age_ms: u64) -> Arrived {
        self.arrived.get(age_ms as usize).copied().unwrap_or(Self::ALL)
    }
}
