//! A feeder's counted devices, held against its load: which of them obey, and what the unheard ones would draw.
//!
//! The gateway has [joined](nordlicht_core::loads::join) readings and hellos seat by seat, so no device is in two sums.
//! Votes are all that the controller adds.

use std::time::Duration;

use nordlicht_core::message::census::Claims;
use nordlicht_core::message::control::{Joined, Load};
use nordlicht_wire::Class;

use super::SIGNS;
use super::swing::Swing;

/// A load stands for its feeder if it has this share of the devices.
pub const WHOLE: f32 = 0.9;

/// The headroom that a load shows to obey.
#[derive(Clone, Copy, Debug, Default)]
pub struct Obeying {
    /// Of the devices that hold a command: those whose baselines are current, and the others.
    pub current: Swing,
    pub unsure: Swing,
    /// Of the counted devices that the load lacks, and which still run.
    pub unheard: Swing,
}

/// What the census and the votes say of one feeder's devices.
#[derive(Default)]
pub struct CountedDevices {
    /// Of the devices that the commands count, each once.
    pub claims: Claims,
    /// No more than this can push. It is more than they claim while the census may have devices twice.
    pub most: Swing,
    /// The devices that vote, unless there has been no count.
    pub voting: Option<f32>,
}

impl CountedDevices {
    pub fn counted(&self) -> Swing {
        self.claims.total().into()
    }

    /// The part of the counted headroom whose classes act slowly.
    pub fn slow(&self) -> Swing {
        let of = |class: Class| Swing::from(self.claims.headroom[class as usize]);
        of(Class::HeatPump) + of(Class::Charger)
    }

    /// How long devices say that they wait before they act, and their shares of the headroom.
    pub fn waits(&self) -> [(Duration, f32); 4] {
        let all_w = self.counted().size().max(1.0);
        let [half, one, two] = self.claims.waiting.map(|it| {
            (Duration::from_millis((it.watt_ms / it.headroom_w.max(1)) as u64), it.headroom_w as f32 / all_w)
        });
        [(Duration::ZERO, 1.0 - half.1 - one.1 - two.1), half, one, two]
    }

    pub fn longest_wait(&self) -> Duration {
        self.waits().into_iter().map(|it| it.0).max().unwrap_or_default()
    }

    /// The demand towards each limit by hellos alone, those of ended tickets included.
    pub fn claimed_w(&self) -> [f32; 2] {
        [0, 1].map(|side| SIGNS[side] * self.claims.baseline_w as f32 + self.claims.lapsed_w[side] as f32)
    }

    /// The number and the headroom of the counted seats that are quiet, or too new for the load.
    fn quiet(&self, Load { joined, .. }: &Load) -> (u32, Swing) {
        let seats = joined.quiet.seats + self.claims.seats.saturating_sub(joined.seats);
        (seats, Swing::from(joined.quiet.headroom) + (self.counted() - joined.counted.into()))
    }

    /// The quiet seats that would vote if they ran. Only a whole load has set the slow meters apart.
    pub fn quiet_voters(&self, load: &Load) -> u32 {
        let abstainers = if load.joined.is_whole { 0 } else { self.claims.abstaining_seats };
        self.quiet(load).0.saturating_sub(abstainers)
    }

    /// Takes the `share` of the region's quiet voters that vote, and the least and the most devices that vote by this
    /// feeder's own votes.
    pub fn voting_by(&self, load: &Load, share: f32, [least, most]: [f32; 2]) -> f32 {
        let voting = load.joined.voters as f32 + share * self.quiet_voters(load) as f32;
        voting.clamp(least, most)
    }

    /// The share of the quiet seats that run.
    fn running(&self, load: &Load) -> f32 {
        let (seats, voters) = (self.quiet(load).0 as f32, self.quiet_voters(load) as f32);
        let voting = self.voting.map_or(voters, |it| (it - load.joined.voters as f32).clamp(0.0, voters));
        (seats - voters + voting) / seats.max(1.0)
    }

    /// The headroom of slow meters that are taken to run only because their silence is short.
    pub fn awaited(&self, load: &Load) -> Swing {
        Swing::from(self.claims.abstaining).each(self.claims.abstaining_seats) * load.joined.awaited as f32
    }

    /// Whether the load has most of the devices that run.
    pub fn is_heard(&self, load: &Load) -> bool {
        let unheard = load.joined.telling.seats as f32 + self.running(load) * self.quiet(load).0 as f32;
        load.devices as f32 >= WHOLE * (load.devices as f32 + unheard)
    }

    /// What the seats that may have stopped would draw, and feed in.
    pub fn stopped_w(&self, load: &Load) -> [f32; 2] {
        let (Joined { quiet, gone, .. }, stopped) = (load.joined, 1.0 - self.running(load));
        [0, 1].map(|side| gone.demand_w[side] as f32 + stopped * quiet.demand_w[side] as f32)
    }

    /// The demand of the seats that are not heard, towards each limit. A seat that may have stopped counts only towards
    /// the limit that it adds to.
    pub fn unheard_w(&self, load: &Load) -> [f32; 2] {
        let (Joined { telling, quiet, .. }, stopped_w) = (load.joined, self.stopped_w(load));
        let net_w = |[draw_w, feed_w]: [i64; 2]| (draw_w - feed_w) as f32;
        let running_w = net_w(telling.demand_w) + self.running(load) * net_w(quiet.demand_w);
        [0, 1].map(|side| SIGNS[side] * running_w + stopped_w[side])
    }

    pub fn obeying(&self, load @ Load { quick, slow, joined, .. }: &Load) -> Obeying {
        let outdated = Swing::from(quick.outdated) + slow.outdated.into();
        Obeying {
            current: Swing::from(quick.headroom) + slow.headroom.into() - outdated,
            unsure: outdated.max(joined.unsure.into()),
            unheard: Swing::from(joined.telling.headroom) + self.quiet(load).1 * self.running(load),
        }
    }

    /// The counted headroom of the seats that are not heard. All of it may obey.
    pub fn unheard(&self, load @ Load { joined, .. }: &Load) -> Swing {
        self.quiet(load).1 + joined.telling.headroom.into() + joined.gone.headroom.into()
    }
}
