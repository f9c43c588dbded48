//! Asks the gateways what [`Sightings`] wants to know, and puts the blocks that it chooses into the spool.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::mpsc::{self, Sender, SyncSender};
use std::time::Instant;

use anyhow::Result;
use nordlicht_api::client::{Client, MOST_IDS};
use nordlicht_api::reply::LogPage;
use nordlicht_store::{Block, Span};
use nordlicht_wire::FeederId;

use super::sightings::{BlockId, LIST_EVERY, Request, Sightings};
use super::spool::Spool;
use crate::follow::choice::Member;
use crate::follow::cluster::{Cluster, Wait, may_pass};

/// Spans and feeders for the mender, and where it tells which blocks it has spooled.
pub type Suspects = (BTreeSet<(Span, FeederId)>, Sender<Event>);

/// Bounded, since each gateway and the mender have one request at a time.
pub enum Event {
    Answer(u16, Request, Result<Answer>),
    Mended(Vec<BlockId>),
}

pub enum Answer {
    Listed(LogPage),
    Picked(Vec<Block>),
}

/// Nothing before the `first` span is wanted.
pub fn run(cluster: &Cluster, spool: &Spool, first: Span, mender: &SyncSender<Suspects>) -> Result<()> {
    loop {
        // The positions have passed over the blocks of any other feeders.
        run_until_feeders_change(cluster, spool, first, mender)?;
    }
}

fn run_until_feeders_change(
    cluster: &Cluster,
    spool: &Spool,
    mut first: Span,
    mender: &SyncSender<Suspects>,
) -> Result<()> {
    let (look, mut sightings, (post, events)) = (cluster.look()?, Sightings::default(), mpsc::channel());
    let members = look.members.clone();
    first = first.max(look.settled());
    sightings.on_look(Instant::now(), &[], first);
    let spooled = spool.recent().list(&[], first..Span(u64::MAX), 0, usize::MAX)?;
    sightings.on_spooled(spooled.blocks.into_iter().map(|it| (Span(it.span), it.fingerprint)));
    let (mut look_due, mut waits) = (Instant::now(), BTreeMap::new());
    loop {
        if Instant::now() >= look_due {
            let look = cluster.look()?;
            if look.members != members {
                return Ok(());
            }
            spool.note(look.stock.clone());
            (first, look_due) = (first.max(look.settled()), Instant::now() + LIST_EVERY);
            let gateways = if members.is_empty() { &[][..] } else { &look.stock.gateways };
            sightings.on_look(Instant::now(), gateways, first);
            sightings
                .offer_suspects(Instant::now(), |suspects| mender.try_send((suspects, post.clone())).is_ok());
        }
        for (gateway, request) in sightings.requests(Instant::now()) {
            let (client, members, post) = (cluster.client.clone(), members.clone(), post.clone());
            std::thread::Builder::new().name("asking".to_owned()).spawn(move || {
                let answer = ask(&client, (gateway, &request), &members, first);
                post.send(Event::Answer(gateway, request, answer)).ok()
            })?;
        }
        let until = sightings.next_due().map_or(look_due, |due| due.min(look_due));
        let event = events.recv_timeout(until.saturating_duration_since(Instant::now()));
        let mut picked = Vec::new();
        for event in event.into_iter().chain(events.try_iter()) {
            match event {
                Event::Mended(blocks) => sightings.on_spooled(blocks),
                Event::Answer(gateway, request, answer) => {
                    match (tell(waits.entry(gateway).or_default(), answer), Instant::now()) {
                        (Ok(Answer::Listed(page)), now) => sightings.on_listed(now, gateway, &request, page),
                        (Ok(Answer::Picked(blocks)), now) => {
                            picked.extend(sightings.on_picked(now, gateway, &request, blocks))
                        }
                        (Err(error), now) if may_pass(&error) => sightings.on_failed(now, gateway, &request),
                        (Err(error), _) => return Err(error),
                    }
                }
            }
        }
        spool.add(&picked)?;
    }
}

/// Says so if a gateway runs and keeps failing, as one of an older release does.
fn tell(wait: &mut Wait, answer: Result<Answer>) -> Result<Answer> {
    match &answer {
        Ok(_) => wait.is_over(),
        Err(error) => {
            wait.goes_on(|| format!("a log can't be followed, so its readings may come late: {error:#}"))
        }
    }
    answer
}

fn ask(
    client: &Client,
    (gateway, request): (u16, &Request),
    members: &Arc<[Member]>,
    first: Span,
) -> Result<Answer> {
    match *request {
        Request::List(boot, position) => {
            let feeders = Vec::from_iter(members.iter().map(|it| it.0));
            let named = if feeders.len() > MOST_IDS { &[][..] } else { &feeders };
            let mut page = client.log_page(gateway, named, first.windows().start, (boot, position))?;
            page.listing.blocks.retain(|block| feeders.binary_search(&block.feeder).is_ok());
            Ok(Answer::Listed(page))
        }
        // A block that is damaged on the way counts as not sent.
        Request::Pick(ref positions) => {
            let blocks = client.logged_blocks(gateway, positions)?;
            Ok(Answer::Picked(blocks.into_iter().filter_map(|bytes| Block::parse(bytes).ok()).collect()))
        }
    }
}
