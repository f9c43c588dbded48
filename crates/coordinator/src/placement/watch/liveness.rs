//! Which nodes one coordinator takes to be running. The map changes only when a majority agrees.
//!
//! Heartbeats show only that a process has a core and that datagrams pass. Readings, windows and seat tables go by
//! streams. So a node that works with those must also get its reports through. Every node must follow the map.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use nordlicht_core::member::HEARTBEAT;
use nordlicht_core::message::lease::Voters;
use nordlicht_core::message::member::{Place, Report};
use nordlicht_core::{ClusterMap, Mono, NodeId, NodeInfo, NodeState, Role};
use serde::{Deserialize, Serialize};

use crate::placement::FULL;

/// Five heartbeats.
const SILENCE: Duration = Duration::from_millis(500);
/// A gateway that has come back from a silence is short of a core, and moving its feeders each time would starve it
/// further. For `WARY_FOR` it may be silent for twice as long again, up to this.
const LONGEST_SILENCE: Duration = Duration::from_millis(2000);
const WARY_FOR: Duration = Duration::from_secs(30);
/// Two missed heartbeats. Gateways that fall silent together reach this before the first of them counts as down.
const FALTERING: Duration = Duration::from_millis(250);
/// For how long a node's streams may stand still. TCP has sent a lost packet four times by then.
const STUCK: Duration = Duration::from_millis(3000);
/// The same, if most gateways were full, and it too. It is then probably just behind, and they can't take its feeders.
const STUCK_IN_OVERLOAD: Duration = Duration::from_secs(15);
/// How long a node has to appear after this coordinator starts, and a gateway to recover after it does.
const START_UP: Duration = Duration::from_millis(3000);
/// Once most gateways work, devices wait for the others. Those then get only this long after the last that appeared.
const STRAGGLING: Duration = Duration::from_millis(1000);
/// A longer gap between ticks means that this coordinator was stalled, and the silence may be its own.
const STALL: Duration = Duration::from_millis(100);

const _: () = {
    assert!(2 * HEARTBEAT.as_millis() < FALTERING.as_millis(), "one lost heartbeat means nothing");
    assert!(
        FALTERING.as_millis() + 2 * HEARTBEAT.as_millis() <= SILENCE.as_millis(),
        "gateways that die together falter before one is down"
    );
    assert!(
        STALL.as_millis() < FALTERING.as_millis(),
        "a coordinator notices its own stall before it blames a node"
    );
    assert!(SILENCE.as_millis() <= LONGEST_SILENCE.as_millis(), "wariness only lengthens the wait");
};

/// What one coordinator, or a majority, sees otherwise than the map does.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Opinion {
    /// Each with whether it is running.
    pub changes: Vec<(NodeId, bool)>,
    /// Gateways that may be about to count as down.
    pub faltering: Vec<u16>,
}

impl Opinion {
    /// What a majority of the voters shares. One coordinator that is cut off deposes nobody.
    pub fn agreed<'a>(voters: &Voters, of: impl Fn(u16) -> Option<&'a Self>) -> Self {
        fn shared<'a, T: Copy + Ord + 'a>(voters: &Voters, of: impl Fn(u16) -> Option<&'a Vec<T>>) -> Vec<T> {
            let all = BTreeSet::from_iter(voters.members().filter_map(&of).flatten().copied());
            let is_agreed =
                |item: &T| voters.majority(|voter| of(voter)?.contains(item).then_some(())).is_some();
            all.into_iter().filter(is_agreed).collect()
        }
        Self {
            changes: shared(voters, |voter| Some(&of(voter)?.changes)),
            faltering: shared(voters, |voter| Some(&of(voter)?.faltering)),
        }
    }
}

#[derive(Clone, Copy, Debug)]
struct Heard {
    boot: u64,
    first: Mono,
    last: Mono,
    /// The longest silence from which a gateway has lately come back, and when.
    stall: (Duration, Mono),
    /// A gateway is ready once it reports.
    ready: bool,
    left: bool,
    reported: Mono,
    /// By that report, it was a gateway without time for more feeders.
    is_full: bool,
    /// A version of the map that it lacks, and since when.
    lacks: Option<(u64, Mono)>,
}

impl Heard {
    fn stall(&self) -> Duration {
        if self.last.since(self.stall.1) < WARY_FOR { self.stall.0 } else { Duration::ZERO }
    }

    /// After how long a silence it counts as down.
    fn patience(&self) -> Duration {
        (2 * self.stall()).clamp(SILENCE, LONGEST_SILENCE)
    }

    /// Until when its streams were seen to work. A controller sends the coordinators no reports.
    fn streamed(&self, role: Role) -> Mono {
        let reported = if role == Role::Controller { self.last } else { self.reported };
        self.lacks.map_or(reported, |(_, since)| since.min(reported))
    }
}

#[derive(Debug, Default)]
pub struct Liveness {
    heard: BTreeMap<NodeId, Heard>,
    /// By its own clock.
    last_sent: BTreeMap<NodeId, Mono>,
    /// The boot of each node that was last logged as being at another place than the map's.
    misplaced: BTreeMap<NodeId, u64>,
    started: Option<Mono>,
    /// When a gateway was last heard for the first time.
    last_arrival: Mono,
    last_tick: Mono,
    /// Silence counts from no earlier than this.
    awake_since: Mono,
}

impl Liveness {
    pub fn on_heartbeat(&mut self, now: Mono, node: NodeId, boot: u64, ready: bool) {
        let new = Heard {
            boot,
            first: now,
            last: now,
            stall: Default::default(),
            ready,
            left: false,
            reported: now,
            is_full: false,
            lacks: None,
        };
        if node.role == Role::Gateway && !self.heard.contains_key(&node) {
            self.last_arrival = now;
        }
        let heard = self.heard.entry(node).or_insert(new);
        let silence = now.since(heard.last);
        let was_listening = self.awake_since < heard.last && now.since(self.last_tick) <= STALL;
        if node.role == Role::Gateway
            && heard.ready
            && was_listening
            && (SILENCE..LONGEST_SILENCE).contains(&silence)
        {
            heard.stall = (silence.max(heard.stall()), now);
        }
        *heard =
            if heard.boot == boot { Heard { last: now, ready: heard.ready || ready, ..*heard } } else { new };
    }

    /// Whether a heartbeat shows life. A gateway repeats its last while its main thread is late, and that counts only in an
    /// overload. Otherwise its feeders are better off with the others.
    pub fn counts(&mut self, now: Mono, node: NodeId, sent: Mono) -> bool {
        let is_repeat = self.last_sent.insert(node, sent) == Some(sent);
        node.role != Role::Gateway || !is_repeat || self.is_overload(now)
    }

    /// At other addresses a node counts as silent, since others would send to where it is not.
    pub fn on_wrong_place(&mut self, node: NodeId, boot: u64, has: &Place, listed: &NodeInfo) {
        if self.misplaced.insert(node, boot) != Some(boot) {
            let outcome =
                if has.has_addresses_of(listed) { "the map's site counts" } else { "it counts as down" };
            tracing::error!(
                "{node} is at {has}, and the map has {}; {outcome} until `nordlicht node add {node}`",
                Place::of(listed)
            );
        }
    }

    pub fn on_report(&mut self, now: Mono, node: NodeId, report: &Report) {
        let is_full = report.gateway.as_ref().is_some_and(|it| it.busy >= FULL);
        self.heard.entry(node).and_modify(|it| *it = Heard { ready: true, reported: now, is_full, ..*it });
    }

    /// Its last heartbeat has this version of the map.
    pub fn on_map_version(&mut self, now: Mono, node: NodeId, has: u64, newest: u64) {
        let Some(heard) = self.heard.get_mut(&node) else { return };
        heard.lacks =
            heard.lacks.filter(|(version, _)| has < *version).or((has < newest).then_some((newest, now)));
    }

    pub fn on_leave(&mut self, node: NodeId, boot: u64) {
        self.heard.entry(node).and_modify(|heard| heard.left |= heard.boot == boot);
    }

    pub fn last_boot(&self, node: NodeId) -> Option<u64> {
        self.heard.get(&node).map(|heard| heard.boot)
    }

    pub fn tick(&mut self, now: Mono) {
        self.started.get_or_insert(now);
        if now.since(self.last_tick) > STALL {
            self.awake_since = now;
        }
        self.last_tick = now;
    }

    /// Whether it has been ready at any time since it or this coordinator last started.
    pub fn has_heard(&self, node: NodeId) -> bool {
        self.heard.get(&node).is_some_and(|heard| heard.ready)
    }

    pub fn opinion(&self, now: Mono, me: NodeId, map: &ClusterMap) -> Opinion {
        let stuck = self.stuck(now, map);
        let gateways = || map.with_role(Role::Gateway).map(|(node, _)| node);
        let has_missed_the_start = |node: NodeId| {
            node.role == Role::Gateway
                && !self.heard.contains_key(&node)
                && self.has_waited(now, self.last_arrival, STRAGGLING)
                && 2 * gateways().filter(|it| self.has_heard(*it)).count() > gateways().count()
        };
        let is_behind = |node| self.heard[&node].is_full && self.is_overload(now);
        let may_stick = |node| if is_behind(node) { STUCK_IN_OVERLOAD } else { STUCK };
        let differs = |(&node, info): (&NodeId, &NodeInfo)| {
            let running = match stuck.get(&node) {
                _ if node == me => true,
                Some(since) if self.has_waited(now, *since, may_stick(node)) => false,
                Some(_) => self.is_heard(now, node).filter(|is_heard| !is_heard)?,
                None if has_missed_the_start(node) => false,
                None => self.is_heard(now, node)?,
            };
            (running == (info.state == NodeState::Down)).then_some((node, running))
        };
        let falters = |(node, info): &(NodeId, &NodeInfo)| {
            let is_late = |heard: &Heard| heard.left || self.has_waited(now, heard.last, FALTERING);
            info.state != NodeState::Down && self.heard.get(node).is_some_and(is_late)
        };
        Opinion {
            changes: map.nodes.iter().filter_map(differs).collect(),
            faltering: map.with_role(Role::Gateway).filter(falters).map(|(node, _)| node.index).collect(),
        }
    }

    /// Whether most running gateways have no room for another's feeders.
    fn is_overload(&self, now: Mono) -> bool {
        let running =
            self.heard.iter().filter(|(node, it)| node.role == Role::Gateway && now.since(it.last) < STUCK);
        2 * running.clone().filter(|(_, it)| it.is_full).count() > running.count()
    }

    fn has_waited(&self, now: Mono, since: Mono, span: Duration) -> bool {
        now.since(since.max(self.awake_since)) >= span
    }

    /// None while it is too early to say.
    pub fn is_heard(&self, now: Mono, node: NodeId) -> Option<bool> {
        match self.heard.get(&node) {
            None => self.has_waited(now, self.started?, START_UP).then_some(false),
            Some(heard) if heard.left || self.has_waited(now, heard.last, heard.patience()) => Some(false),
            Some(heard) if !heard.ready => self.has_waited(now, heard.first, START_UP).then_some(false),
            Some(heard) => (now.since(heard.last) < SILENCE).then_some(true),
        }
    }

    /// The nodes that are heard while their streams stand still, each with since when. If that goes for most of a
    /// role, the fault is this coordinator's or the network's, and the rest could not take their work.
    fn stuck(&self, now: Mono, map: &ClusterMap) -> BTreeMap<NodeId, Mono> {
        let of_role = |role| {
            let heard = map.with_role(role).filter(|(node, _)| self.is_heard(now, *node) == Some(true));
            let all = Vec::from_iter(heard.map(|(node, _)| (node, self.heard[&node].streamed(role))));
            let longer_than = |span| all.iter().copied().filter(move |(_, since)| now.since(*since) >= span);
            // Streams that stop together were last seen to work up to one report apart.
            let is_common = 2 * longer_than(STUCK / 2).count() > all.len();
            Vec::from_iter(longer_than(STUCK).filter(|_| !is_common))
        };
        [Role::Gateway, Role::Relay, Role::Aggregator, Role::Controller]
            .into_iter()
            .flat_map(of_role)
            .collect()
    }
}
