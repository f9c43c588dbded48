//! A snapshot of an aggregator.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use nordlicht_api::client::Scope;
use nordlicht_api::reply::{Aggregate, StaleCause};
use nordlicht_core::time::TimeBounds;
use nordlicht_core::{ClusterMap, ClusterTime, Mono, NodeId, Roster};
use nordlicht_wire::{LiveBatch, RegionId, Window};

use crate::cluster::copies::Copies;
use crate::cluster::reports::Cluster;
use crate::live::region::{SETTLE_MS, ended_before};
use crate::live::region_view::RegionView;
use crate::query::slow::Reported;
use crate::window::layout::Layout;

pub struct View {
    pub me: NodeId,
    pub(crate) now: Mono,
    /// By this node's clock. Compare another node's time with `bounds`.
    pub time: ClusterTime,
    pub(crate) bounds: TimeBounds,
    pub map: Arc<ClusterMap>,
    pub(crate) roster: Arc<Roster>,
    /// From this window on it may have missed an enrolment. [`Window::NEVER`] if it hasn't.
    pub(crate) roster_until: Window,
    /// What the operator has to do, if the catalogue awaits the roster.
    pub(crate) recovery_advice: BTreeMap<NodeId, Option<String>>,
    pub(crate) layout: Arc<Layout>,
    /// Those that it owns or is joining.
    pub(crate) regions: BTreeMap<RegionId, Arc<RegionView>>,
    pub(crate) started: Window,
    /// Earlier windows may have had another reserve, for other feeder limits, a stop or a disarming.
    pub(crate) reserve_since: Window,
    /// The newest window that has settled in its regions.
    pub current: Window,
    pub(crate) cluster: Cluster,
    pub copies: Copies,
    /// Cluster time may be far behind, even behind saved readings, since no device has been heard after a blackout.
    pub is_tentative: bool,
    /// From then on, a token may have been revoked without this aggregator knowing.
    pub tokens_until: Mono,
    /// By region, from the first time that any is asked for.
    pub(crate) reported: OnceLock<Vec<Reported>>,
}

/// The feeders or regions that a query asks for.
#[derive(Clone)]
pub struct Selection {
    pub scope: Scope,
    /// Their ids, in rising order, by region.
    pub regions: BTreeMap<RegionId, Vec<u16>>,
}

impl Selection {
    pub fn count(&self) -> usize {
        self.regions.values().map(Vec::len).sum()
    }

    /// In rising order.
    pub fn ids(&self) -> impl Iterator<Item = u16> {
        let mut ids = Vec::from_iter(self.regions.values().flatten().copied());
        ids.sort_unstable();
        ids.into_iter()
    }
}

impl View {
    /// Cluster time at `now`, which may be long after the snapshot.
    pub fn time_at(&self, now: Mono) -> TimeBounds {
        self.bounds.moved(self.now, now)
    }

    pub fn region_count(&self) -> RegionId {
        self.map.settings.regions.len() as RegionId
    }

    /// A region that this aggregator answers for by itself.
    pub fn served(&self, region: RegionId) -> Option<&Arc<RegionView>> {
        self.regions.get(&region).filter(|_| self.map.owners(region).serving.contains(&self.me.index))
    }

    /// The window that answers about a selection show. A slow gateway of other regions doesn't hold it back.
    pub fn current_of(&self, selection: &Selection) -> Window {
        let own = selection.regions.keys().filter_map(|region| Some(self.served(*region)?.current));
        let batches = selection.regions.keys().any(|region| self.map.settings.batches(*region));
        own.fold(ended_before(self.time, SETTLE_MS + u64::from(batches) * LiveBatch::WAIT_MS), Window::min)
            .max(self.current)
    }

    /// All of `scope` if `ids` is empty. The error is an id that doesn't exist.
    pub fn select(&self, scope: Scope, ids: &[u16]) -> Result<Selection, u16> {
        let count =
            if scope == Scope::Regions { self.region_count().into() } else { self.layout.feeder_count() };
        let mut ids = if ids.is_empty() { (0..=u16::MAX).take(count).collect() } else { ids.to_vec() };
        ids.sort_unstable();
        ids.dedup();
        let mut regions = BTreeMap::<_, Vec<_>>::new();
        for id in ids {
            let region = match scope {
                Scope::Regions => Some(id).filter(|id| usize::from(*id) < count),
                Scope::Feeders => self.layout.place(id).map(|(region, _)| region),
            };
            regions.entry(region.ok_or(id)?).or_default().push(id);
        }
        Ok(Selection { scope, regions })
    }

    /// What is said of a window that no owner can be asked for.
    pub fn unknown(&self, scope: Scope, id: u16, window: Window) -> Aggregate {
        let feeders = if scope == Scope::Regions { self.layout.feeders(id) } else { [id].into() };
        Aggregate {
            id,
            window_start: window.start_ms(),
            window_end: window.end_ms(),
            partial: true,
            stale: true,
            stale_cause: Some(StaleCause::NoOwner),
            enrolled: feeders
                .iter()
                .map(|it| u64::from(self.roster.feeders()[usize::from(*it)].enrolled(window)))
                .sum(),
            ..Aggregate::default()
        }
    }
}
