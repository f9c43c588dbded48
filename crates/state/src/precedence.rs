//! What has come when: orders that are too late, and the removal of controllers.

use nordlicht_core::message::admin::{AuditEntry, Date, Order, Precondition, Refusal, Row};
use nordlicht_core::{ClusterTime, Role};
use nordlicht_wire::{HORIZON_WINDOWS, RegionId, Window};

use super::dates::Given;
use super::{Beginning, Format, Signed, State, history};
use crate::legacy;

/// No lease outlasts its holder's removal by as long.
const LAST_LEASE_WINDOWS: u64 = 5;

impl State {
    /// Why `order` must no longer be carried out, if so. `who` is its sender.
    pub fn voids(&self, order: &Order, who: &str, precondition: &Precondition) -> Option<Refusal> {
        if self.supersedes(order, precondition.seen) {
            Some(Refusal::Superseded { map_version: self.map_version() })
        } else if self.format < Format::V5 {
            legacy::precedence::refuse_by_date(self, order, precondition)
        } else {
            self.additions.dates.refuse(Given { order, regions: self.regions(), who, precondition })
        }
    }

    /// Returns whether the order is void, and remembers the refusal where a retry would not get it again.
    pub(super) fn refuse_if_late(&mut self, Signed { id, who, order, precondition, .. }: &Signed) -> bool {
        let Some(refusal) = self.voids(order, who, precondition) else { return false };
        if Self::remembers(&refusal, precondition) && self.format >= Format::V5 {
            self.remember(*id, Err(refusal));
        }
        true
    }

    /// An enrolment's subjects are too many to date. So one that could undo another must be given after the last.
    pub fn judge_enrolment(
        &self,
        upload: u64,
        parts: u32,
        precondition: &Precondition,
    ) -> Result<(), Refusal> {
        let Some(Date::Named(given)) = precondition.date() else { return Ok(()) };
        if (self.map_version() + 1..u64::MAX).contains(&precondition.seen) {
            return Err(Refusal::Unavailable);
        }
        let last = self.audit.iter().rfind(|it| matches!(it.order, Order::Enrol { .. }));
        let undoes = |row: &Row| matches!(row, Row::Move { .. } | Row::Reinstate { .. });
        let may_undo =
            || self.uploads.parts(upload, parts).iter().flatten().any(|part| part.iter().any(undoes));
        if last.is_some_and(|it| given <= it.at) && may_undo() { Err(Refusal::Outdated) } else { Ok(()) }
    }

    /// Whether that is the request's outcome. A retry would arrive later, and so pass. Any other retry is void too, unless
    /// its sender has learned the version or the time, and names them anew.
    pub fn remembers(refusal: &Refusal, precondition: &Precondition) -> bool {
        matches!(precondition.date(), Some(Date::Arrival(_)))
            && !matches!(refusal, Refusal::Superseded { .. })
    }

    /// Whether an order that supersedes `order` may have been carried out after map version `seen`.
    pub(super) fn supersedes(&self, order: &Order, seen: u64) -> bool {
        let mut since = self.audit.iter().rev().take_while(|entry| entry.version > seen);
        let is_undone = seen < self.additions.dates.restored() || self.history.has_skipped(seen);
        self.oldest_of_many().is_some_and(|oldest| oldest.version > seen)
            || self.has_streamed_since(order, seen)
            || match self.format >= Format::V5 {
                true => {
                    is_undone && !order.halts() || since.any(|entry| order.is_superseded_by(&entry.order))
                }
                false => since.any(|entry| entry.order.overlaps(order)),
            }
    }

    /// The order has been carried out.
    pub(super) fn note_date(
        &mut self,
        order: &Order,
        who: &str,
        precondition: &Precondition,
        at: ClusterTime,
    ) {
        if self.format >= Format::V5 {
            // It may have arrived just before a tentative time ended.
            let given = match precondition.date() {
                Some(Date::Arrival(time)) => Some(Date::Arrival(self.history.step.correct(time)).packed()),
                _ => precondition.given,
            };
            let (precondition, version) = (&Precondition { given, ..*precondition }, self.map_version());
            let given = Given { order, regions: self.regions(), who, precondition };
            self.additions.dates.note(given, version, at);
        }
    }

    /// Takes up those of format 4.
    pub(crate) fn date_earlier_orders(&mut self) {
        let (regions, precondition) = (self.regions(), &Precondition::default());
        let all = (0..).zip(self.cluster.iter().flat_map(|it| &it.map.settings.regions));
        let streams = all.filter_map(|(region, settings)| {
            let setpoint = settings.dispatch?;
            Some((Order::ClearDispatch { region: Some(region) }, setpoint.streamed?, setpoint.from))
        });
        if let Some(&AuditEntry { version, at, .. }) = self.oldest_of_many() {
            self.additions.dates.note_restore(version, at);
        }
        for (order, version, at) in
            self.audit.iter().map(|it| (it.order.clone(), it.version, it.at)).chain(streams)
        {
            self.additions.dates.note(Given { order: &order, regions, who: "", precondition }, version, at);
        }
    }

    /// Begins a history, and keeps the orders' dates in step with it.
    pub(super) fn begin(&mut self, position: u64, beginning: &Beginning) {
        let (tentative_since, version) = (self.history.tentative_since, self.map_version());
        history::begin(self, position, beginning);
        if let Some(since) = tentative_since.filter(|_| self.history.tentative_since.is_none()) {
            // Unless a coordinator has seen the time step, only the wall clocks could tell how far it was behind.
            let true_time =
                |at| beginning.step.map_or(beginning.at, |step| step.correct(at).min(beginning.at));
            self.additions.dates.redate(since, true_time);
        }
        self.note_restore_since(version);
    }

    /// The only order that a beginning or a founding enters is a restore's stop.
    pub(super) fn note_restore_since(&mut self, version: u64) {
        if let Some(stop) = self.audit.back().filter(|it| it.version > version && self.format >= Format::V5) {
            self.additions.dates.note_restore(stop.version, stop.at);
        }
    }

    fn regions(&self) -> RegionId {
        self.cluster.as_ref().map_or(0, |cluster| cluster.map.settings.regions.len() as RegionId)
    }

    /// The window from which the map has every controller that may have signed, as far back as logs are recalled.
    pub fn controllers_mapped_from(&self, time: ClusterTime) -> Window {
        let Some(cluster) = &self.cluster else { return Window::NEVER };
        // Twice as far, since the entries' times are not quite in order.
        let mut recent =
            self.audit.iter().rev().take_while(|it| it.at.window().plus(2 * HORIZON_WINDOWS) > time.window());
        let removal =
            recent.find(|it| matches!(it.order, Order::RemoveNode { node } if node.role == Role::Controller));
        let forgotten = removal.map(|it| &**it).or(self.oldest_of_many()).map(|it| it.at.window());
        let restored = cluster.catalogue.undone().last().map(|undone| undone.end);
        let founded = cluster.catalogue.founded.window();
        forgotten.into_iter().chain(restored).fold(founded, Window::max).plus(LAST_LEASE_WINDOWS)
    }

    /// The oldest entry of the audit log, if earlier ones have been forgotten.
    pub(crate) fn oldest_of_many(&self) -> Option<&AuditEntry> {
        self.audit.front().map(|oldest| &**oldest).filter(|oldest| oldest.number > 1)
    }
}
