//! Reads and writes a few keys forever, and prints the history for reprise to check.

use grpc_example::Entry;
use grpc_example::store_client::StoreClient;
use std::time::Duration;
use tokio::time::{sleep, timeout};
use tonic::transport::Channel;

const KEYS: u32 = 4;
const TIMEOUT: Duration = Duration::from_secs(1);

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let server = std::env::args().nth(1).expect("usage: client URL");
    loop {
        if let Ok(Ok(mut client)) = timeout(TIMEOUT, StoreClient::connect(server.clone())).await {
            // A call that fails or times out is left open, since it may still take effect.
            while let Ok(Ok(())) = timeout(TIMEOUT, call(&mut client)).await {
                sleep(Duration::from_millis(rand::random_range(0..100))).await;
            }
        }
        sleep(Duration::from_millis(100)).await;
    }
}

async fn call(client: &mut StoreClient<Channel>) -> Result<(), tonic::Status> {
    let key = format!("k{}", rand::random_range(0..KEYS));
    if rand::random() {
        let value = format!("{:016x}", rand::random::<u64>());
        println!("history: 1 write {key} {value}");
        client.put(Entry { key, value }).await?;
        println!("history: 1 ok");
    } else {
        println!("history: 1 read {key}");
        let value = client.get(Entry { key, value: String::new() }).await?.into_inner().value;
        println!("history: 1 ok {}", if value.is_empty() { "nil" } else { &value });
    }
    Ok(())
}
