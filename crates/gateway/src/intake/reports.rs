//! Devices' reports of their headroom.

use nordlicht_wire::{HeadroomReport, Key, Reading, Rejected, SeatId};

use super::sieve::{Frame, head};
use super::{Intake, LOOK_AHEAD};
use crate::counters::Counters;

impl Intake {
    /// Takes the reports at these places of a train, and opens several at once.
    #[inline(never)]
    pub(super) fn take_reports(&mut self, frames: &[Frame], places: &[u16], counters: &mut Counters) {
        let seat = |frame: &Frame| head(frame).seat.index;
        for places in places.chunks(LOOK_AHEAD) {
            let (mut sealed, mut count) = ([&frames[0]; LOOK_AHEAD], 0);
            for frame in places.iter().map(|place| &frames[usize::from(*place)]) {
                if self.admit_report(seat(frame), counters) {
                    self.warm_seat(seat(frame) as usize);
                    self.headrooms.warm_report(seat(frame) as usize);
                    self.contacts.warm_connection(seat(frame));
                    (sealed[count], count) = (frame, count + 1);
                }
            }
            let (sealed, mut keys) = (&sealed[..count], [&Key([0; _]); LOOK_AHEAD]);
            keys.iter_mut().zip(sealed).for_each(|(key, it)| *key = &self.seat_states[seat(it) as usize].key);
            let mut bodies = [None::<[u8; Reading::BODY]>; LOOK_AHEAD];
            nordlicht_cipher::open_all(sealed, &keys[..count], &mut bodies[..count]);
            let changes = self.next_keys.taken;
            for (frame, body) in sealed.iter().zip(bodies) {
                // What was opened under a key that has been replaced since must not count.
                let report = match body.filter(|_| self.next_keys.taken == changes) {
                    Some(body) => HeadroomReport::from_body(frame, &body),
                    None => self.open_report(seat(frame), *frame),
                };
                self.on_report(report, counters);
            }
        }
    }

    /// Takes a report that has come outside a train.
    pub fn take_headroom(&mut self, seat: SeatId, frame: &[u8], counters: &mut Counters) {
        if self.admit_report(seat, counters) {
            let report = self.open_report(seat, frame);
            self.on_report(report, counters);
        }
    }

    fn admit_report(&mut self, seat: SeatId, counters: &mut Counters) -> bool {
        let is_known = (seat as usize) < self.seats();
        let is_admitted = is_known && self.headrooms.admit(self.seats());
        counters.rejected_unknown_seat += u64::from(!is_known);
        counters.shed_headroom_reports += u64::from(is_known && !is_admitted);
        is_admitted
    }

    fn open_report(&mut self, seat: SeatId, frame: &[u8]) -> Result<HeadroomReport, Rejected> {
        self.next_keys
            .open(seat, &mut self.seat_states[seat as usize].key, |key| HeadroomReport::open(frame, key))
    }

    fn on_report(&mut self, report: Result<HeadroomReport, Rejected>, counters: &mut Counters) {
        *match report {
            Ok(report) if self.headrooms.on_report(&report, self.seats()) => {
                self.contacts.on_headroom(report.seat.index, report.connection, self.seats());
                &mut counters.headroom_reports
            }
            Ok(_) => &mut counters.shed_headroom_reports,
            Err(Rejected::Forged) => &mut counters.rejected_forged,
            Err(Rejected::Malformed) => &mut counters.rejected_malformed,
        } += 1;
    }
}
