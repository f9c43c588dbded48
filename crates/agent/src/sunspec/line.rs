//! A unit's Modbus TCP connection. It has its own, so that no neighbour holds it up, unless its address takes only one,
//! or has no room just now.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::{Rc, Weak};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use socket2::SockRef;
use tokio::net::TcpStream;
use tokio::sync::Mutex;
use tokio::time::timeout;
use tokio_modbus::client::{self, Client};
use tokio_modbus::slave::{Slave, SlaveContext};
use tokio_modbus::{ExceptionCode, Request, Response};
use tracing::info;

use crate::config::Address;
use crate::names::look_up;

pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

/// Units that push each other out of an address connect again within seconds.
const SHORT_LIFE: Duration = Duration::from_secs(10);

type Answer = Result<Response, ExceptionCode>;
type Link = Mutex<Option<Connection>>;

#[derive(Debug, thiserror::Error)]
#[error("cannot connect")]
pub struct NoConnection;

/// What the units of one address have in common.
#[derive(Default)]
pub struct Host {
    last_answer: Cell<Option<(Instant, u8)>>,
    /// The units that it has served beside another connection.
    had_room: RefCell<BTreeSet<u8>>,
    /// Those of them that it has since turned away. Their next line joins the connection that answered last.
    crowded_out: RefCell<BTreeSet<u8>>,
    last_link: RefCell<Weak<Link>>,
    /// Those that have left their last request unanswered. They would hold a neighbour up.
    silent: RefCell<BTreeSet<u8>>,
    /// When it last refused any other unit a connection, or ended a young one.
    turned_away: Cell<Option<Instant>>,
    /// Another connection has outlived that. From then on the units take turns on `shared`.
    pub takes_one: Cell<bool>,
    shared: Link,
    /// How often that has broken. Afterwards, another appliance may answer there.
    breaks: Cell<u32>,
}

struct Connection {
    modbus: client::Context,
    opened: Instant,
}

pub struct Line<'a> {
    address: &'a Address,
    host: &'a Host,
    own: Option<Rc<Link>>,
    /// Its last request has left that open.
    is_open: bool,
    /// Those of the host when the line began.
    breaks: u32,
}

impl<'a> Line<'a> {
    pub fn new(address: &'a Address, host: &'a Host) -> Self {
        Self { address, host, own: None, is_open: false, breaks: host.breaks.get() }
    }

    pub async fn ask(&mut self, unit: u8, request: Request<'_>, patience: Duration) -> Result<Answer> {
        let host = self.host;
        let joined =
            || host.last_link.borrow().upgrade().filter(|_| host.crowded_out.borrow_mut().remove(&unit));
        let link = self.own.get_or_insert_with(|| joined().unwrap_or_default()).clone();
        let mut own = link.lock().await;
        if host.takes_one.get() {
            let mut shared = host.shared.lock().await;
            ensure!(host.breaks.get() == self.breaks, "the connection has broken");
            *shared = shared.take().or(own.take());
            return self.ask_on(&mut shared, unit, request, patience).await;
        }
        ensure!(!std::mem::take(&mut self.is_open) || own.is_some(), "the connection has broken");
        let (turned_away, before) = (host.turned_away.get(), host.last_answer.get());
        let answer = self.ask_on(&mut own, unit, request, patience).await?;
        if own.as_ref().is_some_and(|it| Some(it.opened) < turned_away) && !host.takes_one.replace(true) {
            info!("{} takes no further connection, so its units share one", self.address);
        }
        if let Some((_, other)) =
            before.filter(|&(at, other)| other != unit && own.as_ref().is_some_and(|it| it.opened < at))
        {
            host.had_room.borrow_mut().extend([unit, other]);
        }
        host.last_answer.set(Some((Instant::now(), unit)));
        host.silent.borrow_mut().remove(&unit);
        host.last_link.replace(Rc::downgrade(&link));
        self.is_open = true;
        Ok(answer)
    }

    async fn ask_on(
        &self,
        open: &mut Option<Connection>,
        unit: u8,
        request: Request<'_>,
        patience: Duration,
    ) -> Result<Answer> {
        // Some dongles drop what comes just after a connection has begun.
        let tries =
            if open.is_none() && matches!(request, Request::ReadHoldingRegisters(..)) { 2 } else { 1 };
        let opened = open.as_ref().map_or_else(Instant::now, |it| it.opened);
        let mut modbus = match open.take() {
            Some(it) => it.modbus,
            None => connect(self.address)
                .await
                .context(NoConnection)
                .inspect_err(|_| self.on_break(unit, opened))?,
        };
        modbus.set_slave(Slave(unit));
        for _ in 0..tries {
            if let Ok(answer) = timeout(patience, modbus.call(request.clone())).await {
                let answer = answer.inspect_err(|_| self.on_break(unit, opened))?;
                *open = Some(Connection { modbus, opened });
                return Ok(answer);
            }
        }
        // A late answer would be taken for the next, so the connection goes.
        self.host.silent.borrow_mut().insert(unit);
        Err(silence(patience))
    }

    fn on_break(&self, unit: u8, opened: Instant) {
        if self.host.takes_one.get() {
            self.host.breaks.update(|it| it.wrapping_add(1));
        } else if opened.elapsed() < SHORT_LIFE && !self.host.had_room.borrow().contains(&unit) {
            self.host.turned_away.set(Some(Instant::now()));
        } else if opened.elapsed() < SHORT_LIFE && !self.host.silent.borrow().contains(&unit) {
            self.host.crowded_out.borrow_mut().insert(unit);
        }
    }
}

fn silence(patience: Duration) -> anyhow::Error {
    anyhow!("no answer within {} s", patience.as_secs())
}

async fn connect(address: &Address) -> Result<client::Context> {
    let connecting = async { anyhow::Ok(TcpStream::connect(&look_up(address).await?[..]).await?) };
    let stream = timeout(REQUEST_TIMEOUT, connecting).await.map_err(|_| silence(REQUEST_TIMEOUT))??;
    stream.set_nodelay(true)?;
    // Otherwise the kernel would go on sending a setpoint after the agent has given the connection up.
    SockRef::from(&stream).set_linger(Some(Duration::ZERO))?;
    Ok(client::tcp::attach(stream))
}
