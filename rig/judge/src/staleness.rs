//! When an answer may be `stale`. A mark is no fix, so it must end soon after its cause.

use nordlicht_record::{Fault, Micros, Record, SECOND};
use nordlicht_wire::FeederId;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::health::{Health, gateways_gone, span};
use crate::spans::{DAWN, NEVER, Spans};
use crate::storage::RESTORE;

/// How long a mark may outlast its fault.
const SETTLING: Micros = 3 * SECOND;
/// How much of its log before a crash a gateway may doubt.
const UNVOUCHED: Micros = 6 * SECOND;

/// The cluster goes on without a node that is halted for good, so that fault ends when it starts.
fn lasts(fault: &Fault) -> (Micros, Micros) {
    match (fault.until_us, fault.action.as_str()) {
        (None, "kill" | "stop" | "pause" | "clock") => (fault.at_us, fault.at_us + 1),
        _ => span(fault),
    }
}

/// When any answer may be stale: around a fault of an aggregator or of the time, and while too little is left to know.
pub fn excused(health: &Health) -> Spans {
    let strikes = |fault: &Fault, role| fault.nodes.iter().any(|node| node.starts_with(role));
    let faults = health
        .faults()
        .filter(|it| strikes(it, "aggregator") || it.action == "clock" && strikes(it, "coordinator"));
    let causes: Spans = faults.map(lasts).chain([(DAWN, 0)]).collect();
    causes
        .or(&health.no_saving)
        .or(&health.find_no_majority())
        .or(&health.restored)
        .lasting_longer_by(SETTLING)
}

/// By feeder: when its answers may be stale for a fault of a gateway that has held it.
pub fn excused_by_gateways(record: &Record, health: &Health) -> FxHashMap<FeederId, Spans> {
    let holdings =
        record.stored.iter().flat_map(|row| row.gateways.split(' ').map(|gateway| (gateway, row.feeder)));
    let holdings = FxHashSet::from_iter(holdings);
    let has_held = |node: &String, feeder| {
        let Some(gateway) = node.strip_prefix("gateway:") else { return false };
        // A disk that is damaged or unread doesn't show what it has held.
        let damages =
            |it: &Fault| it.nodes.contains(node) && it.disk.as_ref().is_some_and(|disk| disk != "intact");
        holdings.contains(&(gateway, feeder))
            || record.run.faults.iter().any(damages)
            || record.disks.iter().all(|disk| disk.gateway.to_string() != gateway)
    };
    let of_feeder = |feeder| {
        let faults = health.faults().filter(|fault| fault.nodes.iter().any(|node| has_held(node, feeder)));
        (feeder, faults.map(lasts).collect::<Spans>().lasting_longer_by(SETTLING))
    };
    (0..=FeederId::MAX).take(record.run.feeders.len()).map(of_feeder).collect()
}

/// By feeder: the starts of the windows that may stay stale, because nobody can know that they are whole.
///
/// A gateway that restarts can't tell whether its log has lost its end. The feeder's other holder could, unless it
/// is gone for good.
pub fn doubts(record: &Record, health: &Health) -> FxHashMap<FeederId, Spans> {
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
