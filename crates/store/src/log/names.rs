//! The log's file names. They say enough for a restart not to open any old file.

use std::collections::BTreeMap;
use std::ops::Range;
use std::{fmt, io};

use nordlicht_core::disk::Disk;
use nordlicht_wire::Window;

use super::SegmentId;
use crate::Span;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Name {
    Segment(SegmentId),
    /// With bounds on the segment's spans, and its size.
    Index(SegmentId, Range<Span>, u64),
    /// From 0.2: the highest segment that its retention has deleted, and the first window that it has spared.
    Deleted(SegmentId, Window),
    /// The segments up to this one have gone, and the log now starts at the window. Earlier releases may have kept some of them.
    Trimmed(SegmentId, Window),
    /// The first and the last of some later segments that have gone too.
    Dropped(SegmentId, SegmentId),
}

impl Name {
    /// The log's files, in the order of segments. The folder may hold others too.
    pub fn list(disk: &dyn Disk) -> io::Result<Vec<Self>> {
        let mut files = BTreeMap::new();
        disk.for_each_name(&mut |file| files.extend(Self::parse(file).map(|name| (file.to_owned(), name))))?;
        Ok(files.into_values().collect())
    }

    pub fn segment(&self) -> SegmentId {
        let (Self::Segment(id)
        | Self::Index(id, ..)
        | Self::Deleted(id, _)
        | Self::Trimmed(id, _)
        | Self::Dropped(_, id)) = self;
        *id
    }

    /// The first of the segments that it says have gone, and the one after the last.
    pub fn gone(&self) -> Option<(u64, u64)> {
        match *self {
            Self::Segment(_) | Self::Index(..) => None,
            Self::Deleted(last, _) | Self::Trimmed(last, _) => Some((0, u64::from(last) + 1)),
            Self::Dropped(first, last) => Some((first.into(), u64::from(last) + 1)),
        }
    }

    fn parse(text: &str) -> Option<Self> {
        let (numbers, extension) = text.strip_prefix("readings-")?.split_once('.')?;
        let numbers: Vec<u64> =
            numbers.split('-').map(|number| number.parse().ok()).collect::<Option<_>>()?;
        let id = SegmentId::try_from(numbers[0]).ok()?;
        let name = match (extension, &numbers[1..]) {
            ("seg", []) => Self::Segment(id),
            ("idx", &[start, end, bytes]) => Self::Index(id, Span(start)..Span(end), bytes),
            ("deleted", &[window]) => Self::Deleted(id, Window(window)),
            ("trimmed", &[window]) => Self::Trimmed(id, Window(window)),
            ("dropped", &[last]) => Self::Dropped(id, last.try_into().ok()?),
            _ => return None,
        };
        (name.to_string() == text).then_some(name)
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Segment(id) => write!(f, "readings-{id:010}.seg"),
            Self::Index(id, spans, bytes) => {
                write!(f, "readings-{id:010}-{}-{}-{bytes}.idx", spans.start.0, spans.end.0)
            }
            Self::Deleted(id, window) => write!(f, "readings-{id:010}-{}.deleted", window.0),
            Self::Trimmed(id, window) => write!(f, "readings-{id:010}-{}.trimmed", window.0),
            Self::Dropped(first, last) => write!(f, "readings-{first:010}-{last}.dropped"),
        }
    }
}
