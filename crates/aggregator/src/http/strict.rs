//! Refuses whatever the OpenAPI document doesn't give an operation, so that nothing a client asks for is ignored.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, Bytes};
use axum::extract::{FromRequest, MatchedPath, Query, Request, State};
use axum::http::{Method, StatusCode};
use axum::middleware::Next;
use axum::response::Response;
use utoipa::PartialSchema;
use utoipa::openapi::path::{Operation, ParameterBuilder, ParameterIn};
use utoipa::openapi::{OpenApi, RefOr};

use super::Failure;

const BODY_PATIENCE: Duration = Duration::from_secs(10);
// Gains orders that are meant but unusual; nothing to measure. Off, since those are mostly slips, such as kW for W.
// Send it after a 409 whose reason you have checked. See journal/orders.md.
const FORCE: &str = "force";

/// An extension of the orders that have `?force=true`.
#[derive(Clone)]
pub struct Forced;

/// What each operation takes, by its path and whether it is an order.
#[derive(Clone)]
pub struct Rules(Arc<HashMap<(String, bool), Rule>>);

struct Rule {
    parameters: Vec<String>,
    body: Takes,
}

#[derive(PartialEq)]
enum Takes {
    Nothing,
    Json,
    /// Its handler receives it, within limits of its own.
    File,
}

impl Rules {
    /// Adds the parameter that all orders share.
    pub fn of(document: &mut OpenApi) -> Self {
        let force = ParameterBuilder::new().name(FORCE).parameter_in(ParameterIn::Query);
        let force = force.description(Some("Carry it out even if it looks like a mistake."));
        let (force, mut rules) = (force.schema(Some(bool::schema())).build(), HashMap::new());
        for (path, item) in &mut document.paths.paths {
            if let Some(order) = &mut item.post {
                order.parameters.get_or_insert_default().push(force.clone().into());
                rules.insert((path.clone(), true), Rule::of(order));
            }
            rules.extend(item.get.as_ref().map(|read| ((path.clone(), false), Rule::of(read))));
        }
        Self(Arc::new(rules))
    }
}

impl Rule {
    fn of(operation: &Operation) -> Self {
        let in_query = operation.parameters.iter().flatten().filter_map(|parameter| match parameter {
            RefOr::T(it) if it.parameter_in == ParameterIn::Query => Some(it.name.clone()),
            _ => None,
        });
        let body = match &operation.request_body {
            None => Takes::Nothing,
            Some(RefOr::T(body)) if body.content.contains_key("text/csv") => Takes::File,
            Some(_) => Takes::Json,
        };
        Self { parameters: in_query.collect(), body }
    }

    /// Returns whether the request is forced.
    fn check(&self, query: &[(String, String)]) -> Result<bool, Failure> {
        for (index, (name, _)) in query.iter().enumerate() {
            if !self.parameters.contains(name) {
                let known =
                    if self.parameters.is_empty() { "none".to_owned() } else { self.parameters.join(", ") };
                return Err(Failure::invalid(format!("unknown parameter {name:?}; this takes {known}")));
            } else if query[..index].iter().any(|(earlier, _)| earlier == name) {
                return Err(Failure::invalid(format!("`{name}` is given twice")));
            }
        }
        let force = query.iter().find(|(name, _)| name == FORCE).map_or(Ok(false), |(_, text)| text.parse());
        force.map_err(|_| Failure::invalid("`force` is true or false"))
    }
}

pub async fn check(
    State(rules): State<Rules>,
    path: MatchedPath,
    Query(query): Query<Vec<(String, String)>>,
    mut request: Request,
    next: Next,
) -> Result<Response, Failure> {
    let is_order = request.method() == Method::POST;
    let Some(rule) = rules.0.get(&(path.as_str().to_owned(), is_order)) else {
        return Ok(next.run(request).await);
    };
    if rule.check(&query)? {
        request.extensions_mut().insert(Forced);
    }
    if is_order && rule.body != Takes::File {
        let (head, body) = request.into_parts();
        let body = Bytes::from_request(Request::from_parts(head.clone(), body), &());
        let body = tokio::time::timeout(BODY_PATIENCE, body).await;
        let body = body.map_err(|_| Failure::new(StatusCode::REQUEST_TIMEOUT, "the body took over 10 s"))?;
        let body = body.map_err(|refusal| Failure::new(refusal.status(), refusal.body_text()))?;
        if rule.body == Takes::Nothing && !matches!(body.trim_ascii(), b"" | b"null" | b"{}") {
            return Err(Failure::invalid("this order takes no body"));
        }
        request = Request::from_parts(head, Body::from(body));
    }
    Ok(next.run(request).await)
}
