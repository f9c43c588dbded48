//! Seats, which an aggregator doesn't hold, and asks a coordinator for.

use std::time::Duration;

use nordlicht_core::message::member::MemberMessage;
use nordlicht_core::message::roster::{RosterAnswer, RosterQuestion};
use nordlicht_core::roster::Term;
use nordlicht_core::{Message, Roster};
use nordlicht_wire::{DeviceId, FeederId, Seat, Window};
use tokio::time::{Instant, sleep};

use super::{Api, Failure};
use crate::View;

/// How long one coordinator may stay silent before the next is asked. Each is asked twice.
const ASK_THE_NEXT_AFTER: Duration = Duration::from_secs(1);
const WHOLE_PATIENCE: Duration = Duration::from_secs(60);
const VIEW_PAUSE: Duration = Duration::from_millis(50);
const FEEDERS_IN_A_QUESTION: usize = 1024;

impl Api {
    /// Every seat that the device has held in the view's roster. There is at least one.
    pub(super) async fn seats_of(&self, view: &View, device: DeviceId) -> Result<Vec<(Seat, Term)>, Failure> {
        let RosterAnswer::History(mut seats) =
            self.ask_roster(view, RosterQuestion::History(device), &mut 0).await?
        else {
            return Err(unanswered());
        };
        let is_enrolled = !seats.is_empty();
        seats.retain(|(seat, _)| view.roster.roll(seat.feeder).is_some_and(|it| seat.index < it.seats()));
        if !seats.is_empty() {
            Ok(seats)
        } else if is_enrolled {
            Err(behind())
        } else {
            require_current(view)?;
            Err(Failure::not_found(format!("device {device} was never enrolled")))
        }
    }

    /// One version of the roster with the tables that are `wanted`, no older than the present view's.
    pub(crate) async fn roster(&self, wanted: impl Fn(FeederId) -> bool) -> Result<Roster, Failure> {
        let (mut whole, mut rotation, deadline) = (Roster::default(), 0, Instant::now() + WHOLE_PATIENCE);
        while Instant::now() < deadline {
            let view = self.view()?;
            let counts = &view.roster;
            if whole.version != counts.version {
                let rolls = (0..=FeederId::MAX).zip(counts.feeders());
                let rolls = rolls.map(|(feeder, roll)| roll.clone().with_table(whole.table(feeder).cloned()));
                whole = Roster::new(counts.version, rolls.collect());
            }
            let revisions = || {
                let rolls = (0..=FeederId::MAX).zip(whole.feeders()).filter(|(feeder, _)| wanted(*feeder));
                rolls.map(|(feeder, roll)| {
                    (feeder, roll.table().map(|it| it.revision()), Some(roll.revision()))
                })
            };
            let outdated = revisions().filter(|(_, held, wanted)| held < wanted);
            let feeders: Vec<_> = outdated.map(|(feeder, ..)| feeder).take(FEEDERS_IN_A_QUESTION).collect();
            if revisions().all(|(_, held, wanted)| held == wanted) {
                return Ok(whole);
            } else if feeders.is_empty() {
                // Some are newer than the view.
                sleep(VIEW_PAUSE).await;
            } else if let RosterAnswer::Tables(tables) =
                self.ask_roster(&view, RosterQuestion::Tables(feeders), &mut rotation).await?
            {
                tables.into_iter().for_each(|(feeder, table)| whole.set_table(feeder, Some(table)));
            }
        }
        Err(Failure::unavailable("the coordinators did not send the roster within a minute"))
    }

    /// `rotation` is left at the coordinator that answered.
    async fn ask_roster(
        &self,
        view: &View,
        question: RosterQuestion,
        rotation: &mut usize,
    ) -> Result<RosterAnswer, Failure> {
        let (id, version, coordinators) =
            (rand::random::<u64>() | 1, view.roster.version, view.coordinators());
        let (mut call, message) =
            (self.calls.open(id), Message::Member(MemberMessage::AskRoster { id, version, question }));
        for _ in 0..2 * coordinators.len() {
            let asked =
                call.ask(coordinators[*rotation % coordinators.len()], &message, ASK_THE_NEXT_AFTER).await;
            if let Some(Message::Member(MemberMessage::Roster { answer, .. })) = asked {
                return Ok(answer);
            }
            *rotation += 1;
        }
        Err(unanswered())
    }
}

/// For an answer about who is enrolled now.
pub fn require_current(view: &View) -> Result<(), Failure> {
    if view.roster_until == Window::NEVER { Ok(()) } else { Err(behind()) }
}

fn behind() -> Failure {
    Failure::unavailable("this aggregator may have missed an enrolment")
}

fn unanswered() -> Failure {
    Failure::unavailable("no coordinator answers, and only they know which device has which seat")
}
