//! Which model an appliance can safely be steered by, and how far.

use nordlicht_wire::{Class, Values};

use super::layout::{CAP, Kind, Layout, SETPOINT, STORAGE};
use super::map::Map;
use super::points::Point::{self, U16};
use super::points::{
    CAPACITY_WH, CHARGING_W, DISCHARGING_W, MOST_W, RESERVE_PERCENT, SET_CHARGING_W, SET_DISCHARGING_W,
    STORAGE_W, Sources,
};
use super::refusal::Refused;
use super::tenancy::Tenancy;
use crate::sample::Ratings;

/// Model 124's `ChaGriSet`. At 0 the battery may not charge from the grid.
const GRID_CHARGING: Point = U16(15);
const SOLAR_STRINGS: u16 = 160;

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
            return Err(taken.refuse("holds a limit or setpoint that the agent didn't set"));
        }
        Self::examine(map, class, best).or_else(|first| {
            Self::examine(map, class, other).map_err(|second| Refused(format!("{first}, and {second}")))
        })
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
        let mut ratings = Ratings {
            draw_w: 0.0,
            feed_w: full_w,
            capacity_wh: map.figure(CAPACITY_WH),
            reserve_percent: map.figure(RESERVE_PERCENT).unwrap_or(0.0),
        };
        if class == Class::Battery {
            ratings.feed_w = rating(DISCHARGING_W)?.min(allowed_w(SET_DISCHARGING_W));
            if !is_rates || GRID_CHARGING.read(model) != Some(0.0) {
                ratings.draw_w = rating(CHARGING_W)?.min(allowed_w(SET_CHARGING_W));
            }
        }
        Ok(Self { layout, full_w, ratings })
    }

    /// The values that make it draw so many watts, or as many as its ratings allow. A cap has no sign to invert.
    pub fn values(&self, map: &Map<'_>, watts: f64, is_inverted: bool) -> Result<Vec<u16>, Refused> {
        let Self { layout, full_w, ratings } = self;
        let drawn_w = watts.clamp(-ratings.feed_w, ratings.draw_w);
        let generated_w = if is_inverted && layout.kind != Kind::Cap { drawn_w } else { -drawn_w };
        let figure = if layout.kind == Kind::Watts { generated_w } else { 100.0 * generated_w / full_w };
        let values = layout.encode(map.last(layout.model), [figure, -figure]);
        values.ok_or_else(|| layout.refuse("has a scale factor at which the setpoint doesn't fit"))
    }
}
