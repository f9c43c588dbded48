//! Tidying up before a signal ends the process.

use std::io;

use signal_hook::consts::{SIGHUP, SIGINT, SIGQUIT, SIGTERM};
use signal_hook::iterator::Signals;

/// The signals that would end the process. They wait until it has said what to do first.
pub struct Fatal(Signals);

impl Fatal {
    pub fn catch() -> io::Result<Self> {
        let ignored = ignored_signals();
        let fatal = [SIGHUP, SIGINT, SIGQUIT, SIGTERM].into_iter().filter(|it| ignored >> (it - 1) & 1 == 0);
        Signals::new(fatal).map(Self)
    }

    pub fn first(mut self, tidy: impl Fn() + Send + 'static) {
        std::thread::spawn(move || {
            for signal in &mut self.0 {
                tidy();
                _ = signal_hook::low_level::emulate_default_handler(signal);
            }
        });
    }
}

/// A bit for each signal that the process was told to outlast, as by `nohup`. A handler would undo that.
fn ignored_signals() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let mask = status.lines().find_map(|line| line.strip_prefix("SigIgn:"));
    mask.and_then(|mask| u64::from_str_radix(mask.trim(), 16).ok()).unwrap_or(0)
}
