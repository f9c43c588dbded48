//! Charts over the scenario's time, as SVG.

use super::escape;

const WIDTH: f64 = 1000.0;
const HEIGHT: f64 = 150.0;
const LEFT: f64 = 56.0;
const RIGHT: f64 = 988.0;
const TOP: f64 = 10.0;
const BOTTOM: f64 = 128.0;
const LANE: f64 = 18.0;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Style {
    First,
    Second,
    Reference,
    Dots,
    Rings,
}

pub struct Series {
    pub name: &'static str,
    pub style: Style,
    /// (seconds, value). An infinite value is drawn at the top, and named.
    pub points: Vec<(f64, f64)>,
}

pub struct Chart {
    pub title: &'static str,
    /// The axis covers at least this.
    pub least_range: (f64, f64),
    pub series: Vec<Series>,
}

fn x(time: f64, duration: f64) -> f64 {
    LEFT + (RIGHT - LEFT) * (time / duration).clamp(0.0, 1.0)
}

/// Round values from `low` to `high`, about `count` of them, each with its label.
fn ticks(low: f64, high: f64, count: f64) -> impl Iterator<Item = (f64, String)> {
    let rough = (high - low) / count;
    let power = 10f64.powf(rough.log10().floor());
    let step = [1.0, 2.0, 5.0].into_iter().find(|times| times * power >= rough).unwrap_or(10.0) * power;
    let decimals = (-step.log10().floor()).max(0.0) as usize;
    let indices = (low / step - 1e-6).ceil() as i64..=(high / step + 1e-6).floor() as i64;
    indices.map(move |index| (index as f64 * step, format!("{:.decimals$}", index as f64 * step)))
}

fn band((from, until): (f64, f64), duration: f64, (top, height): (f64, f64), class: &str) -> String {
    let (left, right) = (x(from, duration), x(until, duration));
    let width = (right - left).max(2.0);
    format!(r#"<rect class="{class}" x="{left:.1}" y="{top}" width="{width:.1}" height="{height}"/>"#)
}

impl Chart {
    pub fn draw(&self, duration: f64, faults: &[(f64, f64, String)]) -> String {
        let values = self.series.iter().flat_map(|series| &series.points).map(|point| point.1);
        let widen = |(low, high): (f64, f64), value: f64| (low.min(value), high.max(value));
        let (low, high) = values.filter(|value| value.is_finite()).fold(self.least_range, widen);
        let y = |value: f64| BOTTOM - (BOTTOM - TOP) * (value.min(high) - low) / (high - low);

        let mut svg = String::new();
        svg.extend(
            faults.iter().map(|fault| band((fault.0, fault.1), duration, (TOP, BOTTOM - TOP), "fault")),
        );
        svg.extend(ticks(low, high, 5.0).map(|(value, label)| {
            let y = y(value);
            format!(r#"<path class="rule" d="M{LEFT} {y:.1}H{RIGHT}"/><text class="y" x="50" y="{y:.1}">{label}</text>"#)
        }));
        svg.extend(ticks(0.0, duration, 15.0).map(|(time, label)| {
            format!(r#"<text class="x" x="{:.1}" y="144">{label} s</text>"#, x(time, duration))
        }));
        let mut legend = String::new();
        for series in &self.series {
            let placed: Vec<_> =
                series.points.iter().map(|&(time, value)| (x(time, duration), y(value))).collect();
            svg += &shape(series.style, &placed);
            let infinite = series.points.iter().zip(&placed).filter(|(point, _)| point.1.is_infinite());
            svg.extend(
                infinite.map(|(_, (x, y))| {
                    format!(r#"<text x="{:.1}" y="{:.1}">never</text>"#, x + 8.0, y + 4.0)
                }),
            );
            let marks = matches!(series.style, Style::Dots | Style::Rings);
            let sample = shape(series.style, if marks { &[(10.0, 6.0)] } else { &[(0.0, 6.0), (20.0, 6.0)] });
            legend += &format!(r#"<span><svg width="20" height="12">{sample}</svg> {}</span>"#, series.name);
        }
        figure(self.title, &legend, HEIGHT, &svg)
    }
}

fn shape(style: Style, points: &[(f64, f64)]) -> String {
    let class = ["first", "second", "reference", "dots", "rings"][style as usize];
    if matches!(style, Style::Dots | Style::Rings) {
        return points
            .iter()
            .map(|(x, y)| format!(r#"<circle class="{class}" cx="{x:.1}" cy="{y:.1}" r="4"/>"#))
            .collect();
    }
    let points: String = points.iter().map(|(x, y)| format!("{x:.1},{y:.1} ")).collect();
    format!(r#"<polyline class="{class}" points="{points}"/>"#)
}

/// One lane for each distinct fault, on the charts' time axis.
pub fn timeline(duration: f64, faults: &[(f64, f64, String)]) -> String {
    let mut lanes: Vec<&str> = Vec::new();
    let (mut bands, mut labels) = (String::new(), String::new());
    for (from, until, label) in faults {
        let lane = lanes.iter().position(|known| known == label).unwrap_or(lanes.len());
        let top = lane as f64 * LANE;
        bands += &band((*from, *until), duration, (top, LANE - 3.0), "lane");
        if lane == lanes.len() {
            lanes.push(label);
            let left = (x(*from, duration) + 5.0).min(RIGHT - 6.5 * label.len() as f64);
            labels += &format!(r#"<text x="{left:.1}" y="{}">{}</text>"#, top + 11.5, escape(label));
        }
    }
    if lanes.is_empty() { bands } else { figure("Faults", "", lanes.len() as f64 * LANE, &(bands + &labels)) }
}

fn figure(title: &str, legend: &str, height: f64, svg: &str) -> String {
    format!(
        r#"<figure><figcaption><b>{title}</b>{legend}</figcaption><svg viewBox="0 0 {WIDTH} {height}" role="img" aria-label="{title}">{svg}</svg></figure>"#
    ) + "\n"
}
