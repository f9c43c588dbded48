//! Runs an aggregator: one thread for the state machine, one for history, and the HTTP threads.

use std::collections::{BTreeSet, VecDeque};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError::Disconnected, Sender, SyncSender};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use nordlicht_core::catalogue::ARCHIVE;
use nordlicht_core::message::history::{HistoryMessage, Recounted};
use nordlicht_core::message::member::Report;
use nordlicht_core::message::query::QueryMessage;
use nordlicht_core::{Message, Mono, NodeId, Outbox, Role, lock};
use nordlicht_runtime::{Handle, Node, NodeConfig};
use nordlicht_store::Archive;
use nordlicht_wire::RegionId;
use tokio::sync::watch;

use crate::history::archived::Gauges;
use crate::history::{HistoryStore, HistoryWriter, Retention, archived};
use crate::http::{self, Api, Views};
use crate::window::chunk::{Chunk, ChunkKey};
use crate::{Aggregator, Repeated};

const TICK: Duration = Duration::from_millis(20);
/// While no client waits for a gateway or coordinator, messages are taken this often, and a tick follows.
const GATHER: Duration = Duration::from_millis(32);
/// A new view is made this often, and whenever the current window advances.
const VIEW_EVERY: Duration = Duration::from_millis(90);
/// After a pause, the last view is kept for up to this long while the roster is being checked or fetched.
const CATCH_UP: Duration = Duration::from_secs(1);
/// What a power cut of aggregators and controllers together can take from the command log.
const SAVE_LOG_EVERY: Duration = Duration::from_millis(180);
const HISTORY_TICK: Duration = Duration::from_millis(250);
/// Jobs that wait for a slow disk. Beyond it they are dropped, and repaired from other aggregators.
const MAX_JOBS: usize = 256;
/// Chunks of megawatts that wait beside those. None is dropped: the aggregator keeps the rest, and asks for fewer.
const MAX_REPEATED: usize = 128;

enum Job {
    Save(Vec<(RegionId, Chunk)>),
    SaveLogs(Vec<(RegionId, Chunk)>),
    Message(NodeId, HistoryMessage),
}

pub fn run(config: &NodeConfig) -> anyhow::Result<()> {
    let mut node = Node::start(config)?;
    let store = Arc::new(HistoryStore::new(node.disk()));
    let (views, watched) = watch::channel(None);
    let api = Api::new(config, node.handle(), watched.clone(), store.clone())?;
    http::start(config, api.clone())?;
    if let Some(archive) = api.archive.clone() {
        let upkeep =
            nordlicht_archive::Upkeep::new(archive, config.retention.readings_age_s.map(Duration::from_secs));
        crate::archive::start(upkeep, watched.clone(), node.handle(), api.clone())?;
    }

    let limits = &config.retention;
    let ages = [limits.windows_age_s, limits.seconds_age_s, limits.minutes_age_s, limits.commands_age_s];
    let retention =
        Retention { age: ages.map(|age| age.map(Duration::from_secs)), bytes: limits.history_bytes };
    let (mut writer, handle) = (HistoryWriter::new(store.clone(), retention, node.boot), node.handle());
    let (jobs, waiting) = mpsc::sync_channel(MAX_JOBS);
    let (questions, asked) = mpsc::sync_channel(MAX_JOBS);
    let (answers, counted) = mpsc::sync_channel(MAX_JOBS);
    let (to_restore, restored) = mpsc::sync_channel(MAX_REPEATED);
    if let Some(archive) = api.archive.clone() {
        crate::archive::start_mirror(
            archive.clone(),
            (watched.clone(), store.clone()),
            node.handle(),
            to_restore,
        )?;
        let (views, gauges) = (watched.clone(), api.archive_gauges.clone());
        let count = move || count_archived((&archive, &gauges), &asked, &views, &answers);
        std::thread::Builder::new().name("archive-count".into()).spawn(count)?;
        writer.use_archive();
    }
    let ((wants, unbalanced), repeated) = (mpsc::channel(), Arc::<Mutex<VecDeque<Repeated>>>::default());
    let to_make_up = repeated.clone();
    let history = std::thread::Builder::new().name("history".into());
    let history = history.spawn(move || {
        write_history(writer, &waiting, (&questions, &restored), (&wants, &to_make_up), watched, &handle)
    })?;

    let mut aggregator = Aggregator::new(config.id, config.coordinator_ids(), node.boot);
    let mut out = Outbox::default();
    let (mut next_tick, mut next_view, mut next_log, mut shown) = (Mono(0), Mono(0), Mono(0), None);
    let (mut caught_up_by, mut has_backlog) = (Mono(0), false);
    while !node.stopping() {
        node.tend_folder(|seen| aggregator.on_folder(seen));
        // Waking for each message would cost more than all the rest. Only the first sample of the time, and
        // a reply that a client waits for, can't be left for the next tick.
        if shown.is_none() || api.calls.any_waiting() {
            node.gather_bulk(Duration::ZERO);
            node.wait(next_tick.since(node.now()), &[]);
        } else {
            node.gather_bulk(GATHER);
            std::thread::park_timeout(if has_backlog {
                Duration::ZERO
            } else {
                (next_tick + TICK).since(node.now())
            });
        }
        // A long refill must not keep the ticks, and with them heartbeats and live loads, waiting.
        let until = node.now() + TICK;
        has_backlog = false;
        while let Some((from, message)) = node.try_recv() {
            let now = node.now();
            match api.calls.take_reply(from, message) {
                Some(Message::History(message)) => {
                    api.peers
                        .take(from, message)
                        .into_iter()
                        .for_each(|it| queue(&jobs, Job::Message(from, it), &store));
                }
                Some(message) => aggregator.on_message(now, from, message, &mut out),
                None => {}
            }
            has_backlog = now >= until;
            if has_backlog {
                break;
            }
        }
        for answer in counted.try_iter() {
            queue(
                &jobs,
                Job::Message(Role::Gateway.node(ARCHIVE), HistoryMessage::Recounted(answer)),
                &store,
            );
        }
        let now = node.now();
        if now >= next_tick {
            if shown.is_some() && now.since(next_tick) > CATCH_UP {
                caught_up_by = now + CATCH_UP;
            }
            next_tick = now + TICK;
            aggregator.want_megawatts(unbalanced.try_iter());
            if api.archive.is_some() {
                aggregator.set_archived_roster(lock(&api.archive_gauges.0).roster.clone());
            }
            aggregator.tick(now, &mut out);
            queue(&jobs, Job::Save(aggregator.take_chunks()), &store);
            if now >= next_log {
                next_log = now + SAVE_LOG_EVERY;
                queue(&jobs, Job::SaveLogs(aggregator.take_logs()), &store);
                let mut waiting = lock(&repeated);
                let room = MAX_REPEATED - waiting.len();
                waiting.extend(aggregator.take_repeated(room));
            }
            // A report says which tokens it refuses, and those are the view's.
            let settings = aggregator.member().map().map(|map| map.settings.version);
            let has_old_settings =
                || views.borrow().as_ref().is_some_and(|view| Some(view.map.settings.version) != settings);
            let (must_report, is_behind) =
                (aggregator.member().report_due(now), now < caught_up_by && aggregator.doubts_roster(now));
            if !is_behind
                && (now >= next_view || aggregator.current() != shown || must_report && has_old_settings())
            {
                (next_view, shown) = (now + VIEW_EVERY, aggregator.current());
                views.send_replace(aggregator.view(now).map(Arc::new));
            }
            if must_report && !has_old_settings() {
                aggregator.report(now, report(&node, &store, &api), &mut out);
            }
        }
        if let Some(map) = aggregator.member().map() {
            node.set_peers(map);
        }
        node.flush(&mut out);
    }

    node.gather_bulk(Duration::ZERO);
    let unsaved = aggregator.stop(node.now(), &mut out);
    node.flush(&mut out);
    _ = jobs.send(Job::Save(unsaved));
    drop(jobs);
    let joined = history.join();
    // The requests that wait for a later view must not be answered from the last.
    views.send_replace(None);
    joined.map_err(|_| anyhow::anyhow!("the history thread panicked"))
}

fn queue(jobs: &SyncSender<Job>, job: Job, store: &HistoryStore) {
    let chunks = match &job {
        Job::Save(chunks) | Job::SaveLogs(chunks) if chunks.is_empty() => return,
        Job::Save(chunks) | Job::SaveLogs(chunks) => chunks.len() as u64,
        Job::Message(..) => 0,
    };
    if jobs.try_send(job).is_err() {
        store.counters.dropped.fetch_add(chunks, Relaxed);
    }
}

/// Answers the writer's questions to the archive. Those that were repeated meanwhile count once.
fn count_archived(
    archive: (&Archive, &Gauges),
    asked: &Receiver<Message>,
    views: &Views,
    answers: &SyncSender<Recounted>,
) {
    while let Ok(first) = asked.recv() {
        let questions = [first].into_iter().chain(asked.try_iter()).filter_map(|message| match message {
            Message::Query(QueryMessage::Recount(question)) => Some(question),
            _ => None,
        });
        for question in BTreeSet::from_iter(questions) {
            let view = views.borrow().clone();
            if let Some(catalogue) = view.as_ref().and_then(|view| view.copies.catalogue()) {
                _ = answers.try_send(archived::count(archive, catalogue, question));
            }
        }
    }
}

fn write_history(
    mut writer: HistoryWriter,
    jobs: &Receiver<Job>,
    (archive, restored): (&SyncSender<Message>, &Receiver<(RegionId, Chunk)>),
    (wants, repeated): (&Sender<(RegionId, ChunkKey)>, &Mutex<VecDeque<Repeated>>),
    mut views: Views,
    handle: &Handle,
) {
    let (mut out, mut busy) = (Outbox::default(), false);
    loop {
        let first = jobs.recv_timeout(if busy { Duration::ZERO } else { HISTORY_TICK });
        if matches!(first, Err(Disconnected)) {
            return writer.finish(handle.now());
        }
        // Before the jobs, which then include all that were made before these.
        let to_make_up = lock(repeated).pop_front();
        let view =
            views.has_changed().is_ok_and(|it| it).then(|| views.borrow_and_update().clone()).flatten();
        // Jobs that waited for a slow disk merge into one write.
        for job in first.into_iter().chain(jobs.try_iter().take(MAX_JOBS)) {
            match job {
                Job::Save(chunks) => chunks.into_iter().for_each(|(region, it)| writer.save(region, it)),
                Job::SaveLogs(logs) => logs.into_iter().for_each(|(region, it)| writer.save_log(region, it)),
                Job::Message(from, message) => writer.on_message(handle.now(), from, message, &mut out),
            }
        }
        if let Some(view) = view {
            writer.follow(view.assignment());
        }
        busy = to_make_up.map(|it| writer.make_up(handle.now(), it)).is_some();
        busy |= restored.try_recv().map(|(region, it)| writer.restore(handle.now(), region, it)).is_ok();
        busy |= writer.tick(handle.now(), &mut out);
        writer.take_unbalanced().into_iter().for_each(|chunk| _ = wants.send(chunk));
        for (_, question) in out.0.extract_if(.., |(to, _)| *to == Role::Gateway.node(ARCHIVE)) {
            _ = archive.try_send(question);
        }
        handle.flush(&mut out);
    }
}

fn report(node: &Node, store: &HistoryStore, api: &Api) -> Report {
    let mut report = Report::default();
    node.add_counters(&mut report);
    api.archive_gauges.add_to(node.now(), &mut report);
    store.watch(node.now());
    store.add_to(&mut report);
    api.add_health_to(&mut report);
    report.counters.insert("api_requests".to_owned(), api.requests.load(Relaxed));
    report.counters.insert("api_turned_away".to_owned(), api.admission.turned_away());
    report
}
