//! Splits a datagram into its frames.

use crate::frame::{Kind, Rejected};
use crate::{
    Ack, Batch, FeederRegion, HeadroomReport, Hello, Join, KeyList, LiveBatch, Notice, Reading, Route, Vote,
    Welcome,
};

/// The frames of a datagram. After one error it ends, since the next frame's start is unknown.
#[inline]
pub fn frames(datagram: &[u8]) -> Frames<'_> {
    Frames(datagram)
}

pub struct Frames<'a>(&'a [u8]);

impl<'a> Iterator for Frames<'a> {
    type Item = Result<(Kind, &'a [u8]), Rejected>;

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        let bytes = core::mem::take(&mut self.0);
        if bytes.is_empty() {
            return None;
        }
        let split = Kind::of(bytes).and_then(|(kind, len)| Some((kind, bytes.split_at_checked(len)?)));
        let Some((kind, (frame, rest))) = split else { return Some(Err(Rejected::Malformed)) };
        self.0 = rest;
        Some(Ok((kind, frame)))
    }
}

impl Kind {
    /// The kind that starts `bytes`, and the length of its frame.
    #[inline]
    fn of(bytes: &[u8]) -> Option<(Self, usize)> {
        Some(match bytes.first()? >> 4 {
            1 => (Self::Reading, Reading::LEN),
            2 => (Self::Ack, Ack::LEN),
            3 => (Self::Join, Join::LEN),
            4 => (Self::Route, Route::LEN),
            5 => (Self::Hello, Hello::LEN),
            6 => (Self::Welcome, Welcome::LEN),
            7 => (Self::Notice, Notice::LEN),
            8 => (Self::Command, bytes.len()),
            9 => (Self::KeyList, KeyList::FRAME),
            11 => (Self::Headroom, HeadroomReport::LEN),
            12 => (Self::Vote, Vote::LEN),
            13 => (Self::FeederRegion, FeederRegion::LEN),
            14 => (Self::Batch, Batch::len_of(bytes)?),
            15 => (Self::LiveBatch, LiveBatch::LEN),
            _ => return None,
        })
    }
}
