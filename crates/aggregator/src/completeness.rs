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
    /// From here on, a partial window may lack devices that report to gateways that aren't heard.
    pub unheard_from: Window,
}

impl Completeness {
    pub const NONE: Self = Self { from: Window::NEVER, until: Window(0), ..Self::ALL };
    pub const ALL: Self =
        Self { from: Window(0), until: Window::NEVER, hole: None, unheard_from: Window::NEVER };

    /// The windows that both vouch for.
    pub fn and(self, other: Self) -> Self {
        let hole = self.hole.into_iter().chain(other.hole).reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)));
        let unheard_from = self.unheard_from.min(other.unheard_from);
        Self { from: self.from.max(other.from), until: self.until.min(other.until), hole, unheard_from }
    }

    pub fn covers(self, first: Window, last: Window) -> bool {
        self.from <= first
            && last < self.until
            && self.hole.is_none_or(|(from, until)| last < from || until <= first)
    }

    /// Whether late readings are sure to have arrived too, for the windows that it covers.
    pub fn is_unbroken(self) -> bool {
        self.until == Window::NEVER && self.hole.is_none()
    }
}

/// The completeness of every feeder of a region, at one moment.
#[derive(PartialEq, Eq)]
pub struct CompletenessByFeeder {
    pub gateways: BTreeMap<u16, Completeness>,
    /// Only those that have changed hands.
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
