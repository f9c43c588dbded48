//! Which of a feeder's seats get a scarce credit.
//!
//! Much of a commit's work is for each window and each cache line of seats that it touches. If all devices got the same
//! small credit, their batches would be scattered over both, and an old reading would cost more than two live ones. So
//! neighbouring seats take turns at a larger credit, which has the same mean.

use nordlicht_wire::{Credit, SeatId};

use crate::budget::LEAST_CREDIT;

/// From this on, every fourth device sends a batch in each commit, and all get the same credit.
const AMPLE: Credit = Credit::whole(2);
/// With this a device sends one batch before its next ack.
const IN_TURN: Credit = Credit::whole(8);

/// One feeder's. Its seats lie evenly on a circle of all `u32`, and each commit moves an arc on by its own length.
#[derive(Clone, Copy, Default)]
pub struct Rota {
    seat_step: u32,
    start: u32,
    length: u32,
    /// That of the seats outside the arc.
    others: u16,
}

impl Rota {
    pub fn turn(&mut self, mean: Credit, seats: usize) {
        self.seat_step = u32::MAX / seats.max(1) as u32;
        self.start = self.start.wrapping_add(self.length);
        self.others = if mean.0 < AMPLE.0 { mean.0.min(LEAST_CREDIT.0) } else { mean.0 };
        self.length = u32::MAX / u32::from(IN_TURN.0) * u32::from(mean.0 - self.others);
    }

    #[inline(always)]
    pub fn credit(&self, seat: SeatId) -> Credit {
        let has_turn = seat.wrapping_mul(self.seat_step).wrapping_sub(self.start) < self.length;
        Credit(if has_turn { IN_TURN.0 } else { self.others })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_seat_gets_the_mean_credit_and_a_scarce_one_goes_to_neighbours() {
        for (seats, mean) in itertools::iproduct!([1, 25, 700], [8, 40, 128, 511, 512, 10_240]) {
            let (mut rota, mut sums) = (Rota::default(), vec![0; seats]);
            for _ in 0..1000 {
                rota.turn(Credit(mean), seats);
                let credits = Vec::from_iter((0..seats as SeatId).map(|seat| rota.credit(seat).0));
                assert!(credits.chunk_by(u16::eq).count() <= if mean < AMPLE.0 { 3 } else { 1 });
                assert!(credits.iter().all(|it| *it == LEAST_CREDIT.0 || *it >= AMPLE.0));
                sums.iter_mut().zip(credits).for_each(|(sum, credit)| *sum += u32::from(credit));
            }
            assert!(sums.iter().all(|sum| (sum / 1000).abs_diff(mean.into()) <= 4), "{seats}, {mean}");
        }
    }
}
