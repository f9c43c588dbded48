//! Exporting the command log.

use std::ops::Range;

use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;
use nordlicht_api::client::{Client, Error, Scope};
use nordlicht_api::reply::{Command, Step};
use nordlicht_core::ranges::merged;
use nordlicht_wire::{RegionId, Window};

use crate::history::each_page;
use crate::omissions::span;
use crate::output::Output;
use crate::retry::retry;
use crate::selection::Selection;

/// Returns its warnings.
pub fn export(
    client: &Client,
    selection: &Selection,
    output: &Output<Command>,
    bar: &ProgressBar,
) -> Result<Vec<String>> {
    let addressed = |command: &Command| {
        let mut feeders =
            selection.feeders.iter().filter(|&&feeder| selection.region_of(feeder) == command.region);
        feeders.any(|feeder| (command.first_feeder..=command.last_feeder).contains(feeder))
    };
    let (mut batch, mut gaps, regions) = (output.batch(), Vec::new(), selection.regions());
    each_page(selection, bar, |from| {
        let page = retry(|_| {
            let page = client.command_pages_of(&regions, from..selection.windows.end).next();
            let page = page.context("no page")??;
            if page.repairing {
                Err(Error::Unavailable("they have just started, and may lack some commands".into()))?;
            }
            Ok(page)
        })?;
        for command in page.commands.into_iter().filter(addressed) {
            batch.push(command)?;
        }
        gaps.extend(page.gaps.into_iter().map(|[start, end]| (start, end)));
        Ok(page.next)
    })?;
    let gaps = merged(gaps);
    for &(start, end) in gaps.iter().filter(|_| !selection.allow_missing) {
        ensure!(
            !may_have_had_devices(client, &regions, start..end)?,
            "commands may be missing {}: retention has deleted them, or a controller has stopped before it had \
             passed on its last. Give another range, or --allow-missing to write the rest",
            span(start..end)
        );
    }
    batch.flush()?;
    let warning = |&(start, end): &(u64, u64)| {
        let what = "commands may be missing where the cluster was off or a controller died";
        format!("warning: {what}. Gaps: {}, the last {}", gaps.len(), span(start..end))
    };
    Ok(gaps.last().map(warning).into_iter().collect())
}

/// Whether devices may have been heard in a gap, other than in its last minute after a time without any: a
/// cluster takes readings a little before its controllers have started.
fn may_have_had_devices(client: &Client, regions: &[RegionId], gap: Range<u64>) -> Result<bool> {
    let start = Window::of_ms(gap.start);
    let end = Window::of_ms(gap.end).minus(Step::Minute.windows()).max(start.plus(1));
    // Time 0 only stands for the beginning. The API takes a time just after it for one in seconds.
    let first = if gap.start == 0 { start..start } else { start..start.plus(1) };
    let parts = [(Step::Window, first), (Step::Minute, start..end)];
    for (step, windows) in parts {
        // Only whole minutes, since the ones on its edges have readings from outside it.
        let [start, end] = [windows.start.0.next_multiple_of(step.windows()), windows.end.0];
        let windows = Window(start)..Window(end - end % step.windows());
        let has_any = |_| {
            for page in client.window_pages(Scope::Regions, regions, windows.clone(), step) {
                let page = page?;
                if !page.is_whole() || page.windows.iter().any(|it| it.revision > 0 || it.stale) {
                    return Ok(true);
                }
            }
            Ok(false)
        };
        if !windows.is_empty() && retry(has_any)? {
            return Ok(true);
        }
    }
    Ok(false)
}
