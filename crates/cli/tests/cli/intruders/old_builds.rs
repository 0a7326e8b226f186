//! Callers that send what the commands of earlier releases send.

use kedge_api::{
    LEVEL_HEADER,
    proto::{Question, node_client::NodeClient},
};
use kedge_ledger::{Height, Level};
use kedge_service::{Query, Request};

use super::*;

#[test]
fn a_program_below_the_ledgers_level_is_told_that_it_is_too_old() {
    let dev = Dev::start(&["--shards", "1"]);
    let question = |request, level: u8| {
        let mut question = authorized(&dev, Question::try_from(&request).unwrap());
        question.metadata_mut().insert(LEVEL_HEADER, u32::from(level).into());
        question
    };
    Runtime::new().unwrap().block_on(async {
        let mut node = NodeClient::new(channel(&dev, "shard-0-0"));
        let snapshot = || Request::Query(Query::SnapshotAt(Height(0)));
        let (old, new) = (Level::highest().0 - 1, Level::highest().0);
        let refusals = [
            node.ask(question(Request::Roster, old)).await.unwrap_err(),
            node.download(question(snapshot(), old)).await.unwrap_err(),
        ];
        for refusal in refusals {
            assert!(refusal.message().contains("this program is too old"), "{refusal}");
            let error = kedge_api::Error::in_status(&refusal).unwrap();
            assert!(error.retry_after().is_some(), "an old teller would call its write refused");
        }
        node.ask(question(Request::Status, old)).await.unwrap();
        let mut main = NodeClient::new(channel(&dev, "main-0"));
        main.ask(question(Request::RosterSoFar, 2)).await.expect("a generated caller is answered");
        node.download(question(snapshot(), new)).await.unwrap();
    });
}
