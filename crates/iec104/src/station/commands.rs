//! Select before operate, and the way of a command to the cluster and back to its confirmation.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use iec104::cot::Cot;

use super::Now;
use crate::asdu::{Command, Request};
use crate::points::{Control, Point, Signal};

/// How long a selection lasts.
pub const SELECTION: Duration = Duration::from_secs(10);

/// The cluster tells dates apart by this much.
const DATE_STEP: Duration = Duration::from_millis(2);

/// What an order changes, and in which region.
pub type Subject = (Control, Option<u16>);

pub struct Order {
    pub subject: Subject,
    /// Megawatts, or 0 or 1 for a switch.
    pub value: f64,
    /// That of the selection, so that an arming or a resume lifts no stop that has come since.
    pub date: Instant,
    /// When the command to carry it out reached this machine.
    pub arrived: Instant,
}

impl Order {
    /// What is left of a setpoint's hold, in whole seconds, which has run while the setpoint waited. None if it has lapsed.
    pub fn hold_left_s(&self, hold_s: u32, now: Instant) -> Option<u32> {
        let waited_s = u32::try_from((now - self.arrived).as_secs()).ok()?;
        hold_s.checked_sub(waited_s).filter(|left_s| *left_s > 0)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Done,
    /// Refused, or not known to have been carried out.
    Failed,
}

struct Selection {
    value: f32,
    at: Instant,
    arrived: Instant,
}

/// One order for each subject is on its way at a time, so that none can overtake another.
pub struct Commands {
    direct_setpoints: bool,
    /// By address.
    selections: BTreeMap<u32, Selection>,
    /// A newer one takes its place. The request is kept only while its link is there to be answered.
    waiting: BTreeMap<Subject, (Option<Request>, Order)>,
    running: BTreeMap<Subject, Option<Request>>,
    /// Those of the last orders.
    dates: BTreeMap<Subject, Instant>,
}

impl Commands {
    pub fn new(direct_setpoints: bool) -> Self {
        let (selections, waiting, running, dates) = Default::default();
        Self { direct_setpoints, selections, waiting, running, dates }
    }

    /// The old link's orders go on, but the new one gets none of their answers.
    pub fn on_new_link(&mut self) {
        self.selections.clear();
        self.waiting
            .values_mut()
            .map(|it| &mut it.0)
            .chain(self.running.values_mut())
            .for_each(|it| *it = None);
    }

    /// The answers that are due at once, or the cause of a negative one. Any command ends its point's selection.
    pub fn on_command(
        &mut self,
        now: Now,
        point: &Point,
        request: &Request,
        Command { value, is_select, time_ms }: Command,
    ) -> Result<Vec<Vec<u8>>, Cot> {
        let (Signal::Control(control), true) = (point.signal, point.type_id == request.type_id) else {
            return Err(Cot::UnknownObjectAddress);
        };
        let selection = self.selections.remove(&point.address).filter(|it| now.steady - it.at < SELECTION);
        if request.cause == Some(Cot::Deactivation) {
            return Ok(vec![request.answer(Cot::DeactivationConfirmation, selection.is_some())]);
        }
        let refuse = |cause: &str| {
            tracing::warn!(ioa = point.address, value, "refused {}: {cause}", point.name);
            Err(Cot::ActivationConfirmation)
        };
        let date = match selection {
            _ if request.is_test => return refuse("it is marked as a test"),
            _ if !value.is_finite() => return refuse("its value is no number"),
            _ if time_ms.is_some_and(|it| !now.agrees_with(it)) => {
                return refuse("its time is not the present, in the station's --zone");
            }
            _ if is_select => {
                self.selections
                    .insert(point.address, Selection { value, at: now.steady, arrived: now.arrived });
                return Ok(vec![request.answer(Cot::ActivationConfirmation, true)]);
            }
            Some(selection) if selection.value == value => selection.arrived,
            Some(_) => return refuse("another value was selected"),
            None if control == Control::Setpoint && self.direct_setpoints => now.date(time_ms.flatten()),
            None => return refuse("it was not selected, or too long ago"),
        };
        let subject = (control, point.region);
        // A point's commands act in the order of their arrival, even if the control room's clock has stepped back.
        let date = self.dates.get(&subject).map_or(date, |last| date.max(now.arrived.min(*last + DATE_STEP)));
        self.dates.extend((control == Control::Setpoint).then_some((subject, date)));
        // By way of its shortest decimal form, so that 0.1 MW is 100,000 W.
        let value = value.to_string().parse().expect("a number's text is a number");
        let order = Order { subject, value, date, arrived: now.arrived };
        let replaced = self.waiting.insert(subject, (Some(request.clone()), order));
        Ok(Vec::from_iter(
            replaced.and_then(|it| it.0).map(|request| request.answer(Cot::ActivationConfirmation, false)),
        ))
    }

    pub fn next_order(&mut self) -> Option<Order> {
        let subject = *self.waiting.keys().find(|subject| !self.running.contains_key(subject))?;
        let (request, order) = self.waiting.remove(&subject)?;
        self.running.insert(subject, request);
        Some(order)
    }

    pub fn on_outcome(&mut self, subject: Subject, outcome: Outcome) -> Vec<Vec<u8>> {
        let Some(request) = self.running.remove(&subject).expect("the order is running") else {
            return Vec::new();
        };
        if outcome == Outcome::Failed {
            return vec![request.answer(Cot::ActivationConfirmation, false)];
        }
        [Cot::ActivationConfirmation, Cot::ActivationTermination]
            .map(|cause| request.answer(cause, true))
            .into()
    }
}
