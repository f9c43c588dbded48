//! This crate's subcommands.

use std::path::PathBuf;
use std::process::ExitCode;

use crate::plan::Plan;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Drive simulated devices, steered by JSON lines on stdin. `drill` and `up` start this themselves
    Simulate {
        /// The plan: fleet, feeders, relays and keys
        #[arg(long, value_name = "FILE")]
        plan: PathBuf,
    },
}

impl Command {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let Self::Simulate { plan } = self;
        crate::process::run(&Plan::load(&plan)?)?;
        Ok(ExitCode::SUCCESS)
    }
}
