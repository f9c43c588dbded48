//! Postcard's encoding, for messages that are mostly small numbers.

use postcard::ser_flavors::Flavor;
use serde::Serialize;

/// The longest encoding of a number.
const NUMBER_BYTES: usize = 10;

/// Adds the encoding of `value` to `bytes`.
#[inline]
pub fn append<T: Serialize + ?Sized>(value: &T, bytes: &mut Vec<u8>) {
    postcard::serialize_with_flavor(value, Appending(bytes)).expect("plain data always encodes");
}

/// Postcard's own ways call `memcpy` for each number.
struct Appending<'a>(&'a mut Vec<u8>);

impl Flavor for Appending<'_> {
    type Output = ();

    #[inline(always)]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        if bytes.len() <= NUMBER_BYTES {
            bytes.iter().for_each(|byte| self.0.push(*byte));
        } else {
            self.0.extend_from_slice(bytes);
        }
        Ok(())
    }

    #[inline(always)]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_gives_postcards_bytes() {
        let (value, mut bytes) =
            ((0_u8, u64::MAX, -300_i64, "ten bytes.", "a longer text", u128::MAX), vec![7]);
        append(&value, &mut bytes);
        assert_eq!(bytes, postcard::to_extend(&value, vec![7]).unwrap());
    }
}
