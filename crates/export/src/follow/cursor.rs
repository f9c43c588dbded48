//! The file that says what a follower has delivered, and of which cluster.

use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use nordlicht_api::moment;
use nordlicht_core::catalogue::LogMark;
use nordlicht_runtime::files;
use nordlicht_store::Span;
use nordlicht_wire::Window;
use serde::{Deserialize, Serialize};

use super::outlet::Destination;

pub const NAME: &str = "cursor.json";
const FORMAT: u32 = 1;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cursor {
    format: u32,
    founded_us: u64,
    /// What is followed, with the options that choose feeders.
    pub subject: String,
    pub destination: Destination,
    /// Nothing earlier is delivered. Milliseconds since 1970, like the next.
    from: u64,
    /// All that is earlier has been delivered, or named as a gap.
    pub whole_until: u64,
    /// How many files there have been, and the name of the last.
    pub files: u64,
    pub last_file: String,
    /// Of readings: how much of each of the spool's logs has been delivered.
    pub spooled: [LogMark; 2],
    /// The same for the log of old readings. A cursor of 0.6.0 lacks it, and so does that cursor's checksum.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub spooled_old: Option<LogMark>,
    /// Of windows: how much of which journal of revisions counts.
    pub journal: JournalMark,
    /// Of all the rest.
    checksum: u32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct JournalMark {
    pub number: u64,
    pub bytes: u64,
    pub checksum: u32,
}

impl Cursor {
    pub fn new(founded_us: u64, subject: String, destination: Destination, from: u64) -> Self {
        let (files, last_file, spooled, spooled_old, journal, checksum) = Default::default();
        let (format, whole_until) = (FORMAT, from);
        Self {
            format,
            founded_us,
            subject,
            destination,
            from,
            whole_until,
            files,
            last_file,
            spooled,
            spooled_old,
            journal,
            checksum,
        }
    }

    /// In the order of the spool's logs.
    pub fn marks(&self) -> [LogMark; 3] {
        [self.spooled[0], self.spooled[1], self.spooled_old.unwrap_or_default()]
    }

    pub fn set_marks(&mut self, [recent, late, old]: [LogMark; 3]) {
        (self.spooled, self.spooled_old) = ([recent, late], Some(old));
    }

    pub fn first_window(&self) -> Window {
        Window::of_ms(self.from)
    }

    /// The first span of which something may be yet to come.
    pub fn first_open(&self) -> Span {
        Span::of(Window::of_ms(self.whole_until))
    }

    pub fn close_before(&mut self, span: Span) {
        self.whole_until = self.whole_until.max(span.windows().start.start_ms());
    }

    /// The folder of the last file.
    pub fn last_hour(&self) -> &str {
        self.last_file.split('/').next().unwrap_or_default()
    }

    pub fn has_closed_any(&self) -> bool {
        self.whole_until > self.from
    }

    fn sealed(&self) -> Self {
        let bare = serde_json::to_vec(&Self { checksum: 0, ..self.clone() }).expect("a cursor encodes");
        Self { checksum: crc32c::crc32c(&bare), ..self.clone() }
    }

    pub fn load(folder: &Path) -> Result<Option<Self>> {
        let path = folder.join(NAME);
        let text = match std::fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            text => text.with_context(|| format!("cannot read {}", path.display()))?,
        };
        let cursor = serde_json::from_slice::<Self>(&text).ok();
        cursor.filter(|it| it.format == FORMAT && *it == it.sealed()).map(Some).with_context(|| {
            format!(
                "{} is damaged, edited, or no cursor of this release. Start anew in another folder, with a --from \
                 that lies 11 minutes before the last delivery. Later rows that you have will then come again",
                path.display()
            )
        })
    }

    pub fn save(&self, folder: &Path) -> Result<()> {
        let text = serde_json::to_string_pretty(&self.sealed())? + "\n";
        files::replace(&folder.join(NAME), &text, files::OWNER_ONLY)
    }

    /// Whether it can go on where a `new` one would begin.
    pub fn require_like(&self, new: &Self, folder: &Path) -> Result<()> {
        let [own, other] = [self, new].map(|it| moment::text(it.founded_us / 1000));
        ensure!(
            self.founded_us == new.founded_us,
            "the cursor in {} is of another cluster: that was founded at {own}, and this one at {other}. \
             Give that cluster, or another folder",
            folder.display()
        );
        let [own, other] = [self, new].map(|it| format!("{} to {}", it.subject, it.destination.noun()));
        ensure!(
            own == other,
            "the cursor in {} follows {own}, not {other}. Give the same options as before, or another folder",
            folder.display()
        );
        Ok(())
    }

    /// For a cursor whose other files don't go with it.
    pub fn advice(&self) -> String {
        let from = moment::text(self.whole_until);
        format!(
            "All that is older than {from} was delivered, so start anew in another folder with --from {from}. \
             Later rows that you have will then come again"
        )
    }
}
