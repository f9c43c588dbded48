//! `nordlicht controller`.

use std::path::PathBuf;
use std::process::ExitCode;

use nordlicht_core::Role;
use nordlicht_runtime::NodeConfig;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a controller: it decides and signs the commands of the regions whose lease it holds
    Controller {
        /// The node's config file
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
}

impl Command {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let Self::Controller { config } = self;
        crate::driver::run(&NodeConfig::load_for(Role::Controller, &config)?)?;
        Ok(ExitCode::SUCCESS)
    }
}
