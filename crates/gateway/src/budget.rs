//! One budget for a gateway's thread, with strict classes. `docs/internals/overload.md` explains it.
//!
//! Acks, commits and live readings are always done. The time that they leave fills one bucket, from which the other
//! classes pay, and each class leaves a part of the bucket to those above it. The thread's capacity is never configured:
//! it is the work that was just done, over the share of the time that it took.
//!
//! [`crate::turns`] tells it how the thread spends its time, and what the gateway has done. The gateway calls
//! [`Budget::beat`] twenty times a second.

use std::collections::VecDeque;
use std::time::Duration;

use nordlicht_core::Mono;
use nordlicht_wire::{Credit, WINDOW_MS};

use crate::Counters;

/// The share of the time that the thread may be given work for. The rest shows that it keeps up.
const TARGET: f64 = 0.97;
/// Over this it has had no rest, so it can't tell by how much it is behind.
const RESTLESS: f64 = 0.998;
/// One round of commits. Their load comes in lumps, which a mean over exactly this many beats doesn't show.
const BEATS: usize = 8;
/// The bucket holds the spare capacity of so many seconds. Live readings may wait for that much other work.
const DEPTH_S: f64 = 0.1;
/// After datagrams have queued for the first of these, only live readings are taken. After the second, that has not helped.
const HURRIED_AFTER: Duration = Duration::from_millis(50);
const SWAMPED_AFTER: Duration = Duration::from_millis(500);
/// Whatever the budget, each feeder may have one old reading taken for so many live ones. That makes up for what bad
/// links lose.
pub const LIVE_FOR_EACH_OLD: u32 = 32;
/// Ten minutes of readings take 15 s.
const MOST_CREDIT: f64 = 40.0;
/// If every device began to use its credit at once, they would offer at most so many times the spare capacity.
const OVERBOOKING: f64 = 8.0;
/// The share of its error that the credit corrects in a second. Devices hear of it only with their next ack, so a
/// quicker loop would swing.
const GAIN: f64 = 1.0;
/// A thread that runs for less than this share of the time wakes no others. If it is waiting for a core, so would they.
const SHARE_FROM: f64 = 0.5;
/// The share of the time for which the thread has work, and waits for a core.
const SHORT_OF_CORES: f64 = 0.1;

/// Kinds of work, the most urgent first. Acks and commits come before all, since they finish what was taken.
///
/// [`Repairs`] pay from the bucket, but wait only for a share of their own. No duplicate is acked until both gateways have
/// it, so devices would go on resending, and keep the bucket empty.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    Live,
    Backlog,
    /// Also joins for another gateway's feeders.
    Duplicates,
    /// Sealing.
    Upkeep,
}

/// What a gateway has done, in units of a live reading's cost. The weights need only be roughly right, since the
/// capacity is measured in the same units.
#[derive(Clone, Copy, Debug, Default)]
pub struct Work {
    /// What it can't refuse: live readings, and receiving what it sheds.
    bound: f64,
    /// What it took from the bucket.
    chosen: f64,
    /// The backlog that it was offered, taken or not.
    backlog: f64,
}

impl Work {
    /// An old reading mostly shares its frame and its ack with others.
    const OLD: f64 = 0.75;
    const FETCHED: f64 = 1.0 / 16.0;

    /// `count` gives one of the gateway's counters.
    pub fn of(count: impl Fn(fn(&Counters) -> u64) -> u64) -> Self {
        let count = |counter| count(counter) as f64;
        let (old, duplicates) = (count(|it| it.backlog_accepted), count(|it| it.duplicates_accepted));
        let (unwanted, put_off) =
            (count(|it| it.shed_duplicates + it.shed_joins + it.shed_strays), count(|it| it.shed_backlog));
        let upkeep = count(|it| it.routes_sent) + Self::FETCHED * count(|it| it.readings_fetched);
        Self {
            bound: count(|it| it.frames_opened) - old - duplicates + unwanted / 10.0 + put_off / 32.0,
            chosen: Self::OLD * old + duplicates / 2.0 + upkeep,
            backlog: Self::OLD * (old + put_off),
        }
    }
}

/// Totals since the gateway's start.
#[derive(Clone, Copy, Default)]
pub struct Account {
    pub at: Mono,
    /// For how long the thread has had nothing to do, and has had a core.
    pub idle: Duration,
    pub ran: Duration,
    pub work: Work,
}

pub struct Budget {
    account: Account,
    /// As it was at each of the last beats.
    past: VecDeque<Account>,
    /// For how long the socket has not been found empty.
    queued_for: Duration,
    /// The shares of the time in which the thread had work, had work that it can't refuse, and had a core.
    busy: f64,
    load: f64,
    running: f64,
    /// What flows into the bucket in a second, and what it holds. Work that nobody may be denied can overdraw it.
    spare: f64,
    bucket: f64,
    /// The part of that flow which repairs may take.
    for_repairs: f64,
    /// The old readings that a device may send for each live one.
    credit: f64,
    pub repairs: Repairs,
}

/// Paces the fetching of what a copy lacks. A page can cost more than the bucket holds, so this keeps its debts.
#[derive(Default)]
pub struct Repairs {
    /// In readings: what it may fetch now, and what the last pages had.
    allowance: f64,
    page: f64,
}

impl Repairs {
    fn earn(&mut self, work_per_s: f64, elapsed: Duration) {
        let per_s = work_per_s / Work::FETCHED;
        self.allowance = (self.allowance + per_s * elapsed.as_secs_f64()).min(per_s * DEPTH_S);
    }

    pub fn on_page(&mut self, readings: u64) {
        self.allowance -= readings as f64;
        self.page = (0.75 * self.page).max(readings as f64);
    }

    /// How many may be in flight.
    pub fn pages(&self) -> usize {
        if self.page == 0.0 { 1 } else { (self.allowance / self.page).ceil() as usize }
    }
}

impl Budget {
    pub fn new() -> Self {
        let (account, past, queued_for, busy, load, running, spare, bucket) = Default::default();
        Self {
            account,
            past,
            queued_for,
            busy,
            load,
            running,
            spare,
            bucket,
            credit: 1.0,
            for_repairs: 0.0,
            repairs: Repairs::default(),
        }
    }

    /// Fills the bucket for the time that has passed, and pays for the work that was done.
    pub fn book(&mut self, account: Account, queued_for: Duration) {
        let before = std::mem::replace(&mut self.account, account);
        let earned = self.spare * account.at.since(before.at).as_secs_f64();
        let (paid, depth) = (account.work.chosen - before.work.chosen, self.spare * DEPTH_S);
        self.bucket = (self.bucket + earned - paid).clamp(-depth, depth);
        self.repairs.earn(self.for_repairs, account.at.since(before.at));
        self.queued_for = queued_for;
    }

    /// `seats` are those of the feeders that it owns.
    pub fn beat(&mut self, seats: usize) {
        let (now, last) = (self.account, self.past.back().map_or(self.account.at, |it| it.at));
        self.past.push_back(now);
        let then = self.past[0];
        self.past.drain(..self.past.len().saturating_sub(BEATS));
        let seconds = now.at.since(then.at).as_secs_f64();
        if seconds == 0.0 {
            return;
        }
        let rate = |of: fn(&Account) -> f64| (of(&now) - of(&then)).max(0.0) / seconds;
        let (bound, chosen) = (rate(|it| it.work.bound).max(1.0), rate(|it| it.work.chosen));
        self.busy = (1.0 - rate(|it| it.idle.as_secs_f64())).max(0.0);
        self.running = rate(|it| it.ran.as_secs_f64());
        self.load = self.busy * bound / (bound + chosen);
        let capacity = (bound + chosen) / self.busy.max(0.001);
        self.spare = (TARGET * capacity - bound).max(0.0);
        if self.busy > RESTLESS {
            self.spare /= 2.0;
        }
        let live = (seats as f64 * 1000.0 / WINDOW_MS as f64).max(bound);
        let backlog = rate(|it| it.work.backlog);
        self.for_repairs = (self.spare - backlog).max(self.spare / 2.0).max(Work::FETCHED * live);
        self.steer_credit(backlog, live, now.at.since(last));
    }

    /// Aims at an offer a little over the spare capacity. It can't know how many devices have a backlog, but it never
    /// needs to go below the credit that it could afford for all of them.
    fn steer_credit(&mut self, offered: f64, live: f64, elapsed: Duration) {
        let for_all = (self.spare / (Work::OLD * live)).max(1.0 / f64::from(LIVE_FOR_EACH_OLD));
        let error = (1.05 * for_all * Work::OLD * live / offered).clamp(0.5, 8.0);
        self.credit *= error.powf(GAIN * elapsed.as_secs_f64().min(0.1));
        // A thread that has had hardly any work underrates its capacity.
        let most = OVERBOOKING * for_all.max(1.0 / self.busy - 1.0);
        self.credit = self.credit.clamp(for_all, most.max(2.0)).min(MOST_CREDIT);
    }

    /// The last class that it can afford now.
    pub fn affords(&self) -> Class {
        let depth = self.spare * DEPTH_S;
        match self.bucket {
            left if left <= 0.0 || self.queued_for > HURRIED_AFTER => Class::Live,
            left if left < 0.5 * depth => Class::Backlog,
            left if left < 0.75 * depth => Class::Duplicates,
            _ => Class::Upkeep,
        }
    }

    /// Whether it can't even read all that arrives.
    pub fn is_swamped(&self) -> bool {
        self.queued_for > SWAMPED_AFTER
    }

    pub fn busy(&self) -> f32 {
        self.busy as f32
    }

    /// How busy it would be with only the work that it can't refuse.
    pub fn load(&self) -> f32 {
        self.load as f32
    }

    pub fn credit(&self) -> Credit {
        Credit((self.credit * f64::from(Credit::whole(1).0)) as u16)
    }

    /// Whether other threads' upkeep would take a core from more urgent work.
    pub fn is_short_of_cores(&self) -> bool {
        self.affords() < Class::Upkeep && self.busy - self.running > SHORT_OF_CORES
    }

    pub fn wants_threads(&self) -> bool {
        self.running >= SHARE_FROM
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Live readings a millisecond.
    const LIVE: f64 = 500.0;

    /// What a thread did in the last two of twelve seconds, each in shares of its time.
    #[derive(Debug, Default)]
    struct Shares {
        backlog: f64,
        shed: f64,
        duplicates: f64,
        upkeep: f64,
        /// The most work that ever waited.
        queued_ms: f64,
    }

    /// Live readings take the share `load` of the time. The share `behind` of the devices has a backlog, whose readings
    /// really cost `cost` live ones, and hears of the credit half a second late. Duplicates and upkeep have no end.
    fn play(load: f64, behind: f64, cost: f64) -> (Budget, Shares) {
        let (mut budget, mut account, mut shares) = (Budget::new(), Account::default(), Shares::default());
        let (mut told, mut queued_ms) = (VecDeque::from([MOST_CREDIT; 500]), 0.0);
        for ms in 0..12_000 {
            let (class, offered) = (budget.affords(), behind * told.pop_front().unwrap());
            let taken = |of: Class, offered: f64| if class >= of { offered } else { 0.0 };
            let old = taken(Class::Backlog, offered);
            let (duplicates, upkeep) = (taken(Class::Duplicates, 10.0), taken(Class::Upkeep, 10.0));
            queued_ms += load * (1.0 + cost * old + duplicates + upkeep) - 1.0;
            account.idle += Duration::from_secs_f64((-queued_ms).max(0.0) / 1000.0);
            (account.at, queued_ms) = (Mono(1000 * ms), queued_ms.max(0.0));
            account.work.bound += LIVE;
            account.work.chosen += LIVE * (Work::OLD * old + duplicates + upkeep);
            account.work.backlog += LIVE * Work::OLD * offered;
            budget.book(account, Duration::ZERO);
            if ms % 50 == 0 {
                budget.beat(200 * LIVE as usize);
            }
            told.push_back(budget.credit);
            let share = if ms < 10_000 { 0.0 } else { load / 2000.0 };
            shares.backlog += share * cost * old;
            shares.shed += share * cost * (offered - old);
            shares.duplicates += share * duplicates;
            shares.upkeep += share * upkeep;
            shares.queued_ms = shares.queued_ms.max(queued_ms);
        }
        (budget, shares)
    }

    #[test]
    fn a_backlog_gets_the_time_that_live_readings_leave_whatever_it_really_costs() {
        for (load, behind, cost) in itertools::iproduct!([0.1, 0.45, 0.7], [0.6, 1.0], [0.5, 0.75, 1.2]) {
            let (_, shares) = play(load, behind, cost);
            let case = format!("{load}, {behind}, {cost}: {shares:?}");
            assert!(shares.backlog > 0.85 * (1.0 - load) && shares.shed < 0.1 * shares.backlog, "{case}");
            assert!(shares.queued_ms < 300.0, "{case}");
        }
    }

    #[test]
    fn duplicates_get_what_a_backlog_leaves_and_upkeep_what_they_leave() {
        let (budget, shares) = play(0.5, 0.1, 0.75);
        assert!(shares.shed == 0.0 && shares.backlog + shares.duplicates > 0.45, "{shares:?}");
        assert!(shares.upkeep == 0.0 && (budget.load() - 0.5).abs() < 0.01, "{shares:?}");
    }

    #[test]
    fn a_saturated_gateway_takes_only_live_readings_and_an_idle_one_gives_the_most_credit() {
        let (budget, shares) = play(1.0, 1.0, 0.75);
        assert_eq!((budget.affords(), shares.backlog, shares.duplicates), (Class::Live, 0.0, 0.0));
        assert_eq!(budget.credit().readings(), 1.0 / 32.0);
        assert_eq!(play(0.01, 1.0, 0.75).0.credit().readings(), MOST_CREDIT);
    }
}
