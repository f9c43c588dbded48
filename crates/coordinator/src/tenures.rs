//! Tells a gateway who else may have readings of its feeders, so that it gives no slot to a second one.

use nordlicht_core::Message;
use nordlicht_core::message::copy::{CopyMessage, FormerTenure};
use nordlicht_wire::FeederId;

use crate::state::Cluster;

pub fn answer(Cluster { map, catalogue, .. }: &Cluster, gateway: u16) -> Message {
    let owned = (0..=FeederId::MAX).zip(&map.placements).filter(|(_, it)| it.owner == gateway);
    let checked = |holder: &u16| Some((*holder, catalogue.disks.get(holder)?.stamp.boot));
    let former = owned.flat_map(|(feeder, placement)| {
        let tenures =
            catalogue.tenures(feeder).iter().rev().skip(1).map(|it| (&it.windows, it.holders.clone()));
        // The pair has all that was acked, and a gateway that is awaited may have more.
        let awaited = catalogue
            .awaited
            .iter()
            .map(|(it, windows)| (windows, vec![*it, placement.owner, placement.copy]));
        tenures.chain(awaited).map(move |(windows, holders)| FormerTenure {
            feeder,
            windows: windows.clone(),
            holders: holders.iter().filter_map(checked).collect(),
        })
    });
    Message::Copy(CopyMessage::Tenures { map_version: map.version, former: former.collect() })
}
