//! `nordlicht aggregator`.

use std::path::PathBuf;
use std::process::ExitCode;

use nordlicht_core::Role;
use nordlicht_runtime::NodeConfig;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run an aggregator: it merges the windows of its regions, and serves the API and the console
    Aggregator {
        /// The node's config file
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
}

impl Command {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let Self::Aggregator { config } = self;
        crate::driver::run(&NodeConfig::load_for(Role::Aggregator, &config)?)?;
        Ok(ExitCode::SUCCESS)
    }
}
