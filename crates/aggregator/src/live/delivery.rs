//! The one verdict on whether a region gives the watts that it is asked for.
//!
//! Devices that a window lacks may have given anything from nothing to their whole order. So what was delivered is a
//! range. It is a miss only if all of that is off, and it is confirmed only if none is.

use std::collections::BTreeMap;

use nordlicht_api::reply::activation;
use nordlicht_core::message::power::{Headroom, Reach};
use nordlicht_core::products::Product;
use nordlicht_wire::{Meter, WINDOW_MS, Window};

use crate::live::balancer::HOLD_WINDOWS;
use crate::live::region_view::RegionView;

/// What is ordered is met within this share,
pub const TOLERANCE: f64 = 0.05;
/// in at least half of the last so many windows. So a step has 2.5 s to settle, and ringing doesn't pass by its mean.
const JUDGED: u64 = 25;
/// Errors of the baselines look like delivery of up to this share of the reserve, up and down together.
const BLUR: f64 = 0.01;
/// For so long at most, the value of a device that takes orders is carried.
const SLOW_WINDOWS: u64 = Meter::Slower.gap_ms() / WINDOW_MS;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Met,
    Unconfirmed,
    Missed,
}

/// What the verdict needs of the last windows, and history doesn't keep.
#[derive(Clone, Default)]
pub struct RecentHeadroom {
    /// The headroom of the devices that each window's balance covers.
    pub heard: BTreeMap<Window, Headroom>,
    /// What the controller said with a window's last command.
    pub reach: BTreeMap<Window, Reach>,
}

impl RecentHeadroom {
    pub fn forget(&mut self, now: Window) {
        let kept = now.minus(2 * JUDGED)..now.plus(JUDGED);
        self.heard.retain(|window, _| kept.contains(window));
        self.reach.retain(|window, _| kept.contains(window));
    }
}

impl RegionView {
    /// On a dispatch of which the newest command asks these watts. The controller may know that it can't be given.
    pub(super) fn dispatch_verdict(&self, dispatch_w: f64) -> Verdict {
        let lacking_w = self.standing.shortfall_w as f64 - self.unheard(self.current).towards(dispatch_w);
        match dispatch_w {
            0.0 => Verdict::Met,
            _ if lacking_w > TOLERANCE * dispatch_w.abs() => Verdict::Missed,
            _ => self.verdict(dispatch_w.abs()),
        }
    }

    /// On the products and a stream. They pass through 0 all day, and no meter can confirm 5% of next to nothing.
    pub(super) fn products_verdict(&self, dispatch_w: f64) -> Verdict {
        let sold_w: i64 = self.standing.products.iter().map(|it| it.committed_w).sum();
        let reserve = self.standing.capacity().reserve;
        let blur_w = BLUR * (reserve.up_w + reserve.down_w) as f64;
        if sold_w == 0 && dispatch_w == 0.0 {
            Verdict::Met
        } else {
            self.verdict((sold_w as f64).max(blur_w / TOLERANCE))
        }
    }

    /// The tolerance is a share of these watts, or of what was asked if that is more.
    fn verdict(&self, ordered_w: f64) -> Verdict {
        let all = Vec::from_iter(
            (0..JUDGED).filter_map(|back| self.verdict_on(self.current.minus(back), ordered_w)),
        );
        let is_usual = |verdict: &Verdict| 2 * all.iter().filter(|it| *it == verdict).count() as u64 > JUDGED;
        [Verdict::Met, Verdict::Missed].into_iter().find(is_usual).unwrap_or(Verdict::Unconfirmed)
    }

    /// `None` if nothing is known of its devices or of its commands.
    fn verdict_on(&self, window: Window, ordered_w: f64) -> Option<Verdict> {
        let balance = self.held(window)?.balance?;
        let all = balance.mean(balance.total())?;
        let in_force =
            |at: Window| (0..=HOLD_WINDOWS).find_map(|back| self.held(at.minus(back))?.commands.last());
        let command = in_force(window)?;
        let reach = self.reach(window);
        let (asked_w, relief_w) = (all.asked_w?, reach.relief_w as f64);

        // A share of the headroom is asked only of those that are heard. Watts are asked of all, and those that give
        // more than they say are told less.
        let (share, watts) = command.asked();
        let orders = command.limits.iter().map(|(_, told)| *told).chain([command.activation + command.boost]);
        let unseen_w = |unheard: Headroom| {
            let their_part_w = watts * unheard.towards(watts) / reach.counted.towards(watts).max(1.0);
            let unseen = orders.clone().map(|order| unheard.at(activation(order)) - unheard.at(share));
            extremes(unseen.chain([their_part_w]))
        };
        // Slow meters may still show what their devices gave under any order since their last value.
        let slow_w =
            |at| in_force(at).map(|it| self.standing.abstaining.at(activation(it.activation + it.boost)));
        let lag_w = extremes(
            (1..=SLOW_WINDOWS).filter_map(|back| Some(slow_w(window)? - slow_w(window.minus(back))?)),
        );
        // Relief is given beside what is asked. The controller has measured it a moment earlier.
        let (over_w, unsure_w) = (all.delivered_w - relief_w - asked_w, BLUR * relief_w.abs());
        let range_w = |unheard| {
            let [less_w, more_w] = unseen_w(unheard);
            [over_w + less_w + lag_w[0] - unsure_w, over_w + more_w + lag_w[1] + unsure_w]
        };
        let [least_w, most_w] = range_w(self.perhaps_unheard(window));

        // FFR is sized for the quick devices alone, so the others add to it.
        let ffr_w =
            command.products.iter().filter(|it| it.product == Product::Ffr).map(|it| it.asked_w).sum();
        let allowed_w = TOLERANCE * ordered_w.max(asked_w.abs());
        let met = -allowed_w..=allowed_w + (self.standing.capacity().ffr_order_w(ffr_w) - ffr_w) as f64;
        Some(if range_w(self.unheard(window)).iter().all(|watts| met.contains(watts)) {
            Verdict::Met
        } else if most_w < *met.start() || least_w > *met.end() {
            Verdict::Missed
        } else {
            Verdict::Unconfirmed
        })
    }

    /// What the controller counted at that time. If it has not told that lately, its reserve stands in.
    fn reach(&self, window: Window) -> Reach {
        let told = self.recent_headroom.reach.range(window.minus(HOLD_WINDOWS)..=window).next_back();
        told.map_or_else(|| Reach { counted: self.standing.capacity().reserve, relief_w: 0 }, |(_, it)| *it)
    }

    /// What is [unheard](Self::unheard) if no command counts the devices that are heard to hold none. Each may then hide
    /// one that is not heard.
    fn perhaps_unheard(&self, window: Window) -> Headroom {
        let Some((row, balance)) = self.held(window).and_then(|row| Some((row, row.balance?))) else {
            return self.unheard(window);
        };
        let lacking = (8 * self.enrolled.all_at(window).sum::<u64>()).saturating_sub(balance.eighths);
        let cells = row.cells.iter().filter(|cell| cell.has_breakdown());
        let idle = cells.map(|it| it.eighths.saturating_sub(it.breakdown.mode_eighths.iter().sum()));
        let hiding = idle.map(u64::from).sum::<u64>().min(lacking);
        if hiding == 0 {
            return self.unheard(window);
        }
        let share = 1.0 - (hiding as f64 / balance.eighths.max(1) as f64).min(1.0);
        let Headroom { up_w, down_w } = self.recent_headroom.heard.get(&window).copied().unwrap_or_default();
        let [up_w, down_w] = [up_w, down_w].map(|watts| (share * watts as f64) as i64);
        self.reach(window).counted.beyond(Headroom { up_w, down_w })
    }

    /// The headroom that commands count, and that a window's balance lacks.
    fn unheard(&self, window: Window) -> Headroom {
        let known = self.held(window).and_then(|row| row.balance).map_or(0, |it| it.eighths);
        if known >= 8 * self.enrolled.all_at(window).sum::<u64>() {
            return Headroom::default();
        }
        self.reach(window)
            .counted
            .beyond(self.recent_headroom.heard.get(&window).copied().unwrap_or_default())
    }
}

/// The least and the most of these watts and 0.
fn extremes(watts: impl Iterator<Item = f64>) -> [f64; 2] {
    watts.fold([0.0; 2], |[least, most], it| [it.min(least), it.max(most)])
}
