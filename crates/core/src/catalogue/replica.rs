//! Keeping a copy of the catalogue up to date, by fetching the days that have changed.

use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};

use super::{Catalogue, Day, Holdings, Periods, all_time};

/// So that no answer holds an aggregator up for more than a few milliseconds.
const BYTES_IN_AN_UPDATE: usize = 128 << 10;

/// A replica has every day whose (version, number) is at most this.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Cursor(u64, u64);

impl Cursor {
    fn after(day: &Day) -> Self {
        Self(day.summary().version, day.number())
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Update {
    after: Cursor,
    days: Vec<Arc<Day>>,
    /// With the last page: all of the catalogue but its periods.
    rest: Option<Catalogue>,
}

impl Update {
    pub fn is_last(&self) -> bool {
        self.rest.is_some()
    }
}

impl Catalogue {
    /// None if the replica is ahead.
    pub fn update(&self, after: Cursor) -> Option<Update> {
        let mut changed = Vec::from_iter(self.periods.days().filter(|day| Cursor::after(day) > after));
        changed.sort_unstable_by_key(|day| Cursor::after(day));
        let mut bytes = 0;
        let page = changed.iter().copied().take_while(|day| {
            bytes += day.packed().len();
            bytes - day.packed().len() < BYTES_IN_AN_UPDATE
        });
        let days = Vec::from_iter(page.cloned());
        let rest =
            (days.len() == changed.len()).then(|| Self { periods: Periods::default(), ..self.clone() });
        (self.version >= after.0).then_some(Update { after, days, rest })
    }
}

/// Cheap to clone.
#[derive(Clone, Debug, Default)]
pub struct Replica {
    whole: Option<Arc<(Catalogue, OnceLock<Holdings>)>>,
    /// Its periods are those of `whole`, and the pages that have come since.
    next: Arc<Catalogue>,
    cursor: Cursor,
}

impl Replica {
    /// A state that the coordinators have had, once one has arrived whole.
    pub fn catalogue(&self) -> Option<&Catalogue> {
        Some(&self.whole.as_ref()?.0)
    }

    /// Of all time. The first caller after each change makes them.
    pub fn holdings(&self) -> Option<&Holdings> {
        let (catalogue, holdings) = &**self.whole.as_ref()?;
        Some(holdings.get_or_init(|| Holdings::new(catalogue, &all_time())))
    }

    pub fn cursor(&self) -> Cursor {
        self.cursor
    }

    /// False if it answers an earlier question.
    pub fn on_update(&mut self, Update { after, days, rest }: Update) -> bool {
        if after != self.cursor {
            return false;
        }
        let next = Arc::make_mut(&mut self.next);
        for day in days {
            self.cursor = Cursor::after(&day);
            next.periods.insert(day);
        }
        if let Some(rest) = rest {
            *next = Catalogue { periods: std::mem::take(&mut next.periods), ..rest };
            next.forget_expired();
            next.periods.pack();
            self.cursor = Cursor(next.version, u64::MAX);
            self.whole = Some(Arc::new((next.clone(), OnceLock::new())));
        }
        true
    }
}
