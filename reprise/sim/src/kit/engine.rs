//! A crash-consistency test for one storage engine.
//!
//! Implement [`Engine`], and the simulation is `CrashTest<YourEngine>`. It commits batches through
//! crashes, power cuts and disk errors. Each time that the engine opens, it must hold the result of
//! the batches up to some point, and that point must not be before the last durable batch.

use crate::{
    ClientEvent, Clients, Inspector, KeyDistribution, Observation, Rng, Setup, Spec, System,
};
use reprise_host::{Disk, Event, Host, Node, NodeId, Span, emit};
use reprise_plan::{PlanError, Violation};
use std::collections::BTreeMap;
use std::fmt::Display;
use std::marker::PhantomData;
use std::sync::Arc;

/// Keys with their new values. `None` removes the key.
pub type Batch = [(Vec<u8>, Option<Vec<u8>>)];

/// A key-value engine on a [`Disk`]. After any error it is dropped and opened again.
pub trait Engine: Sized + 'static {
    /// Why a call failed.
    type Error: Display;

    /// Opens the engine, creating it or recovering it as needed.
    fn open(disk: Arc<dyn Disk>) -> Result<Self, Self::Error>;

    /// Applies all of a batch or none of it. If `durable`, this batch and all before it must
    /// survive a power cut once the call returns.
    fn commit(&mut self, batch: &Batch, durable: bool) -> Result<(), Self::Error>;

    /// A key's value.
    fn get(&mut self, key: &[u8]) -> Result<Option<Vec<u8>>, Self::Error>;
}

const PROPERTIES: &[(&str, &str)] = &[
    (
        "crash_consistency",
        "The engine holds whole batches, in order, up to the last durable one or later.",
    ),
    ("liveness", "Once faults stop, the engine opens."),
];
const BATCH_KEYS_MAX: u64 = 6;

/// Each key's number, and the number of the batch that wrote it. The value follows from the two.
type Contents = BTreeMap<u32, u64>;

/// What the node tells the checks.
enum Step {
    Committing(Vec<(u32, Option<u64>)>),
    Committed {
        durable: bool,
    },
    /// A value that no batch wrote is `Err`.
    Opened(Result<Contents, u32>),
    Read(u32, Result<Option<u64>, u32>),
    Failed(String),
}

/// The simulation of an [`Engine`].
pub struct CrashTest<E> {
    load: Load,
    /// The contents after the last durable batch, and after each later one.
    possible: Vec<Contents>,
    is_open: bool,
    last_error: String,
    commits: u64,
    engine: PhantomData<E>,
}

#[derive(Clone, Copy)]
struct Load {
    keys: u32,
    distribution: KeyDistribution,
    value_bytes: (u32, u32),
}

impl Load {
    fn value(&self, key: u32, batch: u64) -> Vec<u8> {
        let (least, most) = self.value_bytes;
        let length =
            least + Rng::new(batch ^ u64::from(key)).skewed(most.saturating_sub(least) + 1, 3);
        let mut value = format!("v{batch:016x}").into_bytes();
        value.resize(value.len().max(length as usize), b'a' + (batch % 26) as u8);
        value
    }

    fn read<E: Engine>(
        &self,
        engine: &mut E,
        key: u32,
    ) -> Result<Result<Option<u64>, u32>, E::Error> {
        let Some(value) = engine.get(format!("k{key}").as_bytes())? else { return Ok(Ok(None)) };
        let digits = value.get(1..17).and_then(|digits| str::from_utf8(digits).ok());
        let batch = digits.and_then(|digits| u64::from_str_radix(digits, 16).ok());
        Ok(batch.filter(|&batch| value == self.value(key, batch)).map(Some).ok_or(key))
    }
}

/// The process that holds the engine.
pub struct EngineNode<E> {
    engine: E,
    load: Load,
    /// The part of a request that has come so far. Each connection carries one.
    partial: BTreeMap<u64, Vec<u8>>,
}

impl<E: Engine> EngineNode<E> {
    fn boot(host: &mut dyn Host, load: Load) -> Result<EngineNode<E>, E::Error> {
        let (mut engine, mut found) = (E::open(host.disk())?, Vec::new());
        for key in 0..load.keys {
            found.extend(load.read(&mut engine, key)?.map(|it| Some(key).zip(it)).transpose());
        }
        emit!(host, Step::Opened(found.into_iter().collect()));
        Ok(EngineNode { engine, load, partial: BTreeMap::new() })
    }

    /// A request is the operation's index, its time, and the luck that decides the rest.
    fn serve(
        &mut self,
        host: &mut dyn Host,
        [operation, at, luck]: [u64; 3],
    ) -> Result<(), E::Error> {
        let (load, mut rng) = (self.load, Rng::new(luck));
        let key = |rng: &mut Rng| load.distribution.pick(rng, load.keys, Span::micros(at));
        if operation == 2 {
            let key = key(&mut rng);
            let found = load.read(&mut self.engine, key)?;
            emit!(host, Step::Read(key, found));
            return Ok(());
        }
        let count = 1 + rng.below(BATCH_KEYS_MAX);
        let changes = (0..count).map(|_| (key(&mut rng), (rng.below(100) < 85).then_some(luck)));
        let changes = Vec::from_iter(BTreeMap::from_iter(changes));
        let bytes = |&(key, batch): &(u32, Option<u64>)| {
            (format!("k{key}").into_bytes(), batch.map(|batch| load.value(key, batch)))
        };
        let (batch, durable) = (Vec::from_iter(changes.iter().map(bytes)), operation == 1);
        emit!(host, Step::Committing(changes));
        self.engine.commit(&batch, durable)?;
        emit!(host, Step::Committed { durable });
        Ok(())
    }
}

fn give_up(host: &mut dyn Host, error: impl Display) {
    emit!(host, Step::Failed(error.to_string()));
    host.exit(format_args!("{error}"));
}

impl<E: Engine> Node for EngineNode<E> {
    fn handle(&mut self, host: &mut dyn Host, event: Event<'_>) {
        let Event::Received { conn, bytes } = event else { return };
        let request = self.partial.entry(conn.0).or_default();
        request.extend_from_slice(bytes);
        if let Some(request) = reprise_host::wire::decode(request) {
            self.partial.remove(&conn.0);
            host.close(conn);
            self.serve(host, request).unwrap_or_else(|error| give_up(host, error));
        }
    }
}

impl<E> CrashTest<E> {
    fn latest(&self) -> &Contents {
        self.possible.last().expect("there is always the durable state")
    }

    fn check(&mut self, step: &Step) -> Result<(), (&'static str, String)> {
        let name = |batch: Option<&u64>| batch.map_or("nothing".into(), |it| format!("v{it:016x}"));
        match step {
            Step::Committing(changes) => {
                let mut next = self.latest().clone();
                next.retain(|key, _| changes.iter().all(|change| change.0 != *key));
                next.extend(changes.iter().filter_map(|&(key, batch)| Some((key, batch?))));
                self.possible.push(next);
            }
            Step::Committed { durable } => {
                self.commits += 1;
                self.possible.drain(..if *durable { self.possible.len() - 1 } else { 0 });
            }
            Step::Opened(Err(key)) | Step::Read(_, Err(key)) => {
                return Err(("corrupt value", format!("k{key} has a value that nobody wrote.")));
            }
            // The earlier states stay possible: what survived a crash may still not be synced.
            Step::Opened(Ok(found)) => match self.possible.iter().rposition(|it| it == found) {
                Some(place) => {
                    self.possible.truncate(place + 1);
                    self.is_open = true;
                }
                None => {
                    let is_stray =
                        |key: &u32| self.possible.iter().all(|it| it.get(key) != found.get(key));
                    return Err(match (0..self.load.keys).find(is_stray) {
                        Some(key) => {
                            let (has, had) =
                                (name(found.get(&key)), name(self.possible[0].get(&key)));
                            (
                                "durable write lost",
                                format!("k{key} holds {has}, but {had} was durable."),
                            )
                        }
                        None => (
                            "part of a batch, or a gap",
                            "No prefix of the batches gives these contents.".into(),
                        ),
                    });
                }
            },
            Step::Read(key, Ok(found)) if found.as_ref() != self.latest().get(key) => {
                let (has, had) = (name(found.as_ref()), name(self.latest().get(key)));
                return Err((
                    "stale read",
                    format!("k{key} was read as {has}, and should be {had}."),
                ));
            }
            Step::Read(..) => {}
            Step::Failed(error) => error.clone_into(&mut self.last_error),
        }
        Ok(())
    }
}

impl<E: Engine> System for CrashTest<E> {
    type Node = EngineNode<E>;

    fn spec() -> Spec {
        Spec {
            name: "engine",
            nodes: 1,
            operations: &["commit", "commit_durably", "get"],
            properties: PROPERTIES,
            reference_profile: include_str!("engine.toml"),
            ..Spec::default()
        }
    }

    fn new(Setup { workload, .. }: &Setup<'_>) -> Result<Self, PlanError> {
        let value_bytes = (workload.value_bytes_min, workload.value_bytes_max);
        Ok(CrashTest {
            load: Load {
                keys: workload.keys,
                distribution: KeyDistribution::new(workload),
                value_bytes,
            },
            possible: vec![Contents::new()],
            is_open: false,
            last_error: String::new(),
            commits: 0,
            engine: PhantomData,
        })
    }

    fn booter(&self) -> impl Fn(NodeId, &mut dyn Host) -> Option<Self::Node> + 'static {
        let load = self.load;
        move |_, host| EngineNode::boot(host, load).map_err(|error| give_up(host, error)).ok()
    }

    fn drive(
        &mut self,
        clients: &mut dyn Clients,
        event: ClientEvent<'_>,
    ) -> Result<(), Violation> {
        if let ClientEvent::Arrival(mut arrival) = event {
            let request =
                [arrival.operation as u64, clients.now().as_micros(), arrival.rng.next_u64()];
            let conn = clients.connect(arrival.client, NodeId(0));
            clients.write(conn, &reprise_host::wire::encode(&request));
        }
        Ok(())
    }

    fn observe(&mut self, world: &dyn Inspector, seen: Observation<'_>) -> Result<(), Violation> {
        match seen {
            Observation::Down { .. } => self.is_open = false,
            Observation::Emitted { node, event } => {
                let Some(step) = event.downcast_ref() else { return Ok(()) };
                self.check(step).map_err(|(symptom, summary)| Violation {
                    nodes: vec![node],
                    events: vec![world.event_number()],
                    ..Violation::new(PROPERTIES[0].0, symptom, summary)
                })?;
            }
            _ => {}
        }
        Ok(())
    }

    fn finish(&mut self, _: &dyn Inspector) -> Result<(), Violation> {
        let summary = format!("The engine does not open. Its last error was: {}", self.last_error);
        self.is_open.then_some(()).ok_or(Violation::new(PROPERTIES[1].0, "does not open", summary))
    }

    fn stats(&self, stats: &mut BTreeMap<String, u64>) {
        stats.insert("commits".into(), self.commits);
    }
}
