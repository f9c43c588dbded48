//! This crate's subcommands.

use std::path::PathBuf;
use std::process::ExitCode;

use nordlicht_core::Role;
use nordlicht_runtime::NodeConfig;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a gateway, which saves and acknowledges readings
    Gateway {
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
}

impl Command {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let Self::Gateway { config } = self;
        crate::driver::run(&NodeConfig::load_for(Role::Gateway, &config)?)?;
        Ok(ExitCode::SUCCESS)
    }
}
