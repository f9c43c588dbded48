//! The messages and proposals with which a coordinator [gets the newest roster back](crate::recovery::roster).

use nordlicht_core::message::recovery::RecoveryMessage;
use nordlicht_core::roster::{Roll, Summary};
use nordlicht_core::{ClusterTime, Message, Mono, NodeId, NodeInfo, NodeState, Outbox, Role};
use nordlicht_state::{Cluster, Command, RecoveryAction, RecoveryStep};

use super::Coordinator;
use super::background::{Background, Job};
use super::planner::Input;
use crate::recovery::roster::{ASK_AGAIN_AFTER, Progress};

impl<B: Background> Coordinator<B> {
    /// None unless a recovery is under way.
    pub(super) fn recovery_progress(&self, now: Mono) -> Option<Progress> {
        let (recovery, cluster) = (self.state.recovery()?, self.cluster()?);
        let silent = self.silent_nodes(now, cluster);
        Some(match self.state.awaits_folders() && self.hears_a_gateway(now, cluster) {
            true => Progress::awaiting_memos(&silent),
            false => self.offers.progress(recovery, cluster, &silent),
        })
    }

    /// Those that are down, or that only the other coordinators hear.
    fn silent_nodes(&self, now: Mono, cluster: &Cluster) -> Vec<NodeId> {
        let is_silent = |(node, info): &(&NodeId, &NodeInfo)| {
            self.liveness.is_heard(now, **node).map_or(info.state == NodeState::Down, |is_heard| !is_heard)
        };
        cluster.map.nodes.iter().filter(is_silent).map(|(node, _)| *node).collect()
    }

    pub(super) fn on_recovery_message(
        &mut self,
        now: Mono,
        from: NodeId,
        message: RecoveryMessage,
        out: &mut Outbox,
    ) {
        let Some(roster) = self.cluster().map(|it| it.roster.clone()) else { return };
        self.offers.follow(roster.version);
        match (from.role, message) {
            (Role::Gateway, RecoveryMessage::Holds { version, holding })
                if version == roster.version
                    && self.is_admitted(from)
                    && self.serves_maps(now)
                    && !self.lags_behind(now, from) =>
            {
                if self.state.recovery().is_none() {
                    return self.run(now, Job::TellPrint { to: from, roster }, out);
                }
                if !self.is_folder_unknown(from) {
                    self.offers.gateways.insert(from, holding);
                }
                out.send(from, Message::Recovery(RecoveryMessage::Standing { version, print: None }));
            }
            (Role::Aggregator, RecoveryMessage::Archived(answer)) => {
                _ = self.offers.archive.insert(from, answer)
            }
            (_, RecoveryMessage::Rolls(rolls)) => {
                if let (Some(Progress::Fetching(source, offer)), Some(at)) =
                    (self.recovery_progress(now), self.time(now))
                    && (source, offer.print) == (from, rolls.print)
                    && self.leader == Some(self.me.index)
                    && let Some((recovery, cluster)) = self.state.recovery().zip(self.cluster())
                {
                    let finding = self.offers.finding(recovery, cluster, Some(&offer));
                    let first = rolls.first as u64;
                    let action = RecoveryAction::Stage { from, offer, rolls, finding };
                    self.insist(
                        now,
                        first,
                        Command::Recover(RecoveryStep { basis: roster.version, at, action }.into()),
                        out,
                    );
                }
            }
            _ => {}
        }
    }

    /// Call it at each tick.
    pub(super) fn recover_roster(&mut self, now: Mono, at: ClusterTime, cluster: &Cluster, out: &mut Outbox) {
        self.offers.follow(cluster.roster.version);
        let Some(progress) = self.recovery_progress(now) else { return };
        if now >= self.offers.next_notice {
            self.offers.next_notice = now + ASK_AGAIN_AFTER;
            for (aggregator, _) in cluster.map.with_role(Role::Aggregator) {
                out.send(aggregator, Message::Recovery(RecoveryMessage::Awaits(progress.advice())));
            }
        }
        let basis = cluster.roster.version;
        match progress {
            _ if self.leader != Some(self.me.index) => {}
            // Until a gateway needs the answer, further aggregators may start.
            _ if self.state.awaits_folders() => {
                if self.hears_a_gateway(now, cluster) && self.offers.recall.take(now, basis) {
                    let silent = self.silent_nodes(now, cluster);
                    self.run(now, Job::Plan(Input::Recall { at, silent }), out);
                }
            }
            Progress::Keeping(finding) => {
                let step = RecoveryStep { basis, at, action: RecoveryAction::Keep(finding) };
                self.insist(now, basis, Command::Recover(step.into()), out);
            }
            Progress::Fetching(source, Summary { print, .. }) => {
                let first = self.state.recovery().map_or(0, |it| it.staged_of((source, print)));
                let is_open =
                    |(to, from, at)| (to, from) == (source, first) && now.since(at) < ASK_AGAIN_AFTER;
                if !self.offers.asked.is_some_and(is_open) {
                    self.offers.asked = Some((source, first, now));
                    let revisions = cluster.roster.feeders().iter().skip(first).map(Roll::revision).collect();
                    out.send(
                        source,
                        Message::Recovery(RecoveryMessage::AskRolls { print, first, revisions }),
                    );
                }
            }
            Progress::Listening | Progress::Awaits(_) | Progress::OneWitness(_) => {}
        }
    }
}
