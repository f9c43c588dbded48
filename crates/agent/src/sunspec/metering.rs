//! Which polls of an inverter's meter show a new measurement. It owns no socket or clock.

use nordlicht_device::DeviceTime;

use super::layout::TIMER_S;
use super::points::Meter;
use crate::ms_between;
use crate::port::LONGEST_GAP_MS;

/// If an answer is this late, as after a pause, nothing says when it was true.
const LATE_MS: u64 = 1000;
/// The requests from one renewal to the next must fit into this, after which the revert timer may end.
const ROUND_MS: f64 = 1000.0 * (TIMER_S - 1.0);
/// If they didn't, they must do so for this many polls running.
const POLLS_TO_RECOVER: u8 = 25;
/// An inverter that is off may use so much itself.
const STANDBY_W: f64 = 100.0;

pub struct Metering {
    pub model: u16,
    pub meter: &'static Meter,
    /// As last read.
    pub words: Vec<u16>,
    /// When those were asked for.
    pub asked: DeviceTime,
    usual_answer_ms: f64,
    /// Beside its writes, a round has a poll and reads of a watched model and the steered one. A cap's reads its rating too.
    pub reads_in_a_round: u8,
    /// Whether the value and the switch can go in one write.
    pub can_join: bool,
    polls_to_recover: u8,
    /// Whether it has been seen to change the scale factor apart from the power.
    tears: bool,
    /// The inverter says that it is off or has tripped, and its power is still that from before.
    pub is_left_over: bool,
}

impl Metering {
    pub fn new(
        model: u16,
        meter: &'static Meter,
        words: Vec<u16>,
        [asked, answered]: [DeviceTime; 2],
    ) -> Self {
        let usual_answer_ms = ms_between(asked, answered) as f64;
        Self {
            model,
            meter,
            words,
            asked,
            usual_answer_ms,
            reads_in_a_round: 3,
            can_join: false,
            polls_to_recover: 0,
            tears: false,
            is_left_over: false,
        }
    }

    /// Whether the meter has refreshed. Registers carry no time, so the only proof is that some have changed: the model
    /// also has voltages, currents and energy, which never all stand still.
    pub fn on_poll(&mut self, words: Vec<u16>, [asked, answered]: [DeviceTime; 2]) -> bool {
        let took_ms = ms_between(asked, answered);
        self.usual_answer_ms += (took_ms.min(LATE_MS) as f64 - self.usual_answer_ms) / 16.0;
        self.polls_to_recover = match self.keeps_up(self.usual_answer_ms) {
            true => self.polls_to_recover.saturating_sub(1),
            false => POLLS_TO_RECOVER,
        };
        let unchanged_at = std::mem::replace(&mut self.asked, asked);
        let is_timely = took_ms <= LATE_MS && ms_between(unchanged_at, answered) <= LONGEST_GAP_MS;
        let before = std::mem::replace(&mut self.words, words);
        let (&Meter { power, fault: (state, fault), off, .. }, words) = (self.meter, &self.words);
        self.is_left_over = state.read(words).is_some_and(|it| it == off || it == fault)
            && power.read(words).is_some_and(|it| it.abs() > STANDBY_W && power.read(&before) == Some(it));
        !self.is_torn(&before) && before != self.words && is_timely
    }

    pub fn is_slow(&self) -> bool {
        self.polls_to_recover > 0
    }

    /// Whether a setpoint can be kept renewed, if each write takes so long.
    pub fn keeps_up(&self, write_ms: f64) -> bool {
        self.round_ms(if self.can_join { write_ms } else { 2.0 * write_ms }) <= ROUND_MS
    }

    /// Whether only one write fits in a round. Two are otherwise better, since some inverters take one point at a time.
    pub fn must_join(&self, write_ms: f64) -> bool {
        self.can_join && self.round_ms(2.0 * write_ms.max(self.usual_answer_ms)) > ROUND_MS
    }

    fn round_ms(&self, writes_ms: f64) -> f64 {
        f64::from(self.reads_in_a_round) * self.usual_answer_ms + writes_ms
    }

    /// Whether the power has moved by one digit, in an inverter whose scale factor may yet follow.
    fn is_torn(&mut self, before: &[u16]) -> bool {
        let power = self.meter.power;
        let Some((old, new)) = power.0.read(before).zip(power.0.read(&self.words)) else { return false };
        let is_rescaled = power.unit(before) != power.unit(&self.words);
        self.tears |= is_rescaled && old == new && new != 0.0;
        self.tears && !is_rescaled && ((new / old).log10().abs() - 1.0).abs() < 0.15
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::sunspec::points::METERS;

    fn words(watts: i16, exponent: i16) -> Vec<u16> {
        [vec![0; 12], vec![watts as u16, exponent as u16]].concat()
    }

    fn times(asked_ms: u64, took_ms: u64) -> [DeviceTime; 2] {
        [asked_ms, asked_ms + took_ms].map(|ms| DeviceTime(ms * 1000))
    }

    #[test]
    fn a_power_that_runs_ahead_of_its_scale_factor_is_no_measurement() {
        let mut metering = Metering::new(103, &METERS[2], words(32_600, 0), times(0, 0));
        let polls = [(32_600, -1), (3290, -1), (3290, 0), (32_600, 0), (32_600, -1), (1000, -1)];
        let news = polls.map(|(watts, exponent)| metering.on_poll(words(watts, exponent), times(0, 0)));
        assert_eq!(news, [true, false, true, false, true, true]);
    }

    #[test]
    fn a_power_that_stands_still_in_an_inverter_that_is_off_is_left_over() {
        let mut metering = Metering::new(103, &METERS[2], words(4000, 0), times(0, 0));
        let polls = [(4000, 4), (4000, 7), (4000, 1), (3900, 1), (0, 1), (0, 1)].map(|(watts, state)| {
            metering.on_poll([words(watts, 0), vec![0; 22], vec![state]].concat(), times(0, 0));
            metering.is_left_over
        });
        assert_eq!(polls, [false, true, true, false, false, false]);
    }

    #[test]
    fn the_agents_own_requests_cost_no_reading_and_a_pause_does() {
        let mut metering = Metering::new(103, &METERS[2], words(0, 0), times(0, 200));
        assert!(metering.on_poll(words(1, 0), times(1400, 200)));
        assert!(!metering.on_poll(words(2, 0), times(1600, 1500)));
        assert!(!metering.on_poll(words(3, 0), times(9000, 200)));
        assert!(!metering.is_slow());
        for (took_ms, polls, is_slow) in [(450, 50, true), (100, 20, true), (380, 10, false)] {
            (0..polls).for_each(|_| _ = metering.on_poll(words(0, 0), times(9000, took_ms)));
            assert_eq!(metering.is_slow(), is_slow);
        }
    }

    #[test]
    #[ignore = "known issue"]
    fn known_slow_inverter_only_reports() {
        let is_steered = |took_ms| {
            let mut metering = Metering::new(103, &METERS[2], words(0, 0), times(0, took_ms));
            metering.can_join = true;
            metering.on_poll(words(0, 0), times(1000, took_ms));
            !metering.is_slow()
        };
        assert!(is_steered(500));
        assert!(
            is_steered(550),
            "known issue: an inverter that takes 550 ms for each request is not steered"
        );
    }
}
