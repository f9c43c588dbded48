//! The hidden file that is written beside `--out`. An interrupted export must not leave households' readings in it.

use std::io;
use std::path::Path;

use signal_hook::consts::{SIGHUP, SIGINT, SIGQUIT, SIGTERM};
use signal_hook::iterator::Signals;
use tempfile::NamedTempFile;

/// It is removed when it is dropped, or a signal ends the process.
pub fn create(out: &Path) -> io::Result<NamedTempFile> {
    let ignored = ignored_signals();
    let fatal = [SIGHUP, SIGINT, SIGQUIT, SIGTERM].into_iter().filter(|it| ignored >> (it - 1) & 1 == 0);
    let mut signals = Signals::new(fatal)?;
    let file = tempfile::Builder::new().prefix(".export-").suffix(".partial").tempfile_in(folder(out))?;
    let path = file.path().to_owned();
    std::thread::spawn(move || {
        for signal in &mut signals {
            _ = std::fs::remove_file(&path);
            _ = signal_hook::low_level::emulate_default_handler(signal);
        }
    });
    Ok(file)
}

pub fn folder(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// A bit for each signal that the process was told to outlast, as by `nohup`. A handler would undo that.
fn ignored_signals() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let mask = status.lines().find_map(|line| line.strip_prefix("SigIgn:"));
    mask.and_then(|mask| u64::from_str_radix(mask.trim(), 16).ok()).unwrap_or(0)
}
