//! Which relays answer a controller, and how promptly.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use nordlicht_core::message::control::ControlMessage;
use nordlicht_core::message::packed::Padding;
use nordlicht_core::{Message, Mono, Outbox, Role};
use nordlicht_lease::{Contact, RoundTrips};

use crate::flapping::Flapping;

const PROBE_INTERVAL: Duration = Duration::from_millis(20);
/// Three probes lost in a row. It adds to a lease's term in a takeover.
const SILENCE: Duration = Duration::from_millis(70);
/// A command that travels longer has expired at most devices.
const USABLE_ROUND_TRIP: Duration = Duration::from_millis(150);
/// With a longer one the loop's deadline is at risk, and a controller with a quicker link should take over.
const PROMPT_ROUND_TRIP: Duration = Duration::from_millis(28);
const CUT_OFF_AFTER: Duration = Duration::from_secs(2);
const PROBES_REMEMBERED: usize = 64;
/// They take less time than a census gives relays to copy each other's tickets.
const UNANSWERED_PROBES: usize = 15;

#[derive(Clone, Copy)]
struct Answer {
    asked: Mono,
    heard: Mono,
    round_trips: RoundTrips,
    /// Runs of two lost probes or more. Such a link would answer often enough to keep the lease, and could still lose
    /// every command.
    outages: Flapping,
}

#[derive(Default)]
pub struct Relays {
    answers: BTreeMap<u16, Answer>,
    /// When the latest were sent. While this process stalls it sends none, so that is no outage.
    probes: VecDeque<Mono>,
    turn: u8,
    /// The length of its commands. A link may lose only the datagrams that are longer than a bare probe.
    pub command_bytes: usize,
}

impl Relays {
    pub fn probes_in(&self, now: Mono) -> Duration {
        self.probes.front().map_or(Duration::ZERO, |last| (*last + PROBE_INTERVAL).since(now))
    }

    pub fn probe(&mut self, now: Mono, boot: u64, relays: impl IntoIterator<Item = u16>, out: &mut Outbox) {
        self.probes.truncate(PROBES_REMEMBERED - 1);
        self.probes.push_front(now);
        // Two in a row are as long as a command, so a link that loses those flaps.
        self.turn = (self.turn + 1) % 3;
        let padding = Padding(if self.turn == 0 { 0 } else { self.command_bytes });
        for relay in relays {
            out.send(
                Role::Relay.node(relay),
                Message::Control(ControlMessage::Probe { boot, sent: now, padding }),
            );
        }
    }

    pub fn on_answer(&mut self, now: Mono, relay: u16, asked: Mono) {
        let known = self.answers.get(&relay);
        let mut round_trips =
            known.map_or(RoundTrips::new(PROBE_INTERVAL, PROMPT_ROUND_TRIP), |known| known.round_trips);
        if round_trips.on_answer(now, asked) {
            let (before, mut outages) =
                known.map_or((asked, Flapping::default()), |it| (it.asked, it.outages));
            if self.probes.iter().take_while(|sent| **sent > before).filter(|sent| **sent < asked).count()
                >= 2
            {
                outages.on_recovery(now);
            }
            self.answers.insert(relay, Answer { asked, heard: now, round_trips, outages });
        }
    }

    /// Whether it has answered of late. A hiccup on the link doesn't count.
    pub fn is_reached(&self, now: Mono, relay: u16) -> bool {
        self.answers.get(&relay).is_some_and(|answer| now.since(answer.heard) < CUT_OFF_AFTER)
    }

    /// Whether it has answered none of many probes. A stall of this process doesn't make it so.
    pub fn is_deaf(&self, relay: u16) -> bool {
        self.probes.get(UNANSWERED_PROBES).copied() > self.answers.get(&relay).map(|answer| answer.heard)
    }

    pub fn contact(&self, now: Mono, relay: u16) -> Contact {
        let answer = self.answers.get(&relay).filter(|answer| now.since(answer.heard) < SILENCE);
        match answer {
            Some(answer) if answer.round_trips.is_prompt(now) && !answer.outages.flaps(now) => {
                Contact::Prompt
            }
            Some(answer) if answer.heard.since(answer.asked) < USABLE_ROUND_TRIP => Contact::Slow,
            _ => Contact::None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_link_that_keeps_dropping_out_is_not_prompt_in_between() {
        let mut relays = Relays::default();
        let mut play = |ms: std::ops::Range<u64>| {
            for now in ms.clone().step_by(20).map(|ms| Mono(ms * 1000)) {
                relays.probe(now, 7, 0..1, &mut Outbox::default());
                if !(100..160).contains(&(now.0 / 1000)) && !(400..460).contains(&(now.0 / 1000)) {
                    relays.on_answer(now, 0, now);
                }
            }
            relays.contact(Mono(ms.end * 1000), 0)
        };
        let contacts = [0..400, 400..600, 600..1900, 1900..2000].map(&mut play);
        assert_eq!(contacts, [Contact::Prompt, Contact::Slow, Contact::Slow, Contact::Prompt]);
    }

    #[test]
    fn a_repeated_answer_shows_nothing() {
        let mut relays = Relays::default();
        relays.on_answer(Mono(1000), 0, Mono(0));
        assert_eq!(relays.contact(Mono(1000), 0), Contact::Prompt);
        relays.on_answer(Mono(90_000), 0, Mono(0));
        assert_eq!(relays.contact(Mono(90_000), 0), Contact::None);
    }
}
