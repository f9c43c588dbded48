//! The cluster that is followed. A follower waits for it for as long as it is away, and says so.

use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use nordlicht_api::client::{Client, Error, Scope};
use nordlicht_api::reply::{Stock, UndoneFeeders};
use nordlicht_core::catalogue::settled_before;
use nordlicht_core::{Roster, lock};
use nordlicht_store::Span;
use nordlicht_wire::{FeederId, RegionId, Window};

use super::choice::{Choice, Member};
use super::gaps::{Cause, Gaps};
use crate::retry::Doubt;

const PAUSE: Duration = Duration::from_millis(250);
/// A failover takes less, and is not worth a word.
const QUIET_FOR: Duration = Duration::from_secs(10);
const REMIND_EVERY: Duration = Duration::from_secs(60);

/// Clones share what they have learnt.
#[derive(Clone)]
pub struct Cluster {
    pub client: Client,
    pub scope: Scope,
    choice: Choice,
    founded_us: u64,
    last: Arc<Mutex<Option<Look>>>,
}

/// The cluster at one moment.
#[derive(Clone)]
pub struct Look {
    pub stock: Arc<Stock>,
    /// Without seats.
    roster: Arc<Roster>,
    pub members: Arc<[Member]>,
}

impl Cluster {
    pub fn reach(client: Client, scope: Scope, choice: Choice) -> Result<Self> {
        let (stock, roster) = persist(|| match client.stock() {
            Err(Error::Refused { status: 404, .. }) => {
                anyhow::bail!("the cluster runs a release that can't be followed; upgrade it")
            }
            stock => Ok((stock?, client.roster_without_seats()?)),
        })?;
        choice.check(scope, &roster)?;
        Ok(Self { client, scope, choice, founded_us: stock.founded_us, last: Arc::default() })
    }

    pub fn look(&self) -> Result<Look> {
        persist(|| self.try_look())
    }

    pub fn try_look(&self) -> Result<Look> {
        let stock = Arc::new(self.client.stock()?);
        ensure!(stock.founded_us == self.founded_us, "another cluster answers at {} now", self.client.url());
        let is_current = |last: &Look| {
            last.roster.feeders().len() >= stock.feeders as usize
                && last.roster.version >= stock.roster_version
                && last.stock.restored_until == stock.restored_until
        };
        if let Some(last) = lock(&self.last).clone().filter(is_current) {
            return Ok(Look { stock, ..last });
        }
        let roster = Arc::new(self.client.roster_without_seats()?);
        let is_behind = roster.feeders().len() < stock.feeders as usize;
        ensure!(!is_behind, Doubt("an aggregator has yet to hear of new feeders".into()));
        let members = self.choice.members(self.scope, &roster).into();
        Ok(lock(&self.last).insert(Look { stock, roster, members }).clone())
    }

    /// The look at which the roster last changed, or else a new one.
    pub fn last_look(&self) -> Result<Look> {
        let last = lock(&self.last).clone();
        last.map_or_else(|| self.look(), Ok)
    }

    /// A follower closes these `spans` for the roster's feeders only, and no window tells of any other.
    pub fn name_undone_feeders(&self, look: &Look, spans: Range<Span>, gaps: &mut Gaps) {
        for UndoneFeeders { from, until, feeders, regions } in &look.stock.undone_feeders {
            let start = spans.start.windows().start.max(Window::of_ms(*from));
            let windows = start..spans.end.windows().start.min(Window::of_ms(*until));
            if self.scope == Scope::Feeders && !windows.is_empty() {
                let chosen = feeders.iter().filter(|it| self.choice.may_include(**it, regions));
                chosen.for_each(|feeder| gaps.add(Cause::Undone, *feeder, windows.clone()));
            }
        }
    }
}

impl Look {
    pub fn region_of(&self, feeder: FeederId) -> Option<RegionId> {
        self.roster.roll(feeder).map(|roll| roll.region)
    }

    /// How many of the feeder's seats have an end.
    pub fn ended_seats(&self, feeder: FeederId) -> u32 {
        self.roster.roll(feeder).map_or(0, |roll| roll.ended())
    }

    pub fn roster_version(&self) -> u64 {
        self.roster.version
    }

    /// The cluster has never had a reading of an earlier span.
    pub fn first(&self) -> Span {
        Span::of(Window::of_ms(self.stock.first))
    }

    /// No reading of an earlier span is acked any more.
    pub fn settled(&self) -> Span {
        Span::of(settled_before(Window::of_ms(self.stock.time)))
    }

    pub fn region_has_lost(&self, region: RegionId, windows: &Range<Window>) -> bool {
        self.stock.has_lost(|feeder| self.region_of(feeder) == Some(region), windows)
    }

    pub fn region_has_overstay(&self, region: RegionId, windows: &Range<Window>) -> bool {
        self.stock.has_overstay(|feeder| self.region_of(feeder) == Some(region), windows)
    }

    /// A follower has forgotten what it delivered before `closed`, so it could not tell a new reading of that time.
    pub fn require_time_after(&self, closed: Span) -> Result<()> {
        ensure!(
            self.stock.time_is_behind || closed <= self.settled().next().max(self.first()),
            "the cluster's time has gone back, and it may save readings of a time that the cursor is done with. \
             Start anew in another folder, with --from -11m"
        );
        Ok(())
    }
}

/// Whether waiting may help. An aggregator that is behind, or of an older release, doesn't know a feeder or a path.
pub fn may_pass(error: &anyhow::Error) -> bool {
    error.is::<Doubt>()
        || matches!(error.downcast_ref(), Some(Error::Unavailable(_) | Error::Refused { status: 404, .. }))
}

/// Repeats `attempt` until it succeeds, or fails for good.
pub fn persist<T>(mut attempt: impl FnMut() -> Result<T>) -> Result<T> {
    let mut wait = Wait::default();
    loop {
        match attempt() {
            Err(error) if may_pass(&error) => wait.goes_on(|| format!("{error:#}")),
            outcome => return outcome,
        }
        std::thread::sleep(PAUSE);
    }
}

/// Tells of a wait that lasts, and then reminds of it.
#[derive(Default)]
pub struct Wait(Option<Instant>);

impl Wait {
    pub fn goes_on(&mut self, why: impl FnOnce() -> String) {
        let now = Instant::now();
        if now >= *self.0.get_or_insert(now + QUIET_FOR) {
            eprintln!("waiting: {}", why());
            self.0 = Some(now + REMIND_EVERY);
        }
    }

    pub fn is_over(&mut self) {
        self.0 = None;
    }
}
