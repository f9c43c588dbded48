//! The histories of one life of a cluster. Each restore begins one, and so does its rehearsal.
//!
//! The archive can't tell those two apart. So the last records of every history stay, and a rebuild chooses among them.

use std::io;
use std::net::SocketAddr;

use anyhow::{Context, Result, bail};
use nordlicht_store::Archive;

use crate::record::{Life, Manifest, Objects, Record};

/// The manifests of one history that can be read, each with its name. The newest is first, and there is one at least.
pub type History = Vec<(String, Manifest)>;

/// The newest first.
pub fn load(archive: &Archive, life: Life, objects: &Objects) -> io::Result<Vec<History>> {
    let mut histories = Vec::<History>::new();
    for object in Manifest::among(life, objects) {
        let Some(manifest) = Manifest::load(archive, object)? else { continue };
        match histories.last_mut().filter(|it| it[0].1.last_restore() == manifest.last_restore()) {
            Some(history) => history.push((object.0.clone(), manifest)),
            None => histories.push(vec![(object.0.clone(), manifest)]),
        }
    }
    Ok(histories)
}

/// The place of the history that last wrote at `written_ms`, or else of the real one as far as that can be told.
///
/// Devices must find a real cluster again, so it keeps a relay's public address. A rehearsal must have none of those.
/// `relays` are the addresses of the cluster that is being rebuilt.
pub fn choose(histories: &[History], relays: &[SocketAddr], written_ms: Option<u64>) -> Result<usize> {
    let mut manifests = histories.iter().map(|history| &history[0].1);
    if let Some(ms) = written_ms {
        let found = manifests.position(|it| it.at.ms() == ms);
        return found
            .with_context(|| format!("no history ends then; the archive has:{}", listing(histories)));
    }
    let shares =
        |manifest: &Manifest, relays: &[SocketAddr]| manifest.relays.iter().any(|it| relays.contains(it));
    if let Some(place) = manifests.clone().position(|it| shares(it, relays)) {
        return Ok(place);
    }
    // Releases up to 0.6.0 don't record their relays.
    match [manifests.next(), manifests.next()] {
        [Some(last), Some(before)] if !last.relays.is_empty() && !shares(before, &last.relays) => bail!(
            "the cluster was restored on other addresses, as in a rehearsal; say which history is the real one:{}",
            listing(histories)
        ),
        _ => Ok(0),
    }
}

pub fn listing(histories: &[History]) -> String {
    let line = |history: &History| {
        let manifest = &history[0].1;
        let origin = match manifest.last_restore() {
            Some(window) => format!("restored at {}", window.start_ms()),
            None => "never restored".to_owned(),
        };
        format!(
            "\n  --written {}: last wrote then, {origin}, with relays at {:?}",
            manifest.at.ms(),
            manifest.relays
        )
    };
    histories.iter().map(line).collect()
}
