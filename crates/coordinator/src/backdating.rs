//! Only for drills that start with unsealed readings: the leader records that the cluster has run since the first of them.
//!
//! A new cluster takes such logs for another cluster's, and a restarted one for uncompared. Both would seal all at once,
//! in files of 10 s, which no cluster does that has simply grown old. `journal/aged-drills.md` has the alternatives.

use nordlicht_core::ClusterTime;
use nordlicht_core::catalogue::{Change, Edit};
use nordlicht_state::Command;

/// Moves the founding, and the first check of each gateway that has a log, back to `founded`.
pub fn backdate(command: &mut Command, founded: ClusterTime) {
    match command {
        Command::Found { at, .. } => *at = founded,
        Command::Catalogue(Edit { at, changes, .. }) => {
            let is_first = |gateway: u16| changes.contains(&Change::Untracked { gateway });
            let first_check = |mut change: Change| match &mut change {
                Change::Checked { gateway, log, .. } if is_first(*gateway) => {
                    log.restart = None;
                    Some(change)
                }
                _ => None,
            };
            let first_checks = Vec::from_iter(changes.iter().cloned().filter_map(first_check));
            // The leader plans the other changes again.
            if !first_checks.is_empty() {
                (*at, *changes) = (founded, first_checks);
            }
        }
        _ => {}
    }
}

#[cfg(test)]
mod tests {
    use nordlicht_core::catalogue::{CheckedLog, Restart};

    use super::*;

    #[test]
    fn only_the_first_check_of_a_gateway_with_a_log_is_moved_back() {
        let checked = |gateway, restart| Change::Checked {
            gateway,
            stamp: Default::default(),
            log_is_whole: true,
            log_saved: 1,
            log_from: Default::default(),
            files: Default::default(),
            log: CheckedLog { restart, ..CheckedLog::default() },
        };
        let edit = |at, changes| Edit { basis: 1, at: ClusterTime(at), changes };
        let backdated = |edit| {
            let mut command = Command::Catalogue(edit);
            backdate(&mut command, ClusterTime(5));
            let Command::Catalogue(edit) = command else { panic!("it is still an edit") };
            edit
        };
        let restarts = Vec::from([0, 1].map(|gateway| checked(gateway, Some(Restart::default()))));
        assert_eq!(backdated(edit(9, restarts.clone())), edit(9, restarts.clone()));
        let with_a_first = [restarts, vec![Change::Untracked { gateway: 1 }]].concat();
        assert_eq!(backdated(edit(9, with_a_first)), edit(5, vec![checked(1, None)]));
    }
}
