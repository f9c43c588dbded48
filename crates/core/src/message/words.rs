//! Seats' last hellos in a fixed form. Each is kept by two relays and read by a gateway, so with a large fleet they are
//! most of a relay's memory, and encoding them field by field was much of its time.

use bytes::{Buf, BufMut, Bytes};
use nordlicht_wire::{Claim, Class, Meter, Wait};
use serde::{Deserialize, Serialize};

use super::census::{Cover, Entry, Excerpt, Place, Word};

/// Ten numbers of 32 bits. The last has the claim's delay, and then the small fields.
#[derive(Clone, Copy, Default)]
pub struct PackedEntry([u32; 10]);

impl PackedEntry {
    /// It leaves out the entry's `life_ms`. `is_left` says that its claim is a [`Word::former_claim`].
    #[inline(always)]
    pub fn new(entry: &Entry, is_left: bool) -> Self {
        let Entry { seat, device, hello: (boot, counter), claim, missed, .. } = *entry;
        let flags = [
            claim.is_some(),
            is_left,
            missed[0],
            missed[1],
            entry.lacks_acks,
            entry.is_steady,
            entry.is_joining,
        ];
        let flags = flags.into_iter().rfold(0, |bits, flag| bits << 1 | u32::from(flag));
        let Claim { class, baseline_w, up_w, down_w, up_wh, down_wh, delay_ms, wait, meter } =
            claim.unwrap_or_default();
        let small = u32::from(delay_ms)
            | (class as u32) << 16
            | (wait as u32) << 18
            | (meter as u32) << 20
            | flags << 22;
        Self([seat, device, boot, counter, baseline_w.cast_unsigned(), up_w, down_w, up_wh, down_wh, small])
    }

    /// What [`Self::new`] was given, with a `life_ms` of 0.
    #[inline(always)]
    pub fn unpack(&self) -> (Entry, bool) {
        let [seat, device, boot, counter, baseline_w, up_w, down_w, up_wh, down_wh, small] = self.0;
        let flag = |place: u32| small >> (22 + place) & 1 != 0;
        let claim = Claim {
            class: Class::ALL[small as usize >> 16 & 3],
            baseline_w: baseline_w.cast_signed(),
            up_w,
            down_w,
            up_wh,
            down_wh,
            delay_ms: small as u16,
            wait: Wait::ALL[small as usize >> 18 & 3],
            meter: Meter::from_bits((small >> 20) as u8),
        };
        let entry = Entry {
            seat,
            device,
            hello: (boot, counter),
            claim: flag(0).then_some(claim),
            missed: [flag(2), flag(3)],
            lacks_acks: flag(4),
            is_steady: flag(5),
            is_joining: flag(6),
            life_ms: 0,
        };
        (entry, flag(1))
    }
}

/// A packed entry, its life and its age, each number with its low byte first.
const WORD: usize = size_of::<PackedEntry>() + 8;

/// A list of [`Word`]s.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Words(Bytes);

impl Words {
    pub fn len(&self) -> usize {
        self.0.len() / WORD
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = Word> {
        self.0.as_chunks().0.iter().map(read)
    }
}

impl FromIterator<Word> for Words {
    /// It makes room for as many as there may be.
    #[inline]
    fn from_iter<I: IntoIterator<Item = Word>>(words: I) -> Self {
        let words = words.into_iter();
        let mut all = Vec::with_capacity(words.size_hint().1.unwrap_or(0));
        words.for_each(|word| all.push(write(&word)));
        Self(all.into_flattened().into())
    }
}

/// [`Excerpt`]s, end to end. An answer has one for each of a thousand feeders, and most of them have no words.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Excerpts(Bytes);

impl Excerpts {
    /// It ends early at one that is cut short.
    pub fn iter(&self) -> impl Iterator<Item = Excerpt> {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || {
            let (feeder, asker) = (rest.try_get_u16_le().ok()?, rest.try_get_u32_le().ok()?);
            let until =
                Place { register: rest.try_get_u32_le().ok()?, position: rest.try_get_u64_le().ok()? };
            let (is_copied, covers) = (rest.try_get_u8().ok()? != 0, rest.try_get_u8().ok()?.checked_sub(1));
            let mut cover = |_| {
                let (roll, feeders) = (rest.try_get_u32_le().ok()?, rest.try_get_u16_le().ok()?);
                Some(Cover {
                    roll,
                    feeders,
                    up_to: rest.try_get_u32_le().ok()?,
                    life_ms: rest.try_get_u32_le().ok()?,
                })
            };
            let covers = match covers {
                Some(count) => Some((0..count).map(&mut cover).collect::<Option<_>>()?),
                None => None,
            };
            let len = rest.try_get_u32_le().ok()? as usize;
            let words = Words(self.0.slice_ref(rest.split_off(..len)?));
            Some(Excerpt { feeder, asker, words, until, covers, is_copied })
        })
    }
}

impl FromIterator<Excerpt> for Excerpts {
    #[inline]
    fn from_iter<I: IntoIterator<Item = Excerpt>>(excerpts: I) -> Self {
        let excerpts = excerpts.into_iter();
        let mut bytes = Vec::with_capacity(256 * excerpts.size_hint().0);
        for Excerpt { feeder, asker, words, until, covers, is_copied } in excerpts {
            bytes.put_u16_le(feeder);
            bytes.put_u32_le(asker);
            bytes.put_u32_le(until.register);
            bytes.put_u64_le(until.position);
            bytes.put_u8(is_copied.into());
            bytes.put_u8(
                covers.as_ref().map_or(0, |it| u8::try_from(it.len() + 1).expect("a register keeps fewer")),
            );
            for cover in covers.iter().flatten() {
                bytes.put_u32_le(cover.roll);
                bytes.put_u16_le(cover.feeders);
                bytes.put_u32_le(cover.up_to);
                bytes.put_u32_le(cover.life_ms);
            }
            bytes.put_u32_le(words.0.len() as u32);
            bytes.extend_from_slice(&words.0);
        }
        Self(bytes.into())
    }
}

#[inline(always)]
fn write(&Word { entry, age_ms, former_claim }: &Word) -> [u8; WORD] {
    let packed =
        PackedEntry::new(&Entry { claim: entry.claim.or(former_claim), ..entry }, entry.claim.is_none());
    let mut bytes = [0; WORD];
    for (place, number) in bytes.as_chunks_mut().0.iter_mut().zip(0..) {
        *place = match number {
            10 => entry.life_ms,
            11 => age_ms,
            _ => packed.0[number],
        }
        .to_le_bytes();
    }
    bytes
}

#[inline(always)]
fn read(bytes: &[u8; WORD]) -> Word {
    let number = |place: usize| u32::from_le_bytes(bytes.as_chunks().0[place]);
    let (mut entry, is_left) = PackedEntry(std::array::from_fn(number)).unpack();
    let former_claim = entry.claim.take_if(|_| is_left);
    Word { entry: Entry { life_ms: number(10), ..entry }, age_ms: number(11), former_claim }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_field_of_an_excerpt_arrives() {
        let word = |turn: u32| {
            let (bit, pick) = (|place: u32| turn >> place & 1 != 0, |place: u32| turn as usize >> place & 3);
            let [seat, device, boot, counter, up_w, down_w, up_wh, down_wh, life_ms, age_ms] =
                std::array::from_fn(|field| u32::MAX - turn * (field as u32 + 1));
            let claim = Claim {
                class: Class::ALL[pick(0)],
                baseline_w: i32::MIN + turn.cast_signed(),
                up_w,
                down_w,
                up_wh,
                down_wh,
                delay_ms: u16::MAX - turn as u16,
                wait: Wait::ALL[pick(2)],
                meter: Meter::from_bits(pick(4) as u8),
            };
            let entry = Entry {
                seat,
                device,
                hello: (boot, counter),
                claim: bit(6).then_some(claim),
                missed: [bit(7), bit(8)],
                lacks_acks: bit(9),
                is_steady: bit(10),
                is_joining: bit(11),
                life_ms,
            };
            Word { entry, age_ms, former_claim: (!bit(6) && bit(12)).then_some(claim) }
        };
        let cover = Cover { roll: 1 << 31, feeders: 1 << 15, up_to: 3, life_ms: 4 };
        let parts = [(0..1 << 13, Some(vec![cover; 3])), (0..0, Some(Vec::new())), (5..7, None)];
        let excerpts = parts.map(|(turns, covers)| Excerpt {
            feeder: turns.end as u16,
            asker: u32::MAX,
            until: Place { register: 9, position: u64::MAX },
            is_copied: turns.is_empty(),
            words: turns.map(word).collect(),
            covers: covers.map(Into::into),
        });
        let sent = postcard::to_stdvec(&Excerpts::from_iter(excerpts.clone())).unwrap();
        let arrived: Excerpts = postcard::from_bytes(&sent).unwrap();
        assert!(arrived.iter().eq(excerpts.clone()));
        assert!(excerpts[0].words.iter().eq((0..1 << 13).map(word)));
        assert_eq!(Excerpts(arrived.0.slice(..arrived.0.len() - 1)).iter().count(), 2);
    }
}
