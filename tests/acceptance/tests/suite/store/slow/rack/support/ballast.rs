//! Data beside the load's, in keys that begin with `z`.

use super::*;

/// Keys that are written before a load begins, and whose values follow from their numbers.
#[derive(Clone, Copy)]
pub struct Ballast {
    pub keys: usize,
    pub bytes: usize,
}

pub fn ballast_key(number: usize) -> String {
    format!("z:{number:08}")
}

impl Ballast {
    pub fn total(self) -> u64 {
        (self.keys * self.bytes) as u64
    }

    fn value(self, number: usize) -> String {
        let unit = format!("{number}/0;");
        unit.repeat(self.bytes / unit.len() + 1)[..self.bytes].into()
    }

    fn batches(self) -> impl Iterator<Item = std::ops::Range<usize>> {
        let step = (400_000 / self.bytes).clamp(1, 500);
        (0..self.keys).step_by(step).map(move |at| at..self.keys.min(at + step))
    }

    pub fn write(self, cluster: &Cluster) -> Ballast {
        let mut client = any_client(cluster);
        for batch in self.batches() {
            let pairs = String::from_iter(
                batch.map(|it| format!(" {} {}", ballast_key(it), self.value(it))),
            );
            assert!(
                (0..5).any(|_| client.ask(format!("MSET{pairs}")).is_ok()),
                "no write succeeds"
            );
        }
        self
    }

    pub fn check(self, cluster: &Cluster) {
        let (mut client, mut right) = (any_client(cluster), 0);
        for batch in self.batches() {
            let line = format!("MGET {}", Vec::from_iter(batch.clone().map(ballast_key)).join(" "));
            let reply = (0..8).map(|_| client.ask(&line)).find(|it| !it.is_error());
            let reply = reply.expect("a read succeeds");
            right +=
                batch.zip(reply.parts()).filter(|(it, got)| **got == bulk(self.value(*it))).count();
        }
        expect!(right == self.keys, "{right} of {} untouched keys are right", self.keys);
    }
}

fn any_client(cluster: &Cluster) -> Client {
    cluster.nodes.iter().find(|it| it.is_up()).unwrap().client(30.0)
}

/// Fifteen values are 1 MB, which is just under the limit for a request.
pub const MEGABYTE: usize = 15;

/// Clients that each write so many values of 65 kB in one `MSET`.
pub struct LongWriters(Vec<Repeating<Option<f64>>>);

impl LongWriters {
    pub fn start(nodes: &[Node], pause: f64, values: usize) -> LongWriters {
        let start = |(number, node): (usize, &Node)| {
            let pair = |nth| format!(" z:{number}:{nth} {}", "v".repeat(65_000));
            let line = format!("MSET{}", String::from_iter((0..values).map(pair)));
            let mut client = node.client(30.0);
            repeat(pause, move || {
                let is_confirmed = client.ask(&line).is_ok();
                rest(if client.is_open() { 0.0 } else { 0.1 });
                is_confirmed.then(now)
            })
        };
        LongWriters(nodes.iter().enumerate().map(start).collect())
    }

    /// How many writes were confirmed in this time.
    pub fn stop(self, began: f64, ended: f64) -> usize {
        stop(self.0).into_iter().flatten().filter(|at| (began..ended).contains(at)).count()
    }
}
