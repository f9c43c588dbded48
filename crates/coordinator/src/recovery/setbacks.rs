//! Finds the gateways that are back on an earlier log after a restore.
//!
//! A gateway that has acked readings in another folder since the backup can return on the backup's, if that other folder
//! is given up. The backup's has all that the restored catalogue expects. Only the memos of other nodes know better.

use nordlicht_core::catalogue::{Change, LogMark};
use nordlicht_core::message::member::LogReport;
use nordlicht_state::{Cluster, Format, State};

use super::memos::Memos;
use crate::catalogue::gateways::Gateways;

fn has_come_through(log: &LogReport, run: u64) -> bool {
    log.saved.run == run || LogMark { run, position: 1 }.is_within(&log.found)
}

/// Holds a gateway's log against the memos at its first check, and again whenever the `changes` bring a further memo.
pub fn plan(
    memos: &Memos,
    gateways: &Gateways,
    (state, cluster): (&State, &Cluster),
    changes: &mut Vec<Change>,
) {
    let catalogue = &cluster.catalogue;
    if state.format < Format::V6 || catalogue.uncompared().is_none() {
        return;
    }
    let has_news = changes.iter().any(|change| matches!(change, Change::Recalled(_)));
    let is_due = |gateway: u16| {
        let is_checked =
            |change: &Change| matches!(*change, Change::Checked { gateway: it, .. } if it == gateway);
        if catalogue.is_unchecked(gateway) { changes.iter().any(is_checked) } else { has_news }
    };
    let went_back = memos.last_runs(state, catalogue).into_iter().filter(|&(gateway, run)| {
        is_due(gateway) && gateways.log(gateway).is_some_and(|log| !has_come_through(log, run))
    });
    let went_back = Vec::from_iter(went_back.map(|(gateway, _)| Change::WentBack { gateway }));
    changes.extend(went_back);
    changes.extend((has_news && memos.was_uncompared(state, catalogue)).then_some(Change::WasUncompared));
}
