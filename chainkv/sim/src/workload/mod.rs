//! The clients: the plan's load, the operator who starts the cluster, and the checks' own traffic.

mod backlog;
mod connections;
mod directed;
mod generator;
mod hasty_operator;
mod operator;
mod recovery_client;
pub mod resp;
mod scanner;
mod shaped;
mod status_client;

pub use generator::{FUNDS, OPERATIONS};
pub use operator::{OPERATOR_PASSWORD, Remedy, log_in};
pub use recovery_client::{Goal, RESTING_CLIENTS, RecoveryClient};

use crate::checks::{Chains, Endings, Pace, has_low_latency};
use crate::record::Record;
use backlog::Backlog;
use chainkv_core::{NODES, ReadMode, Settings};
use connections::{Connections, Lane, connection_to_leave};
use directed::DirectedClients;
use generator::Generator;
use hasty_operator::HastyOperator;
use operator::Operator;
use reprise::linearizability::OpId;
use reprise::plan::{PlanError, Violation};
use reprise::{Arrival, ClientEvent, Clients, NodeId, Setup, Span};
use scanner::Scanner;
use shaped::ShapedClients;
use status_client::StatusClient;

/// The clients' timers. One sweep serves every timeout, so that operations need none of their own.
pub const SWEEP: u64 = 0;
const SENDING: u64 = 16;
const TRICKLE: u64 = 17;
const CRAWLING: u64 = 18;
const FIRST_BOOT: u64 = 1;
const PROVE: u64 = 2;
const SCAN: u64 = 3;
const RESTART: u64 = 4;
const FORCE: u64 = 5;
const RECOVER: u64 = 6;

/// A planned stop is over within ten seconds, so none is begun later than this before the calm.
const RESTART_MARGIN: Span = Span::secs(12);

const SWEEP_EVERY: Span = Span::secs(1);
const POLL_EVERY: Span = Span::millis(250);
/// Long enough for all that one write sets off to die down before the next.
const REST_EVERY: Span = Span::secs(1);

/// How clients speak to the store in one run.
#[derive(Clone, Copy)]
pub struct ClientOptions {
    pub password: Option<&'static str>,
    /// Whether every fourth client spells `MGET` and `MSET` out between `MULTI` and `EXEC`, which
    /// means the same only if transactions are atomic. It puts its transfers there too, under an ID.
    pub transactions: bool,
    /// The share of its commands after which every third client soon hangs up, if it has no reply by then.
    pub leaving_percent: u64,
}

pub struct Workload {
    generator: Generator,
    pub connections: Connections,
    shaped: ShapedClients,
    directed: DirectedClients,
    pub operator: Operator,
    pub backlog: Backlog,
    hasty_operator: HastyOperator,
    /// `None` if delays alone could change the chain at any moment.
    status_client: Option<StatusClient>,
    password: Option<&'static str>,
    pub recovery_client: RecoveryClient,
    scanner: Option<Scanner>,
    /// The time between two scans, planned restarts and forced recoveries. Zero stands for none.
    scan_every: Span,
    restart_every: Span,
    force_every: Span,
    /// The same for an operator who forces only while most of the chain's processes are gone.
    recover_every: Span,
    calm_at: Span,
    pace: Pace,
    /// By how much the store's timeout exceeds the time that the simulator allows after progress.
    overtime: Span,
    /// Arrivals that wait for first boot.
    held: Vec<Arrival>,
    /// The operations that the latest event answered.
    pub answered: Vec<OpId>,
}

impl Workload {
    pub fn new(
        setup: &Setup<'_>,
        settings: &Settings,
        options: ClientOptions,
    ) -> Result<Workload, PlanError> {
        let pace = Pace::new(setup, settings);
        let endings = Endings::new(setup, settings, pace.network_worst);
        Ok(Workload {
            generator: Generator::new(
                setup.workload,
                setup.settings["long_values"],
                setup.settings["transfer_ids"],
                setup.settings["transaction_ids"],
            )?,
            connections: Connections::new(setup.calm_at, pace, endings, options),
            shaped: ShapedClients::new(setup.workload, settings, options),
            directed: DirectedClients::new(setup.workload.keys),
            operator: Operator::new(setup.calm_at),
            backlog: Backlog::new(setup.calm_at, pace.timeout),
            hasty_operator: HastyOperator::default(),
            status_client: has_low_latency(setup, settings)
                .then(|| StatusClient::new(options.password)),
            password: options.password,
            recovery_client: RecoveryClient::new(pace),
            scanner: None,
            restart_every: Span::millis(setup.settings["restart_every_ms"]),
            force_every: Span::millis(setup.settings["force_every_ms"]),
            recover_every: Span::millis(setup.settings["recover_every_ms"]),
            scan_every: Span::millis(setup.settings["scan_every_ms"]),
            calm_at: setup.calm_at,
            pace,
            overtime: (pace.timeout * 4 / 3)
                .saturating_sub(setup.ends_at.saturating_sub(setup.calm_at) / 2),
            held: Vec::new(),
            answered: Vec::new(),
        })
    }

    /// Whether first boot is over.
    pub fn has_begun(&self) -> bool {
        self.operator.is_done()
    }

    /// Whether an operator has ordered a recovery while faults last.
    pub fn has_forced(&self) -> bool {
        self.hasty_operator.orders > 0
    }

    /// How many orders to recover it has sent without `chainkv recover`, apart from those at rest.
    pub fn orders(&self) -> u32 {
        self.hasty_operator.orders as u32 + self.operator.orders
    }

    /// Whether this order to recover is one that the status client sent.
    pub fn is_order_at_rest(&self, order: &[chainkv_core::BootId]) -> bool {
        self.status_client.as_ref().is_some_and(|it| it.orders.contains(order))
    }

    /// When clients last saw the store move closer to recovery, unless it has recovered. It is put
    /// later if need be, so that a command sent then may time out once, and be tried again.
    pub fn last_progress(&self) -> Option<Span> {
        let progress_at = self.recovery_client.progress_at.max(self.operator.progress_at);
        let progress_at = progress_at.max(self.backlog.progress_at).max(Some(self.calm_at));
        self.recovery_client.unmet().and(progress_at).map(|at| at + self.overtime)
    }

    pub fn drive(
        &mut self,
        clients: &mut dyn Clients,
        record: &mut Record,
        chains: &Chains,
        event: ClientEvent<'_>,
    ) -> Result<(), Violation> {
        self.answered.clear();
        if let ClientEvent::Calm = event {
            self.connections.abandon_pipelines(clients, record);
            self.held.retain(|arrival| arrival.shape.is_none());
        }
        match event {
            ClientEvent::Start => {
                clients.set_timer(SWEEP, SWEEP_EVERY);
                clients.set_timer(FIRST_BOOT, POLL_EVERY);
                let timers = [
                    (SCAN, self.scan_every),
                    (RESTART, self.restart_every),
                    (FORCE, self.force_every),
                    (RECOVER, self.recover_every),
                ];
                for (timer, every) in timers.into_iter().filter(|it| it.1 > Span::ZERO) {
                    clients.set_timer(timer, every);
                }
            }
            // The load stops with the faults, so that reading back sees its last effects.
            ClientEvent::Arrival(_) if clients.now() >= self.calm_at => {}
            ClientEvent::Arrival(arrival) if self.has_begun() => {
                self.issue(clients, record, arrival);
            }
            ClientEvent::Arrival(arrival) if arrival.directed.is_some() => {}
            ClientEvent::Arrival(arrival) => self.held.push(arrival),
            ClientEvent::Received { conn, bytes } if self.operator.owns(conn) => {
                self.operator.received(clients, chains, conn, bytes)?;
                if self.has_begun() {
                    for arrival in std::mem::take(&mut self.held) {
                        self.issue(clients, record, arrival);
                    }
                }
            }
            ClientEvent::Received { conn, bytes } => {
                if let Some(scanner) = self.scanner.as_mut().filter(|it| it.conn == conn) {
                    return scanner.received(clients, record, &self.generator, bytes);
                }
                if let Some(status_client) = self.status_client.as_mut().filter(|it| it.owns(conn))
                {
                    return status_client.received(chains, conn, bytes);
                }
                self.connections.received(
                    clients,
                    record,
                    chains,
                    conn,
                    bytes,
                    &mut self.answered,
                )?;
                for &op in &self.answered {
                    let reply = record.reply(op).expect("it was answered");
                    self.generator.answered(record.history.input(op), reply);
                    self.directed.answered(clients, record, op);
                    let is_read = record.history.input(op).is_read();
                    self.backlog.answered(record.details(op).client, is_read, clients.now());
                }
            }
            ClientEvent::Closed(conn) if self.operator.owns(conn) => self.operator.closed(conn),
            ClientEvent::Closed(conn)
                if let Some(scanner) = self.scanner.as_mut().filter(|it| it.conn == conn) =>
            {
                scanner.closed()
            }
            ClientEvent::Closed(conn) => self.connections.closed(clients, record, chains, conn),
            ClientEvent::Timer(timer) if let Some(conn) = connection_to_leave(timer) => {
                self.connections.leave(clients, record, conn)
            }
            ClientEvent::Timer(SENDING) => self.connections.poll_sending(clients, record),
            ClientEvent::Timer(CRAWLING) => self.connections.poll_crawling(clients, record),
            ClientEvent::Timer(TRICKLE) => self.connections.trickle(clients),
            ClientEvent::Timer(SWEEP) => {
                clients.set_timer(SWEEP, SWEEP_EVERY);
                if let Some(scanner) = &mut self.scanner {
                    let answered = scanner.resume(clients, record, (chains, &self.pace));
                    clients.reported(answered)?;
                }
                self.connections.sweep(clients, record, chains)?;
            }
            ClientEvent::Timer(SCAN) => {
                if clients.now() < self.calm_at {
                    clients.set_timer(SCAN, self.scan_every);
                }
                if !self.scanner.as_ref().is_some_and(|it| it.is_owed(clients, chains, &self.pace))
                {
                    self.scan_anew(clients, record, None);
                }
            }
            ClientEvent::Timer(RESTART) => {
                if clients.now() + RESTART_MARGIN < self.calm_at {
                    clients.set_timer(RESTART, self.restart_every);
                    self.operator.restart_next(clients, self.password);
                }
            }
            ClientEvent::Timer(FORCE | RECOVER) if clients.now() >= self.calm_at => {}
            ClientEvent::Timer(FORCE) => {
                clients.set_timer(FORCE, self.force_every);
                if self.has_begun() {
                    self.hasty_operator.force(clients, chains, self.password);
                }
            }
            ClientEvent::Timer(RECOVER) => {
                clients.set_timer(RECOVER, self.recover_every);
                if self.has_begun() && chains.non_members().count() > NODES / 2 {
                    self.hasty_operator.force(clients, chains, self.password);
                }
            }
            ClientEvent::Timer(FIRST_BOOT) if self.has_begun() => {}
            ClientEvent::Timer(FIRST_BOOT) => {
                clients.set_timer(FIRST_BOOT, POLL_EVERY);
                self.operator.poll(clients, self.password);
            }
            ClientEvent::Calm | ClientEvent::Timer(_) => {
                if self.has_begun() {
                    let Workload { recovery_client, connections, generator, operator, .. } = self;
                    let is_whole = operator.sees_whole_chain();
                    recovery_client.poll(clients, record, connections, generator, is_whole);
                    if is_whole {
                        operator.hang_up(clients);
                    } else {
                        operator.target_index.take_if(|_| connections.has_load(record));
                        operator.poll(clients, self.password);
                    }
                }
                if self.recovery_client.rests_from().is_some_and(|rest| clients.now() >= rest) {
                    self.status_client
                        .iter_mut()
                        .for_each(|status_client| status_client.visit(clients, chains));
                }
                let is_proving = self.recovery_client.unmet().is_some();
                clients.set_timer(PROVE, if is_proving { POLL_EVERY } else { REST_EVERY });
            }
        }
        Ok(())
    }

    fn scan_anew(&mut self, clients: &mut dyn Clients, record: &mut Record, node: Option<NodeId>) {
        self.scanner.take().into_iter().for_each(|scanner| clients.close(scanner.conn));
        if clients.now() < self.calm_at {
            self.scanner = Scanner::begin(clients, record, &self.generator, self.password, node);
        }
    }

    fn issue(&mut self, clients: &mut dyn Clients, record: &mut Record, mut arrival: Arrival) {
        if let Some(directed) = arrival.directed {
            let parts = (&mut self.connections, &mut self.generator);
            return self.directed.issue(clients, record, parts, directed, &mut arrival.rng);
        } else if let Some(shape) = arrival.shape {
            // Clients that crowd one node must do no harm to a bystander there.
            if shape.node.is_some() && self.scanner.is_none() {
                self.scan_anew(clients, record, shape.node);
            }
            let parts = (&mut self.connections, &mut self.generator);
            return self.shaped.issue(clients, record, parts, arrival, shape);
        }
        let command = self.generator.command(arrival.operation, &mut arrival.rng, clients.now());
        let lane = lane_for(arrival.client, command.is_read());
        for command in self.generator.deposit_for(&command).into_iter().chain([command]) {
            self.generator.sent(&command);
            self.connections.send(clients, record, lane, command);
        }
        self.connections.think_of_leaving(clients, lane, &mut arrival.rng);
    }
}

/// Every fourth client mixes reads and writes on one connection, and so depends on their order. The
/// others keep a connection for each, because only reads that follow no write test the lease.
fn lane_for(client: u32, reads: bool) -> Lane {
    let mode = match client % 8 {
        1 => ReadMode::Lease,
        2 => ReadMode::ClockFree,
        _ => ReadMode::Auto,
    };
    let mixes = client % 4 == 3;
    Lane {
        client,
        second: reads && !mixes,
        mode: if reads { mode } else { ReadMode::Auto },
        only: None,
    }
}
