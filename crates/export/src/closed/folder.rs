//! A folder as a bucket, in which a file appears whole and durable, or not at all.

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use nordlicht_store::Bucket;

use crate::partial;

const PIECE_BYTES: u64 = 4 << 20;

pub struct Folder {
    path: PathBuf,
    _lock: File,
}

impl Folder {
    pub fn open(path: &Path) -> io::Result<Self> {
        create(path)?;
        let lock = File::open(path)?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => Err(io::Error::other("another export is writing there")),
            locked => Ok(locked.map(|()| Self { path: path.to_owned(), _lock: lock })?),
        }
    }
}

/// Only the owner may read what it creates, since readings show what a household is doing.
fn create(folder: &Path) -> io::Result<()> {
    if folder.is_dir() {
        return Ok(());
    }
    let parent = partial::folder(folder);
    create(parent)?;
    DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
    File::open(parent)?.sync_all()
}

impl Bucket for Folder {
    fn put(
        &self,
        name: &str,
        bytes: u64,
        source: &dyn Fn(Range<u64>) -> io::Result<Bytes>,
    ) -> io::Result<()> {
        // The next try uses the same draft, so a crash leaves none for good. Readers of a folder skip names with a leading dot.
        let path = self.path.join(name);
        let folder = partial::folder(&path);
        let draft = folder.join(format!(".{}.partial", path.file_stem().unwrap_or_default().display()));
        create(folder)?;
        let write = || {
            let mut file =
                File::options().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
            for start in (0..bytes).step_by(PIECE_BYTES as usize) {
                file.write_all(&source(start..bytes.min(start + PIECE_BYTES))?)?;
            }
            file.sync_all()?;
            fs::rename(&draft, &path)
        };
        write().inspect_err(|_| _ = fs::remove_file(&draft))?;
        File::open(folder)?.sync_all()
    }

    fn get(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        read(&File::open(self.path.join(name))?, range)
    }

    fn objects(&self, prefix: &str) -> io::Result<Vec<(String, u64)>> {
        let folder = &prefix[..prefix.rfind('/').map_or(0, |slash| slash + 1)];
        let entries = match fs::read_dir(self.path.join(folder)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
            entries => entries?,
        };
        let mut objects = Vec::new();
        for entry in entries {
            let entry = entry?;
            let name = format!("{folder}{}", entry.file_name().display());
            if name.starts_with(prefix) {
                objects.push((name, entry.metadata()?.len()));
            }
        }
        Ok(objects)
    }

    fn delete(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.path.join(name))
    }
}

pub fn read(file: &File, range: Range<u64>) -> io::Result<Bytes> {
    let mut bytes = vec![0; (range.end - range.start) as usize];
    file.read_exact_at(&mut bytes, range.start).map(|()| bytes.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn readers_of_the_folder_skip_a_draft() {
        let root = tempfile::tempdir().unwrap();
        let folder = Folder::open(root.path()).unwrap();
        let names = || Vec::from_iter(folder.objects("").unwrap().into_iter().map(|it| it.0));
        let source = |_| {
            assert_eq!(names(), [".07.partial"]);
            Ok(Bytes::from_static(b"x"))
        };
        folder.put("07.parquet", 1, &source).unwrap();
        assert_eq!(names(), ["07.parquet"]);
    }
}
