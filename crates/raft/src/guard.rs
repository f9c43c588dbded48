//! The guard against a voter that has forgotten what it promised.
//!
//! An old disk looks like a good one, so every start is suspect. A coordinator first asks the others what they
//! have, and takes their highest vote as its own. It goes on only if every majority has a member among them whose log
//! is an original, or if an operator has put copies in place. Until it has caught up, it then votes, for itself or
//! another, only for a log that has all that they have.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use nordlicht_core::{ClusterTime, Mono, NodeInfo, NodeState};
use nordlicht_state::Restore;
use openraft::EntryPayload;
use serde::{Deserialize, Serialize};

use super::agreement::Digest;
use super::file::Contents;
use super::origin::Copied;
use super::record::Origin;
use super::{Index, LogId, Vote};
use crate::{Seen, TOGETHER};

/// How long to wait for more than a bare majority. Every running node's heartbeat arrives within it too.
const WAIT_FOR_ALL_VOTERS: Duration = Duration::from_millis(250);
/// How long to wait for the rest before a start that needs a `resume`, since coordinators that were stopped one after
/// the other mostly return so too. Nothing is commanded meanwhile, and an order waits for longer than this.
const STRAGGLERS: Duration = Duration::from_secs(10);
/// A coordinator that falls silent no longer sets the bar, since its last entries may never have been committed.
const ANSWER_LIFE: Duration = Duration::from_millis(500);

/// Coordinators that start together should come to the same term.
const TERM_STEP_MS: u64 = 250;
/// The vote that begins a history names no coordinator. Raft never stands again on a node that meets a later vote for
/// itself, which it didn't cast.
const NOBODY: Index = Index::MAX;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    #[default]
    Waiting,
    /// Its Raft runs, and it has yet to catch up.
    Joining,
    /// The same, and it will begin a new history.
    Beginning,
    /// It has caught up since it started.
    Trusted,
}

/// What one coordinator has.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LogStatus {
    pub vote: Option<Vote>,
    pub last_log: Option<LogId>,
    /// No entry of its log has a higher version.
    pub reach: u64,
    /// By its log: one set, or two during a change.
    pub voters: Vec<BTreeSet<Index>>,
    /// Its disk shows no sign of loss.
    pub whole: bool,
    /// Some of its file could not be read.
    pub damaged: bool,
    pub phase: Phase,
    /// By its disk, when it was last part of a working majority.
    pub in_majority: ClusterTime,
    /// The coordinators that are down by its map.
    pub down: BTreeSet<Index>,
    /// By its wall clock, and no earlier than its disk says.
    pub time: ClusterTime,
    pub origin: Option<Origin>,
    /// Its log names the cluster whose keys it has.
    pub named: bool,
    /// Its log was put there by somebody else, so it may be a backup.
    pub copied: Option<Copied>,
    pub digest: Option<Digest>,
    /// It has watched the cluster since it was last part of a majority.
    pub has_watched: bool,
}

impl LogStatus {
    pub fn of(contents: &Contents, phase: Phase, wall_us: u64) -> Self {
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
            reach: contents.reach(),
            voters,
            whole: contents.whole,
            damaged: contents.damaged,
            phase,
            in_majority: contents.mark.in_majority,
            down: contents.down.clone(),
            time: contents.mark.in_majority.max(ClusterTime(wall_us)),
            origin: contents.origin,
            named: contents.cluster.is_some(),
            copied: contents.copied,
            digest: None,
            has_watched: false,
        }
    }

    pub fn is_trusted(&self) -> bool {
        self.phase == Phase::Trusted
    }

    fn is_original(&self) -> bool {
        self.whole && self.copied.is_none()
    }
}

/// The most that this coordinator can have promised or stored before it started.
#[derive(Clone, Debug, PartialEq)]
pub struct Bar {
    pub vote: Option<Vote>,
    pub last_log: Option<LogId>,
    /// No other coordinator is running, so a new history begins.
    pub begins: bool,
    /// The logs may lack confirmed orders: they are an operator's copies, or nothing shows that one is no snapshot.
    pub restore: Option<Restore>,
    /// Nobody knows of a cluster.
    pub is_blank: bool,
}

/// Why a coordinator waits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Wait {
    #[error("too few coordinators answer whose disks are whole and stopped together")]
    TooFew,
    #[error(
        "most coordinators' logs are missing, damaged or copies, and the others may lack confirmed orders; bring a \
         disk back, or restore: copy the best raft.log to every coordinator"
    )]
    TooFewOriginals,
    #[error(
        "a node has had a newer map than these logs show, so a coordinator that is away has later entries"
    )]
    Behind,
    #[error(
        "a disk stopped earlier than the others, and may be a snapshot; unless a further coordinator answers within \
         {} s, the cluster starts with the emergency stop on",
        STRAGGLERS.as_secs()
    )]
    Stragglers,
}

pub struct Guard {
    me: Index,
    started: Mono,
    /// When a coordinator last answered for the first time.
    joined: Mono,
    /// The coordinators of the config. They are the voters while no log names any.
    configured: BTreeMap<Index, SocketAddr>,
    answers: BTreeMap<Index, (Mono, LogStatus)>,
}

impl Guard {
    pub fn new(me: Index, now: Mono, configured: BTreeMap<Index, SocketAddr>) -> Self {
        Self { me, started: now, joined: now, configured, answers: BTreeMap::new() }
    }

    /// `log_status` must answer a question asked since this coordinator started.
    pub fn on_answer(&mut self, now: Mono, from: Index, log_status: LogStatus) {
        if self.answers.insert(from, (now, log_status)).is_none() {
            self.joined = now;
        }
    }

    pub fn to_ask(&self, own: &LogStatus) -> BTreeSet<Index> {
        let log_statuses = self.answers.values().map(|(_, log_status)| log_status).chain([own]);
        let log_statuses = log_statuses.filter(|log_status| !Origin::differ(own.origin, log_status.origin));
        let named = log_statuses.flat_map(|log_status| log_status.voters.iter().flatten());
        named.chain(self.configured.keys()).copied().filter(|&other| other != self.me).collect()
    }

    pub fn whose_log(&self, now: Mono, own: &LogStatus) -> Verdict {
        judge(
            own,
            &self.recent(now).collect(),
            self.configured.len(),
            now.since(self.started) < WAIT_FOR_ALL_VOTERS,
        )
    }

    fn recent(&self, now: Mono) -> impl Iterator<Item = (Index, &LogStatus)> {
        let recent = self.answers.iter().filter(move |(_, (at, _))| now.since(*at) < ANSWER_LIFE);
        recent.map(|(&other, (_, log_status))| (other, log_status))
    }

    pub fn bar(&self, now: Mono, own: &LogStatus, seen: Seen) -> Result<Bar, Wait> {
        // An empty coordinator can't tell which is the stranger, so it takes no log while they differ.
        let differs = |(_, one): &(Index, &LogStatus)| {
            let mut others = self.recent(now).map(|(_, other)| other).filter(|_| own.origin.is_none());
            Origin::differ(own.origin, one.origin)
                || others.any(|other| Origin::differ(one.origin, other.origin))
        };
        let known = self.recent(now).filter(|answer| !differs(answer)).chain([(self.me, own)]).collect();
        let poll = Poll { known, seen, has_waited: now.since(self.started) >= WAIT_FOR_ALL_VOTERS };
        let newest = poll.all().max_by_key(|log_status| log_status.last_log).unwrap_or(own);
        let configured = [self.configured.keys().copied().collect()];
        let sets = if newest.voters.is_empty() { &configured[..] } else { &newest.voters };
        let all_answer = sets.iter().flatten().all(|voter| poll.known.contains_key(voter));
        // The config may be older than the backup. The voters that it lacks then start too, and must not be left a
        // majority of their own, as they would be beyond a cut.
        let may_drop_voters = sets.iter().filter(|voters| voters.len() > configured[0].len()).all(|voters| {
            let has_all = configured[0].iter().all(|it| poll.known.contains_key(it));
            poll.has_waited && (has_all || is_majority(poll.count(voters, |_| true), voters))
        });
        let proof =
            sets.iter().try_fold(Proof::Whole, |proof, voters| Ok(proof.min(poll.prove(voters, newest)?)));
        let restore = match proof {
            Ok(Proof::Whole) => None,
            Ok(Proof::Lacking) if now.since(self.joined) < STRAGGLERS => return Err(Wait::Stragglers),
            Ok(Proof::Lacking) => {
                let last_index = newest.last_log.map_or(0, |id| id.index);
                Some(Restore { ends: newest.in_majority, last_index, coordinators: None })
            }
            // Some of the backup's voters have been replaced since. A coordinator that came first may have written that
            // into its log already, where the state doesn't have it yet.
            Err(_)
                if (sets == configured || !all_answer && may_drop_voters)
                    && poll.is_restored(&configured[0]) =>
            {
                let info =
                    |peer| NodeInfo { peer, public: None, site: String::new(), state: NodeState::Down };
                poll.restore(Some(
                    self.configured.iter().map(|(&it, &peer)| (it as u16, info(peer))).collect(),
                ))
            }
            Err(_) if sets.iter().all(|voters| poll.is_restored(voters)) => poll.restore(None),
            Err(wait) => return Err(wait),
        };
        let any = |phase| poll.all().any(|log_status| log_status.phase == phase);
        let runs = any(Phase::Trusted) || any(Phase::Joining) && !any(Phase::Beginning);
        let begins = restore.is_some() || poll.is_founded() && !runs;
        let leap = (begins && !any(Phase::Beginning)).then(|| Vote::new(poll.first_term(newest), NOBODY));
        let votes = poll.all().filter_map(|log_status| log_status.vote).chain(leap);
        let is_blank = seen.in_use == 0 && newest.last_log.is_none_or(|last| last.index == 0);
        Ok(Bar {
            vote: votes.max_by_key(|vote| vote.leader_id),
            last_log: newest.last_log,
            begins,
            restore,
            is_blank,
        })
    }
}

/// Of the claim that a log has every entry that was committed.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Proof {
    /// Waiting for good would keep a majority from confirming a stop, so it goes on with the stop on.
    Lacking,
    Whole,
}

/// The coordinators that have answered, and this one.
struct Poll<'a> {
    known: BTreeMap<Index, &'a LogStatus>,
    seen: Seen,
    has_waited: bool,
}

impl Poll<'_> {
    fn all(&self) -> impl Iterator<Item = &LogStatus> {
        self.known.values().copied()
    }

    fn count(&self, voters: &BTreeSet<Index>, holds: impl Fn(&LogStatus) -> bool) -> usize {
        voters
            .iter()
            .filter(|voter| self.known.get(voter).is_some_and(|log_status| holds(log_status)))
            .count()
    }

    fn is_founded(&self) -> bool {
        self.all().any(|log_status| log_status.origin.is_some())
    }

    /// Whether every majority has a member whose disk has kept what it confirmed.
    fn is_sound(&self, voters: &BTreeSet<Index>) -> bool {
        // Founders may never have taken part, but not most of them.
        let absent = self.count(voters, |it| it.origin.is_none() && it.last_log.is_none());
        meets_every_majority(self.count(voters, LogStatus::is_original), voters)
            && !(self.is_founded() && is_majority(absent, voters))
    }

    /// Whether the `newest` log has every entry that was committed.
    fn prove(&self, voters: &BTreeSet<Index>, newest: &LogStatus) -> Result<Proof, Wait> {
        let answered = self.count(voters, |_| true);
        if meets_every_majority(self.count(voters, LogStatus::is_trusted), voters) {
            return Ok(Proof::Whole);
        }
        if answered == voters.len() {
            let is_new = !self.is_founded() && self.all().all(|log_status| !log_status.damaged);
            return (self.is_sound(voters) || is_new).then_some(Proof::Whole).ok_or(Wait::TooFewOriginals);
        }
        if !self.has_waited || !is_majority(answered, voters) {
            return Err(Wait::TooFew);
        }
        if !self.is_sound(voters) {
            return Err(Wait::TooFewOriginals);
        }
        if self.is_founded() && self.seen.ever > newest.reach {
            return Err(Wait::Behind);
        }
        // A bare majority must be able to serve if its disks stopped together. One that stopped earlier may be a
        // snapshot, from before entries that it shared only with one that is away.
        let last_majority = self.all().map(|log_status| log_status.in_majority.0).max().unwrap_or(0);
        let suffices = |may_be_early: &dyn Fn(&Index) -> bool| {
            let stopped_last =
                |it: &LogStatus| it.in_majority.0 + TOGETHER.as_micros() as u64 >= last_majority;
            let is_believed = |voter: &&Index| {
                self.known
                    .get(voter)
                    .is_some_and(|it| it.is_original() && (stopped_last(it) || may_be_early(voter)))
            };
            meets_every_majority(voters.iter().filter(is_believed).count(), voters)
        };
        if suffices(&|_| false) {
            return Ok(Proof::Whole);
        }
        // If it was seen to go, its age is no surprise. But it may have been back while nobody here was watching.
        if !suffices(&|voter| self.seen.in_use > 0 && newest.down.contains(voter)) {
            return Err(Wait::TooFew);
        }
        Ok(if self.all().any(|it| it.has_watched) { Proof::Whole } else { Proof::Lacking })
    }

    /// A folder that has merely moved is a copy too, so one that is away is waited for unless the copies are
    /// plainly meant to replace it.
    fn is_restored(&self, voters: &BTreeSet<Index>) -> bool {
        let (answered, copies) = (self.count(voters, |_| true), self.count(voters, |it| it.copied.is_some()));
        let is_meant = is_majority(copies, voters)
            || self.count(voters, |it| it.copied.is_some_and(|copied| copied.is_anothers)) > 0;
        !self.is_sound(voters)
            && (answered == voters.len() && copies > 0
                || self.has_waited && is_majority(answered, voters) && is_meant)
    }

    /// An earlier history may have used any term that the logs don't show, but none beyond the time.
    fn first_term(&self, newest: &LogStatus) -> u64 {
        // One wall clock that is far ahead must not give this history terms that its restore can't pass.
        let mut times = Vec::from_iter(self.all().map(|it| it.time.ms()));
        times.sort_unstable();
        let marked = self.all().map(|it| it.in_majority.ms()).max().unwrap_or(0);
        let now = times[times.len() / 2].max(marked).max(self.seen.ever / 1000);
        // If most were ahead, the terms keep that lead.
        let last = newest.last_log.map_or(0, |id| id.leader_id.term);
        let term = if last > now { last + (now - marked) } else { now };
        term - term % TERM_STEP_MS
    }

    fn restore(&self, coordinators: Option<BTreeMap<u16, NodeInfo>>) -> Option<Restore> {
        let last_index = self.all().filter_map(|it| it.copied).map(|copied| copied.last_index).max()?;
        let ends = self.all().max_by_key(|it| (it.last_log, it.in_majority))?.in_majority;
        Some(Restore { ends, last_index, coordinators })
    }
}

fn is_majority(count: usize, voters: &BTreeSet<Index>) -> bool {
    2 * count > voters.len()
}

fn meets_every_majority(count: usize, voters: &BTreeSet<Index>) -> bool {
    2 * count >= voters.len()
}

#[derive(Debug, PartialEq)]
pub enum Verdict {
    Own,
    Undecided,
    /// These coordinators have the cluster's real log.
    Stranger(Vec<Index>),
}

/// Whose the log is, by the answers of the `others`. `patient` is true while more may still be expected.
fn judge(own: &LogStatus, others: &BTreeMap<Index, &LogStatus>, configured: usize, patient: bool) -> Verdict {
    let (foreign, kin): (BTreeMap<Index, &LogStatus>, BTreeMap<Index, &LogStatus>) =
        others.iter().partition(|(_, other)| Origin::differ(own.origin, other.origin));
    let is_majority = |count: usize| 2 * count > configured;
    let outranks = |other: &&LogStatus| other.is_trusted() || other.named && !own.named;
    if foreign.values().any(outranks) || is_majority(foreign.len()) {
        return Verdict::Stranger(foreign.into_keys().collect());
    }
    let alike = kin.values().filter(|other| other.origin == own.origin).count();
    let unopposed =
        foreign.is_empty() && is_majority(1 + kin.len()) && (!patient || 1 + kin.len() >= configured);
    let vouched = kin.values().any(|other| other.is_trusted());
    // A log from a cluster of one needs no votes, so even a named one first gives the others time to object.
    if own.named && !patient || is_majority(1 + alike) || unopposed || vouched {
        Verdict::Own
    } else {
        Verdict::Undecided
    }
}

#[cfg(test)]
mod tests;
