//! The devices' account of each feeder and window over all parts, and when each window was.

use std::collections::BTreeMap;
use std::ops::Range;

use nordlicht_record::{MILLISECOND, Micros, Record, Tally};
use nordlicht_wire::FeederId;

pub const WINDOW: Micros = 200 * MILLISECOND;

#[derive(Clone, Copy, Debug, Default)]
pub struct Account {
    pub start: Micros,
    pub sampled: Tally,
    pub acked: Tally,
    pub last_acked: Option<Micros>,
    pub refused_valid: u64,
    /// Refused, forgotten, or with a device that the scenario cut off.
    pub written_off: i64,
    pub load_w: i64,
    pub batteries: u64,
    pub batteries_full_up: u64,
    pub batteries_full_down: u64,
}

pub struct Windows {
    pub accounts: BTreeMap<(FeederId, u64), Account>,
    /// The starts of the windows that the cluster acked, which shows that its own time agreed with them.
    starts: BTreeMap<u64, Micros>,
}

impl Windows {
    pub fn of(record: &Record) -> Self {
        let mut accounts: BTreeMap<_, Account> = BTreeMap::new();
        let mut starts: BTreeMap<u64, (i128, i128)> = BTreeMap::new();
        let rows = || record.parts.iter().flat_map(|part| &part.windows);
        let none_acked = rows().all(|row| row.acked == 0);
        for row in rows() {
            let account = accounts.entry((row.feeder, row.window)).or_default();
            account.start = row.start_us;
            account.sampled += row.sampled();
            account.acked += row.acked();
            account.last_acked = account.last_acked.max(row.last_acked_us);
            account.refused_valid += u64::from(row.refused_valid);
            account.written_off +=
                i64::from(row.refused) + i64::from(row.forgotten) + i64::from(row.unreachable);
            account.load_w += row.load_w;
            account.batteries += u64::from(row.batteries);
            account.batteries_full_up += u64::from(row.batteries_full_up);
            account.batteries_full_down += u64::from(row.batteries_full_down);
            let weight = i128::from(if none_acked { row.sampled } else { row.acked });
            if weight > 0 {
                let (sum, weights) = starts.entry(row.window).or_default();
                *sum += i128::from(row.start_us) * weight;
                *weights += weight;
            }
        }
        let starts = starts.into_iter().map(|(window, (sum, weights))| (window, (sum / weights) as Micros));
        Self { accounts, starts: starts.collect() }
    }

    pub fn start(&self, window: u64) -> Micros {
        let known = self.starts.range(..=window).next_back().or(self.starts.first_key_value());
        let apart = |known: u64| (window.wrapping_sub(known).cast_signed()).clamp(-1 << 40, 1 << 40);
        known.map_or(0, |(&known, &start)| start + apart(known) * WINDOW)
    }

    /// The windows that lie wholly from time 0 to `duration`.
    pub fn within(&self, duration: Micros) -> Range<u64> {
        let nearest = |time: Micros| self.starts.iter().min_by_key(|(_, start)| (*start - time).abs());
        let (Some((&first, &first_start)), Some((&last, &last_start))) = (nearest(0), nearest(duration))
        else {
            return 0..0;
        };
        let from = first.saturating_add_signed(-first_start.div_euclid(WINDOW));
        let until = last.saturating_add_signed((duration - last_start).div_euclid(WINDOW));
        from..until
    }
}
