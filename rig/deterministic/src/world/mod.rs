//! The loop that moves time, and the demands at the end of a run.

mod edges;
mod faults;
mod maintenance;
mod meters;
mod past;
mod staleness;
mod story;
mod timeliness;
mod totals;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use nordlicht_api::reply::Aggregate;
use nordlicht_core::message::control::ControlMessage;
use nordlicht_core::message::member::MemberMessage;
use nordlicht_core::settings::{Dispatch, Droop};
use nordlicht_core::{ClusterTime, Message, NodeId, NodeInfo, NodeState, Placement, Role, Roster, Settings};
use nordlicht_scenario::Meter;
use nordlicht_state::{Command as Entry, Founding};
use nordlicht_store::Block;
use nordlicht_wire::{Command, FULL_ACTIVATION, FeederId, RegionId, SigningKey, VerifyingKey, Window};
use rand::SeedableRng;
use rand::rngs::SmallRng;
pub use staleness::{first_unmarked_backlog, longest_unshown, newest_windows, stale_times};
pub use story::{StoryAnswers, StoryTally, answers_after, play_story};
use timeliness::Debts;
use totals::{Told, shown};

use crate::constants::{COMMAND_SEED, REGIONS, WALL_AT_START_US};
use crate::fleet::{Home, Surroundings, factory_id};
use crate::log::Log;
use crate::network::{Network, Packet, Payload};
use crate::oracle::{Oracle, Tally};
use crate::party::End;
use crate::plan::Plan;
use crate::reached::is_past;
use crate::server::{Machine, Server};
use crate::substation::Substation;
use crate::twin::{FIRST_TWIN, Twin, TwinPlan};
use crate::{MS, Micros, SECOND, STEP};

/// From the last fault's end until every device must obey. Sampling stops then.
const TO_OBEY: Micros = 4 * SECOND;
/// From then until every reading must be acked, on two disks and published.
const TO_DRAIN: Micros = 6 * SECOND;
/// Totals follow their acks within this time. A run whose last ack comes closer to its end plays on for as long.
const TO_PUBLISH: Micros = 500 * MS;
/// For each device. Their power ignores orders, so a limit that a controller's guess of their headroom can reach would
/// rightly hold an order back.
const LIMIT_W: u32 = 8_000;

pub struct World {
    pub plan: Plan,
    pub network: Network,
    pub servers: Vec<Server>,
    pub homes: Vec<Home>,
    twins: Vec<Twin>,
    /// Those that have power.
    pub substations: BTreeMap<FeederId, Substation>,
    pub founding: Arc<Founding>,
    pub log: Log,
    pub oracle: Oracle,
    pub debts: Debts,
    pub told: Told,
    /// The feeders that some aggregator has found short of a copy at every look since the faults ended.
    pub short: BTreeSet<FeederId>,
    /// How far time had been cut into periods at each look.
    cuts: BTreeMap<Micros, Window>,
    command_key: VerifyingKey,
    verified: BTreeSet<Vec<u8>>,
}

impl World {
    pub fn new(plan: Plan, seed: u64) -> Self {
        let mut rng = SmallRng::seed_from_u64(!seed);
        let info = |id: NodeId| {
            let peer = End::Node(id).address();
            let site = plan.sites.map_or(id.to_string(), |sites| (id.index % sites).to_string());
            (id, NodeInfo { peer, public: Some(peer), site, state: NodeState::Up })
        };
        let sizes = plan.feeders.clone();
        let (roster, mut settings) = (
            Roster::named(&sizes, REGIONS, |numbers| numbers.map(factory_id).collect()),
            Settings { limit_w_per_device: LIMIT_W, ..Settings::new(REGIONS, Droop::default()) },
        );
        plan.batched.iter().for_each(|region| settings.regions[usize::from(*region)].batches = true);
        for region in &mut settings.regions {
            region.dispatch = plan.dispatch_w.map(|power_w| Dispatch {
                power_w,
                earlier_w: 0,
                from: ClusterTime(0),
                until: ClusterTime(2 * WALL_AT_START_US),
                ramp_s: 0,
                reserve_w: 0,
                streamed: None,
                trial: None,
            });
        }
        let feeders = (0..).zip(sizes).flat_map(|(feeder, size)| (0..size).map(move |_| feeder));
        let coordinators = plan.nodes.iter().filter(|node| node.role == Role::Coordinator).count();
        let mut oracle = Oracle::default();
        oracle.majority = coordinators / 2 + 1;
        (oracle.loses_time, oracle.misdates) = (plan.loses_time, plan.misdates);
        oracle.twinned = plan.twins.iter().map(|twin| (twin.home, Vec::new())).collect();
        let twin = |it: &TwinPlan| {
            let feeder = feeders.clone().nth(it.home as usize).expect("a twin has a home");
            Twin::new(
                TwinPlan { bundled: it.bundled && plan.bundled.contains(&feeder), ..*it },
                feeder,
                plan.twins_differ_alike,
            )
        };
        Self {
            twins: plan.twins.iter().map(twin).collect(),
            servers: plan.nodes.iter().map(|id| Server::new(*id, plan.weight, &mut rng)).collect(),
            homes: feeders
                .zip(0..)
                .map(|(feeder, id)| {
                    let mut home =
                        Home::new(feeder, id, Meter::drawn(&plan.meters, seed, id.into()), &mut rng);
                    home.is_voteless = plan.voteless.contains(&id);
                    home
                })
                .collect(),
            founding: Arc::new(Founding {
                archived: None,
                nodes: plan.nodes.iter().copied().map(info).collect(),
                roster,
                settings,
            }),
            log: Log::new(coordinators as u16),
            network: Network::new(rng),
            command_key: SigningKey::from_bytes(&COMMAND_SEED).verifying_key(),
            verified: BTreeSet::new(),
            oracle,
            substations: BTreeMap::new(),
            debts: Debts::default(),
            told: Told::default(),
            short: BTreeSet::new(),
            cuts: BTreeMap::new(),
            plan,
        }
    }

    /// Where the feeders will be when the cluster is founded.
    pub fn first_placements(mut self) -> Vec<Placement> {
        let found =
            Entry::Found { founding: self.founding, at: ClusterTime(WALL_AT_START_US), follows: false };
        self.log.append(&found);
        self.log.cluster().map.placements.clone()
    }

    pub fn run(self) -> Result<Tally, String> {
        self.run_watched(|_| {})
    }

    /// `watch` sees the world after each step.
    pub fn run_watched(mut self, mut watch: impl FnMut(&Self)) -> Result<Tally, String> {
        let changes = self.plan.faults.iter().flat_map(|(during, _)| [during.start, during.end]);
        let changes: BTreeSet<Micros> = changes.chain([0]).map(|at| at.next_multiple_of(STEP)).collect();
        let obeying = self.plan.healed + TO_OBEY;
        if self.plan.thresholds.is_some() {
            self.write_past();
        }
        let (drained, mut acked_in_time) = ((obeying + TO_DRAIN) / STEP * STEP, 0);
        for now in (0..=drained + TO_PUBLISH).step_by(STEP as usize) {
            while let Some(packet) = self.network.next(now) {
                self.deliver(packet);
            }
            self.network.now = now;
            if changes.contains(&now) {
                self.follow_faults();
            }
            if now.is_multiple_of(100 * MS) {
                self.follow_retirements();
            }
            if now == 2 * SECOND {
                self.servers.iter_mut().for_each(|server| server.old_disk = server.disk.snapshot());
            }
            self.step(now <= obeying);
            watch(&self);
            self.oracle.heard.count(now, &self.network.faults);
            if now <= obeying {
                self.time_edge();
                self.count_reverted();
                self.demand_right_way();
                self.demand_no_needless_overruling();
            }
            if now.is_multiple_of(SECOND / 2) {
                self.demand_true_time();
                self.demand_true_claims();
                if self.plan.paged_from.is_some_and(|from| now >= from) {
                    self.demand_whole_pages();
                }
                self.shown(|current| current.minus(4))
                    .iter()
                    .flat_map(|(_, all)| all)
                    .for_each(|it| self.oracle.on_shown(now, it, &self.plan.feeders));
            }
            self.demand_caught_up();
            self.demand_acked_counted();
            if let Some(struck) = self.plan.lone.filter(|_| now < obeying) {
                self.demand_timeliness(struck);
            }
            if let Some((_, before)) = self.plan.drained_by.filter(|(at, _)| *at == now) {
                self.demand_drained(before);
            }
            if now + TO_PUBLISH <= drained {
                acked_in_time = self.oracle.tally.acked;
            }
            if now == obeying {
                self.demand_obedience();
            }
            if now == drained {
                self.demand_all_acked();
            }
            self.oracle.failure.take().map_or(Ok(()), Err)?;
            if now == drained && self.oracle.tally.acked == acked_in_time {
                break;
            }
        }
        self.demand_recovery();
        self.demand_command_logs();
        self.demand_two_copies();
        self.oracle.failure.map_or(Ok(self.oracle.tally), Err)
    }

    fn with_homes(&mut self, sampling: bool, act: impl FnOnce(&mut [Home], &mut Surroundings<'_>)) {
        let Self { network, oracle, command_key, verified, homes, plan, .. } = self;
        act(homes, &mut Surroundings { network, oracle, plan, sampling, command_key, verified });
    }

    fn deliver(&mut self, packet: Packet) {
        match (packet.to, &packet.payload) {
            (End::Device(_, id @ FIRST_TWIN..), Payload::Datagram(bytes)) => {
                let twins = self.twins.iter_mut().filter(|twin| FIRST_TWIN + twin.plan.home == id);
                twins.for_each(|twin| twin.receive(self.network.now, bytes, &mut self.oracle));
            }
            (End::Device(_, id), Payload::Datagram(bytes)) => {
                self.with_homes(false, |homes, around| homes[id as usize].receive(bytes, around));
            }
            (to @ (End::Concentrator(feeder) | End::Uplink(feeder, _)), payload) => {
                if let Some(substation) = self.substations.get_mut(&feeder) {
                    substation.receive(feeder, (packet.from, to), payload, &mut self.network);
                }
            }
            (to, _) => {
                if let Some(index) = self.servers.iter().position(|server| End::Node(server.id) == to) {
                    if let (Payload::Datagram(bytes), true) =
                        (&packet.payload, self.servers[index].is_running())
                    {
                        self.oracle.heard.on_datagram(self.network.now, bytes, &self.network.faults);
                    }
                    self.servers[index].receive(packet, &mut self.network);
                    self.flush(index);
                }
            }
        }
    }

    fn step(&mut self, sampling: bool) {
        if self.network.now.is_multiple_of(10 * MS) {
            self.replicate();
        }
        let now = self.network.now;
        for index in 0..self.servers.len() {
            let server = &mut self.servers[index];
            if server.has_power && server.machine.is_none() {
                server.start(&self.founding, self.plan.thresholds.unwrap_or_default(), &mut self.network);
                match &mut server.machine {
                    Some(Machine::Gateway(_)) => {
                        self.oracle.on_disk(now, server.id.index, &server.durable_blocks(), now)
                    }
                    Some(Machine::Coordinator(it)) => {
                        (it.start.begins, it.start.restore) = (self.log.has_lapsed, self.log.restore.clone())
                    }
                    _ => {}
                }
            }
            while let Some(packet) = server.inbox.pop_front_if(|_| !server.paused) {
                server.receive(packet, &mut self.network);
            }
            server.tick(&mut self.network);
            server
                .tail
                .new_blocks(&server.disk)
                .iter()
                .for_each(|it| self.oracle.on_synced(now, server.id.index, it));
            self.flush(index);
        }
        self.substations.iter_mut().for_each(|(feeder, it)| it.tick(*feeder, &mut self.network));
        self.with_homes(sampling, |homes, around| homes.iter_mut().for_each(|home| home.tick(around)));
        let gateways = self.servers.iter().filter(|server| server.id.role == Role::Gateway).count() as u16;
        for twin in &mut self.twins {
            let unmatched = self.oracle.twinned.insert(twin.plan.home, Vec::new()).unwrap_or_default();
            unmatched.into_iter().for_each(|reading| twin.sample(now, reading, &mut self.oracle));
            if sampling {
                twin.tick(gateways, &mut self.network);
            }
        }
    }

    fn flush(&mut self, index: usize) {
        let (server, now) = (&mut self.servers[index], self.network.now);
        let clock = server.now(now);
        if let Some(Machine::Coordinator(coordinator)) = &mut server.machine {
            coordinator.grants.drain(..).for_each(|grant| self.oracle.on_grant(now, server.id.index, &grant));
            if let Some(time) = coordinator.time(clock) {
                self.log.take_orders(server.id.index, time);
            }
            coordinator.proposals.drain(..).for_each(|command| self.log.propose(server.id.index, &command));
        }
        for (to, mut message) in server.out.0.drain(..) {
            // Reports name no release unless the plan needs that, so that kept seeds keep their messages.
            if let Message::Member(MemberMessage::Report(report)) = &mut message
                && !self.plan.slow.is_empty()
            {
                report.version = [u16::MAX; 3];
            }
            if let Message::Control(ControlMessage::Command { signed, .. }) = &message {
                let command = Command::parse(signed).expect("a command");
                self.oracle.on_issued(now, &command.head, &self.plan);
                self.debts.on_issued(now, &command, &self.plan);
            }
            if let Message::Control(ControlMessage::Loads { loads, .. }) = &message
                && self.network.now < self.plan.healed
            {
                // A new owner has the seats' hellos before it can have heard them, and says that its load is not whole.
                let joins = loads.iter().filter(|it| it.devices == 0).map(|it| it.joined);
                for joined in joins.filter(|it| it.is_whole || it.quiet.seats == 0) {
                    let headroom_w = joined.quiet.headroom.up_w + joined.gone.headroom.up_w;
                    self.oracle.tally.silent_loads += 1;
                    self.oracle.tally.reported_silent_loads += u64::from(headroom_w > 0);
                }
            }
            if self.plan.hides_uptime && matches!(message, Message::Member(MemberMessage::Rebooted { .. })) {
                continue;
            }
            self.told.on_sent([server.id, to], &message, &mut self.oracle.tally);
            self.network.send(End::Node(server.id), End::Node(to), Payload::Message(Box::new(message)));
        }
    }

    /// Elects a leader, and gives the log to the coordinators that it reaches.
    fn replicate(&mut self) {
        let running = |server: &&Server| server.id.role == Role::Coordinator && server.is_running();
        let running: Vec<u16> = self.servers.iter().filter(running).map(|server| server.id.index).collect();
        let network = &self.network;
        let hears = |a: u16, b: u16| {
            let [a, b] = [a, b].map(|index| End::Node(Role::Coordinator.node(index)));
            a == b
                || [network.cut(a, b), network.cut(b, a)]
                    .iter()
                    .all(|cut| cut.is_some_and(|it| it < 100 * MS))
        };
        let reached = |from: u16| running.iter().copied().filter(|to| hears(from, *to)).collect::<Vec<u16>>();
        let can_lead: Vec<u16> =
            running.iter().copied().filter(|it| reached(*it).len() >= self.oracle.majority).collect();
        let followers =
            self.log.leader.filter(|leader| can_lead.contains(leader)).map(reached).unwrap_or_default();
        self.log.elect(network.now, &can_lead, &mut self.network.rng);
        for server in self.servers.iter_mut().filter(|server| server.is_running()) {
            let (now, follows) = (server.now(self.network.now), followers.contains(&server.id.index));
            let Some(Machine::Coordinator(coordinator)) = &mut server.machine else { continue };
            coordinator.on_leader(self.log.term, self.log.leader.filter(|_| follows));
            if follows {
                server.applied = self.log.states.len() - 1;
            }
            if server.told.replace(server.applied) != Some(server.applied) {
                coordinator.on_state(now, self.log.states[server.applied].clone(), &mut server.out);
            }
        }
    }

    /// What [`shown`] gives for each running aggregator.
    fn shown(&self, first: impl Fn(Window) -> Window) -> Vec<(RegionId, Vec<Aggregate>)> {
        let views = self.servers.iter().filter(|server| server.is_running()).filter_map(|server| {
            let Some(Machine::Aggregator(aggregator)) = &server.machine else { return None };
            aggregator.view(server.now(self.network.now))
        });
        views.flat_map(|view| shown(&view, &first)).collect()
    }

    /// A tentative time may be behind. Otherwise the error is that of the devices' links, and drift.
    fn demand_true_time(&mut self) {
        let now = self.network.now;
        let most_us = (400 * MS + now / 500) as i64;
        let least_us = -most_us - self.plan.device_clocks_delay() as i64;
        for server in self.servers.iter().filter(|_| !self.plan.loses_time) {
            let (Some(Machine::Coordinator(coordinator)), clock) = (&server.machine, server.now(now)) else {
                continue;
            };
            let Some(time) = coordinator.time(clock) else { continue };
            let error_us = time.0.wrapping_sub(WALL_AT_START_US + now).cast_signed();
            let is_true = error_us <= most_us && (error_us >= least_us || coordinator.is_tentative(clock));
            self.oracle.require(is_true, now, || format!("{} is {error_us} µs ahead", server.id));
        }
    }

    fn demand_obedience(&mut self) {
        let now = self.network.now;
        let idle = self
            .homes
            .iter()
            .find(|home| home.order(now).is_none_or(|it| it.activation() != FULL_ACTIVATION));
        self.oracle.require(idle.is_none(), now, || {
            format!("a device has {:?}", idle.map(|it| (it.id, it.order(now))))
        });
    }

    fn demand_drained(&mut self, before: Micros) {
        let oldest = self.homes.iter().filter_map(|home| home.device.as_ref()?.unacked().next());
        let waiting = Vec::from_iter(
            oldest.map(|it| it.head).filter(|it| it.time_ms < (WALL_AT_START_US + before) / MS),
        );
        self.oracle
            .require(waiting.is_empty(), self.network.now, || format!("these still wait: {waiting:?}"));
    }

    fn demand_all_acked(&mut self) {
        let unacked = self.homes.iter().find_map(|home| home.device.as_ref()?.unacked().next());
        self.oracle.require(unacked.is_none(), self.network.now, || format!("still unacked: {unacked:?}"));
    }

    fn demand_recovery(&mut self) {
        let now = self.network.now;
        let shown = self.shown(|current| current.minus(200));
        let gateways = self.servers.iter_mut().filter(|server| server.id.role == Role::Gateway);
        let mut logs: Vec<Vec<Block>> = gateways.map(Server::durable_blocks).collect();
        // The archive counts as two.
        logs.extend(vec![Vec::from_iter(self.archived_blocks().into_iter().filter(|it| !is_past(it))); 2]);
        let stored = self.oracle.on_stored(now, &logs);
        let losses = &self.log.cluster().catalogue.losses;
        self.oracle.require(losses.is_empty(), now, || format!("nothing is lost, but it names {losses:?}"));
        let is_whole = |all: &[Aggregate]| all.len() == 201 * self.plan.feeders.len() / usize::from(REGIONS);
        let owners = |region| shown.iter().filter(|(of, _)| *of == region).count();
        let whole =
            (0..REGIONS).all(|region| owners(region) >= 2) && shown.iter().all(|(_, all)| is_whole(all));
        self.oracle.require(whole, now, || {
            format!(
                "owners show only {:?} windows",
                Vec::from_iter(shown.iter().map(|(region, all)| (region, all.len())))
            )
        });
        for shown in shown.iter().flat_map(|(_, all)| all) {
            let it = stored.get(&(shown.id, shown.window())).copied().unwrap_or_default();
            let exact = (shown.revision, shown.devices) == (it.readings.into(), it.devices.into())
                && shown.conflicts == u64::from(it.conflicts)
                && (shown.watt_eighths, shown.frequency_sum_mhz) == (it.watt_eighths, it.frequency_sum_mhz)
                && shown.class_power_w == Some(it.class_watt_eighths().map(|sum| sum as f64 / 8.0).into());
            // The median is of new values alone. Devices that report faster weigh in by their first of a window.
            let measured = self.oracle.stored_frequencies(shown.id, shown.window());
            let mean_hz = it.frequency_sum_mhz as f64 / (1000.0 * f64::from(it.with_frequency()));
            let exact = exact && shown.frequency_hz == (it.with_frequency() > 0).then_some(mean_hz);
            let is_plain = it.eighths == 8 * it.readings && it.conflicts == 0;
            let median_mhz = shown.median_hz.map(|hz| (hz * 1000.0).round() as u16);
            let exact = exact
                && (!is_plain
                    || (measured.first()..=measured.last()).contains(&median_mhz.as_ref())
                        && shown.median_partial == (measured.len() as u64 * 10 < shown.enrolled * 9));
            self.oracle
                .require(exact && !shown.stale, now, || format!("{it:?} is stored, but it shows {shown:?}"));
        }
    }
}
