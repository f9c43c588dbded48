//! Exporting readings. The gateways' blocks come through an aggregator unchanged, and are decoded here.

pub mod check;
pub mod fetch;
mod plan;
pub mod twins;

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use anyhow::{Result, bail, ensure};
use check::Missing;
pub use fetch::first_window;
use indicatif::{HumanCount, ProgressBar};
use nordlicht_api::client::Client;
use nordlicht_api::moment;
use nordlicht_api::reply::Placements;
use nordlicht_core::roster::{Roll, Term};
use nordlicht_store::Block;
use nordlicht_wire::{DeviceId, FeederId, SeatId, Window};
use plan::Plan;
use twins::Twins;

use crate::caveats::{Caveat, Caveats};
use crate::omissions::Omissions;
use crate::output::{Batch, Output};
use crate::retry::{Doubt, retry};
use crate::selection::Selection;
use crate::table::Reading;
use crate::turns::MAX_THREADS;

/// What an export can't vouch for, in readings. Without `allow_missing`, only readings that may still come.
#[derive(Default)]
struct Doubts {
    /// Published, but not found.
    missing: u64,
    /// Written, but of times for which no window is left to count them against.
    unchecked: u64,
    /// Written, but from before their seat's device was enrolled.
    unattributed: u64,
    /// Left out, since the roster has no device on their seat.
    unseated: u64,
    omissions: Omissions,
}

impl Doubts {
    fn join(&mut self, other: Self) {
        self.missing += other.missing;
        self.unchecked += other.unchecked;
        self.unattributed += other.unattributed;
        self.unseated += other.unseated;
        self.omissions.join(other.omissions);
    }

    fn explain(&self, caveats: &Caveats) {
        self.omissions.explain(caveats);
        let counts = [
            (
                self.omissions.unheard,
                Caveat::NotFinal,
                "readings may still come from devices that are unheard so far. Export this range again once its windows are `final`",
            ),
            (self.missing, Caveat::Missing, "published readings are missing"),
            (
                self.unchecked,
                Caveat::Unchecked,
                "readings are unchecked: no window of their time is left to show that none is lacking",
            ),
            (
                self.unattributed,
                Caveat::DeviceUnsure,
                "readings are from before their device was enrolled, and may be another device's",
            ),
            (
                self.unseated,
                Caveat::DeviceUnsure,
                "readings are left out: the roster has no device on their seats",
            ),
        ];
        for (count, caveat, what) in counts.into_iter().filter(|(count, ..)| *count > 0) {
            caveats.warn(caveat, &format!("{} {what}", HumanCount(count)));
        }
    }
}

struct Export<'a> {
    client: &'a Client,
    selection: &'a Selection,
    plan: Plan,
    first: Window,
    next_part: AtomicU64,
    /// A window of the range has been found.
    recorded: AtomicBool,
    bar: &'a ProgressBar,
}

pub fn export(
    client: &Client,
    selection: &Selection,
    output: &Output<Reading>,
    bar: &ProgressBar,
) -> Result<()> {
    if selection.windows.is_empty() {
        return Ok(());
    }
    let (selection, mut doubts) = (&selection.with_seats(client)?, Doubts::default());
    let (placements, _) = holders(client, selection)?;
    let (first, gaps) = fetch::first_window(client, selection)?;
    doubts.omissions.add([].iter(), &gaps);
    let plan = Plan::new(selection, first..selection.windows.end, &placements);
    bar.set_length(plan.parts());
    let (next_part, recorded) = Default::default();
    let export = Export { client, selection, plan, first, next_part, recorded, bar };
    let work =
        || export.work(output.batch()).inspect_err(|_| export.next_part.store(export.plan.parts(), Relaxed));
    let threads = std::thread::available_parallelism()?.get().min(MAX_THREADS);
    std::thread::scope(|scope| {
        let threads: Vec<_> = (0..threads).map(|_| scope.spawn(work)).collect();
        threads
            .into_iter()
            .try_for_each(|it| it.join().expect("no worker panics").map(|one| doubts.join(one)))
    })?;
    // A loss may have come to light meanwhile.
    let (_, lack) = holders(client, selection)?;
    if !export.recorded.into_inner() {
        let doubt = "the cluster has no record of this time: it was off, or retention has deleted everything";
        ensure!(selection.allow_missing, "{doubt}. Give --allow-missing to write an empty file");
        selection.caveats.warn(Caveat::Unchecked, doubt);
    }
    doubts.explain(&selection.caveats);
    lack.inspect(|lack| selection.caveats.warn(Caveat::Missing, lack));
    Ok(())
}

/// Who has the selection's readings, and what they lack. The windows can't say that, since an aggregator that
/// has started since a loss never counted what is gone.
fn holders(client: &Client, selection: &Selection) -> Result<(Placements, Option<String>)> {
    retry(|_| {
        let placements = fetch::placements_in_reach(client, &selection.windows)?;
        let is_wanted = |feeder: &&FeederId| selection.feeders.binary_search(feeder).is_ok();
        let lacking = Vec::from_iter(placements.lacking.iter().filter(is_wanted));
        let lack = lacking.first().map(|first| {
            format!(
                "no running gateway has all readings of {} feeders for certain, such as feeder {first}",
                lacking.len()
            )
        });
        match lack {
            Some(lack) if !selection.allow_missing => bail!(Doubt(format!(
                "{lack}. Their copies are down or lost: see `nordlicht status`. Give --allow-missing to export the rest"
            ))),
            lack => Ok((placements, lack)),
        }
    })
}

impl Export<'_> {
    fn work(&self, mut batch: Batch<Reading>) -> Result<Doubts> {
        let mut doubts = Doubts::default();
        loop {
            let number = self.next_part.fetch_add(1, Relaxed);
            if number >= self.plan.parts() {
                return batch.flush().map(|()| doubts);
            }
            let (group, windows) = self.plan.part(number);
            let fetched =
                fetch::part(self.client, self.selection, (group, &windows), windows.start == self.first)?;
            ensure!(
                self.selection.allow_missing || fetched.unchecked == 0,
                "no window is left of some readings before {}, so nothing shows that none is lacking. \
                 Give a later --from, or --allow-missing to export them unchecked",
                moment::text(windows.end.start_ms())
            );
            self.recorded.fetch_or(fetched.recorded, Relaxed);
            doubts.unchecked += fetched.unchecked;
            fetched.omissions.mark(&self.selection.caveats);
            doubts.omissions.join(fetched.omissions);
            match fetched.missing {
                Some(missing) if self.selection.allow_missing => doubts.missing += missing.readings,
                Some(Missing { readings, last: (window, feeder) }) => bail!(
                    "no running gateway has {readings} or more published readings, such as feeder {feeder}'s of {}. \
                     Retention has deleted them, or both their copies are down or lost. \
                     Give a later --from, or --allow-missing to export the rest",
                    moment::text(window.start_ms())
                ),
                None => {}
            }
            self.write((&fetched.blocks, false), &windows, &mut batch, &mut doubts)?;
            self.write((&fetched.late, true), &windows, &mut batch, &mut doubts)?;
            self.bar.inc(1);
        }
    }

    fn write(
        &self,
        (blocks, is_late): (&[Block], bool),
        windows: &Range<Window>,
        batch: &mut Batch<Reading>,
        doubts: &mut Doubts,
    ) -> Result<()> {
        let (mut rows, mut twins) =
            (Vec::new(), Twins::new(self.client, &self.selection.roster, windows.clone()));
        for block in blocks {
            let feeder = block.feeder();
            let roll = &self.selection.roster.feeders()[usize::from(feeder)];
            rows.clear();
            block.rows(&mut rows)?;
            for &row in rows.iter().filter(|row| windows.contains(&row.window)) {
                let Some((device, term)) = device_of(roll, row.seat) else {
                    ensure!(
                        self.selection.allow_missing,
                        "the roster lacks seat {} of feeder {feeder}; try again. After a restore, send the enrolments \
                         since the backup again, or give --allow-missing to export the rest",
                        row.seat
                    );
                    doubts.unseated += 1;
                    continue;
                };
                if row.window >= term.until && twins.is_saved_on_right_seat(device, row)? {
                    continue;
                }
                let is_sure = row.window >= term.from;
                ensure!(
                    is_sure || self.selection.allow_missing,
                    "seat {} of feeder {feeder} has a reading of {}, before device {device} was enrolled on it. The \
                     roster has been restored since, so it may be another device's. If the same files were enrolled \
                     again in the same order, give --allow-missing",
                    row.seat,
                    moment::text(row.window.start_ms())
                );
                doubts.unattributed += u64::from(!is_sure);
                batch.push(Reading { row, device, feeder, region: roll.region, is_late })?;
            }
        }
        Ok(())
    }
}

/// The device on a seat, and when the seat was its own.
fn device_of(roll: &Roll, seat: SeatId) -> Option<(DeviceId, Term)> {
    let table = roll.table()?;
    Some((table.device(seat)?, table.term(seat)?))
}

#[cfg(test)]
mod tests {
    use nordlicht_core::roster::SeatTable;

    use super::*;

    #[test]
    fn a_reading_from_before_its_seat_was_given_out_is_not_surely_that_devices() {
        let roll =
            Roll::new(0, SeatTable::default().changed([70, 9].into_iter().collect(), &[], Window(100)));
        let found = [(1, 99), (1, 100), (2, 100)].map(|(seat, window)| {
            device_of(&roll, seat).map(|(device, term)| (device, term.covers(Window(window))))
        });
        assert_eq!(found, [Some((9, false)), Some((9, true)), None]);
    }
}
