//! The workload on madsim, with a machine for each party. It needs `RUSTFLAGS="--cfg madsim"`.

use madsim::net::Endpoint;
use madsim::time::{Duration, Instant};
use std::net::{Ipv4Addr, SocketAddr};
use toy_chain_peers::tasks::{self, Runtime};
use toy_chain_peers::{END, LATENCY, PARTIES, assert_complete};

struct Madsim(Endpoint, Instant);

fn address(party: usize) -> SocketAddr {
    (Ipv4Addr::new(10, 0, 0, party as u8 + 1), 7000).into()
}

impl Runtime for Madsim {
    fn spawn(task: impl Future<Output = ()> + 'static) {
        madsim::task::spawn_local(task);
    }

    async fn sleep(micros: u64) {
        madsim::time::sleep(Duration::from_micros(micros)).await;
    }

    fn now(&self) -> u64 {
        self.1.elapsed().as_micros() as u64
    }

    async fn send(&self, to: usize, bytes: &[u8]) {
        self.0.send_to(address(to), 0, bytes).await.expect("the network has no faults");
    }

    async fn receive(&self, bytes: &mut [u8]) {
        self.0.recv_from(0, bytes).await.expect("the network has no faults");
    }
}

fn main() {
    let mut config = madsim::Config::default();
    let [least, most] = [LATENCY.start, LATENCY.end].map(Duration::from_micros);
    config.net.send_latency = least..most;
    let simulator = madsim::runtime::Runtime::with_seed_and_config(0, config);
    for party in 0..PARTIES {
        let machine = simulator.create_node().ip(address(party).ip()).build();
        machine.spawn(async move {
            let endpoint = Endpoint::bind(address(party)).await.expect("the address is free");
            tasks::start(party, Madsim(endpoint, Instant::now()));
        });
    }
    simulator.block_on(Madsim::sleep(END));
    assert_complete();
}
