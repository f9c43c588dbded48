//! Times as people type and read them.

use std::str::FromStr;

use jiff::{SignedDuration, Timestamp};

/// Smaller numbers are more likely seconds than milliseconds before 1973.
const LEAST_MS: u64 = 100_000_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Moment {
    /// Milliseconds since 1970.
    At(u64),
    /// Milliseconds before the cluster's present.
    Ago(u64),
}

impl Moment {
    pub fn ms(self, now_ms: u64) -> u64 {
        match self {
            Self::At(ms) => ms,
            Self::Ago(ms) => now_ms.saturating_sub(ms),
        }
    }
}

impl FromStr for Moment {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        if text == "now" {
            Ok(Self::Ago(0))
        } else if let Ok(ms) = text.parse() {
            let is_ms = ms == 0 || ms >= LEAST_MS;
            is_ms
                .then_some(Self::At(ms))
                .ok_or("a plain number is milliseconds since 1970, and this is too small")
        } else if let Ok(time) = text.parse::<Timestamp>() {
            Ok(Self::At(u64::try_from(time.as_millisecond()).unwrap_or(0)))
        } else if let Some(ago) = text.parse::<SignedDuration>().ok().filter(SignedDuration::is_negative) {
            Ok(Self::Ago(u64::try_from(-ago.as_millis()).unwrap_or(u64::MAX)))
        } else {
            Err("give a time with its zone (2027-01-04T18:00:00Z), a time ago (-90s, -10m, -48h), \
                 milliseconds since 1970, or `now`")
        }
    }
}

/// RFC 3339 in UTC, always with three decimals.
pub fn text(ms: u64) -> String {
    let time = i64::try_from(ms).ok().and_then(|ms| Timestamp::from_millisecond(ms).ok());
    format!("{:.3}", time.unwrap_or(Timestamp::MAX))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn times_are_read_in_every_form_and_never_guessed() {
        let ms = |text: &str| text.parse::<Moment>().map(|moment| moment.ms(1_000_000)).ok();
        assert_eq!(ms("2027-01-04T19:00:00.2+01:00"), Some(1_799_085_600_200));
        assert_eq!(ms("1799085600200"), Some(1_799_085_600_200));
        assert_eq!([ms("now"), ms("-90s"), ms("-48h"), ms("0")], [1_000_000, 910_000, 0, 0].map(Some));
        for doubtful in ["2027-01-04T18:00:00", "2027-01-04", "1799085600", "10m", "-5", ""] {
            assert_eq!(ms(doubtful), None, "{doubtful}");
        }
        assert_eq!(text(1_799_085_600_000), "2027-01-04T18:00:00.000Z");
    }
}
