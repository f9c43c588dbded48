//! Any words as an inverter's model: every point has a finite value or none, and a setpoint fills just its own words.

#![no_main]
// The crate exports only its subcommand, so its readers are compiled in.
#![allow(dead_code)]

#[path = "../../crates/agent/src/sunspec/layout.rs"]
mod layout;
#[path = "../../crates/agent/src/sunspec/points.rs"]
mod points;
#[path = "../../crates/agent/src/sunspec/refusal.rs"]
mod refusal;

use points::{CAPACITY_WH, CHARGE_PERCENT, CHARGING_W, DISCHARGING_W, METERS, MOST_W, RESERVE_PERCENT};

libfuzzer_sys::fuzz_target!(|input: (f64, Vec<u16>)| {
    let (figure, model) = input;
    let figures = [CHARGE_PERCENT, CAPACITY_WH, MOST_W, CHARGING_W, DISCHARGING_W, RESERVE_PERCENT].concat();
    for point in METERS.iter().flat_map(|it| [it.power, it.frequency]).chain(figures.iter().map(|it| it.1)) {
        assert!(point.read(&model).is_none_or(f64::is_finite));
    }
    for layout in layout::LAYOUTS {
        assert_eq!(layout.unset(&layout.touched(&model)).len(), layout.unset(&model).len());
        assert!(layout.is_on(&model) || !layout.restricts(&model));
        assert!(layout.encode(&model, [figure, -figure]).is_none_or(|it| it.len() == layout.values().len()));
    }
});
