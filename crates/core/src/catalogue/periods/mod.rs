//! All sealed files, by day and period.
//!
//! A year of a large cluster has millions of files, and nearly all of them concern nobody. So each [`Day`] is kept
//! packed, as it is stored and sent, beside a [`Summary`]. Routine work reads the summaries. A day is unpacked when its
//! files are asked for, until the next [`Periods::pack`].

mod packing;
mod summary;

use std::collections::BTreeMap;
use std::ops::{Bound, Range, RangeBounds};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use nordlicht_wire::{WINDOW_MS, Window};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
pub use summary::{Held, Summary};

use super::{File, Period};
use crate::ranges::overlap;

const DAY_WINDOWS: u64 = 86_400_000 / WINDOW_MS;

/// By their first windows.
type Unpacked = BTreeMap<Window, Arc<Period>>;

/// The periods that begin on one day, and never none. It has them packed, unpacked, or both.
#[derive(Clone, Debug, Default)]
pub struct Day {
    packed: OnceLock<Bytes>,
    unpacked: OnceLock<Unpacked>,
    summary: OnceLock<Arc<Summary>>,
}

impl Day {
    pub fn summary(&self) -> &Summary {
        self.summary.get_or_init(|| Summary::new(self.periods()).into())
    }

    pub fn periods(&self) -> &Unpacked {
        self.unpacked.get_or_init(|| self.unpack())
    }

    pub fn files(&self) -> impl DoubleEndedIterator<Item = &File> {
        self.periods().values().flat_map(|period| &period.files)
    }

    /// As [`Self::files`], but the day stays packed.
    pub fn scan(&self) -> impl Iterator<Item = File> + use<> {
        let periods = self.unpacked.get().cloned().unwrap_or_else(|| self.unpack());
        periods.into_values().flat_map(|period| Arc::unwrap_or_clone(period).files)
    }

    fn unpack(&self) -> Unpacked {
        let unpack = |bytes: &Bytes| packing::unpack(bytes).expect("it was checked when it came");
        self.packed.get().map(unpack).unwrap_or_default()
    }

    pub(super) fn packed(&self) -> &Bytes {
        self.packed.get_or_init(|| packing::pack(self.periods()).into())
    }

    pub(super) fn number(&self) -> u64 {
        self.summary().windows().start.0 / DAY_WINDOWS
    }

    fn edit(&mut self) -> &mut Unpacked {
        let periods = self.unpacked.take().unwrap_or_else(|| self.unpack());
        *self = Self { unpacked: periods.into(), ..Self::default() };
        self.unpacked.get_mut().expect("it has just been set")
    }
}

impl PartialEq for Day {
    fn eq(&self, other: &Self) -> bool {
        self.packed() == other.packed()
    }
}

impl Serialize for Day {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.packed().serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Day {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let packed = Bytes::deserialize(deserializer)?;
        let periods = packing::unpack(&packed).ok_or_else(|| serde::de::Error::custom("no day of files"))?;
        let summary = Arc::new(Summary::new(&periods)).into();
        Ok(Self { packed: packed.into(), unpacked: OnceLock::new(), summary })
    }
}

/// Like a map from each period's first window. Periods without readings are left out. Cheap to clone.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Periods(Arc<BTreeMap<u64, Arc<Day>>>);

impl Periods {
    /// Oldest first, like all that follow.
    pub fn days(&self) -> impl DoubleEndedIterator<Item = &Arc<Day>> {
        self.0.values()
    }

    /// The days with a period that begins before the window.
    pub fn days_before(&self, window: Window) -> impl DoubleEndedIterator<Item = &Arc<Day>> {
        let days = self.0.range(..=window.0 / DAY_WINDOWS).map(|(_, day)| day);
        days.filter(move |day| day.summary().windows().start < window)
    }

    /// Those that may have files of these windows.
    pub fn days_in(&self, windows: &Range<Window>) -> impl DoubleEndedIterator<Item = &Arc<Day>> {
        let first = self.days_before(windows.start).next_back().map_or(0, |day| day.number());
        let days = self.0.range(first..=first.max(windows.end.0 / DAY_WINDOWS)).map(|(_, day)| day);
        days.filter(move |day| overlap(&day.summary().windows(), windows))
    }

    pub fn range(
        &self,
        starts: impl RangeBounds<Window>,
    ) -> impl DoubleEndedIterator<Item = (&Window, &Arc<Period>)> {
        let starts = (starts.start_bound().cloned(), starts.end_bound().cloned());
        let day = |bound: Bound<Window>, open| match bound {
            Bound::Included(window) | Bound::Excluded(window) => window.0 / DAY_WINDOWS,
            Bound::Unbounded => open,
        };
        self.0
            .range(day(starts.0, 0)..=day(starts.1, u64::MAX))
            .flat_map(move |(_, day)| day.periods().range(starts))
    }

    /// It unpacks every day that it comes to.
    pub fn values(&self) -> impl DoubleEndedIterator<Item = &Arc<Period>> {
        self.range(..).map(|(_, period)| period)
    }

    pub fn get(&self, from: &Window) -> Option<&Arc<Period>> {
        self.0.get(&(from.0 / DAY_WINDOWS))?.periods().get(from)
    }

    /// The files whose holders are `chosen`. Only days that have one are unpacked.
    pub fn held_by(&self, chosen: impl Fn(&[u16]) -> bool + Copy) -> impl DoubleEndedIterator<Item = &File> {
        let days = self.days().filter(move |day| day.summary().has(chosen));
        days.flat_map(|day| day.files()).filter(move |file| chosen(&file.holders))
    }

    /// Each day's sets of holders.
    pub fn held(&self) -> impl Iterator<Item = &Held> {
        self.days().flat_map(|day| &day.summary().held)
    }

    /// The last period that begins by this window, and where the next one begins.
    pub fn around(&self, window: Window) -> (Option<Range<Window>>, Option<Window>) {
        let split = |day: &Arc<Day>| day.summary().periods.partition_point(|it| it.start <= window);
        let day = self.days_before(window.plus(1)).next_back();
        let mut later = self.0.range(window.0 / DAY_WINDOWS..).map(|(_, day)| day);
        let later = later.find_map(|day| Some(day.summary().periods.get(split(day))?.start));
        (day.map(|day| day.summary().periods[split(day) - 1].clone()), later)
    }

    pub fn begins_at(&self, window: Window) -> bool {
        self.around(window).0.is_some_and(|period| period.start == window)
    }

    pub fn first_window(&self) -> Option<Window> {
        self.days().next().map(|day| day.summary().windows().start)
    }

    pub fn len(&self) -> usize {
        self.days().map(|day| day.summary().periods.len()).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// A new one has no files, and the caller gives it some.
    pub(super) fn edit(&mut self, from: Window, version: u64) -> &mut Vec<File> {
        let day = Arc::make_mut(Arc::make_mut(&mut self.0).entry(from.0 / DAY_WINDOWS).or_default());
        let period = Arc::make_mut(day.edit().entry(from).or_default());
        period.version = version;
        &mut period.files
    }

    pub(super) fn insert(&mut self, day: Arc<Day>) {
        Arc::make_mut(&mut self.0).insert(day.number(), day);
    }

    /// Drops the periods that end by this window.
    pub(super) fn expire(&mut self, kept_from: Window) {
        while let Some((&number, day)) = self.0.first_key_value()
            && day.summary().windows().start < kept_from
            && day.files().next().is_some_and(|oldest| oldest.id.until <= kept_from)
        {
            let (mut day, days) = (Day::clone(day), Arc::make_mut(&mut self.0));
            let (version, periods) = (day.summary().version, day.edit());
            periods.retain(|_, period| period.windows().end > kept_from);
            // A replica that is between two pages would miss a day whose version fell.
            periods.values_mut().take(1).for_each(|first| Arc::make_mut(first).version = version);
            days.remove(&number);
            days.extend((!day.periods().is_empty()).then(|| (number, Arc::new(day))));
        }
    }

    /// Frees what has been unpacked, but for the days that sealing and retention are at.
    pub fn pack(&mut self) {
        let between = self.0.values().skip(1).rev().skip(2).filter(|day| day.unpacked.get().is_some());
        for day in Vec::from_iter(between.cloned()) {
            let (packed, _) = (day.packed().clone().into(), day.summary());
            self.insert(Arc::new(Day { packed, unpacked: OnceLock::new(), summary: day.summary.clone() }));
        }
    }
}

impl FromIterator<Period> for Periods {
    fn from_iter<T: IntoIterator<Item = Period>>(periods: T) -> Self {
        let mut all = Self::default();
        for Period { version, files } in periods {
            if let Some(from) = files.first().map(|file| file.id.from) {
                *all.edit(from, version) = files;
            }
        }
        all
    }
}
