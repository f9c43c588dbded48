//! Counts together the devices that apply one command in the same way, one after another.
//!
//! Most of a feeder's devices have the same past. The first is recorded in full, and stands for those that follow.

use nordlicht_wire::CommandHead;

use super::{Applied, Recorder, Watch};
use crate::Micros;
use crate::devices::Happening;

pub(super) struct Streak {
    before: Watch,
    after: Watch,
    head: CommandHead,
    received_us: u64,
    id: u32,
    order: i16,
    /// They may be answering an edge, so only those that apply it at the same time are alike.
    is_timed: bool,
    earliest_us: u64,
    latest_us: u64,
    followers: u32,
}

impl Recorder {
    /// A device applied a command.
    #[inline(always)]
    pub fn applied(&mut self, device: usize, applied: Applied<'_>) {
        let watch = &mut self.watches[device];
        if let Some(streak) = &mut self.streak
            && (streak.id, streak.order, true) == (applied.id, applied.order, applied.was_following)
            && streak.before == *watch
            && (!streak.is_timed || streak.latest_us == applied.now_us)
        {
            (*watch, streak.followers) = (streak.after, streak.followers + 1);
            streak.earliest_us = streak.earliest_us.min(applied.now_us);
            streak.latest_us = streak.latest_us.max(applied.now_us);
        } else {
            self.begin_streak(device, Applied { ..applied });
        }
    }

    #[cold]
    fn begin_streak(&mut self, device: usize, applied: Applied<'_>) {
        self.end_streak();
        let Applied { now_us, received_us, id, head: &head, order, was_following } = applied;
        let (now, before) = (now_us as Micros, self.watches[device]);
        self.observe(device, now, was_following);
        let after = self.count_applied(self.watches[device], &applied, 1);
        self.watches[device] = after;
        self.trace(device, now, Happening::Applied);
        let (is_timed, earliest_us, latest_us) = (self.steps.may_owe(&before), now_us, now_us);
        let streak = Streak {
            before,
            after,
            head,
            received_us,
            id,
            order,
            is_timed,
            earliest_us,
            latest_us,
            followers: 0,
        };
        self.streak = (was_following && !before.traced).then_some(streak);
    }

    /// Call it before an edge opens or closes, and before a command's row is read.
    pub(super) fn end_streak(&mut self) {
        let Some(streak) = self.streak.take().filter(|streak| streak.followers > 0) else { return };
        let Streak { before, ref head, received_us, id, order, .. } = streak;
        self.commands.followed(&before, streak.latest_us as Micros);
        for (now_us, devices) in [(streak.earliest_us, 0), (streak.latest_us, streak.followers)] {
            self.count_applied(
                before,
                &Applied { now_us, received_us, id, head, order, was_following: true },
                devices,
            );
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

    /// With an id for each call, there is no streak.
    fn record(rounds: &[Round], ids_differ: bool) -> Vec<String> {
        let watched = |index| Watched {
            seat: Seat { feeder: index as u16 / 12, index },
            zone: 0,
            trip_us: 0,
            settling_ms: 0,
        };
        let mut recorder = Recorder::new(Setup {
            name: String::new(),
            host: String::new(),
            seed: 1,
            regions: 1,
            trace_one_in: 8,
            keeps_frequency: false,
            zones: 1,
            meter_delay_us: 0,
            devices: (0..16).map(watched).collect(),
        });
        for (round, &(seq, devices, gap_us, first)) in (1..).zip(rounds) {
            let received_us = round * 300_000;
            match first {
                0 => recorder.step(received_us, 0, 50.0, 49.7),
                1 => recorder.tick(received_us, |_| true),
                2 => recorder.disturb(seq as usize, received_us, false),
                _ => {}
            }
            let fence = Fence { epoch: Epoch(1), seq };
            let head = &CommandHead { fence, response: seq as i16 % 2 * 1000, ..CommandHead::default() };
            for device in (0..16).filter(|device| devices >> device & 1 != 0) {
                let (now_us, id) =
                    (received_us + gap_us * (device * 7 % 16), 16 * round + device * u64::from(ids_differ));
                let was_following = first != 3 || device % 3 != 2;
                recorder.applied(
                    device as usize,
                    Applied { now_us, received_us, id: id as u32, head, order: 0, was_following },
                );
            }
        }
        let part = recorder.into_part(1 << 40);
        let mut rows = vec![format!("{:?}", (part.summary, part.commands, part.reversions, part.events))];
        rows.extend(part.shifts.iter().map(|row| format!("{row:?}")));
        rows.extend(part.responses.iter().map(|row| format!("{row:?}")));
        rows.sort();
        rows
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
