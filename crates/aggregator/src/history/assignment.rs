//! What the writer of history is told of the aggregator.

use std::collections::BTreeMap;
use std::sync::Arc;

use nordlicht_core::ClusterMap;
use nordlicht_wire::{RegionId, Window};

use crate::{Copies, Layout, RegionView, View};

/// What the aggregator's memory has of a region.
#[derive(Clone, Copy)]
pub struct Memory {
    /// It holds no earlier window.
    pub from: Window,
    /// The gateways have published again what they have from before its start.
    pub is_refilled: bool,
}

/// What the writer needs to know of the aggregator.
#[derive(Clone)]
pub struct Assignment {
    pub me: u16,
    pub window: Window,
    pub map: Arc<ClusterMap>,
    pub layout: Arc<Layout>,
    pub copies: Arc<Copies>,
    /// The regions that it owns or is joining.
    pub regions: BTreeMap<RegionId, Memory>,
}

impl View {
    pub fn assignment(&self) -> Assignment {
        let memory = |region: &RegionView| Memory {
            from: region.held_from(),
            is_refilled: region.refilling().is_empty(),
        };
        Assignment {
            me: self.me.index,
            window: self.time.window(),
            map: self.map.clone(),
            layout: self.layout.clone(),
            copies: Arc::new(self.copies.clone()),
            regions: self.regions.iter().map(|(id, region)| (*id, memory(region))).collect(),
        }
    }
}
