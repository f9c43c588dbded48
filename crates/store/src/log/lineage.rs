//! Which log this is: an empty file for each of its last runs, whose name says where the run before it ended.

use std::io;

use nordlicht_core::catalogue::{LogMark, RUNS_KEPT};
use nordlicht_core::disk::Disk;

use super::unless_missing;
use crate::legacy::inherited::Inherited;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Run {
    number: u64,
    id: u64,
    former: LogMark,
}

impl Run {
    fn name(&self) -> String {
        let Self { number, id, former: LogMark { run, position } } = self;
        format!("readings-{number}-{id:x}-{run:x}-{position:x}.run")
    }

    fn parse(name: &str) -> Option<Self> {
        let mut fields = name.strip_prefix("readings-")?.strip_suffix(".run")?.split('-');
        let mut field = |radix| u64::from_str_radix(fields.next()?, radix).ok();
        let (number, id) = (field(10)?, field(16)?);
        let run = Self { number, id, former: LogMark { run: field(16)?, position: field(16)? } };
        (run.name() == name).then_some(run)
    }
}

#[derive(Default)]
pub struct Lineage {
    /// Oldest first.
    runs: Vec<Run>,
    /// The files of runs that no longer count.
    leftovers: Vec<Run>,
    /// In rising order.
    inherited: Vec<Inherited>,
    /// The newest run is this process's.
    pub is_own: bool,
    pub random: u64,
}

impl Lineage {
    pub fn load(disk: &dyn Disk) -> io::Result<Self> {
        let (mut all, mut lineage) = (Vec::new(), Self::default());
        disk.for_each_name(&mut |name| {
            all.extend(Run::parse(name));
            lineage.inherited.extend(Inherited::parse(name));
        })?;
        all.sort_unstable();
        lineage.inherited.sort_unstable();
        all.into_iter().for_each(|run| lineage.push(run));
        Ok(lineage)
    }

    /// A place in the newest run.
    pub fn mark(&self, position: u64) -> LogMark {
        LogMark { run: self.runs.last().map_or(0, |run| run.id), position }
    }

    /// Where each run but the newest ended, oldest first.
    pub fn ends(&self) -> impl Iterator<Item = LogMark> {
        self.runs.iter().map(|run| run.former)
    }

    /// The same, then the ends of the other logs that it still has all of, and last its own end at `position`.
    pub fn all_ends(&self, position: u64) -> Vec<LogMark> {
        let own = Vec::from_iter(self.ends().chain([self.mark(position)]));
        let others = self.inherited.iter().rev().filter(|it| it.at.is_within(&own)).map(|it| it.of);
        self.ends().chain(others).chain([self.mark(position)]).collect()
    }

    /// Begins a run that goes on from `position`. Without one it begins another log, which claims nothing of this.
    pub fn begin(&mut self, disk: &dyn Disk, position: Option<u64>) -> io::Result<()> {
        let last = self.runs.last();
        let number = last.map_or(1, |run| run.number.saturating_add(1));
        let fresh = (self.random ^ number).wrapping_mul(0x9E37_79B9_7F4A_7C15) | 1;
        let id = last.filter(|_| position.is_some()).map_or(fresh, |last| LogMark::run_after(last.id, fresh));
        let run = Run { number, id, former: position.map(|it| self.mark(it)).unwrap_or_default() };
        disk.create(&run.name())?;
        if let Err(error) = disk.sync_folder() {
            // The next try may make another, and no two may have one number.
            return unless_missing(disk.remove(&run.name())).and(Err(error));
        }
        self.push(run);
        self.is_own = true;
        self.leftovers.retain(|run| unless_missing(disk.remove(&run.name())).is_err());
        let counts = |it: &Inherited| self.runs.iter().any(|run| run.id == it.at.run);
        self.inherited.retain(|it| counts(it) || unless_missing(disk.remove(&it.name())).is_err());
        Ok(())
    }

    fn push(&mut self, run: Run) {
        let goes_on = self.runs.last().is_some_and(|last| LogMark::are_of_one_log(last.id, run.id));
        let kept = if goes_on { self.runs.len().min(RUNS_KEPT - 1) } else { 0 };
        self.leftovers.extend(self.runs.drain(..self.runs.len() - kept));
        self.runs.push(run);
    }
}
