//! Which request goes where, and what every response has in common.

use std::sync::Arc;
use std::time::Instant;

use axum::Router;
use axum::extract::{MatchedPath, Request, State};
use axum::http::{HeaderValue, Method, StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use sectionstore_client::ChunkSource;
use sectionstore_client::Root;
use tower_http::cors::{AllowHeaders, Any, CorsLayer};

use crate::shared::Shared;
use crate::upload::{self, Uploader};
use crate::{content, html, metrics, pages, problem, proxy, reach};

const NO_ROUTE: (StatusCode, &str) =
    (StatusCode::NOT_FOUND, "not found: records are at /a/LINK and /c/NAME\n");

pub(crate) fn router(
    shared: &Shared,
    uploader: Option<Uploader>,
    collection: Option<Root>,
) -> Router {
    pages::router(shared, collection.clone())
        .merge(content::router(shared, collection))
        .route("/upload", upload::route(uploader, shared.clone()))
        .route("/metrics", get(report).with_state(shared.clone()))
        .route("/healthz", get("ok\n"))
        .merge(reach::router(&shared.monitor.client, shared.is_ready.clone()))
        .fallback(NO_ROUTE)
        .layer(middleware::from_fn_with_state(Arc::new(shared.clone()), finish))
        .layer(cors())
}

/// Any site may read. There are no cookies, so none gains anything from its visitor's browser.
fn cors() -> CorsLayer {
    CorsLayer::new()
        .allow_origin(Any)
        .allow_methods([Method::GET, Method::HEAD, Method::POST, Method::PUT, Method::DELETE])
        .allow_headers(AllowHeaders::mirror_request())
        .expose_headers(Any)
        .vary([])
}

async fn report(
    State(Shared { monitor, budget, gate, metrics, .. }): State<Shared>,
) -> impl IntoResponse {
    metrics.note_gate(&gate.figures());
    let traffic = (monitor.traffic(), monitor.client.traffic_left());
    let text = metrics.encode(&monitor.scrape(), traffic, budget.leased_bytes());
    ([(header::CONTENT_TYPE, metrics::CONTENT_TYPE)], text)
}

/// Gives a browser a page in place of a refusal's line, counts the response, and forbids browsers to take it for
/// another type than it states. This is one layer, as each costs every request several allocations.
async fn finish(State(shared): State<Arc<Shared>>, request: Request, next: Next) -> Response {
    let Shared { metrics, title, .. } = &*shared;
    let (route, start) = (request.extensions().get::<MatchedPath>().cloned(), Instant::now());
    let browser = html::is_wanted(request.headers()).then(|| request.headers().clone());
    let (mut response, folder) = match proxy::folder(request.headers()) {
        Ok(folder) => (proxy::FOLDER.scope(folder.clone(), next.run(request)).await, folder),
        Err(problem) => (problem.into_response(), String::new()),
    };
    if let Some(headers) = browser.filter(|_| response.status() >= StatusCode::BAD_REQUEST) {
        response = proxy::FOLDER.scope(folder, problem::as_page(response, &headers, title)).await;
    }
    let route = route.as_ref().map_or("other", MatchedPath::as_str);
    metrics.observe_response(route, response.status(), start.elapsed());
    if response.status() >= StatusCode::BAD_REQUEST {
        response.headers_mut().insert(header::CACHE_CONTROL, HeaderValue::from_static("no-store"));
    }
    let nosniff = HeaderValue::from_static("nosniff");
    response.headers_mut().insert(header::X_CONTENT_TYPE_OPTIONS, nosniff);
    response
}
