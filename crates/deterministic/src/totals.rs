//! An aggregator that has not caught up must refuse, or say that its totals are stale.

use std::collections::BTreeMap;

use nordlicht_aggregator::client::Scope;
use nordlicht_aggregator::reply::Aggregate;
use nordlicht_core::message::windows::WindowsMessage;
use nordlicht_core::{Message, NodeId};
use nordlicht_wire::{FeederId, Window};

use crate::server::Machine;
use crate::world::World;
use crate::{MS, Micros};

const LOOK_EVERY: Micros = 40 * MS;
const LOOK_BACK_WINDOWS: u64 = 12;
/// What a gateway publishes later than this after a window's end is a revision, which may still be on its way.
const ON_TIME_MS: u64 = 500;

#[derive(Default)]
pub struct Told {
    /// The most readings that a gateway has published on time.
    published: BTreeMap<(FeederId, Window), u32>,
    /// The highest revision that each aggregator has given, in any of its lives.
    given: BTreeMap<(NodeId, FeederId, Window), u64>,
}

impl Told {
    pub fn on_sent(&mut self, message: &Message) {
        let Message::Windows(WindowsMessage::Publish { windows, standing: sent, .. }) = message else {
            return;
        };
        for new in windows.iter().filter(|new| sent.time.ms() <= new.window.end_ms() + ON_TIME_MS) {
            let most = self.published.entry((new.feeder, new.window)).or_default();
            *most = new.totals.readings.max(*most);
        }
    }

    /// The fewest readings that `shown` may have without a mark. A window can settle early unless it is partial.
    fn least(&mut self, aggregator: NodeId, shown: &Aggregate) -> u64 {
        let published = self.published.get(&(shown.id, shown.window())).filter(|_| shown.partial);
        let given = self.given.entry((aggregator, shown.id, shown.window())).or_default();
        *given = shown.revision.max(*given);
        published.map_or(0, |readings| u64::from(*readings)).max(*given)
    }
}

impl World {
    pub fn demand_caught_up(&mut self) {
        let now = self.network.now;
        for server in self.servers.iter().filter(|it| now.is_multiple_of(LOOK_EVERY) && it.is_running()) {
            let Some(Machine::Aggregator(aggregator)) = &server.machine else { continue };
            let Some(view) = aggregator.view(server.now(now)) else { continue };
            let all = view.select(Scope::Feeders, &[]).expect("no id is named");
            let windows = (0..LOOK_BACK_WINDOWS).flat_map(|back| view.window(&all, view.current.minus(back)));
            for shown in windows.flatten() {
                let least = self.told.least(server.id, &shown);
                self.oracle.require(
                    shown.stale || shown.revision >= least || self.plan.has_two_bad_copies(now),
                    now,
                    || format!("{least} readings were published, but {} shows {shown:?}", server.id),
                );
            }
        }
    }
}
