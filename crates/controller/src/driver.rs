//! Runs a [`Controller`] on one thread, and writes its logbook on another.

use std::sync::mpsc::{self, SyncSender};
use std::thread;
use std::time::Duration;

use nordlicht_core::message::control::ControlMessage;
use nordlicht_core::{Message, Outbox};
use nordlicht_lease::PROMISE;
use nordlicht_runtime::{Node, NodeConfig};
use nordlicht_wire::Window;

use crate::{Controller, LogbookFiles, LogbookJob};

/// The longest wait for a message. It adds to a takeover.
const IDLE: Duration = Duration::from_millis(4);
/// Messages in one round, so that no backlog holds up a tick.
const ROUND_MESSAGES: usize = 1024;
/// Coordinators round the end of a promise up by as much as 300 ms, and aggregators ask five times a second.
const LAST_RECALLS: Duration = Duration::from_millis(700);
/// While the disk is so far behind, commands are not saved, and requests for them are dropped.
const QUEUED_JOBS: usize = 4096;

pub fn run(config: &NodeConfig) -> anyhow::Result<()> {
    let key = config.secrets.signing_key()?;
    let mut node = Node::start(config)?;
    let mut controller = Controller::new(node.id, config.coordinator_ids(), node.boot, key);
    let (jobs, mut out) = (start_logbook_thread(&node)?, Outbox::default());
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
        controller.logbook().take_jobs().into_iter().for_each(|job| _ = jobs.try_send(job));
        node.wait(IDLE, &[]);
    }
    _ = jobs.try_send(LogbookJob::Close(Window::NEVER));
    controller.member().leave(&mut out);
    node.flush(&mut out);
    answer_last_recalls(&mut node, &mut controller);
    Ok(())
}

fn start_logbook_thread(node: &Node) -> anyhow::Result<SyncSender<LogbookJob>> {
    let (mut files, handle) = (LogbookFiles::new(node.disk()), node.handle());
    let (jobs, queue) = mpsc::sync_channel(QUEUED_JOBS);
    let work = move || {
        queue.iter().filter_map(|job| files.perform(job)).for_each(|(to, answer)| handle.send(to, &answer));
    };
    thread::Builder::new().name("logbook".to_owned()).spawn(work)?;
    Ok(jobs)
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
