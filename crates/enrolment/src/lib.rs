//! Reading an enrolment from CSV, as people and spreadsheets save it.

use csv::{ByteRecord, ReaderBuilder};
use nordlicht_core::message::admin::{MAX_ROWS_PER_ENROLMENT, Row};

/// How many bad lines are named. The rest are counted.
pub const MAX_NAMED_LINES: usize = 1000;
/// Titles and notes may stand above the header.
const MAX_TITLE_ROWS: usize = 50;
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
    let (text, _, _) = encoding_rs::UTF_8.decode(bytes);
    let text = text.as_bytes();
    let mut record = ByteRecord::new();
    let readers = b",;\t|".map(|delimiter| {
        let mut reader =
            ReaderBuilder::new().delimiter(delimiter).has_headers(false).flexible(true).from_reader(text);
        let header = (0..MAX_TITLE_ROWS).find_map(|_| {
            reader
                .read_byte_record(&mut record)
                .ok()
                .filter(|more| *more)
                .and_then(|_| Header::of(&record, delimiter))
        });
        header.map(|header| (header, reader))
    });
    let (header, mut reader) = readers.into_iter().flatten().next().ok_or_else(|| {
        "no header names the columns; write `device,feeder`, and add `region` or `action` if you need them"
            .to_owned()
    })?;
    let header = header?;

    let mut enrolment = Enrolment::default();
    let (mut bad, mut named, mut lines) = (0, Vec::new(), Lines { text, counted: 0, line: 1 });
    while reader.read_byte_record(&mut record).map_err(|error| error.to_string())? {
        if record.iter().all(|field| field.trim_ascii().is_empty()) {
            continue;
        }
        let line = lines.at(record.position().map_or(0, |position| position.byte() as usize));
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
        1..=MAX_ROWS_PER_ENROLMENT => Ok(enrolment),
        rows => {
            Err(format!("{rows} rows are more than the {MAX_ROWS_PER_ENROLMENT} that one file may have")
                .into())
        }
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

    /// Whether a further line of a quoted text has a number where a row has its device.
    fn has_swallowed_a_row(&self, record: &ByteRecord) -> bool {
        let is_row = |line: &[u8]| {
            let device = line.split(|byte| *byte == self.delimiter).nth(self.places[0].unwrap_or(0));
            let digits = device.unwrap_or_default().trim_ascii();
            line.contains(&self.delimiter) && !digits.is_empty() && digits.iter().all(u8::is_ascii_digit)
        };
        record.iter().flat_map(|field| field.split(|byte| b"\r\n".contains(byte)).skip(1)).any(is_row)
    }

    fn row(&self, record: &ByteRecord) -> Result<Row, String> {
        if record.iter().skip(self.width).any(|field| !field.trim_ascii().is_empty()) {
            return Err(format!("it has {} fields, and the header has {}", record.len(), self.width));
        }
        if self.has_swallowed_a_row(record) {
            return Err("a quotation mark is left open, and takes in the rows below".to_owned());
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
