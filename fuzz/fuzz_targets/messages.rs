//! Any bytes as a message between nodes: what decodes can be sent on unchanged.

#![no_main]

use nordlicht_core::Message;
use nordlicht_core::message::census::CensusMessage;
use nordlicht_core::message::control::ControlMessage;
use nordlicht_core::message::member::MemberMessage;
use nordlicht_core::message::roster::RosterAnswer;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let Ok(message) = postcard::from_bytes::<Message>(bytes) else { return };
    let encoded = postcard::to_stdvec(&message).unwrap();
    let again: Message = postcard::from_bytes(&encoded).unwrap();
    assert_eq!((again.lane(), postcard::to_stdvec(&again).unwrap()), (message.lane(), encoded));
    match message {
        Message::Control(ControlMessage::Digest(digest)) => {
            assert!(digest.votes().filter(|vote| vote.arrived <= digest.time).count() <= bytes.len());
        }
        Message::Control(ControlMessage::Loads { loads, .. }) => assert!(loads.iter().count() <= bytes.len()),
        Message::Census(CensusMessage::Returns { feeders, .. }) => {
            feeders.iter().for_each(|it| _ = it.claims.decode());
        }
        Message::Member(MemberMessage::Map(update, _)) => drop(update.apply(None)),
        Message::Member(MemberMessage::Roster { answer: RosterAnswer::Tables(tables), .. }) => {
            tables.iter().for_each(|(_, table)| _ = (table.revision(), table.holder(7)));
        }
        _ => {}
    }
});
