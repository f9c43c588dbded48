//! Controllers and coordinators: epochs and leases. `docs/concepts/safety.md` has the argument.

use std::collections::BTreeMap;
use std::ops::Range;

use nordlicht_wire::{Epoch, RegionId, Window};
use serde::{Deserialize, Serialize};

use crate::Mono;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum LeaseMessage {
    /// Controller to every coordinator, twenty times a second.
    Request(Request),
    Reply(Reply),
    /// Coordinator to every aggregator, five times a second.
    Promises(Promises),
}

/// Who can have signed commands, as far as it depends on one coordinator.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Promises {
    pub voters: Voters,
    /// That of its map.
    pub map_version: u64,
    /// That map has every controller that may have signed from this window on.
    pub mapped_from: Window,
    /// The windows for which it knows every promise of its own.
    pub known: Range<Window>,
    /// By region and controller: the window from which no promise stood. Any other had none.
    pub none_from: BTreeMap<(RegionId, u16), Window>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Request {
    pub boot: u64,
    /// The controller's clock before it sent this. A lease counts from here.
    pub sent: Mono,
    /// From this coordinator's latest reply. It lets the coordinator refuse a request that was delayed.
    pub stamp: Option<Stamp>,
    /// The controller issues no more commands on settings older than this version.
    pub settings: u64,
    /// At most [`Request::MAX_ASKS`].
    pub asks: Vec<(RegionId, Ask)>,
}

impl Request {
    /// So that the reply fits one datagram.
    pub const MAX_ASKS: usize = 32;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Ask {
    /// The sender holds nothing here, and every command that it issued has expired.
    Watch,
    /// The sender wants a new lease, with this epoch. Its earlier ones have ended.
    Claim(Epoch),
    /// The sender holds this epoch, and has done so without a gap.
    Renew(Epoch),
}

/// A coordinator's clock, in one of its boots.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stamp {
    pub boot: u64,
    pub clock: Mono,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Reply {
    /// `boot` and `sent` of the request.
    pub boot: u64,
    pub sent: Mono,
    pub stamp: Stamp,
    pub voters: Voters,
    pub answers: Vec<Answer>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Answer {
    pub region: RegionId,
    /// The claim or renewal was granted.
    pub granted: bool,
    /// After a grant, its epoch. Otherwise the epoch that a new claim must exceed.
    pub epoch: Epoch,
    /// How long a promise to somebody else still stands.
    pub busy_us: u32,
    /// The controller that last renewed here.
    pub last_holder: Option<u16>,
}

/// The coordinators whose grants count, by index.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Voters {
    /// Rises with every change.
    pub version: u64,
    pub current: Vec<u16>,
    /// During a change of members, the set that will follow. Both majorities are then needed.
    pub next: Option<Vec<u16>>,
    /// No epoch granted by earlier sets of voters alone exceeds this.
    pub floor: Epoch,
    /// The version of the settings when this set took over. Its grants count only for a controller that has them.
    #[serde(default)]
    pub settings: u64,
}

impl Voters {
    pub const MAX: usize = 7;

    /// Each member of either set. One that is in both comes twice.
    pub fn members(&self) -> impl Iterator<Item = u16> + '_ {
        self.sets().flatten().copied()
    }

    /// The highest value that a majority of each set reaches.
    pub fn majority<T: Ord>(&self, value: impl Fn(u16) -> Option<T>) -> Option<T> {
        self.reached(|count| count / 2 + 1, value)
    }

    /// The same for half of each set, among whom is a member of any majority.
    pub fn half<T: Ord>(&self, value: impl Fn(u16) -> Option<T>) -> Option<T> {
        self.reached(|count| count.div_ceil(2), value)
    }

    fn reached<T: Ord>(&self, needed: fn(usize) -> usize, value: impl Fn(u16) -> Option<T>) -> Option<T> {
        let reached_by = |set: &Vec<u16>| {
            let mut values: Vec<T> = set.iter().filter_map(|&voter| value(voter)).collect();
            values.sort_by(|a, b| b.cmp(a));
            values.into_iter().nth(needed(set.len()).checked_sub(1)?)
        };
        self.sets().map(reached_by).min().flatten()
    }

    fn sets(&self) -> impl Iterator<Item = &Vec<u16>> {
        std::iter::once(&self.current).chain(&self.next)
    }
}
