//! The faults of a drill, as one node suffers them. A node has none of this without a `[drill]` table.

mod delay;
mod devices;
mod disk;
mod faults;
mod file;

use std::fs::{self, File, OpenOptions};
use std::io::Write;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use anyhow::{Context, Result};
pub use disk::VolatileDisk;
pub use faults::{Cut, Direction, DrillControl, Faults, Party};
use nix::sys::inotify::{AddWatchFlags, InitFlags, Inotify};
use nordlicht_core::{NodeId, lock};
use serde::Serialize;

use self::delay::DelayLine;
use crate::clock::steady_us;
use crate::{random, true_monotonic_us};

pub struct Drill {
    id: NodeId,
    faults: Mutex<Arc<Faults>>,
    /// Spares the devices' traffic the lock while nothing is cut.
    any_cut: AtomicBool,
    clock: Mutex<BentClock>,
    pub delayed: DelayLine,
    witness: File,
}

/// What becomes of a message or datagram.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Fate {
    Pass,
    Lose,
    Delay(Duration),
}

impl Drill {
    pub fn start(id: NodeId, dir: &Path) -> Result<Arc<Self>> {
        let start = || {
            fs::create_dir_all(dir)?;
            let control = DrillControl::new(dir.to_owned());
            let changes = Inotify::init(InitFlags::IN_CLOEXEC)?;
            changes.add_watch(dir, AddWatchFlags::IN_MOVED_TO)?;
            // Up to 35 years, so that no two nodes agree by luck.
            let reading = u64::from_le_bytes(random()) >> 14;
            let drill = Arc::new(Self {
                id,
                faults: Mutex::default(),
                any_cut: AtomicBool::new(false),
                clock: Mutex::new(BentClock { since: steady_us(), reading, drift_ppm: 0 }),
                delayed: DelayLine::start()?,
                witness: OpenOptions::new().append(true).create(true).open(control.witness_path())?,
            });
            drill.apply(control.get()?);
            let watched = Arc::downgrade(&drill);
            std::thread::Builder::new()
                .name("faults".into())
                .spawn(move || watch(&watched, &changes, &control))?;
            anyhow::Ok(drill)
        };
        start().with_context(|| format!("cannot use the drill folder {}", dir.display()))
    }

    pub fn faults(&self) -> Arc<Faults> {
        lock(&self.faults).clone()
    }

    pub fn monotonic_us(&self) -> u64 {
        let clock = lock(&self.clock);
        clock.at(steady_us())
    }

    /// `peer` is `None` for devices. `direction` is `In` or `Out`.
    pub fn fate(&self, peer: Option<NodeId>, direction: Direction) -> Fate {
        let may_matter = peer.is_some() || self.any_cut.load(Ordering::Relaxed);
        if may_matter { lock(&self.faults).fate(peer, direction) } else { Fate::Pass }
    }

    /// One `write` to the page cache, which outlives SIGKILL.
    pub fn witness(&self, event: &impl Serialize) {
        #[derive(Serialize)]
        struct Line<'a, T> {
            t_us: u64,
            node: String,
            #[serde(flatten)]
            event: &'a T,
        }
        let line = Line { t_us: true_monotonic_us(), node: self.id.to_string(), event };
        let write =
            || anyhow::Ok((&self.witness).write_all((serde_json::to_string(&line)? + "\n").as_bytes())?);
        if let Err(error) = write() {
            tracing::error!("a witness line is lost: {error}");
        }
        let took = true_monotonic_us() - line.t_us;
        if took > 2000 && line.node.starts_with("controller") { eprintln!("SLOWWIT {} {took}", line.t_us); }
    }

    fn apply(&self, faults: Faults) {
        let mut clock = lock(&self.clock);
        let since = steady_us();
        *clock = BentClock { since, reading: clock.at(since), drift_ppm: faults.drift_ppm };
        drop(clock);
        let any_cut = !faults.cuts.is_empty();
        *lock(&self.faults) = Arc::new(faults);
        self.any_cut.store(any_cut, Ordering::Relaxed);
    }
}

fn watch(drill: &Weak<Drill>, changes: &Inotify, control: &DrillControl) {
    while matches!(changes.read_events(), Ok(_) | Err(nix::Error::EINTR)) {
        let Some(drill) = drill.upgrade() else { return };
        match control.get() {
            Ok(faults) => {
                drill.apply(faults);
                tracing::info!(faults = ?drill.faults(), "the drill changed its faults");
            }
            Err(error) => tracing::error!("the drill's faults are unreadable: {error:#}"),
        }
    }
}

/// A change of drift starts a new stretch, so the clock never jumps.
struct BentClock {
    since: u64,
    reading: u64,
    drift_ppm: i32,
}

impl BentClock {
    fn at(&self, steady_us: u64) -> u64 {
        let elapsed = steady_us - self.since;
        let drift = (elapsed as i64).saturating_mul(self.drift_ppm.max(-1_000_000).into()) / 1_000_000;
        (self.reading + elapsed).saturating_add_signed(drift)
    }
}
