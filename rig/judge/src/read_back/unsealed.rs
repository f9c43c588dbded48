//! What each gateway still holds of the unsealed readings that the cluster started with, in its log or sealed since.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::Context;
use nordlicht_record::past::SpanCopy;
use nordlicht_record::{Entry, Run, Tally, write_table};
use nordlicht_store::{Block, Location, Row};
use nordlicht_wire::Window;
use rayon::prelude::*;

use super::{GatewayFolder, Log};

/// Writes the table `span_copies`, for the stopped gateways of one host.
pub fn read_unsealed(record: &Path, gateways: &[GatewayFolder]) -> anyhow::Result<()> {
    let Some(unsealed) = Run::read(record)?.unsealed else { return Ok(()) };
    let read = |folder: &GatewayFolder| {
        copies(folder, Window(unsealed.until_window))
            .with_context(|| format!("cannot read back {}", folder.data.display()))
    };
    Ok(write_table(record, &gateways.par_iter().map(read).collect::<anyhow::Result<Vec<_>>>()?.concat())?)
}

fn copies(folder: &GatewayFolder, until: Window) -> anyhow::Result<Vec<SpanCopy>> {
    let mut log = Log::open(folder, Window(0))?;
    log.blocks.retain(|block| block.span.windows().start < until);
    let add_up = |rows: &mut Vec<Row>, block: &Location| {
        let mut tally = Tally::default();
        // One that can't be decoded holds nothing, and the judge will miss its readings.
        if Block::rows_of(log.read(block)?.into(), |_| true, rows).is_ok() {
            for row in &*rows {
                let entry =
                    Entry { seat: row.seat, slot: row.slot(), interval: row.interval, values: row.values };
                tally += Tally::of(&entry).placed(block.feeder, row.window.0);
            }
        }
        Ok(tally)
    };
    let tallies = log.blocks.par_iter().map_init(Vec::new, add_up).collect::<anyhow::Result<Vec<_>>>()?;
    let mut copies = BTreeMap::new();
    for (block, tally) in log.blocks.iter().zip(tallies) {
        let (gateway, feeder, window) = (folder.gateway, block.feeder, block.span.windows().start.0);
        let copy = copies.entry((feeder, window)).or_insert(SpanCopy {
            gateway,
            feeder,
            window,
            ..SpanCopy::default()
        });
        copy.readings += tally.readings;
        copy.checksum = copy.checksum.wrapping_add(tally.checksum);
        let synced = log.fsyncs.first_covering(&block.file, block.offset + u64::from(block.len) - 1);
        copy.synced_us = copy.synced_us.max(synced.filter(|_| block.file.ends_with(".seg")));
    }
    Ok(copies.into_values().collect())
}
