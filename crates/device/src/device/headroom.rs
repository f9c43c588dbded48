//! When a device reports its headroom: to each new gateway, on a change, and now and then in case one was lost.

use core::borrow::BorrowMut;
use core::ops::RangeInclusive;

use nordlicht_wire::{Claim, Connection, Headroom, HeadroomReport, Meter, Window};

use super::{Contacts, Device};
use crate::{Backlog, DeviceTime, Host};

/// Windows between reports without a change: 20 s.
const ROUTINE: u32 = 100;
/// The devices that need a report at one time send it within so many windows.
const SOON: u32 = 5;
/// A change is reported no sooner after the last, so reports are at most one frame in twenty.
const CHANGE_GAP_MS: u64 = 5000;
/// A figure has changed once it is this far, and a twentieth, from what was reported.
const LEAST_CHANGE_W: i64 = 50;

pub fn has_changed(old_w: impl Into<i64>, new_w: impl Into<i64>) -> bool {
    !unchanged(old_w.into()).contains(&new_w.into())
}

#[inline]
fn unchanged(old_w: i64) -> RangeInclusive<i64> {
    let margin_w = LEAST_CHANGE_W.max(old_w.abs() / 20);
    old_w - margin_w..=old_w + margin_w
}

pub struct Reporter {
    last: Option<Headroom>,
    meter: Meter,
    edition: u8,
    next_change: DeviceTime,
}

impl Reporter {
    /// A gateway may still have the last boot's first report.
    pub fn new(boot: u32) -> Self {
        Self { last: None, meter: Meter::Quick, edition: (boot % 3) as u8, next_change: DeviceTime(0) }
    }

    pub fn is_settled(&self, now: DeviceTime, claim: &Claim) -> bool {
        now >= self.next_change && !self.is_outdated(claim)
    }

    fn is_outdated(&self, claim: &Claim) -> bool {
        self.last.is_none_or(|last| {
            has_changed(last.baseline_w, claim.baseline_w)
                || has_changed(last.up_w, claim.up_w)
                || has_changed(last.down_w, claim.down_w)
                || self.meter != claim.meter
        })
    }
}

impl<B: Backlog, C: BorrowMut<Contacts>> Device<B, C> {
    /// Call it whenever a figure may have changed, before the next sample. It can change [`Self::order`].
    pub fn set_claim(&mut self, now: DeviceTime, claim: Claim) {
        let contacts: &mut Contacts = self.contacts.borrow_mut();
        self.orders.set_headroom(claim.class, [claim.up_w, claim.down_w], &mut contacts.standing);
        contacts.claim = claim;
        contacts.greeter.baseline_w.take_if(|told_w| has_changed(*told_w, claim.baseline_w));
        (self.edition, self.has_tidings) = (contacts.reporter.edition, contacts.has_tidings());
        if contacts.reporter.is_outdated(&claim) {
            (self.edition, self.report_in) = (0, self.report_in.min(self.windows_until_change()));
        }
        if self.has_news() || self.contacts().greeter.owes_baseline(false) {
            self.greet_at = self.greet_at.min(now);
        }
    }

    /// The leading slots that must pass before a change may be reported.
    fn windows_until_change(&self) -> u8 {
        let next_change = self.contacts().reporter.next_change;
        next_change.ms_since(self.schedule.next_leading()).div_ceil(nordlicht_wire::WINDOW_MS) as u8
    }

    /// The baselines that would mean no more to [`Self::set_claim`] than the present one, since they have changed from the
    /// same stated ones. While the device only [wakes plainly](Self::plain_wake), its host may keep those to itself.
    /// There are none while any claim would bring a report forward.
    pub fn like_baselines_w(&self) -> RangeInclusive<i64> {
        if self.edition == 0 && self.report_in > self.windows_until_change() {
            return RangeInclusive::new(1, 0);
        }
        let Contacts { claim, reporter, greeter, .. } = self.contacts();
        let (present_w, mut lowest_w, mut highest_w) = (i64::from(claim.baseline_w), i64::MIN, i64::MAX);
        for stated_w in [reporter.last.map(|last| last.baseline_w), greeter.baseline_w].into_iter().flatten()
        {
            let (from_w, to_w) = unchanged(stated_w.into()).into_inner();
            for step_w in [from_w, to_w + 1] {
                if step_w <= present_w {
                    lowest_w = lowest_w.max(step_w);
                } else {
                    highest_w = highest_w.min(step_w - 1);
                }
            }
        }
        lowest_w..=highest_w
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
        if !self.schedule.synced {
            return;
        }
        let Contacts { reporter, claim, .. } = self.contacts.borrow_mut();
        if reporter.is_outdated(claim) {
            (reporter.edition, reporter.next_change) = (reporter.edition % 3 + 1, now.plus_ms(CHANGE_GAP_MS));
        }
        let headroom = Headroom { baseline_w: claim.baseline_w, up_w: claim.up_w, down_w: claim.down_w };
        (reporter.last, self.edition) = (Some(headroom), reporter.edition);
        let meter = claim.meter;
        reporter.meter = meter;
        let number = (self.boot, self.next_counter());
        let connection = match (host.is_tunnelled(), self.bundles_readings()) {
            (true, _) => Connection::Tunnel,
            (_, true) => Connection::Concentrator,
            _ => Connection::Direct,
        };
        let report = HeadroomReport {
            seat: self.seat,
            number,
            edition: self.edition,
            meter,
            connection,
            headroom: headroom.into(),
        };
        host.send(self.to_gateway(&self.contacts().owner), &report.seal(&self.telemetry_key));
    }
}
