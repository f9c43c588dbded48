//! The numbers by which regions' quorums go, on disk. Controllers that all start in an outage would otherwise take the
//! devices that are left for all that have ever run.

use std::collections::BTreeMap;
use std::io;

use nordlicht_core::disk::Disk;
use nordlicht_core::message::census::Tally;
use nordlicht_wire::RegionId;
use serde::{Deserialize, Serialize};

const NAME: &str = "quorums";

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Quorums(pub BTreeMap<RegionId, Tally>);

impl Quorums {
    /// `None` if the file is missing or damaged.
    pub fn read(disk: &dyn Disk) -> Option<Self> {
        let file = disk.open(NAME).ok()?;
        let mut bytes = vec![0; file.size().ok()?.min(1 << 20) as usize];
        file.read_exact_at(&mut bytes, 0).ok()?;
        let [one, other]: [Self; 2] = postcard::from_bytes(&bytes).ok()?;
        (one == other).then_some(one)
    }

    /// It is written twice over, which shows damage.
    pub fn write(&self, disk: &dyn Disk) -> io::Result<()> {
        let file = disk.create(NAME)?;
        file.write_all_at(&postcard::to_stdvec(&[self; 2]).expect("plain data always encodes"), 0)?;
        file.sync()?;
        disk.sync_folder()
    }
}
