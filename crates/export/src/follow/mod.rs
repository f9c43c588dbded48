//! `nordlicht export --follow`: every acked reading, once and as it comes, or each window whenever it has changed.
//!
//! The cluster keeps nothing for a follower. `journal/following.md` has the design and its rivals.

mod choice;
mod cluster;
mod cursor;
mod gaps;
mod lines;
mod outlet;
mod readings;
mod windows;

use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use nordlicht_api::Target;
use nordlicht_api::client::Scope;
use nordlicht_api::moment::{self, Moment};
use nordlicht_wire::WINDOW_MS;

use self::choice::Choice;
use self::cluster::Cluster;
use self::cursor::Cursor;
use self::outlet::{Destination, Outlet};
use crate::cli::By;

/// The stock's time is that of an aggregator's last view, which may be behind the present that the user has just read.
const STOCK_LAG_MS: u64 = 2000;

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum What {
    /// Every acked reading, backlogs included
    Readings,
    /// Every window, and again whenever it gains readings, stops being stale or becomes final
    Windows,
}

#[derive(clap::Args)]
pub struct Options {
    /// What to deliver
    #[arg(default_value = "readings")]
    what: What,
    /// A folder for Parquet files and the cursor, or - for lines of JSON on standard output
    #[arg(long, value_name = "FOLDER")]
    out: PathBuf,
    /// With --out -: a folder in which to remember what was delivered
    #[arg(long, value_name = "FOLDER", required_if_eq("out", "-"))]
    cursor: Option<PathBuf>,
    /// Where a new cursor starts: 2027-01-04T18:00:00Z, a time ago such as -10m, or milliseconds since 1970
    #[arg(long, value_name = "TIME", allow_hyphen_values = true, default_value = "now")]
    from: Moment,
    /// Whose windows to deliver [default: feeder]
    #[arg(long)]
    by: Option<By>,
    #[command(flatten)]
    choice: Choice,
    #[command(flatten)]
    cluster: Target,
}

impl Options {
    pub fn run(self) -> Result<()> {
        ensure!(self.by.is_none() || self.what == What::Windows, "--by is for `export --follow windows`");
        let scope = if self.by == Some(By::Region) { Scope::Regions } else { Scope::Feeders };
        let (destination, folder) = match (self.out.as_os_str() == "-", self.cursor) {
            (true, Some(cursor)) => (Destination::Lines, cursor),
            (false, None) => (Destination::Files, self.out),
            _ => bail!("--cursor is for --out -. A folder of files has its own cursor"),
        };
        let is_file = folder
            .extension()
            .is_some_and(|it| ["csv", "parquet", "json", "jsonl"].iter().any(|end| it == *end));
        ensure!(
            !is_file && !folder.to_string_lossy().contains("://"),
            "a follower writes to a folder on this machine, and {} doesn't look like one",
            folder.display()
        );
        let table = match (self.what, scope) {
            (What::Readings, _) => "readings",
            (What::Windows, Scope::Feeders) => "feeders' windows",
            (What::Windows, Scope::Regions) => "regions' windows",
        };
        let subject = format!("{table}{}", self.choice);
        let cluster = Cluster::reach(self.cluster.client()?, scope, self.choice)?;
        let stock = cluster.look()?.stock;
        let from = self.from.ms(stock.time);
        let new = Cursor::new(stock.founded_us, subject, destination, from.next_multiple_of(WINDOW_MS));
        let mut is_new = false;
        let outlet = Outlet::open(&folder, new, || {
            is_new = true;
            let [start, now] = [from, stock.time].map(moment::text);
            ensure!(
                from <= stock.time + STOCK_LAG_MS,
                "--from ({start}) is after the cluster's time ({now})"
            );
            Ok(())
        })?;
        let (Cursor { subject, .. }, from) = (outlet.cursor(), outlet.cursor().first_window().start_ms());
        let goes_on = if is_new { "" } else { ", going on from the cursor" };
        eprintln!("Following {subject} from {}{goes_on}", moment::text(from));
        match self.what {
            What::Readings => readings::follow(cluster, outlet),
            What::Windows => windows::follow(&cluster, outlet),
        }
    }
}
