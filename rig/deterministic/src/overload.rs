//! Plans in which gateways are busy when something goes wrong.

use std::ops::Range;

use nordlicht_core::Role;
use nordlicht_scenario::MeterKind;
use nordlicht_wire::{FeederId, Interval, WINDOW_MS};

use crate::fault::{Damage, Fault};
use crate::gateway::costs::LIVE_READING;
use crate::party::Party;
use crate::plan::Plan;
use crate::recovery::{Observer, Recovery};
use crate::world::World;
use crate::{MS, Micros, SECOND, Tally};

/// By then every device reports, and the logs have something for a new copy to fetch.
const STRUCK: Micros = 8 * SECOND;
const FEEDERS_FOR_EACH_GATEWAY: u32 = 10;
/// A gateway that restarts is away for a second, and the next one follows so much later.
const RESTART_EVERY: Micros = 12 * SECOND;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trouble {
    None,
    /// All gateways stand still for so many seconds.
    Pause(u64),
    /// One feeder reaches no gateway for so many seconds, and in the last ten of those no feeder does.
    Ages(u64),
    /// So many gateways of one site die for good.
    Loss(u16),
    /// Each frame arrives ten times, for 30 s.
    Flood,
    /// For 10 s all devices report eight times as often, and each frame arrives twice.
    Surge,
    /// A tenfold flood twice for 8 s, with 4 s between.
    TwoFloods,
    /// A tenth of the feeders report four times as often for good. At first one gateway has all of them.
    HotFeeders,
    RollingRestart,
    /// For 20 s the gateways get no core in turn, each for 0.8 s.
    Stalls,
}

#[derive(Clone, Copy, Debug)]
pub struct Overload {
    /// They go round three sites, and have a core each.
    pub gateways: u16,
    /// The share of their capacity that live readings take before the trouble.
    pub percent: u64,
    pub trouble: Trouble,
    /// For how many seconds devices go on sampling after it.
    pub watched_s: u64,
}

impl Overload {
    /// How the cluster recovered, and what the other oracles say of the whole run.
    pub fn play(self, seed: u64) -> (Recovery, Result<Tally, String>) {
        let (mut plan, over) = self.plan();
        if self.trouble == Trouble::HotFeeders {
            let placed = World::new(self.plan().0, seed).first_placements();
            let on_first = (0..).zip(placed).filter(|(_, it)| it.owner == 0).take(plan.feeders.len() / 10);
            let hot = on_first.map(|(feeder, _)| Fault::Rate(feeder, Interval::Ms50));
            plan.faults.extend(hot.map(|fault| (STRUCK..plan.healed, fault)));
        }
        let lost = if let Trouble::Loss(count) = self.trouble { count } else { 0 };
        let capacity = u64::from(self.gateways - lost) * 1_000_000_000 / (plan.weight * LIVE_READING);
        let mut observer = Observer::new(STRUCK, over..plan.healed, capacity, rate(&plan.feeders));
        let outcome = World::new(plan, seed).run_watched(|world| observer.look(world));
        (observer.recovery, outcome)
    }

    /// With the time at which the trouble is over, or from which the cluster has to live with it.
    fn plan(self) -> (Plan, Micros) {
        let gateway = |index| Role::Gateway.node(index);
        let span = |from_s: u64, until_s: u64| STRUCK + from_s * SECOND..STRUCK + until_s * SECOND;
        let mut faults: Vec<(Range<Micros>, Fault)> = match self.trouble {
            Trouble::None | Trouble::Loss(_) | Trouble::HotFeeders => Vec::new(),
            Trouble::Pause(s) => {
                (0..self.gateways).map(|it| (span(0, s), Fault::Pause(gateway(it)))).collect()
            }
            Trouble::Ages(s) => {
                let to = Some(Party::Role(Role::Gateway));
                let cut = |from| Fault::Cut { from: Some(from), to, delay: None };
                vec![(span(0, s), cut(Party::Feeder(0))), (span(s - 10, s), cut(Party::Devices))]
            }
            Trouble::Flood => vec![(span(0, 30), Fault::Flood(10))],
            Trouble::Surge => {
                let feeders = 0..FEEDERS_FOR_EACH_GATEWAY as FeederId * self.gateways;
                let all = feeders.map(|it| Fault::Rate(it, Interval::Ms25)).chain([Fault::Flood(2)]);
                all.map(|fault| (span(0, 10), fault)).collect()
            }
            Trouble::TwoFloods => vec![(span(0, 8), Fault::Flood(10)), (span(12, 20), Fault::Flood(10))],
            Trouble::Stalls => {
                let each = span(0, 20).step_by(2 * SECOND as usize).zip((0..self.gateways).cycle());
                each.map(|(at, it)| (at..at + 800 * MS, Fault::Pause(gateway(it)))).collect()
            }
            Trouble::RollingRestart => {
                let each = (STRUCK..).step_by(RESTART_EVERY as usize).zip(0..self.gateways);
                each.map(|(at, it)| (at..at + SECOND, Fault::PowerCut(gateway(it), Damage::Intact))).collect()
            }
        };
        let over = faults.iter().map(|(during, _)| during.end).max().unwrap_or(STRUCK);
        let healed = over + self.watched_s * SECOND;
        if let Trouble::Loss(count) = self.trouble {
            faults.extend(
                (0..count).map(|it| (STRUCK..healed, Fault::PowerCut(gateway(3 * it), Damage::Intact))),
            );
        }
        let count = |role| match role {
            Role::Gateway => self.gateways,
            Role::Coordinator => 3,
            _ => 2,
        };
        let feeders = Vec::from_iter(
            (0..FEEDERS_FOR_EACH_GATEWAY * u32::from(self.gateways)).map(|it| 12 + it * 7 % 17),
        );
        let plan = Plan {
            nodes: Role::ALL
                .into_iter()
                .flat_map(|role| (0..count(role)).map(move |it| role.node(it)))
                .collect(),
            sites: Some(3),
            weight: u64::from(self.gateways) * self.percent * 10_000_000 / (rate(&feeders) * LIVE_READING),
            bundled: (0..feeders.len() as FeederId).collect(),
            feeders,
            steps: vec![(0, 50_000), (healed, 49_500)],
            meters: vec![(1.0, MeterKind::DEFAULT)],
            faults,
            healed,
            ..Plan::draw(3)
        };
        (plan, over)
    }
}

/// Readings a second.
fn rate(feeders: &[u32]) -> u64 {
    u64::from(feeders.iter().sum::<u32>()) * 1000 / WINDOW_MS
}
