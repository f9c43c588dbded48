//! Reading from the archive what a cluster needs to start again.

use std::io;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use nordlicht_core::catalogue::{ARCHIVE, Catalogue, File, FileId, Loss};
use nordlicht_core::{ClusterTime, Roster, Settings};
use nordlicht_store::Archive;
use nordlicht_wire::{FeederId, Window};
use rayon::prelude::*;

use crate::record::{Manifest, Record};

/// Each file takes two requests, so they overlap.
const REQUESTS: usize = 32;

pub struct Rebuilt {
    pub catalogue: Catalogue,
    pub complete_until: Window,
    pub roster: Roster,
    pub settings: Settings,
}

/// Whatever had not reached the archive is recorded as lost, up to `now`. `each_file` is called with their number.
pub fn rebuild(archive: &Archive, now: ClusterTime, each_file: impl Fn(usize) + Sync) -> Result<Rebuilt> {
    let objects = archive.0.objects().context("cannot list the archive")?;
    let records = Manifest::load(archive, &objects)?.zip(Roster::load(archive, &objects)?);
    let (Manifest { kept_from, complete_until, mut losses, settings }, roster) =
        records.context("the archive has no manifest of this cluster; check [archive] url, and that admin/ is the cluster's own")?;
    let held: Vec<_> = Archive::files(&objects).into_iter().filter(|(id, _)| id.until > kept_from).collect();
    let files = describe(archive, &held, each_file)?;

    let mut catalogue = Catalogue {
        kept_from,
        sealed_until: kept_from.min(files.first().map_or(kept_from, |it| it.id.from)),
        ..Catalogue::default()
    };
    for period in files.chunk_by(|a, b| a.id.windows() == b.id.windows()) {
        let id = period[0].id;
        ensure!(
            catalogue.sealed_until <= id.from,
            "readings-{id} overlaps an earlier file; move one of them out of the archive"
        );
        catalogue.seal(id.until, period.to_vec());
    }
    catalogue.sealed_until = catalogue.sealed_until.max(complete_until);
    let feeders = (0..=FeederId::MAX).take(roster.feeders().len()).collect();
    losses.push(Loss {
        at: now,
        feeders,
        windows: complete_until..now.window().max(catalogue.sealed_until),
        sealed: false,
        tenures: Vec::new(),
    });
    // The catalogue no longer has the files whose return would withdraw them.
    catalogue.losses =
        losses.into_iter().map(|loss| Loss { sealed: false, tenures: Vec::new(), ..loss }).collect();
    Ok(Rebuilt { catalogue, complete_until, roster, settings })
}

/// The catalogue's entries for these files of the archive, which come with their sizes.
pub fn describe(
    archive: &Archive,
    held: &[(FileId, u64)],
    each_file: impl Fn(usize) + Sync,
) -> io::Result<Vec<File>> {
    let read = |&(id, bytes): &(FileId, u64)| {
        let named = |error| io::Error::other(format!("cannot read readings-{id} in the archive: {error}"));
        let file = archive.file(id, bytes).map_err(named)?;
        each_file(held.len());
        Ok(File { id, feeders: Arc::new(file.feeders().to_vec()), seal: file.seal(), holders: vec![ARCHIVE] })
    };
    let pool = rayon::ThreadPoolBuilder::new().num_threads(REQUESTS).build().map_err(io::Error::other)?;
    pool.install(|| held.par_iter().map(read).collect())
}
