//! When a trouble counts, and for how long it is held against a node.

use std::time::Duration;

use nordlicht_core::Mono;

/// A node that has given up its work can't fail at it, so it is tried again after this, doubled at each relapse.
const FIRST_PENALTY: Duration = Duration::from_secs(5);
const MAX_DOUBLINGS: u32 = 6;
/// A node that stays well for this long is forgiven its record.
const FORGIVEN: Duration = Duration::from_secs(600);

/// The time for which a symptom has shown that may have an innocent cause.
#[derive(Clone, Copy, Debug, Default)]
pub struct Excuse {
    since: Option<Mono>,
}

impl Excuse {
    /// Takes whether the symptom `shows` now. True if it has done so for the `limit`, without a break.
    pub fn has_run_out(&mut self, now: Mono, shows: bool, limit: Duration) -> bool {
        self.since = shows.then(|| self.since.unwrap_or(now));
        self.since.is_some_and(|since| now.since(since) >= limit)
    }

    pub fn is_running(&self) -> bool {
        self.since.is_some()
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Probation {
    showing_since: Option<Mono>,
    /// The trouble shows, and has lasted long enough to count.
    pub is_confirmed: bool,
    until: Mono,
    relapses: u32,
    /// It last came back during the penalty.
    is_stubborn: bool,
}

impl Probation {
    /// Takes how long the trouble must last to count, or None if it doesn't show. True if it counts from now on.
    pub fn observe(&mut self, now: Mono, must_last: Option<Duration>) -> bool {
        self.showing_since = must_last.map(|_| self.showing_since.unwrap_or(now));
        let has_lasted =
            self.showing_since.zip(must_last).is_some_and(|(since, span)| now.since(since) >= span);
        let is_new = has_lasted && !self.is_confirmed;
        if is_new {
            self.is_stubborn = self.lasts(now);
        }
        if has_lasted && !self.lasts(now) {
            self.relapses = if self.is_on_record(now) { (self.relapses + 1).min(MAX_DOUBLINGS) } else { 0 };
        }
        if has_lasted {
            self.until = now + FIRST_PENALTY * (1 << self.relapses);
        }
        self.is_confirmed = has_lasted;
        is_new
    }

    pub fn shows(&self) -> bool {
        self.showing_since.is_some()
    }

    /// Whether it has counted, and is not forgiven yet.
    pub fn is_on_record(&self, now: Mono) -> bool {
        self.until != Mono(0) && now.since(self.until) <= FORGIVEN
    }

    /// Whether the trouble counts, or did so too lately for another trial.
    pub fn lasts(&self, now: Mono) -> bool {
        now < self.until
    }

    /// Whether it has come back since it first passed, and is not forgiven yet.
    pub fn recurs(&self, now: Mono) -> bool {
        (self.is_stubborn || self.relapses > 0) && now.since(self.until) <= FORGIVEN
    }
}
