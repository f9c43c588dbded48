//! The Modbus TCP connection to one address. All units there take turns on it, since some addresses take no second one.

use std::cell::Cell;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use socket2::SockRef;
use tokio::net::TcpStream;
use tokio::sync::Mutex;
use tokio::time::timeout;
use tokio_modbus::client::{self, Client};
use tokio_modbus::slave::{Slave, SlaveContext};
use tokio_modbus::{ExceptionCode, Request, Response};

use crate::config::Address;

pub const PATIENCE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Line {
    modbus: Mutex<Option<client::Context>>,
    /// How often the far end has failed. Afterwards, another appliance may answer there.
    pub breaks: Cell<u32>,
}

impl Line {
    pub async fn ask(
        &self,
        address: &Address,
        unit: u8,
        request: Request<'_>,
        patience: Duration,
    ) -> Result<Result<Response, ExceptionCode>> {
        let mut open = self.modbus.lock().await;
        let on_break = |_: &anyhow::Error| self.breaks.set(self.breaks.get().wrapping_add(1));
        // Some dongles drop what comes just after a connection has begun.
        let tries =
            if open.is_none() && matches!(request, Request::ReadHoldingRegisters(..)) { 2 } else { 1 };
        let mut modbus = match open.take() {
            Some(modbus) => modbus,
            None => connect(address).await.context("cannot connect").inspect_err(on_break)?,
        };
        modbus.set_slave(Slave(unit));
        for _ in 0..tries {
            if let Ok(answer) = timeout(patience, modbus.call(request.clone())).await {
                let answer = answer.map_err(anyhow::Error::from).inspect_err(on_break)?;
                *open = Some(modbus);
                return Ok(answer);
            }
        }
        // A late answer would be taken for the next, so the connection goes.
        Err(silence(patience))
    }

    pub async fn hang_up(&self) {
        *self.modbus.lock().await = None;
    }
}

fn silence(patience: Duration) -> anyhow::Error {
    anyhow!("no answer within {} s", patience.as_secs())
}

async fn connect(address: &Address) -> Result<client::Context> {
    let stream =
        timeout(PATIENCE, TcpStream::connect(address.to_string())).await.map_err(|_| silence(PATIENCE))??;
    stream.set_nodelay(true)?;
    // Otherwise the kernel would go on sending a setpoint after the agent has given the connection up.
    SockRef::from(&stream).set_linger(Some(Duration::ZERO))?;
    Ok(client::tcp::attach(stream))
}
