//! This host's account of the drill, for the record and for whoever is watching.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use nordlicht_record::servers::{Grant, Signed};
use nordlicht_record::{
    Cluster, CoreGroup, Crash, Demands, Fault, Feeder, Host, Micros, Run, SECOND, Table, VERSION, write_table,
};

use super::Setup;
use super::servers::News;
use crate::now;
use crate::rig::machine::Reserved;
use crate::rig::view::View;

/// The product's default, as its manual gives it.
const REPAIR_AFTER_S: f64 = 600.0;

pub struct Ledger {
    pub run: Run,
    /// Where each occurrence is in the run's faults.
    entries: BTreeMap<usize, usize>,
    record: PathBuf,
    log: File,
    usage: File,
    gateways: File,
    zero: Option<Micros>,
}

impl Ledger {
    pub fn new(setup: &Setup) -> Result<Self> {
        let scenario = &setup.script.scenario;
        let nordlicht_scenario::Cluster {
            gateways,
            aggregators,
            controllers,
            relays,
            coordinators,
            sites,
            ..
        } = scenario.cluster;
        let law = |region| {
            let nordlicht_scenario::Law { deadband_mhz, full_mhz } = scenario.grid.law(region);
            nordlicht_record::Law { deadband_mhz, full_mhz }
        };
        let group = |Reserved { name, nodes, cores }: &Reserved| CoreGroup {
            name: name.clone(),
            nodes: nodes.iter().map(ToString::to_string).collect(),
            cores: cores.len(),
        };
        let nordlicht_scenario::Recovery { live_again_s, drained_s, goodput_share, growth_mb } =
            scenario.recovery;
        let run = Run {
            version: VERSION,
            name: setup.script.name.clone(),
            scenario: setup.script.text.clone(),
            seed: scenario.seed,
            duration_s: scenario.duration_s,
            host: setup.parts[setup.me].host.clone(),
            cluster: Cluster { gateways, aggregators, controllers, relays, coordinators },
            sites,
            regions: scenario.fleet.regions,
            laws: (0..scenario.fleet.regions).map(law).collect(),
            calm_s: scenario.calm_s(),
            cores: setup.machine.reserved.iter().map(group).collect(),
            recovery: Demands { live_again_s, drained_s, goodput_share, growth_mb },
            history: setup.history,
            unsealed: setup.unsealed,
            repair_after_s: scenario.repair_after_s.map_or(REPAIR_AFTER_S, f64::ceil),
            ..Run::default()
        };
        let open = |name| File::options().create(true).append(true).open(setup.folders.logs.join(name));
        let (log, mut usage) = (open("drill.log")?, open("usage.csv")?);
        if usage.metadata()?.len() == 0 {
            writeln!(usage, "t_s,node,cpu_s,rss_mb")?;
        }
        Ok(Self {
            run,
            entries: BTreeMap::new(),
            record: setup.folders.record.clone(),
            log,
            usage,
            gateways: open("gateways.jsonl")?,
            zero: None,
        })
    }

    /// One line of progress. The drill goes on if nobody is there to read it.
    pub fn say(&mut self, text: &str) {
        let time = self.zero.map_or(String::new(), |zero| format!("{:.3} s", (now() - zero) as f64 / 1e6));
        let line = format!("{time:>10}  {text}\n");
        let _ = std::io::stderr().write_all(line.as_bytes());
        let _ = self.log.write_all(line.as_bytes());
    }

    /// For people, like the log. The judge goes by the totals.
    pub fn note_usage(&mut self, t: Micros, nodes: impl Iterator<Item = (String, Duration, f64)>) {
        let row = |(node, cpu, mb): (_, Duration, _)| {
            format!("{},{node},{:.3},{mb:.1}\n", t / SECOND, cpu.as_secs_f64())
        };
        let _ = self.usage.write_all(nodes.map(row).collect::<String>().as_bytes());
    }

    /// For people too: what each gateway took and shed, and how busy it was.
    pub fn note_gateways(&mut self, view: &mut View) {
        for (at, it) in std::mem::take(&mut view.gateways).into_values() {
            let row = serde_json::json!({
                "t_s": (at - self.zero.unwrap_or(at)) as f64 / 1e6,
                "node": it.node_id().to_string(),
                "feeders": it.feeders,
                "counters": it.counters,
                "gauges": it.gauges,
            });
            let _ = self.gateways.write_all(format!("{row}\n").as_bytes());
        }
    }

    pub fn set_clock(&mut self, clock: Host) {
        self.zero = Some(clock.zero_us);
        self.run.hosts.insert(self.run.host.clone(), clock);
    }

    pub fn set_feeders(&mut self, view: &View) {
        let feeders = view.placements.iter();
        self.run.feeders = feeders
            .map(|feeder| Feeder {
                region: feeder.region,
                devices: feeder.enrolled,
                limit_w: feeder.limit_w,
                relays: feeder.relays,
            })
            .collect();
    }

    pub fn began(&mut self, occurrence: usize, fault: Fault) {
        self.say(&format!(
            "{}{}",
            summary(&fault),
            fault.failed.as_ref().map_or(String::new(), |cause| format!(" FAILED: {cause}"))
        ));
        self.entries.insert(occurrence, self.run.faults.len());
        self.run.faults.push(fault);
    }

    pub fn ended(&mut self, occurrence: usize) {
        let fault = &mut self.run.faults[self.entries[&occurrence]];
        fault.until_us = Some(now());
        let text = format!("end of {}", summary(fault));
        self.say(&text);
    }

    pub fn failed(&mut self, occurrence: usize, cause: String) {
        self.say(&format!("FAILED: {cause}"));
        self.run.faults[self.entries[&occurrence]].failed.get_or_insert(cause);
    }

    pub fn hear(&mut self, news: News) {
        match news {
            News::Failed { occurrence, cause } => self.failed(occurrence, cause),
            News::Restarted { node, occurrence } => {
                let fault = &mut self.run.faults[self.entries[&occurrence]];
                fault.until_us = Some(now());
                fault.restarts.insert(node.to_string(), now());
            }
            News::Crashed { node, cause } => {
                self.say(&format!("{node} CRASHED: {cause}"));
                self.run.crashes.push(Crash { node: node.to_string(), at_us: now(), cause });
            }
        }
    }

    /// Once, at the end: there are too many to write them again and again.
    pub fn save_signed(&self, signed: &[Signed]) -> Result<()> {
        Ok(write_table(&self.record, signed)?)
    }

    /// Each file is replaced whole, since the host may lose power at any moment.
    pub fn save(&self, grants: &[Grant]) -> Result<()> {
        let draft = self.record.join("draft");
        self.run.write(&draft)?;
        write_table(&draft, grants)?;
        let moved = fs::rename(Grant::path(&draft), Grant::path(&self.record))
            .and_then(|()| fs::rename(draft.join("run.json"), self.record.join("run.json")))
            .and_then(|()| fs::remove_dir(&draft));
        moved.with_context(|| format!("cannot write in {}", self.record.display()))
    }
}

fn summary(fault: &Fault) -> String {
    let target = match fault.nodes.len() {
        0 => format!("{} devices", fault.devices),
        1..=3 => fault.nodes.join(", "),
        many => format!("{many} nodes"),
    };
    let disk = fault.disk.as_ref().filter(|&disk| disk != "intact").map(|disk| format!(", {disk} disk"));
    let from = (!fault.from.is_empty()).then(|| format!(" from {}", fault.from.join(", ")));
    format!("{} {target}{}", fault.action, disk.or(from).unwrap_or_default())
}
