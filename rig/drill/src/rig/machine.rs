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
    pub shared: Vec<usize>,
    /// Whether an edge keeps every shared core busy, so that their processes must be ranked.
    crowded: bool,
    /// Whether direct devices are most of the work.
    is_direct: bool,
}

impl Machine {
    /// Deals the cores out to the groups that have any of `nodes`. The simulator would like `threads`.
    pub fn share(all: Vec<usize>, groups: &[CoreGroup], nodes: &[NodeId], threads: Threads) -> Result<Self> {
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
        let reserved = groups.into_iter().map(reserve).collect();
        let crowded = threads.all >= shared.len().min(super::cores());
        Ok(Self { crowded, is_direct: 2 * threads.direct > threads.all, all, reserved, shared })
    }

    /// On crowded cores the control path, which would have machines of its own, goes first. So do gateways: a
    /// device that lacks acks costs the simulator twice as much, so a simulator that starved them would never recover.
    ///
    /// But the relays of direct devices fill every core that they get for as long as a swing lasts, so they go last.
    pub fn place(&self, node: NodeId) -> Place {
        match self.reserved.iter().find(|reserved| reserved.nodes.contains(&node)) {
            Some(reserved) => Place { niceness: 0, cores: reserved.cores.clone() },
            None => self.ranked(match (node.role, self.is_direct) {
                (Role::Relay, true) => LAST,
                (Role::Gateway, true) | (Role::Aggregator, _) => SECOND,
                _ => FIRST,
            }),
        }
    }

    pub fn simulator(&self) -> Place {
        self.ranked(SECOND)
    }

    fn ranked(&self, niceness: u8) -> Place {
        let cores = if self.reserved.is_empty() { Vec::new() } else { self.shared.clone() };
        Place { niceness: if self.crowded { niceness } else { 0 }, cores }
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
        )
    }

    #[test]
    fn relays_go_before_the_simulator_unless_the_fleet_is_direct() {
        for (direct, relays_first) in [(10, true), (90, false)] {
            let machine = Machine::share(vec![0, 1], &[], &[], Threads { all: 100, direct }).unwrap();
            assert_eq!(
                machine.place(Role::Relay.node(0)).niceness < machine.simulator().niceness,
                relays_first
            );
        }
    }

    #[test]
    fn the_simulator_never_goes_before_gateways_or_aggregators() {
        for direct in [10, 90] {
            let machine = Machine::share(vec![0, 1], &[], &[], Threads { all: 100, direct }).unwrap();
            for role in [Role::Gateway, Role::Aggregator] {
                assert!(machine.place(role.node(0)).niceness <= machine.simulator().niceness);
            }
        }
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
