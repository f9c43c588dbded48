//! Outlasting a failover.

use std::time::{Duration, Instant};

use anyhow::Result;
use nordlicht_api::client::Error;

/// Longer than the 25 s for which an aggregator that has just started repairs its command log.
pub const RETRY_FOR: Duration = Duration::from_secs(30);
const PAUSE: Duration = Duration::from_millis(250);

/// An answer that may be short, and may be whole once a gateway or aggregator has caught up.
#[derive(Debug)]
pub struct Doubt(pub String);

impl std::fmt::Display for Doubt {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str(&self.0)
    }
}

/// Whether the cluster is unavailable or in [`Doubt`].
pub fn is_passing(error: &anyhow::Error) -> bool {
    error.is::<Doubt>() || matches!(error.downcast_ref(), Some(Error::Unavailable(_)))
}

/// Repeats `attempt` while its error [is passing](is_passing). Its argument says whether it has failed before.
pub fn retry<T>(attempt: impl FnMut(bool) -> Result<T>) -> Result<T> {
    retry_for(RETRY_FOR, attempt)
}

/// It tries a second time even without any `patience`.
pub fn retry_for<T>(patience: Duration, mut attempt: impl FnMut(bool) -> Result<T>) -> Result<T> {
    let mut failing_since: Option<Instant> = None;
    loop {
        match attempt(failing_since.is_some()) {
            Err(error) if is_passing(&error) && failing_since.is_none_or(|it| it.elapsed() < patience) => {
                failing_since.get_or_insert_with(Instant::now);
                std::thread::sleep(PAUSE);
            }
            outcome => return outcome,
        }
    }
}
