//! Which windows of an owned feeder may have acked readings that only its former holders have.
//!
//! Before this gateway saw time run steadily, a rebooted device may date a new reading into the slot of one of those.
//! A seat with [rivals](crate::rivals) may do so at any time.

use nordlicht_core::catalogue::SPAN_WINDOWS;
use nordlicht_core::message::copy::{CopyMessage, FormerTenure};
use nordlicht_core::ranges::hull;
use nordlicht_core::{ClusterTime, Message, Mono, Outbox, Role};

use super::{Gateway, TICKS_A_SECOND};
use crate::owned::{Formers, Owned};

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

    pub(super) fn on_tenures(&mut self, now: Mono, map_version: u64, former: &[FormerTenure]) {
        let is_current = self.view.as_ref().is_some_and(|(map, _)| map.version == map_version);
        let Some(time) = self.member.time(now).filter(|_| is_current) else { return };
        for owned in self.owned.iter_mut().flatten().filter(|it| it.handed_over.is_none()) {
            let own = former[former.partition_point(|it| it.feeder < owned.feeder)..].iter();
            let own = own.take_while(|it| it.feeder == owned.feeder).cloned().collect();
            (owned.formers, owned.told_at) = (Formers::Told(own), self.ticks);
        }
        self.weigh_tenures(time, |_| true);
    }

    /// Holders go on handing over while no coordinator answers, and the readings that wait for them must not expire.
    pub(super) fn weigh_untold_tenures(&mut self, time: ClusterTime) {
        let ticks = self.ticks;
        if ticks.is_multiple_of(TICKS_A_SECOND / 2) {
            self.weigh_tenures(time, |owned| {
                let waits = owned.elsewhere.as_ref().is_none_or(|it| !it.is_empty())
                    || !owned.unacked_elsewhere.is_empty();
                waits && ticks >= owned.told_at + TICKS_A_SECOND
            });
        }
    }

    /// Finds the windows that still wait for former holders.
    fn weigh_tenures(&mut self, time: ClusterTime, chosen: impl Fn(&Owned) -> bool) {
        let (Some((map, _)), floor) = (&self.view, self.ledgers.floor()) else { return };
        for owned in self.owned.iter_mut().flatten().filter(|it| it.handed_over.is_none() && chosen(it)) {
            let (feeder, placement) = (owned.feeder, owned.placement);
            // Without a boot, any will do.
            let is_at_hand = |gateway: u16, boot: Option<u64>| {
                let fits = |other: u64| boot.is_none_or(|boot| boot == other);
                let mut offers = self.gathered.iter().filter(|it| it.gateway == gateway && fits(it.boot));
                gateway == self.me.index && fits(self.files.stamp.boot)
                    || gateway == placement.copy && self.copy_boots.get(&gateway).is_some_and(|it| fits(*it))
                    || gateway != placement.copy && offers.any(|it| it.map_version >= placement.epoch)
            };
            // What waits for a failing disk was never acked, and may yet be saved.
            let has_told_all = |gateway: u16, boot: Option<u64>| {
                is_at_hand(gateway, boot)
                    && (gateway == placement.copy || !self.gathered_early.contains(&gateway))
            };
            let former = match &owned.formers {
                Formers::Told(former) => &former[..],
                // Whoever they were, they are among these.
                Formers::Unknown
                    if map.with_role(Role::Gateway).all(|(it, _)| has_told_all(it.index, None)) =>
                {
                    &[]
                }
                Formers::Unknown | Formers::Outdated => continue,
            };
            if owned.is_agreed() {
                self.rivals.on_follower(feeder, placement.copy);
            }
            owned.unheard.retain(|gateway, windows| {
                let is_member = map.nodes.contains_key(&Role::Gateway.node(*gateway));
                is_member && windows.end > floor && !has_told_all(*gateway, None)
            });
            let recent = former.iter().filter(|it| it.windows.end > floor);
            let (mut acked, mut unacked) = (Vec::new(), Vec::new());
            for FormerTenure { windows, holders, .. } in recent {
                // Only a majority of coordinators checks a disk after a restart. With both holders, that doesn't matter.
                let unchecked = holders.iter().filter(|(it, _)| is_at_hand(*it, None)).count();
                let is_gathered = holders.iter().any(|(it, boot)| is_at_hand(*it, Some(*boot)))
                    || unchecked >= holders.len().clamp(1, 2);
                acked.extend((!is_gathered).then(|| windows.clone()));
                let mut unheard =
                    Vec::from_iter(holders.iter().filter(|(it, boot)| !has_told_all(*it, Some(*boot))));
                unheard.retain(|(it, _)| self.rivals.may_be_with(feeder, *it));
                unacked.extend((!unheard.is_empty()).then(|| windows.clone()));
                let so_far = windows.start..windows.end.min(time.window().plus(SPAN_WINDOWS));
                for (gateway, _) in unheard {
                    owned
                        .unheard
                        .entry(*gateway)
                        .and_modify(|it| *it = hull(it, &so_far))
                        .or_insert(so_far.clone());
                }
            }
            unacked.extend(owned.unheard.values().cloned());
            let [acked, unacked] = [acked, unacked].map(|all| all.into_iter().reduce(|a, b| hull(&a, &b)));
            (owned.elsewhere, owned.unacked_elsewhere) =
                (Some(acked.unwrap_or_default()), unacked.unwrap_or_default());
        }
    }
}
