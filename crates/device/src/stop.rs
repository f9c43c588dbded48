//! The last stop that a device has heard. It outlasts a cluster that is restored from before it.

use nordlicht_wire::{CommandHead, RegionId, Switch};

/// What a device keeps in flash. The default is no stop.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stop {
    pub stamp: u64,
    /// The region that was disarmed, or `None` if the whole fleet was stopped.
    pub region: Option<RegionId>,
}

impl Stop {
    /// What to save in its place, if a valid command has a later stop.
    #[inline]
    pub(crate) fn successor(&self, head: &CommandHead) -> Option<Self> {
        let region = (head.switch == Switch::Disarmed).then_some(head.region);
        (head.switch != Switch::Armed && head.switched > self.stamp)
            .then_some(Self { stamp: head.switched, region })
    }

    /// Whether a command is armed by an order that was given before this stop.
    #[inline]
    pub(crate) fn outranks(&self, head: &CommandHead) -> bool {
        head.switch == Switch::Armed
            && self.stamp != 0
            && self.stamp >= head.switched
            && self.region.is_none_or(|region| region == head.region)
    }
}
