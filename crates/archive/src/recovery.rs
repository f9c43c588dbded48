//! The archive's part in recovering the roster after a restore.

use std::collections::BTreeSet;
use std::io;

use nordlicht_core::Roster;
use nordlicht_core::catalogue::{Catalogue, Miscount};
use nordlicht_store::Archive;

use crate::record::{Life, Record};

/// The newest roster that can be read of the catalogue's cluster.
pub fn newest_roster(archive: &Archive, catalogue: &Catalogue) -> io::Result<Option<Roster>> {
    let objects = archive.0.objects(Roster::KIND)?;
    let newest = Roster::newest(archive, Life(Some(catalogue.founded)), &objects)?;
    Ok(newest.map(|(_, roster)| roster).filter(Roster::is_whole))
}

/// What the `archived` roster has that the cluster's `own` lacks. That takes an archive that was not asked in the recovery.
pub fn miscount(own: &Roster, archived: &Roster, catalogue: &Catalogue) -> Option<Miscount> {
    let (mut windows, feeders) =
        (catalogue.undone().last()?.clone(), BTreeSet::from_iter(own.feeders_behind(archived)));
    let rolls =
        || feeders.iter().map(|feeder| (own.roll(*feeder), &archived.feeders()[usize::from(*feeder)]));
    for (own, archived) in rolls() {
        let lacking =
            archived.headcounts().iter().find(|it| own.is_none_or(|own| !own.headcounts().contains(it)));
        windows.start = lacking.map_or(windows.start, |(from, _)| windows.start.min(*from));
    }
    let regions = rolls().map(|(_, archived)| archived.region).collect();
    (!feeders.is_empty()).then(|| Miscount { windows, regions, reseated: feeders.clone(), feeders })
}
