//! Which regions a controller should hold: those that it sees and reaches, unless a rival would serve more
//! of the region on time, or as much from nearer its home.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use nordlicht_core::loads::Receivers;
use nordlicht_core::message::control::{ControlMessage, Reach};
use nordlicht_core::{Message, Mono, NodeId, NodeState, Outbox};
use nordlicht_lease::{Contact, Holder, SETTINGS_GRACE};
use nordlicht_wire::RegionId;

use crate::flapping::Flapping;
use crate::region::{Context, Region};

const GOSSIP: Duration = Duration::from_millis(25);
/// Hardly longer than it takes to notice that a relay has gone. A rival that died with that relay must not seem to
/// reach more than the survivors do.
const NEWS_LIFE: Duration = Duration::from_millis(70);
/// A region returns to a better site once a controller there has been as fit for this long.
const HOMECOMING: Duration = Duration::from_secs(3);
/// Nor may that controller be further from the coordinators by more. It would gain nothing, and lose the claim.
const MOST_FURTHER: Duration = Duration::from_millis(10);
/// A standby that waits longer for a map is stale. A holder has [`SETTINGS_GRACE`], since a handover has its cost.
const FETCHING: Duration = Duration::from_millis(140);
/// A controller that has only readings gets this part of its points, so one that hears votes outdoes it.
const WITHOUT_VOTES: u32 = 10;

/// How well a device would be served through its two relays. The second counts too, since a controller can't
/// tell whether the first still reaches the devices.
fn points([one, other]: [Contact; 2]) -> u32 {
    let spare = u32::from(one.min(other) > Contact::None);
    match one.max(other) {
        Contact::None => 0,
        Contact::Slow => 2 + spare,
        Contact::Prompt => 8 + spare,
    }
}

/// How a controller's points for a region have gone.
#[derive(Default)]
struct Course {
    points: u32,
    has_fallen: bool,
    dips: Flapping,
}

impl Course {
    /// What it holds against its rivals' points. One that is short of CPU is prompt now and then, and must neither take
    /// nor keep a region with that.
    fn offer(&mut self, now: Mono, points: u32, if_slow: u32) -> u32 {
        if points > self.points && std::mem::take(&mut self.has_fallen) {
            self.dips.on_recovery(now);
        }
        self.has_fallen |= points < std::mem::replace(&mut self.points, points);
        if self.dips.flaps(now) { points.min(if_slow) } else { points }
    }
}

#[derive(Default)]
pub struct Fitness {
    courses: BTreeMap<RegionId, Course>,
    /// For each of its regions: whether this controller should hold it.
    able: BTreeMap<RegionId, bool>,
    /// The contact with the coordinators at the last survey.
    pub coordinators: Contact,
    /// Each rival's reach, with the [`points`] of all devices of each region.
    rivals: BTreeMap<NodeId, (Mono, Reach)>,
    told: (Mono, Reach),
    /// From when it should hand each of its regions over, to a rival that is fitter or in a better site.
    leaving: BTreeMap<RegionId, Mono>,
}

impl Fitness {
    pub fn is_able(&self, region: RegionId) -> bool {
        self.able.get(&region) == Some(&true)
    }

    pub fn regions_unable(&self) -> usize {
        self.able.values().filter(|able| !**able).count()
    }

    /// The regions that it should hand over when that costs no command.
    pub fn yields(&self, now: Mono) -> BTreeSet<RegionId> {
        self.leaving.iter().filter(|(_, from)| now >= **from).map(|(region, _)| *region).collect()
    }

    /// Whether each of these has just said that it does as well as this one, so that none is about to lose a lease.
    pub fn hears_all(&self, region: RegionId, rivals: &[NodeId], now: Mono) -> bool {
        let is_well = |(heard, reach): &(Mono, Reach)| {
            now < *heard + NEWS_LIFE && reach.points.get(&region) == self.told.1.points.get(&region)
        };
        rivals.iter().all(|rival| self.rivals.get(rival).is_some_and(is_well))
    }

    pub fn rivals_heard(&self) -> BTreeSet<NodeId> {
        self.rivals.keys().copied().collect()
    }

    /// The rivals that lack loads, each with the regions.
    pub fn uninformed(&self) -> Receivers {
        let lacking = self.rivals.iter().filter(|(_, (_, reach))| !reach.uninformed.is_empty());
        lacking.map(|(rival, (_, reach))| (*rival, reach.uninformed.iter().copied().collect())).collect()
    }

    pub fn on_reach(&mut self, now: Mono, rival: NodeId, reach: Reach) {
        self.rivals.insert(rival, (now, reach));
    }

    /// Returns whether it wants a lease again that it was letting run out.
    pub fn survey(
        &mut self,
        me: NodeId,
        context: &Context<'_>,
        regions: &BTreeMap<RegionId, Region>,
        holder: &Holder,
        behind_for: Duration,
        out: &mut Outbox,
    ) -> bool {
        let Context { now, time, relays, .. } = *context;
        let mut has_recovered = false;
        self.rivals.retain(|_, (heard, _)| now.since(*heard) < NEWS_LIFE);
        self.able.retain(|id, _| regions.contains_key(id));
        self.courses.retain(|id, _| regions.contains_key(id));
        self.leaving.retain(|id, _| holder.held(*id, now).is_some());
        self.coordinators = holder.contact(now);
        let mut mine = Reach { round_trip: holder.round_trip(), ..Reach::default() };
        for (&id, region) in regions {
            let worth = |(pair, enrolled): (&[u16; 2], &u32)| {
                enrolled.saturating_mul(points(pair.map(|relay| relays.contact(now, relay))))
            };
            let points = region.pairs.iter().map(worth).fold(0, u32::saturating_add);
            let reached = points > 0;
            let hears_votes = region.estimator.is_sighted(time);
            let sighted = region.line.is_member && (hears_votes || region.does_without_votes(now));
            let points = if hears_votes { points } else { points.div_ceil(WITHOUT_VOTES) };
            let is_holder = holder.held(id, now).is_some();
            // Its points are for relays and devices that may have gone, and it may get no lease at all.
            let stale = behind_for >= if is_holder { SETTINGS_GRACE } else { FETCHING };
            let reach = match self.coordinators {
                _ if stale => 0,
                Contact::Prompt if sighted => points,
                // Slow renewals shorten a command's life, but don't delay it. So they only break a tie.
                Contact::Slow if sighted => points.saturating_sub(1),
                _ => 0,
            };
            let if_slow = region.pairs.values().sum::<u32>().saturating_mul(self::points([Contact::Slow; 2]));
            let offered = self.courses.entry(id).or_default().offer(now, reach, if_slow.saturating_sub(1));
            let outdone = self.rivals.values().any(|(_, theirs)| theirs.points.get(&id) > Some(&offered));
            // One that still serves every device on time hands over as by choice, so no step falls into the gap.
            let is_served =
                |pair: &[u16; 2]| pair.iter().any(|it| relays.contact(now, *it) == Contact::Prompt);
            let gives_way = outdone
                && is_holder
                && hears_votes
                && self.coordinators == Contact::Prompt
                && region.pairs.keys().all(is_served);
            let able = sighted && reached && (!outdone || gives_way);
            if self.able.insert(id, able) != Some(able) && is_holder {
                has_recovered |= able;
                let change = if able { "renewing its lease" } else { "letting its lease run out" };
                let coordinators = self.coordinators;
                tracing::info!(region = id, sighted, reached, outdone, stale, ?coordinators, "{change}");
            }
            let mut nearer_home = region.line.nearer_home.iter().filter_map(|rival| self.rivals.get(rival));
            let is_as_fit = |(_, theirs): &(Mono, Reach)| {
                theirs.points.get(&id) >= Some(&reach) && theirs.round_trip <= mine.round_trip + MOST_FURTHER
            };
            if able && gives_way {
                self.leaving.insert(id, now);
            } else if is_holder && reach > 0 && nearer_home.any(is_as_fit) {
                self.leaving.entry(id).or_insert(now + HOMECOMING);
            } else {
                self.leaving.remove(&id);
            }
            mine.points.insert(id, offered);
            mine.uninformed.extend((now >= region.informed_until).then_some(id));
        }
        self.gossip(me, context, regions, mine, out);
        has_recovered
    }

    /// A change goes at once: if the fault is common to all, the holder must not wait to hear so.
    fn gossip(
        &mut self,
        me: NodeId,
        context: &Context<'_>,
        regions: &BTreeMap<RegionId, Region>,
        mut reach: Reach,
        out: &mut Outbox,
    ) {
        let Context { now, map, .. } = *context;
        // A controller that would not take a lease must not make another give it up.
        if map.nodes.get(&me).is_none_or(|info| info.state != NodeState::Up) {
            reach.points.clear();
        }
        if now.since(self.told.0) >= GOSSIP || reach.points != self.told.1.points {
            for &rival in regions.values().flat_map(|region| &region.line.rivals).collect::<BTreeSet<_>>() {
                out.send(rival, Message::Control(ControlMessage::Reach(reach.clone())));
            }
            self.told = (now, reach);
        }
    }
}
