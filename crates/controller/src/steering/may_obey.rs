//! The headroom that an activation may move. Watts are divided by this, and relief stops at the other limit by this.

use std::iter::Sum;

use nordlicht_core::message::census::Claims;

use super::swing::Swing;

/// It starts from every ticket, and only evidence takes from it. No sum of the devices that are heard can pass for it.
#[derive(Clone, Copy, Debug, Default)]
pub struct MayObey(Swing);

impl MayObey {
    /// Of the `counted` headroom, a load shows the `refuted` part not to obey. The `lingering` may hold a command from
    /// before the census began. A device that has outgrown its rating obeys by its old ticket.
    pub fn new(claims: &Claims, counted: Swing, refuted: Swing, lingering: Swing) -> Self {
        Self(counted - refuted + lingering + claims.outgrown.into())
    }

    pub fn swing(self) -> Swing {
        self.0
    }
}

impl Sum for MayObey {
    fn sum<I: Iterator<Item = Self>>(feeders: I) -> Self {
        Self(feeders.map(Self::swing).sum())
    }
}
