//! Keeps batteries able to give FCR, by moving the baseline as the Nordic rules for limited reservoirs allow.

use std::ops::RangeInclusive;

use nordlicht_core::ClusterTime;
use nordlicht_core::message::power::Recharge;
use nordlicht_core::products::{Capacity, Committed, Product};

/// Outside it the grid is disturbed, and recharging fades out. So it does while nobody knows.
const NORMAL_MHZ: RangeInclusive<u16> = 49_900..=50_100;
/// The baseline takes this long to move all the way.
const RAMP_S: f64 = 300.0;
/// The minutes of endurance at which recharging starts and stops: with FCR-N, and with FCR-D alone.
const FCR_N_MIN: [f64; 2] = [30.0, 57.5];
const FCR_D_MIN: [f64; 2] = [20.0, 20.0];

/// The watts by which the baseline is moved now. Negative ones charge.
pub fn follow(
    state: &mut Recharge,
    time: ClusterTime,
    estimate_mhz: Option<u16>,
    committed: &Committed,
    capacity: &Capacity,
) -> i64 {
    let most = committed.recharge();
    if most == Default::default() {
        *state = Recharge::default();
        return 0;
    }
    let [start_min, stop_min] = if committed.watts(Product::FcrN) > 0 { FCR_N_MIN } else { FCR_D_MIN };
    let [up_min, down_min] = capacity.endurances_min(committed);
    let is_due = |way: i8, left_min: f64, other_min: f64| {
        let is_running = state.way == way;
        // Batteries that are too small for both ways are kept half full.
        let helps =
            most.towards(-f64::from(way)) == 0.0 || left_min < other_min * if is_running { 1.0 } else { 0.5 };
        let is_possible = [most, capacity.energy.reserve].iter().all(|it| it.towards(way.into()) > 0.0);
        is_possible && helps && left_min < if is_running { stop_min } else { start_min }
    };
    state.way = i8::from(is_due(1, down_min, up_min)) - i8::from(is_due(-1, up_min, down_min));

    let aim =
        if estimate_mhz.is_some_and(|mhz| NORMAL_MHZ.contains(&mhz)) { f64::from(state.way) } else { 0.0 };
    let elapsed_us = state.at.replace(time).map_or(0, |last| time.0.saturating_sub(last.0));
    let step = elapsed_us as f64 / 1e6 / RAMP_S;
    state.share += (aim - state.share).clamp(-step, step);
    most.at(state.share).round() as i64
}
