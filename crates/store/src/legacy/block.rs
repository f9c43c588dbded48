//! Blocks of version 1, which 0.2 wrote, and of version 2, which 0.3 and 0.4 wrote.

use bytes::Bytes;

use crate::block::plane::read_breakdown;
use crate::block::varint::Input;
use crate::{Block, Damage, Encoder};

pub const VERSIONS: [u8; 2] = [1, 2];

/// A block of today with the same readings. The checksum of `bytes` has been checked.
pub fn convert(version: u8, bytes: &[u8]) -> Result<Block, Damage> {
    let old = Block::read(in_todays_layout(version, bytes)?)?;
    let mut rows = Vec::new();
    old.rows(&mut rows)?;
    Ok(Encoder::default().encode(old.feeder(), &rows))
}

/// Good enough to be decoded. The sums that its planes have lacked are zeros.
fn in_todays_layout(version: u8, bytes: &[u8]) -> Result<Bytes, Damage> {
    // The eighths, and in version 1 the breakdown.
    let lacking = vec![0; if version == 1 { 11 } else { 1 }];
    let (mut input, mut out, mut copied) = (Input(&bytes[Block::PREFIX..]), Vec::new(), 0);
    let [_feeder, _span, planes]: [u64; 3] = [input.varint()?, input.varint()?, input.varint()?];
    for _ in 0..planes {
        let _place_and_sums: [u64; 4] = [input.varint()?, input.varint()?, input.varint()?, input.varint()?];
        let here = bytes.len() - input.0.len();
        out.extend(bytes[copied..here].iter().chain(&lacking));
        copied = here;
        if version == 2 {
            read_breakdown(&mut input, u32::MAX)?;
        }
        let (_fingerprint, form) = (input.array::<8>()?, input.varint::<usize>()?);
        if form & 1 == 0 {
            input.varint::<u64>()?;
        }
        input.take(form >> 1)?;
    }
    out.extend(&bytes[copied..]);
    Ok(out.into())
}
