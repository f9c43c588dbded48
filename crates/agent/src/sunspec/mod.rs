//! An inverter that speaks SunSpec over Modbus TCP.

mod control;
mod layout;
mod line;
mod map;
mod metering;
mod points;
mod polling;
mod record;
mod refusal;
mod setbacks;
mod tenancy;

use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use nordlicht_device::DeviceTime;
use nordlicht_wire::Class;
use serde::Deserialize;
use tokio::time::{Interval, MissedTickBehavior};
use tracing::warn;

use self::control::Control;
use self::layout::{Kind, TIMER_S};
pub use self::line::Host;
use self::map::Map;
use self::metering::Metering;
use self::points::{CAPACITY_WH, CHARGE_PERCENT, CHARGING_W, HALTS, METERS, MOST_W, STARTING, WATCHED};
use self::polling::{meanwhile, metered, poll};
pub use self::record::Record;
use self::refusal::{Refused, is_passing, refusal, unless_refused_for_good};
pub use self::tenancy::Tenancy;
use crate::config::{Address, Within};
use crate::port::{Port, Setpoint, Write};
use crate::sample::Sample;
use crate::{ms_between, now};

/// One of the [`WATCHED`] models is read this often.
const WATCH_MS: u64 = 2000;
const COMMON: u16 = 1;
const UNRELEASED: &str = "it does not take the release of its setpoint";
const TOO_SLOW: &str = "its answers take too long to keep a setpoint renewed";
const PROBE_MS: u64 = 3000;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    pub address: Address,
    unit: Option<u8>,
    #[serde(default)]
    poll_ms: Within<50, 1000, 200>,
    #[serde(default)]
    invert_power: bool,
    #[serde(default)]
    invert_setpoint: bool,
}

impl Config {
    pub fn at(address: Address) -> Self {
        Self { address, unit: None, poll_ms: Within::default(), invert_power: false, invert_setpoint: false }
    }

    pub fn place_beside(&self, other: &Self) -> Result<(), &'static str> {
        if self.address == other.address {
            let units = self.unit.zip(other.unit).filter(|(own, other)| own != other);
            units.ok_or("an appliance above has the same `address`, so give each a `unit` of its own")?;
        }
        Ok(())
    }

    fn polls(&self) -> Interval {
        let mut polls = tokio::time::interval(Duration::from_millis(self.poll_ms.0.into()));
        polls.set_missed_tick_behavior(MissedTickBehavior::Skip);
        polls
    }
}

struct Inverter<'a> {
    config: &'a Config,
    map: Map<'a>,
    metering: Metering,
    /// A battery that sleeps may show no sign of storage, and is still no solar inverter.
    has_stored: bool,
    tenancy: &'a mut Tenancy,
    /// When a watched model was last read, and how many have been.
    watched: (DeviceTime, usize),
    /// The last watch has left the charge out.
    owes_charge: bool,
    /// When a release was first sent that has yet to read back. It is sent again after each poll.
    releasing: Option<DeviceTime>,
}

impl<'a> Inverter<'a> {
    async fn scan(config: &'a Config, mut map: Map<'a>, tenancy: &'a mut Tenancy) -> Result<Self> {
        for id in WATCHED {
            map.read(id).await.map(drop).or_else(unless_refused_for_good)?;
        }
        tenancy.on_connected(&map);
        for (id, meter) in METERS.iter().flat_map(|meter| meter.models.iter().map(move |&id| (id, meter))) {
            let (asked, measured) = (now(), map.read(id).await?.to_vec());
            if meter.power.read(&measured).and(meter.frequency.read(&measured)).is_some() {
                return Ok(Self {
                    has_stored: stores(&map),
                    config,
                    map,
                    metering: Metering::new(id, meter, measured, [asked, now()]),
                    tenancy,
                    watched: (asked, 0),
                    owes_charge: false,
                    releasing: None,
                });
            }
        }
        let charge = map.figure(CHARGE_PERCENT).map(|it| format!(", only a charge of {it:.1} %"));
        bail!(
            "models {:?} give no power and frequency{}",
            Vec::from_iter(map.ids()),
            charge.unwrap_or_default()
        )
    }

    /// Reads the charge, and now and then one of the other models. Between two renewals there is time for only one read.
    async fn watch(&mut self) -> Result<()> {
        let charge = self.map.source(CHARGE_PERCENT);
        let others = Vec::from_iter(WATCHED.into_iter().filter(|&id| self.map.has(id) && Some(id) != charge));
        let (at, count) = self.watched;
        // One that was busy gets its second chance before it is too old.
        let again = self.map.busy().find(|&(id, is_old)| !is_old && Some(id) != charge).map(|it| it.0);
        let next = again.or_else(|| Some(others[count.checked_rem(others.len())?]));
        let due = next.filter(|_| ms_between(at, now()) >= WATCH_MS && !self.owes_charge);
        if due.is_some() {
            self.watched = (now(), count + usize::from(again.is_none()));
        }
        self.owes_charge = charge.and(due).is_some() && self.tenancy.is_borrowing();
        for id in charge.filter(|_| !self.owes_charge).into_iter().chain(due) {
            self.map.refresh(id).await?;
        }
        self.tenancy.tend_record(&self.map);
        self.has_stored |= stores(&self.map);
        self.plan_round();
        Ok(())
    }

    /// Notes which requests lie between two renewals.
    fn plan_round(&mut self) {
        self.metering.reads_in_a_round = if self.has_stored { 3 } else { 4 };
        let layout = Control::choose(&self.map, self.class(), self.tenancy).map(|it| it.layout);
        self.metering.can_join = !self.tenancy.refuses_joined
            && layout.is_ok_and(|it| it.joined(self.map.last(it.model)).is_some());
    }

    fn class(&self) -> Class {
        if self.has_stored { Class::Battery } else { Class::Solar }
    }

    /// Why it would follow no setpoint now.
    fn halt(&self) -> Option<String> {
        let is_battery = self.class() == Class::Battery;
        // A solar inverter may shut down because it is capped to nothing.
        let counts = |id| match id == self.metering.model {
            true => is_battery || !self.tenancy.is_borrowing(),
            false => is_battery && WATCHED.contains(&id),
        };
        // A setpoint is what starts a battery that has stood by.
        let mut halts = HALTS.iter().filter(|(.., why)| *why != STARTING || !self.tenancy.is_borrowing());
        let said = halts.find_map(|(models, point, states, why)| {
            let id = models.iter().find(|&&id| counts(id))?;
            states.contains(&point.read(self.map.last(*id))?).then(|| format!("model {id} {why}"))
        });
        let unread = self.map.busy().find(|(_, is_old)| *is_old);
        said.or(unread.map(|(id, _)| format!("it has long been too busy to give model {id}")))
            .or(self.metering.is_slow().then(|| TOO_SLOW.into()))
            .or(self.tenancy.record.trouble())
    }

    fn control(&self) -> Result<Control, Refused> {
        let control = Control::choose(&self.map, self.class(), self.tenancy)?;
        self.halt().map_or(Ok(control), |why| Err(Refused(why)))
    }

    /// By now its own timer has done what a release can.
    fn is_stuck(&self) -> bool {
        self.releasing.is_some_and(|at| ms_between(at, now()) as f64 > 1000.0 * TIMER_S)
    }

    /// All of a sample that is not from its meter.
    fn unmetered(&self) -> Sample {
        let ratings = self.control().map(|control| control.ratings).map_err(|Refused(why)| why);
        Sample {
            class: self.class(),
            power_w: f64::NAN,
            is_measured: true,
            frequency_hz: None,
            charge_percent: self.map.figure(CHARGE_PERCENT).filter(|_| self.has_stored),
            has_fault: false,
            ratings: self
                .is_stuck()
                .then_some(UNRELEASED)
                .or(self.tenancy.setbacks.bar())
                .map_or(ratings, |why| Err(why.into())),
        }
    }

    fn sample(&self) -> Result<Sample, &'static str> {
        metered(self.config, &self.map, &self.metering, self.unmetered())
    }

    async fn set(&mut self, setpoint: Setpoint, port: &mut Port) -> Result<()> {
        // The scale factor, and what a percentage is taken of, may have changed since the last write.
        let layout = self.control().map(|it| it.layout).ok();
        let rating = self.map.source(MOST_W).filter(|_| layout.is_some_and(|it| it.kind == Kind::Cap));
        for id in rating.into_iter().chain(layout.map(|it| it.model)) {
            self.map.read(id).await?;
        }
        // Otherwise the next sample says why not.
        let Some(control) =
            self.control().ok().filter(|it| Some(it.layout.model) == layout.map(|it| it.model))
        else {
            return Ok(());
        };
        let values = control.values(&self.map, setpoint.watts, self.config.invert_setpoint)?;
        let (joins, holds) = (self.metering.must_join(self.map.write_ms), port.holds(setpoint));
        let meanwhile = meanwhile(self.config, self.unmetered(), &mut self.metering, port);
        self.tenancy.set(&mut self.map, control.layout, (values, joins), holds, meanwhile).await
    }

    /// Whether it must be sent again after the next poll. Only a failure of the connection is an error.
    async fn write(&mut self, write: Write, port: &mut Port) -> Result<bool> {
        if let Write::Set(setpoint) = write {
            let outcome = self.set(setpoint, port).await;
            let is_busy = is_passing(&outcome);
            // A write that was on its way when it was barred is no trial.
            if outcome.is_err() || self.tenancy.setbacks.bar().is_none() {
                self.judge(outcome)?;
            }
            return Ok(is_busy);
        }
        let meanwhile = meanwhile(self.config, self.unmetered(), &mut self.metering, port);
        let outcome = self.tenancy.release(&mut self.map, meanwhile).await;
        if outcome.is_err() && !is_passing(&outcome) {
            self.judge(outcome)?;
        }
        Ok(self.tenancy.is_borrowing())
    }

    /// Writes its switch as it stands, which changes nothing, to see whether it takes writes again.
    async fn try_a_write(&mut self) -> Result<()> {
        let Ok(Control { layout, .. }) = self.control() else { return Ok(()) };
        let outcome = async {
            let model = self.map.read(layout.model).await?;
            ensure!(!self.tenancy.is_anothers(layout, model), layout.refuse("is somebody else's"));
            let switch = model.get(usize::from(layout.enable.0)).copied().filter(|_| layout.is_on(model));
            self.map.write(layout.model, layout.enable.0, &[switch.unwrap_or(0)]).await
        };
        let outcome = outcome.await;
        self.judge(outcome)
    }

    fn judge(&mut self, outcome: Result<()>) -> Result<()> {
        match (is_passing(&outcome), refusal(outcome)?) {
            (true, Err(why)) => self.tenancy.setbacks.on_busy(now(), why),
            (false, Err(why)) => self.tenancy.setbacks.on_refused(now(), why),
            _ if self.metering.keeps_up(self.map.write_ms) => self.tenancy.setbacks.on_taken(),
            _ => self.tenancy.setbacks.on_slow(now(), TOO_SLOW.into()),
        }
        Ok(())
    }

    async fn serve(mut self, port: &mut Port) -> Result<()> {
        self.plan_round();
        let mut polls = self.config.polls();
        let (mut must_poll, mut logged) = (false, None);
        loop {
            tokio::select! {
                biased;
                write = port.due(), if !must_poll => {
                    let Some(write) = write else {
                        self.tenancy.disown();
                        self.tenancy.record.saved().await;
                        return Ok(());
                    };
                    let began = now();
                    let is_pending = if self.tenancy.setbacks.spares_link(began) {
                        self.tenancy.is_borrowing()
                    } else {
                        let outcome = self.write(write, port).await;
                        self.tenancy.setbacks.on_link(now(), outcome.is_ok());
                        outcome?
                    };
                    self.releasing = (is_pending && write == Write::Release).then(|| self.releasing.unwrap_or_else(now));
                    if is_pending { port.on_unknown() } else { port.on_written(began, write) }
                    // Writes and polls take turns once both are due.
                    must_poll = is_pending || ms_between(self.metering.asked, now()) >= self.config.poll_ms.0.into();
                }
                _ = polls.tick() => {
                    must_poll = false;
                    ensure!(!(self.is_stuck() && port.is_closed()), UNRELEASED);
                    if poll(&mut self.map, &mut self.metering).await? {
                        match self.sample() {
                            Ok(sample) => port.report(sample),
                            Err(why) if logged.replace(why) != Some(why) => warn!("a measurement is left out: {why}"),
                            Err(_) => {}
                        }
                        // These are read afterwards, so that the sample doesn't age meanwhile.
                        self.watch().await?;
                        if self.tenancy.setbacks.is_trial_due(now()) {
                            let outcome = self.try_a_write().await;
                            self.tenancy.setbacks.on_link(now(), outcome.is_ok());
                            outcome?;
                        }
                    }
                }
            }
        }
    }

    async fn describe(mut self) -> Result<String> {
        self.plan_round();
        let common = self.map.read(COMMON).await?;
        let [maker, product] = [0..16, 16..32].map(|place| text(common, place));
        let (mut polls, began, mut refreshes) = (self.config.polls(), now(), 0);
        while ms_between(began, now()) < PROBE_MS {
            polls.tick().await;
            refreshes += u32::from(poll(&mut self.map, &mut self.metering).await?);
        }
        let sample = self.sample().map_err(anyhow::Error::msg)?;
        let by = self.control().map(|it| format!(", by model {}", it.layout.model)).unwrap_or_default();
        let lines = [
            format!("inverter   {} {} at {}", maker.trim(), product.trim(), self.config.address),
            format!(
                "map        unit {}, register {}, models {:?}",
                self.map.unit,
                self.map.base,
                Vec::from_iter(self.map.ids())
            ),
            format!("refreshes  {refreshes} times in 3 s, in model {}", self.metering.model),
            format!("{sample}{by}"),
        ];
        Ok(lines.join("\n"))
    }
}

/// Solar inverters list storage models too, which are blank or all 0.
fn stores(map: &Map<'_>) -> bool {
    let [charge, capacity, charging] = [CHARGE_PERCENT, CAPACITY_WH, CHARGING_W].map(|it| map.figure(it));
    let is_rated = capacity > Some(0.0) || charging > Some(0.0);
    charge > Some(0.0) || is_rated && (charge.is_some() || map.has(713) || map.has(802))
}

fn text(model: &[u16], place: Range<usize>) -> String {
    let bytes = model.get(place).unwrap_or_default().iter().flat_map(|word| word.to_be_bytes());
    bytes.map(char::from).take_while(|it| !it.is_control()).collect()
}

/// Serves one connection, until it fails or the device has gone.
pub async fn serve(config: &Config, host: &Host, tenancy: &mut Tenancy, port: &mut Port) -> Result<()> {
    let outcome = async {
        let given_up = async {
            port.closed().await;
            tokio::time::sleep(line::REQUEST_TIMEOUT).await;
        };
        let mut map = tokio::select! {
            map = Map::find(config, host, config.unit.or(tenancy.record.unit())) => map?,
            () = given_up => return Ok(()),
        };
        let serial = text(map.read(COMMON).await?, 48..64);
        tenancy.record.recognise(map.unit, serial.trim().into())?;
        Inverter::scan(config, map, tenancy).await?.serve(port).await
    }
    .await;
    outcome.with_context(|| format!("inverter {}", config.address))
}

pub async fn probe(config: &Config, host: &Host) -> Result<String> {
    let outcome = async {
        let map = Map::find(config, host, config.unit).await?;
        Inverter::scan(config, map, &mut Tenancy::default()).await?.describe().await
    }
    .await;
    outcome.with_context(|| format!("inverter {}", config.address))
}
