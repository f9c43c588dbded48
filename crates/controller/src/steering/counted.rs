//! A feeder's counted devices, held against its load: which of them obey, and what the unheard ones would draw.
//!
//! The gateway has [joined](nordlicht_core::loads::join) readings and hellos seat by seat, so no device is in two sums.
//! Votes are all that the controller adds.

use std::time::Duration;

use nordlicht_core::message::census::Claims;
use nordlicht_core::message::control::{Holding, Joined, Load};
use nordlicht_wire::{Class, Meter};

use super::SIGNS;
use super::swing::{Swing, Ways};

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

/// How long some devices say that they wait before they act, and their share of one direction's headroom.
/// The first do not wait.
pub type Waits = [(Duration, f32); 4];

/// What the census and the votes say of one feeder's devices.
#[derive(Default)]
pub struct CountedDevices {
    /// Of the devices that the commands count, each once. [`Self::set_claims`] changes them.
    pub claims: Claims,
    /// `None` if no device waits.
    waits: Option<Ways<Waits>>,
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

    pub fn waits(&self) -> &Ways<Waits> {
        const PROMPT: Waits =
            [(Duration::ZERO, 1.0), (Duration::ZERO, 0.0), (Duration::ZERO, 0.0), (Duration::ZERO, 0.0)];
        self.waits.as_ref().unwrap_or(&Ways { up: PROMPT, down: PROMPT })
    }

    pub fn set_claims(&mut self, claims: &Claims) {
        self.claims = *claims;
        let some_wait = (claims.waiting, claims.waiting_tilt_w) != Default::default();
        self.waits = some_wait.then(|| self.claimed_waits());
    }

    fn claimed_waits(&self) -> Ways<Waits> {
        let waiting = self.claims.waiting().map(|(wait, headroom)| (wait, Swing::from(headroom)));
        // A relay of 0.6.0 states half of the waiting headroom for each direction, which may be more than there is.
        let all = self.counted().max(waiting.iter().map(|it| it.1).sum());
        Ways::new(|way| {
            let [half, one, two] = waiting.map(|(wait, part)| (wait, part.share_of(all).towards(way)));
            [(Duration::ZERO, 1.0 - half.1 - one.1 - two.1), half, one, two]
        })
    }

    /// The part of the counted headroom whose answer to an activation shows late: it waits, or has slow meters.
    pub fn late(&self) -> Swing {
        self.counted().min(self.waiting() + self.claims.abstaining.into())
    }

    /// The headroom that may go on giving an old activation for a while: it waits, its class acts slowly, or it is oversized.
    pub fn slow_to_let_go(&self) -> Swing {
        self.counted().min(self.waiting() + self.slow()) + self.claims.outgrown.into()
    }

    fn waiting(&self) -> Swing {
        self.claims.waiting().into_iter().map(|(_, headroom)| headroom.into()).sum()
    }

    /// For so much longer than the others, the slowest meter may show the past.
    pub fn meter_gap(&self) -> Duration {
        Duration::from_millis(if self.claims.abstaining_seats > 0 { Meter::Slower.gap_ms() } else { 0 })
    }

    pub fn longest_wait(&self, way: f32) -> Duration {
        let waits = self.waits().towards(way).into_iter().filter(|(_, share)| *share > 0.0);
        waits.map(|(wait, _)| wait).max().unwrap_or_default()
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

    pub fn obeying(&self, load: &Load) -> Obeying {
        let ([quick, slow], joined) = (self.within_claims(load), &load.joined);
        let outdated = Swing::from(quick.outdated) + slow.outdated.into();
        Obeying {
            current: Swing::from(quick.headroom) + slow.headroom.into() - outdated,
            unsure: outdated.max(joined.unsure.into()),
            unheard: Swing::from(joined.telling.headroom) + self.quiet(load).1 * self.running(load),
        }
    }

    /// What the heard devices have claimed beyond their reports. They may have it back at any moment, and act on it at once.
    pub fn withheld(&self, load: &Load) -> Swing {
        let Obeying { current, unsure, .. } = self.obeying(load);
        heard_claims(load) - current - unsure - load.idle.into()
    }

    /// What the load's quick and slow devices hold, with no more headroom than they have claimed.
    /// A device reports a rise before it has a ticket for that.
    #[inline]
    pub fn within_claims(&self, load: &Load) -> [Holding; 2] {
        let mut holdings = [load.quick, load.slow];
        let reported = Swing::from(load.quick.headroom) + load.slow.headroom.into();
        if load.joined.is_whole {
            let moved = self.claims.departing.beyond(self.claims.outgrown);
            let claimed = heard_claims(load) + moved.into();
            if !reported.exceeds(claimed).any() {
                return holdings;
            }
            let covered = reported.min(claimed).share_of(reported);
            for Holding { headroom, outdated, .. } in &mut holdings {
                [*headroom, *outdated] = [*headroom, *outdated].map(|it| (Swing::from(it) * covered).into());
            }
        }
        holdings
    }

    /// The counted headroom of the seats that are not heard. All of it may obey.
    pub fn unheard(&self, load @ Load { joined, .. }: &Load) -> Swing {
        self.quiet(load).1 + joined.telling.headroom.into() + joined.gone.headroom.into()
    }
}

/// The claims of the seats that are heard, by the gateway's copy of the register.
fn heard_claims(Load { joined, .. }: &Load) -> Swing {
    let unheard = [joined.telling, joined.quiet, joined.gone].into_iter().map(|it| it.headroom).sum();
    joined.counted.beyond(unheard).into()
}

#[cfg(test)]
mod tests {
    use nordlicht_core::message::power::Headroom;
    use nordlicht_wire::{Claim, Wait};
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn the_waits_are_those_of_the_latest_claims() {
        let (mut rng, mut devices) = (SmallRng::seed_from_u64(1), CountedDevices::default());
        for _ in 0..200 {
            let mut claims = Claims::default();
            for _ in 0..rng.random_range(0..3) {
                let claim = Claim { wait: Wait::ALL[rng.random_range(0..4)], ..Claim::default() };
                let headroom =
                    Headroom { up_w: rng.random_range(0..9000), down_w: rng.random_range(0..9000) };
                claims.headroom[0] += headroom;
                claims.add_waiting(&claim, headroom);
            }
            devices.set_claims(&claims);
            assert_eq!(*devices.waits(), devices.claimed_waits());
        }
    }
}
