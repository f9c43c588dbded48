//! The verdict in words, for a terminal.

use std::fmt::{self, Display};

use crate::findings::{clock, grouped};
use crate::{Edge, Figure, Report, Verdict};

pub const EDGE_COLUMNS: [&str; 10] = [
    "edge at",
    "owed",
    "missed",
    "p50 ms",
    "p99 ms",
    "p99.9 ms",
    "raw p99",
    "floor",
    "worst region",
    "worst feeder",
];

impl Verdict {
    pub(crate) fn outcome(&self) -> &'static str {
        match self.exit_code() {
            0 => "PASS",
            3 => "VOID",
            _ => "FAIL",
        }
    }

    /// Each promise in a word or two, and whether it was kept.
    pub(crate) fn promises(&self) -> [(&'static str, bool); 3] {
        let Report { safe, live, on_time, .. } = self.report;
        [
            (if safe { "safe" } else { "NOT SAFE" }, safe),
            (if live { "live" } else { "NOT LIVE" }, live),
            (if on_time { "on time" } else { "NOT ON TIME" }, on_time),
        ]
    }

    /// A line for each kind of thing that went wrong.
    pub(crate) fn problems(&self) -> Vec<String> {
        let findings = self.findings.iter().map(|(kind, finding)| {
            let (count, at) = (grouped(finding.count), clock(finding.at));
            format!("{}: {count}. First at {at}: {}", kind.name(), finding.evidence)
        });
        let lag = self.report.lag_p99_ms.filter(|&p99| p99 > Figure(100.0)).map(|p99| {
            format!("late: in ramps, swings and recordings the lag has a p99 of {p99:.0} ms, against 100")
        });
        let void = self.report.simulator_lag_p99_ms.filter(|_| self.report.void).map(|lag| {
            format!(
                "void: the simulator ran {lag:.1} ms late at p99, against 5. Use more cores or fewer devices"
            )
        });
        findings.chain(self.late_edges()).chain(lag).chain(void).collect()
    }

    /// The earliest of those with the highest p99.
    fn worst_edge(&self) -> Option<&Edge> {
        self.report.edges.iter().reduce(|worst, edge| if edge.p99_ms > worst.p99_ms { edge } else { worst })
    }

    fn late_edges(&self) -> Option<String> {
        let edges = &self.report.edges;
        let late: Vec<_> =
            edges.iter().filter(|edge| edge.is_late()).map(|edge| edge.at.to_string()).collect();
        let worst = self.worst_edge().filter(|edge| edge.is_late())?;
        let took = match worst.p99_ms {
            p99 if p99.0.is_finite() => format!("has a p99 of {p99:.1} ms, against 100"),
            _ => format!("never reached {} of {} owed devices", grouped(worst.missed), grouped(worst.owed)),
        };
        let (count, all, times) = (late.len(), edges.len(), late.join(", "));
        Some(format!("late: {count} of {all} edges, at {times} s. The worst, at {} s, {took}", worst.at))
    }

    /// What was not judged, and why.
    pub(crate) fn notes(&self) -> Vec<String> {
        let short = self.short.iter().map(|(from, until)| {
            let until = if until >= crate::spans::NEVER { "the end".to_owned() } else { clock(until) };
            format!(
                "From {} to {until} the scenario left too few nodes, so only safety was judged.",
                clock(from.max(0))
            )
        });
        let unscored = self.unscored.iter().map(|edge| {
            format!(
                "The edge at {} is not scored in regions {:?}: {}.",
                clock(edge.at),
                edge.regions,
                edge.reason
            )
        });
        let clocks = (self.clock_error > 0)
            .then(|| format!("Times on two hosts may differ by {} ms.", Figure::ms(self.clock_error)));
        let fsyncs = (!self.fsyncs_witnessed).then(|| {
            "The gateways' fsyncs were not witnessed, so acks were not timed against them.".to_owned()
        });
        short.chain(unscored).chain(clocks).chain(fsyncs).chain(self.beside_void()).collect()
    }

    /// What a void drill still shows. One stalled simulator among thirty voids a drill on shared machines.
    fn beside_void(&self) -> Option<String> {
        let steps: Vec<_> = self
            .punctual_edges
            .iter()
            .map(|edge| format!("{:.1} ms at {} s", edge.p99_ms, edge.at))
            .collect();
        (!steps.is_empty()).then(|| {
            format!(
                "This is no pass. Nine tenths of the fleet were simulated on time for {} of {} edges, and had a p99 of {}. \
                 The devices sampled {} readings a second.",
                steps.len(),
                self.report.edges.len(),
                steps.join(", "),
                grouped(self.sampled_per_s)
            )
        })
    }

    /// (subject, its figures).
    pub(crate) fn figures(&self) -> [(&'static str, String); 7] {
        let Report { readings: r, grid, .. } = &self.report;
        let report = &self.report;
        let whole = |figure: f64| grouped(figure as u64);
        let control = [
            self.worst_edge().map(|edge| format!("loop p99 {:.1} ms at {} s", edge.p99_ms, edge.at)),
            report.lag_p99_ms.map(|p99| format!("lag p99 {p99:.0} ms")),
            Some(format!("wrong way {:.0} ms", report.wrong_way_ms)),
            report.tracking.map(|share| format!("tracking {}", percent(share))),
            report.takeover_ms.map(|takeover| format!("takeover {takeover:.0} ms")),
            Some(format!("over limit {:.1} s", report.over_limit_s)),
            Some(format!("grid {:.3} to {:.3} Hz", grid.min_hz, grid.max_hz)),
        ];
        let counts =
            [("sampled", r.sampled), ("acked", r.acked), ("refused", r.refused), ("unacked", r.unacked)];
        let rates = [
            Some(format!("{} acked a second", whole(r.acked_per_s))),
            Some(format!("{} frames offered in the busiest", grouped(r.peak_offered_per_s))),
            r.per_datagram.map(|frames| format!("{frames:.1} a datagram")),
        ];
        let waits = [
            r.ack_p99_ms.map(|p99| format!("ack p99 {p99:.0} ms")),
            report.window_age_p99_ms.map(|p99| format!("window age p99 {p99:.0} ms")),
            report.recovery.live_again_s.map(|after| format!("live again in {after:.1} s")),
            report.backlog_drain_s.map(|drain| format!("backlog drained in {drain:.1} s")),
            report.simulator_lag_p99_ms.map(|p99| format!("simulator lag p99 {p99:.1} ms")),
        ];
        let cost = [
            r.per_server_cpu_s.map(|readings| format!("{} readings a server CPU-second", whole(readings))),
            r.bytes_each.map(|bytes| format!("{bytes:.2} bytes each")),
            report.server_peak_rss_mb.map(|mb| format!("largest server {mb:.0} MB")),
        ];
        let megabytes = |bytes: u64| format!("{:.1} MB", bytes as f64 / 1e6);
        let copies = [
            Some(format!("on one copy for {:.1} s", report.one_copy_s)),
            Some(format!("{} copied", megabytes(report.copied_bytes))),
            report.history_bytes.map(|bytes| format!("{} of history", megabytes(bytes))),
        ];
        let cores = report.cores.iter().map(|(name, group)| {
            let calm =
                group.calm_busy.map_or(String::new(), |busy| format!(" ({:.0}% in calm)", busy * 100.0));
            Some(format!("{name} used {:.0}% of {}{calm}", group.busy * 100.0, group.cores))
        });
        let simulator =
            r.per_simulator_cpu_s.map(|readings| format!("simulator {:.0} ns a reading", 1e9 / readings));
        [
            ("control", listed(control)),
            ("readings", listed(counts.map(|(name, count)| Some(format!("{} {name}", grouped(count)))))),
            ("rate", listed(rates)),
            ("waits", listed(waits)),
            ("copies", listed(copies)),
            ("cost", listed(cost)),
            ("cores", listed(cores.chain([simulator]))),
        ]
    }
}

pub fn edge_cells(edge: &Edge) -> [String; 10] {
    let ms = |figure: Figure| format!("{figure:.1}");
    [
        format!("{:.3} s", edge.at),
        grouped(edge.owed),
        grouped(edge.missed),
        ms(edge.p50_ms),
        ms(edge.p99_ms),
        ms(edge.p999_ms),
        ms(edge.raw_p99_ms),
        ms(edge.floor_p99_ms),
        ms(edge.worst_region_p99_ms),
        percent(edge.worst_feeder_on_time),
    ]
}

impl Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}\n", self.title)?;
        if !self.report.edges.is_empty() {
            let rows = self.report.edges.iter().map(edge_cells);
            for row in [EDGE_COLUMNS.map(String::from)].into_iter().chain(rows) {
                for (cell, width) in row.iter().zip([10, 11, 10, 8, 8, 10, 9, 7, 14, 14]) {
                    write!(f, "{cell:>width$}")?;
                }
                writeln!(f)?;
            }
            writeln!(f)?;
        }
        self.figures().iter().try_for_each(|(subject, figures)| writeln!(f, "  {subject:<9} {figures}"))?;
        for (mark, lines) in [(' ', self.notes()), ('!', self.problems())] {
            if !lines.is_empty() {
                writeln!(f)?;
            }
            lines.iter().try_for_each(|line| writeln!(f, "{mark} {line}"))?;
        }
        writeln!(f, "\n{}: {}", self.outcome(), self.promises().map(|(words, _)| words).join(", "))
    }
}

fn listed(parts: impl IntoIterator<Item = Option<String>>) -> String {
    parts.into_iter().flatten().collect::<Vec<_>>().join(", ")
}

/// Rounded down, so that nearly all never reads as all.
fn percent(share: f64) -> String {
    format!("{:.2}%", (share * 1e4).floor() / 100.0)
}
