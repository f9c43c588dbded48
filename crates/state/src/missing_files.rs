//! Sealed files that the catalogue has never listed, and names as lost after a restore.

use nordlicht_core::catalogue::{Catalogue, File, FileId};

/// What the catalogue calls the loss of such a file.
pub fn name(id: FileId) -> String {
    format!("the file {id}")
}

/// An unlisted file that is named as lost, as far as it is known: its id, and the feeders that it may have.
pub fn unlisted(id: FileId, catalogue: &Catalogue) -> Option<File> {
    let loss = catalogue.recalled.lost_lists.get(&name(id)).filter(|_| catalogue.file(id).is_none())?;
    Some(File { id, feeders: loss.feeders.clone().into(), ..File::default() })
}
