//! The `chainkv-load` program.

use acceptance::store::record::Clock;
use acceptance::store::traffic::{Access, Figures, Mix, Nodes, Pool, Tape, registers, transfers};
use anyhow::{Result, ensure};
use clap::Parser;
use signal_hook::consts::{SIGINT, SIGTERM};
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

/// Offer a running cluster traffic at a fixed rate, and check every reply
///
/// It overwrites the keys `load:00000000000` and up and `money:0` and up, and nobody else may write
/// those meanwhile.
/// The exit status is 0 if the record is linearizable, 1 if not, and 2 if the job could not be done.
#[derive(Parser)]
#[command(name = "chainkv-load")]
enum Command {
    /// Give every key a value, which `run` needs once
    Preload(Pool),
    /// Offer traffic, read back what was written, and judge it all. SIGINT or SIGTERM ends it early
    Run(Run),
    /// Check that the accounts of `run --transfers` still add up, as after restoring a backup
    Money(Nodes),
    /// Judge a tape again
    Judge {
        /// What `run --tape` saved
        tape: PathBuf,
    },
}

#[derive(clap::Args)]
struct Run {
    #[command(flatten)]
    pool: Pool,
    #[command(flatten)]
    mix: Mix,
    /// For how long. Each operation takes up to 120 bytes of memory
    #[arg(long, default_value_t = 60)]
    seconds: u64,
    /// Also make about so many transfers a second, retried by ID, and check every balance at the end
    #[arg(long, value_name = "RATE", value_parser = clap::value_parser!(u32).range(1..))]
    transfers: Option<u32>,
    /// Read back every key, and not only those that were written
    // Shows the loss of a preloaded key. Off because it is slow with many keys. Use it after faults
    // that damage disks. The gain was not measured. See journal/checking-the-whole-load.md.
    #[arg(long)]
    read_all: bool,
    /// Save the record here
    #[arg(long, value_name = "FILE")]
    tape: Option<PathBuf>,
}

fn main() -> ExitCode {
    let passed = match Command::parse() {
        Command::Preload(pool) => preload(&pool),
        Command::Run(arguments) => run(&arguments),
        Command::Money(nodes) => {
            Ok(report(transfers::balances(&nodes).map(|_| "The accounts add up.".into())))
        }
        Command::Judge { tape } => Tape::load(&tape).and_then(|mut tape| {
            println!("{}", Figures(&tape));
            judge(&mut tape)
        }),
    };
    passed.map(|passed| ExitCode::from(u8::from(!passed))).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::from(2)
    })
}

fn preload(pool: &Pool) -> Result<bool> {
    let began = Instant::now();
    pool.knock()?;
    pool.preload()?;
    println!("Preloaded {} keys in {:.1} s.", pool.keys, began.elapsed().as_secs_f64());
    Ok(true)
}

fn run(Run { pool, mix, seconds, transfers, read_all, tape: path }: &Run) -> Result<bool> {
    pool.knock()?;
    // A path that cannot be written should fail now, and not after the run.
    path.iter().try_for_each(|path| Tape::default().save(path))?;
    let stopping = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register_conditional_default(signal, stopping.clone())?;
        signal_hook::flag::register(signal, stopping.clone())?;
    }
    let (clock, began) = (Clock::start(), Instant::now());
    let running = pool.start(mix, clock)?;
    let transfers = transfers.map(|rate| {
        let (nodes, stopping) = (pool.nodes.clone(), stopping.clone());
        std::thread::spawn(move || transfers::run(&nodes, rate, &stopping))
    });
    while began.elapsed().as_secs() < *seconds && !stopping.load(Relaxed) {
        std::thread::sleep(Duration::from_millis(10));
    }
    stopping.store(true, Relaxed);
    let mut tape = running.stop();
    println!("{}", Figures(&tape));

    let is_exact = transfers.is_none_or(|thread| report(thread.join().expect("no client panics")));

    // A cluster that is stuck may also have answered wrongly, so its tape is judged too.
    let read_back = pool.read_back(&mut tape, clock, *read_all);
    let saved = path.iter().try_for_each(|path| tape.save(path));
    let passed = judge(&mut tape)? && is_exact;
    if passed { read_back.and(saved).map(|()| true) } else { Ok(false) }
}

fn report(money: Result<String>) -> bool {
    money.inspect(|text| println!("{text}")).inspect_err(|it| println!("FAILED {it:#}")).is_ok()
}

fn judge(tape: &mut Tape) -> Result<bool> {
    let is_answered = |it: &Access| it.due >= 0 && it.is_answered();
    ensure!(
        tape.accesses.iter().any(is_answered),
        "nothing was answered, so there is nothing to judge"
    );
    let (began, count) = (Instant::now(), tape.accesses.len());
    let read_back = tape.accesses.iter().filter(|it| it.due < 0).count();
    let verdict = registers::check(tape);
    match &verdict {
        Ok(keys) => println!(
            "Linearizable: {count} operations on {keys} keys, {read_back} of them reading back, \
             judged in {:.1} s.",
            began.elapsed().as_secs_f64()
        ),
        Err(failure) => println!("FAILED {failure}"),
    }
    Ok(verdict.is_ok())
}
