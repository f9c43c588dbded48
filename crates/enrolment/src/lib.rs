//! The CSV files that enrol, move and revoke devices.

use nordlicht_core::message::admin::{MAX_ROWS_PER_ENROLMENT, Row};
pub use nordlicht_sheet::{BadFile, MAX_NAMED_LINES};
use nordlicht_sheet::{Fields, Form, Sheet, clipped, number};

const ACTION: usize = 3;
const FORM: Form<Row, 4> = Form {
    columns: ["device", "feeder", "region", "action"],
    is_header: |[device, feeder, _, action]| device && (feeder || action),
    remedy: "write `device,feeder`, and add `region` or `action` if you need them",
    max_rows: MAX_ROWS_PER_ENROLMENT,
    row,
};

pub type Enrolment = Sheet<Row>;

pub fn parse(bytes: &[u8]) -> Result<Enrolment, BadFile> {
    nordlicht_sheet::read(bytes, &FORM)
}

fn row(fields: &Fields<4>) -> Result<Row, String> {
    let is_action = |field: &[u8]| {
        [&b"move"[..], b"revoke", b"reinstate"].iter().any(|it| field.trim_ascii().eq_ignore_ascii_case(it))
    };
    if !fields.has_column(ACTION) && fields.all().any(is_action) {
        return Err("it says `move`, `revoke` or `reinstate`, but no column is named `action`".to_owned());
    }
    let [device, feeder, region, action] = fields.named();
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
            assert_eq!(parse(file).map(|it| (it.rows, it.lines)), Ok((ROWS.into(), lines.into())));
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
    fn a_text_that_may_be_rows_is_refused_with_remedies_that_work() {
        let file = "device,feeder,address\n1,2,\"Meier\n12, 4\"\n3,4,\n";
        let named = parse(file.as_bytes()).unwrap_err().lines;
        assert!(named[0].starts_with("line 2: a quotation mark takes in the lines below"), "{named:?}");
        assert_eq!(parse(file.replace("12,", "12").as_bytes()).unwrap().lines, [2, 4]);
        assert_eq!(parse(file.replace(" 4", " High Street").as_bytes()).unwrap().lines, [2, 4]);
        assert_eq!(parse(file.replace("Meier\n", "Meier ").as_bytes()).unwrap().lines, [2, 3]);
    }

    #[test]
    fn no_row_is_passed_over_in_silence() {
        for (file, line) in [
            ("Bauer,1,0\nname,device,feeder\nMeier,2,0\n", 1),
            ("name,device,feeder\n\"Bauer,1,0\n\"Meier\",2,0\n", 2),
            ("device,feeder,note\n1.0,0,\"north\n2.0,0,\n", 2),
            ("device,feeder,note\n1,0,\"north\n2,O,south\"\n3,0,\n", 2),
            ("device,feeder,note\n1,0,\"north\n3,4,\n5,6,south\"\n7,8,\n", 2),
            ("device,feeder,note\n1,0,\"north\n2, O, south\"\n3,0,\n", 2),
            ("device,feeder,note\n1,0,\"north\nZ,O\"\n3,0,\n", 2),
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
