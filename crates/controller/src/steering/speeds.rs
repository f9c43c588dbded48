//! How quickly each class of a feeder's devices follows. Heat pumps may switch at once, and batteries may ramp.
//!
//! A class starts with its usual lag. It takes another, or a mix of two, if that explains its delivery far better.
//! Each lag is tried behind each dead time, so that devices which only wait don't pass for slow ones.

use std::collections::VecDeque;
use std::time::Duration;

use nordlicht_core::message::power::{FeederPower, Lags};

use super::response::{LAG_S, LONGEST_DELAY, Response, Swing};

const DELAYS: usize = 8;
/// A dead time is ruled out once it leaves this many times the least squared error, and so much more.
const RULED_OUT: (f32, f32) = (3.0, 0.00003);
const USUAL: Lags = [[0, 0], [1, 1], [2, 2], [3, 3]];
/// Each report is compared with the one before, and for the sake of ramps with the one so many before.
const SPAN: usize = 12;
/// A smaller move, as a share of the headroom, is not looked at.
const LEAST_MOVE: f32 = 0.01;
/// What is left of earlier moves' weight after each new one.
const KEPT: f32 = 0.95;
/// Devices may give this many times what they say. That is no sign of another lag.
const GAINS: (f32, f32) = (0.65, 1.5);
/// Other lags must leave under this share of the squared error, and take at least so much of it away.
const BETTER: (f32, f32) = (0.4, 0.001);

/// Lags that leave this share of the squared moves unexplained are near enough.
const FAIR: f32 = 0.08;

/// The dead times that are tried, from none to the longest.
pub fn delays() -> [Duration; DELAYS] {
    std::array::from_fn(|index| LONGEST_DELAY * index as u32 / (DELAYS as u32 - 1))
}

fn slowness(lags: [u8; 2]) -> f32 {
    lags.map(|lag| LAG_S[usize::from(lag)]).iter().sum()
}

/// Sums of products over one class's moves: of what each lag would have given, and of what it gave.
#[derive(Clone, Copy, Default)]
struct Moves {
    lags: [[f32; 4]; 4],
    both: [f32; 4],
    given: f32,
}

impl Moves {
    fn add(&mut self, expected: [f32; 4], given: f32) {
        for (lag, own) in expected.into_iter().enumerate() {
            self.lags[lag] =
                std::array::from_fn(|other| KEPT * self.lags[lag][other] + own * expected[other]);
            self.both[lag] = KEPT * self.both[lag] + own * given;
        }
        self.given = KEPT * self.given + given * given;
    }

    fn error(&self, lags: [u8; 2]) -> f32 {
        let [one, other] = lags.map(usize::from);
        let expected = (self.lags[one][one] + 2.0 * self.lags[one][other] + self.lags[other][other]) / 4.0;
        let both = (self.both[one] + self.both[other]) / 2.0;
        let gain = (both / expected.max(1e-12)).clamp(GAINS.0, GAINS.1);
        self.given - 2.0 * gain * both + gain * gain * expected
    }
}

pub struct Speeds {
    lags: Lags,
    /// By class and dead time.
    moves: [[Moves; DELAYS]; 4],
    longest_delay: Duration,
    is_limited: bool,
    /// The newest first, each with what its orders would have given behind each dead time.
    reports: VecDeque<(FeederPower, [Response; DELAYS])>,
}

impl Default for Speeds {
    fn default() -> Self {
        let (moves, is_limited, reports) = Default::default();
        Self { lags: USUAL, moves, longest_delay: LONGEST_DELAY, is_limited, reports }
    }
}

impl Speeds {
    /// `None` while all are usual.
    pub fn learned(&self) -> Option<Lags> {
        Some(self.lags).filter(|lags| *lags != USUAL)
    }

    pub fn lags(&self) -> Lags {
        self.lags
    }

    /// The latest moves were not the devices'. Returns whether that changes any lag.
    pub fn go_back(&mut self, lags: Lags) -> bool {
        self.moves = Default::default();
        self.adopt(Some(lags))
    }

    /// The longest dead time that the moves so far leave possible.
    pub fn longest_delay(&self) -> Duration {
        self.longest_delay
    }

    /// Returns whether that changes any.
    pub fn adopt(&mut self, lags: Option<Lags>) -> bool {
        let lags = lags.map_or(self.lags, |lags| lags.map(|class| class.map(|lag| lag % 4)));
        std::mem::replace(&mut self.lags, lags) != lags
    }

    /// Moves each class's watts to the classes whose lags it has.
    pub fn spread(&self, swing: Swing) -> Swing {
        let mut spread = Swing::default();
        for (watts, lags) in swing.0.into_iter().zip(self.lags) {
            for (lag, side) in lags.into_iter().flat_map(|lag| [(usize::from(lag), 0), (usize::from(lag), 1)])
            {
                spread.0[lag][side] += watts[side] / 2.0;
            }
        }
        spread
    }

    /// Takes a report in which nearly all devices hold a command. Returns whether a class has changed its lags.
    ///
    /// While a limit sets the order, delivery by stale baselines looks slow. So then no lag is believed that is slower
    /// than both the present and the usual one. A rise of the demand may have passed for a quick lag, and that must mend.
    pub fn on_power(&mut self, new: &FeederPower, responses: [Response; DELAYS], is_limited: bool) -> bool {
        if std::mem::replace(&mut self.is_limited, is_limited) && !is_limited {
            self.moves = Default::default();
            self.interrupt();
        }
        let earlier = [self.reports.front(), self.reports.get(SPAN - 1)];
        let (mut has_changed, mut errors, mut squares_w) = (false, [0.0; DELAYS], 0.0);
        for (index, (class, moves)) in new.classes.iter().zip(&mut self.moves).enumerate() {
            let (up_w, down_w) = (class.offered.up_w as f32, class.offered.down_w as f32);
            let size_w = up_w.max(down_w).max(1.0);
            for (old, then) in earlier.into_iter().flatten() {
                let old = old.classes[index];
                // A change of the headroom moves the delivery too.
                let is_alike = |old_w: i64, new_w: f32| (old_w as f32 - new_w).abs() < 0.1 * size_w;
                if is_alike(old.offered.up_w, up_w)
                    && is_alike(old.offered.down_w, down_w)
                    && 32 * old.known_eighths.abs_diff(class.known_eighths) < class.known_eighths
                {
                    let at =
                        |it: &Response, lag: usize| (it.0[lag][0] * up_w - it.0[lag][1] * down_w) / size_w;
                    let expected: [[f32; 4]; DELAYS] = std::array::from_fn(|delay| {
                        std::array::from_fn(|lag| at(&responses[delay], lag) - at(&then[delay], lag))
                    });
                    let most = expected.as_flattened().iter().fold(0.0_f32, |most, it| most.max(it.abs()));
                    // Anything beyond is a change of demand.
                    let given = ((class.delivered_w as f32 - old.delivered_w as f32) / size_w)
                        .clamp(-2.0 * most, 2.0 * most);
                    if most >= LEAST_MOVE {
                        moves
                            .iter_mut()
                            .zip(expected)
                            .for_each(|(moves, expected)| moves.add(expected, given));
                    }
                }
            }
            let error = |lags| moves.iter().map(|it| it.error(lags)).fold(f32::MAX, f32::min);
            let pairs = (0..4).flat_map(|one| (one..4).map(move |other| [one, other]));
            let slowest = slowness(self.lags[index]).max(slowness(USUAL[index]));
            let pairs = pairs.filter(|lags| !is_limited || slowness(*lags) <= slowest);
            let best = pairs.map(|lags| (lags, error(lags))).min_by(|a, b| a.1.total_cmp(&b.1));
            let present = error(self.lags[index]);
            if let Some((lags, least)) = best
                && least < BETTER.0 * present
                && least + BETTER.1 + FAIR * moves[0].given < present
            {
                (self.lags[index], has_changed) = (lags, true);
            }
            errors
                .iter_mut()
                .zip(moves)
                .for_each(|(sum, it)| *sum += size_w * size_w * it.error(self.lags[index]));
            squares_w += size_w * size_w;
        }
        let most =
            RULED_OUT.0 * errors.into_iter().fold(f32::MAX, f32::min).max(0.0) + RULED_OUT.1 * squares_w;
        self.longest_delay = delays()[errors.iter().rposition(|error| *error <= most).unwrap_or(DELAYS - 1)];
        self.reports.push_front((*new, responses));
        self.reports.truncate(SPAN);
        has_changed
    }

    /// The next report is not to be compared with those so far.
    pub fn interrupt(&mut self) {
        self.reports.clear();
    }
}
