//! Several sockets on one address: some that receive, and any number that only send.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use nix::libc;
use nix::sys::socket::{getsockopt, setsockopt, sockopt};
use socket2::{Domain, Socket, Type};

use super::steering::Steering;

#[derive(Clone)]
pub struct Port {
    pub address: SocketAddr,
    /// They were bound first and are closed last, so they keep their places in the kernel's list.
    pub receivers: Vec<Arc<Socket>>,
    pub steering: Steering,
}

impl Port {
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = unbound(address)?;
        setsockopt(&socket, sockopt::UdpGroSegment, &true)?;
        socket.bind(&address.into())?;
        let address = socket.local_addr()?.as_socket().expect("an IP socket has an IP address");
        Ok(Self { address, receivers: vec![Arc::new(socket)], steering: Steering::Source })
    }

    /// Call it before there is any [`Self::deaf_socket`].
    pub fn add_receiver(&mut self) -> io::Result<()> {
        self.receivers.push(Arc::new(self.sibling()?));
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
        // Linux asks a socket that it picks by hash whether to merge a burst, so even a deaf one must answer as the others.
        setsockopt(&socket, sockopt::UdpGroSegment, &getsockopt(&**first, sockopt::UdpGroSegment)?)?;
        if let Some(device) = first.device()? {
            socket.bind_device(Some(&device))?;
        }
        socket.bind(&self.address.into())?;
        Ok(socket)
    }

    /// Has the kernel hand each arrival to the receiver that the port's [`Steering`] picks.
    fn steer(&self) -> io::Result<()> {
        let mut program = self.steering.program(self.receivers.len() as u32);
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
