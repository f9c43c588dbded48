//! This crate's subcommands.

use std::path::PathBuf;
use std::process::ExitCode;

use nordlicht_core::Role;
use nordlicht_runtime::NodeConfig;

use crate::driver;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a coordinator: with the others it grants leases, keeps cluster time, and places the feeders
    Coordinator {
        /// The node's config file
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// Form a new cluster, once all founders answer and none knows of one. Give it only at the first start
        #[arg(long)]
        form: bool,
    },
}

impl Command {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let Self::Coordinator { config, form } = self;
        driver::run(&NodeConfig::load_for(Role::Coordinator, &config)?, form)?;
        Ok(ExitCode::SUCCESS)
    }
}
