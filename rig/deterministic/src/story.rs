//! What a seed of `--stories` stands for: a cluster's life of enrolments, backups, restores and wrong folders.

use std::fmt;

use nordlicht_core::{NodeId, Role};
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};

use crate::fault::{Damage, Fault};
use crate::party::Party;
use crate::{MS, Micros, STEP};

/// One seed in this many may roll a gateway's disk back to a snapshot. Only the aggregators can notice that, so their
/// disks are spared in those seeds.
const SNAPSHOTS_ONE_IN: u64 = 4;

/// From this seed on, the nodes start in any order after a restore. The kept seeds below it stay what they were.
const FIRST_STAGGERED: u64 = 2000;

/// An aggregator has saved the count of a window this long after it.
pub const COUNTS_SAVED_WITHIN: Micros = 14_000 * MS;

/// A folder that is not the one that a node should run on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wrong {
    /// The mount point, with whatever the node has left there the last time.
    Bare,
    /// A copy that was made at the last [`Act::CopyFolders`].
    OldCopy,
}

/// Every node loses power, and the coordinators get a backup.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Restore {
    /// Counted from the first backup. Its history may have been given up by a restore since.
    pub backup: usize,
    /// This gateway never returns, and the operator removes it.
    pub dies: Option<u16>,
    /// This gateway's folder goes back to the last [`Act::CopyFolders`], and still passes for the same.
    pub rolls_back: Option<u16>,
    /// Devices lose power too, for so long that all earlier time is sealed.
    pub is_long: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Act {
    Run(Micros),
    /// One file that enrols, moves, revokes and reinstates devices, and may add a feeder.
    Enrol,
    BackUp,
    CopyFolders,
    /// The node restarts on a wrong folder, until the next [`Self::Mount`] or [`Self::Settle`].
    Misplace(NodeId, Wrong),
    /// Every node that is on a wrong folder restarts on its true one.
    Mount,
    /// Each true folder is mounted over the wrong one, and the node decides when to move.
    MountWhileRunning,
    /// The node restarts on a new disk, and the old one is gone.
    LoseDisk(NodeId),
    /// It lasts until the next [`Self::Settle`].
    Suffer(Fault),
    /// Servers and devices lose power for so long that all earlier time is sealed.
    Outage,
    /// The node starts this much later than the others after the next restore.
    Delay(NodeId, Micros),
    Restore(Restore),
    /// Every gateway that has died is replaced by an empty one under the same name.
    ReplaceDead,
    /// The faults end, and the operator follows the manual until the cluster is well.
    Settle,
}

pub struct Story {
    pub gateways: u16,
    pub acts: Vec<Act>,
}

impl Story {
    pub fn draw(seed: u64) -> Self {
        let rng = &mut SmallRng::seed_from_u64(seed ^ 0x5702);
        let mut story = Self { gateways: rng.random_range(3..=4), acts: vec![Act::BackUp, Act::CopyFolders] };
        for _ in 0..rng.random_range(2..=4) {
            story.add_episode(rng, seed.is_multiple_of(SNAPSHOTS_ONE_IN));
        }
        if seed >= FIRST_STAGGERED {
            story.stagger(rng);
        }
        story
    }

    /// Delays whole roles at each restore, and single nodes further.
    fn stagger(&mut self, rng: &mut SmallRng) {
        let counts =
            [(Role::Coordinator, 3), (Role::Gateway, self.gateways), (Role::Aggregator, 2), (Role::Relay, 2)];
        let mut draw = |one_in| if rng.random_ratio(1, one_in) { 3 * draw_pause(rng) } else { 0 };
        for act in std::mem::take(&mut self.acts) {
            for (role, count) in counts.into_iter().filter(|_| matches!(act, Act::Restore(_))) {
                let common = draw(3);
                let delays = (0..count).map(|index| (role.node(index), common + draw(5)));
                self.acts.extend(
                    delays.filter(|(_, delay)| *delay > 0).map(|(node, delay)| Act::Delay(node, delay)),
                );
            }
            self.acts.push(act);
        }
    }

    /// Up to five acts that overlap. At most two gateways lose their disks in them, so that a roster is left.
    fn add_episode(&mut self, rng: &mut SmallRng, has_snapshots: bool) {
        let gateways = (0..self.gateways).map(|index| Role::Gateway.node(index));
        let aggregators = (0..if has_snapshots { 0 } else { 2 }).map(|index| Role::Aggregator.node(index));
        let with_folders = Vec::from_iter(gateways.clone().chain(aggregators));
        let mut doomed = (0..self.gateways).choose_multiple(rng, 2);
        if has_snapshots && rng.random() {
            self.acts.extend([Act::CopyFolders, Act::Run(draw_pause(rng)), Act::Enrol, Act::Run(2000 * MS)]);
            self.acts.extend(rng.random::<bool>().then_some(Act::Run(COUNTS_SAVED_WITHIN)));
            let rolls_back = doomed.pop();
            let restore = Restore { dies: doomed.pop(), rolls_back, ..self.draw_restore(rng) };
            return self.acts.extend([Act::Restore(restore), Act::Settle, Act::ReplaceDead]);
        }
        // The cluster refuses a removal that leaves it fewer than two.
        let mut spare = self.gateways - 2;
        for _ in 0..rng.random_range(2..=5) {
            let node = *with_folders.choose(rng).expect("a cluster has gateways");
            let wrong = |rng: &mut SmallRng| if rng.random() { Wrong::Bare } else { Wrong::OldCopy };
            let acts = match rng.random_range(0..20) {
                0..=4 => vec![Act::Enrol],
                5 | 6 => vec![Act::BackUp],
                7 => vec![Act::CopyFolders],
                8 | 9 => vec![Act::Misplace(node, wrong(rng))],
                10 | 11 => {
                    let struck = with_folders.iter().copied().choose_multiple(rng, 3);
                    struck.into_iter().map(|node| Act::Misplace(node, wrong(rng))).collect()
                }
                12 => vec![if rng.random() { Act::Mount } else { Act::MountWhileRunning }],
                13 if node.role == Role::Aggregator => vec![Act::LoseDisk(node)],
                13 => Vec::from_iter(doomed.pop().map(|it| Act::LoseDisk(Role::Gateway.node(it)))),
                14 => vec![Act::Suffer(draw_fault(rng, node))],
                15 => vec![Act::Outage],
                _ => {
                    let dies = doomed.pop_if(|_| spare > 0 && rng.random_ratio(1, 3));
                    spare -= u16::from(dies.is_some());
                    let emptied = doomed.pop_if(|_| rng.random_ratio(1, 4));
                    let restore = Act::Restore(Restore { dies, ..self.draw_restore(rng) });
                    let emptied = emptied.map(|it| Act::LoseDisk(Role::Gateway.node(it)));
                    let misplaced = rng.random_ratio(1, 3).then(|| Act::Misplace(node, wrong(rng)));
                    [restore].into_iter().chain(emptied).chain(misplaced).collect()
                }
            };
            self.acts.extend(acts.into_iter().chain([Act::Run(draw_pause(rng))]));
        }
        self.acts.extend([Act::Settle, Act::ReplaceDead]);
    }

    fn draw_restore(&self, rng: &mut SmallRng) -> Restore {
        let backups = self.acts.iter().filter(|act| **act == Act::BackUp).count();
        Restore {
            backup: rng.random_range(0..backups),
            dies: None,
            rolls_back: None,
            is_long: rng.random_ratio(1, 4),
        }
    }
}

fn draw_pause(rng: &mut SmallRng) -> Micros {
    rng.random_range(100 * MS..4000 * MS).next_multiple_of(STEP)
}

fn draw_fault(rng: &mut SmallRng, node: NodeId) -> Fault {
    let faults = [
        Fault::PowerCut(node, Damage::Intact),
        Fault::Pause(node),
        Fault::Cut { from: Some(Party::Node(node)), to: Some(Party::Role(Role::Coordinator)), delay: None },
        Fault::Cut { from: Some(Party::Feeder(rng.random_range(0..3))), to: None, delay: None },
        Fault::BadWeather(rng.random_range(1..15)),
    ];
    *faults.choose(rng).expect("not empty")
}

impl fmt::Display for Story {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} gateways", self.gateways)?;
        self.acts.iter().enumerate().try_for_each(|(number, act)| write!(f, "\nact {number}: {act:?}"))
    }
}
