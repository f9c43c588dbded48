//! What a gateway tells the coordinators and aggregators about itself.

use nordlicht_core::message::member::{AgreedFrom, FeederReport, GatewayReport, LogReport, Report};
use nordlicht_core::message::packed::Trailer;
use nordlicht_core::message::recovery::{ROSTER_IS_FOREIGN, ROSTER_SAVED};
use nordlicht_core::message::windows::Watermark;
use nordlicht_core::{ClusterTime, Mono, Role};
use nordlicht_wire::Window;

use super::Gateway;
use crate::counters::Counters;
use crate::feeder::{self, Feeder, Owned};
use crate::replication::offers::Scope;
use crate::saved_roster::Standing;

/// Some devices always have a backlog. A gateway is behind if more than one in so many of its new readings are old, if
/// feeders wait for a turn, or if it spends that share of the time uniting.
const BEHIND_ONE_IN: u32 = 10;
/// By this age a copy has nearly all readings of a window.
const FULL_AFTER_WINDOWS: u64 = 10;

impl Gateway {
    /// One of its counters, over all threads.
    pub fn count(&self, of: impl Fn(&Counters) -> u64) -> u64 {
        self.workers.iter().map(|worker| &worker.counters).chain([&self.counters]).map(of).sum()
    }

    pub(super) fn watermark(&mut self, now: Mono, time: ClusterTime) -> Watermark {
        let mut silent = self.replication.unreachable(now);
        silent.extend(self.replication.stalled(now));
        let placed = self.view.as_ref().map_or(0, |(map, _)| map.placements.len());
        let (floor, mut word) = (self.feeders.floor(), Watermark { time, ..Watermark::default() });
        for (id, feeder) in self.feeders.iter_mut() {
            let taking = feeder.role.taking();
            let copy_may_differ =
                taking.is_some_and(|it| !it.is_agreed() || silent.contains(&it.placement.copy));
            let is_on_offer =
                feeder.held_for().is_some_and(|(peer, scope)| self.offers.owed(peer) >= Some(scope));
            let has_unshared =
                matches!(feeder.role, feeder::Role::Copy(_)) && !feeder.unshared.windows.is_empty();
            let is_uncompared = copy_may_differ || usize::from(id) < placed && (is_on_offer || has_unshared);
            word.uncompared.extend(is_uncompared.then_some(id));
            let is_refilling =
                |it: &&Owned| is_uncompared && !is_on_offer && !silent.contains(&it.placement.copy);
            let settled_from = taking.filter(is_refilling).and_then(|it| it.agreement.settled_from());
            word.compared_from.extend(settled_from.map(|from| (id, from)));
            let owes_totals = taking.is_none() && feeder.withheld.has_unnamed(now);
            word.parting.extend((feeder.role.handing_over_since().is_some() || owes_totals).then_some(id));
            word.withheld.extend(feeder.withheld.name(now, floor, taking.is_some()).map(|it| (id, it)));
            word.copied.extend(feeder.unshared.copied(now, id, is_uncompared));
        }
        word
    }

    pub(super) fn report(&mut self, now: Mono, time: ClusterTime) -> Report {
        let seconds = now.since(std::mem::replace(&mut self.reported, now)).as_secs_f32().max(0.001);
        let per_s = |count: u32| (count as f32 / seconds) as u32;
        let (silent, mending) =
            (self.replication.unreachable(now), self.fetcher.feeders(self.feeders.floor()));
        let mut agreed_from = AgreedFrom::new();
        let owned = self.feeders.all_owned().map(|owned| {
            let (feeder, copy) = (owned.feeder, owned.placement.copy);
            let is_comparable = !silent.contains(&copy)
                && !self.doubt.awaits(copy)
                && self.offers.owed(copy) != Some(Scope::Shared);
            // A third gateway may offer for ever what its disk can't give.
            let fetched_from = mending.get(&(feeder, copy)).copied().unwrap_or_default();
            let from =
                owned.agreement.settled_from().filter(|_| is_comparable).map(|it| it.max(fetched_from));
            let agreed = from == Some(Window(0));
            agreed_from.extend(from.filter(|_| !agreed).map(|from| (feeder, from)));
            let [accepted, backlog] =
                [&mut owned.intake.accepted, &mut owned.intake.backlog].map(std::mem::take);
            FeederReport {
                feeder,
                epoch: owned.placement.epoch,
                offered_per_s: per_s(std::mem::take(&mut owned.offered)),
                accepted_per_s: per_s(accepted),
                backlog_per_s: per_s(backlog),
                agreed,
            }
        });
        let owned: Vec<FeederReport> = owned.collect();
        let accepted_per_s = owned.iter().map(|it| it.accepted_per_s).sum::<u32>();
        let [waiting, queued] = self.lane_gauges();
        let is_behind = owned.iter().map(|it| it.backlog_per_s).sum::<u32>() > accepted_per_s / BEHIND_ONE_IN
            || waiting > 0;
        let is_behind =
            is_behind | (self.log.take_time_uniting(now).as_secs_f32() > seconds / BEHIND_ONE_IN as f32);
        let unreachable = silent.iter().map(|peer| Role::Gateway.node(*peer));
        let joins = self.seating.strays.take_joins();
        let (floor, mut parting, mut caught_up) = (self.feeders.floor(), Vec::new(), Vec::new());
        for (id, Feeder { role, ledger, cutoff, catching_up, .. }) in self.feeders.iter_mut() {
            parting.extend((role.handing_over_since().is_some() || cutoff.is_parting(now)).then_some(id));
            caught_up.extend(catching_up.claim(now, ledger, floor, &self.log));
        }
        let copied = self.feeders.iter().filter(|(_, it)| matches!(it.role, feeder::Role::Copy(_)));
        let full_window = time.window().minus(FULL_AFTER_WINDOWS);
        let copied_readings = copied.map(|(_, it)| it.ledger.mark(full_window).readings as usize).sum();
        self.need.on_report(now, copied_readings, is_behind);
        let gateway = GatewayReport {
            time,
            map_version: self.view.as_ref().map_or(0, |(map, _)| map.version),
            parting,
            with_new_keys: self.feeders.all_owned().map(|owned| owned.intake.with_new_keys()).sum(),
            stamp: self.files.stamp,
            copy_boots: self.replication.copy_boots.clone(),
            gathered: self.gathered.clone(),
            busy: self.workload.busy(),
            load: self.workload.load(),
            is_behind,
            is_cramped: self.files.is_cramped(&self.log),
            commit_ms: self.log.commit_ms(now),
            log_from: self.log.state.trimmed,
            deleted_by: self.files.deleted_by,
            log: LogReport { caught_up, ..self.log.report(now, time, self.files.stamp) }.into(),
            disk_failed: self.log.state.failed
                || self.files.stamp.unreadable
                || self.saved_roster.is_disk_failing(now),
            unreachable: unreachable.chain(self.publisher.unreachable(now)).collect(),
            unserved: self.publisher.unserved(),
            owned,
            strays: joins.map(|(feeder, joins)| (feeder, per_s(joins))).collect(),
        };
        let gauges = [
            ("gateway_busy_ratio", f64::from(gateway.busy)),
            ("gateway_load_ratio", f64::from(gateway.load)),
            ("gateway_commit_seconds", f64::from(gateway.commit_ms) / 1000.0),
            ("gateway_disk_failed", f64::from(u8::from(gateway.disk_failed))),
            ("gateway_disk_unreadable", f64::from(u8::from(gateway.stamp.unreadable))),
            (ROSTER_IS_FOREIGN, f64::from(u8::from(self.saved_roster.standing == Standing::Foreign))),
            (ROSTER_SAVED, self.saved_roster.version() as f64),
            ("gateway_log_bytes", self.log.state.bytes as f64),
            ("gateway_spare_bytes", self.files.spare_bytes(&self.log) as f64),
            ("gateway_sealed_bytes", self.files.bytes as f64),
            ("gateway_feeders_waiting", waiting as f64),
            ("gateway_backlog_waiting", queued as f64),
        ];
        let gauges = gauges.into_iter().map(|(name, value)| (name.to_owned(), value)).collect();
        let mut report = Report { gauges, gateway: Some(gateway), ..Report::default() };
        report.reached.agreed_from = Trailer(agreed_from);
        report.reached.heard = self.live.heard[..].into();
        report.counters.insert("gateway_damaged_blocks".to_owned(), self.files.stamp.damaged);
        report.counters.insert("gateway_copied_bytes".to_owned(), self.files.copied_bytes());
        self.counters.add_to(&mut report);
        self.workers.iter().for_each(|worker| worker.counters.add_to(&mut report));
        report
    }
}
