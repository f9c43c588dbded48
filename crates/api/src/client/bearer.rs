//! The token that a request presents. With a cluster's folder it is made for that request, and allows no more.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::Duration;

use nordlicht_core::message::admin::Refusal;
use nordlicht_core::token::{Errand, Token, TokenError, TokenRole, dated_id};
use nordlicht_runtime::{ClusterDir, PresentDir, show_token};
use nordlicht_wire::SigningKey;
use ureq::Body;
use ureq::http::{Method, Response};

use crate::request::TOKEN_TIME;

/// A request's token is valid from this long before it, until this long after its time is up.
const MARGIN_MS: u64 = 120_000;
/// How long a token lasts that can give orders or read households, unless its maker says otherwise.
const USUAL_LIFE_MS: u64 = 7 * 86_400_000;

/// Whether a token is valid now, by the word of somebody who could give any order anyway. `None` if nobody says.
type IsCurrent = dyn Fn(&str) -> Option<bool> + Send + Sync;
type Keys = dyn Fn() -> Vec<SigningKey> + Send + Sync;

pub enum Bearer {
    Given(String),
    Maker {
        keys: Box<Keys>,
        /// The same for all requests, so that a retry is known as one.
        id: u64,
        name: String,
        /// How far the cluster is ahead of this machine's wall clock.
        ahead_ms: AtomicI64,
        is_current: Box<IsCurrent>,
    },
}

impl Bearer {
    pub fn maker(dir: Arc<PresentDir>) -> anyhow::Result<Self> {
        let (id, name) = (rand::random(), local_user());
        sign(
            &dir.get(),
            &Token {
                id,
                name: name.clone(),
                role: TokenRole::Viewer,
                expires_ms: None,
                errand: None,
                regions: Vec::new(),
            },
        )?;
        let signer = dir.clone();
        let keys = Box::new(move || keys(&signer.get()).collect());
        let is_current = Box::new(move |token: &str| is_taken_by_a_coordinator(&dir.get(), token));
        Ok(Self::Maker { keys, id, name, ahead_ms: AtomicI64::new(0), is_current })
    }

    /// Calls `send` with the `Authorization` header, and once more if this machine's clock turns out to be wrong.
    pub fn authorise(
        &self,
        (method, path): (Method, &str),
        patience: Duration,
        send: impl Fn(String) -> Result<Response<Body>, ureq::Error>,
    ) -> Result<Response<Body>, ureq::Error> {
        let present = |token: &str| send(format!("Bearer {token}"));
        let (keys, id, name, ahead_ms, is_current) = match self {
            Self::Given(token) => return present(token),
            Self::Maker { keys, id, name, ahead_ms, is_current } => (keys, *id, name, ahead_ms, is_current),
        };
        let path = path.split('?').next().unwrap_or(path);
        let made_at = |ms: u64| {
            let token = Token {
                id,
                name: name.clone(),
                role: least_role(&method, path),
                expires_ms: Some(ms.saturating_add(patience.as_millis() as u64 + MARGIN_MS)),
                errand: Some(Errand { from_ms: ms.saturating_sub(MARGIN_MS), path: path.to_owned() }),
                regions: Vec::new(),
            };
            token.mint_for_all(keys()).expect("the name has been tried")
        };
        let response = present(&made_at(wall_ms().saturating_add_signed(ahead_ms.load(Relaxed))))?;
        let told = response.headers().get(TOKEN_TIME).and_then(|ms| ms.to_str().ok()?.parse::<u64>().ok());
        let Some(told) = told else { return Ok(response) };
        let (token, own) = (made_at(told), wall_ms());
        // An aggregator could keep a token for a later time, and use it then. One for the past is of no use to it.
        if !is_current(&token).unwrap_or(told <= own) {
            return Err(ureq::Error::Io(std::io::Error::other(format!(
                "it says that this machine's clock is {} s off, and no coordinator confirms that; check the clock",
                told.abs_diff(own) / 1000
            ))));
        }
        ahead_ms.store(told.wrapping_sub(own).cast_signed(), Relaxed);
        present(&token)
    }
}

fn is_taken_by_a_coordinator(dir: &Arc<ClusterDir>, token: &str) -> Option<bool> {
    let mut verdict = None;
    for reply in show_token(dir, token) {
        match reply {
            Ok(_) => return Some(true),
            Err(Refusal::Unauthenticated(cause)) if cause == TokenError::Expired.to_string() => {
                verdict = Some(false)
            }
            Err(_) => {}
        }
    }
    verdict
}

fn least_role(method: &Method, path: &str) -> TokenRole {
    let parts: Vec<_> = path.split('/').skip(2).collect();
    match (method.is_safe(), &parts[..]) {
        (false, ["enrolment" | "nodes" | "tokens", ..]) => TokenRole::Admin,
        (false, _) => TokenRole::Operator,
        // Elsewhere a viewer may be refused, or get less than the whole answer.
        (true, ["status" | "nodes" | "settings" | "audit" | "token" | "roster"]) => TokenRole::Viewer,
        (true, _) => TokenRole::Analyst,
    }
}

/// When a new token ends, unless its maker says otherwise.
pub fn usual_expiry_ms(role: TokenRole) -> Option<u64> {
    (role != TokenRole::Viewer).then(|| wall_ms() + USUAL_LIFE_MS)
}

/// A new token, signed with the admin key in `dir`.
pub fn mint(
    dir: &ClusterDir,
    role: TokenRole,
    name: String,
    expires_ms: Option<u64>,
    regions: Vec<u16>,
) -> anyhow::Result<String> {
    sign(
        dir,
        &Token { id: dated_id(rand::random(), expires_ms), name, role, expires_ms, errand: None, regions },
    )
}

/// For an order that goes straight to the coordinators. They could give any order anyway, so no clock may stand in its way.
/// Its errand shows that it has just been made with the admin key, and names no path of the API.
pub fn mint_for_coordinators(dir: &ClusterDir, role: TokenRole) -> anyhow::Result<String> {
    let (id, errand) =
        (dated_id(rand::random(), None), Some(Errand { from_ms: 0, path: "coordinators".into() }));
    sign(
        dir,
        &Token { id, name: local_user(), role, expires_ms: Some(u64::MAX), errand, regions: Vec::new() },
    )
}

fn sign(dir: &ClusterDir, token: &Token) -> anyhow::Result<String> {
    Ok(token.mint_for_all(keys(dir))?)
}

/// Nodes accept what these sign before and after they take up a new token key.
fn keys(dir: &ClusterDir) -> impl Iterator<Item = SigningKey> {
    [dir.token_signing_key()].into_iter().chain(dir.former_token_keys())
}

/// The name for a token whose maker gives none.
pub fn local_user() -> String {
    std::env::var("USER").ok().filter(|user| !user.is_empty()).unwrap_or_else(|| "local".to_owned())
}

fn wall_ms() -> u64 {
    jiff::Timestamp::now().as_millisecond().max(0).cast_unsigned()
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use nordlicht_core::ClusterTime;

    use super::*;

    /// The coordinators' time is `cluster_ms`.
    fn maker(key: &SigningKey, cluster_ms: u64) -> Bearer {
        let public = key.verifying_key();
        let is_current = Box::new(move |token: &str| {
            let token = Token::verify(token, &public, |_| false).unwrap();
            Some(token.valid_at(ClusterTime(cluster_ms * 1000)).is_ok())
        });
        let key = key.clone();
        Bearer::Maker {
            keys: Box::new(move || vec![key.clone()]),
            id: 1,
            name: "a".into(),
            ahead_ms: 0.into(),
            is_current,
        }
    }

    #[test]
    fn an_aggregator_alone_gets_no_token_for_a_later_time() {
        let (bearer, sent) = (maker(&SigningKey::from_bytes(&[1; 32]), wall_ms()), RefCell::new(0));
        let outcome = bearer.authorise((Method::POST, "/v1/regions/1/disarm"), Duration::ZERO, |_| {
            *sent.borrow_mut() += 1;
            let response = Response::builder().status(401).header(TOKEN_TIME, wall_ms() + 1_800_000);
            Ok(response.body(Body::builder().data("")).unwrap())
        });
        assert!(outcome.is_err_and(|error| error.to_string().contains("check the clock")));
        assert_eq!(sent.into_inner(), 1);
    }

    #[test]
    fn a_request_gets_the_least_role_for_minutes_of_the_clusters_time() {
        let (key, cluster_ms) = (SigningKey::from_bytes(&[1; 32]), wall_ms() + 86_400_000);
        let bearer = maker(&key, cluster_ms);
        let refused = RefCell::new(0);
        for (method, path, role) in [
            (Method::GET, "/v1/status", TokenRole::Viewer),
            (Method::GET, "/v1/schedule", TokenRole::Analyst),
            (Method::GET, "/v1/commands?from=0", TokenRole::Analyst),
            (Method::GET, "/v1/devices/3/readings?from=0", TokenRole::Analyst),
            (Method::POST, "/v1/regions/1/disarm", TokenRole::Operator),
            (Method::POST, "/v1/enrolment?force=true", TokenRole::Admin),
        ] {
            let response = bearer.authorise((method, path), Duration::from_secs(30), |header| {
                let token =
                    Token::verify(&header["Bearer ".len()..], &key.verifying_key(), |_| false).unwrap();
                let errand = token.errand.as_ref().unwrap();
                assert!(token.role == role && path.starts_with(&errand.path));
                assert!(token.expires_ms.unwrap() - errand.from_ms <= 300_000);
                let mut response = Response::builder();
                if token.valid_at(ClusterTime(cluster_ms * 1000)).is_err() {
                    *refused.borrow_mut() += 1;
                    response = response.status(401).header(TOKEN_TIME, cluster_ms);
                }
                Ok(response.body(Body::builder().data("")).unwrap())
            });
            assert_eq!(response.unwrap().status(), 200);
        }
        assert_eq!(refused.into_inner(), 1);
    }
}
