//! How the urgent messages for one peer share datagrams.
//!
//! ```text
//! (length:2  message)...  zeroes
//! ```
//!
//! A datagram costs the kernel some microseconds at each end, and a run of equally long ones little more than one. So
//! messages are put together, and all datagrams but the last are padded to one length.

use nordlicht_core::Lane;

const LENGTH: usize = 2;
const ROOM: usize = LENGTH + Lane::URGENT_BYTES;

/// Gives `send` the contents of each datagram, with the index of its first message. No message may be empty, or
/// longer than [`Lane::URGENT_BYTES`].
pub fn pack<'a>(messages: impl Iterator<Item = &'a [u8]> + Clone, mut send: impl FnMut(usize, &[u8])) {
    let (mut used, mut longest) = (0, 0);
    for len in messages.clone().map(|message| LENGTH + message.len()) {
        used = if used + len <= ROOM { used + len } else { len };
        longest = used.max(longest);
    }
    let (mut contents, mut used, mut first) = ([0; ROOM], 0, 0);
    for (index, message) in messages.enumerate() {
        if used + LENGTH + message.len() > ROOM {
            contents[used..longest].fill(0);
            send(first, &contents[..longest]);
            (used, first) = (0, index);
        }
        for part in [&(message.len() as u16).to_le_bytes(), message] {
            contents[used..][..part.len()].copy_from_slice(part);
            used += part.len();
        }
    }
    if used > 0 {
        send(first, &contents[..used]);
    }
}

pub fn unpack(mut contents: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let (len, rest) = contents.split_first_chunk::<LENGTH>()?;
        let message;
        (message, contents) = rest.split_at_checked(u16::from_le_bytes(*len).into())?;
        Some(message).filter(|message| !message.is_empty())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn messages_come_back_in_order_from_few_datagrams_of_one_length() {
        let cases: [(&[usize], &[_]); 4] = [
            (&[], &[]),
            (&[9, 20], &[(0, 33)]),
            (&[700, 700, 300, 400, 8], &[(0, 1004), (1, 1004), (3, 412)]),
            (&[1, Lane::URGENT_BYTES, 1], &[(0, ROOM), (1, ROOM), (2, 3)]),
        ];
        for (lengths, wanted) in cases {
            let messages = Vec::from_iter(lengths.iter().zip(1..).map(|(len, byte)| vec![byte; *len]));
            let (mut datagrams, mut unpacked) = (Vec::new(), Vec::new());
            pack(messages.iter().map(Vec::as_slice), |first, contents| {
                datagrams.push((first, contents.len()));
                unpacked.extend(unpack(contents).map(<[u8]>::to_vec));
            });
            assert_eq!((&datagrams[..], unpacked), (wanted, messages));
        }
        assert_eq!(unpack(&[9, 0, 1]).count(), 0, "a length beyond the end");
    }
}
