//! The words in [`Status::cannot_spare`](crate::reply::Status::cannot_spare) that a rolling restart acts on.
//!
//! It meets the aggregators of earlier releases too, so none may be reworded.

use nordlicht_core::Role;

// Each of these follows a node's name.
pub const IS_DOWN: &str = "is down";
pub const IS_CATCHING_UP: &str = "is catching up";
pub const LACKS_ROOM: &str = "has too little room on its disk";
pub const SERVES_NONE: &str = "serves no device, though some run; if that lasts, check its public port";
pub const HAS_ENDED_KEY: &str = "signs with a key that devices refuse";
pub const HOLDS_LIST_BACK: &str = "waits for a controller that has the new command key";
pub const LACKS_ANNOUNCED_KEYS: &str = "lacks the keys that devices are told to use";
pub const IS_AHEAD_OF_RELAYS: &str = "has only keys that no relay announces yet; restart the relays";

/// It follows a region.
pub const LACKS_AGGREGATOR: &str = "is not yet with two aggregators";
// Each of these follows a number.
pub const LACK_COPY: &str = "feeders lack their second copy";
pub const LACK_RELAY: &str = "feeders have only one relay";
/// It follows "without COORDINATOR, ", and holds up only that coordinator's restart.
pub const STRANDS_NEW_GATEWAYS: &str = "gateways of release 0.6 would take no new roster; to go back to 0.5, first \
     upgrade the other coordinators again, and then begin with the gateways";

pub fn too_few(role: Role) -> String {
    format!("there are too few {}s", role.name())
}

/// Whether `reason`, which is one of `all`, lasts until a node is added, so that no wait ends it.
pub fn is_lasting(reason: &str, all: &[String]) -> bool {
    Role::ALL.into_iter().filter(|role| all.contains(&too_few(*role))).any(|role| {
        reason == too_few(role)
            || match role {
                Role::Aggregator => reason.ends_with(LACKS_AGGREGATOR),
                Role::Gateway => reason.ends_with(LACK_COPY),
                Role::Relay => reason.ends_with(LACK_RELAY),
                _ => false,
            }
    })
}
