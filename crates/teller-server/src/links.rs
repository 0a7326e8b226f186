//! The links to the members that the loop has asked anything.

use std::{collections::BTreeMap, sync::Arc};

use kedge_client::{Ask, Client, Heard, Link};
use kedge_ledger::NodeId;
use kedge_teller::{Question, QuestionId};
use tokio::runtime;

pub(crate) struct Links {
    client: Client,
    runtimes: Vec<runtime::Handle>,
    hear: Arc<dyn Fn(NodeId, Heard) + Send + Sync>,
    open: BTreeMap<NodeId, Link>,
}

impl Links {
    pub(crate) fn new(
        client: Client,
        runtimes: Vec<runtime::Handle>,
        hear: impl Fn(NodeId, Heard) + Send + Sync + 'static,
    ) -> Self {
        Self { client, runtimes, hear: Arc::new(hear), open: BTreeMap::new() }
    }

    /// Batches are signed by the link's task.
    pub(crate) fn send(&mut self, node: NodeId, frame: Vec<(QuestionId, Question)>) {
        let runtime = &self.runtimes[self.open.len() % self.runtimes.len()];
        let link = self.open.entry(node).or_insert_with(|| {
            let (hear, _within) = (self.hear.clone(), runtime.enter());
            self.client.node(node).link(move |heard| hear(node, heard))
        });
        link.send(frame.into_iter().map(|(QuestionId(id), question)| match question {
            Question::Read(request) => (id, Ask::Read(request)),
            Question::Submit(batch) if batch.is_relayed => (id, Ask::PassOn(batch.sign())),
            Question::Submit(batch) => (id, Ask::Submit(batch.sign())),
        }));
    }
}
