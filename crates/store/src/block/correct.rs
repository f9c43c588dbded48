//! Finding one wrong byte in a block by its checksum.

use super::{Block, CHECKSUM, Encoder, LENGTH, MAGIC, VERSION};

/// That of CRC-32C, lowest bit first.
const POLYNOMIAL: u32 = 0x82F6_3B78;

impl Block {
    /// The block that these bytes were, if they were just one, and at most one byte beyond its prefix has changed.
    pub(crate) fn corrected(damaged: &[u8]) -> Option<Self> {
        let mut bytes = (damaged.len() > Self::PREFIX).then(|| damaged.to_vec())?;
        bytes[..CHECKSUM.start].copy_from_slice(&[&MAGIC[..], &[VERSION]].concat());
        bytes[LENGTH].copy_from_slice(&u32::try_from(damaged.len()).ok()?.to_le_bytes());
        let sum = crc32c::crc32c(&bytes[CHECKSUM.end..]);
        let error = sum ^ u32::from_le_bytes(bytes[CHECKSUM].try_into().ok()?);
        // Run backwards, the checksum's error shrinks to one byte just where it came in.
        let suspects = (Self::PREFIX..bytes.len()).rev().scan(error, |error, at| {
            (0..8).for_each(|_| {
                *error = if *error >> 31 == 1 { (*error ^ POLYNOMIAL) << 1 | 1 } else { *error << 1 }
            });
            Some((at, *error))
        });
        let in_checksum = (0..4).map(|at| (CHECKSUM.start + at, error.rotate_right(8 * at as u32)));
        suspects.chain(in_checksum).find_map(|(at, error)| {
            let (error, mut bytes, mut rows) = (u8::try_from(error).ok()?, bytes.clone(), Vec::new());
            bytes[at] ^= error;
            let block = Self::parse(bytes.into()).ok()?;
            // Wider damage can pass for one byte's. The fingerprints tell.
            block.rows(&mut rows).ok().filter(|()| !rows.is_empty())?;
            (Encoder::default().encode(block.feeder, &rows).fingerprint() == block.fingerprint())
                .then_some(block)
        })
    }
}
