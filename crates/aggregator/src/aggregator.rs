//! The aggregator's state machine.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use nordlicht_core::folder::{FolderDuty, FolderSeen, Verdict};
use nordlicht_core::loads::LoadList;
use nordlicht_core::member::{Made, Member};
use nordlicht_core::message::admin::AdminMessage;
use nordlicht_core::message::control::ControlMessage;
use nordlicht_core::message::lease::LeaseMessage;
use nordlicht_core::message::member::{MemberMessage, Report};
use nordlicht_core::message::power::PowerMessage;
use nordlicht_core::message::sealed::SealedMessage;
use nordlicht_core::message::windows::{FeederWindow, Publish, WindowsMessage};
use nordlicht_core::{ClusterMap, ClusterTime, Message, Mono, NodeId, Outbox, Role, Roster};
use nordlicht_wire::{RegionId, Window};

use crate::cluster::headcount::Headcount;
use crate::cluster::recovery::{ArchivedRoster, Recovery};
use crate::cluster::reports::Cluster;
use crate::live::balancer::Repeated;
use crate::live::feed::Head;
use crate::live::loads::LoadForwarder;
use crate::live::recall::Signers;
use crate::live::region::{OwnedRegion, SETTLE_MS, ended_before};
use crate::query::access::Access;
use crate::query::view::View;
use crate::window::chunk::{Chunk, ChunkKey};
use crate::window::layout::Layout;

const CHORES_EVERY: Duration = Duration::from_millis(180);
/// A third of the time after which a gateway takes an aggregator for unreachable.
const FOLLOW_EVERY: Duration = Duration::from_millis(500);

/// While so many repeated chunks wait for history, only recent ones are asked for. Beyond the second number, those are
/// asked for again later.
const FEW_REPEATED: usize = 32;
const MOST_REPEATED: usize = 2048;

#[derive(Default)]
struct Counters {
    feeder_windows: u64,
    gaps: u64,
    windows_out_of_range: u64,
    commands_logged: u64,
    commands_out_of_range: u64,
}

/// What exists once the coordinators have given the time, the map and the roster.
struct Fleet {
    map: Arc<ClusterMap>,
    roster: Arc<Roster>,
    layout: Arc<Layout>,
    started: Window,
    /// The window for which every region has made room.
    reached: Window,
    reserve_since: Window,
    current: Window,
}

pub struct Aggregator {
    me: NodeId,
    boot: u64,
    member: Member,
    loads: LoadForwarder,
    cluster: Cluster,
    access: Access,
    headcount: Headcount,
    recovery: Recovery,
    fleet: Option<Fleet>,
    regions: BTreeMap<RegionId, OwnedRegion>,
    /// The time of each gateway's newest `Publish`, until that is confirmed.
    seen: BTreeMap<u16, ClusterTime>,
    next_follow: Mono,
    next_chores: Mono,
    /// The window in which the command log was last held against the leases, unless those have changed since.
    leases_checked: Option<Window>,
    signers: Signers,
    due: Vec<(RegionId, Chunk)>,
    repeated: VecDeque<Repeated>,
    counters: Counters,
}

impl Aggregator {
    pub fn new(me: NodeId, coordinators: Vec<NodeId>, boot: u64) -> Self {
        Self {
            me,
            boot,
            member: Member::new(me, coordinators, boot),
            loads: LoadForwarder::default(),
            cluster: Cluster::default(),
            access: Access::default(),
            headcount: Headcount::default(),
            recovery: Recovery::default(),
            fleet: None,
            regions: BTreeMap::new(),
            seen: BTreeMap::new(),
            next_follow: Mono(0),
            next_chores: Mono(0),
            leases_checked: None,
            signers: Signers::default(),
            due: Vec::new(),
            repeated: VecDeque::new(),
            counters: Counters::default(),
        }
    }

    pub fn member(&self) -> &Member {
        &self.member
    }

    /// See [`Member::on_folder`].
    pub fn on_folder(&mut self, seen: FolderSeen) -> Option<FolderDuty> {
        self.member.on_folder(seen)
    }

    /// [`Message::History`] is for the [`crate::history::HistoryWriter`], and replies are for whoever asked.
    pub fn on_message(&mut self, now: Mono, from: NodeId, message: Message, out: &mut Outbox) {
        match (from.role, message) {
            (_, Message::Member(MemberMessage::Report(report))) => self.on_report(now, from, report),
            (
                Role::Coordinator,
                Message::Member(MemberMessage::FolderVerdict { node, verdict: Verdict::Waits(wait), .. }),
            ) if node != self.me => _ = self.cluster.waits.insert(node, (now, wait)),
            (_, Message::Member(message)) => self.member.on_message(now, from, message, out),
            (Role::Coordinator, Message::Admin(AdminMessage::Overview(overview))) => {
                self.cluster.on_overview(now, from, overview, self.member.map(), out);
            }
            (Role::Coordinator, Message::Lease(LeaseMessage::Promises(promises))) => {
                self.signers.on_promises(from.index, promises);
                self.leases_checked = None;
            }
            (Role::Coordinator, Message::Sealed(SealedMessage::Catalogue(update))) => {
                self.cluster.on_catalogue(now, from, *update, out);
            }
            (Role::Controller, Message::Control(ControlMessage::Issued(issued))) => {
                if let Some((time, region)) = self.follow(now).zip(self.regions.get_mut(&issued.region)) {
                    let logged = region.on_issued((now, time), from, &issued);
                    self.counters.commands_logged += u64::from(logged);
                    self.counters.commands_out_of_range += u64::from(!logged);
                }
            }
            (Role::Controller, Message::Control(ControlMessage::Recalled { region, windows, issued })) => {
                if let Some((time, region)) = self.follow(now).zip(self.regions.get_mut(&region)) {
                    region.on_recalled((now, time), from, windows, &issued);
                }
            }
            (Role::Gateway, Message::Power(PowerMessage::Feeders(feeders))) => {
                self.loads.on_power(from);
                let (Some(time), Some(fleet)) = (self.member.time(now), &self.fleet) else { return };
                for power in &feeders {
                    if let Some((region, place)) = fleet.layout.place(power.feeder)
                        && let Some(region) = self.regions.get_mut(&region)
                    {
                        region.balancer.on_feeder(
                            time.window(),
                            (place, region.feeds.feeders().len()),
                            power,
                        );
                    }
                }
            }
            (Role::Controller, Message::Power(PowerMessage::Reach { region, time, reach })) => {
                if let Some(region) = self.regions.get_mut(&region) {
                    region.balancer.recent_headroom.reach.insert(time.window(), reach);
                }
            }
            (Role::Coordinator, Message::Recovery(message)) => self.recovery.on_message(from, message, out),
            (_, Message::Enrolment(message)) => {
                self.member
                    .map()
                    .into_iter()
                    .for_each(|map| crate::cluster::notices::pass_on(from, message.clone(), map, out));
            }
            (Role::Gateway, Message::Power(PowerMessage::Repeated { region, windows, feeders })) => {
                if let Some(region) = self.regions.get_mut(&region) {
                    region.balancer.missed.on_powers(from, &windows, &feeders);
                }
            }
            (Role::Controller, Message::Control(ControlMessage::Repeated { region, windows, issued })) => {
                if let Some(region) = self.regions.get_mut(&region) {
                    region.balancer.missed.on_commands(from, &windows, &issued);
                }
            }
            (Role::Gateway, Message::Control(ControlMessage::Loads { region, loads })) => {
                self.loads.on_datagram(from);
                self.on_loads(now, region, &LoadList::Joined(loads));
            }
            (Role::Gateway, Message::Control(ControlMessage::UnjoinedLoads { region, loads })) => {
                self.loads.on_datagram(from);
                self.on_loads(now, region, &LoadList::Unjoined(loads));
            }
            (Role::Gateway, Message::Control(ControlMessage::StreamedLoads { region, loads })) => {
                self.on_loads(now, region, &LoadList::Joined(loads));
            }
            (Role::Gateway, Message::Control(ControlMessage::StreamedUnjoinedLoads { region, loads })) => {
                self.on_loads(now, region, &LoadList::Unjoined(loads));
            }
            (Role::Gateway, Message::Windows(WindowsMessage::Publish(publish))) => {
                self.on_publish(now, from, publish);
            }
            _ => {}
        }
    }

    /// Call it at least every 40 ms.
    pub fn tick(&mut self, now: Mono, out: &mut Outbox) {
        self.member.tick(now, out);
        self.loads.tick(out);
        let (Some(time), Some(fleet)) = (self.follow(now), &mut self.fleet) else { return };
        let (map, window) = (&fleet.map, time.window());
        let checks_leases = self.leases_checked.replace(window) != Some(window);
        let current_at = self.cluster.currency.at().window();
        let bounds = (now, self.member.bounds(now).unwrap_or_default());
        let (moved_from, unmoved_until) =
            (self.cluster.moved_from(map, bounds), self.cluster.unmoved_until(map, bounds));
        self.headcount.on_current(current_at, &self.cluster.currency.voters);
        self.headcount.warned_since = self.member.warned_since();
        for (&id, region) in &mut self.regions {
            self.cluster
                .catalogue()
                .into_iter()
                .for_each(|catalogue| region.follow_catalogue(catalogue, window));
            (region.moved_from, region.unmoved_until) = (moved_from, unmoved_until);
            region.balancer.missed.is_held_up = self.repeated.len() >= FEW_REPEATED;
            for remade in region.balance((now, time), map, out) {
                if self.repeated.len() < MOST_REPEATED {
                    self.repeated.push_back(Repeated(id, remade));
                } else {
                    region.balancer.missed.add(remade.key.windows());
                }
            }
            region.advance(now, time);
            if checks_leases {
                region.check_leases(window, map, &self.signers);
            }
        }
        let served = self.regions.iter().filter(|(id, _)| map.owners(**id).serving.contains(&self.me.index));
        // Its own regions stand for the others, unless only those wait for live batches.
        let any_batches = map.settings.regions.iter().any(|it| it.batches);
        let at_latest =
            ended_before(time, SETTLE_MS + u64::from(any_batches) * nordlicht_wire::LiveBatch::WAIT_MS);
        let are_typical = served.clone().any(|(id, _)| map.settings.batches(*id) == any_batches);
        let settled = served.map(|(_, region)| region.current).min().filter(|_| are_typical);
        fleet.current = fleet.current.max(settled.unwrap_or(at_latest));

        self.regions.iter_mut().for_each(|(id, region)| region.feeds.ask(now, *id, out));
        if now >= self.next_follow {
            self.next_follow = now + FOLLOW_EVERY;
            let seen = std::mem::take(&mut self.seen);
            let mut followed = BTreeMap::from_iter(seen.keys().map(|gateway| (*gateway, Vec::new())));
            for (&id, region) in &self.regions {
                let gateways = region.feeds.gateways(self.cluster.catalogue(), window).into_iter();
                gateways.for_each(|gateway| followed.entry(gateway).or_default().push(id));
            }
            for (gateway, regions) in followed {
                let follow = WindowsMessage::Follow { regions, seen: seen.get(&gateway).copied() };
                out.send(Role::Gateway.node(gateway), Message::Windows(follow));
            }
        }
        if now >= self.next_chores {
            self.next_chores = now + CHORES_EVERY;
            self.cluster.forget_strangers(map);
            for (&id, region) in &mut self.regions {
                region.recall.ask(id, out);
                self.due.extend(region.pass_on(now, window).into_iter().map(|chunk| (id, chunk)));
            }
        }
    }

    /// The chunks that history should save now. Take them after each tick, and before the next view.
    pub fn take_chunks(&mut self) -> Vec<(RegionId, Chunk)> {
        std::mem::take(&mut self.due)
    }

    /// The parts of the command log that have grown since the last call, as chunks without totals.
    pub fn take_logs(&mut self) -> Vec<(RegionId, Chunk)> {
        let each = self.regions.iter_mut();
        each.flat_map(|(&id, region)| region.recent.take_logs().into_iter().map(move |log| (id, log)))
            .collect()
    }

    /// Asks the gateways for the power of the chunks that history has named.
    pub fn want_megawatts(&mut self, chunks: impl IntoIterator<Item = (RegionId, ChunkKey)>) {
        for (id, key) in chunks {
            self.regions.entry(id).and_modify(|region| region.balancer.missed.add(key.windows()));
        }
    }

    /// What history should make megawatts of. Take it after the logs, and no faster than history can write.
    pub fn take_repeated(&mut self, most: usize) -> Vec<Repeated> {
        self.repeated.drain(..most.min(self.repeated.len())).collect()
    }

    /// The window that live views show.
    pub fn current(&self) -> Option<Window> {
        self.fleet.as_ref().map(|fleet| fleet.current)
    }

    /// Whether it may have missed an enrolment that counts by now.
    pub fn doubts_roster(&self, now: Mono) -> bool {
        self.member.time(now).is_some_and(|time| self.headcount.sure_until(time.window()) != Window::NEVER)
    }

    /// A snapshot of all that it knows, once the coordinators have been heard. It copies no totals.
    pub fn view(&self, now: Mono) -> Option<View> {
        let (fleet, time, bounds) = (self.fleet.as_ref()?, self.member.time(now)?, self.member.bounds(now)?);
        let (roster_until, copies) =
            (self.headcount.sure_until(time.window()), self.cluster.copies((now, bounds), &fleet.map));
        let shared = Arc::new(copies.clone());
        let view = |region: &OwnedRegion| {
            region.view((now, time), roster_until, fleet.roster.clone(), shared.clone())
        };
        Some(View {
            me: self.me,
            now,
            time,
            bounds,
            map: fleet.map.clone(),
            roster: fleet.roster.clone(),
            roster_until,
            recovery_advice: self.recovery.advice.clone(),
            layout: fleet.layout.clone(),
            regions: self.regions.iter().map(|(id, region)| (*id, Arc::new(view(region)))).collect(),
            started: fleet.started,
            reserve_since: fleet.reserve_since,
            current: fleet.current,
            cluster: self.cluster.clone(),
            copies,
            reported: Default::default(),
            is_tentative: !self.member.time_is_sure(),
            tokens_until: self.access.tokens_until(self.me, &fleet.map),
        })
    }

    /// What it offers while the catalogue awaits the roster. Without this call, it says that it can't reach an archive.
    pub fn set_archived_roster(&mut self, archived: ArchivedRoster) {
        self.recovery.archived = archived;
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
        ];
        report.counters.extend(named.map(|(name, count)| (name.to_owned(), count)));
        self.access.add_to(&mut report);
        self.cluster.on_report((now, now), self.me, report.clone());
        self.member.report(now, report, out);
    }

    /// Says goodbye, and returns every chunk that history doesn't have yet.
    pub fn stop(mut self, now: Mono, out: &mut Outbox) -> Vec<(RegionId, Chunk)> {
        self.member.leave(out);
        if let Some(time) = self.member.time(now) {
            self.give_up(now, time.window(), &[]);
        }
        self.due
    }

    fn on_report(&mut self, now: Mono, from: NodeId, mut report: Report) {
        let by_roster = report.roster.map(|it| ClusterTime(it.window.start_ms() * 1000));
        let stated = report.gateway.as_ref().map(|it| it.time).or(by_roster);
        let made =
            report.reached.made.0.or(stated.map(Made::at)).and_then(|made| self.member.when(now, made));
        let made = made.unwrap_or(now);
        if let (Some(map), Some(time)) = (self.member.map(), self.member.time(now)) {
            self.access.on_report((made, time), (self.me, from), &report, map);
            // The sender's clock may be ahead.
            let window = time.minus(now.since(made)).window();
            report
                .roster
                .iter_mut()
                .filter(|_| report.reached.made.0.is_some())
                .for_each(|it| it.window = it.window.min(window));
        }
        if let Some(fleet) = &self.fleet {
            self.cluster.watch_relays(now, from, &report, &fleet.map);
            self.headcount.on_report(now, &fleet.map, (self.me, from), &report);
        }
        self.cluster.on_report((now, made), from, report);
    }

    fn on_loads(&mut self, now: Mono, id: RegionId, loads: &LoadList) {
        let Some(map) = self.member.map() else { return };
        self.loads.on_loads(map, id, loads);
        if let Some(region) = self.regions.get_mut(&id) {
            region.loads.on_loads(now, map, loads);
        }
    }

    /// What comes for a region before this aggregator has taken it shows as a gap, and is asked for again.
    fn on_publish(&mut self, now: Mono, from: NodeId, publish: Publish) {
        let Publish { boot, regions, made, .. } = publish.with_whole_watermarks();
        let (Some(time), Some(fleet)) = (self.follow(now), &self.fleet) else { return };
        let mut has_gap = false;
        for part in regions {
            self.seen.insert(from.index, part.watermark.time);
            let Some(region) = self.regions.get_mut(&part.region) else { continue };
            let (feeders, mut all_kept) = (region.feeds.feeders().len(), true);
            self.counters.feeder_windows += part.windows.len() as u64;
            // What turns up for closed time is late, and no total counts it.
            let is_closed = |it: &&FeederWindow| {
                let catalogue = self.cluster.catalogue().filter(|known| it.window < known.cut_until);
                catalogue.is_some_and(|known| known.is_closed(&[it.feeder], &(it.window..it.window.plus(1))))
            };
            for new in part.windows.iter().filter(|it| !is_closed(it)) {
                match fleet.layout.place(new.feeder).filter(|(of, _)| *of == part.region) {
                    Some((_, place)) if region.recent.revise(new.window, (place, feeders), new.totals) => {}
                    // A window that is too far ahead, or a feeder that is too new, must be asked for again.
                    place => {
                        self.counters.windows_out_of_range += 1;
                        all_kept &= place.is_some() && new.window < time.window();
                    }
                }
            }
            region.recent.close_column();
            let made =
                self.member.when(now, made.0.unwrap_or(Made::at(part.watermark.time))).unwrap_or_default();
            let head = Head { boot, seq: part.seq, refilled: part.refilled, made };
            has_gap |= region.feeds.on_publish((now, time), from.index, head, part.watermark, all_kept);
            if let Some(catalogue) = self.cluster.catalogue() {
                region.feeds.settle(from.index, catalogue, now, time.window());
            }
        }
        self.counters.gaps += u64::from(has_gap);
    }

    /// The time, with room made for its window and the map followed: after a pause, messages come before the next tick.
    fn follow(&mut self, now: Mono) -> Option<ClusterTime> {
        let (time, map, roster) = (self.member.time(now)?, self.member.map()?, self.member.roster()?);
        let (window, mut is_new) = (time.window(), self.fleet.is_none());
        let fleet = self.fleet.get_or_insert_with(|| Fleet {
            map: map.clone(),
            roster: roster.clone(),
            layout: Arc::new(Layout::new(roster)),
            started: window,
            reached: window,
            reserve_since: window,
            current: Window(0),
        });
        if fleet.roster.version != roster.version {
            fleet.roster = roster.clone();
            (fleet.layout, is_new) = (Arc::new(Layout::new(roster)), true);
        }
        let is_tentative = !self.member.time_is_sure();
        if std::mem::replace(&mut fleet.reached, window) != window {
            for region in self.regions.values_mut() {
                region.feeds.follow_time(window, is_tentative);
                region.make_room(window);
            }
        }
        if is_new || fleet.map.version != map.version {
            let [old, new] = [&fleet.map, map].map(|it| &it.settings).map(|it| {
                let armed =
                    Vec::from_iter(it.regions.iter().map(|region| region.armed && !it.emergency_stop));
                (armed, it.limit_w_per_device, &it.feeder_limits_w)
            });
            if old != new {
                fleet.reserve_since = window;
            }
            fleet.map = map.clone();
            let owned = Vec::from_iter(map.regions_of(self.me.index));
            for &id in &owned {
                let feeders = fleet.layout.feeders(id);
                let new = || OwnedRegion::new(id, self.boot, feeders.clone(), map.clone(), window);
                let region = self.regions.entry(id).or_insert_with(new);
                region.feeds.follow_time(window, is_tentative);
                if region.feeds.follow(feeders, map, window) {
                    self.next_follow = now;
                }
                region.enrolled = fleet.layout.enrolled(id);
                region.make_room(window);
            }
            self.give_up(now, window, &owned);
        }
        Some(time)
    }

    fn give_up(&mut self, now: Mono, window: Window, kept: &[RegionId]) {
        for (id, region) in self.regions.extract_if(.., |id, _| !kept.contains(id)) {
            self.due.extend(region.close(now, window).into_iter().map(|chunk| (id, chunk)));
        }
    }
}
