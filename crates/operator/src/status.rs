//! `nordlicht status`.

use std::time::{Duration, Instant};

use nordlicht_api::client::{Client, Error};
use nordlicht_api::moment;
use nordlicht_api::reply::{Basis, KeyChange, LoadMark, NoEstimate, Node, Region, SiteLoss, Status};
use nordlicht_core::products::LONGEST_ENDURANCE_MIN;
use nordlicht_core::{NodeState, Role};

/// Long enough for a cluster that has just been started to publish its first window.
const WAIT_FOR_A_FIRST_WINDOW: Duration = Duration::from_secs(3);

pub fn fetch(client: &Client) -> Result<Status, Error> {
    let deadline = Instant::now() + WAIT_FOR_A_FIRST_WINDOW;
    loop {
        match client.status() {
            Err(Error::Unavailable(_)) if Instant::now() < deadline => {
                std::thread::sleep(WAIT_FOR_A_FIRST_WINDOW / 20)
            }
            outcome => return outcome,
        }
    }
}

pub fn render(status: &Status) -> String {
    let mut lines = vec![format!("API     {}", status.api)];
    if let Some(Region { window, .. }) = status.regions.first() {
        lines.push(format!(
            "Window  {} to {}",
            moment::text(window.window_start),
            moment::text(window.window_end)
        ));
    }
    lines.push(
        "\nregion   frequency          power  coverage  following   revision   epoch  control".to_owned(),
    );
    lines.extend(status.regions.iter().map(region));
    lines.push("\nregion  reserve up  reserve down       asked   delivered  with headroom".to_owned());
    lines.extend(status.regions.iter().map(megawatts));
    lines.extend(status.regions.iter().flat_map(remarks));
    lines.push("\nregion     energy up   energy down  lasts up  lasts down".to_owned());
    lines.extend(status.regions.iter().map(energy));
    lines.push("\nnode            state         pid  version  work".to_owned());
    lines.extend(status.nodes.iter().map(node));
    lines.extend(
        status
            .nodes
            .iter()
            .filter_map(|it| Some(format!("WAITING: {} {}.", it.node_id(), it.waits.as_ref()?))),
    );
    if !status.nodes.iter().any(|node| node.leader) {
        lines.push("NO LEADER: no order is taken until most coordinators are up and in touch.".to_owned());
    }
    lines.extend(copies(status));
    lines.extend(sites(&status.site_losses));
    lines.extend(key_change(status));
    lines.extend(status.restored_to.map(|time| {
        format!(
            "RESTORED FROM A BACKUP that ends at {}. Later orders and changes of nodes are undone, and revocations \
             of tokens may be. Repeat them before you resume. If nobody has restored it, the coordinators' logs may have gone back to \
             that time.",
            nordlicht_api::moment::text(time)
        )
    }));
    lines.extend(
        status
            .roster_recovery
            .iter()
            .map(|why| format!("NO READING IS SAVED until the roster is recovered: {why}.")),
    );
    let when =
        status.roster_doubted_until.map(nordlicht_api::moment::text).unwrap_or("the restore".to_owned());
    if status.roster_lost {
        lines.push(format!(
            "NO DISK HAD THE LAST ROSTER, so enrolments and revocations of devices from before {when} may be undone. Repeat \
             those since the backup in their order, unless you have."
        ));
    }
    let is_old = |version: &String| version.starts_with("0.5.");
    if status.restored_to.is_some() && status.nodes.iter().flat_map(|it| &it.version).any(is_old) {
        lines.push(
            "ENROLMENTS ARE UNDONE too, since a node runs release 0.5. Repeat them in their order."
                .to_owned(),
        );
    }
    if status.roster_unsure {
        lines.push(format!(
            "ENROLMENTS MAY BE UNDONE, since two gateways' disks were missing or may have gone back. Check that the last \
             enrolments and revocations before {when} hold, and repeat only those that don't."
        ));
    }
    lines.extend(status.foreign_rosters.iter().map(|gateway| {
        format!("{gateway} HAS ENROLMENTS THAT THE CLUSTER LACKS, and serves nothing. Set its folder aside, which may have the last copy of readings, and start it on an empty one.")
    }));
    if status.settings_stale {
        lines.push(
            "ORDERS MAY BE MISSING: this aggregator can't tell whether the stop and the arming are as shown."
                .to_owned(),
        );
    }
    let held: u32 = status.regions.iter().map(|region| region.held_devices).sum();
    if held > 0 {
        lines.push(format!(
            "{held} DEVICES HOLD A LATER STOP than the coordinators know of, so their disks or clocks have gone back. \
             Other orders may be lost too. Check them; `nordlicht resume` then lifts the stop."
        ));
    }
    if status.emergency_stop {
        lines.push("EMERGENCY STOP is set; `nordlicht resume` lifts it.".to_owned());
    }
    lines.join("\n")
}

fn copies(status: &Status) -> Vec<String> {
    let mut lines = vec![String::new()];
    let is_told_apart =
        |it: &u16| [&status.no_copy, &status.uncompared].iter().any(|all| all.binary_search(it).is_ok());
    let one_copy: Vec<u16> = status.one_copy.iter().copied().filter(|it| !is_told_apart(it)).collect();
    match (status.one_copy.is_empty(), status.losses.is_empty()) {
        (true, true) => lines.push("Every feeder has two copies.".to_owned()),
        (true, false) => lines.push("What is left of every feeder has two copies.".to_owned()),
        (false, _) => {}
    }
    if !one_copy.is_empty() {
        lines.push(format!("ONE COPY ONLY: feeders {}", list(&one_copy)));
    }
    if !status.uncompared.is_empty() {
        lines.push(format!("Two copies, not yet compared: feeders {}", list(&status.uncompared)));
    }
    if !status.no_copy.is_empty() {
        lines.push(format!(
            "NO COPY IN REACH: some readings of feeders {} are lost unless a gateway returns",
            list(&status.no_copy)
        ));
    }
    if status.one_copy_bytes > 0 {
        lines.push(format!(
            "{} MB of sealed readings lack a copy.",
            status.one_copy_bytes.div_ceil(1_000_000)
        ));
        let full = status
            .nodes
            .iter()
            .filter(|node| node.gauges.get("gateway_spare_bytes").is_some_and(|bytes| *bytes < 1e9));
        let full: Vec<_> = full.map(|node| node.id).collect();
        lines.extend((!full.is_empty()).then(|| {
            format!("NO ROOM FOR COPIES on gateways {}: free some disk, or add a gateway", list(&full))
        }));
    }
    lines.extend(status.losses.iter().map(|loss| {
        let [at, from, until] = [loss.at, loss.from, loss.until].map(moment::text);
        let what = match (loss.contested, loss.possible) {
            (true, _) => "ONE OF TWO READINGS FOR A SLOT POSSIBLY LOST",
            (_, true) => "BOTH COPIES POSSIBLY LOST",
            _ => "BOTH COPIES LOST",
        };
        format!("{what} at {at}: readings of feeders {} from {from} to {until}", list(&loss.feeders))
    }));
    lines
}

fn key_change(status: &Status) -> Option<String> {
    let KeyChange { generation, step, nodes_behind, devices_changed } = status.key_change.as_ref()?;
    let nodes = match some_of(nodes_behind.iter().cloned()) {
        behind if behind.is_empty() => "is on every node".to_owned(),
        behind => format!("has yet to reach {behind}"),
    };
    let enrolled: u64 = status.regions.iter().map(|it| it.window.enrolled).sum();
    let devices =
        devices_changed.map(|count| format!(" {count} of {enrolled} enrolled devices have changed."));
    Some(format!(
        "Devices' keys, to generation {generation}: step {step} of 3 {nodes}.{}",
        devices.unwrap_or_default()
    ))
}

fn sites(losses: &[SiteLoss]) -> Vec<String> {
    let cost = |loss: &SiteLoss| {
        let parts = [
            ("readings", loss.readings_survive),
            ("acks", loss.acks_survive != Some(false)),
            ("leases", loss.leases_survive),
            ("relays", loss.relays_survive),
            ("history", loss.history_survives),
        ];
        let lost: Vec<_> =
            parts.into_iter().filter(|(_, survives)| !survives).map(|(name, _)| name).collect();
        (!lost.is_empty()).then(|| format!("LOSING SITE {} would cost: {}", loss.site, lost.join(", ")))
    };
    let lines: Vec<_> = losses.iter().filter_map(cost).collect();
    match losses.len() {
        0 | 1 => vec!["All nodes are in one site, whose loss nothing would survive.".to_owned()],
        _ if lines.is_empty() => {
            vec!["Readings, leases, relays and history would survive the loss of any one site.".to_owned()]
        }
        _ => lines,
    }
}

fn region(region: &Region) -> String {
    let window = &region.window;
    let frequency = window.median_hz.map_or("-".to_owned(), |hertz| format!("{hertz:.3} Hz"));
    let control = match (region.controller, region.activation, region.basis) {
        (None, ..) => "NO CONTROLLER".to_owned(),
        (Some(id), ..) if !region.armed => format!("controller:{id}, DISARMED"),
        (Some(id), Some(activation), Some(basis)) => {
            let with = if basis == Basis::Droop && region.dispatch.is_some() { " and dispatch" } else { "" };
            let is_scheduled =
                basis == Basis::Droop && region.schedule.as_ref().is_some_and(|it| it.in_force);
            format!(
                "controller:{id}, {}{with} {activation:+.3}",
                if is_scheduled { "schedule" } else { basis.name() }
            )
        }
        (Some(id), ..) => format!("controller:{id}"),
    };
    let withheld = region.withheld_feeders.unwrap_or_default();
    let loads = region.load_marks().unwrap_or_default();
    let marks = [
        (loads.overloaded > 0, "  OVERLOADED"),
        (loads.at_risk > 0, "  AT RISK"),
        (loads.in_doubt > 0, "  LOAD IN DOUBT"),
        (loads.unknown > 0 || region.marked_loads.is_none() && !region.unreachable, "  LOAD UNKNOWN"),
        (region.basis.is_some() && region.no_estimate.is_some(), "  NO FREQUENCY RESPONSE"),
        (region.held_devices > 0, "  HELD BY A STOP"),
        (region.not_following, "  NOT FOLLOWING"),
        (region.limited_feeders.len() + withheld.limited > 0, "  LIMITED"),
        (region.capped_feeders.len() + withheld.capped > 0, "  CAPPED"),
        (region.dispatch_missed, "  DISPATCH MISSED"),
        (region.schedule.as_ref().is_some_and(|it| it.missed), "  SCHEDULE MISSED"),
        (region.schedule.as_ref().is_some_and(|it| it.unconfirmed), "  SCHEDULE UNCONFIRMED"),
        (region.unreachable, "  NO AGGREGATOR"),
        (region.commands_stale && !region.unreachable, "  COMMANDS UNKNOWN"),
        (window.time_unsure, "  TIME UNSURE"),
        (window.partial, "  PARTIAL"),
        (window.median_partial && !window.partial, "  FREQUENCY PARTIAL"),
        (window.stale, "  STALE"),
    ];
    let marks: String = marks.into_iter().filter_map(|(set, mark)| set.then_some(mark)).collect();
    format!(
        "{:>6}  {frequency:>10}  {:>10.3} MW  {:>8}  {:>9}  {:>9}  {:>6}  {control}{marks}",
        window.id,
        window.power_w / 1e6,
        percent(Some(window.coverage)),
        percent(window.following),
        window.revision,
        region.epoch,
    )
}

fn megawatts(Region { window, .. }: &Region) -> String {
    let [up, down, asked, delivered] =
        [window.reserve_up_w, window.reserve_down_w, window.asked_w, window.delivered_w].map(|watts| {
            watts.map_or("-".to_owned(), |watts| format!("{:.3} MW", (watts / 1e3).round() / 1e3 + 0.0))
        });
    format!(
        "{:>6} {up:>11} {down:>13} {asked:>11} {delivered:>11} {:>14}{}",
        window.id,
        percent(window.headroom_coverage),
        if window.headroom_partial == Some(true) && window.enrolled > 0 { "  PARTIAL" } else { "" }
    )
}

fn energy(region: &Region) -> String {
    let [up, down, lasts_up, lasts_down] = region.energy.map_or(["-"; 4].map(String::from), |it| {
        let mwh = |watt_hours| format!("{:.3} MWh", watt_hours as f64 / 1e6);
        let lasts = |minutes: f64| {
            if minutes < LONGEST_ENDURANCE_MIN {
                format!("{} min", minutes.floor())
            } else {
                "a day".to_owned()
            }
        };
        [mwh(it.up_wh), mwh(it.down_wh), lasts(it.endurance_up_min), lasts(it.endurance_down_min)]
    });
    format!("{:>6} {up:>13} {down:>13} {lasts_up:>9} {lasts_down:>11}", region.window.id)
}

/// Rounded down.
fn percent(share: Option<f64>) -> String {
    let permille = share.map(|share| (share * 1e6).round() as u64 / 1000);
    permille.map_or("-".to_owned(), |permille| format!("{}.{}%", permille / 10, permille % 10))
}

/// What a region's row has no room for.
fn remarks(region: &Region) -> Vec<String> {
    let counts = [
        (region.window.overruling_devices, "overrule their command"),
        (region.window.faulty_devices, "report a fault"),
    ];
    let counts =
        counts.into_iter().filter_map(|(count, what)| Some((count.filter(|count| *count > 0.0)?, what)));
    let counts = counts.map(|(count, what)| format!("{} devices {what}", count.ceil()));
    let limited = region.limited_feeders.iter().map(|it| format!("{} told {:+.3}", it.feeder, it.activation));
    let apart =
        region.disagreeing_feeders.iter().map(|it| format!("{} at {:.3} Hz", it.feeder, it.median_hz));
    let unnamed = region.withheld_feeders.filter(|it| it.disagreeing > 0);
    let suspended = match region.basis {
        _ if !region.armed => ", SUSPENDED while it is disarmed",
        Some(Basis::Manual) => ", SUSPENDED by a setpoint",
        _ if region.commands_stale => ", UNCONFIRMED: its commands are not heard",
        _ if region.dispatch_missed => ", MISSED by over 5%",
        _ if region.dispatch_unconfirmed => ", UNCONFIRMED: too little of its power is measured",
        _ => "",
    };
    let dispatch = region.dispatch.map(|it| {
        let clamped = it
            .clamped_to_w
            .filter(|_| region.armed)
            .map(|watts| format!(", CLAMPED to {} MW", watts as f64 / 1e6))
            .unwrap_or_default();
        let test = it.test.map(|trial| format!(" at most, as a TEST with {trial},")).unwrap_or_default();
        format!("{} MW{test} until {}{clamped}{suspended}", it.power_w as f64 / 1e6, moment::text(it.until))
    });
    let is_streamed = region.dispatch.is_some_and(|it| it.streamed);
    let setpoint = region.setpoint.map(|it| {
        let suspended = if region.armed { "" } else { suspended };
        format!("{:+.3} until {}{suspended}", it.activation, moment::text(it.until))
    });
    let is_commanded = region.basis.is_some();
    let no_estimate = match region.no_estimate {
        Some(NoEstimate::TooFewMeters) if is_commanded => {
            "too few quick meters vote. Dispatches, setpoints and feeder limits work"
        }
        Some(NoEstimate::TooFewMeters) => {
            "TOO FEW METERS are heard for its quorum. If the others have gone for good, `nordlicht quorum` lowers that"
        }
        Some(NoEstimate::Outvoted) => {
            "only meters are left that the silent ones had OUTVOTED. They may be wrong, so they are followed only after a minute"
        }
        None => "",
    };
    let oversized = region.oversized.iter().map(|it| {
        let more = if it.devices > 1 { format!(" and {} more", it.devices - 1) } else { String::new() };
        format!("device {}{more} on feeder {}", it.device, it.feeder)
    });
    let remarks = [
        (if is_commanded { "NO FREQUENCY RESPONSE: " } else { "NO COMMANDS: " }, no_estimate.to_owned()),
        (
            "OVERSIZED, so without orders until its units or `nordlicht largest-device` are right: ",
            some_of(oversized),
        ),
        ("setpoint of ", setpoint.unwrap_or_default()),
        (if is_streamed { "streamed setpoint of " } else { "dispatch of " }, dispatch.unwrap_or_default()),
        ("", some_of(counts)),
        ("OVERLOADED feeders ", marked_loads(region, LoadMark::Overloaded)),
        ("AT RISK are feeders ", marked_loads(region, LoadMark::AtRisk)),
        ("LOAD IN DOUBT of feeders ", marked_loads(region, LoadMark::InDoubt)),
        ("LOAD UNKNOWN of feeders ", marked_loads(region, LoadMark::Unknown)),
        ("LIMITED feeders ", some_of(limited)),
        ("for want of a load, CAPPED feeders ", some_of(region.capped_feeders.iter().map(u16::to_string))),
        ("DISAGREEING feeders ", some_of(apart.chain(unnamed.map(|_| "that a viewer can't see".into())))),
    ];
    let remarks = remarks.into_iter().filter(|(_, list)| !list.is_empty());
    let products = region.schedule.iter().flat_map(crate::schedule::remarks);
    let remarks = products.chain(remarks.map(|(title, list)| format!("{title}{list}")));
    remarks.map(|remark| format!("Region {}: {remark}", region.window.id)).collect()
}

/// The feeders with this mark, each with the range of its load.
fn marked_loads(region: &Region, mark: LoadMark) -> String {
    let marked = region.marked_loads.iter().flatten().filter(|it| it.mark == mark);
    some_of(marked.map(|load| {
        let [least, most, limit] = [load.least_w, load.most_w, Some(load.limit_w.cast_signed())]
            .map(|watts| watts.map(|watts| format!("{:.1}", watts as f64 / 1e3)));
        match (least, most, limit) {
            (Some(least), Some(most), Some(limit)) if least == most => {
                format!("{} at {most} of {limit} kW", load.feeder)
            }
            (Some(least), Some(most), Some(limit)) => {
                format!("{} at {least} to {most} of {limit} kW", load.feeder)
            }
            _ => load.feeder.to_string(),
        }
    }))
}

pub fn some_of(items: impl Iterator<Item = String>) -> String {
    const SHOWN: usize = 8;
    let items: Vec<_> = items.collect();
    match items.split_at_checked(SHOWN) {
        Some((shown, rest @ [_, ..])) => {
            format!("{}, and {} more (see --json)", shown.join(", "), rest.len())
        }
        _ => items.join(", "),
    }
}

fn node(node: &Node) -> String {
    let state = match node.state {
        NodeState::Down => "DOWN",
        _ if node.pid.is_none() => "SILENT",
        NodeState::Up => "up",
        NodeState::Draining => "draining",
    };
    let work = match node.role {
        Role::Gateway | Role::Relay => format!("{} feeders", node.feeders),
        Role::Aggregator if !node.history_of.is_empty() => format!("regions {}", list(&node.history_of)),
        Role::Controller if node.regions.is_empty() => "standby".to_owned(),
        Role::Controller => format!("regions {}", list(&node.regions)),
        Role::Coordinator if node.leader => "leader".to_owned(),
        Role::Coordinator | Role::Aggregator => String::new(),
    };
    let pid = node.pid.map_or("-".to_owned(), |pid| pid.to_string());
    let version = node.version.as_deref().unwrap_or("-");
    format!("{:<16}{state:<9}{pid:>8}  {version:<7}  {work}", node.node_id().to_string())
        .trim_end()
        .to_owned()
}

/// Rising numbers, with runs joined: `0-3, 7`.
fn list(numbers: &[u16]) -> String {
    let runs = numbers.chunk_by(|a, b| a.checked_add(1) == Some(*b)).map(|run| match run {
        [first, .., last] => format!("{first}-{last}"),
        _ => run[0].to_string(),
    });
    runs.collect::<Vec<_>>().join(", ")
}
