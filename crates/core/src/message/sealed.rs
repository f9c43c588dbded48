//! Sealed files: the leader's jobs for the gateways, copies between gateways, and the catalogue for aggregators.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use nordlicht_wire::{FeederId, Window};
use serde::{Deserialize, Serialize};

use crate::catalogue::{
    ArchiveStock, Comparison, Cursor, DiskStamp, File, FileId, Holes, ListNews, Remains, Seal, Undone, Update,
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SealedMessage {
    /// The coordinators' leader to each gateway, a few times a second.
    Jobs(Box<Jobs>),
    /// The answer to each.
    Progress(Box<Progress>),
    /// Another answer, if the catalogue has not checked this stamp: all of the gateway's files, in rising order.
    Inventory {
        stamp: DiskStamp,
        files: Arc<Vec<FileId>>,
        /// Those that it has set aside.
        damaged: Vec<FileId>,
        /// Retention has made it delete files that end by this window.
        kept_from: Window,
        /// The bytes of each [`Memo`] that it has kept.
        memos: Vec<Bytes>,
        /// Its log was not empty at its start.
        had_log: bool,
        /// The oldest window that the log was taking readings of then, by its last blocks.
        was_open_from: Option<Window>,
        /// Where all the blocks were that its log has lost, if it can tell.
        holes: Vec<Holes>,
    },
    /// Gateway to gateway.
    FetchPiece {
        file: FileId,
        offset: u64,
        len: u32,
    },
    /// It is empty if the sender can't read the file.
    Piece {
        file: FileId,
        offset: u64,
        bytes: Bytes,
    },
    /// "What you sent of this file was damaged: check it."
    Verify(FileId),
    /// Aggregator to coordinator.
    FetchCatalogue(Cursor),
    ArchiveStock(ArchiveStock, ListNews, Option<Undone>),
    /// The archive has a roster, and a manifest that lists every archived file of this version of the catalogue.
    ArchiveRecorded(u64),
    /// The archive had a manifest with this version of the settings before the sender wrote any.
    ArchiveHad(u64),
    Catalogue(Box<Update>),
    /// Release 0.5.1 used the retired kinds for enrolments that a restore had undone.
    Retired1(Retired),
    Retired2(Retired),
    Retired3(Retired),
    Retired4(Retired),
    /// Before jobs that have any: the [`SealJob::makes_up`] of each.
    MakeUp(Vec<(FileId, Seal)>),
    Retired5(Retired),
    Retired6(Retired),
    Retired7(Retired),
    /// Aggregator to coordinator, every second while it has something to tell.
    Comparison(Comparison),
    /// Aggregator to leader: the memo that it has just saved, and the bytes of each that it keeps.
    Memos {
        saved: Option<MemoId>,
        all: Vec<Bytes>,
    },
    /// Gateway to coordinator: in these windows, these feeders may have readings on seats that had ended. The same
    /// comes back once the catalogue marks them.
    Overstayed {
        feeders: std::collections::BTreeSet<FeederId>,
        windows: Range<Window>,
    },
}

/// Keeps the place of a kind of message that is no longer sent. One that arrives is dropped, as any that doesn't decode.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Retired {}

/// All that a gateway has to do now. Whatever an earlier one named, and this one doesn't, is called off.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Jobs {
    /// The version of the catalogue that the next six are from.
    pub version: u64,
    pub checked: Option<DiskStamp>,
    pub kept_from: Window,
    pub cut_until: Window,
    /// All that its log has before this window is in listed files.
    pub trimmable: Window,
    /// Files to describe in its survey. Those that reach beyond `trimmable` count as a part of its log.
    pub unlisted: Vec<FileId>,
    /// The tags of files that will never be listed.
    pub abandoned: Vec<Range<u64>>,
    pub seals: Vec<SealJob>,
    /// The most urgent first.
    pub copies: Vec<CopyJob>,
    /// In rising order, like the next.
    pub uploads: Vec<ArchiveJob>,
    /// Files to read whole.
    pub verifies: Vec<FileId>,
    pub salvage: Option<SalvageJob>,
    pub deletes: Vec<FileId>,
    /// Copies that it need no longer report.
    pub recorded: Vec<FileId>,
    /// Until it has saved this one.
    pub memo: Option<Memo>,
}

/// What the coordinators know, for those that are restored from a backup. Only they read it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Memo {
    pub id: MemoId,
    pub bytes: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemoId {
    /// The first version of its history. It replaces only the memo of the same history.
    pub history: u64,
    pub version: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SealJob {
    pub id: FileId,
    pub feeders: Arc<Vec<FeederId>>,
    /// The gateways whose readings it must have first, each with its boot.
    pub sources: Vec<(u16, u64)>,
    /// For now, it seals only the spans that begin before this window. The leader raises it to spread the work.
    pub reach: Window,
    /// For a supplement: the files whose readings are left out. Each is on this gateway, or else in the archive.
    pub without: Vec<(FileId, Seal)>,
    /// One of the two holders decodes what it has written, to see that it gives the same readings.
    pub decode: bool,
    /// A lost file of these feeders. What the log has beyond its readings may be left for a further supplement, so that
    /// this one's seal proves them to be back.
    #[serde(skip)]
    pub makes_up: Option<Seal>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SalvageJob {
    pub damaged: File,
    /// The id under which to seal its sound blocks.
    pub new: FileId,
    /// The period's files. One that has just those blocks stands for the new one.
    pub known: Vec<(FileId, Seal)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct CopyJob {
    pub file: FileId,
    pub seal: Seal,
    pub source: u16,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ArchiveJob {
    pub file: FileId,
    pub seal: Seal,
    pub work: ArchiveWork,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ArchiveWork {
    Upload,
    /// Read the object whole, and upload it again unless it is sound.
    Check,
    /// Bring the damaged object here.
    Fetch,
}

/// What a gateway has done since its disk got this stamp.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Progress {
    pub stamp: DiskStamp,
    /// What it can spare for copies.
    pub spare_bytes: u64,
    pub survey: Option<Survey>,
    /// There is no file, and so no seal, for feeders without readings.
    pub sealed: Vec<(FileId, Option<Seal>)>,
    pub copied: Vec<FileId>,
    /// Copies that it has given up, and files that it could not seal at the last try.
    pub failed: Vec<FileId>,
    /// Files to seal, each with a source from which nothing has come for long.
    pub waits_for: Vec<(FileId, u16)>,
    pub uploaded: Vec<ArchiveJob>,
    /// Its last job for the archive has failed.
    pub cannot_upload: bool,
    pub verified: Vec<FileId>,
    /// The id that the job gave, and what came of it.
    pub salvaged: Option<(FileId, Option<Remains>)>,
    /// Objects that a supplement has found damaged.
    pub bad_objects: Vec<FileId>,
    pub deleted: Vec<FileId>,
    /// The last that it has saved.
    pub memo: Option<MemoId>,
}

/// What a gateway has that is in no listed file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Survey {
    /// The catalogue's `cut_until`.
    pub after: Window,
    /// As in the jobs.
    pub trimmable: Window,
    /// Its log has no reading between `trimmable` and this.
    pub log_from: Window,
    /// It takes no more readings before this window, which is `after` unless its clock is behind.
    pub until: Window,
    /// Stretches of time, each with some feeders. They cover all that its log has between `trimmable` and `until`.
    pub logged: Vec<(Range<Window>, Vec<FeederId>)>,
    /// Its files of the next periods, if the coordinators are new or restored from a backup. No period is cut short.
    pub unlisted: Vec<File>,
    /// The jobs' `unlisted`, and those of them that it has.
    pub described: (Vec<FileId>, Vec<File>),
    /// It has yet more of them.
    pub has_more: bool,
}
