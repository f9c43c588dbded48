//! The faults on the charts' time axis: a lane for each, under a line that says what struck and when.

use super::chart::{Band, LEFT, figure, time_axis, x};
use super::escape;

const LINE: f64 = 14.0;
const BAR: f64 = 7.0;
const GAP: f64 = 8.0;
/// What surely fits across the chart.
const LINE_CHARACTERS: usize = 140;

pub fn draw(duration: f64, faults: &[Band]) -> String {
    let mut lanes: Vec<Vec<&Band>> = Vec::new();
    for band in faults {
        // The turns of a repeating fault share a lane.
        let continues = |lane: &&mut Vec<&Band>| {
            lane.last().is_some_and(|last| {
                last.label == band.label && last.until.is_some_and(|until| until <= band.from)
            })
        };
        match lanes.iter_mut().find(continues) {
            Some(lane) => lane.push(band),
            None => lanes.push(vec![band]),
        }
    }
    let (mut svg, mut top) = (String::new(), 0.0);
    for lane in &lanes {
        for line in wrapped(&format!("{}: {}", times(lane), lane[0].label)) {
            top += LINE;
            svg += &format!(r#"<text x="{LEFT}" y="{}">{}</text>"#, top - 3.0, escape(&line));
        }
        svg += &format!(r#"<path class="rule" d="M{LEFT} {}H{}"/>"#, top + BAR / 2.0, x(duration, duration));
        svg.extend(lane.iter().map(|band| band.draw(duration, (top, BAR), "lane")));
        top += BAR + GAP;
    }
    if lanes.is_empty() {
        svg
    } else {
        figure("Faults", "", top + LINE, &(svg + &time_axis(duration, top + 8.0)))
    }
}

fn times(lane: &[&Band]) -> String {
    let from = lane[0].from;
    let span = match lane[lane.len() - 1].until {
        None => format!("From {from:.2} s on"),
        Some(until) if until - from < 0.005 => format!("At {from:.2} s"),
        Some(until) => format!("{from:.2} to {until:.2} s"),
    };
    if lane.len() == 1 { span } else { format!("{span}, {} times", lane.len()) }
}

/// SVG doesn't wrap text.
fn wrapped(text: &str) -> Vec<String> {
    let mut lines: Vec<String> = Vec::new();
    for word in text.split_inclusive(' ') {
        match lines.last_mut().filter(|line| line.len() + word.len() <= LINE_CHARACTERS) {
            Some(line) => *line += word,
            None => lines.push(word.to_owned()),
        }
    }
    lines
}
