//! The `[[grid]]` entries.

use std::collections::{BTreeMap, BTreeSet};

use nordlicht_wire::FeederId;

use super::table::{Result, Table};
use super::{MAX_SECONDS, times};
use crate::{Fleet, Grid, GridEntry, Shape, Trace, Zone, recording};

/// Each kind of entry, and the keys that go with it.
const KINDS: [&[&str]; 4] =
    [&["hz", "ramp_s"], &["swing"], &["file", "column", "from_s", "speed"], &["island", "extra_delay_ms"]];
const COMMON: [&str; 4] = ["at", "until", "regions", "feeders"];

pub(super) fn grid(tables: &[Table], fleet: &Fleet, duration_s: f64) -> Result<Grid> {
    let mut entries =
        tables.iter().map(|table| entry(table, fleet, duration_s)).collect::<Result<Vec<_>>>()?;
    entries.sort_by(|a, b| a.0.at.total_cmp(&b.0.at));
    // Feeders of one region that the same entries name are one zone.
    let mut zones = BTreeMap::<_, BTreeSet<FeederId>>::new();
    for &feeder in entries.iter().flat_map(|entry| &entry.1) {
        let named_by: Vec<_> =
            (0..entries.len()).filter(|&entry| entries[entry].1.contains(&feeder)).collect();
        zones.entry((fleet.region(feeder), named_by)).or_default().insert(feeder);
    }
    let mut grid = Grid { regions: fleet.regions, parts: Vec::new(), entries: Vec::new() };
    for ((region, named_by), feeders) in zones {
        let zone = Zone::try_from(grid.zones()).ok().filter(|&zone| zone < Zone::MAX);
        let zone =
            zone.ok_or_else(|| tables[0].error("feeders", "there are too many regions and islands"))?;
        named_by.into_iter().for_each(|entry| _ = entries[entry].0.zones.insert(zone));
        grid.parts.push((region, feeders));
    }
    grid.entries = entries.into_iter().map(|entry| entry.0).collect();
    Ok(grid)
}

/// With the feeders that it names. Their zones are left to fill in.
fn entry(table: &Table, fleet: &Fleet, duration_s: f64) -> Result<(GridEntry, BTreeSet<FeederId>)> {
    table.allow(&[&COMMON[..], &KINDS.concat()].concat())?;
    let present: Vec<_> = KINDS.into_iter().filter(|keys| table.has(keys[0])).collect();
    let [keys] = present[..] else {
        let key = present.last().map_or("", |keys| keys[0]);
        return Err(
            table.error(key, "a [[grid]] entry needs exactly one of `hz`, `swing`, `file` and `island`")
        );
    };
    Table { name: format!("a [[grid]] entry with `{}`", keys[0]), ..*table }
        .allow(&[&COMMON[..], keys].concat())?;

    let (at, until) = times(table, duration_s)?;
    let regions = table.ids("regions", fleet.regions)?.unwrap_or_else(|| (0..fleet.regions).collect());
    let shape = match keys[0] {
        "hz" => step_or_ramp(table)?,
        "swing" => swing(&table.need("swing", Table::table)?)?,
        "file" => file(table, at, until.unwrap_or(duration_s))?,
        _ => island(table)?,
    };
    let Some(mut feeders) = table.ids("feeders", fleet.feeder_ids().end)? else {
        return Ok((GridEntry { at, until, zones: regions, shape }, BTreeSet::new()));
    };
    feeders.retain(|&feeder| regions.contains(&fleet.region(feeder)));
    table.ensure(!feeders.is_empty(), "feeders", "none of these `feeders` is in these `regions`")?;
    Ok((GridEntry { at, until, zones: BTreeSet::new(), shape }, feeders))
}

fn step_or_ramp(table: &Table) -> Result<Shape> {
    let hz = table.need_within("hz", 41.0..=59.0)?;
    Ok(match table.within("ramp_s", 0.0..=MAX_SECONDS)? {
        Some(ramp_s) if ramp_s > 0.0 => Shape::Ramp { hz, ramp_s },
        _ => Shape::Step { hz },
    })
}

fn swing(table: &Table) -> Result<Shape> {
    table.allow(&["hz", "period_s"])?;
    Ok(Shape::Swing {
        hz: table.need_within("hz", -9.0..=9.0)?,
        period_s: table.need_within("period_s", 0.01..=MAX_SECONDS)?,
    })
}

/// The part of the recording that plays from `at` to `end`, in scenario time.
fn file(table: &Table, at: f64, end: f64) -> Result<Shape> {
    let path = table.source.path.with_file_name("").join(table.need::<String>("file", Table::get)?);
    let column: Option<String> = table.get("column")?;
    let from_s = table.within("from_s", 0.0..=1e9)?.unwrap_or(0.0);
    let speed = table.within("speed", 1e-3..=1e6)?.unwrap_or(1.0);

    let bytes =
        std::fs::read(&path).map_err(|error| table.error("file", format!("{}: {error}", path.display())))?;
    let Trace(rows) = recording::read(&bytes, column.as_deref(), from_s..=from_s + (end - at) * speed)
        .map_err(|error| {
            let line = error.line.map_or(String::new(), |line| format!(":{line}"));
            table.error("file", format!("{}{line}: {}", path.display(), error.cause))
        })?;
    Ok(Shape::Recording(Trace(rows.iter().map(|&(t, hz)| (at + (t - from_s) / speed, hz)).collect())))
}

fn island(entry: &Table) -> Result<Shape> {
    let table = entry.need("island", Table::table)?;
    table.allow(&["loss_mw", "extra_delay_ms"])?;
    // The delay may stand inside the table or beside it.
    let holder = if entry.has("extra_delay_ms") { entry } else { &table };
    let twice = entry.has("extra_delay_ms") && table.has("extra_delay_ms");
    entry.ensure(!twice, "extra_delay_ms", "`extra_delay_ms` is given twice")?;
    Ok(Shape::Island {
        loss_mw: table.need_within("loss_mw", -20_000.0..=20_000.0)?,
        extra_delay_ms: holder.within("extra_delay_ms", 0.0..=10_000.0)?.unwrap_or(0.0),
    })
}
