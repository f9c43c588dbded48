//! Who is calling. A handler gets a view only through one of these, so none can forget to check.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use axum::extract::{FromRequestParts, Query};
use axum::http::request::Parts;
use axum::http::{StatusCode, header};
use nordlicht_api::request::TOKEN_TIME;
use nordlicht_core::token::{Token, TokenError, TokenRole};
use nordlicht_core::{ClusterTime, Mono};

use super::connection::Connection;
use super::precedence::Precedence;
use super::preview::Previewing;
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
    pub precedence: Precedence,
    /// An order is carried out even if it looks like a mistake.
    pub force: bool,
    /// An order is only previewed.
    pub is_preview: bool,
    pub connection: Connection,
}

impl<const ROLE: usize> FromRequestParts<Arc<Api>> for Caller<ROLE> {
    type Rejection = Failure;

    async fn from_request_parts(request: &mut Parts, api: &Arc<Api>) -> Result<Self, Failure> {
        api.requests.fetch_add(1, Relaxed);
        let connection = request.extensions.get::<Connection>().expect("the server adds it").clone();
        let (read, waited) = (api.node.now(), connection.waited().map_err(Failure::unavailable)?);
        let sent = request.headers.get(header::AUTHORIZATION).and_then(|value| value.to_str().ok());
        let sent =
            sent.and_then(|value| value.split_once(' ')).filter(|(s, _)| s.eq_ignore_ascii_case("bearer"));
        let Some((_, bearer)) = sent else {
            let advice = "send `Authorization: Bearer TOKEN`; `nordlicht token` makes one";
            return Err(Failure::new(StatusCode::UNAUTHORIZED, advice));
        };
        let bearer = bearer.trim().to_owned();
        let token = Token::verify(&bearer, &api.token_key, |_| false)?;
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
        let Query(Previewing { preview: is_preview }) =
            Query::try_from_uri(&request.uri).map_err(|_| Failure::invalid("`preview` is true or false"))?;
        let is_stop = request.uri.path() == "/v1/emergency-stop" && !is_preview;
        if is_stop {
            Precedence::clear_the_way_for_a_stop(&mut request.headers);
        }
        let room = match request.method.is_safe() {
            true => admission::READS,
            false if is_stop => admission::STOPS,
            false => admission::ORDERS,
        };
        api.admission.admit(token.id, room).await?;
        if shows_settings(request.uri.path()) && request.method.is_safe() {
            _ = api
                .views
                .clone()
                .wait_for(|it| !it.as_ref().is_some_and(|it| it.awaits_word_of_settings(read)))
                .await;
        }
        let view = if request.method.is_safe() { api.fresh_view().await? } else { api.view()? };
        let arrived = view.time_at(Mono(read.0.saturating_sub(waited.as_micros() as u64)));
        let precedence = Precedence::of(&request.headers, arrived)?;
        let force = request.extensions.get::<Forced>().is_some();
        Ok(Self { api: api.clone(), view, token, bearer, precedence, force, is_preview, connection })
    }
}

impl<const ROLE: usize> Caller<ROLE> {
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

fn shows_settings(path: &str) -> bool {
    ["/v1/status", "/v1/settings", "/v1/orders", "/v1/schedule", "/v1/regions"].contains(&path)
        || path.strip_prefix("/v1/regions/").is_some_and(|id| id.parse::<u16>().is_ok())
}

impl Api {
    /// The time by which tokens expire.
    fn token_time(&self, view: &View) -> ClusterTime {
        let time = view.time_at(self.node.now()).latest;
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
