//! When a device whose UDP is blocked uses a tunnel, and when it returns.

use nordlicht_wire::Kind;

use crate::DeviceTime;

/// After this long without an answer, a lane changes its way.
const SILENCE_MS: u64 = 2000;
/// So often, a lane that uses the tunnel sends one frame by UDP instead.
const TRIAL_MS: u64 = 10_000;

/// Each has its own connection, so that no command waits behind readings or acks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    Gateways,
    Relays,
}

impl Lane {
    /// By the first byte of a datagram to or from a device.
    pub fn of(datagram: &[u8]) -> Self {
        let of_relays = [Kind::Hello, Kind::Welcome, Kind::Command, Kind::KeyList, Kind::Vote];
        if is_any(datagram, &of_relays) { Self::Relays } else { Self::Gateways }
    }
}

fn is_any(datagram: &[u8], kinds: &[Kind]) -> bool {
    datagram.first().is_some_and(|first| kinds.iter().any(|kind| *kind as u8 == first & 0xF0))
}

/// One lane's way. Tell it of every datagram that is sent or received.
#[derive(Default)]
pub struct Fallback {
    /// While it uses the tunnel, when it last tried UDP.
    tried_udp: Option<DeviceTime>,
    unanswered_since: Option<DeviceTime>,
}

impl Fallback {
    pub fn is_tunnelled(&self) -> bool {
        self.tried_udp.is_some()
    }

    /// Whether this frame goes through the tunnel.
    pub fn tunnels(&mut self, now: DeviceTime, frame: &[u8]) -> bool {
        if !is_any(frame, &[Kind::Reading, Kind::Batch, Kind::Hello]) {
            return self.is_tunnelled();
        }
        if now.ms_since(*self.unanswered_since.get_or_insert(now)) >= SILENCE_MS {
            (self.tried_udp, self.unanswered_since) = (self.tried_udp.xor(Some(now)), Some(now));
        }
        let Some(tried) = &mut self.tried_udp else { return false };
        let is_trial = now.ms_since(*tried) >= TRIAL_MS;
        if is_trial {
            *tried = now;
        }
        !is_trial
    }

    pub fn on_received(&mut self, by_udp: bool) {
        if by_udp {
            *self = Self::default();
        } else if self.is_tunnelled() {
            self.unanswered_since = None;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lane_finds_the_way_that_works_and_prefers_udp() {
        let (mut fallback, mut now) = (Fallback::default(), DeviceTime(0));
        // Of a minute's 300 readings, how many are answered by UDP and how many through the tunnel.
        let mut minute = |works: [bool; 2]| {
            let mut answered = [0; 2];
            for _ in 0..300 {
                now = now.plus_ms(200);
                let way = usize::from(fallback.tunnels(now, &[Kind::Reading as u8]));
                if works[way] {
                    fallback.on_received(way == 0);
                    answered[way] += 1;
                }
            }
            answered
        };
        assert_eq!(minute([true, true]), [300, 0]);
        assert_eq!(minute([false, true]), [0, 285]);
        assert_eq!(minute([true, true]), [290, 10]);
        assert_eq!(minute([false, false]), [0, 0]);
        assert!(minute([true, false])[0] >= 290);
    }
}
