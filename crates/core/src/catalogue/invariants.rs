//! What holds of the coordinators' catalogue after every entry of their log.

use nordlicht_wire::Window;

use super::{Catalogue, Tenure};
use crate::Placement;

impl Catalogue {
    /// The first rule that the catalogue breaks, if any. `placements` are those of the same state's map.
    pub fn broken_rule(&self, placements: &[Placement]) -> Option<&'static str> {
        let is_rising = |holders: &[u16]| holders.is_sorted_by(|a, b| a < b);
        let has_open_tenure = |(tenures, placement): (&Vec<Tenure>, &Placement)| {
            let pair = [placement.owner.min(placement.copy), placement.owner.max(placement.copy)];
            tenures.last().is_some_and(|last| last.holders == pair && last.windows.end == Window::NEVER)
        };
        let tenures = || self.tenures.iter().flatten();
        let rules = [
            (self.kept_from <= self.cut_until, "retention gives up only time that is cut"),
            (self.closed.end() <= self.cut_until, "only time that is cut is closed"),
            (placements.iter().all(|it| it.epoch <= self.version), "the catalogue follows every placement"),
            (self.tenures.len() == placements.len(), "every feeder has tenures"),
            (
                self.tenures.iter().zip(placements).all(has_open_tenure),
                "a feeder's last tenure is open, and is that of its owner and copy",
            ),
            (
                tenures().all(|it| !it.holders.is_empty()),
                "a tenure has a holder, since one without becomes a loss",
            ),
            (tenures().all(|it| is_rising(&it.holders)), "a tenure names each holder once, in order"),
            (self.periods.held().all(|it| is_rising(&it.holders)), "a file names each holder once, in order"),
        ];
        rules.into_iter().find_map(|(holds, rule)| (!holds).then_some(rule))
    }
}
