//! What each product had committed and was asked, by the quarter of an hour, beside what its region delivered.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::{Result, ensure};
use indicatif::ProgressBar;
use nordlicht_api::client::{Client, Scope};
use nordlicht_api::reply::{Command, Step};
use nordlicht_core::products::Product;
use nordlicht_wire::{MAX_HOLD_MS, RegionId, WINDOW_MS};

use crate::commands::each_command;
use crate::history::each_window;
use crate::output::Output;
use crate::selection::Selection;
use crate::table::Getter::{Int, Real, Time, Word};
use crate::table::Table;

const QUARTER_MS: u64 = 900_000;
const WATT_MS_PER_MWH: f64 = 3.6e12;

/// The quarter's start, the region and the product.
type Key = (u64, RegionId, Product);

/// Energies are in watt-milliseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Sums {
    commanded_ms: f64,
    /// The part of that under commands that were signed in the quarter. Only those tell what it has sold.
    own_ms: f64,
    committed: f64,
    up: f64,
    down: f64,
}

pub struct Row {
    key: Key,
    sums: Sums,
    /// The part of the quarter that was asked for.
    time: Range<u64>,
    /// What the whole region was asked and delivered, if that is known for all of the time.
    region: Option<[f64; 2]>,
    /// The part of the time in which commands may be missing from the log.
    unlogged_ms: u64,
}

pub const COLUMNS: Table<Row> = &[
    ("start", Time(|row| row.time.start)),
    ("end", Time(|row| row.time.end)),
    ("region", Int(|row| row.key.1.into())),
    ("product", Word(|row| row.key.2.name())),
    ("commanded_s", Real(|row| Some(row.sums.commanded_ms / 1e3))),
    ("committed_mw", Real(|row| Some(row.sums.committed / row.sums.own_ms / 1e6))),
    ("asked_up_mwh", Real(|row| Some(row.sums.up / WATT_MS_PER_MWH))),
    ("asked_down_mwh", Real(|row| Some(row.sums.down / WATT_MS_PER_MWH))),
    ("region_asked_mwh", Real(|row| Some(row.region?[0] / WATT_MS_PER_MWH))),
    ("region_delivered_mwh", Real(|row| Some(row.region?[1] / WATT_MS_PER_MWH))),
    ("unlogged_s", Real(|row| Some(row.unlogged_ms as f64 / 1e3))),
];

/// Adds the part of `range` for which a command held, if the next came at `next_ms`.
fn add(quarters: &mut BTreeMap<Key, Sums>, command: &Command, next_ms: u64, range: &Range<u64>) {
    let (mut from, end) =
        (command.time.max(range.start), next_ms.min(command.time + u64::from(MAX_HOLD_MS)).min(range.end));
    while from < end {
        let quarter = from - from % QUARTER_MS;
        let ms = (end.min(quarter + QUARTER_MS) - from) as f64;
        for active in &command.products {
            let sums = quarters.entry((quarter, command.region, active.product)).or_default();
            let asked = active.asked_w.unwrap_or(0) as f64 * ms;
            sums.commanded_ms += ms;
            if command.time >= quarter {
                sums.own_ms += ms;
                sums.committed += active.committed_w as f64 * ms;
            }
            *(if asked > 0.0 { &mut sums.up } else { &mut sums.down }) += asked.abs();
        }
        from = quarter + QUARTER_MS;
    }
}

/// Leaves out a product that a quarter has only from the last command of the one before.
fn commanded(quarters: BTreeMap<Key, Sums>) -> impl Iterator<Item = (Key, Sums)> {
    quarters.into_iter().filter(|(_, sums)| sums.own_ms > 0.0)
}

pub fn export(client: &Client, selection: &Selection, output: &Output<Row>, bar: &ProgressBar) -> Result<()> {
    let rows = fetch(client, selection, bar)?;
    let mut batch = output.batch();
    rows.into_iter().try_for_each(|row| batch.push(row))?;
    batch.flush()
}

/// The rows in the order of time.
pub fn fetch(client: &Client, selection: &Selection, bar: &ProgressBar) -> Result<Vec<Row>> {
    let Range { start, end } = selection.windows;
    let (range, mut quarters, mut holding) =
        (start.start_ms()..end.start_ms(), BTreeMap::new(), BTreeMap::new());
    let with_lead =
        Selection { windows: start.minus(u64::from(MAX_HOLD_MS) / WINDOW_MS)..end, ..selection.clone() };
    let gaps = each_command(client, &with_lead, bar, |command| {
        let time = command.time;
        holding.insert(command.region, command).inspect(|before| add(&mut quarters, before, time, &range));
        Ok(())
    })?;
    holding.values().for_each(|last| add(&mut quarters, last, u64::MAX, &range));

    let mut regions = BTreeMap::<_, (u64, [f64; 2])>::new();
    each_window(client, selection, (Scope::Regions, Step::Minute), bar, |minute| {
        ensure!(
            minute.rounded_to_w.is_none(),
            "a viewer's figures are rounded, so settlement takes an analyst's token"
        );
        let is_whole = !minute.stale && minute.headroom_partial == Some(false);
        if let Some((asked_w, delivered_w)) = minute.asked_w.zip(minute.delivered_w).filter(|_| is_whole) {
            let (from, ms) = (minute.window_start, minute.window_end - minute.window_start);
            let (known_ms, [asked, delivered]) =
                regions.entry((from - from % QUARTER_MS, minute.id)).or_default();
            *known_ms += ms;
            *asked += asked_w * ms as f64;
            *delivered += delivered_w * ms as f64;
        }
        Ok(())
    })?;

    let row = |(key @ (quarter, id, _), sums): (Key, Sums)| {
        let time = quarter.max(range.start)..(quarter + QUARTER_MS).min(range.end);
        let region = regions.get(&(quarter, id)).filter(|it| it.0 == time.end - time.start).map(|it| it.1);
        let overlaps = gaps.iter().map(|&(from, to)| to.min(time.end).saturating_sub(from.max(time.start)));
        Row { key, sums, unlogged_ms: overlaps.sum(), time, region }
    };
    Ok(commanded(quarters).map(row).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn command(time: u64, committed_w: i64, asked_w: i64) -> Command {
        let products =
            [serde_json::json!({ "product": "fcr_n", "committed_w": committed_w, "asked_w": asked_w })];
        let fields = serde_json::json!({
            "time": time, "region": 3, "controller": 0, "epoch": 1, "seq": 1, "activation": 0, "boost": 0,
            "basis": "droop", "frequency_hz": 50, "first_feeder": 0, "last_feeder": 9, "limited_feeders": 0,
            "limits": [], "dispatch": 0, "products": products,
        });
        serde_json::from_value(fields).unwrap()
    }

    #[test]
    fn a_command_counts_in_each_quarter_until_the_next_or_the_end_of_its_hold() {
        let (mut quarters, range) = (BTreeMap::new(), 899_900..1_800_000);
        add(&mut quarters, &command(899_800, 10, 4), 900_200, &range);
        add(&mut quarters, &command(900_200, 10, -5), 990_000, &range);
        let sums = |commanded_ms, own_ms, up, down| Sums {
            commanded_ms,
            own_ms,
            committed: 10.0 * own_ms,
            up,
            down,
        };
        let expected =
            [(0, sums(100.0, 100.0, 400.0, 0.0)), (900_000, sums(2200.0, 2000.0, 800.0, 10_000.0))];
        assert_eq!(quarters, expected.map(|(quarter, sums)| ((quarter, 3, Product::FcrN), sums)).into());
    }

    #[test]
    fn a_quarter_has_sold_nothing_by_the_last_command_of_the_one_before() {
        let (mut quarters, range) = (BTreeMap::new(), 0..u64::MAX);
        add(&mut quarters, &command(899_800, 60, 0), 900_200, &range);
        add(&mut quarters, &command(1_799_800, 20, 0), 1_800_200, &range);
        let sold = commanded(quarters).map(|(key, sums)| (key.0, sums.committed / sums.own_ms));
        assert_eq!(Vec::from_iter(sold), [(0, 60.0), (900_000, 20.0)]);
    }
}
