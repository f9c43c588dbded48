//! The windows that a live stream owes its client: those that it has last carried as stale, or could not follow.

use std::collections::BTreeMap;
use std::ops::Range;

use nordlicht_api::reply::Aggregate;
use nordlicht_core::ranges::{merged, without};
use nordlicht_wire::{HORIZON_WINDOWS, Window};

use crate::live::recent::LIVE_WINDOWS;

/// For each feeder or region. Beyond it the oldest two become one, so some windows are carried again for nothing.
const MAX_RANGES: usize = 8;

#[derive(Default)]
pub struct Marks(BTreeMap<u16, Vec<(Window, Window)>>);

impl Marks {
    /// In rising order of ids, those that are no longer repeated with the event of window `last`.
    pub fn left_behind(&mut self, last: Window) -> Vec<(u16, Range<Window>)> {
        self.0.retain(|_, marked| {
            *marked = without(marked, &[(Window(0), last.minus(HORIZON_WINDOWS))]);
            !marked.is_empty()
        });
        let all = self.0.iter().flat_map(|(id, marked)| marked.iter().map(move |it| (*id, it)));
        let older = all.map(|(id, &(start, end))| (id, start..end.min(last.minus(LIVE_WINDOWS))));
        older.filter(|(_, windows)| !windows.is_empty()).collect()
    }

    /// Each is carried again once it is whole, unless an event has it before that.
    pub fn owe(&mut self, ids: &[u16], windows: Range<Window>) {
        for id in ids.iter().filter(|_| !windows.is_empty()) {
            let marked = self.0.entry(*id).or_default();
            *marked = merged(marked.drain(..).chain([(windows.start, windows.end)]));
            if marked.len() > MAX_RANGES {
                marked[1].0 = marked[0].0;
                marked.remove(0);
            }
        }
    }

    /// Notes a window for the event of window `last`, and returns whether that is to carry it.
    pub fn note(&mut self, aggregate: &Aggregate, last: Window) -> bool {
        let window = (aggregate.window(), aggregate.window().plus(1));
        let is_live = window.0 >= last.minus(LIVE_WINDOWS);
        if aggregate.stale && is_live {
            self.owe(&[aggregate.id], window.0..window.1);
        } else if let Some(marked) = self.0.get_mut(&aggregate.id) {
            // An old one that its owner still finds stale is so for good.
            *marked = without(marked, &[window]);
        }
        is_live || !aggregate.stale
    }
}
