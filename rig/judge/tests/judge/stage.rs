//! A drill without servers. Devices go through the real recorder, and readings through real stores and
//! the read-back, on two hosts whose clocks are far apart.
//!
//! 200 devices on 4 feeders in 2 regions run for 8 s. The frequency is 49.7 Hz from 1 s to 3 s. A command is
//! sent every 250 ms and 20 ms after each step, and seat `s` applies it `10 + s % 10` ms later.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::path::Path;
use std::sync::Arc;

use nordlicht_judge::{GatewayFolder, Verdict, judge, read_back, read_sealed};
use nordlicht_record::servers::{Claim, Grant, Page, Published, Signed};
use nordlicht_record::*;
use nordlicht_runtime::RealDisk;
use nordlicht_store::{Encoder, Row, Store};
use nordlicht_wire::{Epoch, *};

pub const SEATS: u32 = 50;
pub const FIRST_WINDOW: u64 = 9_000_000_010;
const DURATION_MS: i64 = 8000;
const HOSTS: [(&str, i64); 2] = [("a", 50_000_000), ("b", 7_000_000_000)];

/// What goes otherwise than it should. Times are milliseconds of the scenario.
pub struct Stage {
    pub trace_one_in: u32,
    /// Whether no command is sent at this time.
    pub silent: fn(i64) -> bool,
    /// When feeder 0's devices are offline.
    pub offline: std::ops::Range<i64>,
    pub devices_revert: bool,
    /// When feeder 0 is an island at 50.3 Hz, and when its meters are stuck.
    pub island: std::ops::Range<i64>,
    pub stuck: std::ops::Range<i64>,
    /// Whether a device drops its order at a sample above 50 Hz on the island.
    pub devices_check: bool,
    /// Every meter's `average_ms`.
    pub average_ms: u32,
    /// When a device of feeder 0 applies the command before its last one again.
    pub stale_command_at: Option<i64>,
    pub outcome: fn(&Reading) -> Outcome,
    /// Changes what a gateway stores of a feeder and window.
    pub tamper: fn(u16, FeederId, &mut Vec<Row>),
    /// How many times gateway 0 appends each block.
    pub appends: usize,
    /// From a window's end to gateway 1's fsync, if there is one. The acks come at 50 ms.
    pub copy_fsync_ms: Option<i64>,
    /// When gateway 1 is killed for good. A third gateway then exists, but holds nothing.
    pub gateway_gone_ms: Option<i64>,
}

impl Default for Stage {
    fn default() -> Self {
        Self {
            trace_one_in: 5,
            silent: |_| false,
            offline: 0..0,
            devices_revert: true,
            island: 0..0,
            stuck: 0..0,
            devices_check: false,
            average_ms: 0,
            stale_command_at: None,
            outcome: |_| Outcome::Acked,
            tamper: |_, _, _| {},
            appends: 1,
            copy_fsync_ms: Some(20),
            gateway_gone_ms: None,
        }
    }
}

fn hz(ms: i64) -> f64 {
    if (1000..3000).contains(&ms) { 49.7 } else { 50.0 }
}

fn on_host(host: usize, ms: i64) -> i64 {
    HOSTS[host].1 + ms * 1000
}

fn window_end_ms(window: u64) -> i64 {
    (window as i64 + 1 - FIRST_WINDOW as i64) * 200
}

/// The command that is sent at `ms`, if any.
fn command(region: RegionId, ms: i64) -> Option<CommandHead> {
    let due = ms < DURATION_MS && (ms % 250 == 0 || hz(ms - 20) != hz(ms - 21));
    due.then(|| CommandHead {
        region,
        first_feeder: 0,
        last_feeder: 3,
        fence: Fence { epoch: Epoch(1), seq: (ms + 1000) as u64 },
        response: if hz(ms - 20) < 50.0 { 1000 } else { 0 },
        classes: 1,
        hold_ms: 2000,
        ..CommandHead::default()
    })
}

fn reading(seat: Seat, ms: i64, following: bool) -> Reading {
    let time_ms = (FIRST_WINDOW * 200).strict_add_signed(ms);
    let values = Values {
        power_w: seat.index as i32 * 37 - ms as i32 % 900,
        frequency_mhz: (hz(ms) * 1000.0).round() as u16,
        state: State::new(Class::Battery, following, 7),
        is_carried: false,
    };
    Reading { head: ReadingHead { seat, time_ms, interval: Interval::Ms200, boot: 1, report: 1 }, values }
}

impl Stage {
    /// The record, on the scenario's clock.
    pub fn play(&self) -> Record {
        let dir = tempfile::tempdir().unwrap();
        self.write(dir.path());
        Record::load(&dir.path().join("record")).unwrap()
    }

    pub fn write(&self, dir: &Path) {
        let record = dir.join("record");
        let mut readings = Vec::new();
        for host in 0..2 {
            self.play_devices(host, &mut readings)
                .finish(on_host(host, DURATION_MS + 500) as u64, &record)
                .unwrap();
        }
        let mut blocks: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for Reading { head, values } in readings {
            let (window, interval) = (head.window(), head.interval);
            let row = Row { window, seat: head.seat.index, offset_ms: head.offset_ms(), interval, values };
            blocks.entry((window.0, head.seat.feeder)).or_default().push(row);
        }
        let mut run = run();
        if let Some(ms) = self.gateway_gone_ms {
            run.cluster.gateways = 3;
            run.faults.push(Fault {
                at_us: on_host(0, ms),
                until_us: None,
                ..fault("kill", &["gateway:1"], 0..0)
            });
        }
        run.write(&record).unwrap();
        write_table(&record, &grants(1, 0, -900)).unwrap();
        write_table(&record, &published(&blocks)).unwrap();
        write_table::<Claim>(&record, &[]).unwrap();
        write_table::<Signed>(&record, &[]).unwrap();
        write_table::<Page>(&record, &[]).unwrap();
        let gateways = [0, 1].map(|gateway| self.store(dir, gateway, &blocks));
        read_back(&record, &gateways, None).unwrap();
        read_sealed(&record, &gateways).unwrap();
    }

    /// Host 0 has feeders 0 and 1, and host 1 the others. Each has its share of both regions.
    fn play_devices(&self, host: usize, readings: &mut Vec<Reading>) -> Recorder {
        let feeders = 2 * host as u16..2 * host as u16 + 2;
        let seats: Vec<_> =
            feeders.flat_map(|feeder| (0..SEATS).map(move |index| Seat { feeder, index })).collect();
        let mut recorder = Recorder::new(Setup {
            name: format!("part-{host}"),
            host: HOSTS[host].0.into(),
            seed: 1,
            regions: 2,
            trace_one_in: self.trace_one_in,
            keeps_frequency: host == 0,
            zones: 3,
            meter_delay_us: 500 * i64::from(self.average_ms),
            devices: seats
                .iter()
                .map(|&seat| Watched {
                    seat,
                    zone: [2, 1, 0, 1][usize::from(seat.feeder)],
                    trip_us: 10_000,
                    settling_ms: self.average_ms,
                })
                .collect(),
        });
        recorder.begin(on_host(host, 0) as u64, on_host(host, DURATION_MS) as u64);
        let mut holds_until = vec![i64::MIN; seats.len()];
        let mut unacked: Vec<(usize, Reading)> = Vec::new();
        for ms in -600..DURATION_MS + 500 {
            let now_us = on_host(host, ms) as u64;
            recorder.tick(now_us, |device| ms < holds_until[device]);
            let whole = |region| Truth { region, hz: hz(ms), ..Truth::default() };
            let apart = self.island.contains(&ms);
            let part = if apart { Truth { hz: 50.3, apart, ..whole(0) } } else { whole(0) };
            recorder.frequency(now_us, &[whole(0), whole(1), part]);
            if hz(ms) != hz(ms - 1) {
                (0..2).for_each(|region| recorder.step(now_us, region, hz(ms - 1), hz(ms)));
            }
            for (device, &seat) in seats.iter().enumerate() {
                let offline = seat.feeder == 0 && self.offline.contains(&ms);
                match (seat.feeder == 0 && self.offline.contains(&(ms - 1)), offline) {
                    (false, true) => recorder.disturb(device, now_us, ms < holds_until[device]),
                    (true, false) => recorder.undisturb(device, now_us),
                    _ => {}
                }
                let following = ms < holds_until[device];
                let honest = seat.feeder != 0 || !self.stuck.contains(&ms);
                recorder.set_honest(device, now_us, honest);
                if ms < DURATION_MS && ms.rem_euclid(200) == i64::from(phase_ms(seat)) {
                    let reading = reading(seat, ms, following);
                    let arrives_us = (!offline).then_some(now_us + 4000);
                    let sample =
                        Sample { scheduled_us: now_us, now_us, honest, arrives_us, true_power_w: 1000 };
                    recorder.sampled(device, &reading, sample);
                    if self.devices_check && apart && seat.feeder == 0 {
                        recorder.acts(device, now_us, 0);
                    }
                    recorder.offered(now_us, 1, 1);
                    unacked.push((device, reading));
                    readings.push(reading);
                }
                let stale = (seat, self.stale_command_at) == (Seat::default(), Some(ms));
                let sent = if stale { ms / 250 * 250 - 250 } else { ms - 10 - i64::from(seat.index % 10) };
                if let Some(head) =
                    command(seat.feeder % 2, sent).filter(|_| !offline && !(self.silent)(sent))
                {
                    let (received_us, order) = (on_host(host, sent) as u64, head.response);
                    let command = recorder.list(device, &head, received_us);
                    recorder.applied(device, following, Obeyed { command, now_us, order });
                    if !(self.devices_check && seat.feeder == 0 && self.island.contains(&(ms - 200))) {
                        recorder.acts(device, now_us, order);
                    }
                    holds_until[device] = if self.devices_revert { sent + 2000 } else { i64::MAX };
                }
            }
            for (device, reading) in
                unacked.extract_if(.., |(_, it)| window_end_ms(it.head.window().0) + 50 <= ms)
            {
                recorder.settling(device, now_us).add(&reading, (self.outcome)(&reading));
            }
        }
        recorder
    }

    fn store(&self, dir: &Path, gateway: u16, blocks: &BTreeMap<(u64, FeederId), Vec<Row>>) -> GatewayFolder {
        let (data, witness) =
            (dir.join(format!("gateway-{gateway}")), dir.join(format!("witness-{gateway}")));
        let mut store = Store::open(Arc::new(RealDisk::open(&data).unwrap())).unwrap();
        let (mut fsyncs, mut end) = (Vec::new(), 0);
        for (&(window, feeder), rows) in blocks {
            let mut rows = rows.clone();
            (self.tamper)(gateway, feeder, &mut rows);
            // Rows beyond the feeder's seats get a block of their own, as those from another gateway would.
            for rows in rows.chunks(SEATS as usize) {
                let block = Encoder::default().encode(feeder, rows);
                for _ in 0..if gateway == 0 { self.appends } else { 1 } {
                    end += block.bytes().len();
                    store.append(block.clone());
                }
            }
            let after_ms = if gateway == 0 { Some(10) } else { self.copy_fsync_ms };
            fsyncs.extend(after_ms.map(|after_ms| (on_host(0, window_end_ms(window) + after_ms), end)));
        }
        store.commit().unwrap();
        let mut names = std::fs::read_dir(&data).unwrap().map(|entry| entry.unwrap().file_name());
        let file = names.find(|name| name.to_string_lossy().ends_with(".seg")).unwrap();
        let mut lines = String::new();
        for (t_us, to) in fsyncs {
            writeln!(lines, r#"{{"t_us":{t_us},"event":"synced","file":{file:?},"from":0,"to":{to}}}"#)
                .unwrap();
        }
        std::fs::write(&witness, lines).unwrap();
        GatewayFolder { gateway, data, witness: Some(witness) }
    }
}

fn run() -> Run {
    let feeder = |id: u16| Feeder { region: id % 2, devices: SEATS, limit_w: 200_000, relays: [0, 1] };
    Run {
        version: nordlicht_record::VERSION,
        name: "staged <b>.toml".into(),
        seed: 1,
        duration_s: DURATION_MS as f64 / 1000.0,
        host: "a".into(),
        hosts: HOSTS.map(|(name, zero_us)| (name.into(), Host { zero_us, error_us: 0 })).into(),
        cluster: Cluster { gateways: 2, aggregators: 2, controllers: 2, relays: 2, coordinators: 3 },
        regions: 2,
        laws: vec![Law::default(); 2],
        feeders: (0..4).map(feeder).collect(),
        parts: vec!["part-0".into(), "part-1".into()],
        processes: vec![Process {
            node: "gateway:0".into(),
            cpu_s: 0.5,
            peak_rss_mb: 40.0,
            ..Process::default()
        }],
        ..Run::default()
    }
}

/// Two of the three coordinators grant both regions, the second of them at `ms`.
fn grants(epoch: u64, controller: u16, ms: i64) -> Vec<Grant> {
    let grant = |region, coordinator: u16| Grant {
        host: HOSTS[usize::from(coordinator)].0.into(),
        at_us: on_host(coordinator.into(), ms - 1 + i64::from(coordinator)),
        coordinator,
        region,
        epoch,
        controller,
        boot: 77,
    };
    vec![grant(0, 0), grant(0, 1), grant(1, 0), grant(1, 1)]
}

/// Region windows 100 ms after their end, and everything again afterwards.
fn published(blocks: &BTreeMap<(u64, FeederId), Vec<Row>>) -> Vec<Published> {
    let mut rows: BTreeMap<_, Published> = BTreeMap::new();
    for (&(window, id), block) in blocks {
        for (feeder, afterwards) in [(None, false), (None, true), (Some(id), true)] {
            let at_us = on_host(0, if afterwards { DURATION_MS + 600 } else { window_end_ms(window) + 100 });
            let empty =
                Published { at_us, afterwards, region: id % 2, feeder, window, ..Published::default() };
            let row = rows.entry((afterwards, window, id % 2, feeder)).or_insert(empty);
            row.readings += block.len() as i64;
            row.watt_eighths += block.iter().map(|row| 8 * i64::from(row.values.power_w)).sum::<i64>();
            row.frequency_sum_mhz += block.iter().map(|row| i64::from(row.values.frequency_mhz)).sum::<i64>();
            (row.devices, row.enrolled, row.coverage) = (row.readings as u64, row.readings as u64, 1.0);
            row.power_w = row.watt_eighths as f64 / 8.0;
            row.frequency_hz = Some(row.frequency_sum_mhz as f64 / row.readings as f64 / 1000.0);
        }
    }
    rows.into_values().collect()
}

/// Grants both regions to `controller` at `ms`, in a record that is on the scenario's clock.
pub fn grant(record: &mut Record, epoch: u64, controller: u16, ms: i64) {
    let aligned = |grant: Grant| Grant { at_us: grant.at_us - on_host(grant.coordinator.into(), 0), ..grant };
    record.grants.extend(grants(epoch, controller, ms).into_iter().map(aligned));
}

pub fn fault(action: &str, nodes: &[&str], ms: std::ops::Range<i64>) -> Fault {
    Fault {
        action: action.into(),
        at_us: ms.start * 1000,
        until_us: Some(ms.end * 1000),
        nodes: nodes.iter().map(|node| node.to_string()).collect(),
        ..Fault::default()
    }
}

/// The verdict on the stage's record after `doctor` has been at it.
pub fn judged(stage: Stage, doctor: impl FnOnce(&mut Record)) -> Verdict {
    let mut record = stage.play();
    doctor(&mut record);
    judge(&record).unwrap()
}

/// The name of each kind of finding, with its count.
pub fn found(verdict: &Verdict) -> Vec<(&'static str, u64)> {
    verdict.findings.iter().map(|(kind, finding)| (kind.name(), finding.count)).collect()
}
