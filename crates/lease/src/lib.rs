//! Leases that a majority of coordinators grants to a controller. `docs/concepts/safety.md` has the argument.
//!
//! A coordinator's [`Grantor`] promises a region to one controller at a time, in memory only. A controller's
//! [`Holder`] holds the region while a majority's promises stand.

mod candidacy;
mod contact;
mod demand;
mod grantor;
mod holder;
mod promised;

use std::time::Duration;

pub use candidacy::Lease;
pub use contact::{Contact, RoundTrips};
pub use grantor::{Grant, Grantor, Terms};
pub use holder::Holder;
use nordlicht_wire::drift;
pub use promised::Promised;

/// How long a promise stands, on the coordinator's clock, from the latest moment at which its request can have been
/// sent. It sets the time that a takeover needs.
pub const PROMISE: Duration = Duration::from_millis(220);
/// How long the holder relies on it, from the request, on a clock that may be as slow as the other is fast.
pub const TERM: Duration = at_least(PROMISE);
/// Outlasts, on any clock, a promise that another clock is timing.
pub const SIT_OUT: Duration = at_most(PROMISE);
/// How often a holder renews, and a standby looks.
pub const RENEW: Duration = Duration::from_millis(20);
/// A coordinator grants nothing to a request whose stamp is older.
pub const STAMP_LIFE: Duration = Duration::from_millis(160);
/// How long a holder may take to fetch new settings of its region, before its renewals are refused.
pub const SETTINGS_GRACE: Duration = Duration::from_secs(1);
/// The longest gap in a region's commands that a takeover may cause.
pub const LONGEST_TAKEOVER: Duration = Duration::from_millis(500);

const _: () = {
    assert!(TERM.as_micros() < PROMISE.as_micros(), "a holder stops before its promises end");
    assert!(PROMISE.as_micros() < SIT_OUT.as_micros(), "a restarted coordinator outwaits its promises");
    assert!(
        STAMP_LIFE.as_micros() + RENEW.as_micros() < TERM.as_micros(),
        "the oldest request that is granted still gives a lease"
    );
    assert!(
        2 * SIT_OUT.as_micros() < LONGEST_TAKEOVER.as_micros(),
        "a takeover can wait out a promise, and one failed claim"
    );
};

const fn at_least(span: Duration) -> Duration {
    Duration::from_micros(drift::at_least(span.as_micros() as u64))
}

const fn at_most(span: Duration) -> Duration {
    Duration::from_micros(drift::at_most(span.as_micros() as u64))
}
