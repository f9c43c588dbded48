//! Packs frames into datagrams, by destination.

use std::net::SocketAddr;
use std::time::Duration;

use nordlicht_core::Mono;
use nordlicht_wire::{Kind, MAX_DATAGRAM};

/// Full datagrams wait for this many in all. Sent back to back, they cost the kernel little more than one, at
/// both ends. Votes lead the control loop, and they never wait.
const TRAIN: usize = 16;
/// A feeder of 1,700 devices fills ten datagrams with readings in this time.
pub const READING_LINGER: Duration = Duration::from_millis(36);
/// Enough for neighbours that greet together to fill a datagram. A hello's wait skews its device's clock by half as much.
const HELLO_LINGER: Duration = Duration::from_millis(4);
/// Bundles open at once. To open another, the one that is due first goes early.
const MAX_BUNDLES: usize = 16;
const NEVER: Mono = Mono(u64::MAX);

struct Bundle {
    server: SocketAddr,
    /// [`NEVER`] while it is empty.
    due: Mono,
    /// Its datagrams, end to end, and where each but the last ends.
    bytes: Vec<u8>,
    ends: Vec<usize>,
    /// Where the last one starts.
    open: usize,
}

impl Bundle {
    fn send(&mut self, send: &mut impl FnMut(SocketAddr, &[u8])) {
        let mut start = 0;
        for end in self.ends.drain(..).chain((self.open < self.bytes.len()).then_some(self.bytes.len())) {
            send(self.server, &self.bytes[std::mem::replace(&mut start, end)..end]);
        }
        self.bytes.clear();
        (self.open, self.due) = (0, NEVER);
    }

    /// Starts the next datagram if this one has no room for `len` more, and sends them if it was the last.
    /// Returns the room that there is then.
    #[inline(always)]
    fn make_room(&mut self, len: usize, send: &mut impl FnMut(SocketAddr, &[u8])) -> usize {
        if self.bytes.len() - self.open + len > MAX_DATAGRAM {
            self.open = self.bytes.len();
            self.ends.push(self.open);
            if self.ends.len() == TRAIN {
                self.send(send);
            }
        }
        MAX_DATAGRAM - (self.bytes.len() - self.open)
    }
}

/// Relays and gateways have different addresses, so hellos never share a bundle with readings.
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

    /// Adds one frame. `send` gets the datagrams that are ready at once: a full train, or a vote.
    #[inline]
    pub fn push(&mut self, now: Mono, server: SocketAddr, frame: &[u8], send: impl FnMut(SocketAddr, &[u8])) {
        self.push_all(now, server, frame, frame.len(), send);
    }

    /// [`Self::push`] for frames of one kind that lie end to end, each `len` bytes long.
    #[inline]
    pub fn push_all(
        &mut self,
        now: Mono,
        server: SocketAddr,
        mut frames: &[u8],
        len: usize,
        mut send: impl FnMut(SocketAddr, &[u8]),
    ) {
        let (Some(first), 1..=MAX_DATAGRAM) = (frames.first(), len) else { return };
        // In a large region a concentrator seldom sees a vote, so waiting would bundle nothing.
        if first & 0xF0 == Kind::Vote as u8 {
            return frames.chunks(len).for_each(|vote| send(server, vote));
        }
        if self.bundles.get(self.last).is_none_or(|bundle| bundle.server != server) {
            self.last = self.find(server, &mut send);
        }
        let (bundle, kind) = (&mut self.bundles[self.last], first & 0xF0);
        while !frames.is_empty() {
            let room = bundle.make_room(len, &mut send);
            if bundle.due == NEVER {
                let is_hello = kind == Kind::Hello as u8;
                bundle.due = now + if is_hello { HELLO_LINGER } else { READING_LINGER };
            }
            let (fitting, rest) =
                frames.split_at(if frames.len() <= room { frames.len() } else { room / len * len });
            bundle.bytes.extend_from_slice(fitting);
            frames = rest;
        }
        let is_full = |bundle: &Bundle| bundle.bytes.len() + len > MAX_DATAGRAM;
        if kind == Kind::Hello as u8 && is_full(bundle) {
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
        if let Some(index) = position(&|bundle| bundle.server == server && bundle.due != NEVER) {
            return index;
        }
        let index = match position(&|bundle| bundle.due == NEVER) {
            Some(empty) => empty,
            None if self.bundles.len() < MAX_BUNDLES => {
                self.bundles.push(Bundle {
                    server,
                    due: NEVER,
                    bytes: Vec::new(),
                    ends: Vec::new(),
                    open: 0,
                });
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
    fn readings_wait_for_company_and_votes_do_not() {
        let (mut bundler, mut sent) = (Bundler::new(), Vec::new());
        let mut send = |to: SocketAddr, bytes: &[u8]| sent.push((to.port(), bytes.len()));
        let readings = [Kind::Reading as u8; (31 * TRAIN + 1) * Reading::LEN];
        bundler.push(Mono(0), server(1), &readings[..Reading::LEN], &mut send);
        bundler.push_all(Mono(0), server(1), &readings, Reading::LEN, &mut send);
        bundler.push(Mono(0), server(2), &[Kind::Vote as u8; 34], &mut send);
        bundler.flush(Mono(35_999), &mut send);
        assert_eq!(bundler.next_due(), Some(Mono(36_000)));
        bundler.flush(Mono(36_000), &mut send);
        assert_eq!(sent[..TRAIN], [(1, 31 * Reading::LEN); TRAIN]);
        assert_eq!(sent[TRAIN..], [(2, 34), (1, 2 * Reading::LEN)]);
        assert_eq!(bundler.next_due(), None);
    }

    #[test]
    fn many_destinations_lose_nothing_and_take_bounded_memory() {
        let (mut bundler, mut sent) = (Bundler::new(), Vec::new());
        for port in 0..100 {
            bundler.push(Mono(port.into()), server(port), &[0x10; 38], |to, _| sent.push(to.port()));
        }
        assert_eq!(bundler.bundles.len(), MAX_BUNDLES);
        bundler.flush(Mono(100) + READING_LINGER, |to, _| sent.push(to.port()));
        sent.sort_unstable();
        assert_eq!(sent, (0..100).collect::<Vec<_>>());
    }
}
