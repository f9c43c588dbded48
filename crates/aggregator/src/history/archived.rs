//! Counting readings that only the archive has, as a gateway counts its own.

use std::collections::BTreeMap;
use std::io;

use nordlicht_api::reply::Step;
use nordlicht_core::Totals;
use nordlicht_core::catalogue::{Catalogue, File};
use nordlicht_core::message::history::Recounted;
use nordlicht_core::message::windows::FeederWindow;
use nordlicht_store::{Archive, Block, Union};
use nordlicht_wire::{FeederId, Window};

use crate::chunk::ChunkKey;

const PAGE_BYTES: usize = 8 << 20;

/// It waits for the store. After an error, the answer names no file.
pub fn count(archive: &Archive, catalogue: &Catalogue, span: u64, feeders: Vec<FeederId>) -> Recounted {
    let windows = ChunkKey::new(Step::Window, span).windows();
    let is_wanted = |file: &&File| file.is_archived() && feeders.iter().any(|it| file.has_feeder(*it));
    let files =
        Vec::from_iter(catalogue.files_in(&windows).filter(is_wanted).map(|it| (it.id, it.seal.bytes)));
    let read = || {
        let (mut union, mut cursor) = (Union::default(), Some(0));
        let mut cells = BTreeMap::<_, (Totals, BTreeMap<usize, u64>)>::new();
        while let Some(at) = cursor {
            let page = archive.scan(files.iter().copied(), &feeders, windows.clone(), at, PAGE_BYTES)?;
            cursor = page.next;
            for bytes in page.blocks {
                let Some(block) = union.add_new(&Block::parse(bytes)?)? else { continue };
                for plane in block.planes() {
                    let (totals, seats) = cells.entry((block.feeder(), plane.window)).or_default();
                    *totals += plane.totals;
                    plane.words().for_each(|(index, bits)| *seats.entry(index).or_default() |= bits);
                }
            }
        }
        let cells = cells.into_iter().map(|((feeder, window), (totals, seats))| {
            let devices = seats.values().map(|bits| bits.count_ones()).sum();
            FeederWindow { feeder, window, totals: Totals { devices, ..totals } }
        });
        io::Result::Ok((cells.collect(), files.iter().map(|(id, _)| *id).collect()))
    };
    let counted = read().inspect_err(|error| tracing::warn!("can't count readings in the archive: {error}"));
    let (windows, files) = counted.unwrap_or_default();
    Recounted { span, feeders, windows, damaged: 0, files, log_from: Window::NEVER }
}
