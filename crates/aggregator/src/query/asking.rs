//! Which owner of a region is asked, and for how long: one, and the other if that one is slow or knows too little.

use std::collections::VecDeque;
use std::time::Duration;

use nordlicht_core::ClusterTime;

use super::question::{Part, Question};

/// After this the other owner is asked too, and any answer will do.
const SLOW: Duration = Duration::from_millis(300);
const SLOW_HISTORY: Duration = Duration::from_secs(2);
/// After this many times as long, an owner counts as out of reach.
const OUT_OF_REACH: u32 = 6;
/// A live event is due this long after its window's end. One region must not make the others' windows late.
const DUE_MS: u64 = 850;
/// One that begins late still has the time to ask both owners.
const LEAST_UNTIL_DUE: Duration = Duration::from_millis(100);

/// What is known of an owner now.
#[derive(Clone, Copy)]
pub struct Owner {
    pub is_me: bool,
    /// By the map.
    pub is_down: bool,
    /// It has sent no report lately.
    pub is_unheard: bool,
    /// See [`crate::query::silence::Silence::patience`].
    pub patience: Duration,
}

impl Owner {
    fn is_silent(self) -> bool {
        self.patience.is_zero()
    }
}

/// How long a question has waited, and when it changes its mind.
pub struct Wait {
    waited: Duration,
    slow: Duration,
    /// From then on any answer will do, and no silent owner is awaited.
    due: Duration,
    /// After a blackout the map is slow to say who has not returned. Only a single window waits for that: a stream
    /// repeats what it misses, and a range is refused.
    awaits_unheard: bool,
}

impl Wait {
    pub fn new(question: &Question, time: ClusterTime) -> Self {
        let due = match question {
            Question::News { last, .. } => {
                Duration::from_millis((last.end_ms() + DUE_MS).saturating_sub(time.ms())).max(LEAST_UNTIL_DUE)
            }
            _ => Duration::MAX,
        };
        let slow = if question.reads_history() { SLOW_HISTORY } else { SLOW };
        Self { waited: Duration::ZERO, slow, due, awaits_unheard: matches!(question, Question::Window(_)) }
    }

    /// Call it only when every answer that has come has been taken.
    pub fn reach(&mut self, waited: Duration) {
        self.waited = waited;
    }

    /// Counted from the beginning.
    pub fn next_change(&self) -> Duration {
        let changes = [self.slow, self.due, self.slow * OUT_OF_REACH].into_iter();
        changes.filter(|it| *it > self.waited).min().unwrap_or(Duration::MAX)
    }

    fn is_slow(&self) -> bool {
        self.waited >= self.slow.min(self.due)
    }
}

/// One region's share of a question.
pub struct Asking {
    unasked: VecDeque<u16>,
    awaited: Vec<u16>,
    first: Option<u16>,
    best: Option<(u16, Part)>,
    causes: Vec<String>,
}

impl Asking {
    /// `owners` are in the order in which they are asked.
    pub fn new(owners: Vec<u16>) -> Self {
        let (first, (awaited, best, causes)) = (owners.first().copied(), Default::default());
        Self { first, unasked: owners.into(), awaited, best, causes }
    }

    /// The owner to ask now, if any.
    pub fn next(&mut self, wait: &Wait, state: impl Fn(u16) -> Owner) -> Option<u16> {
        let is_hopeful = !wait.is_slow() && !self.awaited.iter().all(|owner| state(*owner).is_silent());
        if self.is_content(wait) || is_hopeful {
            return None;
        }
        let is_worth_it = |it: Owner| self.best.is_none() || !it.is_down && !it.is_silent();
        let owner = self.unasked.pop_front().filter(|owner| is_worth_it(state(*owner)))?;
        self.awaited.push(owner);
        Some(owner)
    }

    /// How long until an owner that it waits for may count as silent. `None` if it waits for none.
    pub fn patience(&self, wait: &Wait, state: impl Fn(u16) -> Owner) -> Option<Duration> {
        let is_last_hope = |it: Owner| {
            let is_dead = self.unasked.is_empty() && (it.is_down || it.is_unheard && !wait.awaits_unheard);
            self.best.is_none() && !is_dead && wait.waited < wait.due
        };
        // Its own answers always come, however busy it is.
        let is_awaited = |it: &Owner| {
            it.is_me || wait.waited < wait.slow * OUT_OF_REACH && (!it.is_silent() || is_last_hope(*it))
        };
        let awaited = self.awaited.iter().filter(|_| !self.is_content(wait)).map(|owner| state(*owner));
        awaited.filter(is_awaited).map(|it| it.patience).min()
    }

    pub fn on_part(&mut self, owner: u16, part: Result<Part, String>) {
        self.awaited.retain(|it| *it != owner);
        let rank = |owner, part: &Part| {
            (part.windows.is_whole(), part.is_best, part.is_whole(), Some(owner) == self.first)
        };
        match part {
            Ok(part)
                if self.best.as_ref().is_some_and(|best| rank(best.0, &best.1) >= rank(owner, &part)) => {}
            Ok(part) => self.best = Some((owner, part)),
            Err(cause) => self.causes.push(format!("aggregator:{owner} says: {cause}")),
        }
    }

    /// The best answer and who gave it, or else why each refused.
    pub fn outcome(self) -> Result<(u16, Part), Vec<String>> {
        self.best.ok_or(self.causes)
    }

    fn is_content(&self, wait: &Wait) -> bool {
        self.best.as_ref().is_some_and(|(_, part)| part.is_best && part.is_whole() || wait.is_slow())
    }
}

#[cfg(test)]
mod tests {
    use nordlicht_wire::Window;

    use super::*;

    #[derive(Clone, Copy)]
    enum Does {
        /// After so many milliseconds, and whether it is in touch with the gateways.
        Answers(u64, bool),
        /// It has just died, and neither the map nor the reports show it.
        Nothing,
    }
    use Does::*;

    /// Asks for a live event 700 ms after its window's end. Returns who was believed, and how long after that end.
    fn event(owners: [Does; 2]) -> (Option<u16>, u64) {
        let last = Window(1000);
        let question = Question::News { stream: 0, first: last, told: last, last, marked: Vec::new() };
        let mut wait = Wait::new(&question, ClusterTime((last.end_ms() + 700) * 1000));
        let (mut asking, mut asked) = (Asking::new(vec![0, 1]), Vec::new());
        for ms in (0..).step_by(10) {
            for &(owner, at) in &asked {
                if let Answers(after, is_best) = owners[usize::from(owner)]
                    && at + after == ms
                {
                    asking.on_part(owner, Ok(Part { is_best, ..Part::default() }));
                }
            }
            wait.reach(Duration::from_millis(ms));
            let state = |owner: u16| {
                let is_dead = matches!(owners[usize::from(owner)], Nothing);
                let patience =
                    Duration::from_millis(200_u64.saturating_sub(if is_dead { ms + 100 } else { 0 }));
                Owner { is_me: false, is_down: false, is_unheard: false, patience }
            };
            asked.extend(asking.next(&wait, state).map(|owner| (owner, ms)));
            if asking.patience(&wait, state).is_none() {
                return (asking.outcome().ok().map(|(owner, _)| owner), 700 + ms);
            }
        }
        unreachable!()
    }

    #[test]
    fn no_dead_owner_and_no_second_opinion_makes_a_live_event_late() {
        assert_eq!(event([Answers(40, true), Nothing]), (Some(0), 740));
        assert_eq!(event([Answers(40, false), Answers(40, true)]), (Some(1), 780));
        assert_eq!(event([Nothing, Answers(40, true)]), (Some(1), 840));
        assert_eq!(event([Answers(40, false), Answers(900, true)]), (Some(0), DUE_MS));
        assert_eq!(event([Nothing, Nothing]), (None, DUE_MS));
    }

    #[test]
    fn an_owner_that_is_far_away_is_awaited() {
        assert_eq!(event([Answers(400, true), Nothing]), (Some(0), 1100));
        assert_eq!(event([Answers(9000, true), Answers(9000, true)]), (None, 2500));
    }
}
