//! Any login and any frame of a charger: a call gets an answer under its own id, a measurement is finite, and a schedule
//! is no longer than was asked for.

#![no_main]
// The crate exports only its subcommand, so its readers are compiled in.
#![allow(dead_code)]

#[path = "../../crates/agent/src/ocpp/allowance.rs"]
mod allowance;
#[path = "../../crates/agent/src/ocpp/answers.rs"]
mod answers;
#[path = "../../crates/agent/src/ocpp/frame.rs"]
mod frame;
#[path = "../../crates/agent/src/ocpp/login.rs"]
mod login;
#[path = "../../crates/agent/src/ocpp/meter.rs"]
mod meter;

use frame::Frame;
use serde_json::Value;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    assert!(login::Login::read(bytes).is_none_or(|it| !it.has_password("no input is likely to hold this")));
    match str::from_utf8(bytes).ok().and_then(frame::read) {
        Some(Frame::Call { id, action, payload }) => {
            let (mut meter, entries) = (meter::Meter::default(), &payload["meterValue"]);
            let wall_ms = frame::ms_of(&entries[0]["timestamp"]).unwrap_or(0);
            meter.on_values(wall_ms, entries);
            if let Some(Ok(it)) = meter.take(wall_ms + 1000) {
                assert!(it.power_w.is_finite() && it.current_a.is_none_or(f64::is_finite));
            }
            let answer = answers::answer(&id, &action, &payload, Some(&[]), 0);
            assert_eq!(serde_json::from_str::<Value>(&answer).unwrap()[1], id);
        }
        Some(Frame::Answer { payload, .. }) => {
            let wall_s = frame::ms_of(&payload["scheduleStart"]).unwrap_or(0) / 1000;
            let shown = allowance::Allowance::read(&payload, [wall_s; 2], 120);
            assert!(shown.is_none_or(|it| it.seconds().count() <= 120));
        }
        None => {}
    }
});
