use std::collections::VecDeque;
use std::net::SocketAddr;

pub use nordlicht_device::*;
use nordlicht_wire::Epoch;
pub use nordlicht_wire::*;

pub const TELEMETRY: Key = Key([1; 16]);
pub const CONTROL: Key = Key([2; 16]);
pub const SEAT: Seat = Seat { feeder: 4, index: 9 };
/// Cluster time, less the test's.
const CLUSTER_US: u64 = 1_800_000_000_000_000;
pub const BATTERY: Claim = Claim {
    class: Class::Battery,
    baseline_w: 500,
    up_w: 3000,
    down_w: 4000,
    up_wh: 0,
    down_wh: 0,
    delay_ms: 0,
    wait: Wait::None,
    meter: nordlicht_wire::Meter::Quick,
};
pub const ACCEPT_MS: u64 = 200;

pub fn address(port: u16) -> SocketAddr {
    SocketAddr::from(([127, 0, 0, 1], port))
}

pub fn signing() -> SigningKey {
    SigningKey::from_bytes(&[3; 32])
}

#[derive(Default)]
pub struct Wires {
    pub sent: Vec<(SocketAddr, bool, Vec<u8>)>,
    pub events: Vec<Event>,
    pub stop: Stop,
    pub keys: Option<CommandKeys>,
    /// What the meter shows, above 50 Hz.
    pub meter_mhz: i16,
    /// What it shows next, in place of that.
    pub next_values: Option<Values>,
    pub has_no_meter: bool,
    /// How long the check of a signature takes.
    pub verifying_ms: u64,
    /// It takes any command for signed, which is quicker.
    pub trusts_all: bool,
    /// The relays that it was flashed with, beyond three.
    pub further_relays: u16,
    now: DeviceTime,
    hellos: Vec<(SocketAddr, bool, Hello)>,
}

impl Host for Wires {
    fn now(&mut self) -> DeviceTime {
        self.now
    }

    fn measure(&mut self) -> Option<Values> {
        let frequency_mhz = 50_000u16.wrapping_add_signed(self.meter_mhz);
        let usual = Values::new(100, frequency_mhz, State::new(Class::Battery, true, 0));
        (!self.has_no_meter).then(|| self.next_values.take().unwrap_or(usual))
    }

    fn send(&mut self, path: Path<'_>, frame: &[u8]) {
        self.sent.push((*path.server, path.bundled, frame.to_vec()));
        self.hellos.extend(Hello::open(frame, &CONTROL).map(|hello| (*path.server, path.bundled, hello)));
    }

    fn flashed_relay(&self, number: u32) -> SocketAddr {
        address(1 + number as u16 % (3 + self.further_relays))
    }

    fn save_stop(&mut self, stop: Stop) {
        self.stop = stop;
    }

    fn is_signed(&mut self, command: &Command<'_>) -> bool {
        self.now.0 += self.verifying_ms * 1000;
        match &mut self.keys {
            Some(keys) => keys.is_signed(command),
            None => self.trusts_all || command.verify(&signing().verifying_key()).is_ok(),
        }
    }

    fn key_list(&self) -> u16 {
        self.keys.as_ref().map_or(u16::MAX, CommandKeys::number)
    }

    fn take_key_list(&mut self, list: &KeyList) -> Result<NewKeys, Rejected> {
        let generation = KeyList::generation(list.number());
        let keys = [TELEMETRY, CONTROL].map(|key| Key(key.0.map(|byte| byte + 16 * generation)));
        Ok(NewKeys { withdraws: self.keys.as_mut().unwrap().take(list)?, keys })
    }

    fn note(&mut self, event: Event) {
        self.events.push(event);
    }
}

pub struct Bench {
    pub device: Device<VecDeque<Held>>,
    pub wires: Wires,
    pub now: DeviceTime,
    pub seat: Seat,
    /// The feeder that it is on, if welcomes name a former seat.
    pub moved_to: Option<FeederId>,
    pub rank: u8,
    pub is_enrolled: bool,
    /// The map's version in a welcome, and in a refusal.
    pub version: u64,
    pub refusing_version: u64,
    /// Whether hellos are answered: direct, and through the concentrator.
    pub answers: [bool; 2],
    /// Whether the concentrator says so to each hello.
    pub tells_to_wait: bool,
    /// The ports of the relays that welcomes name, and of those that answer nothing. A relay's boot is its port.
    pub relays: [u16; 2],
    pub dead: Vec<u16>,
    /// The clocks that commands name before those of the live relays.
    pub coordinators: Vec<u64>,
    pub slack_us: u32,
    /// By how much the first relay's clock has run ahead, and cluster time has been set.
    pub slew_us: u64,
    pub step_us: i64,
    /// How long a hello takes to reach its relay, and those that are on their way.
    pub delay_ms: u64,
    under_way: VecDeque<(DeviceTime, SocketAddr, Hello)>,
    /// The next command, but for its fence.
    pub head: CommandHead,
    pub limits: Vec<Limit>,
    pub unheld: Option<i16>,
    /// The tickets that commands count: those of hellos up to this counter.
    pub counted: u32,
    pub recalls: bool,
    pub life_s: u8,
    pub region: RegionId,
    /// If it tries [`Device::plain_wake`] first: how often that has left no chore.
    pub plain_wakes: Option<usize>,
    seq: u64,
}

impl Bench {
    pub fn boot(boot: u32, now: DeviceTime, has_concentrator: bool) -> Self {
        Self::boot_after(Stop::default(), boot, now, has_concentrator)
    }

    pub fn boot_after(stop: Stop, boot: u32, now: DeviceTime, has_concentrator: bool) -> Self {
        let provision = Provision {
            id: 1,
            telemetry_key: TELEMETRY,
            control_key: CONTROL,
            has_concentrator,
            claim: BATTERY,
            stop,
        };
        let head = CommandHead {
            last_feeder: u16::MAX,
            offset: 500,
            classes: 1,
            quota: Vote::NOMINAL_QUOTA,
            hold_ms: u16::MAX,
            accept_us: ACCEPT_MS as u32 * 1000,
            ..CommandHead::default()
        };
        Self {
            device: Device::boot(&provision, boot, now, VecDeque::new()),
            wires: Wires::default(),
            now,
            seat: SEAT,
            moved_to: None,
            rank: u8::MAX,
            is_enrolled: true,
            version: 1,
            refusing_version: 0,
            answers: [true; 2],
            tells_to_wait: false,
            relays: [1, 2],
            dead: Vec::new(),
            coordinators: vec![101, 102, 103],
            slack_us: 5000,
            slew_us: 0,
            step_us: 0,
            delay_ms: 0,
            under_way: VecDeque::new(),
            head,
            limits: Vec::new(),
            unheld: None,
            counted: u32::MAX,
            recalls: false,
            life_s: 60,
            region: 0,
            plain_wakes: None,
            seq: 0,
        }
    }

    pub fn attached() -> Self {
        let mut bench = Self::boot(1, DeviceTime(0), false);
        bench.run_ms(1000);
        bench
    }

    /// A device behind a concentrator that has had acks and commands for a while.
    pub fn served(seat: Seat, rank: u8) -> Self {
        let mut bench = Self { seat, rank, ..Self::boot(1, DeviceTime(0), true) };
        bench.hellos(10, [true; 2]);
        bench.wires.events.clear();
        bench
    }

    pub fn run_ms(&mut self, ms: u64) {
        let end = DeviceTime(self.now.0 + ms * 1000);
        while self.device.next_wake() <= end {
            self.answer(self.device.next_wake());
            self.now = self.now.max(self.device.next_wake());
            self.wake();
            self.answer(self.now);
        }
        self.answer(end);
        self.now = end;
    }

    fn wake(&mut self) {
        let Self { device, wires, now, .. } = self;
        let Some(count) = &mut self.plain_wakes else { return device.wake(*now, wires) };
        let next_values = wires.next_values;
        let values = wires.measure().filter(|values| !values.is_carried);
        let (Some(values), Some(wake)) = (values, device.plain_wake().filter(|wake| wake.due == *now)) else {
            wires.next_values = next_values;
            return device.wake(*now, wires);
        };
        let quiet_until = DeviceTime(wake.quiet_until.0 - 1);
        let Reported { reading, is_checked, chores, pause_us } =
            wake.sample(values.power_w, values.frequency_mhz, values.state);
        *count += usize::from(chores.is_none());
        assert_eq!(device.next_wake().0, now.0 + pause_us);
        assert!(chores.is_some() || device.is_quiet_until(quiet_until));
        wires.events.extend(device.order(*now).filter(|_| is_checked).copied().map(Event::Checked));
        wires.note(Event::Sampled(reading));
        let path = Path { bundled: true, ..device.attachment().unwrap().1 };
        wires.send_reading(path, &reading, device.telemetry_key());
        chores.into_iter().for_each(|chores| device.do_chores(chores, wires));
    }

    fn answer(&mut self, until: DeviceTime) {
        loop {
            for (to, bundled, hello) in std::mem::take(&mut self.wires.hellos) {
                if bundled && self.tells_to_wait {
                    self.receive(&Notice { says: Says::Wait, device: 1, counter: hello.counter }.frame());
                }
                if self.answers[usize::from(bundled)] && !self.dead.contains(&to.port()) {
                    self.under_way.push_back((DeviceTime(self.now.0 + self.delay_ms * 1000), to, hello));
                }
            }
            let Some((at, to, hello)) = self.under_way.pop_front_if(|(at, ..)| *at <= until) else { return };
            self.now = self.now.max(at);
            self.receive(&self.welcome(to, &hello));
        }
    }

    /// Runs for so many windows, with acks and commands if they `come`, and counts each window's hellos.
    pub fn hellos(&mut self, windows: usize, [acks_come, commands_come]: [bool; 2]) -> Vec<usize> {
        let window = |_| {
            self.wires.sent.clear();
            if commands_come {
                self.obeys_next();
            }
            for reading in self.device.unacked().filter(|_| acks_come).collect::<Vec<_>>() {
                self.give(Verdict::Saved, &reading);
            }
            self.run_ms(200);
            self.wires.sent.iter().filter(|sent| Hello::peek(&sent.2).is_ok()).count()
        };
        (0..windows).map(window).collect()
    }

    fn reading_us(&self, clock: u64) -> u64 {
        self.now.0 + clock * 77_000_000 + if clock == 1 { self.slew_us } else { 0 }
    }

    pub fn welcome(&self, relay: SocketAddr, hello: &Hello) -> [u8; Welcome::LEN] {
        let (gateways, relays) = ([address(10), address(11)], self.relays.map(address));
        let place = Place {
            ticket: Some(Ticket { roll: 1, number: hello.counter, life_s: self.life_s }),
            seat: self.seat,
            feeder: self.moved_to.unwrap_or(self.seat.feeder),
            region: self.region,
            rank: self.rank,
            gateways,
            relays,
        };
        let welcome = Welcome {
            device: 1,
            boot: hello.boot,
            counter: hello.counter,
            relay_boot: relay.port().into(),
            relay_clock: Mono(self.reading_us(relay.port().into())),
            cluster_time: ClusterTime((self.now.0 + CLUSTER_US).wrapping_add_signed(self.step_us)),
            version: if self.is_enrolled { self.version } else { self.refusing_version },
            place: self.is_enrolled.then_some(place),
        };
        welcome.seal(&CONTROL, self.now.0.into())
    }

    pub fn receive(&mut self, datagram: &[u8]) {
        self.wires.now = self.now;
        self.device.receive(self.now, datagram, &mut self.wires);
        self.now = self.wires.now;
    }

    pub fn command(&self, epoch: u64, seq: u64, key: &SigningKey) -> Vec<u8> {
        let relays = self.relays.iter().filter(|port| !self.dead.contains(port)).map(|&port| port.into());
        let anchor = |clock| Anchor { clock, issued: Mono(self.reading_us(clock)), slack_us: self.slack_us };
        let anchors: Vec<_> = self.coordinators.iter().copied().chain(relays).map(anchor).collect();
        let head =
            CommandHead { fence: Fence { epoch: Epoch(epoch), seq }, region: self.region, ..self.head };
        Command::sign(
            &head,
            &anchors,
            &self.limits,
            &[
                &[Counted { roll: 1, up_to: self.counted }],
                self.unheld.map(Counted::unheld).as_slice(),
                self.recalls.then_some(Counted::RECALL).as_slice(),
            ]
            .concat(),
            key,
            &mut [0; MAX_DATAGRAM],
        )
        .to_vec()
    }

    pub fn next_command(&mut self) -> Vec<u8> {
        self.seq += 1;
        self.command(1, self.seq, &signing())
    }

    pub fn obeys(&mut self, command: &[u8]) -> bool {
        self.receive(command);
        matches!(self.wires.events.last(), Some(Event::Applied(_)))
    }

    pub fn obeys_next(&mut self) -> bool {
        let command = self.next_command();
        self.obeys(&command)
    }

    /// Whether it obeys a command that is held up for so long.
    pub fn obeys_after(&mut self, ms: u64) -> bool {
        let command = self.next_command();
        self.run_ms(ms);
        self.obeys(&command)
    }

    pub fn give(&mut self, verdict: Verdict, reading: &Reading) {
        self.receive(&Ack::of(&reading.head, reading.print(), verdict, Credit::whole(4)).seal(&TELEMETRY, 0));
    }

    /// As they were sampled: a batch doesn't name their headroom reports.
    pub fn readings_in(&self, frame: &[u8]) -> Vec<Reading> {
        if let Ok(batch) = LiveBatch::open(frame, &TELEMETRY) {
            return batch.readings().collect();
        }
        let Ok(batch) = Batch::open(frame, &TELEMETRY) else {
            return Vec::from_iter(Reading::open(frame, &TELEMETRY));
        };
        let sampled = self.sampled();
        let original =
            |sent: Reading| sampled.iter().find(|it| it.print() == sent.print()).copied().unwrap_or(sent);
        batch.readings().map(original).collect()
    }

    pub fn readings_sent(&self) -> Vec<(SocketAddr, Reading)> {
        let sent = self.wires.sent.iter();
        sent.flat_map(|(to, _, frame)| self.readings_in(frame).into_iter().map(|reading| (*to, reading)))
            .collect()
    }

    pub fn activation(&self) -> Option<i16> {
        self.device.order(self.now).map(Order::activation)
    }

    /// Runs with acks and commands until it greets.
    pub fn next_hello(&mut self) -> Hello {
        while self.hellos(1, [true; 2]) == [0] {}
        self.wires.sent.iter().rev().find_map(|sent| Hello::open(&sent.2, &CONTROL).ok()).unwrap()
    }

    pub fn sampled(&self) -> Vec<Reading> {
        let reading = |event: &Event| if let Event::Sampled(reading) = event { Some(*reading) } else { None };
        self.wires.events.iter().filter_map(reading).collect()
    }
}
