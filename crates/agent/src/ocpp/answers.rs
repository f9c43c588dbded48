//! What a central system must say to a charger's calls, so that it goes on charging.

use chrono::DateTime;
use ocpp_rs::v16::call::Action;
use ocpp_rs::v16::call_result as result;
use ocpp_rs::v16::data_types::{DateTimeWrapper, IdTagInfo};
use ocpp_rs::v16::enums::{AuthorizationStatus, DataTransferStatus, RegistrationStatus};
use serde_json::{Value, json};

/// Each heartbeat sets the charger's clock, by which it dates its values and ends its profiles.
pub const HEARTBEAT_S: i32 = 60;

/// Takes milliseconds since 1970.
pub fn date(ms: i64) -> DateTimeWrapper {
    DateTimeWrapper::new(DateTime::from_timestamp_millis(ms).unwrap_or_default())
}

/// The frame that answers the call with this id. Without `id_tags`, anybody may charge.
pub fn answer(id: &str, call: &Action, id_tags: Option<&[String]>, wall_ms: i64) -> String {
    let judge = |tag: &str| {
        let is_known = id_tags.is_none_or(|all| all.iter().any(|it| it.eq_ignore_ascii_case(tag)));
        let status = if is_known { AuthorizationStatus::Accepted } else { AuthorizationStatus::Invalid };
        IdTagInfo { status, expiry_date: None, parent_id_tag: None }
    };
    let current_time = date(wall_ms);
    let payload = match call {
        Action::BootNotification(_) => {
            json!(result::BootNotification {
                current_time,
                interval: HEARTBEAT_S,
                status: RegistrationStatus::Accepted
            })
        }
        Action::Heartbeat(_) => json!(result::Heartbeat { current_time }),
        Action::Authorize(it) => json!(result::Authorize { id_tag_info: judge(&it.id_tag) }),
        Action::StartTransaction(it) => {
            // The agent keeps no record of transactions, so the time serves as their number.
            let transaction_id = (wall_ms / 100 % i64::from(i32::MAX)) as i32 + 1;
            json!(result::StartTransaction { transaction_id, id_tag_info: judge(&it.id_tag) })
        }
        Action::DataTransfer(_) => json!({"status": DataTransferStatus::UnknownVendorId}),
        Action::StopTransaction(_)
        | Action::MeterValues(_)
        | Action::StatusNotification(_)
        | Action::DiagnosticsStatusNotification(_)
        | Action::FirmwareStatusNotification(_)
        | Action::SignedFirmwareStatusNotification(_)
        | Action::LogStatusNotification(_)
        | Action::SecurityEventNotification(_) => json!({}),
        _ => return error(id, "NotSupported", "the agent only reads and limits the power"),
    };
    json!([3, id, payload]).to_string()
}

/// The answer to a frame that can't be read, if it is a call. Its sender would otherwise wait, and send nothing else.
pub fn refusal(text: &str, why: &str) -> Option<String> {
    let frame: Vec<Value> = serde_json::from_str(text).ok()?;
    (frame.first()? == 2).then_some(error(frame.get(1)?.as_str()?, "FormationViolation", why))
}

fn error(id: &str, code: &str, why: &str) -> String {
    json!([4, id, code, why, {}]).to_string()
}
