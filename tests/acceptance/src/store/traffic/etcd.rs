//! etcd's key-value service, for comparison. A batch is so many concurrent calls on one HTTP/2
//! connection. Only the fields that are used are declared.

use super::mix::{key_name, value};
use super::session::Session;
use super::tape::{Access, Outcome};
use crate::store::record::Clock;
use bytes::{BufMut, Bytes};
use h2::client::SendRequest;
use prost::Message;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinSet;
use tokio::time::timeout;

/// etcd's default limit.
const TRANSACTION_MAX: usize = 128;
/// A byte that says whether a message is compressed, and four for its length.
const PREFIX_BYTES: usize = 5;
const WINDOW_BYTES: u32 = 1 << 24;

/// A `PutRequest`, or without a value a `RangeRequest`, which is linearizable by default.
#[derive(Message)]
struct Request {
    #[prost(string, tag = 1)]
    key: String,
    #[prost(string, tag = 2)]
    value: String,
}

#[derive(Message)]
struct RangeResponse {
    #[prost(message, optional, tag = 2)]
    found: Option<KeyValue>,
}

#[derive(Message)]
struct KeyValue {
    #[prost(bytes = "vec", tag = 5)]
    value: Vec<u8>,
}

#[derive(Message)]
struct TxnRequest {
    #[prost(message, repeated, tag = 2)]
    success: Vec<RequestOp>,
}

#[derive(Message)]
struct RequestOp {
    #[prost(message, required, tag = 2)]
    put: Request,
}

pub struct Etcd {
    runtime: Runtime,
    calls: SendRequest<Bytes>,
    limit: Duration,
}

impl Etcd {
    pub fn open(address: SocketAddr, limit: Duration) -> io::Result<Etcd> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let calls = runtime.block_on(async {
            let stream = timeout(limit, tokio::net::TcpStream::connect(address)).await??;
            stream.set_nodelay(true)?;
            let mut http = h2::client::Builder::new();
            let handshake = http.initial_connection_window_size(WINDOW_BYTES).handshake(stream);
            let (calls, connection) = handshake.await.map_err(io::Error::other)?;
            tokio::spawn(connection);
            io::Result::Ok(calls)
        })?;
        Ok(Etcd { runtime, calls, limit })
    }
}

/// Gives the reply, or an error if the call's status is not success.
async fn call(
    calls: SendRequest<Bytes>,
    method: &str,
    request: impl Message,
) -> anyhow::Result<Vec<u8>> {
    let mut body = vec![0];
    body.put_u32(request.encoded_len() as u32);
    request.encode(&mut body)?;
    let head = http::Request::post(format!("http://etcd/etcdserverpb.KV/{method}"));
    let head = head.header("content-type", "application/grpc").header("te", "trailers").body(())?;
    let (response, mut stream) = calls.ready().await?.send_request(head, false)?;
    stream.send_data(body.into(), true)?;

    let (mut stream, mut reply) = (response.await?.into_body(), Vec::new());
    while let Some(data) = stream.data().await.transpose()? {
        stream.flow_control().release_capacity(data.len())?;
        reply.extend(data);
    }
    let trailers = stream.trailers().await?.unwrap_or_default();
    let is_success = trailers.get("grpc-status").is_some_and(|status| status == "0");
    anyhow::ensure!(is_success && reply.len() >= PREFIX_BYTES, "etcd refused a call to {method}");
    Ok(reply.split_off(PREFIX_BYTES))
}

impl Session for Etcd {
    fn exchange(&mut self, batch: &mut [Access], clock: Clock) -> io::Result<()> {
        self.runtime.block_on(async {
            let mut replies = JoinSet::new();
            for (nth, it) in batch.iter().enumerate() {
                let (method, value) = match it.is_write {
                    true => ("Put", value(it.key, it.stamp)),
                    false => ("Range", String::new()),
                };
                let reply =
                    call(self.calls.clone(), method, Request { key: key_name(it.key), value });
                replies.spawn(async move { (nth, reply.await) });
            }
            while let Some(joined) = timeout(self.limit, replies.join_next()).await? {
                let (nth, reply) = joined?;
                let (access, reply) = (&mut batch[nth], reply.map_err(io::Error::other)?);
                if access.is_write {
                    access.outcome = Outcome::Done;
                } else {
                    let found = RangeResponse::decode(&reply[..])?.found;
                    access.found(found.as_ref().map(|it| &it.value[..]));
                }
                access.ended = clock.micros();
            }
            Ok(())
        })
    }

    fn preload(&mut self, keys: &[u32]) -> io::Result<()> {
        let put = |&key| RequestOp { put: Request { key: key_name(key), value: value(key, 0) } };
        self.runtime.block_on(async {
            for keys in keys.chunks(TRANSACTION_MAX) {
                let request = TxnRequest { success: keys.iter().map(put).collect() };
                let reply = call(self.calls.clone(), "Txn", request);
                timeout(self.limit, reply).await?.map_err(io::Error::other)?;
            }
            Ok(())
        })
    }
}
