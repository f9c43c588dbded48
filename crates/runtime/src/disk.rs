//! A real folder.

use std::fs::{self, DirBuilder, File, OpenOptions, TryLockError};
use std::io;
use std::io::ErrorKind::{PermissionDenied, ReadOnlyFilesystem};
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};
use nordlicht_core::disk::{Disk, DiskFile, Space};

use crate::files::{OWNER_ONLY, folder_of};

pub struct RealDisk {
    path: PathBuf,
    /// Locked, so that no second process uses the folder. The lock ends with the process.
    folder: File,
    /// The file that names the folder. No other is created without it.
    owner: Option<String>,
}

impl RealDisk {
    /// Creates the folder if it is missing.
    pub fn open(path: &Path) -> Result<Self> {
        let open = || {
            let missing: Vec<_> = path.ancestors().take_while(|folder| !folder.exists()).collect();
            DirBuilder::new().recursive(true).mode(0o700).create(path)?;
            for created in missing {
                File::open(folder_of(created))?.sync_all()?;
            }
            File::open(path)
        };
        let folder = open().with_context(|| format!("cannot open the data folder {}", path.display()))?;
        match folder.try_lock() {
            Ok(()) => Ok(Self { path: path.to_owned(), folder, owner: None }),
            Err(TryLockError::WouldBlock) => bail!("another process is using {}", path.display()),
            Err(TryLockError::Error(error)) => bail!("cannot lock {}: {error}", path.display()),
        }
    }

    /// The name is written before the next file is, and again if it has been deleted.
    pub(crate) fn owned_by(self, owner: String) -> Self {
        Self { owner: Some(owner), ..self }
    }

    pub(crate) fn write_name(&self) -> io::Result<()> {
        match &self.owner {
            Some(owner) if !self.path.join(owner).exists() => {
                self.file(owner, true).and_then(|_| self.sync_folder())
            }
            _ => Ok(()),
        }
    }

    fn file(&self, name: &str, create: bool) -> io::Result<Box<dyn DiskFile>> {
        let path = self.path.join(name);
        // A folder that the operator made, such as a mount point, may be open to other users.
        let open = |write| {
            OpenOptions::new()
                .read(true)
                .write(write)
                .create(create)
                .truncate(false)
                .mode(OWNER_ONLY)
                .open(&path)
        };
        let named = |error: io::Error| io::Error::new(error.kind(), format!("{}: {error}", path.display()));
        Ok(Box::new(match open(true).map_err(named) {
            Ok(file) => RealFile { file, unwritable: None },
            // What can't be changed, as on a read-only file system, can still be read.
            Err(error) if !create && matches!(error.kind(), PermissionDenied | ReadOnlyFilesystem) => {
                RealFile { file: open(false).map_err(named)?, unwritable: Some(error) }
            }
            Err(error) => return Err(error),
        }))
    }
}

impl Disk for RealDisk {
    fn list(&self) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        self.for_each_name(&mut |name| names.push(name.to_owned()))?;
        names.sort_unstable();
        Ok(names)
    }

    fn for_each_name(&self, visit: &mut dyn FnMut(&str)) -> io::Result<()> {
        for entry in fs::read_dir(&self.path)? {
            let entry = entry?;
            // A folder that is a file system of its own has lost+found.
            if !entry.file_type()?.is_dir()
                && let Some(name) =
                    entry.file_name().to_str().filter(|name| self.owner.as_deref() != Some(name))
            {
                visit(name);
            }
        }
        Ok(())
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        self.write_name()?;
        self.file(name, true)
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        self.file(name, false)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.path.join(from), self.path.join(to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.path.join(name))
    }

    fn sync_folder(&self) -> io::Result<()> {
        self.folder.sync_all()
    }

    fn space(&self) -> io::Result<Space> {
        let stats = nix::sys::statvfs::fstatvfs(&self.folder)?;
        let unit = stats.fragment_size();
        Ok(Space { free: stats.blocks_available() * unit, total: stats.blocks() * unit })
    }
}

struct RealFile {
    file: File,
    /// Why it could be opened only for reading.
    unwritable: Option<io::Error>,
}

impl RealFile {
    fn writable(&self) -> io::Result<&File> {
        self.unwritable
            .as_ref()
            .map_or(Ok(&self.file), |why| Err(io::Error::new(why.kind(), why.to_string())))
    }
}

impl DiskFile for RealFile {
    fn size(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.file.read_exact_at(buffer, offset)
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.writable()?.write_all_at(bytes, offset)
    }

    fn set_size(&self, size: u64) -> io::Result<()> {
        self.writable()?.set_len(size)
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync_data()
    }

    fn uncache(&self) {
        // The kernel drops only whole folios, of up to 2 MiB. It is advice, so a failure changes nothing.
        posix_fadvise(&self.file, 0, 2 << 20, PosixFadviseAdvice::POSIX_FADV_DONTNEED).ok();
    }
}
