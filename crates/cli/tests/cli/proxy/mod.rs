//! A proxy in front of every node of a real ledger, with that node's own certificate. It can hold an
//! order back or refuse it, and can have a member answer another question than it was asked.

mod links;
mod probes;

use std::{
    fs,
    path::PathBuf,
    process::Command,
    sync::{Arc, Mutex, OnceLock},
    time::Duration,
};

use futures_util::{StreamExt, future::ready, stream, stream::BoxStream};
use kedge_api::{
    Error, MAX_REPLY_BYTES,
    proto::{
        self,
        answers::{Item, item::Kind},
        node_client::NodeClient,
        node_server::{Node, NodeServer},
    },
};
use kedge_client::{Client, Cluster, ClusterFile, Stage, Token};
use kedge_ledger::{Height, Input, NodeId, Orders, Signed};
use kedge_service::{Overload, Refusal, Reply, Request};
use tokio::{net::TcpListener, runtime::Runtime, sync::mpsc, task::block_in_place};
use tonic::{
    Response, Status, Streaming,
    transport::{Certificate, Channel, ClientTlsConfig, Server},
};

use crate::common::{Dev, PATIENCE, kedge};

/// What becomes of a submission.
#[derive(Clone, Copy)]
pub(crate) enum Treatment {
    Pass,
    /// The network delays it, until [`Proxy::release`].
    Hold,
    /// It is refused, as by a leader that is overloaded.
    Refuse,
}

type OnOrders = dyn Fn(&Orders) -> Treatment + Send + Sync;
type OnQuestion = dyn Fn(NodeId, &mut Request) + Send + Sync;
type OnReply = dyn Fn(NodeId, &mut Reply) + Send + Sync;
type Excuse = dyn Fn(NodeId, &Request) -> Option<Error> + Send + Sync;
type HeldBatch = (NodeClient<Channel>, Call<proto::Submission>);

#[derive(Default)]
struct Script {
    on_orders: Mutex<Option<Arc<OnOrders>>>,
    on_question: Mutex<Option<Arc<OnQuestion>>>,
    on_reply: Mutex<Option<Arc<OnReply>>>,
    excuse: Mutex<Option<Arc<Excuse>>>,
    download_excuse: Mutex<Option<Arc<Excuse>>>,
    held: Mutex<Vec<Signed<Orders>>>,
    /// The batches with an exchange that are delayed, each with its member, once there are to be any.
    held_exchanges: Mutex<Option<Vec<HeldBatch>>>,
    frozen: OnceLock<(NodeId, proto::Reply)>,
    boaster: OnceLock<NodeId>,
    old_roster: OnceLock<proto::Reply>,
    keeper_of_old_roster: OnceLock<NodeId>,
    time_per_byte: OnceLock<Duration>,
    false_downloads: Mutex<Vec<Replies<proto::Part>>>,
}

pub(crate) struct Proxy {
    pub(crate) runtime: Runtime,
    script: Arc<Script>,
    folder: PathBuf,
    direct: Cluster,
}

impl Proxy {
    pub(crate) fn start(dev: &Dev) -> Self {
        kedge_node::prefer_cheap_handshakes();
        let (runtime, script) = (Runtime::new().unwrap(), Arc::<Script>::default());
        let (direct, mut file) = (dev.cluster(), ClusterFile::load(&dev.cluster_file()).unwrap());
        for (&node, address) in &mut file.nodes {
            let _inside = runtime.enter();
            let tls = ClientTlsConfig::new()
                .ca_certificate(Certificate::from_pem(&direct.authority))
                .domain_name(node.to_string());
            let endpoint = Channel::from_shared(format!("https://{address}")).unwrap();
            let behind = NodeClient::new(endpoint.tls_config(tls).unwrap().connect_lazy());
            let behind = behind.max_decoding_message_size(MAX_REPLY_BYTES);
            let read = |name| fs::read(dev.path().join(format!("nodes/{node}/{name}"))).unwrap();
            let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
            *address = listener.local_addr().unwrap().to_string();
            let front = Front { node, behind, token: direct.token.clone(), script: script.clone() };
            let identity = (read("certificate.pem"), read("tls.key"));
            let incoming = links::accept(listener, identity, front.clone());
            let server = Server::builder().add_service(NodeServer::new(front));
            runtime.spawn(server.serve_with_incoming(incoming));
        }
        file.save(&dev.path().join("proxied.toml")).unwrap();
        Self { runtime, script, folder: dev.path().into(), direct }
    }

    /// A command, from a line of words, that reaches the ledger through the proxy.
    pub(crate) fn kedge(&self, line: &str) -> Command {
        let mut command = kedge(line.split(' '));
        command.args(["--cluster", "proxied.toml"]).current_dir(&self.folder);
        command
    }

    /// A temporary folder of its own, in which a command takes no turns with the others.
    pub(crate) fn elsewhere(&self) -> PathBuf {
        let folder = self.folder.join("elsewhere");
        fs::create_dir_all(&folder).unwrap();
        folder
    }

    pub(crate) fn client(&self) -> Client {
        let _inside = self.runtime.enter();
        Client::connect(&Cluster::load(&self.folder.join("proxied.toml")).unwrap()).unwrap()
    }

    pub(crate) fn treat(&self, how: impl Fn(&Orders) -> Treatment + Send + Sync + 'static) {
        *self.script.on_orders.lock().unwrap() = Some(Arc::new(how));
    }

    /// Has `edit` see each question first. It may block.
    pub(crate) fn edit(&self, edit: impl Fn(NodeId, &mut Request) + Send + Sync + 'static) {
        *self.script.on_question.lock().unwrap() = Some(Arc::new(edit));
    }

    /// Has `edit` see each reply first.
    pub(crate) fn edit_replies(&self, edit: impl Fn(NodeId, &mut Reply) + Send + Sync + 'static) {
        *self.script.on_reply.lock().unwrap() = Some(Arc::new(edit));
    }

    /// Makes one member a liar: the first that is asked a question which `lie` changes. Clients
    /// begin at a member of their own choosing, so this is the unlucky choice, every time.
    pub(crate) fn lie(
        &self,
        lie: impl Fn(NodeId, &Request) -> Option<Request> + Send + Sync + 'static,
    ) {
        let liar = OnceLock::new();
        self.edit(move |node, request| {
            if let Some(other) = lie(node, request).filter(|_| *liar.get_or_init(|| node) == node) {
                *request = other;
            }
        });
    }

    /// Fails each question for which `excuse` gives an error.
    pub(crate) fn fail(
        &self,
        excuse: impl Fn(NodeId, &Request) -> Option<Error> + Send + Sync + 'static,
    ) {
        *self.script.excuse.lock().unwrap() = Some(Arc::new(excuse));
    }

    /// Has `node` go on giving the status that it has now, like a member that makes no progress.
    pub(crate) fn freeze_status(&self, node: NodeId) {
        let status = self.runtime.block_on(self.client().node(node).ask(Request::Status)).unwrap();
        self.script.frozen.set((node, status.try_into().unwrap())).unwrap();
    }

    /// Like [`fail`](Self::fail), for downloads.
    pub(crate) fn fail_downloads(
        &self,
        excuse: impl Fn(NodeId, &Request) -> Option<Error> + Send + Sync + 'static,
    ) {
        *self.script.download_excuse.lock().unwrap() = Some(Arc::new(excuse));
    }

    /// Has `node` say that it leads in a vast term, and that every block there will ever be is final.
    pub(crate) fn boast(&self, node: NodeId) {
        self.script.boaster.set(node).unwrap();
    }

    /// Has the first member that is asked for the roster go on giving the present one.
    pub(crate) fn freeze_roster(&self) {
        let roster = self.runtime.block_on(async {
            Client::connect(&self.direct).unwrap().roster().await.map(Reply::Roster).unwrap()
        });
        self.script.old_roster.set(roster.try_into().unwrap()).unwrap();
    }

    /// Has one more download answered with `parts`, by the first member that is asked.
    pub(crate) fn download(&self, parts: BoxStream<'static, proto::Part>) {
        self.script.false_downloads.lock().unwrap().push(parts.map(Ok).boxed());
    }

    /// Holds each part of every download back for as long as a link of that pace would.
    pub(crate) fn slow_downloads(&self, bytes_per_s: u32) {
        self.script.time_per_byte.set(Duration::from_secs(1) / bytes_per_s).unwrap();
    }

    /// Delays each keyed request of two steps, until [`Proxy::release`].
    pub(crate) fn hold_exchanges(&self) {
        *self.script.held_exchanges.lock().unwrap() = Some(Vec::new());
    }

    pub(crate) fn is_holding(&self) -> bool {
        !self.script.held.lock().unwrap().is_empty()
            || self.script.held_exchanges.lock().unwrap().as_ref().is_some_and(|it| !it.is_empty())
    }

    /// Lets the orders that were held arrive at last, and waits for their answers.
    pub(crate) fn release(&self) {
        let held = std::mem::take(&mut *self.script.held.lock().unwrap());
        let exchanges = self.script.held_exchanges.lock().unwrap().take();
        self.runtime.block_on(async {
            for (mut member, batch) in exchanges.into_iter().flatten() {
                _ = member.submit(batch).await;
            }
            let client = Client::connect(&self.direct).unwrap().with_timeout(PATIENCE);
            for orders in held {
                client.with_patience(PATIENCE).submit(orders, Stage::Credited).await;
            }
        });
    }
}

#[derive(Clone)]
struct Front {
    node: NodeId,
    behind: NodeClient<Channel>,
    token: Token,
    script: Arc<Script>,
}

type Call<M> = tonic::Request<M>;
type Answer<M> = Result<Response<M>, Status>;
type Replies<M> = BoxStream<'static, Result<M, Status>>;

fn like<M, N>(call: &Call<M>, message: N) -> Call<N> {
    let mut onward = Call::new(message);
    for name in ["authorization", kedge_api::ONWARD_HEADER, kedge_api::LEVEL_HEADER] {
        call.metadata().get(name).map(|it| onward.metadata_mut().insert(name, it.clone()));
    }
    onward
}

impl Front {
    fn edited(&self, call: &Call<proto::Question>) -> Call<proto::Question> {
        let mut request = Request::try_from(call.get_ref().clone()).unwrap();
        let edit = self.script.on_question.lock().unwrap().clone();
        edit.inspect(|edit| {
            block_in_place(|| probes::edit(&mut request, |it| edit(self.node, it)))
        });
        like(call, proto::Question::try_from(&request).unwrap())
    }

    async fn pass_on(
        &self,
        call: Call<Streaming<proto::Asks>>,
        relays: bool,
    ) -> Answer<Replies<proto::Answers>> {
        let (script, (refuse, mut refusals)) = (self.script.clone(), mpsc::unbounded_channel());
        let sift = move |mut asks: proto::Asks| {
            let how = script.on_orders.lock().unwrap().clone();
            asks.encoded_submissions.retain(|submission| {
                let signed = submission.orders().unwrap();
                match how.as_ref().map_or(Treatment::Pass, |how| how(&signed.body)) {
                    Treatment::Pass => return true,
                    Treatment::Hold => script.held.lock().unwrap().push(signed),
                    Treatment::Refuse => drop(refuse.send(overloaded(submission.id))),
                }
                false
            });
            asks
        };
        let onward = like(&call, ());
        let onward = onward.map(|()| call.into_inner().filter_map(|it| ready(it.ok())).map(sift));
        let mut behind = self.behind.clone();
        let answers =
            if relays { behind.relay(onward).await } else { behind.exchange(onward).await };
        let refusals = stream::poll_fn(move |context| refusals.poll_recv(context)).map(Ok);
        Ok(Response::new(stream::select(answers?.into_inner(), refusals).boxed()))
    }
}

fn overloaded(id: u64) -> proto::Answers {
    let retry_after = Duration::from_millis(50);
    let error = Error::from(Refusal::Overloaded { cause: Overload::Queue, retry_after });
    let items = vec![Item { id, kind: Some(Kind::Failure(error.into())) }];
    proto::Answers { items, ..Default::default() }
}

#[tonic::async_trait]
impl Node for Front {
    type ExchangeStream = Replies<proto::Answers>;
    type RelayStream = Replies<proto::Answers>;
    type DownloadStream = Replies<proto::Part>;

    async fn exchange(&self, call: Call<Streaming<proto::Asks>>) -> Answer<Self::ExchangeStream> {
        self.pass_on(call, false).await
    }

    async fn relay(&self, call: Call<Streaming<proto::Asks>>) -> Answer<Self::RelayStream> {
        self.pass_on(call, true).await
    }

    async fn submit(&self, call: Call<proto::Submission>) -> Answer<proto::Reply> {
        let (mut behind, onward) = (self.behind.clone(), like(&call, call.get_ref().clone()));
        if let Some(held) = &mut *self.script.held_exchanges.lock().unwrap()
            && let Ok(Input::Requests(batch)) = Input::try_from(call.into_inner())
            && batch.signed.body.requests.iter().any(|it| it.steps.len() == 2)
        {
            held.push((behind, onward));
            return Err(Error::Unknown.into());
        }
        behind.submit(onward).await
    }

    async fn ask(&self, call: Call<proto::Question>) -> Answer<proto::Reply> {
        let excuse = self.script.excuse.lock().unwrap().clone();
        let request = Request::try_from(call.get_ref().clone()).unwrap();
        let asked = probes::with_ordinary(&request);
        if let Some(error) =
            excuse.and_then(|excuse| asked.iter().find_map(|it| excuse(self.node, it)))
        {
            return Err(error.into());
        }
        if let (Some(proto::question::Kind::Roster(_)), Some(old)) =
            (&call.get_ref().kind, self.script.old_roster.get())
            && *self.script.keeper_of_old_roster.get_or_init(|| self.node) == self.node
        {
            return Ok(Response::new(old.clone()));
        }
        let is_status = matches!(call.get_ref().kind, Some(proto::question::Kind::Status(_)));
        if is_status && self.script.boaster.get() == Some(&self.node) {
            let reply = self.behind.clone().ask(self.edited(&call)).await?.into_inner();
            let Ok(Reply::Status(mut status)) = reply.try_into() else { panic!("no status") };
            (status.leading, status.term, status.anchored) = (true, 1 << 60, Height(1 << 60));
            return Ok(Response::new(Reply::Status(status).try_into().unwrap()));
        }
        let edit = self.script.on_reply.lock().unwrap().clone();
        if let Some(edit) = edit {
            let reply = self.behind.clone().ask(self.edited(&call)).await?.into_inner();
            let mut reply = Reply::try_from(reply).unwrap();
            edit(self.node, &mut reply);
            return Ok(Response::new(reply.try_into().unwrap()));
        }
        match self.script.frozen.get().filter(|(node, _)| is_status && *node == self.node) {
            Some((_, status)) => Ok(Response::new(status.clone())),
            None => self.behind.clone().ask(self.edited(&call)).await,
        }
    }

    async fn download(&self, call: Call<proto::Question>) -> Answer<Self::DownloadStream> {
        let excuse = self.script.download_excuse.lock().unwrap().clone();
        let request = Request::try_from(call.get_ref().clone()).unwrap();
        if let Some(error) = excuse.and_then(|it| it(self.node, &request)) {
            return Err(error.into());
        }
        if let Some(parts) = self.script.false_downloads.lock().unwrap().pop() {
            return Ok(Response::new(parts));
        }
        let onward = self.edited(&call);
        let parts = self.behind.clone().download(onward).await?;
        let Some(&time_per_byte) = self.script.time_per_byte.get() else {
            return Ok(parts.map(StreamExt::boxed));
        };
        let delay = move |part: Result<proto::Part, Status>| async move {
            let kind = part.as_ref().ok().and_then(|it| it.kind.as_ref());
            let bytes = kind.map_or(0, proto::part::Kind::encoded_len);
            tokio::time::sleep(time_per_byte * bytes as u32).await;
            part
        };
        Ok(parts.map(|parts| parts.then(delay).boxed()))
    }
}

/// How a command ended.
#[derive(derive_more::Display)]
#[display("exit {code}\n{said}")]
pub(crate) struct Ending {
    pub(crate) code: i32,
    /// Its stdout, and then its stderr.
    pub(crate) said: String,
}

pub(crate) fn run(command: &mut Command) -> Ending {
    let output = command.output().unwrap();
    let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    Ending { code: output.status.code().unwrap(), said }
}

pub(crate) fn balance(dev: &Dev, account: u64) -> u64 {
    crate::common::money(&dev.ask(&format!("balance {account}"))["accounts"][0]["balance"])
}
