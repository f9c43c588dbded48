//! When a device whose UDP is blocked uses a tunnel, and when it returns.

use core::net::SocketAddr;

use nordlicht_wire::Kind;

use crate::DeviceTime;

/// After this long without an answer, a lane changes its way.
const SILENCE_MS: u64 = 2000;
/// While UDP brings other datagrams, the servers may be what fails, and their whole fleet must not call the tunnels.
/// So the lane waits twice as long, and twice again after each call in vain, up to so many times.
const MOST_DOUBLINGS: u8 = 4;
/// Nor does it go for fewer unanswered frames than these, which chance may have lost.
const LEAST_UNANSWERED: u8 = 4;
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
        let of_relays = [Kind::Hello, Kind::Welcome, Kind::Notice, Kind::Command, Kind::KeyList, Kind::Vote];
        if is_any(datagram, &of_relays) { Self::Relays } else { Self::Gateways }
    }

    /// Whether a device is owed an ack or a welcome for this frame.
    pub fn asks(frame: &[u8]) -> bool {
        is_any(frame, &[Kind::Reading, Kind::Batch, Kind::LiveBatch, Kind::Hello])
    }
}

pub(crate) fn is_any(datagram: &[u8], kinds: &[Kind]) -> bool {
    datagram.first().is_some_and(|first| kinds.iter().any(|kind| *kind as u8 == first & 0xF0))
}

/// The frames since a lane's last answer, or its last change of way.
struct Unanswered {
    since: DeviceTime,
    frames: u8,
    /// The relay that all were for, if so. It may be dead, and the device has another.
    only_relay: Option<SocketAddr>,
}

/// One lane's way. Tell it of every datagram that is sent or received.
#[derive(Default)]
pub struct Fallback {
    /// While it uses the tunnel, when it last tried UDP.
    tried_udp: Option<DeviceTime>,
    /// The relay that it tried then. That may be dead, so the next trial waits for a hello to another.
    tried_relay: Option<SocketAddr>,
    unanswered: Option<Unanswered>,
    /// When anything last came by the way that it then used.
    last_heard: Option<DeviceTime>,
    /// How often it has turned to the tunnel since the last answer.
    calls: u8,
}

impl Fallback {
    pub fn is_tunnelled(&self) -> bool {
        self.tried_udp.is_some()
    }

    /// Whether this frame goes through the tunnel.
    pub fn tunnels(&mut self, now: DeviceTime, server: SocketAddr, frame: &[u8]) -> bool {
        if !Lane::asks(frame) {
            return self.is_tunnelled();
        }
        if self.has_failed(now) {
            (self.tried_udp, self.unanswered) = (self.tried_udp.xor(Some(now)), None);
            self.calls = self.calls.saturating_add(self.is_tunnelled().into());
        }
        let only_relay = (Lane::of(frame) == Lane::Relays).then_some(server);
        let unanswered = self.unanswered.get_or_insert(Unanswered { since: now, frames: 0, only_relay });
        unanswered.frames = unanswered.frames.saturating_add(1);
        unanswered.only_relay.take_if(|it| *it != server);
        let Some(tried) = &mut self.tried_udp else { return false };
        let is_trial = now.ms_since(*tried) >= TRIAL_MS << u8::from(self.tried_relay == Some(server));
        if is_trial {
            (*tried, self.tried_relay) = (now, only_relay);
        }
        !is_trial
    }

    fn has_failed(&self, now: DeviceTime) -> bool {
        let Some(Unanswered { since, frames, only_relay }) = self.unanswered else { return false };
        if self.last_heard.is_none_or(|at| now.ms_since(at) >= SILENCE_MS) {
            return now.ms_since(since) >= SILENCE_MS;
        }
        let doublings =
            if self.is_tunnelled() { 1 } else { self.calls.saturating_add(1).min(MOST_DOUBLINGS) };
        now.ms_since(since) >= SILENCE_MS << doublings && frames >= LEAST_UNANSWERED && only_relay.is_none()
    }

    /// Only an ack or a welcome proves a way. Commands come unasked, and routes from any gateway.
    pub fn on_received(&mut self, now: DeviceTime, datagram: &[u8], by_udp: bool) {
        if is_any(datagram, &[Kind::Ack, Kind::Welcome]) && (by_udp || self.is_tunnelled()) {
            *self = Self {
                tried_udp: self.tried_udp.filter(|_| !by_udp),
                tried_relay: self.tried_relay,
                ..Self::default()
            };
        }
        if by_udp != self.is_tunnelled() {
            self.last_heard = Some(now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn server(port: u16) -> SocketAddr {
        ([192, 0, 2, 1], port).into()
    }

    /// For a minute, it sends these frames in turn to so many servers. `comes` says what then comes back the same way,
    /// by whether that is the tunnel. Returns how many of the 300 went there.
    fn tunnelled(fallback: &mut Fallback, sent: Kind, servers: u16, comes: impl Fn(bool) -> Kind) -> usize {
        let began = fallback.last_heard.unwrap_or_default();
        let turns = (1..=300).filter(|&turn| {
            let now = began.plus_ms(200 * u64::from(turn));
            let tunnels = fallback.tunnels(now, server(turn % servers), &[sent as u8]);
            fallback.on_received(now, &[comes(tunnels) as u8], !tunnels);
            tunnels
        });
        turns.count()
    }

    #[test]
    fn routes_and_commands_keep_no_lane_from_a_tunnel_that_answers() {
        for (sent, answer, other) in
            [(Kind::LiveBatch, Kind::Ack, Kind::Route), (Kind::Hello, Kind::Welcome, Kind::Command)]
        {
            let fallback = &mut Fallback::default();
            assert_eq!(tunnelled(fallback, sent, 2, |tunnels| if tunnels { answer } else { other }), 275);
            assert!(tunnelled(fallback, sent, 2, |_| answer) <= 50);
        }
    }

    #[test]
    fn a_dead_relay_sends_nobody_to_the_tunnels_and_a_mute_gateway_ever_more_rarely() {
        assert_eq!(tunnelled(&mut Fallback::default(), Kind::Hello, 1, |_| Kind::Command), 0);
        let fallback = &mut Fallback::default();
        assert_eq!([(); 2].map(|()| tunnelled(fallback, Kind::Reading, 1, |_| Kind::Route)), [60, 40]);
    }

    #[test]
    fn a_lane_finds_the_way_that_works_and_prefers_udp() {
        let (mut fallback, mut now) = (Fallback::default(), DeviceTime(0));
        // Of a minute's 300 readings, how many are answered by UDP and how many through the tunnel.
        let mut minute = |works: [bool; 2]| {
            let mut answered = [0; 2];
            for _ in 0..300 {
                now = now.plus_ms(200);
                let way = usize::from(fallback.tunnels(now, server(0), &[Kind::Reading as u8]));
                if works[way] {
                    fallback.on_received(now, &[Kind::Ack as u8], way == 0);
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
