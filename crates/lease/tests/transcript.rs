//! Plays `handover.txt` on the real [`Holder`] and [`Grantor`]. Lines that start with `>` are the steps, and indented
//! ones what followed. `BLESS=1` rewrites those.

use std::collections::BTreeSet;
use std::fmt::Write;
use std::time::Duration;

use nordlicht_core::message::lease::{LeaseMessage, Voters};
use nordlicht_core::settings::Droop;
use nordlicht_core::{ClusterMap, Message, Mono, NodeId, NodeInfo, NodeState, Outbox, Role, Settings};
use nordlicht_lease::{Grantor, Holder, Terms};
use nordlicht_wire::Epoch;

struct Controller {
    holder: Holder,
    map: ClusterMap,
    /// What the transcript last said of its lease.
    epoch: Option<Epoch>,
}

/// Messages take no time. A paused node neither runs nor hears.
struct World {
    now: Mono,
    grantors: Vec<Grantor>,
    controllers: Vec<Controller>,
    paused: BTreeSet<NodeId>,
    /// The settings in the log, and those that are known to bind.
    ordered: u64,
    in_force: u64,
    text: String,
}

impl World {
    fn new() -> Self {
        let info = NodeInfo {
            peer: ([127, 0, 0, 1], 1).into(),
            public: None,
            site: String::new(),
            state: NodeState::Up,
        };
        let nodes =
            (0..3).map(|it| Role::Coordinator.node(it)).chain((0..2).map(|it| Role::Controller.node(it)));
        let map = ClusterMap {
            version: 1,
            nodes: nodes.map(|node| (node, info.clone())).collect(),
            placements: Vec::new(),
            owners: Vec::new(),
            roster_version: 1,
            settings: Settings::new(1, Droop::default()),
        };
        let controller = |index| Controller {
            holder: Holder::new(Role::Controller.node(index), index.into()),
            map: map.clone(),
            epoch: None,
        };
        Self {
            now: Mono(0),
            grantors: (0..3).map(|boot| Grantor::new(Mono(0), boot)).collect(),
            controllers: (0..2).map(controller).collect(),
            paused: BTreeSet::new(),
            ordered: 0,
            in_force: 0,
            text: String::new(),
        }
    }

    fn play(&mut self, step: &str) {
        match step.split(' ').collect::<Vec<_>>()[..] {
            ["run", ms, "ms"] => (0..ms.parse().unwrap()).for_each(|_: u32| self.tick()),
            ["pause", node] => _ = self.paused.insert(node.parse().unwrap()),
            ["wake", node] => _ = self.paused.remove(&node.parse().unwrap()),
            ["order"] => self.ordered += 1,
            [node, "fetches"] => {
                let index = usize::from(node.parse::<NodeId>().unwrap().index);
                self.controllers[index].map.settings.version = self.ordered;
            }
            _ => panic!("{step:?} is no step"),
        }
    }

    fn tick(&mut self) {
        self.now = self.now + Duration::from_millis(1);
        let (now, voters) = (self.now, Voters { version: 1, current: vec![0, 1, 2], ..Voters::default() });
        let terms = Terms { voters, regions: 1, floor: Epoch(0), ceiling: Epoch(64) };
        self.grantors.iter_mut().for_each(|grantor| grantor.on_settings(now, self.ordered, |_| true));
        let mut news = Vec::new();
        for (index, Controller { holder, map, epoch }) in (0..).zip(&mut self.controllers) {
            let (me, mut out) = (Role::Controller.node(index), Outbox::default());
            if !self.paused.contains(&me) {
                holder.tick(now, map, |_| true, &mut out);
            }
            for (to, message) in out.0.into_iter().filter(|(to, _)| !self.paused.contains(to)) {
                let Message::Lease(LeaseMessage::Request(request)) = message else { unreachable!() };
                let grantor = &mut self.grantors[usize::from(to.index)];
                if let Some(reply) = grantor.on_request(now, me, &request, &terms, &mut Vec::new()) {
                    holder.on_message(now, to, LeaseMessage::Reply(reply), &mut Outbox::default());
                }
            }
            let (held, settings) = (holder.held(0, now).map(|lease| lease.epoch), map.settings.version);
            assert!(held.is_none() || settings >= self.in_force);
            match (std::mem::replace(epoch, held), held) {
                (None, Some(new)) => news.push(format!("{me} holds epoch {new}, on settings {settings}")),
                (Some(old), None) => news.push(format!("{me}'s lease of epoch {old} lapses")),
                (old, new) => assert_eq!(old, new),
            }
        }
        let running = (0..3).map(|index| !self.paused.contains(&Role::Coordinator.node(index)));
        let said: Vec<_> = running
            .zip(&mut self.grantors)
            .map(|(runs, grantor)| runs.then(|| grantor.settings_in_force(now)))
            .collect();
        if let Some(in_force) =
            terms.voters.majority(|voter| said[usize::from(voter)]).filter(|it| *it > self.in_force)
        {
            self.in_force = in_force;
            news.push(format!("the order of settings {in_force} succeeds"));
        }
        news.iter().for_each(|line| writeln!(self.text, "  {:>5} ms  {line}", now.0 / 1000).unwrap());
    }
}

#[test]
fn a_handover_goes_as_written() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/handover.txt");
    let (written, mut world) = (std::fs::read_to_string(path).unwrap(), World::new());
    for line in written.lines().filter(|line| !line.starts_with(' ')) {
        writeln!(world.text, "{line}").unwrap();
        line.strip_prefix("> ").into_iter().for_each(|step| world.play(step));
    }
    // Gains a transcript that needn't be typed; nothing to measure. Off, since the test then can't fail. Set it
    // after an intended change, and read the diff. No journal entry covers it.
    if std::env::var_os("BLESS").is_some() {
        return std::fs::write(path, world.text).unwrap();
    }
    assert!(world.text == written, "it went otherwise; BLESS=1 accepts this:\n{}", world.text);
}
