//! Starts and undoes the scenario's faults, each at its time.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use anyhow::Result;
use nordlicht_core::{NodeId, Role};
use nordlicht_record::Micros;
use nordlicht_scenario::{Action, DiskAtRestart, MAX_DRAIN_S, NodeEffect, Occurrence, Scenario, Selector};
use nordlicht_simulator::protocol::Order;

use super::Setup;
use super::ledger::Ledger;
use super::resolve::{Resolved, Resolver, needs_view};
use super::servers::Servers;
use super::strikes::Strikes;
use crate::rig::simulator::Simulator;
use crate::rig::view::View;
use crate::{micros, now};

/// On several hosts a selector is resolved this long before its fault, so that all know the answer in time.
const LEAD: Micros = 100_000;

/// At one time, faults end before others begin, and begin in file order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Transition {
    End(usize),
    Begin(usize),
}

/// What faults act on.
pub struct Stage<'a, 'b> {
    pub servers: &'a mut Servers<'b>,
    pub simulator: Option<&'a Simulator>,
    pub ledger: &'a mut Ledger,
}

pub struct Faults<'a> {
    setup: &'a Setup<'a>,
    occurrences: Vec<Occurrence>,
    /// In scenario time.
    transitions: VecDeque<(Micros, Transition)>,
    /// The faults whose target depends on the cluster's state, by their start.
    unresolved: VecDeque<(Micros, usize)>,
    /// By fault, once its target is known.
    strikes: BTreeMap<usize, Strikes>,
    /// When a fault last began or ended, on this host's clock.
    pub changed_at: Micros,
    /// The same for the faults of gateways.
    pub gateway_changed_at: Micros,
}

impl<'a> Faults<'a> {
    pub fn new(setup: &'a Setup<'a>) -> Self {
        let scenario = &setup.script.scenario;
        let occurrences = scenario.occurrences();
        let mut transitions = Vec::new();
        for (index, occurrence) in occurrences.iter().enumerate() {
            transitions.push((micros(occurrence.at), Transition::Begin(index)));
            let until = occurrence.until.filter(|&until| until < scenario.duration_s + MAX_DRAIN_S);
            transitions.extend(
                until.map(|until| (micros(until).max(micros(occurrence.at) + 1), Transition::End(index))),
            );
        }
        transitions.sort();
        let (later, known): (Vec<_>, Vec<_>) = scenario.faults.iter().partition(|fault| needs_view(fault));
        let mut unresolved: Vec<_> = later.iter().map(|fault| (micros(fault.at), fault.index)).collect();
        unresolved.sort_unstable();

        let (transitions, unresolved) = (transitions.into(), unresolved.into());
        let mut faults = Self {
            setup,
            occurrences,
            transitions,
            unresolved,
            strikes: BTreeMap::new(),
            changed_at: 0,
            gateway_changed_at: 0,
        };
        for fault in known {
            let resolver = Resolver { scenario, view: &View::default(), under_fault: BTreeSet::new() };
            faults.learn(fault.index, resolver.resolve(fault));
        }
        faults
    }

    /// For a host that joins a running drill at scenario time `t`: what is over is skipped, and so is the
    /// outside fault that the host has just come back from.
    pub fn skip_to(&mut self, t: Micros) {
        let faults = &self.setup.script.scenario.faults;
        self.transitions.retain(|&(_, Transition::Begin(index) | Transition::End(index))| {
            let Occurrence { fault, at, until } = self.occurrences[index];
            until.is_none_or(|until| micros(until) > t) && !(faults[fault].outside && micros(at) <= t)
        });
    }

    /// The scenario time of the next start or end.
    pub fn next(&self) -> Option<Micros> {
        self.transitions.front().map(|transition| transition.0)
    }

    /// The scenario time at which the next selector is to be resolved.
    pub fn next_resolution(&self) -> Option<Micros> {
        let lead = if self.setup.parts.len() > 1 { LEAD } else { 0 };
        self.unresolved.front().filter(|_| self.setup.crew.is_first()).map(|next| next.0 - lead)
    }

    pub fn resolve(&mut self, t: Micros, view: &View) {
        let scenario = &self.setup.script.scenario;
        while self.next_resolution().is_some_and(|due| due <= t)
            && let Some((at, fault)) = self.unresolved.pop_front()
        {
            let resolved =
                Resolver { scenario, view, under_fault: self.struck_at(at) }.resolve(&scenario.faults[fault]);
            self.setup.crew.publish(fault, resolved.clone());
            self.learn(fault, resolved);
        }
    }

    /// Carries out all that is due at scenario time `t`, unless it waits for the first host to resolve it.
    pub fn carry_out(&mut self, t: Micros, stage: &mut Stage) -> Result<()> {
        while let Some(&(_, transition)) = self.transitions.front().filter(|transition| transition.0 <= t) {
            match transition {
                Transition::End(occurrence) => self.end(occurrence, stage)?,
                Transition::Begin(occurrence) => {
                    let fault = self.occurrences[occurrence].fault;
                    if !self.strikes.contains_key(&fault) {
                        let Some(resolved) = self.setup.crew.resolved(fault) else { break };
                        self.learn(fault, resolved);
                    }
                    self.begin(occurrence, stage)?;
                }
            }
            self.transitions.pop_front();
            self.changed_at = now();
            let (Transition::Begin(occurrence) | Transition::End(occurrence)) = transition;
            let struck = &self.strikes[&self.occurrences[occurrence].fault].on_servers;
            if struck.iter().any(|(node, _)| node.role == Role::Gateway) {
                self.gateway_changed_at = now();
            }
        }
        Ok(())
    }

    fn begin(&mut self, occurrence: usize, stage: &mut Stage) -> Result<()> {
        let strikes = &self.strikes[&self.occurrences[occurrence].fault];
        let at_us = now();
        if let (Some(simulator), Some(fault)) = (stage.simulator, &strikes.on_simulator) {
            simulator.order(Order::Begin { id: occurrence as u32, fault: fault.clone() })?;
        }
        let mut entry = nordlicht_record::Fault { at_us, ..strikes.entry.clone() };
        for (node, strike) in &strikes.on_servers {
            if let Err(error) = stage.servers.strike(*node, occurrence, strike.clone()) {
                entry.failed = Some(format!("{node}: {error:#}"));
            }
        }
        stage.ledger.began(occurrence, entry);
        Ok(())
    }

    fn end(&mut self, occurrence: usize, stage: &mut Stage) -> Result<()> {
        let strikes = &self.strikes[&self.occurrences[occurrence].fault];
        if let (Some(simulator), Some(_)) = (stage.simulator, &strikes.on_simulator) {
            simulator.order(Order::End { id: occurrence as u32 })?;
        }
        if let Err(error) = stage.servers.lift(occurrence) {
            stage.ledger.failed(occurrence, format!("{error:#}"));
        }
        stage.ledger.ended(occurrence);
        Ok(())
    }

    fn learn(&mut self, index: usize, resolved: Resolved) {
        let scenario = &self.setup.script.scenario;
        let fault = &scenario.faults[index];
        let strikes = match resolved {
            Ok(target) => Strikes::new(fault, &target, scenario, &self.setup.cluster.spec),
            Err(cause) => Strikes::failed(fault, cause),
        };
        self.strikes.insert(index, strikes);
    }

    /// The nodes that are under a fault at scenario time `t`, or between two occurrences of a repeating one.
    fn struck_at(&self, t: Micros) -> BTreeSet<NodeId> {
        let running = self.strikes.iter().filter(|(fault, _)| {
            let fault = &self.setup.script.scenario.faults[**fault];
            micros(fault.at) <= t && fault.until.is_none_or(|until| t < micros(until))
        });
        running.flat_map(|(_, strikes)| strikes.on_servers.iter().map(|strike| strike.0)).collect()
    }
}

/// Whether some fault may give this node the disk that it had at time 0.
pub fn may_get_old_disk(scenario: &Scenario, node: NodeId) -> bool {
    scenario.faults.iter().any(|fault| match fault.action {
        Action::Node { node: selector, effect: NodeEffect::Kill { disk: DiskAtRestart::Old } } => {
            match selector {
                Selector::All => true,
                Selector::Site(site) => scenario.cluster.site(node) == site,
                Selector::Node(one) => one == node,
                other => other.to_string().starts_with(node.role.name()),
            }
        }
        _ => false,
    })
}
