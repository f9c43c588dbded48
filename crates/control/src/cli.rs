//! This crate's subcommands.

use std::path::PathBuf;
use std::process::ExitCode;

use nordlicht_core::Role;
use nordlicht_runtime::{ConcentratorConfig, NodeConfig};

use crate::{concentrator, controller, relay};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a controller: it decides and signs the commands of the regions whose lease it holds
    Controller(Config),
    /// Run a relay: it carries commands to devices, and their votes to the controllers
    Relay(Config),
    /// Run a concentrator: it bundles the frames of up to 2,000 devices, and fans their commands out
    Concentrator(Config),
}

#[derive(clap::Args)]
pub struct Config {
    /// The node's config file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

impl Command {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Self::Controller(args) => {
                controller::driver::run(&NodeConfig::load_for(Role::Controller, &args.config)?)
            }
            Self::Relay(args) => relay::driver::run(&NodeConfig::load_for(Role::Relay, &args.config)?),
            Self::Concentrator(args) => concentrator::driver::run(&ConcentratorConfig::load(&args.config)?),
        }?;
        Ok(ExitCode::SUCCESS)
    }
}
