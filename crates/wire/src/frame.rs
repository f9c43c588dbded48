//! What all frames share: the kind byte, sealing and opening.

use aegis::aegis128l::Aegis128L;

use crate::bytes::{Reader, Writer};
use crate::{Key, Seat};

pub const HEADER: usize = 16;
pub const TAG: usize = 16;

/// The high four bits of a frame's first byte. The low four belong to the kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum Kind {
    Reading = 0x10,
    Ack = 0x20,
    Join = 0x30,
    Route = 0x40,
    Hello = 0x50,
    Welcome = 0x60,
    /// In the clear, and only between a concentrator and its devices.
    Notice = 0x70,
    /// Signed, not sealed. It fills the rest of its datagram.
    Command = 0x80,
    /// Signed, not sealed.
    KeyList = 0x90,
    Headroom = 0xB0,
    Vote = 0xC0,
    /// In the clear, and only between a concentrator and a relay.
    FeederRegion = 0xD0,
    Batch = 0xE0,
    LiveBatch = 0xF0,
}

impl Kind {
    /// The seat that a frame's clear header names. Only frames to and from gateways, and votes, name one.
    #[inline]
    pub fn seat(self, frame: &[u8]) -> Option<Seat> {
        match self {
            Self::Hello
            | Self::Welcome
            | Self::Notice
            | Self::Command
            | Self::KeyList
            | Self::FeederRegion => None,
            _ => Some(Reader(frame.get(1..6)?).seat()),
        }
    }

    /// The device that the clear header of a hello, welcome, notice or key list names.
    pub fn device(self, frame: &[u8]) -> Option<crate::DeviceId> {
        match self {
            Self::Hello | Self::Welcome | Self::Notice | Self::KeyList => {
                Some(Reader(frame.get(1..5)?).u32())
            }
            _ => None,
        }
    }
}

/// Why bytes are not a frame or command.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rejected {
    /// Truncated, of an unknown kind, or with an impossible field.
    Malformed,
    /// The tag or signature is wrong.
    Forged,
}

/// Builds a frame. `fill` writes the header after its first byte, then the plaintext.
#[inline(always)]
pub(crate) fn seal<const N: usize>(key: &Key, first: u8, fill: impl FnOnce(&mut Writer<'_>)) -> [u8; N] {
    let mut frame = draft(first, fill);
    seal_draft(&mut frame, key);
    frame
}

/// A frame with its body in the clear, and no tag.
#[inline(always)]
pub(crate) fn draft<const N: usize>(first: u8, fill: impl FnOnce(&mut Writer<'_>)) -> [u8; N] {
    let mut frame = [0; N];
    fill(Writer(&mut frame[..N - TAG]).uint::<1>(first));
    frame
}

/// Encrypts a draft's body in place, and writes its tag.
#[inline(always)]
pub fn seal_draft(frame: &mut [u8], key: &Key) {
    let (header, rest) = frame.split_first_chunk_mut::<HEADER>().expect("a frame has a header");
    let (body, tag) = rest.split_last_chunk_mut::<TAG>().expect("a frame has a tag");
    *tag = Aegis128L::<TAG>::new(&key.0, header).encrypt_in_place(body, &[]);
}

/// Checks a frame's kind and length.
#[inline(always)]
pub(crate) fn sized<const N: usize>(kind: Kind, frame: &[u8]) -> Result<&[u8; N], Rejected> {
    frame.as_array().filter(|frame| frame[0] & 0xF0 == kind as u8).ok_or(Rejected::Malformed)
}

/// Returns the frame with its body decrypted.
#[inline(always)]
pub(crate) fn open<const N: usize>(key: &Key, kind: Kind, frame: &[u8]) -> Result<[u8; N], Rejected> {
    let frame = sized::<N>(kind, frame)?;
    let mut plain = *frame;
    open_body(key, frame, &mut plain[HEADER..N - TAG])?;
    Ok(plain)
}

/// Decrypts a frame's body into `body`.
#[inline(always)]
pub fn open_body(key: &Key, frame: &[u8], body: &mut [u8]) -> Result<(), Rejected> {
    let (header, rest) = frame.split_first_chunk::<HEADER>().expect("a frame has a header");
    let (sealed, tag) = rest.split_last_chunk::<TAG>().expect("a frame has a tag");
    body.copy_from_slice(sealed);
    Aegis128L::<TAG>::new(&key.0, header).decrypt_in_place(body, tag, &[]).map_err(|_| Rejected::Forged)
}

impl Writer<'_> {
    #[inline(always)]
    pub fn seat(&mut self, seat: Seat) -> &mut Self {
        self.uint::<2>(seat.feeder).uint::<3>(seat.index)
    }
}

impl Reader<'_> {
    #[inline(always)]
    pub fn seat(&mut self) -> Seat {
        Seat { feeder: self.u16(), index: self.uint::<3>() as u32 }
    }
}
