//! Callers that send what the commands of earlier releases send.

use kedge_api::{
    LEVEL_HEADER,
    proto::{Question, node_client::NodeClient},
};
use kedge_service::{Query, Request};

use super::*;
use crate::{common::eventually, retention::block_of};

#[test]
fn an_earlier_build_is_told_that_it_cannot_read_the_books() {
    let dev = Dev::start(&["--shards", "1"]);
    succeed(&mut dev.kedge(&["pay", "1", "2", "5", "--wait", "final"]));
    // A follower hears late that a block is final, and any build can read the books of block 0.
    let paid = block_of(&dev, "1 0", "record");
    let height = eventually("the member has the payment's anchor", || {
        status(&dev, "shard-0-0").ok().map(|it| it.anchored).filter(|it| it.0 >= paid)
    });
    let question = |request| authorized(&dev, Question::try_from(&request).unwrap());
    Runtime::new().unwrap().block_on(async {
        let mut node = NodeClient::new(channel(&dev, "shard-0-0"));
        let mut of_level_3 = question(Request::Query(Query::SnapshotAt(height)));
        of_level_3.metadata_mut().insert(LEVEL_HEADER, 2.into());
        let mut parts = node.download(of_level_3).await.unwrap().into_inner();
        let refusal = loop {
            match parts.message().await {
                Ok(part) => assert!(part.is_some(), "it is given all"),
                Err(refusal) => break refusal,
            }
        };
        assert!(refusal.message().contains("too old to read the shard's books"), "{refusal}");
    });
}
