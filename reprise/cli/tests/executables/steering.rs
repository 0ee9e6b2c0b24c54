//! Quiet periods, roles, and workloads that take their choices from the tester.

use crate::workdir::{Workdir, list, number, text};
use crate::{compile_source, run};
use serde_json::{Value, json};

pub fn machine(kind: &str, name: &str, parameter: &str) -> String {
    format!("[[{kind}]]\nprogram = \"./guest\"\nargs = [\"{name}\", \"{parameter}\"]\n")
}

pub fn system(machines: &str, profile: &str) -> Workdir {
    let workdir = Workdir::new();
    let source = format!("#include <sys/stat.h>\n{}", include_str!("steering.c"));
    compile_source(&workdir, &source, &["-w", "-o", "guest"]);
    workdir.write("reprise.toml", &format!("{machines}\n[profile]\ncalm = \"8s\"\n{profile}\n"));
    workdir
}

#[test]
fn a_correct_server_answers_in_a_quiet_period_and_faults_resume_after_it() {
    let (server, client) = (machine("node", "server", "-1"), machine("client", "quiet", "3.5"));
    let hunt = "hunt --seeds 0..300 --jobs 2 --no-shrink";
    let workdir = system(&(server.clone() + &client), "");
    run(&workdir, 0, hunt);

    let mut plan = run(&workdir, 0, "plan 1");
    let crash = |at| json!({ "at": at, "lasts": "10ms", "target": "all", "do": "crash" });
    for (at, crashes) in [("300ms", 1), ("2s", 0)] {
        plan["faults"] = json!([crash(at)]);
        workdir.write("plan.json", &plan.to_string());
        assert_eq!(run(&workdir, 0, "replay plan.json")["stats"]["crashes"], crashes);
    }
    workdir.write("reprise.toml", &workdir.read("reprise.toml").replace("3.5", "1"));
    assert_eq!(run(&workdir, 0, "replay plan.json")["stats"]["crashes"], 1);

    let broken = system(&(server + "env.SULKS = \"yes\"\n" + &client), "");
    assert_eq!(run(&broken, 1, hunt)["findings"][0]["symptom"], "status 1 no answer in the quiet");
}

#[test]
fn a_malformed_request_for_a_quiet_period_is_no_pass() {
    let machines = machine("node", "server", "-1") + &machine("client", "quiet", "soon");
    let error = run(&system(&machines, ""), 2, "build")["error"].clone();
    assert!(text(&error).contains("`soon` in place of a number of seconds"), "{error}");
}

const LOG_ROLE: &str = "[[role]]\nname = \"leader\"\nprints = \"{name} leads*term\"\n";
const STATUS_ROLE: &str = "[[role]]\nname = \"leader\"\nprints = \"role:primary\"\n\
                           status = [\"./guest\", \"status\"]\n";
const STEP: &str =
    "[[operator]]\nname = \"demote\"\ntarget = \"leader\"\nstages = [{ kill = \"target\" }]\n";

#[test]
fn faults_and_steps_find_the_leader_by_its_log_or_its_status() {
    for role in [LOG_ROLE, STATUS_ROLE] {
        let machines = machine("node", "member", "{name}") + "count = 3\n" + role + STEP;
        let workdir = system(&machines, "");
        let mut plan = run(&workdir, 0, "plan 1");
        plan["faults"] = json!([
            { "at": "200ms", "target": { "role": "leader" }, "do": "crash" },
            { "at": "3s", "target": { "role": "leader" }, "do": "crash" },
            { "at": "3500ms", "target": { "role": "leader" }, "do": "crash" },
            { "at": "7s", "lasts": "1s", "target": { "nodes": [0] }, "do": { "operator": "demote" } },
        ]);
        workdir.write("plan.json", &plan.to_string());
        assert_eq!(run(&workdir, 0, "replay plan.json --trace trace")["stats"]["crashes"], 1);
        let trace = workdir.read("trace");
        assert!(trace.contains("crash strikes n1") && trace.contains("`demote` for n1 succeeds"));
        let build = run(&workdir, 0, "build")["build_id"].clone();
        let told = workdir.run(&format!("explain plan.json --build {}", text(&build))).text(0);
        assert!(told.contains("Roles") && told.contains("n1: none"), "{told}");
        run(&workdir, 0, "hunt --seeds 0..20 --jobs 2");
    }
}

#[test]
fn a_role_that_cannot_work_is_refused() {
    for (tables, naming) in [
        (LOG_ROLE.replace("leads", "rules"), "no node had this or any other role"),
        (STATUS_ROLE.replace("primary", "master"), "`status` printed: role:"),
        (LOG_ROLE.replace("term", "|"), "each alternative"),
        (STEP.into(), "add a [[role]] named `leader`"),
    ] {
        let machines = machine("node", "member", "{name}") + "count = 2\n" + &tables;
        let error = run(&system(&machines, ""), 2, "build")["error"].clone();
        assert!(text(&error).contains(naming), "{error}");
    }
}

#[test]
fn a_client_gets_no_turn_that_the_plan_leaves_out() {
    let machines = machine("node", "server", "-1") + &machine("client", "txn", "");
    let workdir = system(&format!("promises.transactions = \"serializable\"\n{machines}"), "");
    let mut plan = run(&workdir, 0, "plan 1");
    for count in [0, 2] {
        let turn = json!({ "at": "1s", "machine": 1, "values": ["7"] });
        plan["workload"]["choices"] = json!({ "only": vec![turn; count] });
        workdir.write("plan.json", &plan.to_string());
        assert_eq!(run(&workdir, 0, "replay plan.json")["stats"]["ops_ok"], count);
    }
}

mod slow {
    use super::*;

    #[test]
    fn the_search_steers_choices_and_shrinking_leaves_only_the_requests_that_matter() {
        for source in ["device", "library"] {
            let machines = machine("node", "server", "20") + &machine("client", source, "");
            let workdir = system(&machines, "duration = \"4s\"");
            workdir.write("uniform.toml", "workload.steered_percent = 0");
            run(&workdir, 0, "hunt --seeds 0..100 --jobs 2 --profile uniform.toml");

            let finding = run(&workdir, 1, "hunt --seeds 0..100 --jobs 2")["findings"][0].clone();
            let plan: Value = serde_json::from_str(&workdir.read(text(&finding["plan"]))).unwrap();
            assert_eq!(list(&plan["workload"]["choices"]["only"]).len(), 20);
            assert_eq!(number(&finding["faults_after"]), 0);
            run(
                &workdir,
                1,
                "hunt --guided --first --budget 60 --jobs 1 --no-shrink --state other",
            );

            let verify = format!("verify {}", text(&finding["id"]));
            assert_eq!(run(&workdir, 1, &verify)["verdict"], "not_fixed");
            workdir
                .write("reprise.toml", &workdir.read("reprise.toml").replace("\"20\"", "\"-1\""));
            assert_eq!(run(&workdir, 0, &verify)["verdict"], "fixed");
        }
    }
}
