//! The last stop and the last disarming that a device has heard. They outlast a cluster that is restored from before them.

use nordlicht_wire::{CommandHead, RegionId, Switch};

/// What a device keeps in flash. A stamp of 0 stands for none, as in the default.
///
/// The two are kept apart, since a disarming binds only in its region, and so can't stand in for an earlier stop.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stop {
    /// The stamp of the last stop of the whole fleet.
    pub stopped: u64,
    /// That of the last disarming of `region`.
    pub disarmed: u64,
    pub region: RegionId,
}

impl Stop {
    /// What to keep after a valid command.
    #[inline]
    pub(crate) fn after(self, head: &CommandHead) -> Self {
        match head.switch {
            Switch::Stopped if head.switched > self.stopped => Self { stopped: head.switched, ..self },
            Switch::Disarmed if head.switched > self.stamp_in(head.region) => {
                Self { disarmed: head.switched, region: head.region, ..self }
            }
            _ => self,
        }
    }

    /// The stamp that an arming of that region must exceed.
    #[inline]
    pub(crate) fn stamp_in(&self, region: RegionId) -> u64 {
        self.stopped.max(self.disarmed * u64::from(self.region == region))
    }

    /// Whether a command is armed by an order that was given before one of the two.
    #[inline]
    pub(crate) fn outranks(&self, head: &CommandHead) -> bool {
        head.switch == Switch::Armed && self.stamp_in(head.region) >= head.switched.max(1)
    }
}
