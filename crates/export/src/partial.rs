//! The hidden file that is written beside `--out`. An interrupted export must not leave households' readings in it.

use std::io;
use std::path::Path;

use tempfile::NamedTempFile;

use crate::signals::Fatal;

/// It is removed when it is dropped, or a signal ends the process.
pub fn create(out: &Path) -> io::Result<NamedTempFile> {
    let signals = Fatal::catch()?;
    let file = tempfile::Builder::new().prefix(".export-").suffix(".partial").tempfile_in(folder(out))?;
    let path = file.path().to_owned();
    signals.first(move || _ = std::fs::remove_file(&path));
    Ok(file)
}

pub fn folder(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}
