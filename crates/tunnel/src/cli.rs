//! `nordlicht tunnel`.

use std::path::PathBuf;
use std::process::ExitCode;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a tunnel: it carries the datagrams of up to 10,000 devices over TLS
    Tunnel {
        /// Its config file, which SIGHUP reads again
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
}

impl Command {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let Self::Tunnel { config } = self;
        tokio::runtime::Runtime::new()?.block_on(crate::server::run(&config))?;
        Ok(ExitCode::SUCCESS)
    }
}
