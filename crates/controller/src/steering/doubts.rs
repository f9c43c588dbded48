//! What a load may hide: devices that it lacks, and headroom that has not been reported yet.

use std::time::Duration;

use nordlicht_core::Mono;
use nordlicht_core::message::control::Load;

use super::peak::Peak;
use super::response::{Swing, side_of};

/// Devices that a load lacks may draw what they did for this long.
const REMEMBERED: Duration = Duration::from_secs(3);
/// Under this share of the watts, they are like the others.
const NEGLIGIBLE: f32 = 0.02;
/// A change of headroom is reported within this time.
const UNREPORTED: Duration = Duration::from_secs(6);
const REFUTING: f32 = 1.05;
/// Its effect on the load takes about this long.
const UNFOLDING: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Absent {
    heard: Peak,
    gross_w: Peak,
    largest_w: Peak,
}

impl Absent {
    /// By how much the devices that this load lacks may draw or feed in more than the mean of the others.
    pub fn on_load(&mut self, at: Mono, load: &Load, devices: f32) -> f32 {
        let (heard, gross_w) = (load.devices as f32, load.gross_w as f32);
        let lacking = self.heard.note(at, heard, REMEMBERED) - heard;
        let fall_w = self.gross_w.note(at, gross_w, REMEMBERED) - gross_w * devices / heard;
        let most_w = lacking * self.largest_w.note(at, load.largest_w as f32, REMEMBERED);
        Some(fall_w.min(most_w)).filter(|watts| *watts > NEGLIGIBLE * gross_w).unwrap_or(0.0)
    }
}

/// Headroom that has come back under a high order. The load shows it before any report does.
#[derive(Default)]
pub struct Returned {
    /// When it first showed, and the least that a device has on each side.
    shown: Option<(Mono, [f32; 2])>,
}

impl Returned {
    /// The demand seems to have fallen by `fall_w`, while the devices were `told` to give so many times `each_w`, which is
    /// the known headroom of one.
    pub fn on_fall(&mut self, at: Mono, side: usize, [fall_w, limit_w]: [f32; 2], told: f32, each_w: f32) {
        let is_unfolding = self.shown.is_some_and(|(since, _)| at < since + UNFOLDING);
        if is_unfolding && fall_w > 0.0 || fall_w > limit_w.max(told * each_w) {
            let (since, mut least_w) = self.shown.filter(|_| is_unfolding).unwrap_or((at, [0.0; 2]));
            least_w[side] = each_w + fall_w / told;
            self.shown = Some((since, least_w));
        }
    }

    /// A load that is well over the limit again shows that the demand had only dipped. It is a share of the limit.
    pub fn on_load(&mut self, load: f32) {
        self.shown.take_if(|(_, least_w)| load.abs() > REFUTING && least_w[side_of(load)] > 0.0);
    }

    pub fn expire(&mut self, now: Mono) {
        self.shown.take_if(|(since, _)| now > *since + UNREPORTED);
    }

    /// One device's swing, with what the reports lack of it. That has acted quickly.
    pub fn added_to(&self, mut each: Swing) -> Swing {
        let (least_w, known_w) = (self.shown.map_or([0.0; 2], |(_, least_w)| least_w), each.total());
        (0..2).for_each(|side| each.0[0][side] += (least_w[side] - known_w[side]).max(0.0));
        each
    }
}
