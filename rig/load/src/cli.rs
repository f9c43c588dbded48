//! `nordlicht load`.

use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::value_parser;
use nordlicht_api::client::Client;
use nordlicht_runtime::ClusterDir;

use crate::feeder::Flood;
use crate::fleet::{Fleet, MOST_DEVICES};
use crate::search::Search;
use crate::trial::{self, Outcome};

/// As for a drill whose simulator ran late.
const VOID: u8 = 3;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Find how many devices a test cluster's gateways can serve. Its made-up devices and readings stay in the cluster.
    Load(Load),
}

#[derive(clap::Args)]
pub struct Load {
    /// The cluster's folder. The cluster must have no real devices.
    #[arg(long)]
    dir: PathBuf,
    /// Try these sizes of fleet in turn, such as 400000,4000000,400000, and don't search.
    #[arg(long, value_delimiter = ',', value_parser = value_parser!(u32).range(1..=MOST_DEVICES.into()))]
    devices: Vec<u32>,
    /// How long each size is measured.
    #[arg(long, default_value_t = 5, value_parser = value_parser!(u64).range(1..=86_400))]
    seconds: u64,
    /// With each new reading, have every device replay so many different earlier ones.
    #[arg(long, default_value_t = 0, value_parser = value_parser!(u8).range(..=50))]
    replays: u8,
    /// Bundle the replays among the new readings, as concentrators of release 0.5 do.
    #[arg(long, requires = "replays")]
    mixed: bool,
    /// Put each fleet on as few feeders as it fills, and not on all that earlier fleets have filled.
    #[arg(long)]
    dense: bool,
    /// Print a line of JSON for each size.
    #[arg(long)]
    json: bool,
}

impl Command {
    pub fn run(self) -> Result<ExitCode> {
        let Self::Load(load) = self;
        let fleet = Fleet::new(Client::open(&load.dir)?, ClusterDir::open(&load.dir)?.telemetry_key());
        if load.devices.is_empty() { load.search(&fleet) } else { load.try_each(&fleet) }
    }
}

impl Load {
    fn search(&self, fleet: &Fleet) -> Result<ExitCode> {
        let mut search = Search::up_to(MOST_DEVICES);
        while let Some(devices) = search.next() {
            let outcome = self.offer(fleet, devices)?;
            if outcome.is_void() {
                let served = search.served;
                eprintln!(
                    "The gateways serve at least {served} devices. Give this command more cores to go on."
                );
                return Ok(VOID.into());
            }
            search.record(devices, outcome.is_served());
        }
        let (bound, served) = (if search.failed.is_some() { "" } else { "at least " }, search.served);
        eprintln!("The gateways serve {bound}{served} devices, or {} readings a second.", served * 5);
        Ok(u8::from(served == 0).into())
    }

    /// The last size decides the exit code, so that a flood can be followed by the load that must be served again.
    fn try_each(&self, fleet: &Fleet) -> Result<ExitCode> {
        self.devices.iter().try_fold(ExitCode::SUCCESS, |_, &devices| {
            let outcome = self.offer(fleet, devices)?;
            Ok(if outcome.is_void() { VOID } else { u8::from(!outcome.is_served()) }.into())
        })
    }

    fn offer(&self, fleet: &Fleet, devices: u32) -> Result<Outcome> {
        let flood = Flood { replays: self.replays.into(), is_mixed: self.mixed };
        let outcome =
            trial::run(fleet.feeders(devices, self.dense)?, (devices, flood), fleet.clock()?, self.seconds)?;
        let line = if self.json { serde_json::to_string(&outcome)? } else { describe(&outcome) };
        writeln!(std::io::stdout(), "{line}")?;
        Ok(outcome)
    }
}

fn describe(outcome: &Outcome) -> String {
    let Outcome { devices, offered_per_s, acked_per_s, ack_p99_ms, .. } = outcome;
    let verdict = match (outcome.is_served(), outcome.is_void()) {
        (true, _) => "served",
        (false, false) => "too many",
        (false, true) => "void: the generator fell behind",
    };
    let percent = (outcome.on_time * 1000.0).floor() / 10.0;
    format!(
        "{devices:>8} devices: {acked_per_s:>9} of {offered_per_s:>9} readings a second acked, {percent:>5.1}% within 1 s, \
         p99 {ack_p99_ms:>4} ms  {verdict}"
    )
}
