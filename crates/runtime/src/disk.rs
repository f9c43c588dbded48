//! A real folder. It is reached through its handle alone, since a mount can give its path to another folder at any time.

use std::fs::{DirBuilder, File, TryLockError};
use std::io;
use std::io::ErrorKind::{PermissionDenied, ReadOnlyFilesystem};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use nix::dir::{Dir, Type};
use nix::fcntl::{AtFlags, OFlag, PosixFadviseAdvice, openat, posix_fadvise, renameat};
use nix::sys::stat::{FileStat, Mode, SFlag, fstatat};
use nix::unistd::{UnlinkatFlags, unlinkat};
use nordlicht_core::disk::{Disk, DiskFile, Space};
use nordlicht_core::folder::FolderId;

use crate::files::{OWNER_ONLY, OWNER_PREFIX, folder_of};

pub struct RealDisk {
    path: PathBuf,
    /// Locked, so that no second process uses the folder. The lock ends with the process.
    folder: File,
    /// The file that names the folder. No other is created without it.
    owner: Option<String>,
    /// The file that names its format. No other is created or written without it.
    format: Option<String>,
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
            Ok(()) => Ok(Self { path: path.to_owned(), folder, owner: None, format: None }),
            Err(TryLockError::WouldBlock) => bail!("another process is using {}", path.display()),
            Err(TryLockError::Error(error)) => bail!("cannot lock {}: {error}", path.display()),
        }
    }

    /// The names are written before the next file is, and again if they have been deleted.
    pub(crate) fn named(mut self, owner: String, format: Option<String>) -> Self {
        (self.owner, self.format) = (Some(owner), format);
        self
    }

    pub(crate) fn id(&self) -> io::Result<FolderId> {
        Ok(crate::folder_id(&self.folder.metadata()?))
    }

    pub(crate) fn write_names(&self) -> io::Result<()> {
        self.owner.iter().chain(&self.format).try_for_each(|name| self.write_name(name))
    }

    fn write_name(&self, name: &str) -> io::Result<()> {
        if self.stat(name).is_ok() {
            return Ok(());
        }
        self.file(name, OFlag::O_RDWR | OFlag::O_CREAT).and_then(|_| self.sync_folder())
    }

    /// Whether the configured path leads to another folder, or to none.
    pub(crate) fn is_displaced(&self) -> io::Result<bool> {
        let held = self.folder.metadata()?;
        match self.path.metadata() {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(true),
            found => found.map(|it| (it.dev(), it.ino()) != (held.dev(), held.ino())),
        }
    }

    pub(crate) fn stat(&self, name: &str) -> io::Result<FileStat> {
        Ok(fstatat(&self.folder, name, AtFlags::empty())?)
    }

    fn is_folder(&self, name: &str) -> bool {
        self.stat(name).is_ok_and(|it| it.st_mode & SFlag::S_IFMT.bits() == SFlag::S_IFDIR.bits())
    }

    fn file(&self, name: &str, flags: OFlag) -> io::Result<File> {
        // A folder that the operator made, such as a mount point, may be open to other users.
        openat(&self.folder, name, flags | OFlag::O_CLOEXEC, Mode::from_bits_truncate(OWNER_ONLY))
            .map(File::from)
            .map_err(io::Error::from)
            .map_err(|error| {
                io::Error::new(error.kind(), format!("{}: {error}", self.path.join(name).display()))
            })
    }
}

impl Drop for RealDisk {
    /// A child process that is being started shares the handle, and would keep the lock.
    fn drop(&mut self) {
        _ = self.folder.unlock();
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
        let flags = OFlag::O_RDONLY | OFlag::O_DIRECTORY | OFlag::O_CLOEXEC;
        for entry in Dir::openat(&self.folder, ".", flags, Mode::empty())?.iter() {
            let entry = entry?;
            let Ok(name) = entry.file_name().to_str() else { continue };
            // A folder that is a file system of its own has lost+found.
            let is_folder =
                entry.file_type().map_or_else(|| self.is_folder(name), |it| it == Type::Directory);
            let is_name = self.owner.is_some() && name.starts_with(OWNER_PREFIX);
            if !is_folder && !is_name {
                visit(name);
            }
        }
        Ok(())
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        self.write_names()?;
        Ok(Box::new(RealFile { file: self.file(name, OFlag::O_RDWR | OFlag::O_CREAT)?, unwritable: None }))
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        Ok(Box::new(match self.file(name, OFlag::O_RDWR) {
            Ok(file) => {
                RealFile { file, unwritable: self.format.as_ref().and_then(|it| self.write_name(it).err()) }
            }
            // What can't be changed, as on a read-only file system, can still be read.
            Err(error) if matches!(error.kind(), PermissionDenied | ReadOnlyFilesystem) => {
                RealFile { file: self.file(name, OFlag::O_RDONLY)?, unwritable: Some(error) }
            }
            Err(error) => return Err(error),
        }))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        Ok(renameat(&self.folder, from, &self.folder, to)?)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        Ok(unlinkat(&self.folder, name, UnlinkatFlags::NoRemoveDir)?)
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
