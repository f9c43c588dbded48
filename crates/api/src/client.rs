//! A blocking client for the HTTP API, which fails over between a cluster's aggregators.

mod bearer;
mod connections;
mod folder;
mod follow;
mod order;

use std::io::{BufRead, BufReader, ErrorKind};
use std::net::IpAddr;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use nordlicht_core::roster::Listing;
use nordlicht_core::{NodeId, Roster};
use nordlicht_wire::{DeviceId, FeederId, Window};
use serde::de::DeserializeOwned;
use ureq::Body;
use ureq::http::{Method, Response, Uri};
use ureq::tls::{PemItem, RootCerts, TlsConfig, parse_pem};

use self::bearer::Bearer;
pub use self::bearer::{local_user, mint, mint_for_coordinators, usual_expiry_ms};
pub use self::order::Ticket;
pub use crate::error::Error;
use crate::failover::{self, Pulse};
use crate::reply::*;
use crate::request::{ANSWERED_BY, CLUSTER_TIME};

/// How long an aggregator may take over an answer from its memory, before the next one is asked.
const QUICK: Duration = Duration::from_secs(1);
/// The same for answers that need a disk, a gateway or the coordinators.
const SLOW: Duration = Duration::from_secs(30);
/// How long an aggregator that is slow to answer may take to show that it is still there.
const PULSE: Duration = Duration::from_millis(700);
const MAX_REPLY_BYTES: u64 = 1 << 30;
/// For the numbers in one URL. By default, proxies such as nginx refuse a request line of over 8 KiB.
pub const MOST_LIST_BYTES: usize = 7500;
/// So many ids fit, with their commas.
pub const MOST_IDS: usize = MOST_LIST_BYTES / 6;

#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Scope {
    Regions,
    Feeders,
}

impl Scope {
    fn name(self) -> &'static str {
        ["regions", "feeders"][self as usize]
    }
}

/// Clones share their connections, and the choice of which aggregator to ask first.
#[derive(Clone)]
pub struct Client {
    agent: ureq::Agent,
    urls: Arc<[String]>,
    first: Arc<AtomicUsize>,
    bearer: Arc<Bearer>,
    dates: Arc<order::Dates>,
    /// With one, requests are made by [`Self::up_to_date`].
    folder: Option<Arc<folder::Folder>>,
}

impl Client {
    /// `urls` have no path. `https` ones are trusted if an authority in `ca_pem` signed their certificate.
    pub fn new(urls: Vec<String>, token: &str, ca_pem: Option<&str>) -> anyhow::Result<Self> {
        Self::with(urls, Bearer::Given(token.to_owned()).into(), ca_pem)
    }

    fn with(urls: Vec<String>, bearer: Arc<Bearer>, ca_pem: Option<&str>) -> anyhow::Result<Self> {
        anyhow::ensure!(!urls.is_empty(), "the cluster has no aggregator");
        for url in &urls {
            anyhow::ensure!(
                keeps_secrets(url),
                "{url} would carry the token unencrypted; write https://HOST:PORT, or http for loopback"
            );
        }
        let mut roots = Vec::new();
        for item in parse_pem(ca_pem.unwrap_or_default().as_bytes()) {
            if let PemItem::Certificate(certificate) = item? {
                roots.push(certificate);
            }
        }
        anyhow::ensure!(ca_pem.is_none() || !roots.is_empty(), "the authority's file holds no certificate");
        let tls = TlsConfig::builder()
            .unversioned_rustls_crypto_provider(crypto())
            .root_certs(RootCerts::from(roots));
        let config = ureq::Agent::config_builder()
            .tls_config(tls.build())
            .proxy(None)
            .max_redirects(0)
            .max_idle_age(Duration::from_secs(5))
            .max_idle_connections(64)
            .max_idle_connections_per_host(32)
            .http_status_as_error(false)
            .timeout_connect(Some(QUICK));
        Ok(Self {
            agent: connections::new_agent(config.build()),
            urls: urls.into(),
            first: Arc::default(),
            bearer,
            dates: Arc::default(),
            folder: None,
        })
    }

    /// Those that it was made with.
    pub fn urls(&self) -> &[String] {
        &self.urls
    }

    /// The aggregator that answered last.
    pub fn url(&self) -> String {
        let client = self.up_to_date();
        client.urls[client.first.load(Relaxed)].clone()
    }

    /// A client that asks only the aggregator at `urls()[index]`.
    pub fn only(&self, index: usize) -> Self {
        Self { urls: [self.urls[index].clone()].into(), first: Arc::default(), ..self.up_to_date() }
    }

    /// The aggregators among `nodes` whose public address this client uses, and doesn't reach.
    pub fn unreached(&self, nodes: &[Node]) -> Vec<NodeId> {
        let client = self.up_to_date();
        let is_unreached = |node: &&Node| {
            let mut urls = client.urls.iter();
            node.public.is_some_and(|public| {
                urls.any(|url| url.ends_with(&format!("//{public}")) && !client.reaches(url))
            })
        };
        nodes.iter().filter(is_unreached).map(Node::node_id).collect()
    }

    /// A certificate that is not trusted counts too, since a rolling restart is what renews it.
    fn reaches(&self, url: &str) -> bool {
        let request = self.agent.get(format!("{url}/healthz")).config();
        match request.timeout_global(Some(2 * QUICK)).build().call() {
            Ok(_) => true,
            Err(ureq::Error::Io(error)) => error.kind() == ErrorKind::InvalidData,
            Err(error) => matches!(error, ureq::Error::Rustls(_)),
        }
    }

    /// A client that uses none of this one's connections.
    fn with_new_connections(&self) -> Self {
        let client = self.up_to_date();
        Self { agent: connections::new_agent(client.agent.config().clone()), ..client }
    }

    pub fn status(&self) -> Result<Status, Error> {
        let stale = |status: &Status| staleness(&status.regions);
        let status = self.get_fresh("/v1/status", QUICK, stale)?;
        Ok(Status { api: self.url(), ..status })
    }

    pub fn regions(&self) -> Result<Vec<Region>, Error> {
        let stale = |reply: &Regions| staleness(&reply.regions);
        Ok(self.get_fresh("/v1/regions", QUICK, stale)?.regions)
    }

    /// The current window of every feeder.
    pub fn feeders(&self) -> Result<Vec<Aggregate>, Error> {
        let stale = |reply: &Feeders| reply.feeders.iter().any(|feeder| feeder.stale);
        Ok(self.get_fresh("/v1/feeders", QUICK, stale)?.feeders)
    }

    pub fn schedule(&self) -> Result<Schedule, Error> {
        self.get_fresh("/v1/schedule", SLOW, |it: &Schedule| {
            it.settings_stale || !it.unchecked_regions.is_empty()
        })
    }

    pub fn nodes(&self) -> Result<Nodes, Error> {
        self.get_fresh("/v1/nodes", QUICK, |_| false)
    }

    pub fn placement(&self) -> Result<Placements, Error> {
        self.get_fresh("/v1/placement", QUICK, |_| false)
    }

    /// The same, with `read_from` for these windows only.
    pub fn placement_of(&self, range: &Range<Window>) -> Result<Placements, Error> {
        let path = format!("/v1/placement?from={}&to={}", range.start.start_ms(), range.end.start_ms());
        self.get_fresh(&path, SLOW, |it: &Placements| it.lacking.len())
    }

    /// With the seats of these feeders only, or of all if none is named.
    pub fn roster(&self, feeders: &[FeederId]) -> Result<Roster, Error> {
        self.get(&format!("/v1/roster?ids={}", list(feeders))).map(|Listing(roster)| roster)
    }

    /// Every feeder and its region. It needs no coordinator.
    pub fn roster_without_seats(&self) -> Result<Roster, Error> {
        self.get("/v1/roster?seats=false").map(|Listing(roster)| roster)
    }

    /// Every window in `range` that has ended, for `ids`, or for all if `ids` is empty.
    pub fn windows(&self, scope: Scope, ids: &[u16], range: Range<Window>) -> Result<Vec<Aggregate>, Error> {
        let mut all = Vec::new();
        for page in self.window_pages(scope, ids, range, Step::Window) {
            all.extend(page?.windows);
        }
        Ok(all)
    }

    /// The same page by page, at any step. It ends after an error.
    pub fn window_pages(
        &self,
        scope: Scope,
        ids: &[u16],
        range: Range<Window>,
        step: Step,
    ) -> impl Iterator<Item = Result<WindowPage, Error>> + use<'_> {
        let (ids, to) = (list(ids), range.end.start_ms());
        let path =
            format!("/v1/{}/windows?ids={ids}&step={}&limit=100000&to={to}", scope.name(), step.name());
        let stale = |page: &WindowPage| {
            let any = |is: fn(&Aggregate) -> bool| page.windows.iter().any(is);
            (!page.is_whole() || any(|it| it.stale), any(Aggregate::lacks_command))
        };
        let fetch = move |from| self.get_fresh(&format!("{path}&from={from}"), SLOW, stale);
        pages(range.start.start_ms(), fetch, |page| page.next)
    }

    pub fn command_pages(&self, range: Range<Window>) -> impl Iterator<Item = Result<CommandPage, Error>> {
        self.command_pages_of(&[], range)
    }

    /// Of these regions, or of all if none is named.
    pub fn command_pages_of(
        &self,
        regions: &[u16],
        range: Range<Window>,
    ) -> impl Iterator<Item = Result<CommandPage, Error>> + use<'_> {
        let path = format!("/v1/commands?region={}&to={}", list(regions), range.end.start_ms());
        let fetch = move |from| {
            let ask =
                |stale: fn(&CommandPage) -> bool| self.get_fresh(&format!("{path}&from={from}"), SLOW, stale);
            // If all have gaps, one that has finished its repair knows best.
            ask(|page| page.stale)
                .and_then(|page| if page.repairing { ask(|page| page.repairing) } else { Ok(page) })
        };
        pages(range.start.start_ms(), fetch, |page| page.next)
    }

    pub fn reading_pages(
        &self,
        device: DeviceId,
        range: Range<Window>,
    ) -> impl Iterator<Item = Result<ReadingPage, Error>> {
        let path = format!("/v1/devices/{device}/readings?to={}", range.end.start_ms());
        let fetch =
            move |from| self.get_fresh(&format!("{path}&from={from}"), SLOW, |page: &ReadingPage| page.stale);
        pages(range.start.start_ms(), fetch, |page| page.next)
    }

    /// One gateway's stored blocks that touch `feeders` and `range`. They may reach beyond both.
    /// [`FeederPlacement::read_from`] says which gateways to ask.
    pub fn block_pages(
        &self,
        gateway: u16,
        feeders: &[FeederId],
        range: Range<Window>,
    ) -> impl Iterator<Item = Result<BlockPage, Error>> + use<'_> {
        let (ids, from, to) = (list(feeders), range.start.start_ms(), range.end.start_ms());
        let path = format!("/v1/gateways/{gateway}/blocks?ids={ids}&from={from}&to={to}");
        pages(0, move |cursor| self.get::<BlockPage>(&format!("{path}&cursor={cursor}")), |page| page.next)
    }

    /// One aggregator's live events, about five a second, for `duration`. It ends early after an error.
    pub fn live(
        &self,
        scope: Scope,
        duration: Duration,
    ) -> Result<impl Iterator<Item = Result<LiveEvent, Error>> + use<>, Error> {
        let response = self.read(
            |_| false,
            move |client, url| {
                let path = format!("/v1/{}/live", scope.name());
                let response = checked(client.bearer.authorise((Method::GET, &path), duration, |bearer| {
                    let request =
                        client.agent.get(format!("{url}{path}")).header("authorization", bearer).config();
                    request
                        .timeout_recv_response(Some(QUICK))
                        .timeout_recv_body(Some(duration))
                        .build()
                        .call()
                }))?;
                let is_stream = response.body().mime_type() == Some("text/event-stream");
                if is_stream { Ok(response) } else { Err(refusal(response)) }
            },
        )?;
        let lines = BufReader::new(response.into_body().into_reader()).lines().map_while(Result::ok);
        Ok(lines
            .filter_map(|line| Some(serde_json::from_str(line.strip_prefix("data:")?).map_err(unavailable))))
    }

    /// Any `GET` of the API. `path` starts with a slash.
    pub fn get<T: DeserializeOwned + Send + 'static>(&self, path: &str) -> Result<T, Error> {
        self.get_fresh(path, SLOW, |_| false)
    }

    fn get_fresh<T: DeserializeOwned + Send + 'static, R: Default + Ord>(
        &self,
        path: &str,
        patience: Duration,
        stale: impl Fn(&T) -> R,
    ) -> Result<T, Error> {
        let path = path.to_owned();
        self.read(stale, move |client, url| decode(checked(client.fetch(url, &path, patience))?))
    }

    fn fetch(&self, url: &str, path: &str, patience: Duration) -> Result<Response<Body>, ureq::Error> {
        self.bearer.authorise((Method::GET, path), patience, |bearer| {
            let request = self.agent.get(format!("{url}{path}")).header("authorization", bearer);
            let request = request.header("accept", format!("{POSTCARD}, application/json"));
            request.config().timeout_global(Some(patience)).build().call()
        })
    }

    fn pulse(&self, url: &str) -> Pulse {
        match self.fetch(url, "/v1/token", PULSE) {
            Ok(response) if response.status().is_success() || is_aggregators(&response) => Pulse::Well,
            _ => Pulse::Silent,
        }
    }

    /// Asks all addresses, and if none answers, asks again on new connections. The old connections may have died, or lead
    /// to the wrong one of several aggregators that share an address.
    fn read<T: Send + 'static, R: Default + Ord>(
        &self,
        stale: impl Fn(&T) -> R,
        call: impl Fn(&Self, &str) -> Result<T, Error> + Clone + Send + Sync + 'static,
    ) -> Result<T, Error> {
        match self.up_to_date().ask(Self::pulse, &stale, call.clone()) {
            Err(Error::Unavailable(_)) => self.with_new_connections().ask(Self::pulse, stale, call),
            outcome => outcome,
        }
    }

    fn ask<T: Send + 'static, R: Default + Ord>(
        &self,
        pulse: fn(&Self, &str) -> Pulse,
        stale: impl Fn(&T) -> R,
        call: impl Fn(&Self, &str) -> Result<T, Error> + Send + Sync + 'static,
    ) -> Result<T, Error> {
        let (client, first) = (self.clone(), self.first.load(Relaxed));
        let (index, reply) =
            failover::ask(&self.urls, first, |url| pulse(self, url), stale, move |url| call(&client, url))?;
        self.first.store(index, Relaxed);
        Ok(reply)
    }
}

#[expect(deprecated, reason = "ring has no post-quantum key exchange, but builds without cmake")]
pub fn crypto() -> Arc<rustls::crypto::CryptoProvider> {
    Arc::new(rustls::crypto::ring::default_provider())
}

fn keeps_secrets(url: &str) -> bool {
    let is_local = |host: &str| {
        host == "localhost" || host.trim_matches(['[', ']']).parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
    };
    url.parse().is_ok_and(|url: Uri| url.scheme_str() == Some("https") || url.host().is_some_and(is_local))
}

fn pages<P>(
    first: u64,
    fetch: impl Fn(u64) -> Result<P, Error>,
    next_of: impl Fn(&P) -> Option<u64>,
) -> impl Iterator<Item = Result<P, Error>> {
    let mut next = Some(first);
    std::iter::from_fn(move || Some(fetch(next.take()?).inspect(|page| next = next_of(page))))
}

/// Stale windows are worse than stale settings, and those than unknown commands.
fn staleness(regions: &[Region]) -> [bool; 3] {
    let any = |is: fn(&Region) -> bool| regions.iter().any(is);
    [any(|it| it.window.stale), any(|it| it.settings_stale), any(|it| it.commands_stale)]
}

fn list(ids: &[u16]) -> String {
    ids.iter().map(u16::to_string).collect::<Vec<_>>().join(",")
}

fn unavailable(cause: impl ToString) -> Error {
    Error::Unavailable(cause.to_string())
}

fn checked(outcome: Result<Response<Body>, ureq::Error>) -> Result<Response<Body>, Error> {
    let response = outcome.map_err(unavailable)?;
    if response.status().is_success() { Ok(response) } else { Err(refusal(response)) }
}

/// Whether an aggregator wrote the reply, and not a proxy before it. Those of 0.5 show that only by telling the time.
fn is_aggregators(response: &Response<Body>) -> bool {
    [ANSWERED_BY, CLUSTER_TIME].into_iter().any(|header| response.headers().contains_key(header))
}

/// Only an aggregator can find fault with a request. A proxy's reply says nothing of the other addresses.
fn refusal(response: Response<Body>) -> Error {
    let (status, is_aggregators) = (response.status(), is_aggregators(&response));
    match decode::<Problem>(response) {
        Ok(problem) if !status.is_client_error() => Error::Unavailable(problem.error),
        Ok(problem) if is_aggregators => Error::Refused { status: status.as_u16(), problem },
        Ok(problem) => unavailable(format!("{status}, which may be a proxy's: {}", problem.error)),
        Err(_) => unavailable(format!("{status}, which no aggregator wrote")),
    }
}

fn decode<T: DeserializeOwned>(mut response: Response<Body>) -> Result<T, Error> {
    let compact = response.body().mime_type() == Some(POSTCARD);
    let bytes =
        response.body_mut().with_config().limit(MAX_REPLY_BYTES).read_to_vec().map_err(unavailable)?;
    if compact {
        postcard::from_bytes(&bytes).map_err(unavailable)
    } else {
        serde_json::from_slice(&bytes).map_err(unavailable)
    }
}
