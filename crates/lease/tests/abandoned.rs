//! A model check that an order which its sender gave up on can't undo a later one.
//!
//! One operator gives orders on one subject, one after another, each through an aggregator of its own. Every step may
//! be put off for ever, and a proposal may enter the log at any later time, or twice.

use std::collections::BTreeSet;

use stateright::{Checker, Model, Property};

const ORDERS: usize = 3;
const IN_ORDER: &str = "no order is carried out after a later one";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    NoPrecondition,
    /// The aggregator doesn't look whether the client still waits.
    NoLookAtTheClient,
    /// It looks first, and reads the version afterwards.
    LooksTooEarly,
}

/// What an aggregator has done towards its next proposal.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Attempt {
    seen: Option<usize>,
    has_looked: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct World {
    /// The operator waits for this order, and has an answer to all before it or has given up on them.
    waits_for: usize,
    attempts: [Attempt; ORDERS],
    /// Each as its order, and the version that it has seen.
    proposals: BTreeSet<(usize, usize)>,
    /// The orders carried out. Its length is the version.
    log: Vec<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    MoveOn,
    /// An aggregator's view may be of any age.
    Read {
        order: usize,
        version: usize,
    },
    Look {
        order: usize,
    },
    Commit {
        order: usize,
        seen: usize,
    },
}

struct Orders(Option<Flaw>);

impl Model for Orders {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        steps.extend((world.waits_for < ORDERS).then_some(Step::MoveOn));
        for order in 0..ORDERS.min(world.waits_for + 1) {
            steps.extend((0..=world.log.len()).map(|version| Step::Read { order, version }));
            steps.push(Step::Look { order });
        }
        steps.extend(world.proposals.iter().map(|&(order, seen)| Step::Commit { order, seen }));
    }

    fn next_state(&self, before: &World, step: Step) -> Option<World> {
        let mut world = before.clone();
        match step {
            Step::MoveOn => world.waits_for += 1,
            Step::Read { order, version } => world.attempts[order].seen = Some(version),
            Step::Look { order } => {
                (world.attempts[order].seen.is_some() || self.0 == Some(Flaw::LooksTooEarly)).then_some(())?;
                world.attempts[order].has_looked =
                    world.waits_for == order || self.0 == Some(Flaw::NoLookAtTheClient);
            }
            Step::Commit { order, seen } => {
                let is_current = seen == world.log.len() || self.0 == Some(Flaw::NoPrecondition);
                (is_current && !world.log.contains(&order)).then(|| world.log.push(order))?;
            }
        }
        for (order, attempt) in world.attempts.iter_mut().enumerate() {
            if let Attempt { seen: Some(seen), has_looked: true } = *attempt {
                world.proposals.insert((order, seen));
                *attempt = Attempt::default();
            }
        }
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(IN_ORDER, |_, world: &World| world.log.is_sorted()),
            Property::sometimes("every order is carried out", |_, world: &World| world.log.len() == ORDERS),
        ]
    }
}

#[test]
fn an_abandoned_order_undoes_no_later_one() {
    Orders(None).checker().spawn_bfs().join().assert_properties();
}

#[test]
fn every_rule_is_needed() {
    for flaw in [Flaw::NoPrecondition, Flaw::NoLookAtTheClient, Flaw::LooksTooEarly] {
        let found = Orders(Some(flaw)).checker().spawn_bfs().join().discovery(IN_ORDER);
        println!("{flaw:?}: {:?}", found.unwrap_or_else(|| panic!("{flaw:?} did no harm")).into_actions());
    }
}
