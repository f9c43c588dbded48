//! What a test leaves for the grid operator: the verdicts, a log of each trial, and a page with charts.

use nordlicht_api::moment;
use nordlicht_api::reply::Aggregate;
use nordlicht_core::products::Product;
use serde_json::{Value, json};

use super::Options;
use super::rules::{Finding, Played};

pub fn summary(
    Options { region, product, mw, .. }: &Options,
    findings: &[Finding],
    is_rehearsal: bool,
) -> String {
    let line = |it: &Finding| {
        let (least, most) = it.allowed.clone().into_inner();
        let allowed =
            if most.is_finite() { format!("{least} to {most}") } else { format!("at least {least}") };
        format!(
            "{}  {:<52}{:>7.3}  ({allowed})\n",
            if it.passes() { "pass" } else { "FAIL" },
            it.rule,
            it.value
        )
    };
    let verdict = if findings.iter().all(Finding::passes) { "passes" } else { "FAILS" };
    let test = if is_rehearsal { "a shortened rehearsal, which qualifies nothing," } else { "the tests" };
    format!(
        "{}Region {region} {verdict} {test} for {mw} MW of {}.",
        String::from_iter(findings.iter().map(line)),
        product.name()
    )
}

/// The name and text of a trial's log, in the Nordic operators' form. Power is positive into the grid.
pub fn log(
    Options { region, mw, area, .. }: &Options,
    played: &Played,
    windows: &[Aggregate],
) -> (String, String) {
    let trial = played.trial;
    let (service, sequence) = match trial.product {
        Product::FcrN => ("Fcrn", "Step"),
        Product::FcrDUp => ("FcrdUp", "Ramp"),
        _ => ("FcrdDo", "Ramp"),
    };
    let time =
        |it: &Aggregate| moment::text(it.window_start.midpoint(it.window_end)).replace(['-', ':', 'Z'], "");
    let mut text = format!(
        "DateTime,InsAcPow,GridFreq,ApplFreqSig,CalcBaseline,Pmin,Pmax,Cap_{service},Activated_{service},ContStatus_{service}\r\n"
    );
    for (window, &(at_s, given)) in windows.iter().zip(&played.given) {
        let (power, activated) = (-window.power_w / 1e6, given * mw);
        let baseline = power - activated;
        let figures = [
            Some(power),
            window.median_hz,
            Some(f64::from(trial.frequency_mhz(at_s)) / 1000.0),
            Some(baseline),
            window.reserve_down_w.map(|watts| baseline - watts / 1e6),
            window.reserve_up_w.map(|watts| baseline + watts / 1e6),
            Some(*mw),
            Some(activated),
        ];
        let figures = figures
            .map(|it| it.map(|it| format!("{:.3}", (it * 1e3).round() / 1e3 + 0.0)).unwrap_or_default());
        text += &format!("{},{},1\r\n", time(window), figures.join(","));
    }
    let kind = trial.period_s.map_or(sequence.to_owned(), |period| format!("Sine{period}"));
    let [from, to] = [&windows[0], &windows[windows.len() - 1]].map(|it| time(it)[..13].to_owned());
    (format!("Region{region}_{service}_{kind}_{area}_UTC_{from}-{to}_200ms.csv"), text)
}

pub fn page(summary: &str, all: &[Played], mw: f64) -> String {
    let columns = |Played { trial, given }: &Played| {
        let column =
            |of: &dyn Fn(f64, f64) -> f64| Vec::from_iter(given.iter().map(|it| of(it.0, it.1) as f32));
        json!({
            "title": trial.to_string(),
            "s": column(&|at_s, _| at_s),
            "hz": column(&|at_s, _| f64::from(trial.frequency_mhz(at_s)) / 1000.0),
            "asked": column(&|at_s, _| trial.asked_w(1000, at_s) as f64 / 1000.0 * mw),
            "delivered": column(&|_, power| power * mw),
        })
    };
    let data = Value::from_iter(all.iter().map(columns)).to_string();
    crate::report::with_charts(include_str!("page.html"), &[("SUMMARY", summary), ("DATA", &data)])
}
