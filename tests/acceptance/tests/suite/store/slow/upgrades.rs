//! Upgrades from the programs of earlier commits, by the manual's steps, and starts of those programs
//! by mistake. These tests need the repository's history.

use super::*;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

/// It has no transfer IDs, backups, planned stops or password for operators.
const OLDEST: &str = "355af21";
const FIRST_WITH_IDS: &str = "7087121";
const LAST_OF_FORMAT_1: &str = "3b9bb35";
const LAST_OF_FORMAT_2: &str = "aa1cdfea";
const LAST_OF_FORMAT_3: &str = "38dd6d1f";
const LAST_OF_FORMAT_4: &str = "9fe8da5a";

/// So that the data is spread over checkpoints, sorted runs and several log files.
const SIZES: &[&str] =
    &["checkpoint_bytes=200000", "segment_bytes=100000", "background_bytes=500000"];

fn in_checkout(script: &str) -> String {
    let output = Command::new("sh").args(["-ec", script]).current_dir(ROOT).output().unwrap();
    assert!(output.status.success(), "{script}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap().trim().into()
}

/// Runs a test with that commit's program. It is compiled first, while Cargo still has a network.
fn with_program_of(commit: &str, test: impl FnOnce(&Case, &str)) {
    let program = format!("{ROOT}/target/old/{commit}/chainkv");
    if !fs::exists(&program).unwrap() {
        let tree = tempfile::tempdir().unwrap();
        let tree = tree.path().display();
        in_checkout(&format!(
            "mkdir -p target/old/{commit}; exec 9> target/old/{commit}/lock; flock 9
            [ ! -e '{program}' ] || exit 0
            git archive {commit} | tar -xC '{tree}'; cd '{tree}'
            cargo build --quiet --release --package=chainkv --target-dir=target
            cp target/release/chainkv '{program}.new'; mv '{program}.new' '{program}'"
        ));
    }
    isolated(|t| test(t, &format!("'{program}'")));
}

/// What has been acknowledged.
#[derive(Clone, Default)]
struct Ledger {
    values: Values,
    paid: u32,
    with_ids: Vec<String>,
}

impl Ledger {
    fn note(&mut self, key: &str, number: u32) {
        self.values.insert(key.into(), Some(number.to_string().into()));
    }

    fn write(&mut self, five: &Nodes, count: usize, has_ids: bool) {
        let mut client = five.client(0);
        client.insist(format!("SET alice {}", 1_000_000 - self.paid), "OK");
        for _ in 0..count / 50 {
            let mut pipeline = Vec::new();
            for _ in 0..40 {
                let key = format!("key{}", fastrand::u32(..8000));
                if fastrand::u8(..10) == 0 {
                    pipeline.push(encode(format!("DEL {key}")));
                    self.values.insert(key, None);
                } else {
                    pipeline.push(set_at_random(&mut self.values, key, fastrand::usize(..600)));
                }
            }
            for _ in 0..10 {
                self.paid += 1;
                let with_id = has_ids.then(|| format!("TRANSFER alice bob 1 ID pay-{}", self.paid));
                pipeline.push(encode(with_id.as_deref().unwrap_or("TRANSFER alice bob 1")));
                self.with_ids.extend(with_id);
            }
            client.send(&pipeline.concat());
            for reply in pipeline.iter().map(|_| client.reply()) {
                assert!(["OK", ":0", ":1"].contains(&&*reply), "a write got {reply}");
            }
        }
        self.note("alice", 1_000_000 - self.paid);
        self.note("bob", self.paid);
    }

    /// Every key is right, even after each transfer with an ID has been sent again.
    #[track_caller]
    fn assert_kept(&self, five: &Nodes) {
        let mut client = five.client(1);
        client.insist("GET alice", "$");
        self.with_ids.iter().for_each(|it| assert_eq!(client.ask(it), ":1", "{it}"));
        five.assert_hold(&self.values);
    }
}

fn contents(directory: &str) -> BTreeMap<String, Vec<u8>> {
    let files = fs::read_dir(directory).unwrap().map(Result::unwrap);
    files.map(|it| (it.file_name().into_string().unwrap(), fs::read(it.path()).unwrap())).collect()
}

/// `serve` must refuse format 1, and nothing may change the old directories.
fn convert(t: &Case, five: &mut Nodes, member: usize, was_killed: bool) {
    let before = ALL.map(|node| contents(&data_of(node)));
    for node in ALL {
        let refused = t.start(format!("chainkv serve {}", file_of(node)));
        assert_eq!((refused.wait(), refused.stderr().contains("chainkv convert")), (2, true));
        fs::rename(data_of(node), format!("old{node}")).unwrap();
    }
    t.run("chainkv inspect old0 old1 old2 old3 old4");
    let others = if was_killed { "old0 old1 old2 old3 old4" } else { "" };
    let command = format!("chainkv convert {} old{member} {others}", file_of(member));
    for millis in [2, 5, 10, 20] {
        let _killed = t.start(&command);
        sleep(millis);
    }
    t.run(command);
    five.recover();
    assert!(ALL.map(|node| contents(&format!("old{node}"))) == before, "an old directory changed");
}

fn restore(t: &Case, five: &mut Nodes, program: &str, command: &str) {
    five.wipe(&ALL);
    five.program = program.into();
    t.run(format!("{program} {command} {} backup", file_of(2)));
    five.recover();
}

fn upgrade_from(commit: &str, security: Security) {
    with_program_of(commit, |t, old| {
        let member = fastrand::usize(..5);
        fastrand::seed(1);
        let is_oldest = commit == OLDEST;
        let lacks_operator = is_oldest && security == Security::Tls;
        let stop = if is_oldest { Nodes::kill } else { Nodes::stop };
        let (mut five, mut ledger) = (Nodes::init(t, old, security, SIZES), Ledger::default());
        if lacks_operator {
            five.operator = Some("orders/client");
        }
        five.recover();
        ledger.write(&five, 12_000, !is_oldest);
        stop(&mut five, &[2]);
        t.run(match is_oldest {
            true => format!("cp -a {} backup", data_of(2)),
            false => format!("{old} backup {} backup", file_of(2)),
        });
        let saved = ledger.clone();
        five.start(&[2]);
        five.await_all();
        ledger.write(&five, 2_000, !is_oldest);

        stop(&mut five, &ALL);
        five.program = NEW.into();
        if lacks_operator {
            for node in ALL {
                t.file(
                    &format!("orders/node{node}/operator-password"),
                    "a dummy operator password",
                );
                let line = "operator_password_file = 'operator-password'";
                t.file(&file_of(node), format!("{line}\n{}", read(file_of(node))));
            }
            five.operator = Some("orders/node0");
        }
        if [LAST_OF_FORMAT_2, LAST_OF_FORMAT_3, LAST_OF_FORMAT_4].contains(&commit) {
            five.start(&ALL);
            five.await_all();
        } else {
            convert(t, &mut five, member, is_oldest);
        }
        ledger.assert_kept(&five);

        ledger.write(&five, 2_000, true);
        five.wipe(&[3, 4]);
        five.start(&[3, 4]);
        five.await_all();
        ledger.assert_kept(&five);
        assert_nothing_set_aside(t);

        restore(t, &mut five, NEW, if is_oldest { "convert --salvage" } else { "restore" });
        saved.assert_kept(&five);
        if !is_oldest {
            restore(t, &mut five, old, "restore");
            saved.assert_kept(&five);
        }
    });
}

macro_rules! upgrades {
    ($($name:ident: $commit:ident, $security:ident;)*) => {$(
        #[test]
        fn $name() {
            upgrade_from($commit, Security::$security);
        }
    )*};
}

upgrades! {
    from_the_oldest_program: OLDEST, Open;
    from_the_oldest_program_with_tls: OLDEST, Tls;
    from_the_first_with_ids: FIRST_WITH_IDS, Open;
    from_the_first_with_ids_with_tls: FIRST_WITH_IDS, Tls;
    from_the_last_of_format_1: LAST_OF_FORMAT_1, Open;
    from_the_last_of_format_1_with_tls: LAST_OF_FORMAT_1, Tls;
    from_format_2: LAST_OF_FORMAT_2, Open;
    from_format_2_with_tls: LAST_OF_FORMAT_2, Tls;
    from_format_3: LAST_OF_FORMAT_3, Open;
    from_format_4: LAST_OF_FORMAT_4, Open;
    from_format_4_with_tls: LAST_OF_FORMAT_4, Tls;
}

/// Gives how much was paid. No request may fail, unless its own node is stopping.
fn pay(t: &Case, node: usize, is_stopping: &AtomicBool, is_over: &AtomicBool) -> u32 {
    let mut paid = 0;
    loop {
        let (was_stopping, is_last) = (is_stopping.load(SeqCst), is_over.load(SeqCst));
        let command = format!("TRANSFER carol dave 1 ID rolling-{node}-{paid}");
        match Client::open(t, port_of(node), None).map(|mut it| it.ask(command)).as_deref() {
            Some(":1") if is_last => return paid + 1,
            Some(":1") => paid += 1,
            reply => assert!(was_stopping || is_stopping.load(SeqCst), "node {node}: {reply:?}"),
        }
        sleep(5);
    }
}

#[test]
fn a_rolling_upgrade_from_the_first_program_of_this_protocol_fails_no_request() {
    let commit = in_checkout("git log -1 --format=%H -- chainkv/core/src/message.rs");
    with_program_of(&commit, |t, old| {
        let (mut five, mut ledger) =
            (Nodes::init(t, old, Security::Open, SIZES), Ledger::default());
        let mut order = ALL;
        fastrand::shuffle(&mut order);
        fastrand::seed(1);
        five.recover();
        ledger.write(&five, 8_000, true);
        five.client(0).insist("SET carol 1000000000", "OK");
        let (stopping, is_over) = (&ALL.map(|_| AtomicBool::new(false)), &AtomicBool::new(false));
        let paid = std::thread::scope(|scope| {
            let payers =
                ALL.map(|node| scope.spawn(move || pay(t, node, &stopping[node], is_over)));
            five.program = NEW.into();
            for node in order {
                sleep(2_000);
                stopping[node].store(true, SeqCst);
                five.stop(&[node]);
                five.start(&[node]);
                five.await_all();
                stopping[node].store(false, SeqCst);
            }
            is_over.store(true, SeqCst);
            payers.into_iter().map(|it| it.join().unwrap()).sum()
        });
        ledger.note("dave", paid);
        ledger.note("carol", 1_000_000_000 - paid);
        ledger.assert_kept(&five);
    });
}

/// An earlier program is started on these nodes' directories, which this one has written.
fn started_by_mistake(commit: &str, nodes: &[usize]) {
    with_program_of(commit, |t, old| {
        fastrand::seed(1);
        let (mut five, mut ledger) =
            (Nodes::init(t, NEW, Security::Open, SIZES), Ledger::default());
        five.recover();
        ledger.write(&five, 8_000, true);
        five.stop(nodes);
        five.program = old.into();
        five.start(nodes);
        sleep(8_000);
        if nodes.len() == 1 || nodes.iter().all(|&node| five.is_running(node)) {
            ledger.write(&five, 2_000, true);
        }
        five.kill(nodes);
        assert_nothing_set_aside(t);
        five.program = NEW.into();
        five.start(nodes);
        five.await_all();

        // Only one of those disks is left, so the answers are its own.
        five.stop(&nodes[..1]);
        five.wipe(&Vec::from_iter(ALL.into_iter().filter(|&node| node != nodes[0])));
        five.recover();
        ledger.assert_kept(&five);
    });
}

#[test]
fn an_earlier_program_does_no_harm_to_one_directory() {
    started_by_mistake(FIRST_WITH_IDS, &[2]);
}

#[test]
fn nor_does_it_to_all_five() {
    started_by_mistake(FIRST_WITH_IDS, &ALL);
}

#[test]
fn nor_does_the_oldest_program() {
    started_by_mistake(OLDEST, &[2]);
}
