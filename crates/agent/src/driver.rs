//! Runs one appliance's device and link on real sockets and clocks.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::path;
use std::rc::Rc;
use std::sync::atomic::Ordering;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result};
use nordlicht_device::{CommandKeys, Device, DeviceTime, Event, Host, Lane, NewKeys, Path, Provision, Stop};
use nordlicht_wire::{Command, KeyList, Refusal, Rejected, Values};
use tokio::sync::watch;
use tokio::time::sleep;
use tracing::{Instrument, debug, info, warn};

use crate::config::{Appliance, Link};
use crate::flash::{Flash, Keys, Saved};
use crate::follower::Follower;
use crate::port::{self, Cadence, Plug, Port, Setpoint};
use crate::signatures::has_signed;
use crate::sunspec::{Record, Tenancy};
use crate::uplink::Uplink;
use crate::{mqtt, ms_between, now, ocpp, sunspec};

const RECONNECT: Duration = Duration::from_secs(1);
/// A link that keeps failing in one way is logged this often.
const REPEAT_WARNING_MS: u64 = 60_000;

/// All that the device library asks of firmware.
struct Firmware {
    uplink: Uplink,
    keys: Keys,
    command_keys: CommandKeys,
    saved: Saved,
    follower: Follower,
    verdict: Option<Result<(), Refusal>>,
}

impl Host for Firmware {
    fn now(&mut self) -> DeviceTime {
        now()
    }

    fn measure(&mut self) -> Option<Values> {
        self.follower.take_reading(now())
    }

    fn may_vote(&self) -> bool {
        self.follower.may_vote(now())
    }

    fn can_follow(&self) -> bool {
        self.follower.ratings(now()).is_ok()
    }

    fn send(&mut self, path: Path<'_>, frame: &[u8]) {
        // A hello would renew a claim that no measurement backs.
        if Lane::of(frame) == Lane::Gateways || !self.follower.is_silent(now()) {
            self.uplink.send(*path.server, frame);
        }
    }

    fn is_tunnelled(&self) -> bool {
        self.uplink.is_tunnelled
    }

    fn flashed_relay(&self, number: u32) -> SocketAddr {
        self.keys.relays[number.wrapping_add(self.keys.id) as usize % self.keys.relays.len()]
    }

    fn is_signed(&mut self, command: &Command<'_>) -> bool {
        self.command_keys.has_signer(|key| has_signed(key, command))
    }

    fn key_list(&self) -> u16 {
        self.command_keys.number()
    }

    fn take_key_list(&mut self, list: &KeyList) -> Result<NewKeys, Rejected> {
        let withdraws = self.command_keys.take(list)?;
        self.saved.key_list = list.0.into();
        Ok(NewKeys { withdraws, keys: self.keys.under(list.number()) })
    }

    fn save_stop(&mut self, stop: Stop) {
        self.saved.stop = stop;
    }

    fn note(&mut self, event: Event) {
        let verdict = match event {
            Event::Acked(_) => Ok(()),
            Event::Refused(reading, Refusal::Invalid) if reading.values.is_carried => {
                return debug!("the cluster takes no carried readings until it is upgraded");
            }
            Event::Refused(_, refusal) => Err(refusal),
            _ => return debug!(?event),
        };
        match verdict {
            _ if self.verdict.replace(verdict) == Some(verdict) => {}
            Ok(()) => info!("its readings are saved"),
            Err(refusal) => warn!("its readings are refused: {refusal:?}"),
        }
    }
}

pub struct Agent {
    flash: Flash,
    tenancy: Tenancy,
    firmware: Firmware,
}

impl Agent {
    /// Does all that can fail at a start, and sends nothing.
    pub fn boot(appliance: &Appliance, state: &path::Path) -> Result<Self> {
        let keys = Keys::load(&appliance.keys)?;
        let flash = Flash::boot(state, &keys, UNIX_EPOCH.elapsed().unwrap_or_default().as_secs())?;
        let firmware = Firmware {
            uplink: Uplink::open(&keys)?,
            command_keys: keys.command_keys(&flash.saved().key_list).context("the state is damaged")?,
            keys,
            saved: flash.saved().clone(),
            follower: Follower::new(
                appliance.delay_ms.unwrap_or_default().0,
                [appliance.reserve_percent.0, appliance.ceiling_percent.0],
            ),
            verdict: None,
        };
        Ok(Self { tenancy: Tenancy::new(Record::load(flash.beside("inverter"))?), flash, firmware })
    }

    /// Runs until `ending` changes or the state can't be saved. Then it releases the appliance.
    pub async fn run(
        mut self,
        link: Link,
        host: Rc<sunspec::Host>,
        ending: watch::Receiver<()>,
    ) -> Result<()> {
        let cadence = if let Link::Ocpp(config) = &link { config.cadence() } else { Cadence::BRISK };
        let ((plug, port), id) = (port::pair(cadence), self.firmware.keys.id);
        let (saves, changes) = watch::channel(self.firmware.saved.clone());
        let all = async {
            let device = self.firmware.run(plug, saves, ending);
            tokio::join!(self.flash.keep(changes), device, run_link(&link, &host, id, self.tenancy, port)).0
        };
        all.instrument(tracing::error_span!("device", id)).await
    }
}

impl Firmware {
    async fn run(&mut self, mut plug: Plug, saves: watch::Sender<Saved>, mut ending: watch::Receiver<()>) {
        let host = self;
        let [telemetry_key, control_key] = host.keys.under(host.key_list());
        let provision = Provision {
            id: host.keys.id,
            telemetry_key,
            control_key,
            has_concentrator: false,
            claim: host.follower.claim(now()),
            stop: host.saved.stop,
        };
        let mut device = Device::boot(&provision, host.saved.boot, now(), VecDeque::new());
        // The last line says why it doesn't follow, so that is repeated after one about its readings.
        let mut logged = (String::new(), None);
        loop {
            let wait = Duration::from_micros(device.next_wake().0.saturating_sub(now().0));
            tokio::select! {
                Ok(datagram) = host.uplink.receive() => device.receive(now(), &datagram, host),
                Ok(()) = plug.refreshes.changed() => {
                    if let Some(refresh) = plug.refreshes.borrow_and_update().clone() {
                        host.follower.on_refresh(refresh);
                    }
                }
                () = sleep(wait) => {
                    if host.follower.needs_vouching(now()) {
                        device.vouch(now());
                    }
                    device.wake(now(), host);
                }
                _ = ending.changed() => return,
            }
            let now = now();
            device.set_claim(now, host.follower.claim(now));
            let order = device.order(now);
            host.uplink.has_order.store(order.is_some(), Ordering::Relaxed);
            let watts = host.follower.steer(now, order.map_or(0, |it| it.activation()));
            let setpoint = watts.zip(order).map(|(watts, it)| Setpoint { watts, until: it.hold_until });
            plug.setpoint.send_if_modified(|last| std::mem::replace(last, setpoint) != setpoint);

            let (state, cause) = match (host.follower.ratings(now), order) {
                (Err(why), _) => ("not steered", why),
                _ if device.attachment().is_none() => ("not steered", "no relay has given it a seat yet"),
                (_, None) => ("not steered", "no command counts it"),
                (_, Some(order)) if !order.acts => {
                    ("not steered", "control is stopped, or leaves its class out")
                }
                _ => ("following", "a command counts it"),
            };
            if (logged.0.as_str(), logged.1) != (cause, host.verdict) {
                info!("{state}: {cause}");
                logged = (cause.into(), host.verdict);
            }
            if saves.is_closed() {
                return;
            } else if *saves.borrow() != host.saved {
                saves.send_replace(host.saved.clone());
            }
        }
    }
}

async fn run_link(link: &Link, host: &sunspec::Host, id: u32, mut tenancy: Tenancy, mut port: Port) {
    let (mut warned, mut gathered) = ((String::new(), now()), mqtt::Gathered::default());
    let mut session = None;
    while !port.is_closed() {
        let outcome = match link {
            Link::Sunspec(config) => sunspec::serve(config, host, &mut tenancy, &mut port).await,
            Link::Mqtt(config) => mqtt::serve(config, id, &mut gathered, &mut port).await,
            Link::Ocpp(config) => {
                ocpp::serve(config, session.get_or_insert_with(|| ocpp::Session::new(config)), &mut port)
                    .await
            }
        };
        let Err(cause) = outcome.map_err(|error| format!("{error:#}")) else { return };
        if cause != warned.0 || ms_between(warned.1, now()) >= REPEAT_WARNING_MS {
            warn!("{cause}");
            warned = (cause, now());
        }
        port.on_failure();
        sleep(RECONNECT).await;
    }
}
