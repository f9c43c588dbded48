//! The log's part in recovering the roster after a restore. The coordinators' leader chooses which roster.
//!
//! A roster can be larger than an entry should be, so its tables enter the log in parts. The last part replaces the roster,
//! if all parts together have the offered print and extend the backup's roster.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use nordlicht_core::catalogue::Finding;
use nordlicht_core::folder::FolderId;
use nordlicht_core::message::admin::{AuditEntry, Order};
use nordlicht_core::message::recovery::Rolls;
use nordlicht_core::roster::{Print, Roll, Summary};
use nordlicht_core::{ClusterTime, NodeId, Role, Roster};
use nordlicht_wire::Window;
use serde::{Deserialize, Serialize};

use super::restore::{self, WHO};
use super::{Cluster, Format, State, enrolment};

/// The node that has offered a roster, and that roster's print.
type Offer = (NodeId, Print);

/// A recovery that is under way.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Recovery {
    /// The version of the backup's roster. A roster that is no later is of a history that the backup had given up.
    pub backup_version: u64,
    /// Only a witness has shown that the log has gone back, so any other disk may have too.
    is_rollback: bool,
    /// The offers that have turned out not to extend the backup's roster, or not to have their prints.
    pub unfit: BTreeSet<Offer>,
    /// The operator has said to believe a single gateway.
    pub is_forced: bool,
    /// That of the backup's [folders](super::Folders::version).
    #[serde(default)]
    folders_version: u64,
    /// The [changes](Roster::changes) of the last roster that an aggregator knew of. None until those have been heard.
    #[serde(default)]
    last_changes: Option<u64>,
    /// The offer whose tables are entering the log, and its first feeders.
    staged: Option<(Offer, Arc<Vec<Roll>>)>,
}

/// An entry of the log. It is void unless the roster still has the version `basis`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecoveryStep {
    pub basis: u64,
    pub at: ClusterTime,
    pub action: RecoveryAction,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RecoveryAction {
    /// A part of the roster that a gateway has offered, or an aggregator for the archive. The last part's `finding` counts.
    Stage { from: NodeId, offer: Summary, rolls: Rolls, finding: Finding },
    /// The backup's roster stays.
    Keep(Finding),
    /// The first step. It has the default if no aggregator has a memo of the undone time.
    Recall(LastKnown),
}

/// What a memo says of the gateways' folders and of the roster.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LastKnown {
    pub folders_version: u64,
    pub folders: BTreeMap<u16, FolderId>,
    pub roster_changes: u64,
}

impl Recovery {
    pub fn last_changes(&self) -> Option<u64> {
        self.last_changes
    }

    /// How many feeders of this offer are in the log.
    pub fn staged_of(&self, offer: Offer) -> usize {
        self.staged.as_ref().filter(|(of, _)| *of == offer).map_or(0, |(_, rolls)| rolls.len())
    }
}

impl State {
    /// None unless the roster is a backup's, and may lack enrolments.
    pub fn recovery(&self) -> Option<&Recovery> {
        self.additions.recovery.as_ref()
    }

    /// Whether the gateways' committed folders are a backup's, and may have been given up since.
    pub fn awaits_folders(&self) -> bool {
        self.recovery().is_some_and(|it| it.last_changes.is_none())
    }

    /// The undone times of earlier restores that were never resumed, once the operator has accepted the last one. The
    /// cluster was stopped from the first to the last, so that resume is theirs too.
    pub fn accepted_with_last_restore(&self) -> &[Range<Window>] {
        let Some(Cluster { catalogue, map, .. }) = &self.cluster else { return &[] };
        let Some((last, earlier)) = catalogue.undone().split_last() else { return &[] };
        let is_told = |undone: &Range<Window>| catalogue.recalled.tells_of(undone);
        let is_accepted =
            self.additions.recovered.is_some() && map.settings.restored_to.is_none() && is_told(last);
        if !is_accepted || self.recovery().is_some() || earlier.iter().all(is_told) {
            return &[];
        }
        let before_last = self.audit.iter().rev().skip_while(|it| !restore::is_stop(it)).skip(1);
        let while_stopped = before_last.take_while(|it| it.order != Order::EmergencyStop { stop: false });
        &earlier[earlier.len().saturating_sub(while_stopped.filter(|it| restore::is_stop(it)).count())..]
    }

    /// The state is a backup's, which `ends` then and has a roster of that version.
    pub(super) fn begin_recovery(&mut self, ends: ClusterTime, backup_version: u64, is_rollback: bool) {
        let Some(cluster) = self.cluster.as_mut().filter(|_| self.format >= Format::V6) else { return };
        Arc::make_mut(&mut cluster.catalogue).await_roster(ends.window(), cluster.map.settings.regions.len());
        let backup_version = self.recovery().map_or(backup_version, |unfinished| unfinished.backup_version);
        let folders_version = self.folders().version;
        self.additions.recovery =
            Some(Recovery { backup_version, is_rollback, folders_version, ..Recovery::default() });
        // These may have been applied after the backup, and been followed by others that they would now undo.
        self.enrolments.clear();
    }

    /// The operator has seen what the last restore has undone, or with `force` believes a single gateway.
    pub(super) fn note_resume(&mut self, version: u64, force: bool) {
        match (&mut self.additions.recovery, &mut self.cluster) {
            (Some(recovery), _) => recovery.is_forced |= force,
            (None, Some(cluster)) if self.additions.recovered.is_some() => {
                Arc::make_mut(&mut cluster.catalogue).accept_undone_time(version)
            }
            (None, _) => {}
        }
    }

    pub(super) fn recover(&mut self, version: u64, RecoveryStep { basis, at, action }: &RecoveryStep) {
        let backup = self.cluster.as_ref().map(|it| it.roster.clone()).filter(|it| it.version == *basis);
        let (Some(recovery), Some(backup)) = (&mut self.additions.recovery, backup) else { return };
        let (from, offer, part, finding) = match action {
            RecoveryAction::Recall(_) if recovery.last_changes.is_some() => return,
            RecoveryAction::Recall(last) => {
                recovery.last_changes = Some(last.roster_changes);
                if last.folders_version > recovery.folders_version {
                    self.recall_folders(last);
                }
                return;
            }
            RecoveryAction::Keep(finding) => {
                return self.end_recovery(version, *at, Roster::clone(&backup), *finding);
            }
            RecoveryAction::Stage { from, offer, rolls, finding } => (*from, offer, rolls, *finding),
        };
        let key = (from, offer.print);
        if part.first != recovery.staged_of(key) || recovery.unfit.contains(&key) {
            return;
        }
        let mut rolls = recovery
            .staged
            .take()
            .filter(|it| it.0 == key)
            .map(|it| Arc::unwrap_or_clone(it.1))
            .unwrap_or_default();
        let fitting = (part.first..).zip(&part.rolls).map_while(|(feeder, new)| {
            match (backup.feeders().get(feeder), new) {
                (old, None) => old.cloned(),
                (None, Some((region, table))) => Some(Roll::new(*region, (**table).clone())),
                (Some(old), Some((_, table))) => Some(old.extended((**table).clone())),
            }
        });
        rolls.extend(fitting);
        let has_advanced = !part.rolls.is_empty() && rolls.len() == part.first + part.rolls.len();
        if has_advanced && rolls.len() < offer.feeders {
            recovery.staged = Some((key, rolls.into()));
            return;
        }
        let roster = Roster::new(version, rolls);
        if roster.print() != offer.print || !roster.extends(&backup) {
            recovery.unfit.insert(key);
            return;
        }
        let (order, note) = (Order::Enrol { upload: 0, parts: 0 }, note(&backup, &roster, from));
        self.end_recovery(version, *at, roster, finding);
        self.enter(AuditEntry { number: 0, at: *at, token: 0, who: WHO.to_owned(), order, version, note });
    }

    /// The roster gets a new version even if it is the backup's, since gateways ask about each version once.
    fn end_recovery(&mut self, version: u64, at: ClusterTime, mut roster: Roster, finding: Finding) {
        let (Some(cluster), Some(recovery)) = (&mut self.cluster, self.additions.recovery.take()) else {
            return;
        };
        let may_lack_last =
            recovery.is_rollback || cluster.catalogue.lacks_a_pair(&(Window(0)..Window::NEVER));
        let finding = match finding {
            _ if recovery.last_changes > Some(roster.changes()) => Finding::NoRoster,
            Finding::Whole if may_lack_last => Finding::MayHaveGoneBack,
            finding => finding,
        };
        self.additions.recovered = Some(version);
        roster.version = version;
        roster.index();
        let regions = roster.feeders().iter().map(|roll| usize::from(roll.region) + 1).max().unwrap_or(0);
        let old_feeders = cluster.roster.feeders().len();
        let map = Arc::make_mut(&mut cluster.map);
        map.version = version;
        if regions > map.settings.regions.len() {
            map.settings.version = version;
        }
        if roster.changes() > cluster.roster.changes() || roster.feeders().len() > old_feeders {
            enrolment::replace_roster(cluster, roster, regions, self.format);
        } else {
            (map.roster_version, cluster.roster) = (version, roster.into());
        }
        let catalogue = Arc::make_mut(&mut cluster.catalogue);
        catalogue.follow(version, at, &cluster.map.placements);
        catalogue.adopt_feeders(old_feeders);
        catalogue.settle_roster(version, at.window(), finding);
        if cluster.map.settings.restored_to.is_none() {
            catalogue.accept_undone_time(version);
        }
    }
}

/// For the audit log.
fn note(backup: &Roster, roster: &Roster, from: NodeId) -> String {
    let gained = |of: fn(&Roll) -> u32| {
        let sum = |roster: &Roster| roster.feeders().iter().map(|roll| u64::from(of(roll))).sum::<u64>();
        sum(roster) - sum(backup)
    };
    let source = match from.role {
        Role::Gateway => from.to_string(),
        _ => "the archive, which may lack those of the last minutes".to_owned(),
    };
    format!(
        "the enrolments since the backup, as saved by {source}: {} seat(s) given and {} ended",
        gained(Roll::seats),
        gained(Roll::ended)
    )
}
