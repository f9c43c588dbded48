//! Exporting windows, which the aggregators hold themselves.

use anyhow::{Context, Result};
use indicatif::ProgressBar;
use nordlicht_api::client::{Client, Scope};
use nordlicht_api::reply::{Aggregate, Step};
use nordlicht_wire::Window;

use crate::omissions::{Omissions, require_whole};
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
    let mut batch = output.batch();
    each_window(client, selection, (scope, step), bar, |aggregate| {
        let region = if scope == Scope::Regions { aggregate.id } else { selection.region_of(aggregate.id) };
        batch.push(table::Window { aggregate, region })
    })?;
    batch.flush()
}

/// The selection's range must begin and end with windows of `step`. The omissions become its caveats.
pub fn each_window(
    client: &Client,
    selection: &Selection,
    (scope, step): (Scope, Step),
    bar: &ProgressBar,
    mut take: impl FnMut(Aggregate) -> Result<()>,
) -> Result<Omissions> {
    let (regions, mut omissions) = (selection.regions(), Omissions::default());
    let (whose, asked, wanted) = match scope {
        Scope::Regions => ("region", &regions[..], &regions),
        Scope::Feeders => ("feeder", selection.feeder_ids(), &selection.feeders),
    };
    each_page(selection, bar, |from| {
        let page = retry(|_| {
            let page = client.window_pages(scope, asked, from..selection.windows.end, step).next();
            let mut page = page.context("no page")??;
            // "All" includes feeders that were enrolled after the range had ended.
            page.windows.retain(|window| wanted.binary_search(&window.id).is_ok());
            page.gaps.retain(|gap| regions.binary_search(&gap.region).is_ok());
            if !selection.allow_missing {
                require_whole(whose, page.windows.iter(), &page.gaps)?;
            }
            Ok(page)
        })?;
        omissions.add(page.windows.iter(), &page.gaps);
        omissions.mark(&selection.caveats);
        page.windows.into_iter().try_for_each(&mut take)?;
        Ok(page.next)
    })?;
    omissions.explain(&selection.caveats);
    Ok(omissions)
}

/// `page` exports from a window on, and returns the time at which the next page starts.
pub fn each_page(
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
