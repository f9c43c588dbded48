//! What the coordinators agree on through Raft, and the commands that change it.
//!
//! The state follows from the log alone, and a stored log must give the same state in every later release. So a changed
//! rule needs a new [`Format`], and this crate uses nothing that may be tuned.

mod changes;
mod dates;
mod enrolment;
mod epochs;
pub mod first_placement;
mod folders;
mod format;
mod history;
mod invariants;
pub mod legacy;
pub mod missing_files;
mod orders;
mod precedence;
mod recovery;
mod redundancy;
mod regional;
mod restore;
mod safeguards;
mod step;
mod stops;
mod streams;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

pub use epochs::Epochs;
pub use folders::{FolderChanges, Folders, can_spare, may_have_served};
pub use format::{Additions, Format};
pub use history::{Beginning, History};
use nordlicht_core::catalogue::{Catalogue, Edit, Loss};
use nordlicht_core::message::admin::{
    AUDITED_BOOKINGS, AuditEntry, FORCED_TWIN, Figures, Order, Precondition, Refusal, Reply, Row,
};
use nordlicht_core::message::member::Place;
use nordlicht_core::{
    ClusterMap, ClusterTime, NodeId, NodeInfo, NodeState, Owners, Placement, Role, Roster, Settings,
};
use nordlicht_wire::Epoch;
use nordlicht_wire::{FeederId, RegionId, Window};
pub use recovery::{LastKnown, Recovery, RecoveryAction, RecoveryStep};
pub use redundancy::{judge_drain, judge_removal, runs, strays};
pub use restore::Restore;
pub use safeguards::SafeguardsChange;
use serde::{Deserialize, Serialize};
pub use step::Step;

use crate::legacy::seatings::{Recount, Seatings};
use crate::legacy::upgrade;

/// How many requests are remembered, so that a retry takes no second effect.
const OUTCOMES_KEPT: usize = 4096;
const V4_STREAM_OUTCOMES_KEPT: usize = 1024;
const AUDIT_KEPT: usize = 100_000;

type Outcome = Result<Reply, Refusal>;
/// By the ids of their requests, oldest first.
type Outcomes = Arc<VecDeque<(u64, Arc<Outcome>)>>;

/// An entry of the log. Applying one twice, or late, does no harm.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    Found {
        founding: Arc<Founding>,
        at: ClusterTime,
        /// Devices may have seen the versions and epochs of another cluster with these keys.
        #[serde(default)]
        follows: bool,
    },
    /// A coordinator that sees its own applied has everything that was committed before it started.
    Boot {
        coordinator: u16,
        boot: u64,
        at: ClusterTime,
        /// That of the coordinator's release.
        #[serde(default)]
        format: Format,
        /// Only in entries of format 2: when the backup ends that the coordinators started from.
        #[serde(default)]
        restored_to: Option<ClusterTime>,
        /// Set if no other coordinator was running.
        #[serde(default)]
        beginning: Option<Beginning>,
    },
    /// Nodes show that entries were lost, or a tentative time has ended.
    Begin(Beginning),
    /// After a restore, the node runs at another place than the backup has.
    Located(NodeId, Place),
    /// Reserves more epochs, beyond one that is in use.
    Reserve {
        used: Epoch,
    },
    BeginVoters {
        after_version: u64,
        next: Vec<u16>,
    },
    SettleVoters {
        version: u64,
    },
    Plan(Plan),
    Stage {
        id: u64,
        at: ClusterTime,
        upload: u64,
        part: u32,
        rows: Arc<Vec<Row>>,
    },
    Order {
        id: u64,
        at: ClusterTime,
        token: u64,
        who: String,
        order: Order,
        #[serde(default)]
        precondition: Precondition,
    },
    Catalogue(Edit),
    /// The node has been heard since the upgrade, so its data folder has a name.
    Adopted(NodeId),
    /// Applies the enrolment that was ordered with this id, if it is next.
    Enrol {
        id: u64,
        at: ClusterTime,
        /// Gateways that have no notice of it, and may go on acking in pairs.
        #[serde(default)]
        unheard: Vec<u16>,
    },
    /// Refuses the request with this id, unless it has an outcome.
    Refuse {
        id: u64,
        refusal: Refusal,
    },
    /// Puts off that enrolment, even a forced one. The time is tentative, and these gateways may have later readings.
    CannotDate {
        id: u64,
        silent: Vec<u16>,
    },
    /// The order to remove a gateway by force. In a [`Self::Order`], as older logs have it, force also lifts the check
    /// of sites.
    ForcedRemoval {
        id: u64,
        at: ClusterTime,
        token: u64,
        who: String,
        gateway: u16,
        precondition: Precondition,
    },
    /// Puts off that enrolment, even a forced one. These may be cut off with enough nodes to trust their roster.
    Unwarned {
        id: u64,
        aggregators: Vec<u16>,
    },
    /// Every aggregator has had a map of this version.
    NodesKnown {
        version: u64,
    },
    /// The wall clocks were disproved after a blackout, or cluster time agrees with them again.
    Dates {
        at: ClusterTime,
        are_sure: bool,
    },
    /// The coordinators all know this format, so its rules hold from here on.
    Upgrade(Format),
    /// These tokens were revoked in a history that a restore has undone. Since format 5.
    Revoked {
        at: ClusterTime,
        tokens: Vec<u64>,
    },
    /// Only in entries of format 5.
    UndoneSeatings(Arc<Seatings>),
    /// Only release 0.5.1 writes it.
    ReadersUpgraded,
    /// Remembers what the sender of an order is told, unless this id has an outcome. Since format 5.
    Tell {
        id: u64,
        figures: Figures,
        is_streamed: bool,
    },
    /// Only in entries of format 5.
    Recount(Arc<Recount>),
    /// Since format 6.
    Folders(FolderChanges),
    /// An order that is refused if its regions have had another since map version `previewed`. Since format 6.
    Confirm {
        at: ClusterTime,
        signed: Signed,
        previewed: u64,
    },
    /// Refuses an order: for being late if it is, and else for an aggregator's objection. Since format 6.
    Object {
        signed: Signed,
        refusal: Refusal,
    },
    /// Like [`Self::Tell`], with warnings. Since format 6.
    Warn {
        id: u64,
        figures: Figures,
        warnings: Vec<String>,
        is_streamed: bool,
    },
    /// Since format 6.
    Recover(Arc<RecoveryStep>),
    /// Since format 6.
    Safeguards(SafeguardsChange),
    /// After a blackout, nothing but the wall clocks gave this time. Since format 6.
    ResumedByWallClocks(ClusterTime),
}

impl Command {
    /// The entry for an operator's order.
    pub fn of_order(
        id: u64,
        at: ClusterTime,
        (token, who): (u64, String),
        order: Order,
        precondition: Precondition,
    ) -> Self {
        match order {
            Order::RemoveNode { node } if node.role == Role::Gateway && precondition.force => {
                Self::ForcedRemoval { id, at, token, who, gateway: node.index, precondition }
            }
            order => Self::Order { id, at, token, who, order, precondition },
        }
    }

    /// The least [`State::format`] from this entry on, if it is applied.
    pub fn format(&self) -> Format {
        match *self {
            Self::Boot { format, .. } | Self::Upgrade(format) => format,
            _ => Format::default(),
        }
    }

    /// The least [`History::base`] from this entry on, if it is applied.
    pub fn base(&self) -> u64 {
        match self {
            Self::Boot { beginning: Some(beginning), .. } | Self::Begin(beginning) => beginning.base(),
            Self::Found { at, follows: true, .. } => at.0,
            _ => 0,
        }
    }
}

/// Only its kind, for the logs of openraft.
impl std::fmt::Display for Command {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{:?}", std::mem::discriminant(self))
    }
}

/// An order, and who gave it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Signed {
    pub id: u64,
    pub token: u64,
    pub who: String,
    pub order: Order,
    pub precondition: Precondition,
}

/// What a new cluster starts with.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Founding {
    pub nodes: BTreeMap<NodeId, NodeInfo>,
    pub roster: Roster,
    pub settings: Settings,
    /// For a cluster that is rebuilt: what its archive has, and up to when that is everything.
    #[serde(default)]
    pub archived: Option<(Catalogue, ClusterTime)>,
}

impl Founding {
    pub fn new(nodes: BTreeMap<NodeId, NodeInfo>, roster: Roster, settings: Settings) -> Self {
        Self { nodes, roster, settings, archived: None }
    }
}

/// The leader's changes to the map. It is void unless the map is still the one that it was made for.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Plan {
    pub map_version: u64,
    /// Nodes that came up (true) or went down.
    pub running: Vec<(NodeId, bool)>,
    pub placements: Vec<(FeederId, Placement)>,
    #[serde(default)]
    pub owners: Vec<(RegionId, Owners)>,
    /// Gateways that have saved their first readings.
    pub stocked: Vec<u16>,
    #[serde(default)]
    pub at: ClusterTime,
    /// Only in entries of format 1.
    pub loss: Option<Loss>,
}

/// Cheap to clone: the large parts are shared.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct State {
    /// None until the cluster is founded.
    pub cluster: Option<Cluster>,
    pub epochs: Epochs,
    /// The version of the settings before the last entry, or 0 after a snapshot.
    #[serde(skip)]
    pub settings_before: u64,
    /// The coordinators whose votes Raft counts. Whoever applies the log keeps this up to date.
    pub raft_voters: BTreeSet<u16>,
    pub audit: Arc<VecDeque<Arc<AuditEntry>>>,
    outcomes: Outcomes,
    uploads: enrolment::Uploads,
    /// Those that have been ordered and not yet applied.
    #[serde(default)]
    enrolments: VecDeque<enrolment::Queued>,
    #[serde(default)]
    pub put_off: Option<enrolment::PutOff>,
    /// The highest that a coordinator has booted with. Older entries must have the effect that they had then.
    #[serde(default)]
    pub format: Format,
    /// The nodes whose data folders may still be those of 0.2, which name no owner.
    #[serde(default)]
    pub unadopted: BTreeSet<NodeId>,
    #[serde(default)]
    pub history: History,
    /// Every aggregator knows of the nodes that were added and removed up to this version.
    #[serde(default)]
    pub nodes_known: u64,
    /// Those of streamed setpoints, which would soon push out all others.
    #[serde(default)]
    stream_outcomes: Outcomes,
    /// The fields above are stored by position, so all further ones go here. See [`Self::encode`].
    #[serde(skip)]
    pub additions: Additions,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Cluster {
    pub map: Arc<ClusterMap>,
    pub roster: Arc<Roster>,
    /// The map shows these as down while they are.
    pub draining: BTreeSet<NodeId>,
    /// Gateways that once saved readings, so an empty disk there is a loss.
    pub stocked: BTreeSet<u16>,
    #[serde(default)]
    pub catalogue: Arc<Catalogue>,
    /// Those of format 1, until the upgrade moves them to the catalogue.
    pub losses: Vec<Loss>,
}

impl State {
    /// Applies the entry at `position`, which is at least 1. That gives the version of whatever it changes.
    pub fn apply(&mut self, position: u64, command: &Command) {
        let before = cfg!(debug_assertions).then(|| invariants::Rising::of(self));
        self.apply_unchecked(position, command);
        if let Some(before) = before {
            invariants::check(self, &before, command);
        }
    }

    fn apply_unchecked(&mut self, position: u64, command: &Command) {
        self.settings_before = self.settings_version();
        let index = self.history.base + position;
        match *command {
            Command::Found { ref founding, at, follows } if self.cluster.is_none() => {
                self.found(position, at, founding, follows)
            }
            Command::Found { .. } => {}
            Command::Boot { coordinator, boot, .. } if self.epochs.floor(coordinator, boot).is_some() => {}
            Command::Boot { coordinator, boot, at, format, restored_to, ref beginning } => {
                self.epochs.boot(coordinator, boot, at);
                upgrade::upgrade(self, index, format);
                let entered = self.cluster.as_ref().and_then(|cluster| cluster.map.settings.restored_to);
                if let Some(restored_to) = restored_to.filter(|_| restored_to != entered) {
                    restore::stop(self, index, at, restored_to);
                }
                beginning.iter().for_each(|beginning| self.begin(position, beginning));
            }
            Command::Upgrade(format) => upgrade::upgrade(self, index, format),
            Command::Begin(ref beginning) => self.begin(position, beginning),
            Command::Located(node, ref place) => restore::locate(self, index, node, place),
            Command::Revoked { at, ref tokens } => restore::revoke_again(self, index, at, tokens),
            Command::UndoneSeatings(ref all) => self.additions.undone_seatings = all.clone(),
            Command::Folders(ref changes) => self.change_folders(changes),
            Command::Recount(ref recount) => recount.apply(self, index),
            Command::Recover(ref step) => self.recover(index, step),
            Command::ReadersUpgraded => self.additions.readers_upgraded = true,
            Command::Adopted(node) => _ = self.unadopted.remove(&node),
            Command::NodesKnown { version } => self.nodes_known = self.nodes_known.max(version),
            Command::Dates { at, are_sure } => step::mark_dates(self, index, at.window(), are_sure),
            Command::Safeguards(ref change) => self.change_safeguards(index, change),
            Command::ResumedByWallClocks(at) => {
                self.additions.resumed_by_wall_clocks = self.additions.resumed_by_wall_clocks.max(Some(at))
            }
            Command::Reserve { used } => self.epochs.reserve(used),
            Command::BeginVoters { after_version, ref next } => self.epochs.begin_voters(after_version, next),
            Command::SettleVoters { version } => self.epochs.settle_voters(version, self.settings_version()),
            Command::Plan(ref plan) => {
                self.cluster.iter_mut().for_each(|cluster| cluster.follow(index, plan))
            }
            Command::Catalogue(ref edit) => self
                .cluster
                .iter_mut()
                .for_each(|cluster| Arc::make_mut(&mut cluster.catalogue).apply(index, edit)),
            Command::Stage { id, .. }
            | Command::Order { id, .. }
            | Command::ForcedRemoval { id, .. }
            | Command::Refuse { id, .. }
            | Command::Tell { id, .. }
            | Command::Warn { id, .. }
            | Command::Confirm { signed: Signed { id, .. }, .. }
            | Command::Object { signed: Signed { id, .. }, .. }
                if self.outcome(id).is_some() => {}
            Command::Tell { id, figures, is_streamed } => self.tell(id, Reply::Told(figures), is_streamed),
            Command::Warn { id, figures, ref warnings, is_streamed } => {
                self.tell(id, Reply::Warned(figures, warnings.clone()), is_streamed)
            }
            Command::Confirm { ref signed, previewed, .. }
                if self.has_changed_since(previewed, &signed.order) =>
            {
                self.remember(signed.id, Err(Refusal::Changed))
            }
            Command::Confirm { at, ref signed, .. } => self.carry_out(index, at, signed.clone(), false),
            Command::Object { ref signed, ref refusal } => {
                if !self.refuse_if_late(signed) {
                    self.remember(signed.id, Err(refusal.clone()));
                }
            }
            Command::Refuse { id, ref refusal } => self.remember(id, Err(refusal.clone())),
            Command::Stage { id, at, upload, part, ref rows } => {
                let outcome = self.uploads.stage(at, upload, part, rows);
                self.remember(id, outcome);
            }
            Command::Order { id, at, token, ref who, ref order, precondition } => {
                let signed = Signed { id, token, who: who.clone(), order: order.clone(), precondition };
                let Order::Enrol { upload, parts } = *order else {
                    return self.carry_out(index, at, signed, false);
                };
                self.queue_enrolment(signed, upload, parts);
                if self.format == Format::V1 {
                    self.finish_enrolment(index, id, at, &[]);
                }
            }
            Command::ForcedRemoval { id, at, token, ref who, gateway, precondition } => {
                let order = Order::RemoveNode { node: Role::Gateway.node(gateway) };
                self.carry_out(index, at, Signed { id, token, who: who.clone(), order, precondition }, true);
            }
            Command::Unwarned { id, ref aggregators } => self.put_off_unwarned(index, id, aggregators),
            Command::CannotDate { id, ref silent } => self.put_off_undated(index, id, silent),
            Command::Enrol { id, at, ref unheard } => self.finish_enrolment(index, id, at, unheard),
        }
        if self.format < Format::V3 {
            upgrade::as_in_format_2(self, index, command);
        }
    }

    fn found(&mut self, position: u64, at: ClusterTime, founding: &Founding, follows: bool) {
        let version = if follows { self.history.leap(position, 0, at.0) } else { position };
        let mut cluster = Cluster::found(version, at, founding, self.format);
        if self.format >= Format::V3 {
            Arc::make_mut(&mut cluster.catalogue).expect_backlogs();
        }
        self.epochs.found(at, cluster.map.with_role(Role::Coordinator).map(|(node, _)| node.index).collect());
        self.cluster = Some(cluster);
        // A rebuild of format 2 raised only the epochs.
        if follows || founding.archived.is_some() {
            self.epochs.outrank_all_before(at);
        }
        if follows {
            restore::outrank(self, position, None);
        }
        if let Some((_, complete_until)) = founding.archived {
            restore::stop(self, version, at, complete_until);
            self.begin_recovery(complete_until, founding.roster.version, false);
            self.note_restore_since(0);
        }
    }

    fn carry_out(&mut self, index: u64, at: ClusterTime, signed: Signed, always_keeps_sites: bool) {
        if self.refuse_if_late(&signed) {
            return;
        }
        let Signed { id, token, who, mut order, precondition } = signed;
        let true_time = self.history.step.correct(at);
        let obstacle = orders::obstacle(self, &order, true_time);
        match (&obstacle, &mut order) {
            // It still ends the one before it.
            (Some(_), Order::Stream { power_w, .. }) => *power_w = 0,
            (Some(obstacle), _) => return self.remember(id, Err(obstacle.clone())),
            (None, _) => {}
        }
        let before = self.cluster.as_ref().map(|cluster| cluster.map.clone());
        let outcome = orders::obey(self, index, true_time, token, &order, precondition, always_keeps_sites);
        if let (Ok(_), Some(before)) = (&outcome, before) {
            self.note_change(&before.settings, &order, &who, true_time);
            self.note_date(&order, &who, &precondition, true_time);
            self.note_undated_setpoint(&order, true_time);
            self.forget_folders_of_removed_nodes();
            if order == (Order::EmergencyStop { stop: false }) {
                self.note_resume(index, precondition.force);
            }
        }
        let is_streamed = order.is_streamed();
        // It may have been on its way while the time stepped.
        let at = if self.format >= Format::V5 { true_time } else { at };
        if let Ok((_, note)) = &outcome
            && !self.continues_stream(&order, &who, at)
        {
            if let Order::Schedule { bookings } = &mut order {
                *bookings = bookings.iter().take(AUDITED_BOOKINGS).cloned().collect();
            }
            let note = [note.as_str(), if precondition.force { "forced" } else { "" }].join("; ");
            let note = note.trim_matches([';', ' ']).to_owned();
            self.enter(AuditEntry { number: 0, at, token, who, order, version: index, note });
        }
        let outcome = outcome.and_then(|(reply, _)| obstacle.map_or(Ok(reply), Err));
        let streams_kept = if self.format >= Format::V5 { OUTCOMES_KEPT } else { V4_STREAM_OUTCOMES_KEPT };
        match is_streamed {
            true => push_bounded(&mut self.stream_outcomes, (id, Arc::new(outcome)), streams_kept),
            false => self.remember(id, outcome),
        }
    }

    /// What became of an operator's request.
    pub fn outcome(&self, id: u64) -> Option<&Outcome> {
        let told = self.additions.told.iter().flat_map(|it| it.iter());
        let outcomes = told.chain(&*self.stream_outcomes).chain(&*self.outcomes);
        let mut outcomes = outcomes.rev().map(|(known, outcome)| (*known, &**outcome));
        outcomes
            .find(|(known, it)| *known == id || *known == id ^ FORCED_TWIN && it.is_ok())
            .map(|(_, it)| it)
    }

    pub fn settings_version(&self) -> u64 {
        self.cluster.as_ref().map_or(0, |cluster| cluster.map.settings.version)
    }

    /// Builds the roster's index now, after a snapshot was decoded, so that no lease waits for it later.
    pub fn index_roster(&self) {
        self.cluster.iter().for_each(|cluster| _ = cluster.roster.index());
    }

    pub fn map_version(&self) -> u64 {
        self.cluster.as_ref().map_or(0, |cluster| cluster.map.version)
    }

    /// Gives the entry its number.
    fn enter(&mut self, entry: AuditEntry) {
        let number = self.audit.back().map_or(1, |last| last.number + 1);
        push_bounded(&mut self.audit, Arc::new(AuditEntry { number, ..entry }), AUDIT_KEPT);
    }

    /// Remembers what the sender of an order that has been carried out is told.
    fn tell(&mut self, id: u64, reply: Reply, is_streamed: bool) {
        let told = &mut self.additions.told[usize::from(is_streamed)];
        push_bounded(told, (id, Arc::new(Ok(reply))), OUTCOMES_KEPT);
    }

    fn remember(&mut self, id: u64, outcome: Outcome) {
        push_bounded(&mut self.outcomes, (id, Arc::new(outcome)), OUTCOMES_KEPT);
    }
}

pub(crate) fn push_bounded<T: Clone>(queue: &mut Arc<VecDeque<T>>, item: T, limit: usize) {
    let queue = Arc::make_mut(queue);
    if queue.len() >= limit {
        queue.pop_front();
    }
    queue.push_back(item);
}

impl Cluster {
    fn found(version: u64, at: ClusterTime, founding: &Founding, format: Format) -> Self {
        let roster = Roster::new(version, founding.roster.feeders().to_vec());
        roster.index();
        let mut map = ClusterMap {
            version,
            nodes: founding.nodes.clone(),
            placements: Vec::new(),
            owners: Vec::new(),
            roster_version: version,
            // The log's entry lacks the safeguards, which follow in one of their own.
            settings: Settings { safeguards: Default::default(), ..founding.settings.clone() },
        };
        // An archive's roster may be newer than its settings.
        let regions = roster.feeders().iter().map(|roll| usize::from(roll.region) + 1).max();
        enrolment::add_regions(&mut map.settings, regions.unwrap_or(0));
        first_placement::place_new_feeders(&mut map, &roster, format);
        let mut catalogue =
            founding.archived.as_ref().map(|(catalogue, _)| catalogue.clone()).unwrap_or_default();
        // `rebuild` has dated them by its own machine's clock. The last is of all that the old cluster has acked since.
        if let Some(last) = catalogue.losses.last_mut().filter(|_| format >= Format::V5) {
            (last.at, last.windows.end) = (at, Window::NEVER);
        }
        for loss in &mut catalogue.losses {
            (loss.at, loss.windows.end) =
                (loss.at.min(at), loss.windows.end.min(at.window().max(loss.windows.start)));
        }
        catalogue.follow(version, at, &map.placements);
        catalogue.founded = at;
        if format >= Format::V5 {
            catalogue.upgrade_to_format_5();
        }
        if format >= Format::V6 {
            catalogue.upgrade_to_format_6();
        }
        Self {
            map: Arc::new(map),
            roster: Arc::new(roster),
            draining: BTreeSet::new(),
            stocked: BTreeSet::new(),
            catalogue: Arc::new(catalogue),
            losses: Vec::new(),
        }
    }

    fn follow(&mut self, version: u64, plan: &Plan) {
        if plan.map_version != self.map.version {
            return;
        }
        self.stocked.extend(&plan.stocked);
        self.losses.extend(plan.loss.clone());
        if plan.running.is_empty()
            && plan.placements.is_empty()
            && plan.owners.is_empty()
            && plan.loss.is_none()
        {
            return;
        }
        let map = Arc::make_mut(&mut self.map);
        map.version = version;
        for &(node, running) in &plan.running {
            if let Some(info) = map.nodes.get_mut(&node) {
                info.state = match (running, self.draining.contains(&node)) {
                    (false, _) => NodeState::Down,
                    (true, true) => NodeState::Draining,
                    (true, false) => NodeState::Up,
                };
            }
        }
        for &(feeder, new) in &plan.placements {
            if let Some(old) = map.placements.get_mut(usize::from(feeder)) {
                let moved = (new.owner, new.copy) != (old.owner, old.copy);
                *old = Placement { epoch: if moved { version } else { old.epoch }, ..new };
            }
        }
        for (region, new) in &plan.owners {
            if let Some(old) = map.owners.get_mut(usize::from(*region)) {
                *old = Owners { epoch: version, ..new.clone() };
            }
        }
        Arc::make_mut(&mut self.catalogue).follow(version, plan.at, &map.placements);
    }
}
