//! What the leader tells the other nodes before an enrolment is applied.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use nordlicht_core::member::HEARTBEAT;
use nordlicht_core::message::member::{MemberMessage, Warning};
use nordlicht_core::message::roster::{EnrolmentMessage, Notice, vouched_until};
use nordlicht_core::vouching::{Changes, Unaware};
use nordlicht_core::{ClusterTime, Message, Mono, NodeId, NodeState, Outbox, Role};
use nordlicht_state::{Cluster, State};
use nordlicht_wire::Window;

/// Nodes repeat their answers. One that has stopped may have restarted, and is told again.
const ANSWER_LIFE: Duration = Duration::from_millis(500);
/// Until then it waits for every gateway that is up, since any of them may be given a feeder meanwhile.
const WAIT_FOR_ALL: Duration = Duration::from_millis(500);
/// Those that are needed and have not answered by then are named to the operator.
const NAME_THE_SILENT_AFTER: Duration = Duration::from_secs(5);

struct GivenNotice {
    notice: Arc<Notice>,
    /// An enrolment that was put off may come again under its id.
    put_off: Option<u64>,
    since: Mono,
    next: Mono,
    /// When each gateway last answered.
    answers: BTreeMap<u16, Mono>,
}

/// Gives the gateways notice of the seats that the enrolment will end.
///
/// One gateway of a pair is enough. An owner without notice takes readings only as far as its copy or the coordinators
/// have vouched for its roster, and neither does that for a window from which the enrolment can count.
#[derive(Default)]
pub struct Notices(Option<GivenNotice>);

/// What a coordinator that has caught up tells a gateway with each echo.
pub fn unchanged(state: &State, time: ClusterTime) -> Option<Message> {
    let version = state.cluster.as_ref().filter(|_| state.enrolments_waiting() == 0)?.roster.version;
    Some(Message::Enrolment(EnrolmentMessage::Unchanged { version, until: vouched_until(time) }))
}

impl Notices {
    /// For the leader.
    pub fn on_message(
        &mut self,
        now: Mono,
        from: NodeId,
        message: &EnrolmentMessage,
        state: &State,
        out: &mut Outbox,
    ) {
        let (&EnrolmentMessage::Noticed { gateway, id }, Some(cluster)) = (message, &state.cluster) else {
            return;
        };
        if from != Role::Gateway.node(gateway) && from.role != Role::Aggregator {
            return;
        }
        if !state.is_queued(id) {
            let over = EnrolmentMessage::Over { id, version: cluster.roster.version };
            out.send(Role::Gateway.node(gateway), Message::Enrolment(over));
        } else if let Some(given) = self.0.as_mut().filter(|given| given.notice.id == id) {
            given.answers.insert(gateway, now);
        }
    }

    /// Call it at each tick of the leader while enrolment `id` is drafted and next. Once that may be applied, it
    /// returns the gateways that may go on acking the seats that it ends: usually none.
    pub fn give(
        &mut self,
        now: Mono,
        id: u64,
        (state, cluster): (&State, &Cluster),
        out: &mut Outbox,
    ) -> Option<Vec<u16>> {
        let (basis, put_off) = (cluster.roster.version, state.put_off_version());
        self.0.take_if(|given| {
            (given.notice.id, given.notice.basis, given.put_off) != (id, basis, put_off)
                || now > given.next + ANSWER_LIFE
        });
        let given = self.0.get_or_insert_with(|| {
            let notice = Arc::new(Notice { id, basis, ending: state.ending_seats() });
            GivenNotice { notice, put_off, since: now, next: now, answers: BTreeMap::new() }
        });
        if given.notice.ending.is_empty() {
            return Some(Vec::new());
        }
        given.answers.retain(|_, at| now.since(*at) < ANSWER_LIFE);
        let waited = now.since(given.since);
        let lacks = |gateway: &u16| !given.answers.contains_key(gateway);
        let lacking =
            Vec::from_iter(cluster.map.with_role(Role::Gateway).filter(|(node, _)| lacks(&node.index)));
        let tenures = given.notice.ending.keys().flat_map(|feeder| cluster.catalogue.tenures(*feeder));
        let has_run = |gateway: &&u16| cluster.catalogue.disks.contains_key(gateway);
        let pairs = tenures
            .filter(|it| it.windows.end == Window::NEVER && it.holders.iter().filter(has_run).count() > 1);
        let mut unheard =
            Vec::from_iter(pairs.filter(|it| it.holders.iter().all(lacks)).flat_map(|it| it.holders.clone()));
        unheard.sort_unstable();
        unheard.dedup();
        if now >= given.next {
            given.next = now + ANSWER_LIFE;
            for &(node, _) in &lacking {
                let notice = EnrolmentMessage::Notice { gateway: node.index, notice: given.notice.clone() };
                let is_needed = waited >= WAIT_FOR_ALL && unheard.contains(&node.index);
                let aggregators =
                    cluster.map.with_role(Role::Aggregator).map(|(node, _)| node).filter(|_| is_needed);
                aggregators.chain([node]).for_each(|to| out.send(to, Message::Enrolment(notice.clone())));
            }
        }
        let has_all = waited >= WAIT_FOR_ALL || lacking.iter().all(|(_, it)| it.state == NodeState::Down);
        (has_all && unheard.is_empty() || waited >= NAME_THE_SILENT_AFTER).then_some(unheard)
    }
}

struct GivenWarning {
    warning: Warning,
    /// An enrolment that was put off may come again under its id.
    put_off: Option<u64>,
    since: Mono,
    next: Mono,
    answers: BTreeMap<NodeId, Mono>,
}

/// Warns every node of the enrolment.
///
/// A node that is warned vouches for its roster no more. The enrolment waits until the others are too few to assure an
/// aggregator of the old one. So whenever a cut comes, no window is shown with a count that changes later.
#[derive(Default)]
pub struct Warnings {
    /// The leader's.
    given: Option<GivenWarning>,
    /// The enrolment that each node has last been warned of.
    taken: BTreeMap<NodeId, u64>,
}

impl Warnings {
    /// For every coordinator.
    pub fn note_taken(&mut self, node: NodeId, warning: Warning) {
        self.taken.insert(node, warning.enrolment);
    }

    /// Whether the node has answered the warning of an enrolment that is still under way. After a restart it would have
    /// forgotten that, and any notice, and so would vouch for the old roster again.
    pub fn is_bound(&self, node: NodeId, state: &State) -> bool {
        self.taken.get(&node).is_some_and(|enrolment| state.is_queued(*enrolment))
    }

    /// For the leader.
    pub fn on_answer(&mut self, now: Mono, from: NodeId, warning: Warning, state: &State, out: &mut Outbox) {
        if state.is_queued(warning.enrolment) {
            self.given
                .iter_mut()
                .filter(|it| it.warning == warning)
                .for_each(|it| _ = it.answers.insert(from, now));
        } else if state.cluster.as_ref().is_some_and(|it| it.roster.version == warning.roster_version) {
            out.send(from, Message::Member(MemberMessage::WarningOver(warning)));
        }
    }

    /// Call it at each tick of the leader while the `enrolment` is next, and most coordinators are `ready` for it. Once
    /// it has waited enough, it returns the aggregators that may go on with the old roster: usually none.
    pub fn give(
        &mut self,
        now: Mono,
        enrolment: u64,
        (state, cluster): (&State, &Cluster),
        (is_ready, changes): (impl Fn(u16) -> bool, &Changes),
        out: &mut Outbox,
    ) -> Option<Vec<u16>> {
        let (map, put_off) = (&cluster.map, state.put_off_version());
        let warning = Warning { enrolment, roster_version: cluster.roster.version };
        self.given
            .take_if(|it| (it.warning, it.put_off) != (warning, put_off) || now > it.next + ANSWER_LIFE);
        let given = self.given.get_or_insert_with(|| GivenWarning {
            warning,
            put_off,
            since: now,
            next: now,
            answers: BTreeMap::new(),
        });
        given.answers.retain(|_, at| now.since(*at) < ANSWER_LIFE);
        let lacks = |node: &NodeId| node.role != Role::Coordinator && !given.answers.contains_key(node);
        if now >= given.next {
            given.next = now + HEARTBEAT;
            for &node in map.nodes.keys().filter(|node| lacks(node)) {
                out.send(node, Message::Member(MemberMessage::Warn(warning)));
            }
        }
        let is_unaware = |node: NodeId| match node.role {
            Role::Coordinator => !is_ready(node.index),
            // A new cluster may get its devices before its gateways have run.
            Role::Gateway => lacks(&node) && cluster.catalogue.disks.contains_key(&node.index),
            _ => lacks(&node),
        };
        let unaware = Unaware { map, changes, is_unaware };
        let may_be_assured = unaware.may_be_most_of_cluster() || unaware.may_be_all_aggregators();
        let misled = map.with_role(Role::Aggregator).filter(|(node, _)| may_be_assured && is_unaware(*node));
        let misled = Vec::from_iter(misled.map(|(node, _)| node.index));
        (misled.is_empty() || now.since(given.since) >= NAME_THE_SILENT_AFTER).then_some(misled)
    }
}
