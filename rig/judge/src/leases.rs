//! The fence: who held each region's lease, and whether devices applied only the holder's commands, in order.

use std::collections::{BTreeMap, BTreeSet};

use nordlicht_record::devices::{Command, Happening};
use nordlicht_record::{Fault, MILLISECOND, Micros, Record};
use nordlicht_wire::RegionId;
use rustc_hash::FxHashMap;

use crate::findings::{Findings, Kind, clock};
use crate::health::{Health, Node, Role, span};

/// The time that a successor has, from the controller's fault.
pub const TAKEOVER: Micros = 500 * MILLISECOND;
/// The drill notes a fault's time before it carries it out, and a grant may slip in between.
const FAULT_SLACK: Micros = 20 * MILLISECOND;

#[derive(Clone, Copy, Debug)]
pub struct Lease {
    pub epoch: u64,
    pub controller: u16,
    /// When a coordinator's grant completed a majority.
    pub granted: Micros,
}

pub struct Leases {
    /// By region, in the order of their grants.
    regions: Vec<Vec<Lease>>,
    /// Every distinct command, over all parts, in the order of region and fence.
    pub commands: Vec<Command>,
}

impl Leases {
    pub fn of(record: &Record) -> Self {
        let majority = usize::from(record.run.cluster.coordinators) / 2 + 1;
        let mut grants: Vec<_> = record.grants.iter().collect();
        grants.sort_by_key(|grant| grant.at_us);
        let mut regions = vec![Vec::new(); record.run.regions.into()];
        let mut voters: BTreeMap<_, BTreeSet<u16>> = BTreeMap::new();
        for grant in grants {
            let voters = voters.entry((grant.region, grant.epoch, grant.controller, grant.boot)).or_default();
            if voters.insert(grant.coordinator)
                && voters.len() == majority
                && let Some(leases) = regions.get_mut(usize::from(grant.region))
            {
                leases.push(Lease { epoch: grant.epoch, controller: grant.controller, granted: grant.at_us });
            }
        }
        Self { regions, commands: merge_commands(record) }
    }

    fn of_region(&self, region: RegionId) -> &[Lease] {
        &self.regions[usize::from(region)]
    }

    pub fn issuer(&self, command: &Command) -> Option<&Lease> {
        self.of_region(command.region).iter().find(|lease| lease.epoch == command.epoch)
    }

    /// The faults that disabled the region's controller, each with the lease that it held then.
    pub fn controller_faults<'a>(&self, region: RegionId, health: &Health<'a>) -> Vec<(&'a Fault, Lease)> {
        let leases = self.of_region(region);
        let struck = |fault: &'a Fault| {
            let held_at = |at| leases[..leases.partition_point(|lease| lease.granted <= at)].last();
            let holders = [fault.at_us + FAULT_SLACK, fault.at_us].into_iter().filter_map(held_at);
            let mut struck =
                holders.filter(|lease| health.disables(fault, Node(Role::Controller, lease.controller)));
            struck.next().map(|lease| (fault, *lease))
        };
        health.faults().filter_map(struck).collect()
    }

    /// `clock_error` bounds how far two hosts' times may disagree.
    pub fn check(&self, record: &Record, clock_error: Micros, findings: &mut Findings) {
        self.check_epochs(clock_error, findings);
        for command in &self.commands {
            self.check_holder(command, clock_error, findings);
            findings.add(Kind::OutOfOrderApplied, command.out_of_order, command.last_applied_us, || {
                format!("{} was applied by a device that had applied it or a later one", name(command))
            });
        }
        for pair in self.commands.windows(2) {
            let [a, b] = pair else { continue };
            let reused =
                (a.region, a.epoch, a.seq) == (b.region, b.epoch, b.seq) && b.first_feeder <= a.last_feeder;
            findings.add(Kind::EpochReused, reused.into(), b.first_applied_us, || {
                format!("{} names two different commands for feeder {}", name(b), b.first_feeder)
            });
        }
        if findings.count(Kind::OutOfOrderApplied) == 0 {
            check_traced_order(record, findings);
        }
    }

    fn check_epochs(&self, clock_error: Micros, findings: &mut Findings) {
        for (region, leases) in self.regions.iter().enumerate() {
            for (index, lease) in leases.iter().enumerate() {
                let clashes = |earlier: &&Lease| {
                    earlier.epoch == lease.epoch
                        || earlier.epoch > lease.epoch && earlier.granted + clock_error < lease.granted
                };
                let Some(earlier) = leases[..index].iter().find(clashes) else { continue };
                findings.add(Kind::EpochReused, 1, lease.granted, || {
                    format!(
                        "region {region}: controller:{} got epoch {}, but controller:{} had got epoch {} at {}",
                        lease.controller,
                        lease.epoch,
                        earlier.controller,
                        earlier.epoch,
                        clock(earlier.granted)
                    )
                });
            }
        }
    }

    fn check_holder(&self, command: &Command, clock_error: Micros, findings: &mut Findings) {
        let granted = self.issuer(command).map(|lease| lease.granted);
        if granted.is_none_or(|granted| command.first_applied_us + clock_error < granted) {
            findings.add(Kind::DeposedApplied, command.applied, command.first_applied_us, || {
                format!("{} was applied, but no majority had granted that epoch", name(command))
            });
            return;
        }
        let Some(successor) = self.of_region(command.region).iter().find(|lease| lease.epoch > command.epoch)
        else {
            return;
        };
        let deposed = successor.granted + clock_error;
        // Between its first and last application the record doesn't say when the others were.
        let count = if command.first_applied_us >= deposed { command.applied } else { 1 };
        if command.last_applied_us >= deposed {
            findings.add(Kind::DeposedApplied, count, command.last_applied_us, || {
                let late = (command.last_applied_us - successor.granted) as f64 / 1e3;
                format!(
                    "{} was applied {late:.1} ms after epoch {} was granted",
                    name(command),
                    successor.epoch
                )
            });
        }
    }

    /// The longest time from a controller's fault to its successor's first applied command.
    pub fn takeover(&self, record: &Record, health: &Health) -> Option<Micros> {
        let impossible = health.short.or(&health.no_majority);
        let mut longest = None;
        for region in 0..record.run.regions {
            let commands = || self.commands.iter().filter(|command| command.region == region);
            let impossible = impossible.or(&health.hidden(region));
            for (fault, lease) in self.controller_faults(region, health) {
                let due = fault.at_us + TAKEOVER;
                let successors = commands().filter(|command| command.epoch > lease.epoch);
                let first = successors.map(|command| command.first_applied_us).min();
                // A controller that carried on through its fault needed no successor, unless that came of the fault.
                // One that is halted can't carry on, however late a stalled simulator reads its last command.
                let halted_until = if fault.action == "cut" { due } else { span(fault).1.max(due) };
                let carried_on = commands()
                    .any(|command| command.epoch == lease.epoch && command.received_us > halted_until);
                let unneeded =
                    carried_on && first.is_none_or(|first| first > span(fault).1.min(due + 2 * TAKEOVER));
                let in_time = first.is_some_and(|first| first <= due);
                if !unneeded && (in_time || !impossible.touches(fault.at_us, due)) {
                    longest =
                        longest.max(Some(first.map_or(Micros::MAX, |first| (first - fault.at_us).max(0))));
                }
            }
        }
        longest
    }
}

pub fn name(command: &Command) -> String {
    format!("command ({}, {}) of region {}", command.epoch, command.seq, command.region)
}

/// Unites the parts' rows for each command, and widens them by what the traced devices did.
fn merge_commands(record: &Record) -> Vec<Command> {
    let mut merged = BTreeMap::new();
    let mut merge = |row: Command| {
        let key =
            (row.region, row.epoch, row.seq, row.first_feeder, row.last_feeder, row.activation, row.boost);
        let all = merged.entry(key).or_insert(Command { applied: 0, out_of_order: 0, ..row });
        all.received_us = all.received_us.min(row.received_us);
        all.first_applied_us = all.first_applied_us.min(row.first_applied_us);
        all.last_applied_us = all.last_applied_us.max(row.last_applied_us);
        all.last_followed_us = all.last_followed_us.max(row.last_followed_us);
        all.applied += row.applied;
        all.out_of_order += row.out_of_order;
    };
    for part in &record.parts {
        let mut by_fence = FxHashMap::default();
        for row in &part.commands {
            merge(*row);
            by_fence.insert((row.region, Some(row.epoch), Some(row.seq)), row);
        }
        for event in part.events.iter().filter(|event| event.event == Happening::Applied) {
            let region = record.run.feeders[usize::from(event.feeder)].region;
            let row = by_fence.get(&(region, event.epoch, event.seq));
            if let Some(row) = row.filter(|row| event.at_us > row.last_applied_us) {
                merge(Command { last_applied_us: event.at_us, applied: 0, out_of_order: 0, ..**row });
            }
        }
    }
    merged.into_values().collect()
}

fn check_traced_order(record: &Record, findings: &mut Findings) {
    let mut highest = FxHashMap::default();
    let events = record.parts.iter().flat_map(|part| &part.events);
    for event in events.filter(|event| event.event == Happening::Applied) {
        let fence = event.epoch.zip(event.seq);
        let highest = highest.entry((event.feeder, event.seat)).or_default();
        findings.add(Kind::OutOfOrderApplied, (fence <= *highest).into(), event.at_us, || {
            let (fence, highest) = (fence.unwrap_or_default(), highest.unwrap_or_default());
            format!("feeder {} seat {} applied {fence:?} after {highest:?}", event.feeder, event.seat)
        });
        *highest = fence.max(*highest);
    }
}
