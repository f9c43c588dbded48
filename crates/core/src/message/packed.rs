//! Parts of messages that are encoded once, however often they are sent, and decoded only where they are needed.

use std::marker::PhantomData;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

use super::Lane;

/// The most bytes of one list. The rest of an urgent message is for its kind, a region and the length.
pub const ROOM: usize = Lane::URGENT_BYTES - 8;

/// No number is encoded so. It therefore ends a list of items that begin with one, and what follows is a trailer.
const END: [u8; 10] = [0xFF; 10];

/// Cheap to clone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Packed<T>(Bytes, PhantomData<T>);

impl<T: Serialize + DeserializeOwned> Packed<T> {
    /// As many lists as it takes for each to fit the urgent lane. No item may take more than [`ROOM`].
    pub fn lists(items: impl IntoIterator<Item = T>) -> Vec<Self> {
        Self::ending_in(items, &[])
    }

    /// The same with a trailer on each, which only [`Self::unpack`] reads. The items must begin with a number of over 8 bits.
    pub fn with_trailer(items: impl IntoIterator<Item = T>, trailer: &impl Serialize) -> Vec<Self> {
        Self::ending_in(items, &postcard::to_extend(trailer, END.to_vec()).expect("a vector grows"))
    }

    fn ending_in(items: impl IntoIterator<Item = T>, end: &[u8]) -> Vec<Self> {
        let (mut lists, mut bytes, room) = (Vec::new(), Vec::with_capacity(2 * ROOM), ROOM - end.len());
        let list = |bytes: &[u8]| Self([bytes, end].concat().into(), PhantomData);
        for item in items {
            let used = bytes.len();
            super::encoding::append(&item, &mut bytes);
            assert!(bytes.len() - used <= room, "an item fits");
            if bytes.len() > room {
                lists.push(list(&bytes[..used]));
                bytes.drain(..used);
            }
        }
        lists.extend((!bytes.is_empty()).then(|| list(&bytes)));
        lists
    }

    /// Its items, and its trailer if it has one.
    pub fn unpack<U: DeserializeOwned>(&self) -> (Vec<T>, Option<U>) {
        let mut rest = &self.0[..];
        let items = std::iter::from_fn(|| take(&mut rest)).collect();
        (items, rest.strip_prefix(&END).and_then(|mut trailer| take(&mut trailer)))
    }

    pub fn bytes(&self) -> &[u8] {
        &self.0
    }

    /// It ends early at an item that can't be decoded, which is then as good as lost on the way.
    pub fn iter(&self) -> impl Iterator<Item = T> {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || take(&mut rest))
    }
}

fn take<T: DeserializeOwned>(rest: &mut &[u8]) -> Option<T> {
    let item;
    (item, *rest) = postcard::take_from_bytes(rest).ok()?;
    Some(item)
}

/// A value that is sent again and again, and seldom changes. Comparing it is far cheaper than decoding it.
#[derive(Debug, PartialEq, Eq)]
pub struct Encoded<T>(SmallVec<[u8; 128]>, PhantomData<T>);

impl<T> Clone for Encoded<T> {
    fn clone(&self) -> Self {
        Self(SmallVec::from_slice(&self.0), PhantomData)
    }
}

impl<T: Serialize> From<T> for Encoded<T> {
    fn from(value: T) -> Self {
        Self(SmallVec::from_slice(postcard::to_slice(&value, &mut [0; ROOM]).expect("it fits")), PhantomData)
    }
}

impl<T: Serialize + Default> Default for Encoded<T> {
    fn default() -> Self {
        T::default().into()
    }
}

impl<T: DeserializeOwned> Encoded<T> {
    /// Up to 16 numbers at its end, which an earlier release doesn't send, are read as 0.
    pub fn decode(&self) -> Option<T> {
        postcard::from_bytes(&self.0)
            .or_else(|_| postcard::from_bytes(&[&self.0[..], &[0; 16]].concat()))
            .ok()
    }
}

impl<T> Serialize for Encoded<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.0)
    }
}

impl<'de, T> Deserialize<'de> for Encoded<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        <&[u8]>::deserialize(deserializer).map(|bytes| Self(SmallVec::from_slice(bytes), PhantomData))
    }
}

/// So many zeros at the end of a message. No release reads them, so it arrives as 0.
#[derive(Clone, Copy, Debug)]
pub struct Padding(pub usize);

impl Serialize for Padding {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&[0; ROOM][..self.0])
    }
}

impl<'de> Deserialize<'de> for Padding {
    fn deserialize<D: Deserializer<'de>>(_: D) -> Result<Self, D::Error> {
        Ok(Self(0))
    }
}

/// The place of so many numbers that an earlier release sends and reads. They are sent as 0, and skipped.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Retired<const COUNT: usize>;

impl<const COUNT: usize> Serialize for Retired<COUNT>
where
    [u64; COUNT]: Serialize,
{
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        [0_u64; COUNT].serialize(serializer)
    }
}

impl<'de, const COUNT: usize> Deserialize<'de> for Retired<COUNT>
where
    [u64; COUNT]: Deserialize<'de>,
{
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        <[u64; COUNT]>::deserialize(deserializer).map(|_| Self)
    }
}

/// The last field of a message, which an earlier release neither sends nor reads. Without it, the default arrives.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Trailer<T>(pub T);

impl<'de, T: Deserialize<'de> + Default> Deserialize<'de> for Trailer<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(Self(T::deserialize(deserializer).unwrap_or_default()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_message_with_a_trailer_and_one_without_are_read_by_either_release() {
        let [old, new] = [postcard::to_stdvec(&7_u8), postcard::to_stdvec(&(7_u8, Trailer(Some(900))))]
            .map(Result::unwrap);
        let trailer = |bytes| postcard::from_bytes::<(u8, Trailer<Option<i32>>)>(bytes).unwrap().1.0;
        assert_eq!((trailer(&old), trailer(&new), postcard::from_bytes(&new)), (None, Some(900), Ok(7_u8)));
    }

    #[test]
    fn items_fill_each_list_and_come_back_in_order() {
        let items = Vec::from_iter((0..100).map(|byte| vec![byte; 99]));
        let lists = Packed::<Vec<u8>>::lists(items.clone());
        assert_eq!(lists.len(), 100_usize.div_ceil(ROOM / 100));
        assert_eq!(Vec::from_iter(lists.iter().flat_map(Packed::iter)), items);
        assert!(Packed::<u8>::lists([]).is_empty());
        assert_eq!(Packed::<Vec<u8>>(lists[0].0.slice(..150), PhantomData).iter().count(), 1);
    }
}
