//! Which commands a device obeys, how far, and for how long. `docs/concepts/safety.md` has the argument.

mod series;

use nordlicht_wire::{
    Class, Command, CommandHead, FULL_ACTIVATION, FeederId, Fence, MAX_HOLD_MS, Mode, RegionId, Summons,
    Switch, drift,
};

use crate::clocks::Clocks;
use crate::tickets::{Kept, Stub, Tickets, Watts};
use crate::{DeviceTime, Stop, Terms};

/// A sample contradicts a command's frequency if it is more than this on the side that asks for less. The protocol
/// lets a meter be off by as much, and the two together are the 100 mHz by which a response may be wrong.
const CONTRADICTION_MHZ: i32 = 50;
/// A meter below this shows that the frequency has fallen, though one that averages may never show how far.
const FALLEN_MHZ: u16 = 50_000 - CONTRADICTION_MHZ as u16;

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
    /// The thousandths of its present headroom that are counted, up and down.
    shares: [u16; 2],
    activation: i16,
    estimate_mhz: u16,
    quota: u8,
    /// False if the command leaves the device to its own schedule: its class is not named, or a stop holds it.
    pub acts: bool,
    is_counted: bool,
    /// The device's own meter contradicts the frequency that the command answers, so it drops `response`.
    pub is_overruled: bool,
    held: Held,
}

/// Whether the response is kept up as the frequency recovers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Held {
    #[default]
    No,
    Unsampled,
    /// One sample has contradicted it, and may have come just after a brief event.
    Doubted,
    /// Two have, and none has agreed or fallen. Samples are from then on held against the frequency that it answered then.
    Refuted,
    Seen,
}

impl Order {
    /// What this device is to give, in thousandths of its present headroom.
    #[inline]
    pub fn activation(&self) -> i16 {
        self.activation
    }

    /// Call it after each change of what the activation follows from.
    #[inline(always)]
    fn update_activation(&mut self) {
        let asked = if self.is_overruled { self.activations[1] } else { self.activations[0] };
        self.activation = self.counted_part_of(asked);
    }

    /// What this device gives of the activation that its feeder is asked.
    #[inline(always)]
    fn counted_part_of(&self, asked: i16) -> i16 {
        let share = if asked < 0 { self.shares[1] } else { self.shares[0] };
        let activation = i32::from(asked) * i32::from(share) / i32::from(FULL_ACTIVATION);
        if self.acts { activation as i16 } else { 0 }
    }

    /// The device's, while this is in force.
    #[inline]
    pub(crate) fn mode(&self) -> Mode {
        match (self.acts, self.is_overruled) {
            (false, _) => Mode::Scheduled,
            (true, true) => Mode::Overruling,
            (true, false) => Mode::Following,
        }
    }

    #[inline]
    pub fn response_acted_on(&self) -> i16 {
        self.response * i16::from(!self.is_overruled)
    }

    #[inline]
    fn is_contradicted(&self) -> bool {
        self.contradicts(self.response, self.frequency_mhz)
    }

    #[inline]
    fn contradicts(&self, response: i16, answers_mhz: u16) -> bool {
        let above_mhz = i32::from(self.sample_mhz) - i32::from(answers_mhz);
        above_mhz * i32::from(response.signum()) > CONTRADICTION_MHZ
    }
}

/// Why a command was not applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ignored {
    NotAddressed,
    Superseded,
    /// Its issuer's lease may have ended, or it may be older than this boot.
    Expired,
    /// It was sized without this device, which is in its safe default from now on.
    Uncounted,
}

/// What a valid command's switch has changed.
pub(crate) struct Switched {
    /// To be saved.
    pub new_stop: Option<Stop>,
    /// [`Orders::held_by`] has changed.
    pub is_news: bool,
}

/// What [`Orders`] needs only when a ticket, a claim or a stop is new.
#[derive(Clone, Debug, Default)]
pub(crate) struct Standing {
    pub tickets: Tickets,
    pub stop: Stop,
    headroom: Watts,
}

impl Standing {
    pub fn new(stop: Stop) -> Self {
        Self { stop, ..Self::default() }
    }
}

#[derive(Clone, Debug, Default)]
#[repr(C)]
pub(crate) struct Orders {
    pub clocks: Clocks,
    group: Option<(RegionId, FeederId)>,
    /// A bit for each of the device's relays whose clock the last signed command lacked.
    pub unnamed_relays: u8,
    /// The saved stop has overruled the last valid command.
    is_held: bool,
    /// Whether a newer ticket than `ticket` may be counted next, or its worth has changed.
    must_count: bool,
    class: Class,
    /// Of a held response: its unheld part, and the order with that part alone and without it.
    unheld: (i16, [i16; 2]),
    /// It knows of no fence from before, so it takes only commands that were signed later.
    fenced_since: DeviceTime,
    /// The one in use.
    pub ticket: Stub,
    /// The saved stop's stamp in the device's region.
    stop_stamp: u64,
    /// What sampling uses starts behind its fence.
    pub order: Order,
}

impl Orders {
    pub fn new(now: DeviceTime) -> Self {
        Self { fenced_since: now, ..Self::default() }
    }

    #[inline]
    pub fn in_force(&self, now: DeviceTime) -> Option<&Order> {
        (now < self.order.hold_until && !self.is_uncounted()).then_some(&self.order)
    }

    /// Whether the last valid command was sized without this device.
    #[inline]
    pub fn is_uncounted(&self) -> bool {
        self.order.acts && !self.order.is_counted
    }

    /// Whether it will act as soon as it is counted.
    pub fn is_joining(&self, now: DeviceTime) -> bool {
        now < self.order.hold_until && self.is_uncounted()
    }

    #[inline]
    pub fn mode(&self, now: DeviceTime) -> Mode {
        self.in_force(now).map_or(Mode::Scheduled, Order::mode)
    }

    /// The stamp that hellos state.
    pub fn held_by(&self) -> u64 {
        if self.is_held { self.stop_stamp } else { 0 }
    }

    #[inline]
    pub fn summons(&self, now: DeviceTime) -> Summons {
        let Order { quota, estimate_mhz, hold_until, .. } = self.order;
        if now < hold_until { Summons { quota, estimate_mhz } } else { Summons::NONE }
    }

    /// Epochs compare only within a region, so a device that changes region starts as after a boot. A claim is counted
    /// only on the feeder where it was made.
    pub fn join(&mut self, now: DeviceTime, region: RegionId, feeder: FeederId, standing: &mut Standing) {
        self.stop_stamp = standing.stop.stamp_in(region);
        let Some(known) = self.group.replace((region, feeder)) else { return };
        if known.0 != region {
            self.start_over(now);
        }
        if known != (region, feeder) {
            self.drop_tickets(&mut standing.tickets);
        }
    }

    /// Forgets the highest fence, and the clocks that commands have taught.
    pub fn start_over(&mut self, now: DeviceTime) {
        (self.order.fence, self.fenced_since) = (Fence::default(), now);
        self.clocks.forget_taught();
    }

    pub fn forget_stop(&mut self, standing: &mut Standing) {
        (standing.stop, self.stop_stamp) = Default::default();
    }

    #[cold]
    pub fn drop_tickets(&mut self, tickets: &mut Tickets) {
        (*tickets, self.ticket, self.order.is_counted) = Default::default();
    }

    pub fn on_ticket(&mut self, feeder: FeederId, asked: DeviceTime, kept: Kept, tickets: &mut Tickets) {
        if self.group.is_some_and(|(_, known)| known == feeder) && Some(asked) > tickets.asked_after {
            tickets.add(kept);
            self.must_count = true;
        }
    }

    pub fn set_headroom(&mut self, class: Class, headroom: Watts, standing: &mut Standing) {
        (self.class, standing.headroom) = (class, headroom);
        self.order.shares = standing.tickets.shares(headroom);
        self.order.update_activation();
    }

    /// The device has sent a hello with this claim. Its shares follow with the next command.
    pub fn on_claimed(&mut self, claimed: Watts, tickets: &mut Tickets) {
        tickets.on_claim(claimed);
        self.must_count = true;
    }

    /// Takes into use the newest ticket that a command counts, and says whether any counts.
    #[cold]
    fn count(&mut self, terms: &Terms<'_>, hold_until: DeviceTime, standing: &mut Standing) -> bool {
        if let Some((ticket, is_newest)) = standing.tickets.use_counted(terms, hold_until) {
            (self.ticket, self.must_count) = (ticket, !is_newest);
        }
        self.order.shares = standing.tickets.shares(standing.headroom);
        self.ticket.is_counted(terms, hold_until)
    }

    /// Whether a command's switch may be news, or be overruled by the saved stop.
    #[inline(always)]
    fn must_take_switch(&self, head: &CommandHead) -> bool {
        head.switch != Switch::Armed || self.stop_stamp >= head.switched.max(1) || self.is_held
    }

    #[cold]
    fn take_switch(&mut self, head: &CommandHead, stop: &mut Stop) -> Switched {
        let (before, held_by) = (core::mem::replace(stop, stop.after(head)), self.held_by());
        (self.stop_stamp, self.is_held) = (stop.stamp_in(head.region), stop.outranks(head));
        Switched { new_stop: (*stop != before).then_some(*stop), is_news: self.held_by() != held_by }
    }

    /// Holds the order against a sample of the device's own meter. Says whether that changed it.
    #[inline(always)]
    pub fn on_sample(&mut self, now: DeviceTime, sample_mhz: u16) -> bool {
        self.order.sample_mhz = sample_mhz;
        let may_change =
            self.order.held != Held::No || self.order.is_contradicted() != self.order.is_overruled;
        may_change && self.review(now, sample_mhz)
    }

    #[cold]
    fn review(&mut self, now: DeviceTime, sample_mhz: u16) -> bool {
        self.order.held = match self.order.held {
            same @ (Held::No | Held::Seen) => same,
            _ if sample_mhz < FALLEN_MHZ || !self.order.is_contradicted() => Held::Seen,
            Held::Unsampled => Held::Doubted,
            Held::Doubted | Held::Refuted => Held::Refuted,
        };
        if self.order.is_contradicted() == self.order.is_overruled && self.order.held != Held::Refuted {
            return false;
        }
        let before = (self.order.is_overruled, self.order.activation);
        self.order.is_overruled = self.order.is_contradicted();
        self.keep_unheld();
        self.order.update_activation();
        before != (self.order.is_overruled, self.order.activation) && self.in_force(now).is_some()
    }

    /// A device that has refuted a hold still gives what answers the present frequency, unless it contradicts that too.
    fn keep_unheld(&mut self) {
        let (order, (part, activations)) = (&mut self.order, self.unheld);
        if order.held == Held::Refuted {
            order.activations[1] = activations[usize::from(order.contradicts(part, order.estimate_mhz))];
        }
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
        (terms, feeder): (&Terms<'_>, FeederId),
        standing: &mut Standing,
        on_switch: impl FnOnce(Switched),
    ) -> Result<(), Ignored> {
        let head = &terms.command.head;
        assert!(head.fence > self.order.fence, "a device applies only rising fences");
        let dated = self.clocks.date(now, terms);
        self.unnamed_relays = !dated.relays & 0b11;
        // The fence can't stop a deposed controller until its successor is heard. Expiry covers that gap.
        let accept_us = drift::at_least(now.0.saturating_sub(self.fenced_since.0)).min(head.accept_us.into());
        let age_us = dated.age_us.filter(|&age_us| age_us < accept_us).ok_or(Ignored::Expired)?;
        let hold_until = end_of_hold(head, now, age_us).ok_or(Ignored::Expired)?;
        self.clocks.learn(now, terms, age_us);
        if self.must_take_switch(head) {
            on_switch(self.take_switch(head, &mut standing.stop));
        }
        // Relief is sized for the devices that are seen to obey. One that has held no command must first say that it is back.
        if now >= self.order.hold_until && terms.for_feeder(feeder).relieves {
            self.drop_tickets(&mut standing.tickets);
            standing.tickets.asked_after = Some(now);
        }
        let is_counted = !self.must_count && self.ticket.is_counted(terms, hold_until)
            || self.count(terms, hold_until, standing);
        self.put_in_force(now, (terms, feeder), hold_until, is_counted);
        if self.is_uncounted() { Err(Ignored::Uncounted) } else { Ok(()) }
    }

    /// Makes an accepted command the order.
    #[inline(always)]
    fn put_in_force(
        &mut self,
        now: DeviceTime,
        (terms, feeder): (&Terms<'_>, FeederId),
        hold_until: DeviceTime,
        is_counted: bool,
    ) {
        let (command, head, asked) = (&terms.command, &terms.command.head, terms.for_feeder(feeder));
        let order = &mut self.order;
        (order.held, order.frequency_mhz) = match order.held {
            _ if head.classes & CommandHead::HELD == 0 => (Held::No, head.frequency_mhz),
            Held::Refuted => (Held::Refuted, order.frequency_mhz),
            same @ (Held::Doubted | Held::Seen) if now < order.hold_until => (same, head.frequency_mhz),
            _ => (Held::Unsampled, head.frequency_mhz),
        };
        (order.fence, order.hold_until, order.is_counted) = (head.fence, hold_until, is_counted);
        order.response = head.response;
        (order.activations, order.quota) = (asked.activations, head.quota);
        order.estimate_mhz = head.estimate_mhz;
        order.acts = head.switch == Switch::Armed && !self.is_held && head.classes & self.class.bit() != 0;
        // The last sample may be older than the event, so it can only keep up a verdict on an earlier command.
        order.is_overruled = order.is_overruled && order.is_contradicted();
        if order.held != Held::No {
            let [part, with_part] = command.unheld_for(feeder);
            self.unheld = (part, [with_part, asked.activations[1]]);
            self.keep_unheld();
        }
        self.order.update_activation();
    }
}

/// For how long after its signing a command holds.
#[inline(always)]
pub(crate) fn hold_us(head: &CommandHead) -> u64 {
    u64::from(head.hold_ms.min(MAX_HOLD_MS)) * 1000
}

/// When the hold of a command ends that is at most `age_us` old. `None` if it may have ended.
#[inline(always)]
fn end_of_hold(head: &CommandHead, now: DeviceTime, age_us: u64) -> Option<DeviceTime> {
    Some(DeviceTime(now.0 + drift::at_least(hold_us(head).checked_sub(age_us)?)))
}
