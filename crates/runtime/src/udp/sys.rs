//! The system calls under [`super::DeviceSocket`].
//!
//! nix's `sendmmsg` gives every message the same control data, and so the same segment size.

#![allow(unsafe_code)]

use std::io;
use std::mem::{MaybeUninit, size_of};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV6};
use std::os::fd::{AsRawFd, BorrowedFd};
use std::ptr;

use nix::libc;
use nix::sys::socket::{MsgFlags, recv};

/// Messages in one system call. Their headers live on the stack.
pub const PER_CALL: usize = 64;
/// The traffic class of what may be dropped first: "lower effort", of RFC 8622.
pub const LOWER_EFFORT: u8 = 1 << 2;

/// Datagrams to one address, end to end. All but the last are `segment` bytes long.
#[derive(Clone, Copy)]
pub struct Run<'a> {
    /// Unspecified leaves the choice to the kernel.
    pub source: Ipv4Addr,
    pub to: SocketAddr,
    pub bytes: &'a [u8],
    pub segment: usize,
    pub is_lower_effort: bool,
}

impl<'a> Run<'a> {
    pub fn single(to: SocketAddr, bytes: &'a [u8]) -> Self {
        Self { source: Ipv4Addr::UNSPECIFIED, to, bytes, segment: bytes.len(), is_lower_effort: false }
    }

    pub fn count(&self) -> usize {
        if self.bytes.len() == self.segment { 1 } else { self.bytes.len().div_ceil(self.segment) }
    }

    /// A run for each datagram.
    pub fn split(&self) -> impl Iterator<Item = Run<'a>> + use<'a> {
        let run = *self;
        self.bytes.chunks(self.segment.max(1)).map(move |bytes| Run { bytes, segment: bytes.len(), ..run })
    }
}

#[repr(C)]
#[derive(Clone, Copy)]
union Address {
    v4: libc::sockaddr_in,
    v6: libc::sockaddr_in6,
}

/// What one message's header points to.
struct Parts {
    address: Address,
    buffer: libc::iovec,
    /// Room for a segment size, a local address and a traffic class, aligned as a `cmsghdr` is.
    control: [u64; 10],
}

/// Zeroes `place`, and returns a header that points at it and at the buffer.
fn prepare(
    place: &mut MaybeUninit<Parts>,
    buffer: *mut u8,
    len: usize,
    to: Option<SocketAddr>,
) -> libc::mmsghdr {
    *place = MaybeUninit::zeroed();
    // SAFETY: these are C structs and integers, for which zeroes are valid.
    let (parts, mut header) = unsafe { (place.assume_init_mut(), std::mem::zeroed::<libc::mmsghdr>()) };
    parts.buffer = libc::iovec { iov_base: buffer.cast(), iov_len: len };
    if let Some(to) = to {
        write_address(&mut parts.address, to);
    }
    header.msg_hdr.msg_name = (&raw mut parts.address).cast();
    header.msg_hdr.msg_namelen = size_of::<Address>() as _;
    header.msg_hdr.msg_iov = &raw mut parts.buffer;
    header.msg_hdr.msg_iovlen = 1;
    header.msg_hdr.msg_control = (&raw mut parts.control).cast();
    header.msg_hdr.msg_controllen = if to.is_some() { 0 } else { size_of_val(&parts.control) as _ };
    header
}

/// # Safety
/// The header must come from [`prepare`] for sending, and its parts must be alive and have room left.
unsafe fn add_control<T>(header: &mut libc::msghdr, level: libc::c_int, kind: libc::c_int, data: T) {
    // SAFETY: the used length is a multiple of the alignment, and the caller vouches for the room.
    unsafe {
        let control = header.msg_control.byte_add(header.msg_controllen as _).cast::<libc::cmsghdr>();
        (*control).cmsg_len = libc::CMSG_LEN(size_of::<T>() as _) as _;
        ((*control).cmsg_level, (*control).cmsg_type) = (level, kind);
        libc::CMSG_DATA(control).cast::<T>().write_unaligned(data);
        header.msg_controllen =
            (header.msg_controllen as libc::c_uint + libc::CMSG_SPACE(size_of::<T>() as _)) as _;
    }
}

/// Sends a prefix of the runs, and returns its length.
pub fn send(socket: BorrowedFd, runs: &[Run]) -> io::Result<usize> {
    let mut all_parts = [const { MaybeUninit::<Parts>::uninit() }; PER_CALL];
    let mut headers = [MaybeUninit::<libc::mmsghdr>::uninit(); PER_CALL];
    for ((run, place), slot) in runs.iter().zip(&mut all_parts).zip(&mut headers) {
        let header = slot.write(prepare(place, run.bytes.as_ptr().cast_mut(), run.bytes.len(), Some(run.to)));
        if run.bytes.len() > run.segment {
            // SAFETY: the header is fresh, and this takes 24 of its 80 bytes.
            unsafe { add_control(&mut header.msg_hdr, libc::SOL_UDP, libc::UDP_SEGMENT, run.segment as u16) };
        }
        if !run.source.is_unspecified() {
            let source = libc::in_addr { s_addr: u32::from_ne_bytes(run.source.octets()) };
            let info = libc::in_pktinfo { ipi_ifindex: 0, ipi_spec_dst: source, ipi_addr: source };
            // SAFETY: this takes another 32.
            unsafe { add_control(&mut header.msg_hdr, libc::SOL_IP, libc::IP_PKTINFO, info) };
        }
        if run.is_lower_effort {
            let (level, kind) = match run.to.ip().to_canonical() {
                IpAddr::V4(_) => (libc::SOL_IP, libc::IP_TOS),
                IpAddr::V6(_) => (libc::SOL_IPV6, libc::IPV6_TCLASS),
            };
            // SAFETY: this takes the last 24.
            unsafe { add_control(&mut header.msg_hdr, level, kind, libc::c_int::from(LOWER_EFFORT)) };
        }
    }
    let count = runs.len().min(PER_CALL);
    // SAFETY: the first `count` headers are written, and point into `all_parts` and the runs, which outlive
    // the call. The kernel only reads the runs' bytes.
    let sent = unsafe { libc::sendmmsg(socket.as_raw_fd(), headers.as_mut_ptr().cast(), count as _, 0) };
    usize::try_from(sent).map_err(|_| io::Error::last_os_error())
}

/// What the kernel put into one slot.
pub struct Arrival {
    pub from: SocketAddr,
    /// Unspecified unless the socket asked for it.
    pub local: Ipv4Addr,
    pub len: usize,
    /// The length of all its datagrams but the last.
    pub segment: usize,
    /// The low bits of the wall clock's microseconds, if the socket asked for it.
    pub stamp_us: u32,
}

/// Fills a prefix of the slots, calls `arrived` for each, and returns how many there are.
pub fn receive<'a>(
    socket: BorrowedFd,
    slots: impl Iterator<Item = &'a mut [u8]>,
    mut arrived: impl FnMut(Arrival),
) -> usize {
    let mut all_parts = [const { MaybeUninit::<Parts>::uninit() }; PER_CALL];
    let mut headers = [MaybeUninit::<libc::mmsghdr>::uninit(); PER_CALL];
    let mut count = 0;
    for ((place, slot), buffer) in all_parts.iter_mut().zip(&mut headers).zip(slots) {
        slot.write(prepare(place, buffer.as_mut_ptr(), buffer.len(), None));
        count += 1;
    }
    // SAFETY: the first `count` headers are written, and point into `all_parts` and the slots, which are
    // borrowed mutably for longer than the call.
    let filled =
        unsafe { libc::recvmmsg(socket.as_raw_fd(), headers.as_mut_ptr().cast(), count, 0, ptr::null_mut()) };
    // An unconnected socket fails only when it is empty, or on a signal.
    let filled = usize::try_from(filled).unwrap_or(0);
    for header in &headers[..filled] {
        // SAFETY: `filled` is at most `count`, so the header was written above and then by the kernel.
        arrived(unsafe { arrival(header.assume_init_ref()) });
    }
    filled
}

/// # Safety
/// The header must come from [`prepare`] and have been filled by the kernel, and its parts must be alive.
unsafe fn arrival(header: &libc::mmsghdr) -> Arrival {
    let (len, header) = (header.msg_len as usize, &header.msg_hdr);
    // SAFETY: the `CMSG` functions stay within what the kernel wrote. The socket asks for no more than two
    // of these, which fit whole, and each has the type that its level and kind say.
    unsafe {
        let from = read_address(&*header.msg_name.cast());
        let mut arrival = Arrival { from, local: Ipv4Addr::UNSPECIFIED, len, segment: len, stamp_us: 0 };
        let mut control = libc::CMSG_FIRSTHDR(header);
        while !control.is_null() {
            let data = libc::CMSG_DATA(control);
            match ((*control).cmsg_level, (*control).cmsg_type) {
                (libc::SOL_UDP, libc::UDP_GRO) => {
                    arrival.segment = data.cast::<libc::c_int>().read_unaligned() as usize
                }
                (libc::SOL_IP, libc::IP_PKTINFO) => {
                    arrival.local =
                        data.cast::<libc::in_pktinfo>().read_unaligned().ipi_addr.s_addr.to_ne_bytes().into();
                }
                (libc::SOL_SOCKET, libc::SCM_TIMESTAMP) => {
                    let libc::timeval { tv_sec, tv_usec } = data.cast::<libc::timeval>().read_unaligned();
                    arrival.stamp_us = (tv_sec * 1_000_000 + tv_usec) as u32;
                }
                _ => {}
            }
            control = libc::CMSG_NXTHDR(header, control);
        }
        arrival
    }
}

pub fn drops(socket: BorrowedFd) -> u64 {
    memory_info(socket)[libc::SK_MEMINFO_DROPS as usize].into()
}

/// In bytes of kernel memory.
pub struct SendBuffer {
    pub unsent: u32,
    pub size: u32,
}

pub fn send_buffer(socket: BorrowedFd) -> SendBuffer {
    let info = memory_info(socket);
    SendBuffer {
        unsent: info[libc::SK_MEMINFO_WMEM_ALLOC as usize],
        size: info[libc::SK_MEMINFO_SNDBUF as usize],
    }
}

/// Takes one of the network's complaints about earlier datagrams off the socket, and returns whether there was any.
pub fn take_complaint(socket: BorrowedFd) -> bool {
    recv(socket.as_raw_fd(), &mut [], MsgFlags::MSG_ERRQUEUE).is_ok()
}

fn memory_info(socket: BorrowedFd) -> [u32; 9] {
    let mut values = [0u32; 9];
    let mut len = size_of_val(&values) as libc::socklen_t;
    // SAFETY: the kernel writes at most `len` bytes. If it fails, the zeroes stand.
    unsafe {
        libc::getsockopt(
            socket.as_raw_fd(),
            libc::SOL_SOCKET,
            libc::SO_MEMINFO,
            values.as_mut_ptr().cast(),
            &mut len,
        );
    }
    values
}

/// Linux lets an IPv6 socket send to an IPv4 address as it is.
fn write_address(place: &mut Address, address: SocketAddr) {
    match address {
        SocketAddr::V4(address) => {
            place.v4 = libc::sockaddr_in {
                sin_family: libc::AF_INET as _,
                sin_port: address.port().to_be(),
                sin_addr: libc::in_addr { s_addr: u32::from_ne_bytes(address.ip().octets()) },
                sin_zero: [0; 8],
            };
        }
        SocketAddr::V6(address) => {
            place.v6 = libc::sockaddr_in6 {
                sin6_family: libc::AF_INET6 as _,
                sin6_port: address.port().to_be(),
                sin6_flowinfo: 0,
                sin6_addr: libc::in6_addr { s6_addr: address.ip().octets() },
                sin6_scope_id: address.scope_id(),
            };
        }
    }
}

/// An IPv4 source has the same address on either kind of socket.
fn read_address(address: &Address) -> SocketAddr {
    // SAFETY: the whole union was zeroed, and any bytes are valid for both.
    let (v4, v6) = unsafe { (address.v4, address.v6) };
    let port = u16::from_be(v4.sin_port);
    if libc::c_int::from(v4.sin_family) == libc::AF_INET {
        return (Ipv4Addr::from(v4.sin_addr.s_addr.to_ne_bytes()), port).into();
    }
    let ip = Ipv6Addr::from(v6.sin6_addr.s6_addr);
    ip.to_ipv4_mapped()
        .map_or(SocketAddrV6::new(ip, port, 0, v6.sin6_scope_id).into(), |ip| (ip, port).into())
}
