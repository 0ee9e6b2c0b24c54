//! What was asked and answered, one line of JSON for each call. It holds no token or key.

use crate::farm::http::Message;
use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use std::fs::File;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io::{BufRead, BufReader, Write};
use std::ops::Range;
use std::path::Path;
use std::sync::Mutex;
use std::time::{SystemTime, UNIX_EPOCH};

/// Times are the proxy's, in seconds since 1970.
#[derive(Serialize, Deserialize)]
pub struct Line {
    pub sent: f64,
    pub answered: f64,
    pub call: Call,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Call {
    /// With no orders, it may or may not have been recorded.
    Exchange {
        worker: String,
        key: u64,
        holding: Vec<u64>,
        pieces: Vec<Piece>,
        orders: Option<Orders>,
        /// Whether it only names failures. Another thread sends those, and lists no leases.
        #[serde(default)]
        only_names: bool,
    },
    Submit {
        key: u64,
        status: Status,
    },
    Cancel {
        campaign: String,
        status: Option<Status>,
    },
    Status(Status),
    Failing {
        campaign: String,
        seeds: Vec<u64>,
    },
    Audit {
        campaign: String,
        checked: Vec<Range<u64>>,
        problems: Vec<String>,
    },
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Piece {
    pub lease: u64,
    pub number: u64,
    pub seeds: Range<u64>,
    pub failing: Vec<u64>,
    /// The IDs of the guided search's failing short runs, which have plans instead of seeds.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub short_runs: Vec<u64>,
    pub cpu: f64,
}

#[derive(Serialize, Deserialize)]
pub struct Orders {
    pub granted: Vec<Grant>,
    pub withdrawn: Vec<u64>,
}

/// A lease for other work has no seeds.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Grant {
    pub lease: u64,
    pub campaign: String,
    pub seeds: Range<u64>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Status {
    pub campaign: String,
    pub owner: String,
    pub build: String,
    pub goal: Range<u64>,
    pub complete: bool,
    pub finished: bool,
    pub checked: u64,
    pub failed: u64,
    pub findings: u64,
    pub shrunk: u64,
}

impl Call {
    /// None if it bears on no promise.
    pub(super) fn of(request: &Message, answer: Option<&Message>) -> Option<Call> {
        let [method, path] = request.opening();
        let path: Vec<_> = path.split('/').skip(2).collect();
        let json = |it: &Message| serde_json::from_slice::<Value>(&it.body).ok();
        let (asked, answer) = (|| json(request), || json(answer?));
        Some(match (method, &path[..]) {
            ("POST", ["exchange"]) => exchange(&asked()?, answer()),
            ("POST", ["campaigns"]) => {
                Call::Submit { key: digest(&asked()?["key"]), status: status(&answer()?) }
            }
            ("POST", ["campaigns", name, "cancel"]) => {
                Call::Cancel { campaign: name.to_string(), status: answer().as_ref().map(status) }
            }
            ("GET", ["campaigns", _]) => Call::Status(status(&answer()?)),
            ("GET", ["campaigns", name, "failing"]) => {
                Call::Failing { campaign: name.to_string(), seeds: each(&answer()?, seed) }
            }
            ("GET", ["campaigns", name, "audit"]) => {
                let audit = answer()?;
                let (checked, problems) = (&audit["checked"], each(&audit["problems"], text));
                Call::Audit { campaign: name.to_string(), checked: each(checked, range), problems }
            }
            _ => return None,
        })
    }
}

pub(super) fn exchange(asked: &Value, answer: Option<Value>) -> Call {
    let piece = |it: &Value| {
        let cpu = &it["batch"]["tally"]["totals"]["cpu"];
        let plans = &it["batch"]["plans"];
        let failures = each(&it["batch"]["failures"], |failure| seed(&failure[0]));
        let (short_runs, failing) =
            failures.into_iter().partition(|id| plans.get(id.to_string()).is_some());
        Piece {
            lease: number(&it["lease"]),
            number: number(&it["id"]),
            seeds: each(&it["batch"]["checked"], range).pop().unwrap_or_default(),
            failing,
            short_runs,
            cpu: number(&cpu["secs"]) as f64 + number(&cpu["nanos"]) as f64 / 1e9,
        }
    };
    let grant = |it: &Value| Grant {
        lease: number(&it["lease"]),
        campaign: text(&it["campaign"]),
        seeds: it.pointer("/task/seeds/seeds").map(range).unwrap_or_default(),
    };
    let is_empty = |field: &str| asked[field].as_array().is_none_or(Vec::is_empty);
    Call::Exchange {
        only_names: !is_empty("failures")
            && is_empty("holding")
            && is_empty("pieces")
            && asked["want"] == 0,
        worker: text(&asked["name"]),
        key: digest(&asked["key"]),
        holding: each(&asked["holding"], number),
        pieces: each(&asked["pieces"], piece),
        orders: answer.map(|it| Orders {
            granted: each(&it["assignments"], grant),
            withdrawn: each(&it["withdrawn"], number),
        }),
    }
}

fn status(it: &Value) -> Status {
    Status {
        campaign: text(&it["id"]),
        owner: text(&it["owner"]),
        build: text(&it["build_id"]),
        goal: range(&it["goal"]["seeds"]),
        complete: it["ending"] == "complete",
        finished: it["finished"] == true,
        checked: number(&it["seeds_checked"]),
        failed: number(&it["seeds_failed"]),
        findings: number(&it["findings"]),
        shrunk: number(&it["findings_shrunk"]),
    }
}

// A message of another shape must stop the audit, and not pass as an empty one.
const CHANGED: &str = "the farm's messages have changed";

pub fn each<T>(list: &Value, item: impl Fn(&Value) -> T) -> Vec<T> {
    list.as_array().expect(CHANGED).iter().map(item).collect()
}

pub fn text(it: &Value) -> String {
    it.as_str().expect(CHANGED).into()
}

pub fn number(it: &Value) -> u64 {
    it.as_u64().expect(CHANGED)
}

pub fn seed(it: &Value) -> u64 {
    text(it).parse().expect(CHANGED)
}

fn range(it: &Value) -> Range<u64> {
    let bounds: Vec<_> = text(it).split("..").map(|end| seed(&end.into())).collect();
    bounds[0]..bounds[1]
}

fn digest(key: &Value) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(text(key))
}

pub fn now() -> f64 {
    SystemTime::now().duration_since(UNIX_EPOCH).expect("it is after 1970").as_secs_f64()
}

pub struct Recorder(Mutex<File>);

impl Recorder {
    pub fn open(path: &Path) -> Result<Recorder> {
        Ok(Recorder(File::options().create(true).append(true).open(path)?.into()))
    }

    pub fn add(&self, sent: f64, call: Call) {
        let line =
            serde_json::to_string(&Line { sent, answered: now(), call }).expect("plain data");
        let mut file = self.0.lock().expect("no write has failed");
        file.write_all((line + "\n").as_bytes()).expect("the record's disk has room");
    }
}

/// In the order of their answers.
pub fn read(path: &Path) -> Result<Vec<Line>> {
    let file = File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
    let lines = BufReader::new(file).lines().map(|line| Ok(serde_json::from_str(&line?)?));
    let mut lines: Vec<Line> = lines.collect::<Result<_>>()?;
    lines.sort_by(|a, b| a.answered.total_cmp(&b.answered));
    Ok(lines)
}
