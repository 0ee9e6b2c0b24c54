//! The ready-made clients of `[http]` and `[sql]`.

use crate::run;
use crate::workdir::{Workdir, number, text};
use serde_json::{Value, json};

const HTTP: &str = r#"
[http]
port = 8080
read = { request = "GET /k{key}", result = "/items/0" }
write = { request = "PUT /k{key}", body = '{"value": "{value}"}' }
swap = { request = "PUT /k{key}", body = '{"value": "{value}", "if": "{expected}"}', result = "/swapped" }
"#;
const SHORT: &str = "[profile]\nduration = '5s'\ncalm = '5s'\n";

pub fn over_http(mistake: &str) -> Workdir {
    let workdir = Workdir::new();
    workdir.write("server.py", include_str!("ready_made.py"));
    let node =
        format!("[[node]]\nprogram = '/usr/bin/python3'\nargs = ['-S', '/server.py', '{mistake}']");
    workdir.write(
        "reprise.toml",
        &format!("read_only.'/server.py' = 'server.py'\n{node}{HTTP}{SHORT}"),
    );
    workdir
}

fn hunt(workdir: &Workdir, status: i32) -> Value {
    run(workdir, status, "hunt --seeds 0..10 --jobs 1 --first --no-shrink")["findings"][0].clone()
}

#[test]
fn a_sound_store_over_http_passes_and_its_mistakes_are_found() {
    hunt(&over_http("none"), 0);
    for mistake in ["no_sync", "blind_swap"] {
        assert_eq!(hunt(&over_http(mistake), 1)["property"], "linearizability", "{mistake}");
    }
}

#[test]
fn recent_writes_are_read_back_as_soon_as_a_restarted_node_answers() {
    let workdir = over_http("empty_at_start");
    let mut plan = run(&workdir, 0, "plan 1");
    plan["faults"] = json!([{ "at": "3s", "lasts": "200ms", "target": "all", "do": "crash" }]);
    plan["workload"]["rate"] = json!(0);
    plan["workload"]["bursts"] = json!([{ "at": "2s", "lasts": "500ms", "rate": 40 }]);
    for (reads_back, status) in [(0, 0), (1, 1)] {
        plan["settings"]["read_after_restarts"] = json!(reads_back);
        workdir.write("plan.json", &plan.to_string());
        run(&workdir, status, "replay plan.json");
    }
}

#[test]
fn a_wrong_template_is_refused_and_the_server_is_not_blamed() {
    let workdir = over_http("none");
    let file = workdir.read("reprise.toml");
    for (from, to, naming) in [
        ("/items/0", "/item", "`read` in [http] never worked"),
        ("/items/0", "items", "http.read.result must be a JSON pointer"),
        ("/swapped", "/done", "`swap` in [http] never worked"),
        ("GET /k{key}", "GET /k", "http.read must contain {key}"),
        ("GET /k{key}", "/k{key}", "http.read.request must be a method and a path"),
        ("[http]", "[redis]\n[http]", "only one of"),
    ] {
        workdir.write("reprise.toml", &file.replace(from, to));
        let error = run(&workdir, 2, "build")["error"].take();
        assert!(text(&error).contains(naming), "{to}: {error}");
    }
}

/// An example of the repository's, with one change.
fn example(folder: &str, from: &str, to: &str) -> Workdir {
    let (workdir, examples) =
        (Workdir::new(), concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples"));
    crate::roots::shell(
        &workdir,
        &format!("find {examples}/{folder} -maxdepth 1 -type f -exec cp {{}} . ';'"),
    );
    // It needs more of `PATH` than these tests give a build.
    crate::roots::shell(
        &workdir,
        "test ! -e make-database || PATH=$PATH:/usr/sbin ./make-database",
    );
    workdir.write("reprise.toml", &workdir.read("sql.toml").replace(from, to));
    workdir
}

#[test]
fn postgresql_serves_the_clients_of_sql_and_loses_writes_only_without_its_syncs() {
    let stats = run(&example("postgresql", "", ""), 0, "replay 1")["stats"].take();
    assert!(number(&stats["writes_acked"]) > 20, "{stats}");
    let lazy = example("postgresql", "synchronous_commit = on", "synchronous_commit = off");
    assert_eq!(hunt(&lazy, 1)["property"], "linearizability");
    let error =
        run(&example("postgresql", "synchronous_", "sinchronous_"), 2, "build")["error"].take();
    assert!(text(&error).contains("`on_connect[1]` in [sql] never worked"), "{error}");
}

mod slow {
    use super::*;

    #[test]
    fn so_does_mariadb() {
        run(&example("mariadb", "", ""), 0, "replay 1");
        let lazy = example("mariadb", "trx-commit=1", "trx-commit=0");
        assert_eq!(hunt(&lazy, 1)["property"], "linearizability");
    }
}
