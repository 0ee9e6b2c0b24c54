//! A workload: `load ADDRESS...` moves money and reads balances, and prints its history.

use rand::random_range;
use serde_json::{Value, json};
use std::time::Duration;
use tokio::time::sleep;

async fn send(request: reqwest::RequestBuilder) -> Option<Value> {
    request
        .timeout(Duration::from_secs(1))
        .send()
        .await
        .ok()?
        .error_for_status()
        .ok()?
        .json()
        .await
        .ok()
}

async fn session(session: usize, nodes: Vec<String>) {
    let http = reqwest::Client::new();
    let mut node = 0;
    loop {
        let (id, from) = (format!("t{:08x}", rand::random::<u32>()), random_range(0..8));
        let (to, amount) = ((from + random_range(1..8)) % 8, random_range(1..300));
        let reads = rand::random_bool(0.4);
        loop {
            let url = format!("http://{}", nodes[node % nodes.len()]);
            if reads {
                println!("history: {session} balances 0 1 2 3 4 5 6 7");
                if let Some(Value::Array(all)) = send(http.get(url + "/balances")).await {
                    let all: Vec<_> = all.iter().map(Value::to_string).collect();
                    println!("history: {session} ok {}", all.join(" "));
                    break;
                }
            } else {
                println!("history: {session} transfer {id} {from} {to} {amount}");
                let body = json!({ "id": id, "from": from, "to": to, "amount": amount });
                if let Some(reply) = send(http.post(url + "/transfer").json(&body)).await {
                    println!(
                        "history: {session} {}",
                        if reply["accepted"] == true { "ok" } else { "fail" }
                    );
                    break;
                }
            }
            node += 1;
            sleep(Duration::from_millis(100)).await;
        }
        sleep(Duration::from_millis(random_range(20..400))).await;
    }
}

#[tokio::main]
async fn main() {
    let nodes: Vec<String> = std::env::args().skip(1).collect();
    tokio::join!(session(0, nodes.clone()), session(1, nodes.clone()));
}
