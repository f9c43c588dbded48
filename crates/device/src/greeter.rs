//! When a device sends a hello, to whom, and whether through its concentrator.

use nordlicht_wire::{Hello, Meter, Notice, Says, Seat, WINDOW_MS, Window, phase_ms};

use crate::DeviceTime;
use crate::tickets::{Stub, Watts, least};

/// The windows between two greetings, until a ticket sets another pace.
const ROUTINE: u16 = 100;
/// The windows between two greetings that are needed, but in no hurry.
const UNHURRIED: u32 = 16;
/// A device in a hurry may greet before its turn so many times,
const SPARE: u8 = 6;
/// and may once more for each so many windows without hurry. So no trouble brings the relays a lasting storm.
const REST: u32 = 8;
/// A slower answer proves too little about any clock.
const LONGEST_ROUND_TRIP_MS: u64 = 1000;
/// Of the tries that get no answer, one in this many goes to the relays of the provision,
const ELSEWHERE: u8 = 5;
/// and one in this many goes past the concentrator: with a seat, and without. A whole fleet that went direct would
/// bury its relays.
const DETOURS: [u8; 2] = [8, 32];
pub(crate) const BOTH: u8 = 0b11;

/// How much a device needs an answer from its relays.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Need {
    #[default]
    Routine,
    Unhurried,
    /// Only a hello can tell the controller that its baseline has changed, or that it still runs.
    Changed,
    Urgent,
}

impl Need {
    /// The windows between greetings, and between spare ones.
    fn periods(self, is_eager: bool) -> Option<[u32; 2]> {
        match self {
            Self::Urgent => Some([if is_eager { 4 } else { 16 }, 1]),
            Self::Changed => Some([8, 2]),
            Self::Unhurried => Some([UNHURRIED; 2]),
            Self::Routine => None,
        }
    }
}

/// What the rules for greeting ask of the rest of the device.
#[derive(Clone, Copy)]
pub(crate) struct Situation {
    pub need: Need,
    /// `None` until the first welcome.
    pub seat: Option<Seat>,
    /// It votes, is direct or needs a ticket. Any other device is served as long as one neighbour greets each relay.
    pub is_active: bool,
    pub has_concentrator: bool,
    pub lacks_acks: bool,
    pub is_unheard: bool,
    pub has_order: bool,
    /// Commands come by its usual way, and count it by a ticket that is not overdue. That way then works, whatever becomes
    /// of its acks and of single hellos. So it neither hurries nor leaves its concentrator.
    pub is_served: bool,
    /// It holds an order by a ticket that is [overdue](Greeter::overdue_from).
    pub lacks_new_ticket: bool,
    pub headroom: Watts,
    pub meter: Meter,
    pub held_by: u64,
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Attempt {
    pub at: DeviceTime,
    serial: u32,
    pub bundled: bool,
    /// It goes to relays of the provision, and not to the device's own.
    pub elsewhere: bool,
    /// A bit for each of the two relays whose answer is still awaited.
    pub awaited: u8,
    pub is_answered: bool,
    /// Its concentrator has said that it is no cause to go direct.
    is_told_to_wait: bool,
    pub was_unheard: bool,
    /// The least that it and any later attempt have claimed.
    pub worth: Watts,
    pub meter: Meter,
    pub held_by: u64,
}

impl Attempt {
    pub fn counter(&self, relay: usize) -> u32 {
        self.serial << 1 | relay as u32
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Greeter {
    /// The newest attempt, then the one before.
    sent: [Attempt; 2],
    booted: DeviceTime,
    /// The spare greetings that it had used when it was last in a hurry, and that turn.
    spent: u8,
    hurried: u32,
    /// The last that the controller is sure to get, until it has changed.
    pub baseline_w: Option<i32>,
    /// Those that went elsewhere. It picks the relays of the provision, so it rises by one for each.
    pub tries: u32,
    /// Tries since the last answer.
    misses: u8,
    /// A bit for each of its own relays whose answer it lacks.
    pending: u8,
    /// The greatest need that it has had since a relay last answered.
    unmet: Need,
    /// A bit for each whose answer to the last hello has not come.
    missed: u8,
    routine: u16,
    /// The relay that a try to only one of them asks.
    next_relay: u8,
    /// Tries that were answered directly, since one was answered through the concentrator.
    pub direct_answers: u8,
    /// It has greeted directly since then, or has been barred. Commands then don't show that the concentrator serves it.
    pub is_estranged: bool,
    /// The usual one. 0 until it has been measured.
    pub round_trip_ms: u8,
}

/// Neighbours share a concentrator, so those that sample together greet together, and their hellos fill its
/// datagrams. Their ten groups are spread over a routine of 20 s or of 40, which keeps it subscribed.
#[inline]
fn offset(seat: Seat) -> u64 {
    u64::from(seat.feeder) * 61 + u64::from(seat.index / 2000) * 7 + u64::from(phase_ms(seat) / 20) * 110
}

/// The first window from this one on in which a seat greets, if its need is [`Need::Unhurried`].
#[inline]
pub(crate) fn unhurried_turn(seat: Seat, from: Window) -> Window {
    from.plus((from.0 + offset(seat)).wrapping_neg() % u64::from(UNHURRIED))
}

impl Greeter {
    pub fn new(booted: DeviceTime, baseline_w: i32) -> Self {
        Self { booted, baseline_w: Some(baseline_w), pending: BOTH, routine: ROUTINE, ..Self::default() }
    }

    pub fn last(&self) -> &Attempt {
        &self.sent[0]
    }

    pub fn missed(&self) -> [bool; 2] {
        [0, 1].map(|relay| self.missed & 1 << relay != 0)
    }

    /// A device greets three times in a ticket's life, so that either relay's tickets alone leave no gap.
    pub fn set_life(&mut self, life_s: u8) {
        self.routine = (u16::from(life_s) * (1000 / WINDOW_MS) as u16 / 3).max(1);
    }

    /// Until its next ticket it greets at least at the usual pace. Returns whether that is a change.
    pub fn end_rest(&mut self) -> bool {
        let was_resting = self.routine > ROUTINE;
        self.routine = self.routine.min(ROUTINE);
        was_resting
    }

    /// When half of a ticket's life is over. If it is still in use then, the last turn has brought none that counts.
    pub fn overdue_from(&self, ticket: Stub) -> DeviceTime {
        DeviceTime(ticket.until.0.saturating_sub(u64::from(self.routine) * WINDOW_MS * 1500))
    }

    /// The first window after `now` in which a seat greets for no other cause than time.
    pub fn next_routine(&self, seat: Seat, now: Window) -> Window {
        let period = u64::from(self.routine);
        now.plus(period - (now.0 + offset(seat)) % period)
    }

    /// One direct answer may only mean that the servers are back. Between two, the concentrator has failed.
    pub fn has_concentrator_failed(&self) -> bool {
        self.direct_answers > 1
    }

    /// Commands have stopped or come back, so it has all its spare greetings again.
    pub fn hurry(&mut self) {
        self.spent = 0;
    }

    pub fn lacks_answer(&self) -> bool {
        self.pending != 0
    }

    /// How much it needs the answers that it lacks.
    pub fn need_to_repeat(&self, is_served: bool) -> Need {
        match self.pending {
            0 => Need::Routine,
            _ if is_served => self.unmet.max(Need::Unhurried),
            _ => Need::Urgent,
        }
    }

    /// A server has asked it to greet, so its next hello must not wait long for a repeat.
    pub fn on_asked(&mut self) {
        self.unmet = self.unmet.max(Need::Changed);
    }

    /// One of its own relays has answered, and quickly enough.
    pub fn on_good_answer(&mut self, relay: usize) {
        (self.pending, self.unmet) = (self.pending & !(1 << relay), Need::Routine);
    }

    /// Call it in each window in which the need is more than routine.
    pub fn is_due(&mut self, window: Window, situation: &Situation) -> bool {
        let Situation { need, seat, is_active, .. } = *situation;
        let Some([period, spare_period]) = need.periods(is_active || seat.is_none()) else { return false };
        let turn = (window.0 + seat.map_or(0, offset)) as u32;
        if need >= Need::Changed {
            let hurried = core::mem::replace(&mut self.hurried, turn);
            let rests = (turn.wrapping_sub(1) / REST).abs_diff(hurried / REST);
            self.spent -= rests.min(self.spent.into()) as u8;
        }
        let is_early =
            !turn.is_multiple_of(period) && turn.is_multiple_of(spare_period) && self.spent < SPARE;
        self.spent += u8::from(is_early);
        is_early || turn.is_multiple_of(period)
    }

    /// The census takes an unheard device's baseline for current, until a hello says that it is heard again.
    pub fn owes_baseline(&self, is_unheard: bool) -> bool {
        self.baseline_w.is_none() && (is_unheard || self.last().was_unheard)
    }

    pub fn attempt(&mut self, now: DeviceTime, situation: &Situation) -> Attempt {
        let Situation { seat, is_active, has_concentrator, lacks_acks, has_order, headroom, held_by, .. } =
            *situation;
        let detour = DETOURS[usize::from(seat.is_none())];
        let doubts_concentrator = self.direct_answers > 0
            || lacks_acks && !situation.is_served && (has_order || is_active)
            || !has_order && self.misses % detour == detour - 1;
        let has_failed = self.misses > 0 && self.sent[0].bundled && !self.sent[0].is_told_to_wait;
        let bundled = has_concentrator && !(has_failed && doubts_concentrator);
        let asked =
            if is_active || !bundled || situation.lacks_new_ticket { BOTH } else { 1 << self.next_relay };
        // Until the first welcome, the counter keeps up with the uptime.
        let uptime = seat.map_or(Hello::counter_after(now.ms_since(self.booted)) >> 1, |_| 0);
        let attempt = Attempt {
            at: now,
            serial: uptime.max(self.sent[0].serial + 1),
            bundled,
            elsewhere: seat.is_none() || self.misses % ELSEWHERE == ELSEWHERE - 1,
            awaited: asked,
            is_answered: false,
            is_told_to_wait: false,
            was_unheard: situation.is_unheard,
            worth: headroom,
            meter: situation.meter,
            held_by,
        };
        self.sent[0].worth = least(self.sent[0].worth, headroom);
        self.missed |= if attempt.elsewhere { 0 } else { asked };
        (self.sent, self.pending, self.next_relay) = ([attempt, self.sent[0]], asked, 1 - self.next_relay);
        self.unmet = self.unmet.max(situation.need);
        self.is_estranged |= has_concentrator && !bundled;
        self.misses = self.misses % (ELSEWHERE * DETOURS[1]) + 1;
        self.tries = self.tries.wrapping_add(attempt.elsewhere.into());
        attempt
    }

    /// The relay that a welcome is from, and the attempt as it was until then, unless it is a repeat or too old to be of use.
    pub fn answered_by(&mut self, now: DeviceTime, counter: u32) -> Option<(usize, Attempt)> {
        let relay = (counter & 1) as usize;
        let attempt = self.sent.iter_mut().find(|attempt| attempt.counter(relay) == counter)?;
        if attempt.awaited & 1 << relay == 0 || now.ms_since(attempt.at) > LONGEST_ROUND_TRIP_MS {
            return None;
        }
        let before = *attempt;
        attempt.awaited &= !(1 << relay);
        if !core::mem::replace(&mut attempt.is_answered, true) {
            self.direct_answers = if attempt.bundled { 0 } else { self.direct_answers.saturating_add(1) };
            self.is_estranged &= !attempt.bundled;
        }
        self.missed &= !(u8::from(!attempt.elsewhere) << relay);
        self.misses = 0;
        Some((relay, before))
    }

    pub fn on_notice(&mut self, Notice { says, counter, .. }: Notice) {
        if counter >> 1 == self.sent[0].serial {
            self.sent[0].is_told_to_wait |= says == Says::Wait;
            self.is_estranged |= says == Says::Barred;
        }
    }

    /// Another relay has taken this one's place. It is the next to be asked.
    pub fn on_new_relay(&mut self, relay: usize) {
        self.sent.iter_mut().for_each(|attempt| attempt.awaited &= !(1 << relay));
        self.missed &= !(1 << relay);
        (self.pending, self.next_relay, self.misses) = (BOTH, relay as u8, 0);
    }

    /// A passing delay hardly raises the usual round trip. Otherwise the next slow welcome would set the clock, and
    /// relays would serve the device before those that need it more.
    pub fn on_round_trip(&mut self, round_trip_ms: u64) {
        let usual_ms = u64::from(self.round_trip_ms);
        let is_usual = usual_ms == 0 || round_trip_ms <= usual_ms * 3 / 2 + 5;
        self.round_trip_ms =
            if is_usual { round_trip_ms } else { usual_ms + usual_ms / 8 + 1 }.clamp(1, 255) as u8;
    }
}
