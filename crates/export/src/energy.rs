//! Energy by device and quarter of an hour, with the time for which it is unknown.

use std::ops::Range;

use anyhow::{Result, bail};
use indicatif::ProgressBar;
use nordlicht_api::client::Client;
use nordlicht_core::ranges::overlap;
use nordlicht_store::Row;
use nordlicht_wire::{WINDOW_MS, Window};

use crate::output::Output;
use crate::readings::first_window;
use crate::retry::{Doubt, retry};
use crate::selection::Selection;
use crate::sorted::{Cause, Flaw, HOUR, MINUTE, Part, Seated, feeders_per_part};
use crate::table::Getter::{Int, Long, Real, Time, WordOrNull};
use crate::table::Table;
use crate::turns::in_turns;

pub const QUARTER: u64 = 15 * MINUTE;
/// A reading covers one or more eighths of its window.
const EIGHTH_MS: u64 = WINDOW_MS / 8;

/// Its times are in eighths of a window, and its energies in watts times those.
pub struct Quarter {
    seated: Seated,
    start: Window,
    drawn: u64,
    fed_in: u64,
    covered: u64,
    following: u64,
    /// The time in which the device was enrolled, and that no reading covers.
    gap: u64,
    /// Why the cluster may lack readings that would fill the gap.
    doubt: Option<Cause>,
}

pub const COLUMNS: Table<Quarter> = &[
    ("start", Time(|it| it.start.start_ms())),
    ("region", Int(|it| it.seated.region.into())),
    ("feeder", Int(|it| it.seated.feeder.into())),
    ("device", Long(|it| it.seated.device.into())),
    ("drawn_wh", Real(|it| (it.covered > 0).then(|| seconds(it.drawn) / 3600.0))),
    ("fed_in_wh", Real(|it| (it.covered > 0).then(|| seconds(it.fed_in) / 3600.0))),
    ("covered_s", Real(|it| Some(seconds(it.covered)))),
    ("following_s", Real(|it| Some(seconds(it.following)))),
    ("gap_s", Real(|it| Some(seconds(it.gap)))),
    ("gap_cause", WordOrNull(|it| (it.gap > 0).then(|| it.doubt.map_or("silent", Cause::name)))),
];

fn seconds(eighths: u64) -> f64 {
    (eighths * EIGHTH_MS) as f64 / 1000.0
}

/// A row for each quarter of `windows` in which the device had the seat, or a reading. `rows` are in the order of time.
pub fn add_quarters(
    seated: &Seated,
    windows: &Range<Window>,
    mut rows: &[(Row, bool)],
    out: &mut Vec<Quarter>,
) {
    for start in (windows.start.0..windows.end.0).step_by(QUARTER as usize).map(Window) {
        let (end, own) =
            (start.plus(QUARTER), rows.partition_point(|(row, _)| row.window < start.plus(QUARTER)));
        let gap = 8 * end.min(seated.term.until).0.saturating_sub(start.max(seated.term.from).0);
        let mut quarter = Quarter {
            seated: *seated,
            start,
            drawn: 0,
            fed_in: 0,
            covered: 0,
            following: 0,
            gap,
            doubt: None,
        };
        rows[..own].chunk_by(|a, b| a.0.window == b.0.window).for_each(|window| quarter.add(window));
        out.extend((gap > 0 || own > 0).then_some(quarter));
        rows = &rows[own..];
    }
}

impl Quarter {
    /// Takes one window's readings. Where two cover the same time, the first counts, so that no time is paid twice.
    fn add(&mut self, window: &[(Row, bool)]) {
        let mut covered = 0u16;
        for (row, _) in window {
            let length = row.interval.eighths();
            let own: u16 = ((1 << length) - 1) << (row.slot() * length);
            let eighths = u64::from((own & !covered).count_ones());
            covered |= own;
            let energy = if row.values.power_w < 0 { &mut self.fed_in } else { &mut self.drawn };
            *energy += u64::from(row.values.power_w.unsigned_abs()) * eighths;
            self.covered += eighths;
            self.following += eighths * u64::from(row.values.state.following());
            self.gap -= eighths * u64::from(self.seated.term.covers(row.window));
        }
    }
}

/// `flaws` are in the order of their feeders.
pub fn explain_gaps(quarters: &mut [Quarter], flaws: &[Flaw]) {
    for quarter in quarters {
        let (feeder, windows) = (quarter.seated.feeder, quarter.start..quarter.start.plus(QUARTER));
        let own = flaws[flaws.partition_point(|it| it.feeder < feeder)..]
            .iter()
            .take_while(|it| it.feeder == feeder);
        quarter.doubt = own.filter(|flaw| overlap(&flaw.windows, &windows)).map(|flaw| flaw.cause).min();
    }
}

/// The selection's range is whole quarters.
pub fn export(
    client: &Client,
    selection: &Selection,
    output: &Output<Quarter>,
    bar: &ProgressBar,
) -> Result<()> {
    let selection = &selection.with_seats(client)?;
    let (Selection { roster, feeders, caveats, .. }, end) = (selection, selection.windows.end);
    let (first, mut gaps) = first_window(client, selection)?;
    // Once the cluster exists, a time without readings is a gap in each device's rows.
    let founded = Window::of_ms(retry(|_| Ok(client.stock()?))?.founded_us / 1000);
    let first = first.min(founded.max(selection.windows.start));
    gaps.retain(|gap| gap.from < first.start_ms());
    let mut omissions = crate::omissions::Omissions::default();
    omissions.add([].iter(), &gaps);
    omissions.explain(caveats);
    let groups = feeders.chunks(feeders_per_part(roster));
    let hours = (first.0 - first.0 % QUARTER..end.0).step_by(HOUR as usize).map(Window);
    let parts = hours.flat_map(|start| {
        groups.clone().map(move |feeders| Part { feeders, windows: start..end.min(start.plus(HOUR)) })
    });
    bar.set_length(parts.clone().count() as u64);
    let read = |part: &Part| {
        retry(|failed_before| {
            let mut quarters = Vec::new();
            let checked = part.read(client, roster, failed_before, |seated, rows| {
                add_quarters(seated, &part.windows, rows, &mut quarters);
                Ok(())
            })?;
            let lack = checked.flaws.iter().find(|flaw| flaw.cause != Cause::NotFinal);
            if let Some(flaw) = lack.filter(|_| !(selection.allow_missing && failed_before)) {
                let doubt = format!("{flaw}. Give another range, or --allow-missing to have the gaps marked");
                if flaw.cause.is_lasting() && !selection.allow_missing {
                    bail!(doubt)
                } else {
                    bail!(Doubt(doubt))
                }
            }
            explain_gaps(&mut quarters, &checked.flaws);
            Ok((quarters, checked))
        })
    };
    let (mut batch, mut lacks) = (output.batch(), (0, None));
    in_turns(parts, read, |_, outcome| {
        let (quarters, checked) = outcome?;
        checked.mark(caveats);
        for flaw in checked.flaws.into_iter().filter(|flaw| flaw.cause != Cause::NotFinal) {
            lacks = (lacks.0 + 1, Some(flaw));
        }
        bar.inc(1);
        quarters.into_iter().try_for_each(|quarter| batch.push(quarter))
    })?;
    if let (count, Some(last)) = lacks {
        caveats.warn(last.cause.caveat(), &format!("{last}. Such times in all: {count}. See `gap_cause`"));
    }
    batch.flush()
}

#[cfg(test)]
mod tests {
    use nordlicht_core::roster::Term;
    use nordlicht_wire::{Class, Interval, State, Values};

    use super::*;
    use crate::csv;

    #[test]
    fn no_time_counts_twice_and_a_gap_is_enrolled_time_without_a_reading() {
        let term = Term { from: Window(QUARTER + 10), until: Window(3 * QUARTER + 5), moved: true };
        let row = |window, offset_ms, interval, power_w| {
            let values = Values::new(power_w, 50_000, State::new(Class::Battery, power_w < 0, 0));
            (Row { window: Window(window), seat: 0, offset_ms, interval, values }, false)
        };
        let rows = [
            row(QUARTER + 10, 30, Interval::Ms50, -72_000),
            row(QUARTER + 10, 90, Interval::Ms200, 24_000),
            row(QUARTER + 10, 90, Interval::Ms200, 999),
            row(2 * QUARTER - 1, 199, Interval::Ms100, 36_000),
            row(3 * QUARTER + 5, 0, Interval::Ms200, 18_000),
        ];
        let (seated, mut quarters) = (Seated { device: 7, feeder: 1, region: 0, term }, Vec::new());
        add_quarters(&seated, &(Window(0)..Window(HOUR)), &rows, &mut quarters);
        let lost = |feeder, at| Flaw {
            feeder,
            windows: Window(at)..Window(at + 1),
            cause: Cause::Lost,
            readings: 0,
        };
        explain_gaps(&mut quarters, &[lost(0, QUARTER), lost(1, 2 * QUARTER), lost(2, 3 * QUARTER)]);
        assert_eq!(
            String::from_utf8(csv::encode(COLUMNS, &quarters, None).unwrap()).unwrap(),
            "1970-01-01T00:15:00.000Z,0,1,7,2.0,1.0,0.3,0.05,897.7,silent,\n\
             1970-01-01T00:30:00.000Z,0,1,7,,,0.0,0.0,900.0,lost,\n\
             1970-01-01T00:45:00.000Z,0,1,7,1.0,0.0,0.2,0.0,1.0,silent,\n"
        );
    }
}
