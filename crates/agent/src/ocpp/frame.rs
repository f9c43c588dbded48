//! Reads a charger's frame.

use chrono::NaiveDateTime;
use ocpp_rs::v16::parse::{Message, deserialize_to_message};
use serde_json::Value;

/// Many chargers leave the zone out of their dates, and mean UTC. If one doesn't, its values are too far off to count.
pub fn read(text: &str) -> Result<Message, String> {
    let mut frame = serde_json::from_str(text).map_err(|error| error.to_string())?;
    add_zones(&mut frame);
    deserialize_to_message(&frame.to_string()).map_err(|error| error.to_string())
}

fn add_zones(value: &mut Value) {
    match value {
        Value::Array(all) => all.iter_mut().for_each(add_zones),
        Value::Object(fields) => {
            if let Some(Value::String(date)) = fields.get_mut("timestamp")
                && date.parse::<NaiveDateTime>().is_ok()
            {
                date.push('Z');
            }
            fields.values_mut().for_each(add_zones);
        }
        _ => {}
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_date_without_a_zone_is_in_utc() {
        let dated = |date: &str| {
            let values = format!(r#"[{{"timestamp": "2027-01-10T{date}", "sampledValue": []}}]"#);
            read(&format!(r#" [2, "1", "MeterValues", {{"connectorId": 1, "meterValue": {values}}}]"#))
        };
        let plain = format!("{:?}", dated("09:37:00Z").unwrap());
        for date in ["09:37:00", "09:37:00.000", "10:37:00+01:00"] {
            assert_eq!(format!("{:?}", dated(date).unwrap()), plain, "{date}");
        }
        assert!(dated("09:37").is_err());
    }
}
