//! What the writer and the readers share: the list of segments, and a bounded cache of their indexes.
//! Its lock is never held over a disk operation.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

use nordlicht_core::catalogue::Holes;
use nordlicht_core::disk::Disk;
use nordlicht_wire::{FeederId, Window};

use super::index::{self, Entry};
use super::names::Name;
use super::running::Committed;
use super::segment::Source;
use super::{SegmentId, overlap, unless_missing};
use crate::{Block, Span, legacy};

/// 40 MiB: the whole horizon of a gateway that writes 10 MB a second.
const CACHED_ENTRIES: usize = 1 << 20;

/// What the rebuilding of an index has found.
#[derive(Default)]
struct Rebuilt {
    /// The damaged blocks that are known, and how many other stretches are damaged.
    gone: Vec<Entry>,
    damaged: u64,
    /// How many of those stretches are torn, and where the first begins.
    torn: u64,
    torn_from: Option<u32>,
}

#[derive(Default)]
pub struct Segment {
    /// Sorted ranges that cover its blocks. Until its index has been read, just the bounds.
    pub spans: Vec<Range<Span>>,
    pub bytes: u64,
    /// How much of it this process has seen on the disk. What was missing at the start is damage.
    pub present: u64,
    /// Where the first torn stretch begins, if its index was rebuilt.
    pub torn_from: Option<u32>,
    /// It is known to have been committed this far, so no damage before that is a torn write.
    committed: Option<u32>,
    /// Its index file, if one may exist.
    pub index_name: Option<Name>,
    entries: Option<Arc<Vec<Entry>>>,
    /// Rises when its entries change, so that a slow reader can't bring back old ones.
    revision: u64,
}

impl Segment {
    pub fn indexed(name: Name, spans: Range<Span>, bytes: u64) -> Self {
        let spans = Some(spans).into_iter().filter(|spans| !spans.is_empty()).collect();
        Self { spans, bytes, index_name: Some(name), ..Self::default() }
    }

    pub fn bounds(&self) -> Option<Range<Span>> {
        Some(self.spans.first()?.start..self.spans.last()?.end)
    }

    fn cover(&mut self, entries: &[Entry]) {
        for span in entries.iter().map(|entry| entry.span) {
            let at = self.spans.partition_point(|range| range.end <= span);
            if self.spans.get(at).is_none_or(|range| span < range.start) {
                self.spans.insert(at, span..span.next());
                self.spans.dedup_by(|next, range| {
                    let joins = range.end == next.start;
                    if joins {
                        range.end = next.end;
                    }
                    joins
                });
            }
        }
    }
}

#[derive(Default)]
pub struct Catalog {
    pub segments: BTreeMap<SegmentId, Segment>,
    /// Segments whose entries are newer than their index file. These stay in memory.
    pub unsaved: BTreeSet<SegmentId>,
    pub damaged: u64,
    /// Those of them that a power cut may have left of a write that was never synced.
    pub torn: u64,
    /// Where those were that an index knew.
    placed: Vec<(FeederId, Range<Window>)>,
    /// Blocks of earlier spans are no part of the log, though a segment may still have some.
    pub trimmed: Span,
    /// The others that are in memory, with their counts of entries, the least recently used first.
    cached: VecDeque<(SegmentId, usize)>,
}

impl Catalog {
    /// Takes the positions at which runs ended. A run commits each of its segments in full before it begins the next.
    pub fn note_runs(&mut self, ends: impl Iterator<Item = u64>, last: SegmentId) {
        let ends = BTreeMap::from_iter(ends.map(|end| ((end >> 32) as SegmentId, end as u32)));
        let first = ends.keys().next().copied().unwrap_or(last);
        for (id, segment) in self.segments.range_mut(first..) {
            segment.committed = ends.get(id).copied().or((*id < last).then_some(u32::MAX));
        }
    }

    /// The damaged blocks that had been committed.
    pub fn lost(&self) -> u64 {
        self.damaged - self.torn
    }

    /// Of the lost blocks but the first `known`. Empty unless an index knew every block that is lost.
    pub fn holes(&self, known: u64) -> Vec<Holes> {
        let new = self.placed.get(known as usize..).filter(|_| self.placed.len() as u64 == self.lost());
        new.map(Holes::around).unwrap_or_default()
    }

    fn note_gone(&mut self, blocks: &[Entry]) {
        self.damaged += blocks.len() as u64;
        self.placed.extend(blocks.iter().map(|entry| (entry.feeder, entry.windows())));
    }

    /// Makes blocks at the end of a segment visible, and returns how many it has.
    pub fn extend(&mut self, id: SegmentId, entries: &[Entry], bytes: u64) -> usize {
        self.unsaved.insert(id);
        let segment = self.segments.entry(id).or_default();
        segment.cover(entries);
        (segment.bytes, segment.present) = (bytes, bytes);
        let all = Arc::make_mut(segment.entries.get_or_insert_default());
        all.extend_from_slice(entries);
        all.len()
    }

    pub fn remove(&mut self, id: SegmentId) -> Option<Segment> {
        self.unsaved.remove(&id);
        self.cached.retain(|cached| cached.0 != id);
        self.segments.remove(&id)
    }

    /// The segments from `first` on that may hold any of `spans`.
    pub fn holding(&self, spans: &Range<Span>, first: SegmentId) -> Vec<SegmentId> {
        let holds = |segment: &Segment| segment.spans.iter().any(|held| overlap(held, spans));
        self.segments.range(first..).filter(|(_, segment)| holds(segment)).map(|(id, _)| *id).collect()
    }

    /// In order. A segment with no readable block has no age, so it goes with a later one.
    pub fn wholly_before(&self, span: Span) -> Vec<SegmentId> {
        let is_before = |segment: &Segment| segment.bounds().map(|bounds| bounds.end <= span);
        let Some((last, _)) = self.segments.iter().rfind(|(_, it)| is_before(it) == Some(true)) else {
            return Vec::new();
        };
        self.segments
            .range(..=last)
            .filter(|(_, it)| is_before(it) != Some(false))
            .map(|(id, _)| *id)
            .collect()
    }

    fn touch(&mut self, id: SegmentId, count: usize) {
        self.cached.retain(|cached| cached.0 != id);
        // The constant keeps the list short when segments are small.
        self.cached.push_back((id, count + 4096));
        let mut total: usize = self.cached.iter().map(|cached| cached.1).sum();
        while total > CACHED_ENTRIES && self.cached.len() > 1 {
            let Some((old, count)) = self.cached.pop_front() else { break };
            total -= count;
            if let Some(segment) = self.segments.get_mut(&old).filter(|_| !self.unsaved.contains(&old)) {
                segment.entries = None;
            }
        }
    }
}

pub struct Shared {
    pub disk: Arc<dyn Disk>,
    catalog: Mutex<Catalog>,
}

impl Shared {
    pub fn new(disk: Arc<dyn Disk>, catalog: Catalog) -> Self {
        Self { disk, catalog: Mutex::new(catalog) }
    }

    pub fn lock(&self) -> MutexGuard<'_, Catalog> {
        self.catalog.lock().expect("no thread panics with the catalog locked")
    }

    /// A segment's index: from memory, from its file, or rebuilt. Empty if the segment has been deleted.
    pub fn entries(&self, id: SegmentId) -> io::Result<Arc<Vec<Entry>>> {
        loop {
            let (name, committed, revision) = {
                let mut catalog = self.lock();
                let Some(segment) = catalog.segments.get(&id) else { return Ok(Arc::default()) };
                if let Some(entries) = segment.entries.clone() {
                    catalog.touch(id, entries.len());
                    return Ok(entries);
                }
                (segment.index_name.clone(), segment.committed, segment.revision)
            };
            let (entries, rebuilt) = self.load(id, name, committed.unwrap_or(0))?;
            let mut catalog = self.lock();
            let Some(segment) = catalog.segments.get_mut(&id) else { continue };
            if segment.entries.is_none() && segment.revision == revision {
                segment.spans.clear();
                segment.cover(&entries);
                segment.entries = Some(Arc::new(entries));
                if let Some(Rebuilt { gone, damaged, torn, torn_from }) = rebuilt {
                    (segment.revision, segment.torn_from) = (segment.revision + 1, torn_from);
                    catalog.unsaved.insert(id);
                    catalog.damaged += damaged;
                    catalog.torn += torn;
                    catalog.note_gone(&gone);
                }
            }
        }
    }

    /// If the index had to be rebuilt, also what was damaged.
    fn load(
        &self,
        id: SegmentId,
        name: Option<Name>,
        committed: u32,
    ) -> io::Result<(Vec<Entry>, Option<Rebuilt>)> {
        let mut least_size = if committed == u32::MAX { 0 } else { committed.into() };
        if let Some(name @ Name::Index(.., bytes)) = &name {
            let source = Source::open(&*self.disk, name)?;
            match index::decode(id, &source.read(0, source.size)?) {
                Ok((entries, index::VERSION)) => return Ok((entries, None)),
                Ok((listed, version)) => {
                    let found = Source::open(&*self.disk, &Name::Segment(id))?.walk()?.0;
                    return Ok((legacy::index::convert(version, listed, found), Some(Rebuilt::default())));
                }
                Err(_) => {}
            }
            tracing::warn!(file = %name, "rebuilding a damaged index");
            least_size = *bytes;
        }
        let source = Source::open(&*self.disk, &Name::Segment(id))?;
        let (entries, stretches) = source.walk()?;
        let running = Committed::load(&*self.disk, id, &entries)?;
        let mut found = Rebuilt { damaged: u64::from(source.size < least_size), ..Rebuilt::default() };
        // A file that ends at a block looks whole, so only the running index can show that it was longer.
        let is_cut = (least_size..running.end()).contains(&source.size)
            && committed == 0
            && stretches.last().is_none_or(|it| it.end < source.size);
        let cut = Some(source.size..source.size).filter(|_| is_cut);
        for stretch in stretches.iter().chain(&cut) {
            // One at the end stays a tear, since the log's position is the end of a sound block.
            let blocks = match running.blocks_in(stretch) {
                _ if stretch.end >= source.size => Vec::new(),
                Some(blocks) => blocks.to_vec(),
                None => Vec::from_iter(source.identify(stretch)?),
            };
            if !blocks.is_empty() {
                found.gone.extend(blocks);
                continue;
            }
            found.damaged += 1;
            if stretch.start >= committed.into() && source.is_torn(stretch)? {
                found.torn += 1;
                found.torn_from.get_or_insert(stretch.start as u32);
            }
        }
        if found.damaged > 0 || !found.gone.is_empty() {
            let (blocks, stretches) = (found.gone.len(), found.damaged);
            tracing::warn!(file = %Name::Segment(id), blocks, stretches, torn = found.torn, "skipped torn or damaged bytes");
        }
        Ok((entries, Some(found)))
    }

    /// Passes on the blocks of `wanted`. Those that are damaged leave the index instead.
    pub fn read(&self, id: SegmentId, wanted: &[Entry], found: impl FnMut(Block)) -> io::Result<()> {
        if wanted.is_empty() {
            return Ok(());
        }
        let damaged = Source::open(&*self.disk, &Name::Segment(id))?.blocks(wanted, found)?;
        if damaged.is_empty() { Ok(()) } else { self.forget(id, &damaged) }
    }

    pub fn forget(&self, id: SegmentId, offsets: &[u32]) -> io::Result<()> {
        let blocks = loop {
            self.entries(id)?;
            let mut catalog = self.lock();
            let Some(segment) = catalog.segments.get_mut(&id) else { return Ok(()) };
            let Some(entries) = segment.entries.as_mut().map(Arc::make_mut) else { continue };
            let gone =
                Vec::from_iter(entries.extract_if(.., |entry| offsets.binary_search(&entry.offset).is_ok()));
            let blocks = gone.len() as u64;
            segment.revision += 1;
            catalog.unsaved.insert(id);
            catalog.note_gone(&gone);
            break blocks;
        };
        tracing::warn!(file = %Name::Segment(id), blocks, "dropped damaged blocks");
        Ok(())
    }

    /// Writes the index of a segment that takes no more blocks. Only the writer calls this. An index hides the damage
    /// that it leaves out, so none is written, and the answer is false, if more than `noted` blocks are damaged.
    pub fn save_index(&self, id: SegmentId, noted: u64) -> io::Result<bool> {
        let (old, name, entries, revision) = {
            let catalog = self.lock();
            let Some(segment) = catalog.segments.get(&id) else { return Ok(true) };
            let Some(entries) = segment.entries.clone() else { return Ok(true) };
            if catalog.damaged > noted {
                return Ok(false);
            }
            let (bounds, old) = (segment.bounds().unwrap_or_default(), segment.index_name.clone());
            let covers = |name: &Name| matches!(name, Name::Index(_, it, _) if bounds.is_empty() || it.start <= bounds.start && bounds.end <= it.end);
            let name = old.clone().filter(covers).unwrap_or(Name::Index(id, bounds, segment.bytes));
            (old.filter(|old| *old != name), name, entries, segment.revision)
        };
        old.map_or(Ok(()), |old| unless_missing(self.disk.remove(&old.to_string())))?;
        self.lock().segments.entry(id).and_modify(|segment| segment.index_name = Some(name.clone()));
        // In place: a torn index fails its checksum and is rebuilt.
        let (file, bytes) = (self.disk.create(&name.to_string())?, index::encode(id, &entries));
        file.write_all_at(&bytes, 0)?;
        file.set_size(bytes.len() as u64)?;
        file.sync()?;
        self.disk.sync_folder()?;
        let mut catalog = self.lock();
        if catalog.segments.get(&id).is_some_and(|segment| segment.revision == revision) {
            catalog.unsaved.remove(&id);
            catalog.touch(id, entries.len());
        }
        Ok(true)
    }
}
