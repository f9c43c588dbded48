//! What each feeder was told in the last seconds.
//!
//! However a device lags, ramps or waits, what it gives lies between the least and the most that it was told of late.
//! That is all that steering assumes of its speed.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use nordlicht_core::Mono;
use nordlicht_core::message::control::Load;
use nordlicht_wire::{FULL_ACTIVATION, FeederId, Limit};

use super::counted::CountedDevices;
use super::swing::{Swing, Ways};

/// A quick device has given most of an activation this long after it was signed, and after the wait that it has stated.
const PROMPT: Duration = Duration::from_millis(350);
/// So has one that waits, whatever it has stated.
const PATIENT: Duration = Duration::from_millis(2500);
/// One that states the longest wait may still give what it was told this long ago. A charger takes a limit only every
/// 5 s, and its car and its meter each take as long again.
const LINGERING: Duration = Duration::from_secs(15);
/// A load that is older than the rest of this says nothing of how devices follow.
const KEPT: Duration = Duration::from_secs(18);

/// The least and the most of some activations.
#[derive(Clone, Copy, Debug)]
pub struct Span {
    pub least: f32,
    pub most: f32,
}

/// The activations that a load's devices may have been acting on.
#[derive(Clone, Copy, Debug)]
pub struct Recent {
    /// If they are quick, once they have waited as long as they say.
    pub prompt: Span,
    /// If they wait before they act.
    pub patient: Span,
    /// The same before any overruled, as each may have followed until its last sample.
    pub followed: Span,
    /// The most by which devices that wait, or have slow meters, may yet move each way beyond what the load shows.
    pub unshown_w: Ways<f32>,
}

impl Recent {
    /// For devices of which some could follow no command in each direction until this long ago.
    pub fn or_none(self, ago: Ways<Duration>) -> Self {
        let widened = |Span { least, most }, lead| Span {
            least: if ago.up < lead { least.min(0.0) } else { least },
            most: if ago.down < lead { most.max(0.0) } else { most },
        };
        Self { prompt: widened(self.prompt, PROMPT), patient: widened(self.patient, PATIENT), ..self }
    }
}

/// Each change with its time, the oldest first: the activation of the devices that follow, and of those that overrule.
#[derive(Clone, Default)]
struct Changes(VecDeque<(Mono, [i16; 2])>);

impl Changes {
    fn note(&mut self, at: Mono, activations: [i16; 2]) {
        if self.0.back().is_none_or(|last| last.1 != activations) {
            self.0.push_back((at, activations));
        }
        while self.0.get(1).is_some_and(|next| next.0 + KEPT < at) {
            self.0.pop_front();
        }
    }

    /// From `lead` before `sampled` until now. Before the first known activation, any may have held.
    fn span(&self, sampled: Mono, lead: Duration, overruling: f32) -> Span {
        let mut span = Span { least: 1.0, most: -1.0 };
        for &(at, [follow, overrule]) in self.0.iter().rev() {
            let mean = f32::from(follow) + overruling * f32::from(overrule - follow);
            let activation = mean / f32::from(FULL_ACTIVATION);
            span = Span { least: span.least.min(activation), most: span.most.max(activation) };
            if at + lead <= sampled {
                return span;
            }
        }
        Span { least: -1.0, most: 1.0 }
    }

    /// Since [`PATIENT`] before `sampled`, the most by which a later activation asks more of this headroom than an earlier one, each way.
    fn greatest_moves_w(&self, sampled: Mono, swing: Swing) -> Ways<f32> {
        Ways::new(|way| {
            let (mut furthest_w, mut greatest_w) = (f32::MIN, 0.0_f32);
            for &(at, [follow, _]) in self.0.iter().rev().take_while(|_| swing != Swing::default()) {
                let asked_w = way * swing.at(f32::from(follow) / f32::from(FULL_ACTIVATION));
                furthest_w = furthest_w.max(asked_w);
                greatest_w = greatest_w.max(furthest_w - asked_w);
                if at + PATIENT <= sampled {
                    break;
                }
            }
            greatest_w
        })
    }
}

/// A region's. A feeder has a record of its own only while a limit sets it apart.
#[derive(Default)]
pub struct Activations {
    region: Changes,
    /// Each with the time when a command last named its limit.
    limited: BTreeMap<FeederId, (Mono, Changes)>,
}

impl Activations {
    /// Calls come in the order of their times, and `limits` in that of their feeders.
    pub fn note(&mut self, at: Mono, wanted: [i16; 2], limits: &[Limit]) {
        for limit in limits {
            self.limited.entry(limit.feeder).or_insert_with(|| (at, self.region.clone())).0 = at;
        }
        self.region.note(at, wanted);
        self.limited.retain(|feeder, (named, changes)| {
            let limit = limits.binary_search_by_key(feeder, |it| it.feeder).ok().map(|index| limits[index]);
            changes.note(at, wanted.map(|it| limit.map_or(it, |limit| it.max(limit.low).min(limit.high))));
            at < *named + KEPT
        });
    }

    /// For a load whose readings were taken at about `sampled`.
    pub fn before(&self, load: &Load, sampled: Mono, devices: &CountedDevices) -> Recent {
        let changes = self.limited.get(&load.feeder).map_or(&self.region, |(_, changes)| changes);
        let overruling = load.overruling as f32 / load.devices.max(1) as f32;
        let (mut prompt, patient, waits) =
            (Span { least: 0.0, most: 0.0 }, changes.span(sampled, PATIENT, overruling), devices.waits());
        for (waits, [lowest, highest]) in [(waits.up, [0.0, 1.0]), (waits.down, [-1.0, 0.0])] {
            for (wait, share) in waits.into_iter().filter(|(_, share)| *share > 0.0) {
                let Span { least, most } = changes.span(sampled, PROMPT + wait, overruling);
                prompt.least += share * least.clamp(lowest, highest);
                prompt.most += share * most.clamp(lowest, highest);
            }
        }
        let lingers = [waits.up, waits.down].iter().any(|[.., (_, longest)]| *longest > 0.0);
        let followed = changes.span(sampled, if lingers { LINGERING } else { PATIENT }, 0.0);
        Recent { prompt, patient, followed, unshown_w: changes.greatest_moves_w(sampled, devices.late()) }
    }
}
