//! Headroom in a form to calculate with. An activation is a share of it here, from -1 to 1.

use std::iter::Sum;
use std::ops::{Add, Mul, Sub};

use nordlicht_core::message::power::Headroom;

/// The watts that some devices give at an activation of 1, and take at -1.
#[derive(Clone, Copy, Debug, Default)]
pub struct Swing {
    pub up: f32,
    pub down: f32,
}

impl Swing {
    /// The side on which an activation of this sign draws.
    pub fn towards(self, sign: f32) -> f32 {
        if sign < 0.0 { self.down } else { self.up }
    }

    /// The watts that an activation gives.
    pub fn at(self, activation: f32) -> f32 {
        activation * self.towards(activation)
    }

    /// The mean of so many devices.
    pub fn each(self, devices: u32) -> Self {
        self * (1.0 / devices.max(1) as f32)
    }

    pub fn max(self, other: Self) -> Self {
        Self { up: self.up.max(other.up), down: self.down.max(other.down) }
    }

    pub fn min(self, other: Self) -> Self {
        Self { up: self.up.min(other.up), down: self.down.min(other.down) }
    }

    pub fn size(self) -> f32 {
        self.up + self.down
    }
}

impl From<Headroom> for Swing {
    fn from(headroom: Headroom) -> Self {
        Self { up: headroom.up_w as f32, down: headroom.down_w as f32 }
    }
}

impl From<Swing> for Headroom {
    fn from(swing: Swing) -> Self {
        Self { up_w: swing.up.round() as i64, down_w: swing.down.round() as i64 }
    }
}

impl Add for Swing {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { up: self.up + other.up, down: self.down + other.down }
    }
}

impl Sub for Swing {
    type Output = Self;

    /// No side falls below zero.
    fn sub(self, other: Self) -> Self {
        Self { up: (self.up - other.up).max(0.0), down: (self.down - other.down).max(0.0) }
    }
}

impl Mul<f32> for Swing {
    type Output = Self;

    fn mul(self, factor: f32) -> Self {
        Self { up: self.up * factor, down: self.down * factor }
    }
}

impl Sum for Swing {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::default(), Add::add)
    }
}
