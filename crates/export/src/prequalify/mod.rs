//! `nordlicht prequalify`: plays the Nordic tests on a region, and judges what its devices deliver.

mod evidence;
mod rules;

use std::fs;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use nordlicht_api::client::{Client, Error, Scope};
use nordlicht_api::reply::{Aggregate, Dispatched, Done, Status};
use nordlicht_api::{Target, moment, request};
use nordlicht_core::lock;
use nordlicht_core::products::{Product, Trial};
use nordlicht_wire::{RegionId, Window};

use self::rules::Played;
use crate::retry::retry;
use crate::signals::Fatal;

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    cluster: Target,
    region: RegionId,
    /// fcr_n, fcr_d_up or fcr_d_down
    #[arg(long)]
    product: Product,
    /// The capacity to qualify
    #[arg(long)]
    mw: f64,
    /// The folder for the logs and the page. It must be new or empty
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// The bidding zone, for the logs' names
    #[arg(long, default_value = "Nordic")]
    area: String,
    // These two gain a run of minutes in place of hours. Off, since a shortened test is no evidence. Turn them on to
    // rehearse. See journal/products.md.
    /// For a rehearsal: hold each level for less time
    #[arg(long, default_value_t = Trial::FULL_HOLD_S)]
    hold_s: u16,
    /// For a rehearsal: only the sines with these periods, in seconds
    #[arg(long, value_delimiter = ',')]
    periods: Vec<u16>,
}

fn trials(product: Product, periods: &[u16], hold_s: u16) -> Vec<Trial> {
    let all = &[10, 15, 25, 40, 50, 60, 70, 90, 150, 300][..if product == Product::FcrN { 10 } else { 7 }];
    let periods = std::collections::BTreeSet::from_iter(if periods.is_empty() { all } else { periods });
    let sines = periods.into_iter().rev().copied().map(Some);
    [None].into_iter().chain(sines).map(|period_s| Trial { product, period_s, hold_s }).collect()
}

/// How often a test is cleared again, if other orders for its region keep coming first.
const CLEARINGS: usize = 10;

/// The orders of one run. Another's order of power stands, and ends the series.
struct Series {
    client: Client,
    region: RegionId,
    last: Mutex<Option<OwnTest>>,
}

#[derive(Clone, Copy)]
struct OwnTest {
    trial: Trial,
    /// When it began, once that has been seen. This tells it from another's test of the same kind.
    from: Option<u64>,
    /// The newest map version in which it is known to run.
    map_version: u64,
}

impl OwnTest {
    /// Returns the test if it runs in this status, which must be no older than the order.
    fn find(&mut self, status: &Status, region: RegionId) -> Option<Dispatched> {
        let is_own =
            |it: &Dispatched| it.test == Some(self.trial) && self.from.is_none_or(|from| from == it.from);
        let running = status.regions[usize::from(region)].dispatch.filter(is_own)?;
        (self.from, self.map_version) = (Some(running.from), self.map_version.max(status.map_version));
        Some(running)
    }
}

impl Series {
    /// Returns the order's map version.
    fn order(&self, trial: Trial, mw: f64) -> Result<u64> {
        let Trial { product, period_s, hold_s } = trial;
        let body = serde_json::to_vec(&request::Test { product, mw, period_s, hold_s })?;
        let (path, mut last) = (format!("/v1/regions/{}/test", self.region), lock(&self.last));
        let Done { map_version } = match *last {
            Some(last) => self.client.post_after(last.map_version, &path, "application/json", &body)?,
            None => self.client.post(&path, "application/json", &body)?,
        };
        *last = Some(OwnTest { trial, from: None, map_version });
        Ok(map_version)
    }

    /// A test that nobody judges would go on in place of the answer to the true frequency.
    fn abandon(&self) {
        let region = self.region;
        if let Some(Err(cause)) = lock(&self.last).as_mut().map(|test| self.clear(test)) {
            eprintln!(
                "warning: the test may still run: {cause}. `nordlicht clear-dispatch {region}` ends it."
            );
        }
    }

    /// Any later order for the region refuses the clearing, and only the status tells whether that has ended the test.
    fn clear(&self, test: &mut OwnTest) -> Result<()> {
        let path = format!("/v1/regions/{}/dispatch/clear", self.region);
        for _ in 0..CLEARINGS {
            match self.client.post_after::<Done>(test.map_version, &path, "application/json", b"") {
                Ok(_) => return Ok(()),
                Err(error @ Error::Unavailable(_)) => return Err(error.into()),
                Err(_) => {}
            }
            let status = self.client.status()?;
            if status.map_version >= test.map_version && test.find(&status, self.region).is_none() {
                return Ok(());
            }
        }
        anyhow::bail!("the order to end it was refused")
    }
}

impl Options {
    pub fn run(self) -> Result<ExitCode> {
        let (wanted, full) =
            (trials(self.product, &self.periods, self.hold_s), trials(self.product, &[], self.hold_s));
        wanted.iter().try_for_each(|trial| trial.check()).map_err(anyhow::Error::msg)?;
        ensure!(self.mw.is_finite() && self.mw > 0.0, "--mw must be over 0");
        ensure!(
            self.area.chars().all(|it| it.is_ascii_alphanumeric()),
            "--area takes letters and digits, such as SE3"
        );
        let (client, out) = (self.cluster.client()?, self.out.display());
        let mut files = fs::create_dir_all(&self.out)
            .and_then(|()| fs::read_dir(&self.out))
            .with_context(|| format!("cannot write in {out}"))?;
        ensure!(files.next().is_none(), "{out} is not empty");
        let minutes = wanted.iter().map(|it| it.length_s()).sum::<u32>().div_ceil(60);
        eprintln!(
            "This moves real power for {minutes} min. `nordlicht clear-dispatch {}` ends it at once.",
            self.region
        );
        let series = Arc::new(Series { client, region: self.region, last: Mutex::default() });
        let interrupted = series.clone();
        Fatal::catch()?.first(move || interrupted.abandon());
        let played =
            wanted.iter().map(|trial| self.play(&series, *trial).with_context(|| format!("in {trial}")));
        let played = played.collect::<Result<Vec<_>>>().inspect_err(|_| series.abandon())?;
        let findings = rules::judge(self.product, &played);
        if let Some(rules::Finding { rule, .. }) = findings.iter().find(|it| it.value.is_nan()) {
            anyhow::bail!("the test is void: too many windows are stale or partial for \"{rule}\"");
        }
        let is_rehearsal = self.hold_s < Trial::FULL_HOLD_S || !full.iter().all(|it| wanted.contains(it));
        let summary = evidence::summary(&self, &findings, is_rehearsal);
        fs::write(self.out.join("index.html"), evidence::page(&summary, &played, self.mw))?;
        println!("{summary}\nThe logs and index.html are in {out}.");
        Ok(ExitCode::from(u8::from(!findings.iter().all(rules::Finding::passes))))
    }

    fn play(&self, series: &Series, trial: Trial) -> Result<Played> {
        eprintln!("Playing {trial}, for {} s", trial.length_s());
        let (client, map_version) = (&series.client, series.order(trial, self.mw)?);
        let Dispatched { from, until, .. } = self.await_end(series, map_version)?;
        ensure!(
            until - from >= 1000 * u64::from(trial.length_s()),
            "the coordinators have played too few cycles; upgrade them all first"
        );
        let range = Window::of_ms(from).plus(1)..Window::of_ms(until);
        let windows = retry(|_| {
            let mut windows = client.windows(Scope::Regions, &[self.region], range.clone())?;
            windows.retain(|it| !it.stale && it.headroom_partial == Some(false) && it.delivered_w.is_some());
            let lacking = (range.end.0 - range.start.0) as usize - windows.len();
            // A hiccup must not void an hour's test. Its windows are left out of the verdicts and the log.
            if lacking > windows.len() / 30 {
                Err(Error::Unavailable(format!(
                    "the power of {lacking} windows is stale, or known for under 90% of the devices"
                )))?;
            }
            Ok(windows)
        })?;
        let at_s = |it: &Aggregate| (it.window_start.midpoint(it.window_end) - from) as f64 / 1000.0;
        let given = windows.iter().filter_map(|it| Some((at_s(it), it.delivered_w? / 1e6 / self.mw)));
        let played = Played { trial, given: given.collect() };
        let (name, log) = evidence::log(self, &played, &windows);
        fs::write(self.out.join(name), log)?;
        Ok(played)
    }

    /// Returns the order as it was carried out, unless another has cut it short.
    fn await_end(&self, series: &Series, map_version: u64) -> Result<Dispatched> {
        let mut first: Option<Dispatched> = None;
        loop {
            let status = retry(|_| Ok(series.client.status()?))?;
            let region = &status.regions[usize::from(self.region)];
            let (now, is_current) = (region.window.window_end, status.map_version >= map_version);
            let running = lock(&series.last)
                .as_mut()
                .filter(|_| is_current)
                .and_then(|it| it.find(&status, self.region));
            match first {
                Some(order) if now >= order.until => return Ok(order),
                // Windows are published later than an order ends.
                Some(order) if now + 2000 >= order.until => {}
                _ if !is_current => {}
                _ => {
                    first = first.or(running);
                    let is_running = running.is_some() && region.armed && region.setpoint.is_none();
                    ensure!(
                        is_running,
                        "another order has ended or suspended the test at {}",
                        moment::text(now)
                    );
                }
            }
            std::thread::sleep(Duration::from_millis(500));
        }
    }
}
