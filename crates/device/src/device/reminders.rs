//! After a blackout of the servers, only devices can tell whether all of their disks have gone back.

use core::borrow::BorrowMut;

use nordlicht_wire::Reminder;

use super::{Contacts, Device};
use crate::{Backlog, Host, Path};

/// So many welcomes are answered after a leap, since any reminder may be lost.
const REMINDERS: u8 = 8;

impl Contacts {
    pub(super) fn take_version(&mut self, version: u64) {
        let known = core::mem::replace(&mut self.route_version, version);
        // A cluster that starts without the time leaps twice before its first welcome.
        if known != 0 && version - known > Reminder::LEAP && self.reminders < REMINDERS {
            (self.former_version, self.reminders) = (known, REMINDERS);
        }
    }
}

impl<B: Backlog, C: BorrowMut<Contacts>> Device<B, C> {
    /// Call it once for each hello that is welcomed, with that one's way.
    pub(super) fn remind(&mut self, (relay, bundled): (usize, bool), counter: u32, host: &mut impl Host) {
        let (unique, contacts) = (u64::from(counter) << 32 | u64::from(self.boot), self.contacts_mut());
        if contacts.reminders > 0 {
            contacts.reminders -= 1;
            let reminder = Reminder { device: Some(contacts.id), unique, version: contacts.former_version };
            host.send(
                Path { server: &contacts.relays[relay], bundled },
                &reminder.seal(&contacts.control_key),
            );
        }
    }
}
