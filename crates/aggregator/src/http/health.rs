//! Answers a load balancer's checks. They need no token, and tell nothing of the fleet.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::{Method, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};

use super::{Api, Failure};

pub async fn healthz(State(api): State<Arc<Api>>) -> Result<&'static str, Failure> {
    match api.fresh_view().await?.ailment(api.node.now()) {
        Some(ailment) => Err(Failure::unavailable(ailment)),
        None => Ok("ok\n"),
    }
}

/// HAProxy checks with `OPTIONS` unless it is told otherwise, and by default on `/`. The layer for browsers would answer
/// that with 200. So any `OPTIONS` that is not a browser's preflight is a check.
pub async fn answer_options(api: State<Arc<Api>>, request: Request, next: Next) -> Response {
    let is_preflight = request.headers().contains_key(header::ACCESS_CONTROL_REQUEST_METHOD);
    if request.method() == Method::OPTIONS && !is_preflight {
        healthz(api).await.into_response()
    } else {
        next.run(request).await
    }
}
