//! Frequency over time, as points joined by straight lines.

use serde::{Deserialize, Serialize};

/// `(seconds, hz)`, with seconds rising. It stays level before the first point and after the last.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Trace(pub Vec<(f64, f64)>);

impl Trace {
    /// `None` if there are no points.
    pub fn hz(&self, t: f64) -> Option<f64> {
        let next = self.0.partition_point(|point| point.0 <= t);
        match (next.checked_sub(1).map(|previous| self.0[previous]), self.0.get(next)) {
            (Some((t0, hz0)), Some(&(t1, hz1))) => Some(hz0 + (hz1 - hz0) * (t - t0) / (t1 - t0)),
            (Some((_, hz)), None) | (None, Some(&(_, hz))) => Some(hz),
            (None, None) => None,
        }
    }

    /// The points from `from` to `to`, inclusive.
    pub fn between(&self, from: f64, to: f64) -> &[(f64, f64)] {
        let rest = &self.0[self.0.partition_point(|point| point.0 < from)..];
        &rest[..rest.partition_point(|point| point.0 <= to)]
    }
}
