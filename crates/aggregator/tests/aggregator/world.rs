//! Aggregators with their histories, among a scripted coordinator, gateways and controllers.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use nordlicht_aggregator::chunk::ChunkKey;
use nordlicht_aggregator::history::{HistoryStore, HistoryWriter, Retention};
use nordlicht_aggregator::query::{Part, Question, Subscriptions, Wanted, join_commands, join_windows};
use nordlicht_aggregator::{Aggregator, Unknown, View};
use nordlicht_api::client::Scope;
use nordlicht_api::reply::{Aggregate, CommandPage, Step, WindowPage};
use nordlicht_controller::{Logbook, LogbookFiles};
use nordlicht_core::catalogue::{Catalogue, Change, CheckedDisk, Edit, File, FileId, Seal, settled_before};
use nordlicht_core::disk::MemoryDisk;
use nordlicht_core::map_update::{Edition, MapId, MapUpdate};
use nordlicht_core::member::Made;
use nordlicht_core::message::admin::{AdminMessage, HeldLease, Overview};
use nordlicht_core::message::control::{Basis, ControlMessage, Issued, Standing};
use nordlicht_core::message::history::{HistoryMessage, Recounted};
use nordlicht_core::message::lease::{LeaseMessage, Promises, Stamp, Voters};
use nordlicht_core::message::member::{Echo, GatewayReport, Gathered, MemberMessage, Report, RosterHeld};
use nordlicht_core::message::packed::Trailer;
use nordlicht_core::message::power::{FeederPower, PowerMessage};
use nordlicht_core::message::query::{QueryMessage, Recount};
use nordlicht_core::message::sealed::SealedMessage;
use nordlicht_core::message::windows::{FeederWindow, Publish, RegionWindows, Watermark, WindowsMessage};
use nordlicht_core::settings::Droop;
use nordlicht_core::*;
use nordlicht_wire::{Epoch, Fence, HORIZON_WINDOWS, Window};

/// Feeder `f` has this many devices, is in region `f % 2`, and is owned by gateway `f / 2`.
pub const SIZES: [u32; 4] = [10, 10, 20, 3000];
const TICK: Duration = Duration::from_millis(100);
/// A whole hour, so that coarse windows begin with the test.
const EPOCH_US: u64 = 1_800_000_000_000_000;

pub struct Replica {
    pub aggregator: Aggregator,
    pub store: Arc<HistoryStore>,
    pub writer: HistoryWriter,
    subscriptions: Subscriptions,
    boot: u64,
}

#[derive(Default)]
pub struct Controller {
    pub logbook: Logbook,
    /// The aggregators that it can't reach.
    pub cuts: Vec<usize>,
    files: Option<LogbookFiles>,
}

impl Controller {
    /// One that keeps its logbook on `disk`.
    pub fn on(disk: &Arc<MemoryDisk>) -> Self {
        let mut controller = Self { files: Some(LogbookFiles::new(disk.clone())), ..Self::default() };
        controller.write_logbook();
        controller
    }

    /// Returns what the disk answers.
    fn write_logbook(&mut self) -> Vec<(NodeId, Message)> {
        let Some(files) = &mut self.files else { return Vec::new() };
        self.logbook.take_jobs().into_iter().filter_map(|job| files.perform(job)).collect()
    }
}

#[derive(Default)]
struct Stream {
    seq: u64,
    refilled: [u64; 2],
    pending: Vec<FeederWindow>,
}

pub struct World {
    pub now: Mono,
    pub replicas: [Option<Replica>; 2],
    pub disks: [Arc<MemoryDisk>; 2],
    pub retention: Retention,
    /// How many of each feeder's devices report.
    pub reporting: [u32; 4],
    /// Each has so many readings in a window. All but its first come with the last piece.
    pub slots: u32,
    /// Pairs of (gateway, aggregator) whose messages are lost.
    pub cuts: Vec<(u16, usize)>,
    /// False while gateways have restarted, and not yet compared their copies.
    pub compared: bool,
    /// Each has taken what the other had of its feeders.
    pub has_gathered: bool,
    /// The windows with acked readings that gateways have yet to publish.
    pub withheld: Vec<(u16, Range<Window>)>,
    /// Everything that gateways have saved.
    pub saved: BTreeMap<(Window, u16), Totals>,
    pub catalogue: Catalogue,
    /// How often a gateway has counted a span of the first ten minutes again.
    pub recounts: usize,
    /// The gateways no longer have the files that the aggregators' catalogue says.
    pub has_moved_files: bool,
    /// The version of the catalogue by which they say that they have last deleted a file.
    pub deleted_by: u64,
    /// Supplements, each with the totals that a window has with it.
    pub late: Vec<(FileId, FeederWindow)>,
    /// They answer no request to count again.
    pub withholds_counts: bool,
    pub withholds_seals: bool,
    /// That of the files that are sealed next.
    pub attempt: u64,
    /// The coordinator does nothing about what the aggregators have compared.
    pub ignores_comparisons: bool,
    compared_regions: BTreeSet<u16>,
    /// The length of a sealed period.
    pub period_windows: u64,
    /// The windows of power that gateway 1 would repeat.
    pub powers: Vec<FeederPower>,
    /// How many chunks of them history takes with each tick.
    pub makes_up: usize,
    /// How often gateway 1 has been asked for some.
    pub repeats: usize,
    pub controllers: [Option<Controller>; 2],
    /// The controller that signs a command with each tick, while it runs.
    pub holder: Option<usize>,
    pub activation: i16,
    pub dispatch: (i16, i64),
    pub standing: Standing,
    /// The sequence of every command, by its time.
    pub signed: BTreeMap<u64, u64>,
    /// What the coordinator says of its promises.
    pub promises: Promises,
    /// The aggregators that don't hear the coordinator.
    pub cut_from_coordinator: Vec<usize>,
    /// It tells them its roster.
    pub coordinator_reports: bool,
    streams: BTreeMap<(u16, usize), Stream>,
    pub map: Arc<ClusterMap>,
    pub roster: Roster,
    /// The version that the gateways report.
    pub gateways_roster: u64,
    boots: u64,
}

impl World {
    pub fn new(retention: Retention) -> Self {
        let info = NodeInfo {
            peer: ([127, 0, 0, 1], 1).into(),
            public: None,
            site: "a".into(),
            state: NodeState::Up,
        };
        let nodes = [Role::Gateway, Role::Aggregator, Role::Controller]
            .into_iter()
            .flat_map(|role| [role.node(0), role.node(1)]);
        let placement =
            |feeder: u16| Placement { epoch: 1, owner: feeder / 2, copy: 1 - feeder / 2, relays: [0; 2] };
        let map = ClusterMap {
            version: 1,
            nodes: nodes.chain([Role::Coordinator.node(0)]).map(|node| (node, info.clone())).collect(),
            placements: (0..4).map(placement).collect(),
            owners: vec![Owners { epoch: 1, serving: vec![0, 1], ..Owners::default() }; 2],
            roster_version: 1,
            settings: Settings::new(2, Droop::default()),
        };
        let mut catalogue = Catalogue::default();
        catalogue.follow(1, ClusterTime(EPOCH_US), &map.placements);
        catalogue.disks = (0..2).map(|gateway| (gateway, CheckedDisk::default())).collect();
        let mut world = Self {
            now: Mono(0),
            replicas: [None, None],
            disks: [(); 2].map(|()| Arc::new(MemoryDisk::new())),
            retention,
            reporting: SIZES,
            slots: 1,
            cuts: Vec::new(),
            compared: true,
            has_gathered: true,
            withheld: Vec::new(),
            saved: BTreeMap::new(),
            catalogue,
            recounts: 0,
            has_moved_files: false,
            deleted_by: 0,
            late: Vec::new(),
            withholds_counts: false,
            withholds_seals: false,
            attempt: 1,
            ignores_comparisons: false,
            compared_regions: BTreeSet::new(),
            period_windows: HORIZON_WINDOWS,
            powers: Vec::new(),
            makes_up: usize::MAX,
            repeats: 0,
            controllers: [(); 2].map(|()| Some(Controller::default())),
            holder: None,
            activation: 500,
            dispatch: (0, 0),
            standing: Standing::default(),
            signed: BTreeMap::new(),
            promises: Promises {
                voters: Voters { current: vec![0], ..Voters::default() },
                known: Self::span(0, 0),
                ..Promises::default()
            },
            cut_from_coordinator: Vec::new(),
            coordinator_reports: true,
            streams: BTreeMap::new(),
            map: Arc::new(map),
            roster: Roster::numbered(&SIZES, 2),
            gateways_roster: 1,
            boots: 0,
        };
        (0..2).for_each(|index| world.start(index));
        world.run_s(2.0);
        world
    }

    /// One that has run for `seconds`, and keeps everything.
    pub fn after(seconds: f64) -> Self {
        let mut world = Self::new(Retention::default());
        world.run_s(seconds - 2.0);
        world
    }

    /// The same with periods of a minute, so that the first is final after 700 s, and not 1,240.
    pub fn with_short_periods(seconds: f64) -> Self {
        let mut world = Self { period_windows: 300, ..Self::new(Retention::default()) };
        world.run_s(seconds - 2.0);
        world
    }

    pub fn window(&self) -> Window {
        ClusterTime(EPOCH_US + self.now.0).window()
    }

    /// The windows between two times, in seconds since the test began.
    pub fn span(from_s: u64, to_s: u64) -> Range<Window> {
        let start = ClusterTime(EPOCH_US).window();
        start.plus(from_s * 5)..start.plus(to_s * 5)
    }

    pub fn kill(&mut self, index: usize) {
        self.replicas[index] = None;
        self.disks[index].power_cut();
    }

    pub fn start(&mut self, index: usize) {
        self.boots += 1_000_000;
        let store = Arc::new(HistoryStore::new(self.disks[index].clone()));
        let me = Role::Aggregator.node(index as u16);
        let aggregator = Aggregator::new(me, vec![Role::Coordinator.node(0)], self.boots);
        let writer = HistoryWriter::new(store.clone(), self.retention, self.boots);
        self.replicas[index] = Some(Replica {
            aggregator,
            store,
            writer,
            subscriptions: Subscriptions::default(),
            boot: self.boots,
        });
    }

    pub fn replica(&mut self, index: usize) -> &mut Replica {
        self.replicas[index].as_mut().unwrap()
    }

    pub fn view(&self, index: usize) -> View {
        self.replicas[index].as_ref().unwrap().aggregator.view(self.now).unwrap()
    }

    /// An aggregator's answers for the regions that it serves.
    pub fn ask(
        &self,
        index: usize,
        (scope, ids): (Scope, &[u16]),
        question: &Question,
        told_at: Option<ClusterTime>,
    ) -> Result<Vec<Part>, Unknown> {
        let (view, replica) = (self.view(index), self.replicas[index].as_ref().unwrap());
        let served = view.select(scope, ids).unwrap().regions.into_iter().filter_map(|(region, ids)| {
            Some((view.served(region)?, Wanted { region, ids, not_before: ClusterTime(0), told_at }))
        });
        served
            .map(|(view, wanted)| {
                question.answer(view, (scope, &wanted), &replica.store, &replica.subscriptions)
            })
            .collect()
    }

    pub fn current(&self, index: usize, scope: Scope) -> Result<Vec<Aggregate>, Unknown> {
        let parts = self.ask(index, (scope, &[]), &Question::Window(self.view(index).current), None)?;
        Ok(join_windows(parts.into_iter().map(|part| part.windows).collect()).windows)
    }

    /// Every feeder's windows.
    pub fn read(&self, index: usize, step: Step, range: Range<Window>) -> Result<Vec<Aggregate>, Unknown> {
        self.read_of(index, (Scope::Feeders, &[]), step, range)
    }

    pub fn read_of(
        &self,
        index: usize,
        of: (Scope, &[u16]),
        step: Step,
        range: Range<Window>,
    ) -> Result<Vec<Aggregate>, Unknown> {
        self.pages(index, of, step, range).map(|all| all.windows)
    }

    /// Small pages, joined.
    pub fn pages(
        &self,
        index: usize,
        of: (Scope, &[u16]),
        step: Step,
        range: Range<Window>,
    ) -> Result<WindowPage, Unknown> {
        let (mut all, mut next) = (WindowPage::default(), Some(range.start));
        while let Some(from) = next {
            let question = Question::Windows { step, range: from..range.end, now: self.window(), rows: 25 };
            let page = join_windows(
                self.ask(index, of, &question, None)?.into_iter().map(|it| it.windows).collect(),
            );
            all.windows.extend(page.windows);
            all.gaps.extend(page.gaps);
            next = page.next.map(Window::of_ms);
        }
        Ok(all)
    }

    /// Of region 1, which alone is commanded.
    pub fn commands(&self, index: usize, range: Range<u64>, limit: usize) -> CommandPage {
        let question = Question::Commands { range, now: self.window(), limit };
        let parts = self.ask(index, (Scope::Regions, &[1]), &question, None).unwrap();
        join_commands(parts.into_iter().map(|part| part.commands).collect())
    }

    pub fn set_owners(&mut self, region: usize, serving: &[u16], joining: Option<u16>) {
        let map = Arc::make_mut(&mut self.map);
        map.version += 1;
        map.owners[region] =
            Owners { epoch: map.version, serving: serving.to_vec(), joining, leaving: Vec::new() };
    }

    /// Asserts that an aggregator has every window of `range`, with exactly the totals that were saved.
    pub fn assert_exact(&self, index: usize, step: Step, range: Range<Window>) -> Vec<Aggregate> {
        let read = self.read(index, step, range.clone()).unwrap();
        assert_eq!(read.len() as u64, 4 * (range.end.0 - range.start.0) / step.windows());
        for got in &read {
            let mut sum = Totals::default();
            let parts = self.saved.range((got.window(), 0)..(Window::of_ms(got.window_end), 0));
            parts.filter(|((_, feeder), _)| *feeder == got.id).for_each(|(_, totals)| sum += *totals);
            assert_eq!(
                (got.revision, got.devices, got.watt_eighths, got.frequency_sum_mhz),
                (sum.readings.into(), sum.devices.into(), sum.watt_eighths, sum.frequency_sum_mhz),
                "{got:?}"
            );
            assert_eq!(got.enrolled, u64::from(SIZES[usize::from(got.id)]) * step.windows());
        }
        read
    }

    /// Has a gateway publish that `devices` have reported.
    pub fn publish(&mut self, feeder: u16, window: Window, devices: u32) {
        self.publish_slots(feeder, window, (devices, 1));
    }

    fn publish_slots(&mut self, feeder: u16, window: Window, (devices, slots): (u32, u32)) {
        let totals = Totals {
            readings: devices * slots,
            devices,
            eighths: devices * slots * 8 / self.slots,
            watt_eighths: i64::from(devices) * 8 * ((window.0 % 997) as i64 - 300),
            frequency_sum_mhz: u64::from(devices) * (49_900 + window.0 % 211),
            ..Totals::default()
        };
        self.publish_totals(feeder, window, totals);
    }

    pub fn publish_totals(&mut self, feeder: u16, window: Window, totals: Totals) {
        let saved = self.saved.entry((window, feeder)).or_default();
        *saved = if totals.readings > saved.readings { totals } else { *saved };
        for index in 0..2 {
            let stream = self.streams.entry((feeder / 2, index)).or_default();
            stream.pending.push(FeederWindow { feeder, window, totals });
        }
    }

    pub fn run_s(&mut self, seconds: f64) {
        for _ in 0..(seconds * 10.0).round() as u32 {
            self.now = self.now + TICK;
            // Half of a window's readings are published 200 ms after its end, and the rest 200 ms later.
            let begins_window = self.now.0.is_multiple_of(200_000);
            for (feeder, devices) in (0..).zip(self.reporting).filter(|_| begins_window) {
                self.publish(
                    feeder,
                    self.window().minus(2),
                    if self.slots > 1 { devices } else { devices / 2 },
                );
                self.publish_slots(feeder, self.window().minus(3), (devices, self.slots));
            }
            for (gateway, index) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
                self.speak(gateway, index);
            }
            if !self.withholds_seals {
                self.seal();
            }
            if self.catalogue.closable(&(Window(0)..Window::NEVER)) != *self.catalogue.closed {
                self.edit(Change::Close(Window(0)..Window::NEVER));
            }
            self.command();
            (0..2).for_each(|index| self.tick(index));
        }
    }

    pub fn edit(&mut self, change: Change) {
        let (basis, at) = (self.catalogue.version, ClusterTime(EPOCH_US + self.now.0));
        self.catalogue.apply(basis + 1, &Edit { basis, at, changes: vec![change] });
    }

    /// For each period, one file on both gateways.
    fn seal(&mut self) {
        let (from, settled) = (self.catalogue.cut_until, settled_before(self.window()));
        let first =
            self.saved.range((from, 0)..).next().map_or(settled, |((first, _), _)| *first).min(settled);
        let period = first.minus(first.0 % self.period_windows);
        let (start, until) = (period.max(from), period.plus(self.period_windows));
        if first == settled && from < settled {
            self.catalogue.version += 1;
            self.catalogue.seal(settled, Vec::new());
        } else if until <= settled {
            let readings =
                self.saved.range((start, 0)..(until, 0)).map(|(_, it)| u64::from(it.readings)).sum();
            let (id, seal) =
                (FileId::new(start..until, self.attempt, 0), Seal { readings, ..Seal::default() });
            self.catalogue.version += 1;
            self.catalogue
                .seal(until, vec![File { id, feeders: vec![0, 1, 2, 3].into(), seal, holders: vec![0, 1] }]);
        }
    }

    fn command(&mut self) {
        let time = ClusterTime(EPOCH_US + self.now.0);
        let holder = Role::Controller.node(self.holder.unwrap_or(0) as u16);
        self.controllers
            .iter_mut()
            .flatten()
            .for_each(|controller| controller.logbook.advance(time.window()));
        let (mut overview, mut out) = (Overview::default(), Outbox::default());
        (overview.catalogue_version, overview.time) = (self.catalogue.version, time);
        overview.map_version = self.map.version;
        overview.leader = Some(Role::Coordinator.node(0));
        overview.voters.current = vec![0];
        if let Some(controller) = self.holder.and_then(|index| self.controllers[index].as_mut()) {
            overview.leases.push(HeldLease { region: 1, epoch: Epoch(3), holder });
            self.promises.none_from.insert((1, holder.index), time.window().plus(1));
            let seq = self.signed.len() as u64;
            let issued = Issued {
                region: 1,
                first_feeder: 0,
                last_feeder: 3,
                fence: Fence { epoch: Epoch(3), seq },
                time,
                frequency_mhz: 49_890,
                activation: self.activation,
                dispatch: self.dispatch,
                boost: 0,
                classes: 1,
                limits: Vec::new(),
                basis: Basis::Droop,
                changed: true,
                standing: self.standing.clone(),
            };
            self.signed.insert(time.ms(), seq);
            controller.logbook.enter(issued, &self.map, &mut out);
            controller.write_logbook();
            out.0.retain(|(to, _)| !controller.cuts.contains(&to.index.into()));
        }
        out.0.into_iter().for_each(|(to, message)| self.deliver(holder, to.index.into(), message));
        (self.promises.known.end, self.promises.map_version) = (time.window(), self.map.version);
        for index in 0..2 {
            let roster = Some(RosterHeld { version: self.roster.version, window: time.window() });
            let report = Report { roster, ..Report::default() };
            if self.coordinator_reports {
                self.deliver(
                    Role::Coordinator.node(0),
                    index,
                    Message::Member(MemberMessage::Report(report)),
                );
            }
            let promises = LeaseMessage::Promises(self.promises.clone());
            self.deliver(Role::Coordinator.node(0), index, Message::Lease(promises));
            self.deliver(
                Role::Coordinator.node(0),
                index,
                Message::Admin(AdminMessage::Overview(overview.clone())),
            );
        }
    }

    fn speak(&mut self, gateway: u16, index: usize) {
        let stream = self.streams.entry((gateway, index)).or_default();
        stream.seq += 1;
        let (seq, refilled, windows) = (stream.seq, stream.refilled, std::mem::take(&mut stream.pending));
        let uncompared = if self.compared { Vec::new() } else { vec![gateway * 2, gateway * 2 + 1] };
        let time = ClusterTime(EPOCH_US + self.now.0);
        let regions = self.map.regions_of(index as u16).map(|region| RegionWindows {
            region,
            seq,
            refilled: refilled[usize::from(region)],
            windows: windows.iter().copied().filter(|it| it.feeder % 2 == region).collect(),
            watermark: Watermark {
                time,
                epoch: self.map.epoch_of(&[region, region + 2]),
                uncompared: uncompared.clone(),
                withheld: self.withheld.iter().filter(|(feeder, _)| feeder / 2 == gateway).cloned().collect(),
                ..Watermark::default()
            },
        });
        let regions = regions.collect();
        let gathered =
            (0..2).filter(|_| self.has_gathered).map(|gateway| Gathered { gateway, boot: 0, map_version: 1 });
        let own = Some(GatewayReport {
            time,
            gathered: gathered.collect(),
            deleted_by: self.deleted_by,
            ..GatewayReport::default()
        });
        let mut report = Report { gateway: own, ..Report::default() };
        report.roster = Some(RosterHeld { version: self.gateways_roster, window: self.window() });
        if !self.cuts.contains(&(gateway, index)) {
            let by_receiver = self.replicas[index].as_ref().map(|replica| (replica.boot, self.now));
            let made = Trailer(Some(Made { earliest: time, by_receiver }));
            let publish = WindowsMessage::Publish(Publish {
                boot: 0,
                regions,
                made,
                compared_from: Default::default(),
            });
            report.reached.made = Trailer(Some(Made { earliest: time, by_receiver }));
            let report = MemberMessage::Report(report);
            self.deliver(Role::Gateway.node(gateway), index, Message::Windows(publish));
            self.deliver(Role::Gateway.node(gateway), index, Message::Member(report));
        }
    }

    fn tick(&mut self, index: usize) {
        let (now, mut out) = (self.now, Outbox::default());
        let Some(Replica { aggregator, writer, .. }) = &mut self.replicas[index] else { return };
        aggregator.tick(now, &mut out);
        aggregator.take_chunks().into_iter().for_each(|(region, chunk)| writer.save(region, chunk));
        aggregator.take_logs().into_iter().for_each(|(region, chunk)| writer.save_log(region, chunk));
        aggregator
            .take_repeated(self.makes_up)
            .into_iter()
            .for_each(|repeated| writer.make_up(now, repeated));
        aggregator.view(now).into_iter().for_each(|view| writer.follow(view.assignment()));
        while writer.tick(now, &mut out) {}
        aggregator.want_megawatts(writer.take_unbalanced());
        self.route(index, out);
    }

    pub fn deliver(&mut self, from: NodeId, index: usize, message: Message) {
        if from.role == Role::Coordinator && self.cut_from_coordinator.contains(&index) {
            return;
        }
        let (Some(replica), mut out) = (&mut self.replicas[index], Outbox::default()) else { return };
        match message {
            Message::History(message) => replica.writer.on_message(self.now, from, message, &mut out),
            message => replica.aggregator.on_message(self.now, from, message, &mut out),
        }
        self.route(index, out);
    }

    fn route(&mut self, index: usize, out: Outbox) {
        for (to, message) in out.0 {
            let answer = match message {
                Message::Member(MemberMessage::Heartbeat(beat)) => {
                    let time = Some(ClusterTime(EPOCH_US + self.now.0));
                    MemberMessage::Echo(Echo {
                        boot: beat.boot,
                        sent: beat.sent,
                        time,
                        stamp: Stamp { boot: 1, clock: beat.sent },
                        map_version: self.map.version,
                    })
                }
                Message::Member(MemberMessage::FetchMap { .. }) => {
                    let id = MapId { version: self.map.version, checksum: 0 };
                    let edition =
                        Edition { id, map: self.map.clone(), roster: Arc::new(self.roster.clone()) };
                    MemberMessage::Map(
                        Box::new(MapUpdate::between(None, &edition, Role::Aggregator)),
                        Default::default(),
                    )
                }
                Message::Windows(WindowsMessage::Refill { region, id, from })
                    if !self.cuts.contains(&(to.index, index)) =>
                {
                    self.refill(to.index, index, (region, id), from);
                    continue;
                }
                Message::Control(ControlMessage::Recall { region, from }) => {
                    let reached = self.controllers[usize::from(to.index)]
                        .as_ref()
                        .filter(|it| !it.cuts.contains(&index));
                    if let Some(answer) =
                        reached.and_then(|it| it.logbook.recall(region, from, self.window()))
                    {
                        self.deliver(to, index, Message::Control(answer));
                    }
                    continue;
                }
                Message::Control(ControlMessage::Repeat { region, windows }) => {
                    let (me, mut answers) = (Role::Aggregator.node(index as u16), Outbox::default());
                    let controller = self.controllers[usize::from(to.index)].as_mut();
                    if let Some(controller) = controller.filter(|it| !it.cuts.contains(&index)) {
                        controller.logbook.repeat(me, region, windows, &mut answers);
                        answers.0.extend(controller.write_logbook());
                    }
                    answers.0.into_iter().for_each(|(_, answer)| self.deliver(to, index, answer));
                    continue;
                }
                Message::Query(QueryMessage::Recount(question))
                    if !self.withholds_counts && !self.cuts.contains(&(to.index, index)) =>
                {
                    let answer = HistoryMessage::Recounted(self.recount(question));
                    self.deliver(to, index, Message::History(answer));
                    continue;
                }
                Message::Power(PowerMessage::Repeat { region, windows })
                    if !self.cuts.contains(&(to.index, index)) =>
                {
                    self.repeats += usize::from((to.index, region) == (1, 1));
                    let is_asked = |it: &&FeederPower| {
                        it.feeder == 2 * to.index + region && windows.contains(&it.window)
                    };
                    let feeders = self.powers.iter().filter(is_asked).copied().collect();
                    self.deliver(
                        to,
                        index,
                        Message::Power(PowerMessage::Repeated { region, windows, feeders }),
                    );
                    continue;
                }
                Message::Sealed(SealedMessage::FetchCatalogue(after)) => {
                    let update = SealedMessage::Catalogue(self.catalogue.update(after).unwrap().into());
                    self.deliver(to, index, Message::Sealed(update));
                    continue;
                }
                Message::Sealed(SealedMessage::Comparison(comparison)) => {
                    if self.cut_from_coordinator.contains(&index) || self.ignores_comparisons {
                        continue;
                    } else if !comparison.shortfalls.is_empty() {
                        self.edit(Change::Shortfalls(comparison.shortfalls));
                    } else if !comparison.surpluses.is_empty() {
                        self.edit(Change::Surpluses(comparison.surpluses));
                    } else if self.compared_regions.insert(comparison.region)
                        && self.compared_regions.len() == 2
                    {
                        self.edit(Change::Compared);
                    }
                    continue;
                }
                Message::History(_) if usize::from(to.index) < self.replicas.len() => {
                    self.deliver(Role::Aggregator.node(index as u16), to.index.into(), message);
                    continue;
                }
                _ => continue,
            };
            self.deliver(to, index, Message::Member(answer));
        }
    }

    fn recount(&mut self, question: Recount) -> Recounted {
        let Range { start, end } = ChunkKey::new(Step::Window, question.span).windows();
        let saved = self.saved.range((start, 0)..(end, 0));
        let saved = saved.filter(|((_, feeder), _)| question.feeders.contains(feeder));
        let windows = saved.map(|(&(window, feeder), &totals)| {
            let mut late = self.late.iter().filter(|it| (it.1.window, it.1.feeder) == (window, feeder));
            let late = late.rfind(|(file, _)| question.files.contains(file));
            late.map_or(FeederWindow { feeder, window, totals }, |(_, with_late)| *with_late)
        });
        let has_all =
            if question.files.is_empty() { start >= self.catalogue.cut_until } else { !self.has_moved_files };
        let windows = has_all.then(|| windows.collect());
        self.recounts += usize::from(Self::span(0, 600).contains(&start));
        Recounted { question, windows, damaged: 0 }
    }

    fn refill(&mut self, gateway: u16, index: usize, (region, id): (u16, u64), from: Window) {
        let from = from.max(settled_before(self.window()));
        let stream = self.streams.entry((gateway, index)).or_default();
        let saved = self
            .saved
            .range((from, 0)..)
            .filter(|((_, feeder), _)| *feeder == 2 * gateway + region && self.compared);
        stream.pending.extend(saved.map(|(&(window, feeder), &totals)| FeederWindow {
            feeder,
            window,
            totals,
        }));
        stream.refilled[usize::from(region)] = id;
    }
}
