//! The share of a feeder's headroom whose devices hold a command. Reports show it in watts, but late. Loads show
//! sooner that it has changed, but not by how much.

use std::collections::VecDeque;
use std::time::Duration;

use nordlicht_core::Mono;
use nordlicht_core::message::control::Load;

/// A report has what loads showed in this time before its end.
const BLUR: Duration = Duration::from_millis(400);
/// Reports that are partial are passed over for 10 s.
const KEPT: usize = 130;
/// Many have come back if there were under this share of them.
const MANY: f32 = 0.8;
/// A shorter time without a load is put down to lost messages.
const SILENCE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Reach {
    /// Each load's time, and its devices without a command and with one. The newest first.
    counts: VecDeque<(Mono, [u32; 2])>,
}

impl Reach {
    /// The least and the most that it can be in a load, given the latest report's time and share.
    pub fn on_load(&mut self, at: Mono, load: &Load, (then, reported): (Mono, f32)) -> [f32; 2] {
        let now = [load.devices.saturating_sub(load.obeying), load.obeying];
        // A lost reading lowers one count, and a change moves both.
        let has_moved = |to: usize| {
            let mut since = self.counts.iter().take_while(|(at, _)| *at + BLUR >= then);
            since.any(|(_, old)| now[to] > old[to] && now[1 - to] < old[1 - to])
        };
        let range = [if has_moved(0) { 0.0 } else { reported }, if has_moved(1) { 1.0 } else { reported }];
        self.counts.push_front((at, now));
        self.counts.truncate(KEPT);
        if load.obeying == 0 { [0.0; 2] } else { range }
    }

    /// Whether the last load has many devices with a command that had none before, or were not heard.
    pub fn has_risen(&self) -> bool {
        let (Some((now, [_, obeying])), Some((last, _))) = (self.counts.front(), self.counts.get(1)) else {
            return false;
        };
        let mut before = self.counts.iter().skip(1).take_while(|(at, _)| *at + BLUR >= *last);
        now.since(*last) > SILENCE || before.all(|(_, [_, old])| (*old as f32) < MANY * *obeying as f32)
    }
}
