//! Which feeders give what a region is asked for.
//!
//! Dead devices and mute ones look alike, and the mute ones obey. So an activation is sized for both, and falls short by the
//! dead. Where they are many of one feeder's, the same command takes that feeder's part away and gives it to the others.

use nordlicht_core::message::census::Claims;
use nordlicht_wire::{Class, FULL_ACTIVATION, Limit};

use super::feeder::{Feeder, UNBOUNDED};
use super::swing::Ways;
use super::{Asked, FULL, Steering};

/// A dispatch that limits hold back takes at most this share of the room that an answer to the frequency makes.
const MOST_TAKEN: f32 = 0.2;
/// Moving a part from some devices to others may put the region off by this share, until the slower ones have followed.
const MOST_SWING: f64 = 0.1;

#[derive(Clone, Copy, Default)]
pub struct Allotment {
    pub boost: i16,
    /// The most that feeders are told in a direction in which they are doubtful, but for relief.
    pub cap: Option<i16>,
}

impl Steering {
    /// Whether watts are asked which some feeders are surer to give than others.
    pub(super) fn spares_feeders(&self, asked: Asked) -> bool {
        asked.has_watts() && self.may_spare.towards(asked.activation().into())
    }

    /// The least boost with which the region gives the watts of the response and those of the offset. Beside limited
    /// feeders, it makes up for unequal headroom up and down where the two are opposed. Doubtful feeders get what is left.
    pub(super) fn allot(&self, asked: Asked) -> Allotment {
        let (activation, are_opposed) =
            (asked.activation(), asked.response.signum() * asked.offset.signum() < 0);
        let cap = self.spares_feeders(asked).then_some(0);
        let is_bound = cap.is_some() || self.binds_at(activation) || self.binds_at(0);
        if !are_opposed && (activation == 0 || !is_bound) {
            return Allotment::default();
        }
        let given_w =
            |activation, cap| self.feeders.iter().map(|it| it.gives_w(activation, cap)).sum::<f32>().abs();
        let free_w = |activation: i16| self.may_obey.swing().at(f32::from(activation) / FULL);
        let (wanted_w, least) = if are_opposed {
            let (response_w, sign) = (free_w(asked.response), asked.offset.signum());
            let most_w = given_w(sign * FULL_ACTIVATION, None) + MOST_TAKEN * response_w.abs();
            (response_w + free_w(asked.offset).clamp(-most_w, most_w), 0)
        } else {
            (free_w(activation), activation.abs())
        };
        // A share of the headroom is asked only of the devices that run.
        let unasked_w = |it: &Feeder| {
            let at = |activation| (it.may_obey.swing() - it.obeying).at(f32::from(activation) / FULL);
            let is_spared = cap.is_some() && it.is_doubtful.towards(asked.share.into());
            at(asked.share)
                - if is_spared { 0.0 } else { at(it.told(asked.share, None)) - at(it.told(0, None)) }
        };
        let wanted_w = wanted_w - self.feeders.iter().map(unasked_w).sum::<f32>();
        let sign = match (are_opposed, wanted_w) {
            (true, 0.0) => return Allotment::default(),
            (true, _) => wanted_w.signum() as i16,
            (false, _) => activation.signum(),
        };
        // Half a step short is near enough, so that rounding causes no boost.
        let enough_w = wanted_w.abs() - free_w(sign).abs() / 2.0;
        let size = least_size(least, |size| given_w(sign * size, cap) >= enough_w);
        let cap = cap.map(|_| least_size(0, |cap| given_w(sign * size, Some(cap)) >= enough_w));
        Allotment { boost: sign * size - activation, cap }
    }

    /// Those that a command with these two activations needs.
    pub(super) fn limits(&self, asked: Asked, wanted: [i16; 2], cap: Option<i16>) -> Vec<Limit> {
        if !asked.has_watts() && !wanted.into_iter().any(|activation| self.binds_at(activation)) {
            return Vec::new();
        }
        let limits = self.feeders.iter().filter_map(|feeder| {
            let [told, [mut low, mut high]] = [wanted, UNBOUNDED].map(|it| it.map(|it| feeder.told(it, cap)));
            // Under a limit that rules out 0, a device that has held no command says that it is back before it pushes.
            match told[0] {
                1.. if asked.has_watts() && feeder.is_made_up_for.up => low = low.max(1),
                ..=-1 if asked.has_watts() && feeder.is_made_up_for.down => high = high.min(-1),
                _ if told == wanted => return None,
                _ => {}
            }
            Some(Limit { feeder: feeder.id, low, high })
        });
        limits.collect()
    }
}

/// Whether there are doubtful feeders, and others that take their part up about as quickly as they would let go of it.
pub fn may_spare(feeders: &[Feeder]) -> Ways<bool> {
    Ways::new(|way| {
        if !feeders.iter().any(|it| it.is_doubtful.towards(way)) {
            return false;
        }
        let mut sums = [Claims::default(); 2];
        feeders.iter().for_each(|it| sums[usize::from(it.is_doubtful.towards(way))] += it.devices.claims);
        let way = f64::from(way);
        let [sure, doubtful] = sums.map(|it| {
            let slow = [it.headroom[Class::HeatPump as usize], it.headroom[Class::Charger as usize], it.slow];
            slow.map(|part| part.towards(way) / it.total().towards(way).max(1.0))
        });
        let unlike =
            sure.into_iter().zip(doubtful).map(|(one, other)| (one - other).abs()).fold(0.0, f64::max);
        let [sure_w, doubtful_w] = sums.map(|it| it.total().towards(way));
        sure_w > 0.0 && unlike * doubtful_w / (sure_w + doubtful_w) <= MOST_SWING
    })
}

/// The least activation from `least` on that is enough, or the full one.
fn least_size(least: i16, is_enough: impl Fn(i16) -> bool) -> i16 {
    least + Vec::from_iter(least..FULL_ACTIVATION).partition_point(|&size| !is_enough(size)) as i16
}
