//! The names of sealed files and their drafts.

use nordlicht_core::catalogue::FileId;
use nordlicht_wire::Window;

/// What a file's name says beyond its id.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Held {
    pub bytes: u64,
    /// It counts as no copy. It stays until it is replaced or removed, since it may be the last of most of its blocks.
    pub damaged: bool,
}

impl Held {
    pub fn name(self, FileId { from, until, tag }: FileId) -> String {
        let extension = if self.damaged { "damaged" } else { "sealed" };
        format!("readings-{}-{}-{tag:x}-{}.{extension}", from.0, until.0, self.bytes)
    }

    pub fn parse(name: &str) -> Option<(FileId, Self)> {
        let (fields, extension) = name.strip_prefix("readings-")?.split_once('.')?;
        let mut fields = fields.split('-');
        let mut number = |radix| u64::from_str_radix(fields.next()?, radix).ok();
        let id = FileId { from: Window(number(10)?), until: Window(number(10)?), tag: number(16)? };
        let held = Self { bytes: number(10)?, damaged: extension == "damaged" };
        (held.name(id) == name).then_some((id, held))
    }
}

pub fn is_draft(name: &str) -> bool {
    name.starts_with("readings-") && name.ends_with(".draft")
}
