//! What coordinators cost when thousands of workers all report failures.
//!
//!     cargo run --release -p reprise-farm --example load -- --database postgres
//!
//! Each coordinator is a process of its own, over TLS, and is measured from outside. The workers
//! are fake workers that run nothing, so this tests the coordinators and not how a farm scales.

mod clients;
mod server;

use clap::Parser;
use clients::{Clients, Leases};
use reprise_farm::api::{FarmId, Status};
use reprise_farm::fixtures::TestDatabase;
use server::Servers;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

#[derive(Parser)]
struct Args {
    #[arg(long, default_value = "postgres", value_parser = ["postgres", "sqlite"])]
    database: String,
    #[arg(long, default_value_t = 1)]
    coordinators: usize,
    #[arg(long, default_value_t = 2000)]
    workers: usize,
    /// Each submits a campaign, and asks for its status four times a second
    #[arg(long, default_value_t = 40)]
    users: usize,
    /// How many of their campaigns fail every seed. The rest pass [default: all]
    #[arg(long)]
    failing_users: Option<usize>,
    #[arg(long, default_value_t = 60)]
    seconds: u64,
    /// How many seeds each worker reports in a second
    #[arg(long, default_value_t = 2)]
    rate: u32,
    /// How many workers fetch a new build of 6 MiB at the same moment, afterwards
    #[arg(long, default_value_t = 1000)]
    rollout: usize,
}

fn main() {
    server::serve_if_asked();
    let args = Args::parse();
    let database =
        if args.database == "sqlite" { TestDatabase::sqlite() } else { TestDatabase::postgres() };
    let server = Servers::start(&database.location(), args.coordinators);
    let empty = database.bytes();
    let clients = Clients::new(&server);

    let campaigns: Vec<FarmId> = thread::scope(|scope| {
        let clients = &clients;
        for number in 0..args.workers {
            scope.spawn(move || clients.work(number, args.rate));
        }
        // Once all have joined, and are busy with the first user's campaign.
        let failing_users = args.failing_users.unwrap_or(args.users);
        let user = |number| scope.spawn(move || clients.hunt(number, number < failing_users));
        let first = user(0);
        thread::sleep(Duration::from_secs(10));
        let users: Vec<_> = [first].into_iter().chain((1..args.users).map(user)).collect();
        thread::sleep(Duration::from_secs(10));
        measure(&server, clients, args.seconds);
        clients.stop.store(true, Relaxed);
        users.into_iter().map(|user| user.join().unwrap()).collect()
    });
    println!("exchanges that failed: {:?}", clients.errors.lock().unwrap());
    clients.exchanges.print("exchange");
    clients.statuses.print("status");
    clients.first_results.print("first result");
    clients.first_findings.print("first finding");
    clients.first_shrunk.print("first shrunk finding");
    clients.cancellations.print("cancelled and final");

    let audits: Vec<_> = campaigns.iter().map(|&id| clients.admin.audit(id).unwrap()).collect();
    let failed: u64 = audits.iter().map(|audit| audit.failed).sum();
    for (number, audit) in audits.iter().enumerate() {
        let is_failing = number < args.failing_users.unwrap_or(args.users);
        let wrong = if is_failing { audit.passed } else { audit.failed };
        assert!(audit.problems.is_empty() && wrong == 0, "{audit:?}");
    }
    println!(
        "audited: {failed} failures, {} bytes each",
        (database.bytes() - empty) / failed.max(1)
    );
    println!("leases expired: {}", clients.admin.overview().unwrap().leases_expired);
    println!("a coordinator's peak memory: {} MiB", server.peak_memory() >> 20);
    if args.rollout > 0 {
        let (cpu, time) = (server.cpu(), clients.roll_out(args.rollout));
        let (cpu, memory) = (server.cpu() - cpu, server.peak_memory() >> 20);
        println!(
            "rollout to {}: {time:.1?}, CPU {cpu:.1?}, peak memory {memory} MiB",
            args.rollout
        );
    }
}

fn measure(server: &Servers, clients: &Clients<'_>, seconds: u64) {
    let (before, cpu, start) = (clients.admin.campaigns().unwrap(), server.cpu(), Instant::now());
    let (mut busiest, (transactions, held)) = (0.0, server.transactions());
    let _ = clients.take_leases();
    while start.elapsed().as_secs() < seconds {
        let (cpu, start) = (server.cpu(), Instant::now());
        thread::sleep(Duration::from_secs(5));
        busiest = (server.cpu() - cpu).div_duration_f64(start.elapsed()).max(busiest);
    }
    let (after, time) = (clients.admin.campaigns().unwrap(), start.elapsed());
    let cores = (server.cpu() - cpu).div_duration_f64(time);
    println!("coordinators' CPU: {cores:.2} cores, and {busiest:.2} in their busiest 5 s");
    let (now, seconds) = (server.transactions(), time.as_secs_f64());
    let (transactions, held) = ((now.0 - transactions) / seconds, 100.0 * (now.1 - held) / seconds);
    println!("transactions: {transactions:.1} a second, with the lock held {held:.0}% of the time");
    let Leases { all, cold, fetched } = clients.take_leases();
    println!("leases: {all}, of which {cold} changed the build, and {fetched} had to fetch it");
    let checked = |all: &[Status]| all.iter().map(|it| it.seeds_checked).sum::<u64>() as f64;
    println!("seeds a second: {:.0}", (checked(&after) - checked(&before)) / seconds);

    let failed = |all: &[Status]| all.iter().map(|it| it.seeds_failed).sum::<u64>() as f64;
    println!("failures a second: {:.0}", (failed(&after) - failed(&before)) / seconds);
    let shares: Vec<_> = after.iter().zip(&before).map(|(now, then)| now.cpu - then.cpu).collect();
    let equal = shares.iter().sum::<Duration>() / shares.len() as u32;
    let [least, most] = [shares.iter().min(), shares.iter().max()]
        .map(|share| 100.0 * share.unwrap().div_duration_f64(equal));
    println!("users' shares: from {least:.0}% to {most:.0}% of equal");
}
