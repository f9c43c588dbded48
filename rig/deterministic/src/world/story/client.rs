//! Reads windows and readings back as a client would, and hands them to the [`Book`].

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use nordlicht_aggregator::history::HistoryStore;
use nordlicht_aggregator::{Reader, View};
use nordlicht_api::client::Scope;
use nordlicht_api::reply::{Aggregate, Loss, Step};
use nordlicht_core::Role;
use nordlicht_core::catalogue::Miscount;
use nordlicht_core::ranges::merged;
use nordlicht_wire::{FeederId, Seat, Window};

use super::{FEEDERS, Stage, StoryAnswers};
use crate::book::{Book, Exported, brief, check_settled};
use crate::constants::REGIONS;
use crate::copies::durable_blocks;
use crate::server::Machine;
use crate::{Micros, SECOND, ensure};

/// A window need not show a reading that was acked since.
const TO_SHOW: Micros = 2 * SECOND;
/// From the last outage's end until all before it is sealed and counted.
const TO_COUNT: Micros = 60 * SECOND;

impl Stage {
    /// An enrolment at the tentative time of a restore leaves its feeders stale up to the step of the time.
    fn is_undated(&self, view: &View, feeder: FeederId, window: Window) -> bool {
        let is_marked =
            |doubt: &Miscount| doubt.reseated.contains(&feeder) && doubt.windows.end != Window::NEVER;
        self.undated.contains(&feeder) && view.copies.has_undone(&(window..window.plus(1)), is_marked)
    }

    fn book(&self) -> &Book {
        self.world.oracle.book.as_ref().expect("a story has a book")
    }

    /// Of the aggregators that run and have a catalogue.
    pub fn views(&self) -> Vec<(View, Arc<HistoryStore>)> {
        let all = self.world.servers.iter().filter(|server| server.is_running()).filter_map(|server| {
            let Some(Machine::Aggregator(aggregator)) = &server.machine else { return None };
            Some((aggregator.view(server.now(self.now()))?, server.history.as_ref()?.0.clone()))
        });
        all.filter(|(view, _)| view.copies.catalogue().is_some()).collect()
    }

    /// What each aggregator shows of the times with acked readings, where it answers.
    fn shown_windows(&self) -> Vec<Aggregate> {
        let times = merged(self.book().windows().map(|(_, window)| (window, window.plus(5))));
        let mut shown = Vec::new();
        for (view, store) in self.views() {
            for region in (0..REGIONS).filter_map(|region| view.served(region)) {
                let groups =
                    region.groups(Scope::Feeders, &Vec::from_iter(0..view.map.placements.len() as FeederId));
                for &(from, until) in &times {
                    let asked = (from..until, region.current);
                    let page = Reader::new(&store.region(region.id), region).windows(
                        &groups,
                        Step::Window,
                        asked,
                        usize::MAX,
                    );
                    shown.extend(page.into_iter().flat_map(|page| page.windows));
                }
            }
        }
        shown
    }

    pub fn check_windows(&mut self) -> Result<(), String> {
        if !self.checks_windows {
            return Ok(());
        }
        let acked_by = self.now().saturating_sub(TO_SHOW);
        for shown in self.shown_windows() {
            self.world.oracle.book.as_mut().expect("a story has a book").check_window(&shown, acked_by)?;
            let Some(register) = self.register.as_ref().filter(|_| !shown.stale) else { continue };
            let enrolled = register.at(shown.window()).values().filter(|it| **it == shown.id).count() as u64;
            ensure(shown.enrolled == enrolled, || {
                format!("wrong coverage: {enrolled} devices were enrolled, but it shows {}", brief(&shown))
            })?;
        }
        Ok(())
    }

    /// The readings on the gateways that an aggregator names for each feeder, under the devices that the roster names.
    fn export(&self, view: &View) -> Vec<Exported> {
        let mut rows = BTreeSet::new();
        for server in self.world.servers.iter().filter(|it| it.id.role == Role::Gateway && it.is_running()) {
            let placed = view.placements(&view.copies, None).feeders;
            let is_read = |feeder: FeederId| {
                placed.get(usize::from(feeder)).is_none_or(|it| it.read_from.contains(&server.id.index))
            };
            for block in durable_blocks(&server.disk).iter().filter(|block| is_read(block.feeder())) {
                let mut own = Vec::new();
                block.rows(&mut own).expect("a parsed block decodes");
                rows.extend(own.into_iter().map(|row| (block.feeder(), row)));
            }
        }
        let roster = &self.world.log.cluster().roster;
        let exported = rows.into_iter().map(|(feeder, row)| Exported {
            device: roster.device(Seat { feeder, index: row.seat }),
            feeder,
            time_ms: row.time_ms(),
            values: row.values,
        });
        exported.collect()
    }

    /// The named losses. If the last disk with an enrolment may be gone, the time of a lost roster counts as one too, since
    /// no loss can name a feeder that the cluster lacks.
    fn losses(&self, view: &View) -> Vec<Loss> {
        let doubts = view.copies.catalogue().into_iter().flat_map(|it| &it.recalled.miscounts);
        let lost =
            doubts.filter(|it| self.may_have_lost_enrolment && it.feeders.contains(&Miscount::EVERY_FEEDER));
        let known = self.world.log.cluster().roster.feeders().len() as FeederId;
        let named = lost.map(|doubt| {
            let (from, until) = (doubt.windows.start.start_ms(), doubt.windows.end.start_ms());
            let feeders = Vec::from_iter(known..=FEEDERS.len() as FeederId);
            Loss {
                at: until,
                feeders,
                from,
                until,
                ranges: vec![[from, until]],
                possible: true,
                contested: false,
            }
        });
        view.copies.losses().into_iter().chain(named).collect()
    }

    /// Call it after the last outage.
    pub fn answers(&mut self) -> Result<StoryAnswers, String> {
        self.run(TO_COUNT);
        let (view, _) = self.views().pop().ok_or("wedged: no aggregator answers")?;
        let (export, losses) = (self.export(&view), view.copies.losses());
        Ok(StoryAnswers {
            exported: export.iter().map(|it| (it.device, it.time_ms)).collect(),
            verdict: self.book().check_export(&export, &losses),
            losses,
        })
    }

    /// Call it after the last outage.
    pub fn demand_all_back(&mut self) -> Result<(), String> {
        let old = self.views().first().map_or(Window(0), |(view, _)| view.time.window().minus(3300));
        let counted = self.wait(TO_COUNT, |stage| stage.is_counted(old));
        self.check_windows()?;
        let (view, _) = self.views().pop().ok_or("wedged: no aggregator answers")?;
        let (export, losses) = (self.export(&view), self.losses(&view));
        self.tally.lost = self.book().check_export(&export, &losses)?;
        self.tally.acked = self.book().acked().count() as u64;
        self.check_seatings(&export)?;
        let mut counts = BTreeMap::<_, u64>::new();
        export.iter().for_each(|it| *counts.entry((it.feeder, Window::of_ms(it.time_ms))).or_default() += 1);
        let mut due = self.shown_windows();
        due.retain(|it| it.window() < old && !(it.stale && self.is_undated(&view, it.id, it.window())));
        for shown in &due {
            check_settled(shown, counts.get(&(shown.id, shown.window())).copied().unwrap_or(0), &losses)?;
            self.tally.final_windows += u64::from(shown.is_final);
        }
        counted
    }

    /// Each reading counts on the feeder of its time, and none while its device is revoked.
    fn check_seatings(&self, export: &[Exported]) -> Result<(), String> {
        let Some(register) = &self.register else { return Ok(()) };
        export.iter().try_for_each(|it| {
            let seated = it.device.and_then(|device| register.at(Window::of_ms(it.time_ms)).get(&device));
            ensure(seated == Some(&it.feeder), || format!("wrong feeder: {it:?} belongs on {seated:?}"))
        })
    }

    /// Both aggregators show every window before `old` that has an acked reading as `final`, unless its region has a
    /// loss near it. No page of that time waits for a count any more.
    fn is_counted(&self, old: Window) -> Result<(), String> {
        let (views, shown) = (self.views(), self.shown_windows());
        let losses = Vec::from_iter(views.iter().flat_map(|(view, _)| self.losses(view)));
        let mut finals = BTreeMap::<_, usize>::new();
        shown
            .iter()
            .filter(|it| it.is_final)
            .for_each(|it| *finals.entry((it.id, it.window())).or_default() += 1);
        let is_beside_loss = |feeder: FeederId, window: Window| {
            let period = self.world.plan.thresholds.map_or(0, |it| it.period_windows);
            let is_near = |loss: &&Loss| {
                loss.from < window.plus(period).end_ms() && window.minus(period).start_ms() < loss.until
            };
            losses
                .iter()
                .filter(is_near)
                .flat_map(|loss| &loss.feeders)
                .any(|it| it % REGIONS == feeder % REGIONS)
        };
        let mut due =
            self.book().windows().filter(|&(feeder, window)| window < old && !is_beside_loss(feeder, window));
        let is_excused =
            |&(feeder, window): &_| views.iter().any(|(view, _)| self.is_undated(view, feeder, window));
        if let Some((feeder, window)) = due.find(|key| finals.get(key) != Some(&2) && !is_excused(key)) {
            let own = shown.iter().filter(|it| (it.id, it.window()) == (feeder, window)).map(brief);
            return Err(format!(
                "never final: feeder {feeder} at {} shows {:?}",
                window.start_ms(),
                Vec::from_iter(own)
            ));
        }
        let uncompared = views.iter().find_map(|(view, _)| view.copies.catalogue()?.uncompared());
        ensure(uncompared.is_none(), || format!("never compared: {uncompared:?}"))
    }
}
