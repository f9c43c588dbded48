//! Where a follower's rows go, together with its cursor.
//!
//! A file is written and synced beside the cursor, then the cursor names it, and then it is moved into sight. A start
//! finishes a move that the cursor names, and forgets any other draft. So each row is in one file whenever the process
//! or the machine stops, and files may be taken away at any time.

use std::collections::BTreeSet;
use std::fs::{self, DirBuilder, File, OpenOptions};
use std::io::ErrorKind;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use nordlicht_api::moment;
use nordlicht_api::reply::Stock;
use nordlicht_core::lock;
use nordlicht_runtime::RealDisk;
use nordlicht_runtime::files::OWNER_ONLY;
use nordlicht_wire::{MAX_AHEAD_MS, Window};
use serde::{Deserialize, Serialize};

use super::choice::Member;
use super::cursor::{self, Cursor};
use super::gaps::{self, Cause, Gaps};
use super::lines::Lines;
use crate::caveats::Caveats;
use crate::parquet::Layout;
use crate::signals::Fatal;
use crate::table::Table;

/// Within a folder of files.
const CURSOR_FOLDER: &str = ".cursor";
/// More would only take memory: each holds a row group.
const MOST_THREADS: usize = 4;
/// After a signal, so long for the delivery that is under way.
const LAST_DELIVERY: Duration = Duration::from_secs(5);
const NAP: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Destination {
    Files,
    Lines,
}

impl Destination {
    pub fn noun(self) -> &'static str {
        ["files", "a pipe"][self as usize]
    }

    /// Files are as large as a delivery within 5 s of the ack allows.
    fn period(self) -> Duration {
        Duration::from_millis([2000, 400][self as usize])
    }
}

/// Some rows, with their column `caveats`, and what had to be left out.
pub struct Group<T> {
    pub rows: Vec<T>,
    pub caveats: Caveats,
    pub gaps: Gaps,
}

pub struct Outlet {
    /// As the user has named it.
    folder: PathBuf,
    cursor_folder: PathBuf,
    cursor: Cursor,
    _lock: RealDisk,
    last_gap: Option<(Cause, Window)>,
    /// The starts of the unsure times that it has dealt with. None until a new follower has first looked.
    unsure_from: Option<BTreeSet<u64>>,
    due: Instant,
    is_stopping: Arc<AtomicBool>,
}

impl Outlet {
    /// Goes on with the cursor in `folder`. If that is empty or missing, it begins with the `new` one if `may_begin`.
    pub fn open(folder: &Path, new: Cursor, may_begin: impl FnOnce() -> Result<()>) -> Result<Self> {
        let cursor_folder = match new.destination {
            Destination::Files => folder.join(CURSOR_FOLDER),
            Destination::Lines => folder.to_owned(),
        };
        if new.destination == Destination::Lines {
            Lines::to_stdout()?;
        }
        if !cursor_folder.join(cursor::NAME).exists() {
            require_empty(folder, &cursor_folder)?;
            may_begin()?;
        }
        let lock = RealDisk::open(&cursor_folder)?;
        let saved = Cursor::load(&cursor_folder)?;
        let unsure_from = saved.is_some().then(BTreeSet::new);
        let cursor = saved.unwrap_or_else(|| new.clone());
        cursor.require_like(&new, folder)?;
        require_no_later_file(folder, &cursor)?;
        let (due, is_stopping) = (Instant::now(), Arc::default());
        let outlet = Self {
            folder: folder.to_owned(),
            cursor_folder,
            cursor,
            _lock: lock,
            last_gap: None,
            unsure_from,
            due,
            is_stopping,
        };
        let resumed = outlet.cursor.save(&outlet.cursor_folder).and_then(|()| outlet.publish());
        resumed.with_context(|| outlet.failure())?;
        Ok(outlet)
    }

    pub fn cursor(&self) -> &Cursor {
        &self.cursor
    }

    pub fn cursor_folder(&self) -> &Path {
        &self.cursor_folder
    }

    /// The context of any error of the follower's disk.
    pub fn failure(&self) -> String {
        format!(
            "stopped, with nothing lost: the same command goes on from here. Cannot write to {}",
            self.folder.display()
        )
    }

    /// From now on, a signal lets the delivery that is under way finish.
    pub fn stop_on_signals(&self) -> Result<()> {
        let is_stopping = self.is_stopping.clone();
        Fatal::catch()?.first(move || {
            is_stopping.store(true, Relaxed);
            std::thread::sleep(LAST_DELIVERY);
        });
        Ok(())
    }

    /// Waits until the next delivery is due, unless it is to come `at_once`. False if the follower is to stop.
    pub fn next_turn(&mut self, at_once: bool) -> bool {
        while !at_once && !self.is_stopping.load(Relaxed) && Instant::now() < self.due {
            std::thread::sleep(NAP.min(self.due.saturating_duration_since(Instant::now())));
        }
        self.due = Instant::now() + self.cursor.destination.period();
        !self.is_stopping.load(Relaxed)
    }

    /// The cluster may notice wrong clocks only later, and rows that have left can't get the caveat. So `gaps` gets each
    /// unsure time, as far as it had come when the follower learnt of it.
    pub fn name_unsure_times(&mut self, stock: &Stock, members: &[Member], gaps: &mut Gaps) {
        let known =
            self.unsure_from.get_or_insert_with(|| stock.time_unsure.iter().map(|it| it[0]).collect());
        for &[from, until] in stock.time_unsure.iter().filter(|[from, _]| known.insert(*from)) {
            let windows = Window::of_ms(from)
                ..Window::of_ms(until).min(Window::of_ms(stock.time + MAX_AHEAD_MS).plus(1));
            members.iter().for_each(|(id, _)| gaps.add(Cause::TimeUnsure, *id, windows.clone()));
        }
    }

    /// Delivers the rows of all `parts` at the cluster's time `now_ms`, and makes the cursor the `next`.
    pub fn deliver<T, P: Sync>(
        &mut self,
        (table, parts): (Table<T>, &[P]),
        rows_of: impl Fn(&P, &mut Group<T>) -> Result<()> + Sync,
        (mut next, gaps): (Cursor, Gaps),
        now_ms: u64,
    ) -> Result<()> {
        let gaps = Mutex::new(gaps);
        let rows_of = |part: &P, group: &mut Group<T>| {
            rows_of(part, group).map(|()| lock(&gaps).join(std::mem::take(&mut group.gaps)))
        };
        match self.cursor.destination {
            Destination::Lines => {
                let (lines, failure) =
                    (Lines::to_stdout()?, "stopped, with nothing lost: cannot write to the pipe");
                in_threads(parts, rows_of, |it| {
                    lines.write(table, &it.rows, it.caveats.words().as_deref()).context(failure)
                })?;
                lines.settle().context(failure)?;
            }
            Destination::Files if parts.is_empty() => {}
            Destination::Files => {
                let draft = self.draft(next.files + 1);
                let rows = self.write_file(&draft, (table, parts), rows_of);
                if rows.inspect_err(|_| drop(fs::remove_file(&draft)))? > 0 {
                    next.files += 1;
                    // The names sort in the order of delivery, even if another aggregator's time is a little behind.
                    let hour = &moment::text(now_ms)[.."2027-01-04T18".len()];
                    let hour = hour.max(next.last_hour());
                    next.last_file = format!("{hour}/{:010}.parquet", next.files);
                }
            }
        }
        let (gaps, path) = (std::mem::take(&mut *lock(&gaps)), self.folder.join(gaps::NAME));
        gaps.report(next.first_window(), &path, &mut self.last_gap).with_context(|| self.failure())?;
        if next != self.cursor {
            next.save(&self.cursor_folder).with_context(|| self.failure())?;
            self.cursor = next;
        }
        self.publish().with_context(|| self.failure())
    }

    fn draft(&self, number: u64) -> PathBuf {
        self.cursor_folder.join(format!("{number}.draft"))
    }

    /// Returns the number of rows.
    fn write_file<T, P: Sync>(
        &self,
        path: &Path,
        (table, parts): (Table<T>, &[P]),
        rows_of: impl Fn(&P, &mut Group<T>) -> Result<()> + Sync,
    ) -> Result<usize> {
        let (layout, count) = (Layout::new(table)?, AtomicUsize::new(0));
        let file = OpenOptions::new().write(true).create(true).truncate(true).mode(OWNER_ONLY).open(path);
        let file = file.map_err(Into::into).and_then(|file| layout.start(file));
        let file = Mutex::new(file.with_context(|| self.failure())?);
        in_threads(parts, rows_of, |Group { rows, caveats, .. }| {
            count.fetch_add(rows.len(), Relaxed);
            let group = layout.encode(table, rows, caveats.words().as_deref())?;
            group.append_to(&mut lock(&file)).with_context(|| self.failure())
        })?;
        let finish = || {
            file.into_inner().expect("no thread panics while it writes").into_inner()?.sync_all()?;
            anyhow::Ok(File::open(&self.cursor_folder)?.sync_all()?)
        };
        finish().with_context(|| self.failure())?;
        Ok(count.into_inner())
    }

    /// Moves the file that the cursor names into sight, unless that has been done.
    fn publish(&self) -> Result<()> {
        let (draft, path) = (self.draft(self.cursor.files), self.folder.join(&self.cursor.last_file));
        if let Some(hour) = path.parent().filter(|_| draft.exists()) {
            DirBuilder::new().recursive(true).mode(0o700).create(hour)?;
            File::open(&self.folder)?.sync_all()?;
            let hour = File::open(hour)?;
            fs::rename(draft, &path)?;
            hour.sync_all()?;
        }
        Ok(())
    }
}

/// A folder with files but no cursor has lost it, or is meant for something else. To begin at the present would hide that.
fn require_empty(folder: &Path, cursor_folder: &Path) -> Result<()> {
    for place in [folder, cursor_folder] {
        let entries = match fs::read_dir(place) {
            Err(error) if error.kind() == ErrorKind::NotFound => continue,
            Err(error) => bail!("cannot use {} as a folder: {error}", place.display()),
            Ok(entries) => entries,
        };
        for entry in entries {
            let path = entry?.path();
            ensure!(
                path == cursor_folder || path.ends_with("lost+found") || path.ends_with("cursor.new"),
                "{} has no cursor, and is not empty: it has {}. Give a new or empty folder",
                folder.display(),
                path.display()
            );
        }
    }
    Ok(())
}

/// A cursor from a backup would deliver the rows of later files again, and under their names.
fn require_no_later_file(folder: &Path, cursor: &Cursor) -> Result<()> {
    let name_of = |entry: &fs::DirEntry| entry.file_name().to_string_lossy().into_owned();
    let hours = fs::read_dir(folder)?.flatten().filter(|hour| *name_of(hour) >= *cursor.last_hour());
    for file in hours.filter_map(|hour| fs::read_dir(hour.path()).ok()).flatten().flatten() {
        let name = name_of(&file);
        let number = name.strip_suffix(".parquet").filter(|it| it.len() == 10).and_then(|it| it.parse().ok());
        ensure!(
            number <= Some(cursor.files),
            "the cursor in {} is older than {}. Put the newest cursor back, or take away all files after number {} \
             to have their rows again",
            folder.display(),
            file.path().display(),
            cursor.files
        );
    }
    Ok(())
}

fn in_threads<T, P: Sync>(
    parts: &[P],
    rows_of: impl Fn(&P, &mut Group<T>) -> Result<()> + Sync,
    write: impl Fn(&Group<T>) -> Result<()> + Sync,
) -> Result<()> {
    let next = AtomicUsize::new(0);
    let work = || {
        let mut group = Group { rows: Vec::new(), caveats: Caveats::default(), gaps: Gaps::default() };
        while let Some(part) = parts.get(next.fetch_add(1, Relaxed)) {
            group.rows.clear();
            group.caveats = Caveats::default();
            rows_of(part, &mut group)?;
            if !group.rows.is_empty() {
                write(&group)?;
            }
        }
        Ok(())
    };
    let threads = std::thread::available_parallelism()?.get().min(MOST_THREADS).min(parts.len());
    std::thread::scope(|scope| {
        let threads = Vec::from_iter((0..threads).map(|_| scope.spawn(work)));
        threads.into_iter().try_for_each(|it| it.join().expect("no worker panics"))
    })
}

#[cfg(test)]
mod tests;
