//! Duplicates that wait to be compared with the log. One search runs at a time, for all feeders, so that many
//! duplicates make it longer and never make a queue of searches that their devices have outrun.

use std::collections::BTreeMap;
use std::time::Duration;

use itertools::Itertools;
use nordlicht_core::Mono;
use nordlicht_wire::FeederId;

use crate::disk::Read;
use crate::intake::duplicates::Suspect;

/// The devices of any beyond these send again.
const MOST_WAITING: usize = 250_000;
/// One search reads about so many readings of a feeder, in its oldest windows that have suspects.
const MOST_READINGS: usize = 1 << 20;
const LEAST_WINDOWS: usize = 16;
/// While cores are short, a search is followed by a rest so many times as long, within the limit. A search decodes a
/// whole block for one duplicate, so many small ones would take the time that new readings need.
const RESTS: u32 = 9;
const LONGEST_REST: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Searches {
    /// Each feeder's suspects, and its number of seats.
    waiting: BTreeMap<FeederId, (Vec<Suspect>, usize)>,
    count: usize,
    /// Those that were dropped or searched for since the last search ended.
    unanswered: usize,
    running_since: Option<Mono>,
    rested: Mono,
}

impl Searches {
    pub fn add(&mut self, feeder: FeederId, seats: usize, suspects: Vec<Suspect>) {
        if self.count < MOST_WAITING && !suspects.is_empty() {
            self.count += suspects.len();
            let waiting = self.waiting.entry(feeder).or_default();
            waiting.0.extend(suspects);
            waiting.1 = seats;
        } else {
            self.unanswered += suspects.len();
        }
    }

    /// Its result, which always comes, must be told to [`Self::on_ended`].
    pub fn start(&mut self, now: Mono, cores_are_short: bool) -> Option<Read> {
        if self.running_since.is_some() || self.waiting.is_empty() || cores_are_short && now < self.rested {
            return None;
        }
        let waiting = std::mem::take(&mut self.waiting);
        self.unanswered += std::mem::take(&mut self.count);
        self.running_since = Some(now);
        let oldest = |(feeder, (mut suspects, seats)): (FeederId, (Vec<Suspect>, usize))| {
            let mut windows = suspects.iter().map(|it| it.row.window).sorted_unstable().dedup();
            if let Some(end) = windows.nth((MOST_READINGS / seats.max(1)).max(LEAST_WINDOWS)) {
                suspects.retain(|it| it.row.window < end);
            }
            (feeder, suspects)
        };
        Some(Read::Vet(waiting.into_iter().map(oldest).collect()))
    }

    /// Returns how many suspects get no answer, if so many were `found`.
    pub fn on_ended(&mut self, now: Mono, found: usize) -> usize {
        let took = self.running_since.take().map_or(Duration::ZERO, |since| now.since(since));
        self.rested = now + LONGEST_REST.min(RESTS * took);
        std::mem::take(&mut self.unanswered) - found
    }
}

#[cfg(test)]
mod tests {
    use nordlicht_store::Row;
    use nordlicht_wire::Window;

    use super::*;

    fn suspects(windows: impl Iterator<Item = u64>) -> Vec<Suspect> {
        let row = |window| Row { window: Window(window), ..Row::default() };
        windows.map(|window| Suspect { row: row(window), from: ([127, 0, 0, 1], 1).into() }).collect()
    }

    fn started(searches: &mut Searches) -> Vec<(FeederId, Vec<Suspect>)> {
        let Some(Read::Vet(all)) = searches.start(Mono(0), false) else { return Vec::new() };
        all
    }

    #[test]
    fn what_comes_during_a_search_makes_one_more_of_bounded_size() {
        let mut searches = Searches::default();
        searches.add(0, 5, suspects(0..3));
        assert_eq!(started(&mut searches).len(), 1);
        for feeder in (0..1000).cycle().take(100_000) {
            searches.add(feeder, 5, suspects(0..10));
            assert!(searches.start(Mono(0), false).is_none());
        }
        assert_eq!(searches.on_ended(Mono(0), 2), 1 + 1_000_000 - MOST_WAITING);
        let all = started(&mut searches);
        assert_eq!((all.len(), all.iter().map(|it| it.1.len()).sum()), (1000, MOST_WAITING));
    }

    #[test]
    fn steady_duplicates_keep_searches_running_for_only_a_tenth_of_the_time_while_cores_are_short() {
        let starts = |cores_are_short| {
            let mut searches = Searches::default();
            let starts_one = |step: &u64| {
                searches.add(0, 5, suspects(0..3));
                let started = searches.start(Mono(step * 50_000), cores_are_short);
                started.map(|_| searches.on_ended(Mono((step + 1) * 50_000), 0)).is_some()
            };
            (0..100).filter(starts_one).count()
        };
        assert_eq!([starts(false), starts(true)], [100, 10]);
    }

    #[test]
    fn a_large_feeder_is_searched_in_its_oldest_windows() {
        let mut searches = Searches::default();
        searches.add(0, 200_000, suspects((0..100).rev()));
        let windows = started(&mut searches).remove(0).1.into_iter().map(|it| it.row.window.0).sorted();
        assert_eq!(windows.collect_vec(), Vec::from_iter(0..LEAST_WINDOWS as u64));
    }
}
