//! The file in which a gateway keeps the whole roster.
//!
//! It is a series of checksummed records, each with the tables that one version has changed. So a crash leaves a whole
//! version, and never half of an enrolment. The file is written anew once outdated tables take most of it.

use std::io;
use std::sync::Arc;

use nordlicht_core::Roster;
use nordlicht_core::disk::{Disk, is_bad_sector};
use nordlicht_core::roster::{Print, Roll, SeatTable};
use nordlicht_wire::RegionId;
use serde::{Deserialize, Serialize};

pub const NAME: &str = "roster";
const UNFINISHED: &str = "roster.new";
const MAGIC_AND_VERSION: [u8; 4] = [0xD7, b'N', b'R', 1];
/// A small file is not worth writing anew.
const SLACK_BYTES: u64 = 1 << 20;

#[derive(Serialize, Deserialize)]
struct Record {
    version: u64,
    /// In the order of feeders, each with its number and its region.
    changed: Vec<(usize, RegionId, Arc<SeatTable>)>,
}

/// What became of a roster that was to be saved.
pub enum Saving {
    Saved(Arc<Roster>),
    /// It extends the saved one, but the disk has not taken it.
    Failed,
    /// The saved roster has enrolments that this one lacks.
    Foreign,
}

#[derive(Default)]
pub struct RosterFile {
    saved: Option<Arc<Roster>>,
    /// The lengths of the first record and of the whole file, unless the file has to be written anew.
    lengths: Option<(u64, u64)>,
}

impl RosterFile {
    /// The last whole version, or None if there is none. Damage costs the versions from there on.
    pub fn load(&mut self, disk: &dyn Disk) -> io::Result<Option<Arc<Roster>>> {
        let bytes = match read(disk) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            Err(error) if is_bad_sector(&error) => vec![0],
            outcome => outcome?,
        };
        let (mut rest, mut first_length) = (bytes.strip_prefix(&MAGIC_AND_VERSION).unwrap_or(&[0]), None);
        let (mut rolls, mut version) = (Vec::<Roll>::new(), None);
        while let Some((record, after)) = Record::take(rest) {
            for (feeder, region, table) in record.changed {
                rolls.resize(rolls.len().max(feeder + 1), Roll::default());
                rolls[feeder] = Roll::new(region, Arc::unwrap_or_clone(table));
            }
            first_length.get_or_insert((bytes.len() - after.len()) as u64);
            (version, rest) = (Some(record.version), after);
        }
        if !rest.is_empty() {
            tracing::warn!("the saved roster is damaged or cut short, and will be written anew");
        }
        self.lengths = first_length.filter(|_| rest.is_empty()).map(|first| (first, bytes.len() as u64));
        self.saved = version.map(|version| Arc::new(Roster::new(version, rolls)));
        // Here, since it reads all tables.
        self.saved.iter().for_each(|roster| _ = roster.print());
        Ok(self.saved.clone())
    }

    /// Saves a whole roster, if it extends the saved one. Some of its tables may be the saved ones, so it must also have the
    /// coordinators' `print`.
    pub fn save(&mut self, disk: &dyn Disk, roster: &Roster, print: Print) -> Saving {
        let old = self.saved.clone();
        let version = match &old {
            Some(old) if !roster.extends(old) => return Saving::Foreign,
            // A restore at a tentative time can have lower versions than the history that it follows.
            Some(old) => roster.version.max(old.version + u64::from(old.print() != print)),
            None => roster.version,
        };
        let new = Arc::new(Roster::new(version, roster.feeders().to_vec()));
        if new.print() != print {
            return Saving::Foreign;
        }
        let is_unchanged = old.as_ref().is_some_and(|old| old.version == version) && self.lengths.is_some();
        if !is_unchanged && let Err(error) = self.write(disk, old.as_deref(), &new) {
            tracing::warn!("can't save the roster, and takes no readings under it until then: {error}");
            return Saving::Failed;
        }
        self.saved = Some(new.clone());
        Saving::Saved(new)
    }

    /// After a failure the file's end is unknown, so the next call writes all of it.
    fn write(&mut self, disk: &dyn Disk, old: Option<&Roster>, new: &Roster) -> io::Result<()> {
        if let Some((first, length)) =
            self.lengths.take().filter(|(first, all)| *all < 2 * first + SLACK_BYTES)
        {
            let (file, record) = (disk.open(NAME)?, Record::between(old, new).encode());
            file.write_all_at(&record, length)?;
            file.sync()?;
            self.lengths = Some((first, length + record.len() as u64));
        } else {
            let bytes = [&MAGIC_AND_VERSION[..], &Record::between(None, new).encode()].concat();
            let file = disk.create(UNFINISHED)?;
            file.set_size(0)?;
            file.write_all_at(&bytes, 0)?;
            file.sync()?;
            disk.rename(UNFINISHED, NAME)?;
            disk.sync_folder()?;
            self.lengths = Some((bytes.len() as u64, bytes.len() as u64));
        }
        Ok(())
    }
}

/// The file is fsynced first, since a process that was killed may have left its last record only in the page cache.
fn read(disk: &dyn Disk) -> io::Result<Vec<u8>> {
    let file = disk.open(NAME)?;
    // A disk that takes no writes takes no readings either.
    _ = file.sync().and_then(|()| disk.sync_folder());
    let mut bytes = vec![0; file.size()? as usize];
    file.read_exact_at(&mut bytes, 0)?;
    Ok(bytes)
}

impl Record {
    fn between(old: Option<&Roster>, new: &Roster) -> Self {
        let changed = new.feeders().iter().enumerate().filter_map(|(feeder, roll)| {
            let is_known =
                old.and_then(|old| old.feeders().get(feeder)).map(Roll::revision) == Some(roll.revision());
            Some((feeder, roll.region, roll.table().filter(|_| !is_known)?.clone()))
        });
        Self { version: new.version, changed: changed.collect() }
    }

    /// The length of its body, the body's CRC-32C, and the body.
    fn encode(&self) -> Vec<u8> {
        let body = postcard::to_stdvec(self).expect("plain data always encodes");
        let length = u32::try_from(body.len()).expect("a roster is below 4 GiB");
        [&length.to_le_bytes()[..], &crc32c::crc32c(&body).to_le_bytes(), &body].concat()
    }

    /// The record that `bytes` begin with, and the bytes after it.
    fn take(bytes: &[u8]) -> Option<(Self, &[u8])> {
        let (length, rest) = bytes.split_first_chunk()?;
        let (checksum, rest) = rest.split_first_chunk()?;
        let (body, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
        let is_sound = crc32c::crc32c(body).to_le_bytes() == *checksum;
        Some((is_sound.then(|| postcard::from_bytes(body).ok())??, rest))
    }
}

#[cfg(test)]
mod tests {
    use nordlicht_core::disk::MemoryDisk;
    use nordlicht_wire::{DeviceId, Window};

    use super::*;

    /// Each of its two feeders has so many devices with scattered ids.
    fn first(devices: u32) -> Roster {
        Roster::named(&[devices; 2], 1, |numbers| numbers.map(|it| it.wrapping_mul(0x9E37_79B1)).collect())
    }

    fn with(roster: &Roster, device: DeviceId) -> Roster {
        let (mut rolls, table) = (roster.feeders().to_vec(), roster.table(1).unwrap());
        rolls[1] = Roll::new(0, table.changed(table.ids_with(&[device]), &[], Window(roster.version)));
        Roster::new(roster.version + 1, rolls)
    }

    fn saves(file: &mut RosterFile, disk: &MemoryDisk, roster: &Roster) -> bool {
        matches!(file.save(disk, roster, roster.print()), Saving::Saved(_))
    }

    fn found(disk: &MemoryDisk) -> Option<(u64, Print)> {
        RosterFile::default().load(disk).unwrap().map(|it| (it.version, it.print()))
    }

    fn size(disk: &MemoryDisk) -> u64 {
        disk.open(NAME).unwrap().size().unwrap()
    }

    #[test]
    fn a_file_that_is_cut_anywhere_gives_a_whole_version_and_is_mended() {
        let (old, new) = (first(5), with(&first(5), 1));
        let write_both = || {
            let (disk, mut file) = (MemoryDisk::new(), RosterFile::default());
            let ends = [&old, &new].map(|it| saves(&mut file, &disk, it).then(|| size(&disk)).unwrap());
            (disk, ends)
        };
        for cut in 0..write_both().1[1] {
            let ((disk, [end_of_old, _]), mut file) = (write_both(), RosterFile::default());
            disk.open(NAME).unwrap().set_size(cut).unwrap();
            assert_eq!(found(&disk), (cut >= end_of_old).then(|| (1, old.print())));
            file.load(&disk).unwrap();
            assert!(saves(&mut file, &disk, &new));
            assert_eq!(found(&disk), Some((2, new.print())));
        }
    }

    #[test]
    fn no_roster_replaces_one_that_it_does_not_extend() {
        let (disk, mut file, base) = (MemoryDisk::new(), RosterFile::default(), first(5));
        let (real, fork) = (with(&base, 1), with(&with(&base, 2), 3));
        assert!(saves(&mut file, &disk, &real));
        for (roster, print) in [(&base, base.print()), (&fork, fork.print()), (&real, with(&base, 2).print())]
        {
            assert!(matches!(file.save(&disk, roster, print), Saving::Foreign));
        }
        assert_eq!(found(&disk), Some((2, real.print())));
    }

    #[test]
    fn the_saved_version_rises_though_the_coordinators_versions_have_gone_back() {
        let (disk, mut file) = (MemoryDisk::new(), RosterFile::default());
        let (old, new) = (Roster::new(900, first(5).feeders().to_vec()), with(&first(5), 1));
        assert!(saves(&mut file, &disk, &old) && saves(&mut file, &disk, &new));
        assert_eq!(found(&disk), Some((901, new.print())));
    }

    #[test]
    fn an_enrolment_appends_only_its_tables_and_the_file_stays_bounded() {
        let (disk, mut file, mut roster) = (MemoryDisk::new(), RosterFile::default(), first(50_000));
        assert!(saves(&mut file, &disk, &roster));
        let whole = size(&disk);
        for device in 1..20 {
            roster = with(&roster, device);
            assert!(saves(&mut file, &disk, &roster));
            assert!(size(&disk) < if device == 1 { whole * 8 / 5 } else { 3 * whole + SLACK_BYTES });
        }
        assert_eq!(found(&disk), Some((20, roster.print())));
    }
}
