//! The list of losses: naming one, and keeping the list short without forgetting what would withdraw each.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use nordlicht_wire::{FeederId, HORIZON_WINDOWS, Window};
use serde::{Deserialize, Serialize};

use super::{Catalogue, Tenure, all_time};
use crate::ClusterTime;
use crate::ranges::{contains, hull, merged, overlap, without};

/// Beyond this the two oldest of a kind become one.
pub const LOSSES_KEPT: usize = 16;
/// Beyond this the oldest lost tenures of a feeder in a merged loss become one, which no log withdraws.
const TENURES_KEPT: usize = 64;
/// Beyond this, the nearest ranges of a loss are named as one.
const RANGES_KEPT: usize = 64;

/// At `at`, the last copy of some acked readings of these feeders was found to be gone, or possibly so.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loss {
    pub at: ClusterTime,
    /// In rising order.
    pub feeders: Vec<FeederId>,
    /// From the start of the first of its [ranges](Self::ranges) to the end of the last.
    #[serde(default = "all_time")]
    pub windows: Range<Window>,
    /// The times between them, as [`merged`] makes them.
    #[serde(default)]
    pub sound: Vec<(Window, Window)>,
    /// They were in sealed files. If those all turn up again, the loss is withdrawn.
    #[serde(default)]
    pub sealed: bool,
    /// The same, as another catalogue has told it. This one lacks those files, so nothing withdraws it.
    #[serde(default)]
    pub was_sealed: bool,
    /// If they were in logs that may come back: all that is lost, by feeder. One with holders has come back, and is
    /// kept until it is safe.
    #[serde(default)]
    pub tenures: Vec<(FeederId, Tenure)>,
    /// Release 0.4 has kept only one of two readings for some slots.
    #[serde(default)]
    pub contested: bool,
}

impl Loss {
    /// Of readings that were in logs. It is withdrawn if nothing is `lost`.
    pub fn new(at: ClusterTime, lost: impl IntoIterator<Item = (FeederId, Range<Window>)>) -> Self {
        let mut loss = Self { at, ..Self::default() };
        loss.name(lost);
        loss
    }

    /// The times in which the readings lie, in rising order.
    pub fn ranges(&self) -> Vec<(Window, Window)> {
        without(&[(self.windows.start, self.windows.end)], &self.sound)
    }

    pub fn touches(&self, feeder: FeederId, windows: &Range<Window>) -> bool {
        overlap(&self.windows, windows)
            && self.feeders.binary_search(&feeder).is_ok()
            && !contains(
                &self.sound,
                &(windows.start.max(self.windows.start)..windows.end.min(self.windows.end)),
            )
    }

    /// Whether readings are known to be gone. The catalogue has the count of each sealed file, but not what a log held,
    /// nor which of that was acked.
    pub fn is_proven(&self) -> bool {
        self.sealed || self.was_sealed
    }

    /// Logs that have come back have withdrawn all of it. It is listed only until what they have is safe.
    pub fn is_withdrawn(&self) -> bool {
        self.feeders.is_empty()
    }

    /// For a catalogue that has neither the files nor the logs whose return would withdraw it.
    pub fn for_good(&self) -> Self {
        Self { sealed: false, was_sealed: self.is_proven(), tenures: Vec::new(), ..self.clone() }
    }

    /// Makes it name all these feeders for all these times, and no others.
    pub(super) fn name(&mut self, lost: impl IntoIterator<Item = (FeederId, Range<Window>)>) {
        let (feeders, times): (BTreeSet<_>, Vec<_>) =
            lost.into_iter().map(|(feeder, it)| (feeder, (it.start, it.end))).unzip();
        let times = merged(times);
        self.feeders = Vec::from_iter(feeders);
        self.windows =
            times.first().zip(times.last()).map(|(first, last)| first.0..last.1).unwrap_or_default();
        self.sound = times.windows(2).map(|pair| (pair[0].1, pair[1].0)).collect();
        self.sound.sort_by_key(|(start, end)| std::cmp::Reverse(end.0 - start.0));
        self.sound.truncate(RANGES_KEPT - 1);
        self.sound.sort_unstable();
    }

    /// Each feeder with each range.
    pub fn parts(&self) -> Vec<(FeederId, Range<Window>)> {
        let ranges = self.ranges();
        self.feeders.iter().flat_map(|feeder| ranges.iter().map(|it| (*feeder, it.0..it.1))).collect()
    }

    /// Makes it name just those of its tenures that have no holder.
    pub(super) fn restate(&mut self) {
        let lost = self.tenures.iter().filter(|it| it.1.holders.is_empty());
        self.name(Vec::from_iter(lost.map(|(feeder, tenure)| (*feeder, tenure.windows.clone()))));
    }

    fn into_tenures(self) -> Vec<(FeederId, Tenure)> {
        let tenure = |(feeder, windows)| (feeder, Tenure::new(windows, Vec::new()));
        if self.tenures.is_empty() { self.parts().into_iter().map(tenure).collect() } else { self.tenures }
    }

    fn absorb(&mut self, older: Self) {
        if self.tenures.is_empty() && older.tenures.is_empty() {
            return self.name([older.parts(), self.parts()].concat());
        }
        let (held, lost): (Vec<_>, Vec<_>) = [older, self.clone()]
            .into_iter()
            .flat_map(Self::into_tenures)
            .partition(|it| !it.1.holders.is_empty());
        let mut by_feeder = BTreeMap::<FeederId, Vec<Tenure>>::new();
        for (feeder, tenure) in lost {
            let all = by_feeder.entry(feeder).or_default();
            all.push(tenure);
            if all.len() > TENURES_KEPT {
                let oldest = all.remove(0);
                all[0] = Tenure::new(hull(&oldest.windows, &all[0].windows), Vec::new());
            }
        }
        let lost =
            by_feeder.into_iter().flat_map(|(feeder, all)| all.into_iter().map(move |it| (feeder, it)));
        self.tenures = lost.chain(held).collect();
        self.restate();
    }
}

impl Catalogue {
    /// Oldest first, without those that are withdrawn.
    pub fn named_losses(&self) -> impl Iterator<Item = &Loss> {
        self.losses.iter().filter(|loss| !loss.is_withdrawn())
    }

    pub fn has_lost(&self, feeder: FeederId, windows: &Range<Window>) -> bool {
        self.losses.iter().any(|loss| loss.touches(feeder, windows))
    }

    /// Whether a loss that no file can withdraw covers all of this one.
    pub fn has_named(&self, loss: &Loss) -> bool {
        self.losses.iter().any(|it| {
            !it.sealed
                && hull(&it.windows, &loss.windows) == it.windows
                && without(&loss.ranges(), &it.ranges()).is_empty()
                && loss.feeders.iter().all(|feeder| it.feeders.binary_search(feeder).is_ok())
        })
    }

    /// It becomes the last, unless it names nothing.
    pub(super) fn add_loss(&mut self, loss: Loss) {
        if loss.is_withdrawn() {
            return;
        }
        if self.losses.len() >= LOSSES_KEPT {
            let kinds = Vec::from_iter(self.losses.iter().map(|it| (it.sealed, it.was_sealed, it.contested)));
            let mut pairs = (1..kinds.len()).flat_map(|newer| (0..newer).map(move |older| (older, newer)));
            let (older, newer) = pairs.find(|(a, b)| kinds[*a] == kinds[*b]).expect("there are fewer kinds");
            let older = self.losses.remove(older);
            self.losses[newer - 1].absorb(older);
        }
        self.losses.push(loss);
    }

    /// Replays [`super::Change::Contested`]. Those within a horizon of each other make one loss.
    pub(super) fn contest(&mut self, at: ClusterTime, found: &[(FeederId, Range<Window>)]) {
        for (feeder, windows) in found {
            let near = windows.start.minus(HORIZON_WINDOWS)..windows.end.plus(HORIZON_WINDOWS);
            let known = self.losses.extract_if(.., |loss| loss.contested && overlap(&loss.windows, &near));
            let all = known.flat_map(|loss| loss.parts()).chain([(*feeder, windows.clone())]);
            let loss = Loss { contested: true, ..Loss::new(at, all) };
            self.add_loss(loss);
        }
    }
}
