//! The rule that the roster never goes back, on a gateway: it works only under a roster that is on its own disk.
//!
//! For each version of the roster it asks the coordinators for the print, fetches the tables that it lacks, and saves
//! them. Until then it goes on with the saved tables. The question offers the saved roster too, which is how restored
//! coordinators get back the enrolments that their backup lacks.

use std::sync::Arc;
use std::time::Duration;

use nordlicht_core::member::Member;
use nordlicht_core::message::recovery::{Holding, RecoveryMessage, Rolls};
use nordlicht_core::roster::Print;
use nordlicht_core::{Message, Mono, NodeId, Outbox, Role, Roster};
use nordlicht_wire::FeederId;

use crate::disk::roster::Saving;
use crate::disk::sealed::{Task, TaskGate};

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(100);
const TRY_DISK_AGAIN_AFTER: Duration = Duration::from_millis(500);

/// How the saved roster stands to the cluster's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Standing {
    /// No coordinator has answered since the start.
    #[default]
    Unknown,
    /// The coordinators have a backup's roster, and are recovering a later one.
    Recovering,
    /// The cluster's roster extends it, so the log's seats name the same devices as everybody's.
    Fits,
    /// It has enrolments that the cluster's roster lacks. Other devices may have those seats by now.
    Foreign,
}

#[derive(Default)]
pub struct SavedRoster {
    pub standing: Standing,
    is_loaded: bool,
    saved: Option<Arc<Roster>>,
    /// The version of the cluster's roster that the saved one is known to be.
    is_of: Option<u64>,
    /// The version that has last been saved or found foreign.
    settled: Option<u64>,
    /// The coordinators' last print, with its version.
    print: Option<(u64, Print)>,
    /// The version that was last asked about, and when.
    asked: Option<(u64, Mono)>,
    disk: TaskGate,
    /// The last try to read or write the roster has failed.
    has_failed: bool,
    /// See [`Self::in_use`].
    in_use: Option<Arc<Roster>>,
}

impl SavedRoster {
    /// Whether the gateway may take readings, and give or take those of other gateways.
    pub fn fits(&self) -> bool {
        self.standing == Standing::Fits
    }

    /// Whether the log's seats may name other devices than the cluster's roster does.
    pub fn may_be_foreign(&self) -> bool {
        matches!(self.standing, Standing::Unknown | Standing::Foreign)
    }

    /// Whether the disk refuses the roster, or hangs over it. The log may show nothing of that, since it gets no readings.
    pub fn is_disk_failing(&self, now: Mono) -> bool {
        self.has_failed || self.disk.is_stuck(now)
    }

    /// Whether this version of the cluster's roster is on the disk.
    pub fn has_saved(&self, version: u64) -> bool {
        self.is_of == Some(version)
    }

    /// The last such version, or 0.
    pub fn version(&self) -> u64 {
        self.is_of.unwrap_or(0)
    }

    /// The `newest` roster's counts with the saved tables, or with none unless those fit. It is a new `Arc` after each change.
    pub fn in_use(&mut self, newest: &Roster) -> &Arc<Roster> {
        let saved = self.saved.as_ref().filter(|_| self.standing == Standing::Fits);
        self.in_use.take_if(|it| it.version != newest.version);
        self.in_use.get_or_insert_with(|| {
            let rolls = (0..=FeederId::MAX).zip(newest.feeders());
            let rolls =
                rolls.map(|(id, roll)| roll.clone().with_table(saved.and_then(|it| it.table(id)).cloned()));
            Arc::new(Roster::new(newest.version, rolls.collect()))
        })
    }

    pub fn tick(
        &mut self,
        now: Mono,
        member: &Member,
        disk_counts: bool,
        tasks: &mut Vec<Task>,
        out: &mut Outbox,
    ) {
        if !self.is_loaded {
            return tasks.extend(self.disk.take(now).then_some(Task::LoadRoster));
        }
        let (Some(map), Some(roster)) = (member.map(), member.roster()) else { return };
        let version = roster.version;
        match self.print.filter(|(of, _)| *of == version) {
            _ if self.settled == Some(version) => {}
            None if self.asked.is_some_and(|(of, at)| of == version && now.since(at) < ASK_AGAIN_AFTER) => {}
            None => {
                self.asked = Some((version, now));
                let roster = self.saved.as_ref().map(|it| it.summary());
                let holding = Holding { roster, readings_until: member.saved_until(), disk_counts };
                for (coordinator, _) in map.with_role(Role::Coordinator) {
                    out.send(coordinator, Message::Recovery(RecoveryMessage::Holds { version, holding }));
                }
            }
            Some(_) if !member.has_its_tables() => {}
            Some(_) if self.is_ahead_of(roster) && self.disk.take(now) => {
                self.on_saving(now, version, Saving::Foreign)
            }
            Some((_, print)) if roster.is_whole() && self.disk.take(now) => {
                tasks.push(Task::SaveRoster(roster.clone(), print));
            }
            Some(_) => {}
        }
    }

    /// From a coordinator. `newest` is the version of the roster that the gateway has the counts of.
    pub fn on_message(
        &mut self,
        from: NodeId,
        message: RecoveryMessage,
        newest: Option<u64>,
        out: &mut Outbox,
    ) {
        match message {
            RecoveryMessage::Standing { version, print } if Some(version) == newest => match print {
                Some(print) => self.print = Some((version, print)),
                None => self.set_standing(Standing::Recovering),
            },
            RecoveryMessage::AskRolls { print, first, revisions } => {
                if let Some(rolls) =
                    self.saved.as_ref().and_then(|it| Rolls::of(it, print, first, &revisions))
                {
                    out.send(from, Message::Recovery(RecoveryMessage::Rolls(rolls)));
                }
            }
            _ => {}
        }
    }

    /// The outer None stands for a failure.
    pub fn on_loaded(&mut self, now: Mono, found: Option<Option<Arc<Roster>>>, member: &mut Member) {
        self.on_disk_result(now, found.is_none());
        (self.is_loaded, self.saved) = (found.is_some(), found.flatten());
        self.saved.iter().for_each(|saved| member.take_tables_of(saved.clone()));
    }

    pub fn on_saving(&mut self, now: Mono, version: u64, saving: Saving) {
        let has_failed = matches!(saving, Saving::Failed);
        self.on_disk_result(now, has_failed);
        self.settled = Some(version).filter(|_| !has_failed);
        self.set_standing(if matches!(saving, Saving::Foreign) { Standing::Foreign } else { Standing::Fits });
        if let Saving::Saved(saved) = saving {
            (self.saved, self.is_of, self.in_use) = (Some(saved), Some(version), None);
        }
    }

    fn on_disk_result(&mut self, now: Mono, has_failed: bool) {
        self.has_failed = has_failed;
        self.disk.end(if has_failed { now + TRY_DISK_AGAIN_AFTER } else { now });
    }

    fn set_standing(&mut self, standing: Standing) {
        if std::mem::replace(&mut self.standing, standing) != standing {
            self.in_use = None;
        }
    }

    /// Whether the counts alone show that the saved roster has more than this one.
    fn is_ahead_of(&self, roster: &Roster) -> bool {
        let mut saved = self.saved.iter().flat_map(|it| (0..=FeederId::MAX).zip(it.feeders()));
        saved.any(|(feeder, own)| roster.roll(feeder).is_none_or(|roll| roll.revision() < own.revision()))
    }
}
