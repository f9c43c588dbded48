//! How a drill's processes share one machine: who has cores of their own, and who goes first on the others.

use anyhow::{Context, Result, ensure};
use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::Pid;
use nordlicht_core::{NodeId, Role};
use nordlicht_scenario::CoreGroup;
use nordlicht_simulator::Threads;

/// The niceness of each rank on crowded cores.
const FIRST: u8 = 0;
const SECOND: u8 = 5;
const LAST: u8 = 12;
/// The simulator's share of crowded cores. After a fault the servers need nearly as much as the simulator.
const SIXTEENTHS_WITH_FAULTS: usize = 9;
/// Without faults the servers need under a third of the cores, and a fast drift doubles only the simulator's work.
const SIXTEENTHS_WITHOUT_FAULTS: usize = 10;

/// Where one process runs. The default is wherever its parent does.
#[derive(Clone, Debug, Default, PartialEq, clap::Args)]
pub struct Place {
    /// How much nicer than its parent it is.
    #[arg(long, default_value_t)]
    pub niceness: u8,
    #[arg(long = "core")]
    pub cores: Vec<usize>,
}

impl Place {
    pub fn arguments(&self) -> impl Iterator<Item = String> {
        let cores = self.cores.iter().map(|core| format!("--core={core}"));
        cores.chain([format!("--niceness={}", self.niceness)])
    }
}

/// The cores that the calling thread may use.
pub fn allowed_cores() -> Result<Vec<usize>> {
    let allowed = sched_getaffinity(Pid::from_raw(0))?;
    Ok((0..CpuSet::count()).filter(|&core| allowed.is_set(core) == Ok(true)).collect())
}

/// Keeps the calling thread, and all that it starts from now on, to these cores. None leaves it as it is.
pub fn keep_to(cores: &[usize]) -> Result<()> {
    if cores.is_empty() {
        return Ok(());
    }
    let mut set = CpuSet::new();
    cores.iter().try_for_each(|&core| set.set(core))?;
    sched_setaffinity(Pid::from_raw(0), &set).with_context(|| format!("cannot keep to the cores {cores:?}"))
}

/// Some of this host's nodes, and the cores that only they use.
pub struct Reserved {
    pub name: String,
    pub nodes: Vec<NodeId>,
    pub cores: Vec<usize>,
}

pub struct Machine {
    pub all: Vec<usize>,
    pub reserved: Vec<Reserved>,
    /// For the simulator, the drill itself, and the nodes that have none of their own.
    shared: Vec<usize>,
    /// How many cores' worth of time its processes may have together.
    usable: usize,
    crowding: Crowding,
}

/// How processes get along on the shared cores.
#[derive(Clone, Copy, PartialEq)]
enum Crowding {
    /// There is room for all.
    None,
    /// The simulator has the last so many. On a core that it shared as an equal, it would wait for milliseconds at a time.
    /// It gets the others only for moments, so it never starves the gateways, whose missing acks would double its own work.
    Divided(usize),
    /// Direct devices are most of the work, and a swing has their relays and the simulator fill every core in turn.
    Ranked,
}

impl Machine {
    /// Deals the cores out to the groups that have any of `nodes`. The simulator would like `threads`.
    pub fn share(
        all: Vec<usize>,
        groups: &[CoreGroup],
        nodes: &[NodeId],
        threads: Threads,
        has_faults: bool,
    ) -> Result<Self> {
        let members = |group: &CoreGroup| -> Vec<_> {
            nodes.iter().copied().filter(|node| group.roles.contains(&node.role)).collect()
        };
        let groups: Vec<_> = groups.iter().filter(|group| !members(group).is_empty()).collect();
        let taken: usize = groups.iter().map(|group| group.cores).sum();
        ensure!(
            taken < all.len(),
            "it needs {} cores, {taken} for `[cores]` and one for the simulator and the drill, but may use only {}",
            taken + 1,
            all.len()
        );
        let mut shared = all.clone();
        let reserve = |group: &CoreGroup| Reserved {
            name: group.name.clone(),
            nodes: members(group),
            cores: shared.drain(..group.cores).collect(),
        };
        let reserved: Vec<_> = groups.into_iter().map(reserve).collect();
        let usable = super::cores();
        let has_servers = nodes.len() > reserved.iter().map(|group| group.nodes.len()).sum();
        let crowding = if threads.all < shared.len().min(usable) || !has_servers {
            Crowding::None
        } else if 2 * threads.direct > threads.all || shared.len() == 1 {
            Crowding::Ranked
        } else {
            let sixteenths = if has_faults { SIXTEENTHS_WITH_FAULTS } else { SIXTEENTHS_WITHOUT_FAULTS };
            Crowding::Divided((sixteenths * shared.len() + 7) / 16)
        };
        Ok(Self { usable, crowding, all, reserved, shared })
    }

    /// On crowded cores the control path, which would have machines of its own, goes first. Telemetry can wait. But the
    /// relays of direct devices fill every core that they get for as long as a swing lasts, so they go last.
    pub fn place(&self, node: NodeId) -> Place {
        if let Some(reserved) = self.reserved.iter().find(|reserved| reserved.nodes.contains(&node)) {
            return Place { niceness: 0, cores: reserved.cores.clone() };
        }
        let niceness = match (self.crowding, node.role) {
            (Crowding::Divided(_), Role::Gateway | Role::Aggregator) | (Crowding::Ranked, Role::Relay) => {
                LAST
            }
            (Crowding::Ranked, Role::Gateway | Role::Aggregator) => SECOND,
            _ => FIRST,
        };
        Place { niceness, cores: self.for_servers().to_vec() }
    }

    pub fn simulator(&self) -> Place {
        let first = if let Crowding::Divided(own) = self.crowding { self.shared.len() - own } else { 0 };
        let niceness = if self.crowding == Crowding::Ranked { SECOND } else { FIRST };
        Place { niceness, cores: self.shared[first..].to_vec() }
    }

    /// The shared cores, less any that are the simulator's own. The drill itself runs there too.
    pub fn for_servers(&self) -> &[usize] {
        let Crowding::Divided(own) = self.crowding else { return &self.shared };
        &self.shared[..self.shared.len() - own]
    }

    /// The servers' cores that a late simulator may borrow. The control path keeps a third to itself.
    pub fn spare_cores(&self) -> &[usize] {
        let Crowding::Divided(_) = self.crowding else { return &[] };
        &self.for_servers()[self.for_servers().len().div_ceil(3)..]
    }

    /// The most threads that the simulator should use.
    pub fn simulator_threads(&self) -> usize {
        self.simulator().cores.len().min(self.usable)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn share(all: &[usize], nodes: &[NodeId]) -> Result<Machine> {
        let group = |role: Role, cores| CoreGroup { name: role.name().into(), roles: vec![role], cores };
        Machine::share(
            all.to_vec(),
            &[group(Role::Gateway, 1), group(Role::Relay, 2)],
            nodes,
            Threads::default(),
            true,
        )
    }

    fn crowded(cores: usize, direct: usize, nodes: &[NodeId]) -> Machine {
        Machine::share((0..cores).collect(), &[], nodes, Threads { all: 100, direct }, true).unwrap()
    }

    #[test]
    fn the_relays_of_a_direct_fleet_go_after_the_simulator() {
        let relay = Role::Relay.node(0);
        let machine = crowded(2, 90, &[relay]);
        assert!(machine.place(relay).niceness > machine.simulator().niceness);
    }

    #[test]
    fn a_crowded_simulator_has_cores_of_its_own_and_leaves_the_servers_the_others() {
        let [relay, gateway] = [Role::Relay, Role::Gateway].map(|role| role.node(0));
        for (cores, left) in [(2, 1), (3, 1), (4, 2), (8, 4), (32, 14)] {
            let machine = crowded(cores, 10, &[relay, gateway]);
            assert_eq!(machine.simulator(), Place { niceness: FIRST, cores: (left..cores).collect() });
            assert_eq!(machine.place(relay), Place { niceness: FIRST, cores: (0..left).collect() });
            assert_eq!(machine.place(gateway), Place { niceness: LAST, cores: (0..left).collect() });
        }
        assert_eq!(crowded(32, 10, &[relay]).spare_cores(), Vec::from_iter(5..14));
        assert_eq!(crowded(8, 10, &[]).simulator().cores.len(), 8, "this host has no server");
    }

    #[test]
    fn without_faults_the_simulator_has_more_cores_and_the_servers_still_have_some() {
        let (nodes, threads) = ([Role::Gateway.node(0)], Threads { all: 100, direct: 0 });
        let left = |cores| {
            Machine::share((0..cores).collect(), &[], &nodes, threads, false).unwrap().for_servers().len()
        };
        assert_eq!([2, 3, 4, 8, 32].map(left), [1, 1, 2, 3, 12]);
    }

    #[test]
    fn groups_get_cores_of_their_own_and_all_others_the_rest() {
        let nodes =
            [Role::Gateway.node(0), Role::Gateway.node(1), Role::Relay.node(0), Role::Controller.node(0)];
        let machine = share(&[4, 5, 8, 9, 11], &nodes).unwrap();
        assert_eq!(nodes.map(|node| machine.place(node).cores), [vec![4], vec![4], vec![5, 8], vec![9, 11]]);
        assert_eq!(machine.simulator().cores, [9, 11]);

        let error = share(&[4, 5, 8], &nodes).err().unwrap().to_string();
        assert!(error.contains("needs 4 cores") && error.contains("only 3"), "{error}");
        assert_eq!(share(&[4, 5, 8], &nodes[..2]).unwrap().shared, [5, 8], "this host has no relay");
    }
}
