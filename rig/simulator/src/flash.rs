//! The devices' flash, which holds only their boot count.
//!
//! A count need only rise, so one number serves all devices: each process reserves a block of counts above
//! every block that the folder knows.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};

const MAGIC: &[u8; 8] = b"NLBOOT01";
const BLOCK: u32 = 256;

pub struct Flash {
    file: PathBuf,
    next: u32,
    reserved_until: u32,
}

impl Flash {
    pub fn open(folder: &Path, index: u16) -> anyhow::Result<Self> {
        let unreadable = || format!("cannot use {} as the devices' flash", folder.display());
        fs::create_dir_all(folder).with_context(unreadable)?;
        let mut next = 1;
        for entry in fs::read_dir(folder).with_context(unreadable)? {
            let path = entry.with_context(unreadable)?.path();
            if path.extension().is_some_and(|extension| extension == "boots") {
                next = next.max(read(&path)?);
            }
        }
        Ok(Self { file: folder.join(format!("{index}.boots")), next, reserved_until: next })
    }

    /// A count above all earlier ones. It is on disk before it is returned.
    pub fn raise(&mut self) -> anyhow::Result<u32> {
        if self.next == self.reserved_until {
            let until = self.next.checked_add(BLOCK).context("the devices' boot count is used up")?;
            write(&self.file, until).with_context(|| format!("cannot write {}", self.file.display()))?;
            self.reserved_until = until;
        }
        self.next += 1;
        Ok(self.next - 1)
    }
}

fn encode(count: u32) -> Vec<u8> {
    let mut bytes = [MAGIC.as_slice(), &count.to_le_bytes()].concat();
    bytes.extend(crc32c::crc32c(&bytes).to_le_bytes());
    bytes
}

fn read(path: &Path) -> anyhow::Result<u32> {
    let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    let count = bytes.get(MAGIC.len()..).and_then(<[u8]>::first_chunk).map_or(0, |n| u32::from_le_bytes(*n));
    ensure!(bytes == encode(count), "{} is damaged, so the devices' boot count is unknown", path.display());
    Ok(count)
}

fn write(path: &Path, count: u32) -> std::io::Result<()> {
    let draft = path.with_extension("new");
    let mut file = File::create(&draft)?;
    file.write_all(&encode(count))?;
    file.sync_all()?;
    fs::rename(&draft, path)?;
    File::open(path.parent().expect("the file is in a folder"))?.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_rise_across_restarts_and_damage_is_named() {
        let folder = tempfile::tempdir().unwrap();
        let mut last = 0;
        for (index, boots) in [(0, 1), (0, 600), (1, 1), (0, 1)] {
            let mut flash = Flash::open(folder.path(), index).unwrap();
            for _ in 0..boots {
                let count = flash.raise().unwrap();
                assert!(count > last);
                last = count;
            }
        }
        fs::write(folder.path().join("1.boots"), &encode(7)[..13]).unwrap();
        assert!(Flash::open(folder.path(), 0).err().unwrap().to_string().contains("1.boots is damaged"));
    }
}
