//! Errors, each as a status and a [`Problem`].

use axum::Json;
use axum::http::{HeaderName, HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use nordlicht_api::reply::Problem;
use nordlicht_core::message::admin::Refusal;
use nordlicht_core::token::TokenError;
use nordlicht_enrolment::BadFile;
use utoipa::openapi::{Content, OpenApi, Ref, ResponseBuilder};
use utoipa::{PartialSchema, ToSchema};

use crate::Unknown;

pub struct Failure {
    status: StatusCode,
    problem: Problem,
    /// What the client needs to try again.
    header: Option<Box<(HeaderName, HeaderValue)>>,
}

impl Failure {
    pub fn new(status: StatusCode, cause: impl ToString) -> Self {
        Self { status, problem: Problem { error: cause.to_string(), lines: Vec::new() }, header: None }
    }

    pub fn with_header(self, name: &'static str, value: HeaderValue) -> Self {
        Self { header: Some(Box::new((HeaderName::from_static(name), value))), ..self }
    }

    /// Whether the request is sure to have had no effect.
    pub fn is_refusal(&self) -> bool {
        self.status.is_client_error()
    }

    pub fn is_invalid(&self) -> bool {
        self.status == StatusCode::BAD_REQUEST
    }

    /// Adds a sentence to a refusal.
    pub fn if_refused(mut self, sentence: &str) -> Self {
        if self.is_refusal() {
            self.problem.error = format!("{}. {sentence}", self.problem.error.trim_end_matches('.'));
        }
        self
    }

    pub fn invalid(cause: impl ToString) -> Self {
        Self::new(StatusCode::BAD_REQUEST, cause)
    }

    pub fn not_found(cause: impl ToString) -> Self {
        Self::new(StatusCode::NOT_FOUND, cause)
    }

    pub fn unavailable(cause: impl ToString) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, cause)
    }
}

impl From<Unknown> for Failure {
    fn from(unknown: Unknown) -> Self {
        Self::unavailable(unknown)
    }
}

impl From<TokenError> for Failure {
    fn from(error: TokenError) -> Self {
        let too_small = matches!(error, TokenError::TooSmall { .. });
        Self::new(if too_small { StatusCode::FORBIDDEN } else { StatusCode::UNAUTHORIZED }, error)
    }
}

impl From<Refusal> for Failure {
    fn from(refusal: Refusal) -> Self {
        let status = match refusal {
            Refusal::Unauthenticated(_) => StatusCode::UNAUTHORIZED,
            Refusal::Forbidden(_) => StatusCode::FORBIDDEN,
            Refusal::NotFound(_) => StatusCode::NOT_FOUND,
            Refusal::Invalid(_) | Refusal::BadRows { .. } => StatusCode::BAD_REQUEST,
            Refusal::Conflict(_) | Refusal::NeedsForce(_) => StatusCode::CONFLICT,
            Refusal::Superseded { .. } | Refusal::Overtaken | Refusal::Outdated | Refusal::Changed => {
                StatusCode::PRECONDITION_FAILED
            }
            Refusal::Unavailable | Refusal::Unheard(_) | Refusal::PutOff { .. } => {
                StatusCode::SERVICE_UNAVAILABLE
            }
        };
        let failure = Self::new(status, &refusal);
        let Refusal::Superseded { map_version } = refusal else { return failure };
        failure.with_header("etag", format!("\"{map_version}\"").try_into().expect("it is ASCII"))
    }
}

impl From<BadFile> for Failure {
    fn from(bad: BadFile) -> Self {
        let mut failure = Self::invalid(bad.cause);
        failure.problem.lines = bad.lines;
        failure
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        let advice = match self.status {
            StatusCode::UNAUTHORIZED => Some([(header::WWW_AUTHENTICATE, "Bearer")]),
            StatusCode::SERVICE_UNAVAILABLE => Some([(header::RETRY_AFTER, "1")]),
            _ => None,
        };
        (self.status, advice, self.header.map(|header| [*header]), Json(self.problem)).into_response()
    }
}

/// Gives axum's own refusals, which are plain text, the same shape as ours.
pub async fn as_problem(response: Response) -> Response {
    let json = HeaderValue::from_static("application/json");
    if !response.status().is_client_error() || response.headers().get(header::CONTENT_TYPE) == Some(&json) {
        return response;
    }
    let (head, body) = response.into_parts();
    let text = axum::body::to_bytes(body, 1 << 16).await.unwrap_or_default();
    let cause = if text.is_empty() { head.status.to_string() } else { String::from_utf8_lossy(&text).into() };
    Failure::new(head.status, cause).into_response()
}

/// Any operation can fail, and all fail in the same way.
pub fn describe(document: &mut OpenApi) {
    document.components.get_or_insert_default().schemas.insert(Problem::name().into(), Problem::schema());
    let problem = Content::new(Some(Ref::from_schema_name(Problem::name())));
    let failure = ResponseBuilder::new().content("application/json", problem).description(
        "400: bad input. 401: no valid token. 403: too small a role. 404: no such thing. \
         409: it doesn't fit the cluster's state, or needs `?force=true`. 412: a later order has come first. \
         428: a resume, an arming or a stream's setpoint lacks `If-Match` and `Given-At`. 503: try again, or ask another aggregator.",
    );
    let failure = failure.build();
    for operation in
        document.paths.paths.values_mut().flat_map(|path| path.get.iter_mut().chain(&mut path.post))
    {
        operation.responses.responses.insert("default".to_owned(), failure.clone().into());
    }
}
