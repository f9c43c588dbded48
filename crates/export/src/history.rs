//! Exporting windows and commands, which the aggregators hold themselves.

use anyhow::{Context, Result};
use indicatif::{HumanCount, ProgressBar};
use nordlicht_api::client::{Client, Error, Scope};
use nordlicht_api::moment;
use nordlicht_api::reply::{Aggregate, Command, Step};
use nordlicht_wire::Window;

use crate::output::Output;
use crate::retry::retry;
use crate::selection::Selection;
use crate::table;

pub fn windows(
    client: &Client,
    selection: &Selection,
    (scope, step): (Scope, Step),
    output: &Output<table::Window>,
    bar: &ProgressBar,
) -> Result<()> {
    let (mut batch, mut stale) = (output.batch(), 0);
    each_window(client, selection, (scope, step), bar, |aggregate| {
        let region = if scope == Scope::Regions { aggregate.id } else { selection.region_of(aggregate.id) };
        stale += u64::from(aggregate.stale);
        batch.push(table::Window { aggregate, region })
    })?;
    if stale > 0 {
        let what = "windows are marked `stale`: more may be saved than any aggregator has counted";
        bar.suspend(|| eprintln!("warning: {} {what}", HumanCount(stale)));
    }
    batch.flush()
}

pub fn each_window(
    client: &Client,
    selection: &Selection,
    (scope, step): (Scope, Step),
    bar: &ProgressBar,
    mut take: impl FnMut(Aggregate) -> Result<()>,
) -> Result<()> {
    let ids = if scope == Scope::Regions { selection.regions() } else { selection.feeder_ids().to_vec() };
    each_page(selection, bar, |from| {
        let page = retry(|_| {
            let mut pages = client.window_pages(scope, &ids, from..selection.windows.end, step);
            Ok(pages.next().context("no page")??)
        })?;
        // A coarse window that only reaches into the range belongs to the range before it.
        let mut inside = page.windows.into_iter().filter(|one| selection.windows.contains(&one.window()));
        inside.try_for_each(&mut take)?;
        Ok(page.next)
    })
}

pub fn commands(
    client: &Client,
    selection: &Selection,
    output: &Output<Command>,
    bar: &ProgressBar,
) -> Result<()> {
    let addressed = |command: &Command| {
        let mut feeders =
            selection.feeders.iter().filter(|&&feeder| selection.region_of(feeder) == command.region);
        feeders.any(|feeder| (command.first_feeder..=command.last_feeder).contains(feeder))
    };
    let (mut batch, mut gaps) = (output.batch(), Vec::new());
    each_page(selection, bar, |from| {
        let page = retry(|_| {
            let page = client.command_pages(from..selection.windows.end).next().context("no page")??;
            if page.repairing {
                Err(Error::Unavailable("they have just started, and may lack some commands".into()))?;
            }
            Ok(page)
        })?;
        for command in page.commands.into_iter().filter(addressed) {
            batch.push(command)?;
        }
        gaps.extend(page.gaps);
        Ok(page.next)
    })?;
    if let Some(&[start, end]) = gaps.last() {
        let (count, start, end) = (gaps.len(), moment::text(start), moment::text(end));
        let what = "commands may be missing where the cluster was off or a controller died";
        bar.suspend(|| eprintln!("warning: {what}. Gaps: {count}, the last from {start} to {end}"));
    }
    batch.flush()
}

/// `page` exports from a window on, and returns the time at which the next page starts.
fn each_page(
    selection: &Selection,
    bar: &ProgressBar,
    mut page: impl FnMut(Window) -> Result<Option<u64>>,
) -> Result<()> {
    let mut next = Some(selection.windows.start).filter(|_| !selection.windows.is_empty());
    // The range may start long before the history does, so progress counts from the second page.
    let mut first = None;
    while let Some(from) = next {
        next = page(from)?.map(Window::of_ms);
        if let Some(next) = next {
            let first = first.get_or_insert(next).0;
            bar.set_length(selection.windows.end.minus(first).0);
            bar.set_position(next.minus(first).0);
        }
    }
    Ok(())
}
