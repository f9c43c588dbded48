//! The times of a schedule's rows, which may be local and may cross a change of the clocks. None is guessed.

use std::collections::BTreeMap;
use std::ops::Range;

use jiff::civil::{Date, DateTime, Time};
use jiff::tz::{AmbiguousOffset, Offset, TimeZone};
use jiff::{SignedDuration, Timestamp};
use nordlicht_core::products::Quarter;
use nordlicht_sheet::clipped;

/// Day and month can't be told apart in 03/04/2027, so that form is not among these.
const DATES: [&str; 10] = [
    "%Y-%m-%d",
    "%d.%m.%Y",
    "%Y/%m/%d",
    "%d.%m.%y",
    "%d %b %Y",
    "%d %B %Y",
    "%d-%b-%Y",
    "%d-%b-%y",
    "%b %d, %Y",
    "%B %d, %Y",
];
const TIMES: [&str; 6] = ["%H:%M", "%H:%M:%S%.f", "%H.%M", "%H.%M.%S", "%I:%M %p", "%I:%M:%S %p"];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Written {
    Exact(Timestamp),
    Local(DateTime),
}

/// One row's times. Without an end it lasts a quarter of an hour.
#[derive(Clone, Copy, Debug)]
pub struct Period {
    start: Written,
    end: Option<Written>,
    /// Neither its start nor its end has a time of day.
    names_only_days: bool,
}

impl Period {
    /// A start without a day is on `date`. An end without one is on the start's day, or on the next if it is midnight.
    pub fn parse(date: &str, start: &str, end: Option<&str>) -> Result<Self, String> {
        if end.is_none() && may_be_short_span(start) {
            let remedy = "give its end a column of its own, or write the time before the offset with seconds";
            return Err(format!("{:?} may be a span of time; {remedy}", clipped(start)));
        }
        let names_only_days = day(start).is_ok() && end.is_none_or(|end| day(end).is_ok());
        let start = written(start, (!date.is_empty()).then(|| day(date)).transpose()?)?;
        let end_day = |end: &str| match start {
            Written::Local(start) if clock(end) == Some(SignedDuration::ZERO) => start.date().tomorrow().ok(),
            Written::Local(start) => Some(start.date()),
            Written::Exact(_) => None,
        };
        Ok(Self { start, end: end.map(|end| written(end, end_day(end))).transpose()?, names_only_days })
    }

    pub fn ends_after_start(&self) -> bool {
        match (self.start, self.end) {
            (Written::Exact(start), Some(Written::Exact(end))) => start < end,
            (Written::Local(start), Some(Written::Local(end))) => start < end,
            _ => false,
        }
    }

    pub fn is_local(&self) -> bool {
        [Some(self.start), self.end].iter().any(|it| matches!(it, Some(Written::Local(_))))
    }
}

/// The milliseconds of one region's rows for one product.
///
/// When the clocks go back, an hour comes twice. A start in it must then come twice too, and their order tells which is
/// which. Rows that run backwards in time must do so throughout, and on both sides of that hour.
pub fn resolve(periods: &[Period], zone: &TimeZone) -> Vec<Result<Range<u64>, String>> {
    let mut starting = BTreeMap::<_, Vec<_>>::new();
    periods.iter().enumerate().for_each(|(index, it)| starting.entry(it.start).or_default().push(index));
    let offsets = |time| zone.to_ambiguous_timestamp(time).offset();
    let is_repeated = |it: &Period| matches!(it.start, Written::Local(time) if matches!(offsets(time), AmbiguousOffset::Fold { .. }));
    let mut rises = periods.windows(2).filter(|pair| pair[0].start < pair[1].start);
    let is_newest_first =
        periods.windows(2).filter(|pair| pair[0].start > pair[1].start).count() > rises.clone().count();
    let has_one_order = !is_newest_first
        || rises.all(|pair| pair.iter().all(is_repeated))
            && !periods.first().into_iter().chain(periods.last()).any(is_repeated);
    let twice = |time: DateTime, [first, second]: [Offset; 2]| {
        format!(
            "{time} comes twice, as the clocks go back; add its offset, {first} or {second}, or give that \
             hour's rows twice, with all rows in the order of time"
        )
    };
    let skipped = |time| format!("there is no {time}, as the clocks go forward");
    // Some spreadsheets leave out the time at midnight. Other rows show that: by their times, or by starting as one ends.
    let are_days_midnights = periods.iter().any(|it| {
        !it.names_only_days || it.end.is_some_and(|end| end != it.start && starting.contains_key(&end))
    });
    let one = |(index, period): (usize, &Period)| {
        if !are_days_midnights {
            return Err("it has no time of day, so its length is in doubt; write a whole day from \
                        2027-01-09 00:00 until 24:00"
                .to_owned());
        }
        // With the offset that holds until the clocks go back, for a start in the first of the two hours.
        let (start, early) = match period.start {
            Written::Exact(time) => (time.as_millisecond(), None),
            Written::Local(time) => match (offsets(time), &starting[&period.start][..]) {
                (AmbiguousOffset::Unambiguous { offset }, _) => (ms(time, offset), None),
                (AmbiguousOffset::Gap { .. }, _) => return Err(skipped(time)),
                (AmbiguousOffset::Fold { before, after }, rows) if rows.len() != 2 || !has_one_order => {
                    return Err(twice(time, [before, after]));
                }
                (AmbiguousOffset::Fold { before, .. }, &[first, _])
                    if (first == index) != is_newest_first =>
                {
                    (ms(time, before), Some(before))
                }
                (AmbiguousOffset::Fold { after, .. }, _) => (ms(time, after), None),
            },
        };
        let end = match period.end {
            None => start + Quarter::MS as i64,
            Some(Written::Exact(time)) => time.as_millisecond(),
            Some(end @ Written::Local(time)) => {
                match (offsets(time.saturating_sub(SignedDuration::from_secs(1))), offsets(time)) {
                    (_, AmbiguousOffset::Fold { before, after }) if ms(time, before) <= start => {
                        ms(time, after)
                    }
                    (_, AmbiguousOffset::Fold { before, .. })
                        if early.is_some() || starting.contains_key(&end) =>
                    {
                        ms(time, before)
                    }
                    (_, AmbiguousOffset::Fold { before, after }) => return Err(twice(time, [before, after])),
                    // An end may be written by the clock that has run until then.
                    (AmbiguousOffset::Fold { after, .. }, _) => ms(time, early.unwrap_or(after)),
                    (AmbiguousOffset::Unambiguous { offset }, _)
                    | (_, AmbiguousOffset::Unambiguous { offset }) => ms(time, offset),
                    _ => return Err(skipped(time)),
                }
            }
        };
        Ok(start.max(0) as u64..end.max(0) as u64)
    };
    periods.iter().enumerate().map(one).collect()
}

fn ms(time: DateTime, offset: Offset) -> i64 {
    offset.to_timestamp(time).unwrap_or(Timestamp::MAX).as_millisecond()
}

/// `on` is the day of a time that names none.
fn written(text: &str, on: Option<Date>) -> Result<Written, String> {
    if may_be_span(text) {
        let remedy = "give its end a column of its own, or put a T before a time with an offset";
        return Err(format!("{:?} may be a span of time; {remedy}", clipped(text)));
    } else if let Ok(exact) = text.parse() {
        return Ok(Written::Exact(exact));
    }
    // A date may have spaces of its own.
    let mut splits = text.match_indices([' ', 'T']).map(|(at, _)| (&text[..at], &text[at + 1..]));
    let split = splits
        .clone()
        .find(|(date, _)| day(date).is_ok())
        .or_else(|| splits.next().filter(|_| day(text).is_err()));
    let (date, since_midnight) = match (clock(text), split) {
        // Some spreadsheets leave out the time at midnight.
        (_, None) if text.len() >= 10 || !text.contains(':') && on.is_none() => {
            (Some(day(text)?), Some(SignedDuration::ZERO))
        }
        (Some(time), _) => (on, Some(time)),
        (None, Some((date, time))) => (Some(day(date)?), clock(time.trim())),
        (None, None) => (None, None),
    };
    let local = date.zip(since_midnight).and_then(|(date, time)| DateTime::from(date).checked_add(time).ok());
    local
        .map(Written::Local)
        .ok_or_else(|| format!("{:?} is not a time such as 2027-01-09 18:15", clipped(text)))
}

/// Its end would be read as an offset.
fn may_be_span(text: &str) -> bool {
    let Some((from, to)) = text.rsplit([' ', 'T']).next().and_then(|times| times.split_once('-')) else {
        return false;
    };
    let is_exact = text.parse::<Timestamp>().is_ok();
    // No zone is over 12 hours behind, and only these by part of an hour. Some programs write UTC as -00:00, with seconds.
    let is_zone = to <= "12:00"
        && (to.len() == 2 || to.ends_with("00") || ["0230", "0330", "0930"].contains(&&*to.replace(':', "")))
        && (to != "00:00" || from.len() > 5);
    is_exact && (!from.contains(':') || !is_zone)
        || !text.contains('T')
            && clock(from).is_some()
            && (from.len() == to.len() || is_exact && from.len() <= 5)
}

/// In `T08:00-09:00`, the end is also the offset of a true zone.
fn may_be_short_span(text: &str) -> bool {
    let times = text.rsplit('T').next().and_then(|times| times.split_once('-'));
    times.is_some_and(|(from, to)| {
        from.len() == to.len() && clock(from).is_some_and(|from| Some(from) < clock(to))
    })
}

fn day(text: &str) -> Result<Date, String> {
    let read = DATES.iter().filter_map(|form| Date::strptime(form, text).ok()).find(|it| it.year() >= 2000);
    read.ok_or_else(|| format!("{:?} is not a date such as 2027-01-09 or 09.01.2027", clipped(text)))
}

/// The time since midnight.
fn clock(text: &str) -> Option<SignedDuration> {
    if ["24:00", "24:00:00", "24.00"].contains(&text) {
        return Some(SignedDuration::from_hours(24));
    }
    TIMES.iter().find_map(|form| Time::strptime(form, text).ok()).map(|it| it.duration_since(Time::MIN))
}
