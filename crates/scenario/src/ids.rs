//! The ids by which the servers know a fleet's devices. A scenario itself numbers them from 0.

use nordlicht_wire::DeviceId;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Ids {
    #[default]
    Consecutive,
    /// Spread over 32 bits, in no order.
    Scattered,
}

const FACTOR: u32 = 0x045D_9F3B;
const INVERSE: u32 = 0x119D_E1F3;
const _: () = assert!(FACTOR.wrapping_mul(INVERSE) == 1);

/// One to one. The same with the inverse factor undoes it.
#[inline]
fn scramble(bits: u32, factor: u32) -> u32 {
    let fold = |bits: u32| bits ^ (bits >> 16);
    fold(fold(fold(bits).wrapping_mul(factor)).wrapping_mul(factor))
}

impl Ids {
    #[inline]
    pub fn id(self, seed: u64, number: u32) -> DeviceId {
        match self {
            Self::Consecutive => number,
            Self::Scattered => scramble(number.wrapping_add(Self::shift(seed)), FACTOR),
        }
    }

    /// Undoes [`Self::id`]. An id that is not the fleet's gives a number beyond it.
    #[inline]
    pub fn number(self, seed: u64, id: DeviceId) -> u32 {
        match self {
            Self::Consecutive => id,
            Self::Scattered => scramble(id, INVERSE).wrapping_sub(Self::shift(seed)),
        }
    }

    #[inline]
    fn shift(seed: u64) -> u32 {
        (seed as u32).wrapping_mul(0x9E37_79B9)
    }
}
