//! An appliance behind a local MQTT 3.1.1 broker.
//!
//! A broker may keep and repeat messages, which would make old values look new. So sessions are clean, all is sent at
//! QoS 0 and never retained, and retained values are ignored.

mod input;

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use nordlicht_device::DeviceTime;
use nordlicht_wire::{Class, DeviceId, Values};
use rumqttc::{
    AsyncClient, Event, EventLoop, LastWill, MqttOptions, Outgoing, Packet, Publish, QoS, SubscribeReasonCode,
};
use serde::{Deserialize, Deserializer, de};
use tracing::warn;

use self::input::{Input, Unread};
use crate::config::{Address, Within};
use crate::names::look_up;
use crate::port::{Port, Write};
use crate::sample::{Ratings, Sample};
use crate::{ms_between, now};

/// The broker publishes the release for an agent that has been silent for one and a half of these.
const KEEP_ALIVE: Duration = Duration::from_secs(2);
const PROBE_FOR: Duration = Duration::from_secs(10);
const LONGEST_PACKET: usize = 256 << 10;
const NAMES: [&str; 3] = ["power", "frequency", "charge"];
/// How long each of those waits for the others. A charge moves slowly, and many appliances send it rarely.
const GOOD_FOR_MS: [u64; 3] = [1000, 1000, 120_000];

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    broker: Address,
    username: Option<String>,
    password: Option<String>,
    #[serde(deserialize_with = "class")]
    class: Class,
    power: Input,
    frequency: Option<Input>,
    charge: Option<Input>,
    capacity_wh: Option<u32>,
    setpoint: Option<Output>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Output {
    topic: String,
    payload: String,
    release: String,
    scale: Option<f64>,
    /// After so long without a setpoint, the appliance returns to its own schedule.
    timer_s: Option<Within<3, 60>>,
    max_draw_w: u32,
    max_feed_w: u32,
}

fn class<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Class, D::Error> {
    let name = String::deserialize(deserializer)?;
    let class = Class::ALL.into_iter().find(|class| class.name() == name);
    class.ok_or_else(|| de::Error::custom("the class is battery, heat_pump, charger or solar"))
}

impl Config {
    pub fn check(&self) -> Result<(), &'static str> {
        let output = self.setpoint.as_ref();
        let inputs = || self.inputs().into_iter().flatten();
        let all = || inputs().map(|it| (&it.topic, it.scale)).chain(output.map(|it| (&it.topic, it.scale)));
        if all().any(|(topic, _)| topic.is_empty() || topic.contains(['+', '#'])) {
            Err("write each `topic` in full, without + or #")
        } else if all().any(|(_, scale)| scale.is_some_and(|it| !it.is_normal())) {
            Err("a `scale` must be a number other than 0")
        } else if self.class == Class::Battery && self.charge.is_none() {
            Err("a battery needs `charge`")
        } else if self.password.is_some() && self.username.is_none() {
            Err("`password` needs `username`")
        } else if output.is_some_and(|it| !it.payload.contains("{power}")) {
            Err("the setpoint's `payload` must contain {power}")
        } else if output.is_some_and(|it| inputs().any(|input| input.topic == it.topic)) {
            Err("the setpoint needs a topic of its own, or it would be read back as a measurement")
        } else if output.is_some_and(|it| it.max_draw_w.max(it.max_feed_w) > Values::MAX_POWER_W as u32) {
            Err("`max_draw_w` and `max_feed_w` are at most 1000000")
        } else {
            Ok(())
        }
    }

    /// Whether both would report the same power, or send the same setpoints.
    pub fn overlaps(&self, other: &Self) -> bool {
        let outputs = self.setpoint.as_ref().zip(other.setpoint.as_ref());
        self.broker == other.broker
            && ((&self.power.topic, &self.power.field) == (&other.power.topic, &other.power.field)
                || outputs.is_some_and(|(a, b)| (&a.topic, &a.payload) == (&b.topic, &b.payload)))
    }

    fn inputs(&self) -> [Option<&Input>; 3] {
        [Some(&self.power), self.frequency.as_ref(), self.charge.as_ref()]
    }

    /// Otherwise the figure is a fault of the meter, or its `scale` is wrong.
    fn may_draw(&self, power_w: f64) -> bool {
        let rating_w = self.setpoint.as_ref().map_or(0, |it| it.max_draw_w.max(it.max_feed_w));
        rating_w == 0 || power_w.abs() <= 2.0 * f64::from(rating_w)
    }

    fn output(&self) -> Result<&Output, &'static str> {
        let output = self.setpoint.as_ref().ok_or("the config gives it no `setpoint`")?;
        output.timer_s.map(|_| output).ok_or("without `timer_s`, a setpoint might outlast the agent")
    }

    /// Each connection gets a new client, so that nothing which waited for the last is sent late.
    fn client(&self, name: String, will: Option<&Output>) -> Result<(AsyncClient, EventLoop)> {
        let mut options = MqttOptions::new(name, &self.broker.host, self.broker.port);
        options.set_keep_alive(KEEP_ALIVE).set_max_packet_size(LONGEST_PACKET, LONGEST_PACKET);
        if let Some(username) = &self.username {
            options.set_credentials(username, self.password.as_deref().unwrap_or_default());
        }
        if let Some(output) = will {
            options.set_last_will(LastWill::new(
                &output.topic,
                output.text(Write::Release),
                QoS::AtMostOnce,
                false,
            ));
        }
        let (client, mut events) = AsyncClient::new(options, 8);
        events.network_options.set_tcp_nodelay(true);
        for input in self.inputs().into_iter().flatten() {
            client.try_subscribe(&input.topic, QoS::AtMostOnce)?;
        }
        Ok((client, events))
    }
}

impl Output {
    fn text(&self, write: Write) -> String {
        let Write::Set(setpoint) = write else { return self.release.clone() };
        let scaled = setpoint.watts.round() * self.scale.unwrap_or(1.0);
        // Adding 0 turns -0 into 0.
        let power = (scaled * 1e6).round() / 1e6 + 0.0;
        let timer_s = self.timer_s.unwrap_or_default().0;
        self.payload.replace("{power}", &power.to_string()).replace("{timer_s}", &timer_s.to_string())
    }
}

/// It outlives each connection, since a charge may come seldom.
#[derive(Default)]
pub struct Gathered {
    /// The newest of each of [`NAMES`]. A power or a frequency goes into one sample only.
    values: [Option<(DeviceTime, f64)>; 3],
    /// What has been logged, by its place in [`NAMES`].
    logged: Vec<(usize, Unread)>,
}

impl Gathered {
    fn on_message(&mut self, now: DeviceTime, config: &Config, message: &Publish) -> Option<Sample> {
        for (place, input) in config.inputs().into_iter().enumerate() {
            let input = input.filter(|it| it.topic == message.topic && !message.retain);
            let checked =
                |value| (place > 0 || config.may_draw(value)).then_some(value).ok_or(Unread::Beyond);
            let read = input.map(|it| it.read(&message.payload).and_then(checked));
            self.values[place] = match read {
                Some(Ok(value)) => Some((now, value)),
                None | Some(Err(Unread::Absent)) => {
                    self.values[place].filter(|(at, _)| ms_between(*at, now) <= GOOD_FOR_MS[place])
                }
                Some(Err(_)) => None,
            };
            if let (Some(Err(why)), None) = (read, self.values[place])
                && !self.logged.contains(&(place, why))
            {
                self.logged.push((place, why));
                let start = String::from_utf8_lossy(&message.payload[..message.payload.len().min(80)]);
                warn!("a message on {} gives no `{}`, since {why}: {start:?}", message.topic, NAMES[place]);
            }
        }
        let [Some((_, power_w)), frequency, charge] = self.values else { return None };
        let frequency_hz = if config.frequency.is_some() { Some(frequency?.1) } else { None };
        self.values = [None, None, charge];
        let ratings = config.output().map_err(String::from).map(|it| {
            Ratings::new(it.max_draw_w.into(), it.max_feed_w.into(), config.capacity_wh.map(f64::from))
        });
        let charge_percent = charge.map(|(_, percent)| percent);
        Some(Sample {
            class: config.class,
            power_w,
            is_measured: true,
            frequency_hz,
            charge_percent,
            has_fault: false,
            ratings,
        })
    }

    /// `None` once the client has disconnected. Cancelling it may cut a packet short.
    async fn next(&mut self, config: &Config, events: &mut EventLoop) -> Result<Option<Sample>> {
        loop {
            match events.poll().await.map_err(|error| anyhow::anyhow!("broker {}: {error}", config.broker))? {
                Event::Incoming(Packet::Publish(message)) => {
                    if let Some(sample) = self.on_message(now(), config, &message) {
                        return Ok(Some(sample));
                    }
                }
                Event::Incoming(Packet::SubAck(ack))
                    if ack.return_codes.contains(&SubscribeReasonCode::Failure) =>
                {
                    bail!("broker {} refuses a subscription", config.broker)
                }
                Event::Outgoing(Outgoing::Disconnect) => return Ok(None),
                _ => {}
            }
        }
    }
}

/// Serves one connection, until it fails or the device has gone.
pub async fn serve(config: &Config, id: DeviceId, gathered: &mut Gathered, port: &mut Port) -> Result<()> {
    const PULSE: Duration = Duration::from_millis(250);
    let output = config.output().ok();
    let (client, mut events) = config.client(format!("nordlicht-{id}"), output)?;
    // No write may queue while it connects, and the first release must find the appliance there.
    let first = async {
        // The client's own look-up would share the threads that save, and hang there if the name server is silent.
        look_up(&config.broker).await.with_context(|| format!("broker {}", config.broker))?;
        gathered.next(config, &mut events).await
    };
    tokio::select! {
        first = first => drop(first?),
        () = port.closed() => return Ok(()),
    }
    let (timer_s, mut is_ending) = (output.and_then(|it| it.timer_s).map_or(0, |it| it.0), false);
    port.doubt_for(timer_s);
    loop {
        let mut next = std::pin::pin!(gathered.next(config, &mut events));
        let sample = loop {
            let (before, mut arrived) = (now(), None);
            tokio::select! {
                sample = &mut next => arrived = Some(sample?),
                write = port.due(), if !is_ending => match write {
                    Some(write) => {
                        if let Some(it) = output {
                            client.try_publish(&it.topic, QoS::AtMostOnce, false, it.text(write))?;
                        }
                        if write != Write::Release {
                            port.doubt_for(timer_s);
                        }
                        port.on_written(now(), write);
                    }
                    None => is_ending = client.try_disconnect().map(|()| true)?,
                },
                () = tokio::time::sleep(PULSE) => {}
            }
            // Messages carry no time, so those that waited in the socket can only be dropped with it.
            ensure!(ms_between(before, now()) <= GOOD_FOR_MS[0], "the agent was held up, and connects anew");
            if let Some(sample) = arrived {
                break sample;
            }
        };
        let Some(sample) = sample else { return Ok(()) };
        port.report(sample);
    }
}

pub async fn probe(config: &Config) -> Result<String> {
    let (_client, mut events) =
        config.client(format!("nordlicht-probe-{}", hex::encode(nordlicht_runtime::random::<3>())), None)?;
    let (mut gathered, mut samples) = (Gathered::default(), Vec::new());
    while samples.len() < 2 {
        let Ok(sample) = tokio::time::timeout(PROBE_FOR, gathered.next(config, &mut events)).await else {
            let name = NAMES[usize::from(gathered.values[0].is_some())];
            bail!("no `{name}` has come from {} in 10 s; check its `topic` and `field`", config.broker);
        };
        samples.push((now(), sample?.context("the broker has gone")?));
    }
    let gap_ms = ms_between(samples[0].0, samples[1].0);
    Ok(format!("broker     {}\nrefreshes  after {gap_ms} ms\n{}", config.broker, samples[1].1))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sample_needs_a_new_power_and_a_new_frequency() {
        let config = serde_json::json!({
            "broker": "localhost:1883", "class": "charger",
            "power": {"topic": "p", "field": "ac.0.kw", "scale": 1000}, "frequency": {"topic": "f"},
            "setpoint": {"topic": "s", "payload": "", "release": "", "max_draw_w": 4000, "max_feed_w": 0},
        });
        let (config, mut gathered) = (serde_json::from_value(config).unwrap(), Gathered::default());
        let mut hear = |ms: u64, topic: &str, payload: &str, retain| {
            let message = Publish { retain, ..Publish::new(topic, QoS::AtMostOnce, payload) };
            gathered
                .on_message(DeviceTime(ms * 1000), &config, &message)
                .map(|it| (it.power_w, it.frequency_hz))
        };
        let power = r#"{"ac": [{"kw": "1.5"}]}"#;
        assert_eq!(hear(0, "f", "49.0", true), None);
        assert_eq!(hear(1, "p", power, false), None, "the frequency was retained");
        assert_eq!(hear(2, "f", "50.01", false), Some((1500.0, Some(50.01))));
        assert_eq!(hear(3, "p", power, false), None, "the frequency is used up");
        assert_eq!(hear(2000, "f", "50.02", false), None, "the power is old");
        assert_eq!(hear(2001, "p", "unavailable", false), None);
        assert_eq!(hear(2002, "p", &power.replace("1.5", "65.535"), false), None, "it can't draw that");
    }
}
