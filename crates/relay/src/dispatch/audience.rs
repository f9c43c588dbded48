//! Who gets a region's commands from this relay.
//!
//! The lists are changed in place, one listener at a time. A command keeps to the lists with which it started, so the
//! first change to one that is in use copies it.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use nordlicht_core::Mono;
use nordlicht_core::message::control::Listener;
use nordlicht_wire::FeederId;
use rustc_hash::{FxHashMap, FxHashSet};

use super::queue::Group;
use super::thrift::Thrift;

/// Some device of every listener greets each of its relays within 40 s.
const LOAN: Duration = Duration::from_secs(43);
/// In one region. Any more wait for their own greeting.
const MAX_BORROWED: usize = 250_000;
/// A command waits while so many are given back.
const GIVEN_BACK_AT_ONCE: usize = 2048;

/// The listeners of one group.
pub type List = Arc<Vec<Listener>>;

struct Place {
    group: Group,
    index: u32,
    is_borrowed: bool,
}

#[derive(Default)]
pub struct Audience {
    /// None is empty.
    lists: BTreeMap<Group, List>,
    /// A table for each feeder, since commands wait while one grows.
    places: BTreeMap<FeederId, FxHashMap<SocketAddr, Place>>,
    /// Another relay's listeners, and until when they are served. Some may have become this relay's own.
    loan: (Vec<(FeederId, SocketAddr)>, Mono),
    /// Those that have greeted since their last command.
    greeted: FxHashSet<(FeederId, SocketAddr)>,
    /// How many are not borrowed.
    pub own: usize,
}

impl Audience {
    /// Adds one of the relay's own listeners, or changes it.
    pub fn list(&mut self, listener: Listener, thrift: Thrift) {
        self.remove(listener.feeder, listener.address);
        self.add(listener, thrift, false);
    }

    pub fn remove(&mut self, feeder: FeederId, address: SocketAddr) {
        let Some(place) = self.places.get_mut(&feeder).and_then(|it| it.remove(&address)) else { return };
        self.own -= usize::from(!place.is_borrowed);
        self.greeted.remove(&(feeder, address));
        let list = Arc::make_mut(self.lists.get_mut(&place.group).expect("a place is in a list"));
        list.swap_remove(place.index as usize);
        if let Some(moved) = list.get(place.index as usize) {
            let places = self.places.get_mut(&moved.feeder);
            places.and_then(|it| it.get_mut(&moved.address)).expect("a listener has a place").index =
                place.index;
        } else if list.is_empty() {
            self.lists.remove(&place.group);
        }
    }

    /// Adds those that it doesn't have.
    pub fn borrow(&mut self, now: Mono, listeners: impl Iterator<Item = Listener>) {
        self.loan.1 = now + LOAN;
        for listener @ Listener { feeder, address, .. } in listeners {
            if self.loan.0.len() < MAX_BORROWED && self.place(feeder, address).is_none() {
                self.loan.0.push((feeder, address));
                self.add(listener, Thrift::None, true);
            }
        }
    }

    pub fn on_greeting(&mut self, feeder: FeederId, address: SocketAddr) {
        self.greeted.extend(self.place(feeder, address).map(|_| (feeder, address)));
    }

    /// Forgets the greetings from these feeders, and returns those listeners whose groups are `wanted`.
    pub fn take_greeted(
        &mut self,
        feeders: RangeInclusive<FeederId>,
        wanted: impl Fn(Group) -> bool,
    ) -> Vec<Listener> {
        let greeted = self.greeted.extract_if(|(feeder, _)| feeders.contains(feeder));
        let places = greeted.map(|(feeder, address)| &self.places[&feeder][&address]);
        places.filter(|it| wanted(it.group)).map(|it| self.lists[&it.group][it.index as usize]).collect()
    }

    /// The listeners on these feeders, borrowed or not, the most urgent first. Picking them out costs time for each of
    /// them, and none for the region's others.
    pub fn lists(&mut self, now: Mono, feeders: RangeInclusive<FeederId>) -> BTreeMap<Group, List> {
        if now >= self.loan.1 {
            for (feeder, address) in
                self.loan.0.split_off(self.loan.0.len().saturating_sub(GIVEN_BACK_AT_ONCE))
            {
                if self.place(feeder, address).is_some_and(|it| it.is_borrowed) {
                    self.remove(feeder, address);
                }
            }
        }
        let mut ends = self.places.first_key_value().into_iter().chain(self.places.last_key_value());
        if ends.all(|(feeder, _)| feeders.contains(feeder)) {
            return self.lists.clone();
        }
        let mut lists = BTreeMap::<Group, Vec<Listener>>::new();
        let tables = self.places.range(feeders.start()..).take_while(|(it, _)| *it <= feeders.end());
        for Place { group, index, .. } in tables.flat_map(|(_, places)| places.values()) {
            lists.entry(*group).or_default().push(self.lists[group][*index as usize]);
        }
        lists.into_iter().map(|(group, list)| (group, list.into())).collect()
    }

    pub fn is_empty(&self) -> bool {
        self.lists.is_empty()
    }

    fn place(&self, feeder: FeederId, address: SocketAddr) -> Option<&Place> {
        self.places.get(&feeder)?.get(&address)
    }

    fn add(&mut self, listener: Listener, thrift: Thrift, is_borrowed: bool) {
        let group = Group::of(&listener, thrift);
        let list = Arc::make_mut(self.lists.entry(group).or_default());
        let place = Place { group, index: list.len() as u32, is_borrowed };
        self.places.entry(listener.feeder).or_default().insert(listener.address, place);
        list.push(listener);
        self.own += usize::from(!is_borrowed);
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn each_listener_is_in_the_list_of_its_last_word_and_a_list_in_use_does_not_change(
            words in proptest::collection::vec((0..3, 0..3_u16, 0..6_u16, 0..3_u8), 0..80),
        ) {
            let (mut audience, mut wanted) = (Audience::default(), BTreeMap::new());
            let all = |lists: &[(Group, List)]| Vec::from_iter(lists.iter().flat_map(|(_, list)| list.iter().copied()));
            for (act, feeder, port, band) in words {
                let address = ([10, 0, 0, 1], port).into();
                let listener = Listener { address, feeder, round_trip_ms: 20 * band, is_first: true, partner: None };
                let in_use = Vec::from_iter(audience.lists(Mono(0), 0..=2));
                let before = all(&in_use);
                match act {
                    0 => (audience.list(listener, Thrift::None), _ = wanted.insert((feeder, port), (listener, true))),
                    1 => (audience.remove(feeder, address), _ = wanted.remove(&(feeder, port))),
                    _ => (
                        audience.borrow(Mono(0), [listener].into_iter()),
                        _ = wanted.entry((feeder, port)).or_insert((listener, false)),
                    ),
                };
                prop_assert_eq!(all(&in_use), before);
            }
            for now in [Mono(0), Mono(0) + LOAN] {
                wanted.retain(|_, (_, is_own)| *is_own || now == Mono(0));
                let lists = Vec::from_iter(audience.lists(now, 0..=2));
                prop_assert!(lists.iter().all(|(group, list)| list.iter().all(|it| Group::of(it, Thrift::None) == *group)));
                let mut listed = all(&lists);
                listed.sort_by_key(|it| (it.feeder, it.address.port()));
                prop_assert_eq!(listed, Vec::from_iter(wanted.values().map(|it| it.0)));
            }
            prop_assert_eq!(audience.own, wanted.len());
        }
    }
}
