//! The streams of one region, and what they prove of each feeder while gateways restart and feeders move.
//!
//! A region depends on its feeders' owners and copies, and on the gateways that a [`Debt`] still waits for. Only those
//! are asked to keep their streams running, and no other can delay a window or make it stale.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use nordlicht_api::reply::StaleCause;
use nordlicht_core::catalogue::{Catalogue, settled_before};
use nordlicht_core::message::windows::{Copied, Watermark, WindowsMessage};
use nordlicht_core::{ClusterMap, ClusterTime, Message, Mono, Outbox, Role};
use nordlicht_wire::{FeederId, LiveBatch, RegionId, Window};

use crate::live::debt::{Debt, Heard, is_member, is_up};
use crate::live::feed::{Feed, Head};
use crate::live::recent::KEPT_WINDOWS;
use crate::window::doubts::{Doubts, RegionDoubts};

/// Once batches are turned off, every device has had an ack that says so, and sent what it held, within so many windows.
const BATCHES_LINGER: u64 = 15;

/// Where a map has a region's feeders.
#[derive(Default)]
struct Placed {
    /// The latest of their placements.
    epoch: u64,
    /// In rising order.
    owners: Vec<u16>,
    /// For each feeder, the place of its owner among those.
    owner_of: Arc<[u32]>,
    /// Owners and copies.
    holders: BTreeSet<u16>,
}

impl Placed {
    fn new(feeders: &[FeederId], map: &ClusterMap) -> Self {
        let placements =
            || feeders.iter().map(|it| map.placement(*it).expect("a map places all of its roster"));
        let owners = Vec::from_iter(BTreeSet::from_iter(placements().map(|it| it.owner)));
        Self {
            epoch: map.epoch_of(feeders),
            owner_of: placements()
                .map(|it| owners.partition_point(|owner| *owner < it.owner) as u32)
                .collect(),
            holders: placements().flat_map(|it| [it.owner, it.copy]).collect(),
            owners,
        }
    }
}

/// Give it every map with [`Self::follow`] before any word that came after it, and each word with [`Self::on_publish`]
/// and then [`Self::settle`].
pub struct Feeds {
    /// Keeps its refills apart from those of earlier times in which this aggregator had the region.
    first_refill: u64,
    /// In rising order.
    feeders: Arc<[FeederId]>,
    map: Arc<ClusterMap>,
    placed: Placed,
    /// The holders by all earlier maps.
    formers: BTreeSet<u16>,
    streams: BTreeMap<u16, Feed>,
    debts: BTreeMap<FeederId, Debt>,
    /// The latest [`Debt::restoring`] that has ended.
    restored_from: Window,
    /// Windows of which the last readings may never be published, since all who had them are down or have lost them.
    stranded: Vec<(FeederId, StaleCause, Range<Window>)>,
    /// The versions of map and catalogue that those are from.
    stranded_by: (u64, u64),
    /// Until then its region's devices may be sending live batches.
    batches_until: Window,
    was_tentative: bool,
}

impl Feeds {
    pub fn new(boot: u64, feeders: Arc<[FeederId]>, map: Arc<ClusterMap>, window: Window) -> Self {
        Self {
            first_refill: (boot >> 2) + (window.0 << 16),
            placed: Placed::new(&feeders, &map),
            debts: feeders.iter().map(|feeder| (*feeder, Debt::of_everything(window))).collect(),
            feeders,
            map,
            formers: BTreeSet::new(),
            streams: BTreeMap::new(),
            restored_from: Window(0),
            stranded: Vec::new(),
            stranded_by: (0, 0),
            batches_until: Window(0),
            was_tentative: false,
        }
    }

    /// Call it all the while that the region's settings allow live batches.
    pub fn expect_batches(&mut self, window: Window) {
        self.batches_until = window.plus(BATCHES_LINGER);
    }

    /// Call it before anything else is told of a later `window`.
    pub fn follow_time(&mut self, window: Window, is_tentative: bool) {
        if std::mem::replace(&mut self.was_tentative, is_tentative) || is_tentative {
            self.debts.values_mut().for_each(|debt| debt.on_tentative_time(window));
        }
    }

    /// For how many windows readings may now wait on their devices.
    pub fn wait(&self, window: Window) -> u64 {
        if window < self.batches_until { LiveBatch::WAIT_WINDOWS } else { 0 }
    }

    pub fn map(&self) -> &Arc<ClusterMap> {
        &self.map
    }

    pub fn feeders(&self) -> &Arc<[FeederId]> {
        &self.feeders
    }

    /// Returns whether any of its feeders has moved or is new.
    pub fn follow(&mut self, feeders: Arc<[FeederId]>, map: &Arc<ClusterMap>, window: Window) -> bool {
        let old = std::mem::replace(&mut self.map, map.clone());
        let has_changed = (feeders.len(), map.epoch_of(&feeders)) != (self.feeders.len(), self.placed.epoch);
        if has_changed {
            // An epoch is the version of the map that made it. In a map that was skipped, any gateway may have owned a
            // feeder. Its copy has then named its commits, unless neither is heard. The catalogue will name its tenure.
            let mut others = Vec::from_iter(self.gateways(None, window));
            others.retain(|it| is_up(&old, *it) || is_up(map, *it));
            let is_unheard = |it: &&u16| self.streams.get(it).is_none_or(|feed| !feed.is_whole_by(window));
            let may_hide_a_pair = others.iter().filter(is_unheard).count() > 1;
            for &feeder in feeders.iter() {
                let both = old.placement(feeder).zip(map.placement(feeder));
                if let Some((was, is)) = both.filter(|(was, is)| was.epoch != is.epoch) {
                    let unseen =
                        if may_hide_a_pair && is.epoch > old.version + 1 { &others[..] } else { &[] };
                    self.debts.entry(feeder).or_default().on_move([was, is], unseen, window);
                }
            }
            self.formers.extend(std::mem::replace(&mut self.placed, Placed::new(&feeders, map)).holders);
        }
        self.feeders = feeders;
        self.streams.retain(|gateway, _| is_member(map, *gateway));
        self.forget(window);
        has_changed
    }

    pub fn follow_catalogue(&mut self, catalogue: &Catalogue, window: Window) {
        let versions = (self.map.version, catalogue.version);
        if std::mem::replace(&mut self.stranded_by, versions) == versions {
            return;
        }
        let is_down = |it: &u16| !is_up(&self.map, *it);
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
        for (&feeder, debt) in &mut self.debts {
            let recent =
                catalogue.tenures(feeder).iter().filter(|it| it.windows.end > settled_before(window));
            let placed = self.map.placement(feeder).map(|it| [it.owner, it.copy]);
            let is_at_hand =
                |holder: &u16| is_up(&self.map, *holder) && placed.is_none_or(|it| it.contains(holder));
            debt.on_tenures(recent, (is_down, is_at_hand), window);
        }
    }

    /// The gateways that the region depends on. Without the catalogue, only those that this aggregator has seen hold it.
    pub fn gateways(&self, catalogue: Option<&Catalogue>, window: Window) -> BTreeSet<u16> {
        let (mut all, recent) = (self.placed.holders.clone(), settled_before(window)..Window::NEVER);
        for (&feeder, debt) in &self.debts {
            all.extend(debt.gateways());
            if let Some(catalogue) = catalogue.filter(|_| debt.has_gap()) {
                all.extend(catalogue.holders(feeder, &recent).flatten());
            }
        }
        all.retain(|gateway| is_member(&self.map, *gateway));
        all
    }

    /// Whether it is known to have had a part in the region since this aggregator took that.
    pub fn has_met(&self, gateway: u16) -> bool {
        self.streams.contains_key(&gateway)
            || self.placed.holders.contains(&gateway)
            || self.formers.contains(&gateway)
    }

    /// Notes one piece of a stream, and returns whether any before it was lost. `all_kept` is about its own windows.
    pub fn on_publish(
        &mut self,
        (now, time): (Mono, ClusterTime),
        gateway: u16,
        head: Head,
        mut watermark: Watermark,
        all_kept: bool,
    ) -> bool {
        let wait = self.wait(time.window());
        let Self { map, streams, debts, feeders, placed: Placed { epoch, .. }, .. } = self;
        let (map, epoch, window) = (&**map, *epoch, time.window());
        let ours = |feeder| map.placement(feeder).filter(|_| feeders.binary_search(&feeder).is_ok());
        // A former owner that isn't heard may still be publishing. Only its copy can tell.
        let is_stray = |it: &Copied| map.placement(it.feeder).is_some_and(|by| by.owner != it.sender);
        let (mut strays, withheld) = (std::mem::take(&mut watermark.copied), watermark.withheld.clone());
        strays.retain(|it| is_stray(it) && ours(it.feeder).is_some());

        let heard = Heard { map, epoch, streams, now, window };
        debts.values_mut().for_each(|debt| debt.before_word(gateway, heard));
        let feed = streams.entry(gateway).or_insert_with(|| Feed::new(self.first_refill));
        feed.wait = wait;
        let (has_restarted, was_heard) = (feed.boot() != Some(head.boot), feed.pause(now).is_some());
        let lacked_from = feed.lacks_if_broken(now, window);
        let has_lost = feed.on_publish(window, head);
        if !all_kept {
            feed.lose(window);
        }
        // The gateway's clock may be ahead.
        watermark.time = watermark.time.min(time.minus(now.since(head.made)));
        feed.hear(head.made, epoch, watermark);

        for stray in &strays {
            debts.entry(stray.feeder).or_default().on_stray([stray.sender, gateway], stray.newest);
        }
        if has_restarted {
            let owned = feeders.iter().filter(|it| map.placement(**it).is_some_and(|it| it.owner == gateway));
            owned.for_each(|feeder| _ = debts.entry(*feeder).or_default());
        }
        let heard = Heard { map, epoch, streams, now, window };
        for (&feeder, debt) in debts.iter_mut() {
            let Some(placed) = map.placement(feeder) else { continue };
            if has_restarted {
                debt.on_restart(gateway, placed, lacked_from, window);
            }
            if has_lost {
                debt.on_loss(gateway, lacked_from, window);
            }
            let commits = |former| strays.iter().any(|it| (it.feeder, it.sender) == (feeder, former));
            debt.after_word((feeder, placed), gateway, (was_heard, commits), heard);
        }
        for (feeder, windows) in withheld {
            if let Some(placed) = ours(feeder) {
                debts.entry(feeder).or_default().on_withheld((feeder, placed), gateway, &windows, heard);
            }
        }
        has_lost
    }

    /// Takes what the newest word of a gateway proves of the feeders that it owns.
    pub fn settle(&mut self, owner: u16, catalogue: &Catalogue, now: Mono, window: Window) {
        let heard = Heard { map: &self.map, epoch: self.placed.epoch, streams: &self.streams, now, window };
        self.debts.retain(|&feeder, debt| {
            if let Some(placed) = self.map.placement(feeder).filter(|it| it.owner == owner)
                && let Some(from) = debt.settle((feeder, placed), catalogue, heard)
            {
                self.restored_from = self.restored_from.max(from);
            }
            !debt.is_paid()
        });
    }

    /// The window from which every feeder has been published again since this aggregator's start.
    pub fn restored_from(&self) -> Window {
        self.debts.values().filter_map(|debt| debt.restoring).fold(self.restored_from, Window::max)
    }

    /// The longest that one of its gateways has not spoken, of those that don't count as silent yet.
    pub fn pause(&self, now: Mono, window: Window) -> Duration {
        let streams = self.gateways(None, window).into_iter().filter_map(|it| self.streams.get(&it));
        streams.filter_map(|feed| feed.pause(now)).max().unwrap_or_default()
    }

    /// The longest [`Feed::unmarked_for`] of its gateways. One that the map has as down may still ack.
    pub fn unmarked_for(&self, now: Mono, window: Window) -> Duration {
        let gateways = self.gateways(None, window).into_iter();
        gateways.filter_map(|it| self.streams.get(&it)?.unmarked_for(now)).max().unwrap_or_default()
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

    /// What the gateways' streams leave open of each feeder.
    pub fn doubts(&self, now: Mono, window: Window) -> RegionDoubts {
        let of_owner = |owner| {
            let mut doubts = Doubts::default();
            match self.streams.get(owner) {
                Some(feed) => feed.doubt(now, window, &mut doubts),
                None => doubts.add(StaleCause::CatchingUp, Window(0)..Window::NEVER),
            }
            doubts
        };
        let Placed { epoch, ref owners, ref owner_of, .. } = self.placed;
        let mut all = RegionDoubts::shared(owners.iter().map(of_owner).collect(), owner_of.clone());
        let place = |feeder| self.feeders.binary_search(feeder).ok();
        let heard = Heard { map: &self.map, epoch, streams: &self.streams, now, window };
        for (place, debt) in self.debts.iter().filter_map(|(feeder, debt)| Some((place(feeder)?, debt))) {
            debt.doubts(heard, |cause, windows| all.add(place, cause, windows));
        }
        for (feeder, cause, windows) in
            self.stranded.iter().filter(|it| it.2.end > window.minus(KEPT_WINDOWS))
        {
            place(feeder).into_iter().for_each(|place| all.add(place, *cause, windows.clone()));
        }
        all
    }

    /// Whether every feeder's owner has just said that it has nothing left to compare.
    pub fn is_compared(&self, now: Mono) -> bool {
        let epochs = self.placed.epoch..=self.placed.epoch;
        self.placed.owners.iter().all(|&owner| {
            let owns = |feeder: &FeederId| self.map.placement(*feeder).is_some_and(|it| it.owner == owner);
            let word = self.streams.get(&owner).and_then(|feed| feed.word(now, &epochs));
            word.is_some_and(|word| !word.uncompared.iter().any(owns))
        })
    }

    pub fn forget(&mut self, window: Window) {
        self.debts.retain(|_, debt| {
            debt.forget(&self.map, window);
            !debt.is_paid()
        });
    }
}

#[cfg(test)]
mod tests {
    use nordlicht_core::catalogue::Tenure;
    use nordlicht_core::settings::Droop;
    use nordlicht_core::{NodeInfo, NodeState, Placement, Settings};
    use nordlicht_wire::HORIZON_WINDOWS;

    use super::*;

    const START: ClusterTime = ClusterTime(1_800_000_000_000_000);

    /// Feeder 0, and gateways that refill at once. Gateway 0 gets no map after the first, unless it `has_every_map`.
    struct Bench {
        feeds: Feeds,
        now: Mono,
        heads: [Head; 3],
        said: [Watermark; 3],
        has_every_map: bool,
        tenures: Vec<Tenure>,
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
            let heads = [Head { boot: 1, seq: 0, refilled: 0, made: Mono(0) }; 3];
            let feeds = Feeds::new(1, [0].into(), map(1, 0), START.window());
            Self {
                feeds,
                now: Mono(0),
                heads,
                said: Default::default(),
                has_every_map: false,
                tenures: Vec::new(),
            }
        }

        fn window(&self) -> Window {
            ClusterTime(START.0 + self.now.0).window()
        }

        fn run_for_a_second(&mut self, heard: &[u16]) {
            self.run(10, heard);
        }

        fn run(&mut self, words: usize, heard: &[u16]) {
            for _ in 0..words {
                self.now = self.now + Duration::from_millis(100);
                for &gateway in heard {
                    let (head, time) =
                        (&mut self.heads[usize::from(gateway)], ClusterTime(START.0 + self.now.0));
                    let epoch = if gateway == 0 && !self.has_every_map { 1 } else { self.feeds.placed.epoch };
                    let watermark = Watermark { time, epoch, ..self.said[usize::from(gateway)].clone() };
                    (head.seq, head.made) = (head.seq + 1, self.now);
                    self.feeds.on_publish((self.now, time), gateway, *head, watermark, true);
                    let (version, tenures) = (self.feeds.map.version, vec![self.tenures.clone()].into());
                    let catalogue = Catalogue { version, tenures, ..Catalogue::default() };
                    self.feeds.follow_catalogue(&catalogue, time.window());
                    self.feeds.settle(gateway, &catalogue, self.now, time.window());
                    let asked = self.feeds.streams.get_mut(&gateway).and_then(|it| it.refill_due(self.now));
                    if let Some((id, _)) = asked {
                        head.refilled = id;
                    }
                }
            }
        }

        fn place(&mut self, version: u64, [owner, copy]: [u16; 2]) {
            let mut moved = map(version, owner);
            Arc::make_mut(&mut moved).placements[0].copy = copy;
            self.feeds.follow([0].into(), &moved, self.window());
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
            bench.place(2, [2, 1]);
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
    fn so_it_is_if_a_slow_disk_lets_the_former_owner_ack_it_only_after_the_move_is_over() {
        let mut bench = Bench { has_every_map: true, ..Bench::new() };
        bench.run_for_a_second(&[0, 1, 2]);
        bench.feeds.follow([0].into(), &map(2, 1), bench.window());
        (0..4).for_each(|_| bench.run_for_a_second(&[0, 1, 2]));
        let long_ago = START.window().plus(5);
        bench.said[0].withheld = vec![(0, long_ago..long_ago.plus(1))];
        let stale = [vec![0], vec![]].map(|uncompared| {
            bench.said[1].uncompared = uncompared;
            bench.run_for_a_second(&[1, 2, 0]);
            bench.is_stale(long_ago)
        });
        assert_eq!(stale, [true, false]);
    }

    #[test]
    fn a_backlog_is_in_doubt_if_a_feeder_leaves_both_holders_in_steps_before_the_first_has_been_compared() {
        for is_compared in [false, true] {
            let mut bench = Bench::new();
            (0..9).for_each(|_| bench.run_for_a_second(&[0, 1, 2]));
            bench.has_every_map = true;
            let stale = [(2, 2, 1), (3, 1, 2)].map(|(version, owner, copy)| {
                bench.place(version, [owner, copy]);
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
    fn a_word_by_placements_that_have_yet_to_arrive_counts_as_silence() {
        let mut bench = Bench::new();
        (0..9).for_each(|_| bench.run_for_a_second(&[0, 1, 2]));
        for tick in 0..18 {
            bench.now = bench.now + Duration::from_millis(100);
            let time = ClusterTime(START.0 + bench.now.0);
            assert_eq!(bench.is_stale(bench.window().minus(2)), tick > 1);
            for (gateway, head) in (0..).zip(&mut bench.heads) {
                (head.seq, head.made) = (head.seq + 1, bench.now);
                let watermark = Watermark { time, epoch: 2, ..Watermark::default() };
                bench.feeds.on_publish((bench.now, time), gateway, *head, watermark, true);
            }
        }
    }

    #[test]
    fn a_region_waits_only_for_gateways_that_have_its_feeders_or_have_yet_to_hand_over() {
        let mut bench = Bench { has_every_map: true, ..Bench::new() };
        let gateways = |bench: &Bench| Vec::from_iter(bench.feeds.gateways(None, bench.window()));
        bench.run_for_a_second(&[0, 1, 2]);
        bench.run(2, &[0, 2]);
        assert_eq!(
            (gateways(&bench), bench.feeds.pause(bench.now, bench.window())),
            (vec![0, 2], Duration::ZERO)
        );

        bench.feeds.follow([0].into(), &map(2, 1), bench.window());
        assert_eq!(gateways(&bench), [0, 1, 2]);
        bench.run_for_a_second(&[0, 1, 2]);
        assert!(gateways(&bench) == [1, 2] && bench.feeds.debts.is_empty());
        (0..3).for_each(|_| bench.run_for_a_second(&[1, 2]));
        assert!((0..30).all(|back| !bench.is_stale(bench.window().minus(back))));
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
    fn a_move_in_good_order_does_not_carry_an_old_doubt_into_the_present() {
        let mut bench = Bench { has_every_map: true, ..Bench::new() };
        (0..9).for_each(|_| bench.run_for_a_second(&[0, 1, 2]));
        bench.heads[0].boot = 2;
        (bench.said[0].uncompared, bench.said[2].uncompared) = (vec![0], vec![0]);
        (0..9).for_each(|_| bench.run_for_a_second(&[0, 1, 2]));
        bench.place(2, [2, 0]);
        bench.run_for_a_second(&[0, 1, 2]);
        assert_eq!([START.window(), bench.window().minus(10)].map(|it| bench.is_stale(it)), [true, false]);
    }

    #[test]
    fn nor_the_doubt_about_a_former_owner_that_stays_away() {
        let mut bench = Bench::new();
        (0..9).for_each(|_| bench.run_for_a_second(&[0, 1, 2]));
        bench.said[2].uncompared = vec![0];
        for (version, owner, copy) in [(2, 2, 1), (3, 2, 1)] {
            (0..9).for_each(|_| bench.run_for_a_second(&[1, 2]));
            bench.place(version, [owner, copy]);
        }
        assert_eq!([START.window(), bench.window().minus(10)].map(|it| bench.is_stale(it)), [true, false]);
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

        bench.place(2, [2, 1]);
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
        bench.place(2, [2, 1]);
        assert!(bench.is_stale(backlog));
        bench.run_for_a_second(&[1, 2]);
        assert!(!bench.is_stale(backlog));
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

    #[test]
    fn a_tenure_that_was_handed_on_casts_no_doubt_while_the_catalogue_still_has_it() {
        let mut bench = Bench { has_every_map: true, ..Bench::new() };
        (0..9).for_each(|_| bench.run_for_a_second(&[0, 1, 2]));
        let tenures = [(bench.window().plus(50), vec![2]), (Window::NEVER, vec![0, 2])];
        bench.tenures = tenures.map(|(end, holders)| Tenure::new(START.window()..end, holders)).into();
        bench.place(2, [2, 0]);
        bench.run_for_a_second(&[0, 1, 2]);
        bench.place(3, [0, 1]);
        bench.said[0].uncompared = vec![0];
        bench.run(2, &[0, 1, 2]);
        assert!(!bench.is_stale(START.window().plus(5)));

        bench.tenures[0].windows.end = bench.window().plus(50);
        bench.place(4, [0, 1]);
        bench.run(2, &[0, 1, 2]);
        assert!(bench.is_stale(START.window().plus(5)), "it has had the feeder again");
    }

    #[test]
    fn a_move_in_good_order_is_not_doubted_for_one_silent_gateway_of_another_feeder() {
        let with_a_neighbour = |version, [owner, copy]: [u16; 2]| {
            let mut map = map(1, 1);
            let ClusterMap { version: own, placements, .. } = Arc::make_mut(&mut map);
            placements.insert(0, Placement { epoch: version, owner, copy, relays: [0; 2] });
            *own = version;
            map
        };
        let feeds = Feeds::new(1, [0, 1].into(), with_a_neighbour(1, [0, 2]), START.window());
        let mut bench = Bench { feeds, has_every_map: true, ..Bench::new() };
        (0..9).for_each(|_| bench.run_for_a_second(&[0, 1, 2]));
        bench.run(5, &[0, 2]);
        bench.feeds.follow([0, 1].into(), &with_a_neighbour(5, [2, 0]), bench.window());
        assert!(!bench.is_stale(bench.window().minus(3)));
    }

    #[test]
    fn a_question_waits_for_a_gateway_whose_time_has_yet_to_step_forward() {
        let mut bench = Bench::new();
        (0..9).for_each(|_| bench.run_for_a_second(&[0, 1, 2]));
        bench.run(2, &[1, 2]);
        let (time, head) = (ClusterTime(START.0 + bench.now.0), bench.heads[0]);
        let word = Watermark { time: ClusterTime(time.0 - 3_000_000), epoch: 1, ..Watermark::default() };
        bench.feeds.on_publish((bench.now, time), 0, Head { seq: head.seq + 1, ..head }, word, true);
        assert_eq!(bench.feeds.unmarked_for(bench.now, bench.window()), Duration::from_millis(200));
    }

    #[test]
    fn and_for_one_that_is_marked_as_down_while_it_hands_over() {
        let mut bench = Bench { has_every_map: true, ..Bench::new() };
        (0..9).for_each(|_| bench.run_for_a_second(&[0, 1, 2]));
        let mut left = map(2, 1);
        Arc::make_mut(&mut left)
            .nodes
            .entry(Role::Gateway.node(0))
            .and_modify(|it| it.state = NodeState::Down);
        bench.feeds.follow([0].into(), &left, bench.window());
        bench.said[0].parting = vec![0];
        bench.run(2, &[0, 1, 2]);
        assert_eq!(bench.feeds.unmarked_for(bench.now, bench.window()), Watermark::NAMED_AFTER);
    }
}
