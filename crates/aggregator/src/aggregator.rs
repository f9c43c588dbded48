//! The aggregator's state machine.

use std::sync::Arc;
use std::time::Duration;

use nordlicht_control::live::LoadMerger;
use nordlicht_core::member::Member;
use nordlicht_core::message::admin::AdminMessage;
use nordlicht_core::message::control::ControlMessage;
use nordlicht_core::message::member::{MemberMessage, Report};
use nordlicht_core::message::power::PowerMessage;
use nordlicht_core::message::sealed::SealedMessage;
use nordlicht_core::message::windows::{FeederWindow, WindowsMessage};
use nordlicht_core::{ClusterTime, Message, Mono, NodeId, Outbox, Role};
use nordlicht_wire::{HORIZON_WINDOWS, WINDOW_MS, Window};

use crate::access::Access;
use crate::balancer::Balancer;
use crate::census::Census;
use crate::chunk::{Chunk, Logged};
use crate::cluster::Cluster;
use crate::feed::{Head, LAST_PIECE_MS};
use crate::feeds::Feeds;
use crate::headcount::Headcount;
use crate::recall::Recall;
use crate::recent::Recent;
use crate::touch::Touch;
use crate::view::{View, is_partial};

/// A window becomes the current one this long after its end, however little has arrived.
const SETTLE_MS: u64 = 700;
/// How far a gateway's or controller's cluster time may be ahead of this node's.
const AHEAD_WINDOWS: u64 = 25;
const SEEN_EVERY: Duration = Duration::from_millis(200);
/// Chunks that wait for the driver. Beyond it the oldest are dropped, and repaired from other aggregators.
const MAX_DUE_CHUNKS: usize = 256;

#[derive(Default)]
struct Counters {
    feeder_windows: u64,
    gaps: u64,
    windows_out_of_range: u64,
    commands_logged: u64,
    commands_out_of_range: u64,
    chunks_dropped: u64,
}

/// What exists once the coordinators have given the time, the map and the roster.
struct Serving {
    census: Arc<Census>,
    /// The first window that an earlier life of this aggregator can't have published.
    started: Window,
    /// From here on, memory holds all that any earlier life can have published.
    known_from: Window,
    feeds: Feeds,
    current: Window,
    next_seen: Mono,
}

impl Serving {
    /// What history may be told of all feeders together.
    fn touch(&self, now: Mono, window: Window) -> Touch {
        let known = Touch { from: self.known_from, ..Touch::ALL };
        self.feeds.touches(now, window, known).of_all(self.feeds.map()).and(known)
    }
}

pub struct Aggregator {
    me: NodeId,
    boot: u64,
    member: Member,
    loads: LoadMerger,
    balancer: Balancer,
    recent: Recent,
    recall: Recall,
    cluster: Cluster,
    access: Access,
    headcount: Headcount,
    serving: Option<Serving>,
    due: Vec<Chunk>,
    counters: Counters,
}

impl Aggregator {
    pub fn new(me: NodeId, coordinators: Vec<NodeId>, boot: u64) -> Self {
        Self {
            me,
            boot,
            member: Member::new(me, coordinators, boot),
            loads: LoadMerger::new(),
            balancer: Balancer::default(),
            recent: Recent::default(),
            recall: Recall::default(),
            cluster: Cluster::default(),
            access: Access::default(),
            headcount: Headcount::default(),
            serving: None,
            due: Vec::new(),
            counters: Counters::default(),
        }
    }

    pub fn member(&self) -> &Member {
        &self.member
    }

    /// [`Message::History`] is for the [`crate::history::Keeper`], and replies are for whoever asked.
    pub fn on_message(&mut self, now: Mono, from: NodeId, message: Message, out: &mut Outbox) {
        match (from.role, message) {
            (_, Message::Member(MemberMessage::Report(report))) => self.on_report(now, from, report),
            (_, Message::Member(message)) => self.member.on_message(now, from, message, out),
            (Role::Coordinator, Message::Admin(AdminMessage::Overview(overview))) => {
                self.cluster.on_overview(now, from, overview, out);
            }
            (Role::Coordinator, Message::Sealed(SealedMessage::Catalogue(update))) => {
                self.cluster.on_catalogue(now, from, *update, out);
            }
            (Role::Controller, Message::Control(ControlMessage::Issued(issued))) => {
                let command = Logged::new(from, &issued);
                self.cluster.on_command(now, command.clone());
                let logged = self.reach(now).is_some() && self.recent.log(command);
                self.counters.commands_logged += u64::from(logged);
                self.counters.commands_out_of_range += u64::from(!logged);
            }
            (Role::Controller, Message::Control(ControlMessage::Recalled { windows, issued })) => {
                let Some(_) = self.reach(now) else { return };
                issued.iter().for_each(|issued| _ = self.recent.log(Logged::new(from, issued)));
                self.recent.mark_logged(self.recall.on_recalled(from, windows));
            }
            (Role::Gateway, Message::Power(PowerMessage::Feeders(feeders))) => {
                self.member.time(now).inspect(|time| self.balancer.on_feeders(time.window(), &feeders));
            }
            (_, Message::Control(message)) => self.loads.on_message(from, &message),
            (
                Role::Gateway,
                Message::Windows(WindowsMessage::Publish { boot, seq, refilled, windows, standing }),
            ) => {
                // What is ignored before the start shows as a gap, and is asked for again.
                let Some(time) = self.reach(now) else { return };
                let all_kept = self.revise(time.window(), &windows);
                let Some(Serving { feeds, .. }) = &mut self.serving else { return };
                let head = Head { boot, seq, refilled };
                self.counters.gaps +=
                    u64::from(feeds.on_publish(now, time, from.index, head, standing, all_kept));
                if let Some(catalogue) = self.cluster.catalogue() {
                    feeds.settle(from.index, catalogue, now, time.window());
                }
            }
            _ => {}
        }
    }

    /// Call it at least every 20 ms.
    pub fn tick(&mut self, now: Mono, out: &mut Outbox) {
        self.member.tick(now, out);
        let (Some(time), Some(map), Some(roster)) =
            (self.member.time(now), self.member.map(), self.member.roster())
        else {
            return;
        };
        self.loads.tick(now, map, out);
        self.access.tick(now);
        let window = time.window();
        self.recent.reach(window, window.plus(AHEAD_WINDOWS));
        let serving = self.serving.get_or_insert_with(|| Serving {
            census: Arc::new(Census::new(roster.clone(), None)),
            started: window,
            known_from: window,
            feeds: Feeds::new(self.boot, map.clone(), window),
            current: Window(0),
            next_seen: now,
        });
        serving.feeds.follow(map, window);
        self.cluster.catalogue().into_iter().for_each(|catalogue| serving.feeds.follow_catalogue(catalogue));
        let restored_from = serving.feeds.restored_from().max(serving.started.minus(HORIZON_WINDOWS));
        serving.known_from = serving.known_from.min(restored_from);
        if serving.census.roster.version != roster.version {
            serving.census = Arc::new(Census::new(roster.clone(), Some(&serving.census)));
        }

        self.balancer.tick(time, map, &serving.census, &mut self.recent, out);

        // A gateway that has not spoken since a window's last piece was due holds that window back, until
        // it speaks or counts as silent. Otherwise a lost piece would pass for silent devices.
        let pause = serving.feeds.pause(now);
        let settle_ms = SETTLE_MS.max(LAST_PIECE_MS + pause.as_millis() as u64);
        serving.current = serving.current.max(Window::of_ms(time.ms().saturating_sub(settle_ms + WINDOW_MS)));
        while self.balancer.has_passed(serving.current.plus(1))
            && is_in(&self.recent, &serving.census, serving.current.plus(1))
        {
            serving.current = serving.current.plus(1);
        }

        let may_hold = |controller| self.cluster.may_hold_a_lease(now, controller, map);
        self.recent.mark_logged(self.recall.tick(window, map, may_hold));

        let seen_due = now >= serving.next_seen;
        serving.feeds.ask(now, seen_due, out);
        if seen_due {
            serving.next_seen = now + SEEN_EVERY;
            serving.feeds.forget(window);
            self.cluster.forget_strangers(map);
            self.recall.ask(out);
            self.recent.pass_on(now, window, serving.touch(now, window), &mut self.due);
            let excess = self.due.len().saturating_sub(MAX_DUE_CHUNKS);
            self.counters.chunks_dropped += self.due.drain(..excess).count() as u64;
        }
    }

    /// The chunks that history should save now.
    pub fn take_chunks(&mut self) -> Vec<Chunk> {
        std::mem::take(&mut self.due)
    }

    /// The parts of the command log that have grown since the last call, as chunks without totals.
    pub fn take_logs(&mut self) -> Vec<Chunk> {
        self.recent.take_logs()
    }

    /// The window that live views show.
    pub fn current(&self) -> Option<Window> {
        self.serving.as_ref().map(|serving| serving.current)
    }

    /// Whether it may have missed an enrolment that counts by now.
    pub fn doubts_roster(&self, now: Mono) -> bool {
        self.member.time(now).is_some_and(|time| self.headcount.touch(time.window()) != Touch::ALL)
    }

    /// A snapshot of all that it knows, once the coordinators have been heard. It copies no totals.
    pub fn view(&self, now: Mono) -> Option<View> {
        let (serving, time) = (self.serving.as_ref()?, self.member.time(now)?);
        let counted = self.headcount.touch(time.window());
        Some(View {
            me: self.me,
            now,
            time,
            map: serving.feeds.map().clone(),
            census: serving.census.clone(),
            chunks: self.recent.snapshot(),
            touches: serving.feeds.touches(now, time.window(), counted),
            started: serving.started,
            known_from: serving.known_from,
            current: serving.current,
            cluster: self.cluster.clone(),
            copies: self.cluster.copies(now, serving.feeds.map()),
            tokens_until: self.access.tokens_until(self.me, serving.feeds.map()),
        })
    }

    /// Sends `report`, with this role's counters added. Call it when [`Member::report_due`].
    pub fn report(&mut self, now: Mono, mut report: Report, out: &mut Outbox) {
        let counters = &self.counters;
        let named = [
            ("aggregator_feeder_windows", counters.feeder_windows),
            ("aggregator_gaps", counters.gaps),
            ("aggregator_windows_out_of_range", counters.windows_out_of_range),
            ("aggregator_commands_logged", counters.commands_logged),
            ("aggregator_commands_out_of_range", counters.commands_out_of_range),
            ("aggregator_chunks_dropped", counters.chunks_dropped),
        ];
        report.counters.extend(named.map(|(name, count)| (name.to_owned(), count)));
        self.cluster.on_report(now, self.me, report.clone());
        self.member.report(now, report, out);
    }

    /// Says goodbye, and returns every chunk that history doesn't have yet.
    pub fn stop(mut self, now: Mono, out: &mut Outbox) -> Vec<Chunk> {
        self.member.leave(out);
        if let (Some(time), Some(serving)) = (self.member.time(now), &self.serving) {
            self.due.extend(self.recent.changed(time.window(), serving.touch(now, time.window())));
        }
        self.due.extend(self.recent.take_logs());
        self.due
    }

    fn on_report(&mut self, now: Mono, from: NodeId, report: Report) {
        if let (Some(serving), Some(theirs)) = (&self.serving, report.roster()) {
            self.headcount.on_report(now, serving.census.roster.version, theirs);
        }
        if let (Some(map), Some(time)) = (self.member.map(), self.member.time(now)) {
            self.access.on_report(now, time, from, &report, map);
        }
        self.cluster.on_report(now, from, report);
    }

    /// The time, with room made for its window and the map followed: after a pause, messages come before the next tick.
    fn reach(&mut self, now: Mono) -> Option<ClusterTime> {
        let time = self.member.time(now)?;
        self.serving.as_mut()?.feeds.follow(self.member.map()?, time.window());
        self.recent.reach(time.window(), time.window().plus(AHEAD_WINDOWS));
        Some(time)
    }

    /// Returns false if a window was too far ahead to keep, and must be asked for again.
    fn revise(&mut self, now: Window, windows: &[FeederWindow]) -> bool {
        let feeders = self.serving.as_ref().map_or(0, |serving| serving.census.feeders());
        self.counters.feeder_windows += windows.len() as u64;
        let mut all_kept = true;
        for new in windows {
            if !self.recent.revise(new, feeders) {
                self.counters.windows_out_of_range += 1;
                all_kept &= new.window < now;
            }
        }
        all_kept
    }
}

/// Whether a window has settled early: no feeder is partial, and 99% of the fleet is counted.
fn is_in(recent: &Recent, census: &Census, window: Window) -> bool {
    let Some(row) = recent.row(window) else { return false };
    let (mut all_devices, mut all_enrolled) = (0, 0);
    for feeder in 0..census.feeders() {
        let (devices, enrolled) = (row.cell(feeder).devices.into(), census.enrolled(feeder, window).into());
        if enrolled > 0 && is_partial(devices, enrolled) {
            return false;
        }
        (all_devices, all_enrolled) = (all_devices + devices, all_enrolled + enrolled);
    }
    all_devices * 100 >= all_enrolled * 99
}
