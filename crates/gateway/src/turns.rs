//! How a gateway's thread shares its time between its socket, new commits, and the messages and disk results that
//! finish them. The driver and the deterministic simulation both run this, each as a [`Host`].

use std::time::Duration;

use nordlicht_core::Mono;

use crate::Gateway;

/// A wake-up costs as much as 200 readings. So while they flow, the gateway sleeps and takes them in batches:
/// for as long as a socket takes to fill by a quarter, within these limits.
const SHORTEST_NAP: Duration = Duration::from_micros(200);
const LONGEST_NAP: Duration = Duration::from_millis(6);
const IDLE_WAIT: Duration = Duration::from_millis(10);
/// The socket and deferred work take turns of about this length. If the socket's turn runs over, as in a flood,
/// deferred work gets as long.
const SLICE: Duration = Duration::from_micros(500);
/// For how long datagrams may queue before the gateway takes only new readings.
const HURRIED_AFTER: Duration = Duration::from_millis(15);
/// Messages that have queued get at least this long before the next commit. A gateway that began new commits first
/// would, once overloaded, save readings and never ack them.
const MESSAGES_TURN: Duration = Duration::from_millis(10);

/// The clocks, sockets and disk of a gateway's thread.
pub trait Host {
    fn now(&self) -> Mono;

    /// The processor time that the thread has had so far.
    fn thread_time(&self) -> Duration;

    /// Gives the gateway one batch of the datagrams that wait.
    fn receive(&mut self, gateway: &mut Gateway, now: Mono) -> Received;

    /// Calls [`Gateway::tick`], and sends all messages.
    fn tick(&mut self, gateway: &mut Gateway, now: Mono);

    /// False if there was nothing to do.
    fn step(&mut self, gateway: &mut Gateway, step: Step, now: Mono) -> bool;
}

#[derive(Clone, Copy, Default)]
pub struct Received {
    /// The share of the fullest socket's buffer that the batch had taken up.
    pub fill: f64,
    /// More may wait.
    pub is_full: bool,
}

#[derive(Clone, Copy)]
pub enum Step {
    /// One piece of deferred work, such as a commit.
    Work,
    Message,
    /// All of them: a look at the disk that waited behind others would make the disk seem to hang.
    DiskResults,
}

/// What the thread does before its next turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rest {
    None,
    /// It sleeps for this long, whatever arrives.
    Nap(Duration),
    /// It sleeps until something arrives, or at most for this long.
    Wait(Duration),
}

/// Call [`Self::take`], send the gateway's messages, submit its disk work, rest as told, and repeat.
pub struct Turns {
    /// When the socket was last found empty.
    emptied: Mono,
    /// What has arrived since the last nap, as in [`Received::fill`].
    arrived: f64,
    nap: Duration,
    resting_since: Option<Mono>,
    thread_time: Duration,
}

impl Turns {
    pub fn new(now: Mono, thread_time: Duration) -> Self {
        Self { emptied: now, arrived: 0.0, nap: SHORTEST_NAP, resting_since: None, thread_time }
    }

    pub fn take(&mut self, gateway: &mut Gateway, host: &mut impl Host) -> Rest {
        let (start, before) = (host.now(), std::mem::replace(&mut self.thread_time, host.thread_time()));
        gateway.budget.ran += self.thread_time - before;
        gateway.budget.idle += self.resting_since.take().map_or(Duration::ZERO, |since| start.since(since));

        let mut now = start;
        let is_queued = loop {
            let Received { fill, is_full } = host.receive(gateway, now);
            (now, self.arrived) = (host.now(), self.arrived + fill);
            if !is_full || now.since(start) >= SLICE {
                break is_full;
            }
        };
        if !is_queued {
            self.emptied = now;
        }
        gateway.budget.is_hurried = now.since(self.emptied) > HURRIED_AFTER;
        host.tick(gateway, now);

        let step = |step, now| (host.step(gateway, step, now), host.now());
        if defer(now, now.since(start).max(SLICE), step) || is_queued {
            return Rest::None;
        }
        self.resting_since = Some(host.now());
        if self.arrived == 0.0 {
            return Rest::Wait(IDLE_WAIT);
        }
        let slack = 0.25 / std::mem::take(&mut self.arrived);
        self.nap = self.nap.mul_f64(slack.min(1.2)).clamp(SHORTEST_NAP, LONGEST_NAP);
        Rest::Nap(self.nap)
    }
}

/// Takes steps for about a `slice`. Each says whether it found something to do, and when it ended. True if more may
/// be left.
fn defer(start: Mono, slice: Duration, mut step: impl FnMut(Step, Mono) -> (bool, Mono)) -> bool {
    let mut now = start;
    let mut take = |kind| {
        let worked;
        (worked, now) = step(kind, now);
        (worked, now.since(start))
    };
    loop {
        let (mut worked, _) = take(Step::Work);
        while let (true, spent) = take(Step::Message) {
            worked = true;
            if spent >= slice.max(MESSAGES_TURN) {
                break;
            }
        }
        let (has_results, spent) = take(Step::DiskResults);
        if !(worked || has_results) || spent >= slice {
            return worked || has_results;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    /// The commits made and the messages left after 100 turns, if commits are always due and each brings 15 messages.
    fn overloaded(mut messages: u64) -> (u64, u64) {
        let (us, mut commits) = (Cell::new(0), 0);
        for _ in 0..100 {
            let step = |step, _| {
                let cost_us = match step {
                    Step::Work => 2000,
                    Step::Message if messages > 0 => 200,
                    Step::Message | Step::DiskResults => return (false, Mono(us.get())),
                };
                (commits, messages) = if matches!(step, Step::Work) {
                    (commits + 1, messages + 15)
                } else {
                    (commits, messages - 1)
                };
                us.set(us.get() + cost_us);
                (true, Mono(us.get()))
            };
            assert!(defer(Mono(us.get()), Duration::from_micros(500), step));
        }
        (commits, messages)
    }

    #[test]
    fn messages_do_not_pile_up_behind_commits_that_are_always_due() {
        assert_eq!(overloaded(0), (100, 0));
    }

    #[test]
    fn a_flood_of_messages_leaves_each_turn_a_commit_and_an_end() {
        assert_eq!(overloaded(1_000_000), (100, 1_000_000 + 100 * 15 - 100 * 40));
    }
}
