//! Seat tables from other gateways, for routes while no coordinator answers.
//!
//! A welcome names the gateways of a device's newest seat, also while it still sends under a former one. They can send it
//! back only with that feeder's table. These tables serve for nothing else, so a false one costs only routes.

use std::collections::BTreeMap;
use std::sync::Arc;

use nordlicht_core::roster::SeatTable;
use nordlicht_wire::FeederId;

/// Anybody can send a frame that names a feeder.
const MOST: usize = 256;
/// In seconds since a table was first wanted. Until the first, it is left to the coordinators.
const ASK_OWNER_AT: u32 = 2;
const ASK_COPY_AT: u32 = 5;
const GIVE_UP_AT: u32 = 8;
const FORGET_AT: u32 = 40;

#[derive(Default)]
pub struct Borrowed(BTreeMap<FeederId, (u32, Option<Arc<SeatTable>>)>);

impl Borrowed {
    /// If it lacks the table, that is wanted from now on.
    pub fn table(&mut self, feeder: FeederId) -> Option<&Arc<SeatTable>> {
        if self.0.len() < MOST {
            self.0.entry(feeder).or_default();
        }
        self.0.get(&feeder)?.1.as_ref()
    }

    pub fn on_table(&mut self, feeder: FeederId, table: Arc<SeatTable>) {
        self.0.entry(feeder).and_modify(|(_, held)| *held = Some(table));
    }

    /// Call it once a second. Returns the feeders to ask for, each with whether of its owner or else its copy.
    pub fn age(&mut self, is_lacking: impl Fn(FeederId) -> bool) -> Vec<(FeederId, bool)> {
        self.0.retain(|feeder, (age, table)| {
            *age += 1;
            is_lacking(*feeder) && *age < if table.is_some() { FORGET_AT } else { GIVE_UP_AT }
        });
        let due = self
            .0
            .iter()
            .filter(|(_, (age, table))| table.is_none() && [ASK_OWNER_AT, ASK_COPY_AT].contains(age));
        due.map(|(feeder, (age, _))| (*feeder, *age == ASK_OWNER_AT)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_table_that_no_coordinator_brings_is_asked_of_the_owner_and_then_the_copy() {
        let mut borrowed = Borrowed::default();
        assert!(borrowed.table(3).is_none() && borrowed.table(4).is_none());
        let asked = Vec::from_iter((0..5).flat_map(|_| borrowed.age(|feeder| feeder == 3)));
        assert_eq!(asked, [(3, true), (3, false)]);
        [3, 5].into_iter().for_each(|feeder| borrowed.on_table(feeder, Arc::default()));
        assert!(borrowed.table(3).is_some() && borrowed.table(5).is_none());
        (0..FORGET_AT).for_each(|_| _ = borrowed.age(|_| true));
        assert!(borrowed.0.is_empty());
    }
}
