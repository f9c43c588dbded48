//! This crate's subcommands.

use std::path::PathBuf;
use std::process::ExitCode;

use nordlicht_core::Role;
use nordlicht_raft::backup;
use nordlicht_runtime::NodeConfig;

use crate::driver;
use crate::recovery::rebuild;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a coordinator: with the others it grants leases, keeps cluster time, and places the feeders
    Coordinator {
        /// The node's config file
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        // Gains a first start without a `form-cluster` file; nothing to measure. Off, since coordinators that have
        // all lost their disks would form a second cluster with none of the orders. Turn it on for a new cluster's
        // first start only. See journal/disk-guard.md.
        /// Form a new cluster, once all founders answer and none knows of one. Give it only at the first start
        #[arg(long)]
        form: bool,
    },
    /// Copy a coordinator's log to a new file, and check that it can be restored
    Backup {
        /// The coordinator's data folder. It may be running. Without this, FILE is only checked
        #[arg(long, value_name = "DIR")]
        data: Option<PathBuf>,
        file: PathBuf,
    },
    /// Prepare a new cluster with the readings, roster and settings of the archive, after all disks were lost
    Rebuild {
        /// The cluster's folder, with its old admin/
        #[arg(long)]
        dir: PathBuf,
        /// Which cluster to rebuild if several have used the archive, as the refusal lists them
        #[arg(long, value_name = "MS")]
        founded: Option<u64>,
        /// Which of its histories to rebuild if a restore was only a rehearsal, as `rebuild` lists them
        #[arg(long, value_name = "MS")]
        written: Option<u64>,
    },
}

impl Command {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Self::Coordinator { config, form } => {
                driver::run(&NodeConfig::load_for(Role::Coordinator, &config)?, form)
                    .map(|()| ExitCode::SUCCESS)
            }
            Self::Backup { data, file } => {
                let verdict =
                    data.map_or_else(|| backup::verify(&file), |data| backup::make(&data, &file))?;
                nordlicht_runtime::println!("{verdict}");
                Ok(ExitCode::SUCCESS)
            }
            Self::Rebuild { dir, founded, written } => rebuild::run(&dir, founded, written),
        }
    }
}
