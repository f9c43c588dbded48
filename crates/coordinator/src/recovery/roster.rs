//! Gets the newest roster back after a restore, from the gateways' disks or the archive.
//!
//! A reading is acked only by two gateways that have saved its roster. So once all gateways but one have offered theirs,
//! the newest offer has every acked reading's seat. Every coordinator hears the offers, and only the leader acts on them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use nordlicht_core::catalogue::{Finding, SPAN_WINDOWS};
use nordlicht_core::message::admin::Refusal;
use nordlicht_core::message::recovery::{ArchiveAnswer, Holding};
use nordlicht_core::roster::Summary;
use nordlicht_core::{ClusterTime, Mono, NodeId, Role};
use nordlicht_state::{Cluster, Recovery};
use nordlicht_wire::Window;

use crate::proposals::ProposalGate;

/// A question for tables is repeated after this, and one about the archive too.
pub const ASK_AGAIN_AFTER: Duration = Duration::from_millis(500);

/// What a coordinator has heard during one recovery.
#[derive(Default)]
pub struct Offers {
    has_archive: bool,
    /// The version of the roster that they were made for.
    version: u64,
    pub gateways: BTreeMap<NodeId, Holding>,
    /// By the aggregator that has read it.
    pub archive: BTreeMap<NodeId, ArchiveAnswer<Summary>>,
    /// The leader's open question: whom it has asked, from which feeder on, and when.
    pub asked: Option<(NodeId, usize, Mono)>,
    pub next_notice: Mono,
    pub recall: ProposalGate,
}

/// How far a recovery is.
#[derive(Clone, Debug, PartialEq)]
pub enum Progress {
    /// Running nodes are about to answer.
    Listening,
    /// The operator has to bring back or remove what this says.
    Awaits(String),
    /// The operator has to decide whether to believe this gateway alone.
    OneWitness(NodeId),
    Fetching(NodeId, Summary),
    /// See [`nordlicht_state::RecoveryAction::Keep`].
    Keeping(Finding),
}

impl Progress {
    /// While the aggregators have yet to say which folders are the gateways' own.
    pub fn awaiting_memos(silent: &[NodeId]) -> Self {
        match Vec::from_iter(silent.iter().copied().filter(|it| it.role == Role::Aggregator)) {
            absent if absent.is_empty() => Self::Listening,
            absent => Self::awaiting(&absent),
        }
    }

    fn awaiting(nodes: &[NodeId]) -> Self {
        let names = Vec::from_iter(nodes.iter().map(NodeId::to_string)).join(", ");
        Self::Awaits(format!(
            "{names}; start them, adding any that the backup lacks, or remove those that are gone"
        ))
    }

    /// What the operator has to do, if anything.
    pub fn advice(&self) -> Option<String> {
        match self {
            Self::Awaits(what) => Some(format!("it waits for {what}")),
            Self::OneWitness(gateway) => Some(format!(
                "only {gateway} has the newest roster, and could have forged it; start another gateway that has its disk, \
                 or take that roster with `nordlicht resume --force`"
            )),
            Self::Listening | Self::Fetching(..) | Self::Keeping(_) => None,
        }
    }

    /// No enrolment is taken during a recovery, even by force.
    pub fn refusal_of_enrolment(&self) -> Refusal {
        let refusal = |advice| Refusal::Unheard(format!("the roster is not yet recovered: {advice}"));
        self.advice().map_or(Refusal::Unavailable, refusal)
    }

    /// Until the recovery ends, relays would serve devices that were revoked after the backup.
    pub fn refusal_of_resume(&self) -> Refusal {
        let refusal = |advice| {
            Refusal::NeedsForce(format!(
                "the roster is not yet recovered, so revoked devices would get commands: {advice}"
            ))
        };
        self.advice().map_or(Refusal::Unavailable, refusal)
    }
}

impl Offers {
    pub fn new(has_archive: bool) -> Self {
        Self { has_archive, ..Self::default() }
    }

    /// Forgets what was offered for another version of the roster.
    pub fn follow(&mut self, version: u64) {
        if self.version != version {
            *self = Self { version, ..Self::new(self.has_archive) };
        }
    }

    /// This coordinator doesn't hear the `silent` nodes.
    pub fn progress(&self, recovery: &Recovery, cluster: &Cluster, silent: &[NodeId]) -> Progress {
        if self.version != cluster.roster.version {
            return Progress::Listening;
        }
        self.wait_for_gateways(recovery, cluster, silent)
            .or_else(|| self.wait_for_archive(cluster, silent))
            .unwrap_or_else(|| self.choose(recovery, cluster, silent))
    }

    /// The rosters of the gateways in the map.
    fn of_gateways(&self, cluster: &Cluster) -> impl Iterator<Item = (NodeId, Summary)> {
        cluster
            .map
            .with_role(Role::Gateway)
            .filter_map(|(node, _)| Some((node, self.gateways.get(&node)?.roster?)))
    }

    /// Whether two gateways may have acked readings under a roster that no other has, or no two can confirm each other.
    fn may_lack_newest(&self, cluster: &Cluster) -> bool {
        cluster.catalogue.lacks_a_pair(&(Window(0)..Window::NEVER)) || self.of_gateways(cluster).count() < 2
    }

    fn wait_for_gateways(
        &self,
        recovery: &Recovery,
        cluster: &Cluster,
        silent: &[NodeId],
    ) -> Option<Progress> {
        let Cluster { map, catalogue, .. } = cluster;
        // The check of a disk follows the reading of its memos, which name the gateways that were added after the backup.
        let is_heard = |node: &NodeId| {
            self.gateways.get(node).is_some_and(|it| !it.disk_counts || !catalogue.is_unchecked(node.index))
        };
        let known =
            map.with_role(Role::Gateway).map(|(node, _)| node).filter(|it| !catalogue.had_left(it.index));
        let added = catalogue.unknown_logs().map(|(index, _)| Role::Gateway.node(index));
        let unheard = Vec::from_iter(
            known.chain(added.filter(|it| !map.nodes.contains_key(it))).filter(|it| !is_heard(it)),
        );
        let is_coming = |node: &NodeId| {
            map.nodes.contains_key(node)
                && !silent.contains(node)
                && !catalogue.disks.get(&node.index).is_some_and(|it| it.stamp.unreadable)
        };
        if unheard.iter().any(is_coming) {
            return Some(Progress::Listening);
        }
        // The one that is away may have the last copy of the roster: beside a lost disk, or if the memos know of a later one.
        let offered = self.of_gateways(cluster).count();
        let can_spare_one = offered > usize::from(catalogue.lacks_a_pair(&(Window(0)..Window::NEVER)))
            && self.of_gateways(cluster).any(|(_, offer)| Some(offer.changes) >= recovery.last_changes());
        (unheard.len() > usize::from(can_spare_one)).then(|| Progress::awaiting(&unheard))
    }

    fn wait_for_archive(&self, cluster: &Cluster, silent: &[NodeId]) -> Option<Progress> {
        // A rebuilt cluster has just got its roster from there.
        let is_rebuilt = cluster.catalogue.is_just_rebuilt();
        if !self.has_archive
            || is_rebuilt
            || self.archive.values().any(|it| *it != ArchiveAnswer::Unreachable)
        {
            return None;
        }
        let mut running = cluster.map.with_role(Role::Aggregator).filter(|(node, _)| !silent.contains(node));
        if running.any(|(node, _)| !self.archive.contains_key(&node)) {
            return Some(Progress::Listening);
        }
        let what = "the archive, since gateways have lost their disks; start an aggregator that can read it";
        self.may_lack_newest(cluster).then(|| Progress::Awaits(what.to_owned()))
    }

    /// Whether a gateway has readings but no roster, as release 0.5 leaves its folder, and a possible partner has offered
    /// none either. The two may have acked readings on seats that every offer lacks.
    fn may_have_readings_without_roster(&self, Cluster { catalogue, .. }: &Cluster) -> bool {
        let is_bare = |holding: &Holding| holding.roster.is_none() && holding.readings_until > ClusterTime(0);
        let bare = BTreeSet::from_iter(self.gateways.iter().filter(|it| is_bare(it.1)).map(|it| it.0.index));
        let mut unshown = catalogue.unshown_logs(&(Window(0)..Window::NEVER));
        bare.len() > 1 || bare.len() == 1 && unshown.any(|gateway| !bare.contains(&gateway))
    }

    /// What the recovery finds if this `offer` replaces the backup's roster, or if that stays.
    pub fn finding(&self, recovery: &Recovery, cluster: &Cluster, offer: Option<&Summary>) -> Finding {
        let catalogue = &cluster.catalogue;
        // A forced resume has come before this finding, so it can't stand for the operator's check of the enrolments.
        let is_unchecked = cluster.map.settings.restored_to.is_none()
            && catalogue.lacks_a_pair(&(Window(0)..Window::NEVER))
            && recovery.last_changes() != Some(offer.map_or(cluster.roster.changes(), |it| it.changes));
        if is_unchecked || self.may_have_readings_without_roster(cluster) {
            return Finding::NoRoster;
        }
        // Gateways whose logs end with the backup may have been put back from snapshots of that time.
        let later = catalogue.undone().last().map(|undone| undone.start.plus(SPAN_WINDOWS));
        let has_outlived = self.gateways.values().any(|it| Some(it.readings_until.window()) > later);
        if has_outlived || offer.is_some() { Finding::Whole } else { Finding::MayHaveGoneBack }
    }

    /// Takes the offer of the highest version that may extend the backup's roster.
    fn choose(&self, recovery: &Recovery, cluster: &Cluster, silent: &[NodeId]) -> Progress {
        let archived = self.archive.iter().filter_map(|(node, answer)| match answer {
            ArchiveAnswer::Has(summary) => Some((*node, *summary)),
            _ => None,
        });
        let all = Vec::from_iter(self.of_gateways(cluster).chain(archived));
        let size = |it: &Summary| (it.changes, it.feeders);
        let own = (cluster.roster.changes(), cluster.roster.feeders().len());
        let later = all.iter().filter(|(node, it)| {
            it.version > recovery.backup_version
                && size(it) >= own
                && !recovery.unfit.contains(&(*node, it.print))
        });
        let Some((_, newest)) = later.clone().max_by_key(|(_, it)| (it.version, size(it))) else {
            return Progress::Keeping(if all.is_empty() {
                Finding::NoRoster
            } else {
                self.finding(recovery, cluster, None)
            });
        };
        let witnesses = Vec::from_iter(all.iter().filter(|(_, it)| it.print == newest.print).map(|it| it.0));
        // An aggregator is believed, since operators' tokens pass through it anyway.
        if let [gateway @ NodeId { role: Role::Gateway, .. }] = witnesses[..]
            && later.clone().any(|(_, it)| size(it) > own)
            && !recovery.is_forced
        {
            return Progress::OneWitness(gateway);
        }
        if size(newest) == own {
            return Progress::Keeping(self.finding(recovery, cluster, None));
        }
        let is_down = |node: &NodeId| !cluster.map.nodes.contains_key(node) || silent.contains(node);
        let sources = witnesses.into_iter().filter(|it| !recovery.unfit.contains(&(*it, newest.print)));
        let source = sources
            .min_by_key(|it| (is_down(it), it.role != Role::Gateway, *it))
            .expect("one has offered it");
        match is_down(&source) {
            true => Progress::Awaits(format!("{source}, which has the newest roster; start it again")),
            false => Progress::Fetching(source, *newest),
        }
    }
}
