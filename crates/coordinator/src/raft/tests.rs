//! The store against openraft's own suite, and against damage.

use std::sync::Arc;

use nordlicht_core::disk::{Disk, MemoryDisk};
use nordlicht_wire::Epoch;
use openraft::StorageError;
use openraft::storage::{RaftLogStorage, RaftLogStorageExt};
use openraft::testing::log::{StoreBuilder, Suite};
use proptest::prelude::*;
use tokio::sync::watch;

use super::file::{Contents, Ending};
use super::machine::Machine;
use super::record::{NAME, Record};
use super::rpc::Packet;
use super::{Entry, LogId, Provenance, SnapshotMeta, Store, Types, Vote};
use crate::peers::PeerMessage;
use crate::state::Command;

struct Closer(Store);

impl Drop for Closer {
    fn drop(&mut self) {
        self.0.close();
    }
}

struct OnMemoryDisk;

impl StoreBuilder<Types, Store, Machine, Closer> for OnMemoryDisk {
    async fn build(&self) -> Result<(Closer, Store, Machine), StorageError<Types>> {
        let store = Store::open(Arc::new(MemoryDisk::new()), true, &Provenance::default()).unwrap();
        Ok((Closer(store.clone()), store.clone(), Machine::new(store, watch::channel(Arc::default()).0)))
    }
}

#[tokio::test]
async fn the_store_passes_openrafts_suite() {
    Suite::test_all(OnMemoryDisk).await.unwrap();
}

fn entry(term: u64, index: u64) -> Entry {
    let log_id = LogId::new(Vote::new(term, 0).leader_id, index);
    Entry { log_id, payload: openraft::EntryPayload::Normal(Command::Reserve { used: Epoch(index) }) }
}

fn log_of(contents: &Contents) -> Vec<LogId> {
    contents.entries.iter().map(|entry| entry.log_id).collect()
}

#[tokio::test]
async fn what_was_reported_flushed_survives_a_power_cut_even_after_failed_writes() {
    let disk = Arc::new(MemoryDisk::new());
    let mut store = Store::open(disk.clone(), true, &Provenance::default()).unwrap();
    store.blocking_append((0..5).map(|index| entry(1, index))).await.unwrap();
    store.truncate_after(Some(entry(1, 2).log_id)).await.unwrap();
    disk.set_failing_syncs(true);
    let mut writing = store.clone();
    let write = tokio::spawn(async move {
        writing.blocking_append([entry(2, 3)]).await.unwrap();
        writing.save_vote(&Vote::new(2, 1)).await.unwrap();
    });
    tokio::time::sleep(std::time::Duration::from_millis(50)).await;
    assert!(!write.is_finished());
    disk.set_failing_syncs(false);
    write.await.unwrap();
    store.close();
    disk.power_cut();

    let (contents, ending) = Contents::load(&*disk).unwrap();
    assert_eq!((contents.vote, ending), (Some(Vote::new(2, 1)), Ending::Clean));
    assert_eq!(
        log_of(&contents),
        [entry(1, 0), entry(1, 1), entry(1, 2), entry(2, 3)].map(|entry| entry.log_id)
    );
}

#[tokio::test]
async fn entries_that_come_while_a_snapshot_is_written_are_in_the_shorter_file() {
    let disk = Arc::new(MemoryDisk::new());
    let mut store = Store::open(disk.clone(), true, &Provenance::default()).unwrap();
    store.blocking_append((0..5).map(|index| entry(1, index))).await.unwrap();
    let meta = SnapshotMeta { last_log_id: Some(entry(1, 3).log_id), ..SnapshotMeta::default() };
    store.compact(meta, vec![7; 20 << 20].into());
    let mut next = 5;
    while disk.open(NAME).unwrap().size().unwrap() < 20 << 20 {
        store.blocking_append([entry(1, next)]).await.unwrap();
        next += 1;
    }
    store.blocking_append([entry(1, next)]).await.unwrap();
    store.close();
    disk.power_cut();

    let (contents, _) = Contents::load(&*disk).unwrap();
    assert!(contents.snapshot.is_some());
    assert_eq!(log_of(&contents), (4..=next).map(|index| entry(1, index).log_id).collect::<Vec<_>>());
}

#[test]
fn every_cut_and_every_flipped_bit_leaves_an_earlier_state() {
    let mut bytes = Contents { whole: true, ..Contents::default() }.encode();
    (0..6).for_each(|index| Record::Entry(entry(1, index)).write(&mut bytes));
    let full = log_of(&Contents::decode(&bytes).unwrap().0);
    assert_eq!(full.len(), 6);
    for len in 0..bytes.len() {
        let (contents, ending) = Contents::decode(&bytes[..len]).unwrap();
        assert!(full.starts_with(&log_of(&contents)) && ending != Ending::Damaged);
    }
    for bit in 0..bytes.len() * 8 {
        let mut damaged = bytes.clone();
        damaged[bit / 8] ^= 1 << (bit % 8);
        let (contents, ending) = Contents::decode(&damaged).unwrap();
        assert!(full.starts_with(&log_of(&contents)) && ending == Ending::Damaged && !contents.whole);
    }
}

#[test]
fn a_file_of_a_later_release_is_refused() {
    let mut bytes = Vec::new();
    Record::Format(4).write(&mut bytes);
    assert!(Contents::decode(&bytes).unwrap_err().to_string().starts_with(&format!("{NAME} has format 4")));
}

proptest! {
    #[test]
    fn garbage_decodes_to_nothing_or_to_a_message(bytes in proptest::collection::vec(prop_oneof![0..4_u8, any::<u8>()], 1..200)) {
        prop_assert!(Contents::decode(&bytes).unwrap().0.entries.is_empty());
        if let Ok(packet) = postcard::from_bytes::<Packet>(&bytes) {
            prop_assert!(postcard::to_stdvec(&packet).unwrap().len() <= bytes.len());
        }
        if let Some(message) = PeerMessage::decode(&bytes) {
            prop_assert!(postcard::to_stdvec(&message).unwrap().len() <= bytes.len());
        }
    }
}

#[test]
fn a_log_that_cannot_be_opened_stops_the_start_and_is_left_alone() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join(NAME);
    std::os::unix::fs::symlink(&path, &path).unwrap();
    let disk = nordlicht_runtime::RealDisk::open(folder.path()).unwrap();
    assert!(Store::open(Arc::new(disk), false, &Provenance::default()).is_err());
    assert!(path.is_symlink());
}
