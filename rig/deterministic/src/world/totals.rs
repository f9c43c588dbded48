//! An aggregator that has not caught up must refuse, or say that its totals are stale.

use std::collections::{BTreeMap, BTreeSet};

use nordlicht_aggregator::{Reader, View};
use nordlicht_api::client::Scope;
use nordlicht_api::reply::Aggregate;
use nordlicht_core::catalogue::SPAN_WINDOWS;
use nordlicht_core::message::control::ControlMessage;
use nordlicht_core::message::windows::{Publish, RegionWindows, Watermark, WindowsMessage};
use nordlicht_core::{Message, NodeId};
use nordlicht_wire::{FeederId, HORIZON_WINDOWS, RegionId, Window};

use super::World;
use crate::constants::REGIONS;
use crate::server::Machine;
use crate::{MS, Micros, Tally};

const LOOK_EVERY: Micros = 40 * MS;
const LOOK_BACK_WINDOWS: u64 = 12;
/// What a gateway publishes later than this after a window's end is a revision, which may still be on its way.
const ON_TIME_MS: u64 = 500;
/// A reading that was acked this long ago is counted, or its window is marked.
const COUNTED_WITHIN: Micros = 2500 * MS;
const COUNT_EVERY: Micros = 400 * MS;
const COUNT_BACK_WINDOWS: u64 = 60;

#[derive(Default)]
pub struct Told {
    /// The most readings that a gateway has published on time.
    published: BTreeMap<(FeederId, Window), u32>,
    /// The highest revision that each aggregator has given, in any of its lives.
    given: BTreeMap<(NodeId, FeederId, Window), u64>,
    /// The same at any time.
    most: BTreeMap<(FeederId, Window), u32>,
    /// Each gateway's last word to each aggregator, of each region.
    words: BTreeMap<([NodeId; 2], RegionId), Watermark>,
    /// Every command's region, time, epoch and sequence.
    issued: BTreeSet<(RegionId, u64, u64, u64)>,
}

impl Told {
    pub fn on_sent(&mut self, between: [NodeId; 2], message: &Message, tally: &mut Tally) {
        if let Message::Control(ControlMessage::Issued(it)) = message {
            self.issued.insert((it.region, it.time.ms(), it.fence.epoch.0, it.fence.seq));
        }
        if let Message::Windows(WindowsMessage::Publish(Publish { regions, .. })) = message {
            regions.iter().for_each(|piece| self.on_published(between, piece, tally));
        }
    }

    fn on_published(&mut self, between: [NodeId; 2], piece: &RegionWindows, tally: &mut Tally) {
        let RegionWindows { region, windows, watermark: sent, .. } = piece;
        for new in windows.iter().filter(|new| sent.time.ms() <= new.window.end_ms() + ON_TIME_MS) {
            let most = self.published.entry((new.feeder, new.window)).or_default();
            *most = new.totals.readings.max(*most);
        }
        tally.withheld += sent.withheld.iter().map(|(_, it)| it.end.0 - it.start.0).sum::<u64>();
        let Some(word) = self.words.insert((between, *region), sent.clone()) else { return };
        for new in windows {
            let most = self.most.entry((new.feeder, new.window)).or_default();
            if new.totals.readings > *most
                && new.window.plus(HORIZON_WINDOWS + SPAN_WINDOWS) < word.time.window()
            {
                tally.late_totals += 1;
                tally.unforetold_totals += u64::from(!word.uncompared.contains(&new.feeder));
            }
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

/// For each region that an aggregator answers for, what it knows of every feeder from some window to the current one.
pub fn shown(view: &View, first: impl Fn(Window) -> Window) -> Vec<(RegionId, Vec<Aggregate>)> {
    let regions = view.select(Scope::Feeders, &[]).expect("no id is named").regions.into_iter();
    let of_region = |(id, feeders): (RegionId, Vec<FeederId>)| {
        let region = view.served(id)?;
        let (all, windows) =
            (region.groups(Scope::Feeders, &feeders), first(region.current).0..=region.current.0);
        Some((id, windows.flat_map(|it| region.window(&all, Window(it))).flatten().collect()))
    };
    regions.filter_map(of_region).collect()
}

impl World {
    /// Each owner has every command of its regions' last 40 s, or names the gap.
    pub fn demand_command_logs(&mut self) {
        let now = self.network.now;
        for server in &self.servers {
            let (Some(Machine::Aggregator(aggregator)), Some((store, ..))) =
                (&server.machine, &server.history)
            else {
                continue;
            };
            let Some(view) = aggregator.view(server.now(now)) else { continue };
            let (from, to) = (view.current.minus(200).start_ms(), view.current.minus(10).start_ms());
            for region in (0..REGIONS).filter_map(|region| view.served(region)) {
                let page = Reader::new(&store.region(region.id), region)
                    .commands((from..to, view.current), usize::MAX);
                let page = page.expect("no aggregator's disk is damaged");
                let logged = BTreeSet::from_iter(
                    page.commands.iter().map(|it| (it.region, it.time, it.epoch, it.seq)),
                );
                let mut issued = self.told.issued.range((region.id, from, 0, 0)..(region.id, to, 0, 0));
                let lost = issued.find(|it| {
                    !logged.contains(it) && page.gaps.iter().all(|gap| !(gap[0]..gap[1]).contains(&it.1))
                });
                self.oracle.require(lost.is_none(), now, || {
                    format!("{} lacks command {lost:?}, and names no gap", server.id)
                });
            }
        }
    }

    pub fn demand_acked_counted(&mut self) {
        let now = self.network.now;
        for server in self.servers.iter().filter(|it| now.is_multiple_of(COUNT_EVERY) && it.is_running()) {
            let Some(Machine::Aggregator(aggregator)) = &server.machine else { continue };
            let Some(view) = aggregator.view(server.now(now)) else { continue };
            for shown in
                shown(&view, |current| current.minus(COUNT_BACK_WINDOWS)).into_iter().flat_map(|it| it.1)
            {
                let acked =
                    self.oracle.acked_by(now.saturating_sub(COUNTED_WITHIN), shown.id, shown.window());
                self.oracle.require(shown.stale || shown.revision >= acked, now, || {
                    format!("{acked} readings were acked long ago, but {} shows {shown:?}", server.id)
                });
            }
        }
    }

    pub fn demand_caught_up(&mut self) {
        let now = self.network.now;
        for server in self.servers.iter().filter(|it| now.is_multiple_of(LOOK_EVERY) && it.is_running()) {
            let Some(Machine::Aggregator(aggregator)) = &server.machine else { continue };
            let Some(view) = aggregator.view(server.now(now)) else { continue };
            for (region, all) in shown(&view, |current| current.minus(LOOK_BACK_WINDOWS - 1)) {
                let region = view.served(region).expect("it is shown");
                // This view answers the questions about time ranges that were asked by then.
                let asked = now.saturating_sub(server.now(now).0 - region.acks_counted_to.0);
                for shown in all {
                    let least = self.told.least(server.id, &shown);
                    self.oracle.require(shown.stale || shown.revision >= least, now, || {
                        format!("{least} readings were published, but {} shows {shown:?}", server.id)
                    });
                    let acked = self.oracle.acked_by(asked, shown.id, shown.window());
                    self.oracle.require(shown.stale || shown.revision >= acked, now, || {
                        format!(
                            "{acked} were acked by {} ms, but {} answers {shown:?}",
                            asked / MS,
                            server.id
                        )
                    });
                }
            }
        }
    }
}
