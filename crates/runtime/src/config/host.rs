//! Host names in a cluster file. They are resolved when it is read, and every file that is made from it has addresses.
//!
//! So no running node depends on a name server, and none can be moved by one.

use std::collections::BTreeSet;
use std::net::{SocketAddr, ToSocketAddrs};

use serde::de::Error;
use serde::{Deserialize, Deserializer};

pub fn address<'de, D: Deserializer<'de>>(deserializer: D) -> Result<SocketAddr, D::Error> {
    let found = String::deserialize(deserializer)?.to_socket_addrs().map_err(|error| {
        D::Error::custom(format!(
            "write an IP address or a known host, and a port, such as \"10.0.1.11:7000\" ({error})"
        ))
    })?;
    only(found.collect()).map_err(D::Error::custom)
}

pub fn some_address<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<SocketAddr>, D::Error> {
    address(deserializer).map(Some)
}

/// Of a host that has both kinds, the one of IPv4.
fn only(found: BTreeSet<SocketAddr>) -> Result<SocketAddr, String> {
    let has_ipv4 = found.iter().any(SocketAddr::is_ipv4);
    match Vec::from_iter(found.into_iter().filter(|it| it.is_ipv4() == has_ipv4))[..] {
        [address] => Ok(address),
        ref all => Err(format!("that host has the addresses {all:?}; write one of them")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_host_with_several_addresses_of_one_kind_is_refused() {
        let [first, second, ipv6] = ["10.0.0.1:7", "10.0.0.2:7", "[fd00::1]:7"].map(|it| it.parse().unwrap());
        assert_eq!([only([ipv6, first].into()), only([ipv6].into())], [Ok(first), Ok(ipv6)]);
        assert!(only([first, second].into()).unwrap_err().contains("10.0.0.2:7"));
    }
}
