//! Gives every sealed file two holders in two sites, and no more. A file that adds to another follows that one's.
//!
//! It sweeps the catalogue again and again, a part in each round. Files with one copy come first: drains, and moves
//! to another site, start only after a whole sweep has found none that it could mend.

mod balance;
mod room;
mod shedding;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use nordlicht_core::Mono;
use nordlicht_core::catalogue::{Catalogue, Change, File, FileId, has_archive};
use nordlicht_core::message::sealed::CopyJob;
use nordlicht_state::Cluster;
use nordlicht_wire::Window;

use self::balance::{Balance, Move};
use self::room::Room;
use self::shedding::Shedding;
use super::gateways::{State, States};
use super::retention::Limits;

/// A day that needs nothing counts only as its sets of holders. So a year of 66 gateways is swept in 1.3 s.
pub const FILES_IN_A_ROUND: usize = 4000;
/// What one gateway is given to fetch at a time. It is always given one file, however large.
const MOST_COPIES: usize = 128;
const MOST_COPY_BYTES: u64 = 4 << 30;
pub const MOST_SURPLUS: usize = 512;
/// After a copy has failed, none is tried between those two gateways for this long.
const PAUSE: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Default)]
struct Load {
    copies: usize,
    bytes_in: u64,
    bytes_out: u64,
}

#[derive(Default)]
pub struct Repair {
    /// Each with its target.
    copies: BTreeMap<FileId, (CopyJob, u16)>,
    loads: BTreeMap<u16, Load>,
    room: Room,
    balance: Balance,
    /// By source and target.
    paused: BTreeMap<(u16, u16), Mono>,
    /// The sweep goes on with the period before this window. None is its start.
    cursor: Option<Window>,
    /// This sweep has met a file with one copy that can be mended. Likewise for the last one.
    is_urgent: bool,
    was_calm: bool,
    pub shedding: Shedding,
}

/// What became of a file's need for another copy.
enum Copying {
    Begun,
    /// Every gateway that could take it has enough to do.
    Later,
    Impossible,
}

impl Repair {
    pub fn plan(
        &mut self,
        now: Mono,
        limits: Limits,
        cluster: &Cluster,
        states: &States,
        changes: &mut Vec<Change>,
    ) {
        let catalogue = &cluster.catalogue;
        // With an archive, the limit deletes no reading.
        self.room.start_round(now, limits.bytes.filter(|_| limits.archive_after.is_none()), catalogue);
        self.review(now, catalogue, states);
        for (gateway, state, _) in states.all_present() {
            let (Some(progress), Some(disk)) = (state.progress, catalogue.disks.get(&gateway)) else {
                continue;
            };
            let is_new = |id: &FileId| !is_recorded(*id, gateway, catalogue);
            let files: Vec<_> = progress.copied.iter().copied().filter(is_new).collect();
            changes.extend((!files.is_empty()).then_some(Change::Copied { gateway, files }));
            let files: Vec<_> =
                progress.deleted.iter().copied().filter(|id| disk.surplus.contains(id)).collect();
            changes.extend((!files.is_empty()).then_some(Change::Deleted { gateway, files }));
        }
        self.shedding.plan(catalogue, states, changes);
        self.finish_moves(catalogue, states);
        self.sweep(cluster, states);
        if self.was_calm
            && !self.is_urgent
            && self.copies.keys().all(|id| self.balance.moves.contains_key(id))
        {
            let moves = self.balance.plan(now, catalogue, states);
            self.copies.extend(moves.into_iter().map(|(job, target)| (job.file, (job, target))));
        }
    }

    /// Has the donor's copy shed once the taker has its own.
    fn finish_moves(&mut self, catalogue: &Catalogue, states: &States) {
        self.balance.moves.retain(|id, Move { donor, taker }| {
            let Some(file) = catalogue.file(*id).filter(|it| it.holders.contains(donor)) else {
                return false;
            };
            let staying = Vec::from_iter(file.holders.iter().copied().filter(|it| it != donor));
            self.shedding.consider(file, &staying, states);
            self.copies.contains_key(id)
                || staying.contains(taker)
                    && file.holders.iter().all(|it| states.stays(*it))
                    && staying.len() > 1
        });
    }

    pub fn copies(&self, gateway: u16) -> Vec<CopyJob> {
        self.copies.values().rev().filter(|(_, target)| *target == gateway).map(|(job, _)| *job).collect()
    }

    /// Ends the jobs that are done, or can't be.
    fn review(&mut self, now: Mono, catalogue: &Catalogue, states: &States) {
        self.paused.retain(|_, until| now < *until);
        self.copies.retain(|id, (job, target)| {
            let Some(progress) = states.progress(*target) else { return false };
            let has_failed = progress.failed.contains(id);
            self.paused.extend(has_failed.then_some(((job.source, *target), now + PAUSE)));
            let is_open = |file: &File| file.holders.contains(&job.source) && !file.holders.contains(target);
            !has_failed && states.present(job.source).is_some() && catalogue.file(*id).is_some_and(is_open)
        });
        self.loads.clear();
        for (job, target) in self.copies.clone().into_values() {
            self.count(&job, target);
        }
    }

    fn count(&mut self, job: &CopyJob, target: u16) {
        self.loads.entry(job.source).or_default().bytes_out += job.seal.bytes;
        let load = self.loads.entry(target).or_default();
        (load.copies, load.bytes_in) = (load.copies + 1, load.bytes_in + job.seal.bytes);
    }

    fn load(&self, gateway: u16) -> Load {
        self.loads.get(&gateway).copied().unwrap_or_default()
    }

    /// Newest first.
    fn sweep(&mut self, cluster: &Cluster, states: &States) {
        let (catalogue, mut seen) = (&cluster.catalogue, 0);
        while let cursor = self.cursor.unwrap_or(Window::NEVER)
            && let Some(day) = catalogue.periods.days_before(cursor).next_back()
        {
            let summary = day.summary();
            if seen >= FILES_IN_A_ROUND {
                return;
            } else if !summary.is_split
                && !summary.has(|holders| !are_in_order(holders, states) && can_be_read(holders, states))
            {
                (self.cursor, seen) = (Some(summary.windows().start), seen + summary.held.len());
                continue;
            }
            let (from, period) = day.periods().range(..cursor).next_back().expect("the day begins earlier");
            let mut must_wait = false;
            for file in period.files.iter().filter(|file| !is_in_order(file, catalogue, states)) {
                must_wait |= !self.mend(file, cluster, states);
            }
            seen += period.files.len();
            // The sweep stays at the first period that has to wait, and keeps the other gateways busy beyond it.
            if must_wait && seen <= FILES_IN_A_ROUND {
                let rest = cluster.catalogue.periods.range(..*from).rev().flat_map(|(_, it)| &it.files);
                for file in
                    rest.take(FILES_IN_A_ROUND - seen).filter(|file| !is_in_order(file, catalogue, states))
                {
                    self.mend(file, cluster, states);
                }
            }
            if must_wait {
                return;
            }
            self.cursor = Some(*from);
        }
        (self.cursor, self.was_calm) = (None, !std::mem::take(&mut self.is_urgent));
    }

    /// False if the file has to wait for its turn.
    fn mend(&mut self, file: &File, cluster: &Cluster, states: &States) -> bool {
        let is_urgent = file.holders.iter().filter(|holder| !states.is_lost(**holder)).count() < 2;
        let staying: Vec<u16> = file.holders.iter().copied().filter(|holder| states.stays(*holder)).collect();
        let is_spread = staying.iter().any(|holder| states.site(*holder) != states.site(staying[0]));
        if self.copies.contains_key(&file.id) {
            self.is_urgent |= is_urgent;
            return true;
        }
        let led = leaders(file, &cluster.catalogue, states);
        let is_short = if file.is_archived() { is_leaving_unread(&file.holders, states) } else { !is_spread };
        if (is_short || is_astray(file, &led)) && (is_urgent || self.was_calm && !self.is_urgent) {
            // The archive is its other copy, so any gateway will do.
            let staying = if file.is_archived() && is_short { &[] } else { &staying[..] };
            match self.order_copy(file, (staying, is_short), &led, cluster, states) {
                Copying::Impossible => {}
                copying => {
                    self.is_urgent |= is_urgent;
                    // Files that are safe must not hold the sweep back from those that aren't.
                    return matches!(copying, Copying::Begun) || !is_urgent;
                }
            }
        }
        self.shedding.consider(file, &led, states);
        true
    }

    /// Unless the file `is_short` of copies or sites, only to one of the holders that it is `led` by.
    fn order_copy(
        &mut self,
        file: &File,
        (staying, is_short): (&[u16], bool),
        led: &[u16],
        cluster: &Cluster,
        states: &States,
    ) -> Copying {
        self.room.count(&cluster.catalogue, self.loads.iter().map(|(it, load)| (*it, load.bytes_in)));
        let sources = || file.holders.iter().copied().filter(|holder| states.present(*holder).is_some());
        let source_for = |target: u16| {
            let open = sources().filter(|source| !self.paused.contains_key(&(*source, target)));
            open.min_by_key(|source| self.load(*source).bytes_out)
        };
        let able = states.all_present().filter(|(target, state, report)| {
            let is_deleting =
                cluster.catalogue.disks.get(target).is_some_and(|it| it.surplus.contains(&file.id));
            !(state.is_draining || report.disk_failed || is_deleting || file.holders.contains(target))
                && spare_bytes(state) >= self.load(*target).bytes_in + file.seal.bytes
                && match is_short {
                    true => !staying.iter().any(|holder| states.share_a_machine(*target, *holder)),
                    false => led.contains(target),
                }
        });
        let fit = |target: u16, state: &State| {
            let same_site = staying.iter().any(|it| states.site(*it) == state.site);
            (same_site, !led.contains(&target), self.room.fullness(target, file.seal.bytes))
        };
        let ranked = able.filter_map(|(target, state, _)| {
            let load = self.load(target);
            let is_busy = load.copies >= MOST_COPIES || load.bytes_in >= MOST_COPY_BYTES;
            Some((
                fit(target, state),
                is_busy,
                load.bytes_in,
                !spare_bytes(state),
                target,
                source_for(target)?,
            ))
        });
        let best = ranked.min();
        // A replacement that has just been added or started would leave the others their room.
        let unready = states.staying().filter(|(it, state)| {
            let (own, is_ready) = (fit(*it, state), spare_bytes(state) > 0 || file.holders.contains(it));
            !is_ready && best.is_some_and(|(fit, ..)| own < fit && own.2 < fit.2)
        });
        let unready = Vec::from_iter(unready.map(|(gateway, _)| gateway));
        match best {
            None => Copying::Impossible,
            Some(((true, true, _), ..)) if staying.len() >= 2 => Copying::Impossible,
            Some((_, true, ..)) => Copying::Later,
            Some(_) if self.room.awaits(&unready) => Copying::Later,
            Some((.., target, _)) if !self.room.take(target, file.seal.bytes) => Copying::Later,
            Some((.., target, source)) => {
                let job = CopyJob { file: file.id, seal: file.seal, source };
                self.count(&job, target);
                self.copies.insert(file.id, (job, target));
                Copying::Begun
            }
        }
    }
}

fn spare_bytes(state: &State) -> u64 {
    state.progress.map_or(0, |progress| progress.spare_bytes)
}

fn is_in_order(file: &File, catalogue: &Catalogue, states: &States) -> bool {
    are_in_order(&file.holders, states) && !is_astray(file, &leaders(file, catalogue, states))
}

/// What nearly every file has: two holders that stay, in two sites if there are any. Or it is archived.
fn are_in_order(holders: &[u16], states: &States) -> bool {
    let counted = || holders.iter().copied().filter(|holder| !states.is_lost(*holder));
    has_archive(holders) && !is_leaving_unread(holders, states)
        || counted().count() == 2 && states.are_safe(counted())
}

fn can_be_read(holders: &[u16], states: &States) -> bool {
    holders.iter().any(|it| states.present(*it).is_some())
}

/// Of the gateways that run, only those that drain have it. Its object may have gone bad, and is read again only when its time has come.
fn is_leaving_unread(holders: &[u16], states: &States) -> bool {
    can_be_read(holders, states) && !holders.iter().any(|it| states.stays(*it) && states.runs(*it))
}

/// It waits until its `leaders` have shed what they have too many.
fn is_astray(file: &File, leaders: &[u16]) -> bool {
    leaders.len() <= 2 && leaders.iter().any(|it| !file.holders.contains(it))
}

/// The gateways that keep the file which this one adds to. Only a gateway that has both can count their windows.
fn leaders(file: &File, catalogue: &Catalogue, states: &States) -> Vec<u16> {
    let period = catalogue.periods.get(&file.id.from).filter(|period| !period.is_of_one_attempt());
    let files = period.iter().flat_map(|period| &period.files);
    let sound = files
        .filter(|it| !it.holders.is_empty() && file.feeders.first().is_some_and(|at| it.has_feeder(*at)));
    // A salvaged file may be later than a supplement of some of its feeders.
    let first = sound.min_by_key(|it| (Reverse(it.feeders.len()), it.id)).filter(|it| it.id != file.id);
    let holders = first.iter().flat_map(|first| &first.holders).copied();
    holders.filter(|it| states.stays(*it)).collect()
}

fn is_recorded(id: FileId, gateway: u16, catalogue: &Catalogue) -> bool {
    catalogue.file(id).is_none_or(|file| file.holders.contains(&gateway))
        || catalogue.disks.get(&gateway).is_some_and(|disk| disk.surplus.contains(&id))
}

/// The copies that a gateway reports, and that the catalogue has.
pub fn recorded(gateway: u16, state: &State, catalogue: &Catalogue) -> Vec<FileId> {
    let copied = state.progress.iter().flat_map(|progress| &progress.copied).copied();
    copied.filter(|id| is_recorded(*id, gateway, catalogue)).collect()
}
