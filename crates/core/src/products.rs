//! Reserve products: what a region has sold for each quarter of an hour, and what that takes of its reserve.
//!
//! Controllers steer by these functions, and aggregators judge orders and schedules by the same ones.

mod capacity;
mod schedule;
mod trial;

use std::ops::RangeInclusive;
use std::str::FromStr;

pub use capacity::{Capacity, Energy, LONGEST_ENDURANCE_MIN};
pub use schedule::{Amendment, Booking, Quarter, Schedule, Schedules};
use serde::{Deserialize, Serialize};
pub use trial::Trial;

use crate::message::power::Headroom;
use crate::settings::Droop;

pub const NOMINAL_MHZ: u16 = 50_000;

/// Coordinators and command logs store these by their position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Product {
    FcrN,
    FcrDUp,
    FcrDDown,
    Ffr,
    Droop,
    AfrrUp,
    AfrrDown,
}

impl Product {
    pub const ALL: [Self; 7] =
        [Self::FcrN, Self::FcrDUp, Self::FcrDDown, Self::Ffr, Self::Droop, Self::AfrrUp, Self::AfrrDown];

    /// The others follow setpoints.
    pub const fn answers_frequency(self) -> bool {
        !matches!(self, Self::AfrrUp | Self::AfrrDown)
    }

    pub const fn name(self) -> &'static str {
        ["fcr_n", "fcr_d_up", "fcr_d_down", "ffr", "droop", "afrr_up", "afrr_down"][self as usize]
    }
}

impl FromStr for Product {
    type Err = String;

    /// Also as people write it, such as `FCR-D up`.
    fn from_str(text: &str) -> Result<Self, String> {
        let letters = |text: &str| text.to_lowercase().replace(|it: char| !it.is_alphanumeric(), "");
        let named = Self::ALL.into_iter().find(|it| letters(it.name()) == letters(text));
        named.ok_or_else(|| format!("is none of {}", Self::ALL.map(Self::name).join(", ")))
    }
}

/// When FFR fires, and for how long it then gives everything.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trigger {
    pub at_mhz: u16,
    pub hold_s: u16,
}

impl Trigger {
    pub const HIGHEST_MHZ: u16 = 49_900;
}

impl Default for Trigger {
    fn default() -> Self {
        Self { at_mhz: 49_700, hold_s: 30 }
    }
}

/// One product in one command.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Activated {
    pub product: Product,
    pub committed_w: i64,
    /// Positive raises the frequency.
    pub asked_w: i64,
}

/// What a region has sold for one quarter of an hour.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Committed {
    /// In the order of [`Product::ALL`]. None is negative.
    watts: [i64; 7],
    pub trigger: Trigger,
    pub droop: Droop,
}

impl Committed {
    pub fn watts(&self, product: Product) -> i64 {
        self.watts[product as usize]
    }

    /// Those with any watts.
    pub fn products(&self) -> impl Iterator<Item = (Product, i64)> + use<> {
        Product::ALL.into_iter().zip(self.watts).filter(|(_, watts)| *watts > 0)
    }

    /// What a product asks at this frequency. It is 0 for FFR and aFRR, which have no curve.
    pub fn asked_w(&self, product: Product, frequency_mhz: u16) -> i64 {
        let share = self.curve(product, frequency_mhz).map_or(0, |curve| curve.activation(frequency_mhz));
        self.watts(product) * i64::from(share) / i64::from(nordlicht_wire::FULL_ACTIVATION)
    }

    /// What all curves ask together.
    pub fn response_w(&self, frequency_mhz: u16) -> i64 {
        self.products().map(|(product, _)| self.asked_w(product, frequency_mhz)).sum()
    }

    /// Beyond these frequencies the response grows no more.
    pub fn span_mhz(&self) -> RangeInclusive<u16> {
        let [below, above] = [0, u16::MAX].map(|far_mhz| {
            let curves = self.products().filter_map(|(product, _)| self.curve(product, far_mhz));
            curves.map(|curve| curve.full_mhz).max().unwrap_or(0)
        });
        NOMINAL_MHZ.saturating_sub(below)..=NOMINAL_MHZ.saturating_add(above)
    }

    /// The limits of a stream of setpoints, if aFRR is sold.
    pub fn band(&self) -> Option<Headroom> {
        let band = Headroom { up_w: self.watts(Product::AfrrUp), down_w: self.watts(Product::AfrrDown) };
        (band != Headroom::default()).then_some(band)
    }

    /// What may be asked for minutes on end, which is all but FFR.
    pub fn lasting(&self) -> Headroom {
        let mut sum = Headroom { up_w: self.response_w(0), down_w: -self.response_w(u16::MAX) };
        sum += self.band().unwrap_or_default();
        sum
    }

    /// How far the Nordic rules move the baseline to restore the charge: by 34% of FCR-N, and 20% of the opposite FCR-D.
    pub fn recharge(&self) -> Headroom {
        let of = |opposite| (34 * self.watts(Product::FcrN) + 20 * self.watts(opposite)) / 100;
        Headroom { up_w: of(Product::FcrDDown), down_w: of(Product::FcrDUp) }
    }

    /// A product's curve on the side of 50 Hz that this frequency is on.
    fn curve(&self, product: Product, frequency_mhz: u16) -> Option<Droop> {
        match (product, frequency_mhz < NOMINAL_MHZ) {
            (Product::FcrN, _) => Some(Droop { deadband_mhz: 0, full_mhz: 100 }),
            (Product::FcrDUp, true) | (Product::FcrDDown, false) => {
                Some(Droop { deadband_mhz: 100, full_mhz: 500 })
            }
            (Product::Droop, _) => Some(self.droop),
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests;
