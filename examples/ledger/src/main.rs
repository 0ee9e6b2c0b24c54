//! A replicated ledger: `ledger ID ADDRESS...`, with one address for each member.

mod file;
mod store;

use axum::{
    Json, Router,
    extract::State,
    http::StatusCode,
    routing::{get, post},
};
use openraft::error::{
    ClientWriteError, InstallSnapshotError, NetworkError, RPCError, RaftError, RemoteError,
};
use openraft::network::{RPCOption, RaftNetwork, RaftNetworkFactory};
use openraft::raft::*;
use openraft::{BasicNode, Config, SnapshotPolicy};
use reprise_host::buggify;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::os::unix::process::CommandExt;
use std::{collections::BTreeMap, io::Cursor, process::Command, sync::Arc, time::Duration};
use store::Store;
use tokio::time::timeout;

const PROPOSAL_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Transfer {
    id: String,
    from: u32,
    to: u32,
    amount: i64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Outcome {
    accepted: bool,
}

openraft::declare_raft_types!(pub Types: D = Transfer, R = Outcome);

type RpcError<E = openraft::error::Infallible> = RPCError<u64, BasicNode, RaftError<u64, E>>;

struct Peer {
    http: reqwest::Client,
    id: u64,
    address: String,
}

impl Peer {
    async fn call<R: DeserializeOwned, E: std::error::Error + DeserializeOwned>(
        &self,
        path: &str,
        body: impl Serialize,
    ) -> Result<R, RpcError<E>> {
        let request = self.http.post(format!("http://{}/raft/{path}", self.address)).json(&body);
        let response = request.send().await.map_err(|e| openraft::error::Unreachable::new(&e))?;
        let result: Result<R, _> = response.json().await.map_err(|e| NetworkError::new(&e))?;
        result.map_err(|e| RemoteError::new(self.id, e).into())
    }
}

impl RaftNetwork<Types> for Peer {
    async fn append_entries(
        &mut self,
        rpc: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendEntriesResponse<u64>, RpcError> {
        self.call("append", rpc).await
    }

    async fn vote(
        &mut self,
        rpc: VoteRequest<u64>,
        _: RPCOption,
    ) -> Result<VoteResponse<u64>, RpcError> {
        self.call("vote", rpc).await
    }

    async fn install_snapshot(
        &mut self,
        rpc: InstallSnapshotRequest<Types>,
        _: RPCOption,
    ) -> Result<InstallSnapshotResponse<u64>, RpcError<InstallSnapshotError>> {
        self.call("snapshot", rpc).await
    }
}

struct Network(reqwest::Client);

impl RaftNetworkFactory<Types> for Network {
    type Network = Peer;

    async fn new_client(&mut self, id: u64, node: &BasicNode) -> Peer {
        Peer { http: self.0.clone(), id, address: node.addr.clone() }
    }
}

#[derive(Clone)]
struct App {
    raft: openraft::Raft<Types>,
    store: Store,
}

type Written = Result<ClientWriteResponse<Types>, RaftError<u64, ClientWriteError<u64, BasicNode>>>;
type Reply<T> = Result<Json<T>, (StatusCode, String)>;

fn unavailable(error: impl std::fmt::Display) -> (StatusCode, String) {
    (StatusCode::SERVICE_UNAVAILABLE, error.to_string())
}

async fn transfer(State(app): State<App>, Json(transfer): Json<Transfer>) -> Reply<Outcome> {
    let patience = if buggify!("proposal.times_out") { Duration::ZERO } else { PROPOSAL_TIMEOUT };
    let written = match timeout(patience, app.raft.client_write(transfer.clone())).await {
        Ok(written) => written,
        Err(_) => propose_again(&app, transfer.clone()).await,
    };
    let written = written.map_err(unavailable)?;
    tracing::info!(id = transfer.id, index = written.log_id.index, "transfer committed");
    Ok(Json(written.data))
}

/// The first proposal may yet be committed too.
async fn propose_again(app: &App, transfer: Transfer) -> Written {
    tracing::warn!(id = transfer.id, "proposing a transfer again");
    app.raft.client_write(transfer).await
}

async fn balances(State(app): State<App>) -> Reply<Vec<i64>> {
    app.raft.ensure_linearizable().await.map_err(unavailable)?;
    app.store.balances().map(Json).map_err(unavailable)
}

/// Logs each change of role, and ends the process when Raft stops.
async fn follow(raft: openraft::Raft<Types>) {
    let mut metrics = raft.server_metrics();
    while metrics.changed().await.is_ok() {
        let now = metrics.borrow().clone();
        tracing::info!("became {:?} with vote {}", now.state, now.vote);
    }
    // In openraft 0.9, a leader's stream to a peer ends when it meets a higher vote. If the leader
    // gives it a snapshot before it hears of that, it stops with this error. No data is harmed.
    let state = raft.metrics().borrow().running_state.clone();
    if state.is_err_and(|error| error.to_string().contains("replication channel closed")) {
        tracing::warn!("starting again");
        let error = Command::new("/proc/self/exe").args(std::env::args_os().skip(1)).exec();
        tracing::error!("cannot start again: {error}");
    }
    tracing::error!("raft has stopped");
    std::process::exit(1);
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let filter = std::env::var("RUST_LOG").unwrap_or("warn,ledger=info".into());
    tracing_subscriber::fmt().with_env_filter(filter).init();
    let mut args = std::env::args().skip(1);
    let id: u64 = args.next().expect("usage: ledger ID ADDRESS...").parse()?;
    let members: BTreeMap<u64, BasicNode> = (0..).zip(args.map(BasicNode::new)).collect();
    let port = members[&id].addr.rsplit(':').next().unwrap().to_owned();
    let snapshot_every = std::env::var("SNAPSHOT_EVERY").map_or(Ok(5000), |n| n.parse())?;
    let config = Config {
        heartbeat_interval: 200,
        election_timeout_min: 600,
        election_timeout_max: 1200,
        snapshot_policy: SnapshotPolicy::LogsSinceLast(snapshot_every),
        max_in_snapshot_log_to_keep: snapshot_every / 5,
        ..Config::default()
    };
    let store = Store::open("ledger.redb")?;
    let network = Network(reqwest::Client::new());
    let raft = openraft::Raft::new(
        id,
        Arc::new(config.validate()?),
        network,
        store.clone(),
        store.clone(),
    )
    .await?;
    if id == 0 && !raft.is_initialized().await? {
        raft.initialize(members).await?;
    }

    tokio::spawn(follow(raft.clone()));

    let router =
        Router::new()
            .route("/transfer", post(transfer))
            .route("/balances", get(balances))
            .route(
                "/raft/append",
                post(|State(a): State<App>, Json(r)| async move {
                    Json(a.raft.append_entries(r).await)
                }),
            )
            .route(
                "/raft/vote",
                post(|State(a): State<App>, Json(r)| async move { Json(a.raft.vote(r).await) }),
            )
            .route(
                "/raft/snapshot",
                post(|State(a): State<App>, Json(r)| async move {
                    Json(a.raft.install_snapshot(r).await)
                }),
            )
            .with_state(App { raft, store });
    let host = std::env::var("LISTEN").unwrap_or("127.0.0.1".into());
    let listener = tokio::net::TcpListener::bind(format!("{host}:{port}")).await?;
    Ok(axum::serve(listener, router).await?)
}
