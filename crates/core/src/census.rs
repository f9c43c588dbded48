//! A controller's count of the devices that can push.
//!
//! A device claims its headroom in each hello, and the welcome gives it a numbered *ticket* from a *roll*. A roll
//! belongs to one start of one relay, and to a fixed set of one region's feeders. A command names rolls, each up to a
//! number, and only a device with such a ticket pushes.
//!
//! **Invariant:** [`Census::of`] has the claim of every good ticket that [`Census::counted`] names. It holds whatever
//! was lost or is old, since each return says which tickets it covers, and a roll is named only as far as the returns
//! of all its feeders cover it. A feeder's two relays copy each other's claims, so one return is enough for a feeder.
//!
//! **A count never goes back,** since a device gives up its older tickets for one that is counted. So a ticket is named
//! only once both relays have its claim, and a return stays in use for as long as no other has all that was named.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use nordlicht_wire::{Counted, FeederId, MAX_COUNTED};

use crate::Mono;
use crate::message::census::{Claims, Cover, Return};

/// A relay whose last return of a feeder is so much older than the other's is passed over.
const SILENCE: Duration = Duration::from_millis(350);
/// A relay that lacks tickets which are one to two of these old doesn't hear the relay that gave them.
const COPYING: Duration = Duration::from_secs(1);
/// While feeders change their relays, there can be more rolls than a command can name. It then names so many of the
/// newest, and of the rest those with the most tickets. A device with a ticket of a brief roll has an earlier one too.
const NEWEST_ROLLS: usize = MAX_COUNTED / 2;

/// One region's. Give it the relays' returns as they come. What it says changes only with [`Self::settle`].
#[derive(Default)]
pub struct Census {
    /// The last of each feeder, relay and register, and when it came.
    returns: BTreeMap<(FeederId, u16, u32), (Mono, Return)>,
    /// How far each roll had got on each feeder at the last two marks, the older first.
    marks: [BTreeMap<(FeederId, u32), u32>; 2],
    next_mark: Mono,
    rolls: BTreeMap<u32, Roll>,
    /// For [`Self::of`], and for [`Self::once`].
    claims: BTreeMap<FeederId, [Claims; 2]>,
    counted: Vec<Counted>,
}

struct Roll {
    /// When it was first heard of.
    since: Mono,
    /// The furthest that it has been counted.
    named: u32,
}

impl Census {
    /// At least what the feeder's counted devices can push with.
    pub fn of(&self, feeder: FeederId) -> Claims {
        self.claims.get(&feeder).map_or_else(Claims::default, |[all, _]| *all)
    }

    /// The same, unless that may count devices twice. It is then the fullest single return. Only a push may be sized by
    /// a count that is too high: twice the demand would call for relief.
    pub fn once(&self, feeder: FeederId) -> Claims {
        self.claims.get(&feeder).map_or_else(Claims::default, |[_, once]| *once)
    }

    pub fn counted(&self) -> &[Counted] {
        &self.counted
    }

    pub fn on_returns(&mut self, now: Mono, relay: u16, returns: Vec<Return>) {
        for it in returns {
            let key = (it.feeder, relay, it.register);
            if self.returns.get(&key).is_none_or(|(_, known)| known.round <= it.round) {
                for cover in &it.covers {
                    self.rolls.entry(cover.roll).or_insert(Roll { since: now, named: 0 });
                }
                self.returns.insert(key, (now, it));
            }
        }
    }

    /// Call it about ten times a second.
    pub fn settle(&mut self, now: Mono) {
        if now >= self.next_mark {
            self.mark(now);
        }
        let all = Vec::from_iter(self.returns.values());
        // For each roll: the least that a feeder covers of it, and how many do.
        let mut rolls = BTreeMap::<u32, (Cover, u16)>::new();
        self.claims.clear();
        for returns in all.chunk_by(|a, b| a.1.feeder == b.1.feeder) {
            let (Return { feeder, claims, covers, .. }, once) = self.unite(now, returns);
            self.claims.insert(feeder, [claims, once]);
            for cover in covers {
                let (least, feeders) = rolls.entry(cover.roll).or_insert((cover, 0));
                (least.up_to, *feeders) = (least.up_to.min(cover.up_to), *feeders + 1);
            }
        }
        let mut whole = Vec::from_iter(rolls.into_values().filter(|(it, feeders)| *feeders == it.feeders));
        for (cover, _) in &whole {
            self.rolls.entry(cover.roll).and_modify(|it| it.named = it.named.max(cover.up_to));
        }
        whole.sort_by_key(|(cover, _)| Reverse(cover.life_ms));
        if let Some(older) = whole.get_mut(NEWEST_ROLLS..) {
            older.sort_by_key(|(cover, _)| Reverse(cover.up_to));
        }
        let named = whole.into_iter().take(MAX_COUNTED);
        self.counted = named.map(|(Cover { roll, up_to, .. }, _)| Counted { roll, up_to }).collect();
    }

    fn mark(&mut self, now: Mono) {
        self.next_mark = now + COPYING;
        self.returns.retain(|_, (came, it)| {
            let outlives = |cover: &Cover| now.since(*came) < Duration::from_millis(cover.life_ms.into());
            now.since(*came) < SILENCE || it.covers.iter().any(outlives)
        });
        let known =
            BTreeSet::from_iter(self.returns.values().flat_map(|(_, it)| &it.covers).map(|it| it.roll));
        self.rolls.retain(|roll, _| known.contains(roll));
        // What only a silent relay has is not due, or the other would be behind as soon as that one spoke again.
        let mut furthest = BTreeMap::new();
        for (_, it) in self.returns.values().filter(|(came, _)| now.since(*came) < SILENCE) {
            for cover in &it.covers {
                let up_to = furthest.entry((it.feeder, cover.roll)).or_insert(0);
                *up_to = cover.up_to.max(*up_to);
            }
        }
        self.marks[1].iter_mut().for_each(|(key, due)| *due = furthest.get(key).map_or(0, |it| *it.min(due)));
        self.marks = [std::mem::take(&mut self.marks[1]), furthest];
    }

    /// The best of a feeder's returns, with the tickets that may be named by it. While its relays don't hear each other,
    /// or if one fell silent before the other had copied from it, only their sum is sure to have all. The fullest
    /// part of the sum comes with it.
    fn unite(&self, now: Mono, returns: &[&(Mono, Return)]) -> (Return, Claims) {
        let newest = returns.iter().map(|(came, _)| *came).max().expect("a chunk is not empty");
        let is_silent = |came: Mono| newest.since(came) >= SILENCE;
        let heard = || returns.iter().filter(|(came, _)| !is_silent(*came)).map(|(_, it)| it);
        let lacks =
            |it: &Return, cover: &Cover, due: u32| it.up_to(cover.roll).unwrap_or(0) < cover.up_to.min(due);
        let lacks_due = |it: &Return, other: &Return| {
            other.covers.iter().any(|cover| {
                self.marks[0].get(&(it.feeder, cover.roll)).is_some_and(|due| lacks(it, cover, *due))
            })
        };
        let is_behind = |it: &Return| heard().any(|other| lacks_due(it, other));
        let lacks_named = |it: &Return, (came, other): &(Mono, Return)| {
            other.covers.iter().any(|cover| {
                let Roll { since, named } = self.rolls[&cover.roll];
                // The first tickets of a roll whose relay died at once are not worth counting all others twice.
                let has_lasted = since + SILENCE < *came || !is_silent(*came);
                // A device greets after a third of a ticket's life, so after half of it a later ticket is counted.
                let is_in_use = now < *came + Duration::from_millis((cover.life_ms / 2).into());
                has_lasted && is_in_use && lacks(it, cover, named)
            })
        };
        let rank = |(came, it): &&&(Mono, Return)| {
            let goes_back = returns.iter().any(|other| lacks_named(it, other));
            (is_silent(*came), goes_back, is_behind(it), Reverse(it.covers.len()))
        };
        let mut united = returns.iter().min_by_key(rank).expect("a chunk is not empty").1.clone();
        let (mut others, mut fullest) = (returns.to_vec(), united.claims);
        others.sort_by_key(|(came, _)| Reverse(*came));
        for dated @ (came, other) in others {
            if lacks_named(&united, dated) || !is_silent(*came) && lacks_due(&united, other) {
                united.claims += other.claims;
                // An old return keeps the devices that have gone since, so a few more don't make it the better one.
                if other.claims.seats > fullest.seats + fullest.seats / 10 {
                    fullest = Claims { joined: fullest.joined, ..other.claims };
                }
                united.covers.extend(&other.covers);
                united.covers.sort_by_key(|cover| (cover.roll, Reverse(cover.up_to)));
                united.covers.dedup_by_key(|cover| cover.roll);
            }
        }
        // Either relay may die next, so a new ticket waits for both. One that is behind holds nothing up.
        for it in heard().filter(|it| !is_behind(it)) {
            for cover in &mut united.covers {
                let copied = it.up_to(cover.roll).unwrap_or(u32::MAX);
                cover.up_to = cover.up_to.min(copied.max(self.rolls[&cover.roll].named));
            }
        }
        (united, fullest)
    }
}
