//! Which windows of a region's command log are whole: each controller has read its commands back, or held no lease.

use std::collections::BTreeMap;
use std::ops::Range;

use nordlicht_api::reply::HOLDERS_KNOWN_WINDOWS;
use nordlicht_core::message::control::ControlMessage;
use nordlicht_core::{ClusterMap, Message, NodeId, Outbox, Role};
use nordlicht_wire::{HORIZON_WINDOWS, RegionId, Window};

/// Their answers make a window whole sooner than the leases do.
const FEW: usize = 3;

/// What one controller has yet to answer for.
#[derive(Default)]
struct Unanswered {
    /// In rising order, and apart.
    windows: Vec<Range<Window>>,
    /// It has said all that it knows of earlier windows.
    answered_until: Window,
    /// It held no lease from this window on.
    idle_from: Window,
}

impl Unanswered {
    fn add(&mut self, new: Range<Window>) {
        match self.windows.last_mut() {
            _ if new.is_empty() => {}
            Some(last) if last.end == new.start => last.end = new.end,
            _ => self.windows.push(new),
        }
    }

    /// Returns those that it had.
    fn remove(&mut self, gone: Range<Window>) -> Vec<Range<Window>> {
        let within = self.windows.iter().map(|it| it.start.max(gone.start)..it.end.min(gone.end));
        let removed = Vec::from_iter(within.filter(|it| !it.is_empty()));
        if !removed.is_empty() {
            let around =
                |it: &Range<Window>| [it.start..it.end.min(gone.start), it.start.max(gone.end)..it.end];
            self.windows = self.windows.iter().flat_map(around).filter(|it| !it.is_empty()).collect();
        }
        removed
    }
}

#[derive(Default)]
pub struct Recall {
    controllers: BTreeMap<NodeId, Unanswered>,
    /// Earlier windows have been entered for every controller.
    entered: Window,
    /// Earlier windows have been held against the leases.
    judged: Window,
}

impl Recall {
    /// Call it with each window, and whenever `may_hold` may have changed. It returns the windows that have become whole.
    pub fn tick(
        &mut self,
        now: Window,
        map: &ClusterMap,
        may_hold: impl Fn(NodeId) -> bool,
    ) -> impl Iterator<Item = Window> {
        // Nothing is known of the leases before a start, or during a pause.
        let was_away = self.entered.plus(2) < now;
        let (oldest, judged) = (now.minus(HORIZON_WINDOWS), now.minus(HOLDERS_KNOWN_WINDOWS));
        let mut cleared = Vec::new();
        self.controllers.retain(|node, it| map.nodes.contains_key(node) || !it.windows.is_empty());
        for (controller, _) in map.with_role(Role::Controller) {
            let it = self.controllers.entry(controller).or_default();
            it.add(self.entered.max(oldest)..now);
            if was_away || may_hold(controller) {
                it.idle_from = now.plus(1);
            }
            cleared.extend(it.remove(self.judged.max(it.idle_from).max(oldest)..judged));
        }
        self.controllers.values_mut().for_each(|it| _ = it.remove(Window(0)..oldest));
        (self.entered, self.judged) = (self.entered.max(now), judged);
        cleared.dedup();
        self.whole(cleared)
    }

    /// Among many controllers, one is not asked for windows in which it held no lease.
    pub fn ask(&self, region: RegionId, out: &mut Outbox) {
        for (controller, it) in &self.controllers {
            let first = it.windows.iter().find(|windows| windows.end > it.answered_until);
            if let Some(from) = first
                .map(|first| first.start.max(it.answered_until))
                .filter(|from| *from < it.idle_from || self.controllers.len() <= FEW)
            {
                out.send(*controller, Message::Control(ControlMessage::Recall { region, from }));
            }
        }
    }

    /// A controller has sent all its commands of `windows`. It returns the windows that have become whole.
    pub fn on_recalled(&mut self, from: NodeId, windows: Range<Window>) -> impl Iterator<Item = Window> {
        let cleared = self.controllers.get_mut(&from).map(|it| {
            it.answered_until = it.answered_until.max(windows.end.min(self.entered));
            it.remove(windows)
        });
        self.whole(cleared.unwrap_or_default())
    }

    fn whole(&self, cleared: Vec<Range<Window>>) -> impl Iterator<Item = Window> {
        let each = cleared.into_iter().flat_map(|windows| (windows.start.0..windows.end.0).map(Window));
        each.filter(|window| {
            !self.controllers.values().flat_map(|it| &it.windows).any(|it| it.contains(window))
        })
    }
}
