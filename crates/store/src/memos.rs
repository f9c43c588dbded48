//! The files of the leader's memos, the newest of each history. Gateways and aggregators only hand them back.

use std::io;

use bytes::Bytes;
use nordlicht_core::disk::Disk;
use nordlicht_core::message::sealed::{Memo, MemoId};

const PREFIX: &str = "memo-";
const UNFINISHED: &str = "memo.new";
/// Each start of all coordinators begins a history.
const HISTORIES_KEPT: usize = 16;

pub fn save(disk: &dyn Disk, memo: &Memo) -> io::Result<MemoId> {
    let own = format!("{PREFIX}{:020}", memo.id.history);
    write(disk, &own, &memo.bytes)?;
    let others = names(disk)?.into_iter().rev().filter(|name| *name != own);
    let (outdated, others): (Vec<_>, Vec<_>) = others.partition(|name| name.starts_with(&own));
    outdated.iter().chain(others.iter().skip(HISTORIES_KEPT - 1)).try_for_each(|name| disk.remove(name))?;
    Ok(memo.id)
}

fn write(disk: &dyn Disk, name: &str, bytes: &[u8]) -> io::Result<()> {
    let file = disk.create(UNFINISHED)?;
    file.set_size(0)?;
    file.write_all_at(bytes, 0)?;
    file.sync()?;
    disk.rename(UNFINISHED, name)?;
    disk.sync_folder()
}

/// Without those that can't be read. Other nodes have them too.
pub fn load(disk: &dyn Disk) -> io::Result<Vec<Bytes>> {
    Ok(names(disk)?.iter().filter_map(|name| read(disk, name)).collect())
}

fn read(disk: &dyn Disk, name: &str) -> Option<Bytes> {
    let file = disk.open(name).ok()?;
    let mut bytes = vec![0; file.size().ok()? as usize];
    file.read_exact_at(&mut bytes, 0).ok()?;
    Some(bytes.into())
}

/// Oldest first.
fn names(disk: &dyn Disk) -> io::Result<Vec<String>> {
    let mut names = Vec::new();
    disk.for_each_name(&mut |name| names.extend(name.starts_with(PREFIX).then(|| name.to_owned())))?;
    names.sort_unstable();
    Ok(names)
}

#[cfg(test)]
mod tests {
    use nordlicht_core::disk::MemoryDisk;

    use super::*;

    #[test]
    fn the_newest_memo_of_each_recent_history_is_kept() {
        let disk = MemoryDisk::default();
        let memo = |history: u8, version: u8| Memo {
            id: MemoId { history: history.into(), version: version.into() },
            bytes: vec![history; usize::from(9 - version)].into(),
        };
        for (history, version) in (0..20).flat_map(|history| [(history, 1), (history, 2)]) {
            save(&disk, &memo(history, version)).unwrap();
        }
        assert_eq!(load(&disk).unwrap(), Vec::from_iter((4..20).map(|history| memo(history, 2).bytes)));
    }
}
