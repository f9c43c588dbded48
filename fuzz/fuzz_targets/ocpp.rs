//! Any login and any frame of a charger: a call gets an answer under its own id, and a measurement is finite.

#![no_main]
// The crate exports only its subcommand, so its readers are compiled in.
#![allow(dead_code)]

#[path = "../../crates/agent/src/ocpp/answers.rs"]
mod answers;
#[path = "../../crates/agent/src/ocpp/frame.rs"]
mod frame;
#[path = "../../crates/agent/src/ocpp/login.rs"]
mod login;
#[path = "../../crates/agent/src/ocpp/meter.rs"]
mod meter;

use ocpp_rs::v16::call::Action;
use ocpp_rs::v16::parse::Message;
use serde_json::Value;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    assert!(login::Login::read(bytes).is_none_or(|it| !it.has_password("no input is likely to hold this")));
    let Ok(text) = str::from_utf8(bytes) else { return };
    let (answer, id) = match frame::read(text) {
        Ok(Message::Call(call)) => {
            if let Action::MeterValues(values) = &call.payload {
                let measured = meter::newest(&values.meter_value);
                assert!(
                    measured
                        .is_none_or(|it| it.power_w.is_finite() && it.current_a.is_none_or(f64::is_finite))
                );
            }
            (Some(answers::answer(&call.unique_id, &call.payload, Some(&[]), 0)), call.unique_id.into())
        }
        Ok(_) => return,
        Err(_) => {
            (answers::refusal(text, ""), serde_json::from_str::<Value>(text).unwrap_or_default()[1].clone())
        }
    };
    assert!(answer.is_none_or(|it| serde_json::from_str::<Value>(&it).unwrap()[1] == id));
});
