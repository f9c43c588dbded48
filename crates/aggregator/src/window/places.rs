//! A set of a region's feeders, by their places in the [`crate::Layout`].

use serde::{Deserialize, Serialize};

/// A bit for each.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Places(Vec<u8>);

impl Places {
    pub fn contains(&self, place: usize) -> bool {
        self.0.get(place / 8).is_some_and(|bits| bits >> (place % 8) & 1 == 1)
    }

    pub fn is_empty(&self) -> bool {
        self.iter().next().is_none()
    }

    pub fn iter(&self) -> impl Iterator<Item = usize> {
        (0..8 * self.0.len()).filter(|place| self.contains(*place))
    }
}

impl FromIterator<usize> for Places {
    fn from_iter<T: IntoIterator<Item = usize>>(places: T) -> Self {
        let mut bytes = Vec::new();
        for place in places {
            bytes.resize(bytes.len().max(place / 8 + 1), 0);
            bytes[place / 8] |= 1 << (place % 8);
        }
        Self(bytes)
    }
}
