//! Any bytes as a file of enrolments or a schedule: it is read, or refused with a reason.

#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let with = |start: &str| [start.as_bytes(), bytes].concat();
    let schedule =
        with("region,product,from,until,mw,trigger_hz,hold_s\n0,FFR,2027-10-31 02:00,24:00,0.1,49.6,");
    for file in [bytes, &with("device,feeder,region,action\n7,0,0,"), &schedule] {
        let refusals = [
            nordlicht_enrolment::parse(file).err(),
            nordlicht_api::schedule::from_csv(file, Some("Europe/Helsinki")).err(),
        ];
        assert!(refusals.iter().flatten().all(|refusal| !refusal.cause.is_empty()));
    }
});
