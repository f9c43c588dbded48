//! Packs frames into datagrams, by destination.

use std::net::SocketAddr;
use std::time::Duration;

use nordlicht_core::Mono;
use nordlicht_wire::{Kind, MAX_DATAGRAM};

/// A feeder of 1,700 devices fills a datagram with readings in about this time.
const READING_LINGER: Duration = Duration::from_millis(4);
/// Short, because a hello's wait skews its device's clock by half as much.
const HELLO_LINGER: Duration = Duration::from_millis(2);
/// Bundles open at once. To open another, the one that is due first goes early.
const MAX_BUNDLES: usize = 16;
const NEVER: Mono = Mono(u64::MAX);

struct Bundle {
    server: SocketAddr,
    /// [`NEVER`] while it is empty.
    due: Mono,
    len: usize,
    bytes: [u8; MAX_DATAGRAM],
}

impl Bundle {
    #[inline]
    fn send(&mut self, send: &mut impl FnMut(SocketAddr, &[u8])) {
        if self.len > 0 {
            send(self.server, &self.bytes[..self.len]);
        }
        (self.len, self.due) = (0, NEVER);
    }
}

/// Relays and gateways have different addresses, so sentinels and hellos never share a bundle with readings.
#[derive(Default)]
pub struct Bundler {
    bundles: Vec<Bundle>,
    /// The bundle that took the last frame. It nearly always takes the next.
    last: usize,
}

impl Bundler {
    pub fn new() -> Self {
        Self::default()
    }

    /// Adds one frame. `send` gets any datagram that is ready at once: a full one, or one with a sentinel.
    #[inline(always)]
    pub fn push(
        &mut self,
        now: Mono,
        server: SocketAddr,
        frame: &[u8],
        mut send: impl FnMut(SocketAddr, &[u8]),
    ) {
        let (Some(first), ..=MAX_DATAGRAM) = (frame.first(), frame.len()) else { return };
        if self.bundles.get(self.last).is_none_or(|bundle| bundle.server != server) {
            self.last = self.find(server, &mut send);
        }
        let bundle = &mut self.bundles[self.last];
        if bundle.len + frame.len() > MAX_DATAGRAM {
            bundle.send(&mut send);
        }
        let kind = first & 0xF0;
        if bundle.len == 0 {
            bundle.due = now + if kind == Kind::Hello as u8 { HELLO_LINGER } else { READING_LINGER };
        }
        bundle.bytes[bundle.len..bundle.len + frame.len()].copy_from_slice(frame);
        bundle.len += frame.len();
        // In a large region a concentrator sees a sentinel every 20 ms, so waiting would bundle nothing.
        if kind == Kind::Sentinel as u8 || bundle.len + frame.len() > MAX_DATAGRAM {
            bundle.send(&mut send);
        }
    }

    /// Sends the bundles that have waited long enough.
    #[inline]
    pub fn flush(&mut self, now: Mono, mut send: impl FnMut(SocketAddr, &[u8])) {
        self.bundles.iter_mut().filter(|bundle| bundle.due <= now).for_each(|bundle| bundle.send(&mut send));
    }

    /// When [`Self::flush`] next has work.
    #[inline]
    pub fn next_due(&self) -> Option<Mono> {
        self.bundles.iter().map(|bundle| bundle.due).min().filter(|&due| due != NEVER)
    }

    fn find(&mut self, server: SocketAddr, send: &mut impl FnMut(SocketAddr, &[u8])) -> usize {
        let position = |wanted: &dyn Fn(&Bundle) -> bool| self.bundles.iter().position(wanted);
        if let Some(index) = position(&|bundle| bundle.server == server) {
            return index;
        }
        let index = match position(&|bundle| bundle.len == 0) {
            Some(empty) => empty,
            None if self.bundles.len() < MAX_BUNDLES => {
                self.bundles.push(Bundle { server, due: NEVER, len: 0, bytes: [0; MAX_DATAGRAM] });
                self.bundles.len() - 1
            }
            None => (0..MAX_BUNDLES).min_by_key(|&index| self.bundles[index].due).unwrap_or(0),
        };
        self.bundles[index].send(send);
        self.bundles[index].server = server;
        index
    }
}

#[cfg(test)]
mod tests {
    use nordlicht_wire::Reading;

    use super::*;

    fn server(port: u16) -> SocketAddr {
        ([127, 0, 0, 1], port).into()
    }

    #[test]
    fn readings_wait_for_company_and_sentinels_do_not() {
        let (mut bundler, mut sent) = (Bundler::new(), Vec::new());
        let mut send = |to: SocketAddr, bytes: &[u8]| sent.push((to.port(), bytes.len()));
        for _ in 0..33 {
            bundler.push(Mono(0), server(1), &[Kind::Reading as u8; Reading::LEN], &mut send);
        }
        bundler.push(Mono(0), server(2), &[Kind::Sentinel as u8; 34], &mut send);
        bundler.flush(Mono(3999), &mut send);
        assert_eq!(bundler.next_due(), Some(Mono(4000)));
        bundler.flush(Mono(4000), &mut send);
        assert_eq!(sent, [(1, 31 * Reading::LEN), (2, 34), (1, 2 * Reading::LEN)]);
        assert_eq!(bundler.next_due(), None);
    }

    #[test]
    fn many_destinations_lose_nothing_and_take_bounded_memory() {
        let (mut bundler, mut sent) = (Bundler::new(), Vec::new());
        for port in 0..100 {
            bundler.push(Mono(port.into()), server(port), &[0x10; 38], |to, _| sent.push(to.port()));
        }
        assert_eq!(bundler.bundles.len(), MAX_BUNDLES);
        bundler.flush(Mono(10_000), |to, _| sent.push(to.port()));
        sent.sort_unstable();
        assert_eq!(sent, (0..100).collect::<Vec<_>>());
    }
}
