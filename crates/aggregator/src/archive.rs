//! The thread that looks after the archive, and what it reports.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use nordlicht_archive::Upkeep;
use nordlicht_core::message::sealed::SealedMessage;
use nordlicht_core::{Message, Role, Roster, lock};
use nordlicht_runtime::Handle;

use crate::View;
use crate::archive_gauges::Gauges;
use crate::http::{Api, Views};

const EVERY: Duration = Duration::from_secs(2);

pub fn start(mut upkeep: Upkeep, views: Views, node: Handle, api: Arc<Api>) -> io::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build()?;
    let run = move || {
        let whole_roster = || {
            runtime
                .block_on(api.roster(|_| true))
                .map_err(|_| io::Error::other("no coordinator sends the roster"))
        };
        let mut was_failing = false;
        while !node.stopping() {
            let view = views.borrow().clone();
            if let Some(view) = view {
                let outcome = tend(&mut upkeep, &view, &node, &api.archive_gauges, whole_roster);
                if let (Err(error), false) = (&outcome, was_failing) {
                    tracing::warn!("can't look after the archive, and will try again: {error}");
                }
                was_failing = outcome.is_err();
            }
            std::thread::sleep(EVERY);
        }
    };
    std::thread::Builder::new().name("archive".into()).spawn(run).map(drop)
}

fn tend(
    upkeep: &mut Upkeep,
    view: &View,
    node: &Handle,
    gauges: &Gauges,
    whole_roster: impl FnOnce() -> io::Result<Roster>,
) -> io::Result<()> {
    let Some(catalogue) = view.copies.catalogue() else { return Ok(()) };
    let (archived, awaited) = view.copies.holdings().map_or((0, 0), |holdings| {
        let bytes = |wanted| {
            holdings.sealed_bytes(|holders| nordlicht_core::catalogue::has_archive(holders) == wanted)
        };
        (bytes(true), bytes(false))
    });
    let behind = catalogue.sealed_until.minus(upkeep.complete_until(catalogue).0);
    *lock(&gauges.0) = [archived, awaited, behind.start_ms() / 1000, upkeep.unlisted() as u64];
    if let Some(stock) = upkeep.audit(node.now(), view.time, catalogue)? {
        tracing::warn!(
            missing = stock.missing.len(),
            back = stock.found.len() + stock.unlisted.len(),
            "the archive differs from the catalogue"
        );
        let message = Message::Sealed(SealedMessage::ArchiveStock(stock));
        view.map.with_role(Role::Coordinator).for_each(|(coordinator, _)| node.send(coordinator, &message));
    }
    upkeep.record(view.time, catalogue, &view.roster, &view.map.settings, whole_roster)
}
