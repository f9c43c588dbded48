//! Notices a replica whose state differs from the others' after the same entries.
//!
//! Release 0.3.0 could leave one so, and a log of an earlier format is replayed by today's rules from wherever each
//! replica had its snapshot. Every start of a coordinator is a checkpoint, so the upgrade is one too.

use std::collections::{BTreeMap, BTreeSet};

use crc32c::Crc32cWriter;
use nordlicht_state::{Command, State};
use openraft::EntryPayload;
use serde::{Deserialize, Serialize};

use super::{Entry, Index, LogId};

const CHECKPOINT_EVERY: u64 = 500;

/// The checksum of the state after an entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    pub after: LogId,
    checksum: u32,
}

impl Digest {
    /// It takes as long as a snapshot does.
    pub fn of(after: LogId, state: &State) -> Self {
        let sink = std::io::BufWriter::new(Crc32cWriter::new(std::io::sink()));
        let mut sink = state.encode(sink);
        std::io::Write::flush(&mut sink).expect("a sink takes everything");
        Self { after, checksum: sink.get_ref().crc32c() }
    }
}

pub fn is_checkpoint(entry: &Entry) -> bool {
    entry.log_id.index.is_multiple_of(CHECKPOINT_EVERY)
        || matches!(entry.payload, EntryPayload::Normal(Command::Boot { .. }))
}

#[derive(Debug, PartialEq, Eq)]
pub enum Standing {
    Agrees,
    /// Another's state differs, and it is not this one's turn to give way.
    Differs,
    /// It should take the leader's state. Enough others run for it to catch up again.
    GivesWay,
}

/// `digests` are of the coordinators that have caught up, `me` among them.
pub fn standing(
    me: Index,
    leader: Option<Index>,
    voters: &BTreeSet<Index>,
    digests: &BTreeMap<Index, Digest>,
) -> Standing {
    let Some(own) = digests.get(&me) else { return Standing::Agrees };
    if digests.values().all(|other| other.after != own.after || other == own) {
        return Standing::Agrees;
    }
    let comparable =
        || digests.iter().filter(|(it, digest)| voters.contains(it) && digest.after == own.after);
    let is_majority = |count: usize| 2 * count > voters.len();
    let shared = comparable()
        .map(|(_, digest)| digest)
        .find(|digest| is_majority(comparable().filter(|(_, other)| other == digest).count()));
    let gives_way = match shared {
        Some(shared) => shared != own,
        // With no majority for any, the leader's counts, and the others take it one at a time.
        None => leader.and_then(|leader| digests.get(&leader)).is_some_and(|leaders| {
            let first = comparable().find(|(_, digest)| *digest != leaders).map(|(it, _)| *it);
            leaders.after == own.after && first == Some(me) && is_majority(comparable().count() - 1)
        }),
    };
    if gives_way { Standing::GivesWay } else { Standing::Differs }
}
