//! What a token sees of power and of feeders, so that a viewer's shows no household.
//!
//! A least size of feeder would not do. A class may have one device, two revisions of a window may differ by one
//! reading, and a region less its other feeders is the one left. So a viewer gets only the totals of regions, rounded.

use std::mem::take;
use std::slice::from_mut;

use axum::http::StatusCode;
use nordlicht_api::client::Scope;
use nordlicht_api::reply::{
    ActiveProduct, Aggregate, Command, FeederPlacement, LoadMarkCounts, Region, Shortfall, WithheldFeeders,
    shown,
};
use nordlicht_core::token::{Token, TokenRole};
use nordlicht_wire::WINDOW_MS;

use super::Failure;

/// Several times what a home can draw.
const ROUNDED_TO_W: u32 = 100_000;
/// The readings that a hundred devices send in a second.
const ROUNDED_TO_PER_S: u32 = 500;

#[derive(Clone, Copy, PartialEq)]
pub enum Sight {
    Exact,
    Rounded,
}

impl Sight {
    pub fn of(token: &Token) -> Self {
        // `nordlicht status --dir` is run by whoever has every key, and its token is good for nothing else.
        let is_for_status = token.errand.as_ref().is_some_and(|errand| errand.path == "/v1/status");
        if token.role != TokenRole::Viewer || is_for_status { Self::Exact } else { Self::Rounded }
    }

    pub fn allowing(self, scope: Scope) -> Result<Self, Failure> {
        match scope {
            Scope::Regions => Ok(self),
            Scope::Feeders => self.require_exact("the windows of feeders"),
        }
    }

    /// `what` names the thing that is asked for.
    pub fn require_exact(self, what: &str) -> Result<Self, Failure> {
        if self == Self::Exact {
            return Ok(self);
        }
        let cause = format!(
            "{what} can show a household, so this takes the analyst or operator role, and the token has viewer"
        );
        Err(Failure::new(StatusCode::FORBIDDEN, cause))
    }

    /// A feeder may have one device, and its rates would show whether that is on.
    pub fn blur_rates(self, feeders: &mut [FeederPlacement]) {
        for feeder in feeders.iter_mut().filter(|_| self == Self::Rounded) {
            for rate in [&mut feeder.offered_per_s, &mut feeder.accepted_per_s] {
                *rate -= *rate % ROUNDED_TO_PER_S;
            }
        }
    }

    /// Whatever follows from the reserve would give it away. And a feeder's bound, or only the activation at which it
    /// has one, shows its demand. The regions must be made from blurred commands.
    pub fn blur_regions(self, regions: &mut [Region]) {
        for region in regions.iter_mut().filter(|_| self == Self::Rounded) {
            self.blur(from_mut(&mut region.window));
            region.activation =
                region.activation.map(|it| shown(it).unwrap_or_else(|| asked_share(&region.window)));
            region.energy = None;
            region.oversized.clear();
            region.withheld_feeders = Some(WithheldFeeders {
                disagreeing: take(&mut region.disagreeing_feeders).len(),
                limited: take(&mut region.limited_feeders).len(),
                capped: take(&mut region.capped_feeders).len(),
                marked: LoadMarkCounts::of(&region.marked_loads.as_mut().map(take).unwrap_or_default()),
            });
            if let Some(dispatch) = &mut region.dispatch {
                dispatch.clamped_to_w = dispatch.clamped_to_w.map(round_whole);
                dispatch.asked_w = dispatch.asked_w.map(round_whole);
            }
            if let Some(schedule) = &mut region.schedule {
                schedule.recharge_w = round_whole(schedule.recharge_w);
                round_products(&mut schedule.products);
                self.blur_shortfalls(schedule.next_shortfall.as_mut_slice());
            }
        }
    }

    /// Known watts over the activation that gives them are the reserve. And a boost is what the limited feeders lack.
    pub fn blur_commands(self, commands: &mut [Command]) {
        for command in commands.iter_mut().filter(|_| self == Self::Rounded) {
            if command.dispatch != 0.0 || !command.products.is_empty() {
                command.activation = f64::NAN;
            }
            for part in [&mut command.dispatch, &mut command.boost].into_iter().filter(|it| **it != 0.0) {
                *part = f64::NAN;
            }
            command.limits.clear();
            round_products(&mut command.products);
        }
    }

    /// Upwards, so that none looks like no shortfall.
    pub fn blur_shortfalls(self, shortfalls: &mut [Shortfall]) {
        for shortfall in shortfalls.iter_mut().filter(|_| self == Self::Rounded) {
            for watts in [&mut shortfall.up_w, &mut shortfall.down_w] {
                *watts = watts.unsigned_abs().next_multiple_of(ROUNDED_TO_W.into()).cast_signed();
            }
        }
    }

    pub fn blur(self, windows: &mut [Aggregate]) {
        for window in windows.iter_mut().filter(|_| self == Self::Rounded) {
            let eighths = 8 * (window.window_end - window.window_start) / WINDOW_MS;
            window.power_w = round(window.power_w);
            window.watt_eighths = window.power_w as i64 * eighths.cast_signed();
            for watts in [
                &mut window.reserve_up_w,
                &mut window.reserve_down_w,
                &mut window.asked_w,
                &mut window.delivered_w,
            ] {
                *watts = watts.map(round);
            }
            (window.class_power_w, window.class_balance, window.rounded_to_w) =
                (None, None, Some(ROUNDED_TO_W));
        }
    }
}

fn asked_share(window: &Aggregate) -> f64 {
    let asked_w = window.asked_w.unwrap_or(0.0);
    let reserve_w = if asked_w < 0.0 { window.reserve_down_w } else { window.reserve_up_w };
    (1e3 * asked_w / reserve_w.unwrap_or(0.0).max(asked_w.abs()).max(1.0)).round() / 1e3
}

fn round(watts: f64) -> f64 {
    (watts / f64::from(ROUNDED_TO_W)).round() * f64::from(ROUNDED_TO_W) + 0.0
}

fn round_whole(watts: i64) -> i64 {
    round(watts as f64) as i64
}

fn round_products(products: &mut [ActiveProduct]) {
    for product in products {
        product.asked_w = product.asked_w.map(round_whole);
    }
}
