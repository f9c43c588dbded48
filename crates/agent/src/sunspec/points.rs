//! SunSpec's number types, and the points that the agent reads. An offset counts from behind a model's id and length.

use Point::{F32, I16, I32, U16, U32};

#[derive(Clone, Copy)]
pub enum Point {
    U16(u16),
    I16(u16),
    U32(u16),
    I32(u16),
    F32(u16),
}

impl Point {
    pub fn offset(self) -> u16 {
        let (U16(offset) | I16(offset) | U32(offset) | I32(offset) | F32(offset)) = self;
        offset
    }

    pub fn words(self) -> std::ops::Range<usize> {
        let first = usize::from(self.offset());
        first..first + if matches!(self, U16(_) | I16(_)) { 1 } else { 2 }
    }

    /// `None` for "not implemented", which makers also use in mandatory points.
    pub fn read(self, model: &[u16]) -> Option<f64> {
        let words = model.get(usize::from(self.offset())..)?;
        let short = *words.first()?;
        let long = || Some(u32::from(short) << 16 | u32::from(*words.get(1)?));
        match self {
            U16(_) => (short != u16::MAX).then_some(short.into()),
            I16(_) => Some(short as i16).filter(|&it| it != i16::MIN).map(f64::from),
            U32(_) => long().filter(|&it| it != u32::MAX).map(f64::from),
            I32(_) => Some(long()? as i32).filter(|&it| it != i32::MIN).map(f64::from),
            F32(_) => Some(f32::from_bits(long()?)).filter(|it| it.is_finite()).map(f64::from),
        }
    }

    /// The nearest whole number. `None` if it doesn't fit.
    pub fn encode(self, value: f64) -> Option<Vec<u16>> {
        let whole = value.is_finite().then_some(value.round() as i64)?;
        let long = |bits: u32| vec![(bits >> 16) as u16, bits as u16];
        match self {
            U16(_) => (0..0xFFFF).contains(&whole).then(|| vec![whole as u16]),
            I16(_) => (-0x7FFF..=0x7FFF).contains(&whole).then(|| vec![whole as u16]),
            U32(_) => (0..0xFFFF_FFFF).contains(&whole).then(|| long(whole as u32)),
            I32(_) => (-0x7FFF_FFFF..=0x7FFF_FFFF).contains(&whole).then(|| long(whole as u32)),
            F32(_) => Some(long((whole as f32).to_bits())),
        }
    }
}

/// A point, and the offset of its scale factor. That may change at any time, so both must come from one request.
#[derive(Clone, Copy)]
pub struct Scaled(pub Point, pub Option<u16>);

impl Scaled {
    pub fn unit(self, model: &[u16]) -> Option<f64> {
        let exponent = self.1.map_or(Some(0.0), |offset| I16(offset).read(model))?;
        (exponent.abs() <= 10.0).then(|| 10f64.powi(exponent as i32))
    }

    pub fn read(self, model: &[u16]) -> Option<f64> {
        Some(self.0.read(model)? * self.unit(model)?)
    }
}

pub struct Meter {
    pub models: &'static [u16],
    /// `W`, which is positive for generation.
    pub power: Scaled,
    pub frequency: Scaled,
    /// The operating state, and its value in a fault.
    pub fault: (Point, f64),
    /// Its value when the inverter is off.
    pub off: f64,
}

/// The finest frequency comes first.
pub static METERS: [Meter; 3] = [
    Meter {
        models: &[701],
        power: Scaled(I16(8), Some(114)),
        frequency: Scaled(U32(15), Some(113)),
        fault: (U16(2), 6.0),
        off: 0.0,
    },
    Meter {
        models: &[113, 112, 111],
        power: Scaled(F32(20), None),
        frequency: Scaled(F32(22), None),
        fault: (U16(46), 7.0),
        off: 1.0,
    },
    Meter {
        models: &[103, 102, 101],
        power: Scaled(I16(12), Some(13)),
        frequency: Scaled(U16(14), Some(15)),
        fault: (U16(36), 7.0),
        off: 1.0,
    },
];

/// Those that say what an appliance is, can do and is told. Any of that may change while it runs.
pub const WATCHED: [u16; 8] = [120, 121, 123, 124, 702, 704, 713, 802];

pub const STARTING: &str = "says that it is starting";
/// The states in which an inverter follows no setpoint. Sleep and standby are not among them, since a setpoint ends those.
pub const HALTS: [(&[u16], Point, &[f64], &str); 11] = [
    (&[701], U16(1), &[0.0], "says that it is off"),
    (&[701], U16(2), &[0.0, 5.0], "says that it is off or shutting down"),
    (&[701], U16(2), &[2.0], STARTING),
    (&[701], U16(3), &[0.0], "says that it is disconnected"),
    (METERS[1].models, U16(46), &[1.0, 6.0], "says that it is off or shutting down"),
    (METERS[1].models, U16(46), &[3.0], STARTING),
    (METERS[2].models, U16(36), &[1.0, 6.0], "says that it is off or shutting down"),
    (METERS[2].models, U16(36), &[3.0], STARTING),
    (&[713], U16(4), &[2.0], "says that the battery has an error"),
    (&[802], U16(15), &[1.0], "says that the battery is under local control"),
    (&[802], U16(20), &[1.0, 2.0, 6.0, 99.0], "says that the battery is not connected"),
];

/// The models that may have a figure, best first, each with its point.
pub type Sources = &'static [(u16, Scaled)];

const fn at(model: u16, offset: u16, factor: u16) -> (u16, Scaled) {
    (model, Scaled(U16(offset), Some(factor)))
}

/// `SoC`, `SoC`, `ChaState`.
pub const CHARGE_PERCENT: Sources = &[at(713, 2, 6), at(802, 9, 54), at(124, 6, 20)];
/// `WHRtg`.
pub const CAPACITY_WH: Sources = &[at(713, 0, 5), at(802, 1, 51), at(120, 17, 18)];
/// `WMax`, `WMax`, `WMaxRtg`, `WRtg`.
pub const MOST_W: Sources = &[at(121, 0, 20), at(702, 24, 43), at(702, 0, 43), at(120, 1, 2)];
/// `WMaxRtg`, `WRtg`.
pub const NAMEPLATE_W: Sources = &[MOST_W[2], MOST_W[3]];
/// `WChaMax`.
pub const STORAGE_W: Sources = &[at(124, 0, 16)];
/// `WChaRteMaxRtg`, `WChaRteMax`.
pub const CHARGING_W: Sources = &[at(702, 8, 43), at(802, 2, 52), STORAGE_W[0]];
/// `WDisChaRteMaxRtg`, `WDisChaRteMax`.
pub const DISCHARGING_W: Sources = &[at(702, 9, 43), at(802, 3, 52), STORAGE_W[0]];
/// The owner's `WChaRteMax`.
pub const SET_CHARGING_W: Sources = &[at(702, 32, 43)];
/// The owner's `WDisChaRteMax`.
pub const SET_DISCHARGING_W: Sources = &[at(702, 33, 43)];
/// `SoCRsvMin`, `SoCMin`, `MinRsvPct`. All hold.
pub const RESERVE_PERCENT: Sources = &[at(802, 8, 54), at(802, 6, 54), at(124, 5, 19)];
/// `SocRsvMax`, `SoCMax`. Both hold.
pub const CEILING_PERCENT: Sources = &[at(802, 7, 54), at(802, 5, 54)];
/// Each `WMaxLimPct`, with its switch.
pub const FEED_LIMITS: [((u16, Scaled), Point); 2] = [(at(704, 13, 52), U16(12)), (at(123, 3, 21), U16(7))];

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_is_not_implemented_or_beyond_a_short_model_has_no_value() {
        let power = Scaled(I16(0), Some(1));
        assert_eq!(power.read(&[-25i16 as u16, 2]), Some(-2500.0));
        for model in [&[0x8000, 0][..], &[5, 0x8000], &[5, 11], &[5]] {
            assert_eq!(power.read(model), None);
        }
        assert_eq!([U16(0), U32(0), F32(0)].map(|it| it.read(&[0xFFFF; 2])), [None; 3]);
    }

    #[test]
    fn a_value_that_does_not_fit_is_not_wrapped() {
        assert_eq!(I32(0).read(&I32(0).encode(-2_500_000.0).unwrap()), Some(-2_500_000.0));
        assert_eq!(
            [I16(0).encode(40_000.0), U16(0).encode(-1.0), I32(0).encode(f64::NAN)],
            [None, None, None]
        );
    }
}
