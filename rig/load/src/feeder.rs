//! One feeder's made-up devices: the frames that they send, and which readings await an ack.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::ops::Range;

use nordlicht_runtime::SendBatch;
use nordlicht_wire::{
    Ack, Class, FeederId, Headroom, HeadroomReport, Interval, Key, Reading, ReadingHead, Route, Seat, State,
    Values, Verdict, Window, phase_ms,
};

/// A device reports its headroom once in so many windows.
const REPORT_EVERY: u64 = 100;
/// An ack counts for nothing once its reading is so many windows old.
const REMEMBERED: u64 = u128::BITS as u64;
/// The newest of a device's replays is of so many windows ago.
const REPLAY_AGE: usize = 6;

/// What devices send beside their new readings.
#[derive(Clone, Copy, Default)]
pub struct Flood {
    /// So many different earlier readings for each new one.
    pub replays: usize,
    /// They lie among the new ones, unmarked, as concentrators of release 0.5 bundle them.
    pub is_mixed: bool,
}

/// What one source is about to send.
pub struct Outgoing {
    pub frames: SendBatch,
    pub repeats: SendBatch,
}

impl Default for Outgoing {
    fn default() -> Self {
        Self { frames: SendBatch::default(), repeats: SendBatch::of_lower_effort() }
    }
}

#[derive(Clone, Copy)]
struct Device {
    index: u32,
    phase: u8,
    /// A bit for each window, modulo [`REMEMBERED`].
    unacked: u128,
}

pub struct Feeder {
    pub id: FeederId,
    pub gateway: SocketAddr,
    /// Of the last route that it followed.
    map_version: u64,
    /// Both in the order in which they sample, so that a bundle reads its memory in one stretch.
    devices: Vec<Device>,
    keys: Vec<Key>,
    /// By seat: its place in that order.
    places: Vec<u32>,
    /// From the first that it has sampled to the last.
    windows: Option<Range<Window>>,
    noise: fastrand::Rng,
    /// By the first phase of a bundle: its readings in the last windows, the newest first. Only a flood keeps them.
    sent: BTreeMap<u8, VecDeque<Vec<[u8; Reading::LEN]>>>,
    /// Whether a reading that counts was acked on time.
    pub is_served: bool,
}

impl Feeder {
    pub fn new(id: FeederId, gateway: SocketAddr, keys: impl Iterator<Item = Key>) -> Self {
        let device = |index| Device { index, phase: phase_ms(Seat { feeder: id, index }), unacked: 0 };
        let mut all = Vec::from_iter((0..).map(device).zip(keys));
        all.sort_by_key(|(device, _)| device.phase);
        let (devices, keys): (Vec<_>, _) = all.into_iter().unzip();
        let mut places = vec![0; devices.len()];
        (0..).zip(&devices).for_each(|(place, device)| places[device.index as usize] = place);
        let (noise, sent) = (fastrand::Rng::with_seed(id.into()), BTreeMap::new());
        Self {
            id,
            gateway,
            map_version: 0,
            devices,
            keys,
            places,
            windows: None,
            noise,
            sent,
            is_served: false,
        }
    }

    /// Bundles the readings that are sampled in this part of a window, and returns their number.
    pub fn sample(&mut self, window: Window, phases: Range<u8>, flood: Flood, out: &mut Outgoing) -> u64 {
        let windows = self.windows.get_or_insert(window..window);
        windows.end = window.plus(1);
        let [start, end] =
            [phases.start, phases.end].map(|phase| self.devices.partition_point(|it| it.phase < phase));
        let (due, keys) = (&mut self.devices[start..end], &self.keys[start..end]);
        let mut frames = vec![[0; Reading::LEN]; due.len()];
        for ((device, key), frame) in due.iter_mut().zip(keys).zip(&mut frames) {
            let (Device { index, phase, .. }, seat) =
                (*device, Seat { feeder: self.id, index: device.index });
            let baseline_w = (index * 37 % 1000) as i32 - 500;
            if window == windows.start || (window.0 + u64::from(index)).is_multiple_of(REPORT_EVERY) {
                let headroom = Headroom { baseline_w, up_w: 3000, down_w: 3000 }.into();
                let report = HeadroomReport {
                    seat,
                    number: (1, window.0 as u32),
                    edition: 1,
                    meter: Default::default(),
                    connection: Default::default(),
                    headroom,
                };
                out.frames.bundle(self.gateway, &report.seal(key));
            }
            let time_ms = window.start_ms() + u64::from(phase);
            let head = ReadingHead { seat, time_ms, interval: Interval::Ms200, boot: 1, report: 1 };
            // About as noisy as real meters, since that decides what the readings cost to store.
            let values = Values {
                power_w: baseline_w + self.noise.i32(-36..=36),
                frequency_mhz: self.noise.u16(49_992..=50_008),
                state: State::new(Class::Battery, false, 8),
                is_carried: false,
            };
            Reading { head, values }.draft_into(frame);
            device.unacked |= 1 << (window.0 % REMEMBERED);
        }
        nordlicht_cipher::seal_all(&mut frames, keys);
        let sent = self.sent.entry(phases.start).or_default();
        let replayed = sent.iter().skip(REPLAY_AGE - 1);
        if flood.is_mixed {
            for (place, frame) in frames.iter().enumerate() {
                out.frames.bundle(self.gateway, frame);
                replayed.clone().for_each(|earlier| out.frames.bundle(self.gateway, &earlier[place]));
            }
        } else {
            out.frames.bundle_all(self.gateway, &frames);
            replayed.for_each(|earlier| out.repeats.bundle_all(self.gateway, earlier));
        }
        if flood.replays > 0 {
            sent.push_front(frames);
            sent.truncate(REPLAY_AGE - 1 + flood.replays);
        }
        due.len() as u64
    }

    pub fn is_starved(&self) -> bool {
        !self.is_served && !self.devices.is_empty()
    }

    /// Calls `saved` with the sample time of each reading that this ack is the first to cover.
    pub fn on_ack(&mut self, index: u32, frame: &[u8], mut saved: impl FnMut(u64)) {
        let (Some(&place), Some(sampled)) = (self.places.get(index as usize), &self.windows) else { return };
        let (device, key) = (&mut self.devices[place as usize], &self.keys[place as usize]);
        let Ok(ack @ Ack { verdict: Verdict::Saved, .. }) = Ack::open(frame, key) else { return };
        for window in ack.first.max(sampled.end.minus(REMEMBERED)).0..ack.end().min(sampled.end).0 {
            let bit = 1 << (window % REMEMBERED);
            if device.unacked & bit != 0 && ack.covers(Window(window), 0) {
                device.unacked ^= bit;
                saved(Window(window).start_ms() + u64::from(device.phase));
            }
        }
    }

    /// One device's route moves the whole feeder.
    pub fn on_route(&mut self, index: u32, frame: &[u8]) {
        let route =
            self.places.get(index as usize).and_then(|&at| Route::open(frame, &self.keys[at as usize]).ok());
        if let Some(route) = route.filter(|route| route.version >= self.map_version) {
            (self.gateway, self.map_version) = (route.addresses[0], route.version);
        }
    }
}

#[cfg(test)]
mod tests {
    use nordlicht_runtime::{DeviceSocket, RecvBatch};
    use nordlicht_wire::{Credit, Refusal};

    use super::*;

    #[test]
    fn a_flood_replays_different_readings_among_the_new_ones_or_apart() {
        let [sender, gateway] = [0, 1].map(|_| DeviceSocket::bind("127.0.0.1:0".parse().unwrap()).unwrap());
        let windows_in = |batch: &mut SendBatch| {
            let (mut arrived, is_empty) = (RecvBatch::new(1), sender.send(batch) == 0);
            while !is_empty && gateway.recv(&mut arrived) == 0 {}
            let frames = arrived.iter().flat_map(|(_, datagram)| Reading::run(datagram));
            Vec::from_iter(frames.map(|frame| Reading::head_of(frame).window().0))
        };
        for (is_mixed, frames, repeats) in
            [(false, &[1049][..], &[1043, 1042][..]), (true, &[1049, 1043, 1042], &[])]
        {
            let mut feeder = Feeder::new(3, gateway.local_addr(), [Key([7; 16])].into_iter());
            let mut out = Outgoing::default();
            for window in 1001..1050 {
                out = Outgoing::default();
                feeder.sample(Window(window), 0..200, Flood { replays: 2, is_mixed }, &mut out);
            }
            assert_eq!([&mut out.frames, &mut out.repeats].map(windows_in), [frames, repeats]);
        }
    }

    #[test]
    fn a_reading_counts_once_and_only_for_a_true_ack_that_saves_it() {
        let (key, window, seat) = (Key([7; 16]), Window(1_000), Seat { feeder: 3, index: 1 });
        let mut feeder = Feeder::new(3, "127.0.0.1:1".parse().unwrap(), [key; 50].into_iter());
        let sent = [0..90, 90..200]
            .map(|phases| feeder.sample(window, phases, Flood::default(), &mut Outgoing::default()));
        assert_eq!(sent[0] + sent[1], 50);

        let time_ms = window.start_ms() + u64::from(phase_ms(seat));
        let head = ReadingHead { seat, time_ms, interval: Interval::Ms200, boot: 1, report: 1 };
        let mut saved_by = |verdict, key| {
            let mut times = Vec::new();
            feeder.on_ack(1, &Ack::of(&head, 0, verdict, Credit(0)).seal(&key, 0), |time| times.push(time));
            times
        };
        assert_eq!(saved_by(Verdict::Refused(Refusal::Invalid), key), [0; 0]);
        assert_eq!(saved_by(Verdict::Saved, Key([8; 16])), [0; 0]);
        assert_eq!(saved_by(Verdict::Saved, key), [time_ms]);
        assert_eq!(saved_by(Verdict::Saved, key), [0; 0]);
    }
}
