//! What the scenario left working, and when. Every allowance comes from here.

use nordlicht_record::{Direction, Fault, MILLISECOND, Micros, Record, Run, SECOND};
use nordlicht_wire::RegionId;

use crate::spans::{NEVER, Spans};

/// How long the system has to recover once the scenario leaves it enough again.
pub const RECOVERY: Micros = 2 * SECOND;
/// How long devices whose relays are all gone have to find another.
const NEW_RELAY: Micros = 5 * SECOND;
/// No lease, and so no command's life in transit, is longer than this.
pub const LONGEST_TRANSIT: Micros = 500 * MILLISECOND;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Gateway,
    Aggregator,
    Controller,
    Relay,
    Coordinator,
    /// The whole fleet, as one party to a cut.
    Devices,
}

impl Role {
    fn name(self) -> &'static str {
        ["gateway", "aggregator", "controller", "relay", "coordinator", "devices"][self as usize]
    }

    /// Whom it must reach to do its job. Votes go by relays, so gateways and controllers need no link.
    fn needs(self) -> &'static [Self] {
        use Role::*;
        match self {
            Gateway => &[Devices, Gateway, Aggregator, Coordinator],
            Aggregator => &[Gateway, Controller, Coordinator],
            Controller => &[Aggregator, Relay, Coordinator],
            Relay => &[Devices, Controller, Coordinator],
            Coordinator => &[Controller, Coordinator],
            Devices => &[],
        }
    }

    fn nodes(self, run: &Run) -> impl ExactSizeIterator<Item = Node> + use<> {
        let c = run.cluster;
        let count = [c.gateways, c.aggregators, c.controllers, c.relays, c.coordinators, 1][self as usize];
        (0..count).map(move |index| Node(self, index))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Node(pub Role, pub u16);

impl Node {
    fn name(self) -> String {
        format!("{}:{}", self.0.name(), self.1)
    }

    pub fn is_among(self, names: &[String]) -> bool {
        names.iter().any(|name| match name.split_once(':') {
            Some((role, index)) => role == self.0.name() && (index == "all" || index.parse() == Ok(self.1)),
            None => name == self.0.name() || name == "all",
        })
    }
}

pub fn span(fault: &Fault) -> (Micros, Micros) {
    (fault.at_us, fault.until_us.unwrap_or(NEVER))
}

/// Nodes that were halted together may restart at different times.
fn span_for(fault: &Fault, node: Node) -> (Micros, Micros) {
    (fault.at_us, fault.restarts.get(&node.name()).copied().unwrap_or(span(fault).1))
}

fn halts(fault: &Fault, node: Node) -> bool {
    matches!(fault.action.as_str(), "kill" | "stop" | "pause") && node.is_among(&fault.nodes)
}

/// The gateways that the scenario halted for good, and when.
pub fn gateways_gone(run: &Run) -> impl Iterator<Item = (u16, Micros)> {
    let lasting = || run.faults.iter().filter(|fault| fault.failed.is_none() && fault.until_us.is_none());
    let gone = move |node: Node| Some((node.1, lasting().find(|fault| halts(fault, node))?.at_us));
    Role::Gateway.nodes(run).filter_map(gone)
}

/// A gateway was killed or stopped.
#[derive(Clone, Copy)]
pub struct Outage {
    pub gateway: u16,
    pub from: Micros,
    /// It was surely down from then on. Of a fault from outside, only the end is sure.
    pub down_from: Micros,
    /// Its restart.
    pub until: Micros,
    /// It came back with less on its disk.
    pub damaged: bool,
    /// What that took of its sealed files.
    pub sealed_files: Taken,
    /// It can't know that before it has read it all.
    pub unnoticed: bool,
}

/// Which sealed files a damaged disk lacks. One that is torn lacks only the end of its log.
#[derive(Clone, Copy)]
pub enum Taken {
    None,
    /// Those that it got during the drill.
    New,
    All,
}

pub fn gateway_outages(run: &Run) -> impl Iterator<Item = Outage> {
    let deaths =
        run.faults.iter().filter(|it| it.failed.is_none() && matches!(it.action.as_str(), "kill" | "stop"));
    deaths.flat_map(|fault| {
        Role::Gateway.nodes(run).filter(|node| node.is_among(&fault.nodes)).map(|node| {
            let (from, until) = span_for(fault, node);
            let (damaged, unnoticed) = (damages_disk(fault, node), fault.disk.as_deref() == Some("corrupt"));
            Outage {
                gateway: node.1,
                from,
                down_from: if fault.outside { until } else { from },
                until,
                damaged,
                sealed_files: match fault.disk.as_deref() {
                    Some("empty") => Taken::All,
                    Some("old") => Taken::New,
                    _ => Taken::None,
                },
                unnoticed,
            }
        })
    })
}

fn hampers_disk(fault: &Fault, node: Node) -> bool {
    matches!(fault.action.as_str(), "slow_disk" | "full_disk") && node.is_among(&fault.nodes)
}

fn damages_disk(fault: &Fault, node: Node) -> bool {
    fault.disk.as_ref().is_some_and(|disk| disk != "intact") && node.is_among(&fault.nodes)
}

/// Whether it is a cut placed on `node` that takes in `other`.
fn cuts_off(fault: &Fault, node: Node, other: Node) -> bool {
    fault.action == "cut"
        && node.is_among(&fault.nodes)
        && (fault.from.is_empty() || other.is_among(&fault.from))
}

/// Whether nothing that `from` sends reaches `to`.
fn drops(fault: &Fault, from: Node, to: Node) -> bool {
    let outwards = cuts_off(fault, from, to) && fault.direction != Direction::In;
    let inwards = cuts_off(fault, to, from) && fault.direction != Direction::Out;
    fault.delay_ms.is_none() && (outwards || inwards)
}

pub struct Health<'a> {
    run: &'a Run,
    /// Whether a fault counts.
    heeds: fn(&Fault) -> bool,
    outages: Vec<Outage>,
    /// Less than a controller, an aggregator, two gateways or a relay for each device, and 2 s after.
    pub short: Spans,
    /// No majority of coordinators, and 2 s after.
    pub no_majority: Spans,
    /// From a restore on. It starts under the emergency stop, which no drill lifts.
    pub restored: Spans,
    /// Fewer than two gateways can save, or no aggregator can publish.
    pub no_saving: Spans,
    /// By region: no sample crosses its link.
    unheard: Vec<Spans>,
    /// By controller: every way to it that a sample could take is cut.
    cut_from_samples: Vec<Spans>,
}

impl<'a> Health<'a> {
    pub fn of(record: &'a Record) -> Self {
        Self::heeding(record, |_| true)
    }

    /// As if the other faults were not in the scenario.
    pub fn heeding(record: &'a Record, heeds: fn(&Fault) -> bool) -> Self {
        let run = &record.run;
        let none = Spans::default;
        let heard = |region| -> Spans {
            let rows = record.parts.iter().flat_map(|part| &part.heard).filter(|row| row.region == region);
            // A device that was heard is next due a window later.
            rows.map(|row| (row.from_us, row.until_us + 200 * MILLISECOND)).collect()
        };
        let mut health = Self {
            run,
            heeds,
            outages: gateway_outages(run).collect(),
            short: none(),
            no_majority: none(),
            restored: none(),
            no_saving: none(),
            unheard: (0..run.regions).map(|region| heard(region).not()).collect(),
            cut_from_samples: Vec::new(),
        };
        health.short = health.find_short();
        health.no_majority = health.find_no_majority().lasting_longer_by(RECOVERY);
        health.restored = health.find_restored();
        health.no_saving = health.find_no_saving();
        health.cut_from_samples = Role::Controller.nodes(run).map(|node| health.find_cut_off(node)).collect();
        health
    }

    /// The faults that were carried out.
    pub fn faults(&self) -> impl Iterator<Item = &'a Fault> + use<'a> {
        let heeds = self.heeds;
        self.run.faults.iter().filter(move |fault| fault.failed.is_none() && heeds(fault))
    }

    fn during(&self, node: Node, matters: impl Fn(&Fault) -> bool) -> Spans {
        self.faults().filter(|fault| matters(fault)).map(|fault| span_for(fault, node)).collect()
    }

    /// Whether the fault halts the node, cuts it from a party that it needs, or cuts all of such a role from it.
    pub fn disables(&self, fault: &Fault, node: Node) -> bool {
        let parts_from = |role: &Role| {
            let others = || role.nodes(self.run).filter(|other| *other != node);
            let cut = others().filter(|other| cuts_off(fault, node, *other)).count();
            let too_many = match (node.0, role) {
                (Role::Relay, Role::Coordinator) => cut > others().count() / 2,
                (Role::Coordinator, _) => cut > 0,
                (_, Role::Coordinator) => cut > 0 && !self.keeps_a_majority(fault, node),
                _ => cut > 0,
            };
            too_many || others().count() > 0 && others().all(|other| cuts_off(fault, other, node))
        };
        halts(fault, node) || node.0.needs().iter().any(parts_from)
    }

    /// Whether most coordinators serve the node throughout a fault, whatever else happens meanwhile.
    fn keeps_a_majority(&self, fault: &Fault, node: Node) -> bool {
        let ((from, until), coordinators) = (span(fault), Role::Coordinator.nodes(self.run));
        let serves = |&coordinator: &Node| {
            let out = self.during(coordinator, |other| {
                cuts_off(other, node, coordinator)
                    || cuts_off(other, coordinator, node)
                    || hampers_disk(other, coordinator)
                    || self.disables(other, coordinator)
            });
            !out.lasting_longer_by(RECOVERY).touches(from, until)
        };
        coordinators.len() < 2 * coordinators.filter(serves).count()
    }

    fn disabled(&self, node: Node) -> Spans {
        self.during(node, |fault| self.disables(fault, node))
    }

    /// When fewer than `least` nodes of a role are outside their `out` spans.
    fn fewer_than(&self, least: usize, role: Role, out: impl Fn(Node) -> Spans) -> Spans {
        let nodes = role.nodes(self.run);
        Spans::in_at_least((nodes.len() + 1).saturating_sub(least), nodes.map(out))
    }

    fn find_short(&self) -> Spans {
        let mut pairs: Vec<_> = self.run.feeders.iter().map(|feeder| feeder.relays).collect();
        pairs.sort_unstable();
        pairs.dedup();
        let too_few = |least, role| self.fewer_than(least, role, |node| self.disabled(node));
        let some_relay = too_few(1, Role::Relay).not();
        let seeking = pairs.into_iter().map(|pair| {
            let out = pair.map(|relay| self.disabled(Node(Role::Relay, relay)));
            let stranded = Spans::in_at_least(3, out.into_iter().chain([some_relay.clone()]));
            let excuse = |(from, until): (Micros, Micros)| {
                (from, until.saturating_add(RECOVERY).min(from + NEW_RELAY))
            };
            stranded.iter().map(excuse).collect()
        });
        let roles = [(1, Role::Controller), (1, Role::Aggregator), (2, Role::Gateway), (1, Role::Relay)];
        let missing = roles.map(|(least, role)| too_few(least, role).lasting_longer_by(RECOVERY));
        Spans::in_at_least(1, seeking.chain(missing))
    }

    /// A coordinator renews leases without its disk, so a bad disk counts only if a new epoch is needed.
    pub fn find_no_majority(&self) -> Spans {
        let takeovers =
            Spans::in_at_least(1, Role::Controller.nodes(self.run).map(|node| self.disabled(node)));
        let majority = usize::from(self.run.cluster.coordinators) / 2 + 1;
        self.fewer_than(majority, Role::Coordinator, |node| {
            let bad_disk = self.during(node, |fault| hampers_disk(fault, node));
            let in_the_way = bad_disk.iter().filter_map(|(from, until)| {
                takeovers.touching(from, until).map(|takeover| (from.max(takeover.0), until))
            });
            self.disabled(node).or(&in_the_way.collect()).or(&self.catching_up(node, majority))
        })
    }

    /// A coordinator that is back with a damaged disk may not vote until the others have had a majority.
    fn catching_up(&self, node: Node, majority: usize) -> Spans {
        let others = Role::Coordinator.nodes(self.run).filter(|other| *other != node);
        let others: Vec<_> = others.map(|other| self.disabled(other).not()).collect();
        if others.len() < majority {
            return Spans::default();
        }
        let teachers = Spans::in_at_least(majority, others);
        let returns =
            self.faults().filter(|fault| damages_disk(fault, node)).map(|fault| span_for(fault, node).1);
        returns.map(|back| (back, teachers.touching(back, NEVER).map_or(NEVER, |(from, _)| from))).collect()
    }

    /// A restore gives most coordinators an earlier log while they are down together.
    fn find_restored(&self) -> Spans {
        let gets_old_disk = |node| {
            self.during(node, |fault| damages_disk(fault, node) && fault.disk.as_deref() == Some("old"))
        };
        let nodes = Role::Coordinator.nodes(self.run);
        let restores = Spans::in_at_least(nodes.len() / 2 + 1, nodes.map(gets_old_disk));
        restores.iter().map(|(_, back)| (back, NEVER)).collect()
    }

    /// When the scenario leaves the region without control, and the time to recover from that.
    pub fn uncontrolled(&self, region: RegionId) -> Spans {
        self.uncommanded(region).or(&self.restored)
    }

    /// The part of that in which not even a command that disarms is owed.
    pub fn uncommanded(&self, region: RegionId) -> Spans {
        let hidden = self.hidden(region).lasting_longer_by(RECOVERY);
        self.short.or(&self.no_majority).or(&hidden)
    }

    fn find_no_saving(&self) -> Spans {
        let out = |node| {
            let full = self.during(node, |fault| fault.action == "full_disk" && hampers_disk(fault, node));
            self.disabled(node).or(&full)
        };
        let no_aggregator = self.fewer_than(1, Role::Aggregator, |node| self.disabled(node));
        // Without coordinators, nobody replaces a gateway that is out.
        let one_out = self.fewer_than(self.run.cluster.gateways.into(), Role::Gateway, out);
        let stuck = Spans::in_at_least(2, [one_out, self.find_no_majority()]);
        self.fewer_than(2, Role::Gateway, out).or(&no_aggregator).or(&stuck)
    }

    fn find_cut_off(&self, controller: Node) -> Spans {
        let fleet = Node(Role::Devices, 0);
        let ways: Vec<_> = Role::Gateway.nodes(self.run).chain(Role::Relay.nodes(self.run)).collect();
        let closed = |way: &Node| {
            self.during(*way, |fault| {
                halts(fault, *way) || drops(fault, fleet, *way) || drops(fault, *way, controller)
            })
        };
        Spans::in_at_least(ways.len(), ways.iter().map(closed))
    }

    /// When no reading of the region can reach this controller.
    pub fn blind(&self, region: RegionId, controller: u16) -> Spans {
        let cut_off = self.cut_from_samples.get(usize::from(controller)).cloned().unwrap_or_default();
        self.unheard[usize::from(region)].or(&cut_off)
    }

    /// When no reading of the region can reach any controller.
    pub fn hidden(&self, region: RegionId) -> Spans {
        let controllers = self.run.cluster.controllers;
        Spans::in_at_least(controllers.into(), (0..controllers).map(|index| self.blind(region, index)))
    }

    /// The longest that the scenario may have kept a command that reached the devices at `at` on its way.
    pub fn command_delay(&self, at: Micros) -> Micros {
        let on_the_way = |fault: &Fault| {
            let path = || Role::Controller.nodes(self.run).chain(Role::Relay.nodes(self.run));
            let recent = fault.at_us <= at && at < span(fault).1 + LONGEST_TRANSIT;
            recent && path().any(|node| node.is_among(&fault.nodes))
        };
        let delay = |fault: &Fault| match (fault.action.as_str(), fault.delay_ms) {
            ("cut", Some(delay_ms)) => (delay_ms * 1e3) as Micros,
            ("pause", _) if at >= span(fault).1 - 10 * MILLISECOND => at - fault.at_us,
            _ => 0,
        };
        self.faults().filter(|fault| on_the_way(fault)).map(delay).sum()
    }

    /// Whether the scenario leaves enough for every window to become whole after `ended`.
    pub fn can_settle(&self, ended: Micros) -> bool {
        !self.no_saving.lasting_longer_by(RECOVERY).contains(ended)
    }

    /// Whether a gateway may still be saving readings of which an aggregator doesn't hear.
    pub fn stays_out_of_touch(&self) -> bool {
        let aggregators = || Role::Aggregator.nodes(self.run);
        self.faults().filter(|fault| fault.until_us.is_none()).any(|fault| {
            Role::Gateway.nodes(self.run).any(|gateway| aggregators().all(|it| drops(fault, gateway, it)))
        })
    }

    pub fn gateway_outages(&self) -> impl Iterator<Item = Outage> {
        self.outages.iter().copied()
    }

    /// Whether at some time only one site had a gateway that could save.
    pub fn ever_one_site(&self) -> bool {
        let sites = self.run.sites.max(1);
        let out = |site| {
            let gateways: Vec<_> =
                Role::Gateway.nodes(self.run).filter(|node| node.1 % sites == site).collect();
            let out = |&node| self.disabled(node).or(&self.during(node, |fault| hampers_disk(fault, node)));
            Spans::in_at_least(gateways.len(), gateways.iter().map(out)).lasting_longer_by(RECOVERY)
        };
        Spans::in_at_least(usize::from(sites) - 1, (0..sites).map(out)) != Spans::default()
    }
}
