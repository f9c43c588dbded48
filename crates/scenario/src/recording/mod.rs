//! Reads a frequency recording, as grid operators and spreadsheets save them.

mod sheet;
mod stamp;
mod time;

use crate::Trace;
use sheet::{Row, Sheet, hertz, number};

/// Why a recording can't be read, and on which of its lines.
#[derive(Debug)]
pub(crate) struct Unreadable {
    pub line: Option<u64>,
    pub cause: String,
}

type Result<T> = std::result::Result<T, Unreadable>;

fn unreadable(cause: impl Into<String>) -> Unreadable {
    Unreadable { line: None, cause: cause.into() }
}

/// The frequency against seconds after the first row.
pub(crate) fn read(bytes: &[u8], column: Option<&str>) -> Result<Trace> {
    let sheet = Sheet::split(&encoding_rs::UTF_8.decode(bytes).0)?;
    let frequency = frequency_column(&sheet, column)?;
    let timed = time::rows(&sheet, frequency)?;
    let width = sheet.header().map_or(usize::MAX, |header| header.cells.len());

    let mut points: Vec<(f64, f64)> = Vec::new();
    for (seconds, row) in timed {
        if row.width() > width && row.cells[width..].iter().any(|cell| number(cell).is_some()) {
            return Err(row.error("this row has more columns than the header; if its commas are decimal, separate the columns with semicolons"));
        }
        let Some(hz) = value(row, frequency)? else { continue };
        match points.last() {
            Some(&last) if last == (seconds, hz) => {}
            Some(last) if last.0 == seconds => {
                return Err(row.error("this row has the time of its neighbour but another frequency; save the times with all their digits"));
            }
            _ => points.push((seconds, hz)),
        }
    }
    if points.is_empty() {
        Err(unreadable("no row has both a time and a frequency"))
    } else {
        Ok(Trace(points))
    }
}

fn frequency_column(sheet: &Sheet, name: Option<&str>) -> Result<usize> {
    if let Some(name) = name {
        let header = sheet
            .header()
            .ok_or_else(|| unreadable(format!("there is no header to name a column {name:?}")))?;
        let named = (0..header.cells.len())
            .filter(|&column| header.cell(column).to_lowercase() == name.trim().to_lowercase());
        return match named.collect::<Vec<_>>()[..] {
            [column] => Ok(column),
            [] => {
                Err(header.error(format!("no column is named {name:?}; the header has {:?}", header.cells)))
            }
            _ => Err(header.error(format!("several columns are named {name:?}"))),
        };
    }
    let found = sheet.columns(|cell| hertz(cell).is_some());
    match found[..] {
        [column] => Ok(column),
        [] => Err(unreadable(sheet::NO_HERTZ)),
        _ => Err(unreadable(format!(
            "{} could each be the frequency; name one with `column`",
            sheet.names(&found)
        ))),
    }
}

/// `None` for a gap.
fn value(row: &Row, column: usize) -> Result<Option<f64>> {
    let cell = row.cell(column);
    let gap =
        ["", "nan", "na", "n/a", "#n/a", "#nv", "null", "none", "-"].contains(&cell.to_lowercase().as_str());
    if !gap && hertz(cell).is_none() {
        return Err(row.error(format!(
            "{cell:?} is not a frequency between 41 and 59 Hz; leave it empty or write NaN for a gap"
        )));
    }
    Ok(hertz(cell))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_spelling_gives_the_same_trace() {
        let spellings = [
            "t,f\n2030-03-31 23:59:50,50.01\n2030-04-01 00:00:00,49.9\n2030-04-01 00:00:20,49.95\n",
            "\u{feff}Export\r\n\r\nHz;Zeit;\r\n50,01;31.03.2030 23:59:50;\r\n49,9;01.04.2030 00:00:00;\r\nNaN;01.04.2030 00:00:10;\r\n49,95;01.04.2030 00:00:20;\r\nMean;49,95\r\n",
            "date\ttime\tf\n3/31/2030\t11:59:50 PM\t50.01\n4/1/2030\t12:00:00 AM\t49.9\n4/1/2030\t12:00:20 AM\t49.95",
            "t;f\n01/02/2030 23:59:50;50.01\n02/02/2030 00:00:00;49.9\n02/02/2030 00:00:20;49.95\n",
            "2030-10-27T02:59:50+02:00,50.01\n2030-10-27T02:00:00+01:00,49.9\n2030-10-27T01:00:20Z,49.95\n",
            "sep=,\n\"time\",\"f\"\n\"23:59:50\",\"50,01\"\n\"00:00:00\",\"49,9\"\n\n\"00:00:20\",\"49,95\"\n",
            "id,time_ms,f\n1,0,50.01\n2,10000,49.9\n2,10000,49.9\n3,30000,49.95\n",
            "t,f\n1900000030,49.95\n1900000010,49.9\n1900000000,50.01\n",
            "0   50.01\r10  49.9\r30  49.95\r",
            "t,f\n47500.5,50.01\n47500.5001157407,49.9\n47500.5003472222,49.95\n",
            "t,f\n31-Mar-30 23:59:50,50.01 Hz\n01-Apr-30 00:00:00,49.9 Hz\n01-Apr-30 00:00:20,49.95 Hz\n",
        ];
        for text in spellings {
            let trace = read(text.as_bytes(), None).unwrap_or_else(|error| panic!("{text}: {error:?}"));
            assert_eq!(trace.0, [(0.0, 50.01), (10.0, 49.9), (30.0, 49.95)], "{text}");
        }
        assert_eq!(read(b"t,a,b\n0,50,49\n1,50,48", Some("B")).unwrap().0, [(0.0, 49.0), (1.0, 48.0)]);
    }

    #[test]
    fn what_is_ambiguous_is_named() {
        let cases = [
            ("t,north,south\n0,50,49\n1,50,48", None, "\"north\" and \"south\" could each be the frequency"),
            ("a,b,f\n0,5,50\n1,7,49", None, "could each be the time"),
            ("t,f\n0,50,01\n1,49,9", Some(2), "more columns than the header"),
            ("10:00:00,50,01\n10:00:01,49,9", None, "commas are decimal"),
            ("t,f\n0,50\n1,oops\n2,49", Some(3), "\"oops\" is not a frequency"),
            ("t,f\n0,50\n1,0\n2,49", Some(3), "\"0\" is not a frequency"),
            ("t,f\n10:00:00,50\n10:61:00,50\n10:00:02,49", Some(3), "is not a time"),
            ("t,f\n0,50\n5,50\n3,50\n9,49", Some(4), "goes back"),
            ("t,f\n10:00,50\n10:00,49", Some(3), "all their digits"),
            ("t;f\n01/02/2030 10:00:00;50\n01/04/2030 10:00:00;49", None, "day or the month"),
            ("t,f\n0,60.01\n1,59.98", None, "no column"),
            ("f\n50\n49", None, "no column holds times"),
        ];
        for (text, line, cause) in cases {
            let error = read(text.as_bytes(), None).unwrap_err();
            assert!(error.line == line && error.cause.contains(cause), "{text}: {error:?}");
        }
    }

    proptest::proptest! {
        #[test]
        fn garbage_is_refused_or_in_order(text in "([0-9]{1,4}|49[.,]9|50|[-+:;,./TZ\" ä]|\n|PM|Mar){0,60}") {
            if let Ok(trace) = read(text.as_bytes(), None) {
                proptest::prop_assert!(trace.0.is_sorted_by(|a, b| a.0 < b.0));
            }
        }
    }
}
