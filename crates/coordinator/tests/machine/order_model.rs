//! Orders of every sender and subject are delayed, repeated and reordered, through blackouts and restores. The model knows
//! when each was truly decided.

use std::collections::BTreeMap;

use nordlicht_core::message::admin::{Date, Order, Precondition, Refusal, Reply};
use nordlicht_core::products::Quarter;
use nordlicht_core::settings::Droop;
use nordlicht_core::{ClusterTime, Settings};
use nordlicht_state::{Beginning, Command, Restore, State, Step};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::world::{WALL_US, World, founding};

/// A setting, and its region or feeder.
type Subject = (&'static str, u16);

struct Decided {
    order: Order,
    sender: usize,
    precondition: Precondition,
    at: u64,
    sets: Vec<(Subject, i64)>,
    /// It must not act once one of these has had a later order.
    yields_to: Vec<Subject>,
    acted: bool,
    refused: bool,
    /// With the time of the last restore before it.
    answer: Option<(Reply, u64)>,
}

struct Play {
    rng: StdRng,
    state: State,
    backup: (State, u64),
    position: u64,
    now: u64,
    /// How far a tentative time is behind.
    behind: Option<u64>,
    /// The time and the version in each sender's last reply.
    replies: [(ClusterTime, u64); 3],
    orders: Vec<Decided>,
    /// When the last order that has acted on each subject was decided.
    last: BTreeMap<Subject, u64>,
    restored: u64,
}

fn value(settings: &Settings, (name, id): Subject) -> i64 {
    let region = settings.regions[usize::from(id)];
    match name {
        "stop" => settings.emergency_stop.into(),
        "disarmed" => (!region.armed).into(),
        "manual" => region.manual.map_or(0, |it| it.activation.into()),
        "power" => region.dispatch.map_or(0, |it| it.power_w),
        "droop" => region.droop.full_mhz.into(),
        "limit" => settings.feeder_limits_w[&id] as i64,
        _ => 0,
    }
}

impl Play {
    fn time(&self) -> ClusterTime {
        ClusterTime(self.now - self.behind.unwrap_or(0))
    }

    fn settings(&self) -> &Settings {
        &self.state.cluster.as_ref().unwrap().map.settings
    }

    fn apply(&mut self, command: &Command) {
        self.position += 1;
        self.state.apply(self.position, command);
        self.now += 2000;
    }

    fn reply(&mut self, sender: usize) {
        self.replies[sender] = (self.time(), self.state.map_version());
    }

    fn decide(&mut self, sender: usize) {
        self.now += 2000;
        let (region, size) = (self.rng.random_range(0..2), self.rng.random_range(1..1000_i16));
        let some = self.rng.random_bool(0.7).then_some(region);
        let each =
            |name| Vec::from_iter((0..2).filter(|it| some.is_none_or(|one| one == *it)).map(|it| (name, it)));
        let (stop, power, power_w) = (vec![("stop", 0)], vec![("power", region)], size.into());
        let halts = vec![("stop", 0), ("disarmed", region)];
        let dispatch = Order::Dispatch {
            region,
            power_w,
            for_s: 9,
            ramp_s: 0,
            reserve_w: 999,
            for_stream: Default::default(),
        };
        let droop = Droop { deadband_mhz: 0, full_mhz: size as u16 };
        let kinds = [
            (Order::EmergencyStop { stop: true }, stop.clone(), 1, vec![]),
            (Order::EmergencyStop { stop: false }, stop.clone(), 0, vec![]),
            (Order::Arm { region: some, armed: false }, each("disarmed"), 1, vec![]),
            (Order::Arm { region: some, armed: true }, each("disarmed"), 0, vec![]),
            (
                Order::Manual { region: some, activation: size, for_s: 1 },
                each("manual"),
                power_w,
                [stop, each("disarmed")].concat(),
            ),
            (Order::ClearManual { region: some }, each("manual"), 0, vec![]),
            (dispatch, power.clone(), power_w, halts.clone()),
            (Order::Stream { region, power_w, hold_s: 9 }, power, power_w, halts),
            (Order::ClearDispatch { region: some }, each("power"), 0, vec![]),
            (Order::Droop { region: some, droop }, each("droop"), power_w, vec![]),
            (
                Order::FeederLimit { feeder: region, limit_w: Some(size as u64) },
                vec![("limit", region)],
                power_w,
                vec![],
            ),
            (Order::ClearSchedule { region: some, quarters: Quarter::ALL }, each("schedule"), 0, vec![]),
        ];
        let (order, subjects, new, halts) = kinds.choose(&mut self.rng).unwrap().clone();
        let (time, version) = self.replies[sender];
        let (seen, date) = match self.rng.random_range(0..3) {
            0 if !order.lifts() && !order.is_streamed() => (u64::MAX, Some(Date::Arrival(self.time()))),
            1 => (version, None),
            _ => (u64::MAX, Some(Date::Named(time))),
        };
        self.orders.push(Decided {
            order,
            sender,
            precondition: Precondition { seen, given: date.map(Date::packed), ..Precondition::default() },
            at: self.now,
            sets: subjects.iter().map(|it| (*it, new)).collect(),
            yields_to: [subjects, halts].concat(),
            acted: false,
            refused: false,
            answer: None,
        });
        self.now += 2000;
    }

    /// One copy of the request reaches the log. None if no aggregator would pass it on.
    fn deliver(&mut self, number: usize) -> Option<Result<Reply, Refusal>> {
        let Decided { ref order, sender, precondition, .. } = self.orders[number];
        let (order, who, id) = (order.clone(), sender.to_string(), number as u64);
        if self.behind.is_some() && precondition.given.is_some() && !order.halts() {
            return None;
        }
        let (before, void) = (self.state.map_version(), self.state.voids(&order, &who, &precondition));
        self.apply(&Command::of_order(id, self.time(), (1, who), order.clone(), precondition));
        let answer = self.state.outcome(id).cloned().unwrap_or_else(|| Err(void.unwrap()));
        let (settings, has_changed) = (self.settings().clone(), self.state.map_version() != before);
        let decided = &mut self.orders[number];
        if has_changed && !order.halts() {
            assert!(!decided.acted && !decided.refused, "{order:?} acts twice, or after its refusal");
            assert!(decided.at > self.restored, "{order:?} outlives a restore");
            let later = decided.yields_to.iter().find(|it| self.last.get(it) > Some(&decided.at));
            assert_eq!(later, None, "{order:?} acts after a later one, by {precondition:?}");
        }
        for &(subject, new) in decided.sets.iter().filter(|_| has_changed) {
            assert_eq!(value(&settings, subject), if answer.is_ok() { new } else { 0 }, "{order:?}");
            if !order.lifts() {
                self.last.entry(subject).and_modify(|at| *at = decided.at.max(*at)).or_insert(decided.at);
            }
        }
        if let Some((first, _)) = decided.answer.as_ref().filter(|(_, restored)| *restored == self.restored) {
            assert_eq!(answer.as_ref(), Ok(first), "a retry of {order:?}");
        }
        assert!(answer.is_ok() || !order.halts() || precondition.given.is_none(), "a date refuses {order:?}");
        decided.acted |= has_changed;
        decided.refused |= answer.is_err();
        decided.answer = answer.clone().ok().map(|reply| (reply, self.restored));
        Some(answer)
    }

    fn black_out(&mut self, restores: bool) {
        let (mut stopped, shown) = (self.now, if restores { self.state.map_version() } else { 0 });
        self.now += 5_000_000;
        if restores {
            ((self.state, stopped), self.restored) = (self.backup.clone(), self.now);
        }
        self.behind = self.rng.random_bool(0.7).then_some(self.now - stopped);
        let restore = restores.then_some(Restore {
            ends: ClusterTime(stopped),
            last_index: u64::MAX,
            coordinators: None,
        });
        let is_tentative = self.behind.is_some();
        self.apply(&Command::Begin(Beginning { is_tentative, shown, restore, ..Beginning::at(self.time()) }));
    }

    fn hear_devices(&mut self) {
        let (from, Some(by_us)) = (self.time(), self.behind.take()) else { return };
        let step = self.rng.random_bool(0.7).then_some(Step { from, by_us });
        self.apply(&Command::Begin(Beginning { step, ..Beginning::at(self.time()) }));
    }

    fn step(&mut self) {
        self.now += 2000 * self.rng.random_range(1..100);
        let (sender, count) = (self.rng.random_range(0..3), self.orders.len());
        match self.rng.random_range(0..100) {
            0..3 if self.behind.is_none() => self.black_out(sender == 0),
            3..6 if self.behind.is_none() => {
                self.backup = (State::decode(&self.state.encode(Vec::new())).unwrap(), self.now)
            }
            6..16 => self.hear_devices(),
            16..26 => self.reply(sender),
            26..50 => self.decide(sender),
            50..90 if count > 0 => {
                let number = self.rng.random_range(count.saturating_sub(12)..count);
                if self.deliver(number).is_some() && self.rng.random() {
                    self.reply(self.orders[number].sender);
                }
            }
            _ => {
                self.reply(sender);
                self.decide(sender);
                let answer = self.deliver(count);
                assert!(
                    matches!(answer, None | Some(Ok(_) | Err(Refusal::Conflict(_)))),
                    "a prompt order: {answer:?}"
                );
            }
        }
    }
}

#[test]
fn no_order_acts_twice_or_after_a_later_one_or_after_its_refusal() {
    let (state, now) = (State::clone(&World::start(founding(2, 2, 4, 2)).state), WALL_US + 10_000_000);
    let (mut acted, mut refused) = (0, 0);
    for seed in 0..200 {
        println!("seed {seed}");
        let mut play = Play {
            rng: StdRng::seed_from_u64(seed),
            state: state.clone(),
            backup: (state.clone(), now),
            position: 1000,
            now,
            behind: None,
            replies: [(ClusterTime(now), state.map_version()); 3],
            orders: Vec::new(),
            last: BTreeMap::new(),
            restored: 0,
        };
        (0..400).for_each(|_| play.step());
        acted += play.orders.iter().filter(|it| it.acted).count();
        refused += play.orders.iter().filter(|it| it.refused).count();
    }
    assert!(acted > 5000 && refused > 2000, "{acted} acted, and {refused} were refused");
}
