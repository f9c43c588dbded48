//! An inverter that speaks SunSpec over Modbus TCP. It gets one connection, since some take no more.

mod control;
mod map;
mod points;

use std::time::Duration;

use anyhow::{Context, Result, bail};
use nordlicht_device::DeviceTime;
use nordlicht_wire::Class;
use serde::Deserialize;
use tokio::time::{Interval, MissedTickBehavior};

use self::control::Control;
use self::map::{Map, refusal};
use self::points::{CHARGE_PERCENT, METERS, Meter};
use crate::config::{Address, Within};
use crate::port::{Port, Write};
use crate::sample::Sample;
use crate::{ms_between, now};

/// An appliance that has refused a write offers nothing for so long.
const REFUSED_MS: u64 = 60_000;
/// If a poll or its answer is this late, as after a pause, nothing says when the change that it shows took place.
const LATE_MS: u64 = 1000;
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
    class: Class,
    control: Result<Control, String>,
    refused: Option<(DeviceTime, String)>,
}

impl<'a> Inverter<'a> {
    async fn connect(config: &'a Config) -> Result<Self> {
        let mut map = Map::find(&config.address, config.unit).await?;
        // Solar inverters list model 124 too, with no charge.
        let stores = map.has(713) || map.has(802) || map.figure(CHARGE_PERCENT).await?.is_some();
        let class = if stores { Class::Battery } else { Class::Solar };
        let control = Control::choose(&mut map, class).await?;
        for (id, meter) in METERS.iter().flat_map(|meter| meter.models.iter().map(move |&id| (id, meter))) {
            let (asked, measured) = (now(), map.read(id).await?);
            if meter.power.read(&measured).and(meter.frequency.read(&measured)).is_some() {
                return Ok(Self {
                    config,
                    map,
                    meter: (id, meter),
                    measured,
                    asked,
                    class,
                    control,
                    refused: None,
                });
            }
        }
        let charge = map.figure(CHARGE_PERCENT).await?.map(|it| format!(", only a charge of {it:.1} %"));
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
        let measured = self.map.read(self.meter.0).await?;
        let is_timely = ms_between(unchanged_at, now()) <= u64::from(self.config.poll_ms.0) + LATE_MS;
        Ok(std::mem::replace(&mut self.measured, measured) != self.measured && is_timely)
    }

    async fn charge_percent(&mut self) -> Result<Option<f64>> {
        self.map.figure(if self.class == Class::Battery { CHARGE_PERCENT } else { &[] }).await
    }

    fn sample(&self, charge_percent: Option<f64>) -> Option<Sample> {
        let Meter { power, frequency, fault, .. } = self.meter.1;
        let ratings = match &self.refused {
            Some((at, why)) if ms_between(*at, now()) < REFUSED_MS => Err(why),
            _ => self.control.as_ref().map(|control| control.ratings),
        };
        Some(Sample {
            class: self.class,
            power_w: power.read(&self.measured)? * if self.config.invert_power { 1.0 } else { -1.0 },
            frequency_hz: frequency.read(&self.measured)?,
            charge_percent,
            has_fault: fault.0.read(&self.measured) == Some(fault.1),
            ratings: ratings.map_err(String::clone),
        })
    }

    async fn write(&mut self, mut write: Write) -> Result<()> {
        let Ok(control) = &self.control else { return Ok(()) };
        if let (Write::Set(setpoint), true) = (&mut write, self.config.invert_setpoint && control.is_signed())
        {
            setpoint.watts = -setpoint.watts;
        }
        if let Err(why) = refusal(control.write(&mut self.map, write).await)? {
            self.refused = Some((now(), why));
        }
        Ok(())
    }

    async fn serve(mut self, port: &mut Port) -> Result<()> {
        let (mut polls, mut charge_percent) = (self.config.polls(), self.charge_percent().await?);
        loop {
            tokio::select! {
                write = port.due() => {
                    let Some(write) = write else { return Ok(()) };
                    self.write(write).await?;
                    port.on_written(write);
                }
                _ = polls.tick() => if self.poll().await? {
                    if let Some(sample) = self.sample(charge_percent) {
                        port.report(sample);
                    }
                    // It is read afterwards, so that the sample doesn't age meanwhile.
                    charge_percent = self.charge_percent().await?;
                }
            }
        }
    }

    async fn describe(mut self) -> Result<String> {
        let common = self.map.read(1).await?;
        let [maker, product] = [0..16, 16..32].map(|place| {
            let bytes = common.get(place).unwrap_or_default().iter().flat_map(|word| word.to_be_bytes());
            String::from_iter(bytes.map(char::from).take_while(|it| !it.is_control()))
        });
        let (mut polls, began, mut refreshes) = (self.config.polls(), now(), 0);
        while ms_between(began, now()) < PROBE_MS {
            polls.tick().await;
            refreshes += u32::from(self.poll().await?);
        }
        let charge_percent = self.charge_percent().await?;
        let sample = self.sample(charge_percent).context("its power or frequency has gone missing")?;
        let by = self.control.as_ref().map(|it| format!(", by model {}", it.model())).unwrap_or_default();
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

/// Serves one connection, until it fails or the device has gone.
pub async fn serve(config: &Config, port: &mut Port) -> Result<()> {
    let outcome = async { Inverter::connect(config).await?.serve(port).await }.await;
    outcome.with_context(|| format!("inverter {}", config.address))
}

pub async fn probe(config: &Config) -> Result<String> {
    let outcome = async { Inverter::connect(config).await?.describe().await }.await;
    outcome.with_context(|| format!("inverter {}", config.address))
}
