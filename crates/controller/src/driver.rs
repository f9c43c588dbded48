//! Runs a [`Controller`] on one thread.

use std::time::Duration;

use nordlicht_core::message::control::ControlMessage;
use nordlicht_core::{Message, Outbox};
use nordlicht_lease::PROMISE;
use nordlicht_runtime::{Node, NodeConfig};

use crate::Controller;

/// The longest wait for a message. It adds to a takeover.
const IDLE: Duration = Duration::from_millis(4);
/// Messages in one round, so that no backlog holds up a tick.
const ROUND_MESSAGES: usize = 1024;
/// Coordinators round the end of a promise up by as much as 300 ms, and aggregators ask five times a second.
const LAST_RECALLS: Duration = Duration::from_millis(700);

pub fn run(config: &NodeConfig) -> anyhow::Result<()> {
    let key = config.secrets.signing_key()?;
    let mut node = Node::start(config)?;
    let mut controller = Controller::new(node.id, config.coordinator_ids(), node.boot, key);
    let mut out = Outbox::default();
    while !node.stopping() {
        let mut taken = 0;
        while taken < ROUND_MESSAGES
            && let Some((from, message)) = node.try_recv()
        {
            // Read after the message came: a relay's clock, dated too early, would stretch a deadline.
            controller.on_message(node.now(), from, message, &mut out);
            taken += 1;
        }
        let now = node.now();
        controller.tick(now, &mut out, |out| node.flush(out));
        if let Some(map) = controller.member().map() {
            node.set_peers(map);
        }
        if controller.member().report_due(now) {
            let mut report = controller.report(now);
            node.add_counters(&mut report);
            controller.member().report(now, report, &mut out);
        }
        node.flush(&mut out);
        node.wait(IDLE, &[]);
    }
    controller.member().leave(&mut out);
    node.flush(&mut out);
    answer_last_recalls(&mut node, &mut controller);
    Ok(())
}

/// It signs nothing more. Unless it says so for the rest of its promises, the command log has a gap there.
fn answer_last_recalls(node: &mut Node, controller: &mut Controller) {
    let (until, mut out) = (node.now() + PROMISE + LAST_RECALLS, Outbox::default());
    while node.now() < until {
        match node.try_recv() {
            Some((from, recall @ Message::Control(ControlMessage::Recall { .. }))) => {
                controller.on_message(node.now(), from, recall, &mut out);
                node.flush(&mut out);
            }
            Some(_) => {}
            None => node.wait(IDLE, &[]),
        }
    }
}
