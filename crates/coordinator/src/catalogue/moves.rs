//! Tells the gateways which moves a restore has undone, so that no reading of that time is saved on two seats.

use std::collections::BTreeMap;
use std::sync::Arc;

use nordlicht_core::catalogue::{Catalogue, SPAN_WINDOWS, settled_before};
use nordlicht_core::message::sealed::{SealedMessage, Vacated};
use nordlicht_core::{Message, Outbox, Role};
use nordlicht_wire::Window;

use super::gateways::States;

/// A gateway that has stopped with the others, and is not back yet, may have made a commit more.
const SLACK_WINDOWS: u64 = 3;

#[derive(Default)]
pub struct UndoneMoves {
    /// Where each gateway's log ended at its start after the restore.
    saved_until: BTreeMap<u16, Window>,
    /// What the gateways that are present have been told.
    told: Option<(Arc<Vec<Vacated>>, Window)>,
}

impl UndoneMoves {
    pub fn on_saved_until(&mut self, gateway: u16, until: Window, catalogue: &Catalogue) {
        // One that has run through the restore takes a moment to notice. A later end is of readings since.
        if catalogue.undone().last().is_some_and(|undone| until.minus(SPAN_WINDOWS) < undone.end) {
            self.saved_until.insert(gateway, until);
        }
    }

    /// Only while devices may resend readings of that time.
    pub fn tell(
        &mut self,
        now: Window,
        moves: impl FnOnce() -> Vec<Vacated>,
        states: &States,
        out: &mut Outbox,
    ) {
        self.saved_until.retain(|_, until| *until > settled_before(now));
        let Some(until) = self.saved_until.values().max().map(|it| it.plus(SLACK_WINDOWS)) else { return };
        let moves = Arc::new(moves());
        let is_news = self.told.replace((moves.clone(), until)) != self.told;
        for (gateway, state) in states.running() {
            if !moves.is_empty() && (is_news || state.present.is_none()) {
                out.send(
                    Role::Gateway.node(gateway),
                    Message::Sealed(SealedMessage::UndoneMoves(moves.clone(), until)),
                );
            }
        }
    }
}
