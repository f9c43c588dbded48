//! Truthful about itself: holds what the API claimed of copies, losses and pages against the disks.

use std::collections::{BTreeMap, BTreeSet};

use nordlicht_record::servers::{Claim, Page};
use nordlicht_record::{Micros, Outcome, Record, SECOND};
use nordlicht_wire::{FeederId, HORIZON_WINDOWS};
use rustc_hash::FxHashMap;

use crate::evidence::{Dropped, Evidence, Held};
use crate::findings::{Findings, Kind, clock};
use crate::health::{Health, Outage};
use crate::read_back::ARCHIVE_COPIES;
use crate::spans::{DAWN, NEVER, Spans};
use crate::windows::WINDOW;

/// How long a death may take to show.
const NOTICE: Micros = SECOND;

/// By feeder: when some acked reading had fewer than two copies on running gateways, and since when one had none.
#[derive(Default)]
struct Exposure(FxHashMap<FeederId, (Spans, Option<Micros>)>);

/// `slack` is added to the time that a death may take to show.
pub fn check(record: &Record, health: &Health, evidence: Evidence, slack: Micros, findings: &mut Findings) {
    let Evidence { mut held, dropped, incomplete } = evidence;
    held.extend(listed(record, health, &dropped));
    held.sort_unstable();
    held.dedup_by(|later, first| (&later.feeders, &later.holders) == (&first.feeders, &first.holders));
    let unknowable = unknowable(health, &held);
    for aggregator in 0..record.run.cluster.aggregators {
        let claims: Vec<_> = record.claims.iter().filter(|claim| claim.aggregator == aggregator).collect();
        let seen = |gateway| Seen::of(health, &claims, gateway, slack);
        let exposure = Exposure::of(&held, &(0..record.run.cluster.gateways).map(seen).collect::<Vec<_>>());
        for claim in claims {
            let excused = |feeder: &FeederId| {
                incomplete.contains(feeder)
                    || unknowable.iter().any(|(since, safe)| *since <= claim.at_us && !safe.contains(feeder))
            };
            let invented = claim.lost.0.iter().find(|feeder| !excused(feeder));
            let invented =
                invented.map(|feeder| format!("reported a loss of feeder {feeder}, which lost nothing"));
            let fault = exposure.denied_by(claim).or(invented);
            findings.add(Kind::FalseHealth, fault.is_some().into(), claim.at_us, || {
                format!("aggregator:{aggregator} {}", fault.unwrap_or_default())
            });
        }
    }
    check_pages(record, health, slack, findings);
}

/// No disk tells which feeders' readings two gateways have lost at once. For each such time: when it ended, and the
/// feeders that were safe all the same, since an undamaged gateway had each of their acked readings.
fn unknowable(health: &Health, held: &[Held]) -> Vec<(Micros, BTreeSet<FeederId>)> {
    let damaged = || health.gateway_outages().filter(|it| it.damaged);
    let with_another = |one: &Outage| {
        damaged()
            .any(|other| other.gateway != one.gateway && other.from < one.until && one.from < other.until)
    };
    let safe_in = |outage: Outage| {
        let is_sound = |&(gateway, from, _): &(u16, Micros, Micros)| {
            from <= outage.until && !damaged().any(|it| it.gateway == gateway && it.from < outage.until)
        };
        let (safe, at_risk): (Vec<_>, Vec<_>) =
            held.iter().filter(|it| it.acked <= outage.until).partition(|it| it.holders.iter().any(is_sound));
        let feeders =
            |held: Vec<&Held>| held.iter().flat_map(|it| &it.feeders).copied().collect::<BTreeSet<_>>();
        (outage.until, &feeders(safe) - &feeders(at_risk))
    };
    damaged().filter(with_another).map(safe_in).collect()
}

/// The longest time for which no aggregator said that every feeder has two copies, until the last claim.
pub fn longest_on_one_copy(record: &Record) -> Micros {
    let mut claims: Vec<_> = record.claims.iter().filter(|claim| claim.at_us >= 0).collect();
    claims.sort_by_key(|claim| claim.at_us);
    let (mut longest, mut since) = (0, None);
    for claim in claims {
        longest = since.map_or(longest, |since| longest.max(claim.at_us - since));
        since = since.or(Some(claim.at_us)).filter(|_| !claim.one_copy.0.is_empty());
    }
    longest
}

/// The listed readings that were acked, unless they are so old that a gateway may have dropped its copy since.
fn listed(record: &Record, health: &Health, dropped: &[Dropped]) -> Vec<Held> {
    let mut copies: FxHashMap<_, Vec<_>> = FxHashMap::default();
    for copy in &record.copies {
        let holder = (copy.gateway, copy.synced_us.unwrap_or(DAWN), NEVER);
        copies.entry((copy.feeder, copy.window, copy.seat, copy.slot)).or_default().push(holder);
    }
    // Nobody knows what a disk held before it was damaged, or what one holds that was not read.
    let mut unknown: Vec<_> = record.run.unread.iter().map(|&gateway| (gateway, DAWN, NEVER)).collect();
    for outage in health.gateway_outages().filter(|outage| outage.damaged) {
        unknown.push((outage.gateway, DAWN, if outage.unnoticed { NEVER } else { outage.until }));
    }
    let oldest = crate::storage::ended(record) - HORIZON_WINDOWS as Micros * WINDOW;
    let readings = record.parts.iter().flat_map(|part| &part.readings);
    let judged = readings.filter(|it| {
        it.outcome == Outcome::Acked
            && it.sampled_us >= oldest
            && it.window >= record.run.retained_from_window
    });
    let held = judged.filter_map(|it| {
        let found = copies.get(&(it.feeder, it.window, it.seat, it.slot)).into_iter().flatten();
        let has_it = |gateway: &u16| found.clone().any(|holder| holder.0 == *gateway);
        let files = dropped
            .iter()
            .filter(|file| file.windows.contains(&it.window) && file.keepers.iter().all(has_it));
        let former = files.flat_map(|file| &file.former);
        let holders: Vec<_> = found.clone().chain(&unknown).chain(former).copied().collect();
        // The gateways that had it before it was archived no longer tell.
        let archived = holders.iter().any(|holder| ARCHIVE_COPIES.contains(&holder.0));
        (!archived).then(|| Held { feeders: vec![it.feeder], holders, acked: it.settled_us })
    });
    held.collect()
}

/// One gateway as one aggregator may see it.
struct Seen {
    /// It may be taken for running until its death must show.
    running: Spans,
    /// For each of its outages: the restart, and until when the disk from before may be taken for its own.
    former_disks: Vec<(Micros, Micros)>,
}

impl Seen {
    /// A death must show after a while, or else with the node's next process.
    fn of(health: &Health, claims: &[&Claim], gateway: u16, slack: Micros) -> Self {
        let pid = |claim: &Claim| claim.pids.split(' ').nth(gateway.into())?.parse::<u32>().ok();
        let outages = health.gateway_outages().filter(|outage| outage.gateway == gateway).map(|outage| {
            let before = claims.iter().filter(|claim| claim.at_us < outage.until);
            let old: BTreeSet<_> = before.filter_map(|claim| pid(claim)).collect();
            let booted = claims.iter().find(|claim| pid(claim).is_some_and(|pid| !old.contains(&pid)));
            (
                outage.until,
                booted
                    .map_or(NEVER, |claim| claim.asked_us)
                    .max(outage.down_from)
                    .min(outage.down_from + NOTICE + slack),
            )
        });
        let former_disks: Vec<_> = outages.collect();
        let down: Spans = former_disks.iter().map(|&(restart, shows)| (shows, restart)).collect();
        Self { running: down.not(), former_disks }
    }

    /// When a copy that was on its disks in these `spans` may be counted.
    fn counts(&self, spans: Vec<(Micros, Micros)>) -> Spans {
        let believed =
            |until| self.former_disks.iter().find(|it| it.0 == until).map_or(until, |it| it.1.max(until));
        let held = spans.into_iter().map(|(from, until)| (from, believed(until))).collect();
        Spans::in_at_least(2, [held, self.running.clone()])
    }
}

impl Exposure {
    fn of(held: &[Held], gateways: &[Seen]) -> Self {
        let mut exposure = Self::default();
        for Held { feeders, holders, acked } in held {
            let mut by_gateway: BTreeMap<u16, Vec<_>> = BTreeMap::new();
            for &(gateway, from, until) in holders {
                by_gateway.entry(gateway).or_default().push((from, until));
            }
            let copies = by_gateway
                .into_iter()
                .filter_map(|(gateway, spans)| Some(gateways.get(usize::from(gateway))?.counts(spans)));
            let copies: Vec<_> = copies.collect();
            let fewer_than = |least| {
                Spans::in_at_least(least, copies.iter().cloned())
                    .or(&[(DAWN, *acked)].into_iter().collect())
                    .not()
            };
            let (single, gone) = (fewer_than(2), fewer_than(1).iter().find(|span| span.1 == NEVER));
            for &feeder in feeders.iter().filter(|_| single != Spans::default()) {
                let known = exposure.0.entry(feeder).or_default();
                *known = (known.0.or(&single), known.1.into_iter().chain(gone.map(|span| span.0)).min());
            }
        }
        exposure
    }

    /// A claim is false only if it was so from the question until the answer.
    fn denied_by(&self, claim: &Claim) -> Option<String> {
        let [one_copy, no_copy, lost] =
            [&claim.one_copy, &claim.no_copy, &claim.lost].map(|it| it.0.iter().collect::<BTreeSet<_>>());
        let denied = self.0.iter().filter(|(feeder, _)| !lost.contains(feeder)).filter_map(
            |(feeder, (single, gone))| {
                let single =
                    single.touching(claim.asked_us, claim.asked_us).filter(|span| claim.at_us < span.1);
                if let Some((since, _)) = single.filter(|_| !one_copy.contains(feeder)) {
                    return Some((feeder, "two copies", since, "fewer"));
                }
                let since = gone.filter(|since| *since <= claim.asked_us && !no_copy.contains(feeder))?;
                Some((feeder, "no loss", since, "none"))
            },
        );
        denied.min().map(|(feeder, claimed, since, copies)| {
            let since = clock(since);
            format!(
                "claimed {claimed} of feeder {feeder}, but since {since} some of its readings had {copies}"
            )
        })
    }
}

fn check_pages(record: &Record, health: &Health, slack: Micros, findings: &mut Findings) {
    let mut acked: FxHashMap<_, Vec<_>> =
        record.pages.iter().map(|it| ((it.feeder, it.seat), Vec::new())).collect();
    for reading in
        record.parts.iter().flat_map(|part| &part.readings).filter(|it| it.outcome == Outcome::Acked)
    {
        acked.entry((reading.feeder, reading.seat)).and_modify(|all| all.push(reading));
    }
    let unnoticed: Spans =
        health.gateway_outages().map(|it| (it.from, it.until.min(it.down_from + NOTICE + slack))).collect();
    let judged = |page: &&Page| {
        !page.stale
            && page.from_window >= record.run.retained_from_window
            && !unnoticed.touches(page.asked_us, page.at_us)
    };
    for page in record.pages.iter().filter(judged) {
        let windows = page.from_window..page.until_window;
        let due = acked[&(page.feeder, page.seat)].iter();
        let due = due.filter(|it| it.settled_us <= page.asked_us && windows.contains(&it.window));
        let due = due.map(|it| (it.window, it.slot)).collect::<BTreeSet<_>>().len()
            + record.run.unsealed.map_or(0, |unsealed| unsealed.windows_in(windows.clone()).count())
            + record.run.history.map_or(0, |history| history.windows_in(windows).count());
        findings.add(Kind::FalseHealth, (page.readings < due as u64).into(), page.at_us, || {
            let Page { aggregator, feeder, seat, readings, from_window, .. } = page;
            format!(
                "aggregator:{aggregator} gave {readings} of the {due} acked readings of feeder {feeder}, seat {seat}, \
                 from window {from_window}, and did not call them stale"
            )
        });
    }
}
