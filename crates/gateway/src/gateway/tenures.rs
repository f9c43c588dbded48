//! Which windows of an owned feeder may have acked readings that only its former holders have.
//!
//! Before this gateway saw time run steadily, a rebooted device may date a new reading into the slot of one of those.
//! A seat with [rivals](crate::rivals) may do so at any time.

use nordlicht_core::message::copy::{CopyMessage, FormerTenure};
use nordlicht_core::ranges::hull;
use nordlicht_core::{Message, Outbox, Role};

use super::{Gateway, TICKS_A_SECOND};

impl Gateway {
    /// Every coordinator at each beat while a feeder lacks the answer, and otherwise one, twice a second.
    pub(super) fn ask_tenures(&self, out: &mut Outbox) {
        let Some((map, _)) = &self.view else { return };
        let is_urgent =
            self.owned.iter().flatten().any(|it| it.handed_over.is_none() && it.elsewhere.is_none());
        let (count, every) = (map.with_role(Role::Coordinator).count() as u64, TICKS_A_SECOND / 2);
        for (turn, (coordinator, _)) in (0..).zip(map.with_role(Role::Coordinator)) {
            if is_urgent || self.ticks % (count * every) == turn * every {
                out.send(coordinator, Message::Copy(CopyMessage::AskTenures));
            }
        }
    }

    pub(super) fn on_tenures(&mut self, map_version: u64, former: &[FormerTenure]) {
        if self.view.as_ref().is_none_or(|(map, _)| map.version != map_version) {
            return;
        }
        for owned in self.owned.iter_mut().flatten().filter(|it| it.handed_over.is_none()) {
            let (feeder, placement) = (owned.feeder, owned.placement);
            let is_at_hand = |&(gateway, boot): &(u16, u64)| {
                let mut offers = self.gathered.iter().filter(|it| (it.gateway, it.boot) == (gateway, boot));
                (gateway, boot) == (self.me.index, self.files.stamp.boot)
                    || gateway == placement.copy && self.copy_boots.get(&gateway) == Some(&boot)
                    || gateway != placement.copy && offers.any(|it| it.map_version >= placement.epoch)
            };
            let own = former[former.partition_point(|it| it.feeder < feeder)..]
                .iter()
                .take_while(|it| it.feeder == feeder);
            let recent = own.filter(|it| it.windows.end > self.ledgers.floor());
            let hull_of = |chosen: &dyn Fn(&&FormerTenure) -> bool| {
                recent
                    .clone()
                    .filter(chosen)
                    .map(|it| it.windows.clone())
                    .reduce(|a, b| hull(&a, &b))
                    .unwrap_or_default()
            };
            owned.elsewhere = Some(hull_of(&|it| !it.holders.iter().any(is_at_hand)));
            owned.unacked_elsewhere = hull_of(&|it| !it.holders.iter().all(is_at_hand));
        }
    }
}
