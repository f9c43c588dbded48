//! When a sender gives up its UDP port for a new one.
//!
//! A NAT keeps the translation of a flow for as long as the flow is in use, even if its public address has changed since.
//! So a sender's own retries keep a dead path alive, and only another port ends that.

use nordlicht_wire::Kind;

use crate::fallback::is_any;
use crate::{DeviceTime, Lane};

/// Longer than a gateway's failover, and than an overloaded gateway takes over an ack.
const CHANGE_PORT_AFTER_MS: u64 = 10_000;

/// Watches the port of one [`Lane`]. Tell it of every datagram that the lane sends or receives by UDP.
///
/// Each lane changes its port by itself, so that trouble with gateways never ends a subscription to commands.
#[derive(Default)]
pub struct PortWatch {
    /// The first frame that asked since the last ack or command, or since the last verdict.
    since: Option<DeviceTime>,
    asked: u32,
    welcomes: u32,
}

impl PortWatch {
    /// Whether this frame, and the lane's later ones, must leave from a new port.
    pub fn needs_new_port(&mut self, now: DeviceTime, frame: &[u8]) -> bool {
        if !Lane::asks(frame) {
            return false;
        }
        let is_over = self.since.is_some_and(|since| now.ms_since(since) >= CHANGE_PORT_AFTER_MS);
        // One dead relay leaves half of the hellos answered. A flashed relay, on a new flow, answers a fifth at most.
        let is_dead = is_over && self.welcomes < self.asked.div_ceil(3);
        if is_over {
            *self = Self::default();
        }
        self.since.get_or_insert(now);
        self.asked = self.asked.saturating_add(1);
        is_dead
    }

    /// Routes prove nothing, since they also come from gateways that the lane has only just turned to.
    /// Leave commands out while the device holds no order: they come even if its hellos are lost, and its ticket has ended.
    pub fn on_received(&mut self, datagram: &[u8]) {
        if is_any(datagram, &[Kind::Ack, Kind::Command]) {
            *self = Self::default();
        } else if is_any(datagram, &[Kind::Welcome]) {
            self.welcomes = self.welcomes.saturating_add(1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The new ports in 35 s, with five frames a second. `comes` says what follows each.
    fn new_ports(sent: Kind, comes: impl Fn(u64) -> Option<Kind>) -> usize {
        let mut watch = PortWatch::default();
        let turns = (0..175).filter(|&turn| {
            let is_new = watch.needs_new_port(DeviceTime(0).plus_ms(200 * turn), &[sent as u8]);
            comes(turn).into_iter().for_each(|kind| watch.on_received(&[kind as u8]));
            is_new
        });
        turns.count()
    }

    #[test]
    fn a_port_is_given_up_though_new_flows_bring_routes_and_welcomes() {
        assert_eq!(new_ports(Kind::Reading, |_| None), 3);
        assert_eq!(new_ports(Kind::Reading, |_| Some(Kind::Route)), 3);
        assert_eq!(new_ports(Kind::Hello, |turn| (turn % 5 == 4).then_some(Kind::Welcome)), 3);
    }

    #[test]
    fn a_port_is_kept_through_slow_acks_a_dead_relay_and_a_lack_of_controllers() {
        assert_eq!(new_ports(Kind::Reading, |turn| (turn % 45 == 0).then_some(Kind::Ack)), 0);
        assert_eq!(new_ports(Kind::Hello, |_| Some(Kind::Command)), 0);
        assert_eq!(new_ports(Kind::Hello, |turn| (turn % 2 == 0).then_some(Kind::Welcome)), 0);
        assert_eq!(new_ports(Kind::Vote, |_| None), 0);
    }
}
