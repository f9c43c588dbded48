//! How a gateway's thread shares its time between its socket, new commits, and the messages and disk results that
//! finish them. Work that can wait is done in place of a rest. The driver and the deterministic simulation both run this, each as a [`Host`].

use std::time::Duration;

use nordlicht_core::Mono;

use crate::Gateway;

/// A wake-up costs as much as 300 readings. So while they flow, the gateway sleeps and takes them in batches: until its
/// next beat, or for as long as a socket takes to fill by a quarter, but at least for this long.
const SHORTEST_NAP: Duration = Duration::from_micros(200);
/// After so much deferred work, the socket is read again before any rest. No nap lets more work than this gather.
const LONGEST_UNREAD: Duration = Duration::from_millis(6);
/// The socket and deferred work take turns of about this length. If one runs over, the other gets as long.
const SLICE: Duration = Duration::from_micros(500);
/// The socket gets no more than this, so that a stall of the thread is not followed by one of its heartbeats.
const LONGEST_SLICE: Duration = Duration::from_millis(20);
/// A tick that took longer may have been paused, and the next one's heartbeat must not wait as long again.
const LONGEST_BETWEEN_TICKS: Duration = Duration::from_millis(200);
/// A thread that sleeps for longer has been denied a core, and has not been idle.
const LONGEST_REST: Duration = Duration::from_millis(75);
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
    /// Readings are being lost: a socket has just overflowed, or they have waited there for too long.
    pub loses: bool,
}

#[derive(Clone, Copy)]
pub enum Step {
    /// One piece of deferred work, such as a commit.
    Work,
    Message,
    /// All of them: a look at the disk that waited behind others would make the disk seem to hang.
    DiskResults,
    /// One piece of the work that is done only in place of a rest.
    Spare,
}

/// What the thread does before its next turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rest {
    None,
    /// It sleeps for this long, or until a message or a disk result comes. Datagrams don't wake it.
    Nap(Duration),
    /// It sleeps until something arrives, or at most for this long.
    Wait(Duration),
}

/// Call [`Self::take`], send the gateway's messages, submit its disk work, rest as told, and repeat.
#[derive(Default)]
pub struct Turns {
    /// Since when the socket has not been found empty.
    queued_since: Option<Mono>,
    /// How long deferred work took in the last turn.
    deferred_for: Duration,
    /// What has arrived since the last nap, as in [`Received::fill`].
    arrived: f64,
    nap: Duration,
    /// When the nap ends. A turn before that leaves the socket alone.
    reads_at: Mono,
    resting_since: Option<Mono>,
    /// After a long tick, other work gets as long. Beats that outlast their period would otherwise leave it no time.
    ticks_at: Mono,
}

impl Turns {
    pub fn take(&mut self, gateway: &mut Gateway, host: &mut impl Host) -> Rest {
        let rest = self.take_urgent(gateway, host);
        if rest == Rest::None {
            return rest;
        }
        let now = host.now();
        gateway.workload.account.caught_up_at = now;
        if host.step(gateway, Step::Spare, now) {
            gateway.workload.account.spare += host.now().since(now).min(LONGEST_REST);
            return Rest::None;
        }
        self.resting_since = Some(now);
        rest
    }

    fn take_urgent(&mut self, gateway: &mut Gateway, host: &mut impl Host) -> Rest {
        let (start, account) = (host.now(), &mut gateway.workload.account);
        if let Some(since) = self.resting_since.take() {
            let rested = start.since(since).min(LONGEST_REST);
            account.idle += rested;
            (account.rested_at, account.caught_up_at) = (since + rested, since + rested);
        }
        (account.at, account.ran) = (start, host.thread_time());

        let mut now = start;
        let is_queued = now >= self.reads_at
            && loop {
                let Received { fill, is_full, loses } = host.receive(gateway, now);
                (now, self.arrived) = (host.now(), self.arrived + fill);
                self.queued_since = is_full.then(|| self.queued_since.unwrap_or(now));
                let account = &mut gateway.workload.account;
                (account.at, account.queued_for) = (now, now.since(self.queued_since.unwrap_or(now)));
                account.emptied_at = if is_full { account.emptied_at } else { now };
                gateway.workload.on_received(loses);
                if !is_full || now.since(start) >= self.deferred_for.clamp(SLICE, LONGEST_SLICE) {
                    break is_full;
                }
            };
        if now >= self.ticks_at {
            host.tick(gateway, now);
            let took = host.now().since(now);
            self.ticks_at =
                if took > LONGEST_SLICE { now + took + took.min(LONGEST_BETWEEN_TICKS) } else { now };
        }

        // What has been taken comes before what has not, or an overload would save ever later and ack ever less.
        let least = if gateway.must_finish_first() { LONGEST_SLICE } else { SLICE };
        let slice = now.since(start).max(least);
        let has_more = defer(now, slice, |step, now| {
            let spare_steps = gateway.workload.spare_steps;
            let (worked, end) = (host.step(gateway, step, now), host.now());
            if gateway.workload.spare_steps != spare_steps {
                gateway.workload.account.spare += end.since(now).min(LONGEST_REST);
            }
            gateway.workload.account.at = end;
            (worked, end)
        });
        self.deferred_for = if gateway.must_finish_first() { SLICE } else { host.now().since(now) };
        // Datagrams have come while it worked, so a rest now would be no sign that it keeps up.
        if has_more || is_queued || self.deferred_for > LONGEST_UNREAD {
            return Rest::None;
        }
        let now = host.now();
        let due = gateway.due(now);
        self.ticks_at = now;
        if start >= self.reads_at {
            if self.arrived == 0.0 {
                return Rest::Wait(due.since(now));
            }
            let slack = 0.25 / std::mem::take(&mut self.arrived);
            self.nap = self.nap.mul_f64(slack.min(1.2)).clamp(SHORTEST_NAP, LONGEST_REST);
            let longest = LONGEST_UNREAD.div_f32(gateway.workload.load().max(0.01));
            self.reads_at = due.min(now + self.nap.min(longest));
        }
        Rest::Nap(self.reads_at.since(now))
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
                    Step::Message | Step::DiskResults | Step::Spare => return (false, Mono(us.get())),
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

    /// Its socket is never empty, and each beat outlasts its period.
    #[derive(Default)]
    struct Swamped {
        received_us: u64,
        ticked_us: u64,
        /// The process stands still for so long in its first tick.
        pause_us: u64,
    }

    impl Host for Swamped {
        fn now(&self) -> Mono {
            Mono(self.received_us + self.ticked_us)
        }

        fn thread_time(&self) -> Duration {
            Duration::ZERO
        }

        fn receive(&mut self, _: &mut Gateway, _: Mono) -> Received {
            self.received_us += 1000;
            Received { fill: 1.0, is_full: true, loses: true }
        }

        fn tick(&mut self, _: &mut Gateway, _: Mono) {
            self.ticked_us += 200_000 + std::mem::take(&mut self.pause_us);
        }

        fn step(&mut self, _: &mut Gateway, _: Step, _: Mono) -> bool {
            false
        }
    }

    fn run(mut host: Swamped, until: Mono) -> Swamped {
        let (me, master) = (nordlicht_core::Role::Gateway.node(0), nordlicht_wire::MasterKey([7; 32]));
        let mut gateway = Gateway::new(me, Vec::new(), master, 0, Default::default(), Default::default());
        let mut turns = Turns::default();
        while host.now() < until {
            turns.take(&mut gateway, &mut host);
        }
        host
    }

    #[test]
    fn beats_that_outlast_their_period_leave_other_work_half_of_the_time() {
        let host = run(Swamped::default(), Mono(4_000_000));
        assert_eq!(host.received_us, host.ticked_us);
    }

    #[test]
    fn a_pause_within_a_tick_does_not_put_off_the_next_one_for_as_long() {
        let host = run(Swamped { pause_us: 10_000_000, ..Swamped::default() }, Mono(10_500_000));
        assert_eq!(host.ticked_us, 10_400_000, "a second tick follows within 0.3 s");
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
