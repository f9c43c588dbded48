//! For which windows an aggregator holds all that the gateways have published.

use std::collections::{BTreeMap, BTreeSet};

use nordlicht_core::ClusterMap;
use nordlicht_wire::{FeederId, Window};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Completeness {
    pub from: Window,
    /// [`Window::NEVER`] unless a gateway has fallen silent.
    pub until: Window,
    /// The start and end of some windows in between, of which an earlier owner may have published more.
    pub hole: Option<(Window, Window)>,
    /// From here on, a window may lack devices that report to gateways that aren't heard.
    pub unheard_from: Window,
    /// The start and end of windows that are not final, however old they are.
    pub open: Option<(Window, Window)>,
}

impl Completeness {
    pub const NONE: Self = Self { from: Window::NEVER, until: Window(0), ..Self::ALL };
    pub const ALL: Self =
        Self { from: Window(0), until: Window::NEVER, hole: None, unheard_from: Window::NEVER, open: None };

    /// The windows that both vouch for.
    pub fn and(self, other: Self) -> Self {
        let hull = |a: Option<(Window, Window)>, b| {
            a.into_iter().chain(b).reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)))
        };
        let (hole, open) = (hull(self.hole, other.hole), hull(self.open, other.open));
        let unheard_from = self.unheard_from.min(other.unheard_from);
        Self { from: self.from.max(other.from), until: self.until.min(other.until), hole, unheard_from, open }
    }

    pub fn covers(self, first: Window, last: Window) -> bool {
        self.from <= first && last < self.until.min(self.unheard_from) && is_apart(self.hole, first, last)
    }

    /// Whether nobody can add to these windows once they are old enough.
    pub fn is_settled(self, first: Window, last: Window) -> bool {
        self.is_unbroken() && self.unheard_from == Window::NEVER && is_apart(self.open, first, last)
    }

    /// Whether late readings are sure to have arrived too, for the windows that it covers.
    pub fn is_unbroken(self) -> bool {
        self.until == Window::NEVER && self.hole.is_none()
    }
}

fn is_apart(windows: Option<(Window, Window)>, first: Window, last: Window) -> bool {
    windows.is_none_or(|(from, until)| last < from || until <= first)
}

/// The completeness of every feeder of a region, at one moment.
#[derive(PartialEq, Eq)]
pub struct CompletenessByFeeder {
    pub gateways: BTreeMap<u16, Completeness>,
    /// Only those of which the owner's stream says too much.
    pub feeders: BTreeMap<FeederId, Completeness>,
    /// Those of them with readings that no running gateway has.
    pub stranded: BTreeSet<FeederId>,
}

impl CompletenessByFeeder {
    pub fn of(&self, feeder: FeederId, map: &ClusterMap) -> Completeness {
        let completeness =
            *map.placement(feeder).and_then(|it| self.gateways.get(&it.owner)).unwrap_or(&Completeness::NONE);
        self.feeders.get(&feeder).map_or(completeness, |own| completeness.and(*own))
    }

    pub fn of_all(&self, feeders: &[FeederId], map: &ClusterMap) -> Completeness {
        feeders.iter().map(|feeder| self.of(*feeder, map)).fold(Completeness::ALL, Completeness::and)
    }
}
