//! The client's TCP connections, each of which ends by itself once its path has died.
//!
//! A firewall or NAT that loses its state drops a connection's packets without a word, while new connections work. So only
//! a probe on the very connection tells a dead one from a slow answer. The kernel sends those probes, and `ureq` has no
//! setting for them.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpStream};
use std::sync::Arc;
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use ureq::config::Config;
use ureq::unversioned::resolver::DefaultResolver;
use ureq::unversioned::transport::{
    Buffers, ConnectionDetails, Connector, LazyBuffers, NextTimeout, RustlsConnector, ShutdownHandle,
    Transport,
};
use ureq::{Agent, Error};

use crate::failover::LAST_WAIT;

/// The shortest that Linux allows.
const PROBE_EVERY: Duration = Duration::from_secs(1);

/// An agent with no connection yet.
pub fn new_agent(config: Config) -> Agent {
    Agent::with_parts(config, Dialler.chain(RustlsConnector::default()), DefaultResolver::default())
}

#[derive(Debug)]
struct Dialler;

impl Connector for Dialler {
    type Out = Connection;

    fn connect(&self, details: &ConnectionDetails, _: Option<()>) -> Result<Option<Connection>, Error> {
        let patience = details.timeout.not_zero().map_or(LAST_WAIT, |patience| *patience);
        let stream = connect_to_any(&details.addrs, patience)?;
        stream.set_nodelay(true)?;
        let socket = SockRef::from(&stream);
        socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(PROBE_EVERY).with_interval(PROBE_EVERY))?;
        socket.set_tcp_user_timeout(Some(LAST_WAIT))?;
        let stream = Arc::new(Stream(stream));
        (details.register_shutdown)(Arc::<Stream>::downgrade(&stream))?;
        let buffers =
            LazyBuffers::new(details.config.input_buffer_size(), details.config.output_buffer_size());
        Ok(Some(Connection { stream, buffers }))
    }
}

/// Each of a name's addresses may take half of the time that is left, and the last one all of it.
fn connect_to_any(addresses: &[SocketAddr], mut patience: Duration) -> io::Result<TcpStream> {
    let (last, others) = addresses.split_last().ok_or(ErrorKind::AddrNotAvailable)?;
    for address in others {
        match TcpStream::connect_timeout(address, patience / 2) {
            Ok(stream) => return Ok(stream),
            Err(error) if error.kind() == ErrorKind::TimedOut => patience /= 2,
            Err(_) => {}
        }
    }
    TcpStream::connect_timeout(last, patience)
}

#[derive(Debug)]
struct Stream(TcpStream);

impl ShutdownHandle for Stream {
    fn shutdown(&self) {
        _ = self.0.shutdown(Shutdown::Both);
    }
}

#[derive(Debug)]
struct Connection {
    stream: Arc<Stream>,
    buffers: LazyBuffers,
}

impl Transport for Connection {
    fn buffers(&mut self) -> &mut dyn Buffers {
        &mut self.buffers
    }

    fn transmit_output(&mut self, amount: usize, timeout: NextTimeout) -> Result<(), Error> {
        let mut stream = &self.stream.0;
        stream.set_write_timeout(timeout.not_zero().map(|left| *left))?;
        stream.write_all(&self.buffers.output()[..amount]).map_err(|error| explain(error, timeout))
    }

    fn await_input(&mut self, timeout: NextTimeout) -> Result<bool, Error> {
        let mut stream = &self.stream.0;
        stream.set_read_timeout(timeout.not_zero().map(|left| *left))?;
        loop {
            match stream.read(self.buffers.input_append_buf()) {
                Ok(amount) => {
                    self.buffers.input_appended(amount);
                    return Ok(amount > 0);
                }
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return Err(explain(error, timeout)),
            }
        }
    }

    /// An idle connection has nothing to read: no bytes, no end and no error.
    fn is_open(&mut self) -> bool {
        let stream = &self.stream.0;
        let peeked = stream.set_nonblocking(true).and_then(|()| stream.peek(&mut [0]));
        peeked.is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
            && stream.set_nonblocking(false).is_ok()
    }
}

fn explain(error: io::Error, timeout: NextTimeout) -> Error {
    match error.kind() {
        ErrorKind::WouldBlock => Error::Timeout(timeout.reason),
        ErrorKind::TimedOut => io::Error::new(ErrorKind::TimedOut, "the connection has died").into(),
        _ => error.into(),
    }
}
