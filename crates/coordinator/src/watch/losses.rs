//! Notices when both gateways that held all of a feeder's readings have lost their disks.

use std::collections::BTreeMap;
use std::time::Duration;

use nordlicht_core::message::member::GatewayReport;
use nordlicht_core::{ClusterMap, ClusterTime, Mono, Placement, Role};
use nordlicht_wire::FeederId;

use crate::state::Cluster;

/// Once one holder has lost its disk, the other has this long to show that it still has its own.
const PATIENCE: Duration = Duration::from_secs(10);
/// A gateway's reports may cross, so a pair counts as whole again only this long after a loss was noticed.
const REPORTS_CROSS: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug)]
struct Disk {
    found: u64,
    saved: u64,
    reported: Option<Mono>,
}

/// The last two gateways known to hold all of a feeder, and when each was found to have lost readings.
#[derive(Clone, Copy, Debug)]
struct Keepers {
    gateways: [u16; 2],
    lost: [Option<Mono>; 2],
}

#[derive(Debug, Default)]
pub struct Losses {
    disks: BTreeMap<u16, Disk>,
    /// Indexed by feeder.
    keepers: Vec<Keepers>,
    /// The time of the last loss that is in the log.
    recorded: Option<ClusterTime>,
}

impl Keepers {
    fn new(placement: &Placement) -> Self {
        Self { gateways: [placement.owner, placement.copy], lost: [None; 2] }
    }
}

impl Losses {
    pub fn on_cluster(&mut self, cluster: &Cluster) {
        let placements = &cluster.map.placements;
        self.keepers.truncate(placements.len());
        self.keepers.extend(placements[self.keepers.len()..].iter().map(Keepers::new));
        self.disks.retain(|&gateway, _| cluster.map.nodes.contains_key(&Role::Gateway.node(gateway)));
        for &gateway in &cluster.stocked {
            self.disks.entry(gateway).or_insert(Disk { found: u64::MAX, saved: 1, reported: None });
        }
        for loss in cluster.losses.iter().filter(|loss| Some(loss.at) > self.recorded) {
            for feeder in
                loss.feeders.iter().map(|&feeder| usize::from(feeder)).filter(|&f| f < placements.len())
            {
                self.keepers[feeder] = Keepers::new(&placements[feeder]);
            }
        }
        self.recorded = cluster.losses.last().map(|loss| loss.at);
    }

    pub fn on_report(&mut self, now: Mono, gateway: u16, report: &GatewayReport, map: &ClusterMap) {
        let new = Disk { found: report.log_found, saved: report.log_saved, reported: Some(now) };
        let lost = self.disks.insert(gateway, new).is_some_and(|old| match old.reported {
            // Only this coordinator may have restarted, so the start of the gateway's log proves nothing.
            None => new.saved == 0,
            Some(_) => new.saved < old.saved || new.found != old.found && new.found < old.saved,
        });
        for keepers in self.keepers.iter_mut().filter(|_| lost) {
            if let Some(side) = keepers.gateways.iter().position(|&keeper| keeper == gateway) {
                keepers.lost[side] = Some(now);
            }
        }
        for entry in report.owned.iter().filter(|entry| entry.two_copies) {
            let feeder = usize::from(entry.feeder);
            if let Some(placement) =
                map.placement(entry.feeder).filter(|placement| placement.epoch == entry.epoch)
                && self.keepers.get(feeder).is_some_and(|keepers| self.survived(keepers))
            {
                self.keepers[feeder] = Keepers::new(placement);
            }
        }
    }

    /// Two empty gateways agree too, so agreement counts only if a keeper was still there to be copied from.
    fn survived(&self, keepers: &Keepers) -> bool {
        match keepers.lost {
            [None, None] => true,
            [Some(_), Some(_)] => false,
            [Some(at), None] => self.reported_after(keepers.gateways[1], at),
            [None, Some(at)] => self.reported_after(keepers.gateways[0], at),
        }
    }

    fn reported_after(&self, gateway: u16, at: Mono) -> bool {
        self.disks.get(&gateway).is_some_and(|disk| disk.reported >= Some(at + REPORTS_CROSS))
    }

    /// The feeders whose acked readings may be gone, and that the log doesn't name yet.
    pub fn lost(&self, now: Mono) -> Vec<FeederId> {
        let is_lost = |keepers: &Keepers| match keepers.lost {
            [Some(at), None] | [None, Some(at)] => now.since(at) >= PATIENCE && !self.survived(keepers),
            lost => lost[0].is_some(),
        };
        (0..=FeederId::MAX)
            .zip(&self.keepers)
            .filter(|(_, keepers)| is_lost(keepers))
            .map(|(feeder, _)| feeder)
            .collect()
    }

    /// The feeders of which one keeper has lost its disk, and the other has missed two reports.
    pub fn out_of_reach(&self, now: Mono) -> Vec<FeederId> {
        let away = |gateway: u16| {
            let reported = self.disks.get(&gateway).and_then(|disk| disk.reported);
            reported.is_none_or(|at| now.since(at) > REPORTS_CROSS)
        };
        let in_doubt =
            |it: &Keepers| (0..2).any(|side| it.lost[side].is_some() && away(it.gateways[1 - side]));
        (0..=FeederId::MAX)
            .zip(&self.keepers)
            .filter(|(_, it)| in_doubt(it))
            .map(|(feeder, _)| feeder)
            .collect()
    }

    pub fn newly_stocked(&self, cluster: &Cluster) -> Vec<u16> {
        let new =
            self.disks.iter().filter(|(gateway, disk)| disk.saved > 0 && !cluster.stocked.contains(gateway));
        new.map(|(gateway, _)| *gateway).collect()
    }
}
