//! Enrols a fleet with scattered ids through the API, as an operator would.

use std::fmt::Write;

use anyhow::{Context, Result};
use nordlicht_api::client::Client;
use nordlicht_api::reply::Enrolled;
use nordlicht_core::message::admin::MAX_ROWS_PER_ENROLMENT;
use nordlicht_scenario::Fleet;
use nordlicht_wire::{WINDOW_MS, Window};

/// Returns the first window in which all count.
pub fn enrol(client: &Client, fleet: &Fleet) -> Result<Window> {
    let mut rows = fleet.feeder_ids().flat_map(|feeder| {
        let ids = fleet.ids_on(feeder);
        (0..fleet.devices_on(feeder).len() as u32).map(move |seat| (ids.id(seat), feeder))
    });
    let mut from = Window(0);
    for _ in 0..(fleet.devices as usize).div_ceil(MAX_ROWS_PER_ENROLMENT) {
        let mut csv = "device,feeder\n".to_owned();
        for (device, feeder) in rows.by_ref().take(MAX_ROWS_PER_ENROLMENT) {
            writeln!(csv, "{device},{feeder}")?;
        }
        let enrolled: Enrolled =
            client.post("/v1/enrolment", "text/csv", csv.as_bytes()).context("cannot enrol the fleet")?;
        from = Window(enrolled.from / WINDOW_MS);
    }
    Ok(from)
}
