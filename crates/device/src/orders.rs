//! Which commands a device obeys, and for how long. `docs/safety.md` has the argument.

use core::num::NonZeroU64;

use nordlicht_wire::{Anchor, Command, FeederId, Fence, MAX_DRIFT_PPM, MAX_HOLD_MS, RegionId};

use crate::DeviceTime;

/// Two clocks within the drift bound part by less than one part in this many.
const DRIFT_PARTS: u64 = 1_000_000 / (2 * MAX_DRIFT_PPM) - 1;

/// The command in force.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Order {
    pub fence: Fence,
    /// From this instant on the device is in its safe default.
    pub hold_until: DeviceTime,
    /// What the control law asked of the region, in thousandths.
    pub region_activation: i16,
    /// What this device is to give, in thousandths of its headroom, if its class is among `classes`.
    pub activation: i16,
    pub classes: u8,
}

/// Why a command was not applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ignored {
    NotAddressed,
    Superseded,
    /// Its issuer's lease may have ended, or it may be older than this boot.
    Expired,
}

/// What a round trip proved about one relay's clock.
#[derive(Clone, Copy, Debug)]
struct Bound {
    relay_boot: u64,
    /// The relay's clock read this at some instant after `asked`.
    clock_us: u64,
    asked: DeviceTime,
    /// The first reading of this clock since the device booted. An older command may have been applied before.
    /// A zero counts as 1, which lets an `Option` of this fit 32 bytes.
    first_us: NonZeroU64,
}

impl Bound {
    /// The relay's clock can't be past this.
    #[inline]
    fn latest_us(&self, now: DeviceTime) -> u64 {
        let elapsed = now.0.saturating_sub(self.asked.0);
        self.clock_us.saturating_add(elapsed + elapsed / DRIFT_PARTS + 1)
    }

    /// The greatest age that the command can have, if it may still be accepted.
    #[inline]
    fn age_us(&self, now: DeviceTime, anchor: &Anchor) -> Option<u64> {
        let age = self.latest_us(now).saturating_sub(anchor.issued_us);
        (anchor.issued_us >= self.first_us.get() && age < u64::from(anchor.accept_us)).then_some(age)
    }
}

#[derive(Clone, Debug, Default)]
#[repr(C)]
pub(crate) struct Orders {
    bounds: [Option<Bound>; 2],
    group: Option<(RegionId, FeederId)>,
    /// A digest of the relays that the last command named.
    relays_named: u64,
    /// Last, beside what sampling uses.
    order: Order,
}

impl Orders {
    #[inline]
    pub fn in_force(&self, now: DeviceTime) -> Option<&Order> {
        (now < self.order.hold_until).then_some(&self.order)
    }

    /// Of the last command, even if that has lapsed.
    #[inline]
    pub fn region_activation(&self) -> i16 {
        self.order.region_activation
    }

    /// Epochs compare only within a region, so a device that changes region starts as after a boot.
    pub fn join(&mut self, region: RegionId, feeder: FeederId) {
        if self.group.is_some_and(|(known, _)| known != region) {
            *self = Self::default();
        }
        self.group = Some((region, feeder));
    }

    /// A relay doesn't know the device. True if neither does, and then the order lapses by itself.
    pub fn disown(&mut self, relay: usize) -> bool {
        self.bounds[relay] = None;
        self.bounds.iter().all(Option::is_none)
    }

    /// Says whether the bound now rests on this round trip, and not on an earlier and tighter one.
    pub fn learn(&mut self, relay: usize, relay_boot: u64, clock_us: u64, asked: DeviceTime) -> bool {
        let first_us = NonZeroU64::new(clock_us).unwrap_or(NonZeroU64::MIN);
        let mut bound = Bound { relay_boot, clock_us, asked, first_us };
        if let Some(known) = self.bounds.iter().flatten().find(|known| known.relay_boot == relay_boot) {
            let tighter = known.asked <= asked && known.latest_us(asked) < clock_us;
            bound = if tighter { *known } else { Bound { first_us: known.first_us, ..bound } };
        }
        // The provision and a welcome may list the same two relays in either order.
        let is_this = self.bounds.map(|known| known.map(|known| known.relay_boot == relay_boot));
        if (is_this[relay], is_this[1 - relay]) == (Some(false), Some(true)) {
            self.bounds.swap(0, 1);
        }
        self.bounds[relay] = Some(bound);
        bound.asked == asked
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

    /// Applies a signed command that [`Self::wants`] passed. Also says whether a relay of this device has
    /// just died or restarted, going by the relays that the command names.
    #[inline(always)]
    pub fn apply(
        &mut self,
        now: DeviceTime,
        command: &Command<'_>,
        feeder: FeederId,
    ) -> (Result<Order, Ignored>, bool) {
        let named = command.anchors().fold(0u64, |sum, anchor| sum.wrapping_add(anchor.relay_boot));
        let (mut age_us, mut known) = (u64::MAX, 0);
        for bound in &self.bounds {
            let Some(bound) = bound else { continue };
            let Some(anchor) = command.anchor_of(bound.relay_boot) else { continue };
            known += 1;
            age_us = age_us.min(bound.age_us(now, &anchor).unwrap_or(u64::MAX));
        }
        let relay_changed = core::mem::replace(&mut self.relays_named, named) != named && known < 2;
        // The fence can't stop a deposed controller until its successor is heard. Expiry covers that gap.
        let hold_us = u64::from(command.head.hold_ms.min(MAX_HOLD_MS)) * 1000;
        let Some(left_us) = hold_us.checked_sub(age_us) else {
            return (Err(Ignored::Expired), relay_changed);
        };
        self.order = Order {
            fence: command.head.fence,
            hold_until: DeviceTime(now.0 + left_us - left_us / DRIFT_PARTS),
            region_activation: command.head.activation,
            activation: command.order_for(feeder),
            classes: command.head.classes,
        };
        (Ok(self.order), relay_changed)
    }
}
