//! How quickly each class of a feeder's devices follows. Heat pumps may switch at once, and batteries may ramp.
//!
//! A class starts with its usual lag. It takes another, or a mix of two, if that explains its delivery far better.

use std::collections::VecDeque;

use nordlicht_core::message::power::{FeederPower, Lags};

use super::response::{LAG_S, Response, Swing};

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
        let most = expected.into_iter().fold(0.0_f32, |most, it| most.max(it.abs()));
        if most < LEAST_MOVE {
            return;
        }
        // Anything beyond is a change of demand.
        let given = given.clamp(-2.0 * most, 2.0 * most);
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
    moves: [Moves; 4],
    is_limited: bool,
    /// The newest first, each with what its orders would have given.
    reports: VecDeque<(FeederPower, Response)>,
}

impl Default for Speeds {
    fn default() -> Self {
        Self { lags: USUAL, moves: Default::default(), is_limited: false, reports: VecDeque::new() }
    }
}

impl Speeds {
    /// `None` while all are usual.
    pub fn learned(&self) -> Option<Lags> {
        Some(self.lags).filter(|lags| *lags != USUAL)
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
    pub fn on_power(&mut self, new: &FeederPower, response: Response, is_limited: bool) -> bool {
        if std::mem::replace(&mut self.is_limited, is_limited) && !is_limited {
            self.moves = Default::default();
            self.interrupt();
        }
        let earlier = [self.reports.front(), self.reports.get(SPAN - 1)];
        let mut has_changed = false;
        for (index, (class, moves)) in new.classes.iter().zip(&mut self.moves).enumerate() {
            let (up_w, down_w) = (class.offered.up_w as f32, class.offered.down_w as f32);
            let size_w = up_w.max(down_w).max(1.0);
            for (old, then) in earlier.into_iter().flatten() {
                let old = old.classes[index];
                if 32 * old.known_eighths.abs_diff(class.known_eighths) < class.known_eighths {
                    let at =
                        |it: &Response, lag: usize| (it.0[lag][0] * up_w - it.0[lag][1] * down_w) / size_w;
                    let expected = std::array::from_fn(|lag| at(&response, lag) - at(then, lag));
                    moves.add(expected, (class.delivered_w as f32 - old.delivered_w as f32) / size_w);
                }
            }
            let pairs = (0..4).flat_map(|one| (one..4).map(move |other| [one, other]));
            let slowest = slowness(self.lags[index]).max(slowness(USUAL[index]));
            let pairs = pairs.filter(|lags| !is_limited || slowness(*lags) <= slowest);
            let best =
                pairs.min_by(|a, b| moves.error(*a).total_cmp(&moves.error(*b))).unwrap_or(USUAL[index]);
            let (least, error) = (moves.error(best), moves.error(self.lags[index]));
            if least < BETTER.0 * error && least + BETTER.1 + FAIR * moves.given < error {
                (self.lags[index], has_changed) = (best, true);
            }
        }
        self.reports.push_front((*new, response));
        self.reports.truncate(SPAN);
        has_changed
    }

    /// The next report is not to be compared with those so far.
    pub fn interrupt(&mut self) {
        self.reports.clear();
    }
}
