//! Plays a [`Story`], act by act, and then demands every acked reading back.

mod client;
mod folders;
mod operator;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use nordlicht_api::reply::Loss;
use nordlicht_coordinator::Thresholds;
use nordlicht_coordinator::time::TimeMark;
use nordlicht_core::catalogue::SPAN_WINDOWS;
use nordlicht_core::message::admin::{AdminMessage, Refusal, Reply};
use nordlicht_core::{Message, NodeId, Role};
use nordlicht_scenario::Meter;
use nordlicht_state::{self as state, State};
use nordlicht_wire::{DeviceId, FeederId};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::World;
use crate::book::Book;
use crate::fault::{Damage, Fault};
use crate::fleet::Home;
use crate::network::Payload;
use crate::party::End;
use crate::plan::Plan;
use crate::server::Machine;
use crate::story::{Act, COUNTS_SAVED_WITHIN, Restore, Story};
use crate::{MS, Micros, SECOND, STEP, ensure, trace};

const FEEDERS: [u32; 3] = [3, 3, 2];
/// Homes whose devices are on from the start, and wait to be enrolled.
const SPARE_HOMES: u32 = 6;
/// After a power cut of this many seconds, no device can resend a reading, so all are sealed.
const LONG_OUTAGE_S: i64 = 720;
/// The operator's requests come from here, as if through an aggregator that no fault strikes.
const CONSOLE: NodeId = Role::Aggregator.node(9);

/// Every story ends with these acts, after which all of its time is sealed.
const END: [Act; 3] = [Act::Settle, Act::Outage, Act::Settle];

/// What a client is told at a story's end, and what it should have been told.
#[derive(Debug)]
pub struct StoryAnswers {
    /// The device and time of each exported reading.
    pub exported: BTreeSet<(Option<DeviceId>, u64)>,
    pub losses: Vec<Loss>,
    /// The check of the export against the acks.
    pub verdict: Result<u64, String>,
}

/// How much a story did, which shows that its checks had something to check.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StoryTally {
    pub acked: u64,
    /// Acked readings that are gone, and lie in a named loss.
    pub lost: u64,
    pub final_windows: u64,
    pub enrolments: u64,
    pub restores: u64,
    pub wrong_folders: u64,
    /// How often the operator had to create `use-this-disk`.
    pub chosen_folders: u64,
}

struct Backup {
    states: Vec<Arc<State>>,
    mark: TimeMark,
    /// The gateways that the operator has added since.
    added: BTreeSet<u16>,
}

struct Stage {
    world: World,
    /// For the operator's choices.
    rng: SmallRng,
    folders: folders::Folders,
    backups: Vec<Backup>,
    suffered: Vec<Fault>,
    dead: BTreeSet<u16>,
    /// For the next restore.
    delays: Vec<(NodeId, Micros)>,
    /// The nodes that have yet to start after a restore, and when they will.
    late: BTreeMap<NodeId, Micros>,
    /// The devices whose last confirmed enrolment is a revocation.
    revoked: BTreeSet<DeviceId>,
    /// The gateways whose addition a restore has undone.
    forgotten: BTreeSet<u16>,
    /// What the operator has enrolled, while every order is known to stand.
    register: Option<operator::Register>,
    /// A disk is gone that may have been the last with an enrolment.
    may_have_lost_enrolment: bool,
    /// The feeders that the operator may have changed while the time was tentative.
    undated: BTreeSet<FeederId>,
    replies: BTreeMap<u64, Result<Reply, Refusal>>,
    checks_windows: bool,
    tally: StoryTally,
}

/// The error begins with the kind of failure.
pub fn play_story(story: &Story, seed: u64) -> Result<StoryTally, String> {
    let mut stage = Stage::new(story.gateways, seed);
    stage.run(3 * SECOND);
    for (number, act) in story.acts.iter().chain(&END).enumerate() {
        let began_ms = stage.now() / MS;
        trace(|| format!("act {number}, at {began_ms} ms: {act:?}"));
        stage.play(*act).map_err(|failure| format!("{failure}; in act {number}, from {began_ms} ms"))?;
    }
    stage
        .demand_all_back()
        .inspect_err(|_| trace(|| format!("{:?}", stage.world.log.cluster().catalogue)))?;
    Ok(stage.tally)
}

/// Plays on past any wrong window, for stories that break an assumption.
pub fn answers_after(story: &Story, seed: u64) -> Result<StoryAnswers, String> {
    let mut stage = Stage::new(story.gateways, seed);
    stage.checks_windows = false;
    stage.run(3 * SECOND);
    story.acts.iter().chain(&END).try_for_each(|act| stage.play(*act))?;
    stage.answers()
}

impl Stage {
    fn new(gateways: u16, seed: u64) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        let counts =
            [(Role::Coordinator, 3), (Role::Gateway, gateways), (Role::Aggregator, 2), (Role::Relay, 2)];
        let nodes =
            counts.into_iter().flat_map(|(role, count)| (0..count).map(move |index| role.node(index)));
        let thresholds = Thresholds {
            repair_after: Duration::from_secs(if rng.random() { 2 } else { 600 }),
            period_windows: SPAN_WINDOWS * if rng.random() { 2 } else { 60 },
            ..Thresholds::default()
        };
        let plan = Plan { thresholds: Some(thresholds), ..Plan::calm(nodes.collect(), FEEDERS.into()) };
        let mut world = World::new(plan, seed);
        for id in (world.homes.len() as u32..).take(SPARE_HOMES as usize) {
            let meter = Meter::drawn(&world.plan.meters, seed, id.into());
            world.homes.push(Home::new(0, id, meter, &mut rng));
        }
        world.servers.iter_mut().for_each(|server| server.folder = Some(Default::default()));
        world.oracle.book = Some(Book::default());
        world.follow_faults();
        let register =
            Some(operator::Register::new(&world.homes[..world.homes.len() - SPARE_HOMES as usize]));
        let (folders, backups, suffered, dead, forgotten, replies, tally) = Default::default();
        Self {
            world,
            rng,
            folders,
            backups,
            suffered,
            dead,
            delays: Vec::new(),
            late: BTreeMap::new(),
            revoked: BTreeSet::new(),
            forgotten,
            register,
            may_have_lost_enrolment: false,
            undated: BTreeSet::new(),
            replies,
            checks_windows: true,
            tally,
        }
    }

    fn now(&self) -> Micros {
        self.world.network.now
    }

    fn play(&mut self, act: Act) -> Result<(), String> {
        match act {
            Act::Run(span) => {
                self.run(span);
                // An aggregator's answer waits for the gateways, and this look doesn't.
                if span >= 2 * SECOND {
                    self.check_windows()?;
                }
            }
            Act::Enrol => self.enrol()?,
            Act::BackUp => self.back_up(),
            Act::CopyFolders => self.copy_folders(),
            Act::Misplace(node, wrong) => self.misplace(node, wrong),
            Act::Mount => self.mount(|_| true),
            Act::MountWhileRunning => self.mount_while_running(),
            Act::LoseDisk(node) => self.lose_disk(node),
            Act::Suffer(fault) => {
                self.suffered.push(fault);
                self.apply(&[]);
            }
            Act::Outage => self.black_out(true, |_| {}),
            Act::Delay(node, delay) => self.delays.push((node, delay)),
            Act::Restore(restore) => self.restore(restore),
            Act::ReplaceDead if self.dead.is_empty() => {}
            Act::ReplaceDead => {
                for gateway in std::mem::take(&mut self.dead) {
                    self.lose_disk(Role::Gateway.node(gateway));
                }
                self.settle()?;
            }
            Act::Settle => {
                self.settle()?;
                self.check_revocations()?;
                self.check_windows()?;
            }
        }
        Ok(())
    }

    fn run(&mut self, span: Micros) {
        for _ in 0..span.div_ceil(STEP) {
            let now = self.now().next_multiple_of(STEP) + STEP;
            while let Some(packet) = self.world.network.next(now) {
                match packet.payload {
                    Payload::Message(message) if packet.to == End::Node(CONSOLE) => {
                        if let Message::Admin(AdminMessage::Reply { id, reply }) = *message {
                            self.replies.insert(id, reply);
                        }
                    }
                    _ => self.world.deliver(packet),
                }
            }
            self.world.network.now = now;
            self.world.step(true);
            self.follow_moves();
            if self.late.extract_if(.., |_, starts| *starts <= now).count() > 0 {
                self.apply(&[]);
            }
        }
    }

    /// Puts the lasting faults in force, and these others.
    fn apply(&mut self, others: &[Fault]) {
        let off = self.dead.iter().map(|it| Role::Gateway.node(*it)).chain(self.late.keys().copied());
        let all = off
            .map(|node| Fault::PowerCut(node, Damage::Intact))
            .chain(self.suffered.iter().chain(others).copied());
        let now = self.now();
        self.world.plan.faults = all.map(|fault| (now..now + STEP, fault)).collect();
        self.world.follow_faults();
    }

    fn devices_off() -> impl Iterator<Item = Fault> {
        (0..FEEDERS.len() as FeederId).map(Fault::DevicesOff)
    }

    /// Every node loses power, and `meanwhile` happens.
    fn black_out(&mut self, is_long: bool, meanwhile: impl FnOnce(&mut Self)) {
        self.late.clear();
        let long = Self::devices_off().chain([Fault::Leap(LONG_OUTAGE_S)]).filter(|_| is_long);
        self.apply(&Vec::from_iter(long.chain([Fault::Blackout])));
        self.world.servers.iter_mut().flat_map(|it| &mut it.folder).for_each(|it| it.duty = None);
        self.run(3 * SECOND);
        meanwhile(self);
        self.apply(&[]);
    }

    fn back_up(&mut self) {
        let coordinator = &self.world.servers[0];
        let states = self.world.log.states[..=coordinator.applied].to_vec();
        self.backups.push(Backup { states, mark: coordinator.mark, added: BTreeSet::new() });
    }

    fn restore(&mut self, Restore { backup, dies, rolls_back, is_long }: Restore) {
        if rolls_back.is_some() && self.now() < self.folders.copied_at + COUNTS_SAVED_WITHIN {
            self.stop_in_order();
        }
        self.tally.restores += 1;
        self.black_out(is_long, |stage| {
            let now = stage.now();
            stage.late.extend(stage.delays.drain(..).map(|(node, delay)| (node, now + delay)));
            stage.dead.extend(dies);
            dies.into_iter().chain(rolls_back).for_each(|_| stage.doubt_register());
            rolls_back.into_iter().for_each(|gateway| stage.roll_back(Role::Gateway.node(gateway)));
            let Backup { states, mark, added } = &stage.backups[backup];
            let (log, last) = (&mut stage.world.log, states.len() - 1);
            let found =
                state::Restore { ends: mark.in_majority, last_index: last as u64, coordinators: None };
            (log.states, log.restore) = (states.clone(), Some(found));
            stage.forgotten.extend(added);
            for server in stage.world.servers.iter_mut().filter(|it| it.id.role == Role::Coordinator) {
                (server.applied, server.mark) = (last, *mark);
            }
        });
    }

    /// Lets the aggregators save every published count. Without any from after a snapshot, nothing can notice that it is old.
    fn stop_in_order(&mut self) {
        self.late.clear();
        self.apply(&Vec::from_iter(Self::devices_off()));
        self.run(2 * SECOND);
        for server in &mut self.world.servers {
            let now = server.now(self.world.network.now);
            let machine = server.machine.take_if(|_| server.id.role == Role::Aggregator);
            if let (Some(Machine::Aggregator(aggregator)), Some((_, writer, _))) =
                (machine, &mut server.history)
            {
                aggregator.stop(now, &mut server.out).into_iter().for_each(|(id, it)| writer.save(id, it));
                writer.finish(now);
            }
        }
    }

    /// Runs until `is_done`, which is asked twice a second, gives no reason to wait.
    fn wait(
        &mut self,
        most: Micros,
        mut is_done: impl FnMut(&mut Self) -> Result<(), String>,
    ) -> Result<(), String> {
        let until = self.now() + most;
        loop {
            self.run(SECOND / 2);
            let Err(reason) = is_done(self) else { return Ok(()) };
            ensure(self.now() < until, || reason)?;
        }
    }
}
