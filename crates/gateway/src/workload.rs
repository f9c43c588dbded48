//! How a gateway's thread has lately spent its time. `docs/internals/overload.md` says what follows from that.
//!
//! Nothing here is an estimate. [`crate::turns`] tells what the thread has done, and the gateway calls
//! [`Workload::beat`] twenty times a second.

use std::collections::VecDeque;
use std::time::Duration;

use nordlicht_core::Mono;

/// One round of commits. Their load comes in lumps, which a mean over exactly this many beats doesn't show.
const BEATS: usize = 8;
/// For so long after a rest, work that could wait is done at once. Live readings may wait that long for such work.
const LATELY: Duration = Duration::from_millis(50);
const KEEPS_UP_WITHIN: Duration = Duration::from_millis(200);
const SWAMPED_AFTER: Duration = Duration::from_millis(500);
/// Dropping what has waited empties the sockets, so a flood is over only once nothing has been lost for so long.
const FLOOD_LASTS: Duration = Duration::from_millis(500);
/// So long after a thread was swamped or stood still, devices' readings still have the gaps of that.
const GAPS_LAST: Duration = Duration::from_secs(1);
/// A thread that runs urgent work for less than this share of the time wakes no others. If it is waiting for a core, so would they.
const SHARE_FROM: f64 = 0.5;
/// The share of the time for which the thread has work, and waits for a core.
const SHORT_OF_CORES: f64 = 0.1;
/// A thread that waits for a core has time enough only while it is less busy than this. Placement takes 0.8 for full.
const BUSY_WITH_TIME: f64 = 0.75;

/// The thread's time since the gateway's start.
#[derive(Clone, Copy, Default)]
pub struct Account {
    pub at: Mono,
    /// For how long the thread has rested, has done work that could wait, and has had a core.
    pub idle: Duration,
    pub spare: Duration,
    pub ran: Duration,
    /// When it last had no work at all, and no urgent work.
    pub rested_at: Mono,
    pub caught_up_at: Mono,
    /// When the socket was last found empty, and for how long the thread has been trying to empty it.
    pub emptied_at: Mono,
    pub queued_for: Duration,
}

#[derive(Default)]
pub struct Workload {
    pub account: Account,
    /// The account as it was at each of the last beats.
    past: VecDeque<Account>,
    /// The shares of the time in which the thread had work, had urgent work, and had a core.
    busy: f64,
    load: f64,
    running: f64,
    gaps_until: Mono,
    flooded_until: Mono,
    /// Counts the steps of work that could have waited, so that their time is kept out of the load.
    pub spare_steps: u64,
}

impl Workload {
    pub fn beat(&mut self) {
        let now = self.account;
        if self.is_swamped()
            || self.is_flooded()
            || self.past.back().is_some_and(|last| now.at.since(last.at) > SWAMPED_AFTER)
        {
            self.gaps_until = now.at + GAPS_LAST;
        }
        self.past.push_back(now);
        let then = self.past[0];
        self.past.drain(..self.past.len().saturating_sub(BEATS));
        let seconds = now.at.since(then.at).as_secs_f64();
        if seconds > 0.0 {
            let share =
                |of: fn(&Account) -> Duration| of(&now).saturating_sub(of(&then)).as_secs_f64() / seconds;
            self.busy = (1.0 - share(|it| it.idle)).max(0.0);
            self.load = (self.busy - share(|it| it.spare)).max(0.0);
            self.running = share(|it| it.ran);
        }
    }

    /// Whether the thread has just been out of work of any kind.
    pub fn has_rested(&self) -> bool {
        self.account.at.since(self.account.rested_at) < LATELY
    }

    /// Whether the thread has just been out of urgent work.
    pub fn has_caught_up(&self) -> bool {
        self.account.at.since(self.account.caught_up_at) < LATELY
    }

    /// Whether the thread has been behind for so short a time that no live reading is near being late.
    pub fn keeps_up(&self) -> bool {
        self.account.at.since(self.account.caught_up_at) < KEEPS_UP_WITHIN
    }

    /// Whether it can't even read all that arrives.
    pub fn is_swamped(&self) -> bool {
        self.account.queued_for > SWAMPED_AFTER
    }

    /// Whether gaps in the readings that come now may be the gateway's own fault.
    pub fn has_caused_gaps(&self) -> bool {
        self.account.at < self.gaps_until
    }

    /// The sockets have been read, and the gateway `loses` readings there or not.
    pub fn on_received(&mut self, loses: bool) {
        if loses && (self.is_swamped() || self.is_flooded()) {
            self.flooded_until = self.account.at + FLOOD_LASTS;
        }
    }

    /// Whether it is swamped and loses readings, and so had better choose which. Until then it may yet catch up without any
    /// loss, and every device has its acks, if late.
    pub fn is_flooded(&self) -> bool {
        self.account.at < self.flooded_until
    }

    pub fn busy(&self) -> f32 {
        self.busy as f32
    }

    /// How busy it is with urgent work alone.
    pub fn load(&self) -> f32 {
        self.load as f32
    }

    /// Whether side work would take a core from more urgent work.
    pub fn is_short_of_cores(&self) -> bool {
        (!self.has_rested() || self.busy > BUSY_WITH_TIME) && self.busy - self.running > SHORT_OF_CORES
    }

    pub fn wants_threads(&self) -> bool {
        self.running * self.load >= SHARE_FROM * self.busy.max(SHARE_FROM)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Beats follow for so long, and each has 10 ms of rest and 15 of work that could wait.
    fn run(workload: &mut Workload, ms: u64) {
        for _ in 0..ms / 50 {
            let account = &mut workload.account;
            (account.at, account.ran) =
                (account.at + Duration::from_millis(50), account.ran + Duration::from_millis(40));
            account.idle += Duration::from_millis(10);
            account.spare += Duration::from_millis(15);
            workload.beat();
        }
    }

    #[test]
    fn work_that_could_wait_makes_a_thread_busy_and_is_no_load() {
        let workload = &mut Workload::default();
        run(workload, 1000);
        assert_eq!([workload.busy(), workload.load()].map(|it| (100.0 * it).round()), [80.0, 50.0]);
    }

    #[test]
    fn a_thread_that_has_stood_still_takes_the_blame_for_a_second() {
        let workload = &mut Workload::default();
        let blamed = [(0, 1000), (10, 900), (0, 200)].map(|(pause_s, ms)| {
            workload.account.at = workload.account.at + Duration::from_secs(pause_s);
            run(workload, ms);
            workload.has_caused_gaps()
        });
        assert_eq!(blamed, [false, true, false]);
    }

    #[test]
    fn it_is_flooded_from_a_loss_while_swamped_until_the_losses_end() {
        let mut workload = Workload::default();
        let steps = [(100, true), (600, false), (700, true), (0, true), (0, false), (0, false), (0, true)];
        let flooded = steps.map(|(queued_ms, loses)| {
            workload.account.at = workload.account.at + Duration::from_millis(300);
            workload.account.queued_for = Duration::from_millis(queued_ms);
            workload.on_received(loses);
            workload.is_flooded()
        });
        assert_eq!(flooded, [false, false, true, true, true, false, false]);
    }
}
