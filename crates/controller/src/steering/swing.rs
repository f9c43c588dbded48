//! Headroom in a form to calculate with. An activation is a share of it here, from -1 to 1.
//!
//! Many devices act in one direction only, so nothing here adds up and down. Every figure is asked for with its direction.

use std::iter::Sum;
use std::ops::{Add, Mul, Sub};

use nordlicht_core::message::power::Headroom;

/// A figure for positive activations, and one for negative ones.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Ways<T> {
    pub up: T,
    pub down: T,
}

impl<T> Ways<T> {
    /// `figure` gets a way of 1, and one of -1.
    pub fn new(mut figure: impl FnMut(f32) -> T) -> Self {
        Self { up: figure(1.0), down: figure(-1.0) }
    }

    /// The figure for an activation of this sign.
    pub fn towards(self, sign: f32) -> T {
        if sign < 0.0 { self.down } else { self.up }
    }
}

impl Ways<bool> {
    pub fn any(self) -> bool {
        self.up || self.down
    }
}

/// The watts that some devices give at an activation of 1, and take at -1.
pub type Swing = Ways<f32>;

impl Swing {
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

    pub fn exceeds(self, other: Self) -> Ways<bool> {
        Ways { up: self.up > other.up, down: self.down > other.down }
    }

    /// The shares of a whole that this headroom is.
    pub fn share_of(self, whole: Self) -> Self {
        Self { up: self.up / whole.up.max(1.0), down: self.down / whole.down.max(1.0) }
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

impl Mul for Swing {
    type Output = Self;

    fn mul(self, shares: Self) -> Self {
        Self { up: self.up * shares.up, down: self.down * shares.down }
    }
}

impl Sum for Swing {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::default(), Add::add)
    }
}
