//! Packs frames into datagrams, by destination.

use std::cmp::Reverse;
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use nordlicht_core::Mono;
use nordlicht_wire::{Kind, MAX_DATAGRAM, Reading};

/// A bundle leaves when it has this many datagrams. Those of one length, sent back to back, cost the kernel little more
/// than one, at both ends. Votes lead the control loop, and they never wait.
const TRAIN: usize = 16;
/// A feeder of 1,400 devices fills a train in this time. A gateway pays for each train, and acks and windows come that much
/// later: see `journal/longer-bundles.md`.
pub const READING_LINGER: Duration = Duration::from_millis(72);
/// Bundles open at once. To open another, the one that is due first goes early.
const MAX_BUNDLES: usize = 16;
const NEVER: Mono = Mono(u64::MAX);

/// Datagrams, end to end. Only the last takes more frames.
#[derive(Default)]
struct Datagrams {
    bytes: Vec<u8>,
    places: Vec<Range<usize>>,
}

impl Datagrams {
    #[inline(always)]
    fn room(&self) -> usize {
        self.places.last().map_or(0, |last| MAX_DATAGRAM - last.len())
    }

    /// Adds frames to the last datagram, or to a new one if none fits there. Returns those that are left.
    #[inline(always)]
    fn fill<'a>(&mut self, frames: &'a [u8], len: usize) -> &'a [u8] {
        if self.room() < len {
            self.places.push(self.bytes.len()..self.bytes.len());
        }
        let room = self.room();
        let (fitting, rest) =
            frames.split_at(if frames.len() <= room { frames.len() } else { room / len * len });
        self.bytes.extend_from_slice(fitting);
        self.places.last_mut().expect("it has room").end = self.bytes.len();
        rest
    }

    /// The longest go first, since a train can end with a shorter datagram, but not with a longer one.
    fn send(&mut self, mut send: impl FnMut(&[u8])) {
        self.places.sort_by_key(|place| Reverse(place.len()));
        self.places.drain(..).for_each(|place| send(&self.bytes[place]));
        self.bytes.clear();
    }
}

struct Bundle {
    server: SocketAddr,
    /// [`NEVER`] while it is empty.
    due: Mono,
    /// Live batches, the frames that are as long as a reading, and the others. Mixed lengths would cut their trains. Live
    /// batches go first, so that no headroom report overtakes the readings that name the one before.
    parts: [Datagrams; 3],
}

impl Bundle {
    fn send(&mut self, send: &mut impl FnMut(SocketAddr, &[u8])) {
        for part in &mut self.parts {
            part.send(|datagram| send(self.server, datagram));
        }
        self.due = NEVER;
    }

    #[inline(always)]
    fn datagrams(&self) -> usize {
        self.parts.iter().map(|part| part.places.len()).sum()
    }
}

/// It takes all frames but those for [`crate::Hellos`].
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
        let part = if kind == Kind::LiveBatch as u8 { 0 } else { 1 + usize::from(len != Reading::LEN) };
        while !frames.is_empty() {
            if bundle.parts[part].room() < len && bundle.datagrams() == TRAIN {
                bundle.send(&mut send);
            }
            if bundle.due == NEVER {
                bundle.due = now + READING_LINGER;
            }
            frames = bundle.parts[part].fill(frames, len);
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
                self.bundles.push(Bundle { server, due: NEVER, parts: Default::default() });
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
    use nordlicht_wire::Batch;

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
        bundler.flush(Mono(71_999), &mut send);
        assert_eq!(bundler.next_due(), Some(Mono(72_000)));
        bundler.flush(Mono(72_000), &mut send);
        assert_eq!(sent[..TRAIN], [(1, 31 * Reading::LEN); TRAIN]);
        assert_eq!(sent[TRAIN..], [(2, 34), (1, 2 * Reading::LEN)]);
        assert_eq!(bundler.next_due(), None);
    }

    #[test]
    fn batches_leave_behind_the_readings_of_their_bundle_and_cut_no_train() {
        let (mut bundler, mut sent) = (Bundler::new(), Vec::new());
        let mut send = |_, bytes: &[u8]| sent.push(bytes.to_vec());
        let readings = |count| vec![Kind::Reading as u8; count * Reading::LEN];
        let batch = |count| vec![Kind::Batch as u8; Batch::len(count)];
        for (now, count) in [(0, 80), (10_000, 90), (20_000, 2), (30_000, 100)] {
            bundler.push(Mono(now), server(1), &batch(count), &mut send);
            bundler.push_all(Mono(now + 1), server(1), &readings(20), Reading::LEN, &mut send);
        }
        bundler.flush(Mono(0) + READING_LINGER, &mut send);
        assert_eq!(sent[..3], [31, 31, 18].map(readings));
        assert_eq!(sent[3..], [batch(100), [batch(90), batch(2)].concat(), batch(80)]);
    }

    #[test]
    fn batches_count_towards_a_full_bundle() {
        let (mut bundler, mut sent) = (Bundler::new(), Vec::new());
        let mut send = |_, bytes: &[u8]| sent.push(bytes.len());
        bundler.push(Mono(0), server(1), &[Kind::Reading as u8; Reading::LEN], &mut send);
        for _ in 0..TRAIN {
            bundler.push(Mono(5), server(1), &[Kind::Batch as u8; Batch::len(100)], &mut send);
        }
        assert_eq!((sent.len(), sent[0]), (TRAIN, Reading::LEN));
        assert_eq!(bundler.next_due(), Some(Mono(5) + READING_LINGER));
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
