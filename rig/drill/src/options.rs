//! The options of `nordlicht drill`.

use std::path::PathBuf;

#[derive(clap::Args)]
pub struct DrillOptions {
    /// A scenario file, or with --host the folder that `prepare` made
    pub scenario: PathBuf,
    /// Where to write report.json, report.html, record/ and logs/
    #[arg(long, value_name = "DIR")]
    pub out: PathBuf,
    /// Play this host's part of a drill on several machines
    #[arg(long, value_name = "NAME")]
    pub host: Option<String>,
    // Gains the nodes' disks to look at; nothing to measure. Off, since the judge has read them, and 30 s of the
    // whole fleet take 3.6 GB. Turn it on to find the cause of a failure. See journal/drills.md.
    /// Keep the nodes' keys and data, in cluster/
    #[arg(long)]
    pub keep_data: bool,
    /// Make cluster/ in this folder, and not in that of --out
    #[arg(long, value_name = "DIR")]
    pub data: Option<PathBuf>,
    /// Wait with time 0 until this many seconds since 1970, to line up with faults from outside
    #[arg(long, value_name = "SECONDS")]
    pub start_at: Option<f64>,
}
