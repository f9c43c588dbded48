//! The readings that a device still holds.

use nordlicht_wire::{Interval, Values};

const NEWEST: usize = 32;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Status {
    #[default]
    Unacked,
    /// It belongs to the device's next seat.
    Moved,
    /// Acked or refused. It leaves the backlog once everything older has.
    Settled,
}

/// One reading in a [`Backlog`].
#[derive(Clone, Copy, Debug, Default)]
pub struct Held {
    pub(crate) time_ms: u64,
    pub(crate) values: Values,
    /// When it was last sent, in the low bits of the device's milliseconds.
    pub(crate) sent_ms: u32,
    pub(crate) interval: Interval,
    pub(crate) status: Status,
}

/// A queue, oldest first. Ten minutes take 3,000 entries at 200 ms, and 24,000 at 25 ms.
pub trait Backlog {
    fn count(&self) -> usize;
    /// When full, the device forgets its oldest reading before it adds one.
    fn is_full(&self) -> bool;
    fn at(&self, index: usize) -> &Held;
    fn at_mut(&mut self, index: usize) -> &mut Held;
    fn push_newest(&mut self, held: Held);
    fn drop_oldest(&mut self);
}

#[cfg(feature = "alloc")]
impl Backlog for alloc::collections::VecDeque<Held> {
    #[inline]
    fn count(&self) -> usize {
        self.len()
    }

    #[inline]
    fn is_full(&self) -> bool {
        false
    }

    #[inline]
    fn at(&self, index: usize) -> &Held {
        &self[index]
    }

    #[inline]
    fn at_mut(&mut self, index: usize) -> &mut Held {
        &mut self[index]
    }

    #[inline]
    fn push_newest(&mut self, held: Held) {
        self.push_back(held);
    }

    #[inline]
    fn drop_oldest(&mut self) {
        self.pop_front();
    }
}

/// The index of the first reading taken at or after `time_ms`.
#[inline]
pub(crate) fn first_from(backlog: &impl Backlog, time_ms: u64) -> usize {
    let (mut low, mut high) = (0, backlog.count());
    if high == 0 || backlog.at(0).time_ms >= time_ms {
        return 0;
    }
    // However long the backlog is, most acks are for its newest readings.
    if high > NEWEST && backlog.at(high - NEWEST).time_ms < time_ms {
        low = high - NEWEST;
    }
    while low < high {
        let middle = (low + high) / 2;
        if backlog.at(middle).time_ms < time_ms { low = middle + 1 } else { high = middle }
    }
    low
}
