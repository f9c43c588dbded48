//! Measures what a datagram costs its sender, through the kernel and through AF_XDP. It needs root and iproute2:
//! `cargo build --release -p nordlicht-runtime --example xdp && unshare --net target/release/examples/xdp`.
//!
//! The far end of the veth drops what it gets, so no receiver's work is counted.

use std::net::{Ipv4Addr, SocketAddr};
use std::process::Command;
use std::time::Instant;

use anyhow::{Result, ensure};
use nordlicht_runtime::{DeviceSocket, XdpConfig};

const COPIES: u32 = 500_000;
const NETWORK: &str = r#"test -z "$(ip route)"
    ip link add wan type veth peer sink; ip link set wan up; ip link set sink up; ip address add 10.8.0.1/24 dev wan
    ip neighbour add 10.8.0.2 lladdr 02:00:00:00:00:09 dev wan; ip route add default via 10.8.0.2"#;

fn main() -> Result<()> {
    ensure!(Command::new("sh").args(["-ec", NETWORK]).status()?.success(), "run it under `unshare --net`");
    let devices = (0..COPIES).map(|n| SocketAddr::from((Ipv4Addr::from_bits(0x6440_0000 + n), 4000)));
    let (devices, bind) = (Vec::from_iter(devices), || DeviceSocket::bind(([10, 8, 0, 1], 0).into()));
    let config = XdpConfig { interface: "wan".into(), queues: vec![0] };
    let sockets = [bind()?.sender()?, bind()?.with_xdp(&config)?.sender()?];
    println!("bytes  kernel ns  AF_XDP ns");
    for len in [58, 250, 500].repeat(3) {
        let datagram = vec![1; len];
        let [kernel, xdp] = sockets.each_ref().map(|socket| {
            let began = Instant::now();
            let sent: usize =
                devices.chunks(32).map(|to| socket.send_to_many(&datagram, to.iter().copied())).sum();
            assert_eq!(sent, devices.len());
            (began.elapsed() / COPIES).as_nanos()
        });
        println!("{len:5}  {kernel:9}  {xdp:9}");
    }
    Ok(())
}
