//! What a register knows of one seat.

use nordlicht_core::Mono;
use nordlicht_core::message::census::{Claims, Entry, Word};
use nordlicht_core::message::words::PackedEntry;

#[derive(Clone, Copy, Default)]
pub struct Seat {
    /// The last hello. Its `life_ms` means nothing here.
    pub entry: Entry,
    /// When the seat's last ticket runs out. `None` after that.
    pub until: Option<Mono>,
    /// When the last hello is [`Claims::ABSENCE`] old. `None` once the seat is forgotten, and in no sum.
    pub kept_until: Option<Mono>,
    /// The seat's place in the log, in 32 bits.
    pub logged: u32,
    /// The seconds of the first and last hello in a row which said that this relay doesn't answer.
    pub missing: Option<(u32, u32)>,
    /// A device joins again only after a hold has run out. Until this second, a hello that says so is a repeat.
    pub joined_until_s: u32,
    /// Either relay has welcomed the device to another seat, or turned it away. `entry` keeps its last claim here,
    /// for as long as the device may push by that.
    pub is_left: bool,
}

/// A seat as its register keeps it, in one cache line. Its times are rounded up to milliseconds.
#[derive(Clone, Copy, Default)]
#[repr(C, align(64))]
pub struct Stored {
    entry: PackedEntry,
    pub logged: u32,
    joined_until_s: u32,
    last_missing_s: u32,
    /// One more than the seconds since the first hello of that row, up to 255. 0 if there is no row.
    missing_s: u8,
    until: Deadline,
    kept_until: Deadline,
}

const _: () = assert!(size_of::<Stored>() == 64);

/// One more than the milliseconds of a time, or 0 for none. It lasts for 34 years from the machine's start.
#[derive(Clone, Copy, Default)]
struct Deadline([u8; 5]);

impl Deadline {
    #[inline(always)]
    fn new(time: Option<Mono>) -> Self {
        let [low @ .., _, _, _] = time.map_or(0, |time| time.0.div_ceil(1000) + 1).to_le_bytes();
        Self(low)
    }

    #[inline(always)]
    fn get(self) -> Option<Mono> {
        let [a, b, c, d, e] = self.0;
        Some(Mono(u64::from_le_bytes([a, b, c, d, e, 0, 0, 0]).checked_sub(1)? * 1000))
    }
}

impl Stored {
    #[inline(always)]
    pub fn get(&self) -> Seat {
        let ((entry, is_left), last_s) = (self.entry.unpack(), self.last_missing_s);
        Seat {
            entry,
            until: self.until.get(),
            kept_until: self.kept_until.get(),
            logged: self.logged,
            missing: self.missing_s.checked_sub(1).map(|for_s| (last_s - u32::from(for_s), last_s)),
            joined_until_s: self.joined_until_s,
            is_left,
        }
    }

    #[inline(always)]
    pub fn set(&mut self, seat: &Seat) {
        *self = Self {
            entry: PackedEntry::new(&seat.entry, seat.is_left),
            logged: seat.logged,
            joined_until_s: seat.joined_until_s,
            last_missing_s: seat.missing.map_or(0, |(_, last_s)| last_s),
            missing_s: seat
                .missing
                .map_or(0, |(first_s, last_s)| last_s.saturating_sub(first_s).min(254) as u8 + 1),
            until: Deadline::new(seat.until),
            kept_until: Deadline::new(seat.kept_until),
        };
    }
}

#[inline]
pub fn life_ms(now: Mono, until: Mono) -> u32 {
    until.0.saturating_sub(now.0).div_ceil(1000) as u32
}

impl Seat {
    /// When its ticket runs out, or else when it is to be forgotten.
    #[inline(always)]
    pub fn next_change(&self) -> Mono {
        self.until.or(self.kept_until).unwrap_or(Mono(u64::MAX))
    }

    /// Whether another hello, which is to be kept until then, replaces the last one.
    #[inline(always)]
    pub fn is_outdated_by(&self, entry: &Entry, kept_until: Mono) -> bool {
        let has_ticket = entry.life_ms > 0;
        if self.kept_until.is_none() || has_ticket && self.until.is_none() {
            true
        } else if self.entry.device == entry.device {
            let frees_room = entry.is_joining && self.entry.claim.is_some();
            self.entry.hello < entry.hello || entry.claim.is_none() && (!self.is_left || frees_room)
        } else {
            // A restore can give a seat to another device.
            has_ticket || self.kept_until < Some(kept_until)
        }
    }

    /// What a reader is told of it.
    #[inline(always)]
    pub fn word(&self, now: Mono) -> Option<Word> {
        let age_ms = (Claims::ABSENCE.as_millis() as u32).saturating_sub(life_ms(now, self.kept_until?));
        let (claim, former_claim) =
            if self.is_left { (None, self.entry.claim) } else { (self.entry.claim, None) };
        let life_ms = self.until.map_or(0, |until| life_ms(now, until));
        Some(Word { entry: Entry { claim, life_ms, ..self.entry }, age_ms, former_claim })
    }
}
