//! One Modbus TCP connection, and where its SunSpec models are.

use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use socket2::SockRef;
use tokio::net::TcpStream;
use tokio::time::timeout;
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

/// Sets a refusal apart from a failure of the connection.
pub fn refusal<T>(outcome: Result<T>) -> Result<Result<T, String>> {
    outcome.map(Ok).or_else(|error| error.downcast().map(|Refused(why)| Err(why)))
}

struct Model {
    id: u16,
    start: u16,
    length: u16,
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
            let header = refusal(self.registers(start - 2, 2).await)?;
            let Ok(&[id @ 1..=0xFFFE, length]) = header.as_deref() else { break };
            self.models.push(Model { id, start, length });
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
    pub async fn read(&mut self, id: u16) -> Result<Vec<u16>> {
        match self.model(id) {
            Some(&Model { start, length: length @ 1.., .. }) => {
                self.registers(start, length.min(LONGEST_READ)).await
            }
            _ => Ok(Vec::new()),
        }
    }

    /// From the first of the sources that has it.
    pub async fn figure(&mut self, sources: Sources) -> Result<Option<f64>> {
        for &(id, point) in sources {
            if let Some(value) = point.read(&refusal(self.read(id).await)?.unwrap_or_default()) {
                return Ok(Some(value));
            }
        }
        Ok(None)
    }

    pub async fn write(&mut self, id: u16, offset: u16, words: &[u16]) -> Result<()> {
        let model = self.model(id).filter(|it| usize::from(offset) + words.len() <= it.length.into());
        let at = model.and_then(|it| it.start.checked_add(offset));
        let at = at.ok_or_else(|| Refused(format!("model {id} is too short")))?;
        let answer = timeout(PATIENCE, self.modbus.write_multiple_registers(at, words))
            .await
            .ok()
            .context(SILENT)??;
        Ok(answer.map_err(|code| Refused(format!("it refuses a write to model {id}, at {at}: {code}")))?)
    }

    async fn registers(&mut self, at: u16, count: u16) -> Result<Vec<u16>> {
        let answer =
            timeout(PATIENCE, self.modbus.read_holding_registers(at, count)).await.ok().context(SILENT)??;
        let words = answer.map_err(|code| Refused(format!("it refuses a read at {at}: {code}")))?;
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
