//! How a region's history learns which times have no readings, and withdraws that if a file turns up.

use std::sync::Arc;
use std::time::Duration;

use nordlicht_api::reply::Step;
use nordlicht_core::message::history::Absences;
use nordlicht_core::ranges::{merged, without};
use nordlicht_core::{Mono, lock};
use nordlicht_wire::{HORIZON_WINDOWS, Window};

use super::Assignment;
use super::absences::{Causes, grounds};
use super::region::RegionHistory;
use crate::cluster::copies::first_with_devices;
use crate::live::recent::KEPT_WINDOWS;
use crate::window::chunk::{ChunkKey, Series};

const SURVEY_EVERY: Duration = Duration::from_secs(1);

impl RegionHistory {
    /// Takes what another owner, or an earlier life, knows of the times without windows.
    pub fn learn(&mut self, news: &Absences) {
        if self.take_absences(news) {
            self.survey.checked_until = 0;
        }
    }

    /// Returns whether more is off than was.
    fn take_absences(&mut self, news: &Absences) -> bool {
        let old = self.files.absences();
        let mut all = Absences::clone(&old);
        let new = all.learn(news);
        if let Some((withdrawn, _)) = without(&old.off, &all.off).first() {
            self.recount.look_again(*withdrawn);
        }
        for off in &new {
            // A coarse window on its edge has all its parts after all.
            let edges = [off.start, off.end.minus(1)].into_iter();
            let keys =
                edges.flat_map(|it| [Step::Second, Step::Minute].map(|step| ChunkKey::containing(step, it)));
            self.unsummed
                .extend(keys.filter(|key| self.files.summary(*key).is_some_and(|it| !key.is_final(it))));
        }
        if all != *old {
            (*lock(&self.files.absences), self.has_learnt) = (Arc::new(all), true);
        }
        !new.is_empty()
    }

    /// The times are off by the assignment's catalogue.
    pub(super) fn learn_off(
        &mut self,
        off: Vec<(Window, Window)>,
        Assignment { copies, layout, .. }: &Assignment,
    ) {
        let off = without(&merged(off), &self.files.absences().off);
        if let Some(catalogue) = copies.catalogue().filter(|_| !off.is_empty()) {
            let grounds = grounds(catalogue, (&layout.feeders(self.files.region), 0), &off);
            self.take_absences(&Absences { off, ..grounds });
        }
    }

    /// Withdraws `off` for the time of each file that has turned up since, as one can after a restore.
    pub(super) fn check_absences(&mut self, Assignment { copies, layout, .. }: &Assignment) {
        let feeders = layout.feeders(self.files.region);
        // A feeder that is enrolled again after a restore may have files already.
        if std::mem::replace(&mut self.survey.checked_feeders, feeders.len()) != feeders.len() {
            self.survey.checked_until = 0;
        }
        let Some(catalogue) = copies.catalogue().filter(|it| it.version >= self.survey.checked_until) else {
            return;
        };
        let since = std::mem::replace(&mut self.survey.checked_until, catalogue.version + 1);
        self.take_absences(&grounds(catalogue, (&feeders, since), &self.files.absences().off));
    }

    /// Asks the catalogue and the roster which times have no readings. Later ones than the horizon may yet get some.
    pub(super) fn survey(&mut self, now: Mono, assignment: &Assignment) {
        let Assignment { copies, layout, .. } = assignment;
        let Some(catalogue) = copies.catalogue() else { return };
        let (region, until) = (self.files.region, self.window.minus(HORIZON_WINDOWS));
        let mut off = self.survey.idle(copies, &layout.feeders(region), until);
        if catalogue.unaudited.is_empty() {
            off.push((
                Window(0),
                first_with_devices(copies, region, layout.first_enrolled(region)).min(until),
            ));
        }
        // The catalogue has forgotten its beginning. A history that begins with the cluster shows that nothing is older.
        let founded = catalogue.founded.window();
        let first_hour = self.files.first_stored(Series::Windows(Step::Minute), Window(0));
        let begun = ChunkKey::containing(Step::Minute, founded.minus(KEPT_WINDOWS)).windows().start..=founded;
        if catalogue.kept_from > founded && first_hour.is_some_and(|it| begun.contains(&it)) {
            off.push((Window(0), founded.minus(HORIZON_WINDOWS)));
        }
        self.next_survey = now + SURVEY_EVERY;
        self.learn_off(off, assignment);
    }
}
