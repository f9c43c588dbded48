//! The controlled station: its redundant links, and what it answers and sends on the one that is started.

mod commands;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use iec104::cot::Cot;
use iec104::types_id::TypeId;
use jiff::tz::TimeZone;

use self::commands::Commands;
pub use self::commands::{Order, Outcome, Subject};
use crate::asdu::{self, Ask, BROADCAST, Heading, Request};
use crate::link::{Broken, Event, Link, Timing};
use crate::picture::{Picture, Sample};
use crate::points::{Points, Signal};

/// A link that leaves more answers than this waiting is closed.
const MAX_ANSWERS: usize = 1024;
/// How far a controlling station's clock may be from ours.
const CLOCK_TOLERANCE_MS: u64 = 10_000;
/// A value that doesn't change is sent again after this long, as the Nordic operators ask.
const REPEAT: Duration = Duration::from_secs(5);

pub type LinkId = u64;

#[derive(Clone, Copy)]
pub struct Now {
    pub steady: Instant,
    /// When the bytes at hand reached this machine.
    pub arrived: Instant,
    /// Only to hold against the times in requests.
    pub wall_ms: u64,
}

impl Now {
    /// When a command was given: at the time that it carries, or else when it arrived.
    fn date(self, time_ms: Option<u64>) -> Instant {
        let age = Duration::from_millis(time_ms.map_or(0, |it| self.wall_ms.saturating_sub(it)));
        self.arrived.min(self.steady - age)
    }

    fn agrees_with(self, time_ms: Option<u64>) -> bool {
        time_ms.is_some_and(|it| it.abs_diff(self.wall_ms) <= CLOCK_TOLERANCE_MS)
    }
}

/// Values are looked up as they leave, so that none waits with a quality that it has since lost.
enum Answer {
    Ready(Vec<u8>),
    Values(Heading, Vec<u32>),
}

/// Tell it of links and their bytes, keep its [`Self::picture`] current, and carry out the orders that
/// [`Self::next_order`] gives. After each of those, and a few times a second, call [`Self::poll`] for every link.
///
/// All links form one redundancy group: data flows on the last that was started, and the others stand by.
pub struct Station {
    address: u16,
    points: Points,
    pub picture: Picture,
    /// For the links that are opened from now on.
    pub timing: Timing,
    /// That of all time tags.
    pub zone: TimeZone,
    links: BTreeMap<LinkId, Link>,
    started: Option<LinkId>,
    has_announced: bool,
    answers: VecDeque<Answer>,
    /// What the started link has been sent of each point, and when.
    sent: BTreeMap<u32, (Sample, Instant)>,
    /// The search for changes goes on from here, so that a slow link starves no point.
    next_address: u32,
    commands: Commands,
}

impl Station {
    pub fn new(address: u16, points: Points, direct_setpoints: bool) -> Self {
        Self {
            address,
            points,
            picture: Picture::default(),
            timing: Timing::STANDARD,
            zone: TimeZone::UTC,
            links: BTreeMap::new(),
            started: None,
            has_announced: false,
            answers: VecDeque::new(),
            sent: BTreeMap::new(),
            next_address: 0,
            commands: Commands::new(direct_setpoints),
        }
    }

    pub fn open(&mut self, now: Now, id: LinkId) {
        self.links.insert(id, Link::new(now.steady, self.timing));
    }

    pub fn close(&mut self, id: LinkId) {
        self.links.remove(&id);
        self.started.take_if(|started| *started == id);
    }

    pub fn receive(&mut self, now: Now, id: LinkId, bytes: &[u8]) -> Result<(), Broken> {
        self.link(id).receive(bytes);
        while let Some(event) = self.link(id).next_event(now.steady)? {
            match event {
                Event::Started => self.start(id),
                Event::Asdu(_) if self.answers.len() >= MAX_ANSWERS => return Err(Broken::Flooding),
                Event::Asdu(bytes) => self.on_request(now, Request::parse(bytes)?),
            }
        }
        Ok(())
    }

    /// The bytes to write.
    pub fn poll(&mut self, now: Now, id: LinkId) -> Result<Vec<u8>, Broken> {
        self.link(id).tick(now.steady)?;
        while self.link(id).can_send()
            && let Some(asdu) = self.next_answer(now.steady).or_else(|| self.next_changes(now.steady))
        {
            self.link(id).send(now.steady, &asdu);
        }
        Ok(self.link(id).take_output())
    }

    /// The next to carry out. Each needs its [`Self::on_outcome`].
    pub fn next_order(&mut self) -> Option<Order> {
        self.commands.next_order()
    }

    pub fn on_outcome(&mut self, subject: Subject, outcome: Outcome) {
        let answers = self.commands.on_outcome(subject, outcome);
        self.answers.extend(answers.into_iter().map(Answer::Ready));
    }

    fn link(&mut self, id: LinkId) -> &mut Link {
        self.links.get_mut(&id).expect("the link is open")
    }

    /// The link gets every value afresh, and nothing that was meant for an earlier one.
    fn start(&mut self, id: LinkId) {
        if self.started.replace(id) != Some(id) {
            self.links.iter_mut().filter(|(other, _)| **other != id).for_each(|(_, link)| link.stand_by());
            self.answers.clear();
            self.commands.on_new_link();
        }
        self.sent.clear();
        if !std::mem::replace(&mut self.has_announced, true) {
            self.answers.push_back(Answer::Ready(asdu::end_of_initialisation(self.address)));
        }
    }

    fn on_request(&mut self, now: Now, mut request: Request) {
        if request.station == BROADCAST && [TypeId::C_IC_NA_1, TypeId::C_CS_NA_1].contains(&request.type_id) {
            request.station = self.address;
        }
        match self.answer(now, &request) {
            Ok(answers) => self.answers.extend(answers),
            Err(cause) => self.answers.push_back(Answer::Ready(request.answer(cause, false))),
        }
    }

    /// An error is the cause of the negative answer.
    fn answer(&mut self, now: Now, request: &Request) -> Result<Vec<Answer>, Cot> {
        if request.station != self.address {
            return Err(Cot::UnknownAsduAddress);
        }
        let (address, ask) = request.object(&self.zone).ok_or(Cot::UnknownType)?;
        let mirror = |cause| Answer::Ready(request.answer(cause, true));
        let heading = |type_id, cause| Heading {
            type_id,
            cause,
            originator: request.originator,
            station: self.address,
        };
        let point = self.points.0.get(&address).ok_or(Cot::UnknownObjectAddress);
        match (ask, request.cause) {
            (Ask::Interrogation { is_general: true }, Some(Cot::Activation)) => {
                // The standard has no times in these answers. Some clients take only a point's own type, so that follows.
                self.sent.clear();
                let values = [TypeId::M_SP_NA_1, TypeId::M_ME_NC_1].into_iter().flat_map(|untimed| {
                    let points = self.points.0.values().filter(|it| it.signal.types().contains(&untimed));
                    let addresses = Vec::from_iter(points.map(|it| it.address));
                    let heading = heading(untimed, Cot::InterrogationGeneral);
                    Vec::from_iter(
                        addresses.chunks(heading.room()).map(|it| Answer::Values(heading, it.to_vec())),
                    )
                });
                let first = [mirror(Cot::ActivationConfirmation)].into_iter();
                Ok(first.chain(values).chain([mirror(Cot::ActivationTermination)]).collect())
            }
            (Ask::Test, Some(Cot::Activation)) => Ok(vec![mirror(Cot::ActivationConfirmation)]),
            // Nothing sets the cluster's clock, so this succeeds only if the two already agree.
            (Ask::Clock { time_ms }, Some(Cot::Activation)) if now.agrees_with(time_ms) => {
                Ok(vec![mirror(Cot::ActivationConfirmation)])
            }
            (Ask::Interrogation { .. } | Ask::Clock { .. }, Some(Cot::Activation)) => {
                Err(Cot::ActivationConfirmation)
            }
            (Ask::Read, Some(Cot::Request)) => match point? {
                point if matches!(point.signal, Signal::Control(_)) => Err(Cot::UnknownObjectAddress),
                point => Ok(vec![Answer::Values(heading(point.type_id, Cot::Request), vec![address])]),
            },
            (Ask::Command(command), Some(Cot::Activation | Cot::Deactivation)) => {
                let answers = self.commands.on_command(now, point?, request, command)?;
                Ok(answers.into_iter().map(Answer::Ready).collect())
            }
            _ => Err(Cot::UnknownCause),
        }
    }

    fn next_answer(&mut self, now: Instant) -> Option<Vec<u8>> {
        Some(match self.answers.pop_front()? {
            Answer::Ready(bytes) => bytes,
            Answer::Values(heading, addresses) => {
                let sample = |address| Some((address, self.picture.sample(now, &self.points.0[&address])?));
                heading.values(&Vec::from_iter(addresses.into_iter().filter_map(sample)), &self.zone)
            }
        })
    }

    /// One ASDU of the newest values that the started link lacks.
    fn next_changes(&mut self, now: Instant) -> Option<Vec<u8>> {
        let points = self.points.0.range(self.next_address..).chain(self.points.0.range(..self.next_address));
        let mut due = points.filter_map(|(address, point)| {
            let sample = self.picture.sample(now, point)?;
            let is_known = self.sent.get(address).is_some_and(|(sent, at)| {
                (sent.value, sent.quality) == (sample.value, sample.quality) && now - *at < REPEAT
            });
            (!is_known).then_some((point, sample))
        });
        let first @ (point, _) = due.next()?;
        let heading = Heading {
            type_id: point.type_id,
            cause: Cot::SpontaneousData,
            originator: 0,
            station: self.address,
        };
        let alike = due
            .take_while(|(it, _)| it.address > point.address)
            .filter(|(it, _)| it.type_id == point.type_id);
        let samples = [first].into_iter().chain(alike).take(heading.room());
        let samples = Vec::from_iter(samples.map(|(point, sample)| (point.address, sample)));
        self.next_address = point.address + 1;
        self.sent.extend(samples.iter().map(|(address, sample)| (*address, (*sample, now))));
        Some(heading.values(&samples, &self.zone))
    }
}
