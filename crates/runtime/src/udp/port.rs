//! Several sockets on one address: some that receive, and any number that only send.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use nix::libc::{self, sock_filter};
use nix::sys::socket::{setsockopt, sockopt};
use socket2::{Domain, Socket, Type};

#[derive(Clone)]
pub struct Port {
    pub address: SocketAddr,
    /// They were bound first and are closed last, so they keep their places in the kernel's list.
    pub receivers: Vec<Arc<Socket>>,
    /// If there are any: the first byte of what each receiver takes. The last one takes the rest.
    pub first_bytes: &'static [u8],
}

impl Port {
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = unbound(address)?;
        setsockopt(&socket, sockopt::UdpGroSegment, &true)?;
        socket.bind(&address.into())?;
        let address = socket.local_addr()?.as_socket().expect("an IP socket has an IP address");
        Ok(Self { address, receivers: vec![Arc::new(socket)], first_bytes: &[] })
    }

    /// Call it before there is any [`Self::deaf_socket`].
    pub fn add_receiver(&mut self) -> io::Result<()> {
        let socket = self.sibling()?;
        setsockopt(&socket, sockopt::UdpGroSegment, &true)?;
        self.receivers.push(Arc::new(socket));
        self.steer()
    }

    /// A socket that has a send buffer of its own, and takes no arrivals.
    ///
    /// A send on it fails if the interface's queue refuses the datagram, which Linux otherwise calls sent. The same
    /// option brings ICMP errors, each of which may fail one later send. Their queue is kept as short as can be.
    pub fn deaf_socket(&self) -> io::Result<Socket> {
        let socket = self.sibling()?;
        socket.set_recv_buffer_size(0)?;
        setsockopt(&socket, sockopt::Ipv4RecvErr, &true)?;
        if self.address.is_ipv6() {
            setsockopt(&socket, sockopt::Ipv6RecvErr, &true)?;
        }
        self.steer()?;
        Ok(socket)
    }

    fn sibling(&self) -> io::Result<Socket> {
        let first = &self.receivers[0];
        // Set only after the first bind, so a second process on this port still fails.
        first.set_reuse_port(true)?;
        let socket = unbound(self.address)?;
        socket.set_reuse_port(true)?;
        if let Some(device) = first.device()? {
            socket.bind_device(Some(&device))?;
        }
        socket.bind(&self.address.into())?;
        Ok(socket)
    }

    /// Has the kernel hand each arrival to a receiver, picked by its first byte or by a hash of its source.
    fn steer(&self) -> io::Result<()> {
        use libc::{BPF_A, BPF_ALU, BPF_B, BPF_H, BPF_JMP, BPF_RET, BPF_W, BPF_X};
        let step = |code: u32, k: u32| sock_filter { code: code as u16, jt: 0, jf: 0, k };
        let load = |size, at| step(libc::BPF_LD | libc::BPF_ABS | size, (libc::SKF_NET_OFF + at) as u32);
        let keep = step(libc::BPF_MISC | libc::BPF_TAX, 0);
        let mut program = match self.receivers.len() as u32 {
            1 => vec![step(BPF_RET, 0)],
            count if !self.first_bytes.is_empty() => {
                let pick = |(index, &byte): (u32, &u8)| {
                    [
                        sock_filter { jf: 1, ..step(BPF_JMP | libc::BPF_JEQ, byte.into()) },
                        step(BPF_RET, index),
                    ]
                };
                let picks = (0..).zip(self.first_bytes).flat_map(pick);
                [step(libc::BPF_LD | libc::BPF_ABS | BPF_B, 0)]
                    .into_iter()
                    .chain(picks)
                    .chain([step(BPF_RET, count - 1)])
                    .collect()
            }
            count => vec![
                // Offsets count from the IP header, whose first byte tells its version.
                load(BPF_B, 0),
                sock_filter { jt: 4, ..step(BPF_JMP | libc::BPF_JGE, 0x60) },
                load(BPF_W, 12),
                keep,
                load(BPF_H, 20),
                step(BPF_JMP | libc::BPF_JA, 3),
                load(BPF_W, 20),
                keep,
                load(BPF_H, 40),
                step(BPF_ALU | libc::BPF_ADD | BPF_X, 0),
                step(BPF_ALU | libc::BPF_MUL, 0x9E37_79B1),
                step(BPF_ALU | libc::BPF_RSH, 24),
                step(BPF_ALU | libc::BPF_MUL, count),
                step(BPF_ALU | libc::BPF_RSH, 8),
                step(BPF_RET | BPF_A, 0),
            ],
        };
        let program = libc::sock_fprog { len: program.len() as u16, filter: program.as_mut_ptr() };
        Ok(setsockopt(&*self.receivers[0], sockopt::AttachReusePortCbpf, &program)?)
    }
}

fn unbound(address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM.nonblocking(), None)?;
    if address.is_ipv6() {
        socket.set_only_v6(false)?;
    }
    Ok(socket)
}
