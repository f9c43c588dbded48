//! What is known of each gateway's disk, and whether its copies count.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use nordlicht_core::catalogue::{
    Change, CheckedDisk, CheckedLog, DiskStamp, FileId, Restart, SavedLog, settled_before,
};
use nordlicht_core::message::member::{AgreedFrom, GatewayReport, LogReport};
use nordlicht_core::message::sealed::Progress;
use nordlicht_core::{ClusterTime, Mono, NodeState, Role};
use nordlicht_state::Cluster;
use nordlicht_wire::Window;

const REPORT_LIFE: Duration = Duration::from_secs(1);
/// A restart takes less, and has its gateway's old readings sealed anyway, with no stand-in that must fetch them.
const MISSED_AFTER: Duration = Duration::from_secs(20);
/// How often the logs' lengths go into the catalogue, for coordinators that have restarted to compare with.
const SAVED_EVERY_US: u64 = 2_000_000;

/// One gateway's reports.
struct Heard {
    at: Mono,
    report: GatewayReport,
    /// Reports may cross, so one of this boot is ignored.
    former_boot: Option<u64>,
    /// The boot that the catalogue had checked at the time.
    checked_boot: Option<u64>,
    /// Only until the catalogue has checked this boot.
    start: Option<Start>,
}

/// What has become of a log in the restarts since the catalogue's check.
#[derive(Clone)]
struct Start {
    /// It has less than it had saved.
    is_short: bool,
    restart: Restart,
}

impl Start {
    /// `last` is what this coordinator heard of the boot before. `is_stocked` if the gateway has ever saved anything.
    fn new(
        report: &GatewayReport,
        last: Option<Heard>,
        checked: Option<&CheckedDisk>,
        is_stocked: bool,
    ) -> Self {
        let (found, is_torn) = (report.log.found.clone(), report.log.was_torn);
        let mut is_short = match checked {
            Some(disk) => !disk.log_mark().is_within(&found),
            None => is_stocked && found.last().is_none_or(|end| end.position == 0),
        };
        // One that the catalogue doesn't know may have been removed, and bring a log that counts as lost.
        let mut restart = Restart {
            before: checked.map(CheckedDisk::log_mark),
            open_from: checked.map_or(Window::NEVER, |disk| disk.log_open_from),
            found: found.clone(),
            is_torn,
        };
        let Some(Heard { report: GatewayReport { stamp, log, .. }, start, .. }) = last else {
            return Self { is_short, restart };
        };
        let checked = checked.filter(|disk| disk.stamp.boot == stamp.boot);
        let was_damaged = stamp.lost_blocks > checked.map_or(0, |disk| disk.stamp.lost_blocks);
        let unchecked = start.filter(|_| checked.is_none());
        is_short |=
            !log.saved.is_within(&found) || was_damaged || unchecked.as_ref().is_some_and(|it| it.is_short);
        match checked {
            _ if was_damaged => restart.before = None,
            // This coordinator may have heard less than the leader.
            Some(disk) if log.saved.position < disk.log_saved => {}
            Some(_) => (restart.before, restart.open_from) = (Some(log.saved), log.open_from),
            None => {
                restart.before = None;
                restart.is_torn |= unchecked.is_some_and(|it| it.restart.is_torn);
            }
        }
        Self { is_short, restart }
    }
}

#[derive(Default)]
struct Gateway {
    /// Since when its copies have not counted, as far as this coordinator has seen.
    away_since: Mono,
    heard: Option<Heard>,
    /// It came with that report.
    agreed_from: AgreedFrom,
    progress: Option<Progress>,
    inventory: Option<(DiskStamp, Arc<Vec<FileId>>)>,
}

#[derive(Default)]
pub struct Gateways {
    all: BTreeMap<u16, Gateway>,
    saved_at: ClusterTime,
}

/// One gateway, in one round.
pub struct State<'a> {
    pub site: &'a str,
    machine: IpAddr,
    /// On a disk that works.
    is_running: bool,
    /// Its last word, if it runs and the catalogue has checked its disk as it is. Only then do its copies count.
    pub present: Option<&'a GatewayReport>,
    /// It came with that word.
    pub agreed_from: &'a AgreedFrom,
    /// Only if it is present.
    pub progress: Option<&'a Progress>,
    /// It has not been present for so long that the readings of its log need another second copy.
    is_missed: bool,
    /// The same for its sealed files, of which there are far more.
    pub is_lost: bool,
    pub is_draining: bool,
}

/// Every gateway of the map.
pub struct States<'a> {
    all: BTreeMap<u16, State<'a>>,
    /// Among the gateways that stay.
    several_sites: bool,
    several_machines: bool,
}

impl<'a> States<'a> {
    pub fn running(&self) -> impl Iterator<Item = (u16, &State<'a>)> {
        self.all.iter().filter(|(_, state)| state.is_running).map(|(gateway, state)| (*gateway, state))
    }

    pub fn staying(&self) -> impl Iterator<Item = (u16, &State<'a>)> {
        self.all.iter().filter(|(gateway, _)| self.stays(**gateway)).map(|(gateway, state)| (*gateway, state))
    }

    pub fn all_present(&self) -> impl Iterator<Item = (u16, &State<'a>, &'a GatewayReport)> {
        self.all.iter().filter_map(|(gateway, state)| Some((*gateway, state, state.present?)))
    }

    pub fn present(&self, gateway: u16) -> Option<&'a GatewayReport> {
        self.all.get(&gateway)?.present
    }

    pub fn progress(&self, gateway: u16) -> Option<&'a Progress> {
        self.all.get(&gateway)?.progress
    }

    pub fn site(&self, gateway: u16) -> &'a str {
        self.all.get(&gateway).map_or("", |state| state.site)
    }

    /// Two copies on one machine are one copy, unless the whole cluster is a rehearsal on that machine.
    pub fn share_a_machine(&self, one: u16, other: u16) -> bool {
        let machine = |gateway| self.all.get(&gateway).map(|state| state.machine);
        self.several_machines && machine(one) == machine(other)
    }

    /// Whether every file has a holder that is present: all others are lost, and are one gateway or in one site.
    pub fn have_every_file(&self) -> bool {
        let away: Vec<_> = self.all.values().filter(|state| state.present.is_none()).collect();
        let is_elsewhere = |state: &State| away.first().is_some_and(|first| first.site != state.site);
        let is_one_site = self.all.values().any(is_elsewhere) && !away.iter().copied().any(is_elsewhere);
        away.iter().all(|state| state.is_lost) && (away.len() < 2 || is_one_site)
    }

    /// Whether two of the holders stay, in two sites if there are any.
    pub fn are_safe(&self, holders: impl Iterator<Item = u16>) -> bool {
        let mut sites = holders.filter(|it| self.stays(*it)).map(|it| self.site(it));
        sites.next().is_some_and(|first| sites.any(|other| other != first || !self.several_sites))
    }

    /// The same for the holders of a log's readings.
    pub fn are_logs_safe(&self, holders: &[u16]) -> bool {
        self.are_safe(holders.iter().copied().filter(|it| self.all.get(it).is_some_and(|it| !it.is_missed)))
    }

    /// Whether `gateway` adds a second site to these holders, in a cluster that is to keep several.
    pub fn adds_a_site(&self, gateway: u16, holders: &[u16]) -> bool {
        let is_other =
            |it: &u16| self.site(*it) == self.site(holders[0]) && self.site(*it) != self.site(gateway);
        self.several_sites && holders.iter().all(is_other)
    }

    pub fn runs(&self, gateway: u16) -> bool {
        self.all.get(&gateway).is_some_and(|state| state.is_running)
    }

    pub fn is_lost(&self, gateway: u16) -> bool {
        self.all.get(&gateway).is_none_or(|state| state.is_lost)
    }

    /// Whether it can be expected to keep what it holds.
    pub fn stays(&self, gateway: u16) -> bool {
        self.all.get(&gateway).is_some_and(|state| !state.is_lost && !state.is_draining)
    }
}

impl Gateways {
    pub fn on_cluster(&mut self, now: Mono, cluster: &Cluster) {
        self.all.retain(|gateway, _| cluster.map.nodes.contains_key(&Role::Gateway.node(*gateway)));
        for (node, _) in cluster.map.with_role(Role::Gateway) {
            self.all.entry(node.index).or_insert_with(|| Gateway { away_since: now, ..Gateway::default() });
        }
    }

    pub fn on_report(
        &mut self,
        now: Mono,
        index: u16,
        (report, agreed_from): (&GatewayReport, AgreedFrom),
        cluster: &Cluster,
    ) {
        let Some(gateway) = self.all.get_mut(&index) else { return };
        let (boot, checked) = (report.stamp.boot, cluster.catalogue.disks.get(&index));
        let checked_boot = checked.map(|disk| disk.stamp.boot);
        if gateway.heard.as_ref().is_some_and(|heard| heard.former_boot == Some(boot)) {
            return;
        }
        // If the catalogue has checked a boot that this coordinator missed, what it heard before says nothing.
        let heard = (gateway.heard.take())
            .filter(|it| [it.checked_boot, Some(it.report.stamp.boot)].contains(&checked_boot));
        let is_stocked = || {
            cluster.stocked.contains(&index) || cluster.catalogue.unknown_logs().any(|(it, _)| it == index)
        };
        let (former_boot, start) = match heard {
            Some(heard) if heard.report.stamp.boot == boot => (heard.former_boot, heard.start),
            last => (
                last.as_ref().map(|last| last.report.stamp.boot),
                Some(Start::new(report, last, checked, is_stocked())),
            ),
        };
        let start = start.filter(|_| checked_boot != Some(boot));
        gateway.agreed_from = agreed_from;
        gateway.heard = Some(Heard { at: now, report: report.clone(), former_boot, checked_boot, start });
        if cluster.catalogue.has_checked(index, report.stamp) && !cluster.catalogue.is_unchecked(index) {
            (gateway.away_since, gateway.inventory) = (now, None);
        }
    }

    /// As the gateway has last reported it.
    pub fn log(&self, gateway: u16) -> Option<&LogReport> {
        Some(&self.all.get(&gateway)?.heard.as_ref()?.report.log)
    }

    pub fn on_progress(&mut self, gateway: u16, progress: Progress) {
        self.all.entry(gateway).and_modify(|gateway| gateway.progress = Some(progress));
    }

    pub fn on_inventory(&mut self, gateway: u16, stamp: DiskStamp, files: Arc<Vec<FileId>>) {
        self.all.entry(gateway).and_modify(|gateway| gateway.inventory = Some((stamp, files)));
    }

    /// What the catalogue has yet to learn of the disks. `was_refilled` is asked of a gateway and a run of its log.
    pub fn changes(
        &mut self,
        at: ClusterTime,
        cluster: &Cluster,
        was_refilled: impl Fn(u16, u64) -> bool,
    ) -> Vec<Change> {
        let (mut changes, mut saved) = (Vec::new(), Vec::new());
        let mut is_due = at.0 >= self.saved_at.0 + SAVED_EVERY_US;
        for (&gateway, Gateway { heard, inventory, .. }) in &self.all {
            let Some(Heard { report, start, .. }) = heard else { continue };
            let GatewayReport { stamp, log_from, ref log, .. } = *report;
            let (run, position, open_from) = (log.saved.run, log.saved.position, log.open_from);
            let disk = cluster.catalogue.disks.get(&gateway);
            if stamp.unreadable {
                changes
                    .extend(disk.filter(|it| !it.stamp.unreadable).map(|_| Change::Unreadable { gateway }));
            } else if let Some(disk) =
                disk.filter(|disk| disk.stamp == stamp && !cluster.catalogue.is_unchecked(gateway))
            {
                let is_news = run != disk.log_run || open_from < disk.log_open_from;
                if position > disk.log_saved || is_news && position == disk.log_saved {
                    is_due |= is_news || disk.log_saved == 0;
                    saved.push(SavedLog { gateway, position, run, open_from });
                }
            } else if let Some((_, files)) = inventory.clone().filter(|(listed, _)| *listed == stamp) {
                let start = start.clone().filter(|_| disk.is_none_or(|disk| disk.stamp.boot != stamp.boot));
                // Only later coordinators can have had it trimmed so far. If they have also made up for all that the
                // gateway had lost, what a backup says of it is out of date.
                let has_gone_on = (cluster.catalogue.cut_until.plus(1)..=settled_before(at.window()))
                    .contains(&log_from)
                    && (disk.is_none() || cluster.catalogue.is_unchecked(gateway))
                    && was_refilled(gateway, run);
                let log_is_whole = has_gone_on || start.as_ref().is_none_or(|start| !start.is_short);
                let log = CheckedLog { run, open_from, restart: start.map(|start| start.restart) };
                changes.push(Change::Checked {
                    gateway,
                    stamp,
                    log_is_whole,
                    log_saved: position,
                    log_from,
                    files,
                    log,
                });
            }
        }
        if is_due && !saved.is_empty() {
            self.saved_at = at;
            changes.push(Change::Saved(saved));
        }
        changes
    }

    pub fn states<'a>(&'a self, now: Mono, cluster: &'a Cluster, repair_after: Duration) -> States<'a> {
        let states = cluster.map.with_role(Role::Gateway).filter_map(|(node, info)| {
            let gateway = self.all.get(&node.index)?;
            let is_unreadable = gateway.heard.as_ref().is_some_and(|it| it.report.stamp.unreadable);
            let is_running = info.state != NodeState::Down && !is_unreadable;
            let heard =
                gateway.heard.as_ref().filter(|heard| is_running && now.since(heard.at) < REPORT_LIFE);
            let present =
                heard.map(|it| &it.report).filter(|it| cluster.catalogue.has_checked(node.index, it.stamp));
            let state = State {
                site: &info.site,
                machine: info.peer.ip(),
                is_running,
                present,
                agreed_from: &gateway.agreed_from,
                progress: gateway
                    .progress
                    .as_ref()
                    .filter(|it| present.is_some_and(|now| now.stamp == it.stamp)),
                is_missed: present.is_none() && now.since(gateway.away_since) >= MISSED_AFTER,
                is_lost: present.is_none() && now.since(gateway.away_since) >= repair_after,
                is_draining: cluster.draining.contains(&node),
            };
            Some((node.index, state))
        });
        let all: BTreeMap<_, _> = states.collect();
        let sites =
            BTreeSet::from_iter(all.values().filter(|it| !it.is_lost && !it.is_draining).map(|it| it.site));
        let machines = BTreeSet::from_iter(all.values().map(|it| it.machine));
        States { several_sites: sites.len() > 1, several_machines: machines.len() > 1, all }
    }
}
