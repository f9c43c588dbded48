//! Finds a recording's times, and turns them into seconds after the first row.

use super::sheet::{Row, Sheet, number};
use super::stamp::{Clock, Date, compact, date_and_clock};
use super::{Result, unreadable};

const DAY_S: f64 = 86_400.0;

/// The columns that hold the time.
#[derive(Clone, Copy)]
enum Source {
    Stamp(usize),
    Split { date: usize, clock: usize },
    Clock(usize),
    Number { column: usize, unit_s: f64 },
}

#[derive(Clone, Copy)]
enum Moment {
    Dated(Date, Clock),
    Undated(Clock),
    Counted(f64),
}

/// The rows of data, oldest first, each with its seconds after the oldest. They end where the time goes back, if
/// that is beyond `needed_s`.
pub(super) fn rows(sheet: &Sheet, frequency: usize, needed_s: f64) -> Result<Vec<(f64, &Row)>> {
    let source = Source::find(sheet, frequency)?;
    let (body, width) = (sheet.body(), sheet.width());
    let is_data = |row: &Row| {
        let looks_timed = row.cell(source.column()).starts_with(|c: char| c.is_ascii_digit());
        let has_value = number(row.cell(frequency)).is_some();
        (looks_timed && has_value)
            || (source.moment(row).is_some() && (has_value || row.cells.len() >= width))
    };
    // Titles come before the first row of data, and trailers after the last.
    let first = body.iter().position(is_data).unwrap_or(0);
    let end = body.iter().rposition(is_data).map_or(0, |last| last + 1);
    let not_header = |row: &&Row| sheet.header().is_none_or(|header| header.cells != row.cells);
    let rows: Vec<&Row> = body[first..end].iter().filter(not_header).collect();
    let moment = |row: &&Row| {
        source.moment(row).ok_or_else(|| {
            row.error(format!("{:?} is not a time like those of the other rows", row.cell(source.column())))
        })
    };
    let moments = rows.iter().map(moment).collect::<Result<Vec<_>>>()?;

    let mut timed: Vec<(f64, &Row)> = seconds(&moments)?.into_iter().zip(rows).collect();
    if 2 * timed.windows(2).filter(|pair| pair[1].0 < pair[0].0).count() >= timed.len() {
        timed.reverse();
    }
    let start = timed.first().map_or(0.0, |first| first.0);
    // Times since 1970, and above all a spreadsheet's fractions of days, are not exact in binary.
    timed.iter_mut().for_each(|row| row.0 = ((row.0 - start) * 1e4).round() / 1e4);
    if let Some(last) = timed.windows(2).position(|pair| pair[1].0 < pair[0].0) {
        // Rows that are merely out of order may belong in the part that is needed.
        let changed_clocks =
            timed[last].0 - timed[last + 1].0 > 1_800.0 && timed[last + 1..].is_sorted_by_key(|row| row.0);
        let later = timed[last + 1..].iter().all(|row| row.0 >= needed_s);
        if timed[last].0 < needed_s || !(changed_clocks || later) {
            let line = timed[last].1.line;
            let cause = format!(
                "the time goes back from line {line}; sort the rows, or use UTC if the clocks changed"
            );
            return Err(timed[last + 1].1.error(cause));
        }
        timed.truncate(last + 1);
    }
    Ok(timed)
}

impl Source {
    fn find(sheet: &Sheet, frequency: usize) -> Result<Self> {
        let columns = |holds: &dyn Fn(&str) -> bool| -> Vec<usize> {
            sheet.columns(holds).into_iter().filter(|&column| column != frequency).collect()
        };
        let stamps =
            columns(&|cell| compact(cell).is_some() || cell.contains(':') && date_and_clock(cell).is_some());
        let dates = columns(&|cell| !cell.contains(':') && Date::parse(cell).is_some());
        // Six digits alone could be a count of seconds.
        let clocks =
            columns(&|cell| (cell.contains(':') || !dates.is_empty()) && Clock::parse(cell).is_some());
        let numbers = columns(&|cell| number(cell).is_some());

        let whole = |column| sheet.samples().all(|row| !row.cell(column).contains(['.', ',']));
        if sheet.separator == b','
            && sheet.header().is_none()
            && numbers.contains(&(frequency + 1))
            && whole(frequency)
            && whole(frequency + 1)
        {
            return Err(unreadable(
                "if the commas are decimal, separate the columns with semicolons; if not, add a header",
            ));
        }
        // Of a start and an end, or UTC and local time, either gives the same spacing.
        match (stamps.first(), dates.first(), clocks.first()) {
            (_, Some(&date), Some(&clock)) => Ok(Self::Split { date, clock }),
            (Some(&column), ..) => Ok(Self::Stamp(column)),
            (.., Some(&column)) => Ok(Self::Clock(column)),
            (_, Some(_), _) => Err(unreadable("the rows have dates but no times of day")),
            _ => Self::counted(sheet, numbers),
        }
    }

    fn counted(sheet: &Sheet, mut columns: Vec<usize>) -> Result<Self> {
        let titled = |column: usize, words: &[&str]| {
            sheet
                .title(column)
                .to_lowercase()
                .split(|c: char| !c.is_alphabetic())
                .any(|word| words.contains(&word))
        };
        let time_words =
            ["t", "time", "timestamp", "s", "sec", "secs", "seconds", "ms", "elapsed", "zeit", "temps"];
        if columns.iter().any(|&column| titled(column, &time_words)) {
            columns.retain(|&column| titled(column, &time_words));
        }
        let column = match columns[..] {
            [column] => column,
            [] => {
                return Err(unreadable(
                    "no column holds times; write them as 2024-02-01 13:05:00.1, or as seconds",
                ));
            }
            _ => {
                return Err(unreadable(format!(
                    "{} could each be the time; give one the header `time`",
                    sheet.names(&columns)
                )));
            }
        };
        let values: Vec<f64> = sheet.samples().filter_map(|row| number(row.cell(column))).collect();
        let (first, last) = (values[0], values[values.len() - 1]);
        let spacing = (last - first).abs() / (values.len() - 1).max(1) as f64;
        let unit_s = match first {
            1e17.. => 1e-9,
            1e14.. => 1e-6,
            1e11.. => 1e-3,
            _ if titled(column, &["ms", "millis", "milliseconds"]) => 1e-3,
            _ if titled(column, &["us", "µs", "microseconds"]) => 1e-6,
            _ if titled(column, &["min", "minute", "minutes"]) => 60.0,
            _ if titled(column, &["h", "hour", "hours"]) => 3_600.0,
            // A spreadsheet's days since 1900. As seconds, these would be thousands of rows a second.
            20_000.0..80_000.0 if spacing < 0.001 => DAY_S,
            _ => 1.0,
        };
        Ok(Self::Number { column, unit_s })
    }

    fn column(self) -> usize {
        let (Self::Stamp(column)
        | Self::Clock(column)
        | Self::Split { clock: column, .. }
        | Self::Number { column, .. }) = self;
        column
    }

    fn moment(self, row: &Row) -> Option<Moment> {
        let cell = row.cell(self.column());
        Some(match self {
            Self::Stamp(_) => date_and_clock(cell).map(|(date, clock)| Moment::Dated(date, clock))?,
            Self::Split { date, .. } => Moment::Dated(Date::parse(row.cell(date))?, Clock::parse(cell)?),
            Self::Clock(_) => Moment::Undated(Clock::parse(cell)?),
            Self::Number { unit_s, .. } => {
                Moment::Counted(Some(number(cell)? * unit_s).filter(|seconds| seconds.abs() < 1e12)?)
            }
        })
    }
}

/// Only the spacing matters, so 01/02/2024 is ambiguous only if the date changes, and the rows follow on
/// in both readings or in neither.
fn seconds(moments: &[Moment]) -> Result<Vec<f64>> {
    let readings: Vec<Vec<f64>> =
        [true, false].into_iter().filter_map(|day_first| read_as(moments, day_first)).collect();
    let gaps = |times: &[f64]| times.windows(2).map(|pair| pair[1] - pair[0]).collect::<Vec<_>>();
    let follows_on = |times: &[f64]| gaps(times).iter().all(|gap| gap.abs() <= DAY_S);
    match &readings[..] {
        [] => Err(unreadable(
            "some dates exist only with the day first, or only with the month first; write them as 2024-02-01",
        )),
        [only] => Ok(only.clone()),
        [a, b] if follows_on(a) != follows_on(b) => Ok(if follows_on(a) { a } else { b }.clone()),
        [a, b] if gaps(a).iter().zip(gaps(b)).all(|(a, b)| (a - b).abs() < 1e-3) => Ok(a.clone()),
        _ => Err(unreadable("the dates could start with the day or the month; write them as 2024-02-01")),
    }
}

fn read_as(moments: &[Moment], day_first: bool) -> Option<Vec<f64>> {
    let mut previous: Option<f64> = None;
    let seconds = |moment: &Moment| {
        previous = Some(match *moment {
            Moment::Dated(date, clock) => date.seconds(day_first)? + clock.seconds,
            Moment::Counted(seconds) => seconds,
            Moment::Undated(Clock { seconds, period_s }) => {
                seconds
                    + previous.map_or(0.0, |previous| ((previous - seconds) / period_s).round() * period_s)
            }
        });
        previous
    };
    moments.iter().map(seconds).collect()
}
