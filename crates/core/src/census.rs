//! A controller's count of the devices that can push.
//!
//! A device claims its headroom in each hello, and the welcome gives it a numbered *ticket* from a *roll*. A roll
//! belongs to one start of one relay, and to a fixed set of one region's feeders. A command names rolls, each up to a
//! number, and only a device with such a ticket pushes.
//!
//! **Invariant:** [`Census::most`] has the claim of every good ticket that [`Census::counted`] names. It holds whatever
//! was lost or is old, since each return says which tickets it covers, and a roll is named only as far as the returns
//! of all its feeders cover it. A feeder's two relays copy each other's claims, so one return is enough for a feeder.
//!
//! **A count never goes back,** since a device gives up its older tickets for one that is counted. So a ticket is named
//! only once both relays have its claim, and a return stays in use for as long as no other has all that was named.
//! Controllers pass such returns on, so that one which has started since counts the same tickets.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::hint::black_box;
use std::sync::LazyLock;
use std::time::Duration;

use nordlicht_wire::{Counted, FeederId, MAX_COUNTED};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::Mono;
use crate::message::census::{Claims, Cover, Covers, Kept, Return};
use crate::message::power::Headroom;

/// A relay whose last return of a feeder is so much older than the other's is passed over.
const SILENCE: Duration = Duration::from_millis(350);
/// A relay that lacks tickets which are one to two of these old doesn't hear the relay that gave them.
const COPYING: Duration = Duration::from_secs(1);
/// While feeders change their relays, one feeder can have more rolls than a command can name. It then names so many of the
/// newest, and of the rest those with the most tickets. A device with a ticket of a brief roll has an earlier one too.
const NEWEST_ROLLS: usize = MAX_COUNTED / 2;
/// A register has sent so many returns when the last command from before its start lapses.
const YOUNG_ROUNDS: u32 = 22;
/// So many feeders wait for memory at once.
const PRELOADED: usize = 16;

static NO_CLAIMS: LazyLock<Claims> = LazyLock::new(Claims::default);

/// One region's. Give it the relays' returns as they come. What it says changes only with [`Self::settle`].
#[derive(Default)]
pub struct Census {
    /// In the order of their ids, and each in one piece, since every pass over them finds the cache cold.
    feeders: Vec<Feeder>,
    ids: Vec<FeederId>,
    /// Each feeder's relays, by the map.
    placed: FxHashMap<FeederId, [u16; 2]>,
    next_mark: Mono,
    rolls: BTreeMap<u32, Roll>,
    counted: Vec<Counted>,
}

struct Roll {
    /// When it was first heard of. None if another controller has kept it.
    since: Option<Mono>,
    /// The furthest that a command is known to have named it.
    named: u32,
}

/// A register's last return.
struct Known {
    relay: u16,
    came: Mono,
    /// Its claims are decoded only if a settling needs them. A standby uses one return in seven.
    last: Return,
    /// Whether the last settling needed it.
    is_used: bool,
}

impl Known {
    fn is_heard(&self, now: Mono) -> bool {
        now.since(self.came) < SILENCE
    }
}

/// An old return keeps the devices that have gone since, so a few more don't make it the better one.
fn has_far_more(seats: u32, than: &Claims) -> bool {
    seats > than.seats + than.seats / 10
}

/// Rolls, each with how far it had got.
type Mark = SmallVec<[(u32, u32); 2]>;

#[derive(Default)]
struct Feeder {
    /// In the order of relays and registers. It is never empty.
    returns: SmallVec<[Known; 2]>,
    /// The last two, the older first.
    marks: [Mark; 2],
    /// As of the last settling: the fullest return, and the sum if there had to be one.
    fullest: Claims,
    sum: Option<Box<Claims>>,
    covers: Covers,
}

fn marked(mark: &Mark, roll: u32) -> u32 {
    mark.iter().find(|it| it.0 == roll).map_or(0, |it| it.1)
}

/// Takes each feeder's covers. Gives the rolls that all their feeders cover, each as far as the least does.
fn covered_by_all<'a>(covers: impl Iterator<Item = &'a Cover>) -> Vec<Cover> {
    let mut rolls = BTreeMap::<u32, (Cover, u16)>::new();
    for &cover in covers {
        let (least, feeders) = rolls.entry(cover.roll).or_insert((cover, 0));
        (least.up_to, *feeders) = (least.up_to.min(cover.up_to), *feeders + 1);
    }
    rolls.into_values().filter(|(it, feeders)| *feeders == it.feeders).map(|(it, _)| it).collect()
}

impl Census {
    /// At least what can push on the feeder. Size a push by this.
    pub fn most(&self, feeder: FeederId) -> Headroom {
        let claims = self.of(feeder);
        [claims.total(), claims.departing].into_iter().sum()
    }

    /// The claims of the feeder's counted devices, each at least once.
    pub fn of(&self, feeder: FeederId) -> &Claims {
        self.feeder(feeder).map_or(&NO_CLAIMS, |it| it.sum.as_deref().unwrap_or(&it.fullest))
    }

    /// The same, unless that may count devices twice. It is then the fullest single return. Only a push may be sized by
    /// a count that is too high: twice the demand would call for relief.
    pub fn once(&self, feeder: FeederId) -> &Claims {
        self.feeder(feeder).map_or(&NO_CLAIMS, |it| &it.fullest)
    }

    /// Those that are needed most come first.
    pub fn counted(&self) -> &[Counted] {
        &self.counted
    }

    /// Call it for each command that names what is [counted](Self::counted).
    pub fn on_command(&mut self) {
        self.on_named(Vec::from_iter(self.counted.iter().map(|it| (it.roll, it.up_to))));
    }

    /// For the first command of a lease. The last holder may have heard a relay that is lost with it, and so have named
    /// what still waits for that relay here.
    pub fn on_takeover(&mut self) {
        let newest = self.feeders.iter().filter_map(|it| it.returns.iter().max_by_key(|it| it.came));
        let covered = covered_by_all(newest.flat_map(|it| &it.last.covers));
        self.on_named(covered.into_iter().map(|it| (it.roll, it.up_to)));
    }

    /// For the standbys. What they count themselves may be in no command, as in a site that is cut off.
    pub fn named(&self) -> impl Iterator<Item = (u32, u32)> {
        self.rolls.iter().map(|(id, roll)| (*id, roll.named))
    }

    pub fn on_named(&mut self, rolls: impl IntoIterator<Item = (u32, u32)>) {
        for (roll, up_to) in rolls {
            self.rolls.entry(roll).and_modify(|it| it.named = it.named.max(up_to));
        }
    }

    /// The rolls from which its devices may have tickets.
    pub fn rolls_of(&self, feeder: FeederId) -> impl Iterator<Item = u32> + use<'_> {
        self.feeder(feeder).into_iter().flat_map(|it| &it.covers).map(|it| it.roll)
    }

    /// Whether all its registers are newer than a command's hold. Devices that they lack may then still hold an older command.
    /// `None` without a return.
    pub fn is_young(&self, feeder: FeederId) -> Option<bool> {
        self.feeder(feeder).map(|it| it.returns.iter().all(|it| it.last.round <= YOUNG_ROUNDS))
    }

    pub fn on_returns(&mut self, now: Mono, relay: u16, returns: impl IntoIterator<Item = Return>) {
        let mut all = Vec::with_capacity(PRELOADED);
        all.extend(returns);
        // Waiting for memory is most of a return's cost, unless many wait at once.
        for feeder in all.iter().filter_map(|it| self.feeder(it.feeder)) {
            feeder.preload();
        }
        for it in &all {
            if !self.is_superseded(now, relay, it) {
                self.take(now, relay, it);
            }
        }
    }

    /// Call it with each map.
    pub fn place(&mut self, relays: impl IntoIterator<Item = (FeederId, [u16; 2])>) {
        self.placed = relays.into_iter().collect();
    }

    /// A relay that has missed its replacement has tickets which no other will ever copy. If they were named, its return
    /// would have to be added to theirs. But the map may be the older one, so a successor must have about as many devices.
    fn is_superseded(&self, now: Mono, relay: u16, it: &Return) -> bool {
        let Some(placed) = self.placed.get(&it.feeder).filter(|placed| !placed.contains(&relay)) else {
            return false;
        };
        let seats = it.claims.decode().map_or(0, |claims| claims.seats);
        let has_as_many =
            |it: &Known| it.last.claims.decode().is_some_and(|claims| !has_far_more(seats, &claims));
        let mut known = self.feeder(it.feeder).into_iter().flat_map(|feeder| &feeder.returns);
        known.any(|it| placed.contains(&it.relay) && it.is_heard(now) && has_as_many(it))
    }

    /// The returns that it needs, and that no relay sends any more.
    pub fn kept(&self, now: Mono) -> impl Iterator<Item = Kept> {
        let all = self.feeders.iter().flat_map(|feeder| &feeder.returns);
        all.filter(move |it| it.is_used && !it.is_heard(now)).map(move |it| {
            let mut last = it.last.clone();
            last.covers.iter_mut().for_each(|it| it.up_to = it.up_to.min(self.rolls[&it.roll].named));
            last.covers.sort_by_key(|it| Reverse(it.life_ms));
            last.covers.truncate(Kept::MOST_COVERS);
            Kept { relay: it.relay, age_ms: now.since(it.came).as_millis() as u32, last }
        })
    }

    /// Takes what another controller has [kept](Self::kept).
    pub fn on_kept(&mut self, now: Mono, all: impl IntoIterator<Item = Kept>) {
        for Kept { relay, age_ms, last } in all {
            for cover in last.covers.iter().filter(|cover| cover.up_to > 0) {
                let named = self.rolls.get(&cover.roll).map_or(0, |it| it.named).max(cover.up_to);
                self.rolls.insert(cover.roll, Roll { since: None, named });
            }
            let mut known = self.feeder(last.feeder).into_iter().flat_map(|it| &it.returns);
            let has_more = |it: &Return| last.covers.iter().any(|new| it.up_to(new.roll) < Some(new.up_to));
            let is_news = |it: &Return| it.round < last.round || it.round == last.round && has_more(it);
            if known.find(|it| it.last.register == last.register).is_none_or(|it| is_news(&it.last)) {
                self.take(Mono(now.0.saturating_sub(1000 * u64::from(age_ms))), relay, &last);
            }
        }
    }

    fn take(&mut self, came: Mono, relay: u16, it: &Return) {
        let place = self.ids.binary_search(&it.feeder).unwrap_or_else(|place| {
            self.ids.insert(place, it.feeder);
            self.feeders.insert(place, Feeder::default());
            place
        });
        let known = &mut self.feeders[place].returns;
        let place = known.binary_search_by_key(&(relay, it.register), |it| (it.relay, it.last.register));
        let mut note_rolls = || {
            for cover in &it.covers {
                self.rolls.entry(cover.roll).or_insert(Roll { since: Some(came), named: 0 });
            }
        };
        let before = match place {
            Ok(place) => &mut known[place],
            Err(place) => {
                note_rolls();
                return known.insert(place, Known { relay, came, last: it.clone(), is_used: false });
            }
        };
        if it.round < before.last.round {
            return;
        }
        before.last.claims = it.claims.clone();
        if before.last.covers.iter().map(|it| it.roll).ne(it.covers.iter().map(|it| it.roll)) {
            note_rolls();
        }
        before.last.covers.clone_from(&it.covers);
        (before.came, before.last.round, before.is_used) = (came, it.round, false);
    }

    /// Call it about ten times a second.
    pub fn settle(&mut self, now: Mono) {
        if now >= self.next_mark {
            self.mark(now);
        }
        for feeders in self.feeders.chunks_mut(PRELOADED) {
            feeders.iter().for_each(Feeder::preload);
            for feeder in feeders {
                feeder.covers = feeder.unite(now, &self.rolls).unwrap_or_default();
            }
        }
        let mut whole = covered_by_all(self.feeders.iter().flat_map(|it| &it.covers));
        whole.sort_by_key(|cover| Reverse(cover.life_ms));
        if let Some(older) = whole.get_mut(NEWEST_ROLLS..) {
            older.sort_by_key(|cover| Reverse(cover.up_to));
        }
        self.counted = whole.into_iter().map(|Cover { roll, up_to, .. }| Counted { roll, up_to }).collect();
    }

    fn feeder(&self, id: FeederId) -> Option<&Feeder> {
        self.ids.binary_search(&id).ok().map(|place| &self.feeders[place])
    }

    fn mark(&mut self, now: Mono) {
        self.next_mark = now + COPYING;
        let mut known = BTreeSet::new();
        self.ids.clear();
        self.feeders.retain_mut(|feeder| {
            feeder.mark(now);
            known.extend(feeder.returns.iter().flat_map(|it| &it.last.covers).map(|it| it.roll));
            self.ids.extend(feeder.returns.first().map(|it| it.last.feeder));
            !feeder.returns.is_empty()
        });
        self.rolls.retain(|roll, _| known.contains(roll));
    }
}

impl Feeder {
    /// Brings its returns into the cache.
    #[inline]
    fn preload(&self) {
        for Known { came, last, .. } in &self.returns {
            black_box((came.0, last.round, last.covers.len()));
        }
    }

    fn mark(&mut self, now: Mono) {
        self.returns.retain(|Known { came, last: it, .. }| {
            let outlives = |cover: &Cover| now.since(*came) < Duration::from_millis(cover.life_ms.into());
            now.since(*came) < SILENCE || it.covers.iter().any(outlives)
        });
        self.returns.shrink_to_fit();
        // What only a silent relay has is not due, or the other would be behind as soon as that one spoke again.
        let heard = self.returns.iter().filter(|it| it.is_heard(now));
        let mut furthest = Mark::new();
        for cover in heard.flat_map(|it| &it.last.covers) {
            match furthest.iter_mut().find(|it| it.0 == cover.roll) {
                Some((_, up_to)) => *up_to = cover.up_to.max(*up_to),
                None => furthest.push((cover.roll, cover.up_to)),
            }
        }
        self.marks[1].iter_mut().for_each(|(roll, due)| *due = marked(&furthest, *roll).min(*due));
        self.marks = [std::mem::take(&mut self.marks[1]), furthest];
    }

    /// Takes the best of its returns, and gives the tickets that may be named by that. While its relays don't hear each
    /// other, or if one fell silent before the other had copied from it, only their sum is sure to have all.
    /// `None` if claims can't be decoded, so that no ticket is named without its claim.
    fn unite(&mut self, now: Mono, rolls: &BTreeMap<u32, Roll>) -> Option<Covers> {
        let returns = &self.returns[..];
        let newest = returns.iter().map(|it| it.came).max().expect("a feeder has a return");
        let is_silent = |came: Mono| newest >= came + SILENCE;
        let heard = || returns.iter().filter(|it| !is_silent(it.came)).map(|it| &it.last);
        let lacks = |it: &Covers, cover: &Cover, due: u32| {
            it.iter().find(|it| it.roll == cover.roll).map_or(0, |it| it.up_to) < cover.up_to.min(due)
        };
        let lacks_due = |it: &Covers, other: &Return| {
            other.covers.iter().any(|cover| lacks(it, cover, marked(&self.marks[0], cover.roll)))
        };
        let is_behind = |it: &Return| heard().any(|other| lacks_due(&it.covers, other));
        let lacks_named = |it: &Covers, Known { came, last: other, .. }: &Known| {
            other.covers.iter().filter(|cover| lacks(it, cover, u32::MAX)).any(|cover| {
                let Roll { since, named } = rolls[&cover.roll];
                // The first tickets of a roll whose relay died at once are not worth counting all others twice.
                let has_lasted = since.is_none_or(|since| since + SILENCE < *came) || !is_silent(*came);
                // A device greets after a third of a ticket's life, so after half of it a later ticket is counted.
                let is_in_use = now < *came + Duration::from_millis((cover.life_ms / 2).into());
                has_lasted && is_in_use && lacks(it, cover, named)
            })
        };
        let rank = |Known { came, last: it, .. }: &&Known| {
            let goes_back = returns.iter().any(|other| lacks_named(&it.covers, other));
            (is_silent(*came), goes_back, is_behind(it), Reverse(it.covers.len()))
        };
        let best = returns.iter().min_by_key(rank).expect("a feeder has a return");
        let mut united = best.last.covers.clone();
        let mut others = SmallVec::<[_; 4]>::from_iter(returns);
        let (fullest, sum) = (&mut self.fullest, &mut self.sum);
        (*fullest, *sum) = (best.last.claims.decode()?, None);
        let mut used = SmallVec::<[_; 4]>::from_slice(&[best.last.register]);
        others.sort_by_key(|it| Reverse(it.came));
        for known @ Known { came, last: other, .. } in others {
            if lacks_named(&united, known) || !is_silent(*came) && lacks_due(&united, other) {
                let claims = other.claims.decode()?;
                **sum.get_or_insert_with(|| Box::new(*fullest)) += claims;
                if has_far_more(claims.seats, fullest) {
                    *fullest = Claims { joined: fullest.joined, ..claims };
                }
                used.push(other.register);
                united.extend_from_slice(&other.covers);
                united.sort_by_key(|cover| (cover.roll, Reverse(cover.up_to)));
                united.dedup_by_key(|cover| cover.roll);
            }
        }
        // Either relay may die next, so a new ticket waits for both. One that is behind holds nothing up.
        for it in heard().filter(|it| !is_behind(it)) {
            for cover in &mut united {
                if let Some(copied) = it.up_to(cover.roll).filter(|copied| *copied < cover.up_to) {
                    cover.up_to = cover.up_to.min(copied.max(rolls[&cover.roll].named));
                }
            }
        }
        self.returns.iter_mut().for_each(|it| it.is_used = used.contains(&it.last.register));
        Some(united)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_settling_has_the_newest_claims_and_names_no_ticket_whose_claims_are_unreadable() {
        let (mut census, mut round) = (Census::default(), 0);
        let mut settled = |all: &[_]| {
            for claims in all {
                round += 1;
                let covers = Covers::from_iter([Cover { roll: 5, feeders: 1, up_to: round, life_ms: 9000 }]);
                let it = Return { feeder: 3, register: 1, round, claims: Clone::clone(claims), covers };
                census.on_returns(Mono(round.into()), 0, [it]);
            }
            census.settle(Mono(round.into()));
            (census.of(3).seats, census.counted().first().map(|it| it.up_to))
        };
        let of = |seats| Claims { seats, ..Claims::default() }.into();
        assert_eq!(settled(&[of(7), of(9), of(8)]), (8, Some(3)));
        assert_eq!(settled(&[postcard::from_bytes(&[1, 0xFF]).unwrap()]).1, None);
        assert_eq!(settled(&[of(6)]), (6, Some(5)));
    }
}
