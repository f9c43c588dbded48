//! Counting what was read against the feeders' published minutes.

use std::ops::Range;

use nordlicht_api::reply::{Aggregate, Gap, GapCause, Placements, StaleCause, Stock};
use nordlicht_core::Roster;
use nordlicht_store::Row;
use nordlicht_wire::Window;

use super::flaws::{Cause, Flaw, join};
use super::{CLOSED_WITHIN, HOUR, MINUTE, Part};

const MINUTES: usize = (HOUR / MINUTE) as usize;

/// The readings of one feeder's minute that its windows count.
#[derive(Clone, Copy, Default)]
struct Found {
    readings: u64,
    watt_eighths: i64,
    /// Some reading may be another device's, or has none.
    is_unattributed: bool,
}

/// For each of a part's feeders, and each minute.
pub struct Tally<'a> {
    part: &'a Part<'a>,
    found: Vec<[Found; MINUTES]>,
}

/// What the cluster says of a part.
pub struct Published {
    pub minutes: Vec<Aggregate>,
    pub gaps: Vec<Gap>,
    pub placements: Placements,
    pub stock: Stock,
}

impl<'a> Tally<'a> {
    pub fn new(part: &'a Part) -> Self {
        Self { part, found: vec![[Found::default(); MINUTES]; part.feeders.len()] }
    }

    fn minute(&self, window: Window) -> usize {
        ((window.0 - self.part.windows.start.0) / MINUTE) as usize
    }

    /// `place` is the feeder's among the part's.
    pub fn count(&mut self, place: usize, row: &Row) {
        let minute = self.minute(row.window);
        let found = &mut self.found[place][minute];
        found.readings += 1;
        found.watt_eighths += i64::from(row.values.power_w) * i64::from(row.interval.eighths());
    }

    pub fn note_unattributed(&mut self, place: usize, window: Window) {
        let minute = self.minute(window);
        self.found[place][minute].is_unattributed = true;
    }

    pub fn flaws(&self, published: &Published, roster: &Roster) -> Vec<Flaw> {
        let mut minutes = vec![[None; MINUTES]; self.found.len()];
        for minute in &published.minutes {
            let place = self.part.feeders.binary_search(&minute.id).expect("they are the part's");
            minutes[place][self.minute(minute.window())] = Some(minute);
        }
        let mut flaws = Vec::new();
        for (place, &feeder) in self.part.feeders.iter().enumerate() {
            let region = roster.feeders()[usize::from(feeder)].region;
            let starts = (self.part.windows.start.0..self.part.windows.end.0).step_by(MINUTE as usize);
            let losses = published.stock.losses.iter().filter(|loss| loss.feeders.contains(&feeder));
            let mut lost = Vec::from_iter(losses.flat_map(|loss| &loss.ranges));
            let Range { start, end } = self.part.windows;
            lost.retain(|[from, to]| *from < end.start_ms() && start.start_ms() < *to);
            // No window shows what went out of reach before it was counted.
            let is_doubted = lost.is_empty() && published.placements.lacking.contains(&feeder);
            let is_of_region = |other| roster.roll(other).is_some_and(|it| it.region == region);
            let around = start.minus(CLOSED_WITHIN)..end.plus(CLOSED_WITHIN);
            let is_near_loss = !is_doubted && published.stock.has_lost(is_of_region, &around);
            for (start, (found, minute)) in starts.zip(self.found[place].iter().zip(minutes[place])) {
                let windows = Window(start)..Window(start + MINUTE);
                let overlaps = |from, to| from < windows.end.start_ms() && windows.start.start_ms() < to;
                let is_old = windows.end.plus(CLOSED_WITHIN).start_ms() < published.stock.time;
                let is_stuck = is_near_loss && is_old;
                let is_overstayed = is_old && published.stock.has_overstay(|it| it == feeder, &windows);
                // What only waits for a count or for finality would wait for good.
                let awaited = |cause| if is_stuck { Cause::Unchecked } else { cause };
                let gap =
                    published.gaps.iter().filter(|gap| gap.region == region && overlaps(gap.from, gap.to));
                let of_gap = gap.filter_map(|gap| match gap.cause {
                    GapCause::Off => None,
                    GapCause::Deleted => Some(Cause::Deleted),
                    GapCause::Unknown => Some(awaited(Cause::OutOfReach)),
                });
                let of_minute = minute.and_then(|it| match it.stale_cause {
                    None | Some(StaleCause::NotCounted) => Cause::of(it).map(awaited),
                    Some(StaleCause::Roster) if is_overstayed => Some(Cause::Unchecked),
                    Some(_) => Cause::of(it),
                });
                let (counted, watt_eighths) = minute.map_or((0, 0), |it| (it.revision, it.watt_eighths));
                let readings = counted.saturating_sub(found.readings);
                let is_final = minute.is_some_and(|it| it.is_final);
                let differs = (counted, watt_eighths) != (found.readings, found.watt_eighths);
                // A minute that is not final may have grown since it was read.
                let is_wrong = readings > 0 || differs && (is_final || minute.is_none() && !is_stuck);
                let short = if windows.start.start_ms() < published.stock.deleted_until {
                    Cause::Deleted
                } else {
                    Cause::OutOfReach
                };
                // A minute stays final when its readings are lost afterwards.
                let is_lost = lost.iter().any(|[from, to]| overlaps(*from, *to));
                let is_undone = published.placements.undone_regions.contains(&region);
                let causes = [
                    (is_lost && (is_wrong || !is_final)).then_some(Cause::Lost),
                    of_minute,
                    (is_wrong || is_doubted && !is_final).then_some(short),
                    (found.is_unattributed || is_undone).then_some(Cause::Roster),
                ];
                let cause = causes.into_iter().flatten().chain(of_gap).min();
                flaws.extend(cause.map(|cause| Flaw { feeder, windows, cause, readings }));
            }
        }
        join(&mut flaws);
        flaws
    }
}

#[cfg(test)]
mod tests {
    use nordlicht_api::reply::{Loss, Overstay, Step};

    use super::*;
    use crate::testing::kept;

    /// Of three final minutes with a reading in each window, after `change`. The readings of `absent` are not found.
    fn flaws(absent: &[u64], change: impl Fn(&mut Published)) -> Vec<(u64, u64, Cause, u64)> {
        let part = Part { feeders: &[3], windows: Window(0)..Window(3 * MINUTE) };
        let (lacking, undone_regions) = Default::default();
        let placements = Placements { map_version: 1, feeders: Vec::new(), lacking, undone_regions };
        let mut minutes = kept(Step::Minute, part.windows.clone(), [0; 3]).windows;
        minutes.iter_mut().for_each(|minute| minute.is_final = true);
        let mut published = Published { minutes, gaps: Vec::new(), placements, stock: Stock::default() };
        change(&mut published);
        let mut tally = Tally::new(&part);
        for window in (0..3 * MINUTE).filter(|window| !absent.contains(window)) {
            tally.count(0, &Row { window: Window(window), ..Row::default() });
        }
        let flaws = tally.flaws(&published, &Roster::numbered(&[1; 4], 1)).into_iter();
        flaws
            .map(|it| (it.windows.start.0 / MINUTE, it.windows.end.0 / MINUTE, it.cause, it.readings))
            .collect()
    }

    #[test]
    fn a_lack_is_lasting_only_if_the_cluster_has_recorded_a_loss_or_a_deletion() {
        assert_eq!(flaws(&[], |_| {}), []);
        assert_eq!(flaws(&[5, 6, 300], |_| {}), [(0, 2, Cause::OutOfReach, 3)]);
        assert_eq!(
            flaws(&[5, 300], |it| it.stock.deleted_until = 60_000),
            [(0, 1, Cause::Deleted, 1), (1, 2, Cause::OutOfReach, 1)]
        );
        let stale = |cause| {
            move |it: &mut Published| {
                (it.minutes[1].is_final, it.minutes[1].stale) = (false, true);
                (it.minutes[1].stale_cause, it.placements.lacking) = (Some(cause), vec![3]);
            }
        };
        assert_eq!(flaws(&[300], stale(StaleCause::Lost)), [(1, 2, Cause::Lost, 1)]);
        assert_eq!(flaws(&[], stale(StaleCause::CopiesAway)), [(1, 2, Cause::OutOfReach, 0)]);
    }

    #[test]
    fn beside_a_loss_an_old_minute_is_not_waited_for_unless_readings_are_lacking() {
        let loss = r#"{"at": 0, "feeders": [2], "from": 0, "until": 130000, "ranges": [[0, 130000]]}"#;
        let beside = |time| {
            move |it: &mut Published| {
                (it.stock.time, it.stock.losses) = (time, vec![serde_json::from_str(loss).unwrap()]);
                (it.minutes[1].is_final, it.minutes[1].stale) = (false, true);
                (it.minutes[1].stale_cause, it.minutes[2].is_final) = (Some(StaleCause::NotCounted), false);
            }
        };
        assert_eq!(flaws(&[], beside(3_600_000)), [(1, 3, Cause::Unchecked, 0)]);
        assert_eq!(flaws(&[300], beside(3_600_000))[0], (1, 2, Cause::OutOfReach, 1));
        assert_eq!(flaws(&[], beside(600_000)), [(1, 2, Cause::OutOfReach, 0), (2, 3, Cause::NotFinal, 0)]);
    }

    #[test]
    fn an_old_minute_of_a_forced_move_is_not_waited_for_unless_readings_are_lacking() {
        let moved = |time, feeder| {
            move |it: &mut Published| {
                let overstay = Overstay { from: 70_000, until: 90_000, feeders: vec![feeder] };
                (it.stock.time, it.stock.overstays) = (time, vec![overstay]);
                (it.minutes[1].is_final, it.minutes[1].stale) = (false, true);
                it.minutes[1].stale_cause = Some(StaleCause::Roster);
            }
        };
        assert_eq!(flaws(&[], moved(3_600_000, 3)), [(1, 2, Cause::Unchecked, 0)]);
        assert_eq!(flaws(&[300], moved(3_600_000, 3)), [(1, 2, Cause::OutOfReach, 1)]);
        for passing in [moved(600_000, 3), moved(3_600_000, 2)] {
            assert_eq!(flaws(&[], passing), [(1, 2, Cause::OutOfReach, 0)]);
        }
    }

    #[test]
    fn other_sums_and_readings_without_a_minute_are_flaws_and_an_open_minute_may_have_grown() {
        assert_eq!(flaws(&[], |it| it.minutes[0].watt_eighths = 1), [(0, 1, Cause::OutOfReach, 0)]);
        assert_eq!(flaws(&[], |it| _ = it.minutes.pop()), [(2, 3, Cause::OutOfReach, 0)]);
        let grown = |it: &mut Published| (it.minutes[2].is_final, it.minutes[2].revision) = (false, 7);
        assert_eq!(flaws(&[], grown), [(2, 3, Cause::NotFinal, 0)]);
        let off = Vec::from_iter(2 * MINUTE..3 * MINUTE);
        assert_eq!(flaws(&off, |it| _ = it.minutes.pop()), []);
        let lacking = |it: &mut Published| (_, it.placements.lacking) = (it.minutes.pop(), vec![3]);
        assert_eq!(flaws(&off, lacking), [(2, 3, Cause::OutOfReach, 0)]);
        let loss = r#"{"at": 0, "feeders": [3], "from": 0, "until": 130000, "ranges": [[0, 130000]]}"#;
        let lost = |it: &mut Published| {
            lacking(it);
            it.stock.losses.push(serde_json::from_str::<Loss>(loss).unwrap());
        };
        assert_eq!(flaws(&off, lost), [(2, 3, Cause::Lost, 0)]);
        assert_eq!(flaws(&[&[5], &off[..]].concat(), lost)[0], (0, 1, Cause::Lost, 1));
    }
}
