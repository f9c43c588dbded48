//! The log's one writer.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use nordlicht_core::catalogue::LogMark;
use nordlicht_core::disk::{Disk, DiskFile};
use nordlicht_wire::{FeederId, Window};
use rustc_hash::FxHashMap;

use super::catalog::Shared;
use super::index::Entry;
use super::lineage::Lineage;
use super::names::Name;
use super::open::{Recovered, recover};
use super::running::RunningIndex;
use super::segment::{MAX_UNSYNCED, Source};
use super::tear::Tear;
use super::trim::{Runs, Trimmer};
use super::{Reader, SegmentId, Sought};
use crate::legacy::replacements::Replacements;
use crate::{Block, Span, Union};

const SEGMENT_BYTES: u64 = 128 << 20;
/// Two minutes. Trimming frees only whole segments.
const SEGMENT_WINDOWS: u64 = 600;
/// Bounds an index when blocks are small.
const SEGMENT_BLOCKS: usize = 1 << 15;
const LOOKED_FOR_PER_CALL: usize = 256;

/// A log that holds each reading at most once.
pub struct Store {
    shared: Arc<Shared>,
    buffer: Vec<Block>,
    buffered_bytes: usize,
    replacements: Replacements,
    /// Room for the buffer end to end. Fresh pages for each commit would cost more than the copy.
    joined: Vec<u8>,
    /// The segment that takes new blocks. Each run starts its own, so nothing is written near a torn end.
    open: Option<OpenSegment>,
    /// The newest segment, and how much of it is committed.
    end: (SegmentId, u32),
    tear: Tear,
    lineage: Lineage,
    /// How many damaged blocks the lineage takes account of, and how many of those were lost.
    noted: (u64, u64),
    /// The segments that opening found missing with their indexes, until the lineage shows it.
    gaps: Runs,
    doubtful: Vec<SegmentId>,
    segment_bytes: u64,
    trimmer: Trimmer,
    vanished: bool,
    is_unreadable: bool,
    /// The last segment whose file was looked for.
    looked_for: SegmentId,
}

/// What uniting has added of one feeder and one span.
#[derive(Debug)]
pub struct Gain {
    pub feeder: FeederId,
    /// Those that have got readings.
    pub windows: BTreeSet<Window>,
    /// They have all readings of these windows that are stored or buffered, and perhaps others.
    pub blocks: Vec<Block>,
}

struct OpenSegment {
    id: SegmentId,
    file: Box<dyn DiskFile>,
    committed: u64,
    since: Option<Window>,
    running: Option<RunningIndex>,
}

impl Store {
    /// It works on a full or read-only disk and on damaged files. It fails if the disk can't read or sync; try again later.
    /// A log of a later format fails with a [`crate::Damage`] inside the error, and is not changed.
    pub fn open(disk: Arc<dyn Disk>) -> io::Result<Self> {
        let Recovered { shared, end, is_torn, lineage, trimmer, gaps, doubtful } = recover(disk)?;
        let tear = Tear::load(&*shared.disk, is_torn)?;
        let replacements = Replacements::load(&*shared.disk)?;
        Ok(Self {
            shared: Arc::new(shared),
            replacements,
            buffer: Vec::new(),
            buffered_bytes: 0,
            joined: Vec::new(),
            open: None,
            end,
            tear,
            lineage,
            noted: (0, 0),
            gaps,
            doubtful,
            segment_bytes: SEGMENT_BYTES,
            trimmer,
            vanished: false,
            is_unreadable: false,
            looked_for: 0,
        })
    }

    /// `random` must be fresh at each start. It tells this run from those on other disks, and on copies of this one.
    pub fn with_random(mut self, random: u64) -> Self {
        self.lineage.random = random;
        self
    }

    /// For tests, which want many segments.
    pub fn with_segment_bytes(self, segment_bytes: u64) -> Self {
        Self { segment_bytes, ..self }
    }

    pub fn reader(&self) -> Reader {
        Reader(self.shared.clone())
    }

    /// Buffers a block none of whose readings is stored or buffered. The caller bounds [`Store::buffered`].
    pub fn append(&mut self, block: Block) {
        if block.readings() > 0 && block.span() >= self.shared.lock().trimmed {
            self.buffered_bytes += block.bytes().len();
            self.buffer.push(block);
        }
    }

    /// Buffers those readings of `blocks` that are neither stored intact nor buffered; on an error, none.
    /// A block that doesn't decode is dropped, and counts as damaged.
    pub fn unite(&mut self, blocks: &[Block]) -> io::Result<Vec<Gain>> {
        let trimmed = self.shared.lock().trimmed;
        let mut offered =
            Vec::from_iter(blocks.iter().filter(|it| it.readings() > 0 && it.span() >= trimmed));
        offered.sort_by_key(|block| (block.feeder(), block.span()));
        let (mut gains, mut held) = (Vec::new(), self.held(&offered)?);
        for group in offered.chunk_by(|a, b| (a.feeder(), a.span()) == (b.feeder(), b.span())) {
            let (feeder, mut union, mut windows) = (group[0].feeder(), Union::default(), BTreeSet::new());
            let mut blocks = held.remove(&(feeder, group[0].span())).unwrap_or_default();
            blocks.iter().for_each(|block| union.add(block));
            for block in group {
                match union.add_new(block) {
                    Ok(Some(new)) => {
                        windows.extend(new.planes().map(|plane| plane.window));
                        blocks.push(new.clone());
                        self.append(new);
                    }
                    Ok(None) => {}
                    Err(_) => self.shared.lock().damaged += 1,
                }
            }
            gains.extend((!windows.is_empty()).then_some(Gain { feeder, windows, blocks }));
        }
        Ok(gains)
    }

    /// Readings that an earlier release has kept beside the log. They are part of it once they have been united with it.
    pub fn kept_beside(&self) -> &[Block] {
        &self.replacements.0
    }

    /// It reads the blocks themselves, so that a damaged one can't stand in the way of its own repair.
    fn held(&self, offered: &[&Block]) -> io::Result<FxHashMap<(FeederId, Span), Vec<Block>>> {
        let (mut sought, mut held) = (Sought::default(), FxHashMap::<_, Vec<_>>::default());
        offered.iter().for_each(|block| sought.add(block.feeder(), block.windows()));
        let mut keep = |block: Block| held.entry((block.feeder(), block.span())).or_default().push(block);
        self.reader().find(&sought, &mut keep)?;
        let buffered = self.buffer.iter().filter(|it| sought.touches(it.feeder(), &it.windows()));
        buffered.cloned().for_each(keep);
        Ok(held)
    }

    /// Makes the buffer durable and visible, with one sync for each 16 MiB.
    /// After an error it is kept, for a later call to write again.
    pub fn commit(&mut self) -> io::Result<()> {
        // Before the write too, which would hide that the file had been cut short.
        self.look_for(self.open.as_ref().map(|open| (open.id, open.committed)))?;
        self.settle()?;
        if self.buffer.is_empty() {
            return Ok(());
        }
        // An index file that still listed a damaged block would, after a crash, count it beside its repair.
        self.save_indexes()?;
        if !self.lineage.is_own {
            self.lineage.begin(&*self.shared.disk, Some(self.position()))?;
        }
        let open = match &mut self.open {
            Some(open) => open,
            None => {
                let id =
                    self.end.0.checked_add(1).ok_or_else(|| io::Error::other("no segment number is left"))?;
                let file = self.shared.disk.create(&Name::Segment(id).to_string())?;
                let running = RunningIndex::begin(&*self.shared.disk, id).ok();
                self.shared.disk.sync_folder()?;
                self.end = (id, 0);
                self.open.insert(OpenSegment { id, file, committed: 0, since: None, running })
            }
        };
        let end = u32::try_from(open.committed + self.buffered_bytes as u64)
            .map_err(|_| io::Error::other("one commit is limited to 3 GiB"))?;
        assert_eq!(
            (open.id, open.committed),
            (self.end.0, self.end.1.into()),
            "a commit goes at the log's end"
        );
        let (bytes, mut entries) = (&mut self.joined, Vec::new());
        bytes.clear();
        bytes.shrink_to(MAX_UNSYNCED);
        for block in &self.buffer {
            entries.push(Entry::new(block, open.committed as u32 + bytes.len() as u32, block.bytes().len()));
            bytes.extend_from_slice(block.bytes());
        }
        assert_eq!(bytes.len(), self.buffered_bytes, "the log would end elsewhere than its last block");
        // After a failure the buffer only grows, so the next attempt covers whatever this one leaves.
        for (slice, offset) in bytes.chunks(MAX_UNSYNCED).zip((open.committed..).step_by(MAX_UNSYNCED)) {
            // Half a block, as a full disk leaves it, would look like the end of a log that has lost more.
            open.file.write_all_at(slice, offset).inspect_err(|_| drop(open.file.set_size(offset)))?;
            open.file.sync()?;
        }
        let (id, committed) = (open.id, u64::from(end));
        self.look_for([(id, committed)])?;
        self.end.1 = end;
        self.running().into_iter().for_each(|running| running.add(&entries));
        let blocks = self.shared.lock().extend(id, &entries, committed);
        let is_full = committed >= self.segment_bytes || blocks >= SEGMENT_BLOCKS;
        self.open = self.open.take().filter(|_| !is_full).map(|open| OpenSegment { committed, ..open });
        self.buffer.clear();
        self.buffered_bytes = 0;
        Ok(())
    }

    /// Call it each second. It deletes trimmed segments, looks for deleted ones, and writes indexes.
    pub fn maintain(&mut self, now: Window) -> io::Result<()> {
        self.running().into_iter().for_each(RunningIndex::sync);
        // A commit that failed must be repeated in the same place, so only an idle segment is closed.
        if let Some(open) = &mut self.open
            && now >= open.since.get_or_insert(now).plus(SEGMENT_WINDOWS)
            && self.buffer.is_empty()
        {
            self.open = None;
        }
        // None of these may keep the others from running: a full disk needs trimming most.
        let (trimmed, present) = (self.trim(Window(0)), self.look_for_some());
        let saved = self.settle().and_then(|()| self.save_indexes());
        self.is_unreadable = present.is_err() && !self.vanished;
        trimmed.and(present).and(saved)
    }

    /// Durably drops all spans before that of `before`, and any blocks of them that come later.
    /// Their segments are deleted a few at a time, here and in [`Store::maintain`].
    pub fn trim(&mut self, before: Window) -> io::Result<()> {
        let open = self.open_id();
        self.trimmer.trim(&self.shared, open, before)?;
        self.replacements.trim(&*self.shared.disk, Span::of(self.oldest()))
    }

    /// A segment's file was deleted or cut short from outside. Every commit fails from then on: open the log again.
    pub fn has_vanished(&self) -> bool {
        self.vanished
    }

    /// A segment could not be opened at the last try.
    pub fn is_unreadable(&self) -> bool {
        self.is_unreadable
    }

    /// Opening found a write cut short at the end of the log, or an earlier one did and it has not been forgotten.
    pub fn was_torn(&self) -> bool {
        self.tear.was_found
    }

    /// The coordinators know of it, so later starts need not tell.
    pub fn forget_tear(&mut self) {
        self.tear.forget();
    }

    /// The [`Store::position`], in the run that has come so far. After blocks were lost, it is that of another log.
    pub fn mark(&self) -> LogMark {
        self.lineage.mark(self.position())
    }

    /// Where each of its last runs ends, oldest first. Before the last come those of the logs that it has taken over.
    pub fn runs(&self) -> Vec<LogMark> {
        self.lineage.all_ends(self.position())
    }

    /// How many damaged blocks have been found since opening. Where there is no index, a stretch counts as one.
    pub fn damaged(&self) -> u64 {
        self.shared.lock().damaged
    }

    /// No reading of this window or a later one has been trimmed.
    pub fn oldest(&self) -> Window {
        self.reader().trimmed()
    }

    /// The size of all segments. Their indexes add about 22 bytes a block.
    pub fn bytes(&self) -> u64 {
        self.shared.lock().segments.values().map(|segment| segment.bytes).sum()
    }

    /// 0 on an empty disk, and higher after each commit. A restart lowers it only if the log has lost its end.
    pub fn position(&self) -> u64 {
        u64::from(self.end.0) << 32 | u64::from(self.end.1)
    }

    /// The bytes that wait for a commit.
    pub fn buffered(&self) -> usize {
        self.buffered_bytes
    }

    fn running(&mut self) -> Option<&mut RunningIndex> {
        self.open.as_mut()?.running.as_mut()
    }

    fn open_id(&self) -> Option<SegmentId> {
        self.open.as_ref().map(|open| open.id)
    }

    /// An open file takes writes and syncs after it has been deleted, so only its name can tell.
    fn look_for(&mut self, segments: impl IntoIterator<Item = (SegmentId, u64)>) -> io::Result<()> {
        for (id, bytes) in segments {
            if !self.vanished && Source::open(&*self.shared.disk, &Name::Segment(id))?.size < bytes {
                tracing::error!(file = %Name::Segment(id), "something has deleted or shortened a file of the log");
                self.vanished = true;
            }
        }
        if self.vanished { Err(io::Error::other("a file of the log has been deleted")) } else { Ok(()) }
    }

    fn look_for_some(&mut self) -> io::Result<()> {
        let some: Vec<_> = {
            let segments = &self.shared.lock().segments;
            let round =
                segments.range(self.looked_for.saturating_add(1)..).chain(segments.range(..=self.looked_for));
            round.take(LOOKED_FOR_PER_CALL).map(|(id, segment)| (*id, segment.present)).collect()
        };
        self.looked_for = some.last().map_or(0, |last| last.0);
        self.look_for(some)
    }

    /// Makes durable what opening found but could not sync.
    fn settle(&mut self) -> io::Result<()> {
        while let Some(&id) = self.doubtful.last() {
            Source::open(&*self.shared.disk, &Name::Segment(id))?.settle()?;
            self.shared.disk.sync_folder()?;
            self.doubtful.pop();
        }
        Ok(())
    }

    fn save_indexes(&mut self) -> io::Result<()> {
        let due = Vec::from_iter(
            self.shared.lock().unsaved.iter().copied().filter(|&id| Some(id) != self.open_id()),
        );
        self.tear.save(&*self.shared.disk)?;
        self.note_damage()?;
        for id in due {
            while !self.shared.save_index(id, self.noted.0)? {
                self.note_damage()?;
            }
        }
        Ok(())
    }

    /// Damage is found once. So before its traces go, the lineage has to show it to whoever knew the log whole.
    fn note_damage(&mut self) -> io::Result<()> {
        let found = {
            let catalog = self.shared.lock();
            (catalog.damaged, catalog.lost())
        };
        if found.1 > self.noted.1 {
            self.lineage.begin(&*self.shared.disk, None)?;
        } else if found.0 > self.noted.0 && !self.lineage.is_own {
            self.lineage.begin(&*self.shared.disk, Some(self.position()))?;
        }
        self.noted = found;
        self.trimmer.write_off(self.gaps.drain(..));
        Ok(())
    }
}
