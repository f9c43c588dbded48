//! What ends while cluster time is tentative.
//!
//! That time is only a lower bound: gateways may have acked readings for long after it. So whatever would end at the
//! present ends after every reading instead, and gets its date once the time is sure.

use std::ops::Range;
use std::sync::Arc;

use nordlicht_wire::Window;

use super::{Catalogue, Loss, settled_before};
use crate::ClusterTime;

/// Stands for the present. [`Window::NEVER`] can't, since that is the end of what still goes on.
const UNDATED: Window = Window(1 << 44);

/// Whether these windows have ended, at a time that is not known yet.
pub fn is_undated(windows: &Range<Window>) -> bool {
    (UNDATED..Window::NEVER).contains(&windows.end)
}

fn date(windows: &mut Range<Window>, now: Window) {
    if is_undated(windows) {
        windows.end = now.min(UNDATED).plus(windows.end.0 - UNDATED.0).max(windows.start.plus(1));
    }
}

impl Loss {
    /// With `now` as the present at which it was left undated.
    pub(super) fn dated(mut self, now: Window) -> Self {
        let all = self.tenures.iter_mut().map(|it| &mut it.1.windows).chain([&mut self.windows]);
        all.for_each(|windows| date(windows, now));
        self
    }
}

impl Catalogue {
    /// The latest that the present can be when cluster time shows `at`.
    pub(super) fn latest(&self, at: ClusterTime) -> Window {
        if self.additions.as_ref().is_some_and(|it| it.is_tentative) { UNDATED } else { at.window() }
    }

    /// The time has become sure, and is `at`. It is then as if the gateways had been checked only now.
    pub fn date(&mut self, version: u64, at: ClusterTime) {
        let now = at.window();
        self.version = version;
        let tenures = Arc::make_mut(&mut self.tenures).iter_mut().flatten().map(|it| &mut it.windows);
        let doubts = self.unvouched.iter_mut().map(|it| &mut it.windows).chain(&mut self.unasked);
        tenures.chain(doubts).chain(self.untracked.windows_mut()).for_each(|windows| date(windows, now));
        for awaited in self.awaited.values_mut() {
            let mut windows = awaited.windows();
            date(&mut windows, now);
            awaited.end = windows.end;
        }
        for loss in &mut self.losses {
            let at = if is_undated(&loss.windows) { at } else { loss.at };
            *loss = Loss { at, ..std::mem::take(loss) }.dated(now);
        }
        self.seal_due = self.seal_due.max(settled_before(now));
        self.disks.values_mut().for_each(|disk| disk.seal_due = self.seal_due);
    }
}
