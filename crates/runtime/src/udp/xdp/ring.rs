//! An AF_XDP socket that sends Ethernet frames on one queue of an interface.

#![allow(unsafe_code)]

use std::io;
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};

use anyhow::Result;
use nix::errno::Errno;
use nix::libc;
use nix::sys::socket::{MsgFlags, send};
use xdp::slab::{Slab, StackSlab};
use xdp::socket::{SocketError, XdpSocketBuilder};
use xdp::umem::{FrameSize, UmemCfgBuilder};
use xdp::{CompletionRing, RingConfigBuilder, TxRing, Umem};

/// Half a megabyte of locked memory.
const FRAMES: u32 = 256;
/// The kernel takes no more in one call.
pub const FRAMES_PER_CALL: usize = 32;
/// A gigabit sends one call's commands in about this time.
const DRAINING: Duration = Duration::from_micros(100);
/// The kernel frees a queue a moment after the process that had it has ended.
const RELEASE: Duration = Duration::from_secs(2);

pub struct Ring {
    /// The library's own `bind` would close it after one failure.
    socket: XdpSocketBuilder,
    outgoing: TxRing,
    completed: CompletionRing,
    /// It is dropped after the socket and rings that point into it.
    frames: Umem,
}

impl Ring {
    pub fn open(interface: u32, queue: u32) -> Result<Self> {
        let frames =
            UmemCfgBuilder { frame_size: FrameSize::TwoK, frame_count: FRAMES, ..Default::default() };
        let frames = Umem::map(frames.build()?)?;
        let sizes =
            RingConfigBuilder { rx_count: 0, tx_count: FRAMES, fill_count: 1, completion_count: FRAMES };
        let mut socket = XdpSocketBuilder::new().map_err(explain)?;
        let (rings, _) = socket.build_rings(&frames, sizes.build()?).map_err(explain)?;
        bind(&socket, interface, queue).map_err(|error| explain(SocketError::Bind(error.into())))?;
        let outgoing = rings.tx_ring.expect("one was asked for");
        Ok(Self { socket, outgoing, completed: rings.completion_ring, frames })
    }

    /// Queues a frame, unless all are in use.
    pub fn push(&mut self, headers: &[u8], payload: &[u8]) -> bool {
        // SAFETY: the packet ends up in the ring or is freed, so it doesn't outlive `frames`.
        let Some(mut packet) = (unsafe { self.frames.alloc() }) else { return false };
        if packet.append(headers).and_then(|()| packet.append(payload)).is_err() {
            self.frames.free_packet(packet);
            return false;
        }
        let mut one = StackSlab::<1>::new();
        one.push_front(packet);
        // SAFETY: the packet is from this socket's `frames`, which outlive the ring.
        let queued = unsafe { self.outgoing.send(&mut one) };
        assert_eq!(queued, 1, "the ring has room for every frame");
        true
    }

    /// Hands the queued frames to the interface, and waits for a busy one until then. Says whether it took them all.
    pub fn flush(&mut self, until: Instant) -> bool {
        loop {
            let outcome = send(self.socket.as_raw_fd(), &[], MsgFlags::MSG_DONTWAIT);
            self.completed.dequeue(&mut self.frames, FRAMES as usize);
            match outcome {
                Err(Errno::EAGAIN | Errno::EBUSY | Errno::EINTR) if Instant::now() < until => {
                    std::thread::sleep(DRAINING)
                }
                outcome => return outcome.is_ok(),
            }
        }
    }
}

/// Waits for a busy queue with this one socket. The memory of a closed socket stays locked for a while, so a new socket for
/// each try would use up the limit on locked memory.
fn bind(socket: &impl AsRawFd, interface: u32, queue: u32) -> nix::Result<()> {
    let address = libc::sockaddr_xdp {
        sxdp_family: libc::AF_XDP as _,
        // Without copying, the card would receive into these frames too, and the kernel get nothing from this queue.
        sxdp_flags: libc::XDP_COPY,
        sxdp_ifindex: interface,
        sxdp_queue_id: queue,
        sxdp_shared_umem_fd: 0,
    };
    let began = Instant::now();
    loop {
        // SAFETY: the kernel reads only the bytes of `address`.
        let code = unsafe {
            libc::bind(socket.as_raw_fd(), (&raw const address).cast(), size_of_val(&address) as _)
        };
        match Errno::result(code) {
            Err(Errno::EBUSY) if began.elapsed() < RELEASE => std::thread::sleep(RELEASE / 200),
            outcome => return outcome.map(drop),
        }
    }
}

fn explain(error: SocketError) -> anyhow::Error {
    let (cause, remedy) = match error {
        SocketError::SocketCreation(cause) => {
            (cause, "it needs CAP_NET_RAW, and a kernel that allows it AF_XDP")
        }
        SocketError::Bind(cause) if cause.kind() == io::ErrorKind::ResourceBusy => {
            (cause, "another process has that queue")
        }
        SocketError::Bind(cause) => (cause, "the interface must have that queue"),
        SocketError::SetSockOpt { inner, .. }
        | SocketError::GetSockOpt { inner, .. }
        | SocketError::RingMap { inner, .. } => {
            (inner, "it must be allowed to lock 1 MB of memory for each queue")
        }
    };
    anyhow::Error::new(cause).context(remedy)
}
