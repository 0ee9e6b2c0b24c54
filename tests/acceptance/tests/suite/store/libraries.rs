//! Real client libraries, with their default options. `scripts/test` installs them.

use super::*;

const LIBRARIES: &str =
    "PYTHONPATH=$ROOT/target/clients/python NODE_PATH=$ROOT/target/clients/node_modules";
const SCRIPTS: &str = "$ROOT/tests/acceptance/libraries";
const FUNDS: u64 = 1_000_000_000;

fn check_installed() {
    for library in ["python/redis", "python/glide_sync", "node_modules/ioredis"] {
        let is_there = fs::exists(format!("{ROOT}/target/clients/{library}")).unwrap();
        assert!(is_there, "target/clients/{library} is missing; `scripts/test` installs it");
    }
}

#[test]
fn every_balance_is_exact_although_libraries_repeat_their_commands() {
    isolated(|t| {
        check_installed();
        let cluster = Local(t);
        let _supervisor = cluster.serve("");
        cluster.client(0).insist(format!("SET bank {FUNDS}"), "OK");
        let payers = start_payers(t);
        await_payments(&cluster, &payers);
        for signal in [Signal::KILL, Signal::STOP, Signal::TERM].repeat(2) {
            strike(&cluster, signal);
            await_payments(&cluster, &payers);
        }
        // The control: the same faults make a write without an ID count twice, once one meets it.
        wait_until("a doubled write from each library", TIMEOUT, || {
            strike(&cluster, Signal::KILL);
            await_payments(&cluster, &payers);
            payers.iter().all(|(name, _)| fs::exists(format!("{name}.doubled")).unwrap())
        });
        settle(&cluster, payers);
    });
}

#[test]
fn planned_stops_make_no_library_repeat_a_write() {
    isolated(|t| {
        check_installed();
        let cluster = Local(t);
        let _supervisor = cluster.serve("");
        cluster.client(0).insist(format!("SET bank {FUNDS}"), "OK");
        let payers = start_payers(t);
        for _ in 0..3 {
            await_payments(&cluster, &payers);
            strike(&cluster, Signal::TERM);
        }
        assert_eq!(settle(&cluster, payers), [0, 0]);
        assert_eq!(t.run("find . -maxdepth 1 -name '*.doubled'"), "");
    });
}

#[test]
fn glide_can_use_any_node() {
    isolated(|t| {
        check_installed();
        let _supervisor = Local(t).serve("");
        for port in Local::PORT..Local::PORT + 5 {
            t.run(format!("{LIBRARIES} /usr/bin/python3 {SCRIPTS}/use_glide.py {port}"));
        }
    });
}

/// Each with the prefix of its keys. Both use node 0.
type Payers = [(&'static str, Process); 2];

fn start_payers(t: &Case) -> Payers {
    let start = |program, script| {
        t.start(format!("{LIBRARIES} {program} {SCRIPTS}/{script} {}", Local::PORT))
    };
    [("python", start("/usr/bin/python3", "pay.py")), ("node", start("node", "pay.js"))]
}

fn balance(cluster: &Local, key: &str) -> u64 {
    cluster.client(1).insist(format!("INCRBY {key} 0"), ":").parse().unwrap()
}

/// Waits until both libraries are making every kind of payment.
fn await_payments(cluster: &Local, payers: &Payers) {
    cluster.await_all();
    for (name, payer) in payers {
        for key in ["transfer", "transaction", "bare"].map(|kind| format!("{name}:{kind}")) {
            let before = balance(cluster, &key);
            wait_until("payments", TIMEOUT, || {
                assert!(payer.is_running(), "{}", payer.stderr());
                balance(cluster, &key) > before + 100
            });
        }
    }
}

fn strike(cluster: &Local, signal: Signal) {
    let pids = cluster.pids([0]);
    send(pids[0], signal);
    if signal == Signal::STOP {
        // Longer than the five seconds for which redis-py waits.
        sleep(7_000);
        send(pids[0], Signal::CONT);
    } else {
        await_end(&pids);
    }
}

/// Checks every balance. Gives how many more bare increments took effect than each library was asked for.
fn settle(cluster: &Local, payers: Payers) -> [u64; 2] {
    await_payments(cluster, &payers);
    fs::write("stop", "").unwrap();
    let mut left = FUNDS;
    let extra = payers.map(|(name, payer)| {
        let calls = payer.answer(0);
        for key in ["transfer", "transaction"].map(|kind| format!("{name}:{kind}")) {
            assert_eq!(balance(cluster, &key), calls[&key].count(), "{key}");
            left -= calls[&key].count();
        }
        let key = format!("{name}:bare");
        let extra = balance(cluster, &key).saturating_sub(calls[&key].count());
        eprintln!("{calls}, and {extra} bare increments too many");
        extra
    });
    assert_eq!(balance(cluster, "bank"), left);
    extra
}
