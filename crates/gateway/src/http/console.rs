//! The console's files, which are built into the binary. They hold nothing of the ledger's, so they
//! need no token. All that they go on to ask for does.

use axum::{Router, http::header, routing::get};

const SCRIPT: &str = "text/javascript; charset=utf-8";
/// The path, the media type and the content.
const FILES: [(&str, &str, &str); 9] = [
    ("/", "text/html; charset=utf-8", include_str!("../../console/index.html")),
    ("/console/style.css", "text/css; charset=utf-8", include_str!("../../console/style.css")),
    ("/console/icon.svg", "image/svg+xml", include_str!("../../console/icon.svg")),
    ("/console/main.js", SCRIPT, include_str!("../../console/main.js")),
    ("/console/overview.js", SCRIPT, include_str!("../../console/overview.js")),
    ("/console/search.js", SCRIPT, include_str!("../../console/search.js")),
    ("/console/account.js", SCRIPT, include_str!("../../console/account.js")),
    ("/console/money.js", SCRIPT, include_str!("../../console/money.js")),
    ("/console/parts.js", SCRIPT, include_str!("../../console/parts.js")),
];
/// The browser fetches nothing from elsewhere, and runs nothing that a payer's text could smuggle in.
const POLICY: &str =
    "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

pub(super) fn routes() -> Router {
    FILES.into_iter().fold(Router::new(), |routes, (path, media_type, content)| {
        let headers = [
            (header::CONTENT_TYPE, media_type),
            (header::CONTENT_SECURITY_POLICY, POLICY),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        routes.route(path, get((headers, content)))
    })
}
