//! What a gateway asks of its disk, and how that is done. These calls block, so a driver gives them threads.

pub(crate) mod health;
pub mod lacking;
pub(crate) mod log;
pub mod queue;
pub mod recall;
mod recount;
pub mod roster;
pub mod sealed;
mod tail;

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use nordlicht_core::catalogue::{FileId, LogMark};
use nordlicht_core::message::copy::{CopyMessage, Purpose, SpanMark};
use nordlicht_core::message::history::HistoryMessage;
use nordlicht_core::message::query::{QueryMessage, Recount, Tail};
use nordlicht_core::message::sealed::SealedMessage;
use nordlicht_core::{Message, Mono, NodeId, Role};
use nordlicht_store::{Block, Gain, RawPage, Reader, Sealed, Span, Store};
use nordlicht_wire::{FeederId, SeatId, Window};

use crate::disk::lacking::Lacking;
use crate::disk::recall::{Recall, recall};
use crate::disk::recount::recount;
use crate::disk::sealed::Outcome;

const QUERY_PAGE_BYTES: usize = 2 << 20;
/// Read for a page of one seat, of which little is sent.
const SEAT_PAGE_BYTES: usize = 16 << 20;
const REPAIR_PAGE_BYTES: usize = 256 << 10;
const MOST_PIECE_BYTES: u32 = 4 << 20;

/// All that a gateway has on its disk, for any thread to read.
#[derive(Clone)]
pub struct Stored {
    pub log: Reader,
    pub sealed: Sealed,
}

impl Stored {
    /// The blocks of the log and the sealed files that have been found damaged, or sound again, since the start.
    pub fn damaged(&self) -> u64 {
        self.log.damaged() + self.sealed.changes()
    }
}

/// Names a commit. It covers every write that was asked for before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket(pub u64);

pub enum Write {
    /// Readings that the log doesn't hold.
    Append(Block),
    /// Readings of which the log may hold some.
    Unite(Block),
    Commit(Ticket),
    Maintain(Window),
    /// Everything before this window is sealed.
    Trim(Window),
    /// The catalogue has checked this boot.
    ForgetTear,
}

pub enum Read {
    /// Whether the disk works. It may hang, so its driver gives it a thread of its own.
    Look(Mono),
    Page {
        to: NodeId,
        id: u64,
        feeders: Vec<FeederId>,
        windows: Range<Window>,
        cursor: u64,
        seat: Option<SeatId>,
        /// As in the stamp of the moment.
        damaged: u64,
    },
    Lacking(NodeId, Lacking),
    Piece {
        to: NodeId,
        file: FileId,
        offset: u64,
        len: u32,
    },
    /// Offers what the log holds of some feeders.
    Offer {
        to: NodeId,
        purpose: Purpose,
        feeders: Vec<FeederId>,
        windows: Range<Window>,
    },
    /// Which spans of an offer are not the same here.
    Compare {
        from: NodeId,
        purpose: Purpose,
        spans: Vec<SpanMark>,
    },
    /// What the summaries of these feeders lack.
    Recall(BTreeMap<FeederId, Recall>),
    /// The totals of a span.
    Recount {
        to: NodeId,
        question: Recount,
    },
    /// A follower's question, to this `boot` of the gateway.
    Tail {
        to: NodeId,
        id: u64,
        boot: u64,
        question: Tail,
    },
}

#[allow(clippy::large_enum_variant, reason = "few wait at a time")]
pub enum Done {
    /// The writer compares blocks until it says `United`. That time is not the disk's.
    Uniting,
    United(Vec<Gain>),
    Written(LogState),
    Looked {
        works: bool,
    },
    Send(NodeId, Message),
    Files(Outcome),
    Compared {
        from: NodeId,
        purpose: Purpose,
        differing: Vec<SpanMark>,
    },
    Recalled(BTreeMap<FeederId, Recall>),
}

#[derive(Clone, Copy, Debug, Default)]
pub struct LogState {
    pub committed: Ticket,
    pub failed: bool,
    pub mark: LogMark,
    pub bytes: u64,
    pub damaged: u64,
    /// The damaged blocks that had been fsynced.
    pub lost: u64,
    /// One of its files can't be opened.
    pub unreadable: bool,
    /// The log has been trimmed up to here.
    pub trimmed: Window,
    /// Some of its files were deleted from outside, so the gateway has to start again.
    pub vanished: bool,
}

/// A log as it was opened.
#[derive(Clone, Debug, Default)]
pub struct FoundLog {
    pub state: LogState,
    /// Where its last runs ended.
    pub runs: Vec<LogMark>,
    pub was_torn: bool,
    /// The oldest window that it was taking readings of at its end.
    pub open_from: Option<Window>,
    /// Readings that an earlier release has kept beside it.
    pub to_unite: Vec<Block>,
}

/// The one writer of a gateway's log.
pub struct Writer {
    store: Store,
    /// Blocks that could not be united yet, because the log could not be read.
    to_unite: Vec<Block>,
    wanted: Ticket,
    committed: Ticket,
    failed: bool,
    unmaintained: bool,
}

impl Writer {
    pub fn new(store: Store) -> Self {
        Self {
            store,
            to_unite: Vec::new(),
            wanted: Ticket(0),
            committed: Ticket(0),
            failed: false,
            unmaintained: false,
        }
    }

    /// Call it before any write.
    pub fn found(&self) -> FoundLog {
        let open_from = self.store.reader().open_from().unwrap_or(Some(self.store.oldest()));
        FoundLog {
            state: self.state(),
            runs: self.store.runs(),
            was_torn: self.store.was_torn(),
            open_from,
            to_unite: self.store.kept_beside().to_vec(),
        }
    }

    fn state(&self) -> LogState {
        let Self { store, committed, failed, .. } = self;
        LogState {
            committed: *committed,
            failed: *failed,
            mark: store.mark(),
            bytes: store.bytes(),
            damaged: store.damaged(),
            lost: store.reader().lost(),
            unreadable: store.is_unreadable(),
            trimmed: store.reader().trimmed(),
            vanished: store.has_vanished(),
        }
    }

    /// Does these writes with one fsync, and tells how far it is. What fails is tried again with the next call.
    pub fn write(&mut self, writes: impl IntoIterator<Item = Write>, mut tell: impl FnMut(Done)) {
        let (mut maintain, mut trim) = (None, None);
        for write in writes {
            match write {
                Write::Append(block) => self.store.append(block),
                Write::Unite(block) => self.to_unite.push(block),
                Write::Commit(ticket) => self.wanted = ticket,
                Write::Maintain(now) => maintain = Some(now),
                Write::Trim(before) => trim = Some(before),
                Write::ForgetTear => self.store.forget_tear(),
            }
        }
        if self.wanted > self.committed {
            let outcome = self.commit(&mut tell);
            match &outcome {
                Err(error) if !self.failed => {
                    tracing::error!("acks have stopped: can't write the log: {error}")
                }
                Ok(()) if self.failed => tracing::info!("the log can be written again"),
                _ => {}
            }
            self.failed = outcome.is_err();
        }
        let trimmed = trim.map(|before| self.store.trim(before));
        let maintained = maintain.map(|now| self.store.maintain(now));
        if let Some(outcome) = trimmed.into_iter().chain(maintained).reduce(Result::and) {
            if let (Err(error), false) = (&outcome, self.unmaintained) {
                tracing::warn!("can't trim or index the log: {error}");
            }
            self.unmaintained = outcome.is_err();
        }
        tell(Done::Written(self.state()));
    }

    fn commit(&mut self, tell: &mut impl FnMut(Done)) -> io::Result<()> {
        if !self.to_unite.is_empty() {
            tell(Done::Uniting);
            let mut gains = self.store.unite(&self.to_unite);
            tell(Done::United(gains.as_mut().map(std::mem::take).unwrap_or_default()));
            gains?;
            self.to_unite.clear();
        }
        self.store.commit()?;
        self.committed = self.wanted;
        Ok(())
    }
}

impl Read {
    /// A listing or comparison that fails has no result, and is asked for again.
    pub fn perform(self, stored: &Stored) -> Option<Done> {
        let reader = &stored.log;
        let outcome = match self {
            Self::Look(now) => Ok(Done::Looked { works: reader.look(now).is_ok() }),
            Self::Page { to, id, feeders, windows, cursor, seat, damaged } => {
                let bytes = match (to.role, seat) {
                    (Role::Gateway, _) => REPAIR_PAGE_BYTES,
                    (_, None) => QUERY_PAGE_BYTES,
                    (_, Some(_)) => SEAT_PAGE_BYTES,
                };
                let answer = match stored.sealed.scan(reader, &feeders, windows, cursor, bytes) {
                    // A scan leaves out what is damaged, and the reader can't know of that before the stamp shows it.
                    Ok(_) if to.role == Role::Aggregator && stored.damaged() != damaged => {
                        QueryMessage::Failed {
                            id,
                            cause: "has just found damage on its disk; try again".into(),
                        }
                    }
                    Ok(page) => {
                        let RawPage { blocks, origins, next } = seat.into_iter().fold(page, RawPage::of_seat);
                        QueryMessage::Page { id, blocks, origins, next }
                    }
                    Err(error) => QueryMessage::Failed { id, cause: format!("can't read its disk: {error}") },
                };
                Ok(Done::Send(to, Message::Query(answer)))
            }
            Self::Lacking(to, query) => query.read(stored).map(|page| Done::Send(to, Message::Query(page))),
            Self::Piece { to, file, offset, len } => {
                let bytes = stored
                    .sealed
                    .read_piece(file, offset, len.min(MOST_PIECE_BYTES) as usize)
                    .unwrap_or_default();
                Ok(Done::Send(to, Message::Sealed(SealedMessage::Piece { file, offset, bytes })))
            }
            Self::Offer { to, purpose, feeders, windows } => {
                marks(reader, &feeders, Span::of(windows.start).0..Span::of(windows.end).0)
                    .map(|spans| Done::Send(to, Message::Copy(CopyMessage::Offer { purpose, spans })))
            }
            Self::Compare { from, purpose, spans } => {
                differing(reader, spans).map(|differing| Done::Compared { from, purpose, differing })
            }
            Self::Recall(mut all) => {
                recall(reader, &mut all);
                Ok(Done::Recalled(all))
            }
            Self::Tail { to, id, boot, question } => {
                Ok(Done::Send(to, Message::Query(tail::answer(reader, boot, id, question))))
            }
            Self::Recount { to, question } => recount(stored, question)
                .map(|counted| Done::Send(to, Message::History(HistoryMessage::Recounted(counted)))),
        };
        outcome.inspect_err(|error| tracing::warn!("can't read the log: {error}")).ok()
    }
}

fn marks(reader: &Reader, feeders: &[FeederId], spans: Range<u64>) -> io::Result<Vec<SpanMark>> {
    if feeders.is_empty() {
        return Ok(Vec::new());
    }
    let summaries = reader.summarize(feeders, Span(spans.start)..Span(spans.end))?.into_iter();
    let mark = |it: nordlicht_store::Summary| SpanMark {
        feeder: it.feeder,
        span: it.span.0,
        readings: it.readings,
        fingerprint: it.fingerprint,
    };
    Ok(summaries.map(mark).collect())
}

fn differing(reader: &Reader, mut offered: Vec<SpanMark>) -> io::Result<Vec<SpanMark>> {
    let mut feeders: Vec<FeederId> = offered.iter().map(|mark| mark.feeder).collect();
    feeders.sort_unstable();
    feeders.dedup();
    let spans = || offered.iter().map(|mark| mark.span);
    let (Some(first), Some(last)) = (spans().min(), spans().max()) else { return Ok(offered) };
    let mut own = marks(reader, &feeders, first..last.saturating_add(1))?;
    own.sort_unstable();
    offered.retain(|mark| own.binary_search(mark).is_err());
    Ok(offered)
}
