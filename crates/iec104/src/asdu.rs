//! Between the codec's ASDUs and the station's requests and values.

use iec104::asdu::Asdu;
use iec104::cot::Cot;
use iec104::types::commands::{Qoi, Sco};
use iec104::types::information_elements::{SelectExecute, Siq, Spi};
use iec104::types::quality_descriptors::{Qds, Qos};
use iec104::types::time::Cp56Time2a;
use iec104::types::{GenericObject, InformationObjects as Objects, MEiNa1, MMeNc1, MMeTf1, MSpNa1, MSpTb1};
use iec104::types_id::TypeId;
use jiff::Timestamp;
use jiff::civil::{Date, Time};
use jiff::tz::{AmbiguousOffset, TimeZone};

use crate::link::{Broken, MAX_ASDU_BYTES};
use crate::picture::{Quality, Sample};

const HEADER_BYTES: usize = 6;
const ADDRESS_BYTES: usize = 3;
const NEGATIVE: u8 = 0x40;
const TEST: u8 = 0x80;
/// The common address that means every station.
pub const BROADCAST: u16 = u16::MAX;

/// What a controlling station has sent.
#[derive(Clone)]
pub struct Request {
    bytes: Vec<u8>,
    pub type_id: TypeId,
    /// None if it is negative, or of no cause that the standard has.
    pub cause: Option<Cot>,
    /// It must change nothing.
    pub is_test: bool,
    pub originator: u8,
    pub station: u16,
}

/// The one object of a request.
pub enum Ask {
    Interrogation { is_general: bool },
    Read,
    Clock { time_ms: Option<u64> },
    Test,
    Command(Command),
}

#[derive(Clone, Copy)]
pub struct Command {
    /// A switch is 0 or 1.
    pub value: f32,
    pub is_select: bool,
    /// If its type has a time. The inner None is an invalid one.
    pub time_ms: Option<Option<u64>>,
}

impl Request {
    pub fn parse(bytes: Vec<u8>) -> Result<Self, Broken> {
        let [type_id, _, cause, originator, low, high] = *bytes.first_chunk().ok_or(Broken::Malformed)?;
        Ok(Self {
            type_id: type_id.into(),
            cause: Cot::try_from(cause & !(TEST | NEGATIVE)).ok().filter(|_| cause & NEGATIVE == 0),
            is_test: cause & TEST != 0,
            originator,
            station: u16::from_le_bytes([low, high]),
            bytes,
        })
    }

    /// The object's address, and what it asks. None for a type that the station doesn't take.
    pub fn object(&self, zone: &TimeZone) -> Option<(u32, Ask)> {
        let switch = |sco: &Sco, time_ms| {
            let (value, is_select) =
                (f32::from(u8::from(sco.scs == Spi::On)), sco.se == SelectExecute::Select);
            Ask::Command(Command { value, is_select, time_ms })
        };
        let setpoint = |value, qos: &Qos, time_ms| {
            Ask::Command(Command { value, is_select: qos.se == SelectExecute::Select, time_ms })
        };
        // Every request has exactly one object. The codec panics on some sequences.
        (self.bytes[1] == 1).then_some(())?;
        Some(match Asdu::parse(&self.bytes).ok()?.information_objects {
            Objects::CIcNa1(it) => {
                (it[0].address, Ask::Interrogation { is_general: it[0].object.qoi == Qoi::Global })
            }
            Objects::CRdNa1(it) => (it[0].address, Ask::Read),
            Objects::CCsNa1(it) => (it[0].address, Ask::Clock { time_ms: to_ms(&it[0].object.time, zone) }),
            Objects::CTsTa1(it) => (it[0].address, Ask::Test),
            Objects::CScNa1(it) => (it[0].address, switch(&it[0].object.sco, None)),
            Objects::CScTa1(it) => {
                (it[0].address, switch(&it[0].object.sco, Some(to_ms(&it[0].object.time, zone))))
            }
            Objects::CSeNc1(it) => (it[0].address, setpoint(it[0].object.value, &it[0].object.qos, None)),
            Objects::CSeTc1(it) => (
                it[0].address,
                setpoint(it[0].object.value, &it[0].object.qos, Some(to_ms(&it[0].object.time, zone))),
            ),
            _ => return None,
        })
    }

    /// The request mirrored, as every answer to one is.
    pub fn answer(&self, cause: Cot, is_positive: bool) -> Vec<u8> {
        let mut bytes = self.bytes.clone();
        bytes[2] = bytes[2] & TEST | cause as u8 | if is_positive { 0 } else { NEGATIVE };
        bytes[4..HEADER_BYTES].copy_from_slice(&self.station.to_le_bytes());
        bytes
    }
}

/// What the values in one ASDU have in common.
#[derive(Clone, Copy)]
pub struct Heading {
    pub type_id: TypeId,
    pub cause: Cot,
    pub originator: u8,
    pub station: u16,
}

impl Heading {
    /// How many values fit.
    pub fn room(&self) -> usize {
        (MAX_ASDU_BYTES - HEADER_BYTES) / (ADDRESS_BYTES + self.type_id.size())
    }

    pub fn values(self, samples: &[(u32, Sample)], zone: &TimeZone) -> Vec<u8> {
        macro_rules! objects {
            ($variant:ident, |$it:ident| $fields:tt) => {
                Objects::$variant(
                    samples.iter().map(|(address, $it)| GenericObject { address: *address, object: $variant $fields }).collect(),
                )
            };
        }
        let flags = |it: &Sample| (it.quality == Quality::Invalid, it.quality == Quality::NotTopical);
        let qds = |it: &Sample| Qds { iv: flags(it).0, nt: flags(it).1, ..Qds::default() };
        let siq = |it: &Sample| Siq {
            iv: flags(it).0,
            nt: flags(it).1,
            spi: Spi::from_byte(it.value as u8),
            ..Siq::default()
        };
        self.encode(match self.type_id {
            TypeId::M_ME_TF_1 => {
                objects!(MMeTf1, |it| { value: it.value, qds: qds(it), time: from_ms(it.time_ms, zone) })
            }
            TypeId::M_ME_NC_1 => objects!(MMeNc1, |it| { value: it.value, qds: qds(it) }),
            TypeId::M_SP_TB_1 => objects!(MSpTb1, |it| { siq: siq(it), time: from_ms(it.time_ms, zone) }),
            TypeId::M_SP_NA_1 => objects!(MSpNa1, |it| { siq: siq(it) }),
            other => unreachable!("no point sends {other:?}"),
        })
    }

    fn encode(self, information_objects: Objects) -> Vec<u8> {
        let Self { type_id, cause: cot, originator: originator_address, station: address_field } = self;
        let (sequence, test, negative, mut bytes) = (false, false, false, Vec::new());
        Asdu {
            type_id,
            cot,
            originator_address,
            address_field,
            sequence,
            test,
            negative,
            information_objects,
        }
        .to_bytes(&mut bytes)
        .expect("no more values than there is room for");
        bytes
    }
}

pub fn end_of_initialisation(station: u16) -> Vec<u8> {
    let heading = Heading { type_id: TypeId::M_EI_NA_1, cause: Cot::Initiated, originator: 0, station };
    heading.encode(Objects::MEiNa1(vec![GenericObject { address: 0, object: MEiNa1::default() }]))
}

pub fn from_ms(time_ms: Option<u64>, zone: &TimeZone) -> Cp56Time2a {
    let time = time_ms.and_then(|ms| Timestamp::from_millisecond(ms as i64).ok());
    let civil = zone.to_datetime(time.unwrap_or_default());
    Cp56Time2a {
        ms: civil.second() as u16 * 1000 + civil.millisecond() as u16,
        iv: time.is_none(),
        min: civil.minute() as u8,
        summer_time: zone.to_offset_info(time.unwrap_or_default()).dst().is_dst(),
        hour: civil.hour() as u8,
        weekday: civil.weekday().to_monday_one_offset() as u8,
        day: civil.day() as u8,
        month: civil.month() as u8,
        year: (civil.year() % 100) as u8,
    }
}

/// In the hour that comes twice, the bit for summer time says which is meant. None for a time that the zone skips.
pub fn to_ms(time: &Cp56Time2a, zone: &TimeZone) -> Option<u64> {
    let date = Date::new(2000 + i16::from(time.year), time.month as i8, time.day as i8).ok()?;
    let minute = date.to_datetime(Time::new(time.hour as i8, time.min as i8, 0, 0).ok()?);
    let offset = match zone.to_ambiguous_timestamp(minute).offset() {
        AmbiguousOffset::Unambiguous { offset } => offset,
        AmbiguousOffset::Fold { before, .. } if time.summer_time => before,
        AmbiguousOffset::Fold { after, .. } => after,
        AmbiguousOffset::Gap { .. } => return None,
    };
    (!time.iv).then_some(offset.to_timestamp(minute).ok()?.as_millisecond() as u64 + u64::from(time.ms))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn local_times_come_back_the_same_through_both_changes_of_the_clocks() {
        let oslo = TimeZone::get("Europe/Oslo").unwrap();
        for (utc, hour, is_summer) in [
            ("2027-03-28T00:30:01.5Z", 1, false),
            ("2027-03-28T01:30:01.5Z", 3, true),
            ("2027-10-31T00:30:01.5Z", 2, true),
            ("2027-10-31T01:30:01.5Z", 2, false),
        ] {
            let ms = Some(utc.parse::<Timestamp>().unwrap().as_millisecond() as u64);
            let time = from_ms(ms, &oslo);
            assert_eq!((time.hour, time.summer_time, to_ms(&time, &oslo)), (hour, is_summer, ms));
            assert_eq!(to_ms(&Cp56Time2a { hour: 2, ..time }, &oslo).is_none(), hour != 2);
        }
    }
}
