//! What a central system must say to a charger's calls, so that it goes on charging.

use serde_json::{Value, json};

use super::frame::date;

/// Each heartbeat sets the charger's clock, by which it dates its values and ends its profiles.
pub const HEARTBEAT_S: u16 = 60;
/// The last three digits of each transaction's number. The agent keeps no record, and knows its own by these.
const OWN_DIGITS: i64 = 761;

/// The number of a transaction that begins now.
pub fn new_transaction(wall_ms: i64) -> i64 {
    wall_ms / 100 % 2_000_000 * 1000 + OWN_DIGITS
}

pub fn is_own(transaction: i64) -> bool {
    transaction % 1000 == OWN_DIGITS
}

/// The frame that answers the call with this id. Without `id_tags`, anybody may charge.
pub fn answer(id: &str, action: &str, payload: &Value, id_tags: Option<&[String]>, wall_ms: i64) -> String {
    let tag_info = || {
        let tag = payload["idTag"].as_str().unwrap_or_default();
        let is_known = id_tags.is_none_or(|all| all.iter().any(|it| it.eq_ignore_ascii_case(tag)));
        json!({"status": if is_known { "Accepted" } else { "Invalid" }})
    };
    let payload = match action {
        "BootNotification" => {
            json!({"currentTime": date(wall_ms), "interval": HEARTBEAT_S, "status": "Accepted"})
        }
        "Heartbeat" => json!({"currentTime": date(wall_ms)}),
        "Authorize" => json!({"idTagInfo": tag_info()}),
        "StartTransaction" => json!({"transactionId": new_transaction(wall_ms), "idTagInfo": tag_info()}),
        "DataTransfer" => json!({"status": "UnknownVendorId"}),
        "StopTransaction"
        | "MeterValues"
        | "StatusNotification"
        | "DiagnosticsStatusNotification"
        | "FirmwareStatusNotification"
        | "SignedFirmwareStatusNotification"
        | "LogStatusNotification"
        | "SecurityEventNotification" => json!({}),
        _ => {
            return json!([4, id, "NotSupported", "the agent only reads and limits the power", {}])
                .to_string();
        }
    };
    json!([3, id, payload]).to_string()
}
