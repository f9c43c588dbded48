//! Tells a gateway who else may have readings of its feeders, so that it gives no slot to a second one.

use nordlicht_core::Message;
use nordlicht_core::message::copy::{CopyMessage, FormerTenure};
use nordlicht_wire::FeederId;

use crate::state::Cluster;

pub fn answer(Cluster { map, catalogue, .. }: &Cluster, gateway: u16) -> Message {
    let owned = (0..=FeederId::MAX).zip(&map.placements).filter(|(_, it)| it.owner == gateway);
    let checked = |holder: &u16| Some((*holder, catalogue.disks.get(holder)?.stamp.boot));
    let former = owned.flat_map(|(feeder, _)| {
        catalogue.tenures(feeder).iter().rev().skip(1).map(move |it| FormerTenure {
            feeder,
            windows: it.windows.clone(),
            holders: it.holders.iter().filter_map(checked).collect(),
        })
    });
    Message::Copy(CopyMessage::Tenures { map_version: map.version, former: former.collect() })
}
