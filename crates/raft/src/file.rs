//! The format of a coordinator's one file: records laid end to end, each with its checksums.
//!
//! Any prefix of the file is an earlier state of the coordinator, so damage costs only what follows it.

use std::collections::{BTreeSet, VecDeque};
use std::io;

use bytes::Bytes;
use nordlicht_core::disk::{Disk, is_bad_sector};
use nordlicht_state::Format;
use openraft::EntryPayload;
use openraft::entry::RaftEntry;

use super::origin::{Copied, Home};
use super::record::{HEAD, NAME, Origin, Record};
use super::{Entry, Index, LogId, SnapshotMeta, Vote};
use crate::TimeMark;
use crate::legacy;

/// Since this format, records have only gained new kinds.
const PLAIN: u32 = Format::V4.number();
const NEWEST: u32 = Format::NEWEST.number();
const SECTOR: usize = 4096;
const SMALLEST_SECTOR: usize = 512;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    Clean,
    /// In the middle of the last record, as after a power cut.
    Torn,
    Damaged,
    /// At a sector that can't be read now.
    Unreadable,
    Missing,
}

/// What the records add up to.
#[derive(Clone, Debug, Default)]
pub struct Contents {
    /// The highest that a record has named.
    pub format: u32,
    pub snapshot: Option<(SnapshotMeta, Bytes)>,
    pub vote: Option<Vote>,
    pub purged: Option<LogId>,
    /// Consecutive.
    pub entries: VecDeque<Entry>,
    pub whole: bool,
    pub mark: TimeMark,
    /// None in format 1, until the log has been adopted.
    pub cluster: Option<String>,
    pub origin: Option<Origin>,
    pub written_us: Option<u64>,
    pub copied: Option<Copied>,
    pub home: Option<Home>,
    pub base: u64,
    pub down: BTreeSet<Index>,
    /// The file has more than this, and the coordinator has not caught up since.
    pub damaged: bool,
}

impl Contents {
    pub fn last_log_id(&self) -> Option<LogId> {
        self.entries.back().map(RaftEntry::log_id).or(self.purged)
    }

    /// Whether no log can have both the entry `other`, and this one's entries up to `applied`.
    pub fn contradicts(&self, applied: LogId, other: LogId) -> bool {
        if other.index > applied.index {
            return other.leader_id < applied.leader_id;
        }
        let place = self.entries.partition_point(|entry| entry.index() < other.index);
        let known = [self.purged, self.entries.get(place).map(RaftEntry::log_id), Some(applied)];
        known
            .into_iter()
            .flatten()
            .filter(|own| (other.index..=applied.index).contains(&own.index))
            .any(|own| own.leader_id < other.leader_id || own.index == other.index && own != other)
    }

    /// What Raft takes for committed before it has applied anything: the snapshot, and the last change of members but one.
    pub fn known_committed(&self) -> Option<LogId> {
        let mut changes =
            self.entries.iter().rev().filter(|it| matches!(it.payload, EntryPayload::Membership(_)));
        changes
            .nth(1)
            .map(RaftEntry::log_id)
            .max(self.snapshot.as_ref().and_then(|(meta, _)| meta.last_log_id))
    }

    /// No entry has a higher version.
    pub fn reach(&self) -> u64 {
        let bases = self.entries.iter().filter_map(|entry| match &entry.payload {
            EntryPayload::Normal(command) => Some(command.base()),
            _ => None,
        });
        self.last_log_id().map_or(0, |last| bases.fold(self.base, u64::max) + last.index)
    }

    pub fn take(&mut self, record: Record) {
        match record {
            Record::Format(format) => self.format = self.format.max(format),
            Record::Snapshot(meta, data) => {
                self.purged = meta.last_log_id;
                self.snapshot = Some((meta, data));
            }
            Record::Vote(vote) => self.vote = Some(vote),
            Record::Entry(entry) => {
                self.take(Record::Truncate(entry.index()));
                self.entries.push_back(entry);
            }
            Record::Truncate(from) => {
                self.entries.truncate(self.entries.partition_point(|entry| entry.index() < from))
            }
            Record::Whole => (self.whole, self.copied, self.damaged) = (true, None, false),
            Record::Cluster(name) => self.cluster = Some(name),
            Record::Origin(origin) => self.origin = Some(origin),
            Record::Written(at_us) => self.written_us = Some(at_us),
            Record::Copied => self.copied = Some(Copied { last_index: 0, is_anothers: false }),
            Record::Home(home) => self.home = Some(home),
            Record::Base(base) => self.base = base,
            Record::Down(down) => self.down = down,
            Record::TimeMark(mark) => self.mark = mark,
        }
    }

    /// The shortest file with these contents.
    pub fn encode(self) -> Vec<u8> {
        let mut out = Vec::new();
        let covered = self.snapshot.as_ref().and_then(|(meta, _)| meta.last_log_id);
        let head = [
            Some(Record::Format(self.format.max(PLAIN))),
            self.cluster.map(Record::Cluster),
            self.origin.map(Record::Origin),
            self.home.map(Record::Home),
            Some(Record::Base(self.base)),
            Some(Record::Down(self.down)),
            Some(Record::TimeMark(self.mark)),
            self.vote.map(Record::Vote),
        ];
        let snapshot = self.snapshot.map(|(meta, data)| Record::Snapshot(meta, data));
        // Entries that a snapshot from the leader contradicts go with those that it covers.
        let follows =
            |entry: &Entry| covered.is_none_or(|last| entry.index() > last.index && entry.log_id() > last);
        let entries = self.entries.into_iter().filter(follows).map(Record::Entry);
        let records = head
            .into_iter()
            .flatten()
            .chain(snapshot)
            .chain(entries)
            .chain(self.whole.then_some(Record::Whole))
            .chain(self.copied.map(|_| Record::Copied));
        records.for_each(|record| record.write(&mut out));
        out
    }

    /// Fails only for a file of another format, which must not be overwritten.
    pub fn decode(mut bytes: &[u8]) -> io::Result<(Self, Ending)> {
        let (mut contents, mut format) = (Self::default(), PLAIN);
        let is_cut = stated_len(bytes).is_some_and(|len| len > whole_records(bytes).len());
        // A file system may extend a file before it writes the data.
        let written = bytes.iter().rposition(|byte| *byte != 0).map_or(0, |last| last + 1);
        let unwritten = bytes.len().saturating_sub(written.next_multiple_of(SMALLEST_SECTOR));
        let ending = loop {
            let record = match split_record(&mut bytes, unwritten) {
                Ok(body) if format < PLAIN => legacy::read(format, body).transpose()?.ok_or(Ending::Damaged),
                Ok(body) => postcard::from_bytes(body).map_err(|_| Ending::Damaged),
                Err(ending) => Err(ending),
            };
            match record {
                Ok(Record::Format(known @ 1..=NEWEST)) => (format, contents.format) = (known, known),
                Ok(Record::Format(format)) => {
                    return Err(io::Error::other(format!(
                        "{NAME} has format {format}, and this release reads 1 to {NEWEST}"
                    )));
                }
                Ok(Record::Entry(entry))
                    if entry.index() > contents.last_log_id().map_or(0, |last| last.index + 1) =>
                {
                    break Ending::Damaged;
                }
                Ok(record) => contents.take(record),
                Err(ending) => break ending,
            }
        };
        let ending = if is_cut { Ending::Damaged } else { ending };
        contents.damaged = ending == Ending::Damaged;
        contents.whole &= !contents.damaged;
        Ok((contents, ending))
    }

    pub fn load(disk: &dyn Disk) -> io::Result<(Self, Ending)> {
        let file = match disk.open(NAME) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                return Ok((Self::default(), Ending::Missing));
            }
            // A wrong owner, say. The file may be sound, and starting without it would overwrite it.
            opened => opened?,
        };
        let mut bytes = vec![0; file.size()? as usize];
        match file.read_exact_at(&mut bytes, 0) {
            Ok(()) if bytes.is_empty() => Ok((Self::default(), Ending::Missing)),
            Ok(()) => Self::decode(&bytes),
            Err(error) if is_bad_sector(&error) => {
                let sectors = (0..).step_by(SECTOR).zip(bytes.chunks_mut(SECTOR));
                let read = sectors.map_while(|(at, sector)| file.read_exact_at(sector, at).ok()).count();
                if read * SECTOR >= bytes.len() {
                    return Self::decode(&bytes);
                }
                let (contents, _) = Self::decode(&bytes[..read * SECTOR])?;
                Ok((Self { whole: false, damaged: true, ..contents }, Ending::Unreadable))
            }
            Err(error) => Err(error),
        }
    }
}

/// The file's whole records, with their length in the first. So no beginning of it passes for an earlier state.
pub fn with_stated_len(bytes: &[u8]) -> Option<Vec<u8>> {
    let (mut rest, mut out) = (whole_records(bytes), Vec::new());
    let first: Record = postcard::from_bytes(split_record(&mut rest, 0).ok()?).ok()?;
    first.write_with(rest.len(), &mut out);
    out.extend(rest);
    Some(out)
}

/// None for a coordinator's own file, and for a backup that a release up to 0.5.0 has made.
pub fn stated_len(mut bytes: &[u8]) -> Option<usize> {
    let first = split_record(&mut bytes, 0).ok()?;
    let (_, rest): (Record, usize) = postcard::from_bytes(first).ok()?;
    Some(rest.saturating_add(HEAD + first.len()))
}

/// A file up to its first record that is torn or damaged.
pub fn whole_records(bytes: &[u8]) -> &[u8] {
    let mut rest = bytes;
    while split_record(&mut rest, 0).is_ok() {}
    &bytes[..bytes.len() - rest.len()]
}

/// The last `unwritten` bytes are whole sectors of zeros, and the rest of one.
fn split_record<'a>(bytes: &mut &'a [u8], unwritten: usize) -> Result<&'a [u8], Ending> {
    if bytes.is_empty() {
        return Err(Ending::Clean);
    }
    let (head, rest) = bytes.split_first_chunk::<HEAD>().ok_or(Ending::Torn)?;
    let [len, len_crc, crc] = [0, 1, 2].map(|word| u32::from_le_bytes(head.as_chunks().0[word]));
    if crc32c::crc32c(&len.to_le_bytes()) != len_crc {
        return Err(if rest.len() < unwritten || bytes.iter().all(|&byte| byte == 0) {
            Ending::Torn
        } else {
            Ending::Damaged
        });
    }
    let (body, rest) = rest.split_at_checked(len as usize).ok_or(Ending::Torn)?;
    if crc32c::crc32c(body) != crc {
        return Err(if rest.len() < unwritten { Ending::Torn } else { Ending::Damaged });
    }
    *bytes = rest;
    Ok(body)
}
