//! This crate's subcommands.

use std::ffi::OsString;
use std::path::PathBuf;
use std::process::ExitCode;

use nordlicht_scenario::random_scenario;

use crate::options::DrillOptions;
use crate::{hosts, play, rig, up};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Start a cluster and a simulated fleet on this machine, and watch them
    Up {
        /// Where the keys and data are kept. A second start resumes from them
        #[arg(long, default_value = nordlicht_api::DEFAULT_DIR)]
        dir: PathBuf,
        /// The size of the fleet, at the first start [default: sized to the machine]
        #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=100_000_000))]
        devices: Option<u32>,
    },
    /// Play a scenario on a real cluster, and judge the promises
    ///
    /// Exits with 0 if the cluster was safe, live and on time, 1 if not, 2 for bad input, and 3 if the
    /// simulator could not keep up.
    Drill(DrillOptions),
    /// Print a random scenario that stays within what the promises cover
    Scenario {
        #[arg(long, value_name = "N")]
        seed: u32,
        /// The size of its fleet
        #[arg(long, value_name = "N", default_value_t = 12_000, value_parser = clap::value_parser!(u32).range(1_000..=20_000_000))]
        devices: u32,
    },
    /// Make the folder from which several hosts play one scenario
    Prepare {
        scenario: PathBuf,
        /// The file that places nodes and simulators on hosts
        #[arg(long, value_name = "FILE")]
        hosts: PathBuf,
        /// The folder to make, and then to copy to every host
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
    },
    /// Join the hosts' parts of a drill into one record, and judge it
    Collect {
        /// Each host's --out folder
        #[arg(required = true, value_name = "PART")]
        parts: Vec<PathBuf>,
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
    },
    #[command(hide = true)]
    Tethered {
        parent: i32,
        #[command(flatten)]
        place: rig::machine::Place,
        #[arg(last = true)]
        arguments: Vec<OsString>,
    },
}

impl Command {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Self::Up { dir, devices } => up::run(&dir, devices),
            Self::Drill(options) => match &options.host {
                None => play::on_this_machine(&options),
                Some(host) => hosts::play(&options, host),
            },
            Self::Scenario { seed, devices } => {
                println!("{}", random_scenario(seed.into(), devices).trim_end());
                Ok(ExitCode::SUCCESS)
            }
            Self::Prepare { scenario, hosts, out } => hosts::prepare(&scenario, &hosts, &out),
            Self::Collect { parts, out } => hosts::collect(&parts, &out),
            Self::Tethered { parent, place, arguments } => {
                match rig::process::tether(parent, &place, &arguments)? {}
            }
        }
    }
}
