//! Where a tunnel forwards to. Anyone may connect, so that is only the servers of its file, and those that their relays name.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use nordlicht_wire::{ListedServer, ServerList};
use tokio::net::UdpSocket;
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use crate::open_socket;

const ASK_EVERY: Duration = Duration::from_secs(1);
/// A port that is this old is given up when no relay answers, since a NAT may keep a dead path for it.
const PORT_LIFE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Servers {
    pub of_file: Vec<SocketAddr>,
    /// By any relay that answered in the last round in which one did.
    named: BTreeSet<ListedServer>,
}

impl Servers {
    pub fn contains(&self, address: SocketAddr) -> bool {
        let address = SocketAddr::new(address.ip().to_canonical(), address.port());
        self.of_file.contains(&address) || [false, true].into_iter().any(|it| self.is_named(address, it))
    }

    fn is_named(&self, address: SocketAddr, is_relay: bool) -> bool {
        self.named.contains(&ListedServer { address, is_relay })
    }

    /// The file doesn't say which are relays.
    fn all_but_gateways(&self) -> BTreeSet<SocketAddr> {
        let all = self.of_file.iter().copied().chain(self.named.iter().map(|it| it.address));
        all.filter(|&it| !self.is_named(it, false)).collect()
    }
}

pub async fn keep_asking(mut socket: UdpSocket, servers: watch::Sender<Servers>) {
    let mut datagram = [0; ServerList::LEN];
    let mut opened = Instant::now();
    loop {
        let (nonce, end) = (u64::from_le_bytes(nordlicht_runtime::random()), Instant::now() + ASK_EVERY);
        let relays = servers.borrow().all_but_gateways();
        let last_page = servers.borrow().named.len() / ServerList::PAGE;
        for page in 0..=last_page as u8 {
            for relay in &relays {
                _ = socket.send_to(&ServerList { nonce, page }.question(), relay).await;
            }
        }
        let mut named = BTreeSet::new();
        while let Ok(received) = timeout_at(end, socket.recv(&mut datagram)).await {
            let answer = ServerList::parse_answer(&datagram[..received.unwrap_or(0)], nonce);
            named.extend(answer.into_iter().flatten());
            servers.send_modify(|it| it.named.extend(&named));
        }
        if !named.is_empty() {
            servers.send_modify(|it| it.named = named);
        } else if Instant::now() >= opened + PORT_LIFE
            && let Ok(new) = open_socket()
        {
            (socket, opened) = (new, Instant::now());
        }
    }
}
