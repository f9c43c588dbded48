//! A model check of lease, epoch, command deadline and an operator's order, for one region and one device.
//!
//! Time passes in ticks, and every timer counts down, so the model has no horizon. Any step may be put off for
//! any number of ticks, which stands for every pause, delay and loss. Clock drift is left to `seeded.rs`.

use stateright::{Checker, Model, Property};

/// The length of a promise. A request can be granted while less than this old.
const TERM: u8 = 2;

/// A rule left out, to show that it is needed and that the model can tell.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    /// Devices check that (epoch, sequence) rises, and nothing else.
    RisingPairsAlone,
    TimerStartsAtTheReply,
    /// A promise is dated from before its request was sent.
    PromiseDatedTooEarly,
    RenewsAfterALapse,
    NoSitOut,
    NoFloor,
    /// A released claim lets an older lease be renewed at once.
    ReleaseFreesRenewals,
    NoWaitBetweenVoters,
    /// A promise begins on older settings than the coordinator has applied.
    GrantsOnOldSettings,
    /// A coordinator confirms an order while its promise to a holder without it stands.
    ConfirmsWhenApplied,
    /// The grants of new voters count for a controller that lacks an earlier order.
    NewVotersForgetOrders,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Voters {
    #[default]
    Old,
    Both,
    New,
}

fn is_majority(votes: u8, set: u8) -> bool {
    2 * (votes & set).count_ones() > set.count_ones()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Promise {
    to: u8,
    epoch: u8,
    left: u8,
    released: bool,
    /// The holder has shown that it has the order.
    has_order: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Coordinator {
    promise: Option<Promise>,
    highest: u8,
    silent_for: u8,
    voters: Voters,
    has_order: bool,
    /// It has said, in any boot, that the order is in force.
    confirmed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Request {
    epoch: u8,
    is_claim: bool,
    left: u8,
    votes: u8,
    /// The controller no longer waits for it, but it may still arrive.
    abandoned: bool,
    /// It is a claim, and a majority has granted it.
    won: bool,
    has_order: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Controller {
    /// The last that it held, and for how much longer.
    epoch: u8,
    left: u8,
    request: Option<Request>,
    voters: Voters,
    has_order: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct World {
    coordinators: [Coordinator; 4],
    controllers: [Controller; 2],
    /// What Raft has agreed. `floor` comes with the new voters.
    voters: Voters,
    floor: u8,
    /// Ticks since a majority of the old voters learnt of the change.
    known_for: Option<u8>,
    restarts: u8,
    /// Once the order is in the log: the voters at that entry. Whoever answers the operator may know no later ones.
    ordered: Option<Voters>,
    /// The highest epoch claimed so far. The real ceiling is at least this.
    ceiling: u8,
    /// A command on its way, as its epoch and the ticks to its deadline. Its sequence is the highest yet.
    command: Option<(u8, u8)>,
    fence: u8,
    /// What only the checker knows: the last claim that a majority granted, and what went wrong.
    issued: u8,
    epoch_reused: bool,
    deposed_applied: bool,
}

impl World {
    /// Worlds that differ only in the names of like coordinators need checking once.
    fn sort_coordinators(&mut self, alike: std::ops::Range<usize>) {
        let seat = |index: usize| {
            let votes = self
                .controllers
                .map(|controller| controller.request.map_or(0, |request| request.votes >> index & 1));
            (self.coordinators[index], votes)
        };
        let mut seats = [0, 1, 2, 3].map(seat);
        seats[alike].sort_unstable();
        self.coordinators = seats.map(|(coordinator, _)| coordinator);
        for (side, controller) in self.controllers.iter_mut().enumerate() {
            let votes = (0..4).map(|index| seats[index].1[side] << index).sum();
            controller.request.iter_mut().for_each(|request| request.votes = votes);
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Tick,
    Claim {
        controller: usize,
        epoch: u8,
    },
    Renew {
        controller: usize,
    },
    /// The coordinator has noticed `noticed` ticks of the request's delay, and dates its promise back by them.
    Deliver {
        controller: usize,
        coordinator: usize,
        noticed: u8,
    },
    CountReplies {
        controller: usize,
    },
    Release {
        controller: usize,
        coordinator: usize,
    },
    Sign {
        controller: usize,
    },
    Apply,
    Restart {
        coordinator: usize,
    },
    ChangeVoters,
    Order,
    ApplyOrder {
        coordinator: usize,
    },
    ConfirmOrder {
        coordinator: usize,
    },
    FetchOrder {
        controller: usize,
    },
    LearnVoters {
        coordinator: usize,
    },
}

#[derive(Clone, Copy)]
struct Leases {
    epochs: u8,
    restarts: u8,
    /// The voters before and after a change, as bits. Coordinators 1 and 2 are always alike.
    old: u8,
    new: u8,
    releases: bool,
    orders: bool,
    flaw: Option<Flaw>,
}

impl Leases {
    fn changes_voters(&self) -> bool {
        self.old != self.new
    }

    fn is_quorum(&self, voters: Voters, votes: u8) -> bool {
        (voters == Voters::New || is_majority(votes, self.old))
            && (voters == Voters::Old || is_majority(votes, self.new))
    }

    fn order_has_succeeded(&self, world: &World) -> bool {
        let confirmed = (0..4).map(|index| u8::from(world.coordinators[index].confirmed) << index).sum();
        let known = |voters| world.ordered.is_some_and(|then| (then..=world.voters).contains(&voters));
        [Voters::Old, Voters::Both, Voters::New]
            .into_iter()
            .any(|it| known(it) && self.is_quorum(it, confirmed))
    }

    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn deliver(&self, world: &mut World, to: u8, index: usize, noticed: u8) -> Option<()> {
        let (controller, coordinator) =
            (&mut world.controllers[usize::from(to)], &mut world.coordinators[index]);
        let request =
            controller.request.as_mut().filter(|request| request.left > 0 && coordinator.silent_for == 0)?;
        let (epoch, left) = (request.epoch, TERM - noticed);
        (left >= request.left || self.has(Flaw::PromiseDatedTooEarly)).then_some(())?;
        let same = coordinator.promise.filter(|promise| (promise.to, promise.epoch) == (to, epoch));
        let allowed = match coordinator.promise {
            Some(promise) if same.is_some() => !promise.released,
            promise if request.is_claim => {
                epoch > coordinator.highest && promise.is_none_or(|promise| promise.released)
            }
            promise => promise.is_none_or(|promise| {
                promise.released && (promise.epoch <= epoch || self.has(Flaw::ReleaseFreesRenewals))
            }),
        };
        allowed.then_some(())?;
        // The grace of a standing promise has no end here, which allows more than the real rule.
        let is_behind = coordinator.has_order && !request.has_order;
        (!is_behind || same.is_some() || self.has(Flaw::GrantsOnOldSettings)).then_some(())?;
        let has_order = request.has_order || same.is_some_and(|same| same.has_order);
        let left = same.map_or(left, |same| same.left.max(left));
        coordinator.promise = Some(Promise { to, epoch, left, released: false, has_order });
        coordinator.highest = coordinator.highest.max(epoch);

        controller.voters = controller.voters.max(coordinator.voters);
        request.votes |= 1 << index;
        let above_floor = controller.voters != Voters::New || epoch > world.floor;
        if request.is_claim && above_floor && !request.won && self.is_quorum(controller.voters, request.votes)
        {
            // A claim that its sender gave up may complete late, below the next. Nobody ever holds it.
            world.epoch_reused |= epoch <= world.issued && !request.abandoned;
            world.issued = world.issued.max(epoch);
            request.won = true;
        }
        Some(())
    }

    fn tick(&self, world: &mut World) {
        let down = |timer: &mut u8| *timer = timer.saturating_sub(1);
        for coordinator in &mut world.coordinators {
            down(&mut coordinator.silent_for);
            coordinator.promise.iter_mut().for_each(|promise| down(&mut promise.left));
            coordinator.promise.take_if(|promise| promise.left == 0);
        }
        for controller in &mut world.controllers {
            down(&mut controller.left);
            controller.request.iter_mut().for_each(|request| down(&mut request.left));
            controller.request.take_if(|request| request.left == 0 && !self.has(Flaw::TimerStartsAtTheReply));
            if controller.left == 0 && !self.has(Flaw::RenewsAfterALapse) {
                controller.epoch = 0;
            }
        }
        world.command.iter_mut().for_each(|(_, left)| down(left));
        world.command.take_if(|(_, left)| *left == 0 && !self.has(Flaw::RisingPairsAlone));
        world.known_for = world.known_for.map(|ticks| (ticks + 1).min(TERM));
    }
}

impl Model for Leases {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        let running = if world.voters == Voters::Old { self.old } else { self.old | self.new };
        let coordinators = (0..4).filter(|index| running >> index & 1 == 1);
        steps.extend([Step::Tick, Step::Apply]);
        steps.extend(self.changes_voters().then_some(Step::ChangeVoters));
        steps.extend((self.orders && world.ordered.is_none()).then_some(Step::Order));
        for coordinator in coordinators.clone() {
            steps.push(Step::LearnVoters { coordinator });
            steps.extend([Step::ApplyOrder { coordinator }, Step::ConfirmOrder { coordinator }]);
            steps.extend((world.restarts < self.restarts).then_some(Step::Restart { coordinator }));
        }
        // The controllers are alike, so the first to act may as well be controller 0.
        for controller in 0..if world.ceiling == 0 { 1 } else { 2 } {
            steps.extend([Step::Renew { controller }, Step::CountReplies { controller }]);
            steps.push(Step::FetchOrder { controller });
            steps.extend((!self.changes_voters() && !self.orders).then_some(Step::Sign { controller }));
            steps.extend(
                (1..=self.epochs.min(world.ceiling + 1)).map(|epoch| Step::Claim { controller, epoch }),
            );
            for coordinator in coordinators.clone() {
                steps.extend((0..TERM).map(|noticed| Step::Deliver { controller, coordinator, noticed }));
                steps.extend(self.releases.then_some(Step::Release { controller, coordinator }));
            }
        }
    }

    fn next_state(&self, before: &World, step: Step) -> Option<World> {
        let mut world = before.clone();
        let request = |epoch, is_claim, has_order| {
            Some(Request { epoch, is_claim, left: TERM, votes: 0, abandoned: false, won: false, has_order })
        };
        match step {
            Step::Tick => self.tick(&mut world),
            Step::Claim { controller: index, epoch } => {
                // A controller never claims one epoch twice.
                let again = world
                    .coordinators
                    .iter()
                    .any(|c| c.promise.is_some_and(|p| p.to == index as u8 && p.epoch >= epoch));
                let controller = Some(&mut world.controllers[index])
                    .filter(|c| c.left == 0 && c.request.is_none() && !again)?;
                (controller.epoch, controller.request) = (0, request(epoch, true, controller.has_order));
                world.ceiling = world.ceiling.max(epoch);
            }
            Step::Renew { controller } => {
                let controller =
                    Some(&mut world.controllers[controller]).filter(|controller| controller.epoch > 0)?;
                controller.request = request(controller.epoch, false, controller.has_order);
            }
            Step::Deliver { controller, coordinator, noticed } => {
                self.deliver(&mut world, controller as u8, coordinator, noticed)?;
            }
            Step::CountReplies { controller } => {
                let controller = &mut world.controllers[controller];
                let request = controller.request.take().filter(|request| !request.abandoned)?;
                let above_floor = controller.voters != Voters::New || request.epoch > world.floor;
                let wanted = if request.is_claim { above_floor } else { controller.epoch > 0 };
                let lacks_order = controller.voters == Voters::New
                    && world.ordered.is_some_and(|then| then != Voters::New)
                    && !controller.has_order
                    && !self.has(Flaw::NewVotersForgetOrders);
                (wanted && !lacks_order && self.is_quorum(controller.voters, request.votes)).then_some(())?;
                controller.epoch = request.epoch;
                controller.left = if self.has(Flaw::TimerStartsAtTheReply) { TERM } else { request.left };
            }
            Step::Release { controller: index, coordinator } => {
                let controller =
                    Some(&mut world.controllers[index]).filter(|controller| controller.left == 0)?;
                let promise = world.coordinators[coordinator]
                    .promise
                    .as_mut()
                    .filter(|promise| promise.to == index as u8)?;
                promise.released = true;
                controller.epoch = 0;
                controller
                    .request
                    .iter_mut()
                    .for_each(|request| request.abandoned |= request.epoch <= promise.epoch);
            }
            Step::Sign { controller } => {
                let controller =
                    Some(world.controllers[controller]).filter(|controller| controller.left > 0)?;
                world.command = Some((controller.epoch, controller.left));
            }
            Step::Apply => {
                let (epoch, _) = world.command.take().filter(|(epoch, _)| *epoch >= world.fence)?;
                world.fence = epoch;
                world.deposed_applied |= epoch < world.issued;
            }
            Step::Restart { coordinator } => {
                world.restarts += 1;
                world.coordinators[coordinator] = Coordinator {
                    promise: None,
                    highest: if self.has(Flaw::NoFloor) { 0 } else { world.ceiling },
                    silent_for: if self.has(Flaw::NoSitOut) { 0 } else { TERM },
                    voters: world.voters,
                    has_order: world.ordered.is_some(),
                    confirmed: world.coordinators[coordinator].confirmed,
                };
            }
            Step::ChangeVoters if world.voters == Voters::Old => {
                world.voters = Voters::Both;
                (0..4)
                    .filter(|index| (self.new & !self.old) >> index & 1 == 1)
                    .for_each(|index| world.coordinators[index].voters = Voters::Both);
            }
            Step::ChangeVoters => {
                let waited = world.known_for == Some(TERM) || self.has(Flaw::NoWaitBetweenVoters);
                (world.voters == Voters::Both && waited).then_some(())?;
                (world.voters, world.floor) = (Voters::New, world.ceiling);
            }
            Step::LearnVoters { coordinator } => world.coordinators[coordinator].voters = world.voters,
            Step::Order => world.ordered = Some(world.voters),
            Step::ApplyOrder { coordinator } => {
                world.coordinators[coordinator].has_order = world.ordered.is_some()
            }
            Step::ConfirmOrder { coordinator } => {
                let it = &mut world.coordinators[coordinator];
                let binds = it.promise.is_none_or(|promise| promise.released || promise.has_order);
                it.confirmed |=
                    it.has_order && it.silent_for == 0 && (binds || self.has(Flaw::ConfirmsWhenApplied));
            }
            Step::FetchOrder { controller } => {
                world.controllers[controller].has_order = world.ordered.is_some()
            }
        }
        let informed =
            (0..4).map(|index| u8::from(world.coordinators[index].voters != Voters::Old) << index).sum();
        if is_majority(informed, self.old) {
            world.known_for.get_or_insert(0);
        }
        if world.voters == Voters::New {
            world.known_for = None;
        }
        if self.changes_voters() {
            // To keep this case small, every holder commands at all times, and the device obeys at once.
            world.deposed_applied |= world
                .controllers
                .iter()
                .any(|controller| controller.left > 0 && controller.epoch < world.issued);
        }
        // It renames coordinators, so the counter-examples that are meant to be read go without.
        if self.flaw.is_none() || self.changes_voters() {
            world.sort_coordinators(usize::from(self.changes_voters())..3);
        }
        (world != *before).then_some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(FENCED, |_, world: &World| !world.deposed_applied),
            Property::always(RISING, |_, world: &World| !world.epoch_reused),
            Property::always("one holder", |_, world: &World| {
                world.controllers.iter().any(|controller| controller.left == 0)
            }),
            Property::always(BOUND, |model: &Self, world: &World| {
                let is_bound = |controller: &Controller| controller.left == 0 || controller.has_order;
                !model.order_has_succeeded(world) || world.controllers.iter().all(is_bound)
            }),
            Property::sometimes("the order succeeds under a holder", |model: &Self, world: &World| {
                !model.orders || model.order_has_succeeded(world) && world.controllers[0].left > 0
            }),
            Property::sometimes("a successor is obeyed after every fault", |model: &Self, world: &World| {
                let in_office =
                    |controller: &Controller| (controller.epoch, controller.voters) == (2, Voters::New);
                world.restarts == model.restarts
                    && (world.fence == 2 || model.orders || world.controllers.iter().any(in_office))
            }),
        ]
    }
}

const FENCED: &str = "no deposed command is applied";
const RISING: &str = "no epoch is issued twice";
const BOUND: &str = "no holder lacks an order that has succeeded";
const RESTARTS: Leases =
    Leases { epochs: 2, restarts: 2, old: 0b111, new: 0b111, releases: true, orders: false, flaw: None };
const CALM: Leases = Leases { restarts: 0, ..RESTARTS };
const GROW: Leases = Leases { old: 0b001, releases: false, ..CALM };
const SHRINK: Leases = Leases { old: 0b111, new: 0b001, ..GROW };
const REPLACE: Leases = Leases { old: 0b0111, new: 0b1110, ..GROW };
const ORDERS: Leases = Leases { epochs: 1, restarts: 1, orders: true, ..RESTARTS };
const ORDERS_AND_VOTERS: Leases = Leases { epochs: 1, orders: true, ..GROW };

fn holds(model: Leases) {
    let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8));
    let checker = model
        .checker()
        .threads(threads)
        .finish_when(stateright::HasDiscoveries::AnyFailures)
        .spawn_bfs()
        .join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

fn counter_example(model: Leases, flaw: Flaw, property: &'static str) -> Vec<Step> {
    let found = stateright::HasDiscoveries::AnyOf([property].into());
    let checker = Leases { flaw: Some(flaw), ..model }.checker().finish_when(found).spawn_bfs().join();
    let steps = checker.discovery(property).unwrap_or_else(|| panic!("{flaw:?} did no harm")).into_actions();
    println!("{flaw:?}, among {} states: {steps:?}", checker.unique_state_count());
    steps
}

#[test]
fn safe_with_restarts() {
    holds(RESTARTS);
}

#[test]
fn safe_with_a_change_of_voters() {
    holds(GROW);
}

#[test]
fn an_order_that_has_succeeded_binds_every_holder() {
    holds(ORDERS);
}

#[test]
#[ignore = "takes minutes, and much memory"]
fn an_order_binds_in_larger_cases() {
    holds(Leases { epochs: 2, ..ORDERS });
    holds(ORDERS_AND_VOTERS);
}

#[test]
#[ignore = "takes minutes"]
fn safe_in_larger_cases() {
    holds(SHRINK);
    holds(Leases { restarts: 1, ..GROW });
    holds(Leases { epochs: 3, restarts: 1, ..RESTARTS });
}

#[test]
#[ignore = "takes minutes, and much memory"]
fn safe_when_one_of_three_is_replaced() {
    holds(REPLACE);
}

#[test]
fn rising_pairs_alone_let_a_deposed_command_through() {
    let steps = counter_example(CALM, Flaw::RisingPairsAlone, FENCED);
    assert_eq!(steps.last(), Some(&Step::Apply));
}

#[test]
fn every_other_rule_is_needed_too() {
    for flaw in [
        Flaw::TimerStartsAtTheReply,
        Flaw::PromiseDatedTooEarly,
        Flaw::RenewsAfterALapse,
        Flaw::ReleaseFreesRenewals,
    ] {
        counter_example(CALM, flaw, FENCED);
    }
    counter_example(RESTARTS, Flaw::NoSitOut, FENCED);
    counter_example(RESTARTS, Flaw::NoFloor, RISING);
    counter_example(GROW, Flaw::NoWaitBetweenVoters, FENCED);
    counter_example(ORDERS, Flaw::GrantsOnOldSettings, BOUND);
    counter_example(ORDERS, Flaw::ConfirmsWhenApplied, BOUND);
    counter_example(ORDERS_AND_VOTERS, Flaw::NewVotersForgetOrders, BOUND);
}
