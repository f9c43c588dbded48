//! Release 0.5 brought the readings of another folder to a disk that was mounted late, and left an empty file to say so.

use nordlicht_core::catalogue::LogMark;

/// By the place `at`, this log had all that another had up to its place `of`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Inherited {
    pub of: LogMark,
    pub at: LogMark,
}

impl Inherited {
    pub fn name(&self) -> String {
        let Self { of, at } = self;
        format!("readings-{:x}-{:x}-{:x}-{:x}.heir", of.run, of.position, at.run, at.position)
    }

    pub fn parse(name: &str) -> Option<Self> {
        let mut fields = name.strip_prefix("readings-")?.strip_suffix(".heir")?.split('-');
        let mut field = || u64::from_str_radix(fields.next()?, 16).ok();
        let mut mark = || Some(LogMark { run: field()?, position: field()? });
        Some(Self { of: mark()?, at: mark()? }).filter(|it| it.name() == name)
    }
}
