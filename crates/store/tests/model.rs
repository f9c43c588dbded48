//! A log against a plain set of readings, under random crashes, full disks, failed syncs and damage.
//! `STORE_SEEDS=20000` runs more seeds.

mod common;

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use common::{Id, block, contents, ids, open, scan, summaries};
use nordlicht_core::disk::MemoryDisk;
use nordlicht_store::{Block, Span, Store, locate_blocks};
use nordlicht_wire::Window;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

const SEGMENT_BYTES: u64 = 4096;

struct Trial {
    rng: StdRng,
    disk: MemoryDisk,
    store: Store,
    committed: BTreeSet<Id>,
    buffered: BTreeSet<Id>,
    /// What the other copy would hold.
    history: Vec<Block>,
    ever: BTreeSet<Id>,
    now: Window,
}

impl Trial {
    fn some_ids(&mut self) -> Vec<Id> {
        let rng = &mut self.rng;
        let (feeder, first) =
            (rng.random_range(0..3), 50 * [0, 1, 4][rng.random_range(0..3)] + rng.random_range(0..4));
        let id = |_| Id {
            feeder,
            window: Window(first + rng.random_range(0..3)),
            slot: rng.random_range(0..2),
            seat: rng.random_range(0..200),
        };
        (0..[1, 20, 300][first as usize % 3]).map(id).collect()
    }

    fn append(&mut self) {
        let mut new = self.some_ids();
        new.retain(|id| self.ever.insert(*id));
        self.history.push(block(&new));
        self.store.append(block(&new));
        self.buffered.extend(new);
    }

    fn unite(&mut self) {
        let mut offered: Vec<_> = self.history.choose_multiple(&mut self.rng, 3).cloned().collect();
        for _ in 0..2 {
            let mixed = block(&self.some_ids());
            self.history.push(mixed);
            offered.extend(self.history.last().cloned());
        }
        self.store.unite(&offered).unwrap();
        for block in &offered {
            self.ever.extend(ids([block]));
            self.buffered.extend(ids([block]).difference(&self.committed));
        }
    }

    fn commit(&mut self) -> bool {
        let done = self.store.commit().is_ok();
        if done {
            self.committed.append(&mut self.buffered);
        }
        done
    }

    fn maintain(&mut self) {
        self.now = self.now.plus(1);
        let _ = self.store.maintain(self.now);
    }

    fn heal(&mut self) {
        self.disk.set_full(false);
        self.disk.set_failing_syncs(false);
    }

    /// Stops somewhere inside a commit or maintenance. What was only buffered may or may not survive.
    fn crash(&mut self) {
        self.disk.stop_after(Some(self.rng.random_range(0..12)));
        self.commit();
        self.maintain();
        self.disk.stop_after(None);
        if self.rng.random_bool(0.7) {
            self.disk.power_cut_keeping(|| self.rng.random_bool(0.7));
        }
        self.store = Store::open(Arc::new(self.disk.clone()))
            .unwrap_or_else(|error| {
                assert_eq!(error.to_string(), "the sync failed");
                self.disk.set_failing_syncs(false);
                open(&self.disk)
            })
            .with_segment_bytes(SEGMENT_BYTES);
        let summarized = common::summarized(&self.store.reader(), Span(0)..Span(9));
        let found = contents(&self.store);
        assert_eq!(summarized, summaries(&found), "opening left damage to be found");
        assert!(found.is_superset(&self.committed), "a committed reading is lost");
        assert!(found.difference(&self.committed).all(|id| self.buffered.contains(id)));
        self.committed = found;
        self.buffered.clear();
    }

    /// Only the blocks that are hit may go.
    fn damage(&mut self) {
        self.heal();
        assert!(self.commit());
        let Some((name, size)) = self.disk.files().choose(&mut self.rng).cloned().filter(|file| file.1 > 0)
        else {
            return;
        };
        let (at, tear) = (self.rng.random_range(0..size), self.rng.random_bool(0.3));
        let hit = at..if tear { size } else { at + 1 };
        let (bytes, blocks) = (self.disk.snapshot().0.remove(&name), locate_blocks(&self.disk).unwrap());
        let mut inside = false;
        for place in blocks.iter().filter(|place| *place.file == name) {
            let range = place.offset..place.offset + u64::from(place.len);
            if range.start < hit.end && hit.start < range.end {
                let bytes = bytes.as_ref().unwrap()[range.start as usize..range.end as usize].to_vec();
                self.committed = &self.committed - &ids([&Block::parse(bytes.into()).unwrap()]);
                inside = true;
            }
        }
        if tear {
            self.disk.tear(&name, size - at);
            // A running log takes a shortened file for a deleted one, and must be opened again.
            self.store = open(&self.disk).with_segment_bytes(SEGMENT_BYTES);
        } else if inside || name.ends_with(".idx") {
            self.disk.flip_bit(&name, at * 8 + self.rng.random_range(0..8));
        }
    }

    fn query(&mut self) {
        let feeders: Vec<_> = (0..3).filter(|_| self.rng.random()).collect();
        let mut edge = || Window(*[0, 2, 3, 50, 52, 120, 201, 300].choose(&mut self.rng).unwrap());
        let windows: Range<Window> = edge()..edge();
        let chosen = |id: &&Id| feeders.is_empty() || feeders.contains(&id.feeder);
        let wanted = |id: &&Id| chosen(id) && windows.contains(&id.window);
        let reader = self.store.reader();
        let found = ids(&scan(&reader, &feeders, windows.clone(), self.rng.random_range(0..3000)));
        assert!(found.iter().all(|id| chosen(&id)) && found.is_subset(&self.committed));
        assert!(found.iter().filter(wanted).eq(self.committed.iter().filter(wanted)));
    }

    fn step(&mut self) {
        match self.rng.random_range(0..24) {
            0..5 => self.append(),
            5..8 => self.unite(),
            8..13 => drop(self.commit()),
            13..15 => self.maintain(),
            15 => self.disk.set_full(true),
            16 => self.disk.set_failing_syncs(true),
            17..19 => self.heal(),
            19 => self.crash(),
            20 => self.damage(),
            21 => assert_eq!(contents(&self.store), self.committed),
            _ => self.query(),
        }
    }

    /// The other copy refills everything, with no scan before it to point out the damage.
    fn refill(mut self) {
        self.heal();
        self.store.unite(&self.history).unwrap();
        assert!(self.commit());
        assert_eq!(common::summarized(&self.store.reader(), Span(0)..Span(9)), summaries(&self.ever));
        self.disk.power_cut();
        assert_eq!(contents(&open(&self.disk)), self.ever);
    }
}

#[test]
fn a_log_holds_each_committed_reading_once() {
    let seeds = std::env::var("STORE_SEEDS").map_or(150, |seeds| seeds.parse().unwrap());
    for seed in 0..seeds {
        println!("seed {seed}");
        let disk = MemoryDisk::new();
        let mut trial = Trial {
            rng: StdRng::seed_from_u64(seed),
            store: open(&disk).with_segment_bytes(SEGMENT_BYTES),
            disk,
            committed: BTreeSet::new(),
            buffered: BTreeSet::new(),
            history: Vec::new(),
            ever: BTreeSet::new(),
            now: Window(300),
        };
        (0..150).for_each(|_| trial.step());
        trial.refill();
    }
}
