//! Exporting one device's readings. The gateways pick them out, so its neighbours' don't travel.

use std::ops::Range;

use anyhow::{Context, Result, bail};
use indicatif::ProgressBar;
use nordlicht_api::client::Client;
use nordlicht_api::moment;
use nordlicht_api::reply::{self, ReadingPage, StaleCause};
use nordlicht_store::Row;
use nordlicht_wire::{Class, DeviceId, Interval, Mode, State, Values, WINDOW_MS, Window};

use crate::caveats::Caveat;
use crate::omissions::span;
use crate::output::Output;
use crate::retry::{Doubt, retry};
use crate::selection::Selection;
use crate::sorted::HOUR;
use crate::table::Reading;
use crate::turns::in_turns;

pub fn export(
    client: &Client,
    selection: &Selection,
    device: DeviceId,
    output: &Output<Reading>,
    bar: &ProgressBar,
) -> Result<()> {
    let (Range { start, end }, caveats) = (selection.windows.clone(), &selection.caveats);
    let page = |windows: Range<Window>| {
        retry(|_| {
            let page = client.reading_pages(device, windows.clone()).next().context("no page")??;
            if page.stale && !selection.allow_missing {
                let doubt = format!(
                    "readings from {} on may be missing ({}). Give another range, or --allow-missing to write the rest",
                    moment::text(windows.start.start_ms()),
                    page.stale_cause.map_or("stale", StaleCause::name)
                );
                match page.stale_cause {
                    Some(StaleCause::Deleted) => bail!(doubt),
                    _ => bail!(Doubt(doubt)),
                }
            }
            Ok(page)
        })
    };
    let (mut batch, mut stale) = (output.batch(), None::<Range<u64>>);
    let mut write = |page: ReadingPage, windows: &Range<Window>| {
        if page.stale {
            let is_deleted = page.stale_cause == Some(StaleCause::Deleted);
            caveats.mark(if is_deleted { Caveat::Deleted } else { Caveat::Missing });
            let from = stale.take().map_or(windows.start.start_ms(), |so_far| so_far.start);
            stale = Some(from..page.next.unwrap_or(windows.end.start_ms()));
        }
        caveats.mark_if(!page.is_final, Caveat::NotFinal);
        caveats.mark_if(!page.late.is_empty(), Caveat::Late);
        caveats.mark_if(page.time_unsure, Caveat::TimeUnsure);
        let late = page.late.iter().map(|it| (it, true));
        let mut all = Vec::from_iter(page.readings.iter().map(|it| (it, false)).chain(late));
        all.sort_by_key(|(reading, _)| reading.time);
        all.into_iter().try_for_each(|(reading, is_late)| {
            let (row, feeder) = (row_of(reading).context("a reading is malformed")?, reading.feeder);
            let region =
                selection.roster.roll(feeder).context("the roster lacks its feeder; try again")?.region;
            batch.push(Reading { row, device, feeder, region, is_late })
        })
    };

    // The first page skips the time before the first reading, which may begin in 1970.
    let first = page(start..end)?;
    let rest = first.next.map_or(end, Window::of_ms);
    write(first, &(start..end))?;
    bar.set_length(end.minus(rest.0).0.div_ceil(HOUR));
    let hours = (rest.0..end.0).step_by(HOUR as usize).map(|from| Window(from)..end.min(Window(from + HOUR)));
    let pages_of = |hour: &Range<Window>| {
        let (mut pages, mut next) = (Vec::new(), Some(hour.start));
        while let Some(from) = next {
            let page = page(from..hour.end)?;
            next = page.next.map(Window::of_ms);
            pages.push((page, from..hour.end));
        }
        anyhow::Ok(pages)
    };
    in_turns(hours, pages_of, |_, pages| {
        bar.inc(1);
        pages?.into_iter().try_for_each(|(page, windows)| write(page, &windows))
    })?;
    if let Some(stale) = stale {
        caveats.warn(Caveat::Stale, &format!("readings may be missing {}", span(stale)));
    }
    batch.flush()
}

/// The API names no seat, and no column has one.
fn row_of(reading: &reply::Reading) -> Option<Row> {
    let class = Class::ALL.into_iter().find(|class| class.name() == reading.class)?;
    let modes = [
        (reading.following, Mode::Following),
        (reading.fault, Mode::Fault),
        (reading.overruling, Mode::Overruling),
    ];
    let mode = modes.into_iter().find_map(|(is_on, mode)| is_on.then_some(mode)).unwrap_or(Mode::Scheduled);
    let values = Values {
        power_w: reading.power_w,
        frequency_mhz: if reading.frequency_hz.is_nan() {
            Values::NO_FREQUENCY
        } else {
            (reading.frequency_hz * 1000.0).round() as u16
        },
        state: State::new(class, false, reading.charge).with_mode(mode),
        is_carried: reading.carried,
    };
    let (window, offset_ms) = (Window::of_ms(reading.time), (reading.time % WINDOW_MS) as u8);
    Some(Row { window, seat: 0, offset_ms, interval: Interval::from_ms(reading.interval_ms.into())?, values })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reading_without_a_frequency_keeps_none() {
        let text = r#"{"time": 1050, "feeder": 0, "interval_ms": 50, "power_w": -7, "frequency_hz": null,
            "class": "charger", "following": false, "overruling": false, "charge": 3, "fault": true}"#;
        let Row { values, offset_ms, .. } = row_of(&serde_json::from_str(text).unwrap()).unwrap();
        assert_eq!((values.frequency(), values.state.mode(), offset_ms), (None, Mode::Fault, 50));
    }
}
