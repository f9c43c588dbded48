//! What an enrolment changed, for the audit log.

use std::ops::Range;

use nordlicht_wire::DeviceId;

const NAMED: usize = 10;

/// The devices with one kind of change.
#[derive(Clone, Copy, Debug, Default)]
pub struct Devices {
    pub count: u32,
    first: [DeviceId; NAMED],
}

impl Devices {
    pub fn add(&mut self, device: DeviceId) {
        if let Some(place) = self.first.get_mut(self.count as usize) {
            *place = device;
        }
        self.count += 1;
    }
}

/// Such as `2 enrolled: 7, 8; 1 revoked: 3; new feeder 12`.
pub fn in_words(kinds: [(&str, Devices); 4], made: [(&str, Range<usize>); 2]) -> String {
    let changed =
        kinds.into_iter().filter(|(_, devices)| devices.count > 0).map(|(kind, Devices { count, first })| {
            let ids: Vec<_> = first.iter().take(count as usize).map(DeviceId::to_string).collect();
            format!(
                "{count} {kind}: {}{}",
                ids.join(", "),
                if count as usize > NAMED { " and more" } else { "" }
            )
        });
    let made = made.into_iter().filter(|(_, ids)| !ids.is_empty()).map(|(what, ids)| match ids.len() {
        1 => format!("new {what} {}", ids.start),
        _ => format!("new {what}s {} to {}", ids.start, ids.end - 1),
    });
    let parts: Vec<_> = changed.chain(made).collect();
    if parts.is_empty() { "nothing changed".to_owned() } else { parts.join("; ") }
}
