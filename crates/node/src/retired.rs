//! What is left of a node whose seat has gone to a later machine.
//!
//! It has no host and no links. It stays up only to say so, because a supervisor would start a
//! process that exited again and again.

use std::time::{Duration, Instant};

use kedge_gateway::Call;
use kedge_host::Event;
use kedge_ledger::Generation;
use kedge_service::{Readiness, Refusal, Reply, Request, Status};

use crate::inbox::{Arrivals, Inbox, Input};

/// It has nothing to wake for but its inputs.
const SLEEP: Duration = Duration::from_secs(60);

/// Answers with `last`, the host's last status, until the node is asked to stop.
pub(crate) fn run(last: Status, successor: Generation, inbox: &Inbox, arrivals: &Arrivals) {
    let alarm = format!(
        "this machine has been replaced: its generation is {}, and {} is now generation \
         {successor}. It does nothing more, so switch it off",
        last.generation, last.node
    );
    tracing::error!("{alarm}");
    let status = Status {
        readiness: Readiness::Replaced,
        waiting_for: Some("the operator to switch it off".into()),
        alarms: vec![alarm],
        leader: None,
        leading: false,
        refusing: None,
        safe_to_stop: true,
        ..last
    };
    while !inbox.is_closed() {
        let mut taken = 0;
        for input in arrivals.batch() {
            taken += input.weight();
            match input {
                Input::Event(Event::Stop) => return,
                Input::Event(_) => {}
                Input::Call(Call { request: Request::Status, responder }) => {
                    responder.answer(Ok(Reply::Status(Box::new(status.clone()))));
                }
                // Every client takes this to mean that it should ask another member.
                Input::Call(call) => call.responder.answer(Err(Refusal::CatchingUp.into())),
            }
        }
        arrivals.wait(taken, Instant::now() + SLEEP);
    }
}
