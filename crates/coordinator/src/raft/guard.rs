//! The guard against a voter that has forgotten what it promised.
//!
//! An old disk looks like a good one, so every start is suspect. A coordinator first asks the others what they
//! have, and takes their highest vote as its own. Until it has caught up, it then votes, for itself or another,
//! only for a log that has all that they have, and all that any node's map shows to have been committed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use nordlicht_core::{ClusterTime, Mono};
use openraft::EntryPayload;
use serde::{Deserialize, Serialize};

use super::file::Contents;
use super::record::Origin;
use super::{Index, LogId, Vote};

/// How long to wait for more than a bare majority. Every running node's heartbeat arrives within it too.
const PATIENCE: Duration = Duration::from_millis(250);
/// A coordinator that falls silent no longer sets the bar, since its last entries may never have been committed.
const ANSWER_LIFE: Duration = Duration::from_millis(500);

/// Disks that lost power together last saved their marks within this of each other.
const TOGETHER_US: u64 = 1_200_000;

/// What one coordinator has.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LogStatus {
    pub vote: Option<Vote>,
    pub last_log: Option<LogId>,
    /// By its log: one set, or two during a change.
    pub voters: Vec<BTreeSet<Index>>,
    /// Its disk shows no sign of loss.
    pub whole: bool,
    /// It has caught up since it started.
    pub trusted: bool,
    /// By its disk, when it was last part of a working majority.
    pub in_majority: ClusterTime,
    pub origin: Option<Origin>,
    /// Its log names the cluster whose keys it has.
    pub named: bool,
    /// Its log was put there by somebody else, so it may be a backup.
    pub copied: bool,
}

impl LogStatus {
    pub fn of(contents: &Contents, trusted: bool) -> Self {
        let in_log = contents.entries.iter().rev().find_map(|entry| match &entry.payload {
            EntryPayload::Membership(members) => Some(members),
            _ => None,
        });
        let members =
            in_log.or(contents.snapshot.as_ref().map(|(meta, _)| meta.last_membership.membership()));
        let voters = members.map(|members| members.get_joint_config().clone()).unwrap_or_default();
        Self {
            vote: contents.vote,
            last_log: contents.last_log_id(),
            voters,
            whole: contents.whole,
            trusted,
            in_majority: contents.mark.in_majority,
            origin: contents.origin,
            named: contents.cluster.is_some(),
            copied: contents.copied,
        }
    }
}

/// The most that this coordinator can have promised or stored before it started.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Bar {
    pub vote: Option<Vote>,
    last_log: Option<LogId>,
    seen_version: u64,
    /// The logs may all be backups, the newest of them from this time.
    pub restored_to: Option<ClusterTime>,
}

impl Bar {
    pub fn admits(&self, candidate: Option<LogId>) -> bool {
        candidate >= self.last_log && candidate.map_or(0, |last| last.index) >= self.seen_version
    }

    /// Nobody knows of a cluster.
    pub fn is_blank(&self) -> bool {
        self.seen_version == 0 && self.last_log.is_none_or(|last| last.index == 0)
    }
}

pub struct Guard {
    me: Index,
    started: Mono,
    /// The voters to assume while no log names any.
    configured: BTreeSet<Index>,
    answers: BTreeMap<Index, (Mono, LogStatus)>,
}

impl Guard {
    pub fn new(me: Index, now: Mono, configured: BTreeSet<Index>) -> Self {
        Self { me, started: now, configured, answers: BTreeMap::new() }
    }

    /// `log_status` must answer a question asked since this coordinator started.
    pub fn on_answer(&mut self, now: Mono, from: Index, log_status: LogStatus) {
        self.answers.insert(from, (now, log_status));
    }

    pub fn to_ask(&self, own: &LogStatus) -> BTreeSet<Index> {
        let log_statuses = self.answers.values().map(|(_, log_status)| log_status).chain([own]);
        let log_statuses = log_statuses.filter(|log_status| !Origin::differ(own.origin, log_status.origin));
        let named = log_statuses.flat_map(|log_status| log_status.voters.iter().flatten());
        named.chain(&self.configured).copied().filter(|&other| other != self.me).collect()
    }

    pub fn whose_log(&self, now: Mono, own: &LogStatus) -> Verdict {
        judge(own, &self.recent(now).collect(), &self.configured, now.since(self.started) < PATIENCE)
    }

    fn recent(&self, now: Mono) -> impl Iterator<Item = (Index, &LogStatus)> {
        let recent = self.answers.iter().filter(move |(_, (at, _))| now.since(*at) < ANSWER_LIFE);
        recent.map(|(&other, (_, log_status))| (other, log_status))
    }

    /// None while too few have answered. `seen_version` is the newest map that any node has shown, or 0.
    pub fn bar(&self, now: Mono, own: &LogStatus, seen_version: u64) -> Option<Bar> {
        // An empty coordinator can't tell which is the stranger, so it takes no log while they differ.
        let differs = |(_, one): &(Index, &LogStatus)| {
            let mut others = self.recent(now).map(|(_, other)| other).filter(|_| own.origin.is_none());
            Origin::differ(own.origin, one.origin)
                || others.any(|other| Origin::differ(one.origin, other.origin))
        };
        let known: BTreeMap<Index, &LogStatus> =
            self.recent(now).filter(|answer| !differs(answer)).chain([(self.me, own)]).collect();
        let newest = known.values().max_by_key(|log_status| log_status.last_log)?;
        let sets =
            if newest.voters.is_empty() { std::slice::from_ref(&self.configured) } else { &newest.voters };
        let last_majority = known.values().map(|log_status| log_status.in_majority).max()?;
        let enough = |voters: &BTreeSet<Index>| {
            let count = |holds: &dyn Fn(&LogStatus) -> bool| {
                voters
                    .iter()
                    .filter(|voter| known.get(voter).is_some_and(|log_status| holds(log_status)))
                    .count()
            };
            let (answered, majority) = (count(&|_| true), voters.len() / 2 + 1);
            // Then every majority that this coordinator was part of has another member among those heard.
            let certain =
                answered == voters.len() || count(&|log_status| log_status.trusted) + majority > voters.len();
            // A bare majority must be able to serve, if running nodes vouch for its log or its disks stopped
            // together. One that stopped earlier may be a backup, of a time before entries that only it shared.
            let vouched = count(&|log_status| {
                log_status.whole && log_status.in_majority.0 + TOGETHER_US >= last_majority.0
            }) >= majority
                || answered >= majority && seen_version > 0;
            certain || vouched && now.since(self.started) >= PATIENCE
        };
        let vote = known.values().filter_map(|log_status| log_status.vote).max_by_key(|vote| vote.leader_id);
        // Only a running cluster, or a majority of original disks, shows that nothing has been rolled back.
        let is_original =
            |voter: &&Index| known.get(voter).is_some_and(|it| !it.copied && it.last_log.is_some());
        let is_sound = seen_version > 0
            || known.values().any(|log_status| log_status.trusted)
            || sets.iter().all(|voters| 2 * voters.iter().filter(is_original).count() > voters.len());
        let restored_to =
            (!is_sound && known.values().any(|log_status| log_status.copied)).then_some(newest.in_majority);
        sets.iter().all(enough).then_some(Bar { vote, last_log: newest.last_log, seen_version, restored_to })
    }
}

#[derive(Debug, PartialEq)]
pub enum Verdict {
    Own,
    Undecided,
    /// These coordinators have the cluster's real log.
    Stranger(Vec<Index>),
}

/// Whose the log is, by the answers of the `others`. `patient` is true while more may still be expected.
pub fn judge(
    own: &LogStatus,
    others: &BTreeMap<Index, &LogStatus>,
    configured: &BTreeSet<Index>,
    patient: bool,
) -> Verdict {
    let (foreign, kin): (BTreeMap<Index, &LogStatus>, BTreeMap<Index, &LogStatus>) =
        others.iter().partition(|(_, other)| Origin::differ(own.origin, other.origin));
    let is_majority = |count: usize| 2 * count > configured.len();
    let outranks = |other: &&LogStatus| other.trusted || other.named && !own.named;
    if foreign.values().any(outranks) || is_majority(foreign.len()) {
        return Verdict::Stranger(foreign.into_keys().collect());
    }
    let alike = kin.values().filter(|other| other.origin == own.origin).count();
    let unopposed =
        foreign.is_empty() && is_majority(1 + kin.len()) && (!patient || 1 + kin.len() >= configured.len());
    let vouched = kin.values().any(|other| other.trusted);
    // A log from a cluster of one needs no votes, so even a named one first gives the others time to object.
    if own.named && !patient || is_majority(1 + alike) || unopposed || vouched {
        Verdict::Own
    } else {
        Verdict::Undecided
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether coordinator 0 takes the cluster for restored, having heard logs that are copies or not.
    fn seems_restored(copied: &[bool]) -> bool {
        let last_log = Some(LogId::new(Vote::new(1, 0).leader_id, 9));
        let status = |copied| LogStatus { last_log, whole: true, copied, ..LogStatus::default() };
        let (mut guard, now) = (Guard::new(0, Mono(0), [0, 1, 2].into()), Mono(0) + PATIENCE);
        (1..).zip(&copied[1..]).for_each(|(from, copied)| guard.on_answer(now, from, status(*copied)));
        guard.bar(now, &status(copied[0]), 0).unwrap().restored_to.is_some()
    }

    #[test]
    fn a_copy_is_no_backup_only_beside_a_majority_of_originals() {
        assert!(!seems_restored(&[true, false, false]) && !seems_restored(&[false, false, true]));
        assert!(!seems_restored(&[false, false]));
        assert!(seems_restored(&[true, true, false]) && seems_restored(&[false, true]));
    }
}
