//! Which data folder each gateway and aggregator runs on, and the leader's decision to [commit](nordlicht_core::folder) it.

use std::collections::BTreeMap;
use std::time::Duration;

use nordlicht_core::folder::{FolderSeen, Verdict, Wait, needs_committing};
use nordlicht_core::member::HEARTBEAT;
use nordlicht_core::message::history::AggregatorReport;
use nordlicht_core::message::member::{Heartbeat, MemberMessage, Report};
use nordlicht_core::{Message, Mono, NodeId, Outbox, Role};
use nordlicht_state::{Cluster, Command, FolderChanges, Format, can_spare, may_have_served};

use super::Coordinator;
use super::background::Background;

/// A node that has been silent for so long is not judged, and is no witness.
const SILENCE: Duration = Duration::from_millis(500);

#[derive(Debug, Default)]
pub struct Claims {
    /// The last folder that each node has stated, with its boot. A folder counts only with a heartbeat of that boot from
    /// the node's own address, since a process that a restore has replaced may still run.
    stated: BTreeMap<NodeId, (u64, FolderSeen)>,
    running: BTreeMap<NodeId, Claim>,
    next_round: Mono,
}

/// One boot of a node.
#[derive(Debug)]
struct Claim {
    boot: u64,
    /// None from a release before 0.6.
    folder: Option<FolderSeen>,
    has_map: bool,
    /// The highest version of the map that the node has had, in any boot.
    map_version: u64,
    /// When the boot was first and last heard.
    first: Mono,
    last: Mono,
    /// From an aggregator's last report.
    history: Option<AggregatorReport>,
    disk_failed: bool,
}

impl Claims {
    pub fn on_folder(&mut self, node: NodeId, boot: u64, folder: FolderSeen) {
        self.stated.insert(node, (boot, folder));
    }

    pub fn on_heartbeat(&mut self, now: Mono, node: NodeId, beat: &Heartbeat) {
        if !needs_committing(node.role) {
            return;
        }
        let new = || Claim {
            boot: beat.boot,
            folder: None,
            has_map: false,
            map_version: 0,
            first: now,
            last: now,
            history: None,
            disk_failed: false,
        };
        let claim = self.running.entry(node).or_insert_with(new);
        if claim.boot != beat.boot {
            *claim = new();
        }
        let stated = self.stated.get(&node).filter(|(boot, _)| *boot == beat.boot).map(|(_, folder)| *folder);
        if stated.is_some_and(|folder| claim.folder != Some(folder)) {
            (claim.folder, self.next_round) = (stated, now);
        }
        (claim.has_map, claim.last) = (claim.has_map || beat.map_version > 0, now);
        claim.map_version = beat.map_version.max(beat.saved_version);
    }

    /// Whether a restore of the `backup` can leave the roster unrecovered, and has to for the sake of a node of the older
    /// release. None while only a few gateways of that release have been heard.
    pub fn need_older_format(&self, backup: &Cluster) -> Option<bool> {
        let heard = |role| self.running.iter().filter(move |(node, _)| node.role == role).map(|it| it.1);
        let is_old = |claim: &Claim| claim.folder.is_none();
        // Such a gateway may have saved a later roster, and serves nothing unless that is recovered.
        if heard(Role::Gateway).any(|it| !is_old(it) && it.map_version > backup.map.version) {
            return Some(false);
        }
        // Aggregators are upgraded first, so beside an old one the unheard gateways are old too.
        let can_spare_unheard = heard(Role::Aggregator).any(is_old)
            || heard(Role::Gateway).count() + 1 >= backup.map.with_role(Role::Gateway).count();
        if can_spare_unheard && self.running.values().any(is_old) {
            return Some(true);
        }
        self.running.values().any(|it| !is_old(it)).then_some(false)
    }

    pub fn on_report(&mut self, node: NodeId, report: &Report) {
        if let Some(claim) = self.running.get_mut(&node) {
            (claim.history, claim.disk_failed) = (report.aggregator.clone(), report.disk_failed);
        }
    }
}

impl<B: Background> Coordinator<B> {
    /// The state of a coordinator that has yet to catch up may name a folder that has been given up.
    pub(super) fn may_have_first_map(&self, node: NodeId) -> bool {
        !needs_committing(node.role)
            || self.cluster().is_some()
                && self.is_admitted(node)
                && !self.is_folder_unknown(node)
                && !self.warnings.is_bound(node, &self.state)
    }

    /// After a restore, the aggregators' memos say first which folder is a gateway's own.
    pub(super) fn is_folder_unknown(&self, node: NodeId) -> bool {
        node.role == Role::Gateway && self.state.awaits_folders()
    }

    /// Whether any gateway runs, on whichever folder.
    pub(super) fn hears_a_gateway(&self, now: Mono, cluster: &Cluster) -> bool {
        self.running(now, cluster).any(|(node, _)| node.role == Role::Gateway)
    }

    /// False if the node's last boot is known not to run on its committed folder. The node then counts as down.
    pub(super) fn is_admitted(&self, node: NodeId) -> bool {
        let is_ruled = needs_committing(node.role) && self.state.format >= Format::V6;
        let Some(cluster) = self.cluster().filter(|_| is_ruled) else { return true };
        let claim = self.claims.running.get(&node).filter(|_| cluster.map.nodes.contains_key(&node));
        let Some(&Claim { folder: Some(folder), has_map, .. }) = claim else { return false };
        // A node that was at work when format 6 began goes on while its folder is being committed.
        self.state.folders().of(node).map_or(has_map, |committed| committed == folder.id)
    }

    /// The leader commits the folders that may be, and tells why the other nodes wait.
    pub(super) fn commit_folders(&mut self, now: Mono, cluster: &Cluster, out: &mut Outbox) {
        if self.state.format < Format::V6 || now < self.claims.next_round {
            return;
        }
        self.claims.next_round = now + HEARTBEAT;
        let (changes, verdicts) = self.judge_folders(now, cluster);
        for (node, boot, verdict) in verdicts {
            let aggregators = cluster.map.with_role(Role::Aggregator).map(|(aggregator, _)| aggregator);
            let for_status = aggregators.filter(|it| *it != node && matches!(verdict, Verdict::Waits(_)));
            for to in for_status.chain([node]) {
                let verdict = verdict.clone();
                out.send(to, Message::Member(MemberMessage::FolderVerdict { node, boot, verdict }));
            }
        }
        if !changes.is_empty() {
            self.insist(now, changes.basis, Command::Folders(changes), out);
        }
    }

    /// The changes that are due, and what each boot of a node has to be told.
    fn judge_folders(&self, now: Mono, cluster: &Cluster) -> (FolderChanges, Vec<(NodeId, u64, Verdict)>) {
        let folders = self.state.folders();
        let mut changes = FolderChanges { basis: folders.version, ..FolderChanges::default() };
        let (mut verdicts, mut mover) = (Vec::new(), None);
        let spare = |node, since| can_spare(cluster, folders, node, &self.witnesses(now, since, cluster));
        for (node, claim) in self.running(now, cluster).filter(|it| !self.is_folder_unknown(it.0)) {
            let mut tell = |verdict| verdicts.push((node, claim.boot, verdict));
            let Some(folder) = claim.folder else {
                tell(Verdict::Waits(Wait::OldRelease));
                continue;
            };
            match folders.of(node) {
                None if folder.has_served || claim.has_map || !may_have_served(cluster, node) => {
                    changes.first.push((node, folder.id))
                }
                Some(committed) if Some(committed) == folder.mounted => tell(Verdict::Committed(committed)),
                Some(committed) if committed == folder.id => {
                    if folder.is_chosen {
                        tell(Verdict::Committed(committed));
                    }
                    if folders.lacks_history(node) && is_refilled(cluster, node, claim) {
                        changes.refilled.push(node);
                    }
                    let mounted =
                        folder.mounted.filter(|_| mover.is_none() && spare(node, claim.first).is_ok());
                    mover = mover.or(mounted.map(|mounted| (node, mounted)));
                }
                _ => match spare(node, claim.first) {
                    Err(wait) if !folder.is_chosen => tell(Verdict::Waits(wait)),
                    _ => changes.replaced.push((node, folder.id)),
                },
            }
        }
        // A node that moves to its mounted disk is a witness until then, so no other folder is given up with its own.
        if changes.replaced.is_empty() {
            changes.replaced.extend(mover);
        }
        (changes, verdicts)
    }

    fn running<'a>(&'a self, now: Mono, cluster: &'a Cluster) -> impl Iterator<Item = (NodeId, &'a Claim)> {
        let all = self.claims.running.iter().map(|(node, claim)| (*node, claim));
        all.filter(move |(node, claim)| {
            cluster.map.nodes.contains_key(node) && now.since(claim.last) < SILENCE
        })
    }

    /// The nodes that have what the state says they have. Each has been heard after `since`, so it has not failed together
    /// with a node that returned then.
    fn witnesses<'a>(
        &'a self,
        now: Mono,
        since: Mono,
        cluster: &'a Cluster,
    ) -> BTreeMap<NodeId, Option<&'a AggregatorReport>> {
        let catalogue = &cluster.catalogue;
        let is_checked = |gateway: u16, boot: u64| {
            let disk = catalogue.disks.get(&gateway).filter(|_| !catalogue.is_unchecked(gateway));
            disk.is_some_and(|disk| disk.stamp.boot == boot && !disk.stamp.unreadable)
        };
        let is_witness = |(node, claim): &(NodeId, &Claim)| {
            claim.last > since
                && !claim.disk_failed
                && self.is_admitted(*node)
                && (node.role != Role::Gateway || is_checked(node.index, claim.boot))
        };
        self.running(now, cluster)
            .filter(is_witness)
            .map(|(node, claim)| (node, claim.history.as_ref()))
            .collect()
    }
}

/// Whether an aggregator has fetched each of its regions from all the other owners.
fn is_refilled(cluster: &Cluster, aggregator: NodeId, claim: &Claim) -> bool {
    let Some(report) = &claim.history else { return false };
    cluster.map.regions_of(aggregator.index).all(|region| {
        let mut others = cluster.map.owners(region).serving.iter().filter(|it| **it != aggregator.index);
        report.regions.get(&region).is_some_and(|held| others.all(|other| held.fetched_from.contains(other)))
    })
}
