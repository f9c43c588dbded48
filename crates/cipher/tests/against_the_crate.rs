//! Each width that this processor has, against the `aegis` crate and a published vector.

use aegis::aegis128l::Aegis128L;
use nordlicht_cipher::Cipher;
use nordlicht_wire::{Ack, HEADER, Key, Reading, TAG};
use proptest::collection::vec;
use proptest::prelude::*;

fn sealed_by_the_crate<const N: usize>(mut frame: [u8; N], key: &Key) -> [u8; N] {
    let (header, rest) = frame.split_first_chunk_mut::<HEADER>().unwrap();
    let (body, tag) = rest.split_last_chunk_mut::<TAG>().unwrap();
    *tag = Aegis128L::<TAG>::new(&key.0, header).encrypt_in_place(body, &[]);
    frame
}

fn opened<const N: usize, const B: usize>(
    cipher: Cipher,
    frames: &[[u8; N]],
    keys: &[Key],
) -> Vec<Option<[u8; B]>> {
    let mut bodies = vec![Some([0xEE; B]); frames.len()];
    cipher.open_all(frames, keys, &mut bodies);
    bodies
}

/// Each of `drawn` has a draft's bytes and a key.
fn check<const N: usize, const B: usize>(drawn: &[([u8; 64], [u8; 16])]) {
    let (drafts, keys): (Vec<[u8; N]>, Vec<_>) =
        drawn.iter().map(|(bytes, key)| (*bytes.first_chunk().unwrap(), Key(*key))).unzip();
    let theirs = Vec::from_iter(drafts.iter().zip(&keys).map(|(it, key)| sealed_by_the_crate(*it, key)));
    let bodies = Vec::from_iter(drafts.iter().map(|draft| draft[HEADER..].first_chunk::<B>().copied()));
    for cipher in Cipher::available() {
        let mut ours = drafts.clone();
        cipher.seal_all(&mut ours, &keys);
        assert_eq!(ours, theirs, "{cipher:?}");
        assert_eq!(opened(cipher, &theirs, &keys), bodies, "{cipher:?}");
    }
}

proptest! {
    #[test]
    fn any_number_of_frames_is_sealed_and_opened_as_by_the_crate(drawn in vec(any::<([u8; 64], [u8; 16])>(), 0..14)) {
        check::<{ Reading::LEN }, { Reading::BODY }>(&drawn);
        check::<{ Ack::LEN }, { Ack::BODY }>(&drawn);
        check::<33, 1>(&drawn);
        check::<48, 16>(&drawn);
        check::<49, 17>(&drawn);
        check::<64, 32>(&drawn);
    }
}

fn check_flips<const N: usize, const B: usize>() {
    let keys: [Key; 7] = std::array::from_fn(|place| Key([place as u8; 16]));
    let frames = keys.map(|key| sealed_by_the_crate([0x5A; N], &key));
    for (cipher, place) in Cipher::available().flat_map(|it| (0..keys.len()).map(move |place| (it, place))) {
        let mut expected = [Some([0x5A; B]); 7];
        expected[place] = None;
        for bit in 0..8 * (N + 16) {
            let (mut frames, mut keys) = (frames, keys);
            *frames[place].iter_mut().chain(&mut keys[place].0).nth(bit / 8).unwrap() ^= 1 << (bit % 8);
            assert_eq!(opened(cipher, &frames, &keys), expected, "{cipher:?}, bit {bit}");
        }
    }
}

#[test]
fn any_flipped_bit_of_a_frame_or_key_refuses_that_frame_and_no_other() {
    check_flips::<{ Reading::LEN }, { Reading::BODY }>();
    check_flips::<{ Ack::LEN }, { Ack::BODY }>();
}

/// The first vector for AEGIS-128L of draft-irtf-cfrg-aegis-aead. The others have no body, or associated data.
#[test]
fn the_published_vector_holds() {
    let key = Key((0x1001_u128 << 112).to_be_bytes());
    let nonce = (0x1000_0200_u128 << 96).to_be_bytes();
    let body = 0xc1c0_e58b_d913_006f_eba0_0f4b_3cc3_594e_u128.to_be_bytes();
    let tag = 0xabe0_ece8_0c24_868a_226a_35d1_6bda_e37a_u128.to_be_bytes();
    let frame = |body, tag| <[u8; 48]>::try_from([nonce, body, tag].as_flattened()).unwrap();
    for cipher in Cipher::available() {
        let mut frames = [frame([0; 16], [0; 16]); 5];
        cipher.seal_all(&mut frames, &[key; 5]);
        assert_eq!(frames, [frame(body, tag); 5], "{cipher:?}");
        assert_eq!(opened(cipher, &frames, &[key; 5]), [Some([0; 16]); 5], "{cipher:?}");
    }
}
