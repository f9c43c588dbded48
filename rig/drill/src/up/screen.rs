//! The live view of `up`: redrawn in place on a terminal, and one line a second anywhere else.

use std::collections::VecDeque;
use std::path::Path;
use std::time::{Duration, Instant};

use console::{Term, style, truncate_str};
use nordlicht_api::reply::{Region, Status};
use nordlicht_core::NodeState;
use nordlicht_simulator::protocol::Live;

/// How many frequencies the chart shows.
const HISTORY: usize = 60;

/// Errors in writing are ignored: the cluster runs on if nobody is there to look.
pub struct Screen {
    term: Term,
    /// The lines that the next drawing replaces.
    drawn: usize,
    history: VecDeque<Option<f64>>,
    /// When the rate of acks was last worked out, and the count at that time.
    counted: (Instant, u64),
    acked_per_s: f64,
}

impl Screen {
    pub fn open(dir: &Path, devices: u32, console: &str) -> Self {
        let mut screen = Self {
            term: Term::buffered_stdout(),
            drawn: 0,
            history: VecDeque::new(),
            counted: (Instant::now(), 0),
            acked_per_s: 0.0,
        };
        screen.note(&format!(
            "Nordlicht with {devices} simulated devices. Its data is in {}. Ctrl-C stops it.",
            dir.display()
        ));
        screen.note(&format!("Console: {console}"));
        screen
    }

    /// A line that stays, above the view.
    pub fn note(&mut self, text: &str) {
        let _ = self.term.clear_last_lines(std::mem::take(&mut self.drawn));
        let _ = self.term.write_line(text).and_then(|()| self.term.flush());
    }

    pub fn show(&mut self, status: Option<&Status>, live: Option<&Live>) {
        let elapsed = self.counted.0.elapsed();
        let second_over = elapsed >= Duration::from_secs(1);
        if second_over {
            let acked = live.map_or(0, |live| live.acked);
            self.acked_per_s = acked.saturating_sub(self.counted.1) as f64 / elapsed.as_secs_f64();
            self.counted = (Instant::now(), acked);
        }
        if self.history.len() == HISTORY {
            self.history.pop_front();
        }
        self.history.push_back(status.and_then(|status| status.regions.first()?.window.median_hz));
        if self.term.is_term() {
            self.draw(&self.view(status, live));
        } else if second_over {
            self.note(&self.line(status, live));
        }
    }

    pub fn close(mut self) {
        self.drawn = 0;
        self.note("Stopped. The same command resumes from this data.");
    }

    fn draw(&mut self, lines: &[String]) {
        let (rows, columns) = self.term.size();
        let _ = self.term.clear_last_lines(self.drawn);
        // A line that wrapped, or scrolled off the top, could not be cleared again.
        self.drawn = lines.len().min(usize::from(rows).saturating_sub(1));
        for line in &lines[..self.drawn] {
            let _ = self.term.write_line(&truncate_str(line, usize::from(columns).saturating_sub(1), ""));
        }
        let _ = self.term.flush();
    }

    fn view(&self, status: Option<&Status>, live: Option<&Live>) -> Vec<String> {
        let Some(status) = status else {
            return vec![String::new(), "Waiting for an aggregator to answer".into()];
        };
        let titles = "Region  Frequency  Activation       Power  Epoch  Window (UTC)  Coverage";
        let mut lines = vec![String::new(), style(titles).bold().to_string()];
        lines.extend(status.regions.iter().map(region_row));
        let level = |hz: &Option<f64>| {
            hz.map_or(' ', |hz| {
                ['▁', '▂', '▃', '▄', '▅', '▆', '▇', '█'][(((hz - 50.0) / 0.06 + 4.5) as usize).min(7)]
            })
        };
        lines.push(String::new());
        lines
            .push(format!("Region 0   {}", style(self.history.iter().map(level).collect::<String>()).cyan()));
        lines.push(format!("Loop time  {}", loop_time(live)));
        lines.push(match live {
            Some(live) => format!(
                "Devices    {} of {} follow a command; {:.0} readings acked a second",
                live.following, live.devices, self.acked_per_s
            ),
            None => "Devices    waiting for the cluster".into(),
        });
        lines.push(format!("Nodes      {}", nodes(status)));
        lines
    }

    fn line(&self, status: Option<&Status>, live: Option<&Live>) -> String {
        let worst = |status: &Status| {
            status.regions.iter().map(|region| region.window).min_by(|a, b| a.coverage.total_cmp(&b.coverage))
        };
        let Some((status, worst)) = status.and_then(|status| Some((status, worst(status)?))) else {
            return "waiting for an aggregator to answer".into();
        };
        let epochs: Vec<u64> = status.regions.iter().map(|region| region.epoch).collect();
        format!(
            "{}  region {}: {}, coverage {} | epochs {epochs:?} | {:.0} acked/s | loop time {} | nodes {}",
            window_time(worst.window_start),
            worst.id,
            frequency(worst.median_hz),
            coverage(&worst),
            self.acked_per_s,
            loop_time(live),
            nodes(status)
        )
    }
}

fn region_row(region: &Region) -> String {
    let window = &region.window;
    let activation = match region.activation {
        _ if !region.armed => "disarmed".into(),
        Some(activation) => format!("{activation:+.2}"),
        None => "none".into(),
    };
    let (frequency, time, megawatts) =
        (frequency(window.median_hz), window_time(window.window_start), window.power_w / 1e6);
    let row = format!(
        "{:>6}  {frequency:>9}  {activation:>10}  {megawatts:>7.2} MW  {:>5}  {time:>12}  {}",
        window.id,
        region.epoch,
        coverage(window)
    );
    if window.partial || window.stale { style(row).yellow().to_string() } else { row }
}

fn frequency(hz: Option<f64>) -> String {
    hz.map_or("no data".into(), |hz| format!("{hz:.3} Hz"))
}

/// Never rounded up.
fn coverage(window: &nordlicht_api::reply::Aggregate) -> String {
    let permille = (window.devices * 1000).checked_div(window.enrolled).unwrap_or(0);
    let marks = [(window.partial, " PARTIAL"), (window.stale, " STALE")].into_iter().filter(|mark| mark.0);
    format!("{}.{}%{}", permille / 10, permille % 10, marks.map(|mark| mark.1).collect::<String>())
}

fn window_time(ms: u64) -> String {
    format!("{:02}:{:02}:{:02}.{}", ms / 3_600_000 % 24, ms / 60_000 % 60, ms / 1000 % 60, ms / 100 % 10)
}

fn loop_time(live: Option<&Live>) -> String {
    let Some(edge) = live.and_then(|live| live.last_edge) else { return "no step yet".into() };
    let time = |ms: Option<f64>| ms.map_or("not yet".into(), |ms| format!("{ms:.0} ms"));
    format!("p50 {}, p99 {} for the step to {:.2} Hz", time(edge.p50_ms), time(edge.p99_ms), edge.hz)
}

fn nodes(status: &Status) -> String {
    let down: Vec<String> = status
        .nodes
        .iter()
        .filter(|node| node.state == NodeState::Down)
        .map(|node| node.node_id().to_string())
        .collect();
    let mut text = format!("{} of {} up", status.nodes.len() - down.len(), status.nodes.len());
    if !down.is_empty() {
        text += &format!(" (down: {})", down.join(", "));
    }
    if !status.one_copy.is_empty() {
        text += &format!("; {} feeders have only one copy", status.one_copy.len());
    }
    text
}
