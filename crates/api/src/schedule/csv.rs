//! A schedule as a spreadsheet saves it.

use std::collections::{BTreeMap, BTreeSet};

use jiff::tz::TimeZone;
use nordlicht_sheet::{BadFile, Fields, Form, Sheet, clipped, number};

use super::MAX_ROWS;
use super::local_time::{self, Period};
use crate::request::Commitment;

/// A column whose heading starts so says nothing of what is sold.
const REMARKS: [&str; 3] = ["#", "note", "comment"];

const FORM: Form<(Commitment, Period, Option<Mark>), 13> = Form {
    columns: [
        "region",
        "product",
        "mw",
        "from",
        "start",
        "until",
        "end",
        "to",
        "date",
        "triggerhz",
        "holds",
        "deadbandmhz",
        "fullmhz",
    ],
    is_header: |[region, product, mw, from, start, ..]| region && product && mw && (from || start),
    remedy: "write `region,product,from,until,mw`",
    max_rows: MAX_ROWS,
    row,
};

/// Times without an offset are in `zone`, such as `Europe/Oslo`.
pub fn from_csv(bytes: &[u8], zone: Option<&str>) -> Result<Sheet<Commitment>, BadFile> {
    let unknown =
        |name| format!("there is no time zone {:?}; write one such as Europe/Oslo or UTC", clipped(name));
    let zone = zone.map(|name| TimeZone::get(name).map_err(|_| unknown(name))).transpose()?;
    let Sheet { mut rows, lines, mut unread } = nordlicht_sheet::read(bytes, &FORM)?;
    // `schedule show` adds it.
    unread.remove("reserve");
    unread.retain(|heading| !REMARKS.iter().any(|it| heading.to_lowercase().starts_with(it)));
    if zone.is_none()
        && let Some(index) = rows.iter().position(|(_, period, _)| period.is_local())
    {
        let remedy = "name its zone with --zone, or with ?zone= in the API, such as Europe/Oslo or UTC";
        return Err(format!("line {} has a time without an offset; {remedy}", lines[index]).into());
    }
    let (zone, mut series, mut faults) =
        (zone.unwrap_or(TimeZone::UTC), BTreeMap::<_, Vec<_>>::new(), Vec::new());
    for (index, (commitment, ..)) in rows.iter().enumerate() {
        series.entry((commitment.region, commitment.product)).or_default().push(index);
    }
    let marks = rows.iter().filter_map(|(.., mark)| *mark);
    let signs = BTreeSet::from_iter(marks.clone().map(|it| it.sign));
    if signs.len() > 1 || marks.clone().all(|it| it.may_part_thousands && !it.suits_delimiter) {
        let doubtful =
            (0..).zip(&rows).filter(|(_, (.., mark))| mark.is_some_and(|it| it.may_part_thousands));
        faults.extend(doubtful.map(|(index, _)| (index, THOUSANDS.to_owned())));
    }
    for indices in series.into_values() {
        let periods = Vec::from_iter(indices.iter().map(|index| rows[*index].1));
        for (index, times) in indices.into_iter().zip(local_time::resolve(&periods, &zone)) {
            match times {
                Ok(ms) => (rows[index].0.from, rows[index].0.until) = (ms.start, ms.end),
                Err(fault) => faults.push((index, fault)),
            }
        }
    }
    let sheet = Sheet { rows: rows.into_iter().map(|(commitment, ..)| commitment).collect(), lines, unread };
    if faults.is_empty() { Ok(sheet) } else { Err(sheet.refuse(faults)) }
}

/// The commitment has no times yet, since those can depend on other rows.
fn row(fields: &Fields<13>) -> Result<(Commitment, Period, Option<Mark>), String> {
    let [region, product, mw, from, start, until, end, to, date, trigger_hz, hold_s, deadband_mhz, full_mhz] =
        fields.named();
    if let Some([whole, decimals]) = [2, 9].into_iter().find_map(|column| fields.parted_number(column)) {
        return Err(format!(
            "{whole},{decimals} may be one number; write {whole}.{decimals}, or {whole}.0 if {decimals} is a note"
        ));
    }
    let commitment = Commitment {
        region: number("region", &region, u16::MAX)?.ok_or("it has no region")?,
        product: product.parse().map_err(|cause| format!("the product {:?} {cause}", clipped(&product)))?,
        from: 0,
        until: 0,
        mw: decimal("mw", &mw)?.ok_or("it has no mw; write 0 if none are sold")?,
        trigger_hz: decimal("trigger_hz", &trigger_hz)?,
        hold_s: number("hold_s", &hold_s, u16::MAX)?,
        deadband_mhz: number("deadband_mhz", &deadband_mhz, u16::MAX)?,
        full_mhz: number("full_mhz", &full_mhz, u16::MAX)?,
    };
    let (start, end) = (one_of(&[&from, &start])?.ok_or("it has no start")?, one_of(&[&until, &end, &to])?);
    if end.is_none() && (5..=7).any(|column| fields.has_column(column)) {
        return Err("it has no end".into());
    }
    let period = |end: Option<&str>| Period::parse(date.trim(), start, end);
    // Under a name such as `till`, an end would be ignored, and the row cut to a quarter of an hour.
    let is_end =
        |it: &&str| it.contains(':') && period(Some(it.trim())).is_ok_and(|it| it.ends_after_start());
    if end.is_none()
        && let Some(field) =
            fields.all().flat_map(str::from_utf8).filter(|it| it.trim() != start).find(is_end)
    {
        return Err(format!(
            "{:?} looks like its end; name that column `until`, or remove it",
            clipped(field)
        ));
    }
    let mark = Mark::of(mw.trim(), fields.delimiter);
    if mark.is_some_and(|it| it.may_part_thousands && it.sign == fields.delimiter) {
        return Err(THOUSANDS.into());
    }
    Ok((commitment, period(end)?, mark))
}

const THOUSANDS: &str = "its mw may have a separator of thousands; write it as 1200, or with other than three decimals, such as 1.2 or 1.1250";

/// The point or comma in a number. Before three digits it is a decimal mark only if the file shows that it is.
#[derive(Clone, Copy)]
struct Mark {
    sign: u8,
    may_part_thousands: bool,
    /// It is a point, and commas part the fields, so a comma is no decimal mark here.
    suits_delimiter: bool,
}

impl Mark {
    fn of(number: &str, delimiter: u8) -> Option<Self> {
        let at = number.find(['.', ','])?;
        let may_part_thousands = (1..=3).contains(&at) && number.len() == at + 4 && !number.starts_with('0');
        let sign = number.as_bytes()[at];
        Some(Self { sign, may_part_thousands, suits_delimiter: (sign, delimiter) == (b'.', b',') })
    }
}

/// Of columns that mean the same, the one that is filled.
fn one_of<'a>(fields: &[&'a str]) -> Result<Option<&'a str>, String> {
    let mut filled = fields.iter().map(|it| it.trim()).filter(|it| !it.is_empty());
    match (filled.next(), filled.next()) {
        (one, None) => Ok(one),
        _ => Err("it has two starts or two ends".into()),
    }
}

/// With a point or a comma, and never with a separator of thousands.
fn decimal(name: &str, text: &str) -> Result<Option<f64>, String> {
    let parse = |text: &str| text.replace(',', ".").parse().ok().filter(|it: &f64| it.is_finite());
    let refuse = || format!("the {name} {:?} is not a number such as 2.5", clipped(text));
    Some(text.trim()).filter(|it| !it.is_empty()).map(|it| parse(it).ok_or_else(refuse)).transpose()
}
