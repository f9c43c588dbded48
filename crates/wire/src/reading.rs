//! Readings and their acks.

use crate::bytes::{Reader, Writer};
use crate::frame::{draft, open, open_body, seal_draft, sized};
use crate::{HEADER, Interval, Key, Kind, Rejected, Seat, TAG, WINDOW_MS, Window, phase_ms};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[repr(u8)]
pub enum Class {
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
#[cfg_attr(feature = "serde", derive(serde::Serialize, serde::Deserialize))]
pub struct Values {
    /// Positive when drawn from the grid.
    pub power_w: i32,
    pub frequency_mhz: u16,
    pub state: State,
}

impl Values {
    pub const FREQUENCY_MHZ: core::ops::RangeInclusive<u16> = 40_000..=60_000;
    pub const MAX_POWER_W: i32 = 1_000_000;

    /// Gateways refuse values that no home device can measure.
    #[inline]
    pub fn is_valid(&self) -> bool {
        Self::FREQUENCY_MHZ.contains(&self.frequency_mhz)
            && self.power_w.unsigned_abs() <= Self::MAX_POWER_W as u32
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
    fn write<'w, 'b>(&self, writer: &'w mut Writer<'b>) -> &'w mut Writer<'b> {
        writer.seat(self.seat).uint::<6>(self.time_ms).uint::<4>(self.boot)
    }

    #[inline(always)]
    fn read(frame: &[u8]) -> Self {
        let mut reader = Reader(frame);
        let interval = Interval::from_bits(reader.u8());
        Self { interval, seat: reader.seat(), time_ms: reader.uint::<6>(), boot: reader.u32() }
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
    const BODY: usize = 6;
    /// The wire has 24 bits for power. Anything beyond them saturates, and so stays invalid.
    const POWER_LIMIT: i32 = (1 << 23) - 1;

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

    /// The frame in the clear and without its tag, as with [`Ack::draft`].
    #[inline(always)]
    pub fn draft(&self) -> [u8; Self::LEN] {
        let mut frame = [0; Self::LEN];
        self.draft_into(&mut frame);
        frame
    }

    /// Spares the copy of a fresh draft, which would stall like the cipher.
    #[inline(always)]
    pub fn draft_into(&self, frame: &mut [u8; Self::LEN]) {
        let Values { power_w, frequency_mhz, state } = self.values;
        let power = power_w.clamp(-Self::POWER_LIMIT, Self::POWER_LIMIT).cast_unsigned();
        let mut writer = Writer(frame);
        self.head.write(writer.uint::<1>(Kind::Reading as u8 | self.head.interval as u8));
        writer.uint::<2>(frequency_mhz).uint::<1>(state.0).uint::<3>(power);
    }

    /// The readings and headroom reports at the start of a bundle that name the same feeder. They are equally long.
    #[inline]
    pub fn run(bundle: &[u8]) -> &[[u8; Self::LEN]] {
        let frames = bundle.as_chunks::<{ Self::LEN }>().0;
        let feeder = |frame: &[u8; Self::LEN]| Reader(&frame[1..]).u16();
        let wanted = frames.first().map_or(0, feeder);
        let belongs = |frame: &&[u8; Self::LEN]| {
            feeder(frame) == wanted && (Self::is_one(frame) || frame[0] & 0xF0 == Kind::Headroom as u8)
        };
        &frames[..frames.iter().take_while(belongs).count()]
    }

    #[inline(always)]
    pub fn is_one(frame: &[u8; Self::LEN]) -> bool {
        frame[0] & 0xF0 == Kind::Reading as u8
    }

    /// The header, not yet authenticated.
    #[inline]
    pub fn head_of(frame: &[u8; Self::LEN]) -> ReadingHead {
        ReadingHead::read(frame)
    }

    #[inline]
    pub fn open(frame: &[u8], key: &Key) -> Result<Self, Rejected> {
        let frame = sized(Kind::Reading, frame)?;
        Ok(Self { head: ReadingHead::read(frame), values: Self::open_values(frame, key)? })
    }

    /// Authenticates a frame that is known to be a reading, and gives its values.
    #[inline(always)]
    pub fn open_values(frame: &[u8; Self::LEN], key: &Key) -> Result<Values, Rejected> {
        let mut body = [0; Self::BODY];
        open_body(key, frame, &mut body)?;
        let mut body = Reader(&body);
        let (frequency_mhz, state) = (body.u16(), State(body.u8()));
        Ok(Values { power_w: ((body.uint::<3>() as u32) << 8).cast_signed() >> 8, frequency_mhz, state })
    }
}

/// Why a reading will never be counted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Refusal {
    TooOld,
    FutureDated,
    Invalid,
    NotEnrolled,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Verdict {
    /// Fsynced on two gateways.
    Saved,
    Refused(Refusal),
    /// From this window on the device has another seat. It keeps the reading, and asks a relay.
    Moved,
}

impl Verdict {
    /// In the order of their codes.
    const ALL: [Self; 6] = [
        Self::Saved,
        Self::Refused(Refusal::TooOld),
        Self::Refused(Refusal::FutureDated),
        Self::Refused(Refusal::Invalid),
        Self::Refused(Refusal::NotEnrolled),
        Self::Moved,
    ];

    #[inline]
    const fn code(self) -> u8 {
        match self {
            Self::Saved => 0,
            Self::Refused(refusal) => 1 + refusal as u8,
            Self::Moved => 5,
        }
    }
}

/// Gateway to device: the verdict on some of its readings.
///
/// It is all header, so two acks with the same nonce are the same ack, whichever gateway sealed them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ack {
    pub seat: Seat,
    pub verdict: Verdict,
    pub first: Window,
    /// Bit `8 * w + s` stands for slot `s` of window `first + w`.
    pub slots: u32,
    /// How many old readings the device may send with each live one.
    pub credit: u8,
}

impl Ack {
    pub const LEN: usize = HEADER + TAG;
    /// How many consecutive windows one ack can cover.
    pub const WINDOWS: u64 = 4;

    #[inline]
    pub fn covers(&self, window: Window, slot: u8) -> bool {
        let distance = window.0.wrapping_sub(self.first.0);
        distance < Self::WINDOWS && self.slots >> (8 * distance as u8 + slot) & 1 != 0
    }

    #[inline]
    pub fn seal(&self, key: &Key) -> [u8; Self::LEN] {
        let mut frame = self.draft();
        Self::seal_draft(&mut frame, key);
        frame
    }

    /// The frame without its tag. Many acks are sealed faster if all are drafted first, because the cipher would
    /// stall on bytes that have just been written.
    #[inline]
    pub fn draft(&self) -> [u8; Self::LEN] {
        draft(Kind::Ack as u8 | self.verdict.code(), |writer| {
            writer.seat(self.seat).uint::<5>(self.first.0).uint::<4>(self.slots).uint::<1>(self.credit);
        })
    }

    #[inline]
    pub fn seal_draft(frame: &mut [u8; Self::LEN], key: &Key) {
        seal_draft(frame, key);
    }

    #[inline(always)]
    pub fn open(frame: &[u8], key: &Key) -> Result<Self, Rejected> {
        open::<{ Self::LEN }>(key, Kind::Ack, frame)?;
        let mut reader = Reader(frame);
        let verdict = *Verdict::ALL.get(usize::from(reader.u8() & 15)).ok_or(Rejected::Malformed)?;
        let (seat, first) = (reader.seat(), Window(reader.uint::<5>()));
        Ok(Self { seat, verdict, first, slots: reader.u32(), credit: reader.u8() })
    }
}
