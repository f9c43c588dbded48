//! The windows that may stay stale, because nobody can know that they are whole.
//!
//! A gateway that restarts can't tell whether its log has lost its end. The feeder's other holder could, unless it
//! is gone for good.

use nordlicht_record::{Micros, Record, SECOND};
use nordlicht_wire::FeederId;
use rustc_hash::FxHashMap;

use crate::health::{Health, gateways_gone};
use crate::spans::{NEVER, Spans};
use crate::storage::RESTORE;

/// How much of its log before a crash a gateway may doubt.
const UNVOUCHED: Micros = 6 * SECOND;

/// By feeder: when those windows start.
pub fn of(record: &Record, health: &Health) -> FxHashMap<FeederId, Spans> {
    let mut doubts: FxHashMap<_, Spans> = FxHashMap::default();
    for (gone, since) in gateways_gone(&record.run) {
        // Within that time a restarted gateway has compared with a holder that runs, and replaced one that doesn't.
        let restarts = health.gateway_outages().filter(|it| it.gateway != gone && it.until != NEVER);
        let unvouched = restarts.filter(|it| it.from - UNVOUCHED < since && since < it.until + RESTORE);
        let spans: Spans = unvouched.map(|it| (it.from - UNVOUCHED, it.until + RESTORE)).collect();
        let (name, was_read) = (gone.to_string(), record.disks.iter().any(|disk| disk.gateway == gone));
        for row in
            record.stored.iter().filter(|row| !was_read || row.gateways.split(' ').any(|it| it == name))
        {
            let known = doubts.entry(row.feeder).or_default();
            *known = known.or(&spans);
        }
    }
    doubts
}
