//! For which windows an aggregator holds all that the gateways have published.

use std::collections::{BTreeMap, BTreeSet};

use nordlicht_core::ClusterMap;
use nordlicht_wire::{FeederId, Window};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Touch {
    pub from: Window,
    /// [`Window::NEVER`] unless a gateway has fallen silent.
    pub until: Window,
    /// The start and end of some windows in between, of which an earlier owner may have published more.
    pub hole: Option<(Window, Window)>,
    /// From here on, a partial window may lack devices that report to gateways that aren't heard.
    pub unheard_from: Window,
}

impl Touch {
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

/// The touch of every feeder of a region, at one moment.
#[derive(PartialEq, Eq)]
pub struct Touches {
    pub gateways: BTreeMap<u16, Touch>,
    /// Only those that have changed hands.
    pub feeders: BTreeMap<FeederId, Touch>,
    /// Those of them with readings that no running gateway has.
    pub stranded: BTreeSet<FeederId>,
}

impl Touches {
    pub fn of(&self, feeder: FeederId, map: &ClusterMap) -> Touch {
        let touch =
            *map.placement(feeder).and_then(|it| self.gateways.get(&it.owner)).unwrap_or(&Touch::NONE);
        self.feeders.get(&feeder).map_or(touch, |own| touch.and(*own))
    }

    pub fn of_all(&self, feeders: &[FeederId], map: &ClusterMap) -> Touch {
        feeders.iter().map(|feeder| self.of(*feeder, map)).fold(Touch::ALL, Touch::and)
    }
}
