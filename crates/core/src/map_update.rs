//! The map and the roster's counts, as the changes since a version that a node has.

use std::sync::Arc;

use nordlicht_wire::FeederId;
use serde::{Deserialize, Serialize};

use crate::products::{Amendment, Schedules};
use crate::roster::Roll;
use crate::safeguards::Safeguards;
use crate::{ClusterMap, NodeId, NodeInfo, Owners, Placement, Role, Roster, Settings};

/// A version alone could name two maps, if the coordinators have lost entries of their log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MapId {
    pub version: u64,
    pub checksum: u32,
}

/// A map, and the roster that goes with it.
#[derive(Clone, Debug)]
pub struct Edition {
    pub id: MapId,
    pub map: Arc<ClusterMap>,
    pub roster: Arc<Roster>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MapUpdate {
    /// None if it has everything.
    base: Option<MapId>,
    pub id: MapId,
    roster_version: u64,
    /// None for a node that has been removed.
    nodes: Vec<(NodeId, Option<NodeInfo>)>,
    placements: Vec<(FeederId, Placement)>,
    /// Without their tables.
    rolls: Vec<(FeederId, Roll)>,
    owners: Option<Vec<Owners>>,
    /// Without the schedules, which are large and seldom change.
    settings: Option<Settings>,
    /// Those that have changed, unless [`Amendment`]s come with it.
    schedules: Schedules,
    /// If they have changed. They are sent behind the update, where a node of 0.5.1 doesn't look.
    #[serde(skip)]
    pub safeguards: Option<Safeguards>,
}

impl MapUpdate {
    /// For a node of this role. Only aggregators get [headcounts](Roll::counts), and gateways and relays no schedules.
    pub fn between(old: Option<&Edition>, new: &Edition, role: Role) -> Self {
        let with_headcounts = role == Role::Aggregator;
        let ClusterMap { version: _, nodes, placements, owners, roster_version, settings } = &*new.map;
        let old_map = old.map(|old| &*old.map);
        let changed =
            nodes.iter().filter(|(node, info)| old_map.and_then(|it| it.nodes.get(node)) != Some(info));
        let removed = old_map.into_iter().flat_map(|it| it.nodes.keys()).filter(|it| !nodes.contains_key(it));
        let moved = changes(old_map.map_or(&[], |it| &it.placements), placements, |it| *it);
        let old_rolls = old.map_or(&[][..], |old| old.roster.feeders());
        let recounted = changes(old_rolls, new.roster.feeders(), |it| (it.revision(), it.headcounts().len()));
        let are_new = |it: &&Safeguards| old_map.is_none_or(|old| old.settings.safeguards != **it);
        let safeguards = Some(&settings.safeguards).filter(are_new).cloned();
        let apart = |settings: &Settings| {
            let mut rest = Settings { safeguards: Safeguards::default(), ..settings.clone() };
            (std::mem::take(&mut rest.schedules), rest)
        };
        let (schedules, settings) = apart(settings);
        let (old_schedules, old_settings) = old_map.map(|it| apart(&it.settings)).unzip();
        Self {
            base: old.map(|old| old.id),
            id: new.id,
            roster_version: *roster_version,
            nodes: (changed.map(|(node, info)| (*node, Some(info.clone()))))
                .chain(removed.map(|node| (*node, None)))
                .collect(),
            placements: moved.map(|(feeder, placement)| (feeder, *placement)).collect(),
            rolls: recounted.map(|(feeder, roll)| (feeder, roll.counts(with_headcounts))).collect(),
            owners: old_map.is_none_or(|it| it.owners != *owners).then(|| owners.clone()),
            settings: Some(settings).filter(|it| Some(it) != old_settings.as_ref()),
            schedules: match role {
                Role::Gateway | Role::Relay => Schedules::default(),
                _ => schedules.changes_since(&old_schedules.unwrap_or_default()),
            },
            safeguards,
        }
    }

    /// With the safeguards that came behind it.
    pub fn with(self, safeguards: Option<Safeguards>) -> Self {
        Self { safeguards, ..self }
    }

    /// Takes its schedules out, and gives just the quarters in which they differ from those of its base, `old`.
    pub fn take_amendments(&mut self, old: Option<&Edition>) -> Vec<Amendment> {
        let old = old.map(|it| it.map.settings.schedules.clone()).unwrap_or_default();
        old.clone().patched(std::mem::take(&mut self.schedules)).amendments_since(&old)
    }

    /// None if it is for another base. The roster keeps the tables that `held` has.
    pub fn apply(self, held: Option<&Edition>) -> Option<Edition> {
        self.apply_with(&[], held)
    }

    pub fn apply_with(self, amendments: &[Amendment], held: Option<&Edition>) -> Option<Edition> {
        let base = match self.base {
            Some(id) => Some(held.filter(|held| held.id == id)?),
            None => None,
        };
        let mut nodes = base.map(|base| base.map.nodes.clone()).unwrap_or_default();
        for (node, info) in self.nodes {
            match info {
                Some(info) => nodes.insert(node, info),
                None => nodes.remove(&node),
            };
        }
        let schedules = base.map(|base| base.map.settings.schedules.clone()).unwrap_or_default();
        let settings = self.settings.or_else(|| Some(base?.map.settings.clone()))?;
        let safeguards = self.safeguards.or_else(|| Some(base?.map.settings.safeguards.clone()));
        let map = ClusterMap {
            version: self.id.version,
            nodes,
            placements: patched(base.map_or(&[], |base| &base.map.placements), self.placements)?,
            owners: self.owners.or_else(|| Some(base?.map.owners.clone()))?,
            roster_version: self.roster_version,
            settings: Settings {
                schedules: schedules.patched(self.schedules).amended(amendments)?,
                safeguards: safeguards.unwrap_or_default(),
                ..settings
            },
        };
        let roster = match base.filter(|base| base.roster.version == self.roster_version) {
            Some(base) => base.roster.clone(),
            None => {
                let table = |feeder| held?.roster.table(feeder).cloned();
                let rolls =
                    self.rolls.into_iter().map(|(feeder, roll)| (feeder, roll.with_table(table(feeder))));
                let rolls = patched(base.map_or(&[], |base| base.roster.feeders()), rolls)?;
                Arc::new(Roster::new(self.roster_version, rolls))
            }
        };
        (map.placements.len() == roster.feeders().len()).then(|| Edition {
            id: self.id,
            map: map.into(),
            roster,
        })
    }
}

fn changes<'a, T, K: PartialEq>(
    old: &'a [T],
    new: &'a [T],
    key: impl Fn(&T) -> K,
) -> impl Iterator<Item = (FeederId, &'a T)> {
    let all = (0..=FeederId::MAX).zip(new);
    all.filter(move |(feeder, item)| old.get(usize::from(*feeder)).is_none_or(|old| key(old) != key(item)))
}

/// Feeders are only ever added, at the end.
fn patched<T: Clone>(old: &[T], changes: impl IntoIterator<Item = (FeederId, T)>) -> Option<Vec<T>> {
    let mut new = old.to_vec();
    for (feeder, item) in changes {
        if usize::from(feeder) == new.len() {
            new.push(item);
        } else {
            *new.get_mut(usize::from(feeder))? = item;
        }
    }
    Some(new)
}
