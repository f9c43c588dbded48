//! What a register knows of one seat.

use nordlicht_core::Mono;
use nordlicht_core::message::census::{Claims, Entry, Word};

#[derive(Clone, Copy, Default)]
pub struct Seat {
    /// The last hello. Its `life_ms` means nothing here.
    pub entry: Entry,
    /// When the seat's last ticket runs out. `None` after that.
    pub until: Option<Mono>,
    /// When the last hello is [`Claims::ABSENCE`] old. `None` once the seat is forgotten, and in no sum.
    pub kept_until: Option<Mono>,
    /// The register that the hello was copied from, which needs no copy back, or 0.
    pub source: u32,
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

pub fn life_ms(now: Mono, until: Mono) -> u32 {
    until.since(now).as_micros().div_ceil(1000) as u32
}

impl Seat {
    /// When its ticket runs out, or else when it is to be forgotten.
    pub fn next_change(&self) -> Mono {
        self.until.or(self.kept_until).unwrap_or(Mono(u64::MAX))
    }

    /// Whether another hello, which is to be kept until then, replaces the last one.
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
    pub fn word(&self, now: Mono) -> Option<Word> {
        let age_ms = Claims::ABSENCE.saturating_sub(self.kept_until?.since(now)).as_millis() as u32;
        let (claim, former_claim) =
            if self.is_left { (None, self.entry.claim) } else { (self.entry.claim, None) };
        let life_ms = self.until.map_or(0, |until| life_ms(now, until));
        Some(Word { entry: Entry { claim, life_ms, ..self.entry }, age_ms, former_claim })
    }
}
