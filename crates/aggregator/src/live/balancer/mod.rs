//! Makes a region's [`Balance`] from its feeders' power and its commands. The reserve is the controller's, as those give it.

mod missed;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;

use missed::Missed;
pub use missed::{Answers, add_newest};
use nordlicht_core::ClusterTime;
use nordlicht_core::message::power::{FeederPower, Headroom};
use nordlicht_wire::{HORIZON_WINDOWS, MAX_HOLD_MS, RegionId, WINDOW_MS, Window};

use crate::live::delivery::RecentHeadroom;
use crate::live::recent::Recent;
use crate::window::balance::{Balance, Evidence, Watts};
use crate::window::chunk::{ChunkKey, Logged, Row};
use crate::window::layout::Enrolled;

/// Gateways send a window 100 to 150 ms after its end.
const ARRIVED_MS: u64 = 190;
/// What arrives later is left out, until the gateways are asked for it again.
const OPEN_WINDOWS: u64 = 15;
/// Just after a start, it has not heard every gateway or the commands in force. It asks for these windows again.
const WARMING_WINDOWS: u64 = 5;
/// A command can hold in so many windows after its own.
pub const HOLD_WINDOWS: u64 = MAX_HOLD_MS as u64 / WINDOW_MS;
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
    pub recent_headroom: RecentHeadroom,
    /// Gateways send a window so many windows later, since its readings come in live batches.
    pub wait: u64,
}

impl Balancer {
    pub fn on_feeder(&mut self, now: Window, (place, feeders): (usize, usize), new: &FeederPower) {
        if (now.minus(OPEN_WINDOWS)..=now).contains(&new.window) {
            let open = self.open.entry(new.window).or_default();
            open.feeders.resize(open.feeders.len().max(feeders), None);
            if open.feeders[place].is_none_or(|old| old.rank() < new.rank()) {
                (open.feeders[place], open.changed) = (Some(*new), true);
            }
        }
    }

    /// Whether a window has had its first balance, or never will.
    pub fn has_passed(&self, window: Window) -> bool {
        window < self.next
    }

    /// `is_doubted` tells whether the streams may have lost anything of a window.
    pub fn tick(
        &mut self,
        time: ClusterTime,
        (enrolled, is_doubted): (&Enrolled, impl Fn(Window) -> bool),
        recent: &mut Recent,
    ) {
        let due = Window::of_ms(time.ms().saturating_sub(ARRIVED_MS)).minus(self.wait);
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
            let is_missing =
                |&(place, devices): &(usize, u64)| devices > 0 && open.get(place).is_none_or(Option::is_none);
            let mut missing = enrolled.all_at(window).enumerate().filter(is_missing).peekable();
            // Of a silent feeder, no gateway has anything to repeat.
            let has_readings = |(place, _)| recent.row(window).is_none_or(|row| row.cell(place).readings > 0);
            let is_late = window.plus(OPEN_WINDOWS) < closed;
            if missing.peek().is_some() && (is_late || missing.any(has_readings) || is_doubted(window)) {
                self.missed.add(window..window.plus(1));
            }
        }
        self.open.retain(|window, _| *window >= closed);
        for (&window, open) in self.open.range_mut(..due).filter(|(_, open)| open.changed) {
            open.changed = false;
            let sums = Sums::of(open.feeders.iter().flatten());
            self.recent_headroom.heard.insert(window, sums.offered.into_iter().sum());
            recent.revise_balance(window, balance(window, sums, recent));
        }
        self.recent_headroom.forget(time.window());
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

/// What history should add to a chunk: memory may lack its commands, or have let go of it.
pub struct Remade {
    pub key: ChunkKey,
    /// In the order of time.
    pub sums: Vec<(Window, Sums)>,
    /// In the order of their fences. Some are of the chunks beside it.
    pub commands: Vec<Logged>,
}

/// What the gateways and controllers have repeated of one of a region's chunks.
pub struct Repeated(pub(crate) RegionId, pub(crate) Remade);

/// Revises the balances that the repeated windows, or the commands by now, know more of. Log the repeated commands first.
pub fn make_up(Answers { key, powers, commands }: Answers, recent: &mut Recent) -> Option<Remade> {
    let (mut powers, mut sums) = (Vec::from_iter(&powers), Vec::new());
    powers.sort_by_cached_key(|it| (it.window, it.feeder, Reverse(it.rank())));
    powers.dedup_by_key(|it| (it.window, it.feeder));
    for feeders in powers.chunk_by(|a, b| a.window == b.window) {
        let (window, sum) = (feeders[0].window, Sums::of(feeders.iter().copied()));
        let new = balance(window, sum.clone(), recent);
        if Some(new) > recent.row(window).and_then(|row| row.balance) {
            recent.revise_balance(window, new);
        }
        if !has_all_in_force(window, recent) {
            sums.push((window, sum));
        }
    }
    let is_held = recent.row(key.windows().start).is_some();
    (!sums.is_empty() || !is_held && !commands.is_empty()).then_some(Remade { key, sums, commands })
}

fn has_all_in_force(window: Window, log: &impl Commands) -> bool {
    (0..=HOLD_WINDOWS).all(|back| log.is_logged(window.minus(back)))
}

pub fn balance(window: Window, sums: Sums, log: &impl Commands) -> Balance {
    let signed =
        |within: u64| (0..=within).flat_map(|back| log.row(window.minus(back))).flat_map(|it| &it.commands);
    let is_guessed = sums.known_eighths > 0
        && signed(RENEWED_WITHIN_WINDOWS).next().is_none()
        && !has_all_in_force(window, log);
    let evidence = Evidence { commands: signed(HOLD_WINDOWS).count() as u32, guessed: is_guessed.into() };
    Balance { evidence, ..sums.close(&in_force(window, log)) }
}

/// A region's feeders, added up by class.
#[derive(Clone, Default)]
pub struct Sums {
    known_eighths: u64,
    offered: [Headroom; 4],
    watts: [Watts; 4],
}

impl Sums {
    fn of<'a>(feeders: impl Iterator<Item = &'a FeederPower>) -> Self {
        let mut sums = Self::default();
        for feeder in feeders {
            sums.known_eighths += u64::from(feeder.known_eighths);
            for (index, class) in feeder.classes.iter().enumerate() {
                sums.offered[index] += class.offered;
                sums.watts[index].delivered += class.delivered_w;
            }
        }
        sums
    }

    /// `commands` are those in force, each with its share of the window.
    fn close(mut self, commands: &[(&Logged, f64)]) -> Balance {
        let offered: Headroom = self.offered.into_iter().sum();
        for &(command, share) in commands {
            let (droop, ordered_w) = command.asked();
            for (watts, class) in self.watts.iter_mut().zip(self.offered) {
                // Where no headroom is known, the classes share watts alike.
                let part = (class.towards(ordered_w) + 0.25) / (offered.towards(ordered_w) + 1.0);
                watts.asked += (share * (class.at(droop) + part * ordered_w)).round() as i64;
            }
            for (watts, [up_w, down_w]) in self.watts.iter_mut().zip(command.reserve.unwrap_or_default()) {
                watts.reserve_up += (share * up_w as f64).round() as i64;
                watts.reserve_down += (share * down_w as f64).round() as i64;
            }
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
