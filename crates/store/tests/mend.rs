//! Damage to every copy of a sealed file costs only the blocks that no copy has.

use std::io;
use std::sync::Arc;

use nordlicht_core::Mono;
use nordlicht_core::catalogue::{File, FileId, Remains, Seal};
use nordlicht_core::disk::MemoryDisk;
use nordlicht_store::{Archive, Check, Encoder, Row, Scrub, Sealed, Store};
use nordlicht_wire::Window;

const FILE: FileId = FileId { from: Window(100), until: Window(250), tag: 7 };

const NEW: FileId = FileId { tag: 8, ..FILE };

/// A folder with a file of three spans of two feeders, with one reading in each block.
struct Copy {
    disk: MemoryDisk,
    sealed: Sealed,
    seal: Seal,
}

impl Copy {
    fn new() -> Self {
        let disk = MemoryDisk::new();
        let sealed = Sealed::new(Arc::new(disk.clone()));
        let mut writer = sealed.create(FILE, &[0, 1]).unwrap();
        for window in [100, 150, 200].map(Window) {
            let block = |feeder| Encoder::default().encode(feeder, &[Row { window, ..Row::default() }]);
            writer.push(vec![block(0), block(1)]).unwrap();
        }
        Self { seal: writer.finish().unwrap().unwrap(), disk, sealed }
    }

    fn spoilt(spoil: impl Fn(&MemoryDisk, &str)) -> Self {
        let copy = Self::new();
        spoil(&copy.disk, &copy.disk.files()[0].0);
        assert!(copy.sealed.verify(FILE, Check::Bytes).is_err());
        copy
    }

    fn flipped(bytes: &[u64]) -> Self {
        Self::spoilt(|disk, name| bytes.iter().for_each(|byte| disk.flip_bit(name, 8 * byte)))
    }

    fn fetch(&self, other: &Self) -> io::Result<()> {
        let mut incoming = self.sealed.receive(FILE, self.seal)?;
        incoming.write(0, &other.sealed.read_piece(FILE, 0, usize::MAX)?)?;
        incoming.finish()
    }

    fn salvage(&self, known: &[(FileId, Seal)]) -> Option<Remains> {
        self.sealed.salvage(&listed(), NEW, known).unwrap()
    }

    fn is_whole(&self) -> bool {
        self.sealed.has(FILE).unwrap()
            && self.sealed.verify(FILE, Check::Readings).ok() == Some(self.seal)
            && self.disk.files().len() == 1
    }
}

fn listed() -> File {
    File { id: FILE, feeders: vec![0, 1].into(), seal: Copy::new().seal, holders: Vec::new() }
}

/// A byte of each block.
fn blocks() -> Vec<u64> {
    let disk = Copy::new().disk;
    Store::open(Arc::new(disk.clone())).unwrap().trim(FILE.until).unwrap();
    nordlicht_store::locate_blocks(&disk).unwrap().iter().map(|it| it.offset + 5).collect()
}

#[test]
fn two_copies_that_are_damaged_in_different_bytes_make_a_whole_one() {
    let size = Copy::new().seal.bytes;
    for here in 0..size {
        for there in [1, 7, 40, size / 2].map(|apart| (here + apart) % size) {
            let own = Copy::flipped(&[here]);
            own.fetch(&Copy::flipped(&[there])).unwrap();
            assert!(own.is_whole(), "bytes {here} and {there}");
        }
    }
}

#[test]
fn a_copy_that_is_cut_short_gives_what_it_has_and_takes_what_it_lacks() {
    let pair = || [Copy::spoilt(|disk, name| disk.tear(name, 100)), Copy::flipped(&[5])];
    for side in [0, 1] {
        let copies = pair();
        copies[side].fetch(&copies[1 - side]).unwrap();
        assert!(copies[side].is_whole());
    }
}

#[test]
fn a_power_cut_while_mending_leaves_the_damaged_copy_or_the_whole_one() {
    for changes in 0.. {
        let own = Copy::flipped(&[5]);
        own.disk.stop_after(Some(changes));
        let outcome = own.fetch(&Copy::flipped(&blocks()[3..4]));
        own.disk.power_cut();
        let own = Copy { sealed: Sealed::new(Arc::new(own.disk.clone())), ..own };
        assert!(own.is_whole() || outcome.is_err() && own.sealed.list_damaged().unwrap() == [FILE]);
        if outcome.is_ok() {
            break;
        }
    }
}

#[test]
fn a_sound_copy_that_cannot_be_read_for_a_while_gets_no_damage_from_another() {
    let size = Copy::new().seal.bytes;
    for other in
        [Copy::flipped(&[5]), Copy::flipped(&[size - 1]), Copy::spoilt(|disk, name| disk.tear(name, size))]
    {
        let own = Copy::new();
        let (name, whole) = (own.disk.files()[0].0.clone(), own.disk.snapshot());
        own.disk.spoil_bytes(&name, 0..size as usize);
        let mut scrub = Scrub::new(own.sealed.clone());
        (0..20).for_each(|second| drop(scrub.step(Mono(second * 1_000_000))));
        assert!(!own.sealed.has(FILE).unwrap() && own.fetch(&other).is_err());
        let now = own.disk.snapshot();
        let kept = now.0.iter().filter(|(it, _)| it.starts_with(name.trim_end_matches(".sealed")));
        assert_eq!(Vec::from_iter(kept.map(|it| it.1)), [&whole.0[&name]]);
    }
}

#[test]
fn only_a_block_that_is_bad_in_every_copy_is_lost() {
    let at = blocks();
    let own = Copy::flipped(&[at[0], at[3]]);
    assert!(own.fetch(&Copy::flipped(&[at[3], at[4]])).is_err());
    let remains = own.salvage(&[]).unwrap();
    assert_eq!((remains.lost_feeders, remains.lost_windows), (vec![1], Window(150)..Window(200)));
    assert_eq!((remains.seal.readings, own.sealed.verify(NEW, Check::Readings).unwrap()), (5, remains.seal));
    assert_eq!(own.sealed.list_damaged().unwrap(), [FILE]);
}

#[test]
fn a_damaged_object_mends_a_damaged_file_and_else_gives_its_sound_blocks() {
    let (bucket, at) = (MemoryDisk::new(), blocks());
    let archive = Archive(Arc::new(bucket.clone()));
    let seal = archive.upload(&Copy::new().sealed, FILE).unwrap();
    bucket.flip_bit(&bucket.files()[0].0, 8 * at[2]);
    let own = Copy::flipped(&at[..1]);
    archive.fetch(&own.sealed, FILE, seal).unwrap();
    assert!(own.is_whole());

    let empty = Sealed::new(Arc::new(MemoryDisk::new()));
    archive.fetch(&empty, FILE, seal).unwrap();
    assert_eq!(empty.salvage(&listed(), NEW, &[]).unwrap().unwrap().seal.readings, 5);
}

#[test]
fn the_same_damage_in_every_copy_costs_at_most_its_block() {
    for byte in 0..Copy::new().seal.bytes {
        let own = Copy::flipped(&[byte]);
        assert!(own.fetch(&Copy::flipped(&[byte])).is_err());
        let changes = own.sealed.changes();
        match own.salvage(&[]) {
            Some(remains) => assert_eq!((remains.seal.readings, remains.lost_feeders.len()), (5, 1)),
            None => assert!(own.is_whole() && own.sealed.changes() > changes, "byte {byte}"),
        }
    }
}

#[test]
fn without_an_index_copies_still_mend_each_other_and_a_bad_block_is_still_placed() {
    let (at, last) = (blocks(), Copy::new().seal.bytes - 1);
    let own = Copy::flipped(&[at[0], last]);
    assert!(own.fetch(&Copy::flipped(&[at[5], last])).is_err());
    assert!(own.salvage(&[]).is_none() && own.is_whole());

    for (number, byte) in (0..).zip(at) {
        // In its magic number, so that the block before has no clear end either.
        let own = Copy::flipped(&[byte - 5, last]);
        let Remains { seal, lost_feeders, lost_windows, .. } = own.salvage(&[]).unwrap();
        let from = FILE.from.plus(number / 2 * 50);
        assert_eq!(
            (seal.readings, lost_feeders, lost_windows),
            (5, vec![number as u16 % 2], from..from.plus(50))
        );
        assert_eq!(own.sealed.verify(NEW, Check::Readings).unwrap(), seal);
    }
}

#[test]
fn a_file_that_no_catalogue_lists_is_salvaged_by_what_its_blocks_say() {
    let (at, last) = (blocks(), Copy::new().seal.bytes - 1);
    let salvage = |flipped: &[u64], feeders: &[u16]| {
        let own = Copy::flipped(flipped);
        let unlisted = File { id: FILE, feeders: feeders.to_vec().into(), ..File::default() };
        let remains = own.sealed.salvage(&unlisted, NEW, &[]).unwrap().unwrap();
        assert_eq!(own.sealed.verify(NEW, Check::Readings).unwrap(), remains.seal);
        assert_eq!(own.sealed.file(NEW).unwrap().feeders(), [0, 1]);
        assert_eq!(own.sealed.list_damaged().unwrap(), [FILE]);
        (
            remains.seal.readings,
            remains.lost_feeders,
            remains.lost_windows.start.0..remains.lost_windows.end.0,
        )
    };
    assert_eq!(salvage(&[last], &[0, 1, 7]), (6, vec![], 0..0));
    assert_eq!(salvage(&[last], &[0]), (6, vec![], 0..0), "the backup lacks feeder 1");
    assert_eq!(salvage(&[at[2], last], &[0, 1]), (5, vec![0], 150..200));
    assert_eq!(salvage(&[at[5], last], &[0, 1, 7]), (5, vec![1, 7], 200..250));
}

#[test]
fn an_only_copy_that_is_cut_short_keeps_the_blocks_before_the_cut() {
    let cut = Copy::new().seal.bytes - blocks()[4];
    let remains = Copy::spoilt(|disk, name| disk.tear(name, cut)).salvage(&[]).unwrap();
    assert_eq!((remains.seal.readings, remains.lost_windows), (4, Window(200)..Window(250)));
}

#[test]
fn a_file_is_salvaged_again_only_if_it_has_gained_a_block() {
    let at = blocks();
    let own = Copy::flipped(&[at[0], at[3]]);
    let first = Remains { id: FileId { tag: 9, ..FILE }, ..own.salvage(&[]).unwrap() };
    let known = [(first.id, first.seal)];
    own.sealed.remove(NEW).unwrap();
    assert!(own.salvage(&known) == Some(first) && !own.sealed.has(NEW).unwrap());
    assert!(own.fetch(&Copy::flipped(&[at[3]])).is_err());
    assert_eq!(own.salvage(&known).unwrap().seal.readings, 5);
}

#[test]
fn a_file_that_was_cut_short_is_not_listed_after_a_start() {
    let disk = Copy::new().disk;
    disk.tear(&disk.files()[0].0, 1);
    let sealed = Sealed::new(Arc::new(disk));
    assert_eq!((sealed.list().unwrap(), sealed.list_damaged().unwrap()), (vec![], vec![FILE]));
}

#[test]
fn copies_of_a_file_that_no_catalogue_lists_mend_each_other() {
    let (at, bytes) = (blocks(), Copy::new().seal.bytes);
    let unlisted = File { id: FILE, feeders: vec![0, 1].into(), ..File::default() };
    for index_at in [bytes - 1, bytes - 2] {
        let own = Copy { seal: Seal { bytes, ..Seal::UNKNOWN }, ..Copy::flipped(&[at[1], bytes - 1]) };
        let (changes, is_whole) =
            (own.sealed.changes(), own.fetch(&Copy::flipped(&[at[4], index_at])).is_ok());
        let salvaged = own.sealed.salvage(&unlisted, NEW, &[]).unwrap();
        assert_eq!([is_whole, salvaged.is_none()], [index_at != bytes - 1; 2]);
        let [sound] = own.sealed.list().unwrap()[..] else { panic!("its readings must be in one file") };
        assert_eq!(own.sealed.verify(sound, Check::Readings).unwrap().readings, 6);
        assert!(own.sealed.changes() > changes && salvaged.is_none_or(|it| it.lost_feeders.is_empty()));
    }
}
