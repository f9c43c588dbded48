//! An inverter that speaks SunSpec over Modbus TCP.

mod control;
mod layout;
mod line;
mod map;
mod metering;
mod points;
mod record;
mod refusal;
mod tenancy;

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use nordlicht_device::DeviceTime;
use nordlicht_wire::Class;
use serde::Deserialize;
use tokio::time::{Interval, MissedTickBehavior};
use tracing::warn;

use self::control::Control;
use self::layout::{Kind, LAYOUTS, TIMER_S};
use self::line::Host;
use self::map::Map;
use self::metering::Metering;
use self::points::{
    CAPACITY_WH, CHARGE_PERCENT, CHARGING_W, HALTS, METERS, MOST_W, Meter, NAMEPLATE_W, STARTING, WATCHED,
};
pub use self::record::Record;
use self::refusal::{Passing, Refused, refusal, unless_refused_for_good};
pub use self::tenancy::Tenancy;
use crate::config::{Address, Within};
use crate::port::{Port, Setpoint, Write};
use crate::sample::Sample;
use crate::{ms_between, now};

/// An appliance that has refused a write offers nothing for so long.
const REFUSED_MS: u64 = 60_000;
/// One of the [`WATCHED`] models is read this often.
const WATCH_MS: u64 = 2000;
const COMMON: u16 = 1;
const UNRELEASED: &str = "it does not take the release of its setpoint";
const PROBE_MS: u64 = 3000;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    address: Address,
    unit: Option<u8>,
    #[serde(default)]
    poll_ms: Within<50, 1000, 200>,
    #[serde(default)]
    invert_power: bool,
    #[serde(default)]
    invert_setpoint: bool,
    #[serde(skip)]
    host: Rc<Host>,
}

impl Config {
    pub fn at(address: Address) -> Self {
        Self {
            address,
            unit: None,
            poll_ms: Within::default(),
            invert_power: false,
            invert_setpoint: false,
            host: Rc::default(),
        }
    }

    /// Shares the host of another unit at the same address.
    pub fn place_beside(&mut self, other: &Self) -> Result<(), &'static str> {
        if self.address == other.address {
            let units = self.unit.zip(other.unit).filter(|(own, other)| own != other);
            units.ok_or("an appliance above has the same `address`, so give each a `unit` of its own")?;
            self.host = other.host.clone();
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
    refused: Option<(DeviceTime, String)>,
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
                    refused: None,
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

    /// Whether the meter has refreshed.
    async fn poll(&mut self) -> Result<bool> {
        let (asked, words) = (now(), self.map.read(self.metering.model).await?.to_vec());
        Ok(self.metering.on_poll(words, [asked, now()]))
    }

    /// Reads the charge, and now and then one of the other models.
    async fn watch(&mut self) -> Result<()> {
        let charge = self.map.source(CHARGE_PERCENT);
        let others = Vec::from_iter(WATCHED.into_iter().filter(|&id| self.map.has(id) && Some(id) != charge));
        let (at, count) = self.watched;
        let due = count.checked_rem(others.len()).filter(|_| ms_between(at, now()) >= WATCH_MS);
        if due.is_some() {
            self.watched = (now(), count + 1);
        }
        for id in charge.into_iter().chain(due.map(|place| others[place])) {
            self.map.refresh(id).await?;
        }
        if LAYOUTS.iter().any(|it| self.tenancy.is_anothers(it, self.map.last(it.model))) {
            self.tenancy.disown().await?;
        }
        self.has_stored |= stores(&self.map);
        Ok(())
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
        said.or_else(|| {
            self.metering.is_slow.then(|| "its answers take too long to keep a setpoint renewed".into())
        })
    }

    fn control(&self) -> Result<Control, Refused> {
        let control = Control::choose(&self.map, self.class(), self.tenancy)?;
        self.halt().map_or(Ok(control), |why| Err(Refused(why)))
    }

    fn sample(&self) -> Result<Sample, &'static str> {
        let Metering { meter: Meter { power, frequency, fault, .. }, words, .. } = &self.metering;
        let measured = power.read(words).zip(frequency.read(words));
        let (power_w, frequency_hz) = measured.ok_or("its power or frequency has gone missing")?;
        // Its scale factor is wrong. A rating of under 100 W is in the wrong unit itself.
        if self.map.figure(NAMEPLATE_W).is_some_and(|it| it >= 100.0 && power_w.abs() > 2.0 * it) {
            return Err("its power is over twice its rating");
        }
        let ratings = match &self.refused {
            Some((at, why)) if ms_between(*at, now()) < REFUSED_MS => Err(why.clone()),
            _ => self.control().map(|control| control.ratings).map_err(|Refused(why)| why),
        };
        Ok(Sample {
            class: self.class(),
            power_w: if self.config.invert_power { power_w } else { -power_w },
            frequency_hz,
            charge_percent: self.map.figure(CHARGE_PERCENT).filter(|_| self.has_stored),
            has_fault: fault.0.read(words) == Some(fault.1),
            ratings,
        })
    }

    async fn set(&mut self, setpoint: Setpoint) -> Result<()> {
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
        self.tenancy.set(&mut self.map, control.layout, values, setpoint.until).await
    }

    /// Only a failure of the connection is an error. A setpoint is sent again with its renewal.
    async fn write(&mut self, write: Write) -> Result<()> {
        let outcome = match write {
            Write::Set(setpoint) => self.set(setpoint).await,
            Write::Release => self.tenancy.release(&mut self.map).await,
        };
        if !outcome.as_ref().is_err_and(|it| it.is::<Passing>())
            && let Err(why) = refusal(outcome)?
        {
            self.refused = Some((now(), why));
        }
        Ok(())
    }

    async fn serve(mut self, port: &mut Port) -> Result<()> {
        let mut polls = self.config.polls();
        // When a release was first sent that has yet to read back. It is sent again after each poll.
        let (mut releasing, mut must_poll, mut logged) = (None, false, None);
        loop {
            tokio::select! {
                biased;
                write = port.due(), if !must_poll => {
                    let Some(write) = write else { return self.tenancy.disown().await };
                    let began = now();
                    self.write(write).await?;
                    let is_pending = write == Write::Release && self.tenancy.is_borrowing();
                    releasing = is_pending.then(|| releasing.unwrap_or_else(now));
                    if is_pending { port.on_unknown() } else { port.on_written(began, write) }
                    // Writes and polls take turns once both are due.
                    must_poll = is_pending || ms_between(self.metering.asked, now()) >= self.config.poll_ms.0.into();
                }
                _ = polls.tick() => {
                    must_poll = false;
                    // By then its own timer has done what a release can.
                    let is_stuck = releasing.is_some_and(|at| ms_between(at, now()) as f64 > 1000.0 * TIMER_S);
                    ensure!(!(is_stuck && port.is_closed()), UNRELEASED);
                    if self.poll().await? {
                        match self.sample() {
                            Ok(sample) if is_stuck => port.report(Sample { ratings: Err(UNRELEASED.into()), ..sample }),
                            Ok(sample) => port.report(sample),
                            Err(why) if logged.replace(why) != Some(why) => warn!("a measurement is left out: {why}"),
                            Err(_) => {}
                        }
                        // These are read afterwards, so that the sample doesn't age meanwhile.
                        self.watch().await?;
                    }
                }
            }
        }
    }

    async fn describe(mut self) -> Result<String> {
        let common = self.map.read(COMMON).await?;
        let [maker, product] = [0..16, 16..32].map(|place| text(common, place));
        let (mut polls, began, mut refreshes) = (self.config.polls(), now(), 0);
        while ms_between(began, now()) < PROBE_MS {
            polls.tick().await;
            refreshes += u32::from(self.poll().await?);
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
pub async fn serve(config: &Config, tenancy: &mut Tenancy, port: &mut Port) -> Result<()> {
    let outcome = async {
        let given_up = async {
            port.closed().await;
            tokio::time::sleep(line::PATIENCE).await;
        };
        let mut map = tokio::select! {
            map = Map::find(config, config.unit.or(tenancy.record.unit())) => map?,
            () = given_up => return Ok(()),
        };
        let serial = text(map.read(COMMON).await?, 48..64);
        tenancy.record.recognise(map.unit, serial.trim().into()).await?;
        Inverter::scan(config, map, tenancy).await?.serve(port).await
    }
    .await;
    outcome.with_context(|| format!("inverter {}", config.address))
}

pub async fn probe(config: &Config) -> Result<String> {
    let outcome = async {
        let map = Map::find(config, config.unit).await?;
        Inverter::scan(config, map, &mut Tenancy::default()).await?.describe().await
    }
    .await;
    outcome.with_context(|| format!("inverter {}", config.address))
}
