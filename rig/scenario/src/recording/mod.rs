//! Reads a frequency recording, as grid operators and spreadsheets save them.

mod sheet;
mod stamp;
mod time;

use std::ops::RangeInclusive;

use sheet::{Sheet, hertz, number};

use crate::Trace;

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

/// The rows that span the `played` seconds after the first row, as frequency against those seconds.
///
/// A flaw matters only in that part. Whole days and months are published, with outages and changes of the clocks.
pub(crate) fn read(bytes: &[u8], column: Option<&str>, played: RangeInclusive<f64>) -> Result<Trace> {
    let sheet = Sheet::split(&encoding_rs::UTF_8.decode(bytes).0)?;
    let frequency = frequency_column(&sheet, column)?;
    let mut timed = time::rows(&sheet, frequency, *played.end())?;
    timed.retain(|(_, row)| !is_gap(row.cell(frequency)));
    let Some(&(length_s, _)) = timed.last() else {
        return Err(unreadable("no row has both a time and a frequency"));
    };
    if *played.start() > length_s {
        return Err(unreadable(format!(
            "`from_s` is {}, but the recording lasts {length_s} s",
            played.start()
        )));
    }
    let first = timed.partition_point(|row| row.0 <= *played.start()).saturating_sub(1);
    let last = timed.partition_point(|row| row.0 < *played.end()).clamp(first, timed.len() - 1);
    // With every row that has the same time as these two.
    let spanned = timed[first].0..=timed[last].0;
    let width = sheet.header().map_or(usize::MAX, |header| header.cells.len());

    let mut points: Vec<(f64, f64)> = Vec::new();
    for (seconds, row) in timed.into_iter().filter(|row| spanned.contains(&row.0)) {
        if row.width() > width && row.cells[width..].iter().any(|cell| number(cell).is_some()) {
            return Err(row.error("this row has more columns than the header; if its commas are decimal, separate the columns with semicolons"));
        }
        let cell = row.cell(frequency);
        let hz = hertz(cell).ok_or_else(|| {
            row.error(format!(
                "{cell:?} is not a frequency between 41 and 59 Hz; play another part than {seconds} s after the \
                 first row, or write NaN for a gap"
            ))
        })?;
        match points.last() {
            Some(&last) if last == (seconds, hz) => {}
            Some(last) if last.0 == seconds => {
                return Err(row.error("this row has the time of its neighbour but another frequency; save the times with all their digits"));
            }
            _ => points.push((seconds, hz)),
        }
    }
    Ok(Trace(points))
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

fn is_gap(cell: &str) -> bool {
    ["", "nan", "na", "n/a", "#n/a", "#nv", "null", "none", "-"]
        .iter()
        .any(|gap| gap.eq_ignore_ascii_case(cell))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(bytes: &[u8], column: Option<&str>) -> Result<Trace> {
        super::read(bytes, column, 0.0..=f64::MAX)
    }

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
            "HDR,GRID FREQUENCY\nFREQ,20300331235950,50.010\nFREQ,20300401000000,49.900\nFREQ,20300401000020,49.950\nFTR,3\n",
            "Frequency, as measured\n20300331T235950Z,north,50.01\n20300401T000000Z,north,49.9\n20300401T000020Z,north,49.95\n",
            "time,f\n20300331235950000,50.01\n20300401000000000,49.9\n20300401000020000,49.95\n",
            "date;time;f\n20300331;235950;50,01\n20300401;000000;49,9\n20300401;000020;49,95\n",
            "20300331 23:59:50,50.01\n20300401 00:00:00,49.9\n20300401 00:00:20,49.95\n",
        ];
        for text in spellings {
            let trace = read(text.as_bytes(), None).unwrap_or_else(|error| panic!("{text}: {error:?}"));
            assert_eq!(trace.0, [(0.0, 50.01), (10.0, 49.9), (30.0, 49.95)], "{text}");
        }
        assert_eq!(read(b"t,a,b\n0,50,49\n1,50,48", Some("B")).unwrap().0, [(0.0, 49.0), (1.0, 48.0)]);
    }

    #[test]
    fn a_flaw_matters_only_in_the_part_that_is_played() {
        let blackout = "t,f\n0,0\n1,50\n2,49.2\n3,47.5\n4,40.0\n5,error\n6,49.9\n7,50\n";
        let clocks_change = "t,f\n02:59:57,50\n02:59:58,50\n02:59:59,49.2\n02:00:00,49.9\n02:00:01,50\n";
        let play =
            |text: &str, played| super::read(text.as_bytes(), None, played).map_err(|error| error.line);
        assert_eq!(play(blackout, 1.5..=3.0).unwrap().0, [(1.0, 50.0), (2.0, 49.2), (3.0, 47.5)]);
        assert_eq!(play(blackout, 6.0..=60.0).unwrap().0, [(6.0, 49.9), (7.0, 50.0)]);
        assert_eq!(play(clocks_change, 1.0..=2.0).unwrap().0, [(1.0, 50.0), (2.0, 49.2)]);
        assert_eq!([play(blackout, 1.0..=3.5), play(clocks_change, 1.0..=2.5)], [Err(Some(6)), Err(Some(5))]);
        assert_eq!(play(blackout, 8.0..=9.0), Err(None));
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
