//! Charts over the scenario's time, as SVG.

const WIDTH: f64 = 1000.0;
const HEIGHT: f64 = 150.0;
pub const LEFT: f64 = 56.0;
const RIGHT: f64 = 988.0;
const TOP: f64 = 10.0;
const BOTTOM: f64 = 128.0;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Style {
    First,
    Second,
    Reference,
    Dots,
    Rings,
    Crosses,
}

pub struct Series {
    pub name: &'static str,
    pub style: Style,
    /// (seconds, value). An infinite value is drawn at the top, on a line of its own.
    pub points: Vec<(f64, f64)>,
}

pub struct Chart {
    pub title: &'static str,
    /// The axis covers at least this.
    pub least_range: (f64, f64),
    pub series: Vec<Series>,
}

pub fn x(time: f64, duration: f64) -> f64 {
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

/// One occurrence of a fault, in seconds.
pub struct Band {
    pub from: f64,
    /// `None` if it was never undone.
    pub until: Option<f64>,
    pub label: String,
}

impl Band {
    pub fn draw(&self, duration: f64, (top, height): (f64, f64), class: &str) -> String {
        let (left, right) = (x(self.from, duration), x(self.until.unwrap_or(duration), duration));
        let width = (right - left).max(2.0);
        format!(r#"<rect class="{class}" x="{left:.1}" y="{top}" width="{width:.1}" height="{height}"/>"#)
    }
}

pub fn time_axis(duration: f64, y: f64) -> String {
    let label =
        |(time, label)| format!(r#"<text class="x" x="{:.1}" y="{y}">{label} s</text>"#, x(time, duration));
    ticks(0.0, duration, 15.0).map(label).collect()
}

impl Chart {
    pub fn draw(&self, duration: f64, faults: &[Band]) -> String {
        let values = self.series.iter().flat_map(|series| &series.points).map(|point| point.1);
        let widen = |(low, high): (f64, f64), value: f64| (low.min(value), high.max(value));
        let (low, high) = values.clone().filter(|value| value.is_finite()).fold(self.least_range, widen);
        let never = values.into_iter().any(f64::is_infinite);
        let height = BOTTOM - TOP - if never { 18.0 } else { 0.0 };
        let y =
            |value: f64| if value.is_finite() { BOTTOM - height * (value - low) / (high - low) } else { TOP };

        // As one group, so that many faults at once are no darker than one.
        let bands: String = faults.iter().map(|band| band.draw(duration, (TOP, BOTTOM - TOP), "")).collect();
        let mut svg = format!(r#"<g class="fault">{bands}</g>"#);
        svg.extend(ticks(low, high, 5.0).chain(never.then(|| (f64::INFINITY, "never".into()))).map(|(value, label)| {
            let y = y(value);
            format!(r#"<path class="rule" d="M{LEFT} {y:.1}H{RIGHT}"/><text class="y" x="50" y="{y:.1}">{label}</text>"#)
        }));
        svg += &time_axis(duration, 144.0);
        let mut legend = String::new();
        for series in &self.series {
            let placed: Vec<_> =
                series.points.iter().map(|&(time, value)| (x(time, duration), y(value))).collect();
            svg += &shape(series.style, &placed);
            let marks = matches!(series.style, Style::Dots | Style::Rings | Style::Crosses);
            let sample = shape(series.style, if marks { &[(10.0, 6.0)] } else { &[(0.0, 6.0), (20.0, 6.0)] });
            legend += &format!(r#"<span><svg width="20" height="12">{sample}</svg> {}</span>"#, series.name);
        }
        figure(self.title, &legend, HEIGHT, &svg)
    }
}

fn shape(style: Style, points: &[(f64, f64)]) -> String {
    let class = ["first", "second", "reference", "dots", "rings", "crosses"][style as usize];
    if style == Style::Crosses {
        let cross =
            |(x, y): &(f64, f64)| format!(r#"<path class="{class}" d="M{x:.1} {y:.1}m-4-4l8 8m0-8l-8 8"/>"#);
        return points.iter().map(cross).collect();
    }
    if matches!(style, Style::Dots | Style::Rings) {
        return points
            .iter()
            .map(|(x, y)| format!(r#"<circle class="{class}" cx="{x:.1}" cy="{y:.1}" r="4"/>"#))
            .collect();
    }
    let points: String = points.iter().map(|(x, y)| format!("{x:.1},{y:.1} ")).collect();
    format!(r#"<polyline class="{class}" points="{points}"/>"#)
}

pub fn figure(title: &str, legend: &str, height: f64, svg: &str) -> String {
    format!(
        r#"<figure><figcaption><b>{title}</b>{legend}</figcaption><svg viewBox="0 0 {WIDTH} {height}" role="img" aria-label="{title}">{svg}</svg></figure>"#
    ) + "\n"
}
