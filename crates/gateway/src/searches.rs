//! Duplicates that wait to be compared with the log. One search runs at a time, for all feeders, so that many
//! duplicates make it longer and never make a queue of searches that their devices have outrun.

use std::collections::BTreeMap;

use itertools::Itertools;
use nordlicht_wire::FeederId;

use crate::storage::Read;
use crate::vetting::Suspect;

/// The devices of any beyond these send again.
const MOST_WAITING: usize = 250_000;
/// One search reads about so many readings of a feeder, in its oldest windows that have suspects.
const MOST_READINGS: usize = 1 << 20;
const LEAST_WINDOWS: usize = 16;

#[derive(Default)]
pub struct Searches {
    /// Each feeder's suspects, and its number of seats.
    waiting: BTreeMap<FeederId, (Vec<Suspect>, usize)>,
    count: usize,
    is_running: bool,
}

impl Searches {
    pub fn add(&mut self, feeder: FeederId, seats: usize, suspects: Vec<Suspect>) {
        if self.count < MOST_WAITING && !suspects.is_empty() {
            self.count += suspects.len();
            let waiting = self.waiting.entry(feeder).or_default();
            waiting.0.extend(suspects);
            waiting.1 = seats;
        }
    }

    /// Its result, which always comes, must be told to [`Self::on_ended`].
    pub fn start(&mut self) -> Option<Read> {
        if self.is_running || self.waiting.is_empty() {
            return None;
        }
        let (waiting, running) = (std::mem::take(&mut self.waiting), Self { is_running: true, ..Self::default() });
        *self = running;
        let oldest = |(feeder, (mut suspects, seats)): (FeederId, (Vec<Suspect>, usize))| {
            let mut windows = suspects.iter().map(|it| it.row.window).sorted_unstable().dedup();
            if let Some(end) = windows.nth((MOST_READINGS / seats.max(1)).max(LEAST_WINDOWS)) {
                suspects.retain(|it| it.row.window < end);
            }
            (feeder, suspects)
        };
        Some(Read::Vet(waiting.into_iter().map(oldest).collect()))
    }

    pub fn on_ended(&mut self) {
        self.is_running = false;
    }
}
