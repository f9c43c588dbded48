//! Takes operators' requests from aggregators, puts them in the log, and answers once they bind.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use nordlicht_core::message::admin::{
    AdminMessage, Date, MAX_AUDIT_PAGE, MAX_ROWS_PER_PART, Order, Precondition, Refusal, Reply, Request,
};
use nordlicht_core::token::Token;
use nordlicht_core::{ClusterTime, Message, Mono, NodeId, Outbox, Role};
use nordlicht_state::{Cluster, Command, Format, Signed, State, judge_drain, judge_removal};
use nordlicht_wire::VerifyingKey;

use super::additions::judge_addition;
use super::drains::judge_room;
use super::unsaved_stop::{Stop, UnsavedStop};
use crate::Limits;
use crate::recovery::roster::Progress;

/// More are refused as unavailable, except for as many emergency stops again.
const MAX_WAITING: usize = 1024;
/// By then the aggregator has asked again or given up.
const WAIT: Duration = Duration::from_secs(30);
/// The bounds on a sound aggregator's time are closer, so they never refuse the next order of a quick client.
const SAME_MOMENT: Duration = Duration::from_millis(10);

/// What a request is judged against.
pub struct Context<'a> {
    pub state: &'a State,
    pub time: ClusterTime,
    pub token_time: ClusterTime,
    pub has_leader: bool,
    /// No majority of coordinators has a newer map.
    pub is_current: bool,
    pub is_tentative: bool,
    pub unsaved_stop: &'a mut UnsavedStop,
    pub lease_holders: Vec<NodeId>,
    /// Running relays that lost a feeder too lately for all of its devices to know.
    pub parting_relays: Vec<NodeId>,
    /// Set while the roster is a backup's.
    pub recovery: Option<Progress>,
    pub limits: Limits,
}

#[derive(Debug)]
pub struct Requests {
    token_key: VerifyingKey,
    waiting: BTreeMap<(u64, NodeId), Waiting>,
}

#[derive(Debug)]
struct Waiting {
    since: Mono,
    /// With its sender's name.
    order: Option<(Order, String, Precondition)>,
    /// The version at which an enrolment had last been put off when it came.
    put_off: Option<u64>,
    /// The reply, and what must hold before it is given.
    fate: Option<(Spread, Result<Reply, Refusal>)>,
}

/// The versions that a majority of coordinators has come to.
#[derive(Clone, Copy, Debug, Default)]
pub struct Spread {
    /// No controller commands on older settings.
    pub settings: u64,
    /// They have applied this map, so the audit log has its order whoever is asked.
    pub map: u64,
}

impl Waiting {
    fn follow(&mut self, id: u64, state: &State) {
        if self.fate.is_some() {
            return;
        }
        let put_off = state.put_off.as_ref().filter(|it| it.id == id && Some(it.version) != self.put_off);
        self.fate = match (state.outcome(id), &self.order) {
            (Some(done @ Ok(Reply::Done { map_version })), _) => {
                let settings = state.settings_version().min(*map_version);
                Some((Spread { settings, map: *map_version }, done.clone()))
            }
            (Some(done @ Ok(Reply::Enrolled { .. })), _) => {
                Some((Spread { settings: 0, map: state.map_version() }, done.clone()))
            }
            (Some(outcome), _) => Some((Spread::default(), outcome.clone())),
            (None, Some((order, who, precondition))) => {
                let put_off = match state.format >= Format::V6 {
                    true => state.refusal_of_attempt(id, precondition),
                    false => put_off.map(|it| it.refusal.clone()),
                };
                let why = unlogged_refusal(state, order, who, precondition).or(put_off);
                why.map(|why| (Spread::default(), Err(why)))
            }
            (None, None) => None,
        };
    }
}

/// Why the order is void, unless the log must remember that first.
fn unlogged_refusal(state: &State, order: &Order, who: &str, precondition: &Precondition) -> Option<Refusal> {
    state.voids(order, who, precondition).filter(|refusal| !State::remembers(refusal, precondition))
}

/// An order without its sender's date has arrived between two times, and the log has room for one. Earlier orders must
/// be held against the first, and later ones against the second.
///
/// So this coordinator checks the first, and logs the second. The order's version guards against any order in between.
fn dated_for_log(
    state: &State,
    (order, who): (&Order, &str),
    precondition: Precondition,
    arrived_by: ClusterTime,
) -> Result<Precondition, Refusal> {
    let latest = arrived_by.minus(SAME_MOMENT);
    let is_vague = matches!(precondition.date(), Some(Date::Arrival(earliest)) if earliest < latest);
    if !is_vague || order.halts() || state.voids(order, who, &precondition).is_some() {
        return Ok(precondition);
    }
    let given = Some(Date::Arrival(latest).packed());
    (precondition.seen <= state.map_version())
        .then_some(Precondition { given, ..precondition })
        .ok_or(Refusal::Unavailable)
}

/// Whether a restore may have undone enrolments, and the operator has not resumed since that was known.
fn awaits_repeats(state: &State, cluster: &Cluster) -> bool {
    let is_restoring = cluster.map.settings.restored_to.is_some();
    let Some(recovered) = state.additions.recovered else {
        // No roster is recovered before format 6.
        return is_restoring && state.recovery().is_none() && !cluster.catalogue.is_just_rebuilt();
    };
    let is_last_resume_earlier = || {
        let last = state.audit.iter().rfind(|it| it.order == Order::EmergencyStop { stop: false });
        last.is_some_and(|it| it.version < recovered)
    };
    cluster.catalogue.has_lost_roster() && (is_restoring || is_last_resume_earlier())
}

enum Step {
    Answer(Reply),
    Propose(Command),
    /// It is in the log already, or can no longer get there.
    Wait,
}

impl Requests {
    pub fn new(token_key: VerifyingKey) -> Self {
        Self { token_key, waiting: BTreeMap::new() }
    }

    /// Returns the command to propose, if there is one. `context` is None until the coordinator has caught up.
    pub fn on_message(
        &mut self,
        now: Mono,
        from: NodeId,
        message: AdminMessage,
        context: Option<Context>,
        out: &mut Outbox,
    ) -> Option<Command> {
        let AdminMessage::Request { id, token, request, precondition, arrived_by } = message else {
            return None;
        };
        if from.role != Role::Aggregator {
            return None;
        }
        self.waiting.retain(|_, waiting| now.since(waiting.since) < WAIT);
        let order = request.order().cloned();
        let state = context.as_ref().map(|context| context.state);
        let step = context.ok_or(Refusal::Unavailable).and_then(|context| {
            let token = self.authorise(id, &token, &request, &context)?;
            let logged = match request.order() {
                Some(order) => {
                    dated_for_log(context.state, (order, &token.name), precondition, arrived_by.0)?
                }
                None => precondition,
            };
            Ok((token.name.clone(), self.judge(now, id, token, request, logged, context)?))
        });
        let reply = match step {
            Ok((_, Step::Answer(reply))) => Ok(reply),
            Err(refusal) => Err(refusal),
            Ok((who, step)) => {
                let put_off = state.and_then(State::put_off_version);
                let order = order.map(|order| (order, who, precondition));
                let mut waiting = Waiting { since: now, order, put_off, fate: None };
                state.inspect(|state| waiting.follow(id, state));
                self.waiting.insert((id, from), waiting);
                return if let Step::Propose(command) = step { Some(command) } else { None };
            }
        };
        out.send(from, Message::Admin(AdminMessage::Reply { id, reply }));
        None
    }

    pub fn on_state(&mut self, state: &State) {
        self.waiting.iter_mut().for_each(|((id, _), waiting)| waiting.follow(*id, state));
    }

    /// Answers those whose fate is known.
    pub fn answer(&mut self, spread: Spread, out: &mut Outbox) {
        self.waiting.retain(|&(id, aggregator), waiting| {
            let has_spread = |needed: &Spread| needed.settings <= spread.settings && needed.map <= spread.map;
            let Some((_, reply)) = waiting.fate.take_if(|(needed, _)| has_spread(needed)) else {
                return true;
            };
            out.send(aggregator, Message::Admin(AdminMessage::Reply { id, reply }));
            false
        });
    }

    fn authorise(
        &self,
        id: u64,
        token: &str,
        request: &Request,
        context: &Context,
    ) -> Result<Token, Refusal> {
        let state = context.state;
        let cluster = state.cluster.as_ref().ok_or(Refusal::Unavailable)?;
        let settings = &cluster.map.settings;
        // A token that revokes itself still hears the answer to that.
        let revoked = |token| state.outcome(id).is_none() && settings.revoked_tokens.contains(&token);
        let token = Token::verify(token, &self.token_key, revoked)
            .and_then(|token| token.valid_at(context.token_time).map(|()| token))
            .map_err(|error| Refusal::Unauthenticated(error.to_string()))?;
        token.require(request.needs()).map_err(|error| Refusal::Forbidden(error.to_string()))?;
        if let Some(order) = request.order() {
            let mut regions = order.regions(&cluster.roster).into_iter();
            regions
                .try_for_each(|it| token.require_region(it))
                .map_err(|it| Refusal::Forbidden(it.to_string()))?;
        }
        Ok(token)
    }

    fn judge(
        &self,
        now: Mono,
        id: u64,
        token: Token,
        request: Request,
        mut precondition: Precondition,
        context: Context,
    ) -> Result<Step, Refusal> {
        let Context { state, time: at, .. } = context;
        let cluster = state.cluster.as_ref().ok_or(Refusal::Unavailable)?;
        let is_of_format_6 =
            matches!(request, Request::Confirm { .. } | Request::ObjectTo { .. } | Request::Warn { .. });
        if is_of_format_6 && state.format < Format::V6 {
            return Err(Refusal::Unavailable);
        }
        let request = match request {
            // No preview holds up an emergency stop. Orders that steer nothing have none.
            Request::Confirm { order, .. }
                if order == (Order::EmergencyStop { stop: true }) || !order.steers() =>
            {
                Request::Order(order)
            }
            request => request,
        };
        let signed = |order| Signed { id, token: token.id, who: token.name.clone(), order, precondition };
        if request.order().is_some_and(Order::sets_safeguards) {
            cluster.map.settings.safeguards.require_logged()?;
        }
        let is_stop = matches!(request, Request::Order(Order::EmergencyStop { stop: true }));
        if is_stop && state.voids(&Order::EmergencyStop { stop: true }, &token.name, &precondition).is_none()
        {
            let if_match = (precondition.held == Precondition::SEEN_BY_SENDER).then_some(precondition.seen);
            let stop = Stop {
                id,
                token: token.id,
                who: token.name.clone(),
                seen: state.map_version(),
                at,
                if_match,
            };
            context.unsaved_stop.keep(now, stop, state);
        }
        // The time has stepped, and the dates of the state have yet to follow.
        let is_redating = state.history.tentative_since.is_some() && !context.is_tentative;
        let (is_restoring, awaits_memos) =
            (cluster.map.settings.restored_to.is_some(), cluster.catalogue.awaits_memos());
        match request {
            Request::Audit { .. }
                if !context.is_current
                    || (state.map_version() + 1..u64::MAX).contains(&precondition.seen) =>
            {
                Err(Refusal::Unavailable)
            }
            Request::Audit { after, limit } => {
                let rest = state.audit.range(state.audit.partition_point(|entry| entry.number <= after)..);
                let limit = limit.min(MAX_AUDIT_PAGE) as usize;
                let more = rest.len() > limit;
                Ok(Step::Answer(Reply::Audit {
                    entries: rest.take(limit).map(|entry| (**entry).clone()).collect(),
                    more,
                }))
            }
            _ if self.waiting.len() >= MAX_WAITING * if is_stop { 2 } else { 1 } => Err(Refusal::Unavailable),
            _ if state.outcome(id).is_some() => Ok(Step::Wait),
            _ if is_redating && precondition.given.is_some() && request.order().is_some_and(|it| !it.halts()) => {
                Err(Refusal::Unavailable)
            }
            _ if request.order().and_then(|it| unlogged_refusal(state, it, &token.name, &precondition)).is_some() => {
                Ok(Step::Wait)
            }
            // The stop must enter the log first, so that the resume's date is held against it.
            _ if request.order() == Some(&Order::EmergencyStop { stop: false }) && context.unsaved_stop.is_waiting() => {
                Err(Refusal::Unavailable)
            }
            _ if !context.has_leader || at > precondition.until => Err(Refusal::Unavailable),
            // An errand's token has just been made with the admin key.
            _ if is_restoring && awaits_memos && token.errand.is_none() && !is_stop => Err(Refusal::Unheard(
                "the gateways have yet to tell which tokens were revoked after the backup; start them, or \
                 give the order with --dir"
                    .into(),
            )),
            Request::Order(Order::Enrol { .. }) if !precondition.force && awaits_repeats(state, cluster) => {
                Err(Refusal::NeedsForce(
                    "a restore has not brought the last roster back, so enrolments since the backup may be undone, and new \
                     devices could get their stored readings; repeat those first, in their order"
                        .into(),
                ))
            }
            Request::Tell { figures, .. } if state.format < Format::V5 => Ok(Step::Answer(Reply::Told(figures))),
            Request::Tell { figures, is_streamed } => Ok(Step::Propose(Command::Tell { id, figures, is_streamed })),
            Request::Warn { figures, warnings, is_streamed } => {
                Ok(Step::Propose(Command::Warn { id, figures, warnings, is_streamed }))
            }
            Request::Confirm { order, previewed } => {
                Ok(Step::Propose(Command::Confirm { at, signed: signed(order), previewed }))
            }
            Request::ObjectTo { order, refusal } => Ok(Step::Propose(Command::Object { signed: signed(order), refusal })),
            Request::Object(refusal) => Ok(Step::Propose(Command::Refuse { id, refusal })),
            Request::Stage { rows, .. } if rows.len() > MAX_ROWS_PER_PART => {
                Err(Refusal::Invalid(format!("a part of an enrolment has at most {MAX_ROWS_PER_PART} rows")))
            }
            Request::Stage { upload, part, rows } => {
                Ok(Step::Propose(Command::Stage { id, at, upload, part, rows: Arc::new(rows) }))
            }
            Request::Order(Order::RemoveNode { node }) if context.lease_holders.contains(&node) => Err(
                Refusal::Conflict(format!("{node} still holds a lease; drain it, and try again in a moment")),
            ),
            Request::Order(Order::RemoveNode { node }) if context.parting_relays.contains(&node) => {
                Err(Refusal::Conflict(format!("devices still use {node}; try again in half a minute")))
            }
            Request::Order(order) => {
                match (&order, &context.recovery) {
                    (Order::Enrol { .. }, Some(progress)) => return Err(progress.refusal_of_enrolment()),
                    (Order::EmergencyStop { stop: false }, Some(progress)) if !precondition.force => {
                        return Err(progress.refusal_of_resume());
                    }
                    // In the log, a forced resume believes a single gateway. The operator must have been told of one.
                    (Order::EmergencyStop { stop: false }, Some(progress)) => {
                        precondition.force = matches!(progress, Progress::OneWitness(_))
                    }
                    _ => {}
                }
                // Logs have such orders that were accepted, so these are no rules of the state.
                match order {
                    Order::AddNode { node, .. } if !precondition.force => judge_addition(&cluster.map, node)?,
                    Order::Enrol { upload, parts } => state.judge_enrolment(upload, parts, &precondition)?,
                    Order::DrainNode { node } => {
                        judge_drain(cluster, node, precondition.force)?;
                        if !precondition.force && !cluster.draining.contains(&node) {
                            judge_room(cluster, node, context.limits)?;
                        }
                    }
                    Order::RemoveNode { node } if node.role == Role::Gateway => {
                        judge_removal(cluster, node, precondition.force)?
                    }
                    _ => {}
                }
                Ok(Step::Propose(Command::of_order(id, at, (token.id, token.name), order, precondition)))
            }
        }
    }
}
