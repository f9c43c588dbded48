//! The catalogue: which readings must exist, and which gateways hold them. `docs/internals/replication.md` has the rules.
//!
//! Readings are in sealed [`File`]s or in the gateways' logs, and each feeder's [`Tenure`]s say in whose. The
//! coordinators agree on it through Raft, and aggregators keep a [`Replica`].

mod brought;
mod closing;
mod damage;
mod edit;
mod file;
mod holdings;
mod invariants;
mod legacy;
mod logs;
mod losses;
mod periods;
mod recalled;
mod recovery;
mod replica;
mod sealing;
mod shortfalls;
mod surpluses;
mod undated;
mod untracked;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

pub use closing::Closed;
pub use damage::Damage;
pub use edit::{Change, Edit};
pub use file::{ARCHIVE, ArchiveStock, File, FileId, Inheritance, Remains, SALVAGED, Seal, has_archive};
pub use holdings::Holdings;
pub use logs::{CheckedLog, FormerLog, Holes, LogMark, RUNS_KEPT, Restart, SavedLog, Unvouched};
pub use losses::{LOSSES_KEPT, Loss};
use nordlicht_wire::{FeederId, HORIZON_WINDOWS, Window};
pub use periods::{Day, Held, Periods, Summary};
pub use recalled::{ListNews, Miscount, Recalled, Recollection, Undone};
pub use recovery::Finding;
pub use replica::{Cursor, Replica, Update};
pub use sealing::{Awaited, Cuts};
use serde::{Deserialize, Serialize};
pub use shortfalls::Comparison;
pub use surpluses::Surplus;
pub use undated::is_undated;
pub use untracked::Untracked;

use crate::ClusterTime;
use crate::ranges::overlap;

/// Periods and gateways' ledgers begin at multiples of this: 10 s.
pub const SPAN_WINDOWS: u64 = 50;

/// How long after the horizon a reading may still be on its way to a disk: 40 s.
pub const SETTLING_WINDOWS: u64 = 4 * SPAN_WINDOWS;

/// The most files that one entry of the coordinators' log brings from the archive: about 2 MB.
pub const FILES_IN_AN_ENTRY: usize = 20_000;

/// No reading before this is accepted at `now`, or still on its way to a disk. Gateways keep the windows from here on
/// in memory and compare them, and earlier ones can be sealed.
pub fn settled_before(now: Window) -> Window {
    let window = now.minus(HORIZON_WINDOWS + SETTLING_WINDOWS);
    window.minus(window.0 % SPAN_WINDOWS)
}

/// Cheap to clone: the large parts are shared.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Catalogue {
    /// Rises with every change, and is at least the epoch of each placement that it has followed.
    pub version: u64,
    /// Names this life of the cluster in the archive. Files that were sealed earlier name the seats of another roster.
    #[serde(default)]
    pub founded: ClusterTime,
    /// Set if it was rebuilt.
    #[serde(default)]
    pub inherited: Option<Inheritance>,
    #[serde(default)]
    pub damage: Damage,
    #[serde(default)]
    pub untracked: Untracked,
    /// Retention has given up every period that ends by this window.
    pub kept_from: Window,
    /// The periods before this window have their bounds, and may have files.
    #[serde(alias = "sealed_until")]
    pub cut_until: Window,
    #[serde(default)]
    pub cuts: Cuts,
    /// Other coordinators, or an earlier release, have cut the time before this window.
    #[serde(default)]
    pub taken_over_until: Window,
    #[serde(default)]
    pub closed: Arc<Closed>,
    /// The files that have turned up for closed time. No total counts them. One that is late only in part is here
    /// with its tag, and the bounds of each such part. A file with a [`Surplus`] is here under an altered tag, and counts.
    #[serde(default)]
    pub late: BTreeSet<FileId>,
    /// The last of the disks' own. Time is cut without waiting for a period's end until it has come this far.
    pub seal_due: Window,
    /// The files that are being sealed, each with its sealers.
    #[serde(default)]
    pub drafts: BTreeMap<FileId, Vec<u16>>,
    /// Only of formats 2 and 3: the attempt at sealing that was under way, and the last ones that came to nothing.
    pub attempt: Option<u64>,
    pub abandoned: VecDeque<u64>,
    /// Earlier formats have a plain map under the name `periods`.
    #[serde(default, rename = "days")]
    pub periods: Periods,
    /// Indexed by feeder. The last of each is that of its owner and copy.
    pub tenures: Arc<Vec<Vec<Tenure>>>,
    pub disks: BTreeMap<u16, CheckedDisk>,
    /// The gateways that were away when a tenure of theirs was sealed or gathered.
    pub awaited: BTreeMap<u16, Awaited>,
    #[serde(default)]
    pub unvouched: Vec<Unvouched>,
    /// After a restore from a backup: windows of which the archive may have files that are not listed here.
    pub unaudited: Range<Window>,
    /// Set while that audit is put off, since the coordinators' configs name no archive. It has the windows that are in
    /// doubt meanwhile: none, unless the backup shows that there was one.
    #[serde(default)]
    pub unasked: Option<Range<Window>>,
    /// Oldest first.
    pub losses: Vec<Loss>,
    #[serde(default)]
    pub recalled: Arc<Recalled>,
    /// None in a replica, and while entries are applied by the rules of format 4.
    #[serde(skip)]
    pub additions: Option<Additions>,
}

/// What the coordinators' catalogue has gained with format 5. Their snapshots store it by name.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Additions {
    /// Cluster time may be behind saved readings.
    pub is_tentative: bool,
    /// By gateway.
    brought: BTreeMap<u16, brought::Brought>,
    /// Since format 6, the catalogue takes the aggregators' [comparisons](Comparison), and a restore waits for them.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    takes_comparisons: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Period {
    /// The catalogue's version when it last changed.
    pub version: u64,
    /// In the order of their ids, and never none. A feeder is in two only if the later is a supplement.
    pub files: Vec<File>,
}

impl Period {
    pub fn windows(&self) -> Range<Window> {
        self.files[0].id.windows()
    }

    /// Then no feeder is in two of its files.
    pub fn is_of_one_attempt(&self) -> bool {
        self.files.last().map(|file| file.id.attempt()) == Some(self.files[0].id.attempt())
    }

    /// Whether a feeder is in two of its files.
    pub fn is_supplemented(&self) -> bool {
        let mut seen = BTreeSet::new();
        !self.files.iter().flat_map(|file| file.feeders.iter()).all(|feeder| seen.insert(feeder))
    }
}

/// Some acked readings of a feeder's `windows` may be nowhere but with these gateways, each of which has them all.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tenure {
    pub windows: Range<Window>,
    /// One or two, in rising order.
    pub holders: Vec<u16>,
    /// Logs that had them all too. If one comes back, its gateway is a holder again.
    #[serde(default)]
    pub formers: Vec<FormerLog>,
}

/// Changes whenever a gateway may have lost something: at each boot, and when it finds damage.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskStamp {
    pub boot: u64,
    /// Sealed files, and blocks of the log.
    pub damaged: u64,
    /// The blocks among them that had been fsynced.
    pub lost_blocks: u64,
    /// Its disk fails every read, or hangs. Nothing is known to be lost, but its copies don't count.
    #[serde(default)]
    pub unreadable: bool,
}

/// A gateway's disk, as it was last held against the catalogue. Its copies count only while it has this stamp.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckedDisk {
    pub stamp: DiskStamp,
    /// Its log has been this long.
    pub log_saved: u64,
    /// As in [`SavedLog`].
    #[serde(default)]
    pub log_run: u64,
    #[serde(default)]
    pub log_open_from: Window,
    /// All that its log has before this window is in listed files, and may be trimmed.
    pub log_sealed_until: Window,
    /// It has restarted or found damage, and nobody compares what its log has before this window until that is sealed.
    #[serde(default)]
    pub seal_due: Window,
    /// The last files that it was to seal, and that came to nothing.
    #[serde(default)]
    pub abandoned: VecDeque<FileId>,
    /// Files that it is no longer a holder of, and has yet to delete.
    pub surplus: BTreeSet<FileId>,
    /// Its files of sealed time that coordinators from a backup don't know, and have yet to take over.
    pub unlisted: BTreeSet<FileId>,
}

impl CheckedDisk {
    pub fn log_mark(&self) -> LogMark {
        LogMark { run: self.log_run, position: self.log_saved }
    }
}

fn all_time() -> Range<Window> {
    Window(0)..Window::NEVER
}

impl Catalogue {
    /// It unpacks every day that it comes to, so it is not for routine work.
    pub fn files(&self) -> impl Iterator<Item = &File> {
        self.periods.values().flat_map(|period| &period.files)
    }

    /// The files that overlap `windows`, oldest first.
    pub fn files_in(&self, windows: &Range<Window>) -> impl Iterator<Item = &File> {
        let first = self.periods.range(..=windows.start).next_back().map_or(windows.start, |(from, _)| *from);
        let periods = self.periods.range(first..windows.end.max(first)).map(|(_, period)| period);
        periods.flat_map(|period| &period.files).filter(move |file| overlap(&file.id.windows(), windows))
    }

    pub fn file(&self, id: FileId) -> Option<&File> {
        let files = &self.periods.get(&id.from)?.files;
        Some(&files[files.binary_search_by_key(&id, |file| file.id).ok()?])
    }

    /// Whether the file is not listed, and fits into the time that is sealed and kept.
    pub fn can_adopt(&self, id: FileId) -> bool {
        (self.kept_from < id.until && id.until <= self.cut_until)
            && self.files_in(&id.windows()).all(|other| other.id != id && other.id.windows() == id.windows())
    }

    /// The size of one copy of all sealed files.
    pub fn bytes(&self) -> u64 {
        self.periods.held().map(|held| held.bytes).sum()
    }

    fn feeders(&self) -> impl Iterator<Item = FeederId> + use<> {
        (0..=FeederId::MAX).take(self.tenures.len())
    }

    pub fn tenures(&self, feeder: FeederId) -> &[Tenure] {
        self.tenures.get(usize::from(feeder)).map_or(&[], Vec::as_slice)
    }

    /// Sets of holders. Whoever reads from one of each has every acked reading of the feeder's `windows`.
    pub fn holders(&self, feeder: FeederId, windows: &Range<Window>) -> impl Iterator<Item = &[u16]> {
        let is_read = |file: &&File| !self.damage.salvaged.contains_key(&file.id);
        let sealed = self.files_in(windows).filter(move |file| file.has_feeder(feeder)).filter(is_read);
        let open = self.tenures_in(feeder, windows);
        sealed.map(|file| &file.holders[..]).chain(open.map(|tenure| &tenure.holders[..]))
    }

    /// Whether a gateway that was away, or is not named as a holder, may yet add readings to these windows.
    pub fn awaits(&self, windows: &Range<Window>) -> bool {
        self.untracked_logs(windows).next().is_some()
            || self.awaited.values().any(|awaited| overlap(&awaited.windows(), windows))
    }

    /// How far the gateway may trim its log. Beyond that, it may have readings that are in no listed file.
    pub fn trimmable(&self, gateway: u16) -> Window {
        self.disks.get(&gateway).map_or(Window(0), |disk| disk.log_sealed_until.min(self.cut_until))
    }

    /// See [`CheckedDisk::seal_due`].
    pub fn is_uncompared(&self, gateway: u16) -> bool {
        self.disks.get(&gateway).is_some_and(|disk| disk.seal_due > self.trimmable(gateway))
    }

    /// Whether a gateway has the last copy of some readings.
    pub fn has_lone_copies(&self) -> bool {
        let sealed = self.periods.held().map(|held| &held.holders);
        let mut all = sealed.chain(self.tenures.iter().flatten().map(|tenure| &tenure.holders));
        all.any(|holders| holders.len() == 1 && !has_archive(holders))
            || self.unvouched.iter().any(|doubt| doubt.is_torn)
            || self.relies_on_strays(&all_time())
    }

    /// Whether files have gone to an archive.
    pub fn has_had_an_archive(&self) -> bool {
        self.recalled.has_archive || self.periods.held().any(|held| has_archive(&held.holders))
    }

    /// Whether gateways have files that it has yet to take over.
    pub fn has_unlisted(&self) -> bool {
        self.disks.values().any(|disk| !disk.unlisted.is_empty())
    }

    /// It has come from a backup, and may lack any file.
    pub fn restore(&mut self, version: u64) {
        (self.version, self.unaudited) = (version, all_time());
    }

    /// Whether the archive may have files of `windows` that are not listed.
    pub fn may_lack_files(&self, windows: &Range<Window>) -> bool {
        let sealed = windows.start..windows.end.min(self.cut_until);
        self.unasked.iter().chain([&self.unaudited]).any(|it| overlap(it, &sealed))
    }

    /// Leaves all but the newest files of a rebuilt catalogue for the aggregators to bring back, a part at a time: a
    /// year of them doesn't fit into an entry of the log. They also bring those that are missing, with their loss.
    pub fn leave_files_to_audit(&mut self) {
        let of = self.inherited.map(|it| it.of).unwrap_or_default();
        self.inherited = Some(Inheritance { of, until: self.cut_until });
        let mut count = 0;
        let newest = self.periods.values().rev().take_while(|period| {
            count += period.files.len();
            count <= FILES_IN_AN_ENTRY
        });
        let held = newest.map(|period| {
            let files = period.files.iter().filter(|file| file.is_archived()).cloned().collect();
            Period { version: period.version, files }
        });
        (self.periods, self.unaudited) = (held.collect(), all_time());
    }

    /// Whether the catalogue has held that very state of the gateway's disk against itself, and the disk works.
    pub fn has_checked(&self, gateway: u16, stamp: DiskStamp) -> bool {
        !stamp.unreadable && self.disks.get(&gateway).is_some_and(|disk| disk.stamp == stamp)
    }
}
