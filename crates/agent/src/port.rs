//! Where a link meets its device: samples go up, and setpoints come down. It decides when a link must write.

use std::time::Duration;

use nordlicht_device::DeviceTime;
use tokio::sync::watch;

use crate::sample::Sample;
use crate::{ms_between, now};

/// The device checks each order against its meter, so it takes none while that is silent for longer.
pub const LONGEST_GAP_MS: u64 = 2500;

/// How often an appliance is written to. A release never waits.
#[derive(Clone, Copy)]
pub struct Cadence {
    /// A setpoint is written again this often, which restarts the appliance's timer.
    pub renew_ms: u64,
    /// A smaller change waits for the next renewal.
    pub least_change_w: f64,
}

impl Cadence {
    pub const BRISK: Self = Self { renew_ms: 1000, least_change_w: 50.0 };
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Setpoint {
    /// Positive when drawn from the grid.
    pub watts: f64,
    pub until: DeviceTime,
}

/// A sample that the appliance has just measured.
#[derive(Clone, Debug)]
pub struct Refresh {
    pub sample: Sample,
    pub at: DeviceTime,
    /// When the appliance was given back to its own schedule, unless it may hold a setpoint.
    pub released: Option<DeviceTime>,
    /// It rises whenever a sample has stopped standing before the next came.
    pub spell: u64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Write {
    Set(Setpoint),
    /// Back to the appliance's own schedule, which is its safe default.
    Release,
}

/// The write that follows `last` unless the wish changes, and when it is due.
fn next_write(
    now: DeviceTime,
    cadence: Cadence,
    last: Option<(DeviceTime, Write)>,
    wanted: Option<Setpoint>,
) -> Option<(DeviceTime, Write)> {
    let release = |at| (!matches!(last, Some((_, Write::Release)))).then_some((at, Write::Release));
    let Some(new) = wanted.filter(|it| now < it.until) else { return release(now) };
    let due = match last {
        Some((at, Write::Set(old))) if (old.watts - new.watts).abs() < cadence.least_change_w => {
            at.plus_ms(cadence.renew_ms)
        }
        _ => now,
    };
    if due < new.until { Some((due, Write::Set(new))) } else { release(new.until) }
}

/// The device's end. Dropping it makes the link release the appliance, and end.
pub struct Plug {
    pub refreshes: watch::Receiver<Option<Refresh>>,
    pub setpoint: watch::Sender<Option<Setpoint>>,
}

/// The link's end.
pub struct Port {
    refreshes: watch::Sender<Option<Refresh>>,
    setpoint: watch::Receiver<Option<Setpoint>>,
    /// `None` while it is unknown what the appliance holds.
    last: Option<(DeviceTime, Write)>,
    released: Option<DeviceTime>,
    /// Until then the appliance may hold a setpoint in spite of a release, which is therefore repeated.
    doubt_until: DeviceTime,
    cadence: Cadence,
    spell: u64,
}

pub fn pair(cadence: Cadence) -> (Plug, Port) {
    let (up, down) = (watch::channel(None), watch::channel(None));
    let port = Port {
        refreshes: up.0,
        setpoint: down.1,
        last: None,
        released: None,
        doubt_until: DeviceTime(0),
        cadence,
        spell: 0,
    };
    (Plug { refreshes: up.1, setpoint: down.0 }, port)
}

impl Port {
    pub fn report(&mut self, sample: Sample) {
        let heard = self.refreshes.borrow().as_ref().map(|it| it.at);
        if heard.is_some_and(|at| at < self.doubt_until && ms_between(at, now()) > LONGEST_GAP_MS) {
            // It was away, so it has missed the releases.
            self.on_unknown();
        }
        self.refreshes.send_replace(Some(Refresh {
            sample,
            at: now(),
            released: self.released,
            spell: self.spell,
        }));
    }

    /// Waits until a write is due. `None` once the device has gone and the appliance is released. Safe to cancel.
    pub async fn due(&mut self) -> Option<Write> {
        loop {
            let (now, is_closed) = (now(), self.is_closed());
            let wanted = self.setpoint.borrow_and_update().filter(|_| !is_closed);
            let doubted = self.last.filter(|&(at, _)| at < self.doubt_until && !is_closed);
            let repeat = doubted.map(|(at, write)| (at.plus_ms(self.cadence.renew_ms), write));
            let wait = match next_write(now, self.cadence, self.last, wanted).or(repeat) {
                Some((at, write)) if at <= now => return Some(write),
                Some((at, _)) => Duration::from_micros(at.0 - now.0),
                None if is_closed => return None,
                None => Duration::MAX,
            };
            let _ = tokio::time::timeout(wait, self.setpoint.changed()).await;
        }
    }

    /// For a write that takes many requests: whether this setpoint still holds, or one like it has renewed it.
    pub fn holds(&self, taken: Setpoint) -> impl Fn() -> bool + use<> {
        let (newest, least_change_w) = (self.setpoint.clone(), self.cadence.least_change_w);
        move || {
            let like = newest.borrow().filter(|it| (it.watts - taken.watts).abs() < least_change_w);
            now() < like.unwrap_or(taken).until
        }
    }

    pub fn on_written(&mut self, began: DeviceTime, write: Write) {
        self.last = Some((began, write));
        self.set_held(false);
    }

    /// For a link that confirms a release only later: whether the appliance may still hold a setpoint.
    pub fn set_held(&mut self, is_held: bool) {
        let is_released = !is_held && matches!(self.last, Some((_, Write::Release)));
        self.released = is_released.then(|| self.released.unwrap_or_else(now));
    }

    /// For a link on which nothing confirms a release: the appliance's timer may run for so long.
    pub fn doubt_for(&mut self, seconds: u16) {
        self.doubt_until = DeviceTime(now().0 + u64::from(seconds) * 1_000_000);
    }

    /// What the appliance holds is no longer known.
    pub fn on_unknown(&mut self) {
        (self.last, self.released) = (None, None);
    }

    /// The link has failed, so its last sample no longer stands.
    pub fn on_failure(&mut self) {
        self.on_unknown();
        self.on_outdated();
    }

    /// The appliance has said that its last sample no longer stands.
    pub fn on_outdated(&mut self) {
        self.spell += 1;
        self.refreshes.send_modify(|last| {
            last.iter_mut().for_each(|it| (it.sample.power_w, it.spell) = (f64::NAN, self.spell))
        });
    }

    pub async fn closed(&self) {
        self.refreshes.closed().await;
    }

    pub fn is_closed(&self) -> bool {
        self.refreshes.is_closed()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BRISK: Cadence = Cadence::BRISK;

    fn at(ms: u64) -> DeviceTime {
        DeviceTime(ms * 1000)
    }

    #[test]
    fn only_a_change_or_a_renewal_is_written() {
        let set = |watts| Setpoint { watts, until: at(2000) };
        let last = Some((at(0), Write::Set(set(1000.0))));
        assert_eq!(
            next_write(at(10), BRISK, last, Some(set(1049.0))),
            Some((at(1000), Write::Set(set(1049.0))))
        );
        assert_eq!(
            next_write(at(10), BRISK, last, Some(set(1050.0))),
            Some((at(10), Write::Set(set(1050.0))))
        );
        assert_eq!(next_write(at(10), BRISK, Some((at(0), Write::Release)), None), None);
    }

    #[test]
    fn the_appliance_is_released_when_the_hold_ends_and_when_its_state_is_unknown() {
        let set = Setpoint { watts: 1000.0, until: at(2000) };
        let last = Some((at(1500), Write::Set(set)));
        assert_eq!(next_write(at(1600), BRISK, last, Some(set)), Some((at(2000), Write::Release)));
        assert_eq!(
            next_write(at(9000), BRISK, last, Some(set)),
            Some((at(9000), Write::Release)),
            "after a pause"
        );
        assert_eq!(next_write(at(0), BRISK, None, None), Some((at(0), Write::Release)));
    }
}
