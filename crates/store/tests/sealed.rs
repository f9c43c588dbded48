//! Sealing, copying and reading sealed files, through power cuts and damage.

#[allow(dead_code)]
mod common;

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use common::{ALL_WINDOWS, Id, block, contents, ids, open};
use nordlicht_core::catalogue::{FileId, Seal};
use nordlicht_core::disk::{Disk, MemoryDisk};
use nordlicht_core::{Mono, Placement};
use nordlicht_store::{
    Archive, Block, Check, Encoder, Scrub, Sealed, Span, Store, is_damage, locate_blocks, past,
};
use nordlicht_wire::{FeederId, Window};
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

const FILE: FileId = FileId { from: Window(100), until: Window(250), tag: 7 };

struct Gateway {
    disk: MemoryDisk,
    log: Store,
    sealed: Sealed,
}

impl Gateway {
    fn on(disk: &MemoryDisk) -> Self {
        Self { disk: disk.clone(), log: open(disk), sealed: Sealed::new(Arc::new(disk.clone())) }
    }

    /// The seed decides how the readings are cut into blocks, and their order.
    fn with(readings: &BTreeSet<Id>, seed: u64) -> Self {
        let (mut gateway, mut rng) = (Self::on(&MemoryDisk::new()), StdRng::seed_from_u64(seed));
        let mut readings: Vec<_> =
            readings.iter().map(|id| (id.feeder, Span::of(id.window), rng.random_range(0..5), *id)).collect();
        readings.sort();
        let pieces = readings.chunk_by(|a, b| (a.0, a.1, a.2) == (b.0, b.1, b.2));
        let mut blocks: Vec<_> =
            pieces.map(|piece| block(&piece.iter().map(|it| it.3).collect::<Vec<_>>())).collect();
        blocks.shuffle(&mut rng);
        blocks.into_iter().for_each(|block| gateway.log.append(block));
        gateway.log.commit().unwrap();
        gateway
    }

    fn seal(&self, id: FileId, feeders: &[FeederId]) -> std::io::Result<Option<Seal>> {
        self.sealed.seal(&self.log.reader(), id, feeders)?.finish()
    }

    fn scan(
        &self,
        feeders: &[FeederId],
        windows: Range<Window>,
        max_bytes: usize,
    ) -> std::io::Result<BTreeSet<Id>> {
        let (mut blocks, mut cursor) = (Vec::new(), Some(0));
        while let Some(at) = cursor {
            let page = self.sealed.scan(&self.log.reader(), feeders, windows.clone(), at, max_bytes)?;
            assert!(
                page.blocks.len() <= 1 || page.blocks.iter().map(|it| it.len()).sum::<usize>() <= max_bytes
            );
            blocks.extend(page.blocks.into_iter().map(|bytes| Block::parse(bytes).unwrap()));
            cursor = page.next;
        }
        // No reading is twice in the log, or twice in the files.
        let logged = self.log.reader().scan(feeders, windows, 0, usize::MAX)?.blocks.len();
        Ok(&ids(&blocks[..logged]) | &ids(&blocks[logged..]))
    }

    fn copy_from(&self, other: &Self, seal: Seal) -> std::io::Result<()> {
        let mut incoming = self.sealed.receive(FILE, seal)?;
        for piece in (0..seal.bytes.div_ceil(1000)).rev() {
            assert!(!incoming.is_whole());
            incoming.write(piece * 1000, &other.sealed.read_piece(FILE, piece * 1000, 1000)?)?;
        }
        assert!(incoming.is_whole());
        incoming.finish()
    }

    fn file(&self, extension: &str) -> (String, u64) {
        self.disk.files().into_iter().find(|file| file.0.ends_with(extension)).unwrap()
    }
}

fn readings(feeders: Range<FeederId>, windows: Range<u64>, seats: u32) -> BTreeSet<Id> {
    let of = |feeder, window| {
        (0..seats).map(move |seat| Id { feeder, window: Window(window), slot: seat as u8 % 2, seat })
    };
    feeders.flat_map(|feeder| windows.clone().flat_map(move |window| of(feeder, window))).collect()
}

fn only(readings: &BTreeSet<Id>, keep: impl Fn(&Id) -> bool) -> BTreeSet<Id> {
    readings.iter().copied().filter(keep).collect()
}

#[test]
fn logs_with_the_same_readings_seal_the_same_bytes() {
    let all = readings(0..4, 50..300, 9);
    let [one, other] = [1, 2].map(|seed| Gateway::with(&all, seed));
    let seal = one.seal(FILE, &[3, 1, 9]).unwrap().unwrap();
    assert_eq!(other.seal(FILE, &[1, 9, 3]).unwrap(), Some(seal));
    assert_eq!((seal.readings, seal.bytes), (2 * 150 * 9, one.sealed.bytes()));
    let [ours, theirs] = [&one, &other].map(|it| it.sealed.read_piece(FILE, 0, usize::MAX).unwrap());
    assert_eq!(ours, theirs);
    assert_eq!(one.sealed.verify(FILE, Check::Readings).unwrap(), seal);
    assert_eq!(one.sealed.file(FILE).unwrap().feeders(), [1, 3, 9]);
    assert_eq!(one.seal(FileId { tag: 8, ..FILE }, &[9]).unwrap(), None);
    assert_eq!(one.sealed.list().unwrap(), [FILE]);
}

#[test]
fn a_supplement_has_exactly_what_the_other_files_lack() {
    let all = readings(0..3, 100..250, 70);
    let first = only(&all, |id| id.feeder < 2 && (id.window.0 + u64::from(id.seat)) % 7 != 0);
    let (sealer, mut late) = (Gateway::with(&first, 1), Gateway::with(&all, 2));
    late.copy_from(&sealer, sealer.seal(FILE, &[0, 1]).unwrap().unwrap()).unwrap();
    let ids = [FILE, FileId { tag: 8, ..FILE }, FileId { tag: 9, ..FILE }];
    let [second, third] = [1, 2].map(|number| {
        let without = ids[..number].iter().map(|id| late.sealed.file(*id).unwrap()).collect();
        late.sealed
            .seal(&late.log.reader(), ids[number], &[0, 1, 2])
            .unwrap()
            .without(without)
            .finish()
            .unwrap()
    });
    assert_eq!((second.unwrap().readings as usize, third), (all.len() - first.len(), None));
    late.log.trim(FILE.until).unwrap();
    assert_eq!(late.scan(&[], ALL_WINDOWS, usize::MAX).unwrap(), all);
}

#[test]
fn the_fingerprint_covers_every_field() {
    let mut rows = Vec::new();
    block(&Vec::from_iter(readings(0..1, 100..102, 3))).rows(&mut rows).unwrap();
    let changes: [fn(&mut nordlicht_store::Row); 8] = [
        |_| (),
        |row| row.values.power_w += 1,
        |row| row.values.frequency_mhz += 1,
        |row| row.values.state.0 ^= 128,
        |row| row.offset_ms += 1,
        |row| row.interval = nordlicht_wire::Interval::Ms200,
        |row| row.seat += 9,
        |row| row.window.0 += 9,
    ];
    let (sealed, mut seen) = (Sealed::new(Arc::new(MemoryDisk::new())), BTreeSet::new());
    for (change, feeder) in changes.into_iter().flat_map(|change| [(change, 0), (change, 1)]) {
        let (mut rows, mut writer) = (rows.clone(), sealed.create(FILE, &[feeder]).unwrap());
        change(&mut rows[0]);
        writer.push(vec![Encoder::default().encode(feeder, &rows)]).unwrap();
        assert!(seen.insert(writer.finish().unwrap().unwrap().fingerprint));
    }
}

#[test]
fn a_query_finds_each_reading_before_and_after_a_trim() {
    let all = readings(0..4, 100..500, 5);
    let mut gateway = Gateway::with(&all, 1);
    let files = [(100, 250, [0, 2]), (100, 200, [1, 3]), (200, 400, [1, 3]), (250, 400, [0, 2])];
    for (tag, (from, until, feeders)) in (0..).zip(files) {
        gateway.seal(FileId { from: Window(from), until: Window(until), tag }, &feeders).unwrap();
    }
    for trimmed in [0, 250, 400] {
        gateway.log.trim(Window(trimmed)).unwrap();
        gateway.disk.power_cut();
        gateway = Gateway::on(&gateway.disk);
        assert_eq!(contents(&gateway.log), only(&all, |id| id.window.0 >= trimmed));
        for max_bytes in [1, 2000, usize::MAX] {
            assert_eq!(gateway.scan(&[], ALL_WINDOWS, max_bytes).unwrap(), all);
            let some = only(&all, |id| id.feeder < 2 && (150..450).contains(&id.window.0));
            assert_eq!(gateway.scan(&[0, 1], Window(150)..Window(450), max_bytes).unwrap(), some);
        }
        let located: u32 = locate_blocks(&gateway.disk).unwrap().iter().map(|it| it.readings).sum();
        assert_eq!(located as usize, all.len());
    }
}

#[test]
fn a_power_cut_at_any_point_leaves_a_whole_file_or_none() {
    let all = readings(0..2, 100..250, 9);
    let source = Gateway::with(&all, 1);
    let before = source.disk.snapshot();
    let seal = source.seal(FILE, &[0, 1]).unwrap().unwrap();
    for by_copying in [false, true] {
        for changes in 0.. {
            let disk = MemoryDisk::new();
            disk.restore(&before);
            let gateway = Gateway::on(&disk);
            disk.stop_after(Some(changes));
            let outcome = if by_copying {
                gateway.copy_from(&source, seal)
            } else {
                gateway.seal(FILE, &[0, 1]).map(drop)
            };
            // The log's own syncs may have made any name durable.
            disk.stop_after(None);
            disk.sync_folder().unwrap();
            let mut rng = StdRng::seed_from_u64(changes);
            disk.power_cut_keeping(|| rng.random());
            let gateway = Gateway::on(&disk);
            for id in gateway.sealed.list().unwrap() {
                assert_eq!(gateway.sealed.verify(id, Check::Readings).unwrap(), seal);
            }
            assert!(disk.files().iter().all(|file| !file.0.ends_with(".draft")));
            if outcome.is_ok() {
                assert_eq!(gateway.sealed.list().unwrap(), [FILE]);
                break;
            }
        }
    }
}

#[test]
fn a_flipped_bit_anywhere_is_found_and_is_never_copied() {
    let source = Gateway::with(&readings(0..2, 100..103, 3), 1);
    let seal = source.seal(FILE, &[0, 1]).unwrap().unwrap();
    let (whole, (name, size)) = (source.disk.snapshot(), source.file(".sealed"));
    for bit in 0..size * 8 {
        source.disk.restore(&whole);
        source.disk.flip_bit(&name, bit);
        let (source, target) = (Gateway::on(&source.disk), Gateway::on(&MemoryDisk::new()));
        assert!(is_damage(&target.copy_from(&source, seal).unwrap_err()));
        assert_eq!(target.disk.files(), []);
        assert!(is_damage(&source.sealed.verify(FILE, Check::Bytes).unwrap_err()));
        assert_eq!((source.sealed.list().unwrap(), source.sealed.damaged()), (vec![], 1));
    }
}

#[test]
fn a_damaged_file_counts_as_no_copy_and_gives_what_it_can_until_it_is_replaced() {
    let all = readings(0..2, 100..250, 9);
    let [mut gateway, partner] = [1, 2].map(|seed| Gateway::with(&all, seed));
    let [seal, _] = [&gateway, &partner].map(|it| it.seal(FILE, &[0, 1]).unwrap().unwrap());
    gateway.log.trim(FILE.until).unwrap();
    gateway.disk.flip_bit(&gateway.file(".sealed").0, 500);
    assert!(is_damage(&gateway.scan(&[], ALL_WINDOWS, 1 << 20).unwrap_err()));

    gateway.disk.power_cut();
    let gateway = Gateway::on(&gateway.disk);
    assert_eq!(
        (gateway.sealed.list().unwrap(), gateway.sealed.list_damaged().unwrap()),
        (vec![], vec![FILE])
    );
    let left = only(&all, |id| id.feeder > 0 || id.window.0 >= 150);
    assert_eq!(gateway.scan(&[], ALL_WINDOWS, 1 << 20).unwrap(), left);

    gateway.copy_from(&partner, seal).unwrap();
    assert_eq!((gateway.sealed.list().unwrap(), gateway.sealed.bytes()), (vec![FILE], seal.bytes));
    assert_eq!(gateway.scan(&[], ALL_WINDOWS, 1 << 20).unwrap(), all);

    gateway.disk.remove(&gateway.file(".sealed").0).unwrap();
    assert_eq!((gateway.sealed.list().unwrap(), gateway.sealed.damaged()), (vec![], 1));
}

#[test]
fn the_scrub_reaches_the_oldest_file_though_the_gateway_keeps_restarting() {
    let gateway = Gateway::with(&readings(0..1, 100..101, 3), 1);
    // More than one run of the scrub gets through.
    (0..400).for_each(|tag| _ = gateway.seal(FileId { tag, ..FILE }, &[0]).unwrap());
    let disk = gateway.disk.clone();
    disk.flip_bit(&gateway.file(".sealed").0, 200);
    let finds_damage = |_: &u32| {
        disk.power_cut();
        let sealed = Sealed::new(Arc::new(disk.clone()));
        assert!(Scrub::new(sealed.clone()).step(Mono(0)).unwrap() > 0);
        sealed.damaged() > 0
    };
    assert_eq!((1..20).find(finds_damage), Some(7));
    assert_eq!(Gateway::on(&disk).sealed.list_damaged().unwrap(), [FileId { tag: 0, ..FILE }]);
}

#[test]
fn the_scrub_starts_again_after_a_pass_and_notices_deleted_files() {
    let gateway = Gateway::with(&readings(0..1, 100..101, 3), 1);
    let seals = [0, 1].map(|tag| gateway.seal(FileId { tag, ..FILE }, &[0]).unwrap().unwrap());
    let mut scrub = Scrub::new(gateway.sealed.clone());
    for second in 0..3 {
        assert_eq!(scrub.step(Mono(second * 1_000_000)).unwrap(), seals[0].bytes + seals[1].bytes);
    }
    gateway.disk.remove(&gateway.file(".sealed").0).unwrap();
    scrub.step(Mono(3_000_000)).unwrap();
    assert_eq!((gateway.sealed.damaged(), gateway.sealed.list().unwrap().len()), (1, 1));
}

#[test]
fn a_written_past_is_on_both_holders_and_in_the_catalogue() {
    let placements =
        [(0, 1), (1, 0), (2, 1)].map(|(owner, copy)| Placement { epoch: 1, owner, copy, relays: [0, 0] });
    let disks = [0, 1, 2].map(|_| MemoryDisk::new());
    let folders =
        (0..).zip(&disks).map(|(index, disk)| (index, Arc::new(disk.clone()) as Arc<dyn Disk>)).collect();
    let catalogue = past::write(&placements, &folders, Window(2900)..Window(3050), |feeders, windows| {
        let of = |&feeder: &u16| {
            block(&Vec::from_iter(readings(feeder..feeder + 1, windows.start.0..windows.end.0, 2)))
        };
        feeders.iter().map(of).collect()
    });
    let catalogue = catalogue.unwrap();
    assert_eq!((catalogue.files().count(), catalogue.sealed_until()), (4, Window(3050)));
    for (disk, feeders) in disks.iter().zip([0..2, 0..3, 2..3]) {
        disk.power_cut();
        assert_eq!(
            Gateway::on(disk).scan(&[], ALL_WINDOWS, 1 << 20).unwrap(),
            readings(feeders, 2900..3050, 2)
        );
    }
}

#[test]
fn the_archive_takes_only_sound_files_and_answers_as_a_gateway_does() {
    let (all, bucket) = (readings(0..2, 100..250, 9), MemoryDisk::new());
    let (archive, [gateway, partner]) =
        (Archive(Arc::new(bucket.clone())), [1, 2].map(|seed| Gateway::with(&all, seed)));
    let [seal, _] = [&gateway, &partner].map(|it| it.seal(FILE, &[0, 1]).unwrap().unwrap());
    assert_eq!(archive.upload(&gateway.sealed, FILE).unwrap(), seal);
    partner.disk.flip_bit(&partner.file(".sealed").0, 500);
    assert!(archive.upload(&partner.sealed, FILE).is_err());
    assert_eq!(partner.sealed.damaged(), 1);

    let files = Archive::files(&archive.0.objects("").unwrap());
    assert_eq!(files, [(FILE, seal.bytes)].into());
    let scan = |cursor| archive.scan(files.clone().into_iter(), &[1], Window(150)..Window::NEVER, cursor, 1);
    let first = scan(0).unwrap();
    let blocks = [first.blocks, scan(first.next.unwrap()).unwrap().blocks].concat();
    let blocks: Vec<_> = blocks.into_iter().map(|bytes| Block::parse(bytes).unwrap()).collect();
    assert_eq!(ids(&blocks), only(&all, |id| id.feeder == 1 && id.window.0 >= 150));

    archive.0.delete(&Archive::name(FILE, seal.bytes)).unwrap();
    assert!(scan(0).unwrap_err().to_string().contains(&gateway.file(".sealed").0));
    assert_eq!(Archive::to_blame(&scan(0).unwrap_err()), Some(FILE));
}

/// Its checksum is good, and its last column is cut short.
fn undecodable(block: &Block) -> Block {
    let mut bytes = block.bytes()[..block.bytes().len() - 1].to_vec();
    let len = bytes.len() as u32;
    bytes[8..12].copy_from_slice(&len.to_le_bytes());
    let checksum = crc32c::crc32c(&bytes[8..]);
    bytes[4..8].copy_from_slice(&checksum.to_le_bytes());
    Block::parse(bytes.into()).unwrap()
}

#[test]
fn a_block_that_does_not_decode_stops_neither_uniting_nor_sealing() {
    let (good, bad) = (readings(0..1, 100..101, 3), Vec::from_iter(readings(0..1, 100..102, 3)));
    let mut gateway = Gateway::with(&good, 1);
    gateway.log.unite(&[undecodable(&block(&bad))]).unwrap();
    gateway.log.append(undecodable(&block(&bad[3..])));
    gateway.log.commit().unwrap();
    assert_eq!(gateway.seal(FILE, &[0]).unwrap().unwrap().readings, 3);
    assert_eq!((gateway.log.damaged(), contents(&gateway.log)), (2, good));
}

#[test]
fn trimming_survives_a_crash_frees_a_full_disk_and_keeps_the_position() {
    let disk = MemoryDisk::new();
    for window in [0, 50, 100] {
        let mut log = open(&disk);
        log.append(block(&Vec::from_iter(readings(0..1, window..window + 1, 3))));
        log.commit().unwrap();
    }
    let (before, position) = (disk.snapshot(), open(&disk).position());
    for changes in 0..12 {
        disk.restore(&before);
        let mut log = open(&disk);
        disk.set_full(true);
        disk.stop_after(Some(changes));
        let outcome = log.trim(Window(100));
        disk.power_cut();
        let mut log = open(&disk);
        assert_eq!(contents(&log).len(), if log.oldest() == Window(100) { 3 } else { 9 });
        assert!(outcome.is_err() || log.oldest() == Window(100));

        log.trim(Window(150)).unwrap();
        disk.set_full(false);
        log.append(block(&Vec::from_iter(readings(0..1, 149..150, 3))));
        log.commit().unwrap();
        log.maintain(Window(0)).unwrap();
        let files = Vec::from_iter(disk.files().into_iter().filter(|it| !it.0.contains(".run")));
        assert_eq!(files, [("readings-0000000003-150.trimmed".into(), 0)]);
        assert!(open(&disk).position() >= position);
    }
}

#[test]
fn nothing_is_committed_to_a_log_whose_files_were_deleted_or_emptied() {
    for (name, emptied) in [
        ("readings-0000000002.seg", false),
        ("readings-0000000002.seg", true),
        ("readings-0000000001.seg", false),
    ] {
        let mut gateway = Gateway::on(&Gateway::with(&readings(0..1, 0..1, 3), 1).disk);
        let mut commit = |window| {
            gateway.log.maintain(Window(0)).ok();
            gateway.log.append(block(&Vec::from_iter(readings(0..1, window..window + 1, 3))));
            gateway.log.commit()
        };
        commit(1).unwrap();
        if emptied {
            gateway.disk.tear(name, u64::MAX)
        } else {
            gateway.disk.remove(name).unwrap()
        }
        assert!(commit(2).is_err() && commit(3).is_err());
        assert!(gateway.log.has_vanished());
    }
}
