//! A recording's text as rows of cells.

use std::ops::RangeInclusive;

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
        let starts_with_digit = |cell: &String| cell.starts_with(|c: char| c.is_ascii_digit());
        let is_data = |row: &Row| {
            row.has_hertz() && row.cells.iter().filter(|cell| starts_with_digit(cell)).count() > 1
        };
        let first = self.rows.iter().position(is_data).or_else(|| self.rows.iter().position(Row::has_hertz));
        let (above, data) = self.rows.split_at(first.ok_or_else(|| unreadable(NO_HERTZ))?);
        // A title may have a separator in it. A header reaches as far as the frequency.
        let least = data[0].cells.iter().position(|cell| hertz(cell).is_some()).unwrap_or(0);
        let is_unit = |cell: &String| cell.trim_matches(['[', ']', '(', ')']).eq_ignore_ascii_case("hz");
        let is_words = |row: &Row| {
            row.width() > 1 && row.cells.len() > least && !row.cells.iter().any(starts_with_digit)
        };
        Ok(above.iter().rposition(is_words).map(|last| {
            let under_names =
                last > 0 && is_words(&above[last - 1]) && above[last - 1].width() == above[last].width();
            if under_names && above[last].cells.iter().any(is_unit) { last - 1 } else { last }
        }))
    }
}

/// No cell spans lines, so a stray quote in a title can't swallow the rows below it.
fn rows(text: &str, separator: u8) -> impl Iterator<Item = Row> {
    let mut parser = csv_core::ReaderBuilder::new().delimiter(separator).build();
    let (mut bytes, mut ends) = (Vec::new(), Vec::new());
    let lines = (1..).zip(text.lines()).filter(|(_, line)| !line.starts_with('#'));
    let split = lines.map(move |(line, text)| {
        bytes.resize(text.len() + 1, 0);
        ends.resize(text.len() + 2, 0);
        parser.reset();
        let (_, _, _, ended) = parser.read_record(text.as_bytes(), &mut bytes, &mut ends);
        let (_, _, _, last) = parser.read_record(&[], &mut [0], &mut ends[ended..]);
        let mut start = 0;
        let cell = |&end: &usize| {
            String::from_utf8_lossy(&bytes[std::mem::replace(&mut start, end)..end]).trim().to_owned()
        };
        let cells = ends[..ended + last].iter().map(cell);
        Row { line, cells: cells.filter(|cell| separator != b' ' || !cell.is_empty()).collect() }
    });
    split.filter(|row| row.width() > 0)
}

/// A finite number with a decimal point or comma, and perhaps the unit Hz.
pub(super) fn number(cell: &str) -> Option<f64> {
    let digits = cell.trim_start_matches(['\'', '=']).trim_matches('"').trim_end_matches("Hz").trim();
    digits.replace(',', ".").parse().ok().filter(|value: &f64| value.is_finite())
}

pub(super) fn hertz(cell: &str) -> Option<f64> {
    number(cell).filter(|value| HERTZ.contains(value))
}
