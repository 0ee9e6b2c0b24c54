//! The workload on turmoil, over UDP. Turmoil pays for every host on every tick, so it is given its
//! cheapest layout: one host for all the clients, and ticks of 10 ms, which erase most latencies.

use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;
use tokio::time::Instant;
use toy_chain_peers::tasks::{self, Runtime};
use toy_chain_peers::{END, LATENCY, NODES, PARTIES, assert_complete};
use turmoil::net::UdpSocket;

const TICK: Duration = Duration::from_millis(10);

struct Turmoil(UdpSocket, Instant);

fn host_of(party: usize) -> usize {
    party.min(NODES)
}

fn address(party: usize) -> SocketAddr {
    (Ipv4Addr::new(192, 168, 0, host_of(party) as u8 + 1), 7000 + party as u16).into()
}

impl Runtime for Turmoil {
    fn spawn(task: impl Future<Output = ()> + 'static) {
        tokio::task::spawn_local(task);
    }

    async fn sleep(micros: u64) {
        tokio::time::sleep(Duration::from_micros(micros)).await;
    }

    fn now(&self) -> u64 {
        self.1.elapsed().as_micros() as u64
    }

    async fn send(&self, to: usize, bytes: &[u8]) {
        self.0.send_to(bytes, address(to)).await.expect("the network has no faults");
    }

    async fn receive(&self, bytes: &mut [u8]) {
        self.0.recv_from(bytes).await.expect("the network has no faults");
    }
}

fn main() -> turmoil::Result {
    let mut builder = turmoil::Builder::new();
    builder.rng_seed(0).tick_duration(TICK).simulation_duration(Duration::from_micros(END));
    builder.min_message_latency(Duration::from_micros(LATENCY.start));
    builder.max_message_latency(Duration::from_micros(LATENCY.end));
    let mut simulator = builder.build();
    for host in 0..=NODES {
        simulator.host(address(host).ip(), move || async move {
            for party in (0..PARTIES).filter(|&party| host_of(party) == host) {
                let socket =
                    UdpSocket::bind((Ipv4Addr::UNSPECIFIED, address(party).port())).await?;
                tasks::start(party, Turmoil(socket, Instant::now()));
            }
            std::future::pending().await
        });
    }
    while simulator.elapsed() < Duration::from_micros(END) {
        simulator.step()?;
    }
    assert_complete();
    Ok(())
}
