//! The web console's files, which are part of the binary. They hold no data, so they need no token.

use axum::Router;
use axum::http::header;
use axum::routing::get;

/// The page loads code only from this aggregator, though it calls the others too. And no other page may frame its buttons.
const POLICY: &str =
    "default-src 'self'; connect-src *; img-src data:; frame-ancestors 'none'; form-action 'none'";

macro_rules! files {
    ($($name:literal),*) => { [$((concat!("/console/", $name), include_str!(concat!("../../console/", $name)))),*] };
}

pub fn routes<S: Clone + Send + Sync + 'static>() -> Router<S> {
    let scripts = files!(
        "main.js",
        "alarms.js",
        "api.js",
        "audit.js",
        "charts.js",
        "device.js",
        "dialog.js",
        "numbers.js",
        "order-form.js",
        "schedule.js",
        "sign-in.js",
        "standing.js",
        "dom.js",
        "heat.js",
        "orders.js",
        "panels.js",
        "past.js",
        "timeline.js",
        "worst.js"
    );
    let others = files!("console.css", "vendor/uPlot.min.css", "vendor/uPlot.iife.min.js");
    let page = ("/", include_str!("../../console/index.html"));
    scripts.into_iter().chain(others).chain([page]).fold(Router::new(), |router, (path, text)| {
        let media_type = match path.rsplit_once('.') {
            Some((_, "js")) => "text/javascript; charset=utf-8",
            Some((_, "css")) => "text/css; charset=utf-8",
            _ => "text/html; charset=utf-8",
        };
        let headers = [
            (header::CONTENT_TYPE, media_type),
            (header::CONTENT_SECURITY_POLICY, POLICY),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, get(move || async move { (headers, text) }))
    })
}
