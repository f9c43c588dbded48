//! Reading up to an hour of some feeders device by device, checked against their published minutes.

mod flaws;
mod sorter;
mod tally;

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::{Context, Result};
use nordlicht_api::client::{Client, Scope};
use nordlicht_api::reply::{Aggregate, Step};
use nordlicht_core::Roster;
use nordlicht_core::roster::Term;
use nordlicht_store::{Block, Row};
use nordlicht_wire::{DeviceId, FeederId, RegionId, WINDOW_MS, Window};

pub use self::flaws::{Cause, Flaw};
use self::sorter::{RUN_RECORDS, Record, Sorter};
use self::tally::{Published, Tally};
use crate::caveats::{Caveat, Caveats};
use crate::readings::twins::Twins;

pub const MINUTE: u64 = 60_000 / WINDOW_MS;
pub const HOUR: u64 = 60 * MINUTE;
/// A healthy cluster has closed a window so long after its end.
pub const CLOSED_WITHIN: u64 = 30 * MINUTE;
/// An hour of so many devices makes a file of about 100 MB.
const DEVICES_PER_PART: u64 = 2000;
/// Their numbers must fit into a URL.
const MOST_FEEDERS_PER_PART: u64 = 500;

/// How many of the roster's feeders a part should have.
pub fn feeders_per_part(roster: &Roster) -> usize {
    let (feeders, seats) =
        (roster.feeders().len() as u64, roster.feeders().iter().map(|it| u64::from(it.seats())));
    (DEVICES_PER_PART * feeders / seats.sum::<u64>().max(1)).clamp(1, MOST_FEEDERS_PER_PART) as usize
}

#[derive(Clone)]
pub struct Part<'a> {
    /// Sorted.
    pub feeders: &'a [FeederId],
    /// Whole minutes, for an hour at most.
    pub windows: Range<Window>,
}

/// A device on one of its seats.
#[derive(Clone, Copy)]
pub struct Seated {
    pub device: DeviceId,
    pub feeder: FeederId,
    pub region: RegionId,
    pub term: Term,
}

pub struct Checked {
    /// The feeders' published windows of one minute.
    pub minutes: Vec<Aggregate>,
    /// In the order of their feeders.
    pub flaws: Vec<Flaw>,
}

/// The seats of a part's feeders, in the order of their devices.
struct Ranking {
    /// Each with the place of its feeder in the part.
    seats: Vec<(Seated, usize)>,
    /// By that place and the seat.
    ranks: Vec<Vec<u32>>,
}

impl Ranking {
    fn new(roster: &Roster, feeders: &[FeederId]) -> Result<Self> {
        let (mut seats, mut ranks) = (Vec::new(), Vec::new());
        for (place, &feeder) in feeders.iter().enumerate() {
            let lacking = || format!("the roster lacks the seats of feeder {feeder}; try again");
            let roll = roster.roll(feeder).with_context(lacking)?;
            let table = roll.table().with_context(lacking)?;
            for (seat, device) in (0..).zip(table.devices()) {
                let term = table.term(seat).with_context(lacking)?;
                seats.push((Seated { device, feeder, region: roll.region, term }, place, seat));
            }
            ranks.push(vec![0; table.seats() as usize]);
        }
        seats.sort_by_key(|(seated, ..)| (seated.device, seated.term.from));
        (0..).zip(&seats).for_each(|(rank, &(_, place, seat))| ranks[place][seat as usize] = rank);
        Ok(Self { seats: seats.into_iter().map(|(seated, place, _)| (seated, place)).collect(), ranks })
    }
}

impl Part<'_> {
    /// Gives `take` every seat in the order of the devices, with its readings in the order of time, and whether each is late.
    ///
    /// `is_thorough` asks all running gateways, and not only those that should have the readings.
    pub fn read(
        &self,
        client: &Client,
        roster: &Roster,
        is_thorough: bool,
        mut take: impl FnMut(&Seated, &[(Row, bool)]) -> Result<()>,
    ) -> Result<Checked> {
        // Windows only grow, so those that are read first are a lower bound.
        let published = self.published(client)?;
        let ranking = Ranking::new(roster, self.feeders)?;
        let (mut sorter, mut tally) = (Sorter::new(ranking.seats.len(), RUN_RECORDS), Tally::new(self));
        let (start, mut rows) = (self.windows.start, Vec::new());
        for (gateway, feeders) in self.sources(&published, is_thorough) {
            for page in client.block_pages(gateway, &feeders, self.windows.clone()) {
                for (block, is_late) in page?.into_blocks() {
                    let feeder = Block::rows_of(block, |_| true, &mut rows)
                        .with_context(|| format!("cannot read what gateway {gateway} sent"))?;
                    let Ok(place) = self.feeders.binary_search(&feeder) else { continue };
                    for row in rows.iter().filter(|row| self.windows.contains(&row.window)) {
                        match ranking.ranks[place].get(row.seat as usize) {
                            Some(&rank) => {
                                sorter.push(Record::new(rank, start, row, is_late)).with_context(no_room)?
                            }
                            None => tally.note_unattributed(place, row.window),
                        }
                    }
                }
            }
        }
        let mut own = Vec::new();
        sorter.finish(|rank, records| {
            let (seated, place) = &ranking.seats[rank];
            own.clear();
            own.extend(records.iter().map(|record| (record.row(start), record.is_late())));
            own.iter().filter(|(_, is_late)| !is_late).for_each(|(row, _)| tally.count(*place, row));
            let early = own.iter().take_while(|(row, _)| row.window < seated.term.from);
            early.for_each(|(row, _)| tally.note_unattributed(*place, row.window));
            leave_out_twins(client, roster, seated, &mut own)?;
            take(seated, &own)
        })?;
        Ok(Checked { flaws: tally.flaws(&published, roster), minutes: published.minutes })
    }

    fn published(&self, client: &Client) -> Result<Published> {
        let (mut minutes, mut gaps) = (Vec::new(), Vec::new());
        for page in client.window_pages(Scope::Feeders, self.feeders, self.windows.clone(), Step::Minute) {
            let page = page?;
            let is_own = |it: &Aggregate| {
                self.feeders.binary_search(&it.id).is_ok() && self.windows.contains(&it.window())
            };
            minutes.extend(page.windows.into_iter().filter(is_own));
            gaps.extend(page.gaps);
        }
        Ok(Published {
            minutes,
            gaps,
            placements: client.placement_of(&self.windows)?,
            stock: client.stock()?,
        })
    }

    /// The feeders that each gateway is asked for.
    fn sources(&self, published: &Published, is_thorough: bool) -> BTreeMap<u16, Vec<FeederId>> {
        let mut sources = BTreeMap::<_, Vec<_>>::new();
        for &feeder in self.feeders {
            let placement = published.placements.feeders.get(usize::from(feeder));
            let holders = placement.into_iter().flat_map(|placement| published.stock.in_reach(placement));
            holders.for_each(|gateway| sources.entry(gateway).or_default().push(feeder));
        }
        if is_thorough {
            sources.extend(published.stock.gateways.iter().map(|gateway| (*gateway, self.feeders.to_vec())));
        }
        sources
    }
}

/// Of the `rows` beyond the end of their seat, only those stay that the device has not saved on its next one.
fn leave_out_twins(
    client: &Client,
    roster: &Roster,
    seated: &Seated,
    rows: &mut Vec<(Row, bool)>,
) -> Result<()> {
    let beyond = rows.split_off(rows.partition_point(|(row, _)| row.window < seated.term.until));
    let Some(((first, _), (last, _))) = beyond.first().zip(beyond.last()) else { return Ok(()) };
    let mut twins = Twins::new(client, roster, first.window..last.window.plus(1));
    for (row, is_late) in beyond {
        if !twins.is_saved_on_right_seat(seated.device, row)? {
            rows.push((row, is_late));
        }
    }
    Ok(())
}

pub fn no_room() -> String {
    format!("cannot write a temporary file in {}; make room, or set TMPDIR", std::env::temp_dir().display())
}

impl Checked {
    pub fn mark(&self, caveats: &Caveats) {
        self.flaws.iter().for_each(|flaw| caveats.mark(flaw.cause.caveat()));
        caveats.mark_if(self.minutes.iter().any(|minute| minute.late), Caveat::Late);
        caveats.mark_if(self.minutes.iter().any(|minute| minute.time_unsure), Caveat::TimeUnsure);
    }
}
