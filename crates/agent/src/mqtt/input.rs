//! Where a message has a measurement.

use serde::Deserialize;
use serde_json::Value;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Input {
    pub topic: String,
    /// The path to the number in a JSON payload, with dots between its steps.
    pub field: Option<String>,
    pub scale: Option<f64>,
}

#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
pub enum Unread {
    /// Many appliances send only what has changed.
    #[error("it lacks the `field`")]
    Absent,
    #[error("it is not JSON")]
    NoJson,
    #[error("that is not a plain number")]
    NoNumber,
    #[error("that is over twice both `max_draw_w` and `max_feed_w`")]
    Beyond,
}

impl Input {
    pub fn read(&self, payload: &[u8]) -> Result<f64, Unread> {
        let parse = |text: &str| text.trim().parse::<f64>().ok();
        let number = match &self.field {
            None => parse(String::from_utf8_lossy(payload).trim().trim_matches('"')),
            Some(path) => {
                let whole = serde_json::from_slice(payload).map_err(|_| Unread::NoJson)?;
                let value = find(&whole, path).ok_or(Unread::Absent)?;
                value.as_f64().or_else(|| parse(value.as_str()?))
            }
        };
        number.map(|it| it * self.scale.unwrap_or(1.0)).filter(|it| it.is_finite()).ok_or(Unread::NoNumber)
    }
}

/// A step may have dots of its own, as the OBIS code `1.7.0` has.
fn find<'a>(value: &'a Value, path: &str) -> Option<&'a Value> {
    let step = |name: &str| value.get(name).or_else(|| value.get(name.parse::<usize>().ok()?));
    let deeper = path.match_indices('.').find_map(|(at, _)| find(step(&path[..at])?, &path[at + 1..]));
    deeper.or_else(|| step(path))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_number_is_read_as_meters_write_it_and_nothing_else_is() {
        for (payload, field, expected) in [
            ("00840.0", None, Ok(840.0)),
            ("+840\r\n", None, Ok(840.0)),
            ("\"840\"", None, Ok(840.0)),
            (r#"{"obis": {"1.7.0": 840}}"#, Some("obis.1.7.0"), Ok(840.0)),
            ("840 kW", None, Err(Unread::NoNumber)),
            ("nan", None, Err(Unread::NoNumber)),
            (r#"{"w": null}"#, Some("w"), Err(Unread::NoNumber)),
            (r#"{"w": 840, "c": nan}"#, Some("w"), Err(Unread::NoJson)),
            (r#"{"hz": 50}"#, Some("w"), Err(Unread::Absent)),
        ] {
            let input = Input { topic: String::new(), field: field.map(String::from), scale: None };
            assert_eq!(input.read(payload.as_bytes()), expected, "{payload}");
        }
    }
}
