//! Which copies exist, by the catalogue and by what the gateways have just said.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use nordlicht_api::reply::{self, StaleCause};
use nordlicht_core::catalogue::{ARCHIVE, Catalogue, DiskStamp, Holdings, Miscount, Replica, has_archive};
use nordlicht_core::message::member::{GatewayReport, Report};
use nordlicht_core::ranges::overlap;
use nordlicht_core::{ClusterMap, ClusterTime, Mono, NodeState, Placement, Role};
use nordlicht_wire::{FeederId, RegionId, WINDOW_MS, Window};

use crate::cluster::currency::moved_from;

/// A gateway keeps a file for longer than this after the catalogue has taken it away.
const FILES_STAY_WINDOWS: u64 = 20;
/// The year 9999, for the end of a loss that a tentative time has left open. Clients can still print that.
const OPEN_END: Window = Window::of_ms(253_370_764_800_000);

/// Cheap to clone.
#[derive(Clone)]
pub struct Copies {
    map: Arc<ClusterMap>,
    replica: Replica,
    /// The last time at which its map and catalogue are known to have been the newest.
    pub(crate) current_at: ClusterTime,
    /// Until this time, no pair that its map doesn't name has acked anything.
    pub(crate) unmoved_until: Mono,
    /// The reports of the gateways whose copies count: they run, and the catalogue has checked their disks as they are.
    present: BTreeMap<u16, Arc<Report>>,
    /// It is asked for each feeder, and looks at each gateway.
    is_behind: OnceLock<bool>,
    /// Indexed by feeder.
    agreed: OnceLock<Arc<[bool]>>,
}

impl Copies {
    /// `reports` are fresh, and of gateways that the map has running.
    pub fn new(
        map: Arc<ClusterMap>,
        replica: Replica,
        reports: impl Iterator<Item = (u16, Arc<Report>)>,
    ) -> Self {
        let mut copies = Self {
            map,
            replica,
            current_at: ClusterTime(0),
            unmoved_until: Mono(0),
            present: reports.collect(),
            is_behind: OnceLock::new(),
            agreed: OnceLock::new(),
        };
        let catalogue = copies.replica.clone();
        copies
            .retain(|gateway, stamp| catalogue.catalogue().is_some_and(|it| it.has_checked(gateway, stamp)));
        copies
    }

    /// Counts the copies of only those gateways that are `kept`.
    pub fn retain(&mut self, kept: impl Fn(u16, DiskStamp) -> bool) {
        (self.is_behind, self.agreed) = Default::default();
        self.present
            .retain(|gateway, it| it.gateway.as_ref().is_some_and(|report| kept(*gateway, report.stamp)));
    }

    /// Whether gateways have sealed files that the coordinators have yet to learn of, as after a restore from a backup,
    /// or have trimmed or deleted by a catalogue that has yet to arrive here.
    fn is_behind(&self, catalogue: &Catalogue) -> bool {
        *self.is_behind.get_or_init(|| {
            catalogue.has_unlisted()
                || self.reports().any(|report| report.log_from > catalogue.cut_until)
                || self.has_missed_a_deletion(catalogue)
        })
    }

    /// Whether a holder of the feeder's `windows` has trimmed them, for a file that this catalogue doesn't list yet.
    fn has_missed_a_file(&self, catalogue: &Catalogue, feeder: FeederId, windows: &Range<Window>) -> bool {
        catalogue.tenures_in(feeder, windows).any(|tenure| {
            let mut reports = tenure.holders.iter().filter_map(|it| self.report(*it));
            reports.any(|it| it.log_from > tenure.windows.start.max(windows.start))
        })
    }

    /// After a boot, logs may differ in what is older than their ledgers. Sealing will soon unite them.
    pub fn may_differ(&self, feeder: FeederId, windows: &Range<Window>) -> bool {
        let Some(catalogue) = self.catalogue() else { return false };
        let is_due = |gateway: &u16, from: Window| {
            catalogue.disks.get(gateway).is_some_and(|disk| from.max(windows.start) < disk.seal_due)
        };
        let mut untracked = catalogue.untracked_logs(windows).filter(|it| self.is_present(*it));
        overlap(&(catalogue.cut_until..catalogue.seal_due), windows)
            || untracked.any(|it| is_due(&it, catalogue.trimmable(it)))
            || (catalogue.tenures_in(feeder, windows))
                .any(|tenure| tenure.holders.iter().any(|it| is_due(it, tenure.windows.start)))
    }

    fn has_missed_a_deletion(&self, catalogue: &Catalogue) -> bool {
        self.reports().any(|report| report.deleted_by > catalogue.version)
    }

    fn reports(&self) -> impl Iterator<Item = &GatewayReport> {
        self.present().filter_map(|it| self.report(it))
    }

    /// Whether files of `windows` may have gone to a gateway that isn't heard, to the archive, or for good.
    pub fn may_have_left(&self, windows: &Range<Window>) -> bool {
        self.catalogue()
            .is_some_and(|it| self.has_missed_a_deletion(it) && it.files_in(windows).next().is_some())
    }

    pub fn catalogue(&self) -> Option<&Catalogue> {
        self.replica.catalogue()
    }

    /// Whether the catalogue has feeders that the map has yet to bring.
    pub fn lacks_feeders(&self) -> bool {
        self.catalogue().is_some_and(|it| it.tenures.len() > self.map.placements.len())
    }

    pub fn holdings(&self) -> Option<&Holdings> {
        self.replica.holdings()
    }

    pub fn present(&self) -> impl Iterator<Item = u16> {
        self.present.keys().copied()
    }

    pub fn report(&self, gateway: u16) -> Option<&GatewayReport> {
        self.present.get(&gateway)?.gateway.as_ref()
    }

    pub fn is_present(&self, gateway: u16) -> bool {
        self.present.contains_key(&gateway)
    }

    fn count(&self, holders: &[u16]) -> usize {
        holders.iter().filter(|holder| self.is_present(**holder)).count()
            + 2 * usize::from(has_archive(holders))
    }

    /// Whether these holders' readings can be had from the archive alone.
    pub fn needs_archive(&self, holders: &[u16]) -> bool {
        has_archive(holders) && !holders.iter().any(|holder| self.is_present(*holder))
    }

    /// Whether the feeder's owner has found it equal on the copy, since both started.
    pub fn is_agreed(&self, feeder: FeederId) -> bool {
        let of_all = || {
            let mut agreed = vec![false; self.map.placements.len()];
            let (followed, mut boots) = (self.catalogue().map(|it| it.version), Vec::new());
            for gateway in self.present() {
                boots.resize(gateway.into(), None);
                boots.push(self.report(gateway).map(|it| it.stamp.boot));
            }
            for (owner, report) in self.present().filter_map(|it| Some((it, self.report(it)?))) {
                for entry in &report.owned {
                    let placement = self.map.placement(entry.feeder);
                    if let Some(placed) =
                        placement.filter(|it| it.owner == owner && followed >= Some(it.epoch))
                        && let Some(&Some(copy_boot)) = boots.get(usize::from(placed.copy))
                    {
                        agreed[usize::from(entry.feeder)] = report.agrees(entry, placed, copy_boot);
                    }
                }
            }
            agreed.into()
        };
        self.agreed.get_or_init(of_all).get(usize::from(feeder)) == Some(&true)
    }

    /// The feeders of which some readings are not known to be on two running gateways.
    pub fn one_copy(&self) -> BTreeSet<FeederId> {
        let mut short = self.short_of_holders();
        short.extend(self.all_feeders().filter(|feeder| !self.is_agreed(*feeder)));
        short
    }

    /// Those of [`Self::one_copy`] whose readings were all saved on two gateways that still have them. Their owner and copy
    /// run too, and have only yet to find themselves equal, as after a move.
    pub fn uncompared(&self) -> Vec<FeederId> {
        let short = self.short_of_holders();
        let has_pair = |feeder| {
            let placement = self.map.placement(feeder);
            placement.is_some_and(|it| it.owner != it.copy && self.count(&[it.owner, it.copy]) == 2)
        };
        self.all_feeders().filter(|it| !self.is_agreed(*it) && !short.contains(it) && has_pair(*it)).collect()
    }

    fn all_feeders(&self) -> impl Iterator<Item = FeederId> {
        (0..=FeederId::MAX).take(self.map.placements.len())
    }

    /// The feeders of which the catalogue doesn't show every reading on two running gateways.
    fn short_of_holders(&self) -> BTreeSet<FeederId> {
        let mut short =
            self.holdings().map(|it| it.feeders(|holders| self.count(holders) < 2)).unwrap_or_default();
        short.extend(self.catalogue().iter().flat_map(|it| &it.unvouched).flat_map(|it| &it.feeders));
        let is_known = self.catalogue().is_some_and(|catalogue| !self.is_behind(catalogue));
        short.extend(self.all_feeders().filter(|_| !is_known));
        short
    }

    /// Those of which some are not known to be on any. What was torn off a log is with its witness, or nowhere.
    pub fn no_copy(&self) -> BTreeSet<FeederId> {
        let mut out_of_reach =
            self.holdings().map(|it| it.feeders(|holders| self.count(holders) == 0)).unwrap_or_default();
        let doubts = self.catalogue().into_iter().flat_map(|it| &it.unvouched);
        out_of_reach.extend(
            doubts.filter(|it| it.is_torn && !self.is_present(it.witness)).flat_map(|it| &it.feeders),
        );
        out_of_reach
    }

    /// Whether every acked reading is known to be in the archive, or on a gateway that is not `gone`.
    pub fn has_all_without(&self, gone: impl Fn(u16) -> bool) -> bool {
        let (Some(catalogue), Some(holdings)) = (self.catalogue(), self.holdings()) else { return false };
        holdings.sets().all(|set| has_archive(set) || !set.iter().all(|it| gone(*it)))
            && catalogue.unvouched.iter().all(|doubt| !gone(doubt.witness))
            && !self.is_behind(catalogue)
            && !self.lacks_untracked(catalogue, &(catalogue.sealed_until()..Window::NEVER), gone)
    }

    /// The size of the sealed files that have fewer than two copies on running gateways.
    pub fn one_copy_bytes(&self) -> u64 {
        self.holdings().map_or(0, |it| it.sealed_bytes(|holders| self.count(holders) < 2))
    }

    pub fn losses(&self) -> Vec<reply::Loss> {
        let all = self.catalogue().into_iter().flat_map(Catalogue::named_losses);
        all.map(|loss| {
            let ms = |window: Window| window.min(OPEN_END).start_ms();
            let ranges = loss.ranges().into_iter().map(|(from, until)| [from.start_ms(), ms(until)]);
            reply::Loss {
                at: loss.at.ms(),
                feeders: loss.feeders.clone(),
                from: loss.windows.start.start_ms(),
                until: ms(loss.windows.end),
                ranges: ranges.filter(|[from, until]| from < until).collect(),
                possible: self.catalogue().is_some_and(|it| !it.is_sure(loss)),
                contested: loss.contested,
            }
        })
        .collect()
    }

    /// Few gateways that are present, and between them are in each of the `sets` that has any. The owner is preferred.
    pub fn cover<'a>(&self, feeder: FeederId, sets: impl Iterator<Item = &'a [u16]>) -> Vec<u16> {
        let owner = self.map.placement(feeder).map(|placement| placement.owner);
        let (mut open, mut chosen) = (BTreeSet::from_iter(sets), Vec::new());
        loop {
            let rank = |it: &u16| (open.iter().filter(|set| set.contains(it)).count(), Some(*it) == owner);
            let candidates = open.iter().copied().flatten().copied().filter(|it| self.is_present(*it));
            let Some(best) = candidates.max_by_key(rank) else { return chosen };
            open.retain(|set| !set.contains(&best));
            chosen.push(best);
        }
    }

    /// The gateways to read a feeder from, and perhaps the archive, given its `sets` of holders in the time that is wanted.
    pub fn read_from<'a>(&self, feeder: FeederId, sets: impl Iterator<Item = &'a [u16]>) -> Vec<u16> {
        let (sets, ever) = (BTreeSet::from_iter(sets), Window(0)..Window::NEVER);
        let mut gateways = self.cover(feeder, sets.iter().copied());
        let holders = || sets.iter().copied().flatten().filter_map(|it| Some((*it, self.report(*it)?)));
        // Until it is sealed, a log may lack what a power cut has taken.
        if self.catalogue().is_some_and(|it| holders().any(|(holder, _)| it.is_uncompared(holder))) {
            gateways.extend(holders().map(|(holder, _)| holder));
        }
        gateways.extend(sets.iter().any(|set| self.needs_archive(set)).then_some(ARCHIVE));
        let has_missed_a_trim =
            |it: &Catalogue| holders().any(|(holder, said)| said.log_from > it.trimmable(holder));
        if self.catalogue().is_some_and(|it| self.is_behind(it) || has_missed_a_trim(it)) {
            gateways.extend(self.present());
        }
        let untracked = self.catalogue().into_iter().flat_map(|catalogue| catalogue.untracked_logs(&ever));
        gateways.extend(untracked.filter(|gateway| self.is_present(*gateway)));
        if let Some(placement) = self.map.placement(feeder).filter(|_| !self.is_agreed(feeder)) {
            let runs = |gateway: &u16| {
                self.map
                    .nodes
                    .get(&Role::Gateway.node(*gateway))
                    .is_some_and(|it| it.state != NodeState::Down)
            };
            gateways.extend([placement.owner, placement.copy].into_iter().filter(runs));
            // With nobody to ask, the owner gives the reader an error, and not an empty answer.
            gateways.extend(gateways.is_empty().then_some(placement.owner));
        }
        gateways.sort_unstable();
        gateways.dedup();
        gateways
    }

    /// Why some acked readings of the feeder's `windows` may be on no gateway that is present.
    pub fn lack(&self, feeder: FeederId, windows: &Range<Window>) -> Option<StaleCause> {
        self.lack_in(windows)(feeder)
    }

    /// The same for many feeders. It looks at each gateway and each file only once.
    pub fn lack_in(&self, windows: &Range<Window>) -> impl Fn(FeederId) -> Option<StaleCause> {
        let is_restored = self.catalogue().is_some_and(|it| {
            it.has_unlisted()
                || it.may_lack_files(windows)
                || self.lacks_untracked(it, windows, |it| !self.is_present(it))
        });
        let away = Vec::from_iter(self.catalogue().into_iter().flat_map(|it| {
            let away = it.files_in(windows).filter(|file| self.count(&file.holders) == 0);
            away.filter(|file| !it.damage.salvaged.contains_key(&file.id))
        }));
        move |feeder| {
            let Some(catalogue) = self.catalogue() else { return Some(StaleCause::CatchingUp) };
            if catalogue.has_lost(feeder, windows) {
                Some(StaleCause::Lost)
            } else if is_restored {
                Some(StaleCause::Restore)
            } else if away.iter().any(|file| file.has_feeder(feeder))
                || catalogue.tenures_in(feeder, windows).any(|it| self.count(&it.holders) == 0)
            {
                Some(StaleCause::CopiesAway)
            } else if catalogue.is_unvouched(feeder, windows) {
                Some(StaleCause::Unconfirmed)
            } else {
                (windows.end > catalogue.cut_until && self.is_behind(catalogue)
                    || self.has_missed_a_file(catalogue, feeder, windows))
                .then_some(StaleCause::CatchingUp)
            }
        }
    }

    /// See [`Catalogue::awaits_comparison`]. It is no [lack](Self::lack), which would hold that very count up.
    pub fn awaits_comparison(&self, windows: &Range<Window>) -> bool {
        self.catalogue().is_some_and(|it| it.awaits_comparison(windows))
    }

    /// Why a final count of the feeder's `windows` may be short, if the catalogue [doubts](Catalogue::doubts_counts) them.
    pub fn doubt_of_count(&self, feeder: FeederId, windows: &Range<Window>) -> Option<StaleCause> {
        let catalogue = self.catalogue()?;
        if catalogue.losses.iter().any(|loss| loss.touches(feeder, windows) && catalogue.is_lasting(loss)) {
            return Some(StaleCause::Lost);
        }
        let is_new = !catalogue.has_file_from_before_restore(feeder, windows);
        (is_new && catalogue.awaits_comparison(windows)).then_some(StaleCause::Restore)
    }

    pub fn lacks(&self, feeder: FeederId, windows: &Range<Window>) -> bool {
        self.lack(feeder, windows).is_some()
    }

    /// Whether running gateways have all that was acked of the feeder's `windows`, and a count of it is on its way. If
    /// only a witness has some, that takes its supplement first.
    pub fn will_count(&self, feeder: FeederId, windows: &Range<Window>) -> bool {
        let Some(catalogue) = self.catalogue().filter(|it| it.kept_from <= windows.start) else {
            return false;
        };
        let can_write = |gateway| self.report(gateway).is_some_and(|it| !it.disk_failed);
        let mut doubts = catalogue.unvouched.iter().filter(|it| it.touches(feeder, windows));
        let sets = || catalogue.holders(feeder, windows);
        matches!(self.lack(feeder, windows), None | Some(StaleCause::Unconfirmed))
            && doubts.all(|it| can_write(it.witness))
            // Sealing unites the logs first, and may have to wait for others.
            && !self.may_differ(feeder, windows)
            && !catalogue.relies_on_strays(windows)
            && !sets().any(|set| self.needs_archive(set))
            && self.cover(feeder, sets()).len() == 1
    }

    /// Whether both holders of readings that no tenure names may be `gone`.
    fn lacks_untracked(
        &self,
        catalogue: &Catalogue,
        windows: &Range<Window>,
        gone: impl Fn(u16) -> bool,
    ) -> bool {
        let away = self
            .map
            .with_role(Role::Gateway)
            .filter(|(node, _)| gone(node.index) && catalogue.may_have_untracked(node.index, windows));
        let sites = away.map(|(_, info)| info.site.as_str());
        self.map.may_hold_a_pair(sites.chain(catalogue.sites_of_unknown_logs(windows)))
            || catalogue.strays(windows).filter(|it| gone(*it)).count() > 1
    }

    /// Whether a restore is known to have undone an enrolment of `windows`, of which `concerns` holds.
    pub fn has_undone(&self, windows: &Range<Window>, concerns: impl Fn(&Miscount) -> bool) -> bool {
        self.catalogue().is_some_and(|catalogue| {
            catalogue.recalled.miscounts(windows).any(|it| !it.is_overstay() && concerns(it))
        })
    }

    /// Whether any of these feeders may count readings on seats that had ended by `windows`.
    pub fn has_overstays(&self, feeders: &[FeederId], windows: &Range<Window>) -> bool {
        let all = self.catalogue().into_iter().flat_map(|catalogue| catalogue.recalled.miscounts(windows));
        all.filter(|it| it.is_overstay()).any(|it| feeders.iter().any(|feeder| it.feeders.contains(feeder)))
    }

    /// Whether one of the `untracked` logs may have readings that a feeder's owner has yet to take.
    fn has_yet_to_gather(&self, (feeder, placement): (FeederId, &Placement), untracked: &[u16]) -> bool {
        // A copy that has found itself equal may have nothing to offer.
        let is_level = |it: u16| it == placement.owner || it == placement.copy && self.is_agreed(feeder);
        let gathered = || self.report(placement.owner).into_iter().flat_map(|report| &report.gathered);
        untracked.iter().any(|&other| !is_level(other) && gathered().all(|it| it.gateway != other))
    }

    /// Whether a pair that this map doesn't name may have acked readings of `windows`, by `now`.
    pub fn may_have_moved(&self, windows: &Range<Window>, now: ClusterTime) -> bool {
        let is_heard = |gateway| self.report(gateway).is_some_and(|it| it.map_version <= self.map.version);
        moved_from(&self.map, self.current_at.window()..now.window(), is_heard)
            .is_some_and(|it| it < windows.end)
    }

    /// Whether sealed files of `windows` may have left the holders that this catalogue names, by `now`.
    pub fn may_be_outdated(&self, windows: &Range<Window>, now: ClusterTime) -> bool {
        now.window() > self.current_at.window().plus(FILES_STAY_WINDOWS)
            && self.catalogue().is_none_or(|it| it.files_in(windows).next().is_some())
    }

    /// Whether a restore may have undone an enrolment that counted in `windows`.
    ///
    /// If the gateways' disks may have gone back too, that holds until the `resume`. After a restore under release 0.5 of
    /// which no memo has told, `is_repeated` tells whether the operator may have repeated one.
    pub fn may_have_undone(
        &self,
        windows: &Range<Window>,
        is_repeated: impl Fn(&Range<Window>) -> bool,
    ) -> bool {
        let Some(catalogue) = self.catalogue() else { return false };
        let mut untold =
            catalogue.undone().iter().filter(|it| overlap(it, windows) && !catalogue.recalled.tells_of(it));
        let is_restoring =
            |it: &Range<Window>| self.map.settings.restored_to.is_some_and(|ends| ends.window() <= it.start);
        catalogue.doubts_roster(windows) || untold.any(|it| is_restoring(it) || is_repeated(it))
    }

    /// Why owner and copy may lack some of a feeder's `windows` that were published before `started`. None if no
    /// feeder's may.
    pub(crate) fn may_have_forgotten(
        &self,
        windows: &Range<Window>,
        started: Window,
    ) -> Option<impl Fn(FeederId) -> Option<StaleCause>> {
        let is_away = self.catalogue().is_some_and(|it| {
            it.relies_on_strays(windows) || self.lacks_untracked(it, windows, |it| !self.is_present(it))
        });
        let untracked = self.catalogue().into_iter().flat_map(|it| it.untracked_logs(windows));
        let untracked = Vec::from_iter(untracked.filter(|it| self.is_present(*it)));
        let has_lone_holders = self.holdings()?.sets().any(|set| set.len() == 1);
        let may_any =
            is_away || has_lone_holders || !untracked.is_empty() || !self.catalogue()?.losses.is_empty();
        may_any.then_some(move |feeder| {
            let (catalogue, placement) = (self.catalogue()?, self.map.placement(feeder)?);
            let is_apart = |holders: &[u16]| matches!(holders, [one] if ![placement.owner, placement.copy].contains(one));
            let mut losses = catalogue.losses.iter().filter(|loss| !loss.contested);
            if losses.any(|loss| loss.at.window() >= started && loss.touches(feeder, windows)) {
                Some(StaleCause::Lost)
            } else if is_away || self.has_yet_to_gather((feeder, placement), &untracked) {
                Some(StaleCause::Restore)
            } else {
                catalogue.holders(feeder, windows).any(is_apart).then_some(StaleCause::CopiesAway)
            }
        })
    }
}

/// Without a memo, an enrolment within a day after a restore is taken for one that it had undone.
const REPEATED_WITHIN_WINDOWS: u64 = 86_400_000 / WINDOW_MS;

/// The time in which an enrolment counts as the repeat of one from the `undone` time.
pub fn repeats_of(undone: &Range<Window>) -> Range<Window> {
    undone.end..undone.end.plus(REPEATED_WITHIN_WINDOWS)
}

/// The first window in which a region may have had a device, if the roster says `enrolled`.
pub fn first_with_devices(copies: &Copies, region: RegionId, enrolled: Window) -> Window {
    let may_have_had = |undone: &&Range<Window>| {
        copies.has_undone(undone, |it| it.regions.contains(&region))
            || copies.may_have_undone(undone, |it| repeats_of(it).contains(&enrolled))
    };
    let undone = copies.catalogue().into_iter().flat_map(|catalogue| catalogue.undone());
    undone.filter(may_have_had).map(|it| it.start).fold(enrolled, Window::min)
}
