//! The names of sealed files and their drafts.

use nordlicht_core::catalogue::FileId;
use nordlicht_wire::Window;

/// A file of a folder: what its name says beyond its id, and whether it counts.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Held {
    pub bytes: u64,
    /// It counts as no copy. It stays until it is replaced or removed, since it may be the last of most of its blocks.
    pub damaged: bool,
    /// Its name says so too.
    pub marked: bool,
}

impl Held {
    pub fn sound(bytes: u64) -> Self {
        Self { bytes, damaged: false, marked: false }
    }

    pub fn name(self, FileId { from, until, tag }: FileId) -> String {
        let extension = if self.marked { "damaged" } else { "sealed" };
        format!("readings-{}-{}-{tag:x}-{}.{extension}", from.0, until.0, self.bytes)
    }

    pub fn has_name_of(self, other: Self) -> bool {
        (self.bytes, self.marked) == (other.bytes, other.marked)
    }

    pub fn parse(name: &str) -> Option<(FileId, Self)> {
        let (fields, extension) = name.strip_prefix("readings-")?.split_once('.')?;
        let mut fields = fields.split('-');
        let mut number = |radix| u64::from_str_radix(fields.next()?, radix).ok();
        let id = FileId { from: Window(number(10)?), until: Window(number(10)?), tag: number(16)? };
        let marked = extension == "damaged";
        let held = Self { bytes: number(10)?, damaged: marked, marked };
        (held.name(id) == name).then_some((id, held))
    }
}

pub fn is_draft(name: &str) -> bool {
    name.starts_with("readings-") && name.ends_with(".draft")
}
