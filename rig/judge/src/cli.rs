//! This crate's subcommands.

use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Judge a drill's record again
    ///
    /// Exits 0 if the drill was safe, live and on time, 1 if not, 2 if the record can't be read, and 3 if
    /// the simulator could not keep up.
    Check {
        /// The drill's --out folder. Its report.json and report.html are written anew
        dir: PathBuf,
    },
}

impl Command {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let Self::Check { dir } = self;
        let verdict = crate::check(&dir)?;
        // A reader that has closed the pipe still gets the verdict, as the exit code.
        let _ = write!(std::io::stdout(), "{verdict}");
        Ok(ExitCode::from(verdict.exit_code()))
    }
}
