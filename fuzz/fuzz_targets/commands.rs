//! Any bytes as a command: it never verifies, and never orders more than full activation.

#![no_main]

use std::sync::LazyLock;

use nordlicht_wire::*;

static KEY: LazyLock<SigningKey> = LazyLock::new(|| SigningKey::from_bytes(&[7; 32]));

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let Ok(command) = Command::parse(bytes) else { return };
    assert_eq!(command.verify(&KEY.verifying_key()), Err(Rejected::Forged));
    let (anchors, limits): (Vec<_>, Vec<_>) = (command.anchors().collect(), command.limits().collect());
    for feeder in limits.iter().map(|limit| limit.feeder).chain([command.head.first_feeder]) {
        assert!(command.order_for(feeder).abs() <= FULL_ACTIVATION);
    }
    let counted: Vec<_> = command.counted().collect();
    if counted.len() <= MAX_COUNTED && anchors.len() <= MAX_ANCHORS && limits.len() <= MAX_LIMITS {
        let mut buffer = [0; MAX_DATAGRAM];
        let signed = Command::sign(&command.head, &anchors, &limits, &counted, &KEY, &mut buffer);
        assert_eq!(signed[..signed.len() - 64], bytes[..bytes.len() - 64], "one command has two forms");
    }
});
