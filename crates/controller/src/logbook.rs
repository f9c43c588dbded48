//! The commands that this controller has signed lately. Aggregators read them back, so one that was away, cut off
//! or without power lacks none, and knows that it lacks none.

use std::collections::VecDeque;

use nordlicht_core::message::control::{ControlMessage, Issued};
use nordlicht_core::{ClusterMap, Message, Outbox, Role};
use nordlicht_wire::{HORIZON_WINDOWS, RegionId, Window};

/// Beyond it the oldest windows go early, and an aggregator that needed them reports a gap.
const MAX_BYTES: usize = 16 << 20;
/// An answer ends with the window that takes it past this, so that it holds up no command.
const ANSWER_BYTES: usize = 128 << 10;

#[derive(Default)]
pub struct Logbook {
    /// In the order of time.
    issued: VecDeque<Issued>,
    bytes: usize,
    /// It has every command from this window on. An earlier life may have signed in the window of the start.
    whole_from: Option<Window>,
    /// Commands that went early, for want of room.
    pub dropped: u64,
}

fn bytes_of(issued: &Issued) -> usize {
    size_of::<Issued>() + size_of_val(&issued.limits[..])
}

impl Logbook {
    /// Notes a command, and tells its region's aggregators.
    pub fn enter(&mut self, issued: Issued, map: &ClusterMap, out: &mut Outbox) {
        for aggregator in map.owners(issued.region).receivers() {
            out.send(
                Role::Aggregator.node(aggregator),
                Message::Control(ControlMessage::Issued(issued.clone())),
            );
        }
        self.keep(issued);
    }

    /// Call it with each tick, from the first that knows the time.
    pub fn advance(&mut self, now: Window) {
        let from = self.whole_from.get_or_insert(now.plus(1));
        while let Some(oldest) = self.issued.front() {
            let is_due = oldest.time.window().plus(HORIZON_WINDOWS) < now;
            if !is_due && self.bytes <= MAX_BYTES {
                break;
            }
            *from = oldest.time.window().plus(1).max(*from);
            self.bytes -= bytes_of(oldest);
            self.dropped += u64::from(!is_due);
            self.issued.pop_front();
        }
    }

    /// The answer to [`ControlMessage::Recall`].
    pub fn recall(&self, region: RegionId, from: Window, now: Window) -> Option<ControlMessage> {
        let first = self.issued.partition_point(|issued| issued.time.window() < from);
        let (mut issued, mut end, mut bytes) = (Vec::new(), now, 0);
        for one in self.issued.range(first..).filter(|one| one.region == region) {
            if one.time.window() >= end {
                break;
            }
            bytes += bytes_of(one);
            if bytes >= ANSWER_BYTES {
                end = one.time.window().plus(1);
            }
            issued.push(one.clone());
        }
        Some(ControlMessage::Recalled { region, windows: from.max(self.whole_from?).min(end)..end, issued })
    }

    fn keep(&mut self, issued: Issued) {
        self.bytes += bytes_of(&issued);
        self.issued.push_back(issued);
    }
}

#[cfg(test)]
mod tests {
    use nordlicht_core::ClusterTime;
    use nordlicht_core::message::control::Basis;
    use nordlicht_wire::Epoch;
    use nordlicht_wire::{Fence, Limit};

    use super::*;

    #[test]
    fn it_vouches_only_for_windows_of_which_it_has_every_command() {
        for (limits, kept_from) in [(0, 1000..=1000), (128, 1001..=3000)] {
            let mut logbook = Logbook::default();
            for seq in 0..40_000 {
                let time = ClusterTime(seq * 20_000);
                logbook.advance(time.window());
                logbook.keep(Issued {
                    region: 0,
                    first_feeder: 0,
                    last_feeder: 0,
                    fence: Fence { epoch: Epoch(1), seq },
                    time,
                    frequency_mhz: 50_000,
                    activation: 0,
                    dispatch: (0, 0),
                    boost: 0,
                    classes: 1,
                    limits: vec![Limit { feeder: 0, low: 0, high: 0 }; limits],
                    basis: Basis::Droop,
                    changed: false,
                    standing: Default::default(),
                });
            }
            let (now, mut from, mut starts) = (Window(4000), Window(0), Vec::new());
            logbook.advance(now);
            while from < now {
                let Some(ControlMessage::Recalled { windows, issued, .. }) = logbook.recall(0, from, now)
                else {
                    panic!()
                };
                let inside = issued.iter().filter(|one| windows.contains(&one.time.window()));
                assert!(inside.map(|one| one.fence.seq).eq(windows.start.0 * 10..windows.end.0 * 10));
                starts.push(windows.start.0);
                from = windows.end;
            }
            assert!(starts.len() > 1 && kept_from.contains(&starts[0]), "{starts:?}");
        }
    }
}
