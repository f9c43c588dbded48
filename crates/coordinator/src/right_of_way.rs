//! Gets the leader's [`Plan`] into the log, however often orders change the map.
//!
//! A plan is void unless the map has just the version that the plan was made for. Where orders come faster than the log
//! commits them, one is always ahead. So once a plan has been overtaken, other proposals wait until it has had its turn.

use std::sync::Arc;
use std::time::Duration;

use nordlicht_core::message::admin::Order;
use nordlicht_core::{ClusterMap, Mono};
use nordlicht_state::{Cluster, Command, Plan};

/// The entries ahead of a plan are committed long before. After this, the plan is given up, and the planner makes another.
const LONGEST_WAIT: Duration = Duration::from_secs(2);

struct Pending {
    plan: Plan,
    since: Mono,
    is_overtaken: bool,
}

/// Every proposal passes through it, in order. Only a plan overtakes any.
#[derive(Default)]
pub struct RightOfWay {
    map: Option<Arc<ClusterMap>>,
    /// The oldest version of the map that differs from the present one in its settings alone.
    alike_since: u64,
    pending: Option<Pending>,
    /// A plan that has yet to be proposed, and the proposals behind it.
    next_plan: Option<Plan>,
    waiting: Vec<Command>,
}

impl RightOfWay {
    pub fn push(&mut self, now: Mono, command: Command) {
        let Command::Plan(plan) = command else {
            // Nothing holds up an emergency stop.
            self.pending.take_if(|_| is_stop(&command));
            return self.waiting.push(command);
        };
        let (since, is_overtaken) =
            self.pending.take().map_or((now, false), |it| (it.since, it.is_overtaken));
        self.next_plan = Some(plan.clone());
        self.pending = Some(Pending { plan, since, is_overtaken });
        self.renew_plan();
    }

    /// Call it with each new state.
    pub fn on_cluster(&mut self, Cluster { map, stocked, .. }: &Cluster) {
        if self.map.replace(map.clone()).is_none_or(|old| old.version != map.version && !are_alike(&old, map))
        {
            self.alike_since = map.version;
        }
        // A plan that only names stocked gateways makes no new map.
        self.pending.take_if(|Pending { plan, .. }| {
            let changes_map = plan.running.len() + plan.placements.len() + plan.owners.len() > 0;
            !changes_map && plan.stocked.iter().all(|it| stocked.contains(it))
        });
        self.renew_plan();
    }

    /// What may go to the log now.
    pub fn take(&mut self, now: Mono) -> Vec<Command> {
        self.pending.take_if(|it| now.since(it.since) > LONGEST_WAIT);
        let mut due = Vec::from_iter(self.next_plan.take().map(Command::Plan));
        if !self.pending.as_ref().is_some_and(|it| it.is_overtaken) {
            due.append(&mut self.waiting);
        }
        due
    }

    /// Ends a plan that has taken effect or is out of date, and dates one anew that only orders have made void.
    fn renew_plan(&mut self) {
        self.pending.take_if(|it| it.plan.map_version < self.alike_since);
        let version = self.map.as_ref().map_or(0, |map| map.version);
        if let Some(pending) = self.pending.as_mut().filter(|it| it.plan.map_version < version) {
            (pending.plan.map_version, pending.is_overtaken) = (version, true);
            self.next_plan = Some(pending.plan.clone());
        }
    }
}

fn is_stop(command: &Command) -> bool {
    matches!(command, Command::Order { order: Order::EmergencyStop { stop: true }, .. })
}

/// Whether orders have changed the settings, and nothing that a plan rests on.
fn are_alike(old: &ClusterMap, new: &ClusterMap) -> bool {
    let ClusterMap { version: _, settings, nodes, placements, owners, roster_version } = new;
    settings.version != old.settings.version
        && (nodes, placements, owners, roster_version)
            == (&old.nodes, &old.placements, &old.owners, &old.roster_version)
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use nordlicht_core::{ClusterTime, NodeInfo, NodeState, Role, Roster, Settings};
    use nordlicht_state::{Founding, State};

    use super::*;

    fn order(id: u64, order: Order) -> Command {
        let (at, token, who, precondition) = (ClusterTime(id), 0, String::new(), Default::default());
        Command::Order { id, at, token, who, order, precondition }
    }

    fn founded() -> Cluster {
        let info = NodeInfo {
            peer: ([127, 0, 0, 1], 1).into(),
            public: None,
            site: String::new(),
            state: NodeState::Up,
        };
        let nodes =
            Role::ALL.into_iter().flat_map(|role| [0, 1].map(|it| (role.node(it), info.clone()))).collect();
        let founding = Founding::new(nodes, Roster::numbered(&[1], 1), Settings::new(1, Default::default()));
        let mut state = State::default();
        state.apply(1, &Command::Found { founding: founding.into(), at: ClusterTime(1), follows: false });
        state.cluster.unwrap()
    }

    fn death(cluster: &Cluster) -> Command {
        let running = vec![(Role::Gateway.node(0), false)];
        Command::Plan(Plan { map_version: cluster.map.version, running, ..Plan::default() })
    }

    /// By the log's rules.
    fn apply(cluster: &mut Cluster, command: &Command) {
        let map = Arc::make_mut(&mut cluster.map);
        match command {
            Command::Plan(plan) if plan.map_version != map.version => return,
            Command::Plan(plan) => map.nodes.get_mut(&plan.running[0].0).unwrap().state = NodeState::Down,
            _ => map.settings.version += 1,
        }
        map.version += 1;
    }

    #[test]
    fn a_plan_takes_effect_amid_orders_that_come_faster_than_commits_and_they_keep_their_order() {
        let (mut cluster, mut way, mut log) = (founded(), RightOfWay::default(), VecDeque::new());
        let (mut ids, mut down_at) = (Vec::new(), None);
        for ms in (0..1000).step_by(10) {
            while let Some((_, command)) = log.pop_front_if(|(due, _)| *due <= ms) {
                apply(&mut cluster, &command);
                ids.extend(if let Command::Order { id, .. } = command { Some(id) } else { None });
            }
            way.on_cluster(&cluster);
            down_at = down_at
                .or((cluster.map.nodes[&Role::Gateway.node(0)].state == NodeState::Down).then_some(ms));
            way.push(Mono(ms * 1000), order(ms, Order::EmergencyStop { stop: false }));
            if ms == 100 {
                way.push(Mono(ms * 1000), death(&cluster));
            }
            log.extend(way.take(Mono(ms * 1000)).into_iter().map(|command| (ms + 50, command)));
        }
        assert!(down_at.is_some_and(|ms| ms <= 250), "{down_at:?}");
        assert_eq!(ids, Vec::from_iter((0..950).step_by(10)));
    }

    #[test]
    fn orders_wait_for_a_lost_plan_only_for_a_time_and_a_stop_not_at_all() {
        for (stop, seconds, passing) in [(false, 1, 0), (false, 3, 1), (true, 0, 1)] {
            let (mut cluster, mut way) = (founded(), RightOfWay::default());
            way.on_cluster(&cluster);
            way.push(Mono(0), death(&cluster));
            apply(&mut cluster, &order(1, Order::EmergencyStop { stop: false }));
            way.on_cluster(&cluster);
            assert!(matches!(way.take(Mono(0))[..], [Command::Plan(_)]));
            way.push(Mono(0), order(2, Order::EmergencyStop { stop }));
            assert_eq!(way.take(Mono(seconds * 1_000_000)).len(), passing);
        }
    }
}
