//! The bits of one window. Most old windows have just the seats of the window before, and share its memory.

use std::ops::Deref;
use std::sync::Arc;

#[derive(Clone, Debug)]
pub enum Words {
    Own(Box<[u64]>),
    /// With a thin pointer, the enum is no larger than its other variant.
    Shared(Arc<Box<[u64]>>),
}

impl Default for Words {
    fn default() -> Self {
        Self::Own(Box::default())
    }
}

impl Deref for Words {
    type Target = [u64];

    #[inline(always)]
    fn deref(&self) -> &[u64] {
        match self {
            Self::Own(words) => words,
            Self::Shared(words) => words,
        }
    }
}

impl Words {
    #[inline(always)]
    pub fn to_mut(&mut self) -> &mut [u64] {
        if let Self::Shared(_) = self {
            self.unshare();
        }
        let Self::Own(words) = self else { unreachable!("they were just copied") };
        words
    }

    #[cold]
    fn unshare(&mut self) {
        *self = Self::Own(self[..].into());
    }

    /// Does nothing unless the two are equal.
    pub fn share(&mut self, other: &mut Self) {
        if self.is_empty() || self[..] != other[..] {
            return;
        }
        if let Self::Own(words) = other {
            *other = Self::Shared(Arc::new(std::mem::take(words)));
        }
        *self = other.clone();
    }
}
