use nordlicht_core::message::query::Listing;
use nordlicht_store::{Encoder, Row};
use rand::prelude::*;

use super::*;

/// A block's position is its place in the log.
#[derive(Default)]
struct Gateway {
    boot: u64,
    log: Vec<Block>,
}

impl Gateway {
    fn list(&self, boot: u64, position: u64) -> LogPage {
        let from = if boot == self.boot { position } else { 0 };
        let listed = |(position, block): (u64, &Block)| Listed {
            position,
            feeder: block.feeder(),
            span: block.span().0,
            fingerprint: block.fingerprint(),
            readings: 1,
            len: Tail::PICKED_BYTES as u32 / 3,
        };
        let blocks = Vec::from_iter((0..).zip(&self.log).skip(from as usize).take(5).map(listed));
        let next = from + blocks.len() as u64;
        LogPage { boot: self.boot, listing: Listing { blocks, next, has_more: next < self.log.len() as u64 } }
    }
}

#[test]
fn a_block_is_fetched_once_and_only_if_two_logs_had_it_and_any_other_is_a_suspect() {
    for seed in 0..200 {
        let (random, start) = (&mut StdRng::seed_from_u64(seed), Instant::now());
        let (mut sightings, mut gateways) = (Sightings::default(), <[Gateway; 3]>::default());
        // By feeder, of which each block has its own.
        let (mut holders, mut fetched, mut suspects) =
            (Vec::<BTreeSet<usize>>::new(), Vec::new(), BTreeSet::new());
        let (mut asked, has_faults) = (Vec::new(), seed % 4 != 0);
        for step in 0..500 {
            let (now, is_calm) = (start + Duration::from_millis(50 * step), step >= 200 || !has_faults);
            if step < 200 && random.random_bool(0.3) {
                let block = Encoder::default().encode(holders.len() as FeederId, &[Row::default()]);
                holders.push(BTreeSet::from_iter((0..2).map(|_| random.random_range(0..3))));
                holders.last().unwrap().iter().for_each(|it| gateways[*it].log.push(block.clone()));
            }
            if !is_calm && random.random_bool(0.02) {
                let restarted = gateways.choose_mut(random).unwrap();
                restarted.boot += 1;
                restarted.log.truncate(random.random_range(0..=restarted.log.len()));
                restarted.log.shuffle(random);
            }
            let running = Vec::from_iter((0..3).filter(|_| is_calm || random.random_bool(0.98)));
            sightings.on_look(now, &running, Span(0));
            sightings.offer_suspects(now, |offered| {
                suspects.extend(offered.into_iter().map(|(_, feeder)| feeder));
                true
            });
            asked.extend(sightings.requests(now));
            for (number, request) in
                Vec::from_iter(asked.extract_if(.., |_| is_calm || random.random_bool(0.5)))
            {
                let gateway = &gateways[usize::from(number)];
                match &request {
                    _ if !is_calm && random.random_bool(0.1) => sightings.on_failed(now, number, &request),
                    Request::List(boot, at) => {
                        sightings.on_listed(now, number, &request, gateway.list(*boot, *at))
                    }
                    Request::Pick(positions) => {
                        let blocks = positions.iter().filter_map(|at| gateway.log.get(*at as usize)).cloned();
                        let blocks = sightings.on_picked(now, number, &request, blocks.collect());
                        fetched.extend(blocks.iter().map(Block::feeder));
                    }
                }
            }
        }
        for (feeder, holders) in (0..).zip(&holders) {
            let times = fetched.iter().filter(|it| **it == feeder).count();
            let is_left = gateways.iter().flat_map(|it| &it.log).any(|block| block.feeder() == feeder);
            assert!(times < holders.len(), "seed {seed}: block {feeder} of {holders:?} came {times} times");
            assert!(
                times == 1 || !is_left || suspects.contains(&feeder),
                "seed {seed}: block {feeder} is forgotten"
            );
            let is_as_in_calm =
                (times == 1, suspects.contains(&feeder)) == (holders.len() == 2, holders.len() == 1);
            assert!(has_faults || is_as_in_calm, "seed {seed}: block {feeder}");
        }
    }
}
