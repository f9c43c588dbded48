//! What a follower asks of the log. The gateway keeps nothing for a follower, so a slow one costs no memory.

use bytes::Bytes;
use nordlicht_core::message::query::{QueryMessage, Tail};
use nordlicht_store::{Reader, Span};

/// About 2 MB.
const MOST_LISTED: usize = 1 << 16;

/// `boot` names this start of the gateway. A position from another start may be in another log, so it counts as 0.
pub fn answer(log: &Reader, boot: u64, id: u64, question: Tail) -> QueryMessage {
    let answer = match question {
        Tail::List { feeders, first_span, boot: known, from } => {
            let from = if known == boot { from } else { 0 };
            let listing = log.list(&feeders, Span(first_span)..Span(u64::MAX), from, MOST_LISTED);
            listing.map(|listing| QueryMessage::Listing { id, boot, listing })
        }
        Tail::Pick(positions) => log.pick(&positions, Tail::PICKED_BYTES).map(|blocks| {
            let blocks = blocks.into_iter().map(Bytes::from).collect();
            QueryMessage::Page { id, blocks, origins: Vec::new(), next: None }
        }),
    };
    answer.unwrap_or_else(|error| QueryMessage::Failed { id, cause: format!("can't read its disk: {error}") })
}
