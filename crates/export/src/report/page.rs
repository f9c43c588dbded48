//! The report as one page that needs no other file. It holds only numbers and words of its own.

use nordlicht_api::moment;
use nordlicht_api::reply::{Aggregate, ClassBalance, GapCause, Step};
use nordlicht_core::ranges::merged;
use nordlicht_wire::WINDOW_MS;
use serde_json::{Value, json};

use super::events::{Event, LEVELS, Response, decimals, events};
use super::series::{PARTS, Series, balance, name};
use crate::caveats::Caveats;
use crate::omissions::{explain, span};
use crate::products;
use crate::table::Getter;

/// Of each region. A frequency that wanders about the deadband's edge makes many small events.
const MAX_EVENTS: usize = 50;

pub fn render(
    regions: &[Series],
    quarters: Option<&[products::Row]>,
    (from, to): (&str, &str),
    step: Step,
    caveats: &Caveats,
) -> String {
    let caveats = caveats.lines().into_iter().map(|line| format!("<p><mark>{line}.</mark></p>\n"));
    let fleet = (regions.len() > 1).then(|| Series::sum(regions));
    let all = fleet.iter().chain(regions);
    let data: Vec<_> = all.clone().map(|series| columns(&series.windows)).collect();
    let parts = [
        ("FROM", from),
        ("UNTIL", to),
        ("STEP", step.name()),
        ("CAVEATS", &caveats.collect::<String>()),
        ("SECTIONS", &quarters.map(products_section).into_iter().chain(all.map(section)).collect::<String>()),
        ("DATA", &Value::from(data).to_string()),
    ];
    with_charts(include_str!("page.html"), &parts)
}

/// Fills a page's `$NAME$` with these parts, and with the library for its charts.
pub fn with_charts(page: &str, parts: &[(&str, &str)]) -> String {
    let library = [
        ("CHART_STYLE", include_str!("../../../aggregator/console/vendor/uPlot.min.css")),
        ("CHART_SCRIPT", include_str!("../../../aggregator/console/vendor/uPlot.iife.min.js")),
    ];
    let fill = |page: String, (name, text): (&str, &str)| page.replace(&format!("${name}$"), text);
    parts.iter().copied().chain(library).fold(page.to_owned(), fill)
}

/// What the charts draw. A gap gets a point without values, so that no line crosses it.
fn columns(windows: &[Aggregate]) -> Value {
    let mut points = Vec::new();
    for run in windows.chunk_by(|a, b| a.window_end == b.window_start) {
        points
            .extend(run.iter().map(|window| (window.window_start.midpoint(window.window_end), Some(window))));
        points.push((run[run.len() - 1].window_end, None));
    }
    let column = |figure: &dyn Fn(&Aggregate) -> Option<f64>| -> Vec<Option<i64>> {
        points.iter().map(|(_, window)| Some(figure((*window)?)? as i64)).collect()
    };
    let watts = PARTS.map(|part| {
        let figures: [fn(ClassBalance) -> Option<f64>; 4] = [
            |it| it.asked_w,
            |it| Some(it.delivered_w),
            |it| Some(it.reserve_up_w),
            |it| Some(-it.reserve_down_w),
        ];
        figures.map(|figure| column(&|window| figure(balance(window, part)?)))
    });
    let shares: [fn(&Aggregate) -> Option<f64>; 3] =
        [|it| Some(it.coverage), |it| it.headroom_coverage, |it| it.following];
    json!({
        "ms": points.iter().map(|(ms, _)| ms).collect::<Vec<_>>(),
        "mhz": column(&|window| Some((window.median_hz? * 1000.0).round())),
        "permille": shares.map(|share| column(&|window| Some(permille(share(window)?)))),
        "watts": watts,
    })
}

/// Rounded down.
fn permille(share: f64) -> f64 {
    ((share * 1e6).round() / 1000.0).floor()
}

fn products_section(quarters: &[products::Row]) -> String {
    let cell = |getter: &Getter<_>, row| match getter {
        Getter::Time(get) => moment::text(get(row)),
        Getter::Int(get) => get(row).to_string(),
        Getter::Long(get) => get(row).to_string(),
        Getter::LongOrNull(get) => get(row).map(|it| it.to_string()).unwrap_or_default(),
        Getter::Real(get) => get(row).map_or("<mark>unknown</mark>".into(), |it| format!("{it:.4}")),
        Getter::Flag(get) => get(row).to_string(),
        Getter::Word(get) => get(row).into(),
        Getter::WordOrNull(get) => get(row).unwrap_or_default().into(),
    };
    let line = |row| Vec::from_iter(products::COLUMNS.iter().map(|(_, it)| cell(it, row))).join("<td>");
    format!(
        "<div><h2>Products</h2><p>{} quarters of an hour were commanded, counting each region and product.</p>\
         <table><thead><tr><th>{}</thead>{}</table></div>\n",
        quarters.len(),
        Vec::from_iter(products::COLUMNS.iter().map(|(name, _)| *name)).join("<th>"),
        quarters.iter().map(|row| format!("<tr><td>{}", line(row))).collect::<String>()
    )
}

fn section(Series { region, windows, gaps }: &Series) -> String {
    let title = region.map_or("These regions together".to_owned(), |id| format!("Region {id}"));
    let count = |is: fn(&Aggregate) -> bool| windows.iter().filter(|window| is(window)).count();
    let doubts = [
        (count(|it| it.partial), "are partial"),
        (count(|it| it.median_partial && !it.partial), "have the frequency of under 90% of the devices"),
        (count(|it| it.stale), "are stale"),
        (count(|it| it.time_unsure), "have an unsure time"),
        (count(|it| it.delivered_w.is_none() && it.enrolled > 0), "have no record of megawatts"),
        (
            count(|it| it.delivered_w.is_some() && !it.has_whole_megawatts()),
            "have the megawatts of under 90% of the devices",
        ),
        (count(Aggregate::lacks_command), "have no record of a command"),
        (count(|it| it.rounded_to_w.is_some()), "have their power rounded for a viewer"),
    ];
    let doubts = doubts.into_iter().filter(|(count, _)| *count > 0);
    let left_out = [GapCause::Off, GapCause::Deleted, GapCause::Unknown].into_iter().filter_map(|cause| {
        let times = merged(gaps.iter().filter(|gap| gap.cause == cause).map(|gap| (gap.from, gap.to)));
        let &(from, to) = times.iter().max_by_key(|(from, to)| to - from)?;
        let (why, count, longest) = (explain(cause), times.len(), span(from..to));
        Some(format!("Windows are left out, since {why}. Gaps: {count}, the longest {longest}"))
    });
    let doubts = doubts.map(|(count, what)| format!("{count} {what}")).chain(left_out);
    let doubts: String = doubts.map(|doubt| format!(" <mark>{doubt}.</mark>")).collect();
    let has_seen_all = gaps.is_empty()
        && count(|it| it.rounded_to_w.is_some()) == 0
        && count(|it| it.enrolled > 0 && !it.has_whole_megawatts() || it.lacks_command()) == 0;

    // The mean of a longer window may hide power that was asked for both ways.
    let is_idle =
        |it: &Aggregate| it.window_end - it.window_start <= WINDOW_MS && it.asked_w.unwrap_or(0.0) == 0.0;

    let mut events = events(windows);
    let found = events.len();
    events.sort_by_cached_key(|event| -event.response(windows, None).asked_wh.abs() as i64);
    events.truncate(MAX_EVENTS);
    events.sort_by_key(|event| event.places.start);
    let events = match found {
        0 if has_seen_all && windows.iter().all(is_idle) => "<p>No power was asked for.</p>".to_owned(),
        0 if has_seen_all => {
            "<p>No event: in no window was the mean of the power asked for over 1% of the reserve. \
                              A shorter --step may show events that cancel out or are brief.</p>"
                .to_owned()
        }
        0 => "<p><mark>No event was seen, but the megawatts of some of this time are unknown.</mark></p>"
            .to_owned(),
        _ => format!(
            "<table><caption>Events: {found}{}</caption><thead><tr><th>Start<th>Length, s<th>Farthest Hz<th>Least coverage\
             <th>Least with headroom<th>Class<th>Most asked, MW<th>Mean reserve, MW<th>Most delivered, MW<th>Asked, kWh\
             <th>Delivered, kWh<th>To 50%, s<th>To 90%, s</thead>{}</table>",
            if found > MAX_EVENTS {
                format!(", of which the {MAX_EVENTS} largest are listed")
            } else {
                String::new()
            },
            events.iter().map(|event| event_rows(event, windows)).collect::<String>()
        ),
    };
    format!(
        "<section><h2>{title}</h2><p>{} windows.{doubts}</p><div class=charts></div>{events}</section>\n",
        windows.len()
    )
}

fn event_rows(event: &Event, windows: &[Aggregate]) -> String {
    let inside = &windows[event.places.clone()];
    let (start, end) = (inside[0].window_start, inside[inside.len() - 1].window_end);
    let farthest = inside
        .iter()
        .filter_map(|it| it.median_hz)
        .max_by(|a, b| (a - 50.0).abs().total_cmp(&(b - 50.0).abs()));
    let least = |share: fn(&Aggregate) -> Option<f64>| {
        format!("{:.1}%", permille(inside.iter().filter_map(share).fold(1.0, f64::min)) / 10.0)
    };
    let mark = |is_so: bool, what| if is_so { format!("<br><mark>{what}</mark>") } else { String::new() };
    let shared = [
        moment::text(start) + &mark(event.begins_unseen, "or earlier"),
        format!(
            "{:.1}{}",
            (end - start) as f64 / 1000.0,
            mark(event.begins_unseen || event.ends_unseen, "or more")
        ),
        farthest.map_or(String::new(), |hertz| format!("{hertz:.3}")),
        least(|it| Some(it.coverage)),
        least(|it| it.headroom_coverage) + &mark(event.is_partial, "partial"),
    ];
    let parts = Vec::from_iter(PARTS.into_iter().filter(|part| balance(&inside[0], *part).is_some()));
    let mut shared: String = shared.map(|cell| format!("<td rowspan={}>{cell}", parts.len())).concat();
    let row = |part| {
        let Response { most_asked_w, mean_reserve_w, most_delivered_w, asked_wh, delivered_wh, seconds } =
            event.response(windows, part);
        // Adding 0 takes the sign off a negative zero.
        let figures = [
            most_asked_w / 1e6,
            mean_reserve_w / 1e6,
            most_delivered_w / 1e6,
            asked_wh / 1e3,
            delivered_wh / 1e3,
        ];
        let figures =
            figures.map(|figure| format!("<td>{:.3}", (figure * 1000.0).round() / 1000.0 + 0.0)).concat();
        let time = |(seconds, level): (Option<f64>, f64)| match (seconds, decimals(&inside[0])) {
            _ if most_asked_w == 0.0 => "<td>".to_owned(),
            (_, None) => "<td>windows too coarse".to_owned(),
            (Some(seconds), Some(decimals)) => format!("<td>{seconds:.decimals$}"),
            _ if !event.is_whole() => "<td>unknown".to_owned(),
            _ if most_delivered_w / most_asked_w >= level => "<td>given unasked".to_owned(),
            _ => "<td>not reached".to_owned(),
        };
        let seconds: String = seconds.into_iter().zip(LEVELS).map(time).collect();
        format!("<tr>{}<td>{}{figures}{seconds}", std::mem::take(&mut shared), name(part))
    };
    format!("<tbody>{}</tbody>", parts.into_iter().map(row).collect::<String>())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_says_that_no_power_was_asked_for_only_of_a_time_that_it_has_seen() {
        let says_so = |coverage| {
            let mut window = Aggregate { enrolled: 10, ..Aggregate::default() };
            window.set_headroom_coverage(coverage);
            section(&Series { windows: vec![window], ..Series::default() }).contains("No power was asked for")
        };
        assert_eq!([Some(0.9), Some(0.899_999), Some(0.0), None].map(says_so), [true, false, false, false]);
    }

    #[test]
    fn it_does_not_say_so_of_a_small_order_or_of_means() {
        let says_so = |(window_end, asked_w)| {
            let (asked_w, reserve_up_w) = (Some(asked_w), Some(1e9));
            let mut window =
                Aggregate { enrolled: 10, window_end, asked_w, reserve_up_w, ..Aggregate::default() };
            window.set_headroom_coverage(Some(1.0));
            section(&Series { windows: vec![window], ..Series::default() }).contains("No power was asked for")
        };
        assert_eq!([(200, 0.0), (200, 8e6), (60_000, 0.0)].map(says_so), [true, false, false]);
    }
}
