//! What the device's logic needs from the firmware around it.

use core::net::SocketAddr;

use nordlicht_wire::{Command, Key, KeyList, Reading, Refusal, Rejected, Values};

use crate::{DeviceTime, Ignored, Order, Stop, Withdrawn};

/// Where a frame goes.
#[derive(Clone, Copy, Debug)]
pub struct Path<'a> {
    pub server: &'a SocketAddr,
    /// Send it to the concentrator, behind `nordlicht_wire::wrap_envelope(server)`.
    pub bundled: bool,
}

/// What a new key list means for a device.
pub struct NewKeys {
    /// What [`crate::CommandKeys::take`] said.
    pub withdraws: Withdrawn,
    /// The flashed telemetry and control keys of its [generation](KeyList::generation), or else the last pair.
    pub keys: [Key; 2],
}

pub trait Host {
    /// Reads the device's clock afresh. A command's deadline is checked by this, once its signature has been.
    fn now(&mut self) -> DeviceTime;

    /// Takes a reading now. `None` skips this slot. The device sets the mode, unless it is a fault.
    /// Between two values of a slow meter, give the last one [`Values::carried`].
    fn measure(&mut self) -> Option<Values>;

    /// False if the last measurement may be older than a window. Its vote would then date a change too late.
    #[inline(always)]
    fn may_vote(&self) -> bool {
        true
    }

    /// False while the appliance can't be steered. Its readings then don't say that it follows.
    #[inline(always)]
    fn can_follow(&self) -> bool {
        true
    }

    /// Sends one frame, from a socket on which the device hears the answers. See [`crate::PortWatch`].
    fn send(&mut self, path: Path<'_>, frame: &[u8]);

    /// Whether a [`crate::Fallback`] sends any of its frames through a tunnel.
    #[inline]
    fn is_tunnelled(&self) -> bool {
        false
    }

    /// One of the relays that the device was flashed with. Rising numbers go round them all. Start anywhere, so that a
    /// fleet doesn't ask one relay first.
    fn flashed_relay(&self, number: u32) -> SocketAddr;

    /// Seals a reading and sends it. A host of many devices is faster if it seals several at once.
    #[inline]
    fn send_reading(&mut self, path: Path<'_>, reading: &Reading, key: &Key) {
        self.send(path, &reading.seal(key));
    }

    /// Whether [`crate::CommandKeys::is_signed`] says so.
    fn is_signed(&mut self, command: &Command<'_>) -> bool;

    /// The number of the key list that it holds. A host that takes none says the highest.
    #[inline]
    fn key_list(&self) -> u16 {
        u16::MAX
    }

    /// Takes a list with a higher number by [`crate::CommandKeys::take`], and writes it to flash, so that no restart
    /// brings a withdrawn key back.
    fn take_key_list(&mut self, _list: &KeyList) -> Result<NewKeys, Rejected> {
        Err(Rejected::Forged)
    }

    /// Writes it to flash, for the next [`crate::Provision`]. The device has stopped acting already.
    fn save_stop(&mut self, stop: Stop);

    #[inline]
    fn note(&mut self, _event: Event) {}
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    /// A reading has its sample time. Those taken before the device knew the time get it late.
    Sampled(Reading),
    Acked(Reading),
    Refused(Reading, Refusal),
    /// Unacked for 10 minutes, or pushed out of a full backlog.
    Forgotten(Reading),
    Applied(Order),
    /// A sample has changed whether the order in force is overruled.
    Checked(Order),
    Ignored(Ignored),
    Rejected(Rejected),
}
