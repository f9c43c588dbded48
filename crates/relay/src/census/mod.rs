//! A relay's part of the [census](nordlicht_core::census): it gives tickets for claims, copies the claims that each
//! feeder's other relay has taken, sends the sums to the controllers, and lets gateways read the claims.

mod readers;
mod register;
mod rolls;
mod seat;
mod sums;
mod witnesses;

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use nordlicht_core::message::census::{Ask, CensusMessage, Covers, Entry, Oversized};
use nordlicht_core::message::member::{Confirmation, Reached};
use nordlicht_core::message::packed::{Packed, Trailer};
use nordlicht_core::message::words::Excerpts;
use nordlicht_core::settings::LIMIT_TARGET;
use nordlicht_core::{ClusterMap, ClusterTime, Homes, Message, Mono, NodeId, Outbox, Role, Roster, belief};
use nordlicht_runtime::preload;
use nordlicht_wire::{DeviceId, FeederId, Hello, RegionId, Seat, Ticket, drift};
use rustc_hash::FxHashMap;

use self::readers::{Readers, Request};
use self::register::Register;
use self::rolls::Rolls;

/// How often it sends returns, and asks the other relays. A new ticket counts after one or two of these.
const ROUND: Duration = Duration::from_millis(100);
/// Each feeder is swept in one of so many rounds.
const SWEEP_ROUNDS: u32 = 10;
/// Hellos wait while an answer is made or taken, so it has at most so many entries.
const ENTRIES_PER_ANSWER: usize = 16_384;
/// A pass finds each feeder and seat out of the cache. So many feeders wait for memory at once.
const PRELOADED: usize = 16;
/// A device greets three times in a ticket's life.
const USUAL_LIFE_S: u32 = 60;
const LONG_LIFE_S: u32 = 120;
/// A device that is off keeps its room until its ticket ends. So where room is short, tickets are short too, as far as
/// that takes no more than so many hellos a second. It keeps its part of a dispatch as long, which gets the hellos left.
const SHORTEST_LIFE_S: u32 = 9;
const SHORT_HELLOS_PER_S: u32 = 2000;
/// For the drift between two relays' clocks in a ticket's life.
const DRIFT_MS: u32 = 250;
/// After so many asks without an answer, it also asks in datagrams, and through a controller. That is before its returns would be added to the other's.
const UNANSWERED_ASKS: u32 = 3;
const WARNING_EVERY: Duration = Duration::from_secs(10);

const _: () = assert!(
    DRIFT_MS as u64 * 1000 >= drift::over(LONG_LIFE_S as u64 * 1_000_000),
    "it covers the longest ticket"
);

struct Feeder {
    id: FeederId,
    register: Register,
    region: RegionId,
    /// The other relay, if there is one.
    partner: Option<u16>,
    /// `None` if an operator has set one for this feeder.
    default_limit_w: Option<u64>,
    /// Its region has a dispatch or a schedule, though that may have run out.
    has_watts: bool,
    enrolled: u32,
}

impl Feeder {
    /// Whether an operator has set its limit, or its devices could pass the default.
    fn is_tight(&self) -> bool {
        let claims = self.register.sums();
        let most_w = (claims.baseline_w + claims.total().down_w).max(claims.total().up_w - claims.baseline_w);
        self.default_limit_w.is_none_or(|limit_w| most_w as f32 > LIMIT_TARGET * limit_w as f32)
    }
}

/// A device's claim on a seat that has ended.
#[derive(Clone, Copy)]
struct Leaving {
    former: Seat,
    /// This relay has welcomed the device to another seat.
    is_welcomed: bool,
}

/// Another relay that has some of its feeders.
#[derive(Default)]
struct Partner {
    next_ask: Mono,
    /// The asks since its last direct answer.
    unanswered: u32,
    /// Whether that answer was an excerpt. A relay of 0.5.1 sends none.
    sends_excerpts: bool,
}

/// In the order of regions and ids, so that a round walks through memory once.
#[derive(Default)]
struct Feeders {
    all: Vec<Feeder>,
    /// By id.
    places: Vec<Option<u16>>,
}

impl Feeders {
    fn new(mut all: Vec<Feeder>) -> Self {
        all.sort_by_key(|it| (it.region, it.id));
        let mut places = vec![None; all.iter().map(|it| usize::from(it.id) + 1).max().unwrap_or(0)];
        all.iter().zip(0..=u16::MAX).for_each(|(it, place)| places[usize::from(it.id)] = Some(place));
        Self { all, places }
    }

    fn place(&self, id: FeederId) -> Option<usize> {
        self.places.get(usize::from(id))?.map(usize::from)
    }

    fn get_mut(&mut self, id: FeederId) -> Option<&mut Feeder> {
        self.place(id).map(|place| &mut self.all[place])
    }
}

/// Call [`Self::configure`] with each map and roster, and [`Self::tick`] every few milliseconds.
pub struct Census {
    me: NodeId,
    /// Ids are drawn from this: the boot, and how many have been.
    ids: (u64, u64),
    feeders: Feeders,
    /// Those of all relays.
    feeders_in_all: usize,
    rolls: BTreeMap<RegionId, Rolls>,
    /// The devices that have a claim on a seat which has ended. Each pushes by that until it is welcomed or turned away.
    leaving: FxHashMap<DeviceId, Leaving>,
    newcomers: Vec<(DeviceId, Seat)>,
    partners: BTreeMap<u16, Partner>,
    readers: Readers,
    /// That of tickets on tight feeders, and on the others that have watts to give.
    short_life_s: [u32; 2],
    /// They last 13 years.
    rounds: u32,
    next_round: Mono,
    /// The claims that it has not believed, and when it may next log one.
    pub disbelieved: u64,
    next_warning: Mono,
}

/// No two in a cluster are alike but by chance, and none is 0.
fn draw_id(me: NodeId, ids: &mut (u64, u64)) -> u32 {
    let mut hasher = DefaultHasher::new();
    ids.1 += 1;
    (me.index, *ids).hash(&mut hasher);
    (hasher.finish() as u32).max(1)
}

fn send_each<T>(to: NodeId, lists: Vec<T>, message: fn(T) -> CensusMessage, out: &mut Outbox) {
    lists.into_iter().for_each(|list| out.send(to, Message::Census(message(list))));
}

impl Census {
    pub fn new(me: NodeId, boot: u64) -> Self {
        let (feeders, rolls, leaving, partners) = Default::default();
        let short_life_s = [USUAL_LIFE_S; 2];
        Self {
            me,
            ids: (boot, 0),
            feeders,
            feeders_in_all: 0,
            rolls,
            leaving,
            newcomers: Vec::new(),
            partners,
            readers: Readers::default(),
            short_life_s,
            rounds: 0,
            next_round: Mono(0),
            disbelieved: 0,
            next_warning: Mono(0),
        }
    }

    pub fn configure(&mut self, map: &ClusterMap, roster: &Roster) {
        let (mut before, mut feeders, mut regions) =
            (BTreeMap::new(), Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for mut feeder in std::mem::take(&mut self.feeders).all {
            self.rolls[&feeder.region].cover(&mut feeder.register);
            before.insert(feeder.id, feeder);
        }
        for (id, (placed, roll)) in (0..=FeederId::MAX).zip(map.placements.iter().zip(roster.feeders())) {
            let Some(rank) = placed.relays.iter().position(|relay| *relay == self.me.index) else { continue };
            let kept = before.remove(&id).map(|it| it.register);
            let mut register = kept.unwrap_or_else(|| Register::new(id, draw_id(self.me, &mut self.ids)));
            if let Some(table) = roll.table()
                && register.set_table(table)
            {
                self.leaving.retain(|_, it| it.former.feeder != id);
                let ended =
                    register.claimants().filter(|(index, device)| table.holder(*index) != Some(*device));
                self.leaving.extend(ended.map(|(index, device)| {
                    (device, Leaving { former: Seat { feeder: id, index }, is_welcomed: false })
                }));
            }
            register.rank = rank;
            let partner = placed.relays.into_iter().find(|relay| *relay != self.me.index);
            let (enrolled, settings) = (roll.open(), &map.settings);
            register.set_rating_w(settings.safeguards.largest_device_w(id));
            let default_limit_w =
                (!settings.feeder_limits_w.contains_key(&id)).then(|| settings.feeder_limit_w(id, enrolled));
            let has_watts = settings.schedules.from(roll.region, ClusterTime(0)).next().is_some()
                || settings.regions.get(usize::from(roll.region)).is_some_and(|it| it.dispatch.is_some());
            feeders.push(Feeder {
                id,
                register,
                region: roll.region,
                partner,
                default_limit_w,
                has_watts,
                enrolled,
            });
            regions.entry(roll.region).or_default().push(id);
        }
        self.feeders = Feeders::new(feeders);
        let (mut before, homes) = (std::mem::take(&mut self.rolls), Homes::of(map));
        let had = std::mem::replace(&mut self.feeders_in_all, map.placements.len());
        for (region, feeders) in regions {
            let mut rolls = before.remove(&region).unwrap_or_default();
            rolls.set_feeders(&feeders, had, || draw_id(self.me, &mut self.ids));
            rolls.controllers = homes.controllers(region);
            self.rolls.insert(region, rolls);
        }
        let partner = |relay| {
            (relay, Partner { next_ask: Mono(0), ..self.partners.remove(&relay).unwrap_or_default() })
        };
        self.partners = self.feeders.all.iter().filter_map(|it| it.partner).map(partner).collect();
        self.choose_life();
    }

    #[inline]
    pub fn prefetch(&self, seat: Seat) {
        self.feeders
            .place(seat.feeder)
            .inspect(|place| self.feeders.all[*place].register.prefetch(seat.index));
    }

    /// The devices that it has first heard of from another relay, since the last call.
    pub fn take_newcomers(&mut self) -> impl Iterator<Item = (DeviceId, Seat)> {
        self.newcomers.drain(..)
    }

    /// Takes the genuine hello of a device that is not enrolled. Firmware of 0.5.0 can keep its tickets after a refusal,
    /// so it counts until it says that a command has passed it over.
    pub fn on_stranger(&mut self, now: Mono, hello: &Hello) {
        if hello.is_joining {
            self.leave(now, hello, None);
        }
    }

    /// Notes that a device has left its former seat, unless that is this one.
    fn leave(&mut self, now: Mono, hello: &Hello, seat: Option<Seat>) {
        let Hello { device, boot, counter, missed, is_joining, .. } = *hello;
        let leaving = self.leaving.remove(&device).filter(|it| Some(it.former) != seat);
        let Some(Leaving { former, is_welcomed }) = leaving else { return };
        let Some(Feeder { register, .. }) = self.feeders.get_mut(former.feeder) else { return };
        register.enter(
            now,
            Entry { seat: former.index, device, hello: (boot, counter), missed, ..Entry::default() },
        );
        if is_joining || is_welcomed && missed == [false; 2] {
            register.release(now, former.index, device);
        } else if register.has_ticket(former.index) {
            self.leaving.insert(device, Leaving { former, is_welcomed: true });
        }
    }

    /// Takes a genuine vote. A device that votes from another seat has had its welcome, and dropped its old tickets.
    #[inline]
    pub fn on_vote(&mut self, now: Mono, seat: Seat, device: DeviceId) {
        if let Some(&Leaving { former, .. }) = self.leaving.get(&device)
            && former.feeder != seat.feeder
            && let Some(feeder) = self.feeders.get_mut(former.feeder)
        {
            feeder.register.release(now, former.index, device);
            self.leaving.remove(&device);
        }
    }

    /// Takes the claim of a genuine hello. There is no ticket for a feeder that is not this relay's, nor for a
    /// claim that is beyond belief, so that device doesn't push. One that `may_rest` gets a long one, unless room is short.
    pub fn on_hello(&mut self, now: Mono, seat: Seat, hello: &Hello, may_rest: bool) -> Option<Ticket> {
        let Hello { device, boot, counter, claim, missed, lacks_acks, is_steady, is_joining, .. } = *hello;
        let entry = Entry {
            seat: seat.index,
            device,
            hello: (boot, counter),
            claim: Some(claim),
            missed,
            lacks_acks,
            is_steady,
            is_joining,
            life_ms: 0,
        };
        self.leave(now, hello, Some(seat));
        let feeder =
            self.feeders.get_mut(seat.feeder).filter(|it| !it.register.has_left(seat.index, device))?;
        let (id, rating_w) = (feeder.id, feeder.register.rating_w());
        if !belief::allows(rating_w, claim.baseline_w, [claim.up_w, claim.down_w]) {
            self.disbelieved += 1;
            if now >= self.next_warning {
                self.next_warning = now + WARNING_EVERY;
                tracing::warn!(
                    "device {device} gets no orders, since it claims over {rating_w} W. Check its units, or rate feeder {id} with `nordlicht largest-device`"
                );
            }
            feeder.register.enter(now, entry);
            return None;
        }
        let longest_s = if may_rest { LONG_LIFE_S } else { USUAL_LIFE_S };
        let life_s = match self.short_life_s {
            [life_s, _] if feeder.is_tight() => life_s,
            [_, life_s] if feeder.has_watts => life_s.min(longest_s),
            _ => longest_s,
        };
        let life_ms = 1000 * life_s + DRIFT_MS;
        feeder.register.enter(now, Entry { life_ms, ..entry });
        let rolls = self.rolls.get_mut(&feeder.region).expect("each of its feeders is in a roll");
        let (roll, number) = rolls.give(feeder.id, now + Duration::from_millis(life_ms.into()));
        Some(Ticket { roll, number, life_s: life_s as u8 })
    }

    /// Whether to prompt a device whose hello is being answered, so that it soon says whether it hears this relay.
    pub fn chooses_witness(&mut self, now: Mono, seat: Seat, hello: &Hello, keeps_its_keys: bool) -> bool {
        let register = self.feeders.get_mut(seat.feeder).map(|it| &mut it.register);
        register.is_some_and(|it| it.witnesses.choose(now, hello, keeps_its_keys))
    }

    pub fn on_message(&mut self, now: Mono, from: NodeId, message: CensusMessage, out: &mut Outbox) {
        let answer = match (from.role, message) {
            (Role::Controller, CensusMessage::Via { relay, message }) => CensusMessage::decode(&message)
                .and_then(|message| self.answer(now, relay, message))
                .map(|answer| answer.via(relay)),
            (Role::Relay, CensusMessage::BriefAsk(asked)) => {
                let changes =
                    asked.iter().filter_map(|ask| self.covered(ask.feeder)?.brief_changes(now, ask));
                return send_each(from, Packed::lists(changes), CensusMessage::BriefAnswer, out);
            }
            (Role::Relay, CensusMessage::BriefAnswer(all)) => {
                let asks = all.iter().filter_map(|changes| {
                    let register = &mut self.feeders.get_mut(changes.feeder)?.register;
                    // A repeated answer must not start a second series.
                    let has_more =
                        changes.covers.is_none() && changes.until.position > register.ask().copied.position;
                    register.on_changes(now, changes, &mut self.newcomers);
                    has_more.then(|| register.ask())
                });
                return send_each(from, Packed::lists(asks), CensusMessage::BriefAsk, out);
            }
            (Role::Gateway, CensusMessage::Read { asked, feeders }) => {
                return self.readers.add(Request { gateway: from, asked, feeders });
            }
            (Role::Relay, CensusMessage::Read { asked, feeders }) => {
                let feeders = self.excerpts(now, from.role, &feeders, &mut { ENTRIES_PER_ANSWER });
                Some(CensusMessage::Excerpts { asked, feeders })
            }
            (Role::Relay, CensusMessage::Excerpts { feeders, .. }) => {
                return self.on_excerpts(now, from.index, feeders);
            }
            (Role::Relay, message) => {
                if let (CensusMessage::Answer(_), Some(partner)) =
                    (&message, self.partners.get_mut(&from.index))
                {
                    if partner.sends_excerpts && partner.unanswered < UNANSWERED_ASKS {
                        // It repeats the excerpts that came just before, and would skip the lapsed seats behind those.
                        return;
                    }
                    (partner.unanswered, partner.sends_excerpts) = (0, false);
                }
                self.answer(now, from.index, message)
            }
            _ => None,
        };
        answer.into_iter().for_each(|answer| out.send(from, Message::Census(answer)));
    }

    /// A feeder's register, which then covers all tickets that this relay has given.
    fn covered(&mut self, id: FeederId) -> Option<&Register> {
        let feeder = self.feeders.get_mut(id)?;
        self.rolls[&feeder.region].cover(&mut feeder.register);
        Some(&feeder.register)
    }

    /// What a reader lacks, as far as there is `room`. Feeders that are nearly up to date come first, so that the whole
    /// copy of one holds up no other.
    fn excerpts(&mut self, now: Mono, reader: Role, asked: &[Ask], room: &mut usize) -> Excerpts {
        let mut known = Vec::with_capacity(asked.len());
        known.extend(asked.iter().filter_map(|ask| {
            let place = self.feeders.place(ask.feeder)?;
            Some((self.feeders.all[place].register.unread(ask), place, ask))
        }));
        if known.iter().map(|(unread, ..)| unread).sum::<u64>() > *room as u64 {
            known.sort_by_key(|(unread, ..)| *unread);
        }
        let excerpt = |(turn, &(_, place, &ask)): (usize, &(u64, usize, &Ask))| {
            if turn.is_multiple_of(PRELOADED) {
                let next = known[turn..].iter().take(PRELOADED).map(|it| (&self.feeders.all[it.1], it.2));
                next.clone().for_each(|(feeder, _)| preload(feeder));
                next.for_each(|(feeder, ask)| feeder.register.preload_unread(ask));
            }
            let Feeder { register, partner, region, .. } = &mut self.feeders.all[place];
            let covers = if reader == Role::Relay {
                self.rolls[region].cover(register);
                register.covers(now)
            } else {
                Covers::new()
            };
            let mut excerpt = register.excerpt(now, ask, covers, room);
            excerpt.is_copied |= partner.is_none();
            excerpt
        };
        known.iter().enumerate().map(excerpt).collect()
    }

    fn on_excerpts(&mut self, now: Mono, relay: u16, excerpts: Excerpts) {
        let (mut has_more, mut rest, mut next) = (false, excerpts.iter().peekable(), Vec::new());
        while rest.peek().is_some() {
            next.extend(rest.by_ref().take(PRELOADED));
            let known =
                next.iter().filter_map(|it| Some((&self.feeders.all[self.feeders.place(it.feeder)?], it)));
            known.clone().for_each(|(feeder, _)| preload(feeder));
            known.for_each(|(feeder, excerpt)| feeder.register.preload_for(&excerpt.words));
            for excerpt in next.drain(..) {
                has_more |= excerpt.covers.is_none();
                if let Some(feeder) = self.feeders.get_mut(excerpt.feeder) {
                    feeder.register.on_excerpt(now, excerpt, &mut self.newcomers);
                }
            }
        }
        if let Some(partner) = self.partners.get_mut(&relay) {
            (partner.unanswered, partner.sends_excerpts) = (0, true);
            if has_more {
                partner.next_ask = now;
            }
        }
    }

    fn answer(&mut self, now: Mono, relay: u16, message: CensusMessage) -> Option<CensusMessage> {
        match message {
            CensusMessage::Ask(asked) => {
                let mut room = ENTRIES_PER_ANSWER;
                let changes = asked
                    .into_iter()
                    .filter_map(|ask| Some(self.covered(ask.feeder)?.changes(now, ask, &mut room)));
                return Some(CensusMessage::Answer(changes.collect()));
            }
            CensusMessage::Answer(all) => {
                if all.iter().any(|changes| changes.covers.is_none()) {
                    self.partners.entry(relay).and_modify(|it| it.next_ask = now);
                }
                for changes in all {
                    if let Some(feeder) = self.feeders.get_mut(changes.feeder) {
                        feeder.register.on_changes(now, changes, &mut self.newcomers);
                    }
                }
            }
            CensusMessage::Returns { .. }
            | CensusMessage::Kept { .. }
            | CensusMessage::Via { .. }
            | CensusMessage::Named { .. }
            | CensusMessage::BriefAsk(_)
            | CensusMessage::BriefAnswer(_)
            | CensusMessage::Read { .. }
            | CensusMessage::Excerpts { .. }
            | CensusMessage::Stores { .. } => {}
        }
        None
    }

    fn ask_partners(&mut self, now: Mono, out: &mut Outbox) {
        for (&relay, partner) in self.partners.iter_mut().filter(|(_, it)| now >= it.next_ask) {
            let mut shared = self.feeders.all.iter().filter(|it| it.partner == Some(relay));
            let feeders = Vec::from_iter(shared.clone().map(|it| it.register.ask()));
            let ask = CensusMessage::Ask(feeders.clone());
            out.send(Role::Relay.node(relay), Message::Census(CensusMessage::Read { asked: now, feeders }));
            if partner.unanswered >= UNANSWERED_ASKS {
                let asks = shared.clone().filter(|it| it.register.is_copied).map(|it| it.register.ask());
                send_each(Role::Relay.node(relay), Packed::lists(asks), CensusMessage::BriefAsk, out);
            }
            if let Some(turn) = partner.unanswered.checked_sub(UNANSWERED_ASKS)
                && let Some(controllers) = shared.next().map(|it| &self.rolls[&it.region].controllers)
                && let Some(place) = (turn as usize).checked_rem(controllers.len())
            {
                out.send(controllers[place], Message::Census(ask.via(relay)));
            }
            if !partner.sends_excerpts || partner.unanswered >= UNANSWERED_ASKS {
                out.send(Role::Relay.node(relay), Message::Census(ask));
            }
            (partner.next_ask, partner.unanswered) = (now + ROUND, partner.unanswered + 1);
        }
    }

    fn serve_gateways(&mut self, now: Mono, out: &mut Outbox) {
        let mut readers = std::mem::take(&mut self.readers);
        readers.serve(now, |Request { gateway, asked, feeders }, room| {
            let feeders = self.excerpts(now, Role::Gateway, &feeders, room);
            out.send(gateway, Message::Census(CensusMessage::Excerpts { asked, feeders }));
        });
        self.readers = readers;
    }

    pub fn tick(&mut self, now: Mono, out: &mut Outbox) {
        self.ask_partners(now, out);
        self.serve_gateways(now, out);
        if now < self.next_round {
            return;
        }
        (self.next_round, self.rounds) = (now + ROUND, self.rounds + 1);
        let regions = self.feeders.all.chunk_by_mut(|one, next| one.region == next.region);
        for ((&region, rolls), feeders) in self.rolls.iter_mut().zip(regions) {
            preload(feeders);
            if self.rounds.is_multiple_of(SWEEP_ROUNDS) {
                let mut stores = Box::<[belief::Stores; 2]>::default();
                for feeder in feeders.iter() {
                    (0..2).for_each(|way| stores[way].merge(&feeder.register.stores()[way]));
                }
                let message = Message::Census(CensusMessage::Stores { region, stores });
                rolls.controllers.iter().for_each(|to| out.send(*to, message.clone()));
            }
            let feeders = feeders.iter_mut().zip(self.rounds..).map(|(Feeder { register, .. }, turn)| {
                if turn.is_multiple_of(SWEEP_ROUNDS) {
                    register.sweep(now);
                }
                rolls.cover(register);
                register.make_return(now)
            });
            for message in CensusMessage::returns(region, feeders) {
                rolls.controllers.iter().for_each(|to| out.send(*to, Message::Census(message.clone())));
            }
            rolls.merge_if_due(now, || draw_id(self.me, &mut self.ids));
        }
        self.choose_life();
    }

    /// What the devices say of this relay, to it or to the other.
    pub fn reached(&self) -> Reached {
        let known = || self.feeders.all.iter().filter(|it| it.register.sums().seats > 0);
        let mut unreached = Vec::from_iter(known().filter(|it| it.register.is_unreached).map(|it| it.id));
        unreached.sort_unstable();
        let slow = known().map(|it| (it.id, it.register.sums().slow_seats)).filter(|it| it.1 > 0).collect();
        let has_confirmed = |feeder: &Feeder| feeder.register.witnesses.have_confirmed;
        let awaited = known().filter(|it| !has_confirmed(it) && !it.register.is_unreached);
        let confirmation = Trailer(Confirmation {
            is_lacking: !self.feeders.all.iter().any(has_confirmed),
            awaited: awaited.map(|it| it.id).collect(),
        });
        Reached { feeders: known().count() as u32, unreached, slow, confirmation, ..Reached::default() }
    }

    /// The feeders that have devices beyond their ratings.
    pub fn oversized(&self) -> Vec<(FeederId, Oversized)> {
        let all = self.feeders.all.iter().map(|it| (it.id, it.register.sums().oversized));
        all.filter(|(_, it)| it.devices > 0).collect()
    }

    /// Whether it has yet to copy a register, so that the other relay can't be spared.
    pub fn is_copying(&self) -> bool {
        self.feeders.all.iter().any(|it| it.partner.is_some() && !it.register.is_copied)
    }

    /// The seats that hold a ticket.
    pub fn seats(&self) -> u64 {
        self.feeders.all.iter().map(|it| u64::from(it.register.sums().seats)).sum()
    }

    fn choose_life(&mut self) {
        let (mut tight, mut short) = (0, 0);
        for feeder in &self.feeders.all {
            let is_tight = feeder.is_tight();
            tight += feeder.enrolled * u32::from(is_tight);
            short += feeder.enrolled * u32::from(is_tight || feeder.has_watts);
        }
        let life_s = |devices: u32| (3 * devices / SHORT_HELLOS_PER_S).max(SHORTEST_LIFE_S);
        self.short_life_s = [life_s(tight).min(USUAL_LIFE_S), life_s(short)];
    }
}
