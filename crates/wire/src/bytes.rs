//! Little-endian cursors. Callers check a buffer's length first.

use core::net::{IpAddr, Ipv6Addr, SocketAddr};

pub const ADDRESS: usize = 18;

/// A signed number in 24 bits. What is beyond them saturates.
#[inline(always)]
pub fn i24(value: i32) -> u32 {
    const LIMIT: i32 = (1 << 23) - 1;
    value.clamp(-LIMIT, LIMIT).cast_unsigned() & 0xFF_FFFF
}

pub struct Writer<'a>(pub &'a mut [u8]);

impl Writer<'_> {
    #[inline(always)]
    pub fn bytes(&mut self, bytes: &[u8]) -> &mut Self {
        let (head, rest) = core::mem::take(&mut self.0).split_at_mut(bytes.len());
        head.copy_from_slice(bytes);
        self.0 = rest;
        self
    }

    /// Writes the low `N` bytes of `value`.
    #[inline(always)]
    pub fn uint<const N: usize>(&mut self, value: impl Into<u64>) -> &mut Self {
        self.bytes(&value.into().to_le_bytes()[..N])
    }

    pub fn address(&mut self, address: SocketAddr) -> &mut Self {
        let ip = match address.ip() {
            IpAddr::V4(ip) => ip.to_ipv6_mapped(),
            IpAddr::V6(ip) => ip,
        };
        self.bytes(&ip.octets()).uint::<2>(address.port())
    }
}

pub struct Reader<'a>(pub &'a [u8]);

impl Reader<'_> {
    #[inline(always)]
    pub fn array<const N: usize>(&mut self) -> [u8; N] {
        let (head, rest) = self.0.split_first_chunk().expect("the caller checked the length");
        self.0 = rest;
        *head
    }

    #[inline(always)]
    pub fn uint<const N: usize>(&mut self) -> u64 {
        // One load, where the bytes beyond are there to be read.
        let wide = self.0.first_chunk().map(|wide| u64::from_le_bytes(*wide) & u64::MAX >> (64 - 8 * N));
        let mut bytes = [0; 8];
        bytes[..N].copy_from_slice(&self.array::<N>());
        wide.unwrap_or(u64::from_le_bytes(bytes))
    }

    #[inline(always)]
    pub fn u8(&mut self) -> u8 {
        self.array::<1>()[0]
    }

    #[inline(always)]
    pub fn u16(&mut self) -> u16 {
        u16::from_le_bytes(self.array())
    }

    #[inline(always)]
    pub fn u32(&mut self) -> u32 {
        u32::from_le_bytes(self.array())
    }

    #[inline(always)]
    pub fn i24(&mut self) -> i32 {
        ((self.uint::<3>() as u32) << 8).cast_signed() >> 8
    }

    pub fn address(&mut self) -> SocketAddr {
        SocketAddr::new(Ipv6Addr::from(self.array::<16>()).to_canonical(), self.u16())
    }
}
