//! Times and lists of ids, as queries write them.

use std::ops::Range;

use nordlicht_api::client::Scope;
use nordlicht_api::moment::Moment;
use nordlicht_core::ClusterTime;
use nordlicht_wire::{WINDOW_MS, Window};

use super::Failure;
use crate::{Selection, View};

/// The length of a range that gives no `from`.
const DEFAULT_SPAN_MS: u64 = 10_000;
/// A view's time is up to a tenth of a second old, and a device's clock may be ahead. So "until now" reaches
/// this far past it, and takes in every reading that has been acked.
pub const AHEAD_MS: u64 = 5_000;

/// A number that is off from the present by more is in seconds or microseconds. Only 0 is taken as it is.
const UNIT_FACTOR: u64 = 100;

fn time_ms(name: &str, text: &str, now: ClusterTime, most: u64) -> Result<u64, Failure> {
    // A plus sign that wasn't escaped arrives as a space.
    let moment = match text.parse() {
        Ok(ms) if (1..now.ms() / UNIT_FACTOR).contains(&ms) || ms > most => {
            Err("a plain number is milliseconds since 1970, and this looks like another unit")
        }
        Ok(ms) => Ok(Moment::At(ms)),
        Err(_) => text.replace(' ', "+").parse(),
    };
    moment
        .map(|it| it.ms(now.ms()))
        .map_err(|advice| Failure::invalid(format!("`{name}` is {text:?}; {advice}")))
}

pub fn range_ms(from: Option<&str>, to: Option<&str>, now: ClusterTime) -> Result<Range<u64>, Failure> {
    // Beside a start, a huge end just means no end.
    let furthest = now.ms().saturating_mul(UNIT_FACTOR);
    let to = to.map(|text| time_ms("to", text, now, from.map_or(furthest, |_| u64::MAX))).transpose()?;
    let from = from.map(|text| time_ms("from", text, now, furthest)).transpose()?;
    let from = from.unwrap_or(to.unwrap_or(now.ms()).saturating_sub(DEFAULT_SPAN_MS));
    let to = to.unwrap_or(from.max(now.ms() + AHEAD_MS));
    if from > to {
        return Err(Failure::invalid(format!("`from` ({from}) is after `to` ({to})")));
    }
    Ok(from..to)
}

/// The windows that overlap a range of milliseconds.
pub fn windows_of(range: &Range<u64>) -> Range<Window> {
    let start = Window::of_ms(range.start);
    start..if range.is_empty() { start } else { Window(range.end.div_ceil(WINDOW_MS)) }
}

pub fn ids(text: Option<&str>) -> Result<Vec<u16>, Failure> {
    let parse = |id: &str| {
        id.trim()
            .parse()
            .map_err(|_| Failure::invalid(format!("`ids` has {id:?}; write numbers, as in 0,4,7")))
    };
    text.into_iter().filter(|text| !text.is_empty()).flat_map(|text| text.split(',')).map(parse).collect()
}

pub fn select(view: &View, scope: Scope, ids: &[u16]) -> Result<Selection, Failure> {
    let noun = if scope == Scope::Regions { "region" } else { "feeder" };
    view.select(scope, ids).map_err(|id| Failure::not_found(format!("there is no {noun} {id}")))
}

pub fn limit(asked: Option<usize>, default: usize, most: usize) -> Result<usize, Failure> {
    match asked.unwrap_or(default) {
        limit if (1..=most).contains(&limit) => Ok(limit),
        limit => Err(Failure::invalid(format!("`limit` is {limit}; it must be from 1 to {most}"))),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_range_without_an_end_takes_in_what_is_newer_than_the_view() {
        let range = range_ms(None, None, ClusterTime(100_000_000)).ok().unwrap();
        assert!(range.start == 90_000 && range.contains(&100_500));
    }

    #[test]
    fn an_empty_range_overlaps_no_window() {
        assert!(windows_of(&(250..250)).is_empty() && windows_of(&(250..251)) == (Window(1)..Window(2)));
    }

    #[test]
    fn a_time_in_another_unit_is_refused() {
        let is_read = |from, to| range_ms(from, to, ClusterTime(1_800_000_000_000_000)).is_ok();
        for number in ["60", "1800000000", "1800000000000000", "1800000000000000000"] {
            assert!(!is_read(Some(number), None) && !is_read(Some(number), Some(number)), "{number}");
            assert!(!is_read(None, Some(number)), "{number}");
        }
        assert!(is_read(Some("0"), Some("9223372036854775807")) && is_read(Some("1700000000000"), None));
    }

    #[test]
    fn times_are_read_in_three_forms_and_never_in_a_guessed_zone() {
        let read = |text| time_ms("from", text, ClusterTime(100_000_000), u64::MAX).ok();
        assert_eq!(read("1500"), Some(1500));
        assert_eq!(read("-90s"), Some(10_000));
        assert_eq!(read("1970-01-01T01:00:02.5 01:00"), Some(2500));
        assert_eq!([read("1970-01-01T00:00:02"), read("-5"), read("")], [None; 3]);
    }
}
