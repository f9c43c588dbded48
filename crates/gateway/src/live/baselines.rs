//! The devices' last baselines, on the disks of their feeder's owner and copy.
//!
//! A power cut of all servers wipes every report and hello. The log then has only what a device that is offline drew
//! under orders, while it has long returned to its baseline. Nothing waits for this file, and it may be lost.

use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;
use nordlicht_core::ClusterTime;
use nordlicht_core::disk::Disk;
use nordlicht_core::loads::join::FORGOTTEN_MS;
use nordlicht_core::message::power::SilentSeat;
use nordlicht_wire::{FeederId, SeatId};
use serde::{Deserialize, Serialize};

use super::Latest;

const NAME: &str = "baselines";
const DRAFT: &str = "baselines.draft";
/// The file's first byte. A checksum of the rest follows.
const VERSION: u8 = 1;

#[derive(Clone, Serialize, Deserialize)]
struct FeederBaselines {
    time: ClusterTime,
    /// For each seat, the four bytes of [`Latest::baseline_word`].
    words: Bytes,
    /// The silent seats that have no report, such as those that only relays have heard.
    unreported: Vec<SilentSeat>,
}

/// Cheap to clone.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Baselines(BTreeMap<FeederId, FeederBaselines>);

impl Baselines {
    /// Empty if the disk has no sound file.
    pub fn read(disk: &dyn Disk) -> Self {
        let bytes = disk.open(NAME).and_then(|file| {
            let mut bytes = vec![0; file.size()? as usize];
            file.read_exact_at(&mut bytes, 0).map(|()| bytes)
        });
        let decode = |bytes: Vec<u8>| {
            let (sum, body) = bytes.strip_prefix(&[VERSION])?.split_first_chunk()?;
            postcard::from_bytes(body).ok().filter(|_| crc32c::crc32c(body).to_le_bytes() == *sum)
        };
        match bytes.and_then(|bytes| decode(bytes).ok_or(io::ErrorKind::InvalidData.into())) {
            Ok(baselines) => baselines,
            Err(error) => {
                if error.kind() != io::ErrorKind::NotFound {
                    tracing::warn!(
                        "can't read the file {NAME}, so offline devices count as last read: {error}"
                    );
                }
                Self::default()
            }
        }
    }

    /// It waits for the disk. A power cut leaves the old file or the new one.
    pub fn write(&self, disk: &dyn Disk) -> io::Result<()> {
        let mut bytes = Vec::with_capacity(5 + postcard::experimental::serialized_size(self).unwrap_or(0));
        bytes.extend([VERSION, 0, 0, 0, 0]);
        nordlicht_core::message::encoding::append(self, &mut bytes);
        let sum = crc32c::crc32c(&bytes[5..]);
        bytes[1..5].copy_from_slice(&sum.to_le_bytes());
        let written = disk.create(DRAFT).and_then(|draft| {
            draft.set_size(0)?;
            draft.write_all_at(&bytes, 0)?;
            draft.sync()?;
            disk.rename(DRAFT, NAME)?;
            disk.sync_folder()
        });
        written.inspect_err(|_| _ = disk.remove(DRAFT))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Replaces what it has of a feeder. `seats` begin with seat 0.
    pub fn keep(
        &mut self,
        feeder: FeederId,
        time: ClusterTime,
        seats: impl Iterator<Item = Latest>,
        silent: &[SilentSeat],
    ) {
        let words = Vec::from_iter(seats.map(|it| it.baseline_word().to_le_bytes())).into_flattened().into();
        let unreported =
            silent.iter().filter(|it| !Latest::from_words(it.latest).has_report()).copied().collect();
        self.0.insert(feeder, FeederBaselines { time, words, unreported });
    }

    /// Drops the feeders that it has not kept for as long as a silent device counts. Returns whether there were any.
    pub fn expire(&mut self, time: ClusterTime) -> bool {
        let before = self.0.len();
        self.0.retain(|_, it| it.time.ms().abs_diff(time.ms()) < FORGOTTEN_MS as u64);
        self.0.len() < before
    }

    /// What a feeder's new intake may [inherit](Latest::inherit).
    pub fn of(&self, feeder: FeederId, time: ClusterTime) -> impl Iterator<Item = (SeatId, Latest)> {
        self.0.get(&feeder).into_iter().flat_map(move |kept| {
            let words =
                kept.words.as_chunks().0.iter().map(|it| Latest::from_baseline_word(u32::from_le_bytes(*it)));
            let unreported = kept.unreported.iter().map(|it| (it.seat, Latest::from_words(it.latest)));
            (0..).zip(words).chain(unreported.filter(move |(_, it)| it.is_silent(time)))
        })
    }
}
