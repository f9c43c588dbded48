//! What devices measure, and the frames that carry one reading.

use crate::bytes::{Reader, Writer, i24};
use crate::frame::{open_body, seal_draft, sized};
use crate::{HEADER, Interval, Key, Kind, Rejected, Seat, TAG, WINDOW_MS, Window, phase_ms};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[cfg_attr(feature = "serde", derive(serde::Serialize, serde::Deserialize))]
#[repr(u8)]
pub enum Class {
    #[default]
    Battery = 0,
    HeatPump = 1,
    Charger = 2,
    Solar = 3,
}

impl Class {
    pub const ALL: [Self; 4] = [Self::Battery, Self::HeatPump, Self::Charger, Self::Solar];

    /// This class's bit in a command's `classes`.
    pub const fn bit(self) -> u8 {
        1 << self as u8
    }

    pub const fn name(self) -> &'static str {
        ["battery", "heat_pump", "charger", "solar"][self as usize]
    }
}

/// What decides a device's power.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(u8)]
pub enum Mode {
    /// Its own schedule, or its safe default.
    #[default]
    Scheduled = 0,
    Following = 1,
    Fault = 2,
    /// It holds a command, but its own meter contradicts the part that answers the frequency.
    Overruling = 3,
}

/// Bits 0 and 1: the class. Bits 3 to 6: charge, in fifteenths. Bits 2 and 7: the [`Mode`]'s low and high bit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[cfg_attr(feature = "serde", derive(serde::Serialize, serde::Deserialize))]
pub struct State(pub u8);

impl State {
    #[inline]
    pub const fn new(class: Class, following: bool, charge: u8) -> Self {
        Self(class as u8 | (following as u8) << 2 | (charge & 15) << 3)
    }

    #[inline(always)]
    pub const fn class(self) -> Class {
        match self.0 & 3 {
            0 => Class::Battery,
            1 => Class::HeatPump,
            2 => Class::Charger,
            _ => Class::Solar,
        }
    }

    #[inline(always)]
    pub const fn with_mode(self, mode: Mode) -> Self {
        Self(self.0 & 0x7B | (mode as u8 & 1) << 2 | (mode as u8 & 2) << 6)
    }

    #[inline(always)]
    pub const fn mode(self) -> Mode {
        match self.0 >> 2 & 1 | self.0 >> 6 & 2 {
            0 => Mode::Scheduled,
            1 => Mode::Following,
            2 => Mode::Fault,
            _ => Mode::Overruling,
        }
    }

    #[inline(always)]
    pub const fn following(self) -> bool {
        matches!(self.mode(), Mode::Following)
    }

    /// Following or overruling.
    #[inline(always)]
    pub const fn holds_command(self) -> bool {
        self.0 & 4 != 0
    }

    pub const fn charge(self) -> u8 {
        (self.0 >> 3) & 15
    }
}

/// What a device measured.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Values {
    /// Positive when drawn from the grid.
    pub power_w: i32,
    /// Or [`Self::NO_FREQUENCY`].
    pub frequency_mhz: u16,
    pub state: State,
    /// Its meter has nothing new for this slot, and these are its last values, which still stand. They count in the
    /// window like any others, and tell control nothing.
    pub is_carried: bool,
}

impl Values {
    pub const FREQUENCY_MHZ: core::ops::RangeInclusive<u16> = 40_000..=60_000;
    /// The appliance measures none, as most chargers. Release 0.5.1 refuses such values.
    pub const NO_FREQUENCY: u16 = u16::MAX;
    pub const MAX_POWER_W: i32 = 1_000_000;
    /// The bits that travel flipped in carried values. Each makes its value invalid, so release 0.5.0 refuses them.
    const CARRIED: u64 = 1 << 15 | 1 << 46;

    /// A new measurement.
    #[inline(always)]
    pub const fn new(power_w: i32, frequency_mhz: u16, state: State) -> Self {
        Self { power_w, frequency_mhz, state, is_carried: false }
    }

    pub const fn carried(self) -> Self {
        Self { is_carried: true, ..self }
    }

    #[inline(always)]
    pub const fn frequency(&self) -> Option<u16> {
        if self.frequency_mhz == Self::NO_FREQUENCY { None } else { Some(self.frequency_mhz) }
    }

    /// Gateways refuse values that no home device can measure.
    #[inline]
    pub fn is_valid(&self) -> bool {
        (Self::FREQUENCY_MHZ.contains(&self.frequency_mhz) || self.frequency_mhz == Self::NO_FREQUENCY)
            && self.power_w.unsigned_abs() <= Self::MAX_POWER_W as u32
    }

    /// The six bytes that travel. Power beyond their 24 bits saturates, and so stays invalid.
    #[inline(always)]
    pub(crate) fn bits(&self) -> u64 {
        let plain = u64::from(self.frequency_mhz)
            | u64::from(self.state.0) << 16
            | u64::from(i24(self.power_w)) << 24;
        if self.is_carried { plain ^ Self::CARRIED } else { plain }
    }

    #[inline(always)]
    pub(crate) fn read(reader: &mut Reader<'_>) -> Self {
        let bits = reader.uint::<6>();
        Self::valid(bits).unwrap_or(Self::measured(bits))
    }

    #[inline(always)]
    fn measured(bits: u64) -> Self {
        Self::new((bits >> 16) as i32 >> 8, bits as u16, State((bits >> 16) as u8))
    }

    /// Every valid frequency has its highest bit set, unless it is carried.
    #[inline(always)]
    fn valid(bits: u64) -> Option<Self> {
        let is_carried = bits & 1 << 15 == 0;
        let plain = if is_carried { bits ^ Self::CARRIED } else { bits };
        let values = Self { is_carried, ..Self::measured(plain) };
        values.is_valid().then_some(values)
    }

    /// What a reading with these values adds to an ack's fingerprint.
    ///
    /// Under 200 ms a summary's bits don't say which slots are saved. So the low byte counts, and since a stretch has at
    /// most 200 readings, no chance can hide a missing one.
    #[inline]
    pub fn print(&self, time_ms: u64, interval: Interval) -> u32 {
        const ODD: u64 = 0x9E37_79B9_7F4A_7C15;
        let mixed = ((time_ms << 2 | interval as u64).wrapping_mul(ODD) ^ self.bits()).wrapping_mul(ODD);
        let hash = ((mixed ^ mixed >> 32).wrapping_mul(ODD) >> 32) as u32;
        if interval == Interval::Ms200 { hash } else { hash & !0xFF | 1 }
    }
}

/// The clear header of a reading.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReadingHead {
    pub seat: Seat,
    /// The sample time: milliseconds of cluster time since 1970.
    pub time_ms: u64,
    pub interval: Interval,
    /// The device's boot count. It keeps nonces apart even if its clock is wrong.
    pub boot: u32,
    /// The [`crate::HeadroomReport::edition`] whose figures hold for this reading, or 0 if no report's do.
    pub report: u8,
}

impl ReadingHead {
    #[inline]
    pub const fn window(&self) -> Window {
        Window::of_ms(self.time_ms)
    }

    #[inline]
    pub const fn offset_ms(&self) -> u8 {
        (self.time_ms % WINDOW_MS) as u8
    }

    #[inline]
    pub const fn slot(&self) -> u8 {
        self.interval.slot(self.offset_ms())
    }

    /// True for one reading in each window, however fast the device reports: its vote on the frequency.
    #[inline]
    pub const fn votes(&self) -> bool {
        self.slot() == self.interval.slot(phase_ms(self.seat))
    }

    #[inline(always)]
    pub(crate) fn write<'w, 'b>(&self, writer: &'w mut Writer<'b>) -> &'w mut Writer<'b> {
        writer.seat(self.seat).uint::<6>(self.time_ms).uint::<4>(self.boot)
    }

    #[inline(always)]
    pub(crate) fn read(frame: &[u8]) -> Self {
        let mut reader = Reader(frame);
        let flags = reader.u8();
        let (interval, report) = (Interval::from_bits(flags), flags >> 2 & 3);
        Self { interval, report, seat: reader.seat(), time_ms: reader.uint::<6>(), boot: reader.u32() }
    }
}

/// Device to gateway. A retry is the same bytes again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reading {
    pub head: ReadingHead,
    pub values: Values,
}

impl Reading {
    pub const LEN: usize = HEADER + Self::BODY + TAG;
    pub const BODY: usize = 6;

    /// What it adds to an ack's fingerprint.
    #[inline]
    pub fn print(&self) -> u32 {
        self.values.print(self.head.time_ms, self.head.interval)
    }

    #[inline]
    pub fn seal(&self, key: &Key) -> [u8; Self::LEN] {
        let mut frame = self.draft();
        Self::seal_draft(&mut frame, key);
        frame
    }

    #[inline]
    pub fn seal_draft(frame: &mut [u8; Self::LEN], key: &Key) {
        seal_draft(frame, key);
    }

    /// The frame in the clear and without its tag, as with [`crate::Ack::draft`].
    #[inline(always)]
    pub fn draft(&self) -> [u8; Self::LEN] {
        let mut frame = [0; Self::LEN];
        self.draft_into(&mut frame);
        frame
    }

    /// Spares the copy of a fresh draft, which would stall like the cipher.
    #[inline(always)]
    pub fn draft_into(&self, frame: &mut [u8; Self::LEN]) {
        let first = Kind::Reading as u8 | self.head.interval as u8 | (self.head.report & 3) << 2;
        self.head.write(Writer(frame).uint::<1>(first)).uint::<6>(self.values.bits());
    }

    /// The readings and headroom reports at the start of a bundle that name the same feeder. They are equally long.
    #[inline]
    pub fn run(bundle: &[u8]) -> &[[u8; Self::LEN]] {
        let frames = bundle.as_chunks::<{ Self::LEN }>().0;
        // The kind and the feeder, as one number.
        let start = |frame: &[u8; Self::LEN]| Reader(frame).u32() & 0xFF_FFF0;
        let feeder = frames.first().map_or(0, start) & !0xFF;
        let [reading, report] = [Kind::Reading, Kind::Headroom].map(|kind| feeder | kind as u32);
        &frames[..frames.iter().take_while(|it| start(it) == reading || start(it) == report).count()]
    }

    #[inline(always)]
    pub fn is_one(frame: &[u8; Self::LEN]) -> bool {
        frame[0] & 0xF0 == Kind::Reading as u8
    }

    #[inline(always)]
    pub fn is_one_at(frame: &[u8; Self::LEN], interval: Interval) -> bool {
        frame[0] & 0xF3 == Kind::Reading as u8 | interval as u8
    }

    /// The header, not yet authenticated.
    #[inline]
    pub fn head_of(frame: &[u8; Self::LEN]) -> ReadingHead {
        ReadingHead::read(frame)
    }

    pub fn open(frame: &[u8], key: &Key) -> Result<Self, Rejected> {
        let frame = sized::<{ Self::LEN }>(Kind::Reading, frame)?;
        let mut body = [0; Self::BODY];
        open_body(key, frame, &mut body)?;
        Ok(Self { head: ReadingHead::read(frame), values: Self::values_in(&body) })
    }

    /// The values in an opened body.
    #[inline(always)]
    pub fn values_in(body: &[u8; Self::BODY]) -> Values {
        Values::read(&mut Reader(body))
    }

    /// The same if they are valid.
    #[inline(always)]
    pub fn valid_values_in(body: &[u8; Self::BODY]) -> Option<Values> {
        Values::valid(Reader(body).uint::<{ Self::BODY }>())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn travelled(values: Values) -> Values {
        Values::read(&mut Reader(&values.bits().to_le_bytes()))
    }

    #[test]
    fn carried_values_keep_their_mark_and_no_single_wild_value_passes_for_it() {
        let valid = |at: i32| Values::new(at * 100 - 1_000_000, 40_000 + at as u16, State(at as u8));
        for values in (0..=20_000).map(valid) {
            assert_eq!([values, values.carried()].map(travelled), [values, values.carried()]);
            let [power_w, frequency_mhz] =
                [values.power_w ^ 1 << 22, i32::from(values.frequency_mhz) ^ 1 << 15];
            for wild in
                [Values { power_w, ..values }, Values { frequency_mhz: frequency_mhz as u16, ..values }]
            {
                assert!(travelled(wild) == wild && !wild.is_valid());
            }
        }
    }
}
