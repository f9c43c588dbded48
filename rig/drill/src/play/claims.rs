//! Records what every aggregator claims of the copies, and what it gives of traced devices' readings.

use std::ops::Range;
use std::path::Path;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use anyhow::{Result, ensure};
use nordlicht_api::client::Client;
use nordlicht_core::{Role, lock};
use nordlicht_record::servers::{Claim, Page};
use nordlicht_record::{Micros, Numbers, SECOND, is_traced, trace_one_in, write_table};
use nordlicht_scenario::Draws;
use nordlicht_wire::{DeviceId, FeederId, Seat, Window};
use serde::Deserialize;

use super::Setup;
use crate::now;

const PAUSE: Duration = Duration::from_millis(50);
const PAGE_EVERY: Micros = SECOND / 4;
const PAGE_WINDOWS: u64 = 10;
/// After the run, each aggregator is asked for this many pages.
const LAST_PAGES: u64 = 48;

/// The parts of `/v1/status` that a script would go by.
#[derive(Deserialize)]
struct Status {
    nodes: Vec<Node>,
    regions: Vec<Region>,
    one_copy: Vec<FeederId>,
    no_copy: Vec<FeederId>,
    losses: Vec<Loss>,
}

#[derive(Deserialize)]
struct Node {
    role: Role,
    id: u16,
    pid: Option<u32>,
}

#[derive(Deserialize)]
struct Region {
    window_start: u64,
}

#[derive(Deserialize)]
struct Loss {
    feeders: Vec<FeederId>,
}

/// Its threads end soon after it is dropped.
pub struct Claims(Arc<Shared>);

struct Shared {
    client: Client,
    gateways: u16,
    traced: Vec<(Seat, DeviceId)>,
    /// Some windows of the past that have readings.
    past: Vec<Window>,
    draws: Draws,
    alert: AtomicBool,
    heard: Mutex<Heard>,
}

#[derive(Default)]
struct Heard {
    claims: Vec<Claim>,
    pages: Vec<Page>,
    /// From the first current window that a status gave, to the latest.
    windows: Option<Range<Window>>,
}

impl Claims {
    pub fn start(setup: &Setup, client: &Client) -> Self {
        let scenario = &setup.script.scenario;
        let (fleet, draws) = (&scenario.fleet, Draws::new(scenario.seed, "pages"));
        let one_in = trace_one_in(fleet.devices.into(), scenario.duration_s);
        let devices = (0..fleet.devices).map(|device| (fleet.seat(device), fleet.id(device)));
        let shared = Arc::new(Shared {
            client: client.clone(),
            gateways: scenario.cluster.gateways,
            traced: devices.filter(|(seat, _)| is_traced(scenario.seed, one_in, *seat)).collect(),
            past: setup
                .history
                .iter()
                .flat_map(|it| it.windows_in(0..u64::MAX))
                .chain(setup.unsealed.iter().flat_map(|it| it.windows_in(0..u64::MAX)))
                .step_by(7)
                .map(Window)
                .collect(),
            draws,
            alert: AtomicBool::new(false),
            heard: Mutex::default(),
        });
        for aggregator in 0..scenario.cluster.aggregators {
            // A page may wait long for a dead gateway, and must not hold up the claims.
            let (claims, pages) = (Arc::downgrade(&shared), Arc::downgrade(&shared));
            std::thread::spawn(move || repeat(&claims, [SECOND, 0], |shared| shared.ask_status(aggregator)));
            std::thread::spawn(move || {
                repeat(&pages, [2 * SECOND, PAGE_EVERY], |it| it.ask_page(aggregator))
            });
        }
        Self(shared)
    }

    /// While alert, it asks twenty times a second, and otherwise once.
    pub fn set_alert(&self, alert: bool) {
        self.0.alert.store(alert, Relaxed);
    }

    /// Asks `aggregators` once more, and writes the tables.
    pub fn finish(self, aggregators: &[usize], record: &Path) -> Result<()> {
        let limit = now() + 5 * SECOND;
        for aggregator in aggregators.iter().map(|&index| index as u16) {
            self.0.ask_status(aggregator);
        }
        for _ in (0..LAST_PAGES).take_while(|_| now() < limit) {
            aggregators.iter().for_each(|&index| _ = self.0.ask_page(index as u16));
        }
        let heard = lock(&self.0.heard);
        ensure!(
            aggregators.is_empty() || !heard.claims.is_empty(),
            "no aggregator ever gave a status that could be read, so its claims can't be judged"
        );
        write_table(record, &heard.claims)?;
        Ok(write_table(record, &heard.pages)?)
    }
}

/// `every` has the time between two turns in calm, and while alert.
fn repeat(shared: &Weak<Shared>, every: [Micros; 2], ask: impl Fn(&Shared) -> Option<()>) {
    let mut asked = 0;
    while let Some(shared) = shared.upgrade() {
        if now() - asked >= every[usize::from(shared.alert.load(Relaxed))] {
            asked = now();
            ask(&shared);
        }
        std::thread::sleep(PAUSE);
    }
}

/// No answer is no claim.
impl Shared {
    fn ask_status(&self, aggregator: u16) -> Option<()> {
        let asked_us = now();
        let status: Status = self.client.only(aggregator.into()).get("/v1/status").ok()?;
        let pid = |gateway| {
            let node = status.nodes.iter().find(|node| (node.role, node.id) == (Role::Gateway, gateway));
            node.and_then(|node| node.pid).map_or("-".to_owned(), |pid| pid.to_string())
        };
        let claim = Claim {
            asked_us,
            at_us: now(),
            aggregator,
            pids: (0..self.gateways).map(pid).collect::<Vec<_>>().join(" "),
            one_copy: Numbers(status.one_copy),
            no_copy: Numbers(status.no_copy),
            lost: Numbers(status.losses.into_iter().flat_map(|loss| loss.feeders).collect()),
        };
        let mut heard = lock(&self.heard);
        heard.claims.push(claim);
        let current = Window::of_ms(status.regions.first().filter(|it| it.window_start > 0)?.window_start);
        let windows = heard.windows.get_or_insert(current..current);
        windows.end = windows.end.max(current);
        Some(())
    }

    fn ask_page(&self, aggregator: u16) -> Option<()> {
        let asked_us = now();
        let (draws, run) = (self.draws.fork(asked_us as u64), lock(&self.heard).windows.clone()?);
        let &(seat, device) = self.traced.get(draws.below(0, self.traced.len() as u64) as usize)?;
        let from = match self.past.get(draws.below(1, 2 * self.past.len() as u64) as usize) {
            Some(&window) => window,
            None => run.start.plus(draws.below(2, run.end.0 - run.start.0)),
        };
        let (until, mut readings, mut stale) = (from.plus(PAGE_WINDOWS), 0, false);
        for page in self.client.only(aggregator.into()).reading_pages(device, from..until) {
            let page = page.ok()?;
            (readings, stale) = (readings + page.readings.len() as u64, stale || page.stale);
        }
        lock(&self.heard).pages.push(Page {
            asked_us,
            at_us: now(),
            aggregator,
            feeder: seat.feeder,
            seat: seat.index,
            from_window: from.0,
            until_window: until.0,
            readings,
            stale,
        });
        Some(())
    }
}
