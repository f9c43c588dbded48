//! The receipts for a device's claims. It pushes only with watts that the command in force was sized for.

use nordlicht_wire::{Command, Ticket, drift};

use crate::DeviceTime;

/// A device that greets both relays twice while a count is on its way still has the tickets that it names.
const KEPT: usize = 4;

/// Watts up, and down.
pub(crate) type Watts = [u32; 2];

pub(crate) fn least(a: Watts, b: Watts) -> Watts {
    [a[0].min(b[0]), a[1].min(b[1])]
}

/// A ticket as a device keeps it. The default has expired.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Kept {
    roll: u32,
    number: u32,
    until: DeviceTime,
    /// The least that the device has claimed since it asked for the ticket. A relay keeps only the last claim.
    pub worth: Watts,
}

impl Kept {
    pub fn new(ticket: Ticket, asked: DeviceTime, worth: Watts) -> Self {
        let life_us = drift::at_least(u64::from(ticket.life_s) * 1_000_000);
        Self { roll: ticket.roll, number: ticket.number, until: DeviceTime(asked.0 + life_us), worth }
    }

    #[inline]
    pub fn is_counted(&self, command: &Command<'_>, hold_until: DeviceTime) -> bool {
        hold_until < self.until && command.counts(self.roll, self.number)
    }
}

/// The last tickets, newest first.
#[derive(Clone, Debug, Default)]
pub(crate) struct Tickets {
    kept: [Kept; KEPT],
    /// No hello until then has said that the device is back, so their tickets are of no use.
    pub asked_after: Option<DeviceTime>,
}

impl Tickets {
    pub fn add(&mut self, kept: Kept) {
        self.kept.rotate_right(1);
        self.kept[0] = kept;
    }

    pub fn on_claim(&mut self, claimed: Watts) {
        self.kept.iter_mut().for_each(|kept| kept.worth = least(kept.worth, claimed));
    }

    /// The newest that a command counts, and whether it is the newest of all.
    pub fn counted(&self, command: &Command<'_>, hold_until: DeviceTime) -> Option<(Kept, bool)> {
        let mut all = self.kept.iter().enumerate();
        all.find(|(_, kept)| kept.is_counted(command, hold_until)).map(|(age, kept)| (*kept, age == 0))
    }
}
