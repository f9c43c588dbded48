//! Replaces the process by a new start of itself, which needs no supervisor.

use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, Result};

static ASKED: AtomicBool = AtomicBool::new(false);

pub fn ask(again: bool) {
    ASKED.store(again, Ordering::Relaxed);
}

/// For when the node has stopped. It returns only if that was for good, or the program can't be run.
pub fn start_again_if_asked() -> Result<()> {
    if !ASKED.load(Ordering::Relaxed) {
        return Ok(());
    }
    crate::finish_logging("");
    let mut words = std::env::args_os();
    let (program, name) = (program(std::env::current_exe()?), words.next().unwrap_or_default());
    Err(Command::new(&program).arg0(name).args(words).exec())
        .with_context(|| format!("cannot start {} again", program.display()))
}

/// Once the file has been replaced, as before an upgrade, only the kernel has this release. The path is better
/// otherwise, since the process is named after it.
fn program(path: PathBuf) -> PathBuf {
    if path.exists() { path } else { "/proc/self/exe".into() }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_program_whose_file_was_replaced_can_still_be_started() {
        let mut command = Command::new(program("/usr/bin/nordlicht (deleted)".into()));
        assert!(command.arg("--list").output().unwrap().status.success());
    }
}
