//! Which regions' commands depend on a change of the settings. Only their leases need it.

use std::collections::BTreeSet;

use nordlicht_core::Settings;
use nordlicht_wire::RegionId;

use crate::State;

impl State {
    /// Says of each region whether its commands may depend on a change of the settings since `old`.
    pub fn changes_since(&self, old: &Self) -> impl Fn(RegionId) -> bool + use<> {
        let some = some_regions(old, self);
        move |region| some.as_ref().is_none_or(|regions| regions.contains(&region))
    }
}

/// None if it may be any.
fn some_regions(old: &State, new: &State) -> Option<BTreeSet<RegionId>> {
    let (before, cluster) = (&old.cluster.as_ref()?.map.settings, new.cluster.as_ref()?);
    let after = &cluster.map.settings;
    // A controller may have a version in between, with an order that the next has taken back, or one of another history.
    if after.version == before.version
        || new.settings_before != before.version
        || new.history.began() != old.history.began()
    {
        return None;
    }
    let common = |settings: &Settings| Settings {
        version: 0,
        regions: Vec::new(),
        feeder_limits_w: Default::default(),
        schedules: Default::default(),
        revoked_tokens: BTreeSet::new(),
        lapsed_tokens: 0,
        safeguards: Default::default(),
        ..settings.clone()
    };
    let own = (0..after.regions.len() as RegionId).filter(|&id| {
        before.regions.get(usize::from(id)) != after.regions.get(usize::from(id))
            || before.safeguards.quorum(id) != after.safeguards.quorum(id)
            || before.schedules.of(id) != after.schedules.of(id)
    });
    let limits = [&before.feeder_limits_w, &after.feeder_limits_w];
    let limited = limits.iter().flat_map(|it| it.keys()).filter(|it| limits[0].get(it) != limits[1].get(it));
    let limited = limited.filter_map(|feeder| Some(cluster.roster.roll(*feeder)?.region));
    (common(before) == common(after)).then(|| own.chain(limited).collect())
}
