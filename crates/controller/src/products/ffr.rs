//! Fast frequency reserve: it fires at its trigger, holds while the frequency recovers, and then lets go gently.

use nordlicht_core::ClusterTime;
use nordlicht_core::message::power::Ffr;
use nordlicht_core::products::{Activated, Committed, Product, Trigger};

/// The Nordic rules allow a short hold only with a release of at most 20% a second.
const RELEASE_S: f64 = 5.0;
/// Above this, the devices' own check drops a response that raises the frequency. So the hold ends.
const OVERSHOOT_MHZ: u16 = 50_050;

/// What FFR asks now, if it has fired. A hold keeps the terms of the quarter in which it began.
pub fn follow<'a>(
    state: &mut Ffr,
    time: ClusterTime,
    frequency_mhz: u16,
    committed_at: impl Fn(ClusterTime) -> Option<&'a Committed>,
) -> Option<(Activated, Trigger)> {
    let sold_at = |time| committed_at(time).filter(|it| it.watts(Product::Ffr) > 0);
    let is_low = sold_at(time).is_some_and(|it| frequency_mhz <= it.trigger.at_mhz);
    *state = match *state {
        Ffr::Ready if is_low => Ffr::Fired(time),
        Ffr::Spent if has_recovered(frequency_mhz, committed_at(time)) => Ffr::Ready,
        same => same,
    };
    let Ffr::Fired(fired) = *state else { return None };
    let held = sold_at(fired).filter(|_| frequency_mhz <= OVERSHOOT_MHZ).and_then(|sold| {
        let released_s = time.0.saturating_sub(fired.0) as f64 / 1e6 - f64::from(sold.trigger.hold_s);
        let (share, committed_w) = ((1.0 - released_s / RELEASE_S).min(1.0), sold.watts(Product::Ffr));
        let asked_w = (share * committed_w as f64).round() as i64;
        (share > 0.0).then_some((Activated { product: Product::Ffr, committed_w, asked_w }, sold.trigger))
    });
    if held.is_none() {
        *state = Ffr::Spent;
    }
    held
}

/// In a suspension it doesn't fire, and a hold's time runs on for as long as its event lasts.
pub fn suspend(state: &mut Ffr, frequency_mhz: u16, committed: Option<&Committed>) {
    if has_recovered(frequency_mhz, committed) {
        *state = Ffr::Ready;
    }
}

/// An estimate that wavers about the trigger is still the same event. While none is sold, any trigger may come next.
fn has_recovered(frequency_mhz: u16, committed: Option<&Committed>) -> bool {
    let sold = committed.filter(|it| it.watts(Product::Ffr) > 0);
    frequency_mhz > sold.map_or(Trigger::HIGHEST_MHZ, |it| it.trigger.at_mhz) + 50
}
