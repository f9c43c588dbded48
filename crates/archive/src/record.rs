//! What the archive holds beside sealed files, so that a cluster can be rebuilt from it: rosters, manifests and lists.
//!
//! Each life of a cluster, from a founding on, has records of its own. Of those of one kind, the last by name that can
//! be read counts. Each roster and manifest is there twice, since an older one is no copy of it.

use std::io;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use nordlicht_core::catalogue::{ARCHIVE, Catalogue, File, FileId, Loss, Seal, Undone};
use nordlicht_core::safeguards::Safeguards;
use nordlicht_core::{ClusterTime, Roster, Settings};
use nordlicht_store::{Archive, is_damage};
use nordlicht_wire::{FeederId, Window};
use serde::{Deserialize, Serialize};

const MAGIC: [u8; 3] = [0xD7, b'N', b'A'];
const FORMAT: u8 = 4;
/// That of 0.3, which has no lists, and no life in its names. Each since has only added fields with defaults.
const OLDEST_FORMAT: u8 = 2;
/// Each list has the files that begin in these six hours.
const LIST_WINDOWS: u64 = 108_000;

/// The names of both copies of the roster or manifest that has this name. They differ in the last digit.
pub fn copies(name: &str) -> [String; 2] {
    ['0', '1'].map(|copy| format!("{}{copy}", &name[..name.len() - 1]))
}

/// Names and sizes.
pub type Objects = [(String, u64)];

/// A life of the cluster, by the time of its founding. The records of 0.3 name none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Life(pub Option<ClusterTime>);

impl Life {
    /// Its records sort before those of 0.3, which would otherwise take them for its newest and delete its own.
    fn prefix(self, kind: &str) -> String {
        self.0.map_or(kind.to_owned(), |founded| format!("{kind}--{:020}", founded.0))
    }

    /// The life whose record this may be.
    pub fn of_name(name: &str) -> Self {
        Self(name.split_once("--").and_then(|(_, rest)| rest.get(..20)?.parse().ok()).map(ClusterTime))
    }

    /// Of those that have a manifest.
    pub fn youngest(archive: &Archive) -> io::Result<Self> {
        let manifests = archive.0.objects(Manifest::KIND)?;
        Ok(manifests.iter().map(|object| Self::of_name(&object.0)).max().unwrap_or(Self(None)))
    }

    /// Lists its records alone.
    pub fn records(self, archive: &Archive) -> io::Result<Vec<(String, u64)>> {
        let listed =
            [Manifest::KIND, Roster::KIND, List::KIND].map(|kind| archive.0.objects(&self.prefix(kind)));
        Ok(listed.into_iter().collect::<io::Result<Vec<_>>>()?.concat())
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    /// When it was written.
    #[serde(default)]
    pub at: ClusterTime,
    #[serde(default)]
    pub was_rebuilt: bool,
    /// The founding of the life that it was rebuilt from. Releases up to 0.5.0 don't say.
    #[serde(default)]
    pub rebuilt_from: Option<ClusterTime>,
    pub kept_from: Window,
    /// The archive has every reading before this, but for `losses` and the listed files that it lacks.
    pub complete_until: Window,
    pub losses: Vec<Loss>,
    pub settings: Settings,
    /// The version of a roster that has every seat of the files.
    #[serde(default)]
    pub roster: u64,
    /// The names of the lists of all files that the archive must have. None in format 2.
    #[serde(default)]
    pub lists: Option<Vec<String>>,
    /// The listed files whose objects are known to be damaged.
    #[serde(default)]
    pub damaged: Vec<FileId>,
    /// The roster may be wrong for these times.
    #[serde(default)]
    pub undone: Undone,
    /// The listed files that no total counts.
    #[serde(default)]
    pub late: Vec<FileId>,
    /// Those of the settings, whose own encoding lacks them.
    #[serde(default)]
    pub safeguards: Safeguards,
    /// The relays' public addresses.
    #[serde(default)]
    pub relays: Vec<SocketAddr>,
}

impl Manifest {
    /// What names its history: the end of the time that the last restore has undone.
    pub fn last_restore(&self) -> Option<Window> {
        self.undone.times.last().map(|undone| undone.end)
    }

    /// Its losses for another catalogue, which has neither the files nor the logs whose return would withdraw them.
    pub fn final_losses(&self) -> impl Iterator<Item = Loss> {
        self.losses.iter().map(Loss::for_good)
    }
}

/// The files of six hours.
#[derive(PartialEq, Serialize, Deserialize)]
pub struct List(Vec<(FileId, Seal, Arc<Vec<FeederId>>)>);

impl List {
    pub fn number(window: Window) -> u64 {
        window.0 / LIST_WINDOWS
    }

    pub fn windows(number: u64) -> Range<Window> {
        Window(number.saturating_mul(LIST_WINDOWS))
            ..Window(number.saturating_add(1).saturating_mul(LIST_WINDOWS))
    }

    pub fn new<'a>(files: impl Iterator<Item = &'a File>) -> Self {
        Self(files.map(|file| (file.id, file.seal, file.feeders.clone())).collect())
    }

    /// It follows from the contents, so aggregators share their lists. None if it is empty.
    pub fn name(&self, life: Life) -> Option<String> {
        let number = Self::number(self.0.first()?.0.from);
        Some(Self::name_of(life, [number, self.0.len() as u64, crc32c::crc32c(&self.encode()).into()]))
    }

    /// Whether the catalogue has all files of the list with this name. Those were the first of its time to be sealed.
    pub fn is_within(name: &str, catalogue: &Catalogue) -> bool {
        let life = Life::of_name(name);
        let Some(&[number, count, _]) = Self::numbers(life, name).as_deref() else { return false };
        let mut files =
            Vec::from_iter(catalogue.periods.range(Self::windows(number)).flat_map(|it| &it.1.files));
        files.sort_by_key(|file| file.id.tag);
        files.truncate(count as usize);
        files.sort_by_key(|file| file.id);
        Self::new(files.into_iter()).name(life).is_some_and(|own| own == name)
    }

    pub fn into_files(self) -> impl Iterator<Item = File> {
        self.0.into_iter().map(|(id, seal, feeders)| File { id, feeders, seal, holders: vec![ARCHIVE] })
    }
}

pub trait Record: Sized {
    const KIND: &str;
    /// The widths of the numbers that follow the kind in its name, and the same in format 2.
    const WIDTHS: [&[usize]; 2];

    fn encode(&self) -> Vec<u8>;
    fn decode(bytes: &[u8]) -> Option<Self>;

    fn name_of(life: Life, numbers: impl IntoIterator<Item = u64>) -> String {
        let fields =
            numbers.into_iter().zip(Self::WIDTHS[0]).map(|(number, width)| format!("-{number:0width$}"));
        life.prefix(Self::KIND) + &String::from_iter(fields)
    }

    /// None unless the name has exactly the form of this kind and life.
    fn numbers(life: Life, name: &str) -> Option<Vec<u64>> {
        let fields = name.strip_prefix(&life.prefix(Self::KIND))?.strip_prefix('-')?.split('-');
        let is_number = |field: &str| field.bytes().all(|byte| byte.is_ascii_digit());
        let widths = Self::WIDTHS[usize::from(life.0.is_none())].iter().copied();
        let has_form = fields.clone().map(str::len).eq(widths) && fields.clone().all(is_number);
        has_form.then(|| fields.map(|field| field.parse().ok()).collect())?
    }

    /// Those of a life among `objects`, the newest first.
    fn among(life: Life, objects: &Objects) -> Vec<&(String, u64)> {
        let mut found: Vec<_> = objects.iter().filter(|it| Self::numbers(life, &it.0).is_some()).collect();
        found.sort_unstable_by(|a, b| b.cmp(a));
        found
    }

    /// It succeeds only once it has been read back.
    fn save(&self, archive: &Archive, name: &str) -> io::Result<()> {
        let mut bytes = [&MAGIC[..], &[FORMAT], &self.encode()].concat();
        bytes.extend(crc32c::crc32c(&bytes).to_le_bytes());
        let (size, bytes) = (bytes.len() as u64, Bytes::from(bytes));
        archive.0.put(name, size, &|range| Ok(bytes.slice(range.start as usize..range.end as usize)))?;
        let unread = || io::Error::other(format!("{name} can't be read back as it was written"));
        Self::load(archive, &(name.to_owned(), size))?.map(drop).ok_or_else(unread)
    }

    /// None if it is damaged or gone.
    fn load(archive: &Archive, (name, size): &(String, u64)) -> io::Result<Option<Self>> {
        let bytes = match if *size == 0 { Ok(Bytes::new()) } else { archive.0.get(name, 0..*size) } {
            Err(error) if is_damage(&error) => return Ok(None),
            outcome => outcome?,
        };
        let body = bytes.split_last_chunk().filter(|(body, sum)| crc32c::crc32c(body).to_le_bytes() == **sum);
        match body.and_then(|(body, _)| body.strip_prefix(&MAGIC)?.split_first()) {
            Some((&(OLDEST_FORMAT..=FORMAT), body)) => Ok(Self::decode(body)),
            Some(_) => Err(io::Error::other(format!("{name} is of a later release"))),
            None => Ok(None),
        }
    }

    /// The same by its name.
    fn find(archive: &Archive, name: &str, objects: &Objects) -> io::Result<Option<Self>> {
        objects.iter().find(|it| it.0 == name).map_or(Ok(None), |object| Self::load(archive, object))
    }

    /// Whether a later one than this is there, which then is damaged in each of its copies.
    fn is_outdone(life: Life, name: &str, objects: &Objects) -> bool {
        let is_copy =
            |newest: &str| newest == name || life.0.is_some() && copies(name).iter().any(|it| it == newest);
        Self::among(life, objects).first().is_some_and(|newest| !is_copy(&newest.0))
    }

    /// The newest of a life that can be read, with its name.
    fn newest<'a>(
        archive: &Archive,
        life: Life,
        objects: &'a Objects,
    ) -> io::Result<Option<(&'a str, Self)>> {
        let load = |object: &'a (String, u64)| Ok(Self::load(archive, object)?.map(|it| (&*object.0, it)));
        Self::among(life, objects).into_iter().find_map(|object| load(object).transpose()).transpose()
    }
}

/// Named by the versions of the catalogue and the settings, so an aggregator that lags replaces none.
impl Record for Manifest {
    const KIND: &str = "manifest";
    const WIDTHS: [&[usize]; 2] = [&[20, 20, 1], &[20]];

    fn encode(&self) -> Vec<u8> {
        serde_json::to_vec(self).expect("its keys are numbers and text")
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        serde_json::from_slice(bytes).ok()
    }
}

/// Named by its version, which rises across a restore, and its seats. Format 2 has the seats first.
impl Record for Roster {
    const KIND: &str = "roster";
    const WIDTHS: [&[usize]; 2] = [&[20, 12, 1], &[12, 20]];

    fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a roster always encodes")
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes).ok()
    }
}

/// Named by its number, its count of files and its checksum.
impl Record for List {
    const KIND: &str = "list";
    const WIDTHS: [&[usize]; 2] = [&[10, 10, 10], &[]];

    fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a list always encodes")
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes).ok()
    }
}
