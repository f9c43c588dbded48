//! Who seals which feeders of one period, from whose logs, and how soon.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use nordlicht_core::ClusterTime;
use nordlicht_core::catalogue::{File, FileId, SALVAGED, settled_before};
use nordlicht_core::message::sealed::CopyJob;
use nordlicht_state::Cluster;
use nordlicht_wire::{FeederId, Window};

use super::Surveys;
use super::attempt::{Attempt, is_at_hand};
use super::backlog::Logged;
use super::cuts::needs_a_file;
use crate::catalogue::gateways::States;

/// One period, in one round.
pub struct Choice<'a> {
    pub at: ClusterTime,
    pub windows: Range<Window>,
    /// Work that nothing waits for may take so many windows, from when the period has settled.
    pub spread: u64,
    pub cluster: &'a Cluster,
    pub states: &'a States<'a>,
    pub surveys: &'a Surveys<'a>,
    /// The gateways that run, and whose surveys are still worth a wait.
    pub expected: &'a BTreeSet<u16>,
    pub ailing: &'a BTreeSet<u16>,
    /// Those that may not seal alone just now.
    pub paused: &'a BTreeMap<u16, ClusterTime>,
    /// Those whose logs are to be sealed without delay.
    pub pressed: &'a BTreeSet<u16>,
}

/// What the feeders of one new file have in common.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Kind {
    sealers: Vec<u16>,
    /// The listed files that have them. Lost ones count too, so that the catalogue can tell when one is made up for.
    files: Vec<FileId>,
    late: Vec<(Window, Window)>,
}

impl Choice<'_> {
    /// For the feeders that `are_free` of other attempts. Their ids have yet to be numbered.
    pub fn attempts(&self, logged: &Logged, are_free: impl Fn(FeederId) -> bool) -> Vec<Attempt> {
        let catalogue = &self.cluster.catalogue;
        let mut groups = BTreeMap::<Kind, (Vec<FeederId>, BTreeSet<u16>)>::new();
        for (&feeder, gateways) in logged.iter().filter(|(feeder, _)| are_free(**feeder)) {
            let files = catalogue.files_in(&self.windows).filter(|file| file.has_feeder(feeder));
            let files = Vec::from_iter(files.map(|file| file.id));
            let chosen = if files.is_empty() { self.first(feeder, gateways) } else { self.alone(gateways) };
            let Some((sealers, sources)) = chosen else { continue };
            let late = catalogue.late_times(feeder, &self.windows);
            let group = groups.entry(Kind { sealers, files, late }).or_default();
            group.0.push(feeder);
            group.1.extend(sources);
        }
        let attempt = |(kind, (feeders, sources))| self.attempt(kind, feeders, sources, logged);
        groups.into_iter().filter_map(attempt).collect()
    }

    /// When the work on these feeders has to be done.
    pub fn due<'a>(&self, feeders: &[FeederId], sources: impl IntoIterator<Item = &'a u16>) -> ClusterTime {
        let catalogue = &self.cluster.catalogue;
        let is_urgent = |feeder: &FeederId| {
            let own = Vec::from_iter(catalogue.tenures_in(*feeder, &self.windows).cloned());
            own.is_empty() || own.iter().any(|it| needs_a_file(it, &own, self.states))
        };
        if sources.into_iter().any(|it| self.pressed.contains(it)) || feeders.iter().any(is_urgent) {
            return self.at;
        }
        let left = self.windows.end.plus(self.spread).minus(settled_before(self.at.window()).0);
        ClusterTime(self.at.0 + left.start_ms() * 1000)
    }

    fn has_surveyed(&self, gateway: &u16) -> bool {
        self.surveys.get(gateway).is_some_and(|survey| survey.until >= self.windows.end)
    }

    fn can_write(&self, gateway: &u16) -> bool {
        self.has_surveyed(gateway) && self.states.present(*gateway).is_some_and(|it| !it.disk_failed)
    }

    /// Whether misfits stand for its log here, which then can neither give readings to another nor take any.
    fn has_misfits(&self, gateway: &u16) -> bool {
        self.cluster.catalogue.misfits(*gateway).next().is_some()
            && self.states.present(*gateway).is_none_or(|it| self.windows.start < it.log_from)
    }

    /// One of the `gateways` seals what its own log has beyond the listed files. Repair makes the second copy.
    fn alone(&self, gateways: &[u16]) -> Option<(Vec<u16>, BTreeSet<u16>)> {
        let able = gateways.iter().filter(|it| self.can_write(it) && !self.paused.contains_key(it));
        able.min_by_key(|it| self.ailing.contains(it)).map(|&it| (vec![it], [it].into()))
    }

    /// The sealers and the sources of a feeder's first file, which these `gateways` have readings for.
    fn first(&self, feeder: FeederId, gateways: &[u16]) -> Option<(Vec<u16>, BTreeSet<u16>)> {
        let catalogue = &self.cluster.catalogue;
        let tenures = || catalogue.tenures_in(feeder, &self.windows);
        let all = tenures().flat_map(|it| &it.holders).chain(gateways).copied();
        let (mut sources, away): (BTreeSet<_>, _) = all.partition(|it| self.has_surveyed(it));
        // A holder that has trimmed under other coordinators can't speak for its tenure.
        sources.retain(|it| catalogue.trimmable(*it) < self.windows.end && !self.has_misfits(it));
        // A stand-in has to fetch the whole period, and the holder then has to compare it.
        let may_return = away.iter().any(|it| !self.states.is_lost(*it));
        if !away.is_disjoint(self.expected) || may_return && self.at < self.due(&[feeder], &sources) {
            return None;
        }
        for gateway in self.ailing {
            let is_other = |it: &u16| it != gateway && sources.contains(it);
            if tenures().all(|it| !it.holders.contains(gateway) || it.holders.iter().any(is_other)) {
                sources.remove(gateway);
            }
        }
        if sources.is_empty() {
            return self.alone(gateways);
        }
        let is_fit = |it: &&u16| {
            catalogue.trimmable(**it) <= self.windows.start
                && !self.ailing.contains(it)
                && !self.has_misfits(it)
        };
        let is_safe = |pair: &Vec<u16>| self.states.are_safe(pair.iter().copied());
        let among_sources = self.pair(feeder, &sources, sources.iter().filter(is_fit)).filter(is_safe);
        match among_sources.or_else(|| self.pair(feeder, &sources, self.surveys.keys().filter(is_fit))) {
            Some(pair) => Some((pair, sources)),
            // The others ail, or have trimmed their logs. If none can write, the file would have no second copy.
            None => self.pair(feeder, &sources, self.surveys.keys()).and_then(|_| self.alone(gateways)),
        }
    }

    /// Two `candidates` in rising order, in two sites if possible: those that have most of the feeder's period, and else its holders of today.
    fn pair<'a>(
        &self,
        feeder: FeederId,
        sources: &BTreeSet<u16>,
        candidates: impl Iterator<Item = &'a u16> + Clone,
    ) -> Option<Vec<u16>> {
        let Self { windows, states, cluster: Cluster { map, catalogue, .. }, .. } = self;
        let held = |gateway: u16| -> u64 {
            let own = catalogue.tenures_in(feeder, windows).filter(|it| it.holders.contains(&gateway));
            own.map(|it| it.windows.end.min(windows.end).0 - it.windows.start.max(windows.start).0).sum()
        };
        let best = |first: Option<u16>| {
            let is_apart =
                |it: &u16| first.is_none_or(|first| first != *it && !states.share_a_machine(first, *it));
            let able = candidates.clone().copied().filter(|it| self.can_write(it) && is_apart(it));
            able.max_by_key(|&gateway| {
                (
                    !self.ailing.contains(&gateway),
                    first.is_some_and(|first| states.adds_a_site(gateway, &[first])),
                    states.stays(gateway),
                    held(gateway),
                    sources.contains(&gateway),
                    map.placement(feeder).is_some_and(|it| [it.owner, it.copy].contains(&gateway)),
                )
            })
        };
        let first = best(None)?;
        let second = best(Some(first))?;
        Some(vec![first.min(second), first.max(second)])
    }

    /// None while a file that it has to leave out can't be fetched.
    fn attempt(
        &self,
        Kind { sealers, files, .. }: Kind,
        feeders: Vec<FeederId>,
        mut sources: BTreeSet<u16>,
        logged: &Logged,
    ) -> Option<Attempt> {
        let Self { at, states, cluster: Cluster { catalogue, .. }, .. } = self;
        let listed = files.iter().filter_map(|id| catalogue.file(*id)).filter(|it| !it.holders.is_empty());
        let fetch = |file: &File| {
            let holders = Vec::from_iter(file.holders.iter().filter(|it| states.present(**it).is_some()));
            let source = **holders.get(at.ms() as usize / 1000 % holders.len().max(1))?;
            Some(CopyJob { file: file.id, seal: file.seal, source })
        };
        let lacking = listed.clone().filter(|file| !is_at_hand(file, sealers[0], catalogue, states));
        let copies = lacking.map(fetch).collect::<Option<_>>()?;
        // Only the first supplement after it may leave anything out, so the next takes the rest.
        let newest = files.iter().rfind(|id| id.number() != SALVAGED).and_then(|id| catalogue.file(*id));
        let is_short = |id| catalogue.damage.salvaged.get(id).is_none_or(|it| !it.lost_feeders.is_empty());
        let lost = newest.filter(|file| file.holders.is_empty() && is_short(&file.id));
        // A stand-in may have fetched readings for an earlier attempt.
        sources.extend(&sealers);
        let is_keeper = |it: &u16| {
            states.adds_a_site(*it, &sealers) && feeders.iter().any(|feeder| logged[feeder].contains(it))
        };
        Some(Attempt {
            id: FileId::new(self.windows.clone(), at.ms(), 0),
            due: if sealers.len() == 1 { *at } else { self.due(&feeders, &sources) },
            keepers: sources.iter().copied().filter(is_keeper).collect(),
            sources: sources.iter().map(|it| (*it, catalogue.disks[it].stamp.boot)).collect(),
            without: listed.map(|file| (file.id, file.seal)).collect(),
            feeders: feeders.into(),
            sealers,
            copies,
            makes_up: lost.map(|file| file.seal),
            began: *at,
            agreed: None,
        })
    }
}
