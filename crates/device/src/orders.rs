//! Which commands a device obeys, how far, and for how long. `docs/safety.md` has the argument.

use nordlicht_wire::{Command, FeederId, Fence, MAX_HOLD_MS, RegionId, Vote, drift};

use crate::DeviceTime;
use crate::clocks::Clocks;

/// A sample contradicts a command's frequency if it is more than this on the side that asks for less. The protocol
/// lets a meter be off by as much, and the two together are the 100 mHz by which a response may be wrong.
const CONTRADICTION_MHZ: i32 = 50;

/// The command in force.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(C)]
pub struct Order {
    pub fence: Fence,
    /// From this instant on the device is in its safe default.
    pub hold_until: DeviceTime,
    /// What the control law asked of the region, in thousandths.
    pub response: i16,
    /// The frequency that `response` answers.
    frequency_mhz: u16,
    /// What this device is to give, with `response` and without.
    activations: [i16; 2],
    /// The meter's last sample.
    sample_mhz: u16,
    quota: u8,
    pub classes: u8,
    /// The device's own meter contradicts the frequency that the command answers, so it drops `response`.
    pub is_overruled: bool,
}

impl Order {
    /// What this device is to give, in thousandths of its headroom, if its class is among `classes`.
    #[inline]
    pub fn activation(&self) -> i16 {
        self.activations[usize::from(self.is_overruled)]
    }

    #[inline]
    pub fn response_acted_on(&self) -> i16 {
        self.response * i16::from(!self.is_overruled)
    }

    #[inline]
    fn is_contradicted(&self) -> bool {
        let above_mhz = i32::from(self.sample_mhz) - i32::from(self.frequency_mhz);
        above_mhz * i32::from(self.response.signum()) > CONTRADICTION_MHZ
    }
}

/// Why a command was not applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ignored {
    NotAddressed,
    Superseded,
    /// Its issuer's lease may have ended, or it may be older than this boot.
    Expired,
}

#[derive(Clone, Debug, Default)]
#[repr(C)]
pub(crate) struct Orders {
    pub clocks: Clocks,
    group: Option<(RegionId, FeederId)>,
    /// A bit for each of the device's relays whose clock the last signed command lacked.
    pub unnamed_relays: u8,
    /// What sampling uses starts behind the order's fence, and this makes that the start of a cache line.
    _padding: u64,
    pub order: Order,
}

impl Orders {
    #[inline]
    pub fn in_force(&self, now: DeviceTime) -> Option<&Order> {
        (now < self.order.hold_until).then_some(&self.order)
    }

    #[inline]
    pub fn quota(&self, now: DeviceTime) -> u8 {
        self.in_force(now).map_or(Vote::NOMINAL_QUOTA, |order| order.quota)
    }

    /// Epochs compare only within a region, so a device that changes region starts as after a boot.
    pub fn join(&mut self, region: RegionId, feeder: FeederId) {
        if self.group.is_some_and(|(known, _)| known != region) {
            *self = Self::default();
        }
        self.group = Some((region, feeder));
    }

    /// Holds the order against a sample of the device's own meter. Says whether that changed it.
    #[inline(always)]
    pub fn on_sample(&mut self, now: DeviceTime, sample_mhz: u16) -> bool {
        self.order.sample_mhz = sample_mhz;
        let is_overruled = self.order.is_contradicted();
        core::mem::replace(&mut self.order.is_overruled, is_overruled) != is_overruled
            && now < self.order.hold_until
    }

    /// The cheap checks, which come before the signature's.
    #[inline(always)]
    pub fn wants(&self, command: &Command<'_>) -> Result<FeederId, Ignored> {
        match self.group {
            Some((region, feeder)) if command.addresses(region, feeder) => {
                if command.head.fence > self.order.fence { Ok(feeder) } else { Err(Ignored::Superseded) }
            }
            _ => Err(Ignored::NotAddressed),
        }
    }

    /// Applies a signed command that [`Self::wants`] passed.
    #[inline(always)]
    pub fn apply(
        &mut self,
        now: DeviceTime,
        command: &Command<'_>,
        feeder: FeederId,
    ) -> Result<Order, Ignored> {
        let head = &command.head;
        assert!(head.fence > self.order.fence, "a device applies only rising fences");
        let dated = self.clocks.date(now, command, self.order.fence == Fence::default());
        self.unnamed_relays = !dated.relays & 0b11;
        // The fence can't stop a deposed controller until its successor is heard. Expiry covers that gap.
        let age_us = dated.age_us.filter(|&age_us| age_us < head.accept_us.into()).ok_or(Ignored::Expired)?;
        let hold_us = u64::from(head.hold_ms.min(MAX_HOLD_MS)) * 1000;
        let left_us = hold_us.checked_sub(age_us).ok_or(Ignored::Expired)?;
        self.clocks.learn(now, command, age_us);
        let mut order = Order {
            fence: head.fence,
            hold_until: DeviceTime(now.0 + drift::at_least(left_us)),
            response: head.response,
            frequency_mhz: head.frequency_mhz,
            activations: [command.order_for(feeder), command.overruled_order_for(feeder)],
            sample_mhz: self.order.sample_mhz,
            quota: head.quota,
            classes: head.classes,
            is_overruled: false,
        };
        // The last sample may be older than the event, so it can only keep up a verdict on an earlier command.
        order.is_overruled = self.order.is_overruled && order.is_contradicted();
        self.order = order;
        Ok(order)
    }
}
