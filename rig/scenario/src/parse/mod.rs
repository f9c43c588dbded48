//! From a scenario's text to a checked [`Scenario`].

mod fault;
mod fleet;
mod grid;
mod table;

use std::path::{Path, PathBuf};

use nordlicht_core::Role;
use table::{Result, Source, Table};
use toml::de::DeTable;

use crate::{Cluster, CoreGroup, History, Recovery, Scenario, Unsealed};

/// One day.
const MAX_SECONDS: f64 = 86_400.0;

#[derive(Debug, thiserror::Error)]
#[error("{}{}: {cause}", file.display(), line.map_or(String::new(), |line| format!(":{line}")))]
pub struct Error {
    pub file: PathBuf,
    pub line: Option<usize>,
    pub cause: String,
}

pub(crate) fn scenario(text: &str, path: &Path) -> Result<Scenario> {
    let source = Source { path, text };
    let document = DeTable::parse(text)
        .map_err(|error| source.error(error.span().map_or(0, |span| span.start), error.message()))?;
    let top = Table { source, name: "a scenario".into(), offset: 0, entries: document.get_ref() };
    top.allow(&[
        "seed",
        "duration_s",
        "retention_s",
        "repair_after_s",
        "history",
        "unsealed",
        "cluster",
        "cores",
        "recovery",
        "fleet",
        "grid",
        "fault",
    ])?;
    let seed = top.need("seed", Table::get)?;
    let duration_s = top.need_within("duration_s", 0.2..=MAX_SECONDS)?;
    // Nothing may be deleted while a late reading can still change its window.
    let retention_s = top.within("retention_s", 600..=MAX_SECONDS as u64)?;
    let repair_after_s = top.within("repair_after_s", 0.0..=30.0 * MAX_SECONDS)?;
    let history = top.table("history")?.as_ref().map(history).transpose()?;
    let unsealed = top.table("unsealed")?.as_ref().map(unsealed).transpose()?;
    top.ensure(
        history.is_none() || unsealed.is_none(),
        "unsealed",
        "give `history` or `unsealed`, not both",
    )?;
    let cluster = cluster(&top.need("cluster", Table::table)?)?;
    let cores = top.table("cores")?.as_ref().map_or(Ok(Vec::new()), cores)?;
    let fleet = fleet::fleet(&top.need("fleet", Table::table)?, seed)?;
    let grid = grid::grid(&top.tables("grid")?, &fleet, duration_s)?;
    let mut scenario = Scenario {
        seed,
        duration_s,
        retention_s,
        repair_after_s,
        history,
        unsealed,
        cluster,
        cores,
        recovery: Recovery::default(),
        fleet,
        grid,
        faults: Vec::new(),
    };
    for table in top.tables("fault")? {
        scenario.faults.push(fault::fault(table, &scenario)?);
    }
    if let Some(table) = top.table("recovery")? {
        scenario.recovery = recovery(&table, &scenario)?;
    }
    Ok(scenario)
}

fn recovery(table: &Table, scenario: &Scenario) -> Result<Recovery> {
    table.allow(&["live_again_s", "drained_s", "goodput_share", "growth_mb"])?;
    let comparable = !scenario.faults.is_empty() && scenario.calm_s() >= 1.0;
    table.ensure(comparable, "", "`recovery` needs a fault, and at least 1 s of calm before the first")?;
    Ok(Recovery {
        live_again_s: table.within("live_again_s", 0.0..=MAX_SECONDS)?,
        drained_s: table.within("drained_s", 0.0..=MAX_SECONDS)?,
        goodput_share: table.within("goodput_share", 0.0..=100.0)?,
        growth_mb: table.within("growth_mb", 0.0..=1e6)?,
    })
}

fn history(table: &Table) -> Result<History> {
    table.allow(&["hours", "every_s"])?;
    let hours = table.need_within("hours", 0.0001..=24.0 * 366.0)?;
    Ok(History { hours, every_s: table.within("every_s", 0.2..=MAX_SECONDS)? })
}

fn unsealed(table: &Table) -> Result<Unsealed> {
    table.allow(&["horizon_s", "period_s"])?;
    let seconds = |key: &str, range| {
        let seconds: u64 = table.need_within(key, range)?;
        table.ensure(seconds.is_multiple_of(10), key, format!("`{key}` must be a multiple of 10"))?;
        Ok(seconds)
    };
    let horizon_s = seconds("horizon_s", 10..=Unsealed::HORIZON_S)?;
    Ok(Unsealed { horizon_s, period_s: seconds("period_s", 0..=Unsealed::PERIOD_S)? })
}

fn cluster(table: &Table) -> Result<Cluster> {
    table.allow(&[
        "gateways",
        "aggregators",
        "controllers",
        "relays",
        "coordinators",
        "sites",
        "site_rtt_ms",
    ])?;
    let cluster = Cluster {
        gateways: table.need_within("gateways", 1..=1000)?,
        aggregators: table.need_within("aggregators", 1..=100)?,
        controllers: table.need_within("controllers", 1..=100)?,
        relays: table.need_within("relays", 1..=100)?,
        coordinators: table.need_within("coordinators", 1..=9)?,
        sites: table.within("sites", 1..=100)?.unwrap_or(1),
        site_rtt_ms: table.within("site_rtt_ms", 0.0..=10_000.0)?.unwrap_or(0.0),
    };
    let apart = cluster.sites > 1 || cluster.site_rtt_ms == 0.0;
    table.ensure(apart, "site_rtt_ms", "`site_rtt_ms` needs `sites` of 2 or more")?;
    table.ensure(
        cluster.in_site(cluster.sites - 1).next().is_some(),
        "sites",
        format!("`sites` is {}, but no role has that many nodes, so a site would be empty", cluster.sites),
    )?;
    table.ensure(
        cluster.gateways >= 2,
        "gateways",
        "`gateways` must be 2 or more: a reading is acked once two have saved it",
    )?;
    Ok(cluster)
}

/// A group for each role that is named, and one for all `others` together.
fn cores(table: &Table) -> Result<Vec<CoreGroup>> {
    table.allow(&["gateways", "aggregators", "controllers", "relays", "coordinators", "others"])?;
    let key = |role: Role| format!("{}s", role.name());
    let others: Vec<_> = Role::ALL.into_iter().filter(|&role| !table.has(&key(role))).collect();
    let mut groups = Vec::new();
    for (name, roles) in
        Role::ALL.map(|role| (key(role), vec![role])).into_iter().chain([("others".into(), others)])
    {
        if let Some(cores) = table.within(&name, 1..=1024)? {
            table.ensure(!roles.is_empty(), &name, "`others` has no role left, since all five are named")?;
            groups.push(CoreGroup { name, roles, cores });
        }
    }
    Ok(groups)
}

/// The `at` and `until` of a grid entry or a fault.
fn times(table: &Table, duration_s: f64) -> Result<(f64, Option<f64>)> {
    let at = table.need_within("at", 0.0..=MAX_SECONDS)?;
    table.ensure(
        at <= duration_s,
        "at",
        format!("`at` is {at}, after the drill's end at `duration_s` = {duration_s}"),
    )?;
    let until = table.within("until", 0.0..=MAX_SECONDS)?;
    if let Some(until) = until {
        table.ensure(until > at, "until", format!("`until` is {until}, but must come after `at` = {at}"))?;
    }
    Ok((at, until))
}
