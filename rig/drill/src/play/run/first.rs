//! What only the first host does: it decides when each phase begins, and reads the windows back.

use std::time::SystemTime;

use anyhow::{Context, Result, bail, ensure};
use nordlicht_api::reply::Done;
use nordlicht_record::{Micros, SECOND};
use nordlicht_scenario::MAX_DRAIN_S;
use nordlicht_wire::{WINDOW_MS, Window};

use super::Drill;
use crate::hosts::crew::{Cue, Stage};
use crate::play::claims::Claims;
use crate::play::read_back::{self, Count};
use crate::play::watch::Watch;
use crate::play::{Part, enrol};
use crate::rig::view::Health;
use crate::{micros, now};

/// How long the cluster, and then the fleet, may take to come up. Hosts are started by hand, so they get longer.
const WARM_UP: Micros = 60 * SECOND;
const WARM_UP_HOSTS: Micros = 600 * SECOND;
/// How long the aggregators may take to agree, and a lost copy to be restored, once the backlog has drained.
const SETTLE: Micros = 10 * SECOND;
/// Readings, at a rate somewhat below the one that the judge demands.
const REPAIRED_PER_US: u64 = 8;
/// What a dead gateway had beyond the horizon is sealed once it has been away for 20 s.
const SEALED_WITHIN: Micros = 30 * SECOND;
const READ_WITHIN_S: u64 = 120;
/// How far a status's window may lag: it settles up to 900 ms after its end, and its owner may be slow to answer.
const BEHIND_WINDOWS: u64 = 15;

impl Drill<'_> {
    pub(super) fn lead(&mut self) -> Result<()> {
        let zero = self.warm_up()?;
        let end = zero + micros(self.scenario.duration_s);
        let drained = self.wait(end + micros(MAX_DRAIN_S), |drill| drill.all_reached(Stage::Drained))?;
        self.ledger.say(if drained { "drained" } else { "the backlog has not drained" });
        self.crew.give(Cue::Finish);
        let finished = self.wait(now() + 2 * WARM_UP, |drill| drill.all_reached(Stage::Finished))?;
        ensure!(finished, "a simulator has not completed its record");

        self.read_windows(end)?;
        self.watch.take().map_or(Ok(()), Watch::finish)?;
        self.ledger.say("reading storage back");
        if self.setup.parts.len() == 1 {
            self.stop_servers()?;
            return read_back::local_storage(self.setup);
        }
        self.crew.give(Cue::ReadBack);
        self.read_remote_storage()?;
        let read = self.wait(now() + WARM_UP_HOSTS, |drill| drill.all_reached(Stage::ReadBack))?;
        ensure!(read, "a host has not read its feeders back");
        self.stop_servers()
    }

    /// Returns time 0.
    fn warm_up(&mut self) -> Result<Micros> {
        let alone = self.setup.parts.len() == 1;
        let aggregators = self.scenario.cluster.aggregators;
        let trouble = |drill: &Self, health| drill.view.trouble(aggregators, health);
        let limit = now() + if alone && self.setup.unsealed.is_none() { WARM_UP } else { WARM_UP_HOSTS };
        self.wait(limit, |drill| trouble(drill, Health::Ready).is_none())?;
        trouble(self, Health::Ready).map_or(Ok(()), |cause| bail!("the cluster did not come up: {cause}"))?;
        if self.setup.unsealed.is_some() {
            self.ledger.say("waiting for the aggregators to have the unsealed windows");
            let client = self.watch.as_ref().context("the first host watches")?.client.clone();
            while !read_back::has_unsealed(self.setup, &client) {
                ensure!(now() < limit, "the aggregators have not got the unsealed windows");
                self.wait(now() + SECOND / 2, |_| false)?;
            }
        }

        self.set_laws()?;
        if crate::rig::enrols(self.scenario) {
            self.enrol()?;
        }
        self.crew.give(Cue::Attach);
        self.ledger.say(&format!("attaching {} devices", self.scenario.fleet.devices));
        let limit = now() + WARM_UP + Micros::from(self.scenario.fleet.devices) * 10;
        if !self.wait(limit, |drill| {
            drill.all_reached(Stage::Steady) && trouble(drill, Health::Whole).is_none()
        })? {
            let fleet =
                self.simulator.as_ref().map(|simulator| &simulator.live).map_or(String::new(), |live| {
                    format!(
                        "; {} of {} devices are acked, and {} follow a command",
                        live.attached, live.devices, live.following
                    )
                });
            bail!(
                "the fleet did not become steady: {}{fleet}",
                trouble(self, Health::Whole).unwrap_or("the servers are well".into())
            );
        }

        let notice = if alone { SECOND / 4 } else { SECOND };
        let since_1970 = SystemTime::UNIX_EPOCH.elapsed()?.as_micros() as Micros - now();
        let zero = self.setup.options.start_at.map_or(now() + notice, |at| micros(at) - since_1970);
        ensure!(zero > now() + notice / 2, "the fleet became steady too late for --start-at");
        self.wait(zero - notice, |_| false)?;
        self.ledger.set_feeders(&self.view);
        self.ledger.say(&format!("steady; time 0 is {:.3} s since 1970", (zero + since_1970) as f64 / 1e6));
        self.claims = self.watch.as_ref().map(|watch| Claims::start(self.setup, &watch.client));
        self.crew.start_at(zero);
        Ok(zero)
    }

    /// Returns once the enrolment counts.
    fn enrol(&mut self) -> Result<()> {
        let (scenario, client) =
            (self.scenario, self.watch.as_ref().context("the first host watches")?.client.clone());
        self.ledger.say(&format!("enrolling {} devices", scenario.fleet.devices));
        let limit = now() + WARM_UP + Micros::from(scenario.fleet.devices) * 30;
        // The drill must go on hearing its hosts and tending its servers meanwhile.
        let fleet = scenario.fleet.clone();
        let enrolling = std::thread::spawn(move || enrol::enrol(&client, &fleet));
        ensure!(self.wait(limit, |_| enrolling.is_finished())?, "the enrolment was not answered");
        let from = enrolling.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
        self.watch.iter_mut().for_each(|watch| watch.enrolled_from = from);
        let counts = |drill: &Self| drill.watch.as_ref().is_some_and(|watch| watch.windows_seen.is_some());
        ensure!(self.wait(limit, counts)?, "the enrolment has not taken effect");
        Ok(())
    }

    /// The cluster starts with the first region's law everywhere, and an island may be in only some.
    fn set_laws(&self) -> Result<()> {
        let (grid, watch) = (&self.scenario.grid, self.watch.as_ref().context("the first host watches")?);
        for region in (1..grid.regions).filter(|&region| grid.law(region) != grid.law(0)) {
            let (path, law) = (format!("/v1/regions/{region}/droop"), serde_json::to_vec(&grid.law(region))?);
            watch.client.post::<serde_json::Value>(&path, "application/json", &law)?;
        }
        if self.scenario.fleet.batches {
            watch.client.post::<Done>("/v1/regions/all/batches", "application/json", br#"{"on": true}"#)?;
        }
        Ok(())
    }

    /// Writes what the API says of every window once it has settled.
    fn read_windows(&mut self, end: Micros) -> Result<()> {
        let watch = self.watch.as_ref().context("the first host watches")?;
        let (client, [(_, first), _]) =
            (watch.client.clone(), watch.windows_seen.context("no window was published")?);
        watch.set_eager(true);
        // As the operator would after a restore. The devices have stopped by now.
        if client.status().is_ok_and(|status| status.restored_to.is_some())
            && let Err(error) = client.post::<Done>("/v1/resume", "application/json", b"")
        {
            self.ledger.say(&format!("cannot resume after the restore: {error:#}"));
        }
        let since = now();
        self.claims.iter().for_each(|claims| claims.set_alert(false));
        self.wait(since + SETTLE + self.repair_time(), |drill| drill.view.two_copies_at > Some(since))?;
        let count = self.settle(first)?;

        let watch = self.watch.as_mut().context("the first host watches")?;
        let (seen_at, seen) = watch.windows_seen.map_or((end, first), |seen| seen[1]);
        let last = seen
            .minus((seen_at - end).max(0) as u64 / 1000 / WINDOW_MS)
            .plus(BEHIND_WINDOWS)
            .min(seen.plus(1));
        let range = first..count.as_ref().map_or(last, |count| count.end.max(last));
        if let Some(retention_s) = self.scenario.retention_s {
            // Gateways go on deleting until they are read, which is soon.
            self.ledger.run.retained_from_window =
                seen.minus(retention_s.saturating_sub(READ_WITHIN_S) * 1000 / WINDOW_MS).0;
        }
        let answering =
            || (0..client.urls().len()).filter(|&index| client.only(index).regions().is_ok()).collect();
        let aggregators = count.map_or_else(answering, |count| count.aggregators());
        if let Err(error) = read_back::windows(watch, &aggregators, range, self.scenario.seed) {
            self.ledger.say(&format!("cannot read the windows back: {error:#}"));
        }
        if let Err(error) = read_back::past_minutes(self.setup, &client, &aggregators) {
            self.ledger.say(&format!("cannot read the past's windows back: {error:#}"));
        }
        self.claims.take().map_or(Ok(()), |claims| claims.finish(&aggregators, &self.setup.folders.record))
    }

    /// How long the drill waits for the past to be copied again: a sealed one only if the scenario asks for that to be soon.
    fn repair_time(&self) -> Micros {
        let devices = u64::from(self.scenario.fleet.devices);
        if let Some(unsealed) = self.setup.unsealed {
            let copies = 2 * unsealed.windows_in(0..u64::MAX).count() as u64 * devices;
            let of_one_gateway = copies / u64::from(self.scenario.cluster.gateways);
            return SEALED_WITHIN + (of_one_gateway / REPAIRED_PER_US) as Micros;
        }
        let soon = self.scenario.repair_after_s.filter(|&seconds| seconds <= self.scenario.duration_s);
        let (Some(history), Some(after_s)) = (self.setup.history, soon) else { return 0 };
        let readings = history.windows_in(0..u64::MAX).count() as u64 * devices;
        micros(after_s) + (readings / REPAIRED_PER_US) as Micros
    }

    /// Waits until the aggregators agree and their count has stopped changing, or for too long.
    fn settle(&mut self, from: Window) -> Result<Option<Count>> {
        let (limit, mut earlier) = (now() + SETTLE, None);
        loop {
            let count = self.watch.as_ref().and_then(|watch| Count::take(&watch.client, from));
            self.wait(now() + SECOND / 2, |_| false)?;
            if (count == earlier && count.as_ref().is_some_and(Count::is_unanimous)) || now() > limit {
                return Ok(count);
            }
            earlier = count;
        }
    }

    /// Hosts with only servers count at the start alone: a fault from outside may have ended them.
    fn all_reached(&self, stage: Stage) -> bool {
        let counts =
            |(host, part): &(usize, &Part)| *host == 0 || stage == Stage::Steady || !part.feeders.is_empty();
        self.setup.parts.iter().enumerate().filter(counts).all(|(host, _)| self.crew.stage(host) >= stage)
    }
}
