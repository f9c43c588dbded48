//! A gateway's verdicts on readings.

use crate::bytes::{Reader, Writer};
use crate::frame::{open_body, seal_draft, sized};
use crate::{HEADER, Key, Kind, ReadingHead, Rejected, Seat, Stretch, Summary, TAG, Window};

/// Why a gateway will never take a reading. One that is too old, or whose slot is taken, may count all the same: a former
/// owner that is out of reach may have saved it without its ack arriving.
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

/// How many old readings a device may send for each live one, in 256ths.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Credit(pub u16);

impl Credit {
    pub fn readings(self) -> f64 {
        f64::from(self.0) / 256.0
    }

    pub const fn whole(readings: u8) -> Self {
        Self(readings as u16 * 256)
    }
}

/// Gateway to device: one verdict on the readings that it names, and two summaries that make up for lost acks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ack {
    pub seat: Seat,
    pub verdict: Verdict,
    pub first: Window,
    /// Bit `8 * w + s` stands for slot `s` of window `first + w`,
    pub slots: u32,
    /// or, if this is set, bit `w` for slot 0 of that window.
    pub dense: bool,
    /// The wrapping sum of [`crate::Reading::print`] over the readings that it covers.
    pub fingerprint: u32,
    pub credit: Credit,
    /// The device may send its new readings in [`crate::LiveBatch`]es.
    pub allows_batches: bool,
    /// Whatever the verdict, their readings are saved.
    pub summaries: [Summary; 2],
}

impl Ack {
    pub const LEN: usize = HEADER + Self::BODY + TAG;
    pub const BODY: usize = 26;
    /// How many consecutive windows an ack can cover,
    pub const WINDOWS: u64 = 4;
    /// and a dense one.
    pub const DENSE_WINDOWS: u64 = 32;
    const DENSE: u8 = 8;
    /// The bit above the credit's.
    const ALLOWS_BATCHES: u16 = 1 << 15;
    const SUMMARIES_AT: usize = HEADER + 10;

    /// For one reading, with its [`crate::Reading::print`].
    pub fn of(head: &ReadingHead, fingerprint: u32, verdict: Verdict, credit: Credit) -> Self {
        Self {
            seat: head.seat,
            verdict,
            first: head.window(),
            slots: 1 << head.slot(),
            dense: false,
            fingerprint,
            credit,
            allows_batches: false,
            summaries: Default::default(),
        }
    }

    /// The first window that it can't cover.
    #[inline]
    pub const fn end(&self) -> Window {
        self.first.plus(if self.dense { Self::DENSE_WINDOWS } else { Self::WINDOWS })
    }

    #[inline]
    pub fn covers(&self, window: Window, slot: u8) -> bool {
        let slots_per_window = if self.dense { 1 } else { 8 };
        (self.first..self.end()).contains(&window)
            && slot < slots_per_window
            && self.slots >> ((window.0 - self.first.0) as u8 * slots_per_window + slot) & 1 != 0
    }

    /// The low 40 bits of `unique` keep apart the nonces of all acks with this seat and first window: count up from a
    /// random number.
    #[inline]
    pub fn seal(&self, key: &Key, unique: u64) -> [u8; Self::LEN] {
        let mut frame = self.draft(unique);
        Self::seal_draft(&mut frame, key);
        frame
    }

    /// The frame in the clear and without its tag. Many acks are sealed faster if all are drafted first, because the
    /// cipher would stall on bytes that have just been written.
    #[inline]
    pub fn draft(&self, unique: u64) -> [u8; Self::LEN] {
        let mut frame = [0; Self::LEN];
        self.draft_into(&mut frame, unique);
        frame
    }

    /// Spares the copy of a fresh draft, which would stall like the cipher.
    #[inline(always)]
    pub fn draft_into(&self, frame: &mut [u8; Self::LEN], unique: u64) {
        let mut writer = Writer(frame);
        writer.uint::<1>(Kind::Ack as u8 | self.verdict.code() | (Self::DENSE * u8::from(self.dense)));
        writer.seat(self.seat).uint::<5>(self.first.0).uint::<5>(unique);
        let credit = self.credit.0.min(Self::ALLOWS_BATCHES - 1)
            | (Self::ALLOWS_BATCHES * u16::from(self.allows_batches));
        writer.uint::<4>(self.slots).uint::<4>(self.fingerprint).uint::<2>(credit);
        for summary in &self.summaries {
            writer.uint::<4>(summary.bits()).uint::<4>(summary.fingerprint);
        }
    }

    /// Empties a draft's summaries of the `chosen` stretches.
    pub fn withhold(draft: &mut [u8; Self::LEN], chosen: impl Fn(Stretch) -> bool) {
        let first = Self::first_of(draft);
        for bytes in draft[Self::SUMMARIES_AT..Self::LEN - TAG].as_chunks_mut::<8>().0 {
            if chosen(Summary::from_bits(Reader(bytes).u32(), 0).stretch(first)) {
                Writer(bytes).uint::<8>(0u8);
            }
        }
    }

    /// Whether a draft names any reading, apart from its summaries.
    pub fn names_any(draft: &[u8; Self::LEN]) -> bool {
        Reader(&draft[HEADER..]).u32() != 0
    }

    #[inline]
    pub fn seal_draft(frame: &mut [u8; Self::LEN], key: &Key) {
        seal_draft(frame, key);
    }

    /// Whether the clear header says that it is an ack, with the verdict [`Verdict::Saved`].
    #[inline]
    pub fn saves(frame: &[u8; Self::LEN]) -> bool {
        frame[0] & !Self::DENSE == Kind::Ack as u8
    }

    /// From the clear header.
    #[inline]
    pub fn first_of(frame: &[u8; Self::LEN]) -> Window {
        Window(Reader(&frame[6..]).uint::<5>())
    }

    #[inline(always)]
    pub fn open(frame: &[u8], key: &Key) -> Result<Self, Rejected> {
        let (frame, mut body) = (sized(Kind::Ack, frame)?, [0; Self::BODY]);
        open_body(key, frame, &mut body)?;
        Self::from_body(frame, &body)
    }

    /// Reads an authentic frame whose body has been opened.
    #[inline(always)]
    pub fn from_body(frame: &[u8; Self::LEN], body: &[u8; Self::BODY]) -> Result<Self, Rejected> {
        let (mut head, mut body) = (Reader(sized::<{ Self::LEN }>(Kind::Ack, frame)?), Reader(body));
        let (flags, slots, fingerprint, credit) = (head.u8(), body.u32(), body.u32(), body.u16());
        Ok(Self {
            verdict: *Verdict::ALL.get(usize::from(flags & 7)).ok_or(Rejected::Malformed)?,
            dense: flags & Self::DENSE != 0,
            seat: head.seat(),
            first: Window(head.uint::<5>()),
            slots,
            fingerprint,
            credit: Credit(credit & !Self::ALLOWS_BATCHES),
            allows_batches: credit & Self::ALLOWS_BATCHES != 0,
            summaries: [(); 2].map(|()| Summary::from_bits(body.u32(), body.u32())),
        })
    }
}
