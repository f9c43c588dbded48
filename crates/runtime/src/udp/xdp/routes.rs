//! Which Ethernet address a datagram goes to, by the kernel's own tables of IPv4 routes and neighbours.

use std::cmp::Reverse;
use std::net::Ipv4Addr;
use std::{fs, io};

use rustc_hash::FxHashMap;

pub type Mac = [u8; 6];

struct Route {
    network: Ipv4Addr,
    mask: Ipv4Addr,
    metric: u32,
    /// `None` if it leaves by another interface. Unspecified if its hosts are neighbours.
    router: Option<Ipv4Addr>,
}

/// A copy of the main table, as far as it concerns one interface.
#[derive(Default)]
pub struct Routes {
    /// In the order in which they are tried.
    routes: Vec<Route>,
    neighbours: FxHashMap<Ipv4Addr, Mac>,
}

impl Routes {
    pub fn read(interface: &str) -> io::Result<Self> {
        let table = |name| fs::read_to_string(format!("/proc/self/net/{name}"));
        Ok(Self::parse(interface, &table("route")?, &table("arp")?))
    }

    fn parse(interface: &str, routes: &str, neighbours: &str) -> Self {
        let ip = |hex: &str| Some(Ipv4Addr::from(u32::from_str_radix(hex, 16).ok()?.to_ne_bytes()));
        let route = |line: &str| {
            let [name, network, router, _, _, _, metric, mask, ..] =
                Vec::from_iter(line.split_whitespace())[..]
            else {
                return None;
            };
            let router = ip(router).filter(|_| name == interface);
            Some(Route { network: ip(network)?, mask: ip(mask)?, metric: metric.parse().ok()?, router })
        };
        let neighbour = |line: &str| {
            let [ip, _, flags, mac, _, name] = Vec::from_iter(line.split_whitespace())[..] else {
                return None;
            };
            let mac = hex::decode(mac.replace(':', "")).ok()?.try_into().ok()?;
            (name == interface && flags != "0x0").then_some((ip.parse().ok()?, mac))
        };
        let mut routes = Vec::from_iter(routes.lines().filter_map(route));
        routes.sort_by_key(|route| (Reverse(route.mask), route.metric));
        Self { routes, neighbours: neighbours.lines().filter_map(neighbour).collect() }
    }

    /// `None` if the way there is through another interface, or by a neighbour that the kernel has yet to ask for.
    pub fn next_hop(&self, to: Ipv4Addr) -> Option<Mac> {
        let router = self.routes.iter().find(|route| to & route.mask == route.network)?.router?;
        self.neighbours.get(if router.is_unspecified() { &to } else { &router }).copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_longest_route_decides_and_only_a_known_neighbour_on_this_interface_is_a_next_hop() {
        let routes = "Iface Destination Gateway Flags RefCnt Use Metric Mask MTU Window IRTT
            eth1 00000000 0100090A 0003 0 0 200 00000000 0 0 0
            eth0 00000000 0100080A 0003 0 0 100 00000000 0 0 0
            eth0 0000080A 00000000 0001 0 0 0 00FFFFFF 0 0 0
            vpn0 000010AC 00000000 0001 0 0 0 0000FFFF 0 0 0";
        let neighbours = "IP address HW type Flags HW address Mask Device
            10.8.0.1 0x1 0x2 02:00:00:00:00:01 * eth0
            10.8.0.7 0x1 0x6 02:00:00:00:00:07 * eth0
            10.8.0.8 0x1 0x0 00:00:00:00:00:00 * eth0
            10.8.0.9 0x1 0x2 02:00:00:00:00:09 * eth1";
        let routes = Routes::parse("eth0", routes, neighbours);
        let hops = ["192.0.2.1", "10.8.0.7", "10.8.0.8", "10.8.0.9", "172.16.0.1"]
            .map(|to| routes.next_hop(to.parse().unwrap()).map(|mac| mac[5]));
        assert_eq!(hops, [Some(1), Some(7), None, None, None]);
    }
}
