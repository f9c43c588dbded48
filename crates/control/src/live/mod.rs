//! What gateways and aggregators do for the control loop. None of it waits for a disk.

mod merger;
mod view;

pub use merger::LoadMerger;
use nordlicht_core::message::control::{ControlMessage, Load};
use nordlicht_core::{Message, NodeId, Outbox};
pub use view::{LiveView, Tally};

/// A load takes at most 24 bytes, so this many fit the urgent lane.
const LOADS_PER_MESSAGE: usize = 55;

fn send_loads(loads: &[Load], to: impl Iterator<Item = NodeId>, out: &mut Outbox) {
    for node in to {
        for chunk in loads.chunks(LOADS_PER_MESSAGE) {
            out.send(node, Message::Control(ControlMessage::Loads(chunk.to_vec())));
        }
    }
}
