//! How a tunnel learns from a relay where the cluster's gateways and relays are. It fills a datagram of its own, and is
//! neither sealed nor signed: only one who has seen the question knows its nonce.

use core::net::SocketAddr;

use crate::bytes::{Reader, Writer};

const QUESTION: u8 = 0xA0;
const ANSWER: u8 = 0xA1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ListedServer {
    pub address: SocketAddr,
    pub is_relay: bool,
}

/// Names one page of the list. Question and answer have one size, so a forged source gains nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ServerList {
    pub nonce: u64,
    pub page: u8,
}

impl ServerList {
    pub const PAGE: usize = 60;
    pub const LEN: usize = 11 + 19 * Self::PAGE;

    pub fn question(self) -> [u8; Self::LEN] {
        let mut datagram = [0; Self::LEN];
        Writer(&mut datagram).uint::<1>(QUESTION).uint::<8>(self.nonce).uint::<1>(self.page);
        datagram
    }

    #[inline]
    pub fn parse_question(datagram: &[u8]) -> Option<Self> {
        let [QUESTION, rest @ ..] = datagram.as_array::<{ Self::LEN }>()? else { return None };
        let mut reader = Reader(rest);
        Some(Self { nonce: reader.uint::<8>(), page: reader.uint::<1>() as u8 })
    }

    pub fn answer(self, all: impl Iterator<Item = ListedServer>) -> [u8; Self::LEN] {
        let (mut datagram, mut count) = (self.question(), 0);
        let mut writer = Writer(&mut datagram[11..]);
        for server in all.skip(usize::from(self.page) * Self::PAGE).take(Self::PAGE) {
            writer.address(server.address).uint::<1>(u8::from(server.is_relay));
            count += 1;
        }
        (datagram[0], datagram[10]) = (ANSWER, count);
        datagram
    }

    /// Nothing, unless it answers a question that had this nonce.
    pub fn parse_answer(datagram: &[u8], nonce: u64) -> Option<impl Iterator<Item = ListedServer>> {
        let [ANSWER, rest @ ..] = datagram.as_array::<{ Self::LEN }>()? else { return None };
        let servers = rest[10..].chunks(19).take(rest[9].into()).map(Reader);
        (Reader(rest).uint::<8>() == nonce).then(|| {
            servers.map(|mut it| ListedServer { address: it.address(), is_relay: it.uint::<1>() == 1 })
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_list_comes_whole_and_only_to_the_one_who_asked() {
        let all = || {
            (0..100).map(|port| ListedServer { address: ([192, 0, 2, 1], port).into(), is_relay: port > 90 })
        };
        let ask = |page| {
            ServerList::parse_question(&ServerList { nonce: 7, page }.question()).unwrap().answer(all())
        };
        let pages = [0, 1, 2].map(ask);
        assert!(pages.iter().flat_map(|it| ServerList::parse_answer(it, 7).unwrap()).eq(all()));
        assert!(ServerList::parse_answer(&pages[0], 8).is_none());
        assert_eq!(
            ServerList::parse_question(&pages[0]),
            None,
            "two relays would answer each other for good"
        );
    }
}
