//! Records as lines of JSON on standard output.

use std::fs::File;
use std::io::{self, ErrorKind, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::FileTypeExt;

use nix::libc::PIPE_BUF;
use nix::poll::{PollFd, PollFlags, poll};

use crate::caveats::Caveats;
use crate::csv::Clock;
use crate::table::{Getter, Table};

const LOOK_AGAIN_MS: u16 = 5;

pub struct Lines(File);

impl Lines {
    pub fn to_stdout() -> io::Result<Self> {
        Ok(Self(io::stdout().as_fd().try_clone_to_owned()?.into()))
    }

    /// A pipe takes a small write whole or not at all, so a follower that is killed leaves no half line.
    pub fn write<T>(&self, table: Table<T>, records: &[T], caveats: Option<&str>) -> io::Result<()> {
        let (mut text, mut clock) = (Vec::with_capacity(2 * PIPE_BUF), Clock::default());
        for record in records {
            let whole = text.len();
            encode(table, record, caveats, &mut clock, &mut text)?;
            if text.len() > PIPE_BUF {
                (&self.0).write_all(&text[..whole])?;
                text.drain(..whole);
            }
        }
        (&self.0).write_all(&text)
    }

    /// Returns once the lines are on a disk, or their reader has taken them. What is left in a pipe dies with its reader.
    pub fn settle(&self) -> io::Result<()> {
        let kind = self.0.metadata()?.file_type();
        while kind.is_fifo() && rustix::io::ioctl_fionread(&self.0)? > 0 {
            // Without events to wait for, it wakes only if the reader has gone.
            let has_gone =
                poll(&mut [PollFd::new(self.0.as_fd(), PollFlags::empty())], LOOK_AGAIN_MS) == Ok(1);
            if has_gone && rustix::io::ioctl_fionread(&self.0)? > 0 {
                return Err(ErrorKind::BrokenPipe.into());
            }
        }
        if kind.is_file() { self.0.sync_data() } else { Ok(()) }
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
