//! What the published windows say of one feeder's span. They count only readings that are on two disks.

use std::collections::BTreeMap;

use nordlicht_api::reply::{Aggregate, Gap, GapCause, StaleCause};
use nordlicht_store::{Block, Plane, Span};
use nordlicht_wire::Window;

const WINDOWS: usize = Span::WINDOWS as usize;

/// The readings of a window, their power and their frequency, each added up.
type Sums = (u64, i64, u64);

/// The worse, the later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Evidence {
    Final,
    /// The window has every reading that was acked before it was asked for.
    Whole,
    /// There will never be a window of 200 ms, so only its minute can count it.
    Uncounted,
    /// A forced enrolment has left the window stale for good.
    Forced,
    /// A restore has undone that time. The doubt may never end.
    Undone,
    Stale(Option<StaleCause>),
    Unknown,
}

impl Evidence {
    pub fn of(window: &Aggregate) -> Self {
        match window.stale_cause {
            _ if window.is_final && !window.stale => Self::Final,
            _ if !window.stale => Self::Whole,
            Some(StaleCause::Restore) => Self::Undone,
            cause => Self::Stale(cause),
        }
    }

    /// If its region `has_lost` readings of that time, an aggregator that has missed the time never counts it.
    pub fn of_gap(gap: &Gap, has_lost: bool) -> Self {
        match gap.cause {
            GapCause::Off => Self::Final,
            GapCause::Unknown if !has_lost => Self::Unknown,
            GapCause::Unknown | GapCause::Deleted => Self::Uncounted,
        }
    }
}

pub struct Expected {
    windows: [(Sums, Evidence); WINDOWS],
    /// Where the windows are [`Evidence::Uncounted`]: the minute that counts all that is kept of its time.
    pub minute: Option<Aggregate>,
    pub has_late: bool,
}

fn place(window: Window) -> usize {
    (window.0 % Span::WINDOWS) as usize
}

impl Default for Expected {
    fn default() -> Self {
        Self { windows: [(Sums::default(), Evidence::Unknown); WINDOWS], minute: None, has_late: false }
    }
}

impl Expected {
    pub fn add(&mut self, window: &Aggregate) {
        let sums = (window.revision, window.watt_eighths, window.frequency_sum_mhz);
        self.windows[place(window.window())] = (sums, Evidence::of(window));
        self.has_late |= window.late;
    }

    pub fn add_gap(&mut self, span: Span, gap: &Gap, has_lost: bool) {
        let evidence = Evidence::of_gap(gap, has_lost);
        let within = span.windows();
        for window in Window::of_ms(gap.from).max(within.start).0..Window::of_ms(gap.to).min(within.end).0 {
            self.windows[place(Window(window))] = (Sums::default(), evidence);
        }
    }

    /// The span is [`Evidence::Uncounted`], and this is known of its minute.
    pub fn add_minute(&mut self, minute: Option<Aggregate>, evidence: Evidence) {
        self.minute = minute.filter(|_| evidence <= Evidence::Whole);
        for (_, own) in self.windows.iter_mut().filter(|it| it.1 == Evidence::Uncounted) {
            // A minute that was off leaves nothing to count.
            *own = if self.minute.is_some() { Evidence::Uncounted } else { evidence };
        }
    }

    /// The doubt of the roster comes from a forced enrolment, and will not end.
    pub fn add_overstay(&mut self) {
        let doubted = self.windows.iter_mut().filter(|it| it.1 == Evidence::Stale(Some(StaleCause::Roster)));
        doubted.for_each(|(_, evidence)| *evidence = Evidence::Forced);
    }

    pub fn readings(&self) -> u64 {
        self.windows.iter().map(|((readings, ..), _)| readings).sum()
    }

    /// That of its worst window.
    pub fn evidence(&self) -> Evidence {
        self.windows.iter().map(|(_, evidence)| *evidence).max().unwrap_or(Evidence::Unknown)
    }

    /// Those of the span's `blocks` that the windows count. The blocks share no reading, and are in the order of a log.
    ///
    /// A window counts what the log had of it at some moment. So if the first blocks add up to exactly its sums, they are
    /// that set, and the later ones may be on one disk only.
    pub fn counted(&self, mut blocks: Vec<Block>) -> Vec<Block> {
        let (mut sums, mut counted_up_to) = ([Sums::default(); WINDOWS], BTreeMap::new());
        for (number, block) in blocks.iter().enumerate() {
            block.planes().for_each(|plane| add(&mut sums[place(plane.window)], &plane));
            let is_met = |window: &usize| sums[*window] == self.windows[*window].0;
            counted_up_to
                .extend(block.planes().map(|it| place(it.window)).filter(is_met).map(|it| (it, number)));
        }
        let mut numbers = 0..;
        blocks.retain(|block| {
            let number = numbers.next();
            block.planes().all(|plane| counted_up_to.get(&place(plane.window)).copied() >= number)
        });
        blocks
    }

    /// Whether these blocks, which share no reading, have as many as each window.
    pub fn is_covered_by(&self, blocks: &[Block]) -> bool {
        let mut sums = [Sums::default(); WINDOWS];
        blocks.iter().flat_map(Block::planes).for_each(|plane| add(&mut sums[place(plane.window)], &plane));
        sums.iter().zip(&self.windows).all(|(found, (published, _))| found.0 >= published.0)
    }
}

fn add((readings, power, frequency): &mut Sums, Plane { totals, .. }: &Plane) {
    *readings += u64::from(totals.readings);
    *power = power.wrapping_add(totals.watt_eighths);
    *frequency = frequency.wrapping_add(totals.frequency_sum_mhz);
}
