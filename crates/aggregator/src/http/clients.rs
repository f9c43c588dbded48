//! Every open connection, what it holds, and who has to go when something runs out.
//!
//! Rooms together have far fewer places than there are connections, so a newcomer can always displace a connection
//! that holds no place. A place or memory is taken only from a client that has stopped reading, or from a token that
//! has more than its share.

use std::collections::HashMap;
use std::convert::Infallible;
use std::hash::Hash;
use std::net::IpAddr;
use std::time::{Duration, Instant};

use tokio::sync::oneshot;

pub const MAX_CONNECTIONS: usize = 1024;
/// For replies that their clients have yet to take.
pub const MAX_UNREAD_BYTES: usize = 256 << 20;
/// A smaller reply is never refused. The number of connections bounds those.
pub const SMALL_BYTES: usize = 64 << 10;
/// A client that has taken nothing of its reply for this long gives way to any other.
const STALLED: Duration = Duration::from_secs(1);

/// A bound on one kind of request.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Room {
    pub most: usize,
    pub what: &'static str,
}

pub type ClientId = u64;
/// It resolves when the connection has to close.
pub type Eviction = oneshot::Receiver<Infallible>;

struct Client {
    address: IpAddr,
    token: u64,
    room: Option<Room>,
    /// When it connected, or last got somewhere with a reply.
    active: Instant,
    unread_bytes: usize,
    /// By then it must have taken those.
    deadline: Option<Instant>,
    _evicts_when_dropped: oneshot::Sender<Infallible>,
}

#[derive(Default)]
pub struct Clients {
    all: HashMap<ClientId, Client>,
    last_id: ClientId,
    pub evicted: u64,
}

impl Clients {
    /// Never refuses. If need be, the address with the most placeless connections loses its oldest.
    pub fn connect(&mut self, now: Instant, address: IpAddr) -> (ClientId, Eviction) {
        if self.all.len() >= MAX_CONNECTIONS {
            let placeless = |client: &Client| usize::from(client.room.is_none());
            let counts = self.sums(|client| client.address, placeless);
            self.evict_oldest(|client| client.room.is_none().then(|| counts[&client.address]));
        }
        let (sender, eviction) = oneshot::channel();
        self.last_id += 1;
        let client = Client {
            address,
            token: 0,
            room: None,
            active: now,
            unread_bytes: 0,
            deadline: None,
            _evicts_when_dropped: sender,
        };
        self.all.insert(self.last_id, client);
        (self.last_id, eviction)
    }

    pub fn disconnect(&mut self, id: ClientId) {
        self.all.remove(&id);
    }

    pub fn identify(&mut self, id: ClientId, token: u64) {
        self.change(id, |client| client.token = token);
    }

    /// A client has one place at a time, so it gives up any other.
    pub fn enter(&mut self, now: Instant, id: ClientId, room: Room) -> bool {
        self.change(id, |client| client.room = None);
        let entered = self.make_room(now, id, 1, room.most, |client| usize::from(client.room == Some(room)));
        self.change(id, |client| client.room = entered.then_some(room));
        entered
    }

    /// Whether there is memory to keep this much until the client has taken it.
    pub fn hold(&mut self, now: Instant, id: ClientId, bytes: usize, deadline: Option<Instant>) -> bool {
        // One that is larger than the cap can still be served.
        let charge = |bytes: usize| if bytes <= SMALL_BYTES { 0 } else { bytes.min(MAX_UNREAD_BYTES / 3) };
        self.change(id, |client| client.unread_bytes = 0);
        let held = charge(bytes) == 0
            || self.make_room(now, id, charge(bytes), MAX_UNREAD_BYTES, |client| charge(client.unread_bytes));
        if held {
            self.change(id, |it| (it.unread_bytes, it.deadline, it.active) = (bytes, deadline, now));
        }
        held
    }

    pub fn on_progress(&mut self, now: Instant, id: ClientId) {
        self.change(id, |client| client.active = now);
    }

    /// Its request is over.
    pub fn leave(&mut self, now: Instant, id: ClientId) {
        self.hold(now, id, 0, None);
        self.change(id, |client| client.room = None);
    }

    pub fn evict_overdue(&mut self, now: Instant) {
        while self.evict_oldest(|client| client.deadline.filter(|deadline| *deadline <= now).map(|_| 0)) {}
    }

    fn make_room(
        &mut self,
        now: Instant,
        id: ClientId,
        needed: usize,
        most: usize,
        holds: impl Fn(&Client) -> usize,
    ) -> bool {
        let Some(token) = self.all.get(&id).map(|client| client.token) else { return false };
        while self.all.values().map(&holds).sum::<usize>() + needed > most {
            let shares = self.sums(|client| client.token, &holds);
            let evicted = self.evict_oldest(|client| {
                let is_stalled = client.unread_bytes > 0 && now.duration_since(client.active) >= STALLED;
                let share = shares[&client.token];
                let gives_way = holds(client) > 0 && (is_stalled || share > shares[&token] + needed);
                gives_way.then_some(if is_stalled { usize::MAX } else { share })
            });
            if !evicted {
                return false;
            }
        }
        true
    }

    fn sums<K: Hash + Eq>(
        &self,
        key: fn(&Client) -> K,
        value: impl Fn(&Client) -> usize,
    ) -> HashMap<K, usize> {
        let mut sums = HashMap::new();
        self.all.values().for_each(|client| *sums.entry(key(client)).or_default() += value(client));
        sums
    }

    /// Among those of the highest rank. A client without a rank stays.
    fn evict_oldest(&mut self, rank: impl Fn(&Client) -> Option<usize>) -> bool {
        let ranked =
            self.all.iter().filter_map(|(id, it)| Some((std::cmp::Reverse(rank(it)?), it.active, *id)));
        let Some((.., id)) = ranked.min() else { return false };
        self.all.remove(&id);
        self.evicted += 1;
        true
    }

    fn change(&mut self, id: ClientId, change: impl FnOnce(&mut Client)) {
        self.all.get_mut(&id).map(change);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROOM: Room = Room { most: 8, what: "tests" };

    fn client(clients: &mut Clients, now: Instant, host: u8, token: u64) -> ClientId {
        let (id, _) = clients.connect(now, [10, 0, 0, host].into());
        clients.identify(id, token);
        id
    }

    #[test]
    fn a_flood_of_connections_displaces_only_its_own_placeless_ones() {
        let (mut clients, now) = (Clients::default(), Instant::now());
        let [busy, elsewhere] = [1, 2].map(|host| client(&mut clients, now, host, 0));
        assert!(clients.enter(now, busy, ROOM));
        let last = (0..2 * MAX_CONNECTIONS).map(|_| client(&mut clients, now, 1, 0)).max().unwrap();
        assert_eq!(clients.all.len(), MAX_CONNECTIONS);
        assert!([busy, elsewhere, last].iter().all(|id| clients.all.contains_key(id)));
    }

    #[test]
    fn tokens_that_compete_get_equal_shares_of_a_room() {
        let (mut clients, now) = (Clients::default(), Instant::now());
        let admitted = [1, 2, 1, 3].map(|token| {
            let mut tries = || {
                let id = client(&mut clients, now, 1, token);
                clients.enter(now, id, ROOM)
            };
            (0..20).filter(|_| tries()).count()
        });
        assert_eq!(admitted, [8, 4, 0, 2]);
    }

    #[test]
    fn unread_replies_are_bounded_and_give_way_once_they_stall() {
        let (mut clients, start, page) = (Clients::default(), Instant::now(), MAX_UNREAD_BYTES / 8);
        let ids: Vec<_> = (0..20).map(|_| client(&mut clients, start, 1, 1)).collect();
        assert_eq!(ids.iter().filter(|id| clients.hold(start, **id, page, None)).count(), 8);
        assert!(clients.hold(start, ids[19], SMALL_BYTES, Some(start + STALLED)));

        let later = start + STALLED;
        ids[1..8].iter().for_each(|id| clients.on_progress(later, *id));
        assert!(clients.hold(later, ids[8], page, None) && !clients.hold(later, ids[9], page, None));
        clients.evict_overdue(later);
        assert!(ids.iter().filter(|id| !clients.all.contains_key(id)).eq([&ids[0], &ids[19]]));
    }
}
