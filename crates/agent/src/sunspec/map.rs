//! One Modbus TCP connection, and where its SunSpec models are.

use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use socket2::SockRef;
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_modbus::ExceptionCode;
use tokio_modbus::client::{self, Reader, Writer};
use tokio_modbus::slave::{Slave, SlaveContext};

use super::points::Sources;
use crate::config::Address;

const PATIENCE: Duration = Duration::from_secs(2);
const SILENT: &str = "no answer within 2 s";
/// Most makers use the first. SMA uses the second.
const USUAL_UNITS: [u8; 6] = [1, 126, 2, 3, 100, 247];
const BASES: [u16; 3] = [40_000, 0, 50_000];
/// "SunS".
const MARKER: [u16; 2] = [0x5375, 0x6E53];
const LONGEST_READ: u16 = 125;
const MOST_MODELS: usize = 200;

/// The appliance has answered, but not as asked. The connection is still good.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Refused(pub String);

/// The cause of a [`Refused`] that says nothing of the request: the appliance is busy, or away.
#[derive(Debug, thiserror::Error)]
#[error("that may pass")]
pub struct Passing;

fn refused(what: &str, code: ExceptionCode) -> anyhow::Error {
    use ExceptionCode::{Acknowledge, GatewayPathUnavailable, GatewayTargetDevice, ServerDeviceBusy};
    let refused = Refused(format!("{what}: {code}"));
    match code {
        Acknowledge | ServerDeviceBusy | GatewayPathUnavailable | GatewayTargetDevice => {
            anyhow!(Passing).context(refused)
        }
        _ => refused.into(),
    }
}

/// Sets a refusal apart from a failure of the connection.
pub fn refusal<T>(outcome: Result<T>) -> Result<Result<T, String>> {
    outcome.map(Ok).or_else(|error| error.downcast().map(|Refused(why)| Err(why)))
}

pub fn unless_refused_for_good(error: anyhow::Error) -> Result<()> {
    if error.is::<Refused>() && !error.is::<Passing>() { Ok(()) } else { Err(error) }
}

struct Model {
    id: u16,
    start: u16,
    length: u16,
    words: Vec<u16>,
}

pub struct Map {
    modbus: client::Context,
    pub unit: u8,
    pub base: u16,
    models: Vec<Model>,
}

impl Map {
    pub async fn find(address: &Address, unit: Option<u8>) -> Result<Self> {
        let units = if unit.is_some() { unit.as_slice() } else { &USUAL_UNITS };
        let mut open = None;
        for (base, &unit) in BASES.into_iter().flat_map(|base| units.iter().map(move |unit| (base, unit))) {
            let mut modbus = match open.take() {
                Some(modbus) => modbus,
                None => connect(address).await.context("cannot connect")?,
            };
            modbus.set_slave(Slave(unit));
            let mut map = Self { modbus, unit, base, models: Vec::new() };
            match refusal(map.registers(base, 2).await) {
                Ok(Ok(words)) if words == MARKER => return map.list_models().await.map(|()| map),
                Ok(_) => open = Some(map.modbus),
                // A late answer would be taken for the next, so the connection goes.
                Err(_) => {}
            }
        }
        Err(anyhow!("no SunSpec map in units {units:?}; turn SunSpec on in the inverter, or set `unit`"))
    }

    async fn list_models(&mut self) -> Result<()> {
        let mut next = Some(self.base + 4);
        while let Some(start) = next.filter(|_| self.models.len() < MOST_MODELS) {
            // Some maps end with a refusal or with zeros, in place of the end marker.
            let header = match self.registers(start - 2, 2).await {
                Err(error) if error.is::<Passing>() => return Err(error),
                answer => refusal(answer)?,
            };
            let Ok(&[id @ 1..=0xFFFE, length]) = header.as_deref() else { break };
            self.models.push(Model { id, start, length, words: Vec::new() });
            next = start.checked_add(length).and_then(|end| end.checked_add(2));
        }
        Ok(())
    }

    pub fn ids(&self) -> impl Iterator<Item = u16> {
        self.models.iter().map(|model| model.id)
    }

    pub fn has(&self, id: u16) -> bool {
        self.model(id).is_some()
    }

    fn model(&self, id: u16) -> Option<&Model> {
        self.models.iter().find(|model| model.id == id)
    }

    /// As much of a model as one request gives, which has every point in use. Empty if the map lacks it.
    pub async fn read(&mut self, id: u16) -> Result<&[u16]> {
        let Some(place) = self.models.iter().position(|it| it.id == id && it.length > 0) else {
            return Ok(&[]);
        };
        let Model { start, length, .. } = self.models[place];
        self.models[place].words = self.registers(start, length.min(LONGEST_READ)).await?;
        Ok(&self.models[place].words)
    }

    /// Reads a model whose refusal is no failure. It then counts as missing, unless the appliance is only busy.
    pub async fn refresh(&mut self, id: u16) -> Result<()> {
        let outcome = self.read(id).await.map(drop);
        if !outcome.as_ref().is_err_and(|it| it.is::<Passing>()) && refusal(outcome)?.is_err() {
            self.models.iter_mut().filter(|it| it.id == id).for_each(|it| it.words.clear());
        }
        Ok(())
    }

    /// As last read.
    pub fn last(&self, id: u16) -> &[u16] {
        self.model(id).map_or(&[], |model| &model.words)
    }

    /// From the first of the sources that had it when last read.
    pub fn figure(&self, sources: Sources) -> Option<f64> {
        sources.iter().find_map(|&(id, point)| point.read(self.last(id)))
    }

    /// The model that [`Self::figure`] goes by.
    pub fn source(&self, sources: Sources) -> Option<u16> {
        sources.iter().find(|(id, point)| point.read(self.last(*id)).is_some()).map(|it| it.0)
    }

    pub async fn write(&mut self, id: u16, offset: u16, words: &[u16]) -> Result<()> {
        let model = self.model(id).filter(|it| usize::from(offset) + words.len() <= it.length.into());
        let at = model.and_then(|it| it.start.checked_add(offset));
        let at = at.ok_or_else(|| Refused(format!("model {id} is too short")))?;
        let answer = timeout(PATIENCE, self.modbus.write_multiple_registers(at, words))
            .await
            .ok()
            .context(SILENT)??;
        answer.map_err(|code| refused(&format!("it refuses a write to model {id}, at {at}"), code))
    }

    async fn registers(&mut self, at: u16, count: u16) -> Result<Vec<u16>> {
        let answer =
            timeout(PATIENCE, self.modbus.read_holding_registers(at, count)).await.ok().context(SILENT)??;
        let words = answer.map_err(|code| refused(&format!("it refuses a read at {at}"), code))?;
        ensure!(words.len() == usize::from(count), "it gave {} registers for {count}", words.len());
        Ok(words)
    }
}

async fn connect(address: &Address) -> Result<client::Context> {
    let stream = timeout(PATIENCE, TcpStream::connect(address.to_string())).await.ok().context(SILENT)??;
    stream.set_nodelay(true)?;
    // Otherwise the kernel would go on sending a setpoint after the agent has given the connection up.
    SockRef::from(&stream).set_linger(Some(Duration::ZERO))?;
    Ok(client::tcp::attach(stream))
}
