//! A proposal may be lost, so whoever makes one repeats it until the state shows that it is done.

use std::time::Duration;

use nordlicht_core::Mono;

const RETRY: Duration = Duration::from_millis(200);

/// Holds back one kind of proposal while the last may still be on its way.
#[derive(Debug, Default)]
pub struct ProposalGate(Option<(Mono, u64)>);

impl ProposalGate {
    /// `basis` names the state that the proposal is for. A new one needs no wait.
    pub fn allows(&self, now: Mono, basis: u64) -> bool {
        self.0.is_none_or(|(at, old)| old != basis || now.since(at) >= RETRY)
    }

    pub fn take(&mut self, now: Mono, basis: u64) -> bool {
        let allowed = self.allows(now, basis);
        if allowed {
            self.0 = Some((now, basis));
        }
        allowed
    }
}
