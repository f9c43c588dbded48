use nordlicht_core::products::Schedules;

use super::*;

const HEADER: &str = "region,product,from,until,mw\n";

/// Each row's start and end in UTC without the year, or the faults.
fn times(file: &str) -> Result<Vec<String>, String> {
    let sheet = from_csv(file.as_bytes(), Some("Europe/Oslo"))
        .map_err(|bad| format!("{} {:?}", bad.cause, bad.lines))?;
    let text =
        |it: &Commitment| format!("{} {}", &moment::text(it.from)[5..16], &moment::text(it.until)[11..16]);
    Ok(sheet.rows.iter().map(text).collect())
}

fn one(from: &str, until: &str) -> Result<String, String> {
    times(&format!("{HEADER}0,fcr_n,{from},{until},1\n")).map(|rows| rows.concat())
}

#[test]
fn times_are_read_as_spreadsheets_write_them() {
    for (from, until) in [
        ("2027-01-09 23:00", "2027-01-10 00:00"),
        ("2027-01-09T23:00:00", "2027-01-10"),
        ("09.01.2027 23:00", "24:00"),
        ("9.1.2027 23.00", "0:00"),
        ("09.01.27 23:00", "09.01.27 24:00"),
        ("2027/01/09 11:00 PM", "12:00 AM"),
        ("2027-01-09T22:00Z", "2027-01-10 00:00+01:00"),
    ] {
        assert_eq!(one(from, until).as_deref(), Ok("01-09T22:00 23:00"), "{from}");
    }
    let german = "Plan KW 1\r\nDate;Start;Region ID;Product;MW;Trigger (Hz);Note\r\n09.01.2027;18:15;3;FFR;2,5;49,6;x\r\n";
    let row = from_csv(german.as_bytes(), Some("UTC")).unwrap().rows[0];
    assert_eq!((row.region, row.mw, row.trigger_hz, row.until - row.from), (3, 2.5, Some(49.6), Quarter::MS));
    for doubtful in ["01/09/2027 23:00", "46396.958", "23:00", "2027-02-30 10:00", "2027-01-09 25:00"] {
        assert!(one(doubtful, "24:00").unwrap_err().contains("line 2: "), "{doubtful}");
    }
    assert!(from_csv(german.as_bytes(), None).unwrap_err().cause.contains("--zone"));
    assert!(from_csv(german.as_bytes(), Some("Oslo")).unwrap_err().cause.contains("no time zone"));
}

#[test]
fn an_end_is_neither_read_as_an_offset_nor_ignored() {
    let without_end =
        |from, till| times(&format!("region,product,from,till,mw\n0,fcr_n,{from},{till},23.30\n"));
    for span in [
        "2027-01-09T04:00-05:00",
        "2027-01-09 18:15-18:30",
        "2027-01-09 23:45:00-00:00:00",
        "09.01.2027 23:00-24:00",
    ] {
        assert!(without_end(span, "").unwrap_err().contains("span of time"), "{span}");
    }
    for (from, till) in [("2027-01-09 18:15", "22:00"), ("2027-01-09T18:15Z", "2027-01-09T19:00Z")] {
        assert!(without_end(from, till).unwrap_err().contains("looks like its end"), "{till}");
    }
    assert_eq!(one("2027-01-09T04:00-05:00", "2027-01-09T05:00-05:00").as_deref(), Ok("01-09T09:00 10:00"));
    for from in [
        "2027-01-09T04:00:00-05:00",
        "2027-01-09T06:00-03:00",
        "2027-01-09 04:00:00-05:00",
        "2027-01-09 10:00",
    ] {
        assert_eq!(without_end(from, "2027-01-08 12:00").unwrap(), ["01-09T09:00 09:15"], "{from}");
    }
    assert_eq!(
        times("date,start,region,product,mw\n2027-01-09,00:00,0,ffr,1\n").unwrap(),
        ["01-08T23:00 23:15"]
    );
}

/// Whole days, as a program would write them from the true times.
#[test]
fn the_days_on_which_the_clocks_change_have_92_and_100_quarters_in_every_layout() {
    let zone = jiff::tz::TimeZone::get("Europe/Oslo").unwrap();
    for (midnight, quarters) in [("2027-03-27T23:00Z", 92), ("2027-10-30T22:00Z", 100)] {
        let first = midnight.parse::<jiff::Timestamp>().unwrap().as_millisecond() as u64;
        let local = |ms: u64| zone.to_datetime(jiff::Timestamp::from_millisecond(ms as i64).unwrap());
        for (step, ends_by_old_clock, is_reversed) in
            (0..8).map(|it| ([1, 4][it & 1], it & 2 > 0, it & 4 > 0))
        {
            let length = step * Quarter::MS;
            let mut starts = Vec::from_iter((0..quarters / step).map(|it| first + it * length));
            if is_reversed {
                starts.reverse();
            }
            let end = |ms| match ends_by_old_clock {
                true => local(ms) + std::time::Duration::from_millis(length),
                false => local(ms + length),
            };
            let rows: String =
                starts.iter().map(|&ms| format!("0,fcr_n,{},{},1\n", local(ms), end(ms))).collect();
            let read = from_csv(format!("{HEADER}{rows}").as_bytes(), Some("Europe/Oslo")).unwrap().rows;
            let expected = Vec::from_iter(starts.iter().map(|ms| (*ms, ms + length)));
            assert_eq!(Vec::from_iter(read.iter().map(|it| (it.from, it.until))), expected);
        }
    }
}

#[test]
fn a_time_that_comes_twice_or_never_is_not_guessed() {
    assert!(one("2027-10-31 02:15", "02:30").unwrap_err().contains("comes twice"));
    assert!(one("2027-10-31 00:00", "02:30").unwrap_err().contains("comes twice"));
    assert!(one("2027-03-28 02:15", "04:00").unwrap_err().contains("clocks go forward"));
    assert!(one("2027-03-28 01:00", "02:30").unwrap_err().contains("clocks go forward"));
    assert_eq!(one("2027-10-31 02:15+01", "2027-10-31 03:00").as_deref(), Ok("10-31T01:15 02:00"));
    assert_eq!(one("2027-10-31 00:00", "03:00").as_deref(), Ok("10-30T22:00 02:00"));
}

#[test]
fn every_bad_commitment_is_named_and_good_ones_come_back_as_they_were() {
    let file = "region,product,from,until,mw,hold_s\n\
        0,FCR-N,2027-01-09 10:00,11:00,1.5,\n\
        0,ffr,2027-01-09 10:30,12:00,2,5\n\
        0,droop,2027-01-09 13:00,14:00,0,\n\
        0,fcr_n,2027-01-09 09:00,10:15,1,\n\
        2,fcr_n,2027-01-09 10:00,11:00,1,\n\
        1,fcr_n,2027-01-09 10:10,11:00,1,\n\
        1,aFRR down,2027-01-09 10:00,11:00,-1,\n\
        1,fcr_d_up,2027-01-09 10:00,09:00,1,\n\
        1,fcr_d_down,2027-01-09 10:00,11:00,1,30\n\
        1,ffr,2072-01-09 10:00,11:00,1,\n";
    let rows = from_csv(file.as_bytes(), Some("UTC")).unwrap().rows;
    let now = quarter(rows[3].from).unwrap();
    let faults = bookings(&rows, now, 2).unwrap_err();
    let causes = [
        "an earlier one",
        "no region 2",
        "not on a quarter",
        "direction",
        "not after",
        "only ffr",
        "400 days",
    ];
    assert_eq!(Vec::from_iter(faults.iter().map(|it| it.0)), Vec::from_iter(3..10));
    assert!(faults.iter().zip(causes).all(|(fault, cause)| fault.1.contains(cause)), "{faults:?}");

    let booked = bookings(&rows[..3], now, 2).unwrap();
    let schedules = Schedules::default().with(now, &booked).unwrap();
    // As the archive keeps them.
    let schedules: Schedules = serde_json::from_slice(&serde_json::to_vec(&schedules).unwrap()).unwrap();
    let shown = commitments(0, &Vec::from_iter(schedules.from(0, Default::default())));
    assert_eq!(bookings(&shown, now, 2), Ok(booked));
}

#[test]
fn a_month_may_have_its_name() {
    for from in
        ["15 Oct 2027 00:00", "15 OCT 2027", "15-Oct-27 12:00 AM", "15 October 2027 0:00", "\"Oct 15, 2027\""]
    {
        assert_eq!(one(from, "01:00").as_deref(), Ok("10-14T22:00 23:00"), "{from}");
    }
}

#[test]
fn the_repeated_hour_is_not_turned_round_by_a_row_that_stands_above_it() {
    let (night, rest) = ("0,fcr_n,2027-10-31 02:00,03:00,1\n", "0,fcr_n,2027-10-31 03:00,24:00,1\n");
    assert!(times(&[HEADER, rest, night, night].concat()).unwrap_err().contains("order of time"));
    assert_eq!(times(&[HEADER, night, night, rest].concat()).unwrap()[0], "10-31T00:00 01:00");
}

#[test]
fn columns_that_are_not_read_are_named_unless_they_are_empty_or_remarks() {
    let file =
        "region,product,from,mw,Trigger,spare,Note,# price,reserve\n0,ffr,2027-01-09T18:00Z,1,49.5,,x,7,ok\n";
    assert_eq!(Vec::from_iter(from_csv(file.as_bytes(), None).unwrap().unread), ["Trigger"]);
}

#[test]
fn a_week_of_five_products_in_twelve_regions_is_one_file() {
    let file = HEADER.to_owned() + &"0,ffr,2027-01-09T18:00Z,2027-01-09T18:15Z,1\n".repeat(7 * 96 * 5 * 12);
    assert_eq!(from_csv(file.as_bytes(), None).map(|it| it.rows.len()), Ok(40_320));
}

#[test]
fn a_span_of_whole_hours_is_no_time_with_an_offset() {
    for span in [
        "2027-01-11 08-09",
        "2027-01-11 0800-0900",
        "2027-01-11 08:00-09",
        "2027-01-11T18:00-18:15",
        "2027-01-11T08:00-08:15",
        "2027-01-11T23:45-00:00",
    ] {
        assert!(one(span, "2027-01-13").unwrap_err().contains("span of time"), "{span}");
    }
}

#[test]
fn a_separator_of_thousands_is_no_decimal_mark() {
    let last_mw = |delimiter: &str, [first, last]: [&str; 2]| {
        let rows = [
            ["region", "product", "from", "mw"],
            ["0", "ffr", "2027-01-11 00:00", first],
            ["1", "ffr", "2027-01-11 00:00", last],
        ];
        let file = rows.map(|row| row.join(delimiter)).join("\n");
        from_csv(file.as_bytes(), Some("UTC")).ok().map(|sheet| sheet.rows[1].mw)
    };
    assert_eq!(last_mw(",", ["950", "\"1,200\""]), None);
    assert_eq!([["950.5", "1,200"], ["950,5", "1.200"]].map(|it| last_mw(";", it)), [None; 2]);
    assert_eq!([["950,5", "1,200"], ["950.5", "1.200"]].map(|it| last_mw(";", it)), [Some(1.2); 2]);
    assert_eq!([["950", "1,200"], ["2.500", "1.200"]].map(|it| last_mw(";", it)), [None; 2]);
    assert_eq!([last_mw(",", ["950", "1.200"]), last_mw(";", ["950", "1,2000"])], [Some(1.2); 2]);
}

#[test]
fn a_day_without_a_time_is_midnight_only_where_other_rows_show_that() {
    let starts =
        |rows: [&str; 2]| times(&format!("region,product,mw,from\n0,ffr,1,{}", rows.join("\n0,ffr,1,")));
    assert!(starts(["2027-01-11", "2027-01-12"]).unwrap_err().contains("no time of day"));
    assert_eq!(starts(["2027-01-11", "2027-01-11 00:15"]).unwrap()[0], "01-10T23:00 23:15");
    assert!(one("2027-01-11", "2027-01-13").unwrap_err().contains("no time of day"));
    assert!(times(&format!("{HEADER}0,ffr,2027-01-11,2027-01-12,1\n0,ffr,2027-01-12,2027-01-13,2")).is_ok());
}
