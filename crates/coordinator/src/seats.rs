//! Answers the questions of nodes, which hold only part of the roster.

use nordlicht_core::Roster;
use nordlicht_core::message::roster::{
    DEVICES_IN_A_QUESTION, RosterAnswer, RosterQuestion, SEATS_IN_AN_ANSWER,
};

pub fn answer(roster: &Roster, question: RosterQuestion) -> RosterAnswer {
    match question {
        RosterQuestion::Tables(feeders) => {
            let tables =
                feeders.into_iter().filter_map(|feeder| Some((feeder, roster.table(feeder)?.clone())));
            let mut seats = 0;
            let fitting = tables.enumerate().take_while(|(place, (_, table))| {
                seats += table.seats();
                *place == 0 || seats <= SEATS_IN_AN_ANSWER
            });
            RosterAnswer::Tables(fitting.map(|(_, table)| table).collect())
        }
        RosterQuestion::Seats(devices) => {
            let devices = devices.into_iter().take(DEVICES_IN_A_QUESTION);
            RosterAnswer::Seats(devices.map(|device| (device, roster.seat(device))).collect())
        }
        RosterQuestion::Histories(devices) => {
            let devices = devices.into_iter().take(DEVICES_IN_A_QUESTION);
            RosterAnswer::Histories(
                roster.version,
                devices.map(|it| (it, roster.history(it).collect())).collect(),
            )
        }
        RosterQuestion::History(device) => RosterAnswer::History(roster.history(device).collect()),
    }
}
