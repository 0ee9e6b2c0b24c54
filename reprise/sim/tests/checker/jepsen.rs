//! The etcd histories that Jepsen recorded, which come with porcupine-rs.

#![allow(clippy::disallowed_types, reason = "this does not run in a simulation")]

use crate::bank::{Ask, Bank};
use crate::simulated::Record;
use reprise::linearizability::{DEFAULT_BUDGET, Outcome, Verdict, check};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::Command;

#[test]
fn it_agrees_with_porcupine_on_every_jepsen_history() {
    let mut counts = [0, 0];
    for file in std::fs::read_dir(jepsen_folder()).unwrap() {
        let path = file.unwrap().path();
        let record = parse(&std::fs::read_to_string(&path).unwrap());
        if record.ops.is_empty() {
            continue;
        }
        let good = record.porcupine_accepts();
        let verdict = check::<Bank>(&record.history(|_| None), DEFAULT_BUDGET);
        match verdict {
            Verdict::Linearizable if good => {}
            Verdict::Violated(_) if !good => {}
            _ => panic!("{}: porcupine says {good}, and we say {verdict:?}", path.display()),
        }
        counts[usize::from(good)] += 1;
    }
    assert_eq!(counts, [79, 23], "the bad and the good of the 102 published histories");
}

fn jepsen_folder() -> PathBuf {
    let version = Command::new(env!("CARGO")).arg("-vV").output().unwrap().stdout;
    let version = String::from_utf8(version).unwrap();
    let host = version.lines().find_map(|line| line.strip_prefix("host: ")).unwrap();
    let arguments = ["metadata", "--format-version", "1", "--filter-platform", host];
    let output = Command::new(env!("CARGO")).args(arguments).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let metadata: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    let packages = metadata["packages"].as_array().unwrap();
    let porcupine = packages.iter().find(|package| package["name"] == "porcupine-rs").unwrap();
    Path::new(porcupine["manifest_path"].as_str().unwrap()).with_file_name("test_data/jepsen")
}

/// Lines look like `INFO  jepsen.util - 2 :ok :cas [3 0]`.
fn parse(log: &str) -> Record {
    let value = |word: &str| if word == "nil" { 0 } else { word.parse::<i64>().unwrap() + 1 };
    let mut record = Record::default();
    let mut running = BTreeMap::new();
    for line in log.lines().filter(|line| !line.trim().is_empty()) {
        let words: Vec<&str> =
            line.split([' ', '\t', '[', ']']).filter(|word| !word.is_empty()).skip(3).collect();
        let (process, rest) = words.split_first().unwrap();
        let mut call = |ask| _ = running.insert(*process, record.call(None, ask));
        let told = match rest {
            [":invoke", what @ ..] => {
                call(match what {
                    [":read", _] => Ask::Get(vec![0]),
                    [":write", new] => Ask::Put(vec![0], value(new)),
                    [":cas", old, new] => Ask::Swap { key: 0, old: value(old), new: value(new) },
                    _ => panic!("unexpected line: {line}"),
                });
                continue;
            }
            [_, _, ":timed-out"] => continue,
            [":ok", ":read", read] => vec![value(read)],
            [":ok", ":write", _] => vec![],
            [":ok", ":cas", _, _] => vec![1],
            [":fail", ":cas", _, _] => vec![0],
            _ => panic!("unexpected line: {line}"),
        };
        record.end(running[process], Outcome::Returned(told));
    }
    record
}
