//! Deals appliances out to threads. A home has only the main thread, and a park has a **crew** on each of several.

use std::collections::BTreeMap;
use std::num::NonZero;
use std::path::Path;
use std::rc::Rc;

use anyhow::Result;
use nordlicht_runtime::files::folder_of;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::{oneshot, watch};
use tokio::task::{JoinSet, LocalSet};

use crate::config::{Link, Linked};
use crate::driver::Agent;
use crate::sunspec::Host;

/// So many inverters that follow an order take under a third of a core. `journal/agent-for-a-park.md` has the figures.
const APPLIANCES_TO_A_CREW: usize = 250;
const MOST_CREWS: usize = 16;
/// A park's first order has every inverter save its state. Hundreds of threads would only fight for the folder's lock.
const SAVERS: usize = 8;

type Members = Vec<(Agent, Link)>;

pub fn runtime() -> Result<Runtime> {
    Ok(Builder::new_current_thread().enable_all().max_blocking_threads(MOST_CREWS + SAVERS).build()?)
}

/// What the inverters at each address share. Those are all in one crew.
#[derive(Default)]
pub struct Hosts(BTreeMap<Option<String>, Rc<Host>>);

impl Hosts {
    pub fn of(&mut self, link: &Link) -> Rc<Host> {
        self.0.entry(link.shared_address()).or_default().clone()
    }
}

/// Boots all appliances, and only then runs them. They run until `end` changes, as it does at the first failure.
pub fn start(
    appliances: Vec<Linked>,
    state: Option<&Path>,
    end: &watch::Sender<()>,
) -> Result<JoinSet<Result<()>>> {
    let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
    let count = appliances.len().div_ceil(APPLIANCES_TO_A_CREW).clamp(1, cores.min(MOST_CREWS));
    let (mut working, mut crews) = (JoinSet::new(), Vec::new());
    for number in 0..count {
        let ((give, given), end, ending) = (oneshot::channel(), end.clone(), end.subscribe());
        let handle = if number == 0 {
            working.spawn_local(work(given, end, ending));
            Handle::current()
        } else {
            let runtime = runtime()?;
            let handle = runtime.handle().clone();
            working.spawn_blocking(move || LocalSet::new().block_on(&runtime, work(given, end, ending)));
            handle
        };
        crews.push((handle, give, Members::new()));
    }
    let mut by_address = BTreeMap::new();
    for (place, Linked(appliance, link)) in appliances.into_iter().enumerate() {
        let place =
            link.shared_address().map_or(place, |address| *by_address.entry(address).or_insert(place));
        let (handle, _, members) = &mut crews[place % count];
        // Its sockets belong to its crew's thread.
        let _entered = handle.enter();
        members.push((Agent::boot(&appliance, state.unwrap_or(folder_of(&appliance.keys)))?, link));
    }
    crews.into_iter().for_each(|(_, give, members)| _ = give.send(members));
    Ok(working)
}

/// Ends once all of its appliances are released.
async fn work(
    given: oneshot::Receiver<Members>,
    end: watch::Sender<()>,
    ending: watch::Receiver<()>,
) -> Result<()> {
    let (mut agents, mut hosts, mut outcome) = (JoinSet::new(), Hosts::default(), Ok(()));
    for (agent, link) in given.await.unwrap_or_default() {
        let host = hosts.of(&link);
        agents.spawn_local(agent.run(link, host, ending.clone()));
    }
    while let Some(ended) = agents.join_next().await {
        end.send_replace(());
        outcome = outcome.and(ended.map_err(anyhow::Error::from).flatten());
    }
    outcome
}
