//! Takes the commands that devices have applied: one by one, or several for each of some neighbours.

use multiversion::multiversion;
use nordlicht_wire::CommandHead;

use super::commands::{NONE, Obedience};
use super::{Listing, Recorder};
use crate::Micros;
use crate::devices::Happening;

/// A device has applied a command.
#[derive(Clone, Copy)]
pub struct Obeyed {
    pub command: Listing,
    /// The time that the device was given. The recorder may be told up to 2 s later.
    pub now_us: u64,
    /// The activation after boost and feeder limits.
    pub order: i16,
}

/// One command, and what each of `N` devices has done with it.
#[repr(align(64))]
pub struct Turn<const N: usize> {
    pub command: Listing,
    /// When each applied it, since the turns' start. It is negative for a device that has not.
    pub after_us: [i32; N],
    pub orders: [i16; N],
}

impl Recorder {
    /// Names a command for a device and the others of its feeder. It reached the simulator's socket at `received_us`, and is
    /// in the record only if a device applies it.
    pub fn list(&mut self, device: usize, head: &CommandHead, received_us: u64) -> Listing {
        self.commands.list(self.watches[device].region, head, received_us as Micros)
    }

    /// `was_following` says whether the device was still following a command just before this one.
    #[inline(never)]
    pub fn applied(&mut self, device: usize, was_following: bool, obeyed: Obeyed) {
        let now = obeyed.now_us as Micros;
        self.observe(device, now, was_following);
        let watch = &mut self.watches[device];
        self.commands.applied(watch, obeyed);
        self.steps.applied(watch, now, obeyed.command.response);
        self.trace(device, now, Happening::Applied);
    }

    /// [`Self::applied`] for up to `N` devices, each of which has followed a command throughout. No device may apply commands in
    /// two lanes.
    pub fn applied_in_turns<const N: usize>(&mut self, devices: &[u32], start_us: u64, turns: &[Turn<N>]) {
        count_turns(self, devices, start_us, turns);
    }

    /// The row that a device follows, if its next command needs nothing but counting. Otherwise [`NONE`].
    #[inline(always)]
    fn plain_row(&self, device: u32) -> u32 {
        let watch = &self.watches[device as usize];
        if watch.timed() && !watch.traced && !self.steps.may_owe(watch) {
            watch.obedience.highest_followed()
        } else {
            NONE
        }
    }

    /// Stands for any calls of [`Self::acts`] with `responses` between two, the last of them at `at_us`. False if it has done
    /// nothing, since the device may have acted the wrong way.
    #[inline(always)]
    pub fn acts_within(&mut self, device: usize, responses: [i16; 2], at_us: u64, last: i16) -> bool {
        self.wrong_ways.acts_within(device, responses, at_us as Micros, last)
    }
}

#[inline(always)]
fn has_any<const N: usize>(after_us: &[i32; N]) -> bool {
    after_us.iter().fold(-1, |all, &us| all & us) >= 0
}

/// Most devices come to a command from the same one, and are counted together. Their watches are brought up to date at the end.
#[multiversion(targets = "simd")]
fn count_turns<const N: usize>(recorder: &mut Recorder, devices: &[u32], start_us: u64, turns: &[Turn<N>]) {
    let (mut rows, mut orders, mut is_ahead) = ([NONE; N], [0; N], [false; N]);
    rows.iter_mut().zip(devices).for_each(|(row, &device)| *row = recorder.plain_row(device));
    for turn in turns.iter().filter(|turn| has_any(&turn.after_us)) {
        let mut left_us = turn.after_us;
        // Rows are made in the order of their commands, and few devices have lost the last.
        let mut newest = -1;
        for lane in 0..N {
            newest = newest.max(if left_us[lane] >= 0 { rows[lane] as i32 } else { -1 });
        }
        let (from, mut together_us) = (newest as u32, [-1; N]);
        for lane in 0..N {
            together_us[lane] = if rows[lane] == from { left_us[lane] } else { -1 };
        }
        if from != NONE && recorder.commands.moved(from, turn.command, start_us as Micros, &together_us) {
            for lane in 0..N {
                let has_moved = together_us[lane] >= 0;
                rows[lane] = std::hint::select_unpredictable(has_moved, turn.command.row, rows[lane]);
                orders[lane] = std::hint::select_unpredictable(has_moved, turn.orders[lane], orders[lane]);
                left_us[lane] = std::hint::select_unpredictable(has_moved, -1, left_us[lane]);
                is_ahead[lane] |= has_moved;
            }
        }
        if !has_any(&left_us) {
            continue;
        }
        for (lane, &device) in devices.iter().enumerate().filter(|&(lane, _)| left_us[lane] >= 0) {
            if std::mem::take(&mut is_ahead[lane]) {
                recorder.watches[device as usize].obedience =
                    Obedience::following_highest(rows[lane], orders[lane]);
            }
            let now_us = start_us + left_us[lane] as u64;
            recorder.applied(
                device as usize,
                true,
                Obeyed { command: turn.command, now_us, order: turn.orders[lane] },
            );
            rows[lane] = recorder.plain_row(device);
        }
    }
    for (lane, &device) in devices.iter().enumerate().filter(|&(lane, _)| is_ahead[lane]) {
        recorder.watches[device as usize].obedience = Obedience::following_highest(rows[lane], orders[lane]);
    }
}

#[cfg(test)]
mod tests {
    use nordlicht_wire::{Epoch, Fence, Seat};
    use proptest::collection::vec;

    use super::*;
    use crate::recorder::{Setup, Watched};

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

    /// What happens first and to which device, and then commands: by how much each one's sequence is behind, who applies it, and the time between two.
    type Round = (u8, usize, Vec<(u64, u16, i32)>);

    fn record(rounds: &[Round], tells_together: bool) -> Vec<String> {
        let (mut recorder, devices) = (recorder(), Vec::from_iter(0..16));
        for (round, &(first, device, ref commands)) in (1..).zip(rounds) {
            let start_us = round * 299_999;
            match first {
                0 => recorder.step(start_us + 5000, 0, 50.0, 49.7),
                1 => recorder.tick(start_us, |_| true),
                2 => recorder.disturb(device, start_us, false),
                3 => recorder.powered_off(device, start_us),
                _ => {}
            }
            let turns = Vec::from_iter((0..).zip(commands).map(|(place, &(behind, who, gap_us))| {
                let after_us = |lane: usize| {
                    if who >> lane & 1 == 0 { -1 } else { 40_000 * place + gap_us * (lane as i32 * 7 % 16) }
                };
                Turn::<16> {
                    command: recorder.list(0, &head(6 * round + place as u64 - behind), start_us),
                    after_us: std::array::from_fn(after_us),
                    orders: std::array::from_fn(|lane| lane as i16 + place as i16),
                }
            }));
            if tells_together {
                recorder.applied_in_turns(&devices, start_us, &turns);
                continue;
            }
            for (lane, turn) in (0..16).flat_map(|lane| turns.iter().map(move |turn| (lane, turn))) {
                if let Ok(after_us) = u64::try_from(turn.after_us[lane]) {
                    let obeyed = Obeyed {
                        command: turn.command,
                        now_us: start_us + after_us,
                        order: turn.orders[lane],
                    };
                    recorder.applied(lane, true, obeyed);
                }
            }
        }
        let orders =
            format!("{:?}", Vec::from_iter(recorder.watches.iter().map(|watch| watch.obedience.order)));
        [vec![orders], rows(recorder)].concat()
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
                let command = recorder.list(device, &head(seq), 0);
                recorder.applied(device, true, Obeyed { command, now_us, order: 0 });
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
        fn commands_that_are_told_together_give_the_same_record(
            rounds in vec((0..12u8, 0..16usize, vec((0..12u64, 0xFFC0..=u16::MAX, 0..2000), 0..6)), 1..12),
        ) {
            let mut rounds = rounds;
            rounds.iter_mut().flat_map(|round| &mut round.2).for_each(|command| command.0 = command.0.saturating_sub(9));
            assert_eq!(record(&rounds, false), record(&rounds, true));
        }
    }
}
