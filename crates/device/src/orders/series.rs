//! Applies the commands of a [`Series`]. It only ever accepts: whatever is in doubt is left to [`Orders::apply`].

use nordlicht_wire::MAX_HOLD_MS;

use super::{Orders, end_of_hold};
use crate::series::Member;
use crate::{DeviceTime, Series};

impl Orders {
    /// For how long from `now` on only its fence and its age can keep the device from following a command of the series.
    #[inline(always)]
    fn takes_series_for_us(&self, now: DeviceTime, series: &Series<'_>) -> Option<u64> {
        let (first, head) = (series.first(), &series.first().command.head);
        let order = self.in_force(now)?;
        let is_steady = self.group == Some((head.region, series.feeder))
            && order.fence.epoch == head.fence.epoch
            && !order.is_overruled
            && order.acts == (head.classes & self.class.bit() != 0)
            && !self.must_take_switch(head)
            && self.clocks.is_lined_up(first)
            && now.0 >= self.fenced_since.0 + 2 * series.most_accept_us;
        let latest_hold = now.plus_ms(MAX_HOLD_MS.into());
        if !(is_steady && !self.must_count && self.ticket.is_counted(first, latest_hold)) {
            return None;
        }
        Some(
            order
                .hold_until
                .0
                .checked_sub(now.0)?
                .min(series.least_hold_us)
                .min(self.ticket.until.0 - latest_hold.0),
        )
    }

    /// Applies the `heard` commands up to the first that is in doubt, or lacks the clock of a relay that is `needed`.
    /// Returns when it applied the last.
    #[inline(always)]
    pub fn apply_series<T>(
        &mut self,
        (series, needed): (&Series<'_>, u8),
        heard: &[T],
        place_and_time: impl Fn(&T) -> (usize, DeviceTime),
        mut on_applied: impl FnMut(&T, i16),
    ) -> Option<DeviceTime> {
        let start = place_and_time(heard.first()?).1;
        let span_us = self.takes_series_for_us(start, series)?;
        let (mut seq, mut last) = (self.order.fence.seq, None);
        for one in heard {
            let (place, now) = place_and_time(one);
            let Member { terms, activation } = series.member(place);
            let head = &terms.command.head;
            if head.fence.seq <= seq || now.0.wrapping_sub(start.0) >= span_us {
                break;
            }
            let Some(dated) = self.clocks.date_lined_up(now, terms).filter(|it| needed & !it.relays == 0)
            else {
                break;
            };
            let Some(age_us) = dated.age_us.filter(|&age_us| age_us < head.accept_us.into()) else { break };
            self.clocks.learn_lined_up(now, terms, age_us);
            (seq, last) = (head.fence.seq, Some((one, age_us, dated.relays)));
            on_applied(one, self.order.counted_part_of(activation));
        }
        let (one, age_us, relays) = last?;
        let (place, now) = place_and_time(one);
        let terms = series.member(place).terms;
        let hold_until =
            end_of_hold(&terms.command.head, now, age_us).expect("it holds for longer than it is accepted");
        self.unnamed_relays = !relays & 0b11;
        self.put_in_force(now, (terms, series.feeder), hold_until, true);
        Some(now)
    }
}
