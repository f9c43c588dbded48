//! Which rosters follow from which.
//!
//! An enrolment only adds seats and ends seats. So a later roster *extends* every earlier one, and two rosters of which
//! neither extends the other come from different histories. Versions can't tell that, since they leap at a restore.

use std::sync::Arc;

use nordlicht_wire::{FeederId, Window};
use serde::{Deserialize, Serialize};

use super::{Ids, Roll, Roster, SeatTable};

/// A hash of a roster's regions and tables, but not of its version. No node can forge a second roster with the same print.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Print([u8; 32]);

/// Names a whole roster in a few bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    pub version: u64,
    pub print: Print,
    pub feeders: usize,
    /// The seats that were ever given, plus those that have ended. Each enrolment raises the sum.
    pub changes: u64,
}

impl SeatTable {
    /// Whether enrolments can have made this table of the `earlier` one, or the two are equal.
    pub fn extends(&self, earlier: &Self) -> bool {
        let keeps_term = |seat| {
            let (new, old) = (self.term(seat), earlier.term(seat));
            new.zip(old).is_some_and(|(new, old)| new == old || old.is_open() && new.from == old.from)
        };
        // Between two of these seats, neither table's term changes.
        let firsts = self.terms().chain(earlier.terms()).map(|(seats, _)| seats.start);
        firsts.filter(|seat| *seat < earlier.seats()).all(keeps_term)
            && self.devices().take(earlier.seats() as usize).eq(earlier.devices())
    }

    fn hash_into(&self, hasher: &mut blake3::Hasher) {
        let (first, listed) = match &self.ids {
            Ids::Consecutive { first, .. } => (Some(*first), &[][..]),
            Ids::Listed(ids) => (None, &ids[..]),
        };
        let outline = (first, self.seats(), Vec::from_iter(self.terms()));
        let mut bytes = postcard::to_stdvec(&outline).expect("plain data always encodes");
        bytes.extend(listed.iter().flat_map(|id| id.to_le_bytes()));
        hasher.update(&bytes);
    }
}

impl Roll {
    fn extends(&self, earlier: &Self) -> bool {
        let tables = self.table().zip(earlier.table());
        self.region == earlier.region
            && tables.is_some_and(|(new, old)| Arc::ptr_eq(new, old) || new.extends(old))
    }
}

impl Roster {
    /// Whether it has every feeder's table, and each is of this very version.
    pub fn is_whole(&self) -> bool {
        self.feeders.iter().all(|roll| roll.table().is_some_and(|table| table.revision() == roll.revision()))
    }

    /// Whether this whole roster has all that the `earlier` one has, and contradicts none of it.
    pub fn extends(&self, earlier: &Self) -> bool {
        self.feeders_behind(earlier).next().is_none()
    }

    /// The feeders for which this whole roster lacks or contradicts something of the `other`.
    pub fn feeders_behind(&self, other: &Self) -> impl Iterator<Item = FeederId> {
        let rolls = (0..=FeederId::MAX).zip(&other.feeders);
        rolls
            .filter(|(feeder, old)| self.roll(*feeder).is_none_or(|new| !new.extends(old)))
            .map(|(feeder, _)| feeder)
    }

    /// See [`Summary::changes`]. It needs no tables.
    pub fn changes(&self) -> u64 {
        self.feeders.iter().map(Roll::revision).sum()
    }

    /// Those of a whole roster's [changes](Self::changes) that took effect before window `until`.
    pub fn changes_before(&self, until: Window) -> u64 {
        let terms = self.feeders.iter().filter_map(Roll::table).flat_map(|table| table.terms());
        terms
            .map(|(seats, it)| {
                seats.len() as u64 * (u64::from(it.from < until) + u64::from(it.until < until))
            })
            .sum()
    }

    /// Of a whole roster. The first call reads all tables.
    pub fn print(&self) -> Print {
        *self.print.get_or_init(|| {
            let mut hasher = blake3::Hasher::new();
            for roll in &self.feeders {
                hasher.update(&roll.region.to_le_bytes());
                roll.table().expect("only a whole roster has a print").hash_into(&mut hasher);
            }
            Print(hasher.finalize().into())
        })
    }

    /// Of a whole roster.
    pub fn summary(&self) -> Summary {
        Summary {
            version: self.version,
            print: self.print(),
            feeders: self.feeders.len(),
            changes: self.changes(),
        }
    }
}

#[cfg(test)]
mod tests {
    use nordlicht_wire::{DeviceId, SeatId, Window};

    use super::*;

    fn changed(roster: &Roster, joining: &[DeviceId], leaving: &[(SeatId, bool)], from: u64) -> Roster {
        let table = roster.table(0).unwrap();
        let table = table.changed(table.ids_with(joining), leaving, Window(from));
        Roster::new(roster.version + 1, vec![Roll::new(0, table)])
    }

    #[test]
    fn a_roster_extends_just_those_that_came_before_it() {
        let mut line = vec![Roster::numbered(&[4], 1)];
        let steps: [(&[_], &[_]); 4] =
            [(&[4], &[]), (&[90], &[(1, true)]), (&[], &[(2, false)]), (&[7], &[(5, false)])];
        for (from, (joining, leaving)) in (10..).zip(steps) {
            line.push(changed(&line[line.len() - 1], joining, leaving, from));
        }
        for (new, old) in line.iter().flat_map(|new| line.iter().map(move |old| (new, old))) {
            assert_eq!(new.extends(old), new.version >= old.version);
            assert_eq!(new.print() == old.print(), new.version == old.version);
            assert_eq!(new.changes().cmp(&old.changes()), new.version.cmp(&old.version));
        }
    }

    #[test]
    fn rosters_that_differ_in_one_detail_are_of_different_histories() {
        let base = Roster::numbered(&[4], 1);
        let real = changed(&base, &[50], &[(1, true)], 10);
        let others = [
            changed(&base, &[51], &[(1, true)], 10),
            changed(&base, &[50], &[(2, true)], 10),
            changed(&base, &[50], &[(1, false)], 10),
            changed(&base, &[50], &[(1, true)], 11),
            Roster::new(2, vec![Roll::new(1, SeatTable::clone(real.table(0).unwrap()))]),
        ];
        for other in others {
            assert!(!real.extends(&other) && !other.extends(&real) && real.print() != other.print());
        }
    }
}
