//! Reads an inverter's meter.

use anyhow::Result;

use super::Config;
use super::map::Map;
use super::metering::Metering;
use super::points::{Meter, NAMEPLATE_W};
use super::refusal::is_passing;
use super::tenancy::Meanwhile;
use crate::port::{LONGEST_GAP_MS, Port};
use crate::sample::Sample;
use crate::{ms_between, now};

/// Whether the meter has refreshed. A unit that stays busy is an error, since another may answer in its place afterwards.
pub async fn poll(map: &mut Map<'_>, metering: &mut Metering) -> Result<bool> {
    let (asked, words) = (now(), map.read(metering.model).await);
    if is_passing(&words) && ms_between(metering.asked, now()) <= LONGEST_GAP_MS {
        return Ok(false);
    }
    Ok(metering.on_poll(words?.to_vec(), [asked, now()]))
}

/// Completes a sample with the last poll.
pub fn metered(
    config: &Config,
    map: &Map<'_>,
    metering: &Metering,
    rest: Sample,
) -> Result<Sample, &'static str> {
    let Metering { meter: Meter { power, frequency, fault, .. }, words, .. } = metering;
    let measured = power.read(words).zip(frequency.read(words));
    let (power_w, frequency_hz) = measured.ok_or("its power or frequency has gone missing")?;
    // Its scale factor is wrong. A rating of under 100 W is in the wrong unit itself.
    if map.figure(NAMEPLATE_W).is_some_and(|it| it >= 100.0 && power_w.abs() > 2.0 * it) {
        return Err("its power is over twice its rating");
    }
    let power_w = if config.invert_power { power_w } else { -power_w };
    Ok(Sample {
        power_w: if metering.is_left_over { 0.0 } else { power_w },
        is_measured: !metering.is_left_over,
        frequency_hz: Some(frequency_hz),
        has_fault: fault.0.read(words) == Some(fault.1),
        ..rest
    })
}

/// Polls between the many writes that begin and end a tenancy. They could otherwise make the meter seem silent.
pub fn meanwhile(config: &Config, rest: Sample, metering: &mut Metering, port: &mut Port) -> impl Meanwhile {
    async move |map: &mut Map<'_>| {
        if ms_between(metering.asked, now()) >= config.poll_ms.0.into()
            && poll(map, metering).await?
            && let Ok(sample) = metered(config, map, metering, rest.clone())
        {
            port.report(sample);
        }
        Ok(())
    }
}
