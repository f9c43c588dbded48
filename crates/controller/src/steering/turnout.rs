//! A feeder's counted devices, held against a load: which of them obey, and what those draw that the load lacks.

use std::time::Duration;

use nordlicht_core::Mono;
use nordlicht_core::message::census::Claims;
use nordlicht_core::message::control::{Load, Silent};
use nordlicht_wire::{Class, Meter, WINDOW_MS};

use super::SIGNS;
use super::lasting::Lasting;
use super::swing::Swing;
use super::uncounted::Uncounted;

/// A load stands for its feeder if it has this share of the devices.
pub const WHOLE: f32 = 0.9;
/// Devices without a current report are taken to have at most so many times the feeder's mean headroom.
const LARGEST: f32 = 4.0;

/// A device that lacks acks because it is not heard has a newest reading at least so much older than the others'.
const UNHEARD_MS: f32 = 600.0;

/// A device that runs has told its relays that it lacks acks within so many seconds of becoming silent.
const TELLING_S: usize = 6;

/// What hellos say of a demand that a load is too old or too new to have. Watts are drawn.
#[derive(Clone, Copy)]
pub struct Claimed {
    /// By all of them, of which those of devices that are heard may be 20 s old.
    all_w: f32,
    /// By those that are current, and the share of the devices that sent them.
    told_w: f32,
    share: f32,
}

impl Claimed {
    /// The demand towards a limit, where the load shows `shown_w`. Those that tell may be larger than the rest, and the
    /// rest's hellos may be old, so a rise counts only as far as both show it.
    pub fn demand_w(self, sign: f32, shown_w: f32) -> f32 {
        (sign * self.told_w + (1.0 - self.share) * shown_w).min(sign * self.all_w).max(shown_w)
    }
}

/// The headroom that a load shows to obey.
#[derive(Clone, Copy, Debug, Default)]
pub struct Obeying {
    /// Of the devices that hold a command: those whose baselines are current, and the others.
    pub current: Swing,
    pub unsure: Swing,
    /// Of the counted devices that the load lacks, and which still run.
    pub unheard: Swing,
}

#[derive(Default)]
pub struct Turnout {
    /// Of the devices that the commands count, each once.
    pub claims: Claims,
    /// No more than this can push. It is more than they claim while the census may have devices twice.
    pub most: Swing,
    pub uncounted: Uncounted,
    /// Those of which no reading, vote or hello shows that they run. The others that are not heard still get commands.
    stopped: f32,
    /// Those that no load has had for longer than any meter takes.
    strangers: u32,
    estranged: Lasting<u32>,
    /// Those that don't vote, and have said of late that they lack acks. The hello that ends that may overtake the load.
    unacked_abstainers: u32,
    lately_unacked: Lasting<u32>,
    /// The silent ones that don't say so.
    speechless: Lasting<u32, { TELLING_S + 1 }>,
}

impl Turnout {
    pub fn counted(&self) -> Swing {
        self.claims.total().into()
    }

    pub fn has_outsized(&self) -> bool {
        Swing::from(self.claims.outsized).size() > 0.0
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

    /// A new gateway has yet to hear of many devices. And a load keeps the last readings of those that have just gone
    /// unheard, which shows in their `age`.
    pub fn claimed(&self, load: &Load, age: Duration) -> Option<Claimed> {
        let Claims { seats, baseline_w, .. } = self.claims;
        let (unacked_seats, unacked_baseline_w) = self.telling(load);
        let (all_w, told_w) = (baseline_w as f32, unacked_baseline_w as f32);
        if !self.is_known(load) {
            return Some(Claimed { all_w, told_w: all_w, share: 1.0 });
        }
        let kept = unacked_seats.saturating_sub(self.unheard(load));
        let aged_ms = (age.as_millis() as f32 - WINDOW_MS as f32) * load.devices as f32;
        let share = unacked_seats as f32 / seats.max(1) as f32;
        (kept > 0 && aged_ms >= UNHEARD_MS * kept as f32).then_some(Claimed { all_w, told_w, share })
    }

    pub fn unheard(&self, load: &Load) -> u32 {
        self.claims.seats.saturating_sub(load.devices)
    }

    /// Call it with each census that has devices which don't vote.
    pub fn follow_abstainers(&mut self, now: Mono, load: &Load) {
        let awaited = Duration::from_millis(Silent::awaited_ms(Meter::Slower) - Load::HEARD_MS);
        let strangers = self.unheard(load).saturating_sub(load.silent.devices);
        self.strangers = self.estranged.note(now, strangers, awaited, u32::min);
        self.unacked_abstainers =
            self.lately_unacked.note(now, self.claims.unacked_abstainers, Duration::from_secs(1), u32::max);
    }

    /// Those that run without voting: all but the overdue ones, unless their hellos say that they lack acks.
    pub fn running_abstainers(&self, load: &Load) -> f32 {
        let abstaining_seats = self.claims.abstaining_seats;
        // A load keeps them long after their tickets have ended.
        let overdue = load.silent.overdue.min(self.unheard(load).saturating_sub(load.silent.awaited));
        let in_time = abstaining_seats.saturating_sub(overdue + self.strangers);
        abstaining_seats.min(in_time + self.unacked_abstainers) as f32
    }

    /// `votes` has the least and the most devices that vote, by the feeder's own votes. Within those, the unheard ones
    /// run by `share`, which is the region's.
    pub fn on_votes(&mut self, load: &Load, share: f32, votes: [f32; 2]) {
        let (heard, unheard) = (load.devices as f32, self.unheard(load) as f32);
        let running = votes.map(|voting| voting + self.running_abstainers(load));
        let [least, most] = running.map(|running| ((running - heard) / unheard.max(1.0)).clamp(0.0, 1.0));
        self.stopped = unheard * (1.0 - share.clamp(least, most));
    }

    /// Call it after [`Self::on_votes`]. While the votes through one relay are only guessed, hellos must bear them out.
    pub fn on_hellos(&mut self, now: Mono, load: &Load, lacks_a_relay: bool) {
        let silent = self.unheard(load).min(load.silent.devices);
        let speechless = silent.saturating_sub(self.claims.unacked_seats);
        let lasting = self.speechless.note(now, speechless, Duration::from_secs(1), u32::min);
        if lacks_a_relay {
            self.stopped = self.stopped.max(lasting as f32);
        }
    }

    /// The headroom of slow meters that are taken to run only because their silence is short.
    pub fn awaited(&self, load: &Load) -> Swing {
        Swing::from(self.claims.abstaining).each(self.claims.abstaining_seats) * load.silent.awaited as f32
    }

    /// Whether the load has most of the devices that run.
    pub fn is_heard(&self, load: &Load) -> bool {
        load.devices as f32 >= WHOLE * (self.claims.seats as f32 - self.stopped)
    }

    /// Whether its gateway has heard most of the counted devices, if only some minutes ago, and believes them.
    pub fn is_known(&self, load: &Load) -> bool {
        let silent = load.silent.devices.saturating_sub(self.uncounted.silent);
        (load.devices + silent) as f32 >= WHOLE * self.claims.seats as f32 && !self.lacks_outsized(load)
    }

    /// A gateway believes an outsized device's power only once it has its report.
    fn lacks_outsized(&self, load: &Load) -> bool {
        let reported = [load.quick.headroom, load.slow.headroom, load.idle, load.silent.headroom];
        self.has_outsized()
            && load.unsure > 0
            && (self.counted() - reported.into_iter().map(Swing::from).sum()).size()
                >= WHOLE * Swing::from(self.claims.outsized).size()
    }

    /// The demand of the devices that a load lacks, towards the limits on drawing and on feeding in.
    pub fn unheard_w(&self, load: &Load) -> [f32; 2] {
        let [draw_w, feed_w] = self.told_or_last_w(load);
        let [running_w, all_w] = [self.running_unheard(load), self.unheard(load) as f32]
            .map(|unheard| self.strangers_w(load, unheard));
        [draw_w + running_w.max(all_w), feed_w - running_w.min(all_w)]
    }

    /// Numbers don't show which devices a load lacks, if its gateway has never heard some, or hears as many without a ticket.
    /// Hellos then do. This is the most that it may lack towards a limit, and the whole demand by the census.
    pub fn overlooked_w(&self, at: Mono, load: &Load, side: usize) -> Option<[f32; 2]> {
        let (Self { claims, uncounted, .. }, unheard) = (self, self.unheard(load));
        let has_strangers = unheard > load.silent.devices.saturating_sub(uncounted.silent);
        let hears_ticketless = Swing::from(load.idle).size() > 0.0 && claims.unacked_seats > unheard;
        let is_doubtful =
            has_strangers || hears_ticketless || uncounted.silent > 0 || uncounted.unseen.has_had_any(at);
        let silent_w = match has_strangers {
            true => [load.silent.draw_w, load.silent.feed_w][side] as f32,
            false => uncounted.silent_w(load.silent)[side],
        };
        let [told_w, all_w] =
            [claims.unacked_baseline_w, claims.baseline_w].map(|it| SIGNS[side] * it as f32);
        let most_w = [told_w + silent_w, all_w + uncounted.lapsed_w()[side]];
        (is_doubtful && claims.unacked_seats > 0 && most_w[0] > 0.0)
            .then_some(most_w.map(|it| it + uncounted.unseen.demand_w(at)[side]))
    }

    /// The unseen demand that a load or the census may have too, and the whole demand by the census.
    pub fn doubt_w(&self, at: Mono, load: &Load, side: usize) -> Option<[f32; 2]> {
        let [twice_w, uncounted_w] = self.uncounted.unseen.doubt_w(at, load, side)?;
        Some([twice_w, SIGNS[side] * self.claims.baseline_w as f32 + uncounted_w])
    }

    /// What those that are taken for stopped last drew, and fed in.
    pub fn stopped_w(&self, load: &Load) -> [f32; 2] {
        let share = (self.stopped / load.silent.devices.max(1) as f32).min(1.0);
        [load.silent.draw_w, load.silent.feed_w].map(|watts| share * watts as f32)
    }

    /// Of the last few `unheard` that a new gateway has yet to hear. They may be unlike the others, and hellos may be
    /// old, so they count at the mean only as far as the claims have demand that the load lacks.
    fn strangers_w(&self, load: &Load, unheard: f32) -> f32 {
        if !self.is_known(load) {
            return 0.0;
        }
        let Claims { seats, baseline_w, unacked_seats, .. } = self.claims;
        let silent = load.silent.devices.saturating_sub(self.uncounted.silent);
        let strangers = (unheard - silent.max(unacked_seats) as f32).max(0.0);
        let by_mean_w = strangers * baseline_w as f32 / seats.max(1) as f32;
        let heard_w = load.power_w + load.quick.delivered_w + load.slow.delivered_w;
        let lacking_w =
            (baseline_w - heard_w) as f32 - (load.silent.draw_w as f32 - load.silent.feed_w as f32);
        lacking_w.clamp(by_mean_w.min(0.0), by_mean_w.max(0.0))
    }

    /// Those that run say theirs in hellos, once they miss their acks. The others count as they were last heard. One
    /// that has stopped may be off or only offline, so it counts where it adds to the load, and not where it takes from it.
    fn told_or_last_w(&self, load: &Load) -> [f32; 2] {
        let (unacked_seats, unacked_baseline_w) = self.telling(load);
        let (running, unacked) = (self.running_unheard(load), unacked_seats as f32);
        let share = |devices: f32| (devices / load.silent.devices.max(1) as f32).min(1.0);
        let [draw_w, feed_w] = [load.silent.draw_w, load.silent.feed_w].map(|watts| watts as f32);
        let [told_w, last_w] = [running.min(unacked), 0.0].map(|telling| {
            let told_w = unacked_baseline_w as f32 * telling / unacked.max(1.0);
            let (adding, taking) = (1.0 - share(telling), share(running) - share(telling));
            [told_w + adding * draw_w - taking * feed_w, -told_w + adding * feed_w - taking * draw_w]
        });
        if WHOLE * unacked > running {
            // Devices that are heard lack acks too, so the hellos show only the mean of both kinds.
            return [0, 1].map(|side| told_w[side].max(last_w[side]));
        }
        // Those whose baselines have changed tell first, and may have been far from the mean all along. So their word
        // is a change only as far as the others' last hellos bear that out.
        let Claims { seats, baseline_w, .. } = self.claims;
        let quiet_w = (baseline_w - unacked_baseline_w) as f32 / (seats - unacked_seats).max(1) as f32;
        let off_w = (running - unacked).max(0.0) * quiet_w
            - (share(running) - share(unacked)).max(0.0) * (draw_w - feed_w);
        // They may also be devices that are heard, beside silent ones that say nothing. A true fall shows in the census too.
        let lacking_w = (baseline_w - load.power_w - load.quick.delivered_w - load.slow.delivered_w) as f32;
        [0, 1].map(|side| {
            let (sign, told_w, last_w) = (SIGNS[side], told_w[side], last_w[side]);
            let word_w = (told_w + sign * off_w).clamp(told_w.min(last_w), told_w.max(last_w));
            word_w.max(last_w.min(sign * lacking_w))
        })
    }

    /// The devices whose word stands for what a load lacks, and their demand.
    ///
    /// Sums can be set against each other only by their means, which are far off among unlike devices. So those that say
    /// nothing new are left out, unless the gateway lacks the demand of many, or of some once all have told.
    fn telling(&self, load: &Load) -> (u32, i64) {
        let Claims { unacked_seats, unacked_baseline_w, steady_seats, steady_baseline_w, .. } = self.claims;
        let known = load.silent.devices - load.silent.unsure.min(load.silent.devices);
        let is_needed = (known as f32) < WHOLE * self.unheard(load) as f32;
        let is_exact = load.silent.awaited == 0 && unacked_seats == self.unheard(load);
        if is_needed || is_exact && known < unacked_seats {
            (unacked_seats, unacked_baseline_w)
        } else {
            (unacked_seats - steady_seats, unacked_baseline_w - steady_baseline_w)
        }
    }

    /// Devices for which the load has no current report share the counted headroom that it doesn't account for.
    pub fn obeying(&self, load: &Load) -> Obeying {
        let outdated = Swing::from(load.quick.outdated) + load.slow.outdated.into();
        let current = Swing::from(load.quick.headroom) + load.slow.headroom.into() - outdated;
        let (unheard, rest) = (self.unheard(load), self.counted() - current - load.idle.into());
        let silent = unheard.min(load.silent.devices);
        let of_silent = rest.min(Swing::from(load.silent.headroom).each(load.silent.devices) * silent as f32);
        // Of some silent ones it may have only a reading, as from its log.
        let (strangers, rest) = (unheard - silent + silent.min(load.silent.unsure), rest - of_silent);
        // The rest may also have the claims of devices that have just run empty, or have a fault.
        let each = rest.each(load.unsure + strangers).min(self.counted().each(self.claims.seats) * LARGEST);
        let unsure = outdated.max(each * load.unsure as f32);
        let unsure = if self.lacks_outsized(load) { unsure.max(self.claims.outsized.into()) } else { unsure };
        let of_strangers = (rest - unsure).min(each * strangers as f32);
        Obeying {
            current,
            unsure,
            unheard: (of_silent + of_strangers).each(unheard) * self.running_unheard(load),
        }
    }

    fn running_unheard(&self, load: &Load) -> f32 {
        (self.unheard(load) as f32 - self.stopped).max(0.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn devices_that_go_offline_before_a_new_gateway_has_heard_them_keep_their_demand() {
        let mut turnout = Turnout::default();
        (turnout.claims.seats, turnout.claims.baseline_w) = (100, 200_000);
        let load = Load { devices: 93, power_w: 186_000, ..Load::default() };
        turnout.on_votes(&load, 0.0, [50.0; 2]);
        assert_eq!(turnout.unheard_w(&load), [14_000.0, 0.0]);
    }

    #[test]
    fn silent_devices_that_say_so_do_not_pass_for_one_that_a_new_gateway_has_yet_to_hear() {
        let claims = Claims {
            seats: 12,
            baseline_w: 36_000,
            unacked_seats: 3,
            unacked_baseline_w: 9000,
            ..Claims::default()
        };
        let silent = Silent { devices: 3, draw_w: 9000, ..Silent::default() };
        let load = Load { devices: 8, power_w: 24_000, silent, ..Load::default() };
        assert_eq!(Turnout { claims, ..Turnout::default() }.unheard_w(&load)[0], 12_000.0);
        let claims = Claims { steady_seats: 3, steady_baseline_w: 9000, ..claims };
        assert_eq!(Turnout { claims, ..Turnout::default() }.unheard_w(&load)[0], 12_000.0);
    }

    #[test]
    fn heard_devices_that_lack_acks_do_not_speak_for_silent_ones() {
        let silent = Silent { devices: 6, draw_w: 42_000, ..Silent::default() };
        let load = Load { devices: 10, silent, ..Load::default() };
        let unheard_w = |baseline_w| {
            let claims = Claims { seats: 16, baseline_w, unacked_seats: 6, ..Claims::default() };
            Turnout { claims, ..Turnout::default() }.unheard_w(&load)[0]
        };
        assert_eq!([unheard_w(42_000), unheard_w(0)], [42_000.0, 0.0]);
    }

    #[test]
    fn a_load_without_an_outsized_devices_report_does_not_stand_for_its_feeder() {
        let mut turnout = Turnout::default();
        (turnout.claims.seats, turnout.claims.outsized.down_w) = (20, 300_000);
        turnout.claims.headroom[Class::Solar as usize] = turnout.claims.outsized;
        let mut load = Load { devices: 20, unsure: 1, ..Load::default() };
        assert!(!turnout.is_known(&load));
        assert_eq!(turnout.obeying(&load).unsure.down, 300_000.0);
        load.quick.headroom = turnout.claims.outsized;
        assert!(turnout.is_known(&load));
    }

    #[test]
    fn running_devices_that_a_gateway_knows_only_from_its_log_obey_with_their_claims() {
        let mut turnout = Turnout::default();
        (turnout.claims.seats, turnout.claims.headroom[0].up_w) = (8, 24_000);
        let load = Load { silent: Silent { devices: 8, unsure: 8, ..Silent::default() }, ..Load::default() };
        assert_eq!(turnout.obeying(&load).unheard.up, 24_000.0);
    }
}
