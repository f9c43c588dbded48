//! Which model an appliance can safely be steered by, and how far.

use nordlicht_wire::{Class, Values};

use super::layout::{CAP, Kind, Layout, SETPOINT, STORAGE};
use super::map::Map;
use super::points::Point::{self, U16};
use super::points::{
    CAPACITY_WH, CEILING_PERCENT, CHARGING_W, DISCHARGING_W, FEED_LIMITS, MOST_W, RESERVE_PERCENT,
    SET_CHARGING_W, SET_DISCHARGING_W, STORAGE_W, Sources,
};
use super::refusal::Refused;
use super::tenancy::Tenancy;
use crate::sample::Ratings;

/// Model 124's `ChaGriSet`. At 0 the battery may not charge from the grid.
const GRID_CHARGING: Point = U16(15);
const SOLAR_STRINGS: u16 = 160;
const ANOTHERS: &str = "holds a limit or setpoint that the agent didn't set";

pub struct Control {
    pub layout: &'static Layout,
    /// What 100% stands for.
    full_w: f64,
    pub ratings: Ratings,
}

impl Control {
    /// The best model as they were last read, or why none will do.
    pub fn choose(map: &Map<'_>, class: Class, tenancy: &Tenancy) -> Result<Self, Refused> {
        let [best, other] = if class == Class::Battery { [&SETPOINT, &STORAGE] } else { [&CAP, &SETPOINT] };
        // Nothing says which of two models prevails, so neither is used.
        if let Some(taken) = [best, other].into_iter().find(|it| tenancy.is_anothers(it, map.last(it.model)))
        {
            return Err(taken.refuse(ANOTHERS));
        }
        if class == Class::Solar && feed_limit(map, &[CAP.model]).is_some() {
            return Err(SETPOINT.refuse(ANOTHERS));
        }
        let mut control = Self::examine(map, class, best).or_else(|first| {
            Self::examine(map, class, other).map_err(|second| Refused(format!("{first}, and {second}")))
        })?;
        control.ratings.is_unproven = tenancy.is_unproven;
        Ok(control)
    }

    fn examine(map: &Map<'_>, class: Class, layout: &'static Layout) -> Result<Self, Refused> {
        let (model, is_rates) = (map.last(layout.model), layout.kind == Kind::Rates);
        if model.is_empty() {
            return Err(layout.refuse("is missing"));
        } else if layout.timer.read(model).is_none() {
            return Err(layout.refuse("has no timer to end a dead agent's setpoint"));
        } else if layout.value.unit(model).is_none() {
            return Err(layout.refuse("has no scale factor"));
        } else if is_rates && map.has(SOLAR_STRINGS) {
            return Err(
                layout.refuse("sets only the battery, while the measured power includes solar strings")
            );
        }
        let rating = |sources: Sources| {
            let watts = map.figure(sources).filter(|it| (1.0..=Values::MAX_POWER_W.into()).contains(it));
            watts.ok_or_else(|| layout.refuse("comes without a power rating"))
        };
        let full_w = rating(if is_rates { STORAGE_W } else { MOST_W })?;
        let allowed_w = |setting| map.figure(setting).map_or(full_w, |watts| watts.min(full_w));
        let mut ratings = Ratings::new(0.0, full_w, map.figure(CAPACITY_WH));
        if class == Class::Battery {
            let limit_w = feed_limit(map, &[]).map_or(full_w, |it| it * rating(MOST_W).unwrap_or(full_w));
            let (rated_w, set_w) = (rating(DISCHARGING_W)?, allowed_w(SET_DISCHARGING_W));
            ratings.feed_w = rated_w.min(set_w).min(limit_w);
            // More than the owner allows may also be from before that setting.
            let may_be_solar = !is_rates && (set_w >= rated_w || map.has(SOLAR_STRINGS));
            ratings.own_feed_w = if may_be_solar { full_w.min(limit_w) } else { ratings.feed_w };
            ratings.reserve_percent = map.figures(RESERVE_PERCENT).fold(0.0, f64::max);
            // Makers leave a point at 0 that they don't use.
            ratings.ceiling_percent =
                map.figures(CEILING_PERCENT).filter(|it| *it > 0.0).fold(100.0, f64::min);
            if !is_rates || GRID_CHARGING.read(model) != Some(0.0) {
                ratings.draw_w = rating(CHARGING_W)?.min(allowed_w(SET_CHARGING_W));
            }
        }
        Ok(Self { layout, full_w, ratings })
    }

    /// The values that make it draw so many watts, or as many as its ratings allow. A cap has no sign to invert.
    pub fn values(&self, map: &Map<'_>, watts: f64, is_inverted: bool) -> Result<Vec<u16>, Refused> {
        let Self { layout, full_w, ratings } = self;
        let drawn_w = watts.clamp(-ratings.own_feed_w, ratings.draw_w);
        let generated_w = if is_inverted && layout.kind != Kind::Cap { drawn_w } else { -drawn_w };
        let figure = if layout.kind == Kind::Watts { generated_w } else { 100.0 * generated_w / full_w };
        let values = layout.encode(map.last(layout.model), [figure, -figure]);
        values.ok_or_else(|| layout.refuse("has a scale factor at which the setpoint doesn't fit"))
    }
}

/// The share of its rating that it may feed in, if a model other than those `ignored` limits that.
fn feed_limit(map: &Map<'_>, ignored: &[u16]) -> Option<f64> {
    let shares = FEED_LIMITS.iter().filter_map(|&((id, percent), switch)| {
        let is_on = !ignored.contains(&id) && switch.read(map.last(id))? != 0.0;
        is_on.then(|| percent.read(map.last(id)).unwrap_or(0.0) / 100.0)
    });
    shares.filter(|share| *share < 1.0).reduce(f64::min)
}
