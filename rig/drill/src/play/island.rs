//! Closes an island's loop: the batteries' power comes in, and the frequency goes out.

use std::collections::BTreeMap;

use anyhow::Result;
use nordlicht_record::Micros;
use nordlicht_scenario::{Grid, Island, Shape};
use nordlicht_simulator::protocol::Order;

use crate::micros;
use crate::rig::simulator::Simulator;

/// By the index of their grid entry.
#[derive(Default)]
pub struct Islands(BTreeMap<usize, Running>);

struct Running {
    model: Island,
    /// The scenario time that the model has reached.
    reached: Micros,
    fleet_mw: f64,
}

impl Islands {
    pub fn any(&self) -> bool {
        !self.0.is_empty()
    }

    pub fn on_power(&mut self, entry: usize, response_w: f64, batteries: u64) {
        if let Some(island) = self.0.get_mut(&entry) {
            island.fleet_mw = response_w / batteries.max(1) as f64 * Island::BATTERIES / 1e6;
        }
    }

    /// Brings every island up to scenario time `t`.
    pub fn advance(&mut self, t: Micros, grid: &Grid, simulator: &Simulator) -> Result<()> {
        for (index, entry) in grid.entries.iter().enumerate() {
            let Shape::Island { loss_mw, .. } = entry.shape else { continue };
            if !entry.zones.iter().any(|&region| grid.deciding(region, t as f64 / 1e6) == Some(index)) {
                self.0.remove(&index);
                continue;
            }
            let start = || Running { model: Island::new(loss_mw), reached: micros(entry.at), fleet_mw: 0.0 };
            let island = self.0.entry(index).or_insert_with(start);
            while island.reached < t {
                island.model.step(island.fleet_mw);
                island.reached += micros(Island::STEP_S);
            }
            // The model sheds no load, so it can run beyond what a meter may report.
            simulator.order(Order::Island { entry: index, hz: island.model.hz().clamp(41.0, 59.0) })?;
        }
        Ok(())
    }
}
