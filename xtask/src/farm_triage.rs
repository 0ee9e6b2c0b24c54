//! `cargo xtask farm-triage`: how long a finding and its verification take on a busy farm.

use crate::driver::{self, Driver};
use anyhow::{Context, Result, ensure};
use serde_json::Value;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Instant;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    driver: driver::Choice,
    /// The patches that plant the bugs
    #[arg(required = true)]
    patches: Vec<PathBuf>,
    /// The farm's cores, all on this machine
    #[arg(long, default_value_t = 32)]
    workers: u16,
    /// How many colleagues keep it busy
    #[arg(long, default_value_t = 1)]
    colleagues: usize,
}

/// In seconds.
struct Timing {
    wall: f64,
    /// The CPU time that a busy thread got meanwhile. It is less if the machine has too few cores, and then
    /// leaves out most of any waiting too.
    of_a_core: f64,
}

impl Timing {
    fn of(work: impl FnOnce() -> Result<Value>) -> Result<(Value, Timing)> {
        let (began, is_done) = (Instant::now(), AtomicBool::new(false));
        let spin = || -> Result<f64> {
            while !is_done.load(Relaxed) {
                std::hint::spin_loop();
            }
            let times = std::fs::read_to_string("/proc/thread-self/schedstat")?;
            Ok(times.split(' ').next().unwrap_or_default().parse::<f64>()? / 1e9)
        };
        std::thread::scope(|scope| {
            let (spinning, answer) = (scope.spawn(spin), work());
            is_done.store(true, Relaxed);
            let of_a_core = spinning.join().expect("it does not panic")?;
            Ok((answer?, Timing { wall: began.elapsed().as_secs_f64(), of_a_core }))
        })
    }
}

impl std::fmt::Display for Timing {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{:.1} s ({:.1} s of one core's time)", self.wall, self.of_a_core)
    }
}

/// It is stopped when dropped.
struct Farm(Child);

impl Drop for Farm {
    fn drop(&mut self) {
        // Its coordinator and workers end with it.
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

pub fn run(args: &Args) -> Result<()> {
    let (driver, folder) = (args.driver.get()?, tempfile::tempdir()?);
    let state = format!("--state={}", folder.path().join("user-state").display());
    let fixed = format!("--build={}", text(&driver.json(&["build", &state])?["build_id"])?);
    // A developer's second edit compiles incrementally, and so does a second patch.
    driver.json(&["build", &state, "--patch=zoo/boot-trusts-page-cache.patch"])?;
    let (_farm, url) = start(&driver, folder.path(), args.workers)?;
    let token_of = |name: &str| -> Result<String> {
        let own = format!("--state={}", folder.path().display());
        let (made, file) =
            (driver.json(&["farm", "token", "create", name, &own])?, folder.path().join(name));
        std::fs::write(&file, text(&made["token"])?)?;
        Ok(format!("--token-file={}", file.display()))
    };
    let user = token_of("user")?;
    let colleagues = (0..args.colleagues).map(|it| token_of(&format!("colleague-{it}")));
    let colleagues: Vec<_> = colleagues.collect::<Result<_>>()?;
    let run = |words: &[&str]| driver.json(&[words, &[&state]].concat());
    let timed = |words: &[&str]| Timing::of(|| run(words));
    for patch in &args.patches {
        let mut busy = Vec::new();
        for token in &colleagues {
            busy.push((run(&["hunt", &fixed, "--detach", "--seconds=9999", &url, token])?, token));
        }
        let edit = format!("--patch={}", patch.display());
        let (hunt, found) = timed(&["hunt", &edit, "--first", "--explain", &url, &user])?;
        let finding = &hunt["findings"][0];
        ensure!(finding["shrunk"] == true, "{edit} gave no shrunk finding");
        let verify = ["verify", text(&finding["id"])?, &fixed, "--jobs=1"];
        let (on_farm, many) = timed(&[&verify[..], &[&url, &user]].concat())?;
        for (campaign, token) in busy {
            run(&["farm", "cancel", text(&campaign["campaign"])?, &url, token])?;
        }
        let (here, one) = timed(&verify)?;
        for field in ["verdict", "before", "after", "runs"] {
            ensure!(on_farm[field] == here[field], "{edit}: the farm changed `{field}`");
        }
        println!("{}", patch.display());
        println!("  compiled, found, shrunk and explained in {found}");
        println!("    of which the farm's campaign took {} s", hunt["elapsed_seconds"]);
        println!("  verified as {} on the farm in {many}", here["verdict"]);
        println!("  and on one core in {one}");
        println!("  speed-up: {:.1} ({:.1})", one.wall / many.wall, one.of_a_core / many.of_a_core);
    }
    Ok(())
}

/// Gives the option that names it.
fn start(driver: &Driver, state: &Path, workers: u16) -> Result<(Farm, String)> {
    let mut command = Command::new(&driver.path);
    command.args(["farm", "up", "--json", "--listen=127.0.0.1:0", &format!("--workers={workers}")]);
    let mut farm = Farm(command.arg("--state").arg(state).stdout(Stdio::piped()).spawn()?);
    let mut line = String::new();
    BufReader::new(farm.0.stdout.as_mut().expect("it is piped")).read_line(&mut line)?;
    let url = format!("--farm={}", text(&serde_json::from_str::<Value>(&line)?["url"])?);
    Ok((farm, url))
}

fn text(value: &Value) -> Result<&str> {
    value.as_str().context("an answer lacks a field")
}
