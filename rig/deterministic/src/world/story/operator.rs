//! What a story's operator does: enrolments, and the steps of the manual after each kind of trouble.

use std::collections::BTreeMap;

use nordlicht_core::message::admin::{AdminMessage, Order, Precondition, Refusal, Reply, Request, Row};
use nordlicht_core::token::{Errand, Token, TokenRole};
use nordlicht_core::{Message, NodeState, Role};
use nordlicht_state::Cluster;
use nordlicht_wire::{DeviceId, FeederId, SigningKey, Window};
use rand::Rng;
use rand::seq::IteratorRandom;

use super::{CONSOLE, FEEDERS, Stage};
use crate::constants::{REGIONS, TOKEN_SEED};
use crate::fleet::{Home, factory_id};
use crate::network::Payload;
use crate::party::End;
use crate::{MS, Micros, SECOND, ensure};

/// The operator gives up on an order after this long.
const TO_ANSWER: Micros = 8 * SECOND;
/// After this long, the operator does what `status` advises: forcing the resume, or creating `use-this-disk`.
const TO_INTERVENE: Micros = 6 * SECOND;
const TO_SETTLE: Micros = 90 * SECOND;

/// What the operator has been told was enrolled.
pub struct Register {
    /// From each window on, the feeder of each device.
    seatings: Vec<(Window, BTreeMap<DeviceId, FeederId>)>,
    /// An enrolment was made while some gateway was in trouble, so few disks may have it.
    is_frail: bool,
}

impl Register {
    pub fn new(homes: &[Home]) -> Self {
        let seated = homes.iter().map(|home| (factory_id(home.id), home.feeder));
        Self { seatings: vec![(Window(0), seated.collect())], is_frail: false }
    }

    pub fn at(&self, window: Window) -> &BTreeMap<DeviceId, FeederId> {
        &self.seatings.iter().rfind(|(from, _)| *from <= window).expect("the first is from 1970").1
    }

    fn enter(&mut self, from: Window, rows: &[Row]) {
        let mut seated = self.at(Window::NEVER).clone();
        for row in rows {
            match *row {
                Row::Enrol { device, feeder, .. }
                | Row::Move { device, feeder, .. }
                | Row::Reinstate { device, feeder, .. } => seated.insert(device, feeder),
                Row::Revoke { device } => seated.remove(&device),
            };
        }
        self.seatings.push((from, seated));
    }
}

impl Stage {
    /// Asks each coordinator in turn, with a token as `--dir` makes it. None if no answer came in time.
    fn request(&mut self, request: Request, force: bool) -> Option<Result<Reply, Refusal>> {
        let errand = Some(Errand { from_ms: 0, path: "/".into() });
        let (name, expires_ms) = ("operator".into(), Some(u64::MAX - 1));
        let token = Token { id: 1, name, role: TokenRole::Admin, expires_ms, errand, regions: Vec::new() };
        let token = token.mint(&SigningKey::from_bytes(&TOKEN_SEED)).expect("a good name");
        let (id, precondition) = (self.rng.random(), Precondition { force, ..Precondition::default() });
        let message = Message::Admin(AdminMessage::Request {
            id,
            token,
            request,
            precondition,
            arrived_by: Default::default(),
        });
        for attempt in 0..TO_ANSWER / (200 * MS) {
            let to = End::Node(Role::Coordinator.node(attempt as u16 % 3));
            self.world.network.send(End::Node(CONSOLE), to, Payload::Message(Box::new(message.clone())));
            self.run(200 * MS);
            match self.replies.remove(&id) {
                None | Some(Err(Refusal::Unavailable)) => {}
                answer => return answer,
            }
        }
        None
    }

    fn order(&mut self, order: Order, force: bool) -> Result<(), String> {
        let answer = self.request(Request::Order(order.clone()), force);
        ensure(matches!(answer, Some(Ok(_))), || format!("wedged: {order:?} gets {answer:?}"))
    }

    /// Rows that fit the roster as the cluster shows it.
    fn draw_rows(&mut self) -> Vec<Row> {
        let (roster, rng) = (&self.world.log.cluster().roster, &mut self.rng);
        let (known, count) = (roster.feeders().len() as FeederId, rng.random_range(1..=4));
        let homes = self.world.homes.iter().choose_multiple(rng, count);
        let row = |home: &Home| {
            let (device, feeder) =
                (factory_id(home.id), rng.random_range(0..=known.min(FEEDERS.len() as u16)));
            let region = Some(feeder % REGIONS);
            match roster.seat(device) {
                Some(_) if rng.random_ratio(1, 4) => Row::Revoke { device },
                Some(_) => Row::Move { device, feeder, region },
                None if roster.history(device).next().is_some() => Row::Reinstate { device, feeder, region },
                None => Row::Enrol { device, feeder, region },
            }
        };
        homes.into_iter().map(row).collect()
    }

    /// The feeders that these rows take a device from, or give one to.
    fn feeders_of(&self, rows: &[Row]) -> Vec<FeederId> {
        let roster = &self.world.log.cluster().roster;
        let of_row = |row: &Row| {
            let (device, to) = match *row {
                Row::Enrol { device, feeder, .. }
                | Row::Move { device, feeder, .. }
                | Row::Reinstate { device, feeder, .. } => (device, Some(feeder)),
                Row::Revoke { device } => (device, None),
            };
            roster.seat(device).map(|seat| seat.feeder).into_iter().chain(to)
        };
        rows.iter().flat_map(of_row).collect()
    }

    fn is_time_sure(&self) -> bool {
        self.views().iter().any(|(view, _)| !view.is_tentative)
    }

    /// A refusal is the cluster's right while it is in trouble.
    pub fn enrol(&mut self) -> Result<(), String> {
        let (rows, upload, is_well) = (self.draw_rows(), self.rng.random(), self.is_well().is_ok());
        let is_calm =
            is_well && self.suffered.is_empty() && self.folders.are_mounted() && self.dead.is_empty();
        let (feeders, was_sure) = (self.feeders_of(&rows), self.is_time_sure());
        let answer = match self.request(Request::Stage { upload, part: 0, rows: rows.clone() }, false) {
            Some(Ok(_)) => self.request(Request::Order(Order::Enrol { upload, parts: 1 }), false),
            _ => Some(Err(Refusal::Unavailable)),
        };
        let is_dated = was_sure && self.is_time_sure();
        if !is_dated && !matches!(answer, Some(Err(_))) {
            self.undated.extend(feeders);
        }
        match (&answer, &mut self.register) {
            (Some(Ok(Reply::Enrolled { from, .. })), Some(register)) => {
                register.enter(*from, &rows);
                register.is_frail |= !is_calm;
            }
            (None, register) => *register = None,
            _ => {}
        }
        let is_done = matches!(answer, Some(Ok(_)));
        for row in rows.iter().filter(|_| !matches!(answer, Some(Err(_)))) {
            match *row {
                Row::Revoke { device } => self.revoked.extend(is_done.then_some(device)),
                Row::Enrol { device, .. } | Row::Move { device, .. } | Row::Reinstate { device, .. } => {
                    _ = self.revoked.remove(&device)
                }
            }
        }
        self.tally.enrolments += u64::from(is_done);
        let is_doubted = matches!(answer, Some(Err(Refusal::NeedsForce(_))));
        ensure(is_done || is_doubted || !is_calm, || format!("wedged: {rows:?} get {answer:?}"))
    }

    /// A disk is being destroyed, which may have been the last with a frail enrolment.
    pub fn doubt_register(&mut self) {
        self.register.take_if(|register| register.is_frail);
        // An enrolment without an answer is frail too.
        self.may_have_lost_enrolment |= self.register.is_none();
    }

    /// Each confirmed revocation holds, unless `status` has said that enrolments may be undone.
    pub fn check_revocations(&mut self) -> Result<(), String> {
        self.heed_doubts();
        let roster = &self.world.log.cluster().roster;
        let revived = self.revoked.iter().find(|device| roster.seat(**device).is_some());
        ensure(revived.is_none(), || {
            format!("undone revocation: {revived:?} is enrolled, and nothing says so")
        })
    }

    fn heed_doubts(&mut self) {
        let Cluster { catalogue, roster, .. } = self.world.log.cluster();
        if catalogue.has_lost_roster() || catalogue.may_have_lost_roster() {
            self.revoked.retain(|device| roster.seat(*device).is_none());
        }
    }

    pub fn settle(&mut self) -> Result<(), String> {
        let last_start = self.late.values().max().map_or(0, |starts| starts.saturating_sub(self.now()));
        self.run(last_start);
        self.suffered.clear();
        self.apply(&[]);
        self.mount(|_| true);
        let began = self.now();
        self.run(SECOND);
        self.wait(TO_SETTLE, |stage| {
            let intervenes = stage.now() >= began + TO_INTERVENE;
            if intervenes {
                stage.choose_folders();
            }
            stage.follow_manual(intervenes)?;
            stage.is_well()
        })?;
        self.run(3 * SECOND);
        Ok(())
    }

    /// Adds the gateways that the cluster lacks, removes the dead ones, and resumes after a restore.
    fn follow_manual(&mut self, may_force: bool) -> Result<(), String> {
        ensure(self.world.log.restore.is_none(), || "wedged: the restore has not begun".into())?;
        let founding = self.world.founding.clone();
        for (&node, info) in founding.nodes.iter().filter(|(node, _)| node.role == Role::Gateway) {
            let is_listed = |stage: &Self| stage.world.log.cluster().map.nodes.contains_key(&node);
            let is_dead = self.dead.contains(&node.index);
            if !is_listed(self) && (!is_dead || self.forgotten.contains(&node.index)) {
                self.order(Order::AddNode { node, info: info.clone() }, true)?;
                self.backups.iter_mut().for_each(|backup| _ = backup.added.insert(node.index));
            }
            self.forgotten.remove(&node.index);
            if is_dead && is_listed(self) {
                self.order(Order::DrainNode { node }, true)?;
                self.order(Order::RemoveNode { node }, true)?;
            }
        }
        self.heed_doubts();
        let cluster = self.world.log.cluster();
        if cluster.map.settings.restored_to.is_some() || cluster.catalogue.awaits_roster() {
            let is_forced = may_force && cluster.catalogue.awaits_roster();
            self.order(Order::EmergencyStop { stop: false }, is_forced)?;
        }
        Ok(())
    }

    /// What `status --wait` waits for.
    fn is_well(&self) -> Result<(), String> {
        let map = &self.world.log.cluster().map;
        let down = map.nodes.iter().find(|(_, info)| info.state == NodeState::Down);
        ensure(down.is_none(), || format!("wedged: {down:?} is down"))?;
        let views = self.views();
        ensure(views.len() == 2, || "wedged: an aggregator doesn't answer".into())?;
        views.iter().try_for_each(|(view, _)| {
            let short = view.copies.one_copy();
            let is_one = map.with_role(Role::Gateway).count() < 2;
            ensure(short.is_empty() || is_one, || format!("wedged: feeders {short:?} stay short of a copy"))?;
            ensure(view.map.settings.restored_to.is_none(), || "wedged: it is not resumed".into())
        })
    }
}
