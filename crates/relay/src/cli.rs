//! `nordlicht relay`.

use std::path::PathBuf;
use std::process::ExitCode;

use nordlicht_core::Role;
use nordlicht_runtime::NodeConfig;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a relay: it carries commands to devices, and their votes to the controllers
    Relay {
        /// The node's config file
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
}

impl Command {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let Self::Relay { config } = self;
        crate::driver::run(&NodeConfig::load_for(Role::Relay, &config)?)?;
        Ok(ExitCode::SUCCESS)
    }
}
