//! Noticing that retention has deleted the start of a range, where an export would otherwise just be shorter.

use std::ops::Range;

use anyhow::{Context, Result, bail, ensure};
use nordlicht_api::client::{Client, Scope};
use nordlicht_api::moment;
use nordlicht_api::reply::{Aggregate, Step};
use nordlicht_wire::Window;

use crate::retry::retry;

/// Fails if windows of `step` were once kept in `range` and are gone.
pub fn check(client: &Client, range: &Range<Window>, step: Step) -> Result<()> {
    let first_page = |step, range: Range<Window>| {
        retry(|_| {
            Ok(client
                .window_pages(Scope::Regions, &[0], range.clone(), step)
                .next()
                .context("no page")??
                .windows)
        })
    };
    let Some(end) = expired_until(range, step, first_page)? else { return Ok(()) };
    bail!(
        "retention has deleted the {} windows before {}. Give a later --from, or --allow-missing to export the rest",
        step.name(),
        moment::text(end.start_ms()),
    )
}

/// Fails if the command log has nothing of the start of `range`, though readings were counted then.
pub fn check_commands(client: &Client, range: &Range<Window>) -> Result<()> {
    let page =
        retry(|_| Ok(client.command_pages(range.start..Window::NEVER).next().context("no page")??))?;
    let Some(&[_, end]) = page.gaps.first().filter(|[start, _]| *start <= range.start.start_ms()) else {
        return Ok(());
    };
    let end = Window::of_ms(page.commands.first().map_or(end, |first| first.time.min(end)));
    // A cluster takes readings a little before its first command.
    let silent = range.start..range.end.min(end.minus(Step::Minute.windows()));
    if page.repairing || silent.is_empty() {
        return Ok(());
    }
    let minutes = retry(|_| {
        Ok(client
            .window_pages(Scope::Regions, &[0], silent.clone(), Step::Minute)
            .next()
            .context("no page")??)
    })?;
    ensure!(
        minutes.windows.iter().all(|minute| minute.revision == 0),
        "there are no commands before {}: retention has deleted them, or no controller ran. \
         Give a later --from, or --allow-missing to export the rest",
        moment::text(end.start_ms())
    );
    Ok(())
}

/// Retention takes the oldest first, and a coarser window is stale unless all its parts were there.
fn expired_until(
    range: &Range<Window>,
    step: Step,
    first_page: impl Fn(Step, Range<Window>) -> Result<Vec<Aggregate>>,
) -> Result<Option<Window>> {
    let start = Window(range.start.0.next_multiple_of(step.windows()));
    let mut end = range.end;
    // A whole page of the finest step would cost more than a small export does.
    for reach in [start.plus(1).min(end), end] {
        if start < end
            && let Some(first) = first_page(step, start..reach)?.first()
        {
            end = first.window();
        }
    }
    for coarser in Step::ALL.into_iter().filter(|coarser| *coarser > step && start < end) {
        if first_page(coarser, start..end)?.iter().any(|window| !window.stale) {
            return Ok(Some(end));
        }
    }
    Ok(None)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::kept;

    #[test]
    fn deleted_windows_are_told_from_times_before_the_clusters_start() {
        let expired = |range: Range<u64>, step, kept_from| {
            let range = Window(range.start)..Window(range.end);
            expired_until(&range, step, |step, range| Ok(kept(step, range, kept_from)))
                .unwrap()
                .map(|end| end.0)
        };
        assert_eq!(expired(0..900, Step::Window, [300; 3]), None);
        assert_eq!(expired(0..900, Step::Window, [650, 300, 300]), Some(650));
        assert_eq!(expired(0..500, Step::Window, [650, 650, 300]), Some(500));
        assert_eq!(expired(650..900, Step::Window, [650, 300, 300]), None);
        assert_eq!(expired(0..900, Step::Second, [650, 300, 300]), None);
        assert_eq!(expired(597..900, Step::Second, [650, 600, 300]), None);
        assert_eq!(expired(595..900, Step::Second, [650, 600, 300]), Some(600));
    }
}
