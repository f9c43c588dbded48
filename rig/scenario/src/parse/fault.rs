//! The `[[fault]]` entries.

use nordlicht_wire::Interval;

use super::table::{Result, Table};
use super::{MAX_SECONDS, times};
use crate::{Action, DeviceChoice, DeviceEffect, Fault, NodeEffect, Peer, Scenario, Selector};

const COMMON: [&str; 5] = ["at", "until", "do", "every_s", "for_s"];
/// Each `do`, and the keys that go with it.
const ON_NODES: &[(&str, &[&str])] = &[
    ("kill", &["disk"]),
    ("stop", &[]),
    ("pause", &[]),
    ("cut", &["from", "direction", "delay_ms"]),
    ("slow_disk", &["delay_ms"]),
    ("full_disk", &[]),
    ("clock", &["step_s", "drift_ppm"]),
];
const ON_DEVICES: &[(&str, &[&str])] = &[
    ("off", &["spread_s"]),
    ("offline", &["direction"]),
    ("drop_acks", &[]),
    ("hold", &[]),
    ("replay_commands", &[]),
    ("rate", &["interval_ms"]),
    ("flood", &["factor"]),
    ("overload", &["factor"]),
    ("stuck", &["hz"]),
    ("garble", &[]),
    ("clock", &["step_s", "drift_ppm"]),
    ("readdress", &[]),
];
const MAX_DELAY_MS: f64 = 600_000.0;

pub(super) fn fault(mut table: Table, scenario: &Scenario) -> Result<Fault> {
    let name: String = table.need("do", Table::get)?;
    let keys_in = |kinds: &[(&str, &'static [&'static str])]| {
        kinds.iter().find(|kind| kind.0 == name).map(|kind| kind.1)
    };
    table.name = format!("a `{name}` fault");
    let action = match (keys_in(ON_NODES), keys_in(ON_DEVICES)) {
        (Some(keys), on_devices) if on_devices.is_none() || !table.has("devices") => {
            table.allow(&[&COMMON[..], &["node", "outside"], keys].concat())?;
            on_node(&table, &name, scenario)?
        }
        (_, Some(keys)) => {
            table.allow(&[&COMMON[..], &["devices"], keys].concat())?;
            let devices = choice(&table.need("devices", Table::table)?, scenario)?;
            Action::Devices { devices, effect: device_effect(&table, &name)? }
        }
        _ => {
            let names = |kinds: &[(&str, _)]| kinds.iter().map(|kind| kind.0).collect::<Vec<_>>().join(", ");
            let (nodes, devices) = (names(ON_NODES), names(ON_DEVICES));
            return Err(table
                .error("do", format!("unknown fault {name:?}; nodes take {nodes}; devices take {devices}")));
        }
    };

    let (at, until) = times(&table, scenario.duration_s)?;
    let every_s = table.within("every_s", 0.01..=MAX_SECONDS)?;
    let for_s = table.within("for_s", 0.001..=MAX_SECONDS)?;
    let momentary = matches!(name.as_str(), "replay_commands" | "readdress");
    match (every_s, for_s) {
        (Some(every_s), Some(for_s)) => {
            table.ensure(
                for_s <= every_s,
                "for_s",
                format!("`for_s` is {for_s}, longer than `every_s` = {every_s}"),
            )?;
        }
        (Some(_), None) => {
            table.ensure(momentary, "every_s", "`every_s` needs `for_s`, the length of each turn")?
        }
        (None, Some(_)) => {
            return Err(table.error("for_s", "`for_s` needs `every_s`; a single fault ends at `until`"));
        }
        (None, None) => {}
    }
    let outside = table.get("outside")?.unwrap_or(false);
    Ok(Fault { index: scenario.faults.len(), line: table.line(), at, until, every_s, for_s, outside, action })
}

fn on_node(table: &Table, name: &str, scenario: &Scenario) -> Result<Action> {
    let node = selector(table, "node", &table.need::<String>("node", Table::get)?, scenario)?;
    let effect = match name {
        "kill" => NodeEffect::Kill { disk: table.get("disk")?.unwrap_or_default() },
        "stop" => NodeEffect::Stop,
        "pause" => NodeEffect::Pause,
        "cut" => NodeEffect::Cut {
            from: peers(table, scenario)?,
            direction: table.get("direction")?.unwrap_or_default(),
            delay_ms: table.within("delay_ms", 0.0..=MAX_DELAY_MS)?,
        },
        "slow_disk" => NodeEffect::SlowDisk { delay_ms: table.need_within("delay_ms", 0.0..=MAX_DELAY_MS)? },
        "full_disk" => NodeEffect::FullDisk,
        _ => clock(table).map(|(step_s, drift_ppm)| NodeEffect::Clock { step_s, drift_ppm })?,
    };
    let needs_disk = matches!(effect, NodeEffect::SlowDisk { .. } | NodeEffect::FullDisk);
    table.ensure(!(needs_disk && node.is_concentrator()), "node", "a concentrator has no disk")?;
    Ok(Action::Node { node, effect })
}

fn device_effect(table: &Table, name: &str) -> Result<DeviceEffect> {
    Ok(match name {
        "off" => DeviceEffect::Off { spread_s: table.within("spread_s", 0.0..=MAX_SECONDS)?.unwrap_or(0.0) },
        "offline" => DeviceEffect::Offline { direction: table.get("direction")?.unwrap_or_default() },
        "drop_acks" => DeviceEffect::DropAcks,
        "hold" => DeviceEffect::Hold,
        "replay_commands" => DeviceEffect::ReplayCommands,
        "rate" => {
            let ms = table.need("interval_ms", Table::get)?;
            let wrong =
                || table.error("interval_ms", format!("`interval_ms` is {ms}, but must be 100, 50 or 25"));
            DeviceEffect::Rate { interval: Interval::from_ms(ms).ok_or_else(wrong)? }
        }
        "flood" => DeviceEffect::Flood { factor: table.need_within("factor", 0.1..=10_000.0)? },
        "overload" => DeviceEffect::Overload { factor: table.need_within("factor", 0.1..=100.0)? },
        "stuck" => DeviceEffect::Stuck { hz: table.need_within("hz", 0.0..=65.535)? },
        "garble" => DeviceEffect::Garble,
        "readdress" => DeviceEffect::Readdress,
        _ => clock(table).map(|(step_s, drift_ppm)| DeviceEffect::Clock { step_s, drift_ppm })?,
    })
}

fn clock(table: &Table) -> Result<(f64, f64)> {
    table.ensure(
        table.has("step_s") || table.has("drift_ppm"),
        "do",
        "a `clock` fault needs `step_s` or `drift_ppm`",
    )?;
    let step_s = table.within("step_s", -4e9..=4e9)?;
    let drift_ppm = table.within("drift_ppm", -500_000.0..=500_000.0)?;
    Ok((step_s.unwrap_or(0.0), drift_ppm.unwrap_or(0.0)))
}

fn peers(table: &Table, scenario: &Scenario) -> Result<Option<Vec<Peer>>> {
    let Some(names) = table.get::<Vec<String>>("from")? else { return Ok(None) };
    table.ensure(!names.is_empty(), "from", "`from` is empty; leave it out to cut all traffic")?;
    let peer = |name: &String| match name.as_str() {
        "devices" => Ok(Peer::Devices),
        role if format!("{role}:all").parse::<Selector>().is_ok() => {
            selector(table, "from", &format!("{role}:all"), scenario).map(Peer::Nodes)
        }
        other => selector(table, "from", other, scenario).map(Peer::Nodes),
    };
    let peers = names.iter().map(peer).collect::<Result<Vec<_>>>()?;
    Ok((!peers.contains(&Peer::Nodes(Selector::All))).then_some(peers))
}

fn choice(table: &Table, scenario: &Scenario) -> Result<DeviceChoice> {
    table.allow(&["feeders", "regions", "node", "count"])?;
    let fleet = &scenario.fleet;
    let choice = DeviceChoice {
        feeders: table.ids("feeders", fleet.feeder_ids().end)?,
        regions: table.ids("regions", fleet.regions)?,
        node: table
            .get::<String>("node")?
            .map(|text| selector(table, "node", &text, scenario))
            .transpose()?,
        count: table.within("count", 1..=u32::MAX)?,
    };
    let available = choice.candidates(fleet).len();
    table.ensure(available > 0, "feeders", "none of these `feeders` is in these `regions`")?;
    let count = choice.count.unwrap_or(0);
    table.ensure(
        count <= available,
        "count",
        format!("`count` is {count}, but only {available} devices match"),
    )?;
    Ok(choice)
}

fn selector(table: &Table, key: &str, text: &str, scenario: &Scenario) -> Result<Selector> {
    let selector: Selector = text.parse().map_err(|cause| table.error(key, cause))?;
    let Scenario { cluster, fleet, .. } = scenario;
    let among = match selector {
        Selector::ConcentratorOf(feeder) => fleet.feeders.get(feeder.into()..=feeder.into()),
        _ => selector.is_concentrator().then_some(&fleet.feeders[..]),
    };
    let direct = among.is_some_and(|feeders| feeders.iter().all(|feeder| feeder.direct == feeder.devices));
    table.ensure(!direct, key, "a fleet or feeder whose devices are all direct has no concentrators")?;
    let alone = selector == Selector::Follower && cluster.coordinators == 1;
    table.ensure(!alone, key, "a single coordinator has no follower")?;
    let (what, index, count) = match selector {
        Selector::Node(node) => (node.role.name(), node.index.into(), cluster.count(node.role).into()),
        Selector::Site(site) => {
            table.ensure(cluster.sites > 1, key, format!("{text:?} needs `sites` in [cluster]"))?;
            ("site", site.into(), cluster.sites.into())
        }
        Selector::Concentrator(index) => ("concentrator", index as usize, fleet.concentrators().len()),
        Selector::GatewayOf(feeder) | Selector::RelayOf(feeder) | Selector::ConcentratorOf(feeder) => {
            ("feeder", feeder.into(), fleet.feeders.len())
        }
        Selector::AggregatorOf(region) | Selector::ControllerOf(region) => {
            ("region", region.into(), fleet.regions.into())
        }
        _ => return Ok(selector),
    };
    table.ensure(
        index < count,
        key,
        format!("{text:?} does not exist: {what}s are numbered 0 to {}", count - 1),
    )?;
    Ok(selector)
}
