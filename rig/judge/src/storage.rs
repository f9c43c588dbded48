//! Saved once acked, counted once: compares what the gateways held with what the devices sampled and were acked.

use std::collections::BTreeSet;

use nordlicht_record::devices::Listed;
use nordlicht_record::servers::{Copy, Stored};
use nordlicht_record::{Fault, Micros, Outcome, Record, SECOND, Tally};
use nordlicht_wire::{FeederId, HORIZON_WINDOWS, SeatId};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::evidence::Evidence;
use crate::findings::{Findings, Kind, clock, place};
use crate::health::{Health, Node, Role, gateways_gone};
use crate::past::Past;
use crate::spans::DAWN;
use crate::twins::entry;
use crate::windows::{Account, WINDOW, Windows};

/// The time that the cluster has to restore a lost copy.
pub const RESTORE: Micros = 5 * SECOND;

/// The listed readings of one feeder and window that were not acked. They may be stored or not.
#[derive(Clone, Copy, Default)]
struct Unacked {
    listed: i64,
    stored: Tally,
    single: u64,
    /// Stored, though refused as invalid.
    refused: u64,
}

/// What the listed readings of one feeder and window showed, so that its tally doesn't count it again.
#[derive(Clone, Copy, Default)]
struct Listing {
    unacked: Unacked,
    lost: u64,
}

struct Storage {
    clock_error: Micros,
    /// The gateways that came back with damaged disks, and when.
    damaged: Vec<(u16, Micros)>,
    /// False if the drill ended before the copies on a damaged disk had to be restored.
    copies_due: bool,
    /// The same for those on a gateway that never came back.
    restored_due: bool,
    /// Earlier readings may be sealed, and their second copies not due again yet.
    due_from: Micros,
    /// False if the scenario may have forced both copies into one site.
    sites_due: bool,
    /// What an acked reading is that no gateway was found to hold. Two that were not read may have it.
    missing: Kind,
    witnessed: bool,
}

/// The gateways ran at least until the API's last answer.
pub fn ended(record: &Record) -> Micros {
    record.published.iter().map(|row| row.at_us).fold(crate::throughput::ended(record), Micros::max)
}

pub fn check(
    record: &Record,
    windows: &Windows,
    health: &Health,
    past: &Past,
    clock_error: Micros,
    findings: &mut Findings,
) -> Evidence {
    let ended = ended(record);
    let damaged: Vec<_> =
        health.gateway_outages().filter(|it| it.damaged).map(|it| (it.gateway, it.until)).collect();
    let restorable = |at: &Micros| at + RESTORE <= ended && !health.no_saving.touches(ended - RESTORE, ended);
    // Sealed files are copied later, and rot in them is found later still.
    let (waiting, copying) = ((record.run.repair_after_s * 1e6) as Micros, past.copying_time(health));
    let sealed_due = gateways_gone(&record.run).all(|(_, at)| restorable(&(at + waiting + copying)))
        && damaged.iter().all(|(_, at)| restorable(&(at + copying)))
        && health.gateway_outages().all(|outage| !outage.unnoticed);
    let mut evidence = past.check_files(health, sealed_due, findings);
    let mut unread_replaced = true;
    for &gateway in &record.run.unread {
        let struck = |fault: &&Fault| Node(Role::Gateway, gateway).is_among(&fault.nodes);
        let since = health.faults().filter(struck).find(|it| it.until_us.is_none()).map(|it| it.at_us);
        findings.add(Kind::Unreadable, since.is_none().into(), ended, || {
            format!("gateway:{gateway} could not be read back, though no fault held it")
        });
        unread_replaced &= since.as_ref().is_some_and(restorable);
    }
    let storage = Storage {
        clock_error,
        due_from: if sealed_due { DAWN } else { ended - HORIZON_WINDOWS as Micros * WINDOW },
        sites_due: !health.ever_one_site(),
        missing: if record.run.unread.len() < 2 { Kind::Lost } else { Kind::Unreadable },
        copies_due: unread_replaced && damaged.iter().all(|(_, at)| restorable(at)),
        restored_due: gateways_gone(&record.run).all(|(_, at)| restorable(&at)),
        damaged,
        witnessed: record.disks.iter().all(|disk| disk.witnessed),
    };
    crate::unsealed::check(
        record,
        health,
        storage.copies_due && storage.restored_due,
        &mut evidence,
        findings,
    );
    let listings = storage.check_listed(record, findings);
    let mut stored: FxHashMap<_, &Stored> = FxHashMap::default();
    for row in &record.stored {
        if stored.insert((row.feeder, row.window), row).is_some() {
            findings.add(Kind::DoubleCounted, row.readings.unsigned_abs(), windows.start(row.window), || {
                format!("{} is stored twice", place(row.feeder, row.window))
            });
        }
    }
    let cells: BTreeSet<_> = windows.accounts.keys().chain(stored.keys()).collect();
    for cell @ &(feeder, window) in cells.into_iter().filter(|cell| cell.1 >= record.run.retained_from_window)
    {
        let nothing = Stored { feeder, window, ..Stored::default() };
        let unsampled = Account { start: windows.start(window), ..Account::default() };
        let account = windows.accounts.get(cell).unwrap_or(&unsampled);
        let mut listing = listings.get(cell).copied().unwrap_or_default();
        let stored = stored.get(cell).copied().unwrap_or(&nothing);
        // Then no unacked reading is stored, though a later boot may have used its slot for the same values.
        if stored.tally() == account.acked {
            listing.unacked = Unacked { listed: listing.unacked.listed, ..Unacked::default() };
        }
        storage.check_window(account, stored, listing, findings);
        if stored.readings - listing.unacked.stored.readings < account.acked.readings || stored.unreadable > 0
        {
            evidence.incomplete.insert(feeder);
        }
    }
    evidence
}

impl Storage {
    fn check_listed(&self, record: &Record, findings: &mut Findings) -> FxHashMap<(FeederId, u64), Listing> {
        let mut copies: FxHashMap<(FeederId, u64, SeatId, u8), Vec<&Copy>> = FxHashMap::default();
        for copy in &record.copies {
            copies.entry((copy.feeder, copy.window, copy.seat, copy.slot)).or_default().push(copy);
        }
        let mut listings: FxHashMap<_, Listing> = FxHashMap::default();
        let listed = record.parts.iter().flat_map(|part| &part.readings);
        let mut listed: Vec<_> = listed.filter(|it| it.window >= record.run.retained_from_window).collect();
        // After its clock is set back, a device may sample the same values in the same slot again. What is stored
        // is then one reading, and the likeliest of the twins claims it.
        listed.sort_by_key(|it| (it.outcome != Outcome::Acked, it.outcome == Outcome::Invalid));
        let mut claimed = FxHashSet::default();
        for reading in listed {
            let identity = (reading.feeder, reading.window, reading.seat, reading.slot);
            let found = copies.get(&identity);
            let mut found: Vec<_> =
                found.into_iter().flatten().copied().filter(|copy| same(reading, copy)).collect();
            found.sort_by_key(|copy| (copy.gateway, copy.synced_us));
            found.dedup_by_key(|copy| copy.gateway);
            let is_stored =
                !found.is_empty() && claimed.insert((identity, Tally::of(&entry(reading)).checksum));
            let listing = listings.entry((reading.feeder, reading.window)).or_default();
            if reading.outcome == Outcome::Acked {
                if let Some(fault) = self.why_not_saved(reading, &found) {
                    listing.lost += 1;
                    findings
                        .add(Kind::Lost, 1, reading.sampled_us, || format!("{} {fault}", describe(reading)));
                }
                continue;
            }
            listing.unacked.listed += 1;
            if is_stored {
                let entry = entry(reading);
                listing.unacked.stored += Tally::of(&entry);
                listing.unacked.single += u64::from(found.len() == 1);
                listing.unacked.refused +=
                    u64::from(entry.values.is_valid() && reading.outcome == Outcome::Invalid);
                findings.add(Kind::Invented, (!entry.values.is_valid()).into(), reading.sampled_us, || {
                    format!("{} is invalid, yet stored", describe(reading))
                });
            }
        }
        listings
    }

    fn why_not_saved(&self, reading: &Listed, copies: &[&Copy]) -> Option<String> {
        let acked = clock(reading.settled_us);
        let in_time =
            |copy: &&&Copy| copy.synced_us.is_some_and(|at| at <= reading.settled_us + self.clock_error);
        let synced = copies.iter().filter(in_time).count();
        // A disk that was damaged since may have held a copy, and its fsync no longer shows.
        let vanished = self.damaged.iter().filter(|(_, at)| *at > reading.sampled_us).map(|it| it.0);
        let possible: BTreeSet<_> =
            copies.iter().filter(in_time).map(|it| it.gateway).chain(vanished).collect();
        match copies {
            [] if self.missing != Kind::Lost => None,
            [] => Some(format!("was acked at {acked}, but no gateway holds it")),
            [only] if self.copies_due && reading.sampled_us >= self.due_from => {
                Some(format!("was acked, but only gateway:{} holds it", only.gateway))
            }
            _ if self.witnessed && possible.len() < 2 => {
                Some(format!("was acked at {acked}, when {synced} of 2 gateways had fsynced it"))
            }
            _ => None,
        }
    }

    fn check_window(&self, account: &Account, stored: &Stored, listing: Listing, findings: &mut Findings) {
        let (at, name) = (account.start, || place(stored.feeder, stored.window));
        let Account { sampled, acked, .. } = *account;
        findings.add(Kind::DoubleCounted, stored.repeats, at, || {
            format!("{}: one of gateways {} holds a reading twice", name(), stored.gateways)
        });
        findings.add(Kind::Invented, listing.unacked.refused, at, || {
            format!("{}: a reading was refused as invalid, yet stored", name())
        });

        let unlisted = (sampled.readings - acked.readings - listing.unacked.listed).max(0);
        let mut rest = stored.tally();
        rest -= listing.unacked.stored;
        let missing = (acked.readings - rest.readings).max(0).unsigned_abs();
        let extra = (rest.readings - acked.readings - unlisted).max(0).unsigned_abs();
        let altered = match (missing + extra, unlisted) {
            (0, 0) => rest != acked,
            (0, _) => stored.readings == sampled.readings && stored.tally() != sampled,
            _ => false,
        };
        let counts = || {
            let (sampled, acked) = (sampled.readings, acked.readings);
            let differ = if altered { ", but not the same readings" } else { "" };
            format!("{}: {sampled} sampled, {acked} acked, {} stored{differ}", name(), stored.readings)
        };
        findings.add(Kind::Invented, extra + u64::from(altered), at, counts);

        let single = stored.single.saturating_sub(listing.unacked.single + unlisted.unsigned_abs());
        let unacked_stored = (listing.unacked.stored.readings + unlisted).unsigned_abs();
        let unrestored = if self.restored_due { stored.unrestored.saturating_sub(unacked_stored) } else { 0 };
        let single = if self.copies_due && at >= self.due_from { single + unrestored } else { 0 };
        let early = if unacked_stored == 0 { self.acked_early(account, stored) } else { 0 };
        let one_site = stored.one_site.saturating_sub(unacked_stored) * u64::from(self.sites_due);
        findings.add(Kind::Lost, one_site, at, || {
            format!("{}: {one_site} acked readings are in only one site, on {}", name(), stored.gateways)
        });
        let (missing, unread) = if self.missing == Kind::Lost { (missing, 0) } else { (0, missing) };
        let unreadable = unread + stored.unreadable.saturating_sub(unacked_stored);
        findings.add(Kind::Unreadable, unreadable, at, || {
            format!("{}: no running gateway holds {unreadable} acked readings", name())
        });
        let lost = (missing + u64::from(altered) + single + early).saturating_sub(listing.lost);
        // A listed reading is the better evidence, so it must not look later than its window.
        let at = if listing.lost > 0 { Micros::MAX } else { at };
        findings.add(Kind::Lost, lost, at, || match (single, early) {
            (0, 0) => counts(),
            (_, 0) => format!("{}: {single} acked readings are on only one running gateway", name()),
            _ => format!("{}: its last ack came before two gateways had fsynced all of it", name()),
        });
    }

    /// At least how many of a wholly acked window's readings were acked before their second fsync.
    fn acked_early(&self, account: &Account, stored: &Stored) -> u64 {
        if !self.witnessed || self.damaged.iter().any(|(_, at)| *at > account.start) {
            return 0;
        }
        let late = stored
            .synced_us
            .zip(account.last_acked)
            .is_some_and(|(synced, acked)| synced > acked + self.clock_error);
        u64::from(late) + stored.unsynced
    }
}

fn same(reading: &Listed, copy: &Copy) -> bool {
    (reading.interval_ms, reading.power_w, reading.frequency_mhz, reading.state)
        == (copy.interval_ms, copy.power_w, copy.frequency_mhz, copy.state)
}

fn describe(reading: &Listed) -> String {
    format!("{}, seat {}, slot {}", place(reading.feeder, reading.window), reading.seat, reading.slot)
}

/// The bytes of the logs' rows that are neither of a reading's first two copies.
pub fn copied_bytes(record: &Record, bytes_each: Option<f64>) -> u64 {
    let refilled = record.span_copies.iter().filter(|it| it.synced_us > Some(0));
    let rows =
        record.stored.iter().map(|row| row.copied).chain(refilled.map(|it| it.readings.unsigned_abs()));
    (rows.sum::<u64>() as f64 * bytes_each.unwrap_or(0.0)) as u64
}
