//! `nordlicht concentrator`.

use std::path::PathBuf;
use std::process::ExitCode;

use nordlicht_runtime::ConcentratorConfig;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a concentrator: it bundles the frames of up to 2,000 devices, and fans their commands out
    Concentrator {
        /// The node's config file
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
}

impl Command {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let Self::Concentrator { config } = self;
        crate::driver::run(&ConcentratorConfig::load(&config)?)?;
        Ok(ExitCode::SUCCESS)
    }
}
