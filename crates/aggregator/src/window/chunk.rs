//! A run of consecutive windows of one region: the unit that is kept in memory, stored and repaired.

use std::ops::Range;
use std::sync::Arc;

use nordlicht_api::reply::{ActiveProduct, Basis, Command, FeederOrder, Step, activation};
use nordlicht_core::message::control::{Issued, NO_ESTIMATE};
use nordlicht_core::message::history::ChunkSummary;
use nordlicht_core::products::Activated;
use nordlicht_core::{NodeId, Totals};
use nordlicht_wire::{FeederId, Fence, Limit, RegionId, Window};
use serde::{Deserialize, Serialize};

use crate::window::balance::Balance;
use crate::window::places::Places;

/// How far a row can be trusted. Merging two copies keeps the higher grade, unless a final count falls short.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Grade {
    /// Nothing is known of it.
    Missing,
    /// The aggregator was out of touch with a gateway, or saved it while backlogs could still come.
    Stale,
    /// It has every acked reading, but a gateway may add others. Release 0.3 also saved young rows so.
    Open,
    /// It was counted from the sealed files of closed time, or an earlier release has stored it as final.
    Final,
}

impl Grade {
    /// The grade of a sum of two rows.
    pub fn and(self, other: Self) -> Self {
        if self == other { self } else { self.min(other).max(Self::Stale) }
    }
}

/// An entry of the command log. The order of the fields is the order of the log.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Logged {
    pub time_ms: u64,
    pub region: RegionId,
    pub fence: Fence,
    pub controller: u16,
    pub activation: i16,
    pub boost: i16,
    pub classes: u8,
    pub basis: Basis,
    pub frequency_mhz: u16,
    pub feeders: (FeederId, FeederId),
    pub limited_feeders: u32,
    /// What each of them was told. Format 1 has only their number.
    pub limits: Arc<[(FeederId, i16)]>,
    /// The part of `activation` that serves a dispatch.
    pub dispatch: i16,
    /// What that dispatch asked.
    pub dispatch_w: i64,
    /// The watts up and down that the controller's bounds allowed of each class. Before release 0.5 it didn't say.
    pub reserve: Option<[[i64; 2]; 4]>,
    /// What each product had committed and was asked, for settlement.
    pub products: Arc<[Activated]>,
    /// The part of `dispatch_w` that restored the batteries' charge.
    pub recharge_w: i64,
}

impl Logged {
    pub fn new(controller: NodeId, issued: &Issued) -> Self {
        let wanted = issued.activation.saturating_add(issued.boost);
        // A limit that only rules out 0 holds no feeder back. It makes devices greet before they push again.
        let holds_back = |it: &&Limit| it.low != 1 && it.high != -1 || !(it.low..=it.high).contains(&wanted);
        let told =
            issued.limits.iter().filter(holds_back).map(|it| (it.feeder, wanted.max(it.low).min(it.high)));
        Self {
            time_ms: issued.time.ms(),
            region: issued.region,
            fence: issued.fence,
            controller: controller.index,
            activation: issued.activation,
            boost: issued.boost,
            classes: issued.classes,
            basis: issued.basis,
            frequency_mhz: issued.frequency_mhz,
            feeders: (issued.first_feeder, issued.last_feeder),
            limited_feeders: told.clone().count() as u32,
            limits: told.collect(),
            dispatch: issued.dispatch.0,
            dispatch_w: issued.dispatch.1,
            reserve: Some(issued.standing.reserve.map(|class| [class.up_w, class.down_w])),
            products: issued.standing.products[..].into(),
            recharge_w: issued.standing.recharge_w,
        }
    }

    /// What it asks: a share of all headroom, and watts on top. The activation that serves watts is raised to make up
    /// for some devices, so it doesn't say how many they are.
    pub fn asked(&self) -> (f64, f64) {
        // A hold of FFR that outlasts the schedule is not logged apart from the region's own droop.
        if self.products.iter().all(|it| it.committed_w == 0) {
            return (activation(self.activation - self.dispatch), self.dispatch_w as f64);
        }
        let responses = self.products.iter().filter(|it| it.product.answers_frequency());
        (0.0, (self.dispatch_w + responses.map(|it| it.asked_w).sum::<i64>()) as f64)
    }

    pub fn to_reply(&self) -> Command {
        let order = |&(feeder, told): &(FeederId, i16)| FeederOrder { feeder, activation: activation(told) };
        let active = |&Activated { product, committed_w, asked_w }| ActiveProduct {
            product,
            committed_w,
            asked_w: Some(asked_w),
        };
        Command {
            time: self.time_ms,
            region: self.region,
            controller: self.controller,
            epoch: self.fence.epoch.0,
            seq: self.fence.seq,
            activation: activation(self.activation),
            boost: activation(self.boost),
            basis: self.basis,
            frequency_hz: if self.frequency_mhz == NO_ESTIMATE {
                f64::NAN
            } else {
                f64::from(self.frequency_mhz) / 1000.0
            },
            first_feeder: self.feeders.0,
            last_feeder: self.feeders.1,
            limited_feeders: self.limited_feeders,
            limits: self.limits.iter().map(order).collect(),
            dispatch: activation(self.dispatch),
            products: self.products.iter().map(active).collect(),
        }
    }
}

/// One window, at any step.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Row {
    /// Indexed by a feeder's place in the [`crate::Layout`]. Those beyond its end have no readings.
    pub cells: Vec<Totals>,
    /// Sorted. Only rows of 200 ms, and of [`Series::Commands`], have any.
    pub commands: Vec<Logged>,
    /// Like commands, it is known only to aggregators that were running.
    pub balance: Option<Balance>,
    /// In a row that is [`Grade::Stale`], the feeders that are as good as [`Grade::Open`].
    pub sound: Places,
}

impl Row {
    pub fn cell(&self, feeder: usize) -> Totals {
        self.cells.get(feeder).copied().unwrap_or_default()
    }

    pub fn without_cells(&self) -> Self {
        Self { commands: self.commands.clone(), balance: self.balance, ..Self::default() }
    }

    pub fn widen(&mut self, feeders: usize) {
        if self.cells.len() < feeders {
            self.cells.resize(feeders, Totals::default());
        }
    }

    /// Keeps the revision with more readings, and returns whether that is the new one.
    pub fn revise(&mut self, feeder: usize, totals: Totals) -> bool {
        let is_newer = totals.readings > self.cell(feeder).readings;
        if is_newer {
            self.widen(feeder + 1);
            self.cells[feeder] = totals;
        }
        is_newer
    }

    pub fn log(&mut self, command: Logged) {
        if let Err(place) = self.commands.binary_search(&command) {
            self.commands.insert(place, command);
        }
    }

    /// The window that these shorter ones make up.
    pub fn sum(parts: &[Arc<Self>]) -> Self {
        let feeders = parts.iter().map(|part| part.cells.len()).max().unwrap_or(0);
        let cells = (0..feeders).map(|feeder| Totals::sum(parts.iter().map(|part| part.cell(feeder))));
        let balance = parts.iter().filter_map(|part| part.balance).reduce(|mut sum, part| {
            sum += part;
            sum
        });
        Self { cells: cells.collect(), balance, ..Self::default() }
    }

    /// The places at which these final totals have fewer readings than were `published`.
    pub fn short_of(&self, published: &Self) -> Vec<usize> {
        // Release 0.3 made windows final without counting the sealed files.
        let is_short = |place: &usize| {
            let own = self.cell(*place);
            own.readings < published.cells[*place].readings && !own.breakdown.spread.is_old
        };
        (0..published.cells.len().min(self.counted_places())).filter(is_short).collect()
    }

    /// How many places a final count speaks for. It knows nothing of feeders that a restore has taken from the roster.
    fn counted_places(&self) -> usize {
        if self.cells.is_empty() { usize::MAX } else { self.cells.len() }
    }

    /// Takes whatever another copy of the same window knows better. Returns the grade of the result, and the places at
    /// which a final count falls short of the other copy.
    ///
    /// Final totals replace any others, unless they fall short: the higher totals then stay, and the row is not final.
    /// If both are final the other's stand, so pass the stored copy as that.
    pub fn merge(&mut self, own_grade: Grade, (grade, other): (Grade, &Self)) -> (Grade, Vec<usize>) {
        let short = match (own_grade, grade) {
            (Grade::Final, _) => self.short_of(other),
            (_, Grade::Final) => other.short_of(self),
            _ => Vec::new(),
        };
        let highest = if short.is_empty() { Grade::Final } else { own_grade.min(grade).max(Grade::Stale) };
        self.take_totals(own_grade.min(highest), (grade.min(highest), other));
        if highest == Grade::Stale {
            let counted = (0..self.cells.len()).filter(|place| short.binary_search(place).is_err());
            self.sound = self.sound.iter().chain(counted).collect();
        }
        (own_grade.max(grade).min(highest), short)
    }

    fn take_totals(&mut self, own_grade: Grade, (grade, other): (Grade, &Self)) {
        let final_until = |grade, row: &Self| if grade == Grade::Final { row.counted_places() } else { 0 };
        let (own_until, their_until) = (final_until(own_grade, self), final_until(grade, other));
        self.widen(if own_until == usize::MAX && grade != Grade::Final { 0 } else { other.cells.len() });
        for (place, mine) in self.cells.iter_mut().enumerate() {
            let theirs = other.cell(place);
            // Release 0.3 showed windows as final that it had yet to store so.
            let was_shown = theirs.breakdown.spread.is_old && theirs.readings == mine.readings;
            if place < their_until || was_shown || place >= own_until && theirs.readings > mine.readings {
                *mine = theirs;
            }
        }
        other.commands.iter().for_each(|command| self.log(command.clone()));
        self.balance = self.balance.max(other.balance);
        self.sound = self.sound.iter().chain(other.sound.iter()).collect();
    }
}

/// A kind of chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Series {
    Windows(Step),
    /// Rows of a minute, with nothing but the commands whose 200 ms windows retention has removed.
    Commands,
}

impl Series {
    pub const ALL: [Self; 4] = [
        Self::Windows(Step::Window),
        Self::Windows(Step::Second),
        Self::Windows(Step::Minute),
        Self::Commands,
    ];

    pub const fn index(self) -> usize {
        if let Self::Windows(step) = self { step as usize } else { 3 }
    }

    /// The chunk that contains `window`.
    pub const fn key(self, window: Window) -> ChunkKey {
        match self {
            Self::Windows(step) => ChunkKey::containing(step, window),
            Self::Commands => ChunkKey { only_commands: true, ..ChunkKey::containing(Step::Minute, window) },
        }
    }

    pub fn numbered(self, number: u64) -> ChunkKey {
        ChunkKey { number, ..self.key(Window(0)) }
    }

    fn name(self) -> &'static str {
        if let Self::Windows(step) = self { step.name() } else { "commands" }
    }
}

/// Names a chunk: 10 seconds of 200 ms windows, a minute of seconds, or an hour of minutes or of commands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ChunkKey {
    only_commands: bool,
    pub step: Step,
    /// Counted from 1970.
    pub number: u64,
}

impl ChunkKey {
    pub const fn new(step: Step, number: u64) -> Self {
        Self { only_commands: false, step, number }
    }

    pub const fn series(self) -> Series {
        if self.only_commands { Series::Commands } else { Series::Windows(self.step) }
    }

    pub const fn rows_of(step: Step) -> u64 {
        [50, 60, 60][step as usize]
    }

    pub const fn containing(step: Step, window: Window) -> Self {
        Self::new(step, window.0 / (step.windows() * Self::rows_of(step)))
    }

    pub const fn windows(self) -> Range<Window> {
        let span = self.step.windows() * Self::rows_of(self.step);
        let start = Window(self.number.saturating_mul(span));
        start..start.plus(span)
    }

    /// The first window of each row.
    pub fn row_starts(self) -> impl Iterator<Item = Window> {
        (0..Self::rows_of(self.step)).map(move |row| self.windows().start.plus(row * self.step.windows()))
    }

    /// The row in which `window` lies.
    pub const fn row_of(self, window: Window) -> usize {
        ((window.0 - self.windows().start.0) / self.step.windows()) as usize
    }

    /// The coarser chunk that this one is added into.
    pub fn parent(self) -> Option<Self> {
        Some(Self::containing(*Step::ALL.get(self.step as usize + 1)?, self.windows().start))
    }

    /// Whether a chunk with this summary has only final rows.
    pub fn is_final(self, summary: ChunkSummary) -> bool {
        self.is_graded(summary, Grade::Final)
    }

    /// Whether its rows have this grade on average.
    pub fn is_graded(self, summary: ChunkSummary, grade: Grade) -> bool {
        summary.grades == Self::rows_of(self.step) * grade as u64
    }

    pub fn file_name(self) -> String {
        format!("{}-{:010}.windows", self.series().name(), self.number)
    }

    pub fn from_file_name(name: &str) -> Option<Self> {
        let (series, number) = name.strip_suffix(".windows")?.split_once('-')?;
        let series = Series::ALL.into_iter().find(|known| known.name() == series)?;
        Some(series.numbered(number.parse().ok()?)).filter(|key| key.file_name() == name)
    }
}

/// A feeder's place, and windows in which its sealed files have fewer readings than were published.
pub type Shortfall = (usize, Range<Window>);

/// Rows are shared, so a snapshot costs a pointer a row, and a change copies only the row that it touches.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Chunk {
    pub key: ChunkKey,
    pub rows: Vec<(Grade, Arc<Row>)>,
    /// A bit for each row that is known to have all its commands.
    pub logged: u64,
}

impl Chunk {
    pub fn empty(key: ChunkKey) -> Self {
        Self {
            key,
            rows: vec![(Grade::Missing, Arc::default()); ChunkKey::rows_of(key.step) as usize],
            logged: 0,
        }
    }

    /// Returns each place and time at which a final count falls short, as in [`Row::merge`].
    pub fn merge(&mut self, other: &Self) -> Vec<Shortfall> {
        assert_eq!(self.key, other.key);
        self.logged |= other.logged;
        let mut shortfalls = Vec::new();
        let rows = self.key.row_starts().zip(self.rows.iter_mut().zip(&other.rows));
        for (start, ((grade, row), (their_grade, theirs))) in rows {
            if row != theirs && (**theirs != Row::default() || *their_grade == Grade::Final) {
                let (merged, short) = Arc::make_mut(row).merge(*grade, (*their_grade, theirs));
                let windows = start..start.plus(self.key.step.windows());
                shortfalls.extend(short.into_iter().map(|place| (place, windows.clone())));
                *grade = merged;
            } else {
                *grade = (*grade).max(*their_grade);
            }
        }
        shortfalls
    }

    /// Its commands and balances, to be merged into a copy that has the rest.
    pub fn only_log(&self) -> Self {
        let rows = self.rows.iter().map(|(_, row)| (Grade::Missing, Arc::new(row.without_cells())));
        Self { key: self.key, rows: rows.collect(), logged: self.logged }
    }

    pub fn is_logged(&self, window: Window) -> bool {
        self.logged >> self.key.row_of(window) & 1 == 1
    }

    pub fn balances(&self) -> impl Iterator<Item = Option<Balance>> {
        self.rows.iter().map(|(_, row)| row.balance)
    }

    /// Of its megawatts. Two copies that have been merged into each other have the same.
    pub fn checksum(&self) -> u32 {
        let ranks = Vec::from_iter(self.balances().map(|it| Some(it?.rank())));
        crc32c::crc32c(&postcard::to_stdvec(&ranks).expect("numbers always encode"))
    }

    pub fn summary(&self) -> ChunkSummary {
        let mut summary =
            ChunkSummary { commands: self.logged.count_ones().into(), ..ChunkSummary::default() };
        for (grade, row) in &self.rows {
            summary.readings += row.cells.iter().map(|cell| u64::from(cell.readings)).sum::<u64>();
            summary.commands += row.commands.len() as u64;
            summary.commands += row.balance.map_or(0, |balance| balance.knowledge());
            summary.grades += *grade as u64;
        }
        summary
    }
}
