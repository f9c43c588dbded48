//! The made-up devices: their enrolment, and where their readings go.

use std::fmt::Write;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use nordlicht_api::client::Client;
use nordlicht_api::reply::Enrolled;
use nordlicht_core::{Role, Roster};
use nordlicht_wire::{DeviceId, FeederId, MasterKey, Seat};

use crate::feeder::Feeder;

const SEATS: u32 = 1_700;
const FEEDERS_IN_A_REGION: FeederId = 400;
const FIRST_ID: DeviceId = 4_000_000_000;
pub const MOST_DEVICES: u32 = 40_000_000;

fn id_of(seat: Seat) -> DeviceId {
    FIRST_ID + u32::from(seat.feeder) * SEATS + seat.index
}

fn seats(feeder: FeederId, count: u32) -> impl Iterator<Item = Seat> {
    (0..count).map(move |index| Seat { feeder, index })
}

/// Cluster time, as an aggregator has told it. It is never ahead.
#[derive(Clone, Copy)]
pub struct Clock {
    told_ms: u64,
    at: Instant,
}

impl Clock {
    pub fn now_ms(self) -> u64 {
        self.told_ms + self.at.elapsed().as_millis() as u64
    }
}

pub struct Fleet {
    client: Client,
    master_key: MasterKey,
}

impl Fleet {
    pub fn new(client: Client, master_key: MasterKey) -> Self {
        Self { client, master_key }
    }

    pub fn clock(&self) -> Result<Clock> {
        Ok(Clock { told_ms: self.client.nodes()?.time, at: Instant::now() })
    }

    /// Spreads so many devices evenly over all feeders that it has ever filled, so that every gateway has its share.
    /// A `dense` fleet has only as many feeders as it needs, and so is the same after a larger one.
    pub fn feeders(&self, devices: u32, dense: bool) -> Result<Vec<Feeder>> {
        let nodes = self.client.nodes()?.nodes;
        let gateways = Vec::from_iter(nodes.iter().filter(|node| node.role == Role::Gateway));
        let needed = devices.div_ceil(SEATS).next_multiple_of(gateways.len() as u32) as FeederId;
        let count = self.enrol(needed).map(|full| if dense { needed } else { full })?;
        let placed = self.client.placement()?.feeders.into_iter().take(count.into());
        placed
            .map(|it| {
                let owner = gateways.iter().find(|node| node.id == it.owner).and_then(|node| node.public);
                let share = (devices + u32::from(it.feeder)) / u32::from(count);
                let keys = seats(it.feeder, share).map(|seat| self.master_key.device_key(id_of(seat)));
                Ok(Feeder::new(it.feeder, owner.context("a feeder's gateway has no address")?, keys))
            })
            .collect()
    }

    /// Fills at least so many feeders, and returns how many are full once their devices count.
    fn enrol(&self, feeders: FeederId) -> Result<FeederId> {
        let roster = self.own_roster()?;
        let full = roster.feeders().iter().take_while(|roll| roll.seats() == SEATS).count() as FeederId;
        if full >= feeders {
            return Ok(full);
        }
        let mut csv = "device,feeder,region\n".to_owned();
        for feeder in full..feeders {
            let region = roster.roll(feeder).map_or(feeder / FEEDERS_IN_A_REGION, |roll| roll.region);
            seats(feeder, SEATS).try_for_each(|seat| writeln!(csv, "{},{feeder},{region}", id_of(seat)))?;
        }
        let enrolled = self.client.post("/v1/enrolment?force=true", "text/csv", csv.as_bytes());
        let Enrolled { from, .. } = enrolled.context("cannot enrol the made-up devices")?;
        std::thread::sleep(Duration::from_millis(from.saturating_sub(self.clock()?.now_ms())));
        Ok(feeders)
    }

    fn own_roster(&self) -> Result<Roster> {
        let roster = self.client.roster(&[])?;
        let mut all = (0..).zip(roster.feeders()).flat_map(|(feeder, roll)| seats(feeder, roll.seats()));
        ensure!(
            all.all(|seat| roster.device(seat) == Some(id_of(seat))),
            "this cluster has devices, and made-up ones would stay in its roster and history for good. Nothing was \
             changed; test a cluster without devices, and start it on empty disks afterwards"
        );
        drop(all);
        Ok(roster)
    }
}
