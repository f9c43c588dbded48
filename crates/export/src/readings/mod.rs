//! Exporting readings. The gateways' blocks come through an aggregator unchanged, and are decoded here.

mod fetch;
mod plan;

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Context, Result, bail};
use indicatif::ProgressBar;
use nordlicht_aggregator::client::Client;
use nordlicht_store::Block;
use nordlicht_wire::Window;

use crate::output::{Batch, Output};
use crate::retry::retry;
use crate::selection::Selection;
use crate::table::Reading;
use crate::time;
use fetch::Missing;
use plan::Plan;

/// More would only load the cluster: each has one request open at a time.
const MAX_THREADS: usize = 8;

struct Export<'a> {
    client: &'a Client,
    selection: &'a Selection,
    allow_missing: bool,
    plan: Plan,
    next_part: AtomicU64,
    bar: &'a ProgressBar,
}

/// Returns how many published readings it lacks, which is 0 without `allow_missing`.
pub fn export(
    client: &Client,
    selection: &Selection,
    allow_missing: bool,
    output: &Output<Reading>,
    bar: &ProgressBar,
) -> Result<u64> {
    let windows = fetch::first_window(client, selection)?..selection.windows.end;
    let plan = Plan::new(selection, windows, &retry(|_| Ok(client.placement()?))?);
    bar.set_length(plan.parts());
    let export = Export { client, selection, allow_missing, plan, next_part: AtomicU64::new(0), bar };
    let work =
        || export.work(output.batch()).inspect_err(|_| export.next_part.store(export.plan.parts(), Relaxed));
    let threads = std::thread::available_parallelism()?.get().min(MAX_THREADS);
    std::thread::scope(|scope| {
        let threads: Vec<_> = (0..threads).map(|_| scope.spawn(work)).collect();
        threads.into_iter().map(|thread| thread.join().expect("no worker panics")).sum()
    })
}

impl Export<'_> {
    fn work(&self, mut batch: Batch<Reading>) -> Result<u64> {
        let mut lacking = 0;
        loop {
            let number = self.next_part.fetch_add(1, Relaxed);
            if number >= self.plan.parts() {
                return batch.flush().map(|()| lacking);
            }
            let (group, windows) = self.plan.part(number);
            let fetched = fetch::part(self.client, group, &windows)?;
            match fetched.missing {
                Some(missing) if self.allow_missing => lacking += missing.readings,
                Some(Missing { readings, last: (window, feeder) }) => bail!(
                    "no running gateway has {readings} or more published readings, such as feeder {feeder}'s of {}. \
                     Retention has deleted them, or both their copies are down or lost. \
                     Give a later --from, or --allow-missing to export the rest",
                    time::text(window.start_ms())
                ),
                None => {}
            }
            self.write(&fetched.blocks, &windows, &mut batch)?;
            self.bar.inc(1);
        }
    }

    fn write(&self, blocks: &[Block], windows: &Range<Window>, batch: &mut Batch<Reading>) -> Result<()> {
        let mut rows = Vec::new();
        for block in blocks {
            let feeder = block.feeder();
            let roll = &self.selection.roster.feeders()[usize::from(feeder)];
            rows.clear();
            block.rows(&mut rows)?;
            for &row in rows.iter().filter(|row| windows.contains(&row.window)) {
                let device = (roll.device(row.seat)).with_context(|| {
                    format!("the roster lacks seat {} of feeder {feeder}; try again", row.seat)
                })?;
                batch.push(Reading { row, device, feeder, region: roll.region })?;
            }
        }
        Ok(())
    }
}
