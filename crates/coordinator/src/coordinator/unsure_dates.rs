//! When windows are marked `time_unsure`: from the moment at which cluster time may have gone wrong, until it agrees
//! with the wall clocks again.

use nordlicht_core::{ClusterTime, Mono};
use nordlicht_state::{Command, Format};
use nordlicht_wire::Window;

use super::Coordinator;
use super::background::Background;
use super::time::Source;

impl<B: Background> Coordinator<B> {
    /// The entry about dates that is due, if any.
    pub(super) fn doubt_of_dates(&self, now: Mono, time: ClusterTime) -> Option<Command> {
        let settings = &self.cluster()?.map.settings;
        let by_walls = self.state.additions.resumed_by_wall_clocks;
        let is_unmarked_from = |at: &ClusterTime| !settings.is_time_unsure(&(at.window()..Window::NEVER));
        match self.timekeeper.chosen {
            Some((at, Source::Nothing)) if is_unmarked_from(&at) => {
                Some(Command::Dates { at, are_sure: false })
            }
            Some((at, Source::WallClocks)) if self.state.format >= Format::V6 && by_walls < Some(at) => {
                Some(Command::ResumedByWallClocks(at))
            }
            _ if self.leader != Some(self.me.index) => None,
            _ if settings.time_unsure.last().is_some_and(|unsure| unsure.end == Window::NEVER) => {
                let agrees = self.timekeeper.agrees_with_walls(now, self.voters());
                agrees.then_some(Command::Dates { at: time, are_sure: true })
            }
            // Clocks that are set right look like clocks that are set wrong. If they are right now, the time that
            // they gave after a blackout was wrong.
            _ => self.timekeeper.disagrees_with_walls(now, self.voters()).then(|| Command::Dates {
                at: by_walls.filter(is_unmarked_from).unwrap_or(time),
                are_sure: false,
            }),
        }
    }
}
