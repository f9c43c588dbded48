//! Any message on a meter's topic: it gives a finite number, or a reason.

#![no_main]
// The crate exports only its subcommand, so its reader is compiled in.
#![allow(dead_code)]

#[path = "../../crates/agent/src/mqtt/input.rs"]
mod input;

libfuzzer_sys::fuzz_target!(|given: (Option<String>, Option<f64>, &[u8])| {
    let (field, scale, payload) = given;
    assert!(
        input::Input { topic: String::new(), field, scale }.read(payload).ok().is_none_or(f64::is_finite)
    );
});
