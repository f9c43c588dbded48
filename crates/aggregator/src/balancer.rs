//! Makes a region's [`Balance`] from its feeders' headroom, its commands and its limits.

mod missed;

use std::collections::BTreeMap;
use std::ops::Range;

pub use missed::add_newest;
use missed::{Missed, Powers};
use nordlicht_api::reply::{Basis, activation};
use nordlicht_core::message::power::{FeederPower, Headroom};
use nordlicht_core::settings::LIMIT_TARGET;
use nordlicht_core::{ClusterTime, Roster};
use nordlicht_wire::{FeederId, HORIZON_WINDOWS, MAX_HOLD_MS, WINDOW_MS, Window};

use crate::balance::{Balance, Evidence, Watts};
use crate::chunk::{Logged, Row};
use crate::recent::Recent;

/// Gateways send a window 100 to 150 ms after its end.
const ARRIVED_MS: u64 = 190;
/// What arrives later is left out, until the gateways are asked for it again.
const OPEN_WINDOWS: u64 = 15;
/// Just after a start, it has not heard every gateway or the commands in force. It asks for these windows again.
const WARMING_WINDOWS: u64 = 5;
/// A command can hold in so many windows after its own.
const HOLD_WINDOWS: u64 = MAX_HOLD_MS as u64 / WINDOW_MS;
/// The next command comes within so many, through a takeover too. A longer silence may be this aggregator's alone.
const RENEWED_WITHIN_WINDOWS: u64 = 4;

/// A part of a region's command log, in memory or from the disk.
pub trait Commands {
    /// It need not have cells.
    fn row(&self, window: Window) -> Option<&Row>;
    /// Whether a window is known to have all its commands.
    fn is_logged(&self, window: Window) -> bool;
}

impl Commands for Recent {
    fn row(&self, window: Window) -> Option<&Row> {
        self.row(window)
    }

    fn is_logged(&self, window: Window) -> bool {
        self.is_logged(window)
    }
}

#[derive(Default)]
struct Open {
    /// Indexed by a feeder's place.
    feeders: Vec<Option<FeederPower>>,
    changed: bool,
}

#[derive(Default)]
pub struct Balancer {
    open: BTreeMap<Window, Open>,
    /// Every window before it has had its first balance.
    next: Window,
    first: Option<Window>,
    /// Earlier windows are no longer open.
    closed: Window,
    pub missed: Missed,
}

impl Balancer {
    pub fn on_feeder(&mut self, now: Window, place: usize, new: &FeederPower) {
        if (now.minus(OPEN_WINDOWS)..=now).contains(&new.window) {
            let open = self.open.entry(new.window).or_default();
            open.feeders.resize(open.feeders.len().max(place + 1), None);
            if open.feeders[place].is_none_or(|old| old.known_eighths < new.known_eighths) {
                (open.feeders[place], open.changed) = (Some(*new), true);
            }
        }
    }

    /// Whether a window has had its first balance, or never will.
    pub fn has_passed(&self, window: Window) -> bool {
        window < self.next
    }

    /// `feeders` are the region's.
    pub fn tick(
        &mut self,
        time: ClusterTime,
        (roster, feeders): (&Roster, &[FeederId]),
        recent: &mut Recent,
    ) {
        let due = Window::of_ms(time.ms().saturating_sub(ARRIVED_MS));
        let first_new = std::mem::replace(&mut self.next, due);
        // A region of which nothing has come has no headroom coverage. Of the time before a start or in a pause, nothing is known.
        if first_new.plus(1) == due {
            self.open.entry(first_new).or_default().changed = true;
        }
        let first = *self.first.get_or_insert(time.window().plus(WARMING_WINDOWS));
        let closed = first.max(time.window().minus(OPEN_WINDOWS));
        let from = std::mem::replace(&mut self.closed, closed).max(closed.minus(HORIZON_WINDOWS));
        for window in (from.0..closed.0).map(Window) {
            let open = self.open.get(&window).map_or(&[][..], |open| &open.feeders);
            let is_missing = |(place, feeder): (usize, &FeederId)| {
                open.get(place).is_none_or(Option::is_none)
                    && roster.feeders()[usize::from(*feeder)].enrolled(window) > 0
            };
            if feeders.iter().enumerate().any(is_missing) {
                self.missed.add(window..window.plus(1));
            }
        }
        self.open.retain(|window, _| *window >= closed);
        for (&window, open) in self.open.range_mut(..due).filter(|(_, open)| open.changed) {
            open.changed = false;
            recent.revise_balance(
                window,
                balance(window, Sums::of(open.feeders.iter().flatten(), roster), recent),
            );
        }
    }

    /// A command of this window has come, perhaps late. It holds in the next ones too.
    pub fn on_command(&mut self, window: Window) {
        self.make_again(window..window.plus(1 + HOLD_WINDOWS));
    }

    /// This window has turned out to have all its commands.
    pub fn on_logged(&mut self, window: Window, recent: &Recent) {
        for window in (0..=HOLD_WINDOWS).map(|ahead| window.plus(ahead)) {
            if recent.row(window).and_then(|row| row.balance).is_some_and(|it| it.evidence.guessed > 0) {
                self.make_again(window..window.plus(1));
            }
        }
    }

    fn make_again(&mut self, windows: Range<Window>) {
        self.open.range_mut(windows.clone()).for_each(|(_, open)| open.changed = true);
        self.missed.add(windows.start..windows.end.min(self.closed));
    }
}

/// Revises the balances that the gateways' repeated windows, or the commands by now, know more of. Returns the windows
/// of which history may have commands that memory lacks, and those that have left memory.
pub fn make_up(powers: &Powers, roster: &Roster, recent: &mut Recent) -> Vec<(Window, Sums)> {
    let powers = Vec::from_iter(powers.values().filter(|it| roster.roll(it.feeder).is_some()));
    let mut for_history = Vec::new();
    for feeders in powers.chunk_by(|a, b| a.window == b.window) {
        let (window, sums) = (feeders[0].window, Sums::of(feeders.iter().copied(), roster));
        let new = balance(window, sums.clone(), recent);
        if new.knows_more_than(recent.row(window).and_then(|row| row.balance)) {
            recent.revise_balance(window, new);
        }
        if !has_all_in_force(window, recent) {
            for_history.push((window, sums));
        }
    }
    for_history
}

fn has_all_in_force(window: Window, log: &impl Commands) -> bool {
    (0..=HOLD_WINDOWS).all(|back| log.is_logged(window.minus(back)))
}

pub fn balance(window: Window, mut sums: Sums, log: &impl Commands) -> Balance {
    let signed =
        |within: u64| (0..=within).flat_map(|back| log.row(window.minus(back))).flat_map(|it| &it.commands);
    let is_guessed = sums.known_eighths > 0
        && signed(RENEWED_WITHIN_WINDOWS).next().is_none()
        && !has_all_in_force(window, log);
    sums.is_stopped &= is_guessed;
    let evidence = Evidence { commands: signed(HOLD_WINDOWS).count() as u32, guessed: is_guessed.into() };
    Balance { evidence, ..sums.close(&in_force(window, log)) }
}

/// A region's feeders, added up by class.
#[derive(Clone, Default)]
pub struct Sums {
    known_eighths: u64,
    offered: [Headroom; 4],
    watts: [Watts; 4],
    /// By the gateways, whose word counts only where the commands are not known.
    is_stopped: bool,
}

impl Sums {
    fn of<'a>(feeders: impl Iterator<Item = &'a FeederPower>, roster: &Roster) -> Self {
        let mut sums = Self::default();
        feeders.for_each(|it| sums.add(it, roster.feeders()[usize::from(it.feeder)].enrolled(it.window)));
        sums
    }

    fn add(&mut self, feeder: &FeederPower, enrolled: u32) {
        // The limiter shares the room among all that are heard, since those that don't follow may begin to.
        let offered = total(feeder.classes.map(|class| class.offered));
        let delivered_w: i64 = feeder.classes.iter().map(|class| class.delivered_w).sum();
        // As the limiter has it, devices that go unheard still draw power. But they may be off, so they never make room.
        let scale = (8.0 * f64::from(enrolled) / f64::from(feeder.heard_eighths.max(1))).min(10.0);
        let (baseline_w, bound_w) = (
            (feeder.load_w + delivered_w) as f64,
            f64::from(LIMIT_TARGET) * feeder.limit.watts(enrolled) as f64,
        );
        let usable = |load_w: f64, headroom_w: i64| {
            ((bound_w - load_w.max(load_w * scale)) / headroom_w.max(1) as f64).clamp(0.0, 1.0)
        };
        let (up, down) = (usable(-baseline_w, offered.up_w), usable(baseline_w, offered.down_w));
        self.is_stopped |= feeder.is_stopped;
        self.known_eighths += u64::from(feeder.known_eighths);
        for (index, class) in feeder.classes.iter().enumerate() {
            self.offered[index] += class.offered;
            self.watts[index] += Watts {
                reserve_up: (class.following.up_w as f64 * up) as i64,
                reserve_down: (class.following.down_w as f64 * down) as i64,
                asked: 0,
                delivered: class.delivered_w,
            };
        }
    }

    /// `commands` are those in force, each with its share of the window.
    fn close(mut self, commands: &[(&Logged, f64)]) -> Balance {
        let offered = total(self.offered);
        for &(command, share) in commands {
            let (droop, dispatch_w) =
                (activation(command.activation - command.dispatch), command.dispatch_w as f64);
            for (watts, class) in self.watts.iter_mut().zip(self.offered) {
                // Where no headroom is known, the classes share a dispatch alike.
                let part = (class.towards(dispatch_w) + 0.25) / (offered.towards(dispatch_w) + 1.0);
                watts.asked += (share * (class.at(droop) + part * dispatch_w)).round() as i64;
            }
        }
        // Devices that obey a stop follow, but can be asked for nothing.
        let is_stop = |basis| matches!(basis, Basis::Disarmed | Basis::EmergencyStop);
        let stops = commands.iter().filter(|(it, _)| is_stop(it.basis)).map(|(_, share)| share);
        let stopped = if self.is_stopped { 1.0 } else { stops.sum() };
        for reserve in self.watts.iter_mut().flat_map(|it| [&mut it.reserve_up, &mut it.reserve_down]) {
            *reserve = (*reserve as f64 * (1.0 - stopped)).round() as i64;
        }
        let commanded = (!commands.is_empty()).into();
        Balance {
            windows: 1,
            eighths: self.known_eighths,
            commanded,
            classes: self.watts,
            ..Balance::default()
        }
    }
}

fn total<const N: usize>(parts: [Headroom; N]) -> Headroom {
    parts.into_iter().sum()
}

/// The commands in force in a window, each with its share of it. From the newest back, each holds until the next.
fn in_force(window: Window, log: &impl Commands) -> Vec<(&Logged, f64)> {
    let (mut next_ms, mut shares) = (window.end_ms(), Vec::new());
    let rows = (0..=HOLD_WINDOWS).filter_map(|back| log.row(window.minus(back)));
    for command in rows.flat_map(|row| row.commands.iter().rev()) {
        let until_ms =
            std::mem::replace(&mut next_ms, command.time_ms).min(command.time_ms + u64::from(MAX_HOLD_MS));
        if let held_ms @ 1.. = until_ms.saturating_sub(command.time_ms.max(window.start_ms())) {
            shares.push((command, held_ms as f64 / WINDOW_MS as f64));
        }
    }
    shares
}

#[cfg(test)]
mod tests {
    use nordlicht_core::message::power::ClassPower;

    use super::*;

    /// 100 devices that draw 100 kW when left alone. Four in five of the batteries follow.
    fn balance(limit_w: u64, delivered_w: i64, enrolled: u32) -> Watts {
        let headroom = |watts| Headroom { up_w: watts, down_w: watts };
        let batteries = ClassPower {
            offered: headroom(500_000),
            following: headroom(400_000),
            delivered_w,
            ..ClassPower::default()
        };
        let mut feeder = FeederPower {
            heard_eighths: 800,
            known_eighths: 800,
            limit: nordlicht_core::settings::FeederLimit::Own(limit_w),
            ..FeederPower::default()
        };
        (feeder.load_w, feeder.classes[0]) = (100_000 - delivered_w, batteries);
        let mut sums = Sums::default();
        sums.add(&feeder, enrolled);
        sums.close(&[]).total()
    }

    #[test]
    fn reserve_ends_at_a_feeders_limit_whatever_is_being_delivered() {
        for delivered_w in [0, 150_000, -50_000] {
            let kilowatts = |limit_w| {
                let watts = balance(limit_w, delivered_w, 100);
                [watts.reserve_up, watts.reserve_down].map(|watts| (watts + 500) / 1000)
            };
            assert_eq!(kilowatts(1_000_000), [400, 400]);
            // A fifth of the room is kept for those that don't follow.
            assert_eq!(kilowatts(200_000), [235, 75]);
            assert_eq!(kilowatts(100_000), [158, 0]);
        }
    }

    #[test]
    fn devices_that_are_not_heard_take_room_for_their_load_and_none_for_their_reserve() {
        let watts = balance(300_000, 0, 250);
        assert_eq!([watts.reserve_up, watts.reserve_down].map(|watts| (watts + 500) / 1000), [313, 33]);
    }

    #[test]
    fn a_stopped_region_has_no_reserve() {
        let reserve_w = |basis| {
            let mut sums = Sums::default();
            sums.watts[0].reserve_up = 1000;
            let command = Logged {
                time_ms: 0,
                region: 0,
                fence: Default::default(),
                controller: 0,
                activation: 0,
                boost: 0,
                classes: 15,
                basis,
                frequency_mhz: 50_000,
                feeders: (0, 0),
                limited_feeders: 0,
                limits: [].into(),
                dispatch: 0,
                dispatch_w: 0,
            };
            sums.close(&[(&command, 1.0)]).total().reserve_up
        };
        assert_eq!([Basis::Droop, Basis::Disarmed, Basis::EmergencyStop].map(reserve_w), [1000, 0, 0]);
    }
}
