//! Who is calling. A handler gets a view only through one of these, so none can forget to check.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use axum::http::{HeaderValue, StatusCode, header};
use nordlicht_api::request::{GIVEN_AT, TOKEN_TIME};
use nordlicht_core::ClusterTime;
use nordlicht_core::token::{Token, TokenError, TokenRole};

use super::connection::Connection;
use super::strict::Forced;
use super::{Api, Failure, admission};
use crate::View;

pub type Viewer = Caller<{ TokenRole::Viewer as usize }>;
pub type Analyst = Caller<{ TokenRole::Analyst as usize }>;
pub type Operator = Caller<{ TokenRole::Operator as usize }>;
pub type Admin = Caller<{ TokenRole::Admin as usize }>;

pub struct Caller<const ROLE: usize> {
    pub api: Arc<Api>,
    pub view: Arc<View>,
    pub token: Token,
    /// The token as it was sent, for the coordinators to check again.
    pub bearer: String,
    /// Requests with the same key, content and token's name take effect once.
    pub key: Option<Vec<u8>>,
    /// An order is void if another on its subject has been given since this map version.
    pub seen: Option<u64>,
    /// A resume or an arming is void if a stop or a disarming has come since, and a stream's setpoint if another has.
    pub given: Option<ClusterTime>,
    /// An order is carried out even if it looks like a mistake.
    pub force: bool,
    pub connection: Connection,
}

impl<const ROLE: usize> FromRequestParts<Arc<Api>> for Caller<ROLE> {
    type Rejection = Failure;

    async fn from_request_parts(request: &mut Parts, api: &Arc<Api>) -> Result<Self, Failure> {
        api.requests.fetch_add(1, Relaxed);
        let sent = request.headers.get(header::AUTHORIZATION).and_then(|value| value.to_str().ok());
        let sent =
            sent.and_then(|value| value.split_once(' ')).filter(|(s, _)| s.eq_ignore_ascii_case("bearer"));
        let Some((_, bearer)) = sent else {
            let advice = "send `Authorization: Bearer TOKEN`; `nordlicht token` makes one";
            return Err(Failure::new(StatusCode::UNAUTHORIZED, advice));
        };
        let token = Token::verify(bearer.trim(), &api.token_key, |_| false)?;
        api.honours(&*api.view()?, &token)?;
        token.require(TokenRole::ALL[ROLE])?;
        if let Some(errand) =
            token.errand.as_ref().filter(|it| ![&it.path[..], "/v1/token"].contains(&request.uri.path()))
        {
            return Err(Failure::new(
                StatusCode::FORBIDDEN,
                format!("this token is only for {}", errand.path),
            ));
        }
        let room = match request.uri.path() {
            _ if request.method.is_safe() => admission::READS,
            "/v1/emergency-stop" => admission::STOPS,
            _ => admission::ORDERS,
        };
        api.admission.admit(token.id, room).await?;
        let view = if request.method.is_safe() { api.fresh_view().await? } else { api.view()? };
        // An empty one, as from a variable that was never set, would make each repeated order a retry.
        let key = request.headers.get("idempotency-key").filter(|key| !key.is_empty());
        let key = key.map(|key| key.as_bytes().to_vec());
        let seen = request.headers.get(header::IF_MATCH).map(map_version).transpose()?;
        let force = request.extensions.get::<Forced>().is_some();
        let connection = request.extensions.get::<Connection>().expect("the server adds it").clone();
        let given = request.headers.get(GIVEN_AT).map(time).transpose()?;
        let bearer = bearer.trim().to_owned();
        Ok(Self { api: api.clone(), view, token, bearer, key, seen, given, force, connection })
    }
}

impl<const ROLE: usize> Caller<ROLE> {
    /// Refuses a resume, an arming or a stream's setpoint that could undo any order at all. Only its sender knows when it
    /// was decided: it may have waited in a proxy, or be the retry of a request that never arrived.
    pub async fn says_what_it_follows(&self) -> Result<(), Failure> {
        if self.seen.is_none() && self.given.is_none() {
            let advice = "this order must say what it lifts or replaces: send `If-Match` with the `map_version` of \
                          the reply that you decided on, or `Given-At` with the `Cluster-Time` of that reply";
            return Err(Failure::new(StatusCode::PRECONDITION_REQUIRED, advice));
        }
        // Another aggregator may have told the caller of a version or a time that is a moment ahead of this one.
        let is_past = |view: &View| {
            self.seen <= Some(view.map.version) && self.given <= Some(view.time_at(self.api.node.now()))
        };
        self.see(is_past).await;
        match self.api.view()? {
            view if is_past(&view) => Ok(()),
            view if view.doubts_settings() => {
                Err(Failure::unavailable("this aggregator may lack the last orders"))
            }
            _ => {
                Err(Failure::invalid("`If-Match` or `Given-At` lies in the future, and would undo any order"))
            }
        }
    }

    /// Returns once the token has expired or been revoked.
    pub async fn dishonoured(&self) -> Failure {
        let mut views = self.api.views.clone();
        while views.changed().await.is_ok() {
            if let Err(failure) = self.api.view().and_then(|view| self.api.honours(&view, &self.token)) {
                return failure;
            }
        }
        Failure::unavailable("this aggregator is stopping")
    }
}

fn map_version(tag: &HeaderValue) -> Result<u64, Failure> {
    let version = tag.to_str().ok().and_then(|tag| tag.trim_matches('"').parse().ok());
    version.ok_or_else(|| Failure::invalid("`If-Match` takes a `map_version`, such as \"41\""))
}

fn time(ms: &HeaderValue) -> Result<ClusterTime, Failure> {
    let us = ms.to_str().ok().and_then(|ms| ms.parse::<u64>().ok()?.checked_mul(1000));
    us.map(ClusterTime)
        .ok_or_else(|| Failure::invalid("`Given-At` takes milliseconds of cluster time since 1970"))
}

impl Api {
    /// The time by which tokens expire.
    fn token_time(&self, view: &View) -> ClusterTime {
        let time = view.time_at(self.node.now());
        if view.is_tentative { time.max(ClusterTime(self.node.wall().0)) } else { time }
    }

    pub(super) fn honours(&self, view: &View, token: &Token) -> Result<(), Failure> {
        let time = self.token_time(view);
        token
            .valid_at(time)
            .map_err(|error| Failure::from(error).with_header(TOKEN_TIME, time.ms().into()))?;
        if view.map.settings.revoked_tokens.contains(&token.id) {
            Err(TokenError::Revoked.into())
        } else if self.node.now() >= view.tokens_until {
            Err(Failure::unavailable(
                "this aggregator is cut off, and can't tell which tokens have been revoked",
            ))
        } else {
            Ok(())
        }
    }
}
