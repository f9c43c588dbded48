//! The format of a coordinator's one file: records laid end to end, each with its checksums.
//!
//! Any prefix of the file is an earlier state of the coordinator, so damage costs only what follows it.

use std::collections::VecDeque;
use std::io;

use bytes::Bytes;
use nordlicht_core::disk::{Disk, is_bad_sector};
use openraft::entry::RaftEntry;

use super::record::{HEAD, NAME, Origin, Record};
use super::{Entry, LogId, SnapshotMeta, Vote, v1, v2};
use crate::timekeeper::TimeMark;

const FORMAT: u32 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    Clean,
    /// In the middle of the last record, as after a power cut.
    Torn,
    Damaged,
    Missing,
}

/// What the records add up to.
#[derive(Clone, Debug, Default)]
pub struct Contents {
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
    pub copied: bool,
}

impl Contents {
    pub fn last_log_id(&self) -> Option<LogId> {
        self.entries.back().map(RaftEntry::log_id).or(self.purged)
    }

    pub fn take(&mut self, record: Record) {
        match record {
            Record::Format(_) => {}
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
            Record::Whole => (self.whole, self.copied) = (true, false),
            Record::Cluster(name) => self.cluster = Some(name),
            Record::Origin(origin) => self.origin = Some(origin),
            Record::Written(at_us) => self.written_us = Some(at_us),
            Record::Copied => self.copied = true,
            Record::TimeMark(mark) => self.mark = mark,
        }
    }

    /// The shortest file with these contents.
    pub fn encode(self) -> Vec<u8> {
        let mut out = Vec::new();
        let covered = self.snapshot.as_ref().and_then(|(meta, _)| meta.last_log_id);
        let head = [
            Some(Record::Format(FORMAT)),
            self.cluster.map(Record::Cluster),
            self.origin.map(Record::Origin),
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
            .chain(self.copied.then_some(Record::Copied));
        records.for_each(|record| record.write(&mut out));
        out
    }

    /// Fails only for a file of another format, which must not be overwritten.
    pub fn decode(mut bytes: &[u8]) -> io::Result<(Self, Ending)> {
        let (mut contents, mut format) = (Self::default(), FORMAT);
        let ending = loop {
            let record = match split_record(&mut bytes) {
                Ok(body) if format == 1 => v1::read(body).transpose()?.ok_or(Ending::Damaged),
                Ok(body) if format == 2 => v2::read(body).transpose()?.ok_or(Ending::Damaged),
                Ok(body) => postcard::from_bytes(body).map_err(|_| Ending::Damaged),
                Err(ending) => Err(ending),
            };
            match record {
                Ok(Record::Format(known @ 1..=FORMAT)) => format = known,
                Ok(Record::Format(format)) => {
                    return Err(io::Error::other(format!(
                        "{NAME} has format {format}, and this release reads 1 to {FORMAT}"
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
        contents.whole &= ending != Ending::Damaged;
        Ok((contents, ending))
    }

    pub fn load(disk: &dyn Disk) -> io::Result<(Self, Ending)> {
        let read = || {
            let file = disk.open(NAME)?;
            let mut bytes = vec![0; file.size()? as usize];
            file.read_exact_at(&mut bytes, 0)?;
            io::Result::Ok(bytes)
        };
        match read() {
            Ok(bytes) if !bytes.is_empty() => Self::decode(&bytes),
            Err(error) if is_bad_sector(&error) => {
                tracing::error!("cannot read {NAME}: {error}");
                Ok((Self::default(), Ending::Damaged))
            }
            // A wrong owner, say. The file may be sound, and starting without it would overwrite it.
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ => Ok((Self::default(), Ending::Missing)),
        }
    }
}

fn split_record<'a>(bytes: &mut &'a [u8]) -> Result<&'a [u8], Ending> {
    if bytes.is_empty() {
        return Err(Ending::Clean);
    }
    let (head, rest) = bytes.split_first_chunk::<HEAD>().ok_or(Ending::Torn)?;
    let [len, len_crc, crc] = [0, 1, 2].map(|word| u32::from_le_bytes(head.as_chunks().0[word]));
    if crc32c::crc32c(&len.to_le_bytes()) != len_crc {
        // A file system may extend a file before it writes the data.
        return Err(if bytes.iter().all(|&byte| byte == 0) { Ending::Torn } else { Ending::Damaged });
    }
    let (body, rest) = rest.split_at_checked(len as usize).ok_or(Ending::Torn)?;
    if crc32c::crc32c(body) != crc {
        return Err(Ending::Damaged);
    }
    *bytes = rest;
    Ok(body)
}
