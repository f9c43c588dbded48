//! How long feeders stayed overloaded while their batteries could have helped.

use nordlicht_record::{Micros, Record};

use crate::windows::{Account, WINDOW, Windows};

const MARGIN: f64 = 1.02;
/// The batteries have an order once this share follows it. The rest may have lost a frame.
const ORDERED: f64 = 0.9;

pub fn longest_overload(record: &Record, windows: &Windows) -> Micros {
    let (mut longest, mut length, mut next) = (0, 0, None);
    for (&(feeder, window), account) in &windows.accounts {
        let limit_w = record.run.feeders[usize::from(feeder)].limit_w;
        if overloaded_unhelped(account, limit_w as f64) && windows.judged.binary_search(&window).is_ok() {
            length = WINDOW + if next == Some((feeder, window)) { length } else { 0 };
            longest = longest.max(length);
            next = Some((feeder, window + 1));
        }
    }
    longest
}

fn overloaded_unhelped(account: &Account, limit_w: f64) -> bool {
    let helping = if account.load_w > 0 { account.batteries_full_up } else { account.batteries_full_down };
    account.load_w.unsigned_abs() as f64 > limit_w * MARGIN
        && (helping as f64) < account.batteries as f64 * ORDERED
}
