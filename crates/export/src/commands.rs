//! Exporting the command log.

use std::ops::Range;

use anyhow::{Context, Result, bail};
use indicatif::ProgressBar;
use nordlicht_api::client::{Client, Error, Scope};
use nordlicht_api::reply::{Command, Gap, GapCause, Step};
use nordlicht_core::ranges::merged;
use nordlicht_wire::{RegionId, Window};

use crate::caveats::Caveat;
use crate::history::each_page;
use crate::omissions::span;
use crate::output::Output;
use crate::retry::{Doubt, retry};
use crate::selection::Selection;

pub fn export(
    client: &Client,
    selection: &Selection,
    output: &Output<Command>,
    bar: &ProgressBar,
) -> Result<()> {
    let mut batch = output.batch();
    each_command(client, selection, bar, |command| batch.push(command))?;
    batch.flush()
}

/// In the order of time. Returns the times in which commands may be missing, which are a caveat too.
pub fn each_command(
    client: &Client,
    selection: &Selection,
    bar: &ProgressBar,
    mut take: impl FnMut(Command) -> Result<()>,
) -> Result<Vec<(u64, u64)>> {
    let addressed = |command: &Command| {
        let mut feeders =
            selection.feeders.iter().filter(|&&feeder| selection.region_of(feeder) == command.region);
        feeders.any(|feeder| (command.first_feeder..=command.last_feeder).contains(feeder))
    };
    let (mut gaps, regions) = (Vec::new(), selection.regions());
    each_page(selection, bar, |from| {
        let page = retry(|_| {
            let page = client.command_pages_of(&regions, from..selection.windows.end).next();
            let page = page.context("no page")??;
            if page.repairing {
                Err(Error::Unavailable("they have just started, and may lack some commands".into()))?;
            }
            // A gap is judged whole, with the page in which it ends. A controller that was held up may yet fill it.
            let all = merged(gaps.iter().copied().chain(page.gaps.iter().map(|&[start, end]| (start, end))));
            let ends = from.start_ms()..page.next.unwrap_or(u64::MAX);
            for &(start, end) in all.iter().filter(|gap| !selection.allow_missing && ends.contains(&gap.1)) {
                if may_have_had_devices(client, &regions, start..end)? {
                    bail!(Doubt(format!(
                        "commands may be missing {}: retention has deleted them, or a controller has stopped before \
                         it had passed on its last. Give another range, or --allow-missing to write the rest",
                        span(start..end)
                    )));
                }
            }
            gaps = all;
            Ok(page)
        })?;
        if !gaps.is_empty() {
            selection.caveats.mark(Caveat::CommandsMissing);
        }
        for command in page.commands.into_iter().filter(addressed) {
            take(command)?;
        }
        Ok(page.next)
    })?;
    if let Some(&(start, end)) = gaps.last() {
        let what = "commands may be missing where the cluster was off or a controller died";
        let line = format!("{what}. Gaps: {}, the last {}", gaps.len(), span(start..end));
        selection.caveats.warn(Caveat::CommandsMissing, &line);
    }
    Ok(gaps)
}

/// Whether devices may have been heard in a gap, other than in its last minute after a time without any: a
/// cluster takes readings a little before its controllers have started.
fn may_have_had_devices(client: &Client, regions: &[RegionId], gap: Range<u64>) -> Result<bool> {
    for (step, windows, must_be_kept) in parts_to_check(gap).into_iter().filter(|it| !it.1.is_empty()) {
        let is_doubt =
            |gap: &Gap| gap.cause == GapCause::Unknown || must_be_kept && gap.cause == GapCause::Deleted;
        for page in client.window_pages(Scope::Regions, regions, windows, step) {
            let page = page?;
            if page.gaps.iter().any(is_doubt) || page.windows.iter().any(|it| it.revision > 0 || it.stale) {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

/// All of a gap but its last minute. The minutes on its edges have readings from outside it, so those parts go by the
/// 200 ms windows, as far as retention has left them.
fn parts_to_check(gap: Range<u64>) -> [(Step, Range<Window>, bool); 4] {
    let (start, minute) = (Window::of_ms(gap.start), Step::Minute.windows());
    // Time 0 only stands for the beginning. The API takes a time just after it for one in seconds.
    let second = if gap.start == 0 { start } else { start.plus(1) };
    let end = Window::of_ms(gap.end).minus(minute).max(second);
    let first_whole = Window(second.0.next_multiple_of(minute)).min(end);
    let last_whole = end.minus(end.0 % minute).max(first_whole);
    [
        (Step::Window, start..second, true),
        (Step::Window, second..first_whole, false),
        (Step::Minute, first_whole..last_whole, true),
        (Step::Window, last_whole..end, false),
    ]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_window_of_a_gap_but_its_last_minute_is_checked_once() {
        for (start, length) in [0, 6000, 6001, 6299]
            .into_iter()
            .flat_map(|it| [1, 300, 550, 899, 2000].map(|length| (it, length)))
        {
            let parts = parts_to_check(Window(start).start_ms()..Window(start + length).start_ms());
            let checked = parts.iter().flat_map(|(_, windows, _)| windows.start.0..windows.end.0);
            let least = if start == 0 { 0 } else { start + 1 };
            assert!(checked.eq(start..(start + length).saturating_sub(300).max(least)), "{parts:?}");
            let (_, minutes, _) = &parts[2];
            assert!(minutes.is_empty() || minutes.start.0 % 300 == 0 && minutes.end.0 % 300 == 0);
        }
    }
}
