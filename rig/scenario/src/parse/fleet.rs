//! The `[fleet]` table.

use serde::Deserialize;

use super::table::{Result, Table};
use crate::fleet::share_out;
use crate::{Feeder, FeederIds, Fleet, Ids, Links, MeterKind};

const MAX_DEVICES: u32 = 100_000_000;
/// A seat's number has 24 bits.
const MAX_FEEDER_DEVICES: u32 = 1 << 24;

pub(super) fn fleet(table: &Table, seed: u64) -> Result<Fleet> {
    table.allow(&[
        "devices",
        "feeders",
        "regions",
        "sizes",
        "mix",
        "meters",
        "ids",
        "access",
        "direct_share",
        "links",
        "duplicate",
        "reorder",
        "clears_marks",
        "battery_wh",
        "batches",
    ])?;
    let devices = table.need_within("devices", 1..=MAX_DEVICES)?;
    let feeder_count = table.need_within("feeders", 1..=u16::MAX)?;
    let regions = table.need_within("regions", 1..=u16::MAX)?;
    let cause = format!("{regions} regions need at least as many feeders, and there are {feeder_count}");
    table.ensure(regions <= feeder_count, "regions", cause)?;
    let (feeders, ids) = (feeders(table, devices, feeder_count)?, table.get("ids")?.unwrap_or_default());
    let most = FeederIds::blocks(feeder_count);
    table.ensure(
        ids == Ids::Consecutive || feeders.iter().all(|feeder| feeder.devices <= most),
        "ids",
        format!("with scattered ids and {feeder_count} feeders, a feeder holds at most {most} devices"),
    )?;
    Ok(Fleet {
        seed,
        devices,
        regions,
        feeders,
        mix: table.table("mix")?.map_or(Ok(Fleet::DEFAULT_MIX), |table| mix(&table))?,
        meters: meters(table)?,
        ids,
        duplicate: table.within("duplicate", 0.0..=1.0)?.unwrap_or(0.0),
        reorder: table.within("reorder", 0.0..=1.0)?.unwrap_or(0.0),
        clears_marks: table.get("clears_marks")?.unwrap_or(false),
        battery_wh: table.within("battery_wh", 1.0..=1e6)?.unwrap_or(9000.0),
        batches: table.get("batches")?.unwrap_or(false),
    })
}

#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Access {
    Bundled,
    Direct,
}

/// How a feeder's devices reach the servers.
#[derive(Clone, Copy, Default)]
struct Wiring {
    links: Links,
    direct_share: f64,
}

impl Wiring {
    const KEYS: [&str; 3] = ["links", "access", "direct_share"];

    fn changed_by(self, table: &Table) -> Result<Self> {
        let (access, share) = (table.get::<Access>("access")?, table.within("direct_share", 0.0..=1.0)?);
        table.ensure(
            access.and(share).is_none(),
            "direct_share",
            "give `access` or `direct_share`, not both",
        )?;
        let share = share.or(access.map(|access| f64::from(access == Access::Direct)));
        Ok(Self {
            links: table.get("links")?.unwrap_or(self.links),
            direct_share: share.unwrap_or(self.direct_share),
        })
    }
}

fn feeders(table: &Table, devices: u32, count: u16) -> Result<Vec<Feeder>> {
    let usual = Wiring::default().changed_by(table)?;
    let mut listed: Vec<Option<(Option<u32>, Wiring)>> = vec![None; count.into()];
    for entry in table.tables("sizes")? {
        entry.allow(&[&["feeders", "devices"][..], &Wiring::KEYS].concat())?;
        let size = entry.within("devices", 1..=MAX_FEEDER_DEVICES)?;
        let rewires = Wiring::KEYS.iter().any(|key| entry.has(key));
        entry.ensure(size.is_some() || rewires, "devices", "a `sizes` entry needs `devices`")?;
        let wiring = usual.changed_by(&entry)?;
        for feeder in entry.need("feeders", |entry, key| entry.ids(key, count))? {
            let earlier = listed[usize::from(feeder)].replace((size, wiring));
            entry.ensure(earlier.is_none(), "feeders", format!("feeder {feeder} is in `sizes` twice"))?;
        }
    }

    let wanted: Vec<_> = listed.into_iter().map(|entry| entry.unwrap_or((None, usual))).collect();
    let fixed: u64 = wanted.iter().filter_map(|entry| entry.0).map(u64::from).sum();
    let others = wanted.iter().filter(|entry| entry.0.is_none()).count();
    let least = fixed + others as u64;
    let cause =
        format!("`devices` is {devices}, but these feeders need at least {least}, as none may be empty");
    table.ensure(least <= devices.into(), "devices", cause)?;
    let cause = format!("`devices` is {devices}, but `sizes` fixes every feeder and adds up to {fixed}");
    table.ensure(others > 0 || fixed == devices.into(), "devices", cause)?;

    let mut shares = share_out(devices - fixed as u32, others).into_iter();
    let mut feeders = Vec::new();
    let mut first_device = 0;
    for (size, Wiring { links, direct_share }) in wanted {
        let devices =
            size.or_else(|| shares.next()).expect("there is a share for each feeder without a size");
        if devices > MAX_FEEDER_DEVICES {
            return Err(
                table.error("feeders", format!("a feeder holds at most {MAX_FEEDER_DEVICES} devices"))
            );
        }
        let direct = (f64::from(devices) * direct_share).round() as u32;
        feeders.push(Feeder { first_device, devices, direct, links });
        first_device += devices;
    }
    Ok(feeders)
}

fn mix(table: &Table) -> Result<[f64; 4]> {
    let keys = ["battery", "heat_pump", "charger", "solar"];
    table.allow(&keys)?;
    let mut shares = [0.0; 4];
    for (share, key) in shares.iter_mut().zip(keys) {
        *share = table.within(key, 0.0..=1.0)?.unwrap_or(0.0);
    }
    let sum = whole(table, "mix", shares.iter().sum())?;
    Ok(shares.map(|share| share / sum))
}

fn meters(fleet: &Table) -> Result<Vec<(f64, MeterKind)>> {
    if !fleet.has("meters") {
        return Ok(vec![(1.0, MeterKind::DEFAULT)]);
    }
    let tables = fleet.tables("meters")?;
    fleet.ensure((1..=100).contains(&tables.len()), "meters", "`meters` takes 1 to 100 kinds")?;
    let kind = |table: &Table| {
        table.allow(&["share", "step_mhz", "noise_mhz", "bias_mhz", "average_ms", "update_ms"])?;
        let alone = tables.len() == 1 && !table.has("share");
        let share = if alone { 1.0 } else { table.need_within("share", 0.0..=1.0)? };
        let ms =
            |key| Ok(table.within(key, 0.0..=f64::from(MeterKind::MAX_MS))?.unwrap_or(0.0).round() as u16);
        let usual = MeterKind::DEFAULT;
        let kind = MeterKind {
            step_mhz: table.within("step_mhz", 0.01..=1000.0)?.unwrap_or(usual.step_mhz),
            noise_mhz: table.within("noise_mhz", 0.0..=1000.0)?.unwrap_or(usual.noise_mhz),
            bias_mhz: table.within("bias_mhz", 0.0..=1000.0)?.unwrap_or(usual.bias_mhz),
            average_ms: ms("average_ms")?,
            update_ms: ms("update_ms")?,
        };
        Ok((share, kind))
    };
    let kinds = tables.iter().map(kind).collect::<Result<Vec<_>>>()?;
    let sum = whole(fleet, "meters", kinds.iter().map(|kind| kind.0).sum())?;
    Ok(kinds.into_iter().map(|(share, kind)| (share / sum, kind)).collect())
}

/// Checks that shares add up to 1. Thirds written as 0.33 are close enough.
fn whole(table: &Table, key: &str, sum: f64) -> Result<f64> {
    table.ensure(
        (sum - 1.0).abs() < 0.015,
        key,
        format!("the shares of `{key}` add up to {sum:.3}, not 1"),
    )?;
    Ok(sum)
}
