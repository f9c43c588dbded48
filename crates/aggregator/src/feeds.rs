//! All gateways' streams, and what they prove of each feeder while gateways restart and feeders move.
//!
//! An unbroken stream proves only that this aggregator has what one gateway has published since its start. What
//! was published before that is owed, until the owner says in that same stream that the feeder equals its copy.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use nordlicht_core::message::windows::Standing;
use nordlicht_core::{ClusterMap, ClusterTime, Message, Mono, NodeState, Outbox, Role};
use nordlicht_wire::{FeederId, HORIZON_WINDOWS, Window};

use crate::feed::{Feed, Head};
use crate::recent::{FINAL_WINDOWS, KEPT_WINDOWS};
use crate::touch::{Touch, Touches};

/// Windows of one feeder, from before it changed hands, that this aggregator may lack.
struct Debt {
    /// Where a stream broke off for good, or [`Window::NEVER`].
    from: Window,
    until: Window,
    /// Former owners. Nothing is lacking for as long as their streams go on.
    formers: BTreeSet<u16>,
    /// Two of these have each reading that is lacking.
    keepers: BTreeSet<u16>,
    /// By then all of them but one had passed on what they have.
    gathered: Option<ClusterTime>,
}

pub struct Feeds {
    boot: u64,
    map: Arc<ClusterMap>,
    streams: BTreeMap<u16, Feed>,
    debts: BTreeMap<FeederId, Debt>,
    /// The end of each debt that was settled only when the gateways no longer had its first windows.
    unpaid: BTreeMap<FeederId, Window>,
    /// The window from which each feeder's owner has published it again since this aggregator's start. Those that
    /// reach back to the horizon are in `restored_from` instead.
    restoring: BTreeMap<FeederId, Window>,
    restored_from: Window,
}

impl Feeds {
    pub fn new(boot: u64, map: Arc<ClusterMap>, window: Window) -> Self {
        let (streams, debts, unpaid, restoring, restored_from) = Default::default();
        let mut feeds = Self { boot, map: map.clone(), streams, debts, unpaid, restoring, restored_from };
        for feeder in (0..=FeederId::MAX).take(map.placements.len()) {
            feeds.restoring.insert(feeder, Window::NEVER);
            let anyone = map.with_role(Role::Gateway).map(|(node, _)| node.index);
            feeds.owe(feeder, window, anyone).from = window.minus(HORIZON_WINDOWS);
        }
        feeds
    }

    pub fn map(&self) -> &Arc<ClusterMap> {
        &self.map
    }

    pub fn follow(&mut self, map: &Arc<ClusterMap>, window: Window) {
        if map.version == self.map.version {
            return;
        }
        let old = std::mem::replace(&mut self.map, map.clone());
        let nodes = [&old, map].into_iter().flat_map(|map| map.with_role(Role::Gateway));
        let up: Vec<_> =
            nodes.filter(|(_, it)| it.state != NodeState::Down).map(|(it, _)| it.index).collect();
        let pairs = (0..=FeederId::MAX).zip(old.placements.iter().zip(&map.placements));
        for (feeder, (was, is)) in pairs.filter(|(_, (was, is))| was.epoch != is.epoch) {
            // An epoch is the version of the map that made it. In a map that was skipped, anyone may have held it.
            let unseen = up.iter().copied().filter(|_| is.epoch > old.version + 1);
            let keepers = unseen.clone().chain([was.owner, was.copy, is.owner, is.copy]);
            self.owe(feeder, window, keepers).formers.extend(unseen.chain([was.owner]));
        }
        self.streams.retain(|gateway, _| map.nodes.contains_key(&Role::Gateway.node(*gateway)));
    }

    /// Notes one `Publish`, and returns whether any before it was lost. `all_kept` is about its own windows.
    pub fn on_publish(
        &mut self,
        now: Mono,
        time: ClusterTime,
        gateway: u16,
        head: Head,
        standing: Option<Standing>,
        all_kept: bool,
    ) -> bool {
        let window = time.window();
        let feed = self.streams.entry(gateway).or_insert_with(|| Feed::new(self.boot));
        let broken_off = feed.broken_off_by(head, now, window);
        let gap = feed.on_publish(window, head);
        if !all_kept {
            feed.lose(window);
        }
        feed.hear(now, time, self.map.version, standing);
        if let Some(from) = broken_off {
            self.on_restart(gateway, from, window);
        }
        self.settle(gateway, now, window);
        gap
    }

    /// The window from which every feeder has been published again since this aggregator's start.
    pub fn restored_from(&self) -> Window {
        self.restoring.values().copied().fold(self.restored_from, Window::max)
    }

    /// The longest that a gateway has not spoken, of those that don't count as silent yet.
    pub fn pause(&self, now: Mono) -> Duration {
        self.streams.values().filter_map(|feed| feed.pause(now)).max().unwrap_or_default()
    }

    /// Asks for the refills that are due, and confirms what has arrived if `confirm`.
    pub fn ask(&mut self, now: Mono, confirm: bool, out: &mut Outbox) {
        for (gateway, feed) in &mut self.streams {
            for message in feed.refill_due(now).into_iter().chain(feed.seen().filter(|_| confirm)) {
                out.send(Role::Gateway.node(*gateway), Message::Windows(message));
            }
        }
    }

    /// No gateway's touch reaches beyond `limit`.
    pub fn touches(&self, now: Mono, window: Window, limit: Touch) -> Touches {
        let gateways =
            self.streams.iter().map(|(gateway, feed)| (*gateway, feed.touch(now, window).and(limit)));
        let lacking = |former| {
            self.streams
                .get(former)
                .map_or(window.minus(HORIZON_WINDOWS), |feed| feed.lacks_from(now, window))
        };
        let mut feeders: BTreeMap<_, _> = self
            .unpaid
            .iter()
            .map(|(feeder, until)| (*feeder, Touch { from: *until, ..Touch::ALL }))
            .collect();
        for (feeder, debt) in &self.debts {
            let from = debt.formers.iter().map(lacking).fold(debt.from, Window::min);
            if from < debt.until {
                feeders.entry(*feeder).or_insert(Touch::ALL).hole = Some((from, debt.until));
            }
        }
        Touches { gateways: gateways.collect(), feeders }
    }

    /// Forgets the debts for windows that have left memory.
    pub fn forget(&mut self, window: Window) {
        self.debts.retain(|_, debt| debt.until.plus(KEPT_WINDOWS) > window);
        self.unpaid.retain(|_, until| until.plus(KEPT_WINDOWS) > window);
    }

    fn owe(&mut self, feeder: FeederId, window: Window, keepers: impl IntoIterator<Item = u16>) -> &mut Debt {
        let (formers, none) = Default::default();
        let debt = Debt { from: Window::NEVER, until: window, formers, keepers: none, gathered: None };
        let debt = self.debts.entry(feeder).or_insert(debt);
        (debt.until, debt.gathered) = (window.plus(1), None);
        debt.keepers.extend(keepers);
        debt
    }

    /// A gateway that has restarted doesn't remember what it had published.
    fn on_restart(&mut self, gateway: u16, lacks_from: Window, window: Window) {
        for debt in self.debts.values_mut().filter(|debt| debt.formers.contains(&gateway)) {
            debt.from = debt.from.min(lacks_from);
        }
        let map = self.map.clone();
        for (feeder, it) in (0..=FeederId::MAX).zip(&map.placements).filter(|(_, it)| it.owner == gateway) {
            let debt = self.owe(feeder, window, [it.owner, it.copy]);
            debt.from = debt.from.min(lacks_from);
        }
    }

    /// Takes what the newest word of a gateway proves of the feeders that it owns.
    fn settle(&mut self, owner: u16, now: Mono, window: Window) {
        let Self { map, streams, debts, unpaid, restoring, restored_from, .. } = self;
        let cleared = |gateway: &u16, feeder| streams.get(gateway)?.has_cleared(feeder, now, map.version);
        let compared = |feeder| {
            map.placement(feeder).filter(|it| it.owner == owner).and_then(|_| cleared(&owner, feeder))
        };
        let whole_from = streams[&owner].touch(now, window).from;
        let is_refilled = whole_from <= window.minus(HORIZON_WINDOWS);
        // Gateways keep a window until it is final.
        let kept_from = window.minus(FINAL_WINDOWS);
        restoring.retain(|feeder, from| {
            let Some(_) = compared(*feeder) else { return true };
            *from = whole_from.max(kept_from).min(*from);
            if is_refilled {
                *restored_from = (*restored_from).max(*from);
            }
            !is_refilled
        });
        debts.retain(|feeder, debt| {
            let Some(placed) = map.placement(*feeder).filter(|it| it.owner == owner) else { return true };
            let mut formers = debt.formers.iter().filter(|it| **it != owner).filter_map(|it| streams.get(it));
            if formers.any(|former| former.is_parting(*feeder, placed.epoch, now)) {
                (debt.until, debt.gathered) = (window.plus(1), None);
                return true;
            }
            let Some(compared) = compared(*feeder) else { return true };
            // Owner and copy agree on too little if both gateways that have a reading are away.
            if debt.gathered.is_none() {
                let times: Vec<_> = debt.keepers.iter().filter_map(|it| cleared(it, *feeder)).collect();
                let is_gathered = times.len() + 1 >= debt.keepers.len();
                debt.gathered = times.into_iter().max().filter(|_| is_gathered);
            }
            let Some(_) = debt.gathered.filter(|gathered| *gathered <= compared) else { return true };
            if is_refilled && debt.from < kept_from {
                unpaid.insert(*feeder, debt.until.min(kept_from));
            }
            debt.until = debt.until.min(whole_from);
            !is_refilled
        });
    }
}
