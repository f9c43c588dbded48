//! Takes the commands that a device has applied, one or several at a time.

use nordlicht_wire::CommandHead;

use super::{Listing, Recorder};
use crate::Micros;
use crate::devices::Happening;

/// A device has applied a command.
#[derive(Clone, Copy, Default)]
pub struct Obeyed {
    pub command: Listing,
    /// The time that the device was given. The recorder may be told up to 2 s later.
    pub now_us: u64,
    /// The activation after boost and feeder limits.
    pub order: i16,
}

impl Obeyed {
    #[inline(always)]
    pub fn response(&self) -> i16 {
        self.command.response
    }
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
        if !was_following {
            self.observe(device, now, false);
        }
        let watch = &mut self.watches[device];
        self.part.summary.applied += 1;
        self.commands.applied(watch, was_following, &[obeyed]);
        self.steps.applied(watch, now, obeyed.response());
        self.trace(device, now, Happening::Applied);
    }

    /// [`Self::applied`] for each, for a device that has followed a command throughout.
    #[inline(never)]
    pub fn applied_all(&mut self, device: usize, all: &[Obeyed]) {
        let watch = &mut self.watches[device];
        if watch.traced || self.steps.may_owe(watch) {
            std::hint::cold_path();
            all.iter().for_each(|&obeyed| self.applied(device, true, obeyed));
        } else {
            self.part.summary.applied += all.len() as u64;
            self.commands.applied(watch, true, all);
        }
    }

    /// [`Self::acts`] for each command that changes the response that a device acts on. The device has overruled none,
    /// and all lie between the two `responses`.
    #[inline(always)]
    pub fn acts_on_all(&mut self, device: usize, responses: [i16; 2], all: &[Obeyed]) {
        self.wrong_ways.acts_all(
            device,
            responses,
            all.iter().map(|obeyed| (obeyed.now_us as Micros, obeyed.response())),
        );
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

    /// A device, what happens to it first, and the commands that it then applies: each one's sequence, and the time before it.
    type Visit = (usize, u8, Vec<(u64, u64)>);

    fn record(visits: &[Visit], tells_together: bool) -> Vec<String> {
        let (mut recorder, mut now_us) = (recorder(), 0);
        for &(device, first, ref commands) in visits {
            match first {
                0 => recorder.step(now_us + 5000, 0, 50.0, 49.7),
                1 => recorder.tick(now_us, |_| true),
                2 => recorder.disturb(device, now_us, false),
                3 => recorder.powered_off(device, now_us),
                _ => {}
            }
            let all = Vec::from_iter(commands.iter().map(|&(seq, pause_us)| {
                let command = recorder.list(device, &head(seq), now_us);
                now_us += pause_us;
                Obeyed { command, now_us, order: seq as i16 }
            }));
            if tells_together {
                recorder.applied_all(device, &all);
            } else {
                all.into_iter().for_each(|obeyed| recorder.applied(device, true, obeyed));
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
            visits in vec((0..16usize, 0..24u8, vec((0..8u64, 0..30_000u64), 0..6)), 1..60),
        ) {
            assert_eq!(record(&visits, false), record(&visits, true));
        }
    }
}
