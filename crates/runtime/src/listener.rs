//! A TCP listener from which no caller can keep the others out.
//!
//! It always accepts. A caller is a *stranger* until it has shown who it is. When every place is taken, the address
//! that has the most strangers loses its oldest.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::convert::Infallible;
use std::io;
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use nordlicht_core::lock;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;

/// After a failure, as when the process has no descriptor left.
const PAUSE: Duration = Duration::from_millis(10);

pub struct Listener {
    tcp: TcpListener,
    most_callers: usize,
    room: Arc<Mutex<Room>>,
    refused: u64,
}

#[derive(Default)]
struct Room {
    /// By origin, and then in the order of arrival. Dropping a sender turns its stranger out.
    strangers: HashMap<IpAddr, BTreeMap<u64, oneshot::Sender<Infallible>>>,
    taken: usize,
    arrivals: u64,
}

/// One caller's place. Dropping it frees the place.
pub struct Place {
    room: Arc<Mutex<Room>>,
    origin: IpAddr,
    arrival: u64,
    turned_out: oneshot::Receiver<Infallible>,
    is_known: bool,
}

impl Listener {
    /// Call it within a Tokio runtime.
    pub fn bind(address: SocketAddr, most_callers: usize) -> io::Result<Self> {
        Ok(Self { tcp: crate::listen_tcp(address)?, most_callers, room: Arc::default(), refused: 0 })
    }

    pub fn local_addr(&self) -> io::Result<SocketAddr> {
        self.tcp.local_addr()
    }

    /// The next caller that gets a place. No caller is lost if the call is cancelled.
    pub async fn accept(&mut self) -> (TcpStream, SocketAddr, Place) {
        loop {
            // Those that were accepted get their turn before newer ones can displace them.
            tokio::task::yield_now().await;
            let caller = self.tcp.accept().await;
            match caller.and_then(|(tcp, address)| Ok((tcp, address, self.place_for(address.ip())?))) {
                Ok(caller) => return caller,
                Err(error) => {
                    self.refused += 1;
                    if self.refused.is_power_of_two() {
                        tracing::warn!(refused = self.refused, "cannot take a connection: {error}");
                    }
                    tokio::time::sleep(PAUSE).await;
                }
            }
        }
    }

    fn place_for(&self, address: IpAddr) -> io::Result<Place> {
        let mut room = lock(&self.room);
        if room.taken == self.most_callers {
            let oldest = room.strangers.iter().filter_map(|(origin, strangers)| {
                Some((Reverse(strangers.len()), *strangers.first_key_value()?.0, *origin))
            });
            let (_, arrival, origin) =
                oldest.min().ok_or_else(|| io::Error::other("every place is taken"))?;
            room.remove_stranger(origin, arrival);
            room.taken -= 1;
        }
        let ((turns_out, turned_out), origin, arrival) = (oneshot::channel(), origin(address), room.arrivals);
        room.strangers.entry(origin).or_default().insert(arrival, turns_out);
        room.arrivals += 1;
        room.taken += 1;
        Ok(Place { room: self.room.clone(), origin, arrival, turned_out, is_known: false })
    }
}

/// One subscriber has 64 bits of IPv6 addresses to choose from.
fn origin(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

impl Room {
    /// False if it has gone already.
    fn remove_stranger(&mut self, origin: IpAddr, arrival: u64) -> bool {
        let Some(strangers) = self.strangers.get_mut(&origin) else { return false };
        let was_there = strangers.remove(&arrival).is_some();
        if strangers.is_empty() {
            self.strangers.remove(&origin);
        }
        was_there
    }
}

impl Place {
    /// Runs a stranger's work. None if the stranger had to give way, and the connection must be closed.
    pub async fn as_stranger<T>(&mut self, work: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            outcome = work => Some(outcome),
            _ = &mut self.turned_out => None,
        }
    }

    /// The caller has shown who it is, and keeps its place from now on. False if it has just had to give way.
    #[must_use]
    pub fn keep(&mut self) -> bool {
        self.is_known |= lock(&self.room).remove_stranger(self.origin, self.arrival);
        self.is_known
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        if self.keep() {
            lock(&self.room).taken -= 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_flood_displaces_only_its_own_strangers_and_the_known_never_give_way() {
        let listener = Listener::bind(([127, 0, 0, 1], 0).into(), 4).unwrap();
        let call = |from: &str| listener.place_for(from.parse().unwrap());
        let (mut known, mut other) = (call("2001:db8::1").unwrap(), call("10.0.0.1").unwrap());
        assert!(known.keep());
        let mut flood = Vec::from_iter((2..100).map(|host| call(&format!("2001:db8::{host}")).unwrap()));
        assert_eq!(flood[0].as_stranger(std::future::pending::<()>()).await, None);
        assert!(other.keep());
        flood.retain_mut(Place::keep);
        assert_eq!(Vec::from_iter(flood.iter().map(|it| it.arrival)), [98, 99]);
        assert!(call("10.0.0.2").is_err());
        drop(known);
        assert!(call("10.0.0.2").is_ok());
    }
}
