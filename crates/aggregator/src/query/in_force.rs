//! The orders that some settings hold, each with what suspends it. `/v1/orders` lists them, and a preview compares them.

use nordlicht_api::reply::{OrderInForce, OrderKind, SuspendedBy};
use nordlicht_core::settings::{Dispatch, Suspension};
use nordlicht_core::{ClusterTime, Roster, Settings};
use nordlicht_wire::RegionId;

/// The emergency stop, then each region's orders, and last the feeders' limits.
pub fn orders(settings: &Settings, roster: &Roster, time: ClusterTime) -> Vec<OrderInForce> {
    let stop = settings.emergency_stop.then(|| order(OrderKind::Stop, None, String::new()));
    let regions = (0..settings.regions.len() as RegionId).flat_map(|id| of_region(settings, id, time));
    let limits = settings.feeder_limits_w.iter().map(|(&feeder, &watts)| {
        let region = roster.roll(feeder).map(|roll| roll.region);
        OrderInForce {
            feeder: Some(feeder),
            suspended_by: region.and_then(|id| halt(settings, id, time)),
            ..order(OrderKind::Limit, region, format!("{} kW", watts as f64 / 1e3))
        }
    });
    stop.into_iter().chain(regions).chain(limits).collect()
}

fn of_region(settings: &Settings, id: RegionId, time: ClusterTime) -> Vec<OrderInForce> {
    let region = settings.regions[usize::from(id)];
    let (halt, suspension) = (halt(settings, id, time), settings.suspension(id, time).map(cause));
    let mut all = Vec::new();
    let mut add = |kind, value, until: Option<u64>, suspended_by| {
        all.push(OrderInForce { until, suspended_by, ..order(kind, Some(id), value) });
    };
    if !region.armed {
        add(OrderKind::Disarming, String::new(), None, None);
    }
    if let Some(manual) = region.manual.filter(|it| time < it.until) {
        add(OrderKind::Setpoint, percent(manual.activation), Some(manual.until.ms()), halt);
    }
    let dispatch = region.dispatch.filter(|it| it.asked_w(time).is_some());
    if let Some(dispatch) = dispatch {
        let (kind, value) = describe(dispatch);
        add(kind, value, Some(dispatch.until.ms()), suspension);
    }
    if let Some((last, _)) = settings.schedules.from(id, time).last() {
        add(OrderKind::Schedule, String::new(), Some(last.end_ms()), suspension);
    }
    let test = dispatch.and_then(|it| it.trial).map(|_| SuspendedBy::Test);
    let schedule = settings.schedules.at(id, time).map(|_| SuspendedBy::Schedule);
    let law = format!("{} to {} mHz", region.droop.deadband_mhz, region.droop.full_mhz);
    add(OrderKind::Droop, law, None, suspension.or(test).or(schedule));
    add(OrderKind::DefaultLimit, format!("{} W a device", settings.limit_w_per_device), None, halt);
    all
}

fn order(kind: OrderKind, region: Option<RegionId>, value: String) -> OrderInForce {
    OrderInForce { kind, region, feeder: None, value, until: None, suspended_by: None }
}

pub fn describe(dispatch: Dispatch) -> (OrderKind, String) {
    let power = megawatts(dispatch.power_w);
    match (dispatch.trial, dispatch.ramp_s) {
        (Some(_), _) => (OrderKind::Test, format!("{} MW", dispatch.power_w as f64 / 1e6)),
        _ if dispatch.is_streamed() => (OrderKind::Stream, power),
        (None, 0) => (OrderKind::Dispatch, power),
        (None, ramp_s) => (OrderKind::Dispatch, format!("{power}, ramped over {ramp_s} s")),
    }
}

/// The stop or the disarming that suspends all of a region's orders.
pub fn halt(settings: &Settings, id: RegionId, time: ClusterTime) -> Option<SuspendedBy> {
    settings.suspension(id, time).filter(|it| *it != Suspension::Setpoint).map(cause)
}

pub fn cause(suspension: Suspension) -> SuspendedBy {
    match suspension {
        Suspension::Stop => SuspendedBy::Stop,
        Suspension::Disarming => SuspendedBy::Disarming,
        Suspension::Setpoint => SuspendedBy::Setpoint,
    }
}

/// An activation, which is in thousandths.
pub fn percent(activation: i16) -> String {
    format!("{}%", signed(f64::from(activation) / 10.0))
}

/// Exact to the watt.
pub fn megawatts(watts: i64) -> String {
    format!("{} MW", signed(watts as f64 / 1e6))
}

fn signed(number: f64) -> String {
    if number == 0.0 { "0".to_owned() } else { format!("{number:+}") }
}
