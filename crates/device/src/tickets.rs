//! The receipts for a device's claims. It pushes only with watts that the command in force was sized for.

use nordlicht_wire::{FULL_ACTIVATION, Ticket, drift};

use crate::{DeviceTime, Terms};

/// A device that greets both relays twice while a count is on its way still has the tickets that it names.
const KEPT: usize = 4;

/// Watts up, and down.
pub(crate) type Watts = [u32; 2];

pub(crate) fn least(a: Watts, b: Watts) -> Watts {
    [a[0].min(b[0]), a[1].min(b[1])]
}

/// What says whether a command counts a ticket. The default has expired.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Stub {
    roll: u32,
    number: u32,
    pub until: DeviceTime,
}

impl Stub {
    #[inline(always)]
    pub fn is_counted(&self, terms: &Terms<'_>, hold_until: DeviceTime) -> bool {
        hold_until < self.until && terms.counts(self.roll, self.number)
    }
}

/// A ticket as a device keeps it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Kept {
    stub: Stub,
    /// The least that the device has claimed since it asked for the ticket. A relay keeps only the last claim.
    worth: Watts,
}

impl Kept {
    pub fn new(ticket: Ticket, asked: DeviceTime, worth: Watts) -> Self {
        let until = DeviceTime(asked.0 + drift::at_least(u64::from(ticket.life_s) * 1_000_000));
        Self { stub: Stub { roll: ticket.roll, number: ticket.number, until }, worth }
    }
}

/// The last tickets, newest first.
#[derive(Clone, Debug, Default)]
pub(crate) struct Tickets {
    kept: [Kept; KEPT],
    /// That of the one in use.
    worth: Watts,
    /// No hello until then has said that the device is back, so their tickets are of no use.
    pub asked_after: Option<DeviceTime>,
}

impl Tickets {
    pub fn add(&mut self, kept: Kept) {
        self.kept.rotate_right(1);
        self.kept[0] = kept;
    }

    pub fn on_claim(&mut self, claimed: Watts) {
        self.worth = least(self.worth, claimed);
        self.kept.iter_mut().for_each(|kept| kept.worth = least(kept.worth, claimed));
    }

    /// Takes into use the newest that a command counts. Returns it, and whether it is the newest of all.
    pub fn use_counted(&mut self, terms: &Terms<'_>, hold_until: DeviceTime) -> Option<(Stub, bool)> {
        let age = self.kept.iter().position(|kept| kept.stub.is_counted(terms, hold_until))?;
        self.worth = self.kept[age].worth;
        Some((self.kept[age].stub, age == 0))
    }

    /// The thousandths of this headroom that the one in use covers.
    pub fn shares(&self, headroom: Watts) -> [u16; 2] {
        let full = FULL_ACTIVATION as u64;
        [0, 1].map(|way| {
            let (worth_w, present_w) = (u64::from(self.worth[way]), u64::from(headroom[way]));
            (if worth_w >= present_w { full } else { full * worth_w / present_w }) as u16
        })
    }
}
