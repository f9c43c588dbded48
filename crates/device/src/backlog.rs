//! The readings that a device still holds.

use nordlicht_wire::{Interval, State, Values, WINDOW_MS, Window};

use crate::DeviceTime;

const STATUS_SHIFT: u32 = 61;
/// It divides a window, and 16 bits of it outlast the 10 minutes for which a reading is held.
const SENT_STEP_MS: u32 = 20;

#[derive(Clone, Copy)]
pub(crate) enum Status {
    Unacked,
    /// It belongs to another seat. Each retry makes the gateway tell the relays which.
    Moved,
    /// These two are settled. Such a reading leaves the backlog once everything older has.
    Saved,
    Refused,
}

/// One reading in a [`Backlog`], in 16 bytes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Held {
    /// Its sample time in the high 48 bits, and when it was last sent, in [`SENT_STEP_MS`], in the low 16.
    times: u64,
    /// From the lowest bits up: power (32), frequency (16), state (8), interval (2), edition (2), carried (1) and status.
    rest: u64,
}

impl Held {
    #[inline]
    pub(crate) fn new(
        time_ms: u64,
        interval: Interval,
        values: Values,
        edition: u8,
        sent: DeviceTime,
    ) -> Self {
        let rest = u64::from(values.power_w.cast_unsigned())
            | u64::from(values.frequency_mhz) << 32
            | u64::from(values.state.0) << 48
            | (interval as u64) << 56
            | u64::from(edition) << 58
            | u64::from(values.is_carried) << 60;
        Self { times: time_ms << 16 | u64::from(sent_steps(sent)), rest }
    }

    #[inline]
    pub(crate) fn time_ms(&self) -> u64 {
        self.times >> 16
    }

    #[inline]
    pub(crate) fn window(&self) -> Window {
        Window(self.eighths() / 8)
    }

    #[inline]
    pub(crate) fn slot(&self) -> u8 {
        (self.eighths() % 8) as u8 >> (3 - self.interval() as u8)
    }

    /// Its sample time in eighths of a window. One division thereby gives both window and slot.
    #[inline]
    fn eighths(&self) -> u64 {
        self.time_ms() / (WINDOW_MS / 8)
    }

    #[inline]
    pub(crate) fn print(&self) -> u32 {
        self.values().print(self.time_ms(), self.interval())
    }

    /// The low byte of [`Self::print`], which takes no hash under 200 ms.
    #[inline(always)]
    pub(crate) fn low_print(&self) -> u8 {
        match self.interval() {
            Interval::Ms200 => self.print() as u8,
            _ => self.values().print(0, Interval::Ms50) as u8,
        }
    }

    pub(crate) fn set_time_ms(&mut self, time_ms: u64) {
        self.times = time_ms << 16 | self.times & 0xFFFF;
    }

    #[inline]
    pub(crate) fn values(&self) -> Values {
        let rest = self.rest;
        Values {
            power_w: rest as i32,
            frequency_mhz: (rest >> 32) as u16,
            state: State((rest >> 48) as u8),
            is_carried: rest >> 60 & 1 != 0,
        }
    }

    #[inline]
    pub(crate) fn interval(&self) -> Interval {
        Interval::from_bits((self.rest >> 56) as u8)
    }

    #[inline]
    pub(crate) fn edition(&self) -> u8 {
        (self.rest >> 58) as u8 & 3
    }

    #[inline]
    pub(crate) fn is(&self, status: Status) -> bool {
        self.rest >> STATUS_SHIFT == status as u64
    }

    /// The same as [`Self::window`], [`Self::slot`] and [`Self::print`]. For the usual kind, the compiler can leave out much.
    #[inline(always)]
    pub(crate) fn place_and_print(&self) -> (Window, u8, u32) {
        if (self.interval(), self.values().is_carried) == (Interval::Ms200, false) {
            let values = Values { is_carried: false, ..self.values() };
            return (self.window(), 0, values.print(self.time_ms(), Interval::Ms200));
        }
        (self.window(), self.slot(), self.print())
    }

    /// Its bit in the [`nordlicht_wire::Ack::slots`] of an ack whose first window starts then, and its print. The bit is 32 or more
    /// if no such ack can name it.
    #[inline(always)]
    pub(crate) fn bit_and_print(&self, start_ms: u64, is_dense: bool) -> (u64, u32) {
        // Beyond 32 windows, it is enough that they stay beyond.
        let eighths =
            (self.time_ms().wrapping_sub(start_ms).min(u16::MAX.into()) as u32) / (WINDOW_MS as u32 / 8);
        let (_, slot, print) = self.place_and_print();
        let (windows, slot) = (u64::from(eighths / 8), u64::from(slot));
        (if is_dense { windows + 32 * slot } else { 8 * windows + slot }, print)
    }

    #[inline]
    pub(crate) fn is_settled(&self) -> bool {
        self.rest >> STATUS_SHIFT >= Status::Saved as u64
    }

    #[inline]
    pub(crate) fn mark(&mut self, status: Status) {
        self.rest = self.rest & !(u64::MAX << STATUS_SHIFT) | (status as u64) << STATUS_SHIFT;
    }

    #[inline]
    pub(crate) fn ms_since_sent(&self, now: DeviceTime) -> u32 {
        u32::from(sent_steps(now).wrapping_sub(self.times as u16)) * SENT_STEP_MS
    }

    #[inline]
    pub(crate) fn set_sent(&mut self, now: DeviceTime) {
        self.times = self.times & !0xFFFF | u64::from(sent_steps(now));
    }
}

#[inline]
fn sent_steps(at: DeviceTime) -> u16 {
    (at.0 / (1000 * u64::from(SENT_STEP_MS))) as u16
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

    /// Some of the readings from `index` on, at least one. A host of many devices gains from giving all that lie side by side.
    #[inline]
    fn run_from(&self, index: usize) -> &[Held] {
        core::slice::from_ref(self.at(index))
    }

    /// [`Self::drop_oldest`], so many times.
    #[inline]
    fn drop_several(&mut self, count: usize) {
        (0..count).for_each(|_| self.drop_oldest());
    }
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
