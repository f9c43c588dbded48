//! What can go wrong.

use nordlicht_core::NodeId;
use nordlicht_wire::{FeederId, Interval, RegionId};

use crate::Micros;
use crate::party::Party;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Damage {
    Intact,
    Empty,
    Old,
    Torn,
    Corrupt,
    /// A gateway's oldest segment is deleted, with or without its index, or emptied.
    Segment,
    /// A gateway has the empty log of a trial whose clocks were an hour ahead.
    Ahead,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    PowerCut(NodeId, Damage),
    Blackout,
    Pause(NodeId),
    /// One way. `None` is everybody. With a delay, what is sent arrives late instead of never.
    Cut {
        from: Option<Party>,
        to: Option<Party>,
        delay: Option<Micros>,
    },
    /// A firewall drops the node's TCP, and lets its UDP pass.
    NoStreams(NodeId, Ways),
    /// No gateway can fetch readings of over this age from another, so refills stop there.
    NoOldPages(Micros),
    /// Everywhere: this percentage of datagrams is lost, and as many are repeated or held back.
    BadWeather(u32),
    /// Each datagram from the field reaches its gateway so many times, within 600 ms.
    Flood(u32),
    SlowDisk(u16, Micros),
    FullDisk(u16),
    FailingSyncs(u16),
    /// Every read fails, while writes work. No byte is lost.
    FailingReads(u16),
    /// Every call fails. No byte is lost.
    DeadDisk(u16),
    DevicesOff(FeederId),
    Rate(FeederId, Interval),
    Stuck(FeederId),
    /// From its end, the feeder's devices get all their recent commands again.
    ReplayCommands(FeederId),
    /// An operator drains the node, and at the end takes it back.
    Drain(NodeId),
    /// The same, and meanwhile the operator keeps trying to remove the gateway, and then discards its disk.
    Retire(NodeId),
    /// The gateway restarts before its disk is mounted, and at the end again, with that disk.
    LateMount(NodeId),
    /// At its start, an operator arms the region once more. That changes its settings, and no command's power.
    Order(RegionId),
    /// At its start, every wall clock steps by this many seconds.
    Leap(i64),
    ConcentratorOff(FeederId),
}

/// Which of a node's messages a cut affects.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ways {
    Out,
    In,
    Both,
}

impl Ways {
    pub const ALL: [Self; 3] = [Self::Out, Self::In, Self::Both];

    pub(crate) fn cuts(self, one: Option<Party>, other: Option<Party>, delay: Option<Micros>) -> Vec<Fault> {
        let ways = [Fault::Cut { from: one, to: other, delay }, Fault::Cut { from: other, to: one, delay }];
        ways[[0..1, 1..2, 0..2][self as usize].clone()].to_vec()
    }
}
