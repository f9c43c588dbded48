//! The report as a table: a row for each region, class and window.

use anyhow::Result;
use nordlicht_api::reply::{Aggregate, ClassBalance};
use nordlicht_wire::Class;

use super::events::{LEVELS, events};
use super::series::{PARTS, Series, balance, name};
use crate::output::Output;
use crate::table::Getter::{Flag, Long, Real, Time, Word};
use crate::table::Table;

pub struct Row {
    window: Aggregate,
    part: Option<Class>,
    /// Counted from 1 in each region, or 0 outside events.
    event: usize,
    event_incomplete: bool,
    response_s: [Option<f64>; LEVELS.len()],
}

impl Row {
    fn megawatts(&self, figure: fn(ClassBalance) -> Option<f64>) -> Option<f64> {
        Some(figure(balance(&self.window, self.part)?)? / 1e6)
    }
}

pub const COLUMNS: Table<Row> = &[
    ("region", Long(|row| row.window.id.into())),
    ("class", Word(|row| name(row.part))),
    ("window_start", Time(|row| row.window.window_start)),
    ("window_end", Time(|row| row.window.window_end)),
    ("median_hz", Real(|row| row.window.median_hz)),
    ("asked_mw", Real(|row| row.megawatts(|it| it.asked_w))),
    ("reserve_up_mw", Real(|row| row.megawatts(|it| Some(it.reserve_up_w)))),
    ("reserve_down_mw", Real(|row| row.megawatts(|it| Some(it.reserve_down_w)))),
    ("delivered_mw", Real(|row| row.megawatts(|it| Some(it.delivered_w)))),
    ("coverage", Real(|row| Some(row.window.coverage))),
    ("headroom_coverage", Real(|row| row.window.headroom_coverage)),
    ("following", Real(|row| row.window.following)),
    ("partial", Flag(|row| row.window.partial)),
    ("stale", Flag(|row| row.window.stale)),
    ("event", Long(|row| row.event as i64)),
    ("response_50_s", Real(|row| row.response_s[0])),
    ("response_90_s", Real(|row| row.response_s[1])),
    ("headroom_partial", Flag(|row| !row.window.has_whole_megawatts())),
    ("event_incomplete", Flag(|row| row.event_incomplete)),
    ("rounded_to_w", Real(|row| row.window.rounded_to_w.map(f64::from))),
    ("median_partial", Flag(|row| row.window.median_partial)),
];

pub fn write(regions: &[Series], output: Output<Row>) -> Result<()> {
    let mut batch = output.batch();
    for Series { windows, .. } in regions {
        let events = events(windows);
        for part in PARTS {
            let mut marks = vec![(0, false, [None; LEVELS.len()]); windows.len()];
            for (number, event) in (1..).zip(&events) {
                let seconds = event.response(windows, part).seconds;
                marks[event.places.clone()].fill((number, !event.is_whole(), seconds));
            }
            for (&window, (event, event_incomplete, response_s)) in windows.iter().zip(marks) {
                batch.push(Row { window, part, event, event_incomplete, response_s })?;
            }
        }
    }
    batch.flush()?;
    output.finish().map(drop)
}
