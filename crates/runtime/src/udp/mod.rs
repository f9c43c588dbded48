//! UDP in batches.

mod batch;
mod outlet;
mod port;
mod steering;
mod sys;
mod xdp;

use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::Context;
pub use batch::{RecvBatch, SendBatch, Taken};
use nix::libc;
use nix::sys::socket::{setsockopt, sockopt};
use nordlicht_core::message::member::Report;

use self::outlet::{Outlet, Room};
use self::port::Port;
use self::steering::Steering;
use self::sys::Run;
use self::xdp::Xdp;
pub use self::xdp::XdpConfig;
use crate::counters::{add_to, counters};
use crate::drill::Drill;

/// The kernel caps it at `net.core.rmem_max` and `wmem_max`.
const BUFFER_BYTES: usize = 32 << 20;
const DIVIDED_BUFFER_BYTES: usize = 64 << 20;
const SPARE_BUFFER_BYTES: usize = 4 << 20;
/// How long one send waits for a busy interface before it drops the rest.
const BUSY_INTERFACE_TIMEOUT: Duration = Duration::from_millis(2);
/// Under 200 small datagrams. An interface's queue, of 1,000 by default, drops what it can't hold.
/// A buffer that fills first makes the sender wait instead.
const SENDER_BUFFER_BYTES: usize = 64 << 10;
const SENDER_PATIENCE: Duration = Duration::from_millis(100);
/// How often one datagram may fail for an ICMP error about another.
const MOST_COMPLAINTS: u32 = 64;

counters!(Counters {
    datagrams_received,
    datagrams_sent,
    /// A part of those.
    datagrams_sent_by_xdp,
    /// The send buffer stayed full.
    datagrams_dropped_send_buffer,
    /// The interface's queue refused them. Only a [`DeviceSocket::sender`] and the urgent lane are told of that.
    datagrams_dropped_interface_queue,
    /// The kernel refused the destination or the size.
    datagrams_dropped_unsendable,
    /// A send buffer was full of datagrams that did not leave, for dead neighbours or behind other traffic.
    send_buffers_replaced,
});

/// A UDP socket that moves many datagrams in one system call. Clones share it.
#[derive(Clone)]
pub struct DeviceSocket {
    port: Arc<Port>,
    outlet: Arc<Outlet>,
    xdp: Option<Xdp>,
    shared: Arc<Shared>,
    drill: Option<Arc<Drill>>,
}

/// Common to a socket and its senders.
struct Shared {
    /// Cleared when the network device turns out not to segment.
    segments: AtomicBool,
    /// `net.core.rmem_max` allows less than was asked for.
    is_buffer_capped: bool,
    counters: Counters,
}

impl DeviceSocket {
    /// `[::]` serves IPv4 too.
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let port = Port::bind(address)?;
        port.receivers[0].set_recv_buffer_size(BUFFER_BYTES)?;
        let outlet = Outlet::new(port.receivers[0].clone(), BUFFER_BYTES, BUSY_INTERFACE_TIMEOUT)?;
        // The kernel reports twice what it has granted.
        let is_buffer_capped = port.receivers[0].recv_buffer_size()? / 2 < BUFFER_BYTES;
        let shared =
            Shared { segments: AtomicBool::new(true), is_buffer_capped, counters: Counters::default() };
        Ok(Self {
            port: Arc::new(port),
            outlet: Arc::new(outlet),
            xdp: None,
            shared: Arc::new(shared),
            drill: None,
        })
    }

    /// Receives through `count` sockets, among which the kernel divides the sources. Each has a buffer of its own
    /// and a like share of every batch, so a stall loses less, and one flooding source fills only one buffer.
    ///
    /// Call it before anything is sent, and wait on [`Self::fds`].
    pub fn divided(mut self, count: usize) -> io::Result<Self> {
        let port = Arc::make_mut(&mut self.port);
        (1..count).try_for_each(|_| port.add_receiver())?;
        port.receivers.iter().try_for_each(|it| it.set_recv_buffer_size(DIVIDED_BUFFER_BYTES / count))?;
        Ok(self)
    }

    /// Adds a last part to those of [`Self::divided`], for what comes from a [`SendBatch::of_lower_effort`]. A reader
    /// that has no time for that part leaves the shedding to the kernel.
    pub fn with_spare_part(mut self) -> io::Result<Self> {
        let port = Arc::make_mut(&mut self.port);
        port.steering = Steering::SourceOrMark;
        port.add_receiver()?;
        port.receivers[port.receivers.len() - 1].set_recv_buffer_size(SPARE_BUFFER_BYTES)?;
        Ok(self)
    }

    /// [`Self::divided`] by the datagrams' first byte: a socket for each of these, and a last one for the rest. It is
    /// [`Self::stamped`] too.
    pub fn sorted(self, first_bytes: &'static [u8]) -> io::Result<Self> {
        // The kernel would sort a merged burst by its first datagram alone.
        setsockopt(&self.as_fd(), sockopt::UdpGroSegment, &false)?;
        self.sorted_in_bursts(first_bytes)?.stamped()
    }

    /// Has the kernel note each arrival's time, for [`RecvBatch::iter_with_age`]. Call it once all parts are there.
    pub fn stamped(self) -> io::Result<Self> {
        self.fds().try_for_each(|socket| setsockopt(&socket, sockopt::ReceiveTimestamp, &true))?;
        Ok(self)
    }

    /// [`Self::sorted`] without times, and with bursts left merged. A burst goes by its first datagram.
    pub(crate) fn sorted_in_bursts(mut self, first_bytes: &'static [u8]) -> io::Result<Self> {
        Arc::make_mut(&mut self.port).steering = Steering::FirstByte(first_bytes);
        self.divided(first_bytes.len() + 1)
    }

    pub fn fds(&self) -> impl Iterator<Item = BorrowedFd<'_>> {
        self.port.receivers.iter().map(|socket| socket.as_fd())
    }

    /// The same address, with a small send buffer of its own. Threads that share one fight over its accounting.
    pub fn sender(&self) -> io::Result<Self> {
        let outlet = Outlet::new(Arc::new(self.port.deaf_socket()?), SENDER_BUFFER_BYTES, SENDER_PATIENCE)?;
        let xdp = self.xdp.as_ref().map(Xdp::for_another_thread);
        Ok(Self { outlet: Arc::new(outlet), xdp, ..self.clone() })
    }

    /// Sends what it can through AF_XDP.
    pub fn with_xdp(self, config: &XdpConfig) -> anyhow::Result<Self> {
        let cannot =
            || format!("cannot send through AF_XDP on {}; mend that, or remove `xdp`", config.interface);
        Ok(Self { xdp: Some(Xdp::open(config, self.local_addr()).with_context(cannot)?), ..self })
    }

    /// Makes [`RecvBatch::iter_with_local_ip`] tell the address that each IPv4 datagram was sent to. So one
    /// socket on `0.0.0.0` can stand for many hosts in 127.0.0.0/8.
    pub fn with_local_ips(self) -> io::Result<Self> {
        setsockopt(&self.as_fd(), sockopt::Ipv4PacketInfo, &true)?;
        Ok(self)
    }

    /// Keeps a socket on `0.0.0.0` from sending or receiving on any interface but loopback.
    pub fn loopback_only(self) -> io::Result<Self> {
        self.port.receivers[0].bind_device(Some(b"lo"))?;
        Ok(self)
    }

    pub(crate) fn under_drill(self, drill: Option<Arc<Drill>>) -> Self {
        Self { drill, ..self }
    }

    /// A send never waits.
    pub(crate) fn impatient(self) -> io::Result<Self> {
        let outlet = Outlet::new(Arc::new(self.port.deaf_socket()?), BUFFER_BYTES, Duration::ZERO)?;
        Ok(Self { outlet: Arc::new(outlet), ..self })
    }

    pub fn local_addr(&self) -> SocketAddr {
        self.port.address
    }

    /// Replaces the batch's contents with what has arrived, and returns how many datagrams that is.
    /// Never blocks.
    pub fn recv(&self, batch: &mut RecvBatch) -> usize {
        batch.fill(self.fds(), self.port.receivers.len());
        self.on_received(batch)
    }

    /// [`Self::recv`] from one of the sockets into which it is [`Self::divided`].
    pub fn recv_part(&self, part: usize, batch: &mut RecvBatch) -> usize {
        batch.fill(self.fds().nth(part).into_iter(), 1);
        self.on_received(batch)
    }

    /// [`Self::recv`] from these parts, each only if those before it are empty, until it has about `most_bytes`.
    /// `on_taken` learns what has come from which.
    pub fn recv_in_order(
        &self,
        parts: &[usize],
        (batch, most_bytes): (&mut RecvBatch, usize),
        on_taken: impl FnMut(usize, Taken),
    ) -> usize {
        let sockets = parts.iter().map(|&part| (part, self.port.receivers[part].as_fd()));
        batch.fill_in_order(sockets, most_bytes, on_taken);
        self.on_received(batch)
    }

    fn on_received(&self, batch: &mut RecvBatch) -> usize {
        if let Some(drill) = &self.drill {
            drill.cut_received(self, batch);
        }
        let count = batch.len();
        self.shared.counters.datagrams_received.add(count);
        count
    }

    /// Sends and empties the batch, and returns how many datagrams the kernel took.
    pub fn send(&self, batch: &mut SendBatch) -> usize {
        let sent = self.send_runs(&batch.runs());
        batch.clear();
        sent
    }

    /// True if the kernel took it.
    pub fn send_to(&self, to: SocketAddr, datagram: &[u8]) -> bool {
        self.send_runs(&[Run::single(to, datagram)]) == 1
    }

    /// Sends the same bytes to each address, in order, and returns how many the kernel took.
    pub fn send_to_many(&self, datagram: &[u8], addresses: impl IntoIterator<Item = SocketAddr>) -> usize {
        self.send_runs(&addresses.into_iter().map(|to| Run::single(to, datagram)).collect::<Vec<_>>())
    }

    /// Arrivals that found the receive buffer full. Datagrams that arrived coalesced count as one.
    pub fn kernel_drops(&self) -> u64 {
        self.fds().map(sys::drops).sum()
    }

    /// [`Self::kernel_drops`] for one of the sockets into which it is [`Self::divided`].
    pub fn kernel_drops_of(&self, part: usize) -> u64 {
        self.fds().nth(part).map_or(0, sys::drops)
    }

    /// The bytes of kernel memory that may wait in one socket to be read.
    pub fn receive_buffer(&self) -> io::Result<usize> {
        self.port.receivers[0].recv_buffer_size()
    }

    pub fn add_counters(&self, report: &mut Report) {
        self.add_counters_as("device", report);
        report.gauges.insert("device_buffer_capped".to_owned(), self.shared.is_buffer_capped.into());
    }

    pub(crate) fn add_counters_as(&self, prefix: &str, report: &mut Report) {
        self.shared.counters.add_to(report, prefix);
        let mut drops = Vec::from_iter(self.fds().map(sys::drops));
        if let Some(spare) = drops.pop_if(|_| self.port.steering == Steering::SourceOrMark) {
            add_to(report, prefix, "datagrams_dropped_lower_effort", spare);
        }
        add_to(report, prefix, "datagrams_dropped_receive_buffer", drops.iter().sum());
    }

    fn send_runs(&self, runs: &[Run]) -> usize {
        if self.drill.as_ref().is_some_and(|drill| {
            drill.cut_sent(self, runs.iter().flat_map(Run::split).map(|run| (run.to, run.bytes)))
        }) {
            return runs.iter().map(Run::count).sum();
        }
        let Some(xdp) = &self.xdp else { return self.send_by_kernel(runs) };
        let left = xdp.send(runs, self.outlet.patience);
        let sent = runs.len() - left.len();
        self.shared.counters.datagrams_sent.add(sent);
        self.shared.counters.datagrams_sent_by_xdp.add(sent);
        sent + self.send_by_kernel(&left)
    }

    fn send_by_kernel(&self, runs: &[Run]) -> usize {
        if self.shared.segments.load(Ordering::Relaxed) {
            self.transmit(runs)
        } else {
            self.transmit_singly(runs)
        }
    }

    fn transmit_singly(&self, runs: &[Run]) -> usize {
        self.transmit(&runs.iter().flat_map(Run::split).collect::<Vec<_>>())
    }

    /// `sendmmsg` stops at the first run that fails, and tells why only when that run comes first.
    fn transmit(&self, mut runs: &[Run]) -> usize {
        let counters = &self.shared.counters;
        let (mut sent, mut patience) = (0, self.outlet.patience);
        // The runs that were left at the last failure, and the failures of the first of them.
        let mut failing = (0, 0);
        while let [first, rest @ ..] = runs {
            let socket = self.outlet.socket();
            let mut may_be_anothers = || {
                failing = (runs.len(), if failing.0 == runs.len() { failing.1 + 1 } else { 1 });
                failing.1 <= MOST_COMPLAINTS && (sys::take_complaint(socket.as_fd()) || failing.1 == 1)
            };
            match sys::send(socket.as_fd(), runs).map_err(|error| error.raw_os_error()) {
                Ok(taken) => {
                    let count = runs[..taken].iter().map(Run::count).sum();
                    counters.datagrams_sent.add(count);
                    sent += count;
                    runs = &runs[taken..];
                }
                Err(Some(libc::EINTR)) => {}
                Err(Some(libc::EAGAIN)) => match self.outlet.make_room(&self.port, &mut patience) {
                    Room::Drained => {}
                    Room::Replaced => counters.send_buffers_replaced.add(1),
                    Room::None => {
                        counters.datagrams_dropped_send_buffer.add(runs.iter().map(Run::count).sum());
                        break;
                    }
                },
                Err(Some(libc::ENOBUFS)) => {
                    if !self.outlet.await_queue(&mut patience) {
                        counters.datagrams_dropped_interface_queue.add(first.count());
                        runs = rest;
                    }
                }
                // An ICMP error about an earlier datagram fails the next send, whoever that is for.
                Err(_) if may_be_anothers() => {}
                // The device can't segment, or this path's MTU is below the segment size.
                Err(Some(code @ (libc::EIO | libc::EINVAL | libc::EMSGSIZE))) if first.count() > 1 => {
                    if code == libc::EIO {
                        self.shared.segments.store(false, Ordering::Relaxed);
                    }
                    sent += self.transmit_singly(&runs[..1]);
                    runs = rest;
                }
                Err(_) => {
                    counters.datagrams_dropped_unsendable.add(first.count());
                    runs = rest;
                }
            }
        }
        sent
    }
}

impl AsFd for DeviceSocket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.port.receivers[0].as_fd()
    }
}

impl std::os::fd::AsRawFd for DeviceSocket {
    fn as_raw_fd(&self) -> std::os::fd::RawFd {
        self.port.receivers[0].as_raw_fd()
    }
}
