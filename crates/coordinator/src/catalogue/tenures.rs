//! Ends and shortens the tenures of former holders, and the doubts that they can settle, once a feeder's owner and copy both have what those had.

use std::collections::BTreeMap;
use std::ops::Range;

use nordlicht_core::ClusterTime;
use nordlicht_core::catalogue::{Change, SPAN_WINDOWS, is_undated, settled_before};
use nordlicht_core::ranges::hull;
use nordlicht_state::Cluster;
use nordlicht_wire::{FeederId, HORIZON_WINDOWS, Window};

use super::gateways::States;

/// How far a gateway's clock may be ahead of this one's.
const AHEAD_WINDOWS: u64 = 10;

/// `at` is after every reading of the gateways that run, since their ledgers reach back only a horizon from their last.
pub fn plan(at: ClusterTime, cluster: &Cluster, states: &States, changes: &mut Vec<Change>) {
    let (catalogue, from) = (&cluster.catalogue, settled_before(at.window().plus(AHEAD_WINDOWS)));
    let mut gathered = BTreeMap::<Vec<u16>, Vec<FeederId>>::new();
    let mut vouched = BTreeMap::<(u16, Window), Vec<FeederId>>::new();
    let mut awaited = BTreeMap::<u16, (Range<Window>, Vec<FeederId>)>::new();
    // For each awaited gateway, how many feeders have all that it has.
    let returning =
        catalogue.awaited.iter().filter(|(gateway, it)| it.end > from && states.present(**gateway).is_some());
    let mut returning = BTreeMap::from_iter(returning.map(|(gateway, _)| (*gateway, 0)));
    // For a feeder whose owner and copy are level, the gateways of which they have all.
    let mut gather = |feeder: FeederId, has_all_of: &dyn Fn(&u16) -> bool| {
        let Some((current, former)) = catalogue.tenures(feeder).split_last() else { return };
        // A pair that has not parted may still add to what either has.
        let has_parted = |gateway: &u16| {
            former.iter().all(|it| it.windows.end != Window::NEVER || !it.holders.contains(gateway))
        };
        let recent = former.iter().filter(|tenure| tenure.windows.end > from);
        let holders = recent.flat_map(|it| &it.holders).copied();
        let gateways: Vec<u16> = holders.filter(|it| has_all_of(it)).filter(has_parted).collect();
        let ended = || former.iter().filter(|it| it.is_gathered(from, &gateways));
        // A holder that runs has some seconds to hand over. After that it is awaited like one that is away.
        let is_unheard = |it: &u16| !current.holders.contains(it) && !has_all_of(it);
        let is_due = |it: &u16| states.present(*it).is_some() && is_unheard(it);
        if ended().any(|it| at.window() < it.windows.end && it.holders.iter().any(is_due)) {
            return;
        }
        for tenure in ended() {
            let earliest_end = if is_undated(&tenure.windows) { from } else { tenure.windows.end };
            let windows =
                from.max(earliest_end.minus(HORIZON_WINDOWS + 2 * SPAN_WINDOWS))..tenure.windows.end;
            for &gateway in
                tenure.holders.iter().filter(|it| states.present(**it).is_none() || is_unheard(it))
            {
                let (known, feeders) = awaited.entry(gateway).or_insert((windows.clone(), Vec::new()));
                *known = hull(known, &windows);
                feeders.push(feeder);
            }
        }
        if !gateways.is_empty() {
            gathered.entry(gateways).or_default().push(feeder);
        }
    };
    for (owner, state, report) in states.all_present() {
        for entry in &report.owned {
            let Some(placement) = cluster.map.placement(entry.feeder) else { continue };
            let copy = states.present(placement.copy).map(|copy| copy.stamp.boot);
            let is_compared = copy.is_some_and(|boot| report.has_compared(entry, placement, boot));
            let agreed_from =
                if entry.agreed { Some(from) } else { state.agreed_from.get(&entry.feeder).copied() };
            let Some(agreed_from) = agreed_from.filter(|_| placement.owner == owner && is_compared) else {
                continue;
            };
            let has_all_of = |gateway: &u16| {
                let boot = catalogue.disks.get(gateway).map(|disk| disk.stamp.boot);
                let mut offers =
                    report.gathered.iter().filter(|it| (it.gateway, Some(it.boot)) == (*gateway, boot));
                [owner, placement.copy].contains(gateway)
                    || offers.any(|it| it.map_version >= placement.epoch)
            };
            for doubt in &catalogue.unvouched {
                let from = vouched_from(&doubt.windows, agreed_from, from);
                let is_named = doubt.feeders.binary_search(&entry.feeder).is_ok();
                if doubt.windows.end > from && is_named && has_all_of(&doubt.witness) {
                    vouched.entry((doubt.witness, from)).or_default().push(entry.feeder);
                }
            }
            if !entry.agreed {
                continue;
            }
            returning.iter_mut().for_each(|(gateway, feeders)| *feeders += usize::from(has_all_of(gateway)));
            gather(entry.feeder, &has_all_of);
        }
    }
    for (copy, _, report) in states.all_present() {
        for claim in &report.log.caught_up {
            let placement =
                cluster.map.placement(claim.feeder).filter(|it| (it.epoch, it.copy) == (claim.epoch, copy));
            let has_boot =
                |owner: &u16| catalogue.disks.get(owner).is_some_and(|it| it.stamp.boot == claim.owner_boot);
            if let Some(owner) = placement.map(|it| it.owner).filter(has_boot) {
                gather(claim.feeder, &|gateway| *gateway == owner);
            }
        }
    }
    changes.extend(vouched.into_iter().map(|((witness, from), feeders)| Change::Vouched {
        from,
        witness,
        feeders,
    }));
    returning.retain(|_, feeders| *feeders == cluster.map.placements.len());
    changes.extend(returning.into_keys().map(|gateway| Change::Returned { gateway, from }));
    changes.extend(awaited.into_iter().map(|(gateway, (windows, feeders))| Change::Awaited {
        gateway,
        windows,
        feeders: Some(feeders),
    }));
    changes.extend(gathered.into_iter().map(|(gateways, feeders)| Change::Gathered {
        from,
        gateways,
        feeders,
    }));
}

/// From where a doubt ends, if owner and copy agree from one window on, and their ledgers reach back to the other.
/// Many feeders get the same answer, so that a doubt falls into few parts.
fn vouched_from(doubt: &Range<Window>, agreed_from: Window, ledgers_from: Window) -> Window {
    match agreed_from {
        _ if agreed_from <= ledgers_from => ledgers_from,
        _ if agreed_from <= doubt.start => doubt.start,
        _ => Window(agreed_from.0.next_multiple_of(SPAN_WINDOWS)),
    }
}

/// Ends the tenure of a replaced pair, once one of the two is known to confirm no more of its commits.
///
/// Until then the pair may go on acking, however long it is cut off, since gateways need no coordinator for that.
pub fn end_parted(cluster: &Cluster, states: &States, changes: &mut Vec<Change>) {
    let mut parted = BTreeMap::<&[u16], Vec<FeederId>>::new();
    for (feeder, placement) in (0..=FeederId::MAX).zip(&cluster.map.placements) {
        let Some((_, former)) = cluster.catalogue.tenures(feeder).split_last() else { continue };
        let has_stopped = |gateway: &u16| {
            states.present(*gateway).is_some_and(|it| {
                it.map_version >= placement.epoch && it.parting.binary_search(&feeder).is_err()
            })
        };
        for tenure in former.iter().filter(|it| it.windows.end == Window::NEVER) {
            if tenure.holders.len() < 2 || tenure.holders.iter().any(has_stopped) {
                parted.entry(&tenure.holders).or_default().push(feeder);
            }
        }
    }
    changes.extend(
        parted.into_iter().map(|(holders, feeders)| Change::Parted { holders: holders.to_vec(), feeders }),
    );
}
