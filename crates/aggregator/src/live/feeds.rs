//! All gateways' streams of one region, and what they prove of each feeder while gateways restart and feeders move.
//!
//! An unbroken stream proves only that this aggregator has what one gateway has published since its start. What
//! was published before that is owed, until the owner says in that same stream that the feeder equals its copy.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use nordlicht_api::reply::StaleCause;
use nordlicht_core::catalogue::{Catalogue, settled_before};
use nordlicht_core::message::windows::{Copied, Watermark, WindowsMessage};
use nordlicht_core::ranges::hull;
use nordlicht_core::{ClusterMap, ClusterTime, Message, Mono, NodeState, Outbox, Placement, Role};
use nordlicht_wire::{FeederId, HORIZON_WINDOWS, RegionId, Window};

use crate::cluster::currency::moved_from;
use crate::live::feed::{Feed, Head, Unheard, republished_from};
use crate::live::recent::KEPT_WINDOWS;
use crate::window::doubts::Doubts;

/// Windows of one feeder, from before it changed hands, that this aggregator may lack.
struct Gap {
    /// Where a stream broke off for good, or [`Window::NEVER`].
    from: Window,
    until: Window,
    /// Former owners. Nothing is lacking for as long as their streams go on.
    formers: BTreeSet<u16>,
    /// Pairs that may have saved more since the catalogue ended their tenure.
    pairs: BTreeSet<[u16; 2]>,
    /// By then one of each pair, and one holder of each tenure, had passed on what it has.
    gathered: Option<ClusterTime>,
}

/// A feeder's former owners that may still publish it. Each leaves a gap when it stops.
#[derive(Default)]
struct Parting {
    formers: BTreeSet<u16>,
    pairs: BTreeSet<[u16; 2]>,
}

pub struct Feeds {
    /// The last window in which its map is known to have been the newest.
    pub map_current_at: Window,
    /// Keeps its refills apart from those of earlier times in which this aggregator had the region.
    first_refill: u64,
    /// In rising order.
    feeders: Arc<[FeederId]>,
    map: Arc<ClusterMap>,
    streams: BTreeMap<u16, Feed>,
    gaps: BTreeMap<FeederId, Gap>,
    partings: BTreeMap<FeederId, Parting>,
    unheard: Unheard,
    /// Windows with acked readings that a feeder's owner can't publish yet.
    withheld: BTreeMap<FeederId, Range<Window>>,
    /// The end of each gap or withheld time that was settled only when the gateways no longer had its first windows.
    unfilled: BTreeMap<FeederId, Window>,
    /// The window from which each feeder's owner has published it again since this aggregator's start. Those that
    /// reach back to the horizon are in `restored_from` instead.
    restoring: BTreeMap<FeederId, Window>,
    restored_from: Window,
    /// Windows of which the last readings may never be published, since all who had them are down or have lost them.
    stranded: Vec<(FeederId, StaleCause, Range<Window>)>,
    /// The versions of map and catalogue that those are from.
    stranded_by: (u64, u64),
}

impl Feeds {
    pub fn new(boot: u64, feeders: Arc<[FeederId]>, map: Arc<ClusterMap>, window: Window) -> Self {
        let (streams, gaps, partings, unheard, unfilled, restoring, restored_from) = Default::default();
        let mut feeds = Self {
            map_current_at: window,
            first_refill: (boot >> 2) + (window.0 << 16),
            feeders: feeders.clone(),
            map,
            streams,
            gaps,
            partings,
            unheard,
            withheld: BTreeMap::new(),
            unfilled,
            restoring,
            restored_from,
            stranded: Vec::new(),
            stranded_by: (0, 0),
        };
        for &feeder in feeders.iter() {
            feeds.restoring.insert(feeder, Window::NEVER);
            feeds.open_gap(feeder, window, []).from = settled_before(window);
        }
        feeds
    }

    pub fn map(&self) -> &Arc<ClusterMap> {
        &self.map
    }

    pub fn feeders(&self) -> &Arc<[FeederId]> {
        &self.feeders
    }

    pub fn follow(&mut self, feeders: Arc<[FeederId]>, map: &Arc<ClusterMap>, window: Window) {
        self.feeders = feeders.clone();
        if map.version == self.map.version {
            return;
        }
        let old = std::mem::replace(&mut self.map, map.clone());
        let nodes = [&old, map].into_iter().flat_map(|map| map.with_role(Role::Gateway));
        let up: Vec<_> =
            nodes.filter(|(_, it)| it.state != NodeState::Down).map(|(it, _)| it.index).collect();
        let pairs = feeders.iter().filter_map(|it| Some((*it, old.placement(*it).zip(map.placement(*it))?)));
        for (feeder, (was, is)) in pairs.filter(|(_, (was, is))| was.epoch != is.epoch) {
            // An epoch is the version of the map that made it. In a map that was skipped, anyone may have held it.
            let unseen = up.iter().copied().filter(|_| is.epoch > old.version + 1);
            let (formers, pair) = (unseen.chain([was.owner]), [was.owner, was.copy]);
            let missing = self.open_gap(feeder, window, [pair]);
            missing.formers.extend(formers.clone());
            if missing.pairs.iter().any(|pair| !pair.contains(&is.owner)) {
                self.doubt_backlogs(feeder, window);
            }
            let parting = self.partings.entry(feeder).or_default();
            parting.formers.extend(formers);
            parting.pairs.insert(pair);
            self.unheard.on_move(feeder, was, is.epoch);
        }
        let is_member = |gateway| map.nodes.contains_key(&Role::Gateway.node(gateway));
        self.streams.retain(|gateway, _| is_member(*gateway));
        self.unheard.retain(is_member);
    }

    pub fn follow_catalogue(&mut self, catalogue: &Catalogue, window: Window) {
        let versions = (self.map.version, catalogue.version);
        if std::mem::replace(&mut self.stranded_by, versions) == versions {
            return;
        }
        let is_down = |it: &u16| !self.is_up(*it);
        let away = self.feeders.iter().flat_map(|&feeder| {
            catalogue
                .tenures(feeder)
                .iter()
                .filter(|it| it.holders.iter().all(is_down))
                .map(move |it| (feeder, StaleCause::CopiesAway, it.windows.clone()))
        });
        let lost = catalogue.losses.iter().filter(|loss| !loss.sealed).flat_map(|loss| loss.parts());
        let unvouched = catalogue.unvouched.iter().flat_map(|doubt| {
            doubt.feeders.iter().map(|it| (*it, StaleCause::Unconfirmed, doubt.windows.clone()))
        });
        self.stranded = away
            .chain(unvouched)
            .chain(lost.map(|(feeder, windows)| (feeder, StaleCause::Lost, windows)))
            .filter(|(feeder, ..)| self.feeders.binary_search(feeder).is_ok())
            .collect();
        for feeder in Vec::from_iter(self.gaps.keys().copied()) {
            let mut recent =
                catalogue.tenures(feeder).iter().filter(|it| it.windows.end > settled_before(window));
            let placed = self.map.placement(feeder).map(|it| [it.owner, it.copy]);
            let is_at_hand =
                |holder: &u16| self.is_up(*holder) && placed.is_none_or(|it| it.contains(holder));
            if recent.any(|it| !it.holders.iter().any(is_at_hand)) {
                self.doubt_backlogs(feeder, window);
            }
        }
    }

    fn is_up(&self, gateway: u16) -> bool {
        self.map.nodes.get(&Role::Gateway.node(gateway)).is_some_and(|it| it.state != NodeState::Down)
    }

    /// The feeder's owner lacks what its former holders have. A backlog that it saves is counted only once it has that too.
    fn doubt_backlogs(&mut self, feeder: FeederId, window: Window) {
        self.gaps.entry(feeder).and_modify(|gap| gap.from = gap.from.min(settled_before(window)));
    }

    /// Notes one `Publish`, and returns whether any before it was lost. `all_kept` is about its own windows.
    pub fn on_publish(
        &mut self,
        now: Mono,
        time: ClusterTime,
        gateway: u16,
        head: Head,
        watermark: Arc<Watermark>,
        all_kept: bool,
    ) -> bool {
        let window = time.window();
        let silent = self.unheard.silent(&self.streams, now, window).map(|(pair, _)| pair);
        let returning: Vec<_> = silent.filter(|pair| [pair.owner, pair.copy].contains(&gateway)).collect();
        let is_stray = |it: &Copied| {
            self.map.placement(it.feeder).is_some_and(|by| by.owner != it.sender)
                && self.feeders.binary_search(&it.feeder).is_ok()
        };
        let strays: Vec<_> = watermark.copied.iter().copied().filter(is_stray).collect();
        let feed = self.streams.entry(gateway).or_insert_with(|| Feed::new(self.first_refill));
        let (has_restarted, was_heard) = (feed.boot() != Some(head.boot), feed.pause(now).is_some());
        let lacked_from = feed.lacks_if_broken(now, window);
        let gap = feed.on_publish(window, head);
        if !all_kept {
            feed.lose(window);
        }
        feed.hear(now, time, self.map.version, watermark.clone());
        self.unheard.on_word(now, gateway, feed, was_heard, &strays);
        // A former owner that isn't heard may still be publishing. Only its copy can tell.
        strays.iter().for_each(|it| self.open_gap_from(it.feeder, it.newest, it.sender, gateway));
        returning.iter().for_each(|it| self.open_gap_from(it.feeder, window, it.owner, it.copy));
        if has_restarted {
            self.on_restart(gateway, lacked_from, window);
        }
        for missing in self.gaps.values_mut().filter(|it| gap && it.formers.contains(&gateway)) {
            missing.from = missing.from.min(lacked_from);
        }
        self.end_partings(window, Some(gateway), |feeder, placed, former, feed| {
            former == gateway || feed.is_none_or(|it| !it.is_parting(feeder, placed.epoch, now))
        });
        watermark.withheld.iter().for_each(|(feeder, windows)| self.on_withheld(gateway, *feeder, windows));
        gap
    }

    /// A former owner can't know what its successor has published. Only a gap that has closed proves that to be all.
    fn on_withheld(&mut self, gateway: u16, feeder: FeederId, windows: &Range<Window>) {
        if self.map.placement(feeder).is_some_and(|it| it.owner == gateway) {
            self.withheld.entry(feeder).and_modify(|it| *it = hull(it, windows)).or_insert(windows.clone());
        } else if let Some(missing) = self.gaps.get_mut(&feeder) {
            (missing.from, missing.until) = (missing.from.min(windows.start), missing.until.max(windows.end));
        }
    }

    /// The window from which every feeder has been published again since this aggregator's start.
    pub fn restored_from(&self) -> Window {
        self.restoring.values().copied().fold(self.restored_from, Window::max)
    }

    /// The longest that a gateway has not spoken, of those that don't count as silent yet.
    pub fn pause(&self, now: Mono) -> Duration {
        self.streams.values().filter_map(|feed| feed.pause(now)).max().unwrap_or_default()
    }

    /// Asks for the refills that are due.
    pub fn ask(&mut self, now: Mono, region: RegionId, out: &mut Outbox) {
        for (gateway, feed) in &mut self.streams {
            if let Some((id, from)) = feed.refill_due(now) {
                out.send(
                    Role::Gateway.node(*gateway),
                    Message::Windows(WindowsMessage::Refill { region, id, from }),
                );
            }
        }
    }

    /// What the gateways' streams leave open of each feeder, by its place.
    pub fn doubts(&self, now: Mono, window: Window) -> Vec<Doubts> {
        let is_heard = |gateway: u16| self.streams.get(&gateway).is_some_and(|it| it.pause(now).is_some());
        let moved_from = moved_from(&self.map, self.map_current_at..window, is_heard);
        let of_owner = |feeder: &FeederId| {
            let mut doubts = Doubts::default();
            match self.map.placement(*feeder).and_then(|it| self.streams.get(&it.owner)) {
                Some(feed) => feed.doubt(now, window, &mut doubts),
                None => doubts.add(StaleCause::CatchingUp, Window(0)..Window::NEVER),
            }
            doubts.add(StaleCause::CutOff, moved_from.unwrap_or(Window::NEVER)..Window::NEVER);
            doubts
        };
        let mut all = Vec::from_iter(self.feeders.iter().map(of_owner));
        let mut add = |feeder: FeederId, cause, windows| {
            self.feeders
                .binary_search(&feeder)
                .into_iter()
                .zip([windows])
                .for_each(|(place, it)| all[place].add(cause, it));
        };
        let lacking = |former| {
            self.streams.get(former).map_or(settled_before(window), |feed| feed.lacks_from(now, window))
        };
        let gaps = self.gaps.iter().map(|(feeder, it)| (feeder, &it.formers, it.from, it.until));
        let partings =
            self.partings.iter().map(|(feeder, it)| (feeder, &it.formers, Window::NEVER, window.plus(1)));
        for (&feeder, formers, from, until) in gaps.chain(partings) {
            add(feeder, StaleCause::Handover, formers.iter().map(lacking).fold(from, Window::min)..until);
        }
        self.withheld.iter().for_each(|(feeder, it)| add(*feeder, StaleCause::Handover, it.clone()));
        self.unfilled.iter().for_each(|(feeder, it)| add(*feeder, StaleCause::CatchingUp, Window(0)..*it));
        for (feeder, cause, windows) in
            self.stranded.iter().filter(|it| it.2.end > window.minus(KEPT_WINDOWS))
        {
            add(*feeder, *cause, windows.clone());
        }
        for (pair, from) in self.unheard.silent(&self.streams, now, window) {
            add(pair.feeder, StaleCause::CopiesAway, from..Window::NEVER);
        }
        all
    }

    /// Whether every feeder's owner has just said that it has nothing left to compare.
    pub fn is_compared(&self, now: Mono) -> bool {
        self.feeders.iter().all(|&feeder| {
            let feed = self.map.placement(feeder).and_then(|it| self.streams.get(&it.owner));
            feed.is_some_and(|feed| feed.has_cleared(feeder, now, self.map.version).is_some())
        })
    }

    /// Forgets the gaps for windows that have left memory.
    pub fn forget(&mut self, window: Window) {
        self.gaps.retain(|_, missing| missing.until.plus(KEPT_WINDOWS) > window);
        self.unfilled.retain(|_, until| until.plus(KEPT_WINDOWS) > window);
    }

    fn open_gap(
        &mut self,
        feeder: FeederId,
        window: Window,
        pairs: impl IntoIterator<Item = [u16; 2]>,
    ) -> &mut Gap {
        let (formers, none) = Default::default();
        let missing = Gap { from: Window::NEVER, until: window, formers, pairs: none, gathered: None };
        let missing = self.gaps.entry(feeder).or_insert(missing);
        (missing.until, missing.gathered) = (missing.until.max(window.plus(1)), None);
        missing.pairs.extend(pairs);
        missing
    }

    /// A `former` owner may have saved windows up to `newest` with its `copy`, and published them.
    fn open_gap_from(&mut self, feeder: FeederId, newest: Window, former: u16, copy: u16) {
        if self.map.placement(feeder).is_some() {
            self.open_gap(feeder, newest, [[former, copy]]).formers.insert(former);
        }
    }

    /// Turns into gaps what may be lacking from the former owners that have `ended`, of one `owner`'s feeders or all.
    fn end_partings(
        &mut self,
        window: Window,
        owner: Option<u16>,
        ended: impl Fn(FeederId, &Placement, u16, Option<&Feed>) -> bool,
    ) {
        if self.partings.is_empty() {
            return;
        }
        let (map, mut partings) = (self.map.clone(), std::mem::take(&mut self.partings));
        partings.retain(|&feeder, Parting { formers, pairs }| {
            let Some(placed) = map.placement(feeder) else { return false };
            if owner.is_some_and(|owner| owner != placed.owner) {
                return true;
            }
            let gone: Vec<_> =
                formers.extract_if(.., |it| ended(feeder, placed, *it, self.streams.get(it))).collect();
            if !gone.is_empty() {
                self.open_gap(feeder, window, pairs.iter().copied()).formers.extend(gone);
            }
            !formers.is_empty()
        });
        self.partings = partings;
    }

    /// A gateway that has restarted doesn't remember what it had published.
    fn on_restart(&mut self, gateway: u16, lacks_from: Window, window: Window) {
        self.end_partings(window, None, |_, _, former, _| former == gateway);
        let (map, feeders) = (self.map.clone(), self.feeders.clone());
        let placed = feeders.iter().filter_map(|it| Some((*it, map.placement(*it)?)));
        for (feeder, it) in placed.filter(|(_, it)| it.owner == gateway) {
            let missing = self.open_gap(feeder, window, [[it.owner, it.copy]]);
            missing.from = missing.from.min(lacks_from);
        }
    }

    /// Takes what the newest word of a gateway proves of the feeders that it owns.
    pub fn settle(&mut self, owner: u16, catalogue: &Catalogue, now: Mono, window: Window) {
        let Self { map, streams, gaps, withheld, unfilled, restoring, restored_from, .. } = self;
        let kept_from = republished_from(window);
        let mut leave_unfilled = |feeder, until: Window| {
            let known = unfilled.entry(feeder).or_default();
            *known = until.min(kept_from).max(*known);
        };
        withheld.retain(|&feeder, windows| {
            let is_named = |word: &Watermark| word.withheld.iter().any(|(named, _)| *named == feeder);
            let is_published = map.placement(feeder).is_some_and(|it| it.owner == owner)
                && streams[&owner].has_cleared(feeder, now, map.version).is_some()
                && !streams[&owner].word(now, map.version).is_some_and(is_named);
            if is_published && windows.start < kept_from {
                leave_unfilled(feeder, windows.end);
            }
            !is_published
        });
        if gaps.is_empty() && restoring.is_empty() {
            return;
        }
        // Until the catalogue has checked a boot, nobody knows what the gateway has lost.
        let cleared = |gateway: &u16, feeder| {
            let checked = catalogue.disks.get(gateway).map(|disk| disk.stamp.boot);
            let feed = streams.get(gateway).filter(|feed| checked.is_none() || checked == feed.boot())?;
            feed.has_cleared(feeder, now, map.version)
        };
        let compared = |feeder| {
            map.placement(feeder).filter(|it| it.owner == owner).and_then(|_| cleared(&owner, feeder))
        };
        let whole_from = streams[&owner].whole_from;
        let is_refilled = whole_from <= window.minus(HORIZON_WINDOWS);
        let is_away = |it: &u16| {
            map.nodes.get(&Role::Gateway.node(*it)).is_none_or(|info| info.state == NodeState::Down)
        };
        restoring.retain(|feeder, from| {
            let Some(compared) = compared(*feeder) else { return true };
            // An earlier life may have shown what a former holder has yet to hand over. Nobody waits for one that is away.
            let is_gathered = gaps.get(feeder).is_none_or(|it| it.gathered.is_some_and(|at| at <= compared));
            let recent = kept_from..Window::NEVER;
            if !is_gathered && !catalogue.holders(*feeder, &recent).any(|set| set.iter().all(is_away)) {
                return true;
            }
            *from = whole_from.max(kept_from).min(*from);
            if is_refilled {
                *restored_from = (*restored_from).max(*from);
            }
            !is_refilled
        });
        gaps.retain(|feeder, missing| {
            let Some(compared) = compared(*feeder) else { return true };
            // Owner and copy agree on too little if both gateways that have a reading are away.
            if missing.gathered.is_none()
                && map.placement(*feeder).is_some_and(|it| it.epoch <= catalogue.version)
            {
                let recent = kept_from..Window::NEVER;
                // Two that have left have handed everything on, or the catalogue names the loss.
                let is_member = |it: &u16| map.nodes.contains_key(&Role::Gateway.node(*it));
                let pairs = missing.pairs.iter().filter(|pair| pair.iter().any(is_member));
                let mut sets = catalogue.holders(*feeder, &recent).chain(pairs.map(|pair| &pair[..]));
                let first_cleared = |set: &[u16]| set.iter().filter_map(|it| cleared(it, *feeder)).min();
                missing.gathered =
                    sets.try_fold(ClusterTime(0), |all, set| Some(all.max(first_cleared(set)?)));
            }
            let Some(_) = missing.gathered.filter(|gathered| *gathered <= compared) else { return true };
            if is_refilled && missing.from < kept_from {
                leave_unfilled(*feeder, missing.until);
            }
            missing.until = missing.until.min(whole_from);
            !is_refilled
        });
    }
}

#[cfg(test)]
mod tests {
    use nordlicht_core::settings::Droop;
    use nordlicht_core::{NodeInfo, Settings};

    use super::*;

    const START: ClusterTime = ClusterTime(1_800_000_000_000_000);

    /// Feeder 0, and gateways that refill at once. Gateway 0 gets no map after the first, unless it `has_every_map`.
    struct Bench {
        feeds: Feeds,
        now: Mono,
        heads: [Head; 3],
        said: [Watermark; 3],
        has_every_map: bool,
        /// From the coordinators, whenever it hears only one gateway.
        is_cut_off: bool,
    }

    fn map(version: u64, owner: u16) -> Arc<ClusterMap> {
        let placements = vec![Placement { epoch: version, owner, copy: 2, relays: [0; 2] }];
        let (nodes, settings) = (BTreeMap::new(), Settings::new(1, Droop::default()));
        let mut map =
            ClusterMap { version, nodes, placements, owners: Vec::new(), roster_version: 1, settings };
        for gateway in 0..3 {
            let (peer, site) = (([127, 0, 0, 1], 1).into(), String::new());
            let info = NodeInfo { peer, public: None, site, state: NodeState::Up };
            map.nodes.insert(Role::Gateway.node(gateway), info);
        }
        Arc::new(map)
    }

    impl Bench {
        fn new() -> Self {
            let heads = [Head { boot: 1, seq: 0, refilled: 0 }; 3];
            let feeds = Feeds::new(1, [0].into(), map(1, 0), START.window());
            Self {
                feeds,
                now: Mono(0),
                heads,
                said: Default::default(),
                has_every_map: false,
                is_cut_off: false,
            }
        }

        fn window(&self) -> Window {
            ClusterTime(START.0 + self.now.0).window()
        }

        fn run_for_a_second(&mut self, heard: &[u16]) {
            for _ in 0..10 {
                self.now = self.now + Duration::from_millis(100);
                if heard.len() > 1 || !self.is_cut_off {
                    self.feeds.map_current_at = self.window();
                }
                for &gateway in heard {
                    let (head, time) =
                        (&mut self.heads[usize::from(gateway)], ClusterTime(START.0 + self.now.0));
                    let map_version =
                        if gateway == 0 && !self.has_every_map { 1 } else { self.feeds.map.version };
                    let watermark =
                        Watermark { time, map_version, ..self.said[usize::from(gateway)].clone() };
                    head.seq += 1;
                    self.feeds.on_publish(self.now, time, gateway, *head, watermark.into(), true);
                    let catalogue = Catalogue { version: self.feeds.map.version, ..Catalogue::default() };
                    self.feeds.settle(gateway, &catalogue, self.now, time.window());
                    let asked = self.feeds.streams.get_mut(&gateway).and_then(|it| it.refill_due(self.now));
                    if let Some((id, _)) = asked {
                        head.refilled = id;
                    }
                }
            }
        }

        fn is_stale(&self, window: Window) -> bool {
            self.feeds.doubts(self.now, self.window())[0].of(window).next().is_some()
        }
    }

    #[test]
    fn a_former_owner_with_an_old_map_makes_windows_stale_only_when_it_falls_silent() {
        let mut bench = Bench::new();
        bench.run_for_a_second(&[0, 1, 2]);
        bench.feeds.follow([0].into(), &map(2, 1), bench.window());
        bench.heads[1].boot = 2;
        (0..4).for_each(|_| bench.run_for_a_second(&[0, 1, 2]));
        let last_heard = bench.window();
        assert!(!bench.is_stale(last_heard.minus(2)), "the new owner's restart is long over");

        (0..2).for_each(|_| bench.run_for_a_second(&[1]));
        assert!(bench.is_stale(last_heard.minus(2)) && !bench.is_stale(bench.window().minus(2)));
    }

    #[test]
    fn a_backlog_that_a_new_pair_has_saved_is_stale_until_the_old_pair_has_handed_over() {
        let mut bench = Bench::new();
        (0..9).for_each(|_| bench.run_for_a_second(&[0, 1, 2]));
        let long_ago = START.window().plus(5);
        assert!(!bench.is_stale(long_ago));

        bench.feeds.follow([0].into(), &map(2, 1), bench.window());
        (0..2).for_each(|_| bench.run_for_a_second(&[1]));
        assert!(bench.is_stale(long_ago));
        (0..2).for_each(|_| bench.run_for_a_second(&[1, 2]));
        assert!(!bench.is_stale(long_ago));
    }

    #[test]
    fn what_a_former_owner_withholds_is_stale_until_its_successor_has_compared() {
        for is_heard in [true, false] {
            let mut bench = Bench::new();
            (0..9).for_each(|_| bench.run_for_a_second(&[0, 1, 2]));
            let long_ago = START.window().plus(5);
            let mut moved = map(2, 2);
            Arc::make_mut(&mut moved).placements[0].copy = 1;
            bench.feeds.follow([0].into(), &moved, bench.window());
            bench.said[2].uncompared = vec![0];
            bench.run_for_a_second(&[0, 1, 2]);
            assert!(!bench.is_stale(long_ago));

            if is_heard {
                bench.said[0].withheld = vec![(0, long_ago..long_ago.plus(1))];
            } else {
                bench.heads[0].seq += 20;
            }
            bench.run_for_a_second(&[0, 1, 2]);
            let withheld = std::mem::take(&mut bench.said[0].withheld);
            bench.run_for_a_second(&[0, 1, 2]);
            assert!(bench.is_stale(long_ago));

            (bench.said[0].withheld, bench.said[2].uncompared) = (withheld, Vec::new());
            bench.run_for_a_second(&[0, 1, 2]);
            assert!(!bench.is_stale(long_ago));
        }
    }

    #[test]
    fn a_backlog_is_in_doubt_if_a_feeder_leaves_both_holders_in_steps_before_the_first_has_been_compared() {
        for is_compared in [false, true] {
            let mut bench = Bench::new();
            (0..9).for_each(|_| bench.run_for_a_second(&[0, 1, 2]));
            bench.has_every_map = true;
            let stale = [(2, 2, 1), (3, 1, 2)].map(|(version, owner, copy)| {
                let mut moved = map(version, owner);
                Arc::make_mut(&mut moved).placements[0].copy = copy;
                bench.feeds.follow([0].into(), &moved, bench.window());
                if !is_compared || version == 3 {
                    bench.said[usize::from(owner)].uncompared = vec![0];
                }
                (0..4).for_each(|_| bench.run_for_a_second(&[0, 1, 2]));
                bench.is_stale(START.window().plus(5))
            });
            assert_eq!(stale, [false, !is_compared]);
        }
    }

    #[test]
    fn what_an_owner_with_an_old_map_withholds_is_stale() {
        let mut bench = Bench::new();
        (0..9).for_each(|_| bench.run_for_a_second(&[0, 1, 2]));
        let (long_ago, mut newer) = (START.window().plus(5), map(1, 0));
        Arc::make_mut(&mut newer).version = 2;
        bench.feeds.follow([0].into(), &newer, bench.window());
        bench.said[0].withheld = vec![(0, long_ago..long_ago.plus(1))];
        bench.run_for_a_second(&[0, 1, 2]);
        assert_eq!([long_ago, long_ago.plus(1)].map(|it| bench.is_stale(it)), [true, false]);
    }

    #[test]
    fn a_run_of_orders_whose_maps_reach_the_gateways_first_makes_nothing_stale() {
        for gets_maps in [true, false] {
            let mut bench = Bench::new();
            (0..9).for_each(|_| bench.run_for_a_second(&[0, 1, 2]));
            for map_version in 2..20 {
                bench.now = bench.now + Duration::from_millis(100);
                let time = ClusterTime(START.0 + bench.now.0);
                bench.feeds.map_current_at = bench.window();
                assert_eq!(bench.is_stale(bench.window().minus(2)), !gets_maps && map_version > 3);
                for (gateway, head) in (0..).zip(&mut bench.heads) {
                    head.seq += 1;
                    let watermark = Watermark { time, map_version, ..Watermark::default() };
                    bench.feeds.on_publish(bench.now, time, gateway, *head, watermark.into(), true);
                }
                if gets_maps {
                    let newer = ClusterMap { version: map_version, ..ClusterMap::clone(&map(1, 0)) };
                    bench.feeds.follow([0].into(), &newer.into(), bench.window());
                }
            }
        }
    }

    #[test]
    fn an_owner_that_restarts_at_once_leaves_its_last_backlog_in_doubt_until_it_has_compared() {
        let mut bench = Bench::new();
        (0..9).for_each(|_| bench.run_for_a_second(&[0, 1, 2]));
        bench.heads[0].boot = 2;
        let stale = [vec![0], vec![]].map(|uncompared| {
            bench.said[0].uncompared = uncompared;
            bench.run_for_a_second(&[0, 1, 2]);
            bench.is_stale(START.window().plus(5))
        });
        assert_eq!(stale, [true, false]);
    }

    #[test]
    fn a_former_pair_is_not_waited_for_once_both_have_left_the_cluster() {
        let mut bench = Bench::new();
        (0..9).for_each(|_| bench.run_for_a_second(&[0, 1, 2]));
        let mut moved = map(2, 1);
        bench.feeds.follow([0].into(), &moved, bench.window());
        let stale = [0, 2].map(|removed| {
            let map = Arc::make_mut(&mut moved);
            map.nodes.remove(&Role::Gateway.node(removed));
            map.version += 1;
            bench.feeds.follow([0].into(), &moved, bench.window());
            (0..3).for_each(|_| bench.run_for_a_second(&[1]));
            bench.is_stale(START.window().plus(5))
        });
        assert_eq!(stale, [true, false]);
    }

    #[test]
    fn a_move_to_the_copy_lifts_no_doubt_about_the_backlogs_of_an_unheard_owner() {
        let mut bench = Bench::new();
        (0..9).for_each(|_| bench.run_for_a_second(&[0, 1, 2]));
        (0..2).for_each(|_| bench.run_for_a_second(&[1, 2]));
        let long_ago = START.window().plus(5);
        assert!(bench.is_stale(long_ago));

        let mut moved = map(2, 2);
        Arc::make_mut(&mut moved).placements[0].copy = 1;
        bench.feeds.follow([0].into(), &moved, bench.window());
        assert!(bench.is_stale(long_ago));
        bench.run_for_a_second(&[1, 2]);
        assert!(!bench.is_stale(long_ago));
    }

    #[test]
    fn a_backlog_that_an_unheard_owner_may_have_saved_stays_in_doubt_beyond_the_horizon() {
        let mut bench = Bench::new();
        (0..9).for_each(|_| bench.run_for_a_second(&[0, 1, 2]));
        let backlog = bench.window().minus(HORIZON_WINDOWS - 20);
        assert!(!bench.is_stale(backlog));
        (0..9).for_each(|_| bench.run_for_a_second(&[1, 2]));
        let mut moved = map(2, 2);
        Arc::make_mut(&mut moved).placements[0].copy = 1;
        bench.feeds.follow([0].into(), &moved, bench.window());
        assert!(bench.is_stale(backlog));
        bench.run_for_a_second(&[1, 2]);
        assert!(!bench.is_stale(backlog));
    }

    #[test]
    fn an_owner_that_is_cut_off_with_this_aggregator_vouches_for_nothing() {
        for is_cut_off in [false, true] {
            let mut bench = Bench { is_cut_off, ..Bench::new() };
            (0..9).for_each(|_| bench.run_for_a_second(&[0, 1, 2]));
            (0..3).for_each(|_| bench.run_for_a_second(&[0]));
            let windows = [START.window().plus(5), bench.window().minus(5)];
            assert_eq!(windows.map(|window| bench.is_stale(window)), [is_cut_off; 2]);
            bench.run_for_a_second(&[0, 1, 2]);
            assert_eq!(windows.map(|window| bench.is_stale(window)), [false; 2]);
        }
    }

    #[test]
    fn two_unheard_holders_cast_doubt_only_if_they_went_together() {
        for (copy_heard_s, is_doubted) in [(0, true), (1, true), (4, false)] {
            let mut bench = Bench::new();
            bench.run_for_a_second(&[0, 1, 2]);
            bench.run_for_a_second(&[1, 2]);
            bench.feeds.follow([0].into(), &map(2, 1), bench.window());
            (0..copy_heard_s).for_each(|_| bench.run_for_a_second(&[1, 2]));
            (0..2).for_each(|_| bench.run_for_a_second(&[1]));
            let doubts = &bench.feeds.doubts(bench.now, bench.window())[0];
            let causes = Vec::from_iter(doubts.of(bench.window().minus(2)));
            assert_eq!(
                (causes.contains(&StaleCause::CopiesAway), !causes.is_empty()),
                (is_doubted, is_doubted)
            );
        }
    }
}
