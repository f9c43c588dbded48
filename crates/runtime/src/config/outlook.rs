//! What a valid cluster file will come to: how long its disks last, how busy its servers get, and which site it can't lose.

use std::collections::BTreeSet;

use nordlicht_core::Role;
use nordlicht_core::pacer::{HELLO_DATAGRAMS, HELLO_RESERVE, SCOUTS};
use nordlicht_core::panel::MEMBERS;

use super::{ClusterSpec, Retention};

// From "Size and cost" in docs/internals/storage.md. Those of the coarser windows and of commands are estimates.
const SEALED_BYTES: f64 = 1.75;
/// Each feeder's block of 10 s has a head and an entry in the index, however few its devices are.
const SEALED_BYTES_PER_FEEDER_S: f64 = 13.0;
const LOG_BYTES: f64 = 2.9;
const WINDOW_BYTES: [f64; 3] = [17.0, 19.0, 26.0];
const COMMAND_BYTES_PER_REGION_S: f64 = 150.0;

/// What one reading costs a role, rounded up from docs/scale.md.
struct Cost {
    role: Role,
    /// Behind a concentrator, and from a direct device.
    cpu_ns: [f64; 2],
    /// The same, in the direction that has more.
    bytes: [f64; 2],
    /// The small datagrams that come in for each reading behind a concentrator, after a site's loss in a flood.
    datagrams: f64,
}

/// A direct device's relay is sized by a step of the frequency.
const COSTS: [Cost; 2] = [
    Cost { role: Role::Gateway, cpu_ns: [350.0, 3300.0], bytes: [45.0, 110.0], datagrams: 0.0 },
    Cost { role: Role::Relay, cpu_ns: [100.0, 16_000.0], bytes: [3.0, 1700.0], datagrams: 0.036 },
];
/// Most of a node's work for bundled devices is on one thread.
const MOST_CORES: f64 = 1.0;
/// The links of docs/scale.md were full from 110,000 a second on.
const MOST_DATAGRAMS_PER_S: f64 = 100_000.0;
/// The placement lets a relay have so many more seats than the others, to keep regions near their controllers.
const MOST_OF_THE_MEAN: f64 = 1.25;

/// The horizon, a period that is filling, and the time to seal and trim.
const LOG_S: f64 = 1920.0;
const DEVICES_ON_A_FEEDER: u64 = 1700;
const DEVICES_ON_A_CONCENTRATOR: u64 = 2000;
const HOUR_S: f64 = 3600.0;
/// Below this, a size is most likely meant in megabytes or more, however small the fleet is at first.
const LEAST_BYTES: f64 = 500_000.0;
const DAY_S: f64 = 86_400.0;

#[derive(Default)]
pub struct Outlook {
    pub notes: Vec<String>,
    /// Where the cluster will not do what its file seems to say.
    pub warnings: Vec<String>,
    /// The same, where losing one site would stop the cluster, and the file has enough sites to avoid that.
    pub faults: Vec<String>,
    /// Size limits that hold under an hour, by their keys. They look like a slip of the unit.
    pub tiny_limits: Vec<(&'static str, u64)>,
}

impl ClusterSpec {
    /// Without `devices` it takes those of `[fleet]`, or else a usual number for each feeder.
    pub fn outlook(&self, devices: Option<u64>) -> Outlook {
        let enrolled = self.fleet.feeder_sizes().into_iter().map(u64::from).sum();
        let usual = u64::from(self.fleet.feeders) * DEVICES_ON_A_FEEDER;
        let mut outlook = Outlook::default();
        let devices = devices.unwrap_or(if enrolled > 0 { enrolled } else { usual }).max(1);
        self.foresee_readings(devices, &mut outlook);
        for concentrator in &self.concentrators {
            let later = concentrator.feeders.iter().filter(|feeder| **feeder >= self.fleet.feeders).max();
            outlook.warnings.extend(later.map(|feeder| {
                format!(
                    "concentrator {} has feeder {feeder}, which exists only if an enrolment has made it",
                    concentrator.name
                )
            }));
        }
        self.foresee_windows(&mut outlook);
        COSTS.iter().for_each(|cost| self.foresee_load(cost, devices, &mut outlook));
        self.foresee_sites(&mut outlook);
        outlook
    }

    fn foresee_readings(&self, devices: u64, outlook: &mut Outlook) {
        let gateways = self.with_role(Role::Gateway).count();
        let (readings_per_s, share) = (devices as f64 * 5.0, self.largest_share());
        let feeders = devices.min(self.fleet.feeders.into()) as f64;
        let sealed_per_s = readings_per_s * SEALED_BYTES + feeders * SEALED_BYTES_PER_FEEDER_S;
        let (rate, log) = (share * sealed_per_s, share * readings_per_s * LOG_BYTES * LOG_S);
        let note =
            format!("{devices} devices fill each of {gateways} gateways with {} a day", size(rate * DAY_S));
        let Retention { readings_age_s, readings_bytes, .. } = self.retention;
        let wanted = match (&self.archive, readings_age_s) {
            (Some(archive), age) if age.is_none_or(|age| archive.after_s < age) => {
                Some(("after_s", archive.after_s))
            }
            (_, age) => age.map(|age| ("readings_age_s", age)),
        };
        let lasts = readings_bytes.map(|bytes| bytes as f64 / rate);
        let is_tiny = |bytes: &u64| (*bytes as f64) < (rate * HOUR_S).max(LEAST_BYTES);
        outlook.tiny_limits.extend(readings_bytes.filter(is_tiny).map(|bytes| ("readings_bytes", bytes)));
        outlook.notes.push(match (wanted, lasts) {
            (Some((key, age)), _) => {
                let (age, needed) = (age as f64, log + age as f64 * rate);
                if let Some(lasts) = lasts.filter(|lasts| *lasts < age) {
                    outlook.warnings.push(format!(
                        "`readings_bytes` lasts {}, not the {} of `{key}`; raise it to {}, or add gateways",
                        time(lasts),
                        rounded(age, TIME_UNITS, f64::ceil),
                        rounded(age * rate, SIZE_UNITS, f64::ceil)
                    ));
                }
                let lasts = lasts.map(|lasts| format!(", and `readings_bytes` lasts {}", time(lasts)));
                format!(
                    "{note}: {} of readings take {}{}",
                    time(age),
                    size(needed),
                    lasts.unwrap_or_default()
                )
            }
            (None, Some(lasts)) => format!("{note}: `readings_bytes` lasts {}", time(lasts)),
            (None, None) => format!("{note}, and nothing deletes readings"),
        });
        if self.archive.is_some() {
            let rate = sealed_per_s;
            let most = readings_age_s.map(|age| format!(", up to {}", size(rate * age as f64)));
            outlook.notes.push(format!(
                "the archive grows by {} a day{}",
                size(rate * DAY_S),
                most.unwrap_or_default()
            ));
        }
    }

    /// The part of all readings that the fullest gateway holds. That one decides how long a size limit lasts.
    fn largest_share(&self) -> f64 {
        let outside = |site: String| self.with_role(Role::Gateway).filter(|it| it.site() != site).count();
        let (gateways, feeders) =
            (self.with_role(Role::Gateway).count(), usize::from(self.fleet.feeders).max(1));
        // The gateways outside any one site have a copy of every feeder.
        let fewest = self.with_role(Role::Gateway).map(|it| outside(it.site())).min().filter(|it| *it > 0);
        let held = (2 * feeders).div_ceil(gateways.max(2)).max(fewest.map_or(0, |it| feeders.div_ceil(it)));
        let sizes = self.fleet.feeder_sizes().into_iter().map(f64::from);
        let largest = sizes.clone().fold(0.0, f64::max) / sizes.sum::<f64>().max(1.0);
        largest.max(held as f64 / feeders as f64)
    }

    fn foresee_windows(&self, outlook: &mut Outlook) {
        let Retention { history_bytes, windows_age_s, seconds_age_s, minutes_age_s, commands_age_s, .. } =
            self.retention;
        let rate = |step: usize| f64::from(self.fleet.feeders) * WINDOW_BYTES[step] / [0.2, 1.0, 60.0][step];
        let is_tiny = |bytes: &u64| (*bytes as f64) < (rate(1) * HOUR_S).max(LEAST_BYTES);
        outlook.tiny_limits.extend(history_bytes.filter(is_tiny).map(|bytes| ("history_bytes", bytes)));
        // In the order in which `history_bytes` spares them.
        let kinds = [
            ("commands", commands_age_s, f64::from(self.fleet.regions) * COMMAND_BYTES_PER_REGION_S),
            ("1 min windows", minutes_age_s, rate(2)),
            ("1 s windows", seconds_age_s, rate(1)),
            ("200 ms windows", windows_age_s, rate(0)),
        ];
        let (mut bounded, mut growth) = (0.0, 0.0);
        for (kind, age, rate) in kinds {
            let Some(age) = age.map(|age| age as f64) else {
                growth += rate;
                continue;
            };
            let lasts = history_bytes.map(|bytes| (bytes as f64 - bounded).max(0.0) / (rate + growth));
            if let Some(lasts) = lasts.filter(|lasts| *lasts < age) {
                outlook.warnings.push(format!(
                    "`history_bytes` leaves {kind} {}, not {}",
                    time(lasts),
                    rounded(age, TIME_UNITS, f64::ceil)
                ));
            }
            bounded += age * rate;
        }
        let mut note = format!("each aggregator needs {} for what has an age limit", size(bounded));
        if growth > 0.0 {
            note += &format!(", and {} a day for what has none", size(growth * DAY_S));
            let lasts =
                history_bytes.map(|bytes| (bytes as f64 - bounded) / growth).filter(|lasts| *lasts > 0.0);
            note.extend(lasts.map(|lasts| format!(": `history_bytes` lasts {}", time(lasts))));
        }
        outlook.notes.push(note);
    }

    /// Sizes a role for the loss of the site that has most of its nodes.
    fn foresee_load(
        &self,
        &Cost { role, cpu_ns, bytes, datagrams }: &Cost,
        devices: u64,
        outlook: &mut Outlook,
    ) {
        let (all, name) = (self.with_role(role).count(), role.name());
        let outside = |site: String| self.with_role(role).filter(|node| node.site() != site).count();
        let (left, when) = match self.with_role(role).map(|node| outside(node.site())).min() {
            Some(left @ 1..) => (left, "after a site's loss, "),
            _ => (all, ""),
        };
        let readings_per_s = devices as f64 * 5.0 / left as f64;
        let cores = cpu_ns.map(|ns| readings_per_s * ns / 1e9);
        let [bundled, direct] = [0, 1].map(|way| {
            let link =
                rounded(readings_per_s * bytes[way] * 8.0, &[(1e9, "Gbit/s"), (1e6, "Mbit/s")], f64::round);
            format!("{:.1} cores and {link}", cores[way].max(0.1))
        });
        outlook.notes.push(format!(
            "{when}each of {left} {name}s needs about {bundled}, or without concentrators {direct}"
        ));
        if role == Role::Relay {
            let share = (MOST_OF_THE_MEAN / left as f64).min(1.0);
            let [per_s, at_once, direct_per_s] =
                self.most_datagrams(devices).map(|it| (it as f64 * share).ceil());
            outlook.notes.push(format!(
                "whatever else fails, devices send a relay at most {per_s} datagrams a second and {at_once} more at once, \
                 or without concentrators {direct_per_s} a second"
            ));
        }
        let datagrams_per_s = readings_per_s * datagrams;
        let load = (cores[0] / MOST_CORES).max(datagrams_per_s / MOST_DATAGRAMS_PER_S);
        if load > 1.0 {
            let survivors = (left as f64 * load).ceil() as usize;
            let sites = BTreeSet::from_iter(self.with_role(role).map(|node| node.site())).len();
            let (needed, how) = match sites {
                ..2 => (survivors, ""),
                _ => (survivors + survivors.div_ceil(sites - 1), ", spread evenly over the sites"),
            };
            outlook.warnings.push(format!(
                "{when}{all} {name}s are too few for {devices} devices; have at least {needed}{how}"
            ));
        }
    }

    /// What all relays together can get from working concentrators and their devices: in each second, and once beyond that.
    /// Then what they can get in each second from direct devices.
    fn most_datagrams(&self, devices: u64) -> [u64; 3] {
        let feeders = devices.min(self.fleet.feeders.into()).max(1);
        let needed = feeders * devices.div_ceil(feeders * DEVICES_ON_A_CONCENTRATOR);
        let concentrators = needed.max(self.concentrators.len() as u64);
        let votes = 5 * devices.min(u64::from(self.fleet.regions) * u64::from(MEMBERS));
        // A scout greets both relays, and so does a direct device, in every fourth window at most.
        let [per_s, at_once] = [
            HELLO_DATAGRAMS.per_s + HELLO_RESERVE.per_s + 2 * SCOUTS.per_s,
            HELLO_DATAGRAMS.burst + HELLO_RESERVE.burst + 2 * SCOUTS.burst,
        ];
        [
            votes + concentrators * u64::from(per_s),
            concentrators * u64::from(at_once),
            votes + devices * 5 / 2,
        ]
    }

    fn foresee_sites(&self, outlook: &mut Outlook) {
        let sites = BTreeSet::from_iter(self.nodes.iter().map(|node| node.site()));
        for site in sites.iter().filter(|_| sites.len() > 1) {
            for role in Role::ALL {
                let all = self.with_role(role).count();
                let left = self.with_role(role).filter(|node| node.site() != *site).count();
                let (needed, harm) = match role {
                    Role::Coordinator => (all / 2 + 1, "no lease would be granted"),
                    Role::Gateway if left == 0 => (2, "both copies of every reading would be gone"),
                    Role::Gateway => (2, "no reading would be acked"),
                    Role::Relay | Role::Controller => (1, "no device would get a command"),
                    Role::Aggregator => (1, "the API and its history would be gone"),
                };
                // A role with no spare node claims nothing, and two sites can't share a majority.
                let is_avoidable =
                    all > needed && sites.len() > 2 && self.nodes.iter().all(|node| node.site.is_some());
                let findings = if is_avoidable { &mut outlook.faults } else { &mut outlook.warnings };
                findings.extend((left < needed).then(|| {
                    format!("site {site} has {} of {all} {}s, so without it {harm}", all - left, role.name())
                }));
            }
        }
    }
}

const SIZE_UNITS: &[(f64, &str)] = &[(1e15, "PB"), (1e12, "TB"), (1e9, "GB"), (1e6, "MB")];
const TIME_UNITS: &[(f64, &str)] =
    &[(365.0 * DAY_S, "years"), (DAY_S, "days"), (HOUR_S, "hours"), (60.0, "minutes")];

fn size(bytes: f64) -> String {
    rounded(bytes, SIZE_UNITS, f64::round)
}

/// Rounded down, so that nothing is said to last longer than it does.
fn time(seconds: f64) -> String {
    rounded(seconds, TIME_UNITS, f64::floor)
}

/// The value in the first unit of which it has two. Below 100 it has one decimal.
fn rounded(value: f64, units: &[(f64, &str)], round: fn(f64) -> f64) -> String {
    let (unit, name) = units.iter().find(|(unit, _)| value >= 2.0 * unit).unwrap_or(&units[units.len() - 1]);
    let steps = if value / unit < 100.0 { 10.0 } else { 1.0 };
    format!("{} {name}", round(value * steps / unit) / steps)
}
