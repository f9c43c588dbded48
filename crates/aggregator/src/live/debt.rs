//! What an aggregator may lack of one feeder although the stream of its owner is whole.
//!
//! An unbroken stream proves only that this aggregator has what one gateway has published since its start. What was
//! published before that, or by a former owner, is owed until the owner says in that same stream that the feeder equals
//! its copy. The owner says so of ever older windows, as a new copy is refilled. A feeder at rest has no debt, and costs nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use nordlicht_api::reply::StaleCause;
use nordlicht_core::catalogue::{Catalogue, SPAN_WINDOWS, Tenure, settled_before};
use nordlicht_core::ranges::hull;
use nordlicht_core::{ClusterMap, ClusterTime, Mono, NodeState, Placement, Role};
use nordlicht_wire::{FeederId, HORIZON_WINDOWS, Window};

use crate::live::feed::{AHEAD_WINDOWS, Feed, republished_from};
use crate::live::recent::KEPT_WINDOWS;

/// Devices have left a former owner that has committed nothing for this long.
const OVER_AFTER: Duration = Duration::from_secs(3);

/// A replaced pair goes on saving for 3 s at most, unless its copy is cut off too. Then its tenure has no end.
const PARTING_WINDOWS: u64 = 15 + AHEAD_WINDOWS;

/// An owner and its copy.
type Pair = [u16; 2];

/// What is known of a region's gateways at one moment.
#[derive(Clone, Copy)]
pub struct Heard<'a> {
    pub map: &'a ClusterMap,
    /// The latest of the region's placements in that map.
    pub epoch: u64,
    pub streams: &'a BTreeMap<u16, Feed>,
    pub now: Mono,
    pub window: Window,
}

pub fn is_up(map: &ClusterMap, gateway: u16) -> bool {
    map.nodes.get(&Role::Gateway.node(gateway)).is_some_and(|it| it.state != NodeState::Down)
}

pub fn is_member(map: &ClusterMap, gateway: u16) -> bool {
    map.nodes.contains_key(&Role::Gateway.node(gateway))
}

/// Windows from before the feeder changed hands.
#[derive(Default)]
struct Gap {
    until: Window,
    /// Those that no stream covers. A later move in good order adds nothing to them.
    lacking: Option<Range<Window>>,
    /// The same for tenures of which neither owner nor copy is a holder. Their ends may yet come forward.
    elsewhere: Option<Range<Window>>,
    /// If either began at a tentative time, which may be behind saved readings: the windows from then until it was sure.
    undated: Option<Range<Window>>,
    /// The end of those tenures, if both holders of one have been down. After a blackout the time may have resumed too soon
    /// for want of their word, and their readings then reach beyond the present.
    away_until: Option<Window>,
    /// Former owners, each with the end of what it may have published. Nothing is lacking while their streams go on.
    formers: BTreeMap<u16, Window>,
    /// Pairs that may have saved more since the catalogue ended their tenure, each with the end of that.
    pairs: BTreeMap<Pair, Window>,
    /// By then one of each pair, and one holder of each tenure, had passed on what it has.
    gathered: Option<ClusterTime>,
}

impl Gap {
    fn add_formers(&mut self, formers: impl IntoIterator<Item = u16>) {
        self.formers.extend(formers.into_iter().map(|former| (former, self.until)));
    }

    fn lack(&mut self, windows: &Range<Window>) {
        widen(&mut self.lacking, windows);
    }

    /// The owner has published every window from `compared_from` on, and its stream has no break from `whole_from` on.
    fn close_from(&mut self, compared_from: Window, whole_from: Window) {
        let from = compared_from.max(whole_from);
        self.away_until = self.away_until.map(|end| end.min(compared_from)).filter(|end| *end > self.until);
        self.until = self.until.min(from);
        self.formers.values_mut().for_each(|until| *until = from.min(*until));
        cut(&mut self.lacking, from);
        cut(&mut self.undated, compared_from);
    }
}

/// Keeps what lies before `end`.
fn cut(known: &mut Option<Range<Window>>, end: Window) {
    *known = known.take().map(|it| it.start..it.end.min(end)).filter(|it| !it.is_empty());
}

fn widen(known: &mut Option<Range<Window>>, more: &Range<Window>) {
    *known = Some(known.as_ref().map_or(more.clone(), |known| hull(known, more)));
}

/// A replaced pair can go on saving while neither is heard. The catalogue knows of that only while the coordinators
/// don't hear the two either.
struct Replaced {
    /// The version of the map that ended the pair.
    epoch: u64,
    /// Since when its copy has been heard, and has named no commit of its owner's.
    idle_since: Option<Mono>,
}

#[derive(Default)]
pub struct Debt {
    gap: Option<Gap>,
    /// Former owners that may still publish, and their pairs. Each leaves a gap when it stops.
    parting: (BTreeSet<u16>, BTreeSet<Pair>),
    replaced: BTreeMap<Pair, Replaced>,
    /// The former tenures of which owner and copy had all when the last gap ended. The catalogue keeps each for a
    /// while longer, for readings that were never acked.
    handed_on: Vec<Tenure>,
    /// Windows with acked readings that the owner can't publish yet.
    withheld: Option<Range<Window>>,
    /// The end of a gap or withheld time that was settled only when the gateways no longer had its first windows.
    unfilled: Option<Window>,
    /// The window from which the owner has published it again since this aggregator's start, until that reaches back
    /// to the horizon.
    pub restoring: Option<Window>,
}

impl Debt {
    /// Of a feeder whose region this aggregator has just taken.
    pub fn of_everything(window: Window) -> Self {
        let mut debt = Self { restoring: Some(Window::NEVER), ..Self::default() };
        debt.open_gap(window, []).lack(&(settled_before(window)..window.plus(AHEAD_WINDOWS)));
        debt
    }

    pub fn is_paid(&self) -> bool {
        let Self { gap: None, withheld: None, unfilled: None, restoring: None, parting, replaced, handed_on } =
            self
        else {
            return false;
        };
        parting.0.is_empty() && replaced.is_empty() && handed_on.is_empty()
    }

    pub fn has_gap(&self) -> bool {
        self.gap.is_some()
    }

    /// The gateways whose word it waits for, beside the holders that the catalogue names.
    pub fn gateways(&self) -> impl Iterator<Item = u16> {
        let of_gap = self.gap.iter().flat_map(|gap| gap.formers.keys().chain(gap.pairs.keys().flatten()));
        of_gap
            .chain(&self.parting.0)
            .chain(self.parting.1.iter().chain(self.replaced.keys()).flatten())
            .copied()
    }

    /// In a map that was skipped, any of the `unseen` gateways may have owned it too.
    pub fn on_move(&mut self, [was, is]: [&Placement; 2], unseen: &[u16], window: Window) {
        let (formers, pair) = (unseen.iter().copied().chain([was.owner]), [was.owner, was.copy]);
        let gap = self.open_gap(window, [pair]);
        gap.add_formers(formers.clone());
        // The owner lacks what such a pair has. A backlog that it saves is counted only once it has that too.
        if let Some(&until) = gap.pairs.iter().filter(|it| !it.0.contains(&is.owner)).map(|it| it.1).max() {
            gap.lack(&(settled_before(window)..until.plus(PARTING_WINDOWS)));
        }
        self.parting.0.extend(formers);
        self.parting.1.insert(pair);
        self.replaced.insert(pair, Replaced { epoch: is.epoch, idle_since: None });
    }

    /// Takes the catalogue's `recent` tenures. One with no holder at hand may have readings that owner and copy lack.
    pub fn on_tenures<'a>(
        &mut self,
        recent: impl Iterator<Item = &'a Tenure> + Clone,
        (is_down, is_at_hand): (impl Fn(&u16) -> bool, impl Fn(&u16) -> bool),
        window: Window,
    ) {
        let covers =
            |old: &Tenure, new: &Tenure| old.holders == new.holders && new.windows.end <= old.windows.end;
        self.handed_on.retain(|old| window < old.windows.end || recent.clone().any(|new| covers(old, new)));
        let Some(gap) = &mut self.gap else { return };
        let is_elsewhere = |it: &&Tenure| {
            !it.holders.iter().any(&is_at_hand) && !self.handed_on.iter().any(|old| covers(old, it))
        };
        let until = recent.clone().filter(is_elsewhere).map(|it| it.windows.end).max();
        gap.away_until = match gap.away_until {
            // A tenure whose holder is at hand again gets no later end than this.
            Some(known) => until.or(Some(known.min(window.plus(SPAN_WINDOWS + PARTING_WINDOWS)))),
            None => until.filter(|_| recent.filter(is_elsewhere).any(|it| it.holders.iter().all(&is_down))),
        };
        match (&mut gap.elsewhere, until) {
            (Some(known), _) => known.end = until.unwrap_or(known.end.min(gap.until)),
            (unknown, _) => *unknown = until.map(|until| settled_before(window)..until),
        }
    }

    /// The time is tentative, or has been until now.
    pub fn on_tentative_time(&mut self, window: Window) {
        if let Some(gap) = &mut self.gap
            && (gap.lacking.is_some() || gap.elsewhere.is_some())
            && (gap.gathered.is_none() || gap.undated.is_some())
        {
            let ends = gap.lacking.iter().chain(&gap.elsewhere).map(|it| it.end);
            widen(&mut gap.undated, &(ends.fold(gap.until, Window::min)..window.plus(1)));
        }
    }

    /// The owner of a replaced `pair` may have saved windows up to `newest` with its copy, and published them.
    pub fn on_stray(&mut self, pair: Pair, newest: Window) {
        self.open_gap(newest, [pair]).add_formers([pair[0]]);
    }

    /// Call it before a word of `gateway` is taken. A pair that was silent until now may have saved anything meanwhile.
    pub fn before_word(&mut self, gateway: u16, heard: Heard) {
        let returning = self.silent_pairs(heard, |pair| pair.contains(&gateway));
        for (pair, _) in Vec::from_iter(returning) {
            self.on_stray(pair, heard.window);
        }
    }

    /// A gateway that has restarted doesn't remember what it had published.
    pub fn on_restart(&mut self, gateway: u16, placed: &Placement, lacks_from: Window, window: Window) {
        self.end_partings(window, |former| former == gateway);
        if placed.owner == gateway {
            let gap = self.open_gap(window, [[placed.owner, placed.copy]]);
            gap.lack(&(lacks_from..window.plus(AHEAD_WINDOWS)));
        }
    }

    /// A piece of the stream of `gateway` was lost.
    pub fn on_loss(&mut self, gateway: u16, lacks_from: Window, window: Window) {
        if let Some(gap) = self.gap.as_mut().filter(|gap| gap.formers.contains_key(&gateway)) {
            gap.lack(&(lacks_from..window.plus(AHEAD_WINDOWS)));
        }
    }

    /// Ends the pairs and partings that the newest word of `gateway` shows to be over. That names a commit of each
    /// former owner which still `commits`.
    pub fn after_word(
        &mut self,
        (feeder, placed): (FeederId, &Placement),
        gateway: u16,
        (was_heard, commits): (bool, impl Fn(u16) -> bool),
        Heard { streams, now, window, .. }: Heard,
    ) {
        self.replaced.retain(|&[owner, copy], pair| {
            if copy == gateway {
                let idle_since = pair.idle_since.filter(|_| was_heard && !commits(owner)).unwrap_or(now);
                pair.idle_since = Some(idle_since);
                return now.since(idle_since) < OVER_AFTER;
            }
            owner != gateway
                || streams[&owner].pause(now).is_none()
                || streams[&owner].is_parting(feeder, pair.epoch, now)
        });
        if placed.owner == gateway {
            self.end_partings(window, |former| {
                former == gateway
                    || streams.get(&former).is_none_or(|it| !it.is_parting(feeder, placed.epoch, now))
            });
        }
    }

    /// A former owner can't know what its successor has published. That is all only if no gap is open, and the
    /// successor has nothing left to compare.
    pub fn on_withheld(
        &mut self,
        (feeder, placed): (FeederId, &Placement),
        gateway: u16,
        windows: &Range<Window>,
        Heard { epoch, streams, now, .. }: Heard,
    ) {
        let (by_owner, epochs) = (gateway == placed.owner, placed.epoch..=epoch);
        let cleared = streams.get(&placed.owner).and_then(|owner| owner.has_cleared(feeder, now, &epochs));
        if by_owner || cleared.is_none() {
            widen(&mut self.withheld, windows);
        }
        if let Some(gap) = self.gap.as_mut().filter(|_| !by_owner) {
            gap.until = gap.until.max(windows.end);
            gap.lack(windows);
        }
    }

    /// Takes what the newest word of the feeder's owner proves. If that ends `restoring`, it returns its last value.
    pub fn settle(
        &mut self,
        (feeder, placed): (FeederId, &Placement),
        catalogue: &Catalogue,
        Heard { map, epoch, streams, now, window }: Heard,
    ) -> Option<Window> {
        let (owner, kept_from) = (&streams[&placed.owner], republished_from(window));
        // Other feeders may have moved since a word was sent.
        let epochs = &(placed.epoch..=epoch);
        let word = owner.word(now, epochs)?;
        let cleared_from = word.cleared_from(feeder)?;
        let is_compared = cleared_from == Window(0);
        // Earlier windows may leave the owner's ledger without having been compared.
        let compared_from = if is_compared { cleared_from } else { cleared_from.max(kept_from) };
        let still_withheld = word.withheld.iter().find(|(named, _)| *named == feeder).map(|(_, it)| it.end);
        let withheld_until = compared_from.max(still_withheld.unwrap_or_default());
        if let Some(windows) =
            self.withheld.as_ref().filter(|it| it.start < kept_from && withheld_until < kept_from)
        {
            self.unfilled = self.unfilled.max(Some(windows.end.min(kept_from)));
        }
        cut(&mut self.withheld, withheld_until);
        // Until the catalogue has checked a boot, nobody knows what the gateway has lost.
        let cleared = |gateway: &u16| {
            let checked = catalogue.disks.get(gateway).map(|disk| disk.stamp.boot);
            let feed = streams.get(gateway).filter(|feed| checked.is_none() || checked == feed.boot())?;
            // What the owner has needs no passing on.
            if *gateway == placed.owner { Some(word.time) } else { feed.has_cleared(feeder, now, epochs) }
        };
        let (compared, recent) = (cleared(&placed.owner)?, kept_from..Window::NEVER);
        let is_refilled = is_compared && owner.whole_from <= window.minus(HORIZON_WINDOWS);
        let is_gathered = |gap: &Gap| gap.gathered.is_some_and(|at| at <= compared);

        // An earlier life may have shown what a former holder has yet to hand over. Nobody waits for one that is away.
        let is_away = |set: &[u16]| !set.iter().any(|it| is_up(map, *it));
        let mut restored = None;
        if let Some(from) = &mut self.restoring
            && (self.gap.as_ref().is_none_or(is_gathered) || catalogue.holders(feeder, &recent).any(is_away))
        {
            *from = owner.whole_from.max(compared_from).max(kept_from).min(*from);
            restored = self.restoring.take_if(|_| is_refilled);
        }

        let Some(gap) = &mut self.gap else { return restored };
        // Owner and copy agree on too little if both gateways that have a reading are away.
        if gap.gathered.is_none() && placed.epoch <= catalogue.version {
            // Two that have left have handed everything on, or the catalogue names the loss.
            let pairs = gap.pairs.keys().filter(|pair| pair.iter().any(|it| is_member(map, *it)));
            let mut sets = catalogue.holders(feeder, &recent).chain(pairs.map(|pair| &pair[..]));
            let first_cleared = |set: &[u16]| set.iter().filter_map(cleared).min();
            gap.gathered = sets.try_fold(ClusterTime(0), |all, set| Some(all.max(first_cleared(set)?)));
        }
        if is_gathered(gap) {
            let unheard = gap.formers.keys().filter_map(|it| Some(streams.get(it)?.lacks_from(now, window)));
            let lacking = gap.lacking.iter().chain(&gap.elsewhere).map(|it| it.start);
            if is_refilled && lacking.chain(unheard).any(|from| from < kept_from) {
                self.unfilled = self.unfilled.max(Some(gap.until.min(kept_from)));
            }
            gap.close_from(compared_from, owner.whole_from);
            if self.gap.take_if(|_| is_refilled).is_some() {
                self.handed_on = catalogue.tenures(feeder).iter().rev().skip(1).cloned().collect();
                // One that is about to end gets no later end than this.
                let open = self.handed_on.iter_mut().filter(|it| it.windows.end == Window::NEVER);
                open.for_each(|it| it.windows.end = window.plus(SPAN_WINDOWS + PARTING_WINDOWS));
            }
        }
        restored
    }

    pub fn doubts(&self, heard: Heard, mut add: impl FnMut(StaleCause, Range<Window>)) {
        let Heard { streams, now, window, .. } = heard;
        let lacking =
            |it| streams.get(it).map_or(settled_before(window), |feed| feed.lacks_from(now, window));
        if let Some(gap) = &self.gap {
            gap.formers.iter().for_each(|(former, until)| add(StaleCause::Handover, lacking(former)..*until));
            for windows in gap.lacking.iter().chain(&gap.elsewhere) {
                add(StaleCause::Handover, windows.start..windows.end.min(gap.until));
            }
            // These were marked while the holders were down, and stay so until those have passed on what they have.
            let later = gap.away_until.filter(|end| *end > gap.until);
            later.into_iter().for_each(|end| add(StaleCause::CopiesAway, gap.until..end));
            gap.undated.iter().for_each(|it| add(StaleCause::Handover, it.clone()));
        }
        self.parting.0.iter().for_each(|former| add(StaleCause::Handover, lacking(former)..window.plus(1)));
        self.withheld.iter().for_each(|it| add(StaleCause::Handover, it.clone()));
        self.unfilled.iter().for_each(|it| add(StaleCause::CatchingUp, Window(0)..*it));
        self.silent_pairs(heard, |_| true)
            .for_each(|(_, from)| add(StaleCause::CopiesAway, from..Window::NEVER));
    }

    /// Forgets the windows that have left memory, and the gateways that have left the cluster.
    pub fn forget(&mut self, map: &ClusterMap, window: Window) {
        let end = |gap: &Gap| gap.undated.iter().fold(gap.until, |end, it| end.max(it.end));
        self.gap.take_if(|gap| end(gap).plus(KEPT_WINDOWS) <= window);
        self.unfilled.take_if(|until| until.plus(KEPT_WINDOWS) <= window);
        self.replaced.retain(|pair, _| pair.iter().all(|it| is_member(map, *it)));
    }

    /// The `chosen` pairs of which neither is heard, each with the first window that it may have saved unnoticed.
    fn silent_pairs(
        &self,
        Heard { streams, now, window, .. }: Heard,
        chosen: impl Fn(&&Pair) -> bool,
    ) -> impl Iterator<Item = (Pair, Window)> {
        let silent_from = move |it| streams.get(&it).map_or(Window(0), |feed| feed.silent_from(now, window));
        let pairs = self.replaced.keys().filter(chosen);
        let pairs = pairs.map(move |it| (*it, silent_from(it[0]).max(silent_from(it[1]))));
        pairs.filter(|(_, from)| *from != Window::NEVER)
    }

    fn open_gap(&mut self, window: Window, pairs: impl IntoIterator<Item = Pair>) -> &mut Gap {
        let gap = self.gap.get_or_insert_default();
        (gap.until, gap.gathered) = (gap.until.max(window.plus(1)), None);
        gap.pairs.extend(pairs.into_iter().map(|pair| (pair, gap.until)));
        gap
    }

    /// Turns into a gap what may be lacking from the former owners that have `ended`.
    fn end_partings(&mut self, window: Window, ended: impl Fn(u16) -> bool) {
        let (formers, pairs) = &mut self.parting;
        let gone = Vec::from_iter(formers.extract_if(.., |former| ended(*former)));
        if !gone.is_empty() {
            let pairs = if formers.is_empty() { std::mem::take(pairs) } else { pairs.clone() };
            self.open_gap(window, pairs).add_formers(gone);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Window = Window(1_000_000);

    #[test]
    fn windows_after_the_return_of_two_holders_stay_marked_until_those_have_passed_their_readings_on() {
        let (nodes, placements, owners) = Default::default();
        let settings = nordlicht_core::Settings::new(1, Default::default());
        let map = &ClusterMap { version: 0, nodes, placements, owners, roster_version: 0, settings };
        let streams = &BTreeMap::new();
        let tenure =
            |end| [Tenure { holders: [0, 1].into(), windows: NOW.minus(100)..end, formers: Vec::new() }];
        for (were_down, is_at_hand) in [(true, false), (true, true), (false, false)] {
            let mut debt = Debt::default();
            debt.on_stray([0, 1], NOW);
            debt.on_tenures(tenure(Window::NEVER).iter(), (|_: &u16| were_down, |_: &u16| false), NOW);
            debt.on_tenures(tenure(NOW.plus(50)).iter(), (|_: &u16| false, |_: &u16| is_at_hand), NOW);
            let marked = [NOW.plus(5), NOW.plus(1000)].map(|window| {
                let (heard, mut is_marked) = (Heard { map, epoch: 0, streams, now: Mono(0), window }, false);
                debt.doubts(heard, |_, windows| is_marked |= windows.contains(&window));
                is_marked
            });
            assert_eq!(marked, [were_down, false]);
        }
    }
}
