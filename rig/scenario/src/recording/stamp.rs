//! Dates and times of day, in the spellings that recordings use.

use jiff::civil;

/// A date whose order of day, month and year may be open.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Date {
    Known(civil::Date),
    /// Such as 01/02/2024.
    YearLast {
        first: i8,
        second: i8,
        year: i16,
    },
}

impl Date {
    pub fn parse(text: &str) -> Option<Self> {
        const MONTHS: [&str; 12] =
            ["jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec"];
        let month_named = |name: &str| {
            MONTHS
                .iter()
                .position(|month| name.to_lowercase().starts_with(month))
                .map(|index| index as i8 + 1)
        };
        let year =
            |digits: &str| digits.parse().ok().map(|year: i16| if year < 100 { 2000 + year } else { year });
        let known = |year: Option<i16>, month: Option<i8>, day: &str| {
            civil::Date::new(year?, month?, day.parse().ok()?).ok().map(Self::Known)
        };

        if text.len() == 8 && is_digits(text) && matches!(&text[..2], "19" | "20") {
            return known(year(&text[..4]), text[4..6].parse().ok(), &text[6..]);
        }
        let parts: Vec<&str> =
            text.split(['-', '/', '.', ',', ' ']).filter(|part| !part.is_empty()).collect();
        let [a, b, c] = parts[..] else { return None };
        match (month_named(a), month_named(b)) {
            (_, named) if a.len() == 4 && year(a).is_some() => known(year(a), named.or(b.parse().ok()), c),
            (Some(month), _) => known(year(c), Some(month), b),
            (_, Some(month)) => known(year(c), Some(month), a),
            _ if text.contains('.') => known(year(c), b.parse().ok(), a),
            _ => Some(Self::YearLast { first: a.parse().ok()?, second: b.parse().ok()?, year: year(c)? }),
        }
    }

    /// Seconds from 1970 to the date's midnight, if it exists when read this way.
    pub fn seconds(self, day_first: bool) -> Option<f64> {
        let date = match self {
            Self::Known(date) => date,
            Self::YearLast { first, second, year } if day_first => {
                civil::Date::new(year, second, first).ok()?
            }
            Self::YearLast { first, second, year } => civil::Date::new(year, first, second).ok()?,
        };
        Some(date.duration_since(civil::date(1970, 1, 1)).as_secs_f64())
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Clock {
    /// From midnight, less the offset from UTC if it has one.
    pub seconds: f64,
    /// After how many seconds it starts again: a day, or an hour for a spreadsheet's `43:02.2`.
    pub period_s: f64,
}

impl Clock {
    pub fn parse(text: &str) -> Option<Self> {
        let mut text = text.to_uppercase().replace(',', ".");
        if text.bytes().take_while(u8::is_ascii_digit).count() == 6 {
            [4, 2].into_iter().for_each(|at| text.insert(at, ':'));
        }
        let (digits, suffix) =
            text.split_at(text.find(|c| !matches!(c, '0'..='9' | ':' | '.')).unwrap_or(text.len()));
        let parts: Vec<f64> = digits.split(':').map(|part| part.parse().ok()).collect::<Option<_>>()?;
        let (hours, minutes, seconds, period_s) = match parts[..] {
            [minutes, seconds] if digits.contains('.') => (0.0, minutes, seconds, 3_600.0),
            [hours, minutes] => (hours, minutes, 0.0, 86_400.0),
            [hours, minutes, seconds] => (hours, minutes, seconds, 86_400.0),
            _ => return None,
        };
        let hours_east = |zone: &str| match zone.trim_start_matches("UTC").trim() {
            "" | "Z" | "GMT" | "WET" => Some(0.0),
            "CET" | "BST" | "WEST" => Some(1.0),
            "CEST" | "EET" => Some(2.0),
            "EEST" => Some(3.0),
            offset => offset_hours(offset),
        };
        let hours = match suffix.trim() {
            _ if hours > 24.0 || minutes >= 60.0 || seconds >= 60.0 => return None,
            "AM" => hours % 12.0,
            "PM" => hours % 12.0 + 12.0,
            zone => hours - hours_east(zone)?,
        };
        Some(Self { seconds: hours * 3_600.0 + minutes * 60.0 + seconds, period_s })
    }
}

/// `+02`, `+0200` or `+02:00`.
fn offset_hours(text: &str) -> Option<f64> {
    let (sign, digits) =
        text.strip_prefix('+').map(|rest| (1.0, rest)).or(text.strip_prefix('-').map(|rest| (-1.0, rest)))?;
    let digits = digits.replace(':', "");
    let value = f64::from(digits.parse::<u16>().ok()?);
    Some(sign * if digits.len() <= 2 { value } else { (value / 100.0).floor() + value % 100.0 / 60.0 })
}

fn is_digits(text: &str) -> bool {
    text.bytes().all(|byte| byte.is_ascii_digit())
}

/// `20240201130500`, also with a `T` before the time, with milliseconds, or without seconds. No count since 1970 of
/// recent years has as many digits as one of these.
pub(super) fn compact(text: &str) -> Option<(Date, Clock)> {
    let (date, rest) = text.split_at_checked(8).filter(|(date, _)| is_digits(date))?;
    let time = rest.trim_start_matches(['T', '_', '-', ' ']);
    let clock = match time.bytes().take_while(u8::is_ascii_digit).count() {
        4 => Clock::parse(&format!("{}00{}", &time[..4], &time[4..])),
        6 => Clock::parse(time),
        9 => Clock::parse(&format!("{}.{}", &time[..6], &time[6..])),
        _ => None,
    };
    Date::parse(date).zip(clock)
}

/// A date and a time in one cell. Spreadsheets write midnight as the date alone.
pub(super) fn date_and_clock(text: &str) -> Option<(Date, Clock)> {
    if let Some(both) = compact(text) {
        return Some(both);
    }
    let Some(colon) = text.find(':') else {
        return Some((Date::parse(text)?, Clock { seconds: 0.0, period_s: 86_400.0 }));
    };
    let date = text[..colon].trim_end_matches(|c: char| c.is_ascii_digit());
    Some((Date::parse(date.trim_end_matches(['T', '_', ' ']))?, Clock::parse(&text[date.len()..])?))
}
