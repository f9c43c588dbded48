//! A past for some seeds, so that sealing, repair and archiving happen under their faults, and what is demanded of it.
//!
//! Its older part is sealed. The newer is in the logs, and passes the horizon span by span during the run.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use nordlicht_core::catalogue::{ARCHIVE, File, FileId, SPAN_WINDOWS, settled_before};
use nordlicht_core::disk::Disk;
use nordlicht_core::{ClusterTime, Role};
use nordlicht_state::Command;
use nordlicht_store::{Archive, Block, Encoder, Row, Store, Union};
use nordlicht_wire::{FeederId, HORIZON_WINDOWS, Window};

use super::World;
use crate::constants::FEEDER_SIZES;
use crate::fault::{Damage, Fault};
use crate::reached::{START, is_past};
use crate::server::Machine;
use crate::{Micros, SECOND};

const PERIOD: u64 = 3000;
/// Spans in the logs that can be sealed at once, and those that can later.
const LOGGED_SPANS: Range<i64> = -6..3;
/// How long a claim of two copies may outlive one of them.
const TO_SHOW: Micros = 1200 * SECOND / 1000;
const TO_LOOK: Micros = SECOND / 2;
const TO_SCRUB: Micros = SECOND / 2;
const TO_RESTORE: Micros = 7 * SECOND;
const TO_SEAL: Micros = SECOND;

fn span_at(offset: i64) -> Window {
    Window(settled_before(START).0.wrapping_add_signed(offset * SPAN_WINDOWS as i64))
}

/// Every seat, in the first window of the span that begins there.
fn block(feeder: FeederId, window: Window) -> Block {
    let rows = (0..FEEDER_SIZES[usize::from(feeder)]).map(|seat| Row { window, seat, ..Row::default() });
    Encoder::default().encode(feeder, &Vec::from_iter(rows))
}

/// The first windows of the spans that have readings: one in each of three sealed periods, and those in the logs.
fn spans() -> impl Iterator<Item = Window> {
    let sealed_until = span_at(LOGGED_SPANS.start);
    (1..=3).rev().map(move |periods| sealed_until.minus(periods * PERIOD)).chain(LOGGED_SPANS.map(span_at))
}

impl World {
    /// The coordinators are founded before it, and learn of its sealed files from the gateways.
    pub fn write_past(&mut self) {
        let (first, sealed_until) = (spans().next().expect("a span"), span_at(LOGGED_SPANS.start));
        let at = ClusterTime(first.start_ms() * 1000);
        self.log.append(&Command::Found { founding: self.founding.clone(), at, follows: false });
        let placements = self.log.cluster().map.placements.clone();
        let gateways = self.servers.iter().filter(|server| server.id.role == Role::Gateway);
        let disks: BTreeMap<u16, Arc<dyn Disk>> =
            gateways.map(|server| (server.id.index, Arc::new(server.disk.clone()) as _)).collect();
        let sealed = |feeders: &[FeederId], windows: Range<Window>| {
            let window = spans().find(|window| *window == windows.start);
            window.iter().flat_map(|window| feeders.iter().map(|feeder| block(*feeder, *window))).collect()
        };
        nordlicht_store::past::write(&placements, &disks, first..sealed_until, sealed)
            .expect("a healthy disk");
        for (gateway, disk) in disks {
            let mut log = Store::open(disk).expect("a healthy disk");
            let held = (0..).zip(&placements).filter(|(_, it)| [it.owner, it.copy].contains(&gateway));
            for (feeder, _) in held {
                LOGGED_SPANS.for_each(|offset| log.append(block(feeder, span_at(offset))));
            }
            log.commit().expect("a healthy disk");
        }
    }

    /// The run's own readings get there only after a leap of the clocks.
    pub fn archived_blocks(&self) -> Vec<Block> {
        let archive = Archive(Arc::new(self.network.archive.clone()));
        let scan = |(id, bytes): (FileId, u64)| {
            let page = archive.scan([(id, bytes)].into_iter(), &[], id.windows(), 0, usize::MAX);
            page.expect("the archive has only sound files").blocks
        };
        let all = Archive::files(&self.network.archive.files()).into_iter().flat_map(scan);
        all.map(|bytes| Block::parse(bytes).expect("a checked block")).collect()
    }

    /// For each feeder, the fewest of the `counted` gateways that hold any of its spans whole. The archive counts as two.
    pub fn copies_of_the_past(&self, counted: impl Fn(u16) -> bool) -> Vec<usize> {
        let mut copies = BTreeMap::<(FeederId, Window), usize>::new();
        for server in self.servers.iter().filter(|it| it.id.role == Role::Gateway && counted(it.id.index)) {
            let (mut union, mut readings) = (Union::default(), BTreeMap::<_, u32>::new());
            for block in crate::copies::durable_blocks(&server.disk).iter().filter(|it| is_past(it)) {
                let new = union.add_new(block).expect("a parsed block decodes").map_or(0, |it| it.readings());
                *readings.entry((block.feeder(), block.windows().start)).or_default() += new;
            }
            readings.retain(|(feeder, _), count| *count == FEEDER_SIZES[usize::from(*feeder)]);
            readings.into_keys().for_each(|key| *copies.entry(key).or_default() += 1);
        }
        for block in self.archived_blocks() {
            let is_whole = is_past(&block) && block.readings() == FEEDER_SIZES[usize::from(block.feeder())];
            *copies.entry((block.feeder(), block.windows().start)).or_default() += 2 * usize::from(is_whole);
        }
        let of = |feeder| spans().map(|window| copies.get(&(feeder, window)).copied().unwrap_or(0)).min();
        (0..FEEDER_SIZES.len() as FeederId).filter_map(of).collect()
    }

    /// What each running aggregator says: the feeders short of a copy, those of them that are only uncompared, and whether
    /// any disk's readings are lost.
    fn claims(&self) -> Vec<(BTreeSet<FeederId>, Vec<FeederId>, bool)> {
        let views = self.servers.iter().filter(|server| server.is_running()).filter_map(|server| {
            let Some(Machine::Aggregator(aggregator)) = &server.machine else { return None };
            aggregator.view(server.now(self.network.now))
        });
        views
            .map(|view| (view.copies.one_copy(), view.copies.uncompared(), !view.copies.losses().is_empty()))
            .collect()
    }

    /// Only one gateway is ever damaged, so nothing is lost. Nor may a copy be claimed that doesn't exist.
    pub fn demand_true_claims(&mut self) {
        let (now, claims) = (self.network.now, self.claims());
        self.oracle.require(claims.iter().all(|(.., lost)| !lost), now, || "a loss is claimed".into());
        if !self.network.faults.is_empty() && claims.iter().any(|(short, ..)| !short.is_empty()) {
            self.oracle.tally.one_copy_us += SECOND / 2;
        }
        self.oracle.tally.uncompared +=
            claims.iter().map(|(_, uncompared, _)| uncompared.len() as u64).sum::<u64>();
        // A move by choice makes its feeder short for a moment, at any time.
        let short = claims.iter().flat_map(|(short, ..)| short).copied();
        self.short =
            short.filter(|it| now < self.plan.healed + TO_RESTORE || self.short.contains(it)).collect();
        if self.plan.thresholds.is_none() {
            return;
        }
        self.cuts.insert(now, self.log.cluster().catalogue.cut_until);
        // The archive is down for two seconds in every five, while anything else may be.
        self.network.archive.set_full(now < self.plan.healed && now % (5 * SECOND) >= 3 * SECOND);
        let copies = self.copies_of_the_past(|_| true);
        self.oracle.require(!copies.contains(&0), now, || format!("the past has only {copies:?} copies"));
        // A report that is held up speaks of its own time. Rot within a sealed file shows once the scrub has read it.
        let may_hide = self.plan.faults.iter().any(|(during, fault)| match *fault {
            Fault::PowerCut(node, damage) if node.role == Role::Gateway && damage != Damage::Intact => {
                let is_rot = damage == Damage::Corrupt;
                let found = if is_rot { self.plan.back_by(during.end) + TO_SCRUB } else { during.start };
                (during.start..self.plan.unnoticed_until(found) + TO_SHOW).contains(&now)
            }
            // The gateway changes its disk at either end.
            Fault::LateMount(_) => {
                [during.start, during.end].iter().any(|at| (*at..at + TO_SHOW).contains(&now))
            }
            _ => false,
        });
        let is_unreadable = |gateway| {
            let mut outages = self.plan.faults.iter().filter(|(during, _)| during.contains(&now));
            outages.any(|(during, fault)| {
                [Fault::FailingReads(gateway), Fault::DeadDisk(gateway)].contains(fault)
                    && now >= self.plan.unheard_until(during.start) + TO_LOOK + TO_SHOW
            })
        };
        let copies = self.copies_of_the_past(|gateway| !is_unreadable(gateway));
        let is_false = |short: &BTreeSet<FeederId>, uncompared: &[FeederId]| {
            (0..)
                .zip(&copies)
                .any(|(it, count)| *count < 2 && (!short.contains(&it) || uncompared.contains(&it)))
        };
        let holds = may_hide || !claims.iter().any(|(short, uncompared, _)| is_false(short, uncompared));
        self.oracle
            .require(holds, now, || format!("the past has {copies:?} copies, but {claims:?} is claimed"));
    }

    pub fn demand_two_copies(&mut self) {
        let (now, short) = (self.network.now, &self.short);
        self.oracle.require(short.is_empty(), now, || format!("feeders {short:?} are still short of a copy"));
        let catalogues =
            || self.log.states.iter().filter_map(|state| Some(&state.cluster.as_ref()?.catalogue));
        catalogues()
            .zip(catalogues().skip(1))
            .for_each(|(before, after)| self.oracle.tally.history.note(before, after));
        if self.plan.thresholds.is_none() {
            return;
        }
        let (copies, catalogue) = (self.copies_of_the_past(|_| true), self.log.cluster().catalogue.clone());
        self.oracle
            .require(copies.iter().all(|it| *it >= 2), now, || format!("the past has {copies:?} copies"));
        let due = spans().filter(|window| *window < catalogue.sealed_until()).count() as u64;
        let sealed: u64 =
            catalogue.files_in(&(Window(0)..START.minus(HORIZON_WINDOWS))).map(|it| it.seal.readings).sum();
        // Each pair seals by itself, so a run can end between two files of one period. All that was cut before is done.
        let cut_before =
            |at: Micros| self.cuts.range(..at).next_back().map_or(Window(0), |(_, until)| *until);
        let is_level = spans().filter(|window| *window < cut_before(now - TO_SEAL)).count() as u64 <= due;
        let of_feeder = |(feeder, size): (FeederId, u32)| {
            let own = spans().filter(|window| *window < catalogue.sealed_until_for(&[feeder])).count() as u64;
            u64::from(size) * if is_level { own } else { due }
        };
        let is_sealed = due >= 9 && sealed == (0..).zip(FEEDER_SIZES).map(of_feeder).sum::<u64>();
        self.oracle.require(is_sealed, now, || format!("{sealed} readings of {due} spans are sealed"));
        let has_archive = self.plan.thresholds.is_some_and(|it| it.limits.archive_after.is_some());
        let is_placed = |file: &File| match has_archive {
            true => file.holders == [ARCHIVE] || file.id.until > span_at(0),
            false => file.holders.len() == 2,
        };
        let surplus = catalogue.files().find(|file| !is_placed(file));
        self.oracle.require(surplus.is_none(), now, || {
            format!("{surplus:?} should be on two gateways, or in the archive")
        });
    }
}
