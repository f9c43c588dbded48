//! Warns every node of an enrolment before it is applied.
//!
//! A node that is warned vouches for its roster no more. The enrolment waits until the others are too few to assure an
//! aggregator of the old one. So whenever a cut comes, no window is shown with a count that changes later.

use std::collections::BTreeMap;
use std::time::Duration;

use nordlicht_core::member::HEARTBEAT;
use nordlicht_core::message::member::{MemberMessage, Warning};
use nordlicht_core::vouching::{Changes, Unaware};
use nordlicht_core::{Message, Mono, NodeId, Outbox, Role};

use crate::state::{Cluster, State};

/// A node that has stopped answering may have restarted, and forgotten the warning.
const ANSWER_LIFE: Duration = Duration::from_millis(500);
const PATIENCE: Duration = Duration::from_secs(5);

struct Given {
    warning: Warning,
    /// An enrolment that was put off may come again under its id.
    put_off: Option<u64>,
    since: Mono,
    next: Mono,
    answers: BTreeMap<NodeId, Mono>,
}

#[derive(Default)]
pub struct Warnings(Option<Given>);

impl Warnings {
    /// For the leader.
    pub fn on_answer(&mut self, now: Mono, from: NodeId, warning: Warning, state: &State, out: &mut Outbox) {
        if state.is_queued(warning.enrolment) {
            self.0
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
        self.0.take_if(|it| (it.warning, it.put_off) != (warning, put_off) || now > it.next + ANSWER_LIFE);
        let given = self.0.get_or_insert_with(|| Given {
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
        (misled.is_empty() || now.since(given.since) >= PATIENCE).then_some(misled)
    }
}
