//! `report.html`: the verdict and the drill's course, in one file that needs no script and no network.

mod chart;
mod timeline;

use nordlicht_record::{Direction, Fault, Run};

use self::chart::{Band, Chart, Series, Style};
use crate::findings::grouped;
use crate::summary::{EDGE_COLUMNS, edge_cells};
use crate::tracking::Following;
use crate::{Edge, Verdict};

pub fn page(run: &Run, verdict: &Verdict) -> String {
    let title = escape(&verdict.title);
    let promises = verdict.promises().map(|(words, kept)| {
        format!(
            r#"<span class="{}">{} {words}</span>"#,
            if kept { "kept" } else { "broken" },
            if kept { '✓' } else { '✗' }
        )
    });
    let figures = verdict.figures().map(|(subject, figures)| format!("<dt>{subject}</dt><dd>{figures}</dd>"));
    let edge_row = |edge: &Edge| {
        let mut cells = edge_cells(edge);
        if edge.is_late() {
            cells[0].insert_str(0, "late: ");
        }
        row(if edge.is_late() { r#"<tr class="broken">"# } else { "<tr>" }, "td", &cells)
    };
    let rows: String = verdict.report.edges.iter().map(edge_row).collect();
    let edges = if rows.is_empty() {
        rows
    } else {
        format!("<table>{}{rows}</table>", row("<tr>", "th", &EDGE_COLUMNS))
    };
    format!(
        r#"<!doctype html>
<html lang="en"><meta charset="utf-8"><meta name="viewport" content="width=device-width">
<title>{outcome}: {title}</title><style>{style}</style>
<h1><span class="{class}">{outcome}</span> {title}</h1>
<p class="promises">{promises}</p>{problems}<dl>{figures}</dl>{edges}{notes}
{faults}{charts}
<details><summary>Scenario</summary><pre>{scenario}</pre></details></html>
"#,
        outcome = verdict.outcome(),
        class = if verdict.exit_code() == 0 { "kept" } else { "broken" },
        style = include_str!("style.css"),
        promises = promises.concat(),
        problems = list("problems", &verdict.problems()),
        figures = figures.concat(),
        notes = list("notes", &verdict.notes()),
        faults = timeline::draw(run.duration_s, &faults(run)),
        charts = charts(run, verdict).map(|chart| chart.draw(run.duration_s, &faults(run))).concat(),
        scenario = escape(&run.scenario),
    )
}

fn faults(run: &Run) -> Vec<Band> {
    let band = |fault: &Fault| {
        let target = match fault.nodes.as_slice() {
            [] => format!("{} devices", grouped(fault.devices)),
            nodes => nodes.join(", "),
        };
        let from = Some(fault.from.join(", ")).filter(|from| !from.is_empty());
        let details = [
            from.map(|from| format!(" from {from}")),
            (fault.direction == Direction::In).then(|| ", inwards".to_owned()),
            (fault.direction == Direction::Out).then(|| ", outwards".to_owned()),
            fault.delay_ms.map(|ms| format!(", delayed by {ms} ms")),
            fault.disk.as_ref().filter(|disk| *disk != "intact").map(|disk| format!(", disk {disk}")),
            fault.failed.as_ref().map(|_| ", not carried out".to_owned()),
        ];
        let momentary =
            matches!(fault.action.as_str(), "replay_commands" | "readdress") || fault.failed.is_some();
        let until_us = fault.until_us.or(momentary.then_some(fault.at_us));
        Band {
            from: fault.at_us as f64 / 1e6,
            until: until_us.map(|until| until as f64 / 1e6),
            label: format!("{} {target}{}", fault.action, details.into_iter().flatten().collect::<String>()),
        }
    };
    run.faults.iter().map(band).collect()
}

fn charts(run: &Run, verdict: &Verdict) -> [Chart; 5] {
    let course = &verdict.course;
    let time = |stretch: usize| (stretch as f64 + 0.5) * run.duration_s / course.frequency.len() as f64;
    let line = |name, style, points: Vec<(f64, f64)>| Series { name, style, points };
    let frequency =
        |hz: fn(&crate::Grid) -> f64| (0..).map(time).zip(course.frequency.iter().map(hz)).collect();
    let of_owed = |sum: fn(&Following) -> f64| {
        let stretches = (0..).map(time).zip(&course.following).filter(|(_, stretch)| stretch.owed > 0.0);
        stretches.map(|(time, stretch)| (time, sum(stretch) / stretch.owed)).collect()
    };
    let of_edges = |shown: fn(&&Edge) -> bool, ms: fn(&Edge) -> f64| {
        verdict.report.edges.iter().filter(shown).map(|edge| (edge.at, ms(edge))).collect()
    };
    let level = |value| vec![(0.0, value), (run.duration_s, value)];
    let coverage = |share: fn(&crate::aggregates::Coverage) -> f64| {
        course.coverage.iter().map(|window| (window.at as f64 / 1e6 + 0.1, 100.0 * share(window))).collect()
    };
    let offered = course.offered.iter().map(|&(at, frames)| (at as f64 / 1e6 + 0.05, frames as f64 / 1e5));
    let offered = offered.filter(|(time, _)| *time < run.duration_s).collect();
    [
        Chart {
            title: "True frequency, Hz",
            least_range: (49.95, 50.05),
            series: vec![
                line("highest", Style::Second, frequency(|grid| grid.max_hz)),
                line("lowest", Style::First, frequency(|grid| grid.min_hz)),
            ],
        },
        Chart {
            title: "Response of the owed devices, %",
            least_range: (0.0, 100.0),
            series: vec![
                line("in their default", Style::Second, of_owed(|sum| sum.in_default * 100.0)),
                line("activation followed", Style::First, of_owed(|sum| sum.activation / 10.0)),
                line("activation that the law asks", Style::Reference, of_owed(|sum| sum.asked / 10.0)),
            ],
        },
        Chart {
            title: "Loop time of each edge, ms",
            least_range: (0.0, 110.0),
            series: vec![
                line("promise", Style::Reference, level(100.0)),
                line("links' floor", Style::Rings, of_edges(|_| true, |edge| edge.floor_p99_ms.0)),
                line("p99", Style::Dots, of_edges(|edge| !edge.is_late(), |edge| edge.p99_ms.0)),
                line("late p99", Style::Crosses, of_edges(|edge| edge.is_late(), |edge| edge.p99_ms.0)),
            ],
        },
        Chart {
            title: "Coverage, %",
            least_range: (0.0, 100.0),
            series: vec![
                line("partial below", Style::Reference, level(90.0)),
                line("stored in the end", Style::Second, coverage(|window| window.stored)),
                line("as first published", Style::First, coverage(|window| window.first_published)),
            ],
        },
        Chart {
            title: "Frames sent to the gateways, millions a second",
            least_range: (0.0, 0.001),
            series: vec![line("all kinds", Style::First, offered)],
        },
    ]
}

fn row(start: &str, tag: &str, cells: &[impl AsRef<str>]) -> String {
    format!(
        "{start}{}</tr>",
        cells.iter().map(|cell| format!("<{tag}>{}</{tag}>", cell.as_ref())).collect::<String>()
    )
}

fn list(class: &str, lines: &[String]) -> String {
    let items: String = lines.iter().map(|line| format!("<li>{}</li>", escape(line))).collect();
    if items.is_empty() { items } else { format!(r#"<ul class="{class}">{items}</ul>"#) }
}

fn escape(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;").replace('"', "&quot;")
}
