//! What a device could give and take, and what it would draw if left alone.

use core::num::NonZeroU8;

use crate::bytes::Reader;
use crate::frame::{open_body, seal, sized};
use crate::{HEADER, Key, Kind, Meter, Reading, Rejected, Seat, TAG, Values};

/// Watts. At an activation `a` from 0 to 1 a device draws `baseline_w - a * up_w`, and at `-a`,
/// `baseline_w + a * down_w`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Headroom {
    pub baseline_w: i32,
    pub up_w: u32,
    pub down_w: u32,
}

/// A [`Headroom`] as it travels, in units of a power of two.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ScaledHeadroom {
    baseline: i16,
    up: u16,
    down: u16,
    unit_w: NonZeroU8,
}

impl ScaledHeadroom {
    /// Enough for [`Values::MAX_POWER_W`], and for headroom of twice that.
    const MAX_SCALE: u8 = 5;

    /// The baseline and the headroom up and down in units, and the unit in watts.
    pub const fn parts(self) -> (i16, [u16; 2], NonZeroU8) {
        (self.baseline, [self.up, self.down], self.unit_w)
    }

    fn unit_w(scale: u8) -> Option<NonZeroU8> {
        NonZeroU8::new(1 << scale.min(7)).filter(|_| scale <= Self::MAX_SCALE)
    }
}

const _: () = assert!((i16::MAX as i32) << ScaledHeadroom::MAX_SCALE >= Values::MAX_POWER_W);

impl From<Headroom> for ScaledHeadroom {
    /// In the finest unit that fits. What fits none saturates.
    fn from(Headroom { baseline_w, up_w, down_w }: Headroom) -> Self {
        let largest = baseline_w.unsigned_abs().saturating_mul(2).max(up_w).max(down_w);
        let scale = (16u32.saturating_sub(largest.leading_zeros()) as u8).min(Self::MAX_SCALE);
        let side = |watts: u32| u16::try_from(watts >> scale).unwrap_or(u16::MAX);
        let baseline = (baseline_w >> scale).clamp(i16::MIN.into(), i16::MAX.into()) as i16;
        Self {
            baseline,
            up: side(up_w),
            down: side(down_w),
            unit_w: Self::unit_w(scale).expect("it is capped"),
        }
    }
}

impl From<ScaledHeadroom> for Headroom {
    #[inline(always)]
    fn from(ScaledHeadroom { baseline, up, down, unit_w }: ScaledHeadroom) -> Self {
        let unit_w = unit_w.get();
        Self {
            baseline_w: i32::from(baseline) * i32::from(unit_w),
            up_w: u32::from(up) * u32::from(unit_w),
            down_w: u32::from(down) * u32::from(unit_w),
        }
    }
}

/// How a device reaches the servers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[cfg_attr(feature = "serde", derive(serde::Serialize, serde::Deserialize), serde(rename_all = "snake_case"))]
pub enum Connection {
    #[default]
    Direct,
    Concentrator,
    Tunnel,
}

/// Device to gateway. It is neither acked nor saved.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HeadroomReport {
    pub seat: Seat,
    /// The boot count, and then a counter that rises within a boot. They are the nonce, so no clock can repeat it.
    pub number: (u32, u32),
    /// 1 to 3. The figures hold only for readings whose [`crate::ReadingHead::report`] is the same.
    pub edition: u8,
    pub meter: Meter,
    pub connection: Connection,
    pub headroom: ScaledHeadroom,
}

impl HeadroomReport {
    /// That of a reading, so that it leaves a concentrator's datagrams all of one size.
    pub const LEN: usize = HEADER + 6 + TAG;

    pub fn seal(&self, key: &Key) -> [u8; Self::LEN] {
        let ScaledHeadroom { baseline, up, down, unit_w } = self.headroom;
        seal(key, Kind::Headroom as u8 | unit_w.ilog2() as u8, |writer| {
            writer.seat(self.seat).uint::<4>(self.number.0).uint::<4>(self.number.1);
            writer.bytes(&[self.edition, self.meter as u8 | (self.connection as u8) << 2]);
            writer.uint::<2>(baseline.cast_unsigned()).uint::<2>(up).uint::<2>(down);
        })
    }

    pub fn open(frame: &[u8], key: &Key) -> Result<Self, Rejected> {
        let (frame, mut body) = (sized(Kind::Headroom, frame)?, [0; Reading::BODY]);
        open_body(key, frame, &mut body)?;
        Self::from_body(frame, &body)
    }

    /// Reads an authentic frame whose body has been opened.
    #[inline]
    pub fn from_body(frame: &[u8; Self::LEN], body: &[u8; Reading::BODY]) -> Result<Self, Rejected> {
        let (mut head, mut body) = (Reader(sized::<{ Self::LEN }>(Kind::Headroom, frame)?), Reader(body));
        let unit_w = ScaledHeadroom::unit_w(head.u8() & 15).ok_or(Rejected::Malformed)?;
        let headroom =
            ScaledHeadroom { baseline: body.u16().cast_signed(), up: body.u16(), down: body.u16(), unit_w };
        let (seat, number, edition, flags) = (head.seat(), (head.u32(), head.u32()), head.u8(), head.u8());
        let all = [Connection::Direct, Connection::Concentrator, Connection::Tunnel];
        let connection = *all.get(usize::from(flags >> 2 & 3)).ok_or(Rejected::Malformed)?;
        Ok(Self { seat, number, edition, meter: Meter::from_bits(flags), connection, headroom })
    }
}

const _: () = assert!(HeadroomReport::LEN == Reading::LEN);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_home_is_exact_and_a_megawatt_is_within_32_w() {
        let carried = |baseline_w, up_w, down_w| {
            let (seat, key) = (Seat { feeder: 7, index: 70_000 }, Key([3; 16]));
            let sent = HeadroomReport {
                seat,
                number: (2, 9),
                edition: 3,
                meter: Meter::Slower,
                connection: Connection::Tunnel,
                headroom: Headroom { baseline_w, up_w, down_w }.into(),
            };
            assert_eq!(HeadroomReport::open(&sent.seal(&key), &key), Ok(sent));
            assert_eq!(HeadroomReport::open(&sent.seal(&key), &Key([4; 16])), Err(Rejected::Forged));
            let Headroom { baseline_w, up_w, down_w } = sent.headroom.into();
            (baseline_w, up_w, down_w)
        };
        assert_eq!(carried(-32_767, 65_535, 1), (-32_767, 65_535, 1));
        assert_eq!(carried(32_768, 5, 0), (32_768, 4, 0));
        assert_eq!(carried(-1_000_000, 2_000_000, 63), (-1_000_000, 2_000_000, 32));
        assert_eq!(carried(i32::MIN, u32::MAX, 0), (-1_048_576, 2_097_120, 0));
    }
}
