//! Reading rows from CSV, as people and spreadsheets save it: with any usual delimiter and line end, in UTF-8 or
//! UTF-16, with titles above the header, and with columns of their own. A file is taken whole or not at all.

mod records;

use std::borrow::Cow;
use std::collections::BTreeSet;

pub use csv::ByteRecord;
use encoding_rs::{Encoding, UTF_8};

use crate::records::MAX_RECORD_BYTES;
pub use crate::records::{Records, TooLong};

/// How many bad lines are named. The rest are counted.
pub const MAX_NAMED_LINES: usize = 1000;
/// Titles and notes may stand above the header.
const MAX_TITLE_ROWS: usize = 50;

/// What one kind of file looks like.
pub struct Form<T, const N: usize> {
    /// In lower case. A header may add `id`, capitals, spaces and punctuation.
    pub columns: [&'static str; N],
    /// Whether a row that names these of the columns is the header.
    pub is_header: fn([bool; N]) -> bool,
    /// What to write, for a file without a header.
    pub remedy: &'static str,
    pub max_rows: usize,
    pub row: fn(&Fields<N>) -> Result<T, String>,
}

/// One row of a file.
pub struct Fields<'a, const N: usize> {
    places: &'a [Option<usize>; N],
    record: &'a ByteRecord,
    /// The header's.
    width: usize,
    pub delimiter: u8,
}

impl<const N: usize> Fields<'_, N> {
    /// In the order of the form's columns. One that the file lacks is empty.
    pub fn named(&self) -> [Cow<'_, str>; N] {
        self.places.map(|place| {
            String::from_utf8_lossy(place.and_then(|place| self.record.get(place)).unwrap_or_default())
        })
    }

    pub fn has_column(&self, column: usize) -> bool {
        self.places[column].is_some()
    }

    /// A column's whole number with the digits in the next field, if a decimal comma may have parted them.
    /// That field is in none of the form's columns. Where the row is as wide as the header, over three digits are a note.
    pub fn parted_number(&self, column: usize) -> Option<[&str; 2]> {
        let place = self.places[column]
            .filter(|it| self.delimiter == b',' && !self.places.contains(&Some(it + 1)))?;
        let [whole, decimals] = [place, place + 1].map(|it| str::from_utf8(self.record.get(it)?).ok());
        let parts = [whole?.trim_start(), decimals?.trim_end()];
        let are_digits =
            parts.iter().all(|it| !it.is_empty() && it.bytes().all(|byte| byte.is_ascii_digit()));
        (are_digits && (parts[1].len() <= 3 || self.record.len() > self.width)).then_some(parts)
    }

    /// Those of the file's own columns too.
    pub fn all(&self) -> impl Iterator<Item = &[u8]> {
        self.record.iter()
    }
}

#[derive(Debug, PartialEq, Eq)]
pub struct Sheet<T> {
    pub rows: Vec<T>,
    /// The line of each row, counted from 1.
    pub lines: Vec<u32>,
    /// The headings of the file's own columns that have any value.
    pub unread: BTreeSet<String>,
}

impl<T> Sheet<T> {
    /// For faults that show only once all rows are read. Each comes with its row's index.
    pub fn refuse(&self, mut faults: Vec<(usize, String)>) -> BadFile {
        faults.sort();
        let named = faults
            .iter()
            .take(MAX_NAMED_LINES)
            .map(|(row, fault)| format!("line {}: {fault}", self.lines[*row]));
        BadFile::of_lines(faults.len(), named.collect())
    }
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

/// Where each of a form's columns is.
struct Header<'a, T, const N: usize> {
    form: &'a Form<T, N>,
    places: [Option<usize>; N],
    /// The places and headings of the others.
    own: Vec<(usize, String)>,
    width: usize,
    delimiter: u8,
}

pub fn read<T, const N: usize>(bytes: &[u8], form: &Form<T, N>) -> Result<Sheet<T>, BadFile> {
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
            .map_while(|_| reader.read(&mut record).ok()?.then(|| Header::of(form, &record, delimiter)));
        let header = { records }.find_map(|header| header);
        header.map(|header| (header, reader))
    });
    let (header, mut reader) = readers
        .into_iter()
        .flatten()
        .next()
        .ok_or_else(|| format!("no header names the columns; {}", form.remedy))?;
    let mut header = header?;

    let (mut sheet, mut lines) = (
        Sheet { rows: Vec::new(), lines: Vec::new(), unread: BTreeSet::new() },
        Lines { text, counted: 0, line: 1 },
    );
    let mut named = header.rows_above(&mut lines);
    let mut bad = named.len();
    while reader.read(&mut record).map_err(|TooLong { offset }| {
        let line = lines.at(offset);
        format!("line {line} takes over {} KiB; a quotation mark may be left open", MAX_RECORD_BYTES >> 10)
    })? {
        if record.iter().all(|field| field.trim_ascii().is_empty()) {
            continue;
        }
        if sheet.rows.len() + bad == form.max_rows {
            return Err(format!("the file has more than the {} rows that one may have", form.max_rows).into());
        }
        let line = lines.at(offset(&record));
        let is_filled = |place| record.get(place).is_some_and(|field: &[u8]| !field.trim_ascii().is_empty());
        sheet.unread.extend(header.own.extract_if(.., |(place, _)| is_filled(*place)).map(|(_, it)| it));
        match header.row(&record) {
            Ok(row) => {
                sheet.rows.push(row);
                sheet.lines.push(line);
            }
            Err(cause) => {
                bad += 1;
                named.extend((bad <= MAX_NAMED_LINES).then(|| format!("line {line}: {cause}")));
            }
        }
    }
    match sheet.rows.len() {
        _ if bad > 0 => Err(BadFile::of_lines(bad, named)),
        0 => Err("the file has a header and no rows".to_owned().into()),
        _ => Ok(sheet),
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
            let ends = is_line_end(&byte);
            if self.counted >= offset && !ends {
                break;
            }
            self.counted += 1;
            self.line += u32::from(ends && !(byte == b'\r' && self.text.get(self.counted) == Some(&b'\n')));
        }
        self.line
    }
}

impl<'a, T, const N: usize> Header<'a, T, N> {
    /// `None` if this is no header.
    fn of(form: &'a Form<T, N>, record: &ByteRecord, delimiter: u8) -> Option<Result<Self, String>> {
        // `€/MW` and `MW %` are not `mw`.
        let plain = |field: &[u8]| {
            let letters = field.iter().filter(|byte| byte.is_ascii_alphanumeric() || b"/%".contains(byte));
            let name: String = letters.map(|byte| char::from(byte.to_ascii_lowercase())).collect();
            name.strip_suffix("id").unwrap_or(&name).to_owned()
        };
        // A `#` marks a column as the user's own. In front of a first one that is needed, it marks the line as the header.
        let (names, places) = [0, 1].into_iter().find_map(|first_marked| {
            let is_own = |place, field: &[u8]| place >= first_marked && field.trim_ascii().starts_with(b"#");
            let names = record.iter().enumerate();
            let names =
                Vec::from_iter(names.map(|(at, it)| if is_own(at, it) { String::new() } else { plain(it) }));
            let places = form.columns.map(|column| names.iter().position(|name| name == column));
            (form.is_header)(places.map(|place| place.is_some())).then_some((names, places))
        })?;
        let twice = form.columns.iter().find(|column| names.iter().filter(|name| name == column).count() > 1);
        let own = record.iter().enumerate().filter(|(place, _)| !places.contains(&Some(*place)));
        let own = own.map(|(place, heading)| (place, clipped(&String::from_utf8_lossy(heading)))).collect();
        Some(match twice {
            Some(column) => Err(format!("the header names the column `{column}` twice")),
            None => Ok(Self { form, places, own, width: names.len(), delimiter }),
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
            if Self::of(self.form, &record, self.delimiter).is_some() {
                break;
            }
        }
        named
    }

    /// A stray quotation mark takes in the lines below. That shows if the record's lines are more rows than the record is,
    /// be they good or bad.
    fn swallowed_row(&self, record: &ByteRecord) -> Option<String> {
        let may_be_rows = |field: &[u8]| field.contains(&self.delimiter) && field.iter().any(is_line_end);
        if !record.iter().any(may_be_rows) {
            return None;
        }
        let mut lines = vec![ByteRecord::new()];
        for field in record {
            for (index, line) in field.split(is_line_end).enumerate() {
                lines.extend((index > 0).then(ByteRecord::new));
                let cells = line.split(|byte| *byte == self.delimiter && line.len() < field.len());
                lines.last_mut()?.extend(cells);
            }
        }
        let has_number = |line: &ByteRecord| {
            let mut cells = self.places.iter().filter_map(|place| line.get((*place)?));
            cells.any(|cell| str::from_utf8(cell).is_ok_and(|it| it.trim().parse::<u64>().is_ok()))
        };
        let is_row =
            |line: &ByteRecord| self.parse(line).is_ok() || line.len() == self.width && has_number(line);
        // People put a space after a comma, and spreadsheets put none between fields.
        let has_fields = |line: &[u8]| line.windows(2).any(|it| it[0] == self.delimiter && it[1] != b' ');
        let mut lines_below = record.iter().flat_map(|field| field.split(is_line_end).skip(1));
        let rows = lines.iter().filter(|line| is_row(line)).count();
        (rows > usize::from(is_row(record)) || lines_below.any(has_fields)).then(|| {
            format!(
                "a quotation mark takes in the lines below, which may be rows; close it, or take the line \
                 breaks or each {:?} out of its text",
                char::from(self.delimiter)
            )
        })
    }

    fn row(&self, record: &ByteRecord) -> Result<T, String> {
        if record.iter().skip(self.width).any(|field| !field.trim_ascii().is_empty()) {
            return Err(format!("it has {} fields, and the header has {}", record.len(), self.width));
        }
        if let Some(cause) = self.swallowed_row(record) {
            return Err(cause);
        }
        self.parse(record)
    }

    fn parse(&self, record: &ByteRecord) -> Result<T, String> {
        (self.form.row)(&Fields {
            places: &self.places,
            record,
            width: self.width,
            delimiter: self.delimiter,
        })
    }
}

fn is_line_end(byte: &u8) -> bool {
    b"\r\n".contains(byte)
}

fn offset(record: &ByteRecord) -> usize {
    record.position().map_or(0, |position| position.byte() as usize)
}

/// Enough of a field for a message.
pub fn clipped(text: &str) -> String {
    text.trim().chars().take(40).collect()
}

/// `12.0` is 12. `12.000` may be twelve thousand, and `1.2E+06` has lost digits, so both are refused.
pub fn number<T: std::str::FromStr + std::fmt::Display>(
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
