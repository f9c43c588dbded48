//! What a controller knows of the relays: which ones answer, and what their clocks say.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use nordlicht_core::message::control::{ControlMessage, SilentStart};
use nordlicht_core::{ClusterMap, Message, Mono, NodeId, Outbox, Role};
use nordlicht_lease::{Contact, RoundTrips};
use nordlicht_wire::{Anchor, MAX_ANCHORS, MAX_DRIFT_PPM, Turns};

const PROBE_INTERVAL: Duration = Duration::from_millis(20);
/// Three probes lost in a row. It adds to a lease's 400 ms in a takeover.
const SILENCE: Duration = Duration::from_millis(70);
/// A command that travels longer has expired at most devices.
const USABLE_ROUND_TRIP: Duration = Duration::from_millis(250);
/// With a longer one the loop's deadline is at risk, and a controller with a quicker link should take over.
const PROMPT_ROUND_TRIP: Duration = Duration::from_millis(28);
/// A link that loses two probes in a row, and again within this, is not prompt until it has lost none for as long.
/// It would answer often enough to keep the lease, and could still lose every command.
const FLAPPING: Duration = Duration::from_millis(1500);
const PROBES_REMEMBERED: usize = 64;
/// After this, commands no longer name the relay, which tells its devices to look for another.
const FORGET: Duration = Duration::from_millis(1000);
/// The time for a device to hear that a relay has gone or come back, and to greet four times.
const GREETING: Duration = Duration::from_millis(2100);
/// Every device greets once in 30 s, so none goes by a clock that has been silent for this long.
const LONGEST_NAMED: Duration = Duration::from_secs(33);
/// Stands for whichever relay changed before this controller started.
const UNKNOWN_RELAY: u16 = u16::MAX;

#[derive(Clone, Copy)]
struct Answer {
    relay_boot: u64,
    clock: Mono,
    asked: Mono,
    heard: Mono,
    round_trips: RoundTrips,
    /// When the last two runs of lost probes ended, the newer first.
    outages: [Option<Mono>; 2],
    is_named: bool,
}

impl Answer {
    /// The span from `now` to the lease's end, on the relay's clock. The relay read its clock before we heard
    /// of it, so both ends can only be early.
    fn anchor(&self, now: Mono, lease_until: Mono) -> Anchor {
        Anchor {
            relay_boot: self.relay_boot,
            issued_us: self.clock.0.saturating_add(at_least_us(now.since(self.heard))),
            accept_us: at_least_us(lease_until.since(now)).min(u32::MAX.into()) as u32,
        }
    }

    fn flaps(&self, now: Mono) -> bool {
        let [Some(last), Some(before)] = self.outages else { return false };
        last.since(before).max(now.since(last)) < FLAPPING
    }
}

/// The least that another clock advances while ours advances by `span`.
fn at_least_us(span: Duration) -> u64 {
    let us = span.as_micros() as u64;
    us - (us * 2 * MAX_DRIFT_PPM).div_ceil(1_000_000)
}

pub struct Relays {
    boot: u64,
    answers: BTreeMap<u16, Answer>,
    /// Earlier starts of relays that commands still name, the oldest first.
    replaced: Vec<(u16, Answer)>,
    /// How long the fleet takes to greet after a relay's start has gained or lost its name.
    settling: Duration,
    /// When it will have, for each such relay. Until then a device may know no clock but its other relay's, so no
    /// other relay's start loses its name, dead or not.
    settled_at: BTreeMap<u16, Mono>,
    /// When the latest were sent. While this process stalls it sends none, so that is no outage.
    probes: VecDeque<Mono>,
}

impl Relays {
    pub fn new(boot: u64) -> Self {
        let (answers, replaced, settled_at, probes) = Default::default();
        Self { boot, answers, replaced, settling: GREETING, settled_at, probes }
    }

    pub fn configure(&mut self, turns: Turns) {
        self.settling = GREETING + Duration::from_millis(turns.longest_wait_ms());
    }

    pub fn probe(&mut self, now: Mono, me: NodeId, map: &ClusterMap, out: &mut Outbox) {
        if self.probes.front().is_none_or(|last| now.since(*last) >= PROBE_INTERVAL) {
            self.probes.truncate(PROBES_REMEMBERED - 1);
            self.probes.push_front(now);
            self.forget(now);
            for (relay, _) in map.with_role(Role::Relay) {
                out.send(relay, Message::Control(ControlMessage::Probe { boot: self.boot, sent: now }));
            }
            if !self.settled_at.is_empty() {
                for (rival, _) in map.with_role(Role::Controller).filter(|(node, _)| *node != me) {
                    out.send(rival, Message::Control(ControlMessage::Unsettled(self.silent_starts(now))));
                }
            }
        }
    }

    fn silent_starts(&self, now: Mono) -> Vec<SilentStart> {
        let starts =
            self.answers.iter().chain(self.replaced.iter().rev().map(|(relay, answer)| (relay, answer)));
        let silent = starts.filter(|(_, answer)| answer.is_named && now.since(answer.heard) >= 2 * SILENCE);
        let tell = |(&relay, &Answer { relay_boot, clock, heard, .. }): (&u16, &Answer)| SilentStart {
            relay,
            relay_boot,
            clock,
            age_us: at_least_us(now.since(heard)),
        };
        silent.take(MAX_ANCHORS).map(tell).collect()
    }

    /// A controller that has just started names the dead starts that another still does, since devices may know no
    /// other clock. The message's delay makes a reading seem younger, so its anchors can only be early.
    pub fn inherit(&mut self, now: Mono, starts: &[SilentStart]) {
        if !self.is_starting() {
            return;
        }
        self.settled_at.insert(UNKNOWN_RELAY, now + self.settling);
        for &SilentStart { relay, relay_boot, clock, age_us } in starts {
            let mut known = self.answers.values().chain(self.replaced.iter().map(|(_, answer)| answer));
            if known.any(|answer| answer.relay_boot == relay_boot) {
                continue;
            }
            let heard = Mono(now.0.saturating_sub(age_us));
            let round_trips = RoundTrips::new(PROBE_INTERVAL, PROMPT_ROUND_TRIP);
            let answer = Answer {
                relay_boot,
                clock,
                asked: heard,
                heard,
                round_trips,
                outages: [None; 2],
                is_named: true,
            };
            if self.answers.entry(relay).or_insert(answer).relay_boot != relay_boot
                && self.replaced.len() < MAX_ANCHORS
            {
                self.replaced.insert(0, (relay, answer));
            }
        }
    }

    fn is_starting(&self) -> bool {
        self.probes.len() < PROBES_REMEMBERED
    }

    pub fn on_message(&mut self, now: Mono, relay: u16, message: &ControlMessage) {
        let &ControlMessage::Clock { probe_boot, probe_sent: asked, relay_boot, clock } = message else {
            return;
        };
        let known = self.answers.get(&relay);
        let mut round_trips =
            known.map_or(RoundTrips::new(PROBE_INTERVAL, PROMPT_ROUND_TRIP), |known| known.round_trips);
        if probe_boot == self.boot && round_trips.on_answer(now, asked) {
            let outages = known.map_or([None; 2], |known| {
                let lost =
                    self.probes.iter().take_while(|sent| **sent > known.asked).filter(|sent| **sent < asked);
                if lost.count() >= 2 { [Some(now), known.outages[0]] } else { known.outages }
            });
            let answer =
                Answer { relay_boot, clock, asked, heard: now, round_trips, outages, is_named: true };
            let before = self.answers.insert(relay, answer);
            // The relays that answer a new controller's first probes have been there before it.
            let is_new = before
                .map_or(!self.is_starting(), |before| !before.is_named || before.relay_boot != relay_boot);
            if is_new {
                self.replaced.extend(before.filter(|before| before.is_named).map(|before| (relay, before)));
                self.replaced.drain(..self.replaced.len().saturating_sub(MAX_ANCHORS));
                self.settled_at.insert(relay, now + self.settling);
                self.forget(now);
            }
        }
    }

    /// Takes the names from dead starts, one relay at a time: each device then keeps one of its two clocks.
    fn forget(&mut self, now: Mono) {
        self.settled_at.retain(|_, settled_at| now < *settled_at);
        let (settled_at, settling) = (&mut self.settled_at, self.settling);
        let mut forgets = |relay: u16, answer: &Answer| {
            let may =
                settled_at.keys().all(|&other| other == relay) || now.since(answer.heard) >= LONGEST_NAMED;
            if may {
                settled_at.insert(relay, now + settling);
            }
            may
        };
        self.replaced.retain(|(relay, answer)| !forgets(*relay, answer));
        for (&relay, answer) in self.answers.iter_mut().filter(|(_, answer)| answer.is_named) {
            answer.is_named = now.since(answer.heard) < FORGET || !forgets(relay, answer);
        }
    }

    pub fn contact(&self, now: Mono, relay: u16) -> Contact {
        let answer = self.answers.get(&relay).filter(|answer| now.since(answer.heard) < SILENCE);
        match answer {
            Some(answer) if answer.round_trips.is_prompt(now) && !answer.flaps(now) => Contact::Prompt,
            Some(answer) if answer.heard.since(answer.asked) < USABLE_ROUND_TRIP => Contact::Slow,
            _ => Contact::None,
        }
    }

    /// The relays that commands name.
    pub fn known(&self) -> impl Iterator<Item = u16> {
        self.answers.iter().filter(|(_, answer)| answer.is_named).map(|(relay, _)| *relay)
    }

    /// One for each of these relays, and where there is room, for their earlier starts.
    pub fn anchors(&self, now: Mono, relays: &BTreeSet<u16>, lease_until: Mono) -> Vec<Anchor> {
        let earlier = self.replaced.iter().rev().filter(|(relay, _)| relays.contains(relay));
        let starts = relays
            .iter()
            .filter_map(|relay| self.answers.get(relay))
            .chain(earlier.map(|(_, answer)| answer));
        starts.take(MAX_ANCHORS).map(|answer| answer.anchor(now, lease_until)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_anchor_ends_before_the_lease_on_the_slowest_relay_clock() {
        let mut relays = Relays::new(7);
        // The relay's clock read 5,000,000 at our 1,000, the very moment that we heard it, and runs slow.
        let clock = Mono(5_000_000);
        let answer = ControlMessage::Clock { probe_boot: 7, probe_sent: Mono(0), relay_boot: 9, clock };
        relays.on_message(Mono(1000), 0, &answer);
        let relay_clock = |ours: u64| 5_000_000.0 + (ours - 1000) as f64 * 0.999 / 1.001;
        let anchor = relays.anchors(Mono(900_000), &[0].into(), Mono(1_300_000))[0];
        assert!(anchor.issued_us as f64 <= relay_clock(900_000));
        assert!((anchor.issued_us + u64::from(anchor.accept_us)) as f64 <= relay_clock(1_300_000));
        assert!(anchor.accept_us > 399_000);
    }

    /// The starts that commands name at each of these times, while `boot_of` says who answers.
    fn named(at_ms: &[u64], boot_of: impl Fn(u16, u64) -> Option<u64>) -> Vec<Vec<u64>> {
        let (mut relays, mut named) =
            (Relays { settling: Duration::from_secs(5), ..Relays::new(7) }, Vec::new());
        for ms in (0..50_000).step_by(20) {
            let now = Mono(ms * 1000);
            relays.probes.truncate(PROBES_REMEMBERED - 1);
            relays.probes.push_front(now);
            relays.forget(now);
            for (relay, relay_boot) in (0..2).filter_map(|relay| Some((relay, boot_of(relay, ms)?))) {
                let clock = ControlMessage::Clock { probe_boot: 7, probe_sent: now, relay_boot, clock: now };
                relays.on_message(now, relay, &clock);
            }
            if at_ms.contains(&ms) {
                let anchors = relays.anchors(now, &relays.known().collect(), now);
                named.push(anchors.iter().map(|anchor| anchor.relay_boot).collect());
            }
        }
        named
    }

    #[test]
    fn a_relay_that_dies_soon_after_the_other_came_back_is_named_until_devices_have_greeted() {
        let boot_of = |relay, ms| match (relay, ms) {
            (0, ..1000) => Some(10),
            (0, 8000..) => Some(11),
            (1, ..8100) => Some(20),
            _ => None,
        };
        let expected = [vec![10, 20], vec![20], vec![11, 20], vec![11]];
        assert_eq!(named(&[1900, 2100, 12_900, 13_100], boot_of), expected);
    }

    #[test]
    fn of_two_restarts_in_a_row_the_second_keeps_its_old_name_for_a_while() {
        let boot_of =
            |relay, ms| Some(10 + 10 * u64::from(relay) + u64::from(ms >= [1000, 1500][usize::from(relay)]));
        assert_eq!(named(&[1000, 5900, 6000], boot_of), [vec![11, 20], vec![11, 21, 20], vec![11, 21]]);
    }

    /// Relay 0 restarts at 1 s, relay 1 at 2 s, and so on for `restarts` seconds. Their boots count from 100 and 200.
    fn alternating(restarts: u64) -> impl Fn(u16, u64) -> Option<u64> {
        move |relay, ms| {
            Some(100 + 100 * u64::from(relay) + ((ms / 1000).min(restarts) + 1 - u64::from(relay)) / 2)
        }
    }

    #[test]
    fn after_a_run_of_restarts_one_relays_old_names_go_and_the_others_once_devices_have_greeted() {
        let all = vec![102, 202, 201, 101, 200];
        let expected = [all, vec![102, 202, 101], vec![102, 202, 101], vec![102, 202]];
        assert_eq!(named(&[7900, 8000, 12_900, 13_000], alternating(4)), expected);
    }

    #[test]
    fn no_start_is_named_for_long_after_its_death() {
        let boot_of = |relay, ms: u64| alternating(99)(relay, ms * 10 / 24);
        let named = named(&[37_700, 37_800], boot_of);
        assert_eq!([0, 1].map(|index| named[index].contains(&200)), [true, false]);
    }

    #[test]
    fn a_relay_that_was_dead_when_the_controller_started_is_new_to_the_devices_too() {
        let boot_of = |relay, ms| match (relay, ms) {
            (0, 3000..) => Some(11),
            (1, ..3100) => Some(20),
            _ => None,
        };
        assert_eq!(named(&[7900, 8000], boot_of), [vec![11, 20], vec![11]]);
    }

    #[test]
    fn a_new_controller_inherits_a_dead_relays_clock_and_anchors_no_later_than_that_allows() {
        let (mut old, mut new, clock) = (Relays::new(7), Relays::new(8), Mono(5_000_000));
        old.on_message(
            Mono(0),
            1,
            &ControlMessage::Clock { probe_boot: 7, probe_sent: Mono(0), relay_boot: 9, clock },
        );
        // The old controller's clock runs fast, the relay's slow, and the message takes no time.
        let (starts, now) = (old.silent_starts(Mono(2_002_000)), Mono(70_000_000));
        new.inherit(now, &starts);
        new.inherit(now, &starts);
        new.forget(now);
        let anchors = new.anchors(now, &new.known().collect(), now + Duration::from_millis(400));
        assert_eq!((anchors.len(), anchors[0].relay_boot, new.contact(now, 1)), (1, 9, Contact::None));
        assert!((6_990_000..=6_998_000).contains(&anchors[0].issued_us));
        new.forget(now + GREETING);
        assert_eq!(new.known().count(), 0);
    }

    #[test]
    fn a_link_that_keeps_dropping_out_is_not_prompt_in_between() {
        let mut relays = Relays::new(7);
        let mut play = |ms: std::ops::Range<u64>| {
            for now in ms.clone().step_by(20).map(|ms| Mono(ms * 1000)) {
                relays.probes.push_front(now);
                let clock =
                    ControlMessage::Clock { probe_boot: 7, probe_sent: now, relay_boot: 9, clock: now };
                if !(100..160).contains(&(now.0 / 1000)) && !(400..460).contains(&(now.0 / 1000)) {
                    relays.on_message(now, 0, &clock);
                }
            }
            relays.contact(Mono(ms.end * 1000), 0)
        };
        let contacts = [0..400, 400..600, 600..1900, 1900..2000].map(&mut play);
        assert_eq!(contacts, [Contact::Prompt, Contact::Slow, Contact::Slow, Contact::Prompt]);
    }

    #[test]
    fn an_answer_to_an_earlier_boot_or_a_repeat_shows_nothing() {
        let mut relays = Relays::new(7);
        let answer = |probe_boot| ControlMessage::Clock {
            probe_boot,
            probe_sent: Mono(0),
            relay_boot: 9,
            clock: Mono(1),
        };
        relays.on_message(Mono(1000), 0, &answer(6));
        assert_eq!(relays.contact(Mono(1000), 0), Contact::None);
        relays.on_message(Mono(1000), 0, &answer(7));
        assert_eq!(relays.contact(Mono(1000), 0), Contact::Prompt);
        relays.on_message(Mono(90_000), 0, &answer(7));
        assert_eq!(relays.contact(Mono(90_000), 0), Contact::None);
    }
}
