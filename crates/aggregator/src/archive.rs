//! The threads that look after the archive, and what they report.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::SyncSender;
use std::time::Duration;

use nordlicht_archive::{Cluster, Logs, Upkeep};
use nordlicht_core::catalogue::Catalogue;
use nordlicht_core::message::recovery::ArchiveAnswer;
use nordlicht_core::message::sealed::SealedMessage;
use nordlicht_core::{Message, Mono, Role, Roster, lock};
use nordlicht_runtime::Handle;
use nordlicht_store::Archive;
use nordlicht_wire::RegionId;

use crate::View;
use crate::history::archived::Gauges;
use crate::history::{HistoryStore, Mirror};
use crate::http::{Api, Views};
use crate::window::chunk::Chunk;

const EVERY: Duration = Duration::from_secs(2);
const LIST_LOGS_EVERY: Duration = Duration::from_secs(3600);

pub fn start(mut upkeep: Upkeep, views: Views, node: Handle, api: Arc<Api>) -> io::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build()?;
    let run = move || {
        let whole_roster = || {
            runtime
                .block_on(api.roster(|_| true))
                .map_err(|_| io::Error::other("no coordinator sends the roster"))
        };
        let mut known_troubles = 0;
        while !node.stopping() {
            let view = views.borrow().clone().filter(|view| view.copies.catalogue().is_some());
            let is_awaited =
                view.as_ref().and_then(|view| view.copies.catalogue()).is_none_or(Catalogue::awaits_roster);
            if let Some(view) = view {
                offer_roster(&api, &view);
                let troubles = tend(&mut upkeep, &view, &node, &api.archive_gauges, whole_roster);
                if troubles.len() > known_troubles {
                    tracing::warn!(
                        "the archive's upkeep is behind, and will try again: {}",
                        troubles.join("; ")
                    );
                }
                known_troubles = troubles.len();
            }
            std::thread::sleep(if is_awaited { EVERY / 4 } else { EVERY });
        }
    };
    std::thread::Builder::new().name("archive".into()).spawn(run).map(drop)
}

/// Reads the archive's roster once for each recovery.
fn offer_roster(api: &Api, view: &View) {
    let awaiting = view.copies.catalogue().filter(|it| it.awaits_roster());
    let Some((archive, catalogue)) = api.archive.as_ref().zip(awaiting) else {
        lock(&api.archive_gauges.0).roster = None;
        return;
    };
    if lock(&api.archive_gauges.0).roster.as_ref().is_some_and(|it| !matches!(it, ArchiveAnswer::Unreachable))
    {
        return;
    }
    let answer = match nordlicht_archive::newest_roster(archive, catalogue) {
        Ok(Some(roster)) => {
            // Here, since it reads all tables.
            roster.print();
            ArchiveAnswer::Has(roster.into())
        }
        Ok(None) => ArchiveAnswer::Empty,
        Err(error) => {
            tracing::warn!("can't read the archive's roster, and will try again: {error}");
            ArchiveAnswer::Unreachable
        }
    };
    lock(&api.archive_gauges.0).roster = Some(answer);
}

/// Runs a [`Mirror`]. What history lacks goes to `restored`.
pub fn start_mirror(
    archive: Archive,
    (views, store): (Views, Arc<HistoryStore>),
    node: Handle,
    restored: SyncSender<(RegionId, Chunk)>,
) -> io::Result<()> {
    let mut listed = None::<(Mono, Vec<Mirror>)>;
    let mut round = move |now: Mono| -> io::Result<bool> {
        let Some(view) = views.borrow().clone() else { return Ok(false) };
        let Some(catalogue) = view.copies.catalogue().filter(|it| it.has_had_an_archive()) else {
            return Ok(false);
        };
        let (_, mirrors) = match listed.take().filter(|(at, _)| now.since(*at) < LIST_LOGS_EVERY) {
            Some(kept) => listed.insert(kept),
            None => listed
                .insert((now, Logs::of_lives(&archive, catalogue)?.into_iter().map(Mirror::new).collect())),
        };
        let mut has_worked = false;
        // Its own life is last, since a rehearsal's key may not write.
        for mirror in mirrors {
            // The other owner's files cost less than the archive's.
            for region in view.assignment().regions.into_keys().filter(|it| store.region(*it).is_whole()) {
                let lacking = mirror.step(&store.region(region), catalogue.kept_from, view.time.window())?;
                has_worked |= lacking.is_some();
                lacking.into_iter().flatten().for_each(|chunk| _ = restored.send((region, chunk)));
            }
        }
        Ok(has_worked)
    };
    let run = move || {
        let mut has_failed = false;
        while !node.stopping() {
            let outcome = round(node.now());
            if let (false, Err(error)) = (std::mem::replace(&mut has_failed, outcome.is_err()), &outcome) {
                tracing::warn!(
                    "can't keep commands and megawatts in the archive, and will try again: {error}"
                );
            }
            if !outcome.unwrap_or(false) {
                std::thread::sleep(EVERY);
            }
        }
    };
    std::thread::Builder::new().name("archive-logs".into()).spawn(run).map(drop)
}

/// Returns its troubles.
fn tend(
    upkeep: &mut Upkeep,
    view: &View,
    node: &Handle,
    gauges: &Gauges,
    whole_roster: impl Fn() -> io::Result<Roster>,
) -> Vec<String> {
    let Some(catalogue) = view.copies.catalogue() else { return Vec::new() };
    let (archived, awaited) = view.copies.holdings().map_or((0, 0), |holdings| {
        let bytes = |wanted| {
            holdings.sealed_bytes(|holders| nordlicht_core::catalogue::has_archive(holders) == wanted)
        };
        (bytes(true), bytes(false))
    });
    let behind = catalogue.sealed_until().minus(upkeep.complete_until(catalogue).0);
    lock(&gauges.0).counts = [archived, awaited, behind.start_ms() / 1000, upkeep.unlisted() as u64];
    let (now, settings) = (node.now(), &view.map.settings);
    lock(&gauges.0).unkept_since.get_or_insert(now);
    lock(&gauges.0).suspect.take().into_iter().for_each(|file| upkeep.suspect(file));
    let relays =
        &Vec::from_iter(view.map.with_role(nordlicht_core::Role::Relay).filter_map(|(_, info)| info.public));
    let cluster = Cluster { now, at: view.time, catalogue, roster: &view.roster, settings, relays };
    let round = upkeep.tend(&cluster, whole_roster);
    lock(&gauges.0).unkept_since.take_if(|_| round.troubles.is_empty());
    if let Some(stock) = &round.stock {
        tracing::warn!(
            missing = stock.missing.len(),
            damaged = stock.damaged.len(),
            back = stock.found.len() + stock.unlisted.len(),
            "the archive differs from the catalogue"
        );
    }
    // Uploads wait for this word, and there is no manifest before the first file.
    let recorded = (round.is_recorded && !catalogue.periods.is_empty())
        .then_some(SealedMessage::ArchiveRecorded(catalogue.version));
    let stock = round.stock.map(|stock| SealedMessage::ArchiveStock(stock, round.lists, round.undone));
    let found = upkeep.found_settings().map(SealedMessage::ArchiveHad);
    for message in found.into_iter().chain(stock).chain(recorded).map(Message::Sealed) {
        view.map.with_role(Role::Coordinator).for_each(|(coordinator, _)| node.send(coordinator, &message));
    }
    round.troubles
}
