//! The options that name a cluster and a range of time.

use anyhow::{Result, ensure};
use nordlicht_api::Target;
use nordlicht_api::client::Client;
use nordlicht_api::moment::{self, Moment};
use nordlicht_api::reply::Nodes;
use nordlicht_wire::{FeederId, RegionId};

use crate::caveats::{Caveat, Caveats};
use crate::retry::retry;
use crate::selection::Selection;

#[derive(clap::Args)]
pub struct Source {
    #[command(flatten)]
    cluster: Target,
    /// The start: 2027-01-04T18:00:00Z, a time ago such as -10m, or milliseconds since 1970
    #[arg(long, value_name = "TIME", allow_hyphen_values = true)]
    from: Moment,
    /// The end, which is not included
    #[arg(long, value_name = "TIME", allow_hyphen_values = true, default_value = "now")]
    to: Moment,
    // Gains a file where the export would exit 2, which can take it 30 s. Off, so that a short file never passes
    // for whole. Turn it on once you have read what is missing, and can do without it. See
    // journal/bugs/export-short.md.
    /// Write the file even if a part of the range is lost, deleted or out of reach, or can't be checked
    #[arg(long)]
    allow_missing: bool,
}

impl Source {
    pub fn select(
        &self,
        regions: &[RegionId],
        feeders: &[FeederId],
        caveats: Caveats,
    ) -> Result<(Client, Selection)> {
        let client = self.cluster.client()?;
        let (Nodes { time: now_ms, time_is_behind, .. }, roster) =
            retry(|_| Ok((client.nodes()?, client.roster_without_seats()?)))?;
        if time_is_behind && self.to.ms(now_ms) >= now_ms {
            let doubt = format!(
                "cluster time ({}) has gone on from where it stopped, and saved readings may be later",
                moment::text(now_ms)
            );
            ensure!(
                self.allow_missing,
                "{doubt}. Wait until a device is heard, or give an earlier --to or --allow-missing"
            );
            caveats.warn(Caveat::EndsEarly, &doubt);
        }
        let selection = Selection::new(roster, now_ms, self.from..self.to, regions, feeders)?;
        Ok((client, Selection { allow_missing: self.allow_missing, caveats, ..selection }))
    }
}
