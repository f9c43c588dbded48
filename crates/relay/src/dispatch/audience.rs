//! Who gets a region's commands from this relay.

use std::sync::Arc;
use std::time::Duration;

use nordlicht_core::Mono;
use nordlicht_core::message::control::Listener;
use rustc_hash::FxHashSet;

use super::queue::Group;

/// Some device of every listener greets each of its relays within 40 s.
const LOAN: Duration = Duration::from_secs(43);
/// In one region. Any more wait for their own greeting.
const MAX_BORROWED: usize = 250_000;

#[derive(Default)]
pub struct Audience {
    own: Arc<[Listener]>,
    /// Another relay's listeners, and until when they are served.
    borrowed: (Vec<Listener>, Mono),
    /// Both lists in one, until either changes.
    merged: Option<Arc<[Listener]>>,
}

impl Audience {
    pub fn set_own(&mut self, listeners: Arc<[Listener]>) {
        (self.own, self.merged) = (listeners, None);
    }

    pub fn borrow(&mut self, now: Mono, listeners: &[Listener]) {
        let room = MAX_BORROWED.saturating_sub(self.borrowed.0.len());
        let mine = |lent: &Listener| Listener { is_first: !lent.is_first, partner: None, ..*lent };
        self.borrowed.0.extend(listeners.iter().take(room).map(mine));
        (self.borrowed.1, self.merged) = (now + LOAN, None);
    }

    /// Borrowed or not, sorted by group.
    pub fn all(&mut self, now: Mono) -> Arc<[Listener]> {
        let (borrowed, until) = &mut self.borrowed;
        if now >= *until || borrowed.is_empty() {
            (*borrowed, self.merged) = (Vec::new(), None);
            return Arc::clone(&self.own);
        }
        Arc::clone(self.merged.get_or_insert_with(|| {
            let mut seen = FxHashSet::from_iter(self.own.iter().map(|it| (it.address, it.feeder)));
            borrowed.retain(|it| seen.insert((it.address, it.feeder)));
            let mut all = [&self.own, &borrowed[..]].concat();
            all.sort_by_key(Group::of);
            all.into()
        }))
    }
}
