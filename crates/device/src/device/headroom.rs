//! When a device reports its headroom: to each new gateway, on a change, and now and then in case one was lost.

use core::borrow::BorrowMut;

use nordlicht_wire::{Headroom, HeadroomReport, Window};

use super::{Contacts, Device};
use crate::{Backlog, DeviceTime, Host};

/// Windows between reports without a change: 20 s.
const ROUTINE: u32 = 100;
/// The devices that need a report at one time send it within so many windows.
const SOON: u32 = 5;
/// A change is reported no sooner after the last, so reports are at most one frame in twenty.
const CHANGE_GAP_MS: u64 = 5000;
/// A figure has changed once it is this far, and a twentieth, from what was reported.
const LEAST_CHANGE_W: u64 = 50;

#[derive(Default)]
pub struct Reporter {
    /// `None` if the firmware knows none.
    current: Option<Headroom>,
    reported: Headroom,
    /// A change waits to be reported.
    is_pending: bool,
    next_change: DeviceTime,
}

impl Reporter {
    fn has_changed(&self) -> bool {
        let figures = |it: Headroom| [it.baseline_w.into(), it.up_w.into(), i64::from(it.down_w)];
        let differs =
            |(old, new): (i64, i64)| old.abs_diff(new) > LEAST_CHANGE_W.max(old.unsigned_abs() / 20);
        self.current.is_some_and(|new| figures(self.reported).into_iter().zip(figures(new)).any(differs))
    }
}

impl<B: Backlog, C: BorrowMut<Contacts>> Device<B, C> {
    /// Call it at the start, and whenever a figure may have changed. Without it the device counts for no reserve.
    pub fn set_headroom(&mut self, now: DeviceTime, headroom: Headroom) {
        let reporter = &mut self.contacts_mut().reporter;
        reporter.current = Some(headroom);
        if reporter.has_changed() {
            reporter.is_pending = true;
            let wait = reporter.next_change.ms_since(now).div_ceil(nordlicht_wire::WINDOW_MS);
            self.report_in = self.report_in.min(wait as u8);
        }
    }

    /// The next gateway to ack may know nothing of this device.
    pub(super) fn report_soon(&mut self) {
        self.report_in = 1 + (self.seat.index % SOON) as u8;
    }

    /// Call it once a window, while acks come.
    #[inline(always)]
    pub(super) fn tend_headroom(&mut self, now: DeviceTime, window: Window, host: &mut impl Host) {
        match self.report_in.checked_sub(1) {
            Some(left) => self.report_in = left,
            None => self.report_headroom(now, window, host),
        }
    }

    #[inline(never)]
    fn report_headroom(&mut self, now: DeviceTime, window: Window, host: &mut impl Host) {
        // Each seat has its own window in the period, so a fleet that starts together doesn't stay in step.
        let place =
            (window.0 + u64::from(self.seat.index) + u64::from(self.seat.feeder)) % u64::from(ROUTINE);
        self.report_in = (u64::from(ROUTINE) - 1 - place) as u8;
        let synced = self.schedule.synced;
        let reporter = &mut self.contacts_mut().reporter;
        let Some(headroom) = reporter.current.filter(|_| synced) else { return };
        if core::mem::take(&mut reporter.is_pending) {
            reporter.next_change = now.plus_ms(CHANGE_GAP_MS);
        }
        reporter.reported = headroom;
        let number = (self.boot, self.next_counter());
        let report = HeadroomReport { seat: self.seat, number, edition: 1, headroom: headroom.into() };
        host.send(self.to_gateway(&self.contacts().owner), &report.seal(&self.telemetry_key));
    }
}
