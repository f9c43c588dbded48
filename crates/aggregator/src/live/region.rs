//! What an aggregator keeps in memory of a region that it owns. Taking a region is like starting, for that region alone.

use std::ops::Range;
use std::sync::Arc;

use nordlicht_api::reply::StaleCause;
use nordlicht_core::catalogue::{Catalogue, settled_before};
use nordlicht_core::message::control::{Issued, Standing};
use nordlicht_core::{ClusterMap, ClusterTime, Mono, NodeId, NodeState, Outbox, Role, Roster};
use nordlicht_wire::{FeederId, HORIZON_WINDOWS, RegionId, WINDOW_MS, Window};

use crate::cluster::copies::Copies;
use crate::live::balancer::{Balancer, Remade, make_up};
use crate::live::feed::{LAST_PIECE_MS, open_after};
use crate::live::feeder_loads::FeederLoads;
use crate::live::feeds::Feeds;
use crate::live::recall::{Recall, Signers, whole_by_fences};
use crate::live::recent::Recent;
use crate::live::region_view::{RegionView, is_partial};
use crate::window::chunk::{Chunk, Logged};
use crate::window::doubts::{Doubts, RegionDoubts};
use crate::window::layout::Enrolled;

/// A window becomes the current one this long after its end, however little has arrived.
pub const SETTLE_MS: u64 = 700;
/// How far a gateway's or controller's cluster time may be ahead of this node's.
const AHEAD_WINDOWS: u64 = 25;

/// The newest window that ended this long ago.
pub fn ended_before(time: ClusterTime, ago_ms: u64) -> Window {
    Window::of_ms(time.ms().saturating_sub(ago_ms + WINDOW_MS))
}

pub struct OwnedRegion {
    id: RegionId,
    pub enrolled: Arc<Enrolled>,
    pub feeds: Feeds,
    pub recent: Recent,
    pub recall: Recall,
    pub balancer: Balancer,
    pub loads: FeederLoads,
    /// The first window that this aggregator can't have published before it took the region.
    started: Window,
    /// From here on, memory holds all that it can have published.
    known_from: Window,
    /// After a restore, two gateways that have not been heard may go on acking for any feeder, from this window on.
    strays_from: Window,
    /// From this window on, a map that has yet to arrive may have moved any feeder to gateways that aren't heard.
    pub moved_from: Window,
    /// No such pair had acked anything by this time.
    pub unmoved_until: Mono,
    pub current: Window,
    /// The command with the highest fence, and when it was signed.
    newest: Option<(Mono, Logged)>,
    standing: Arc<Standing>,
}

impl OwnedRegion {
    pub fn new(
        id: RegionId,
        boot: u64,
        feeders: Arc<[FeederId]>,
        map: Arc<ClusterMap>,
        window: Window,
    ) -> Self {
        let (recent, recall, balancer, current, newest, standing) = Default::default();
        let feeds = Feeds::new(boot, feeders, map, window);
        let (started, known_from, strays_from) = (window, window, Window::NEVER);
        Self {
            id,
            enrolled: Arc::default(),
            feeds,
            recent,
            recall,
            balancer,
            loads: FeederLoads::default(),
            started,
            known_from,
            strays_from,
            moved_from: Window::NEVER,
            unmoved_until: Mono(0),
            current,
            newest,
            standing,
        }
    }

    pub fn follow_catalogue(&mut self, catalogue: &Catalogue, window: Window) {
        self.feeds.follow_catalogue(catalogue, window);
        let nodes = &self.feeds.map().nodes;
        let is_away =
            |it: &u16| nodes.get(&Role::Gateway.node(*it)).is_none_or(|it| it.state == NodeState::Down);
        let may_be_a_pair = catalogue.strays(&(window..Window::NEVER)).filter(is_away).count() > 1;
        let undone = catalogue.undone().last().filter(|_| may_be_a_pair);
        self.strays_from = undone.map_or(Window::NEVER, |it| settled_before(it.start));
    }

    pub fn make_room(&mut self, window: Window) {
        self.recent.reach(window, window.plus(AHEAD_WINDOWS));
    }

    /// Returns false if the command's window is not in memory.
    pub fn on_issued(&mut self, (now, time): (Mono, ClusterTime), from: NodeId, issued: &Issued) -> bool {
        let at = Mono(now.0.saturating_sub(time.0.saturating_sub(issued.time.0)));
        let command = Logged::new(from, issued);
        if self.newest.as_ref().is_none_or(|(_, newest)| command.fence > newest.fence) {
            (self.newest, self.standing) = (Some((at, command.clone())), issued.standing.clone().into());
        }
        self.log(command)
    }

    fn log(&mut self, command: Logged) -> bool {
        let window = Window::of_ms(command.time_ms);
        if self.recent.row(window).is_some_and(|row| row.commands.binary_search(&command).is_err()) {
            self.balancer.on_command(window);
        }
        self.recent.log(command)
    }

    pub fn on_recalled(
        &mut self,
        (now, time): (Mono, ClusterTime),
        from: NodeId,
        windows: Range<Window>,
        issued: &[Issued],
    ) {
        for issued in issued {
            self.on_issued((now, time), from, issued);
        }
        let whole = self.recall.on_recalled(from, windows, issued).collect();
        self.mark_logged(whole);
    }

    /// Call it with each window, and whenever `signers` has news.
    pub fn check_leases(&mut self, window: Window, map: &ClusterMap, signers: &Signers) {
        let whole = self.recall.tick(self.id, window, map, signers).collect();
        self.mark_logged(whole);
    }

    fn mark_logged(&mut self, windows: Vec<Window>) {
        self.recent.mark_logged(windows.iter().copied());
        windows.into_iter().for_each(|window| self.balancer.on_logged(window, &self.recent));
    }

    /// Makes the balances of new windows, and of those that it has missed. Returns those that history should make.
    pub fn balance(
        &mut self,
        (now, time): (Mono, ClusterTime),
        map: &ClusterMap,
        out: &mut Outbox,
    ) -> Vec<Remade> {
        if map.settings.batches(self.id) {
            self.feeds.expect_batches(time.window());
        }
        self.balancer.wait = self.feeds.wait(time.window());
        let is_doubted =
            |window| self.feeds.doubts(now, time.window()).iter().any(|it| it.of(window).next().is_some());
        self.balancer.tick(time, (&self.enrolled, is_doubted), &mut self.recent);
        let mut remade = Vec::new();
        let may_have_owned =
            |gateway, from| from < self.started.plus(AHEAD_WINDOWS) || self.feeds.has_met(gateway);
        for answers in self.balancer.missed.tick((now, time.window()), self.id, (map, may_have_owned), out) {
            answers.commands.iter().for_each(|command| _ = self.log(command.clone()));
            let whole = whole_by_fences(&answers.commands).filter(|window| !self.recent.is_logged(*window));
            self.mark_logged(whole.collect());
            remade.extend(make_up(answers, &mut self.recent));
        }
        remade
    }

    /// Moves the current window on, and the first that is known back.
    pub fn advance(&mut self, now: Mono, time: ClusterTime) {
        self.loads.weigh_following(time);
        if self.known_from > settled_before(self.started) {
            let restored_from = self.feeds.restored_from().max(settled_before(self.started));
            self.known_from = self.known_from.min(restored_from);
        }
        // A gateway that has not spoken since a window's last piece was due holds that window back, until
        // it speaks or counts as silent. Otherwise a lost piece would pass for silent devices.
        let wait = self.feeds.wait(time.window());
        if self.current < ended_before(time, SETTLE_MS).minus(wait) {
            let settle_ms =
                SETTLE_MS.max(LAST_PIECE_MS + self.feeds.pause(now, time.window()).as_millis() as u64);
            self.current = self.current.max(ended_before(time, settle_ms).minus(wait));
        }
        while self.balancer.has_passed(self.current.plus(1)) && self.is_in(self.current.plus(1)) {
            self.current = self.current.plus(1);
        }
    }

    /// The chunks that history should have now.
    pub fn pass_on(&mut self, now: Mono, window: Window) -> Vec<Chunk> {
        self.feeds.forget(window);
        let mut due = Vec::new();
        self.recent.pass_on(now, window, &self.doubts_of_all(now, window), &mut due);
        due
    }

    /// Every chunk that history doesn't have yet.
    pub fn close(mut self, now: Mono, window: Window) -> Vec<Chunk> {
        let mut due = self.recent.changed(window, &self.doubts_of_all(now, window));
        due.extend(self.recent.take_logs());
        due
    }

    /// It may have missed an enrolment from `roster_until` on.
    pub fn view(
        &self,
        (now, time): (Mono, ClusterTime),
        roster_until: Window,
        roster: Arc<Roster>,
        copies: Arc<Copies>,
    ) -> RegionView {
        let acks_counted_to = self.acks_counted_to(now, time);
        RegionView {
            id: self.id,
            time,
            current: self.current,
            feeders: self.feeds.feeders().clone(),
            map: self.feeds.map().clone(),
            roster,
            enrolled: self.enrolled.clone(),
            roster_until,
            copies,
            chunks: self.recent.snapshot(),
            doubts: self.doubts(now, time.window()),
            cache: Default::default(),
            started: self.started,
            known_from: self.known_from,
            newest: self.newest.as_ref().map(|(at, command)| (now.since(*at), command.clone())),
            standing: self.standing.clone(),
            recent_headroom: self.balancer.recent_headroom.clone(),
            loads: self.loads.last.clone(),
            acks_counted_to,
            open_from: open_after(acks_counted_to, (now, time)),
        }
    }

    /// The streams speak only for the pairs that the map names. Any other pair may be acking a backlog of any window.
    fn acks_counted_to(&self, now: Mono, time: ClusterTime) -> Mono {
        let unmarked_us = self.feeds.unmarked_for(now, time.window()).as_micros() as u64;
        let by_streams = Mono(now.0.saturating_sub(unmarked_us));
        let is_all_marked = self.moved_from <= time.window().minus(HORIZON_WINDOWS);
        if is_all_marked { by_streams } else { by_streams.min(self.unmoved_until) }
    }

    /// By each feeder's place.
    fn doubts(&self, now: Mono, window: Window) -> RegionDoubts {
        let mut all = self.feeds.doubts(now, window);
        all.add_to_all(StaleCause::Restore, self.strays_from..Window::NEVER);
        all.add_to_all(StaleCause::CutOff, self.moved_from..Window::NEVER);
        all
    }

    /// History grades a row for all feeders together.
    fn doubts_of_all(&self, now: Mono, window: Window) -> Doubts {
        let mut all = Doubts::default();
        all.add(StaleCause::CatchingUp, Window(0)..self.known_from);
        self.doubts(now, window).iter().for_each(|it| all.add_all(it));
        // What leaves the gateways' memory uncompared may never be published, so history has it counted.
        if !self.feeds.is_compared(now) {
            all.add(StaleCause::Handover, Window(0)..Window::NEVER);
        }
        all
    }

    /// Whether a window has settled early: no feeder is partial, and readings cover 99% of the region.
    fn is_in(&self, window: Window) -> bool {
        let Some(row) = self.recent.row(window) else { return false };
        let (mut all_covered, mut all_expected) = (0, 0);
        for (place, enrolled) in self.enrolled.all_at(window).enumerate() {
            let covered = row.cell(place).covered_eighths();
            let expected = 8 * enrolled;
            if expected > 0 && is_partial(covered, expected) {
                return false;
            }
            (all_covered, all_expected) = (all_covered + covered, all_expected + expected);
        }
        all_covered * 100 >= all_expected * 99
    }
}
