//! Runs a [`Controller`] on one thread, and writes its logbook on another.

use std::sync::mpsc::{self, SyncSender};
use std::thread;
use std::time::Duration;

use nordlicht_core::message::control::ControlMessage;
use nordlicht_core::{Message, Outbox};
use nordlicht_lease::PROMISE;
use nordlicht_runtime::{Node, NodeConfig};
use nordlicht_wire::{Command, CommandHead, Epoch, RegionId, Window};
use serde::Serialize;

use crate::{Controller, LogbookFiles, LogbookJob};

/// Messages in one round, so that no backlog holds up a tick.
const ROUND_MESSAGES: usize = 1024;
/// Coordinators round the end of a promise up by as much as 300 ms, and aggregators ask five times a second.
const LAST_RECALLS: Duration = Duration::from_millis(700);
/// While the disk is so far behind, commands are not saved, and requests for them are dropped.
const QUEUED_JOBS: usize = 4096;

pub fn run(config: &NodeConfig) -> anyhow::Result<()> {
    let key = config.secrets.signing_key()?;
    if std::env::var("DAY").is_ok_and(|it| it.contains('s')) { nordlicht_runtime::take_short_slices(); }
    let mut node = Node::start(config)?;
    let mut controller = Controller::new(node.id, config.coordinator_ids(), node.boot, key);
    let (jobs, mut out) = (start_logbook_thread(&node)?, Outbox::default());
    let mut reloaded = node.reloaded.clone();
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
        controller.tick(now, &mut out, |out| send_commands(&mut node, config.drill.is_some(), out));
        if let Some(map) = controller.member().map() {
            node.set_peers(map);
        }
        if reloaded.has_changed().unwrap_or(false) {
            controller.sign_with(reloaded.borrow_and_update().secrets.signing_key()?);
        }
        if controller.member().report_due(now) {
            let mut report = controller.report(now);
            node.add_counters(&mut report);
            controller.member().report(now, report, &mut out);
            controller.raise_quorums(&mut out);
            controller.name_key(&mut out);
        }
        node.flush(&mut out);
        controller.logbook().take_jobs().into_iter().for_each(|job| _ = jobs.try_send(job));
        node.wait(controller.rest(node.now()), &[]);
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

/// A line of a drill's record.
#[derive(PartialEq, Serialize)]
#[serde(tag = "event", rename_all = "snake_case")]
enum Witness {
    Signed { region: RegionId, epoch: Epoch, seq: u64 },
}

/// A drill's judge needs to know when each was signed, to tell a wrong command from a late one.
fn send_commands(node: &mut Node, is_drill: bool, out: &mut Outbox) {
    let witness = |(_, message): &(_, Message)| {
        let Message::Control(ControlMessage::Command { signed, .. }) = message else { return None };
        let CommandHead { region, fence, .. } = Command::parse(signed).ok()?.head;
        Some(Witness::Signed { region, epoch: fence.epoch, seq: fence.seq })
    };
    let mut signed = Vec::from_iter(out.0.iter().filter(|_| is_drill).filter_map(witness));
    node.flush(out);
    signed.dedup();
    signed.iter().for_each(|line| node.witness(line));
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
            None => node.wait(until.since(node.now()), &[]),
        }
    }
}
