//! Which windows of a region's command log are whole: each controller has read its commands back, or held no lease.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use nordlicht_api::reply::UNSETTLED_LOG_WINDOWS;
use nordlicht_core::message::control::{ControlMessage, Issued};
use nordlicht_core::message::lease::Promises;
use nordlicht_core::ranges::merged;
use nordlicht_core::{ClusterMap, Message, NodeId, Outbox, Role};
use nordlicht_wire::{Fence, HORIZON_WINDOWS, RegionId, Window};

use crate::window::chunk::Logged;

/// Their answers make a window whole sooner than the leases do.
const FEW: usize = 3;
/// How far the cluster times of two controllers may be apart.
const SKEW_MS: u64 = 100;

/// The windows that can have no commands but these, which are in the order of their fences. A holder numbers its
/// commands without a gap, and nobody else can have signed between two of one epoch.
pub fn whole_by_fences(commands: &[Logged]) -> impl Iterator<Item = Window> {
    let runs = commands.chunk_by(|a, b| a.fence.epoch == b.fence.epoch && a.fence.seq + 1 == b.fence.seq);
    let between = |run: &[Logged]| {
        let (first_ms, last_ms) = (run[0].time_ms, run[run.len() - 1].time_ms);
        Window::of_ms(first_ms + SKEW_MS).0 + 1..Window::of_ms(last_ms.saturating_sub(SKEW_MS)).0
    };
    runs.flat_map(between).map(Window)
}

/// Whether no command can lie between the two.
fn goes_on(last: Fence, next: Fence) -> bool {
    last.epoch == next.epoch && next.seq <= last.seq + 1
}

/// What one controller has yet to answer for.
#[derive(Default)]
struct Unanswered {
    /// In rising order, and apart.
    windows: Vec<Range<Window>>,
    /// It has said all that it knows of earlier windows.
    answered_until: Window,
    /// It held no lease from this window on.
    idle_from: Window,
    /// The fence of its last command, and the first window that lies after the first of that series.
    holds: Option<(Fence, Window)>,
}

impl Unanswered {
    fn of(parts: [&Self; 2]) -> Self {
        let windows = merged(parts.iter().flat_map(|it| &it.windows).map(|it| (it.start, it.end)));
        Self { windows: windows.into_iter().map(|(start, end)| start..end).collect(), ..Self::default() }
    }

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
    /// Those of them that may sign now.
    possible: BTreeSet<NodeId>,
    /// The windows in which a controller that this aggregator has never heard of may have signed. The coordinators
    /// answer for them, or a lease that was held throughout.
    strangers: Unanswered,
    /// Earlier windows have been entered for every controller.
    entered: Window,
}

impl Recall {
    /// Call it with each window, and whenever `signers` has news. It returns the windows that have become whole.
    pub fn tick(
        &mut self,
        region: RegionId,
        now: Window,
        map: &ClusterMap,
        signers: &Signers,
    ) -> impl Iterator<Item = Window> + use<'_> {
        let oldest = now.minus(HORIZON_WINDOWS);
        let new = self.entered.max(oldest)..now;
        let listed = map.with_role(Role::Controller).map(|(node, _)| node);
        let possible = BTreeSet::from_iter(listed.chain(signers.named(region)));
        self.controllers.retain(|node, it| possible.contains(node) || !it.windows.is_empty());
        for &controller in &possible {
            let it = self.controllers.entry(controller).or_default();
            if !self.possible.contains(&controller) {
                *it = Unanswered::of([&*it, &self.strangers]);
            }
            it.add(new.clone());
        }
        self.possible = possible;
        self.strangers.add(new);
        self.entered = self.entered.max(now);
        let mut cleared = signers.mapped(map.version).map(|it| self.strangers.remove(it)).unwrap_or_default();
        let known = self.controllers.iter_mut().map(|(node, it)| (Some(node.index), it));
        for (controller, it) in known.chain([(None, &mut self.strangers)]) {
            it.remove(Window(0)..oldest);
            it.idle_from = Window::NEVER;
            for idle in signers.idle(region, controller) {
                if idle.end.plus(UNSETTLED_LOG_WINDOWS) > now {
                    it.idle_from = it.idle_from.min(idle.start);
                }
                cleared.extend(it.remove(idle));
            }
        }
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
    pub fn on_recalled(
        &mut self,
        from: NodeId,
        windows: Range<Window>,
        issued: &[Issued],
    ) -> impl Iterator<Item = Window> + use<'_> {
        let Some(it) = self.controllers.get_mut(&from) else { return self.whole(Vec::new()) };
        it.answered_until = it.answered_until.max(windows.end.min(self.entered));
        let mut cleared = it.remove(windows);
        // Nobody else can have signed between two commands of one epoch.
        let mut all_held = Vec::new();
        for run in issued.chunk_by(|a, b| goes_on(a.fence, b.fence)) {
            let (first, last) = (&run[0], &run[run.len() - 1]);
            let after_first = Window::of_ms(first.time.ms() + SKEW_MS).plus(1);
            let start = it.holds.filter(|it| goes_on(it.0, first.fence)).map_or(after_first, |it| it.1);
            it.holds = Some((last.fence, start));
            let held = start..Window::of_ms(last.time.ms().saturating_sub(SKEW_MS));
            all_held.extend((!held.is_empty()).then_some(held));
        }
        let rivals = self.controllers.iter_mut().filter(|(node, _)| **node != from).map(|(_, it)| it);
        for rival in rivals.chain([&mut self.strangers]) {
            cleared.extend(all_held.iter().flat_map(|held| rival.remove(held.clone())));
        }
        self.whole(cleared)
    }

    fn whole(&self, cleared: Vec<Range<Window>>) -> impl Iterator<Item = Window> {
        let each = cleared.into_iter().flat_map(|windows| (windows.start.0..windows.end.0).map(Window));
        let open = || self.controllers.values().chain([&self.strangers]).flat_map(|it| &it.windows);
        each.filter(move |window| !open().any(|it| it.contains(window)))
    }
}

/// Each coordinator's last word. It names its windows, so it stays true however old it is.
#[derive(Default)]
pub struct Signers(BTreeMap<u16, Promises>);

impl Signers {
    pub fn on_promises(&mut self, coordinator: u16, promises: Promises) {
        self.0.insert(coordinator, promises);
        let newest = self.0[&coordinator].known.end;
        self.0.retain(|_, it| it.known.end.plus(HORIZON_WINDOWS) > newest);
    }

    /// Those that were promised the region, whether or not the map has them.
    pub fn named(&self, region: RegionId) -> impl Iterator<Item = NodeId> {
        let all = self.0.values().flat_map(move |it| it.none_from.range((region, 0)..=(region, u16::MAX)));
        all.map(|((_, controller), _)| Role::Controller.node(*controller))
    }

    /// The windows in which only the controllers of the map of `version` can have signed.
    pub fn mapped(&self, version: u64) -> Option<Range<Window>> {
        let from = self.0.values().filter(|it| it.map_version >= version).map(|it| it.mapped_from).max()?;
        let until = |voter| self.0.get(&voter).filter(|it| it.map_version <= version).map(|it| it.known.end);
        let voters = self.0.values().map(|it| &it.voters).max_by_key(|voters| voters.version)?;
        Some(from..voters.majority(until)?).filter(|windows| !windows.is_empty())
    }

    /// Windows in which a majority had no promise to `controller`, or with `None`, to any that is not [`Self::named`].
    pub fn idle(&self, region: RegionId, controller: Option<u16>) -> impl Iterator<Item = Range<Window>> {
        self.0.values().filter_map(move |Promises { voters, known, .. }| {
            let idle_from = |voter| {
                let theirs =
                    self.0.get(&voter).filter(|it| it.voters == *voters && it.known.end >= known.end)?;
                let promised = controller.and_then(|controller| theirs.none_from.get(&(region, controller)));
                Some(Reverse(promised.map_or(theirs.known.start, |until| theirs.known.start.max(*until))))
            };
            voters.majority(idle_from).map(|Reverse(from)| from..known.end).filter(|idle| !idle.is_empty())
        })
    }
}
