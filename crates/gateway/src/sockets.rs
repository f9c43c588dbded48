//! How a gateway reads its sockets, among which the kernel divides the sources.
//!
//! While it keeps up, it reads them in turn. If more arrives than it can take, all would then stay full, and every reading
//! would be late by the time it was read. So a [flooded](crate::workload::Workload::is_flooded) gateway reads a socket only
//! when those before it are empty. The first ones stay fresh, and the kernel drops what comes for the last. The one between
//! is full all the same, so the gateway drops what has waited there.
//!
//! What concentrators have marked as repeats comes to a spare socket, which is read only in place of a rest.

use std::io;
use std::time::Duration;

use nordlicht_core::Mono;
use nordlicht_runtime::{DeviceSocket, RecvBatch, Taken};

use crate::turns::Received;

/// The last socket that is reached gets only some of its readings through, so each should have a small share. The spare
/// socket comes after these.
const SOCKETS: usize = 32;
/// A batch of this size is still in the core's cache when its frames are opened.
const BATCH_BYTES: usize = 128 << 10;
/// Threads that share a batch wait for each other once in each, so they get larger ones.
const SHARED_BATCH_BYTES: usize = 1 << 20;
/// Without concentrators, each takes one small datagram.
const SLOTS: usize = 128;
/// A socket is loud if it has over one in so many of all arrivals. Loud sockets come first in one of so many reads.
const LOUD_FROM_ONE_IN: u64 = 4;
const READS_FOR_A_LOUD_ONE: usize = 8;
/// After this long the first socket becomes the last, so that none is starved for good. A shorter turn costs goodput, since
/// devices that have just fallen silent are dear to sum.
const TURN: Duration = Duration::from_secs(2);
/// A reading that has waited so long in a socket is about to be shed as old.
const LOST_AFTER: Duration = Duration::from_millis(900);
/// One that has waited for less than this can still be acked on time.
const STALE_AFTER: Duration = Duration::from_millis(200);
/// The sockets' arrivals are compared over this time.
const COMPARED_OVER: Duration = Duration::from_millis(100);

pub fn divide(socket: DeviceSocket) -> io::Result<DeviceSocket> {
    socket.divided(SOCKETS)?.with_spare_part()?.stamped()
}

/// Reads a socket that [`divide`] has given.
pub struct Reader<'a> {
    socket: &'a DeviceSocket,
    /// The bytes that one socket holds.
    room: usize,
    order: ReadingSequence,
    /// By socket: all that has been read, and the bytes since the last read that emptied all sockets.
    taken: [Taken; SOCKETS],
    queued_bytes: [usize; SOCKETS],
    batch: RecvBatch,
    /// The datagrams that had waited for too long.
    pub dropped: u64,
}

impl<'a> Reader<'a> {
    pub fn new(socket: &'a DeviceSocket) -> io::Result<Self> {
        let (order, taken, queued_bytes) = Default::default();
        Ok(Self {
            socket,
            room: socket.receive_buffer()?,
            order,
            taken,
            queued_bytes,
            batch: RecvBatch::new(SLOTS),
            dropped: 0,
        })
    }

    /// One batch of what is not marked, for one thread or to be shared among several.
    pub fn read(&mut self, now: Mono, is_shared: bool, is_flooded: bool) -> (&RecvBatch, Received) {
        let Self { socket, taken, queued_bytes, batch, .. } = self;
        let order = self
            .order
            .next(now, is_flooded, |part| [taken[part].arrivals as u64, socket.kernel_drops_of(part)]);
        let fullest =
            |bytes: &[usize; SOCKETS]| bytes.iter().copied().fold(0, usize::max) as f64 / self.room as f64;
        let (before, most_bytes) =
            (fullest(queued_bytes), if is_shared { SHARED_BATCH_BYTES } else { BATCH_BYTES });
        socket.recv_in_order(&order, (batch, most_bytes), |part, more| {
            self.order.on_read(part);
            taken[part] += more;
            queued_bytes[part] += more.bytes;
        });
        let dropped = if is_flooded { batch.drop_older_than(STALE_AFTER) } else { 0 };
        self.dropped += dropped as u64;
        let is_too_late = batch.iter_with_age().next().is_some_and(|(_, age, _)| age > LOST_AFTER);
        let loses = self.order.has_overflowed || dropped > 0 || is_too_late;
        let received = Received { fill: fullest(queued_bytes) - before, is_full: batch.is_full(), loses };
        if !received.is_full {
            queued_bytes.fill(0);
        }
        (batch, received)
    }

    /// One batch of repeats.
    pub fn read_spare(&mut self) -> &RecvBatch {
        self.socket.recv_in_order(&[SOCKETS], (&mut self.batch, BATCH_BYTES), |_, _| {});
        &self.batch
    }
}

#[derive(Default)]
struct ReadingSequence {
    reads: usize,
    /// The socket after the one that was read last.
    next_in_turn: usize,
    /// By socket: whether it has lately been loud.
    is_loud: [bool; SOCKETS],
    /// By socket: the arrivals that had been read or dropped at the last comparison.
    arrivals: [u64; SOCKETS],
    /// Those of all that had been dropped, and whether that was more than at the comparison before.
    dropped: u64,
    has_overflowed: bool,
    compares_at: Mono,
}

impl ReadingSequence {
    /// The order of the next read. `arrivals` tells how many of a socket's have been read so far, and dropped.
    ///
    /// A flood from one source would never leave its socket empty. So loud sockets mostly come last.
    fn next(
        &mut self,
        now: Mono,
        is_flooded: bool,
        arrivals: impl FnMut(usize) -> [u64; 2],
    ) -> [usize; SOCKETS] {
        if now >= self.compares_at {
            self.compares_at = now + COMPARED_OVER;
            let counts: [_; SOCKETS] = std::array::from_fn(arrivals);
            let dropped = counts.iter().map(|[_, dropped]| dropped).sum();
            self.has_overflowed = std::mem::replace(&mut self.dropped, dropped) < dropped;
            let before = std::mem::replace(&mut self.arrivals, counts.map(|[read, dropped]| read + dropped));
            let new: [u64; SOCKETS] = std::array::from_fn(|it| self.arrivals[it].saturating_sub(before[it]));
            let all: u64 = new.iter().sum();
            self.is_loud = new.map(|count| count * LOUD_FROM_ONE_IN > all);
        }
        self.reads += 1;
        if !is_flooded {
            return std::array::from_fn(|place| (self.next_in_turn + place) % SOCKETS);
        }
        let first = (now.0 / TURN.as_micros() as u64) as usize;
        let mut order = std::array::from_fn(|place| (first + place) % SOCKETS);
        order.sort_by_key(|&socket| self.is_loud[socket] != self.reads.is_multiple_of(READS_FOR_A_LOUD_ONE));
        order
    }

    fn on_read(&mut self, socket: usize) {
        self.next_in_turn = socket + 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What the gateway can read in a millisecond, and what one socket holds.
    const CAPACITY: u64 = 1000;
    const BUFFER: u64 = 200 * CAPACITY;

    /// By socket: the arrivals that were read in the turns of all sockets, of those that had waited for under 300 ms.
    fn fresh(per_ms: [u64; SOCKETS]) -> [u64; SOCKETS] {
        let (mut order, mut fresh) = (ReadingSequence::default(), [0; SOCKETS]);
        let mut queues = [const { std::collections::VecDeque::<(u64, u64)>::new() }; SOCKETS];
        let mut held = [0; SOCKETS];
        for ms in 0..SOCKETS as u64 * TURN.as_millis() as u64 {
            for socket in 0..SOCKETS {
                let taken = per_ms[socket].min(BUFFER - held[socket]);
                queues[socket].extend((taken > 0).then_some((ms, taken)));
                held[socket] += taken;
            }
            let mut left = CAPACITY;
            for socket in order.next(Mono(ms * 1000), true, |socket| [per_ms[socket] * ms, 0]) {
                while let Some((at_ms, count)) = queues[socket].front_mut().filter(|_| left > 0) {
                    let read = left.min(*count);
                    (*count, held[socket], left) = (*count - read, held[socket] - read, left - read);
                    fresh[socket] += if ms - *at_ms < 300 { read } else { 0 };
                    queues[socket].pop_front_if(|(_, count)| *count == 0);
                }
            }
        }
        fresh.map(|count| count / (SOCKETS as u64 * TURN.as_millis() as u64))
    }

    #[test]
    fn at_seven_times_the_capacity_most_of_it_goes_to_fresh_readings_and_every_socket_has_its_share() {
        let fresh = fresh([7 * CAPACITY / SOCKETS as u64; SOCKETS]);
        assert!(fresh.iter().all(|it| *it > CAPACITY * 3 / 4 / SOCKETS as u64), "{fresh:?}");
    }

    #[test]
    fn a_gateway_that_keeps_up_goes_on_after_the_socket_that_it_read_last() {
        let mut order = ReadingSequence::default();
        order.on_read(SOCKETS - 2);
        assert_eq!(order.next(Mono(0), false, |_| [0; 2])[..3], [SOCKETS - 1, 0, 1]);
        assert_eq!(order.next(Mono(0), true, |_| [0; 2])[..3], [0, 1, 2]);
    }

    #[test]
    fn a_flood_into_one_socket_delays_no_other() {
        const USUAL: u64 = CAPACITY * 8 / 10 / SOCKETS as u64;
        let mut per_ms = [USUAL; SOCKETS];
        per_ms[3] = 50 * CAPACITY;
        let mut fresh = fresh(per_ms);
        fresh[3] = CAPACITY;
        assert!(fresh.iter().all(|it| *it >= USUAL - 1), "{fresh:?}");
    }
}
