//! When a device greets its relays, and whether it goes through its concentrator.

use nordlicht_wire::{Hello, WINDOW_MS};

use crate::DeviceTime;
use crate::turn::REFRESH_WINDOWS;

/// Chores happen once a window, so this means "at the next one".
const SOON_MS: u64 = WINDOW_MS / 2;
const WITH_ONE_RELAY_MS: u64 = 5000;
const UNHURRIED_MS: u64 = 4000;
const WITH_LOOSE_BOUND_MS: u64 = 1000;
/// A slower answer proves too little about any clock.
const LONGEST_ROUND_TRIP_MS: u64 = 1000;
/// A round trip is slow if it takes this much longer than the link's jitter explains, or [`SLOW_MS`] in all.
const DELAYED_MS: u64 = 40;
const SLOW_MS: u64 = 120;
const ATTACHING_TRIES: u8 = 7;
const BOTH: u8 = 0b11;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Attempt {
    pub at: DeviceTime,
    pub bundled: bool,
    serial: u32,
    /// It goes to the relays of the provision, since neither of the device's own answers.
    pub stranded: bool,
    /// A bit for each relay whose answer has been taken, or is not needed.
    taken: u8,
}

impl Attempt {
    pub fn asks(&self, relay: usize) -> bool {
        self.taken & 1 << relay == 0
    }
}

/// What reaches a device besides welcomes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Standing {
    /// Both acks and commands.
    Served,
    Wanting,
    /// Neither, so its concentrator may be dead.
    CutOff,
}

/// A round of greetings is a run of attempts, each one hello to each relay that has not answered in it.
#[derive(Clone, Debug, Default)]
pub(crate) struct Session {
    /// The newest attempt, then the one before.
    sent: [Attempt; 2],
    booted: DeviceTime,
    /// Rises with each attempt, and until the first welcome keeps up with the uptime. A hello's counter is twice
    /// this, plus the relay's index.
    serial: u32,
    attempts_since_boot: u8,
    /// Answers to attempts before this one don't count for the round.
    round_from: u32,
    attempts: u8,
    answered: u8,
    /// How many attempts of this round went direct on a suspicion.
    detours: u8,
    /// The first attempt that was answered directly since one was answered through the concentrator.
    direct_since: Option<u32>,
    /// The newest attempt through the concentrator.
    last_bundled: u32,
    /// Rounds in a row that ended without the concentrator.
    direct_rounds: u8,
    /// Rounds in a row that ended with one relay silent, or with a loose bound on a relay's clock.
    poor_rounds: u8,
    /// This round has left such a bound.
    pub loose: bool,
    /// A round has been completed since boot.
    ever_complete: bool,
    /// The usual one. 0 until it has been measured.
    pub round_trip_ms: u8,
    /// A hello has told the relays the round trip.
    pub introduced: bool,
}

impl Session {
    pub fn new(booted: DeviceTime) -> Self {
        Self { booted, ..Self::default() }
    }

    #[inline]
    pub fn last_sent(&self) -> DeviceTime {
        self.sent[0].at
    }

    pub fn counter(&self, relay: usize) -> u32 {
        self.serial << 1 | relay as u32
    }

    /// Makes the next attempt the first of a new round.
    pub fn restart(&mut self) {
        (self.answered, self.attempts, self.round_from) = (0, 0, self.serial + 1);
        (self.detours, self.loose) = (0, false);
    }

    /// Starts an attempt, and returns it with the time of the next. Going direct multiplies the servers'
    /// packets by thirty, so a device tries it at once only if it is cut off, twice in a round, and
    /// otherwise rarely: sooner, a fleet that starts at once would bury the relays that it is waiting for.
    /// A device that `follows` leaves it to its concentrator's scouts to ask often.
    pub fn attempt(
        &mut self,
        now: DeviceTime,
        has_concentrator: bool,
        standing: Standing,
        follows: bool,
    ) -> (Attempt, DeviceTime) {
        if self.answered == BOTH {
            self.restart();
        } else if self.answered != 0 && self.attempts >= 3 && !self.is_attaching() {
            self.poor_rounds = self.poor_rounds.saturating_add(1);
            self.restart();
        }
        let suspect = standing == Standing::CutOff || self.direct_since.is_some();
        let direct = match self.attempts {
            _ if self.answered != 0 => !self.sent[0].bundled,
            1.. if suspect && self.detours < 2 => {
                self.detours += 1;
                true
            }
            attempts => attempts % 32 == 31 || (follows && attempts % 8 == 7),
        };
        let (bundled, stranded) = (has_concentrator && !direct, self.answered == 0 && self.attempts % 8 == 5);
        self.serial += 1;
        if self.round_trip_ms == 0 {
            self.serial = self.serial.max(Hello::counter_after(now.ms_since(self.booted)) >> 1);
        }
        let attempt = Attempt { at: now, bundled, stranded, serial: self.serial, taken: self.answered };
        self.sent = [attempt, self.sent[0]];
        self.attempts_since_boot = self.attempts_since_boot.saturating_add(1);
        if self.sent[0].bundled {
            self.last_bundled = self.serial;
        }
        self.introduced = self.round_trip_ms > 0;
        self.attempts = self.attempts.checked_add(1).unwrap_or(32);
        let wait_ms = match self.attempts {
            2.. if self.is_attaching() => SOON_MS + WINDOW_MS,
            3.. if self.answered != 0 && follows => self.backed_off_ms(WITH_ONE_RELAY_MS),
            3.. if self.answered != 0 => WITH_ONE_RELAY_MS,
            // A fleet that has begun to ask must stop once its trouble is over, or the relays stay buried.
            2 | 3 if standing == Standing::Served => SOON_MS + 3 * WINDOW_MS,
            3.. if standing == Standing::Served || follows => UNHURRIED_MS,
            4.. => SOON_MS + WINDOW_MS,
            _ => SOON_MS,
        };
        // A fleet that boots at once may be more than its relays can answer, and must thin out by itself.
        let least_ms = match self.attempts_since_boot {
            40.. if !self.ever_complete => SOON_MS + 29 * WINDOW_MS,
            16.. if !self.ever_complete => SOON_MS + 4 * WINDOW_MS,
            _ => 0,
        };
        (self.sent[0], now.plus_ms(wait_ms.max(least_ms)))
    }

    /// It has had a welcome, but may know only one clock. A fleet that boots at once has some hellos shed, and
    /// must not rest while the death of one relay would leave it without commands.
    fn is_attaching(&self) -> bool {
        self.round_trip_ms > 0
            && !self.ever_complete
            && self.poor_rounds == 0
            && self.attempts < ATTACHING_TRIES
    }

    /// The relay and attempt that a welcome answers, unless it is a repeat or too old to be of use.
    pub fn answered_by(&mut self, now: DeviceTime, counter: u32) -> Option<(usize, Attempt)> {
        let (serial, relay) = (counter >> 1, counter & 1);
        let attempt = self.sent.iter_mut().find(|attempt| attempt.serial == serial && serial > 0)?;
        let fresh = attempt.asks(relay as usize) && now.ms_since(attempt.at) <= LONGEST_ROUND_TRIP_MS;
        attempt.taken |= 1 << relay;
        fresh.then_some((relay as usize, *attempt))
    }

    pub fn is_slow(&self, round_trip_ms: u64) -> bool {
        round_trip_ms > SLOW_MS || (self.round_trip_ms > 0 && round_trip_ms > self.jittered_ms() + DELAYED_MS)
    }

    /// A passing delay hardly raises the usual round trip. Otherwise the next slow welcome would set the clock, and
    /// relays would serve the device before those that need it more.
    pub fn on_round_trip(&mut self, round_trip_ms: u64) {
        let usual_ms = u64::from(self.round_trip_ms);
        let is_usual = usual_ms == 0 || round_trip_ms <= self.jittered_ms();
        self.introduced &= 2 * round_trip_ms + DELAYED_MS >= usual_ms;
        self.round_trip_ms =
            if is_usual { round_trip_ms } else { usual_ms + usual_ms / 8 + 1 }.clamp(1, 255) as u8;
    }

    fn jittered_ms(&self) -> u64 {
        u64::from(self.round_trip_ms) * 3 / 2 + 5
    }

    /// Notes which way a hello was answered. True if the concentrator is at fault, and not the relays: it has
    /// failed between two direct answers.
    pub fn blames_concentrator(&mut self, counter: u32, bundled: bool) -> bool {
        let serial = counter >> 1;
        self.direct_since = self.direct_since.or(Some(serial)).filter(|_| !bundled);
        self.direct_since.is_some_and(|since| since < self.last_bundled && self.last_bundled < serial)
    }

    /// Notes an answer, and says whether it completed the round.
    pub fn complete(&mut self, counter: u32) -> bool {
        let before = self.answered;
        self.answered |= u8::from(counter >> 1 >= self.round_from) << (counter & 1);
        self.ever_complete |= self.answered == BOTH;
        before != BOTH && self.answered == BOTH
    }

    /// After a completed round: how soon another must tighten a bound, if at all.
    pub fn loose_retry_ms(&mut self) -> Option<u64> {
        let retry_ms = self.loose.then(|| self.backed_off_ms(WITH_LOOSE_BOUND_MS));
        self.poor_rounds = if self.loose { self.poor_rounds.saturating_add(1) } else { 0 };
        retry_ms
    }

    fn backed_off_ms(&self, first_ms: u64) -> u64 {
        (first_ms << self.poor_rounds.min(8)).min(REFRESH_WINDOWS * WINDOW_MS)
    }

    /// How long a device that had to go direct waits before it tries its concentrator again.
    pub fn concentrator_retry_ms(&mut self, has_concentrator: bool) -> Option<u64> {
        let went_direct = has_concentrator && self.direct_since.is_some();
        self.direct_rounds = if went_direct { (self.direct_rounds + 1).min(6) } else { 0 };
        went_direct.then(|| 100 << self.direct_rounds)
    }
}
