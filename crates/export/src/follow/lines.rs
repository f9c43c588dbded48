//! Records as lines of JSON on standard output.

use std::fs::{File, FileType};
use std::io::{self, ErrorKind, Seek, SeekFrom, Write};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::FileTypeExt;
use std::os::unix::net::UnixStream;
use std::sync::Mutex;

use anyhow::{Result, ensure};
use nix::libc::PIPE_BUF;
use nix::poll::{PollFd, PollFlags, poll};
use nix::sys::socket::{SockType, getsockopt, sockopt};
use nordlicht_core::lock;

use crate::caveats::Caveats;
use crate::csv::Clock;
use crate::table::{Getter, Table};

const LOOK_AGAIN_MS: u16 = 5;

pub struct Lines {
    /// One thread writes at a time, so that a write which fails is the last in the file.
    out: Mutex<File>,
    kind: FileType,
}

impl Lines {
    pub fn to_stdout() -> Result<Self> {
        Self::to(io::stdout().as_fd().try_clone_to_owned()?)
    }

    fn to(out: OwnedFd) -> Result<Self> {
        let out = File::from(out);
        let kind = out.metadata()?.file_type();
        ensure!(
            !kind.is_socket()
                || UnixStream::from(OwnedFd::from(out.try_clone()?)).local_addr().is_ok()
                    && getsockopt(&out, sockopt::SockType)? == SockType::Stream,
            "standard output is a socket that can't tell whether its reader has taken the lines. Give a pipe or a file"
        );
        Ok(Self { out: Mutex::new(out), kind })
    }

    /// A pipe takes a small write whole or not at all, so a follower that is killed leaves no half line.
    pub fn write<T>(&self, table: Table<T>, records: &[T], caveats: Option<&str>) -> io::Result<()> {
        let (mut text, mut clock) = (Vec::with_capacity(2 * PIPE_BUF), Clock::default());
        for record in records {
            let whole = text.len();
            encode(table, record, caveats, &mut clock, &mut text)?;
            if text.len() > PIPE_BUF {
                self.put(&text[..whole])?;
                text.drain(..whole);
            }
        }
        self.put(&text)
    }

    /// A full disk may take only a part of the `lines`, which is then taken back.
    fn put(&self, lines: &[u8]) -> io::Result<()> {
        let mut out = lock(&self.out);
        let taken = out.write(lines)?;
        if taken < lines.len() && self.kind.is_file() {
            let start = out.seek(SeekFrom::Current(-(taken as i64)))?;
            return out.set_len(start).and(Err(ErrorKind::StorageFull.into()));
        }
        out.write_all(&lines[taken..])
    }

    /// Returns once the lines are on a disk, or their reader has taken them. What is left unread dies with the reader.
    pub fn settle(&self) -> io::Result<()> {
        let out = lock(&self.out);
        while self.has_unread(&out)? {
            // Without events to wait for, it wakes only if the reader has gone.
            let has_gone = poll(&mut [PollFd::new(out.as_fd(), PollFlags::empty())], LOOK_AGAIN_MS) == Ok(1);
            if has_gone && self.has_unread(&out)? {
                return Err(ErrorKind::BrokenPipe.into());
            }
        }
        if self.kind.is_file() { out.sync_data() } else { Ok(()) }
    }

    fn has_unread(&self, out: &File) -> io::Result<bool> {
        if !self.kind.is_socket() {
            return Ok(self.kind.is_fifo() && rustix::io::ioctl_fionread(out)? > 0);
        }
        let queued = nordlicht_runtime::queued_bytes(out)?;
        // A reader that goes with lines unread leaves an error here, before the queue is emptied.
        match getsockopt(out, sockopt::SocketError)? {
            0 => Ok(queued > 0),
            error => Err(io::Error::from_raw_os_error(error)),
        }
    }
}

/// No name or word needs escaping.
fn encode<T>(
    table: Table<T>,
    record: &T,
    caveats: Option<&str>,
    clock: &mut Clock,
    out: &mut Vec<u8>,
) -> io::Result<()> {
    let mut digits = itoa::Buffer::new();
    out.push(b'{');
    for (name, getter) in table {
        word(Some(name), out);
        out.push(b':');
        match getter {
            Getter::Time(get) => {
                out.push(b'"');
                clock.write(get(record), out);
                out.push(b'"');
            }
            Getter::Int(get) => out.extend_from_slice(digits.format(get(record)).as_bytes()),
            Getter::Long(get) => out.extend_from_slice(digits.format(get(record)).as_bytes()),
            Getter::LongOrNull(get) => {
                out.extend_from_slice(get(record).map_or("null", |number| digits.format(number)).as_bytes())
            }
            Getter::Real(get) => serde_json::to_writer(&mut *out, &get(record))?,
            Getter::Flag(get) => out.extend_from_slice(if get(record) { b"true" } else { b"false" }),
            Getter::Word(get) => word(Some(get(record)), out),
            Getter::WordOrNull(get) => word(get(record), out),
        }
        out.push(b',');
    }
    word(Some(Caveats::NAME), out);
    out.push(b':');
    word(caveats, out);
    out.extend_from_slice(b"}\n");
    Ok(())
}

fn word(word: Option<&str>, out: &mut Vec<u8>) {
    match word {
        Some(word) => ["\"", word, "\""].iter().for_each(|part| out.extend_from_slice(part.as_bytes())),
        None => out.extend_from_slice(b"null"),
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn lines_in_a_socket_are_settled_only_if_the_reader_has_taken_them_all() {
        let is_settled = |read: usize| {
            let (mut reader, writer) = UnixStream::pair().unwrap();
            let lines = Lines::to(writer.into()).unwrap();
            lines.put(b"{}\n{}\n").unwrap();
            reader.read_exact(&mut vec![0; read]).unwrap();
            std::thread::spawn(move || drop(reader));
            lines.settle().is_ok()
        };
        assert_eq!([0, 3, 6].map(is_settled), [false, false, true]);
    }

    #[test]
    fn a_socket_to_another_machine_is_refused() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        assert!(Lines::to(TcpStream::connect(listener.local_addr().unwrap()).unwrap().into()).is_err());
    }
}
