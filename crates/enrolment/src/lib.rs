//! Reading an enrolment from CSV, as people and spreadsheets save it.

mod records;

use std::borrow::Cow;
use std::ops::RangeInclusive;

use csv::ByteRecord;
use encoding_rs::{Encoding, UTF_8};
use nordlicht_core::message::admin::{MAX_ROWS_PER_ENROLMENT, Row};

use crate::records::{MAX_RECORD_BYTES, Records, TooLong};

/// How many bad lines are named. The rest are counted.
pub const MAX_NAMED_LINES: usize = 1000;
/// Titles and notes may stand above the header.
const MAX_TITLE_ROWS: usize = 50;
const OPEN_QUOTE: &str = "a quotation mark is left open, and takes in the rows below";
const COLUMNS: [&str; 4] = ["device", "feeder", "region", "action"];

#[derive(Debug, Default, PartialEq, Eq)]
pub struct Enrolment {
    pub rows: Vec<Row>,
    /// The line of each row, counted from 1.
    pub lines: Vec<u32>,
}

#[derive(Debug, PartialEq, Eq)]
pub struct BadFile {
    pub cause: String,
    pub lines: Vec<String>,
}

impl From<String> for BadFile {
    fn from(cause: String) -> Self {
        Self { cause, lines: Vec::new() }
    }
}

impl BadFile {
    pub fn of_lines(count: usize, lines: Vec<String>) -> Self {
        let bad = if count == 1 { "1 line is bad".to_owned() } else { format!("{count} lines are bad") };
        let shown =
            if count > lines.len() { format!("; the first {} follow", lines.len()) } else { String::new() };
        Self { cause: format!("{bad}, so nothing was changed{shown}"), lines }
    }
}

/// Where each of [`COLUMNS`] is.
struct Header {
    places: [Option<usize>; 4],
    width: usize,
    delimiter: u8,
}

pub fn parse(bytes: &[u8]) -> Result<Enrolment, BadFile> {
    // Only UTF-16 is copied. Fields that are not UTF-8 are mended one at a time.
    let text = match Encoding::for_bom(bytes) {
        Some((encoding, mark)) if encoding != UTF_8 => {
            match encoding.decode_without_bom_handling(&bytes[mark..]).0 {
                Cow::Owned(text) => Cow::Owned(text.into_bytes()),
                Cow::Borrowed(text) => Cow::Borrowed(text.as_bytes()),
            }
        }
        found => Cow::Borrowed(&bytes[found.map_or(0, |(_, mark)| mark)..]),
    };
    let (text, mut record) = (&text[..], ByteRecord::new());
    let readers = b",;\t|".map(|delimiter| {
        let mut reader = Records::new(text, delimiter);
        let records = (0..MAX_TITLE_ROWS)
            .map_while(|_| reader.read(&mut record).ok()?.then(|| Header::of(&record, delimiter)));
        let header = { records }.find_map(|header| header);
        header.map(|header| (header, reader))
    });
    let (header, mut reader) = readers.into_iter().flatten().next().ok_or_else(|| {
        "no header names the columns; write `device,feeder`, and add `region` or `action` if you need them"
            .to_owned()
    })?;
    let header = header?;

    let (mut enrolment, mut lines) = (Enrolment::default(), Lines { text, counted: 0, line: 1 });
    let mut named = header.rows_above(&mut lines);
    let mut bad = named.len();
    while reader.read(&mut record).map_err(|TooLong { offset }| {
        let line = lines.at(offset);
        format!("line {line} takes over {} KiB; a quotation mark may be left open", MAX_RECORD_BYTES >> 10)
    })? {
        if record.iter().all(|field| field.trim_ascii().is_empty()) {
            continue;
        }
        if enrolment.rows.len() + bad == MAX_ROWS_PER_ENROLMENT {
            return Err(format!(
                "the file has more than the {MAX_ROWS_PER_ENROLMENT} rows that one may have"
            )
            .into());
        }
        let line = lines.at(offset(&record));
        match header.row(&record) {
            Ok(row) => {
                enrolment.rows.push(row);
                enrolment.lines.push(line);
            }
            Err(cause) => {
                bad += 1;
                named.extend((bad <= MAX_NAMED_LINES).then(|| format!("line {line}: {cause}")));
            }
        }
    }
    match enrolment.rows.len() {
        _ if bad > 0 => Err(BadFile::of_lines(bad, named)),
        0 => Err("the file has a header and no rows".to_owned().into()),
        _ => Ok(enrolment),
    }
}

/// Counts lines as an editor does. The CSV reader's own count is off after blank lines and carriage returns.
struct Lines<'a> {
    text: &'a [u8],
    counted: usize,
    line: u32,
}

impl Lines<'_> {
    /// The line of the first text from `offset` on. Offsets must not fall.
    fn at(&mut self, offset: usize) -> u32 {
        while let Some(&byte) = self.text.get(self.counted) {
            let ends = byte == b'\n' || byte == b'\r';
            if self.counted >= offset && !ends {
                break;
            }
            self.counted += 1;
            self.line += u32::from(ends && !(byte == b'\r' && self.text.get(self.counted) == Some(&b'\n')));
        }
        self.line
    }
}

impl Header {
    /// `None` if this is no header.
    fn of(record: &ByteRecord, delimiter: u8) -> Option<Result<Self, String>> {
        let plain = |field: &[u8]| {
            let letters = field.iter().filter(|byte| byte.is_ascii_alphanumeric());
            let name: String = letters.map(|byte| char::from(byte.to_ascii_lowercase())).collect();
            name.strip_suffix("id").unwrap_or(&name).to_owned()
        };
        let names: Vec<_> = record.iter().map(plain).collect();
        let places = COLUMNS.map(|column| names.iter().position(|name| name == column));
        let [device, feeder, _, action] = places;
        device.and(feeder.or(action))?;
        let twice = COLUMNS.iter().find(|column| names.iter().filter(|name| name == column).count() > 1);
        Some(match twice {
            Some(column) => Err(format!("the header names the column `{column}` twice")),
            None => Ok(Self { places, width: names.len(), delimiter }),
        })
    }

    /// Names the rows that would be passed over with the titles, or as part of the header.
    fn rows_above(&self, lines: &mut Lines) -> Vec<String> {
        let (mut reader, mut record) = (Records::new(lines.text, self.delimiter), ByteRecord::new());
        let mut named = Vec::new();
        while reader.read(&mut record).unwrap_or(false) {
            let line = lines.at(offset(&record));
            if let Some(cause) = self.swallowed_row(&record) {
                named.push(format!("line {line}: {cause}"));
            } else if self.row(&record).is_ok() {
                named.push(format!("line {line}: this row stands above the header"));
            }
            if Self::of(&record, self.delimiter).is_some() {
                break;
            }
        }
        named
    }

    /// The refusal, if a line of a quoted text would have a device, and a feeder, none or a row's shape, if it were a row.
    /// The first line has the fields before it too, and the last those after it.
    fn swallowed_row(&self, record: &ByteRecord) -> Option<String> {
        let judge = |line: &[u8], first_column: usize, after: RangeInclusive<usize>| {
            let fields = || line.split(|byte| *byte == self.delimiter);
            let [device, feeder] = [self.places[0].or(Some(0)), self.places[1]].map(|place| {
                let field = fields().nth(place?.checked_sub(first_column)?)?;
                Some(number("", String::from_utf8_lossy(field).trim().trim_matches('"'), u32::MAX))
            });
            // An address such as `12, High Street, York` has spaces where a row with a mistyped feeder has none.
            let lacking = self.width.checked_sub(first_column + fields().count());
            let has_its_shape =
                lacking.is_some_and(|it| after.contains(&it)) && !fields().any(|it| it.starts_with(b" "));
            match feeder {
                _ if !(line.contains(&self.delimiter) && matches!(device, Some(Ok(Some(_))))) => None,
                Some(Err(_)) => has_its_shape.then(|| {
                    format!(
                        "{:?} in its quoted text may be a mistyped row; close the quotation mark before it, or if it \
                         belongs to the text, put a space after its first {:?}",
                        clipped(&String::from_utf8_lossy(line)),
                        char::from(self.delimiter)
                    )
                }),
                _ => Some(OPEN_QUOTE.to_owned()),
            }
        };
        let is_break = |byte: &u8| b"\r\n".contains(byte);
        let mut texts = record.iter().enumerate().filter(|(_, field)| field.iter().any(is_break));
        texts.find_map(|(column, field)| {
            let filled = (column..record.len()).rfind(|it| !record[*it].trim_ascii().is_empty());
            let after = filled.unwrap_or(column) - column..=record.len() - 1 - column;
            let last = field.split(is_break).count() - 1;
            field.split(is_break).enumerate().find_map(|(number, line)| match number {
                0 => judge(line, column, 0..=0),
                _ => judge(line, 0, if number == last { after.clone() } else { 0..=0 }),
            })
        })
    }

    fn row(&self, record: &ByteRecord) -> Result<Row, String> {
        if record.iter().skip(self.width).any(|field| !field.trim_ascii().is_empty()) {
            return Err(format!("it has {} fields, and the header has {}", record.len(), self.width));
        }
        if let Some(cause) = self.swallowed_row(record) {
            return Err(cause);
        }
        let is_action = |field: &[u8]| {
            [&b"move"[..], b"revoke", b"reinstate"]
                .iter()
                .any(|it| field.trim_ascii().eq_ignore_ascii_case(it))
        };
        if self.places[3].is_none() && record.iter().any(is_action) {
            return Err("it says `move`, `revoke` or `reinstate`, but no column is named `action`".to_owned());
        }
        let [device, feeder, region, action] = self.places.map(|place| {
            String::from_utf8_lossy(place.and_then(|place| record.get(place)).unwrap_or_default())
        });
        let device = number("device", &device, u32::MAX)?.ok_or("the device is missing")?;
        let (feeder, region) = (number("feeder", &feeder, u16::MAX)?, number("region", &region, u16::MAX)?);
        let feeder = feeder.ok_or("the feeder is missing");
        let is = |word: &str| action.trim().eq_ignore_ascii_case(word);
        if is("") || is("enrol") || is("enroll") {
            Ok(Row::Enrol { device, feeder: feeder?, region })
        } else if is("move") {
            Ok(Row::Move { device, feeder: feeder?, region })
        } else if is("revoke") {
            Ok(Row::Revoke { device })
        } else if is("reinstate") {
            Ok(Row::Reinstate { device, feeder: feeder?, region })
        } else {
            Err(format!("the action {:?} is not enrol, move, revoke or reinstate", clipped(&action)))
        }
    }
}

fn offset(record: &ByteRecord) -> usize {
    record.position().map_or(0, |position| position.byte() as usize)
}

fn clipped(text: &str) -> String {
    text.trim().chars().take(40).collect()
}

/// `12.0` is 12. `12.000` may be twelve thousand, and `1.2E+06` has lost digits, so both are refused.
fn number<T: std::str::FromStr + std::fmt::Display>(
    name: &str,
    text: &str,
    most: T,
) -> Result<Option<T>, String> {
    let text = text.trim();
    let whole = match text.split_once(['.', ',']) {
        Some((whole, "0" | "00")) => whole,
        _ => text,
    };
    let refuse =
        |_| format!("the {name} {:?} is not a whole number from 0 to {most}, in plain digits", clipped(text));
    (!text.is_empty()).then(|| whole.parse().map_err(refuse)).transpose()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const ROWS: [Row; 3] = [
        Row::Enrol { device: 7, feeder: 1, region: Some(0) },
        Row::Move { device: 8, feeder: 2, region: None },
        Row::Revoke { device: 9 },
    ];

    #[test]
    fn an_endless_line_is_refused_before_it_is_read() {
        for filler in [",", "\"", "x"] {
            let line = filler.repeat(32 << 20);
            let refusal = parse(format!("device,feeder\n1,1\n{line}\n2,2\n").as_bytes()).unwrap_err();
            assert!(refusal.cause.starts_with("line 3 takes over 256 KiB"), "{}", refusal.cause);
            assert!(
                parse(format!("{line}\ndevice,feeder\n1,1\n").as_bytes())
                    .unwrap_err()
                    .cause
                    .starts_with("no header")
            );
        }
    }

    #[test]
    fn spreadsheets_forms_give_the_same_rows_and_their_own_lines() {
        let plain = "device,feeder,region,action\n7,1,0,\n8,2,,move\n9,,,revoke\n";
        let utf16: Vec<_> = format!("\u{feff}{}", plain.replace(',', "\t")).encode_utf16().collect();
        let utf16: Vec<_> = utf16.into_iter().flat_map(u16::to_le_bytes).collect();
        let titled = "\u{feff}Roll-out, May;;\r\n\r\nAction;Note;Feeder ID;Device_ID;Region\r\n\
                      Enrol;\"a\r\nb\";1,0; 7 ;0\r\n;;;;\r\n\r\nMOVE;;2;8\r\nrevoke;;;9;;";
        let old_mac = plain.replace('\n', "\r");
        for (file, lines) in [
            (plain.as_bytes(), [2, 3, 4]),
            (&utf16, [2, 3, 4]),
            (old_mac.as_bytes(), [2, 3, 4]),
            (titled.as_bytes(), [4, 8, 9]),
        ] {
            assert_eq!(parse(file), Ok(Enrolment { rows: ROWS.into(), lines: lines.into() }));
        }
    }

    #[test]
    fn every_bad_line_is_named() {
        let bad = parse(b"device,feeder\n1,2\n1.234,2\n\n3,70000\n4,\n1,234,5\n1.2E+06,1\n").unwrap_err();
        assert_eq!(bad.cause, "5 lines are bad, so nothing was changed");
        let starts = [
            "line 3: the device \"1.234\"",
            "line 5: the feeder \"70000\"",
            "line 6: the feeder is missing",
            "line 7: it has 3 fields",
            "line 8: the device \"1.2E+06\"",
        ];
        assert!(bad.lines.iter().zip(starts).all(|(line, start)| line.starts_with(start)), "{:?}", bad.lines);
    }

    #[test]
    fn columns_are_never_guessed() {
        assert!(parse(b"1,2\n3,4\n").unwrap_err().cause.starts_with("no header"));
        assert!(parse(b"device,feeder,feeder\n1,2,3\n").unwrap_err().cause.contains("twice"));
        assert!(parse(b"device,feeder,change\n1,2,Revoke\n").unwrap_err().lines[0].contains("`action`"));
    }

    #[test]
    fn an_open_quotation_mark_hides_no_rows() {
        let bad = parse(b"device,feeder,note\n1,2,\"north\n3,4,\n5,6,south\"\n7,8,\n").unwrap_err();
        assert_eq!(bad.lines, ["line 2: a quotation mark is left open, and takes in the rows below"]);
    }

    #[test]
    fn an_address_of_several_lines_is_no_row() {
        let file = b"device,feeder,address\n1,2,\"Meier\n12, High Street, York\"\n3,4,\n";
        assert_eq!(parse(file).unwrap().lines, [2, 4]);
    }

    #[test]
    fn an_address_that_may_be_a_mistyped_row_is_refused_with_a_remedy_that_works() {
        let file = "device,feeder,address\n1,2,\"Meier\n12,High Street,York\"\n3,4,\n";
        let named = parse(file.as_bytes()).unwrap_err().lines;
        assert!(named[0].contains("\"12,High Street,York\"") && named[0].contains("a space"), "{named:?}");
        assert_eq!(parse(file.replace("12,", "12, ").as_bytes()).unwrap().lines, [2, 4]);
    }

    #[test]
    fn an_address_is_no_row_if_the_fields_after_it_would_make_that_too_wide() {
        let file = b"device,address,feeder\n1,\"Meier\n12,High Street,York\",2\n3,,4\n";
        assert_eq!(parse(file).unwrap().lines, [2, 4]);
    }

    #[test]
    fn no_row_is_passed_over_in_silence() {
        for (file, line) in [
            ("Bauer,1,0\nname,device,feeder\nMeier,2,0\n", 1),
            ("name,device,feeder\n\"Bauer,1,0\n\"Meier\",2,0\n", 2),
            ("device,feeder,note\n1.0,0,\"north\n2.0,0,\n", 2),
            ("device,feeder,note\n1,0,\"north\n2,O,south\"\n3,0,\n", 2),
            ("device,feeder,note,town\n1,0,\"north,York\n2,O,south\",York\n3,0,,\n", 2),
            ("device,feeder,\"note\n1,0,x\"\n2,0,\n", 1),
            ("device,note,feeder\n1,\"north,0\n2,\"south\",0\n", 2),
            ("\"Roll-out\n1,0\n\"\ndevice,feeder\n2,0\n", 1),
        ] {
            let named = parse(file.as_bytes()).expect_err(file).lines;
            assert!(named[0].starts_with(&format!("line {line}: ")), "{file}: {named:?}");
        }
    }

    proptest! {
        #[test]
        fn garbage_gives_rows_with_lines_or_a_cause(tail in prop::collection::vec(any::<u8>(), 0..200)) {
            match parse(&[b"device,feeder\n", tail.as_slice()].concat()) {
                Ok(enrolment) => prop_assert_eq!(enrolment.rows.len(), enrolment.lines.len()),
                Err(bad) => prop_assert!(!bad.cause.is_empty()),
            }
        }
    }
}
