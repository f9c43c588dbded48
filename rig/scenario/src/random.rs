//! Random scenarios that stay within what the promises cover.

use std::ops::RangeInclusive;

use crate::Draws;

const DURATION_S: f64 = 16.0;

/// A scenario's text. The same seed and size always give the same one.
pub fn random_scenario(seed: u64, devices: u32) -> String {
    let mut author = Author::new(Draws::new(seed, "scenario"));
    author.line(format!(
        "# nordlicht scenario --seed {seed} --devices {devices}\nseed = {seed}\nduration_s = {DURATION_S}"
    ));
    author.history(seed);
    author.cluster_and_fleet(seed, devices);
    author.meters(seed);
    author.grid();
    author.island(seed);
    author.site_fault(seed);
    // Faults gather around a few moments, so that they overlap and strike during each other's recovery.
    for _ in 0..author.whole(1..=2) {
        let moment = author.real(1.0..=8.0);
        for _ in 0..author.whole(1..=3) {
            let at = moment + if author.chance(0.2) { 0.0 } else { author.real(0.0..=2.0) };
            if author.chance(0.62) { author.node_fault(at) } else { author.device_fault(at) }
        }
    }
    author.text
}

#[derive(Default)]
struct Shape {
    /// Each role, and how many it has.
    roles: Vec<(&'static str, u32)>,
    devices: u32,
    feeders: u32,
    regions: u32,
    bundled: bool,
    in_sites: bool,
    /// Some meters may lie, so all device faults together must leave most of each region alone.
    liars: bool,
}

struct Author {
    draws: Draws,
    drawn: u64,
    text: String,
    shape: Shape,
    /// What may happen only once and has happened, such as the loss of a gateway's disk.
    spent: Vec<String>,
}

impl Author {
    fn new(draws: Draws) -> Self {
        Self { draws, drawn: 0, text: String::new(), shape: Shape::default(), spent: Vec::new() }
    }

    fn history(&mut self, seed: u64) {
        let mut author = Self::new(Draws::new(seed, "history"));
        if author.chance(0.25) {
            let (hours, every_s) = author.pick(&[(0.02, 0.2), (0.5, 7.0), (6.0, 60.0)]);
            self.line(format!("history = {{ hours = {hours:?}, every_s = {every_s:?} }}"));
            self.line(format!("repair_after_s = {}", author.pick(&[0, 1, 3, 600])));
        }
    }

    fn cluster_and_fleet(&mut self, seed: u64, devices: u32) {
        let roles = vec![
            ("gateway", self.pick(&[2, 3, 3, 3, 4, 5])),
            ("aggregator", self.pick(&[1, 2, 2, 2, 3])),
            ("controller", self.pick(&[2, 2, 3])),
            ("relay", self.pick(&[2, 2, 3, 4])),
            ("coordinator", self.pick(&[3, 3, 3, 5])),
        ];
        self.line("\n[cluster]");
        roles.iter().for_each(|(role, count)| self.line(format!("{role}s = {count}")));
        let mut author = Self::new(Draws::new(seed, "sites"));
        let in_sites = roles[0].1 >= 3 && author.chance(0.4);
        if in_sites {
            self.line(format!("sites = 3\nsite_rtt_ms = {}", author.pick(&[1, 6, 6, 10])));
        }
        let regions = self.whole(1..=3);
        let feeders = regions * self.whole(5..=8);
        self.line(format!("\n[fleet]\ndevices = {devices}\nfeeders = {feeders}\nregions = {regions}"));
        self.shape = Shape {
            roles,
            devices,
            feeders,
            regions,
            in_sites,
            bundled: self.chance(0.75),
            liars: self.chance(0.25),
        };
        if devices <= 1_000_000 && Self::new(Draws::new(seed, "ids")).chance(0.5) {
            self.line("ids = \"scattered\"");
        }
        if !self.shape.bundled {
            self.line("access = \"direct\"");
        }
        for (chance, line) in
            [(0.2, "links = \"fibre\""), (0.25, "duplicate = 0.05"), (0.25, "reorder = 0.005")]
        {
            if self.chance(chance) {
                self.line(line);
            }
        }
    }

    fn meters(&mut self, seed: u64) {
        let mut author = Self::new(Draws::new(seed, "meters"));
        let shares = author.pick::<&[f64]>(&[&[], &[1.0], &[0.7, 0.3], &[0.6, 0.25, 0.1, 0.05]]);
        let kind = |(rank, share)| {
            let step = author.pick(if rank < 2 { &[1, 5, 10, 10] } else { &[10, 50, 100] });
            let (noise, bias) = (author.pick(&[0, 1, 5, 7, 10]), author.pick(&[0, 5, 10]));
            // Most meters are quick, or the links alone would leave no edge on time.
            let slow = author.pick(if rank == 0 {
                &[""]
            } else {
                &["", ", average_ms = 200", ", update_ms = 1000"]
            });
            format!(
                "    {{ share = {share:?}, step_mhz = {step}, noise_mhz = {noise}, bias_mhz = {bias}{slow} }},\n"
            )
        };
        let kinds: String = shares.iter().enumerate().map(kind).collect();
        if !kinds.is_empty() {
            self.line(format!("meters = [\n{kinds}]"));
        }
    }

    fn grid(&mut self) {
        let mut at = self.real(0.5..=2.0);
        while at < DURATION_S - 3.0 {
            let until = at + self.real(0.9..=2.5);
            self.line(format!("\n[[grid]]\nat = {at:.3}\nuntil = {until:.3}"));
            let hz = self.pick(&[49.6, 49.75, 49.9, 50.12, 50.3]);
            let shape = self.below(8);
            self.line(match shape {
                0 => format!("swing = {{ hz = {:.2}, period_s = 1.4 }}", hz - 50.0),
                1 => format!("hz = {hz}\nramp_s = 0.7"),
                _ => format!("hz = {hz}"),
            });
            if self.chance(0.2) {
                let region = self.below(self.shape.regions);
                self.line(format!("regions = [{region}]"));
            }
            at = until + self.real(0.8..=2.0);
        }
    }

    /// Its meters mislead their region as liars do, so it is the one feeder that may be stuck too.
    fn island(&mut self, seed: u64) {
        let mut author = Self::new(Draws::new(seed, "island"));
        if self.shape.liars && author.chance(0.7) {
            let (at, hz, feeder) =
                (author.real(1.0..=9.0), author.pick(&[49.2, 49.8, 50.3]), self.shape.feeders - 1);
            let until = at + author.real(0.5..=5.0);
            self.line(format!(
                "\n[[grid]]\nat = {at:.3}\nuntil = {until:.3}\nhz = {hz}\nfeeders = [{feeder}]"
            ));
        }
    }

    fn site_fault(&mut self, seed: u64) {
        let mut author = Self::new(Draws::new(seed, "site fault"));
        if !self.shape.in_sites || author.chance(0.25) {
            return;
        }
        let (site, action) =
            (author.below(3), author.pick(&["kill", "kill", "kill", "cut", "cut", "stop", "pause"]));
        let loses = action == "kill" && author.chance(0.7);
        // Some aggregator must be left to read the windows from.
        let for_good = loses && self.shape.roles[1].1 > 1 && author.chance(0.4);
        // Disks are lost first of all, since other faults might have forced both copies into this site.
        let at = author.real(if loses { 0.5..=1.0 } else { 1.0..=8.0 });
        author.heading(at, action, !for_good);
        author.line(format!("node = \"site:{site}\""));
        if action == "cut" {
            let others = [1, 2].map(|step| format!("site:{}", (site + step) % 3));
            let (others, direction) =
                (&others[..author.pick(&[1, 2, 2])], author.pick(&["both", "both", "in", "out"]));
            author.line(format!("from = {others:?}\ndirection = \"{direction}\""));
        } else if loses && !for_good {
            author.line("disk = \"empty\"");
        }
        self.spent.extend(self.shape.roles.iter().filter(|_| loses).map(|role| role.0.to_owned()));
        self.text += &author.text;
    }

    fn node_fault(&mut self, at: f64) {
        let role = self.pick(&[0, 0, 0, 1, 2, 2, 3, 4, 4]);
        let (role, count) = self.shape.roles[role];
        let action = self.pick(&[
            "kill",
            "kill",
            "kill",
            "stop",
            "pause",
            "pause",
            "cut",
            "cut",
            "cut",
            "cut",
            "slow_disk",
            "full_disk",
            "clock",
        ]);
        let on_concentrator = self.shape.bundled && !action.ends_with("disk") && self.chance(0.07);
        let many = !on_concentrator && self.chance(0.1);
        let node = match many {
            _ if on_concentrator => format!("concentrator:feeder={}", self.below(self.shape.feeders)),
            true if self.chance(0.4) => "all".into(),
            true => format!("{role}:all"),
            false => self.one_of(role, count),
        };
        // Each role loses at most one node's data, be it with its disk or with the node for good.
        let may_lose = action == "kill" && !many && !on_concentrator && self.chance(0.6) && self.once(role);
        let for_good = may_lose && count > 2 && self.chance(0.2);
        self.heading(at, action, !for_good);
        self.line(format!("node = \"{node}\""));
        let keys = match action {
            "kill" if may_lose && !for_good => {
                format!("disk = \"{}\"", self.pick(&["empty", "old", "torn", "corrupt"]))
            }
            "cut" => self.cut(),
            "slow_disk" => format!("delay_ms = {}", self.pick(&[30, 200, 500, 2000])),
            "clock" => self.clock("drift of nodes"),
            _ => return,
        };
        self.line(keys);
    }

    fn one_of(&mut self, role: &str, count: u32) -> String {
        let (feeder, region) = (self.below(self.shape.feeders), self.below(self.shape.regions));
        let which = match role {
            _ if self.chance(0.25) => self.below(count).to_string(),
            "gateway" if self.chance(0.4) => "busiest".into(),
            "gateway" | "relay" => format!("feeder={feeder}"),
            "coordinator"
                if self.chance(0.35)
                    && !self.text.contains("coordinator:")
                    && !self.text.contains("site:")
                    && !self.text.contains("\"all\"") =>
            {
                "follower".into()
            }
            "coordinator" => "leader".into(),
            _ => format!("region={region}"),
        };
        format!("{role}:{which}")
    }

    fn cut(&mut self) -> String {
        let mut keys = format!("direction = \"{}\"", self.pick(&["both", "in", "out"]));
        let peers = ["devices", "gateway", "aggregator", "controller", "relay", "coordinator"];
        let from: Vec<_> = peers.into_iter().filter(|_| self.chance(0.3)).collect();
        if !from.is_empty() && self.chance(0.8) {
            keys += &format!("\nfrom = {from:?}");
        }
        if self.chance(0.3) {
            keys += &format!("\ndelay_ms = {}", self.pick(&[20, 150, 600, 2500]));
        }
        keys
    }

    fn clock(&mut self, drift: &str) -> String {
        let drift_ppm = if self.once(drift) { self.pick(&[-1000, 1000]) } else { 0 };
        format!("step_s = {}\ndrift_ppm = {drift_ppm}", self.pick(&[-3600, -2, 2, 3600]))
    }

    fn device_fault(&mut self, at: f64) {
        let honest = [
            "off",
            "offline",
            "drop_acks",
            "hold",
            "replay_commands",
            "rate",
            "flood",
            "overload",
            "garble",
            "clock",
            "readdress",
        ];
        let action = if self.shape.liars && self.once("stuck") { "stuck" } else { self.pick(&honest) };
        self.heading(at, action, true);
        let Shape { devices, feeders, regions, liars, .. } = self.shape;
        let choice = match self.below(5) {
            _ if liars && action == "stuck" && self.chance(0.5) => format!("feeders = [{}]", feeders - 1),
            _ if liars => format!("regions = [0], count = {}", (devices / regions / 25).max(1)),
            _ if action == "overload" => format!("feeders = [{}]", self.below(feeders)),
            0 => String::new(),
            1 => format!("regions = [{}]", self.below(regions)),
            2 => format!("count = {}", self.whole(1..=devices / 2)),
            3 => format!("node = \"gateway:feeder={}\"", self.below(feeders)),
            _ => format!("feeders = [{}]", self.below(feeders)),
        };
        self.line(format!("devices = {{ {choice} }}"));
        let keys = match action {
            "off" => format!("spread_s = {}", self.pick(&[0, 0, 1])),
            "offline" => format!("direction = \"{}\"", self.pick(&["both", "in", "out"])),
            "rate" => format!("interval_ms = {}", self.pick(&[100, 50, 25])),
            "flood" => format!("factor = {}", self.pick(&[3, 10])),
            "overload" => format!("factor = {}", self.pick(&[1.1, 1.2])),
            "stuck" => format!("hz = {}", self.pick(&[45, 49, 50, 51])),
            "clock" => self.clock("drift of devices"),
            _ => return,
        };
        self.line(keys);
    }

    fn heading(&mut self, at: f64, action: &str, ends: bool) {
        self.line(format!("\n[[fault]]\nat = {at:.3}"));
        if ends {
            let length_s = if self.chance(0.2) { self.real(0.05..=0.6) } else { self.real(0.6..=4.5) };
            self.line(format!("until = {:.3}", at + length_s));
            if length_s > 2.0 && self.chance(0.3) {
                let every_s = self.real(0.5..=1.5);
                let for_s = every_s * self.real(0.2..=0.7);
                self.line(format!("every_s = {every_s:.3}\nfor_s = {for_s:.3}"));
            }
        }
        self.line(format!("do = \"{action}\""));
    }

    fn line(&mut self, line: impl AsRef<str>) {
        self.text += line.as_ref();
        self.text.push('\n');
    }

    fn once(&mut self, what: &str) -> bool {
        let first = !self.spent.iter().any(|spent| spent == what);
        self.spent.push(what.to_owned());
        first
    }

    fn real(&mut self, range: RangeInclusive<f64>) -> f64 {
        self.drawn += 1;
        range.start() + (range.end() - range.start()) * self.draws.unit(self.drawn)
    }

    fn chance(&mut self, share: f64) -> bool {
        self.real(0.0..=1.0) < share
    }

    fn below(&mut self, bound: u32) -> u32 {
        self.real(0.0..=bound.into()) as u32
    }

    fn whole(&mut self, range: RangeInclusive<u32>) -> u32 {
        range.start() + self.below(range.end() - range.start() + 1)
    }

    fn pick<T: Copy>(&mut self, options: &[T]) -> T {
        options[self.below(options.len() as u32) as usize]
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::path::Path;

    use super::*;
    use crate::Scenario;

    #[test]
    fn every_seed_is_valid_and_every_fault_turns_up() {
        let (mut seen, mut on_sites, mut with_history) = (BTreeSet::new(), BTreeSet::new(), 0);
        for seed in 0..1000 {
            let text = random_scenario(seed, 1000);
            let scenario =
                Scenario::parse(&text, Path::new("x")).unwrap_or_else(|error| panic!("{text}{error}"));
            seen.extend(scenario.faults.iter().map(|fault| fault.name()));
            let of_site = scenario.faults.first().filter(|_| text.contains("site:"));
            on_sites.extend(of_site.map(|fault| (fault.name(), fault.until.is_some())));
            with_history += u32::from(scenario.history.is_some());
        }
        assert_eq!(seen.len(), 18, "{seen:?}");
        assert!(on_sites.len() == 5 && with_history > 100, "{on_sites:?}");
    }
}
