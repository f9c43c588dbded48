//! The past that the cluster started with counts as acked: it must stay on two gateways, and be published.

use std::collections::BTreeSet;

use nordlicht_core::catalogue::ARCHIVE;
use nordlicht_record::past::{PastFile, PastMinute, SealedCopy};
use nordlicht_record::{Micros, Record};
use rustc_hash::FxHashMap;

use crate::evidence::{Dropped, Evidence, Held};
use crate::findings::{Findings, Kind};
use crate::health::{Health, Outage, Taken, gateways_gone};
use crate::spans::{DAWN, NEVER};

/// Sealed files are to be copied again at this many bytes a microsecond, or more.
const REPAIR_RATE: u64 = 50;

pub struct Past<'a> {
    record: &'a Record,
    /// By file, sealed during the drill or before.
    copies: FxHashMap<&'a str, Vec<&'a SealedCopy>>,
}

/// A copy that was not kept may have been there until a fault took it, since nobody knows when one was deleted.
fn taken(health: &Health, gateway: u16, named: Micros) -> Micros {
    let takes_it = |outage: &Outage| match outage.sealed_files {
        Taken::None => false,
        Taken::New => named > DAWN,
        Taken::All => true,
    };
    let damages = health.gateway_outages().filter(|it| it.gateway == gateway && takes_it(it));
    damages.map(|outage| outage.until).filter(|at| *at > named).min().unwrap_or(NEVER)
}

impl<'a> Past<'a> {
    pub fn of(record: &'a Record) -> Self {
        let mut copies: FxHashMap<_, Vec<_>> = FxHashMap::default();
        record.sealed.iter().for_each(|copy| copies.entry(copy.file.as_str()).or_default().push(copy));
        Self { record, copies }
    }

    fn copies(&self, file: &PastFile) -> &[&'a SealedCopy] {
        self.copies.get(file.file.as_str()).map_or(&[], Vec::as_slice)
    }

    fn size(&self, file: &PastFile) -> u64 {
        self.copies(file).first().map_or(0, |copy| copy.bytes)
    }

    /// The size of one copy.
    pub fn bytes(&self) -> Option<u64> {
        self.record.run.history.map(|_| self.record.past_files.iter().map(|file| self.size(file)).sum())
    }

    /// What gateways got of sealed files. The first two holders of a new one seal it from their own logs.
    pub fn copied_bytes(&self) -> u64 {
        let past: BTreeSet<_> = self.record.past_files.iter().map(|file| file.file.as_str()).collect();
        let copied = self.copies.iter().flat_map(|(file, copies)| {
            copies.iter().filter(|copy| copy.named_us.is_some()).skip(if past.contains(file) { 0 } else { 2 })
        });
        copied.map(|copy| copy.bytes).sum()
    }

    /// How long the cluster has to copy again the sealed files of the gateways that were lost or damaged.
    pub fn copying_time(&self, health: &Health) -> Micros {
        let damaged = health.gateway_outages().filter(|outage| outage.damaged).map(|outage| outage.gateway);
        let lost: BTreeSet<_> = damaged.chain(gateways_gone(&self.record.run).map(|gone| gone.0)).collect();
        let bytes = |file: &PastFile| {
            self.size(file) * file.gateways.0.iter().filter(|it| lost.contains(it)).count() as u64
        };
        (self.record.past_files.iter().map(bytes).sum::<u64>() / REPAIR_RATE) as Micros
    }

    /// If the repair is not `due`, a file may be on one running gateway. One in the archive needs none.
    pub fn check_files(&self, health: &Health, due: bool, findings: &mut Findings) -> Evidence {
        let run = &self.record.run;
        let gone: BTreeSet<_> = gateways_gone(run).map(|gone| gone.0).collect();
        let sites_due = !health.ever_one_site();
        let mut evidence =
            Evidence { held: Vec::new(), dropped: self.dropped(health), incomplete: BTreeSet::new() };
        for file in self.record.past_files.iter().filter(|file| file.from_window >= run.retained_from_window)
        {
            let (copies, readings) = (self.copies(file), file.readings.unsigned_abs());
            let kept = || copies.iter().filter(|copy| copy.kept && copy.readings >= file.readings);
            let is_right =
                |copy: &&&SealedCopy| (copy.readings, copy.checksum) == (file.readings, file.checksum);
            if let Some(copy) = kept().find(|copy| !is_right(copy)) {
                findings.add(Kind::Invented, 1, 0, || {
                    format!(
                        "the sealed file {} of gateway:{} has other readings than were written",
                        file.file, copy.gateway
                    )
                });
            }
            if kept().filter(is_right).any(|copy| copy.gateway == ARCHIVE) {
                continue;
            }
            let running: Vec<_> =
                kept().filter(is_right).map(|it| it.gateway).filter(|it| !gone.contains(it)).collect();
            let sites: BTreeSet<_> = running.iter().map(|gateway| gateway % run.sites.max(1)).collect();
            let holders = file.gateways.0.iter().copied().chain(copies.iter().map(|copy| copy.gateway));
            let dead = holders.filter(|gateway| gone.contains(gateway)).collect::<BTreeSet<_>>().len();
            let fault = match running.len() {
                0 if dead >= 2 => Some((Kind::Unreadable, "on no running gateway")),
                0 => Some((Kind::Lost, "on no running gateway")),
                1 if due => Some((Kind::Lost, "on only one running gateway")),
                2.. if sites_due && sites.len() == 1 => Some((Kind::Lost, "in only one site")),
                _ => None,
            };
            if let Some((kind, place)) = fault {
                findings.add(kind, readings, 0, || format!("the sealed file {} is {place}", file.file));
            }
            if running.is_empty() {
                evidence.incomplete.extend(&file.feeders.0);
            }
            evidence.held.push(self.held(file, health));
        }
        evidence
    }

    /// The files of the drill's own readings that some gateway had, and has no longer.
    fn dropped(&self, health: &Health) -> Vec<Dropped> {
        let of_file = |(file, copies): (&&str, &Vec<&SealedCopy>)| {
            let mut ends = file.split('-').map(|window| window.parse().ok());
            let windows = ends.next()??..ends.next()??;
            let keepers: Vec<_> = copies.iter().filter(|it| it.kept).map(|it| it.gateway).collect();
            // Before it had the file, it may have had the readings in its log.
            let former = copies.iter().filter(|it| !it.kept);
            let former =
                former.map(|it| (it.gateway, DAWN, taken(health, it.gateway, it.named_us.unwrap_or(DAWN))));
            let former: Vec<_> = former.collect();
            (!former.is_empty() && !keepers.is_empty()).then_some(Dropped { windows, keepers, former })
        };
        let own = self.record.run.history.map_or(0, |history| history.until_window);
        self.copies.iter().filter_map(of_file).filter(|file| file.windows.end > own).collect()
    }

    fn held(&self, file: &PastFile, health: &Health) -> Held {
        let first = file.gateways.0.iter().map(|&gateway| (gateway, DAWN));
        let later = self.copies(file).iter().filter_map(|copy| Some((copy.gateway, copy.named_us?)));
        let holder = |(gateway, from): (u16, Micros)| {
            let is_this =
                |copy: &&SealedCopy| (copy.gateway, copy.named_us.unwrap_or(DAWN)) == (gateway, from);
            let kept = self.copies(file).iter().any(|copy| copy.kept && is_this(copy));
            (gateway, from, if kept { NEVER } else { taken(health, gateway, from) })
        };
        Held { feeders: file.feeders.0.clone(), holders: first.chain(later).map(holder).collect(), acked: 0 }
    }

    /// Unless the cluster `can_settle`, an answer may be stale.
    pub fn check_minutes(&self, can_settle: bool, findings: &mut Findings) {
        let sums = |row: &PastMinute| (row.readings, row.watt_eighths, row.frequency_sum_mhz);
        let (written, answers): (Vec<&PastMinute>, Vec<_>) =
            self.record.past_minutes.iter().partition(|row| row.aggregator.is_none());
        // With whether some answer was not stale.
        let mut truths: FxHashMap<_, _> =
            written.iter().map(|row| ((row.region, row.window), (sums(row), None))).collect();
        let name = |region, window| format!("region {region}, the past minute from window {window}");
        for row in answers {
            let (truth, fresh) = truths.entry((row.region, row.window)).or_insert(((0, 0, 0), Some(true)));
            *fresh = (*fresh).max(Some(!(row.stale && can_settle)));
            let wrong = sums(row) != *truth && !(row.stale && row.readings < truth.0);
            findings.add(Kind::WrongTotals, wrong.into(), 0, || {
                let (aggregator, name) = (row.aggregator.unwrap_or_default(), name(row.region, row.window));
                format!(
                    "{name}: aggregator:{aggregator} has {:?} in steps of {} ms, and not {truth:?}",
                    sums(row),
                    row.step_ms
                )
            });
        }
        for row in written {
            let (kind, fault) = match truths[&(row.region, row.window)].1 {
                Some(true) => continue,
                Some(false) => (Kind::LeftStale, "it was still stale after the run"),
                None => (Kind::Unpublished, "no aggregator had it after the run"),
            };
            findings.add(kind, 1, 0, || format!("{}: {fault}", name(row.region, row.window)));
        }
    }
}
