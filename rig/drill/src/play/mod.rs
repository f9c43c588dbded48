//! `nordlicht drill`: one host's part in a scenario, from the first process to the verdict.

mod claims;
mod damage;
mod enrol;
mod faults;
mod folders;
mod island;
mod ledger;
pub mod past;
mod read_back;
mod resolve;
mod run;
mod servers;
mod starving;
mod strikes;
mod watch;
mod witness;

use std::num::NonZeroU32;
use std::path::Path;
use std::process::ExitCode;

use anyhow::{Context, Result};
pub use damage::empty as empty_disk;
pub use folders::{Folders, earlier_records};
use nordlicht_core::NodeId;
use nordlicht_record::past::{History, Unsealed};
use nordlicht_runtime::{ClusterDir, provision};
use nordlicht_scenario::Scenario;
use nordlicht_simulator::Threads;
use nordlicht_wire::FeederId;
pub use resolve::Resolved;
use serde::{Deserialize, Serialize};

use self::starving::Void;
use crate::hosts::crew::Crew;
use crate::options::DrillOptions;
use crate::rig::machine::{self, Machine};
use crate::rig::{self, Interrupt};

/// A scenario, with where it came from.
#[derive(Serialize, Deserialize)]
pub struct Script {
    pub name: String,
    pub text: String,
    pub scenario: Scenario,
}

impl Script {
    pub fn load(path: &Path) -> Result<Self> {
        let text =
            std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
        let name = path.file_name().unwrap_or_default().to_string_lossy().into_owned();
        Ok(Self { name, scenario: Scenario::parse(&text, path)?, text })
    }
}

/// What one host runs.
#[derive(Clone, Serialize, Deserialize)]
pub struct Part {
    pub host: String,
    pub nodes: Vec<NodeId>,
    /// The feeders of its simulator, if it has one.
    pub feeders: Vec<FeederId>,
    pub boots_per_s: Option<NonZeroU32>,
}

impl Part {
    /// Fails if this machine has too few cores for the part.
    pub fn machine(&self, Script { name, scenario, .. }: &Script) -> Result<Machine> {
        Machine::share(
            machine::allowed_cores()?,
            &scenario.cores,
            &self.nodes,
            Threads::of(&scenario.fleet, &self.feeders),
            !scenario.faults.is_empty(),
        )
        .with_context(|| name.clone())
    }
}

/// All that is settled before the first process starts.
pub struct Setup<'a> {
    pub script: &'a Script,
    /// The first host leads the drill.
    pub parts: &'a [Part],
    pub me: usize,
    pub machine: Machine,
    pub history: Option<History>,
    pub unsealed: Option<Unsealed>,
    pub crew: Crew,
    pub cluster: ClusterDir,
    pub folders: &'a Folders,
    pub options: &'a DrillOptions,
    pub interrupt: Interrupt,
}

pub fn on_this_machine(options: &DrillOptions) -> Result<ExitCode> {
    let script = Script::load(&options.scenario)?;
    let scenario = &script.scenario;
    let interrupt = Interrupt::catch()?;
    let part = Part {
        host: "local".into(),
        nodes: scenario.cluster.nodes().collect(),
        feeders: scenario.fleet.feeder_ids().collect(),
        boots_per_s: None,
    };
    let machine = part.machine(&script)?;
    let folders = Folders::claim(options, "", false)?;
    let cluster = provision(&rig::for_drill(rig::loopback_spec(scenario)?), &folders.cluster)?;
    play(&Setup {
        script: &script,
        parts: &[part],
        me: 0,
        machine,
        history: past::until_now(scenario)?,
        unsealed: past::unsealed::until_now(scenario)?,
        crew: Crew::alone(),
        cluster,
        folders: &folders,
        options,
        interrupt,
    })
}

/// From here on the input is known to be good, so a drill that can't be completed has failed.
pub fn play(setup: &Setup) -> Result<ExitCode> {
    let outcome = run::run(setup).and_then(|()| {
        if setup.parts.len() == 1 {
            return judge(&setup.folders.out);
        }
        println!(
            "This host's part is in {}. Join the parts with `nordlicht collect`.",
            setup.folders.out.display()
        );
        Ok(ExitCode::SUCCESS)
    });
    Ok(outcome.unwrap_or_else(|error| {
        eprintln!("the drill failed: {error:#}\nThe logs are in {}", setup.folders.logs.display());
        ExitCode::from(
            setup.interrupt.signal().map_or(if error.is::<Void>() { 3 } else { 1 }, |signal| 128 + signal),
        )
    }))
}

pub fn judge(out: &Path) -> Result<ExitCode> {
    let verdict = nordlicht_judge::check(out)?;
    println!("{verdict}");
    Ok(verdict.exit_code().into())
}
