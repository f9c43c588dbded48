//! CBOR that ends with a CRC-32C, for what is stored outside the log.

use serde::Serialize;

pub fn encode(head: &[u8], value: &impl Serialize) -> Vec<u8> {
    let mut bytes = head.to_vec();
    ciborium::into_writer(value, &mut bytes).expect("plain data always encodes");
    bytes.extend(crc32c::crc32c(&bytes).to_le_bytes());
    bytes
}

/// The head and the CBOR. None if they are damaged.
pub fn body(bytes: &[u8]) -> Option<&[u8]> {
    let (body, checksum) = bytes.split_last_chunk()?;
    (crc32c::crc32c(body).to_le_bytes() == *checksum).then_some(body)
}
