//! What keeps a teller from reaching any shard, whatever the state of the ledger.

use std::sync::{Arc, atomic::Ordering};

use axum::{extract::State, http::StatusCode};

use super::{App, Problem, Reason};

/// A shard that is down does not make a teller unready, since every teller would then be.
pub(super) async fn readiness(State(app): State<Arc<App>>) -> (StatusCode, String) {
    match app.obstacle() {
        Some(obstacle) => (StatusCode::SERVICE_UNAVAILABLE, format!("{obstacle}\n")),
        None => (StatusCode::OK, "ready\n".into()),
    }
}

impl App {
    /// Gives the true cause of a call that found no shard, if that lies with this teller.
    pub(super) fn explain(&self, problem: Problem) -> Problem {
        let obstacle = (problem.reason == Reason::Unavailable).then(|| self.obstacle());
        obstacle.flatten().map_or(problem, |it| Problem::new(Reason::Unavailable, it))
    }

    fn obstacle(&self) -> Option<String> {
        if let Some(why) = self.client.distrust() {
            return Some(format!(
                "this teller refuses the nodes' certificates ({why}). If the ledger has been \
                 restored, run `kedge teller init` on its folder again, and restart it"
            ));
        }
        let is_barred = self.teller.vitals.is_barred.load(Ordering::Relaxed);
        is_barred.then(|| "the nodes refuse this teller's token".into())
    }
}
