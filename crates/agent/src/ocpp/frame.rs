//! A charger's frames. Only the fields that the agent needs are ever read, so no other can cost a message its answer.

use chrono::{DateTime, NaiveDateTime, SecondsFormat};
use serde_json::Value;

pub enum Frame {
    Call {
        id: String,
        action: String,
        payload: Value,
    },
    /// The payload of an error is null.
    Answer {
        id: String,
        payload: Value,
    },
}

pub fn read(text: &str) -> Option<Frame> {
    let mut parts = serde_json::from_str::<Vec<Value>>(text).ok()?.into_iter();
    let (kind, id) = (parts.next()?.as_u64()?, parts.next()?.as_str()?.into());
    let mut next = || parts.next().unwrap_or_default();
    match kind {
        2 => Some(Frame::Call { id, action: next().as_str().unwrap_or_default().into(), payload: next() }),
        3 => Some(Frame::Answer { id, payload: next() }),
        4 => Some(Frame::Answer { id, payload: Value::Null }),
        _ => None,
    }
}

/// Empty unless the value is a list.
pub fn list(value: &Value) -> &[Value] {
    value.as_array().map_or(&[], Vec::as_slice)
}

/// A finite number, with or without quotes.
pub fn number(value: &Value) -> Option<f64> {
    value.as_f64().or_else(|| value.as_str()?.trim().parse().ok()).filter(|it| it.is_finite())
}

/// In milliseconds since 1970. Many chargers leave the zone out of their dates, and mean UTC. If one doesn't, its
/// dates are too far off to count.
pub fn ms_of(date: &Value) -> Option<i64> {
    let text = date.as_str()?;
    let zoned = DateTime::parse_from_rfc3339(text).map(|it| it.naive_utc());
    Some(zoned.or_else(|_| text.parse::<NaiveDateTime>()).ok()?.and_utc().timestamp_millis())
}

pub fn date(ms: i64) -> String {
    DateTime::from_timestamp_millis(ms).unwrap_or_default().to_rfc3339_opts(SecondsFormat::Millis, true)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_date_without_a_zone_is_in_utc() {
        let dated = |time: &str| ms_of(&format!("2027-01-10T{time}").into()).map(date);
        for time in ["09:37:00Z", "09:37:00", "09:37:00.000", "10:37:00+01:00"] {
            assert_eq!(dated(time).unwrap(), "2027-01-10T09:37:00.000Z", "{time}");
        }
        assert_eq!(dated("09:37"), None);
    }
}
