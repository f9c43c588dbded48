//! A node's side of belonging to the cluster: heartbeats, cluster time, the map and the roster.

mod clock;
mod dating;
mod fetch;
mod own_folder;

use std::sync::Arc;
use std::time::Duration;

pub use clock::Clock;
pub use dating::Made;
use dating::Receivers;
use fetch::Fetcher;
use nordlicht_wire::{FeederId, Window};
use own_folder::OwnFolder;

use crate::folder::{FolderDuty, FolderSeen, needs_committing};
use crate::map_update::MapUpdate;
use crate::message::lease::Stamp;
use crate::message::member::{
    Echo, Heartbeat, MemberMessage, Reached, Report, RosterHeld, SettingsHeld, Waiting, Warning,
};
use crate::message::packed::Trailer;
use crate::message::recovery::ROSTER_SAVED;
use crate::message::roster::RosterAnswer;
use crate::products::Amendment;
use crate::time::TimeBounds;
use crate::{ClusterMap, ClusterTime, Message, Mono, NodeId, NodeState, Outbox, Role, Roster, Witnesses};

/// What a relay without a sure time has learnt from its devices.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ClockReport {
    /// The time by their clocks.
    Time(ClusterTime),
    /// They are there, and can't tell the time.
    NoTime,
    /// The same, and enough of them have rebooted. Each witness has its uptime minus the relay's clock.
    Rebooted(Waiting, Arc<Witnesses>),
}

pub const HEARTBEAT: Duration = Duration::from_millis(100);
/// Until a node has the time and the map, it asks more often.
const FIRST_HEARTBEATS: Duration = Duration::from_millis(40);
/// How often a node checks its time. Two clocks part by at most 0.6 ms in between.
const ECHOES: Duration = Duration::from_millis(290);
/// With so long between two of its heartbeats, a node has been paused.
const PAUSE: Duration = Duration::from_secs(1);
/// How often an aggregator tells the other nodes its clock, by which they [date](Made) what they send it.
const TELLS_CLOCK: Duration = Duration::from_secs(1);
pub const REPORT: Duration = Duration::from_millis(750);
/// Placement acts on these.
const GATEWAY_REPORT: Duration = Duration::from_millis(250);

/// Every role but the coordinator embeds one. It keeps its last map and its time while coordinators are away.
#[derive(Debug)]
pub struct Member {
    me: NodeId,
    boot: u64,
    coordinators: Vec<NodeId>,
    clock: Clock,
    receivers: Receivers,
    /// The peer that was last asked for the time.
    asked: Option<NodeId>,
    /// How many more it asks before devices are told the time. 0 for good once they have been.
    first_asks: u8,
    device_clocks: Clock,
    hears_devices: bool,
    waiting: Option<(Waiting, Arc<Witnesses>)>,
    saved_until: Option<ClusterTime>,
    last_saved: Witnesses,
    fetcher: Fetcher,
    /// None in a role that needs no committed folder.
    folder: Option<OwnFolder>,
    /// The last that it took, and when.
    warning: Option<(Warning, Window)>,
    /// Since then it has had a map, and has not been paused.
    awake_since: Mono,
    next_heartbeat: Mono,
    next_echo: Mono,
    next_telling: Mono,
    next_report: Mono,
    next_counters: Mono,
    left: bool,
}

impl Member {
    pub fn new(me: NodeId, coordinators: Vec<NodeId>, boot: u64) -> Self {
        Self {
            me,
            boot,
            coordinators,
            clock: Clock::default(),
            receivers: Receivers::default(),
            asked: None,
            first_asks: 4,
            device_clocks: Clock::default(),
            hears_devices: false,
            waiting: None,
            saved_until: None,
            last_saved: Witnesses::default(),
            fetcher: Fetcher::new(me),
            folder: needs_committing(me.role).then(OwnFolder::default),
            warning: None,
            awake_since: Mono(0),
            next_heartbeat: Mono(0),
            next_echo: Mono(0),
            next_telling: Mono(0),
            next_report: Mono(0),
            next_counters: Mono(0),
            left: false,
        }
    }

    /// For a gateway whose log has no reading from `until` on. After a blackout, time resumes beyond it.
    pub fn having_saved(self, until: ClusterTime, last_saved: Witnesses) -> Self {
        Self { saved_until: Some(until), last_saved, ..self }
    }

    /// Tell a gateway or aggregator its folder before the first tick, and then often. Until then it states the default.
    pub fn on_folder(&mut self, seen: FolderSeen) -> Option<FolderDuty> {
        let folder = self.folder.as_mut()?;
        folder.seen = seen;
        folder.duty(self.fetcher.current.is_some())
    }

    /// See [`Self::having_saved`].
    pub fn saved_until(&self) -> ClusterTime {
        self.saved_until.unwrap_or_default()
    }

    pub fn on_message(&mut self, now: Mono, from: NodeId, message: MemberMessage, out: &mut Outbox) {
        match message {
            MemberMessage::AskTime { boot, sent } => {
                self.receivers.hear(now, from, boot, sent);
                if let Some(time) =
                    self.sure_time(now).filter(|_| tells_time(self.me) && !self.clock.is_vague())
                {
                    out.send(from, Message::Member(MemberMessage::PeerTime { boot, sent, time }));
                }
                return;
            }
            MemberMessage::PeerTime { boot, sent, time } if boot == self.boot && tells_time(from) => {
                return self.clock.narrow(sent..now, time);
            }
            _ if from.role != Role::Coordinator => return,
            MemberMessage::Echo(echo) if echo.boot == self.boot => self.on_echo(now, from, echo, false, out),
            MemberMessage::TentativeEcho(echo) if echo.boot == self.boot => {
                self.on_echo(now, from, echo, true, out)
            }
            MemberMessage::FolderVerdict { node, boot, verdict } if (node, boot) == (self.me, self.boot) => {
                return self.folder.iter_mut().for_each(|folder| folder.verdict = Some(verdict.clone()));
            }
            _ if self.folder.as_ref().is_some_and(|folder| !folder.is_admitted) => return,
            MemberMessage::Changed { map_version } => self.fetcher.on_offer(now, from, map_version),
            MemberMessage::Map(update, safeguards) => self.on_map(now, update.with(safeguards.0), &[]),
            MemberMessage::AmendedMap(update, amendments, safeguards) => {
                self.on_map(now, update.with(safeguards.0), &amendments)
            }
            MemberMessage::Roster { answer: RosterAnswer::Tables(tables), .. } => {
                self.fetcher.on_tables(tables)
            }
            MemberMessage::Warn(warning) => return self.on_warning(now, warning, out),
            MemberMessage::WarningOver(over) => _ = self.warning.take_if(|it| it.0 == over),
            _ => return,
        }
        self.fetcher.ask(now, out);
    }

    /// Call it at least every 20 ms, or on a gateway with each beat.
    pub fn tick(&mut self, now: Mono, out: &mut Outbox) {
        if self.left || now + self.lead() < self.next_heartbeat {
            return;
        }
        self.fetcher.tick(now, out);
        let (time, map_version) = (self.sure_time(now), self.map().map_or(0, |map| map.version));
        if map_version == 0 || now.since(self.next_heartbeat) >= PAUSE {
            self.awake_since = now;
        }
        let settled = time.is_some() && map_version > 0;
        // A tentative time can last for days, and only devices end it.
        let in_no_hurry = settled || self.time(now).is_some() && map_version > 0 && !self.hears_devices;
        self.next_heartbeat = now + if in_no_hurry { HEARTBEAT } else { FIRST_HEARTBEATS };
        let heartbeat = Heartbeat {
            boot: self.boot,
            sent: now,
            map_version,
            saved_version: 0,
            wants_echo: !settled || now >= self.next_echo,
            place: None,
        };
        if heartbeat.wants_echo {
            self.next_echo = now + ECHOES;
        }
        if let Some(folder) = &self.folder {
            self.tell_coordinators(&MemberMessage::Folder { boot: self.boot, folder: folder.seen }, out);
        }
        self.tell_coordinators(&MemberMessage::Heartbeat(heartbeat), out);
        if let Some((warning, _)) = self.open_warning() {
            self.tell_coordinators(&MemberMessage::Warned(warning), out);
        }
        if self.me.role == Role::Aggregator && now >= self.next_telling {
            self.tell_clock(now, out);
        }
        if self.clock.is_vague() {
            self.ask_a_peer(now, out);
        }
        if settled && !self.clock.is_vague() {
            self.first_asks = 0;
        } else if settled && self.has_its_tables() && !self.clock.is_falling_back() {
            self.first_asks = self.first_asks.saturating_sub(1);
        }
    }

    /// For comparisons with the times of other nodes.
    pub fn bounds(&self, now: Mono) -> Option<TimeBounds> {
        self.clock.bounds(now)
    }

    /// The date for a message that is made now.
    pub fn made(&self, now: Mono, to: NodeId) -> Made {
        self.receivers.date(now, self.bounds(now).unwrap_or_default().earliest, to)
    }

    /// The earliest that another node can have made a message with this date. None without the time.
    pub fn when(&self, now: Mono, made: Made) -> Option<Mono> {
        Some(made.on_clock(self.boot, now, self.bounds(now)?))
    }

    /// Labels windows, and never retreats. None until a coordinator has given the time.
    #[inline]
    pub fn time(&self, now: Mono) -> Option<ClusterTime> {
        self.clock.time(now)
    }

    /// None also while the time is tentative, and so may be far behind the devices' clocks.
    #[inline]
    pub fn sure_time(&self, now: Mono) -> Option<ClusterTime> {
        self.clock.sure_time(now)
    }

    /// None also until peers and devices have had their say on a vague first time. Votes can be read only with the tables.
    pub fn time_for_devices(&self, now: Mono) -> Option<ClusterTime> {
        self.sure_time(now).filter(|_| self.first_asks == 0 || !self.clock.is_vague())
    }

    pub fn time_is_sure(&self) -> bool {
        self.clock.is_sure()
    }

    /// Whether every coordinator, aggregator and gateway runs release 0.6 or later, and none can go back.
    pub fn runs_release_0_6(&self) -> bool {
        self.map().is_some_and(|map| map.settings.safeguards.are_logged())
    }

    /// For coordinators that have no sure time, and for this node if its first time is vague.
    pub fn pass_on_device_clocks(&mut self, now: Mono, clock_report: ClockReport) {
        self.hears_devices = true;
        match clock_report {
            ClockReport::Time(time) => {
                self.device_clocks.start(now, time);
                self.clock.narrow_by_devices(now, time);
            }
            ClockReport::NoTime => self.waiting = None,
            ClockReport::Rebooted(waiting, witnesses) => self.waiting = Some((waiting, witnesses)),
        }
    }

    pub fn map(&self) -> Option<&Arc<ClusterMap>> {
        self.fetcher.current.as_ref().map(|current| &current.map)
    }

    /// For how long it has known of a newer map, and got none.
    pub fn behind_for(&self, now: Mono) -> Duration {
        self.fetcher.behind_since.map_or(Duration::ZERO, |since| now.since(since))
    }

    /// The counts of all the map's feeders. On a gateway all tables follow, and on a relay those that it serves, each
    /// time in a new `Arc` of the same version.
    pub fn roster(&self) -> Option<&Arc<Roster>> {
        self.fetcher.current.as_ref().map(|current| &current.roster)
    }

    /// Since when an enrolment may have replaced its roster.
    pub fn warned_since(&self) -> Option<Window> {
        self.open_warning().map(|(_, since)| since)
    }

    pub fn has_its_tables(&self) -> bool {
        self.fetcher.has_its_tables()
    }

    /// Spares it the fetching of the tables that a `saved` roster has. The caller must check that those are the cluster's.
    pub fn take_tables_of(&mut self, saved: Arc<Roster>) {
        self.fetcher.take_tables_of(saved);
    }

    /// Fetches the table of a feeder that it doesn't serve, and keeps it for a while.
    pub fn want_table(&mut self, feeder: FeederId) {
        self.fetcher.want_table(feeder);
    }

    pub fn report_due(&self, now: Mono) -> bool {
        !self.left && now + self.lead() >= self.next_report
    }

    /// A gateway wakes only for its beats, so it sends with one what would be due just after it.
    fn lead(&self) -> Duration {
        if self.me.role == Role::Gateway { HEARTBEAT / 10 } else { Duration::ZERO }
    }

    /// Sends the report to the aggregators, and the part that placement acts on to the coordinators too.
    /// A gateway's part goes by itself, and more often than its counters.
    pub fn report(&mut self, now: Mono, mut report: Report, out: &mut Outbox) {
        self.next_report = now + if report.gateway.is_some() { GATEWAY_REPORT } else { REPORT };
        let agreed_from = std::mem::take(&mut report.reached.agreed_from);
        let brief = Report {
            gateway: report.gateway.take(),
            aggregator: report.aggregator.clone(),
            disk_failed: report.disk_failed,
            gauges: report
                .gauges
                .get(ROSTER_SAVED)
                .map(|it| (ROSTER_SAVED.to_owned(), *it))
                .into_iter()
                .collect(),
            version: crate::release(),
            reached: Reached { agreed_from, ..Reached::default() }.into(),
            ..Report::default()
        };
        if self.me.role == Role::Relay {
            let Reached { frames, feeders, ref unreached, .. } = *report.reached;
            let reached =
                Reached { frames, feeders, unreached: unreached.clone(), ..Reached::default() }.into();
            self.tell_coordinators(&MemberMessage::Report(Report { reached, ..Report::default() }), out);
        } else if brief.gateway.is_some() || brief.aggregator.is_some() {
            self.tell_coordinators(&MemberMessage::Report(brief.clone()), out);
        }
        let Some(map) = self.map().cloned() else { return };
        report.settings = SettingsHeld::of(&map.settings);
        if let (Some(roster), Some(time)) = (self.roster(), self.time(now)) {
            report.roster = Some(RosterHeld { version: roster.version, window: time.window() });
        }
        report.enrolment_ready = self.warned_since();
        let has_counters = now >= self.next_counters;
        if has_counters {
            self.next_counters = now + (REPORT - GATEWAY_REPORT / 2);
        }
        for (aggregator, _) in map.with_role(Role::Aggregator).filter(|(node, _)| *node != self.me) {
            let made = Trailer(Some(self.made(now, aggregator)));
            for report in [has_counters.then_some(&report), brief.gateway.is_some().then_some(&brief)]
                .into_iter()
                .flatten()
            {
                let mut report = report.clone();
                report.reached.made = made.clone();
                out.send(aggregator, Message::Member(MemberMessage::Report(report)));
            }
        }
    }

    /// Lets the coordinators hand on this node's work without waiting for its silence.
    pub fn leave(&mut self, out: &mut Outbox) {
        self.left = true;
        self.tell_coordinators(&MemberMessage::Leave { boot: self.boot }, out);
    }

    fn on_map(&mut self, now: Mono, update: MapUpdate, amendments: &[Amendment]) {
        self.fetcher.on_update(now, update, amendments);
        if let Some(map) = self.map() {
            self.coordinators = map.with_role(Role::Coordinator).map(|(node, _)| node).collect();
        }
    }

    fn has_roster_of(&self, warning: Warning) -> bool {
        self.roster().is_some_and(|roster| roster.version == warning.roster_version)
    }

    fn open_warning(&self) -> Option<(Warning, Window)> {
        self.warning.filter(|(warning, _)| self.has_roster_of(*warning))
    }

    fn on_warning(&mut self, now: Mono, warning: Warning, out: &mut Outbox) {
        if let Some(time) = self.time(now).filter(|_| self.has_roster_of(warning)) {
            self.warning = self.warning.filter(|it| it.0 == warning).or(Some((warning, time.window())));
            self.tell_coordinators(&MemberMessage::Warned(warning), out);
        }
    }

    fn tell_clock(&mut self, now: Mono, out: &mut Outbox) {
        let Some(map) = self.map().cloned() else { return };
        self.next_telling = now + TELLS_CLOCK;
        for &node in map.nodes.keys().filter(|node| node.role != Role::Coordinator && **node != self.me) {
            out.send(node, Message::Member(MemberMessage::AskTime { boot: self.boot, sent: now }));
        }
    }

    /// A slow path may be slow in one direction only. A relay would pass that error on to its devices.
    fn ask_a_peer(&mut self, now: Mono, out: &mut Outbox) {
        let nodes = self.map().into_iter().flat_map(|map| &map.nodes);
        let up = nodes.filter(|(_, it)| it.state != NodeState::Down).map(|(node, _)| *node);
        let peers = up.filter(|node| tells_time(*node) && *node != self.me);
        self.asked = peers.clone().find(|node| Some(*node) > self.asked).or(peers.min());
        if let Some(peer) = self.asked {
            out.send(peer, Message::Member(MemberMessage::AskTime { boot: self.boot, sent: now }));
        }
    }

    fn on_echo(&mut self, now: Mono, from: NodeId, echo: Echo, tentative: bool, out: &mut Outbox) {
        if let Some(time) = echo.time {
            self.clock.follow(from.index, echo.sent..now, time, tentative, None);
        }
        if tentative || echo.time.is_none() {
            self.testify(now, echo.stamp, |message| out.send(from, Message::Member(message)));
        }
        let is_awake = self.map().is_some() && now.since(self.next_heartbeat) < PAUSE;
        if let Some(time) = self.sure_time(now).filter(|_| is_awake && echo.map_version == 0) {
            let since = ClusterTime(time.0.saturating_sub(now.since(self.awake_since).as_micros() as u64));
            out.send(from, Message::Member(MemberMessage::Awake { since }));
        }
        self.folder.iter_mut().for_each(|folder| folder.is_admitted |= echo.map_version > 0);
        self.fetcher.on_offer(now, from, echo.map_version);
    }

    /// Tells a coordinator that has no sure time all that this node knows about it.
    fn testify(&self, now: Mono, stamp: Stamp, mut tell: impl FnMut(MemberMessage)) {
        let own = self.sure_time(now);
        if let Some(time) = own.or(self.device_clocks.time(now)) {
            tell(MemberMessage::Time { stamp, time, device_clocks: own.is_none() });
        } else if let Some(until) = self.saved_until {
            self.last_saved.pages(0).for_each(|page| tell(MemberMessage::LastSaved(page)));
            tell(MemberMessage::Saved { until });
        } else if self.hears_devices {
            if let Some((waiting, witnesses)) = &self.waiting {
                let uptimes = witnesses.pages((now.0 / 1000).cast_signed());
                uptimes.for_each(|page| tell(MemberMessage::Uptimes { stamp, page }));
                tell(MemberMessage::Rebooted { stamp, waiting: *waiting });
            }
            tell(MemberMessage::NoDeviceClocks { stamp });
        }
    }

    fn tell_coordinators(&self, message: &MemberMessage, out: &mut Outbox) {
        for &coordinator in &self.coordinators {
            out.send(coordinator, Message::Member(message.clone()));
        }
    }
}

/// These roles have a say in the devices' commands or clocks anyway.
fn tells_time(node: NodeId) -> bool {
    matches!(node.role, Role::Controller | Role::Relay)
}
