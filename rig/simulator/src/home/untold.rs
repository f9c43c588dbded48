//! The activations that an appliance has yet to be told of.
//!
//! Only an island sees an appliance's power before its next sample. Without one, that sample works out the same response
//! from the times noted here, which keeps the appliance's memory and arithmetic out of an edge's burst.

const STEP_US: u64 = 64;
/// For an edge's first command and its refinement.
const ROOM: usize = 2;

#[derive(Default)]
pub struct Untold {
    /// Each with the low bits of its time, in [`STEP_US`].
    all: [(i16, u16); ROOM],
    count: u8,
}

impl Untold {
    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    #[inline(always)]
    pub fn is_full(&self) -> bool {
        usize::from(self.count) >= ROOM
    }

    #[inline(always)]
    pub fn push(&mut self, at_us: u64, activation: i16) {
        self.all[usize::from(self.count)] = (activation, at_us.div_ceil(STEP_US) as u16);
        self.count += 1;
    }

    /// Gives them up with their times, which must be within 2 s of `near_us`.
    pub fn take(&mut self, near_us: u64) -> impl Iterator<Item = (u64, i16)> + use<> {
        let near = near_us / STEP_US;
        let whole =
            move |low: u16| near.saturating_add_signed(low.wrapping_sub(near as u16).cast_signed().into());
        let all = self.all.into_iter().take(std::mem::take(&mut self.count).into());
        all.map(move |(activation, low)| (whole(low) * STEP_US, activation))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn activations_come_out_in_order_and_never_early() {
        let (mut untold, wraps_us) = (Untold::default(), STEP_US << 20);
        untold.push(wraps_us - 1000 * STEP_US, 300);
        untold.push(wraps_us + 1, -7);
        assert!(untold.is_full());
        assert!(untold.take(wraps_us - 9).eq([(wraps_us - 1000 * STEP_US, 300), (wraps_us + STEP_US, -7)]));
        assert!(untold.is_empty());
    }
}
