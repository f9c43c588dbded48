//! `nordlicht schedule`, and what `status` says of products.

use std::path::PathBuf;

use anyhow::{Context, Result};
use jiff::Timestamp;
use jiff::tz::TimeZone;
use nordlicht_api::Target;
use nordlicht_api::reply::{Done, RegionSchedule, Schedule, Shortfall};
use nordlicht_api::request::{ClearSchedule, Commitment};

use crate::orders::{Force, Region, in_words};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Commit megawatts from a CSV file, all or nothing, and name the times that the reserve would not cover.
    Load {
        #[command(flatten)]
        cluster: Target,
        /// Its columns: region, product (fcr_n, fcr_d_up, fcr_d_down, ffr, droop, afrr_up or afrr_down), from, until
        /// and mw. FFR may have trigger_hz and hold_s, and droop deadband_mhz and full_mhz.
        file: PathBuf,
        /// The time zone of times that have no offset, such as Europe/Oslo.
        #[arg(long, value_parser = zone)]
        zone: Option<TimeZone>,
        #[command(flatten)]
        force: Force,
    },
    /// Print what is committed from now on, as a CSV that `load` takes, with what the reserve lacks for each row.
    Show {
        #[command(flatten)]
        cluster: Target,
        /// The time zone in which to write the times.
        #[arg(long, value_parser = zone, default_value = "UTC")]
        zone: TimeZone,
    },
    /// Take a time out of a region's schedule, so that it follows its own droop then.
    Clear {
        #[command(flatten)]
        region: Region,
        /// Such as 2027-01-09T00:00+01 [default: from now on]
        #[arg(long)]
        from: Option<Timestamp>,
        /// [default: for good]
        #[arg(long)]
        until: Option<Timestamp>,
    },
}

fn zone(name: &str) -> Result<TimeZone, &'static str> {
    TimeZone::get(name).map_err(|_| "write a time zone such as Europe/Oslo or UTC")
}

impl Command {
    /// Returns what to print.
    pub fn run(self) -> Result<String> {
        match self {
            Self::Load { cluster, file, zone, force } => {
                let bytes =
                    std::fs::read(&file).with_context(|| format!("cannot read {}", file.display()))?;
                let name = zone.as_ref().and_then(TimeZone::iana_name);
                let query =
                    name.map(|name| format!("&zone={}", name.replace('+', "%2B"))).unwrap_or_default();
                let (client, path) =
                    (cluster.client()?, format!("/v1/schedule?force={}{query}", force.force));
                let done: Done =
                    client.post(&path, "text/csv", &bytes).with_context(|| file.display().to_string())?;
                let remarks = match client.schedule() {
                    Ok(schedule) => coverage(&schedule, &zone.unwrap_or(TimeZone::UTC)),
                    Err(error) => vec![format!("UNCHECKED against the reserve: {error}")],
                };
                Ok([vec![in_words(done.map_version)], remarks].concat().join("\n"))
            }
            Self::Show { cluster, zone } => {
                let schedule = cluster.client()?.schedule()?;
                anyhow::ensure!(
                    !schedule.settings_stale,
                    "no aggregator in reach is sure to have the last orders"
                );
                Ok(csv(&schedule, &zone))
            }
            Self::Clear { region, from, until } => {
                let [from, until] =
                    [from, until].map(|time| time.map(|it| it.as_millisecond().max(0) as u64));
                region.give("schedule/clear", &ClearSchedule { from, until })
            }
        }
    }
}

/// For `status`.
pub fn remarks(schedule: &RegionSchedule) -> impl Iterator<Item = String> {
    let products = schedule.products.iter().map(|it| {
        let asked = it.asked_w.map(|watts| format!(" asks {:+.3}", watts as f64 / 1e6)).unwrap_or_default();
        format!("{} of {} MW{asked}", it.product.name(), it.committed_w as f64 / 1e6)
    });
    let products = Some(Vec::from_iter(products).join(", ")).filter(|list| !list.is_empty());
    [
        products.or(schedule.in_force.then(|| "its schedule has nothing sold now".to_owned())),
        (schedule.recharge_w != 0)
            .then(|| format!("restoring the charge with {:+.3} MW", schedule.recharge_w as f64 / 1e6)),
        schedule.next_shortfall.map(|it| shortfall(&it, &TimeZone::UTC)),
    ]
    .into_iter()
    .flatten()
}

fn coverage(schedule: &Schedule, zone: &TimeZone) -> Vec<String> {
    let short = schedule.shortfalls.iter().map(|it| format!("Region {}: {}", it.region, shortfall(it, zone)));
    let unchecked = schedule
        .unchecked_regions
        .iter()
        .map(|id| format!("Region {id}: UNCHECKED, since its reserve is unknown now"));
    let lines = Vec::from_iter(short.chain(unchecked));
    if lines.is_empty() { vec!["The present reserve covers every commitment.".to_owned()] } else { lines }
}

fn shortfall(it: &Shortfall, zone: &TimeZone) -> String {
    let ways = [(it.up_w, "up"), (it.down_w, "down")].into_iter().filter(|(watts, _)| *watts > 0);
    let ways =
        Vec::from_iter(ways.map(|(watts, way)| format!("{} MW {way}", (watts as f64 / 1e3).ceil() / 1e3)));
    format!("SHORT by {} from {} to {}", ways.join(" and "), time(it.from, zone), time(it.until, zone))
}

fn csv(schedule: &Schedule, zone: &TimeZone) -> String {
    let row = |it: &Commitment| {
        let terms = [
            it.trigger_hz,
            it.hold_s.map(f64::from),
            it.deadband_mhz.map(f64::from),
            it.full_mhz.map(f64::from),
        ];
        let terms = terms.map(|term| term.map(|it| it.to_string()).unwrap_or_default()).join(",");
        let during =
            |short: &&Shortfall| short.region == it.region && short.from < it.until && it.from < short.until;
        let reserve = match schedule.shortfalls.iter().find(during) {
            Some(short) => shortfall(short, zone),
            None if schedule.unchecked_regions.contains(&it.region) => "UNKNOWN".to_owned(),
            None => "enough".to_owned(),
        };
        let (from, until) = (time(it.from, zone), time(it.until, zone));
        format!("\n{},{},{from},{until},{},{terms},{reserve}", it.region, it.product.name(), it.mw)
    };
    let header = "region,product,from,until,mw,trigger_hz,hold_s,deadband_mhz,full_mhz,reserve";
    [header.to_owned()].into_iter().chain(schedule.commitments.iter().map(row)).collect()
}

fn time(ms: u64, zone: &TimeZone) -> String {
    let time = Timestamp::from_millisecond(ms as i64).unwrap_or(Timestamp::MAX);
    time.to_zoned_datetime(zone.clone()).strftime("%Y-%m-%dT%H:%M%:z").to_string()
}
