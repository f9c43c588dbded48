//! Aggregators' history: fetching it from each other and from the gateways, handing it over, and asking for it.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use nordlicht_wire::{RegionId, Window};
use serde::{Deserialize, Serialize};

use super::query::Recount;
use super::windows::FeederWindow;
use crate::catalogue::FileId;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum HistoryMessage {
    Files(RegionId, FilesMessage),
    /// A gateway's answer to a [`Recount`].
    Recounted(Recounted),
    /// A part of a client's query, for regions that the receiver owns.
    Ask {
        id: u64,
        query: Bytes,
    },
    Answer {
        id: u64,
        parts: Bytes,
    },
    /// From the coordinators' leader: save this memo, if any, and answer with [`super::sealed::SealedMessage::Memos`].
    KeepMemo(Option<super::sealed::Memo>),
}

/// Among the aggregators that have one region's chunks. A file names and checks itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FilesMessage {
    List {
        after: Option<String>,
    },
    /// The answer: the next [`CATALOG_PAGE`] chunks that the sender has, by their names.
    Catalog {
        after: Option<String>,
        chunks: Vec<(String, ChunkSummary)>,
    },
    /// Sent before the first page of a catalog, and before a handover. It needs no answer.
    Absences(Absences),
    Fetch(Vec<String>),
    /// The answer. It lacks those that are gone or damaged.
    Fetched {
        asked: Vec<String>,
        files: Vec<Bytes>,
    },
    /// From an aggregator that doesn't own the region, to each that does.
    HandOver {
        id: u64,
        files: Vec<Bytes>,
    },
    /// The answer, once all that is in them is on the disk.
    Saved {
        id: u64,
    },
    /// Sent before a page of a catalog: checksums of its chunks' megawatts, which can differ where the summaries don't.
    Checksums(Vec<(String, u32)>),
}

/// Why a region has no windows of some times.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Absences {
    /// The starts and ends of times without a saved reading, in rising order and apart.
    pub off: Vec<(Window, Window)>,
    /// For each step, retention has removed windows up to this one.
    pub deleted_until: [Window; 3],
    /// `off` holds for these sealed files. Any other that turns up withdraws it, for the time of that file.
    pub files: BTreeSet<FileId>,
    /// It also holds for all files from here on, which had yet to be sealed from the logs.
    pub sealed_until: Window,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Recounted {
    pub question: Recount,
    /// None if it lacks one of the files, or has trimmed its log of that time.
    pub windows: Option<Vec<FeederWindow>>,
    /// How much damage it had found, once it had counted.
    pub damaged: u64,
}

/// Without retention there are 3.7 million files a year, which no one message can name.
pub const CATALOG_PAGE: usize = 1000;

/// Counts that only rise as a chunk gains knowledge, so a copy with a higher one has something to give.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChunkSummary {
    pub readings: u64,
    /// Its commands, plus the rows for which its log of them is whole, plus how much it knows of megawatts.
    pub commands: u64,
    /// The sum of its rows' grades.
    pub grades: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct AggregatorReport {
    /// The map by which it speaks.
    pub map_version: u64,
    /// Every region that it owns, or has any history of.
    pub regions: BTreeMap<RegionId, RegionReport>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RegionReport {
    /// It can answer for the windows from before it took the region, and its disk works.
    pub ready: bool,
    /// The aggregators whose history of the region it has fetched in this boot.
    pub fetched_from: Vec<u16>,
}
