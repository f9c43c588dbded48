//! The columns of the three tables. Both file formats are written from these lists.

use std::sync::LazyLock;

use nordlicht_api::reply::{Aggregate, Command, StaleCause, shown};
use nordlicht_store::Row;
use nordlicht_wire::{DeviceId, FeederId, Mode, RegionId};

/// A column's type, and how to get it from a record.
#[derive(Clone)]
pub enum Getter<T> {
    /// Milliseconds since 1970, UTC.
    Time(fn(&T) -> u64),
    /// Only for ids. Common readers sum a 32-bit column in 32 bits, and wrap without a word.
    Int(fn(&T) -> i32),
    Long(fn(&T) -> i64),
    LongOrNull(fn(&T) -> Option<i64>),
    Real(fn(&T) -> Option<f64>),
    Flag(fn(&T) -> bool),
    /// One of a few words, which need no quoting.
    Word(fn(&T) -> &'static str),
    WordOrNull(fn(&T) -> Option<&'static str>),
}

use Getter::{Flag, Int, Long, LongOrNull, Real, Time, Word, WordOrNull};

pub type Column<T> = (&'static str, Getter<T>);
pub type Table<T> = &'static [Column<T>];

pub struct Reading {
    pub row: Row,
    pub device: DeviceId,
    pub feeder: FeederId,
    pub region: RegionId,
    /// No window counts it.
    pub is_late: bool,
}

pub const READINGS: Table<Reading> = &[
    ("time", Time(|reading| reading.row.time_ms())),
    ("window_start", Time(|reading| reading.row.window.start_ms())),
    ("region", Int(|reading| reading.region.into())),
    ("feeder", Int(|reading| reading.feeder.into())),
    ("device", Long(|reading| reading.device.into())),
    ("interval_ms", Long(|reading| reading.row.interval.ms().into())),
    ("power_w", Long(|reading| reading.row.values.power_w.into())),
    ("frequency_mhz", LongOrNull(|reading| reading.row.values.frequency().map(i64::from))),
    ("class", Word(|reading| reading.row.values.state.class().name())),
    ("following", Flag(|reading| reading.row.values.state.following())),
    ("charge", Long(|reading| reading.row.values.state.charge().into())),
    ("fault", Flag(|reading| reading.row.values.state.mode() == Mode::Fault)),
    ("overruling", Flag(|reading| reading.row.values.state.mode() == Mode::Overruling)),
    ("late", Flag(|reading| reading.is_late)),
    ("carried", Flag(|reading| reading.row.values.is_carried)),
];

#[derive(Clone)]
pub struct Window {
    pub aggregate: Aggregate,
    pub region: RegionId,
}

/// The first column is for feeders alone.
const WINDOWS: Table<Window> = &[
    ("feeder", Int(|window| window.aggregate.id.into())),
    ("region", Int(|window| window.region.into())),
    ("window_start", Time(|window| window.aggregate.window_start)),
    ("window_end", Time(|window| window.aggregate.window_end)),
    ("coverage", Real(|window| Some(window.aggregate.coverage))),
    ("partial", Flag(|window| window.aggregate.partial)),
    ("stale", Flag(|window| window.aggregate.stale)),
    ("final", Flag(|window| window.aggregate.is_final)),
    ("revision", Long(|window| window.aggregate.revision as i64)),
    ("frequency_hz", Real(|window| window.aggregate.frequency_hz)),
    ("power_w", Real(|window| Some(window.aggregate.power_w))),
    ("devices", Long(|window| window.aggregate.devices as i64)),
    ("enrolled", Long(|window| window.aggregate.enrolled as i64)),
    ("watt_eighths", Long(|window| window.aggregate.watt_eighths)),
    ("frequency_sum_mhz", Long(|window| window.aggregate.frequency_sum_mhz as i64)),
    ("median_hz", Real(|window| window.aggregate.median_hz)),
    ("following_devices", Real(|window| window.aggregate.following_devices)),
    ("overruling_devices", Real(|window| window.aggregate.overruling_devices)),
    ("faulty_devices", Real(|window| window.aggregate.faulty_devices)),
    ("battery_w", Real(|window| Some(window.aggregate.class_power_w?.battery))),
    ("heat_pump_w", Real(|window| Some(window.aggregate.class_power_w?.heat_pump))),
    ("charger_w", Real(|window| Some(window.aggregate.class_power_w?.charger))),
    ("solar_w", Real(|window| Some(window.aggregate.class_power_w?.solar))),
];

/// For regions alone.
const MEGAWATTS: Table<Window> = &[
    ("headroom_coverage", Real(|window| window.aggregate.headroom_coverage)),
    ("reserve_up_w", Real(|window| window.aggregate.reserve_up_w)),
    ("reserve_down_w", Real(|window| window.aggregate.reserve_down_w)),
    ("asked_w", Real(|window| window.aggregate.asked_w)),
    ("delivered_w", Real(|window| window.aggregate.delivered_w)),
    ("headroom_partial", Flag(|window| !window.aggregate.has_whole_megawatts())),
];

/// Columns that are new go last, so that the others keep their places.
const MARKS: Table<Window> = &[
    ("stale_cause", WordOrNull(|window| window.aggregate.stale_cause.map(StaleCause::name))),
    ("conflicts", Long(|window| window.aggregate.conflicts as i64)),
    ("time_unsure", Flag(|window| window.aggregate.time_unsure)),
];

const ROUNDING: Table<Window> =
    &[("rounded_to_w", Real(|window| window.aggregate.rounded_to_w.map(f64::from)))];

const NEWER_MARKS: Table<Window> = &[
    ("median_partial", Flag(|window| window.aggregate.median_partial)),
    ("late", Flag(|window| window.aggregate.late)),
];

pub static FEEDER_WINDOWS: LazyLock<Vec<Column<Window>>> =
    LazyLock::new(|| [WINDOWS, MARKS, NEWER_MARKS].concat());
pub static REGION_WINDOWS: LazyLock<Vec<Column<Window>>> =
    LazyLock::new(|| [&WINDOWS[1..], MEGAWATTS, MARKS, ROUNDING, NEWER_MARKS].concat());

pub const COMMANDS: Table<Command> = &[
    ("time", Time(|command| command.time)),
    ("region", Int(|command| command.region.into())),
    ("controller", Int(|command| command.controller.into())),
    ("epoch", Long(|command| command.epoch as i64)),
    ("seq", Long(|command| command.seq as i64)),
    ("activation", Real(|command| shown(command.activation))),
    ("boost", Real(|command| shown(command.boost))),
    ("basis", Word(|command| command.basis.name())),
    ("frequency_hz", Real(|command| shown(command.frequency_hz))),
    ("first_feeder", Int(|command| command.first_feeder.into())),
    ("last_feeder", Int(|command| command.last_feeder.into())),
    ("limited_feeders", Long(|command| command.limited_feeders.into())),
    ("dispatch", Real(|command| shown(command.dispatch))),
];

#[cfg(test)]
mod tests {
    use super::*;

    fn narrow<T>(table: Table<T>) -> impl Iterator<Item = &'static str> {
        table.iter().filter(|(_, getter)| matches!(getter, Int(_))).map(|(name, _)| *name)
    }

    #[test]
    fn nothing_that_anyone_would_sum_has_32_bits() {
        for name in narrow(READINGS).chain(narrow(&FEEDER_WINDOWS)).chain(narrow(COMMANDS)) {
            assert!(["region", "feeder", "controller"].iter().any(|id| name.ends_with(id)), "{name}");
        }
    }
}
