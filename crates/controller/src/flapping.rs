//! Whether something fails again and again. It is then not to be relied on in between either.

use std::time::Duration;

use nordlicht_core::Mono;

/// Two outages within this make it flap, until it has had none for as long.
const WITHIN: Duration = Duration::from_millis(1500);

/// When the last two outages ended, the newer first.
#[derive(Clone, Copy, Default)]
pub struct Flapping([Option<Mono>; 2]);

impl Flapping {
    pub fn on_recovery(&mut self, now: Mono) {
        self.0 = [Some(now), self.0[0]];
    }

    pub fn flaps(&self, now: Mono) -> bool {
        let [Some(last), Some(before)] = self.0 else { return false };
        last.since(before).max(now.since(last)) < WITHIN
    }
}
