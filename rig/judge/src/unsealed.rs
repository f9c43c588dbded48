//! The unsealed readings that the cluster started with count as acked: each must end on two gateways, and once on each.

use std::collections::{BTreeMap, BTreeSet};

use nordlicht_record::past::SpanCopy;
use nordlicht_record::{Micros, Record};
use nordlicht_wire::HORIZON_WINDOWS;
use rustc_hash::FxHashMap;

use crate::evidence::{Evidence, Held};
use crate::findings::{Findings, Kind};
use crate::health::{Health, gateways_gone};
use crate::spans::{DAWN, NEVER};

/// If the repair is not `due`, a span may be on one running gateway.
pub fn check(record: &Record, health: &Health, due: bool, evidence: &mut Evidence, findings: &mut Findings) {
    let run = &record.run;
    let (gone, sites_due) = (BTreeSet::from_iter(gateways_gone(run).map(|it| it.0)), !health.ever_one_site());
    let mut copies: FxHashMap<_, Vec<&SpanCopy>> = FxHashMap::default();
    record.span_copies.iter().for_each(|it| copies.entry((it.feeder, it.window)).or_default().push(it));
    // Older ones may have been sealed, and then their former holders don't tell.
    let newest = record.stored.iter().map(|it| it.window).max().unwrap_or(0);
    let mut held = BTreeMap::<_, BTreeSet<_>>::new();
    for span in &record.past_spans {
        let name = || format!("feeder {}, the past span from window {}", span.feeder, span.window);
        let found = copies.remove(&(span.feeder, span.window)).unwrap_or_default();
        let (whole, others): (Vec<&SpanCopy>, Vec<_>) =
            found.into_iter().partition(|it| (it.readings, it.checksum) == (span.readings, span.checksum));
        for copy in others.into_iter().filter(|it| it.readings >= span.readings) {
            let kind = if copy.readings > span.readings { Kind::DoubleCounted } else { Kind::Invented };
            findings.add(kind, copy.readings.abs_diff(span.readings).max(1), 0, || {
                format!("{}: gateway:{} has other readings than were written", name(), copy.gateway)
            });
        }
        if span.window < run.retained_from_window {
            continue;
        }
        let running = Vec::from_iter(whole.iter().map(|it| it.gateway).filter(|it| !gone.contains(it)));
        let sites = BTreeSet::from_iter(running.iter().map(|gateway| gateway % run.sites.max(1)));
        let fault = match running.len() {
            0 if span.gateways.0.iter().all(|it| gone.contains(it)) => {
                Some((Kind::Unreadable, "on no running gateway"))
            }
            0 => Some((Kind::Lost, "whole on no running gateway")),
            1 if due => Some((Kind::Lost, "whole on only one running gateway")),
            2.. if run.sites > 1 && sites_due && sites.len() == 1 => Some((Kind::Lost, "in only one site")),
            _ => None,
        };
        if let Some((kind, place)) = fault {
            findings.add(kind, span.readings.unsigned_abs(), 0, || format!("{} is {place}", name()));
        }
        evidence.incomplete.extend(running.is_empty().then_some(span.feeder));
        if span.window + HORIZON_WINDOWS > newest {
            held.entry(holders(record, health, &whole)).or_default().insert(span.feeder);
        }
    }
    for ((feeder, window), found) in BTreeMap::from_iter(copies) {
        findings.add(Kind::Invented, found[0].readings.unsigned_abs(), 0, || {
            format!(
                "gateway:{} has readings of feeder {feeder} from window {window}, where none were written",
                found[0].gateway
            )
        });
    }
    let held = held.into_iter().map(|(holders, feeders)| Held {
        feeders: Vec::from_iter(feeders),
        holders,
        acked: 0,
    });
    evidence.held.extend(held);
}

/// As [`Held::holders`]. Nobody knows what a disk held before it was damaged, or what one holds that was not read.
fn holders(record: &Record, health: &Health, whole: &[&SpanCopy]) -> Vec<(u16, Micros, Micros)> {
    let found = whole.iter().map(|it| (it.gateway, it.synced_us.filter(|at| *at > 0).unwrap_or(DAWN), NEVER));
    let unread = record.run.unread.iter().map(|&gateway| (gateway, DAWN, NEVER));
    let damaged = health.gateway_outages().filter(|it| it.damaged);
    let damaged = damaged.map(|it| (it.gateway, DAWN, if it.unnoticed { NEVER } else { it.until }));
    found.chain(unread).chain(damaged).collect()
}
