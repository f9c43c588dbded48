//! One controller's standing in one region: watching, claiming or holding.

use std::collections::BTreeMap;
use std::time::Duration;

use nordlicht_core::Mono;
use nordlicht_core::message::lease::{Answer, Ask, Voters};
use nordlicht_wire::Epoch;

use crate::{STAMP_LIFE, TERM};

/// A claim is repeated only for this long, so all its promises are made within one term, and overlap.
const CLAIM_REPEATS: Duration = TERM.saturating_sub(STAMP_LIFE).saturating_sub(Duration::from_millis(5));
/// How long a claim that met a rival's may still wait for its majority.
const RIVAL_GRACE: Duration = Duration::from_millis(15);

const _: () =
    assert!(CLAIM_REPEATS.as_micros() >= crate::RENEW.as_micros(), "a claim is repeated at least once");

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Phase {
    #[default]
    Watching,
    Claiming {
        epoch: Epoch,
        since: Mono,
    },
    Holding(Lease),
}

/// One coordinator's latest answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Heard {
    sent: Mono,
    free_at: Mono,
    answer: Answer,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Candidacy {
    phase: Phase,
    heard: BTreeMap<u16, Heard>,
    /// For the epoch being claimed or held: when each coordinator's newest granted request was sent.
    grants: BTreeMap<u16, Mono>,
    /// Since when a claim could have been made.
    open_since: Option<Mono>,
    last_claimed: Epoch,
}

impl Candidacy {
    pub fn held(&self, now: Mono) -> Option<Lease> {
        match self.phase {
            Phase::Holding(lease) if now < lease.until => Some(lease),
            _ => None,
        }
    }

    pub fn is_watching(&self) -> bool {
        self.phase == Phase::Watching
    }

    /// None while a lease is left to run out: its commands may still be on their way.
    pub fn ask(&self, now: Mono, able: bool) -> Option<Ask> {
        match self.phase {
            Phase::Watching => Some(Ask::Watch),
            Phase::Claiming { epoch, since } => {
                (now.since(since) < CLAIM_REPEATS).then_some(Ask::Claim(epoch))
            }
            Phase::Holding(lease) => able.then_some(Ask::Renew(lease.epoch)),
        }
    }

    pub fn on_answer(&mut self, now: Mono, from: u16, sent: Mono, answer: Answer, voters: &Voters) {
        if self.heard.get(&from).is_none_or(|heard| heard.sent <= sent) {
            let free_at = now + Duration::from_micros(answer.busy_us.into());
            self.heard.insert(from, Heard { sent, free_at, answer });
        }
        let (epoch, until) = match self.phase {
            Phase::Claiming { epoch, .. } if epoch > voters.floor => (epoch, now),
            Phase::Holding(lease) if now < lease.until => (lease.epoch, lease.until),
            _ => return,
        };
        if answer.granted && answer.epoch == epoch {
            let newest = self.grants.entry(from).or_insert(sent);
            *newest = sent.max(*newest);
            if let Some(start) = voters.majority(|voter| self.grants.get(&voter).copied())
                && start + TERM > until
            {
                assert!(start <= now, "a lease would count from a request that has not been sent");
                assert_eq!(epoch, self.last_claimed, "a lease would have an epoch that was not claimed last");
                self.phase = Phase::Holding(Lease { epoch, until: start + TERM });
            }
        }
    }

    /// Ends a lease that lapsed or a claim that failed, and returns whether it did.
    pub fn expire(&mut self, now: Mono) -> bool {
        let ended = match self.phase {
            Phase::Watching => false,
            Phase::Holding(lease) => now >= lease.until,
            Phase::Claiming { epoch, since } => {
                let outbid = |heard: &Heard| {
                    heard.sent >= since && !heard.answer.granted && heard.answer.epoch >= epoch
                };
                now.since(since) >= if self.heard.values().any(outbid) { RIVAL_GRACE } else { STAMP_LIFE }
            }
        };
        if ended {
            self.phase = Phase::Watching;
            self.grants.clear();
        }
        ended
    }

    /// Starts a claim once a majority has been free for `wait(last holder)`, and returns whether it did.
    pub fn claim(
        &mut self,
        now: Mono,
        able: bool,
        voters: &Voters,
        wait: impl FnOnce(Option<u16>) -> Duration,
    ) -> bool {
        let recent = |voter| self.heard.get(&voter).filter(|heard| now.since(heard.sent) < STAMP_LIFE);
        let free = |voter| recent(voter).filter(|heard| heard.free_at <= now).map(|_| ());
        if self.phase != Phase::Watching || !able || voters.majority(free).is_none() {
            self.open_since = None;
            return false;
        }
        let answers = voters.members().filter_map(recent).map(|heard| heard.answer);
        let (highest, last_holder) = answers.fold((Epoch(0), None), |(highest, holder), answer| {
            (answer.epoch.max(highest), Option::or(holder, answer.last_holder))
        });
        if now.since(*self.open_since.get_or_insert(now)) < wait(last_holder) {
            return false;
        }
        self.last_claimed = highest.max(voters.floor).max(self.last_claimed).plus(1);
        self.phase = Phase::Claiming { epoch: self.last_claimed, since: now };
        true
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Lease {
    pub epoch: Epoch,
    /// No successor is granted before the holder's clock reads this.
    pub until: Mono,
}
