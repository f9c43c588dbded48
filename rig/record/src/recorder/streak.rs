//! Counts together the devices that apply one command in the same way.
//!
//! Most of a feeder's devices have the same past. The first is recorded in full, and stands for those that follow.

use std::ops::Range;

use nordlicht_wire::CommandHead;

use super::{Applied, Recorder, Watch};
use crate::Micros;
use crate::devices::Happening;

/// Enough for a command and its repeat, and for the devices that have lost the one before either.
const OPEN: usize = 4;

struct Streak {
    /// Both are without the device's order.
    before: Watch,
    after: Watch,
    id: u32,
    /// Only devices that apply the command in this time are alike.
    within: Range<Micros>,
    head: CommandHead,
    received_us: u64,
    /// Whether they may answer an edge or change their activation, so that each one's time counts.
    is_timed: bool,
    /// When each follower applied it.
    times_us: Vec<u64>,
}

#[derive(Default)]
pub(super) struct Streaks {
    /// The newest is first.
    open: Vec<Streak>,
    /// Empty ones for `times_us`.
    spare: Vec<Vec<u64>>,
}

impl Watch {
    #[inline(always)]
    fn with_order(mut self, order: i16) -> Self {
        self.obedience.order = order;
        self
    }

    /// Whether the two differ at most in their orders.
    #[inline(always)]
    fn is_like(&self, other: &Self) -> bool {
        self.with_order(other.obedience.order) == *other
    }
}

/// The part of [`Applied`] that is each device's own.
#[derive(Clone, Copy)]
pub struct Obeyed {
    pub device: u32,
    pub now_us: u64,
    pub order: i16,
    pub was_following: bool,
}

impl Streak {
    /// Takes devices up to the first that is not alike. Returns their number.
    #[inline(always)]
    fn extend(&mut self, watches: &mut [Watch], all: &[Obeyed]) -> usize {
        let mut count = 0;
        for obeyed in all {
            let watch = &mut watches[obeyed.device as usize];
            if !(obeyed.was_following
                && watch.is_like(&self.before)
                && self.within.contains(&(obeyed.now_us as Micros)))
            {
                break;
            }
            *watch = self.after;
            (watch.obedience.order, count) = (obeyed.order, count + 1);
        }
        self.times_us.extend(all[..count].iter().map(|obeyed| obeyed.now_us));
        count
    }
}

impl Recorder {
    /// [`Self::applied_all`] for one.
    pub fn applied(&mut self, device: usize, applied: Applied<'_>) {
        let Applied { now_us, received_us, id, head, order, was_following } = applied;
        self.applied_all(
            (id, head, received_us),
            &[Obeyed { device: device as u32, now_us, order, was_following }],
        );
    }

    /// Devices have applied one command. Its id, head and time of arrival are as in [`Applied`].
    #[inline(never)]
    pub fn applied_all(&mut self, (id, head, received_us): (u32, &CommandHead, u64), mut all: &[Obeyed]) {
        while let Some(&Obeyed { device, now_us, order, was_following }) = all.first() {
            let mut open = self.streaks.open.iter_mut().filter(|streak| streak.id == id);
            let count = open
                .find_map(|streak| Some(streak.extend(&mut self.watches, all)).filter(|&count| count > 0));
            if count.is_none() {
                self.begin_streak(
                    device as usize,
                    Applied { now_us, received_us, id, head, order, was_following },
                );
            }
            all = &all[count.unwrap_or(1)..];
        }
    }

    #[cold]
    fn begin_streak(&mut self, device: usize, applied: Applied<'_>) {
        let Applied { now_us, received_us, id, head: &head, was_following, .. } = applied;
        let (now, before) = (now_us as Micros, self.watches[device].with_order(0));
        self.observe(device, now, was_following);
        let after = self.count_applied(self.watches[device], &applied, 1);
        self.watches[device] = after;
        self.trace(device, now, Happening::Applied);
        if !was_following || before.traced {
            return;
        }
        self.end_streaks_beyond(OPEN - 1);
        let is_timed =
            self.steps.may_owe(&before) || self.commands.activation(&before) != Some(head.response);
        let (within, times_us) =
            (self.steps.unchanged_around(before.region, now), self.streaks.spare.pop().unwrap_or_default());
        self.streaks
            .open
            .insert(0, Streak { before, after, id, within, head, received_us, is_timed, times_us });
    }

    /// Call it before an edge opens or is forgotten, and before a command's row is read.
    pub(super) fn end_streaks(&mut self) {
        self.end_streaks_beyond(0);
    }

    fn end_streaks_beyond(&mut self, kept: usize) {
        while self.streaks.open.len() > kept
            && let Some(mut streak) = self.streaks.open.pop()
        {
            self.count_followers(&mut streak);
            streak.times_us.clear();
            self.streaks.spare.push(streak.times_us);
        }
    }

    fn count_followers(&mut self, streak: &mut Streak) {
        let Streak { before, ref head, received_us, id, is_timed, ref mut times_us, .. } = *streak;
        if times_us.is_empty() {
            return;
        }
        let (earliest_us, latest_us) =
            times_us.iter().fold((u64::MAX, 0), |(a, b), &at| (a.min(at), b.max(at)));
        self.commands.followed(&before, latest_us as Micros);
        let mut count = |now_us, devices: usize| {
            let applied = Applied { now_us, received_us, id, head, order: 0, was_following: true };
            self.count_applied(before, &applied, devices as u32);
        };
        if is_timed {
            times_us.sort_unstable();
            times_us.chunk_by(u64::eq).for_each(|same| count(same[0], same.len()));
        } else {
            count(earliest_us, 0);
            count(latest_us, times_us.len());
        }
    }

    fn count_applied(&mut self, mut watch: Watch, applied: &Applied<'_>, devices: u32) -> Watch {
        self.part.summary.applied += u64::from(devices);
        self.commands.applied(&mut watch, applied, devices);
        if devices > 0 {
            self.steps.applied(&mut watch, applied.now_us as Micros, applied.head.response, devices);
        }
        watch
    }
}

#[cfg(test)]
mod tests {
    use nordlicht_wire::{Epoch, Fence, Seat};
    use proptest::collection::vec;

    use super::*;
    use crate::recorder::{Setup, Watched};

    /// A command's sequence, the devices that apply it, the time between two, and what happens first.
    type Round = (u64, u16, u64, u8);

    fn recorder() -> Recorder {
        let watched = |index| Watched {
            seat: Seat { feeder: index as u16 / 12, index },
            zone: 0,
            trip_us: 0,
            settling_ms: 0,
        };
        Recorder::new(Setup {
            name: String::new(),
            host: String::new(),
            seed: 1,
            regions: 1,
            trace_one_in: 8,
            keeps_frequency: false,
            zones: 1,
            meter_delay_us: 0,
            devices: (0..16).map(watched).collect(),
        })
    }

    fn head(seq: u64) -> CommandHead {
        let fence = Fence { epoch: Epoch(1), seq };
        CommandHead { fence, response: seq as i16 % 2 * 1000, ..CommandHead::default() }
    }

    /// With an id for each call, there is no streak.
    fn record(rounds: &[Round], ids_differ: bool) -> Vec<String> {
        let mut recorder = recorder();
        for (round, &(seq, devices, gap_us, first)) in (1..).zip(rounds) {
            let received_us = round * 300_000;
            match first {
                0 => recorder.step(received_us + 5000, 0, 50.0, 49.7),
                1 => recorder.tick(received_us, |_| true),
                2 => recorder.disturb(seq as usize, received_us, false),
                _ => {}
            }
            let head = &head(seq);
            for device in (0..16).filter(|device| devices >> device & 1 != 0) {
                let (now_us, id) =
                    (received_us + gap_us * (device * 7 % 16), 16 * round + device * u64::from(ids_differ));
                let was_following = first != 3 || device % 3 != 2;
                recorder.applied(
                    device as usize,
                    Applied {
                        now_us,
                        received_us,
                        id: id as u32,
                        head,
                        order: device as i16 % 3,
                        was_following,
                    },
                );
            }
        }
        rows(recorder)
    }

    fn rows(recorder: Recorder) -> Vec<String> {
        let part = recorder.into_part(1 << 40);
        let mut rows = vec![format!("{:?}", (part.summary, part.reversions))];
        rows.extend(part.commands.iter().map(|row| format!("{row:?}")));
        rows.extend(part.events.iter().map(|row| format!("{row:?}")));
        rows.extend(part.shifts.iter().map(|row| format!("{row:?}")));
        rows.extend(part.responses.iter().map(|row| format!("{row:?}")));
        rows.sort();
        rows
    }

    /// When a device applies a command, and its sequence.
    type Stamp = (u64, usize, u64);

    /// The record of steps at these times, if each device's commands are told only at every so many milliseconds.
    fn told_every(ms: u64, steps_ms: &[u64], stamps: &[Stamp]) -> Vec<String> {
        let (mut recorder, mut untold) = (recorder(), stamps.to_vec());
        untold.sort_unstable();
        for now_ms in 0..2500 {
            if let Some(step) = steps_ms.iter().position(|&at_ms| at_ms == now_ms) {
                let hz = |step: usize| [50.0, 49.7][step % 2];
                recorder.step(1000 * now_ms, 0, hz(step), hz(step + 1));
            }
            let is_told = |&mut (at_us, device, _): &mut Stamp| {
                at_us < 1000 * now_ms && (now_ms + 13 * device as u64).is_multiple_of(ms)
            };
            for (now_us, device, seq) in untold.extract_if(.., is_told) {
                let (head, id) = (&head(seq), seq as u32);
                recorder.applied(
                    device,
                    Applied { now_us, received_us: 0, id, head, order: 0, was_following: true },
                );
            }
            recorder.tick(1000 * now_ms, |_| true);
        }
        assert_eq!(untold, []);
        rows(recorder)
    }

    proptest::proptest! {
        #![proptest_config(proptest::test_runner::Config {
            cases: 64,
            rng_seed: proptest::test_runner::RngSeed::Fixed(1),
            ..Default::default()
        })]

        #[test]
        fn commands_that_are_told_late_give_the_same_record(
            steps_ms in vec(0..1500u64, 1..5),
            sent in vec((0..2000u64, vec(0..40u64, 16)), 1..20),
        ) {
            let (mut steps_ms, mut sent) = (steps_ms, sent);
            steps_ms.sort_unstable();
            sent.sort_unstable();
            let copies = |(seq, (sent_ms, trips_ms)): (u64, (u64, Vec<u64>))| {
                trips_ms.into_iter().enumerate().map(move |(device, ms)| (1000 * (sent_ms + ms), device, seq))
            };
            let stamps = Vec::from_iter((1..).zip(sent).flat_map(copies));
            assert_eq!(told_every(1, &steps_ms, &stamps), told_every(240, &steps_ms, &stamps));
        }
    }

    proptest::proptest! {
        #[test]
        fn streaks_change_nothing_in_the_record(
            rounds in vec((0..8u64, 0xFFF0..=u16::MAX, 0..2u64, 0..6u8), 1..12),
        ) {
            let rounds = Vec::from_iter(rounds.into_iter().map(|(seq, who, gap, first)| (seq, who, 900 * gap, first)));
            assert_eq!(record(&rounds, false), record(&rounds, true));
        }
    }
}
