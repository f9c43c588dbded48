//! The hosts file: which machine runs which nodes, and at which addresses.

use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::num::NonZeroU32;
use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};
use nordlicht_core::{NodeId, Role};
use nordlicht_runtime::{ClusterSpec, NodeSpec, XdpConfig};
use nordlicht_scenario::{Action, NodeEffect, Scenario, Selector, Shape};
use serde::{Deserialize, Serialize};

use crate::play::Part;
use crate::rig;

const PORT_LIMIT: u32 = 16_384;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Hosts {
    /// Ports are given out from this one upwards: one for each host, then two for each node.
    #[serde(default = "usual_first_port")]
    first_port: u16,
    /// How many devices are switched on in a second, before time 0.
    boots_per_s: Option<NonZeroU32>,
    #[serde(rename = "host")]
    hosts: Vec<Host>,
}

fn usual_first_port() -> u16 {
    7000
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Host {
    name: String,
    /// A DNS name or an IPv4 address. Without it, `name` is.
    address: Option<String>,
    /// Its failure domain, unless the scenario has sites. Without it, the host is one.
    site: Option<String>,
    #[serde(default)]
    nodes: Vec<Selector>,
    /// The hosts with a simulator share the fleet evenly.
    #[serde(default)]
    simulator: bool,
    /// An interface through which its relays and gateways send by AF_XDP, each on one queue from 0 on.
    xdp: Option<String>,
}

impl Hosts {
    pub fn load(path: &Path, scenario: &Scenario) -> Result<Self> {
        let load = || {
            let hosts: Self = toml::from_str(&std::fs::read_to_string(path)?)?;
            hosts.check(scenario)?;
            anyhow::Ok(hosts)
        };
        load().with_context(|| path.display().to_string())
    }

    /// Each feeder goes to the simulator with the fewest devices so far, so that regions and hot feeders spread.
    pub fn parts(&self, scenario: &Scenario) -> Vec<Part> {
        let part = |host: &Host| Part {
            host: host.name.clone(),
            nodes: host.nodes(scenario),
            feeders: Vec::new(),
            boots_per_s: self.boots_per_s,
        };
        let mut parts: Vec<Part> = self.hosts.iter().map(part).collect();
        let mut loads: Vec<(u32, usize)> =
            (0..parts.len()).filter(|&host| self.hosts[host].simulator).map(|host| (0, host)).collect();
        for feeder in scenario.fleet.feeder_ids() {
            if let Some((devices, host)) = loads.iter_mut().min() {
                *devices += scenario.fleet.devices_on(feeder).len() as u32;
                parts[*host].feeders.push(feeder);
            }
        }
        parts
    }

    pub fn resolve(&self) -> Result<Addresses<'_>> {
        let resolve = |host: &Host| {
            let name = host.address.as_ref().unwrap_or(&host.name);
            let found =
                (name.as_str(), 0).to_socket_addrs().with_context(|| format!("cannot resolve {name:?}"))?;
            let usable = found.map(|address| address.ip()).filter(IpAddr::is_ipv4);
            usable
                .min_by_key(|ip| (ip.is_loopback(), *ip))
                .with_context(|| format!("{name:?} has no IPv4 address"))
        };
        let ips: Vec<IpAddr> = self.hosts.iter().map(resolve).collect::<Result<_>>()?;
        if let Some(local) = ips.iter().position(IpAddr::is_loopback) {
            let (name, ip) = (&self.hosts[local].name, ips[local]);
            ensure!(
                ips.iter().all(IpAddr::is_loopback),
                "host {name} resolves to {ip}, which the others can't reach; give its `address`"
            );
        }
        Ok(Addresses { hosts: self, ips })
    }

    fn check(&self, scenario: &Scenario) -> Result<()> {
        let (mut names, mut placed) = (BTreeSet::new(), BTreeSet::new());
        for host in &self.hosts {
            ensure!(names.insert(&host.name), "two hosts are named {:?}", host.name);
            if let Some(other) = host.nodes.iter().find(|node| {
                !matches!(node, Selector::All | Selector::Site(_) | Selector::Every(_) | Selector::Node(_))
            }) {
                bail!("host {} has {other}; write ROLE:N, ROLE:all, site:N or all", host.name);
            }
            if let Some(empty) = host.nodes.iter().find(|&&node| expand(node, scenario).is_empty()) {
                bail!("the scenario has no {empty}");
            }
            for node in host.nodes(scenario) {
                ensure!(node.index < scenario.cluster.count(node.role), "the scenario has no {node}");
                ensure!(placed.insert(node), "{node} is placed twice");
            }
        }
        scenario
            .cluster
            .nodes()
            .find(|node| !placed.contains(node))
            .map_or(Ok(()), |node| Err(anyhow!("no host has {node}")))?;
        let simulators = self.hosts.iter().filter(|host| host.simulator).count();
        ensure!(simulators > 0, "no host has `simulator = true`");
        let island = scenario.grid.entries.iter().any(|entry| matches!(entry.shape, Shape::Island { .. }));
        ensure!(simulators == 1 || !island, "an island needs all its batteries in one simulator");
        let ports = (self.hosts.len() + 2 * placed.len()) as u32;
        let fits = self.first_port >= 1024 && u32::from(self.first_port) + ports <= PORT_LIMIT;
        ensure!(fits, "`first_port` must be at least 1024, and leave {ports} ports below {PORT_LIMIT}");

        for fault in scenario.faults.iter().filter(|fault| fault.outside) {
            let Action::Node { node, effect: NodeEffect::Kill { .. } } = fault.action else { continue };
            let struck = expand(node, scenario);
            let needed = |&(index, host): &(usize, &Host)| index == 0 || host.simulator;
            let hit =
                |(_, host): &(usize, &Host)| host.nodes(scenario).iter().any(|node| struck.contains(node));
            if let Some((_, host)) = self.hosts.iter().enumerate().filter(needed).find(hit) {
                bail!(
                    "the scenario's line {} cuts the power of host {}, but the first host and those with a simulator must last",
                    fault.line,
                    host.name
                );
            }
        }
        Ok(())
    }
}

impl Host {
    fn nodes(&self, scenario: &Scenario) -> Vec<NodeId> {
        self.nodes.iter().flat_map(|&selector| expand(selector, scenario)).collect()
    }
}

fn expand(selector: Selector, scenario: &Scenario) -> Vec<NodeId> {
    match selector {
        Selector::All => scenario.cluster.nodes().collect(),
        Selector::Every(role) => scenario.cluster.with_role(role).collect(),
        Selector::Site(site) => scenario.cluster.in_site(site).collect(),
        Selector::Node(node) => vec![node],
        _ => Vec::new(),
    }
}

pub struct Addresses<'a> {
    hosts: &'a Hosts,
    ips: Vec<IpAddr>,
}

impl Addresses<'_> {
    pub fn crew(&self, host: usize) -> SocketAddr {
        SocketAddr::new(self.ips[host], self.hosts.first_port + host as u16)
    }

    pub fn spec(&self, scenario: &Scenario) -> ClusterSpec {
        let mut port = self.hosts.first_port + self.ips.len() as u16;
        let mut nodes = Vec::new();
        for (host, &ip) in self.hosts.hosts.iter().zip(&self.ips) {
            let mut queues = 0..;
            for id in host.nodes(scenario) {
                let has_clients = matches!(id.role, Role::Gateway | Role::Relay | Role::Aggregator);
                let (peer, public) =
                    (SocketAddr::new(ip, port), has_clients.then(|| SocketAddr::new(ip, port + 1)));
                let site = Some(host.site.as_ref().unwrap_or(&host.name).clone());
                let interface = host.xdp.clone().filter(|_| matches!(id.role, Role::Gateway | Role::Relay));
                let xdp =
                    interface.map(|interface| XdpConfig { interface, queues: Vec::from_iter(queues.next()) });
                nodes.push(NodeSpec { id, peer, public, listen: None, xdp, site });
                port += 2;
            }
        }
        nodes.sort_by_key(|node| node.id);
        rig::for_drill(rig::spec(scenario, nodes))
    }
}
