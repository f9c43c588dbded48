//! Gives the gateways notice of the seats that an enrolment will end, before it is applied.
//!
//! One gateway of a pair is enough. An owner without notice takes readings only as far as its copy or the coordinators
//! have vouched for its roster, and neither does that for a window from which the enrolment can count.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use nordlicht_core::message::roster::{EnrolmentMessage, Notice, vouched_until};
use nordlicht_core::{ClusterTime, Message, Mono, NodeId, NodeState, Outbox, Role};
use nordlicht_wire::Window;

use crate::state::{Cluster, State};

/// A gateway repeats its answer every 200 ms. One that has stopped may have restarted, and gets the notice again.
const ANSWER_LIFE: Duration = Duration::from_millis(500);
/// Until then it waits for every gateway that is up, since any of them may be given a feeder meanwhile.
const WAIT_FOR_ALL: Duration = Duration::from_millis(500);
/// A pair that has not answered by then is named to the operator.
const WAIT_FOR_PAIRS: Duration = Duration::from_secs(5);

struct Given {
    notice: Arc<Notice>,
    /// An enrolment that was put off may come again under its id.
    put_off: Option<u64>,
    since: Mono,
    next: Mono,
    /// When each gateway last answered.
    answers: BTreeMap<u16, Mono>,
}

#[derive(Default)]
pub struct Notices(Option<Given>);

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
            Given { notice, put_off, since: now, next: now, answers: BTreeMap::new() }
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
        (has_all && unheard.is_empty() || waited >= WAIT_FOR_PAIRS).then_some(unheard)
    }
}
