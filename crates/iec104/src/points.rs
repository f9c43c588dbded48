//! The point list: which address has which value or command, and its CSV form.

use std::collections::BTreeMap;
use std::fmt::Write;

use iec104::types_id::TypeId;
use nordlicht_sheet::{BadFile, Fields, Form, clipped, number};

/// An address has three bytes, and 0 stands for the station itself.
const MAX_ADDRESS: u32 = (1 << 24) - 1;
/// In the default list, region `r` has the addresses from `(r + 1) * 100`.
const ADDRESSES_PER_REGION: u32 = 100;

/// A number that the station sends, for one region.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Measure {
    Frequency,
    Power,
    ReserveUp,
    ReserveDown,
    Asked,
    Delivered,
    Dispatch,
    Coverage,
    EnergyUp,
    EnergyDown,
    EnduranceUp,
    EnduranceDown,
}

/// A yes or no that it sends. `Stopped` is the whole cluster's, and the others a region's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flag {
    Armed,
    Controlled,
    Partial,
    Clamped,
    ScheduleMissed,
    Stopped,
}

/// What it can be told. `Stop` is for the whole cluster, and the others for a region.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Control {
    Setpoint,
    Arm,
    Stop,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Signal {
    Measure(Measure),
    Flag(Flag),
    Control(Control),
}

/// Each signal's name, and its place in the default list. Control rooms are configured by these, so none may change.
const SIGNALS: [(&str, u32, Signal); 21] = [
    ("stopped", 21, Signal::Flag(Flag::Stopped)),
    ("stop", 51, Signal::Control(Control::Stop)),
    ("frequency_hz", 1, Signal::Measure(Measure::Frequency)),
    ("power_mw", 2, Signal::Measure(Measure::Power)),
    ("reserve_up_mw", 3, Signal::Measure(Measure::ReserveUp)),
    ("reserve_down_mw", 4, Signal::Measure(Measure::ReserveDown)),
    ("asked_mw", 5, Signal::Measure(Measure::Asked)),
    ("delivered_mw", 6, Signal::Measure(Measure::Delivered)),
    ("dispatch_mw", 7, Signal::Measure(Measure::Dispatch)),
    ("coverage_percent", 8, Signal::Measure(Measure::Coverage)),
    ("endurance_up_min", 9, Signal::Measure(Measure::EnduranceUp)),
    ("endurance_down_min", 10, Signal::Measure(Measure::EnduranceDown)),
    ("energy_up_mwh", 11, Signal::Measure(Measure::EnergyUp)),
    ("energy_down_mwh", 12, Signal::Measure(Measure::EnergyDown)),
    ("armed", 21, Signal::Flag(Flag::Armed)),
    ("controlled", 22, Signal::Flag(Flag::Controlled)),
    ("partial", 23, Signal::Flag(Flag::Partial)),
    ("clamped", 24, Signal::Flag(Flag::Clamped)),
    ("schedule_missed", 25, Signal::Flag(Flag::ScheduleMissed)),
    ("setpoint_mw", 50, Signal::Control(Control::Setpoint)),
    ("arm", 51, Signal::Control(Control::Arm)),
];

impl Signal {
    /// The default first.
    pub fn types(self) -> [TypeId; 2] {
        match self {
            Self::Measure(_) => [TypeId::M_ME_TF_1, TypeId::M_ME_NC_1],
            Self::Flag(_) => [TypeId::M_SP_TB_1, TypeId::M_SP_NA_1],
            Self::Control(Control::Setpoint) => [TypeId::C_SE_NC_1, TypeId::C_SE_TC_1],
            Self::Control(_) => [TypeId::C_SC_NA_1, TypeId::C_SC_TA_1],
        }
    }

    fn has_region(self) -> bool {
        !matches!(self, Self::Flag(Flag::Stopped) | Self::Control(Control::Stop))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Point {
    pub address: u32,
    pub type_id: TypeId,
    pub region: Option<u16>,
    pub name: &'static str,
    pub signal: Signal,
}

/// By address.
#[derive(Debug, PartialEq, Eq)]
pub struct Points(pub BTreeMap<u32, Point>);

impl Points {
    pub fn default_for(regions: impl IntoIterator<Item = u16>) -> Self {
        let of_region = |region: Option<u16>| {
            let first = region.map_or(0, |region| (u32::from(region) + 1) * ADDRESSES_PER_REGION);
            let signals = SIGNALS.into_iter().filter(move |it| it.2.has_region() == region.is_some());
            signals.map(move |(name, place, signal)| {
                let address = first + place;
                (address, Point { address, type_id: signal.types()[0], region, name, signal })
            })
        };
        Self([None].into_iter().chain(regions.into_iter().map(Some)).flat_map(of_region).collect())
    }

    pub fn from_csv(bytes: &[u8]) -> Result<Self, BadFile> {
        const FORM: Form<Point, 4> = Form {
            columns: ["ioa", "type", "region", "name"],
            is_header: |named| named == [true; 4],
            remedy: "write `ioa,type,region,name`, as --points does",
            max_rows: 100_000,
            row: point,
        };
        let sheet = nordlicht_sheet::read(bytes, &FORM)?;
        let (mut lines, mut repeats) = (BTreeMap::new(), Vec::new());
        for (Point { address, .. }, line) in sheet.rows.iter().zip(sheet.lines) {
            let first = *lines.entry(address).or_insert(line);
            repeats.extend(
                (first != line).then(|| format!("line {line}: line {first} has the ioa {address} too")),
            );
        }
        if !repeats.is_empty() {
            return Err(BadFile::of_lines(repeats.len(), repeats));
        }
        Ok(Self(sheet.rows.into_iter().map(|point| (point.address, point)).collect()))
    }

    pub fn to_csv(&self) -> String {
        let mut text = "ioa,type,region,name".to_owned();
        for Point { address, type_id, region, name, .. } in self.0.values() {
            let region = region.map(|region| region.to_string()).unwrap_or_default();
            write!(text, "\n{address},{type_id:?},{region},{name}").expect("a string grows");
        }
        text
    }
}

fn point(fields: &Fields<4>) -> Result<Point, String> {
    let [address, type_name, region, name] = fields.named();
    let address = number("ioa", &address, MAX_ADDRESS)?.filter(|it| (1..=MAX_ADDRESS).contains(it));
    let address = address.ok_or_else(|| format!("the ioa must be from 1 to {MAX_ADDRESS}"))?;
    let (name, _, signal) =
        SIGNALS.into_iter().find(|it| it.0.eq_ignore_ascii_case(name.trim())).ok_or_else(|| {
            format!("the name {:?} is none of {}", clipped(&name), SIGNALS.map(|it| it.0).join(", "))
        })?;
    let is_meant = |it: &TypeId| {
        format!("{it:?}").eq_ignore_ascii_case(type_name.trim())
            || number("", &type_name, 0) == Ok(Some(*it as u8))
    };
    let types @ [one, other] = signal.types();
    let type_id = types.into_iter().find(is_meant);
    let type_id = type_id.ok_or_else(|| format!("the type of {name} must be {one:?} or {other:?}"))?;
    match (number("region", &region, u16::MAX)?, signal.has_region()) {
        (None, true) => Err(format!("{name} needs a region")),
        (Some(_), false) => Err(format!("{name} is for the whole cluster; leave its region empty")),
        (region, _) => Ok(Point { address, type_id, region, name, signal }),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_printed_list_reads_back_also_as_a_spreadsheet_saves_it() {
        let points = Points::default_for([0, 1, u16::MAX]);
        let text = points.to_csv();
        assert!(text.contains("\n51,C_SC_NA_1,,stop\n101,M_ME_TF_1,0,frequency_hz\n"), "{text}");
        assert_eq!(points.0.len(), 2 + 3 * 19);
        let saved = format!(
            "\u{feff}Points;;;\r\n\r\n{}",
            text.replace(',', ";").replace('\n', "\r\n").to_uppercase()
        );
        for file in [text.clone(), saved, text.replace("M_ME_TF_1", "36")] {
            assert_eq!(Points::from_csv(file.as_bytes()).as_ref(), Ok(&points));
        }
    }

    #[test]
    fn each_bad_row_is_named_with_its_line() {
        for (row, cause) in [
            ("7,M_ME_TF_1,0,asked_mw", "line 2 has the ioa 7 too"),
            ("0,M_ME_TF_1,0,asked_mw", "the ioa must be from 1"),
            ("16777216,M_ME_TF_1,0,asked_mw", "the ioa must be from 1"),
            ("8,M_ME_TF_1,0,asked", "the name \"asked\" is none of"),
            ("8,M_ME_TF_1,0,setpoint_mw", "the type of setpoint_mw must be C_SE_NC_1 or C_SE_TC_1"),
            ("8,C_SC_NA_1,,arm", "arm needs a region"),
            ("8,C_SC_NA_1,3,stop", "stop is for the whole cluster"),
        ] {
            let file = format!("ioa,type,region,name\n7,M_ME_TF_1,0,power_mw\n{row}\n");
            let named = Points::from_csv(file.as_bytes()).unwrap_err().lines;
            assert!(named[0].starts_with(&format!("line 3: {cause}")), "{named:?}");
        }
    }
}
