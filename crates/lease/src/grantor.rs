//! The coordinator's side of a lease.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use nordlicht_core::message::admin::HeldLease;
use nordlicht_core::message::lease::{Answer, Ask, Reply, Request, Stamp, Voters};
use nordlicht_core::{Mono, NodeId, Role};
use nordlicht_wire::{Epoch, RegionId};

use crate::demand::{Change, Demand};
use crate::{PROMISE, SIT_OUT, STAMP_LIFE, at_most};

/// What Raft has agreed, and this coordinator has learnt since it started.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Terms {
    pub voters: Voters,
    pub regions: RegionId,
    /// No earlier boot of this coordinator granted an epoch above this.
    pub floor: Epoch,
    /// Epochs up to this are reserved, so that a later boot's floor covers them.
    pub ceiling: Epoch,
}

/// This coordinator's first promise for an epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Grant {
    pub region: RegionId,
    pub epoch: Epoch,
    pub holder: NodeId,
    pub holder_boot: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Promise {
    /// The controller's index and boot.
    to: (u16, u64),
    epoch: Epoch,
    until: Mono,
    /// The holder's clock on the newest request that it was made for.
    sent: Mono,
    /// The holder has said that it relies on it no longer. A new claim may then cut it short, but the renewal
    /// of an older lease may not.
    released: bool,
    /// The newest settings that the holder has shown.
    settings: u64,
}

/// A request, as it concerns one region.
#[derive(Clone, Copy)]
struct RegionRequest {
    /// The controller's index and boot.
    from: (u16, u64),
    sent: Mono,
    settings: u64,
    ask: Ask,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Region {
    demand: Demand,
    promise: Option<Promise>,
    /// The highest epoch promised, whether or not its claim won.
    highest: Epoch,
    /// The highest epoch renewed, which therefore won, and its controller.
    held: Option<(Epoch, u16)>,
}

/// The request of one controller that says most about its clock: that read `sent` before this one read `arrived`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Quickest {
    boot: u64,
    sent: Mono,
    arrived: Mono,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Grantor {
    boot: u64,
    /// By then every promise of an earlier boot has ended.
    silent_until: Mono,
    regions: BTreeMap<RegionId, Region>,
    quickest: BTreeMap<u16, Quickest>,
    /// The newest that it has been told of.
    settings: u64,
    /// The highest ceiling that was too low for a claim.
    wanted: Epoch,
}

impl Grantor {
    pub fn new(now: Mono, boot: u64) -> Self {
        let (regions, quickest) = Default::default();
        Self { boot, silent_until: now + SIT_OUT, regions, quickest, settings: 0, wanted: Epoch(0) }
    }

    pub fn is_serving(&self, now: Mono) -> bool {
        now >= self.silent_until
    }

    /// Takes a version of the operators' settings, with whether it `changes` a region from the last one given. It must
    /// have those of the whole log before its first request.
    pub fn on_settings(&mut self, now: Mono, version: u64, changes: impl Fn(RegionId) -> bool) {
        let change = Change { before: self.settings, after: version, came: now };
        for (_, region) in self.regions.iter_mut().filter(|(id, _)| version > change.before && changes(**id))
        {
            region.demand.on_change(change);
        }
        self.settings = self.settings.max(version);
    }

    /// Answers a controller, and adds first promises to `grants`.
    pub fn on_request(
        &mut self,
        now: Mono,
        from: NodeId,
        request: &Request,
        terms: &Terms,
        grants: &mut Vec<Grant>,
    ) -> Option<Reply> {
        if from.role != Role::Controller || !self.is_serving(now) {
            return None;
        }
        let stamp = request.stamp.filter(|stamp| stamp.boot == self.boot).map(|stamp| stamp.clock);
        let fresh = stamp.is_some_and(|stamp| now.since(stamp) < STAMP_LIFE);
        let until = self.sent_by(now, from.index, request, stamp) + PROMISE;
        let asks = request.asks.iter().take(Request::MAX_ASKS).filter(|(region, _)| *region < terms.regions);
        let answer = |&(id, ask): &(RegionId, Ask)| {
            let new = || Region { demand: Demand::new(self.settings), ..Region::default() };
            let region = self.regions.entry(id).or_insert_with(new);
            region.raise_demand(now);
            let (to, before) = ((from.index, request.boot), region.promise);
            let asked = RegionRequest { from: to, sent: request.sent, settings: request.settings, ask };
            region.release(asked);
            let granted = if fresh { region.promise(now..until, asked, terms) } else { None };
            if let Some(epoch) = granted
                && before.is_none_or(|before| (before.to, before.epoch) != (to, epoch))
            {
                grants.push(Grant { region: id, epoch, holder: from, holder_boot: request.boot });
            }
            let other = region.promise.filter(|promise| !promise.released && promise.to != to);
            let busy = other.map_or(Duration::ZERO, |promise| promise.until.since(now));
            // Claims that must fail would use up the reserved epochs.
            let is_spent = region.highest.max(terms.floor) >= terms.ceiling;
            let busy = if request.settings < region.demand.least || is_spent { PROMISE } else { busy };
            if let Ask::Claim(epoch) = ask
                && epoch > terms.ceiling
            {
                self.wanted = self.wanted.max(terms.ceiling);
            }
            Answer {
                region: id,
                granted: granted.is_some(),
                epoch: granted.unwrap_or(region.highest.max(terms.floor)),
                busy_us: busy.as_micros() as u32,
                last_holder: region.held.map(|(_, holder)| holder),
            }
        };
        let answers = asks.map(answer).collect();
        let stamp = Stamp { boot: self.boot, clock: now };
        Some(Reply { boot: request.boot, sent: request.sent, stamp, voters: terms.voters.clone(), answers })
    }

    /// The latest that this clock can have read when the request was sent. A promise counts from then, as the
    /// lease does, so a delay on the way doesn't put off a takeover.
    fn sent_by(&mut self, now: Mono, controller: u16, request: &Request, stamp: Option<Mono>) -> Mono {
        let this = Quickest { boot: request.boot, sent: request.sent, arrived: now };
        let quickest = self.quickest.entry(controller).or_insert(this);
        let since = request.sent.since(quickest.sent);
        let latest = quickest.arrived + at_most(since);
        // No request is sent before its stamp. If one seems so, its sender's clock has stood still.
        if quickest.boot == request.boot && latest < now && Some(latest) >= stamp {
            return latest;
        }
        *quickest = this;
        now
    }

    /// None of its promises, standing or to come, lets a controller command a region without its settings of this version.
    /// Once a majority has reached an order's, that order binds.
    pub fn settings_in_force(&mut self, now: Mono) -> u64 {
        if !self.is_serving(now) {
            return 0;
        }
        self.regions.values_mut().filter_map(|region| region.holds_back(now)).fold(self.settings, u64::min)
    }

    /// Epochs must be reserved beyond this. A controller never claims one twice, so its refused claims use them up too.
    pub fn used(&self) -> Epoch {
        self.regions.values().map(|region| region.highest).fold(self.wanted, Epoch::max)
    }

    /// The promises that stand, and whose claims are known to have won.
    pub fn leases(&self, now: Mono) -> impl Iterator<Item = HeldLease> + '_ {
        self.regions.iter().filter_map(move |(&id, region)| {
            let (promise, (epoch, holder)) = region.promise.zip(region.held)?;
            let stands = promise.epoch == epoch && !promise.released && now < promise.until;
            stands.then_some(HeldLease { region: id, epoch, holder: Role::Controller.node(holder) })
        })
    }
}

impl Region {
    /// A holder that has gone is waited for until its successor's claim can have come, so that no order turns that away.
    fn raise_demand(&mut self, now: Mono) {
        let awaited = self.promise.filter(|promise| now < promise.until + STAMP_LIFE);
        self.demand.raise(now, awaited.map(|promise| promise.settings));
    }

    /// The version beyond which a controller may lack its settings, if there is one.
    fn holds_back(&mut self, now: Mono) -> Option<u64> {
        self.raise_demand(now);
        let standing = self.promise.filter(|promise| !promise.released && now < promise.until);
        standing.map(|it| it.settings).filter(|it| *it < self.demand.least).or(self.demand.covers())
    }

    fn release(&mut self, RegionRequest { from: by, sent, ask, .. }: RegionRequest) {
        if let Some(promise) = self.promise.as_mut().filter(|promise| promise.to == by && sent > promise.sent)
        {
            promise.released |= match ask {
                Ask::Watch => true,
                Ask::Claim(epoch) => epoch > promise.epoch,
                Ask::Renew(_) => false,
            };
        }
    }

    /// Returns the epoch, if it is granted.
    fn promise(&mut self, span: Range<Mono>, asked: RegionRequest, terms: &Terms) -> Option<Epoch> {
        let RegionRequest { from: to, sent, ask, .. } = asked;
        let (Ask::Claim(epoch) | Ask::Renew(epoch)) = ask else { return None };
        let same = self.promise.filter(|promise| (promise.to, promise.epoch) == (to, epoch));
        let standing = self.promise.filter(|promise| span.start < promise.until);
        let allowed = match (ask, same) {
            (_, Some(same)) => !same.released,
            (Ask::Claim(_), None) => {
                standing.is_none_or(|promise| promise.released)
                    && epoch > self.highest.max(terms.floor)
                    && epoch <= terms.ceiling
            }
            // A renewal may pass below a claim that lost: its sender's lease never lapsed, so none can have won.
            _ => {
                standing.is_none_or(|promise| promise.released && promise.epoch <= epoch)
                    && self.held.is_none_or(|(held, _)| epoch >= held)
            }
        };
        let settings = same.map_or(0, |same| same.settings).max(asked.settings);
        if !allowed || settings < self.demand.least {
            return None;
        }
        assert!(
            standing.is_none_or(|promise| promise.released || (promise.to, promise.epoch) == (to, epoch)),
            "two promises for one region would stand"
        );
        assert!(span.end <= span.start + PROMISE, "a promise would outlast the sit-out of the next boot");
        let (sent, until) =
            same.map_or((sent, span.end), |same| (same.sent.max(sent), same.until.max(span.end)));
        self.promise = Some(Promise { to, epoch, until, sent, released: false, settings });
        self.highest = self.highest.max(epoch);
        if let Ask::Renew(_) = ask {
            self.held = Some((epoch, to.0));
        }
        Some(epoch)
    }
}
