//! A recording's text as rows of cells.

use std::ops::RangeInclusive;

use nordlicht_sheet::{ByteRecord, Records};

use super::{Result, Unreadable, unreadable};

const HERTZ: RangeInclusive<f64> = 41.0..=59.0;
pub(super) const NO_HERTZ: &str = "no column holds frequencies between 41 and 59 Hz";
/// How many rows decide the separator and what each column holds.
const SAMPLE_ROWS: usize = 2_000;

pub(super) struct Row {
    pub line: u64,
    pub cells: Vec<String>,
}

impl Row {
    pub fn cell(&self, column: usize) -> &str {
        self.cells.get(column).map_or("", String::as_str)
    }

    /// Without the empty cells at its end.
    pub fn width(&self) -> usize {
        self.cells.iter().rposition(|cell| !cell.is_empty()).map_or(0, |last| last + 1)
    }

    pub fn error(&self, cause: impl Into<String>) -> Unreadable {
        Unreadable { line: Some(self.line), cause: cause.into() }
    }

    fn has_hertz(&self) -> bool {
        self.cells.iter().any(|cell| hertz(cell).is_some())
    }
}

pub(super) struct Sheet {
    /// Without blank rows and comments.
    pub rows: Vec<Row>,
    pub separator: u8,
    header: Option<usize>,
}

impl Sheet {
    /// Splits at whichever separator leaves the most rows with a frequency beside something else.
    pub fn split(text: &str) -> Result<Self> {
        let text = text.replace("\r\n", "\n").replace('\r', "\n");
        let score = |separator: &u8| {
            let sample = rows(&text, *separator).take(SAMPLE_ROWS);
            sample.filter(Row::has_hertz).map(|row| row.width().min(2)).sum::<usize>()
        };
        // The last of equals wins.
        let separator = b" ,|\t;".iter().copied().max_by_key(score).expect("the list is not empty");
        let rows: Vec<Row> = rows(&text, separator).collect();
        let mut sheet = Self { rows, separator, header: None };
        sheet.header = sheet.find_header()?;
        Ok(sheet)
    }

    pub fn header(&self) -> Option<&Row> {
        self.header.map(|index| &self.rows[index])
    }

    /// The rows after the header.
    pub fn body(&self) -> &[Row] {
        &self.rows[self.header.map_or(0, |index| index + 1)..]
    }

    /// The first rows that hold a frequency.
    pub fn samples(&self) -> impl Iterator<Item = &Row> {
        self.body().iter().filter(|row| row.has_hertz()).take(SAMPLE_ROWS)
    }

    pub fn width(&self) -> usize {
        self.samples().map(Row::width).max().unwrap_or(0)
    }

    /// The columns in which most cells pass the test.
    pub fn columns(&self, test: impl Fn(&str) -> bool) -> Vec<usize> {
        let passing = |column| self.samples().filter(|row| test(row.cell(column))).count();
        (0..self.width()).filter(|&column| 2 * passing(column) > self.samples().count()).collect()
    }

    pub fn title(&self, column: usize) -> &str {
        self.header().map_or("", |header| header.cell(column))
    }

    pub fn names(&self, columns: &[usize]) -> String {
        let name = |&column: &usize| match self.title(column) {
            "" => format!("column {}", column + 1),
            title => format!("{title:?}"),
        };
        columns.iter().map(name).collect::<Vec<_>>().join(" and ")
    }

    /// The last row of words before the data. A row of units under it is passed over.
    fn find_header(&self) -> Result<Option<usize>> {
        let is_data = |row: &Row| {
            row.has_hertz() && row.cells.iter().filter(|cell| starts_with_digit(cell)).count() > 1
        };
        let first = self.rows.iter().position(is_data).or_else(|| self.rows.iter().position(Row::has_hertz));
        let (above, data) = self.rows.split_at(first.ok_or_else(|| unreadable(NO_HERTZ))?);
        // A title may have a separator in it. A header reaches as far as the frequency.
        let least = data[0].cells.iter().position(|cell| hertz(cell).is_some()).unwrap_or(0);
        let is_unit = |cell: &String| cell.trim_matches(['[', ']', '(', ')']).eq_ignore_ascii_case("hz");
        let is_words = |row: &Row| {
            row.width() > 1
                && row.cells.len() > least
                && !row.cells.iter().any(|cell| starts_with_digit(cell))
        };
        Ok(above.iter().rposition(is_words).map(|last| {
            let under_names =
                last > 0 && is_words(&above[last - 1]) && above[last - 1].width() == above[last].width();
            if under_names && above[last].cells.iter().any(is_unit) { last - 1 } else { last }
        }))
    }
}

/// A cell spans lines only in a row of data, and takes in no other. So a stray quote can't swallow the rows below it.
fn rows(text: &str, separator: u8) -> impl Iterator<Item = Row> {
    let row_of = move |line, record: &ByteRecord| {
        let cells = record.iter().map(|cell| String::from_utf8_lossy(cell).trim().to_owned());
        Row { line, cells: cells.filter(|cell| separator != b' ' || !cell.is_empty()).collect() }
    };
    let alone = move |line, text: &str| {
        let mut record = ByteRecord::new();
        _ = Records::new(text.as_bytes(), separator).read(&mut record);
        row_of(line, &record)
    };
    let (mut rest, mut line) = (text, 1);
    let (mut records, mut record) = (Records::new(text.as_bytes(), separator), ByteRecord::new());
    let all = std::iter::from_fn(move || {
        let (blanks, before) = (rest.len() - rest.trim_start_matches('\n').len(), records.offset());
        let first = rest[blanks..].lines().next()?;
        let is_read = records.read(&mut record).unwrap_or(false);
        let mut length = if is_read { records.offset() - before } else { rest.len() };
        let mut row = row_of(line + blanks as u64, &record);
        let lines = rest[blanks..length].lines();
        let is_data = |text: &str| {
            let row = alone(0, text);
            row.has_hertz()
                && row.cells.iter().filter(|cell| starts_with_digit(cell)).count() >= row.width().min(2)
        };
        let is_stray = || !row.has_hertz() || lines.clone().filter(|it| is_data(it)).nth(1).is_some();
        if !is_read || lines.clone().nth(1).is_some() && is_stray() {
            (row, length) = (alone(row.line, first), blanks + first.len());
            records = Records::new(&rest.as_bytes()[length..], separator);
        }
        line += rest[..length].matches('\n').count() as u64;
        rest = &rest[length..];
        Some((!first.starts_with('#')).then_some(row))
    });
    all.flatten().filter(|row| row.width() > 0)
}

fn starts_with_digit(cell: &str) -> bool {
    cell.starts_with(|c: char| c.is_ascii_digit())
}

/// A finite number with a decimal point or comma, and perhaps the unit Hz.
pub(super) fn number(cell: &str) -> Option<f64> {
    let digits = cell.trim_start_matches(['\'', '=']).trim_matches('"').trim_end_matches("Hz").trim();
    digits.replace(',', ".").parse().ok().filter(|value: &f64| value.is_finite())
}

pub(super) fn hertz(cell: &str) -> Option<f64> {
    number(cell).filter(|value| HERTZ.contains(value))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_note_may_span_lines_and_a_stray_quote_takes_in_no_row() {
        let lines = |text| Vec::from_iter(rows(text, b',').map(|row| row.line));
        assert_eq!(lines("t,hz,note\n1,50.1,\"a trip,\nsee the log\"\n\n# a,\"b\n2,50.2,"), [1, 2, 6]);
        assert_eq!(lines("\"Title\n\"t\",\"hz\"\n1,50.1\n"), [1, 2, 3]);
        assert_eq!(lines("1,50.1,\"a\n2,50.2,b\"\n3,50.3,\"c\n4,50.4\n"), [1, 2, 3, 4]);
    }
}
