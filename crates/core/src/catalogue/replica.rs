//! Keeping a copy of the catalogue up to date, by fetching the periods that have changed.

use std::sync::{Arc, OnceLock};

use nordlicht_wire::Window;
use serde::{Deserialize, Serialize};

use super::{Catalogue, Holdings, Period, all_time};

/// So that no answer holds a coordinator up for more than a millisecond or two.
const FILES_IN_AN_UPDATE: usize = 2000;

/// A replica has every period whose (version, first window) is at most this.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Cursor(u64, Window);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Update {
    after: Cursor,
    periods: Vec<(Window, Arc<Period>)>,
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
        let all = self.periods.iter().map(|(from, period)| (Cursor(period.version, *from), period));
        let mut changed: Vec<_> = all.filter(|(cursor, _)| *cursor > after).collect();
        changed.sort_unstable_by_key(|(cursor, _)| *cursor);
        let mut files = 0;
        let page = changed.iter().take_while(|(_, period)| {
            files += period.files.len();
            files - period.files.len() < FILES_IN_AN_UPDATE
        });
        let periods: Vec<_> = page.map(|(cursor, period)| (cursor.1, Arc::clone(period))).collect();
        let rest = (periods.len() == changed.len()).then(|| Self { periods: Arc::default(), ..self.clone() });
        (self.version >= after.0).then_some(Update { after, periods, rest })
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
    pub fn on_update(&mut self, Update { after, periods, rest }: Update) -> bool {
        if after != self.cursor {
            return false;
        }
        let next = Arc::make_mut(&mut self.next);
        for (from, period) in periods {
            self.cursor = Cursor(period.version, from);
            Arc::make_mut(&mut next.periods).insert(from, period);
        }
        if let Some(rest) = rest {
            *next = Catalogue { periods: std::mem::take(&mut next.periods), ..rest };
            next.forget_expired();
            self.cursor = Cursor(next.version, Window::NEVER);
            self.whole = Some(Arc::new((next.clone(), OnceLock::new())));
        }
        true
    }
}
