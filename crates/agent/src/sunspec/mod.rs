//! An inverter that speaks SunSpec over Modbus TCP. It gets one connection, since some take no more.

mod control;
mod layout;
mod map;
mod points;
mod record;
mod tenancy;

use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use nordlicht_device::DeviceTime;
use nordlicht_wire::Class;
use serde::Deserialize;
use tokio::time::{Interval, MissedTickBehavior};

use self::control::Control;
use self::layout::{Kind, LAYOUTS, TIMER_S};
use self::map::{Map, Passing, Refused, refusal, unless_refused_for_good};
use self::points::{CHARGE_PERCENT, METERS, MOST_W, Meter, WATCHED};
pub use self::record::Record;
pub use self::tenancy::Tenancy;
use crate::config::{Address, Within};
use crate::port::{Port, Setpoint, Write};
use crate::sample::Sample;
use crate::{ms_between, now};

/// An appliance that has refused a write offers nothing for so long.
const REFUSED_MS: u64 = 60_000;
/// If a poll or its answer is this late, as after a pause, nothing says when the change that it shows took place.
const LATE_MS: u64 = 1000;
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
}

impl Config {
    pub fn at(address: Address) -> Self {
        Self { address, unit: None, poll_ms: Within::default(), invert_power: false, invert_setpoint: false }
    }

    fn polls(&self) -> Interval {
        let mut polls = tokio::time::interval(Duration::from_millis(self.poll_ms.0.into()));
        polls.set_missed_tick_behavior(MissedTickBehavior::Skip);
        polls
    }
}

struct Inverter<'a> {
    config: &'a Config,
    map: Map,
    meter: (u16, &'static Meter),
    /// The meter's model, as last read.
    measured: Vec<u16>,
    /// When that was asked for.
    asked: DeviceTime,
    /// A battery that sleeps may show none, and is still no solar inverter.
    has_shown_charge: bool,
    tenancy: &'a mut Tenancy,
    /// When a watched model was last read, and how many have been.
    watched: (DeviceTime, usize),
    refused: Option<(DeviceTime, String)>,
}

impl<'a> Inverter<'a> {
    async fn scan(config: &'a Config, mut map: Map, tenancy: &'a mut Tenancy) -> Result<Self> {
        for id in WATCHED {
            map.read(id).await.map(drop).or_else(unless_refused_for_good)?;
        }
        tenancy.on_connected(&map);
        for (id, meter) in METERS.iter().flat_map(|meter| meter.models.iter().map(move |&id| (id, meter))) {
            let (asked, measured) = (now(), map.read(id).await?.to_vec());
            if meter.power.read(&measured).and(meter.frequency.read(&measured)).is_some() {
                return Ok(Self {
                    has_shown_charge: map.figure(CHARGE_PERCENT).is_some(),
                    config,
                    map,
                    meter: (id, meter),
                    measured,
                    asked,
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

    /// Whether the meter has refreshed. Registers carry no time, so the only proof is that some have changed: the model
    /// also has voltages, currents and energy, which never all stand still.
    async fn poll(&mut self) -> Result<bool> {
        let unchanged_at = std::mem::replace(&mut self.asked, now());
        let measured = self.map.read(self.meter.0).await?.to_vec();
        let is_timely = ms_between(unchanged_at, now()) <= u64::from(self.config.poll_ms.0) + LATE_MS;
        Ok(std::mem::replace(&mut self.measured, measured) != self.measured && is_timely)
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
        self.has_shown_charge |= self.map.figure(CHARGE_PERCENT).is_some();
        Ok(())
    }

    fn class(&self) -> Class {
        // Solar inverters list model 124 too, with no charge.
        let stores = self.map.has(713) || self.map.has(802) || self.has_shown_charge;
        if stores { Class::Battery } else { Class::Solar }
    }

    fn control(&self) -> Result<Control, Refused> {
        Control::choose(&self.map, self.class(), self.tenancy)
    }

    fn sample(&self) -> Option<Sample> {
        let Meter { power, frequency, fault, .. } = self.meter.1;
        let ratings = match &self.refused {
            Some((at, why)) if ms_between(*at, now()) < REFUSED_MS => Err(why.clone()),
            _ => self.control().map(|control| control.ratings).map_err(|Refused(why)| why),
        };
        Some(Sample {
            class: self.class(),
            power_w: power.read(&self.measured)? * if self.config.invert_power { 1.0 } else { -1.0 },
            frequency_hz: frequency.read(&self.measured)?,
            charge_percent: self.map.figure(CHARGE_PERCENT),
            has_fault: fault.0.read(&self.measured) == Some(fault.1),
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
        let (mut releasing, mut must_poll) = (None, false);
        loop {
            tokio::select! {
                write = port.due(), if !must_poll => {
                    let Some(write) = write else { return self.tenancy.disown().await };
                    self.write(write).await?;
                    must_poll = write == Write::Release && self.tenancy.is_borrowing();
                    releasing = must_poll.then(|| releasing.unwrap_or_else(now));
                    if must_poll { port.on_unknown() } else { port.on_written(write) }
                }
                _ = polls.tick() => {
                    must_poll = false;
                    // By then its own timer has done what a release can.
                    let is_stuck = releasing.is_some_and(|at| ms_between(at, now()) as f64 > 1000.0 * TIMER_S);
                    ensure!(!(is_stuck && port.is_closed()), UNRELEASED);
                    if self.poll().await? {
                        if let Some(mut sample) = self.sample() {
                            if is_stuck {
                                sample.ratings = Err(UNRELEASED.into());
                            }
                            port.report(sample);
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
        let sample = self.sample().context("its power or frequency has gone missing")?;
        let by = self.control().map(|it| format!(", by model {}", it.layout.model)).unwrap_or_default();
        let lines = [
            format!("inverter   {} {} at {}", maker.trim(), product.trim(), self.config.address),
            format!(
                "map        unit {}, register {}, models {:?}",
                self.map.unit,
                self.map.base,
                Vec::from_iter(self.map.ids())
            ),
            format!("refreshes  {refreshes} times in 3 s, in model {}", self.meter.0),
            format!("{sample}{by}"),
        ];
        Ok(lines.join("\n"))
    }
}

fn text(model: &[u16], place: Range<usize>) -> String {
    let bytes = model.get(place).unwrap_or_default().iter().flat_map(|word| word.to_be_bytes());
    bytes.map(char::from).take_while(|it| !it.is_control()).collect()
}

/// Serves one connection, until it fails or the device has gone.
pub async fn serve(config: &Config, tenancy: &mut Tenancy, port: &mut Port) -> Result<()> {
    let outcome = async {
        let mut map = Map::find(&config.address, config.unit.or(tenancy.record.unit())).await?;
        let serial = text(map.read(COMMON).await?, 48..64);
        tenancy.record.recognise(map.unit, serial.trim().into()).await?;
        Inverter::scan(config, map, tenancy).await?.serve(port).await
    }
    .await;
    outcome.with_context(|| format!("inverter {}", config.address))
}

pub async fn probe(config: &Config) -> Result<String> {
    let outcome = async {
        let map = Map::find(&config.address, config.unit).await?;
        Inverter::scan(config, map, &mut Tenancy::default()).await?.describe().await
    }
    .await;
    outcome.with_context(|| format!("inverter {}", config.address))
}
