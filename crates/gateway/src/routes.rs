//! Which request goes where, and what every response has in common.

use std::sync::Arc;
use std::time::Instant;

use axum::Router;
use axum::body::Body;
use axum::extract::{MatchedPath, Request, State};
use axum::http::{HeaderMap, HeaderValue, Method, StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use sectionstore_client::{Reader, Source};
use tower_http::cors::{AllowHeaders, Any, CorsLayer};

use crate::Config;
use crate::budget::Budget;
use crate::cache::Cache;
use crate::content::{self, Content};
use crate::metrics::{self, Metrics};
use crate::monitor::Monitor;
use crate::pages::Pages;
use crate::problem::Problem;
use crate::upload::Uploader;

const NO_ROUTE: (StatusCode, &str) = (StatusCode::NOT_FOUND, "not found: records are at /a/LINK\n");

/// The parts of a gateway that its routes share.
#[derive(Clone)]
pub(crate) struct Shared {
    pub monitor: Arc<Monitor>,
    pub budget: Arc<Budget>,
    pub metrics: Arc<Metrics>,
}

pub(crate) fn router(
    source: Arc<dyn Source>,
    uploader: Option<Uploader>,
    config: &Config,
    Shared { monitor, budget, metrics }: Shared,
) -> Router {
    let cache = Arc::new(Cache::new(source, config.cache_mib, budget.clone(), metrics.clone()));
    let (deny, collection) = (config.deny.clone(), config.collection.clone());
    let content =
        Arc::new(Content::new(cache.clone(), deny.clone(), budget.clone(), metrics.clone()));
    let shared = Shared { monitor: monitor.clone(), budget, metrics: metrics.clone() };
    Pages { monitor, metrics: metrics.clone(), reader: Reader::new(cache), deny, collection }
        .router()
        .route("/a/{*path}", get(content::get).with_state(content))
        .route("/upload", post(upload).with_state((uploader.map(Arc::new), metrics.clone())))
        .route("/metrics", get(report).with_state(shared))
        .route("/healthz", get("ok\n"))
        .fallback(NO_ROUTE)
        .layer(middleware::from_fn_with_state(metrics, finish))
        .layer(cors())
}

/// Any site may read. There are no cookies, so none gains anything from its visitor's browser.
fn cors() -> CorsLayer {
    CorsLayer::new()
        .allow_origin(Any)
        .allow_methods([Method::GET, Method::HEAD, Method::POST])
        .allow_headers(AllowHeaders::mirror_request())
        .expose_headers(Any)
        .vary([])
}

async fn upload(
    State((uploader, metrics)): State<(Option<Arc<Uploader>>, Arc<Metrics>)>,
    headers: HeaderMap,
    body: Body,
) -> Result<Response, Problem> {
    uploader.ok_or(Problem::ReadOnly)?.post(&headers, body, &metrics).await
}

async fn report(State(Shared { monitor, budget, metrics }): State<Shared>) -> impl IntoResponse {
    metrics.observe_health(&monitor.scrape());
    metrics.buffer_bytes.set(budget.leased_bytes() as i64);
    ([(header::CONTENT_TYPE, metrics::CONTENT_TYPE)], metrics.encode())
}

/// Counts a response, and forbids browsers to take it for another type than it states.
async fn finish(State(metrics): State<Arc<Metrics>>, request: Request, next: Next) -> Response {
    let (route, start) = (request.extensions().get::<MatchedPath>().cloned(), Instant::now());
    let mut response = next.run(request).await;
    let route = route.as_ref().map_or("other", MatchedPath::as_str);
    metrics.observe_response(route, response.status(), start.elapsed());
    let nosniff = HeaderValue::from_static("nosniff");
    response.headers_mut().insert(header::X_CONTENT_TYPE_OPTIONS, nosniff);
    response
}
