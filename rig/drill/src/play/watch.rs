//! Watches every aggregator's public API while the drill runs, as a control room would.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::Result;
use nordlicht_api::client::{Client, Scope};
use nordlicht_api::reply::{Aggregate, Placements, Status};
use nordlicht_record::servers::Published;
use nordlicht_record::{Micros, SECOND, TableWriter};
use nordlicht_scenario::Fleet;
use nordlicht_wire::{FeederId, RegionId, Window};

use super::Setup;
use crate::now;
use crate::rig::view::View;

const PAUSE: Duration = Duration::from_millis(50);
/// The servers pay for every answer, so only this many feeders are watched live. All are read afterwards.
const WATCHED_FEEDERS: usize = 32;

/// At most so many aggregators are asked for the cluster's state in a second. More take turns.
const ASKED_A_SECOND: usize = 4;

enum Heard {
    Status(Box<Status>),
    Placements(Placements),
    Windows(Scope, Vec<Aggregate>),
}

pub struct Watch {
    pub client: Client,
    regions: RegionId,
    heard: Receiver<(Micros, u16, Heard)>,
    eager: Arc<AtomicBool>,
    table: TableWriter<Published>,
    /// Why each answer was `stale`, which the record doesn't say.
    causes: BufWriter<File>,
    /// The window in progress when the first and the latest status came, with the time of each.
    pub windows_seen: Option<[(Micros, Window); 2]>,
    /// What is heard of earlier windows is not kept, since the fleet was not enrolled yet, or they are of the past.
    pub enrolled_from: Window,
}

impl Watch {
    /// Its threads end soon after it is dropped. They wait while the queue is full.
    pub fn start(setup: &Setup) -> Result<Self> {
        let (client, fleet) = (Client::open(&setup.cluster.path)?, &setup.script.scenario.fleet);
        let (sender, heard) = mpsc::sync_channel(1024);
        let eager = Arc::new(AtomicBool::new(true));
        for index in 0..client.urls().len() {
            let watcher = Watcher {
                client: client.only(index),
                aggregator: index as u16,
                every_s: client.urls().len().div_ceil(ASKED_A_SECOND) as u64,
                sender: sender.clone(),
                eager: eager.clone(),
            };
            let (twin, feeders) = (watcher.clone(), watched_feeders(fleet));
            std::thread::spawn(move || twin.poll(&feeders));
            std::thread::spawn(move || watcher.follow_regions());
        }
        let table = TableWriter::create(&setup.folders.record)?;
        let mut causes = BufWriter::new(File::create(setup.folders.logs.join("stale.csv"))?);
        writeln!(causes, "at_us,aggregator,scope,id,window,cause")?;
        let own_from = Window(setup.unsealed.map_or(1, |unsealed| unsealed.until_window));
        let enrolled_from = if crate::rig::enrols(&setup.script.scenario) { Window::NEVER } else { own_from };
        Ok(Self {
            client,
            regions: fleet.regions,
            heard,
            eager,
            table,
            causes,
            windows_seen: None,
            enrolled_from,
        })
    }

    /// While eager, it asks for the cluster's state twenty times a second, and otherwise once.
    pub fn set_eager(&self, eager: bool) {
        self.eager.store(eager, Relaxed);
    }

    pub fn poll(&mut self, view: &mut View) -> Result<()> {
        while let Ok((at, aggregator, heard)) = self.heard.try_recv() {
            match heard {
                Heard::Status(status) => {
                    view.on_status(at, aggregator, &status);
                    if let Some(region) =
                        status.regions.first().filter(|region| region.window.window() >= self.enrolled_from)
                    {
                        let seen = (at, region.window.window());
                        self.windows_seen.get_or_insert([seen; 2])[1] = seen;
                    }
                }
                Heard::Placements(placements) => view.on_placements(placements),
                Heard::Windows(scope, mut windows) => {
                    windows.retain(|window| window.window() >= self.enrolled_from);
                    self.write(at, aggregator, scope, &windows, false)?;
                }
            }
        }
        Ok(())
    }

    pub fn write(
        &mut self,
        at_us: Micros,
        aggregator: u16,
        scope: Scope,
        windows: &[Aggregate],
        afterwards: bool,
    ) -> Result<()> {
        for window in windows {
            if let Some(cause) = window.stale_cause {
                let (id, number, cause) = (window.id, window.window().0, cause.name());
                writeln!(self.causes, "{at_us},{aggregator},{scope:?},{id},{number},{cause}")?;
            }
            self.table.push(&Published {
                at_us,
                afterwards,
                aggregator,
                region: window.id % self.regions,
                feeder: (scope == Scope::Feeders).then_some(window.id),
                window: window.window().0,
                readings: window.revision as i64,
                devices: window.devices,
                enrolled: window.enrolled,
                coverage: window.coverage,
                partial: window.partial,
                stale: window.stale,
                watt_eighths: window.watt_eighths,
                frequency_sum_mhz: window.frequency_sum_mhz as i64,
                power_w: window.power_w,
                frequency_hz: window.frequency_hz,
                median_hz: window.median_hz,
                is_final: window.is_final,
            })?;
        }
        Ok(())
    }

    pub fn finish(mut self) -> Result<()> {
        self.causes.flush()?;
        Ok(self.table.finish()?)
    }
}

fn watched_feeders(fleet: &Fleet) -> Vec<FeederId> {
    // An odd stride reaches every region of an even number.
    fleet.feeder_ids().step_by(fleet.feeders.len().div_ceil(WATCHED_FEEDERS) | 1).collect()
}

#[derive(Clone)]
struct Watcher {
    client: Client,
    aggregator: u16,
    /// How often its turn comes, unless the watch is eager.
    every_s: u64,
    sender: SyncSender<(Micros, u16, Heard)>,
    eager: Arc<AtomicBool>,
}

/// An aggregator that doesn't answer is part of many drills, so errors only lead to another try.
impl Watcher {
    fn tell(&self, heard: Heard) -> Option<()> {
        self.sender.send((now(), self.aggregator, heard)).ok()
    }

    fn has_turn(&self) -> bool {
        ((now() / SECOND) as u64 + u64::from(self.aggregator)).is_multiple_of(self.every_s)
    }

    fn poll(self, feeders: &[FeederId]) -> Option<()> {
        let (mut polled_at, mut feeders_at) = (Micros::MIN, Micros::MIN);
        let mut told: BTreeMap<(Window, FeederId), u64> = BTreeMap::new();
        let mut earlier = Vec::new();
        loop {
            std::thread::sleep(PAUSE);
            if !self.eager.load(Relaxed) && (now() - SECOND < polled_at || !self.has_turn()) {
                continue;
            }
            let Ok(status) = self.client.status() else {
                self.tell(Heard::Windows(Scope::Feeders, Vec::new()))?;
                continue;
            };
            polled_at = now();
            let current = status.regions.first().map_or(Window(0), |region| region.window.window());
            self.tell(Heard::Status(Box::new(status)))?;
            if let Ok(placements) = self.client.placement() {
                self.tell(Heard::Placements(placements))?;
            }
            if polled_at - SECOND >= feeders_at {
                feeders_at = polled_at;
                let back = 5 * (self.every_s + 1);
                let mut windows = self
                    .client
                    .windows(Scope::Feeders, feeders, current.minus(back)..current.plus(1))
                    .unwrap_or_default();
                windows.retain(|window| {
                    let before = told.insert((window.window(), window.id), window.revision);
                    window.stale || before != Some(window.revision)
                });
                told = told.split_off(&(current.minus(back), 0));
                // A mark can come over old windows too, which no stream carries. The prime scatters the looks.
                earlier.push(current.minus(back));
                let end = earlier[1_000_003 % earlier.len()];
                windows.extend(
                    self.client.windows(Scope::Feeders, feeders, end.minus(2)..end).unwrap_or_default(),
                );
                self.tell(Heard::Windows(Scope::Feeders, windows))?;
            }
        }
    }

    /// After a break in the stream it asks for the windows that it missed, and goes on reading the stream meanwhile.
    fn follow_regions(self) -> Option<()> {
        let (mut reached, mut missed_from): (Option<Window>, _) = (None, None);
        loop {
            std::thread::sleep(PAUSE);
            self.tell(Heard::Windows(Scope::Regions, Vec::new()))?;
            let Ok(events) = self.client.live(Scope::Regions, Duration::from_secs(3600)) else { continue };
            missed_from = missed_from.or(reached);
            // Events that were made before the answer to that question may be read after it. They end by this window.
            let (mut overtaken_until, mut answered) = (Window(0), BTreeMap::new());
            let mut question: Option<Question> = None;
            for mut event in events.map_while(Result::ok) {
                let end = Window::of_ms(event.window_end);
                event.windows.retain(|it| {
                    end > overtaken_until || answered.get(&(it.window(), it.id)) <= Some(&it.revision)
                });
                question.iter_mut().for_each(|it| it.streamed.extend(revisions(&event.windows)));
                self.tell(Heard::Windows(Scope::Regions, event.windows))?;
                // A stream skips windows when it falls over 10 s behind, or when a tentative time catches up.
                if let Some(skipped_from) = reached.replace(end).filter(|last| last.plus(50) < end) {
                    (missed_from, question) = (missed_from.or(Some(skipped_from)), None);
                }
                if let Some(Question { answer, streamed }) = question.take_if(|it| it.answer.is_finished())
                    && let Ok(Some(mut missed)) = answer.join()
                {
                    overtaken_until = missed.last().map_or(end, Aggregate::window);
                    // The answer may also have been made before events that were read first.
                    missed.retain(|it| {
                        it.window() < end && streamed.get(&(it.window(), it.id)) <= Some(&it.revision)
                    });
                    answered = revisions(&missed).collect();
                    self.tell(Heard::Windows(Scope::Regions, missed))?;
                    missed_from = None;
                }
                if let Some(from) = missed_from.filter(|_| question.is_none()) {
                    let client = self.client.clone();
                    let ask = move || client.windows(Scope::Regions, &[], from.minus(10)..Window::NEVER).ok();
                    question = Some(Question { answer: std::thread::spawn(ask), streamed: BTreeMap::new() });
                }
            }
        }
    }
}

/// For the windows that a stream has missed.
struct Question {
    answer: JoinHandle<Option<Vec<Aggregate>>>,
    /// What the stream has carried since it was asked.
    streamed: BTreeMap<(Window, RegionId), u64>,
}

fn revisions(windows: &[Aggregate]) -> impl Iterator<Item = ((Window, RegionId), u64)> {
    windows.iter().map(|it| ((it.window(), it.id), it.revision))
}
