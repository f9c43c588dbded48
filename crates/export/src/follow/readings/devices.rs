//! From blocks, which name seats, to rows, which name devices.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::{Arc, Mutex};

use anyhow::{Result, ensure};
use nordlicht_api::client::MOST_IDS;
use nordlicht_api::reply::Stock;
use nordlicht_core::lock;
use nordlicht_core::roster::Roll;
use nordlicht_store::{Block, Row};
use nordlicht_wire::{DeviceId, FeederId, RegionId, SeatId, Window};

use crate::caveats::Caveat;
use crate::follow::cluster::{Cluster, persist};
use crate::follow::gaps::Cause;
use crate::follow::outlet::Group;
use crate::retry::Doubt;
use crate::table::Reading;

/// An aggregator that is over a minute behind the roster refuses to give it.
const ROSTER_LAG_WINDOWS: u64 = 300;

pub struct Devices {
    cluster: Cluster,
    known: Mutex<Known>,
}

/// A seat names its device for good, unless a restore undoes the enrolment.
#[derive(Default)]
struct Known {
    restored_until: u64,
    feeders: BTreeMap<FeederId, Arc<Feeder>>,
}

#[derive(Default)]
struct Feeder {
    region: RegionId,
    /// Each seat's device, and from when it has had the seat.
    seats: Vec<(DeviceId, Window)>,
    /// The seats that have an end, in rising order, and the first window in which they are empty.
    ended: Vec<(Range<SeatId>, Window)>,
    ended_count: u32,
}

impl Feeder {
    fn of(roll: &Roll) -> Self {
        let seat = |seat| roll.table().and_then(|table| Some((table.device(seat)?, table.term(seat)?.from)));
        let terms = roll.table().into_iter().flat_map(|table| table.terms());
        let ended = terms.filter(|(_, term)| !term.is_open()).map(|(seats, term)| (seats, term.until));
        let seats = (0..roll.seats()).map_while(seat).collect();
        Self { region: roll.region, seats, ended: ended.collect(), ended_count: roll.ended() }
    }

    fn is_beyond_its_seat(&self, row: &Row) -> bool {
        let ended = self.ended.get(self.ended.partition_point(|(seats, _)| seats.end <= row.seat));
        ended.is_some_and(|(seats, until)| seats.start <= row.seat && *until <= row.window)
    }
}

impl Devices {
    pub fn new(cluster: Cluster) -> Self {
        Self { cluster, known: Mutex::default() }
    }

    pub fn forget_if_restored(&self, restored_until: u64) {
        let mut known = lock(&self.known);
        if known.restored_until != restored_until {
            *known = Known { restored_until, feeders: BTreeMap::new() };
        }
    }

    /// Adds the blocks' readings from the `first` window on. Returns those that are beyond the end of their seats.
    pub fn rows_of(
        &self,
        (blocks, is_late): (&[Block], bool),
        first: Window,
        stock: &Stock,
        group: &mut Group<Reading>,
    ) -> Result<Vec<(DeviceId, Window)>> {
        let (mut rows, mut strays) = (Vec::new(), Vec::new());
        for (block, known) in blocks.iter().zip(self.feeders_of(blocks, Window::of_ms(stock.time))?) {
            let (feeder, region) = (block.feeder(), known.region);
            rows.clear();
            block.rows(&mut rows)?;
            group.caveats.mark_if(stock.is_time_unsure(&block.windows()), Caveat::TimeUnsure);
            for &row in rows.iter().filter(|row| row.window >= first) {
                let Some(&(device, since)) = known.seats.get(row.seat as usize) else { continue };
                group.caveats.mark_if(row.window < since, Caveat::DeviceUnsure);
                if known.is_beyond_its_seat(&row) {
                    strays.push((device, row.window));
                }
                group.rows.push(Reading { row, device, feeder, region, is_late });
            }
            if block.seats() as usize > known.seats.len() {
                group.gaps.add(Cause::Undone, feeder, block.windows());
            }
        }
        Ok(strays)
    }

    /// One for each block.
    fn feeders_of(&self, blocks: &[Block], now: Window) -> Result<Vec<Arc<Feeder>>> {
        let look = self.cluster.last_look()?;
        let feeders = &mut lock(&self.known).feeders;
        let is_short = |feeders: &BTreeMap<_, Arc<Feeder>>, block: &Block| {
            feeders.get(&block.feeder()).is_none_or(|it| {
                it.seats.len() < block.seats() as usize || it.ended_count < look.ended_seats(block.feeder())
            })
        };
        persist(|| {
            let mut short =
                BTreeSet::from_iter(blocks.iter().filter(|it| is_short(feeders, it)).map(Block::feeder));
            if !short.is_empty() {
                // A restore may have undone a whole feeder.
                let enrolled = self.cluster.client.stock()?.feeders;
                short.retain(|feeder| u32::from(*feeder) < enrolled);
            }
            for short in Vec::from_iter(short).chunks(MOST_IDS) {
                let roster = self.cluster.client.roster(short)?;
                feeders.extend(
                    short.iter().filter_map(|it| Some((*it, Arc::new(Feeder::of(roster.roll(*it)?))))),
                );
            }
            let mut recent = blocks.iter().filter(|block| block.windows().end.plus(ROSTER_LAG_WINDOWS) > now);
            let is_behind = recent.any(|block| is_short(feeders, block))
                && self.cluster.client.stock()?.time < now.plus(ROSTER_LAG_WINDOWS).start_ms();
            ensure!(!is_behind, Doubt("the roster has yet to name the devices of some readings".into()));
            Ok(())
        })?;
        Ok(blocks.iter().map(|block| feeders.get(&block.feeder()).cloned().unwrap_or_default()).collect())
    }
}
