//! What a gateway asks of its disk, and how that is done. These calls block, so a driver gives them threads.

use std::io;
use std::ops::Range;

use nordlicht_core::message::copy::SpanMark;
use nordlicht_core::message::history::HistoryMessage;
use nordlicht_core::message::query::QueryMessage;
use nordlicht_core::{Message, NodeId, Role};
use nordlicht_store::{Block, Reader, Span, Store};
use nordlicht_wire::{FeederId, Window};

use crate::recount::recount;
use crate::vetting::{Suspect, vet};

const QUERY_PAGE_BYTES: usize = 2 << 20;
const REPAIR_PAGE_BYTES: usize = 256 << 10;
/// Five minutes.
const SPANS_IN_AN_OFFER: u64 = 30;

/// Names a commit. It covers every write that was asked for before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket(pub u64);

pub enum Write {
    /// Readings that the log doesn't hold.
    Append(Block),
    /// Readings of which the log may hold some.
    Unite(Vec<Block>),
    Commit(Ticket),
    Maintain(Window),
}

pub enum Read {
    Page {
        to: NodeId,
        id: u64,
        feeders: Vec<FeederId>,
        windows: Range<Window>,
        cursor: u64,
    },
    /// The newest few spans before `before`.
    List {
        id: u64,
        feeders: Vec<FeederId>,
        before: Span,
    },
    /// Which spans of an offer are not the same here.
    Compare {
        from: NodeId,
        id: u64,
        spans: Vec<SpanMark>,
    },
    /// Which of these readings the log has, and which have another in their slot.
    Vet {
        feeder: FeederId,
        suspects: Vec<Suspect>,
    },
    /// The totals of a span. It `is_whole` if retention has left it alone.
    Recount {
        to: NodeId,
        span: Span,
        is_whole: bool,
    },
}

pub enum Done {
    Written(LogState),
    Send(NodeId, Message),
    Listed { id: u64, spans: Vec<SpanMark>, rest: Option<Span> },
    Compared { from: NodeId, id: u64, differing: Vec<SpanMark> },
    Vetted { feeder: FeederId, findings: Vec<(Suspect, bool)> },
}

#[derive(Clone, Copy, Debug, Default)]
pub struct LogState {
    pub committed: Ticket,
    pub failed: bool,
    pub position: u64,
    pub bytes: u64,
    pub damaged: u64,
    /// Retention has deleted nothing from here on.
    pub oldest: Window,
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

    pub fn state(&self) -> LogState {
        let Self { store, committed, failed, .. } = self;
        let (position, bytes, damaged, oldest) =
            (store.position(), store.bytes(), store.damaged(), store.oldest());
        LogState { committed: *committed, failed: *failed, position, bytes, damaged, oldest }
    }

    /// Does these writes with one fsync. What fails is tried again with the next call.
    pub fn write(&mut self, writes: impl IntoIterator<Item = Write>) -> Done {
        let mut maintain = None;
        for write in writes {
            match write {
                Write::Append(block) => self.store.append(block),
                Write::Unite(blocks) => self.to_unite.extend(blocks),
                Write::Commit(ticket) => self.wanted = ticket,
                Write::Maintain(now) => maintain = Some(now),
            }
        }
        if self.wanted > self.committed {
            let outcome = self.commit();
            match &outcome {
                Err(error) if !self.failed => {
                    tracing::error!("acks have stopped: can't write the log: {error}")
                }
                Ok(()) if self.failed => tracing::info!("the log can be written again"),
                _ => {}
            }
            self.failed = outcome.is_err();
        }
        if let Some(outcome) = maintain.map(|now| self.store.maintain(now)) {
            if let (Err(error), false) = (&outcome, self.unmaintained) {
                tracing::warn!("can't apply retention, index or scrub the log: {error}");
            }
            self.unmaintained = outcome.is_err();
        }
        Done::Written(self.state())
    }

    fn commit(&mut self) -> io::Result<()> {
        if !self.to_unite.is_empty() {
            self.store.unite(&self.to_unite)?;
            self.to_unite.clear();
        }
        self.store.commit()?;
        self.committed = self.wanted;
        Ok(())
    }
}

impl Read {
    /// A listing or comparison that fails has no result, and is asked for again.
    pub fn perform(self, reader: &Reader) -> Option<Done> {
        let outcome = match self {
            Self::Page { to, id, feeders, windows, cursor } => {
                let bytes = if to.role == Role::Gateway { REPAIR_PAGE_BYTES } else { QUERY_PAGE_BYTES };
                let answer = match reader.scan(&feeders, windows, cursor, bytes) {
                    Ok(page) => {
                        let blocks = page.blocks.iter().map(|block| block.bytes().clone()).collect();
                        QueryMessage::Page { id, blocks, next: page.next }
                    }
                    Err(error) => QueryMessage::Failed { id, cause: format!("can't read the log: {error}") },
                };
                Ok(Done::Send(to, Message::Query(answer)))
            }
            Self::List { id, feeders, before } => list(reader, id, &feeders, before),
            Self::Compare { from, id, spans } => {
                differing(reader, spans).map(|differing| Done::Compared { from, id, differing })
            }
            Self::Vet { feeder, suspects } => {
                vet(reader, feeder, suspects).map(|findings| Done::Vetted { feeder, findings })
            }
            Self::Recount { to, span, is_whole } => recount(reader, span, is_whole)
                .map(|counted| Done::Send(to, Message::History(HistoryMessage::Recounted(counted)))),
        };
        outcome.inspect_err(|error| tracing::warn!("can't read the log: {error}")).ok()
    }
}

fn marks(reader: &Reader, feeders: &[FeederId], spans: Range<u64>) -> io::Result<Vec<SpanMark>> {
    let summaries = reader.summarize(feeders, Span(spans.start)..Span(spans.end))?.into_iter();
    let mark = |it: nordlicht_store::Summary| SpanMark {
        feeder: it.feeder,
        span: it.span.0,
        readings: it.readings,
        fingerprint: it.fingerprint,
    };
    Ok(summaries.map(mark).collect())
}

fn list(reader: &Reader, id: u64, feeders: &[FeederId], before: Span) -> io::Result<Done> {
    let stored = reader.spans().map_or(0..0, |spans| spans.start.0..spans.end.0);
    let end = before.0.min(stored.end).max(stored.start);
    let start = end.saturating_sub(SPANS_IN_AN_OFFER).max(stored.start);
    // A long outage leaves a gap, which is not walked.
    Ok(Done::Listed { id, spans: marks(reader, feeders, start..end)?, rest: reader.end_before(Span(start))? })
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
