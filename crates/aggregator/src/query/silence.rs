//! Which aggregators have stopped answering.
//!
//! Owners that have just been asked about the present are probed. So the wait for a dead one runs beside the wait for
//! the next window to settle, and not after it.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

pub const PROBE_EVERY: Duration = Duration::from_millis(100);
const SILENT_AFTER: Duration = Duration::from_millis(200);
const WATCHED_FOR: Duration = Duration::from_secs(3);

struct Watched {
    until: Instant,
    /// When it was sent the oldest query since its last word.
    unanswered: Option<Instant>,
}

#[derive(Default)]
pub struct Silence(BTreeMap<u16, Watched>);

impl Silence {
    pub fn watch(&mut self, now: Instant, owner: u16) {
        self.0.entry(owner).or_insert(Watched { until: now, unanswered: None }).until = now + WATCHED_FOR;
    }

    /// Those to probe.
    pub fn watched(&mut self, now: Instant) -> Vec<u16> {
        self.0.retain(|_, it| now < it.until);
        self.0.keys().copied().collect()
    }

    pub fn on_asked(&mut self, now: Instant, owner: u16) {
        self.0.entry(owner).and_modify(|it| _ = it.unanswered.get_or_insert(now));
    }

    pub fn on_heard(&mut self, owner: u16) {
        self.0.entry(owner).and_modify(|it| it.unanswered = None);
    }

    /// The least time until it counts as silent. Zero if it does.
    pub fn patience(&self, now: Instant, owner: u16) -> Duration {
        let since = self.0.get(&owner).and_then(|it| it.unanswered).unwrap_or(now);
        SILENT_AFTER.saturating_sub(now.saturating_duration_since(since))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn silence_counts_from_the_first_unanswered_query_and_only_while_probes_could_end_it() {
        let (mut silence, start) = (Silence::default(), Instant::now());
        let (later, end) = (start + PROBE_EVERY, start + SILENT_AFTER);
        (0..2).for_each(|owner| silence.watch(start, owner));
        for (at, owner) in [start, later].into_iter().flat_map(|at| (0..3).map(move |owner| (at, owner))) {
            silence.on_asked(at, owner);
        }
        silence.on_heard(1);
        assert!(!silence.patience(later, 0).is_zero());
        assert_eq!([0, 1, 2].map(|owner| silence.patience(end, owner).is_zero()), [true, false, false]);

        assert_eq!(silence.watched(end), [0, 1]);
        assert!(silence.watched(start + WATCHED_FOR).is_empty());
        assert!(!silence.patience(start + WATCHED_FOR, 0).is_zero());
    }
}
