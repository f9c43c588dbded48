//! From a message to its bytes.

use nordlicht_core::{Lane, Message};
use postcard::ser_flavors::Flavor;

pub fn encode(message: &Message) -> Vec<u8> {
    if message.lane() == Lane::Urgent
        && let Ok(encoded) = postcard::to_slice(message, &mut [0; Lane::URGENT_BYTES])
    {
        return encoded.to_vec();
    }
    postcard::serialize_with_flavor(message, Output(Vec::with_capacity(256)))
        .expect("every message has a postcard encoding")
}

/// Appends short varints, which most fields are, without a call of `memcpy` for each.
struct Output(Vec<u8>);

impl Flavor for Output {
    type Output = Vec<u8>;

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        if bytes.len() <= 4 {
            return bytes.iter().try_for_each(|byte| self.try_push(*byte));
        }
        self.0.extend_from_slice(bytes);
        Ok(())
    }

    fn finalize(self) -> postcard::Result<Vec<u8>> {
        Ok(self.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_bytes_are_postcards_own() {
        let value = Vec::from_iter((0..64).map(|bits| (1u64 << bits, bits as u8, "x".repeat(bits))));
        let encoded = postcard::serialize_with_flavor(&value, Output(Vec::new())).unwrap();
        assert_eq!(encoded, postcard::to_io(&value, Vec::new()).unwrap());
    }
}
