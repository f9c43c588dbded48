//! The system calls under [`super::DeviceSocket`]. This is the project's only unsafe code.
//!
//! nix's `sendmmsg` gives every message the same control data, and so the same segment size.

#![allow(unsafe_code)]

use std::io;
use std::mem::{MaybeUninit, size_of};
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV6};
use std::os::fd::{AsRawFd, BorrowedFd};
use std::ptr;

use nix::libc;

/// Messages in one system call. Their headers live on the stack.
pub const PER_CALL: usize = 64;

/// Datagrams to one address, end to end. All but the last are `segment` bytes long.
#[derive(Clone, Copy)]
pub struct Run<'a> {
    pub to: SocketAddr,
    pub bytes: &'a [u8],
    pub segment: usize,
}

impl<'a> Run<'a> {
    pub fn single(to: SocketAddr, bytes: &'a [u8]) -> Self {
        Self { to, bytes, segment: bytes.len() }
    }

    pub fn count(&self) -> usize {
        if self.bytes.len() == self.segment { 1 } else { self.bytes.len().div_ceil(self.segment) }
    }

    pub fn datagrams(&self) -> impl Iterator<Item = (SocketAddr, &'a [u8])> + use<'a> {
        let to = self.to;
        self.bytes.chunks(self.segment.max(1)).map(move |datagram| (to, datagram))
    }
}

#[repr(C)]
#[derive(Clone, Copy)]
union Address {
    v4: libc::sockaddr_in,
    v6: libc::sockaddr_in6,
}

/// One control message. The header's size is a multiple of its alignment, so the data follows directly.
#[repr(C)]
struct Control<T> {
    header: libc::cmsghdr,
    data: T,
}

/// What one message's header points to.
struct Parts<T> {
    address: Address,
    buffer: libc::iovec,
    control: Control<T>,
}

/// Zeroes `place` and points its parts at `buffer`. Returns them with a header that has no control data.
fn prepare<T>(
    place: &mut MaybeUninit<Parts<T>>,
    buffer: *mut u8,
    len: usize,
) -> (&mut Parts<T>, libc::mmsghdr) {
    *place = MaybeUninit::zeroed();
    // SAFETY: these are C structs and integers (`T` is one), for which zeroes are valid.
    let (parts, mut header) = unsafe { (place.assume_init_mut(), std::mem::zeroed::<libc::mmsghdr>()) };
    parts.buffer = libc::iovec { iov_base: buffer.cast(), iov_len: len };
    header.msg_hdr.msg_namelen = size_of::<Address>() as _;
    header.msg_hdr.msg_iovlen = 1;
    (parts, header)
}

fn point<T>(header: &mut libc::mmsghdr, parts: &mut Parts<T>, with_control: bool) {
    header.msg_hdr.msg_name = (&raw mut parts.address).cast();
    header.msg_hdr.msg_iov = &raw mut parts.buffer;
    if with_control {
        header.msg_hdr.msg_control = (&raw mut parts.control).cast();
        header.msg_hdr.msg_controllen = size_of::<Control<T>>() as _;
    }
}

/// Sends a prefix of the runs, and returns its length.
pub fn send(socket: BorrowedFd, runs: &[Run]) -> io::Result<usize> {
    let mut all_parts = [const { MaybeUninit::<Parts<u16>>::uninit() }; PER_CALL];
    let mut headers = [MaybeUninit::<libc::mmsghdr>::uninit(); PER_CALL];
    for ((run, place), slot) in runs.iter().zip(&mut all_parts).zip(&mut headers) {
        let (parts, mut header) = prepare(place, run.bytes.as_ptr().cast_mut(), run.bytes.len());
        write_address(&mut parts.address, run.to);
        parts.control.header.cmsg_len = (size_of::<libc::cmsghdr>() + size_of::<u16>()) as _;
        parts.control.header.cmsg_level = libc::SOL_UDP;
        parts.control.header.cmsg_type = libc::UDP_SEGMENT;
        parts.control.data = run.segment as u16;
        point(&mut header, parts, run.bytes.len() > run.segment);
        slot.write(header);
    }
    let count = runs.len().min(PER_CALL);
    // SAFETY: the first `count` headers are written, and point into `all_parts` and the runs, which outlive
    // the call. The kernel only reads the runs' bytes.
    let sent = unsafe { libc::sendmmsg(socket.as_raw_fd(), headers.as_mut_ptr().cast(), count as _, 0) };
    usize::try_from(sent).map_err(|_| io::Error::last_os_error())
}

/// Fills a prefix of the slots, and returns its length. For each it calls `arrived` with the source, the
/// length, and the segment size if the slot holds several datagrams.
pub fn receive<'a>(
    socket: BorrowedFd,
    slots: impl Iterator<Item = &'a mut [u8]>,
    mut arrived: impl FnMut(SocketAddr, usize, Option<usize>),
) -> usize {
    let mut all_parts = [const { MaybeUninit::<Parts<libc::c_int>>::uninit() }; PER_CALL];
    let mut headers = [MaybeUninit::<libc::mmsghdr>::uninit(); PER_CALL];
    let mut count = 0;
    for ((place, slot), buffer) in all_parts.iter_mut().zip(&mut headers).zip(slots) {
        let (parts, mut header) = prepare(place, buffer.as_mut_ptr(), buffer.len());
        point(&mut header, parts, true);
        slot.write(header);
        count += 1;
    }
    // SAFETY: the first `count` headers are written, and point into `all_parts` and the slots, which are
    // borrowed mutably for longer than the call.
    let filled =
        unsafe { libc::recvmmsg(socket.as_raw_fd(), headers.as_mut_ptr().cast(), count, 0, ptr::null_mut()) };
    // An unconnected socket fails only when it is empty, or on a signal.
    let filled = usize::try_from(filled).unwrap_or(0);
    for (header, parts) in headers.iter().zip(&all_parts).take(filled) {
        // SAFETY: `filled` is at most `count`, so both were written above.
        let (header, parts) = unsafe { (header.assume_init_ref(), parts.assume_init_ref()) };
        let Control { header: control, data } = &parts.control;
        let coalesced = (control.cmsg_level, control.cmsg_type) == (libc::SOL_UDP, libc::UDP_GRO);
        arrived(read_address(&parts.address), header.msg_len as usize, coalesced.then_some(*data as usize));
    }
    filled
}

pub fn drops(socket: BorrowedFd) -> u64 {
    memory(socket)[libc::SK_MEMINFO_DROPS as usize].into()
}

pub fn receive_queue(socket: BorrowedFd) -> (u64, u64) {
    let memory = memory(socket);
    (memory[libc::SK_MEMINFO_RMEM_ALLOC as usize].into(), memory[libc::SK_MEMINFO_RCVBUF as usize].into())
}

fn memory(socket: BorrowedFd) -> [u32; 9] {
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
