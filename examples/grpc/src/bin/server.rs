//! Keeps keys in memory, and every write in a log that is synced before the reply.

use antithesis_sdk::{antithesis_init, assert_always, assert_sometimes};
use grpc_example::Entry;
use grpc_example::store_server::{Store, StoreServer};
use std::collections::HashMap;
use std::sync::Arc;
use tokio::fs::File;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::Mutex;
use tonic::transport::Server;
use tonic::{Request, Response, Status};

struct State {
    log: File,
    values: HashMap<String, String>,
}

/// One line of the log: a checksum, the key and the value.
fn record(key: &str, value: &str) -> String {
    format!("{:08x} {key} {value}\n", crc32fast::hash(format!("{key} {value}").as_bytes()))
}

fn parse_record(line: &[u8]) -> Option<(&str, &str)> {
    let line = str::from_utf8(line).ok()?;
    let (key, value) = line.trim_end().split_once(' ')?.1.split_once(' ')?;
    (record(key, value) == line).then_some((key, value))
}

impl State {
    async fn recover() -> std::io::Result<State> {
        let mut log = File::options().read(true).append(true).create(true).open("log").await?;
        let (mut bytes, mut values, mut intact) = (Vec::new(), HashMap::new(), 0);
        log.read_to_end(&mut bytes).await?;
        for line in bytes.split_inclusive(|&byte| byte == b'\n') {
            let Some((key, value)) = parse_record(line) else { break };
            values.insert(key.into(), value.into());
            intact += line.len();
        }
        assert_sometimes!(intact < bytes.len(), "recovery cuts off a torn record");
        log.set_len(intact as u64).await?;
        // What the last process left unsynced is about to be served, so it must be made safe.
        log.sync_all().await?;
        File::open(".").await?.sync_all().await?;
        println!("recovered {} keys", values.len());
        Ok(State { log, values })
    }

    async fn put(&mut self, Entry { key, value }: Entry) -> std::io::Result<()> {
        self.log.write_all(record(&key, &value).as_bytes()).await?;
        self.log.flush().await?;
        self.log.sync_data().await?;
        let old = self.values.insert(key, value.clone());
        assert_always!(old != Some(value), "no write is applied twice");
        Ok(())
    }
}

struct Service(Arc<Mutex<State>>);

#[tonic::async_trait]
impl Store for Service {
    async fn get(&self, request: Request<Entry>) -> Result<Response<Entry>, Status> {
        let key = request.into_inner().key;
        let value = self.0.lock().await.values.get(&key).cloned().unwrap_or_default();
        Ok(Response::new(Entry { key, value }))
    }

    async fn put(&self, request: Request<Entry>) -> Result<Response<Entry>, Status> {
        // A task of its own, so that a client which hangs up cannot cancel half of a write.
        let state = self.0.clone();
        let write = tokio::spawn(async move {
            if let Err(error) = state.lock().await.put(request.into_inner()).await {
                eprintln!("cannot write the log: {error}");
                std::process::exit(1);
            }
        });
        write.await.map_err(|error| Status::internal(error.to_string()))?;
        Ok(Response::new(Entry::default()))
    }
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    antithesis_init();
    let address = std::env::args().nth(1).ok_or("usage: server ADDRESS")?.parse()?;
    let service = Service(Arc::new(Mutex::new(State::recover().await?)));
    Ok(Server::builder().add_service(StoreServer::new(service)).serve(address).await?)
}
