//! `[[operator]]`, and a shortage of descriptors.

use crate::workdir::Workdir;
use crate::{compile_source, run, steering};
use serde_json::{Value, json};

const RUNBOOK: &str = r#"
[[operator]]
name = "backup"
stages = [{ beside = { program = "./store", args = ["backup", "{address}"] } }]

[[operator]]
name = "restore"
goes_back_to = "backup"
must_finish = true
stages = [{ stop = "all" }, { empty_disk = "all" }, { on_node = { program = "./store", args = ["restore"] } }]
"#;

fn workdir(bug: &str, runbook: &str, profile: &str) -> Workdir {
    let workdir = Workdir::new();
    compile_source(&workdir, include_str!("operators.c"), &["-w", "-o", "store"]);
    let node = format!("[[node]]\nprogram = './store'\nenv.BUG = '{bug}'");
    workdir.write("reprise.toml", &format!("{node}{runbook}\n[profile]\ncalm = '6s'\n{profile}"));
    workdir
}

#[track_caller]
fn hunt(workdir: &Workdir, status: i32) -> Value {
    run(workdir, status, "hunt --seeds 0..150 --jobs 1 --first")["findings"][0].clone()
}

#[test]
fn a_restore_may_lose_what_followed_its_backup_and_no_more() {
    hunt(&workdir("none", RUNBOOK, ""), 0);
    hunt(&workdir("stale_backup", "", ""), 0);
    let workdir = workdir("stale_backup", RUNBOOK, "");
    let finding = hunt(&workdir, 1);
    assert_eq!(
        (&finding["property"], &finding["faults_after"]),
        (&"linearizability".into(), &2.into())
    );
    let explanation = workdir.run(&format!("explain {}", finding["id"].as_str().unwrap())).text(1);
    assert!(explanation.contains("an operator does `restore` for n0"), "{explanation}");
}

#[test]
fn a_stated_promise_allows_the_same_loss() {
    let runbook = format!("{RUNBOOK}[promises]\nregisters = ['fresh']");
    hunt(&workdir("none", &runbook, ""), 0);
    assert_eq!(hunt(&workdir("stale_backup", &runbook, ""), 1)["property"], "registers");
}

#[test]
fn a_step_that_goes_back_to_none_is_refused() {
    let refusal =
        run(&workdir("none", &RUNBOOK.replace("to = \"backup", "to = \"dump"), ""), 2, "build");
    assert!(refusal.to_string().contains("`goes_back_to` must name another step"), "{refusal}");
}

#[test]
fn a_program_that_takes_emfile_for_a_missing_file_is_found() {
    let scarce = "faults.few_descriptors.percent = 50";
    hunt(&workdir("none", "", scarce), 0);
    hunt(&workdir("any_error_is_no_file", "", ""), 0);
    assert_eq!(
        hunt(&workdir("any_error_is_no_file", "", scarce), 1)["property"],
        "linearizability"
    );
}

#[test]
fn a_hunt_in_which_a_step_only_ever_fails_is_incomplete() {
    let failing = RUNBOOK.replace(r#""./store", args = ["backup", "{address}"]"#, r#""false""#);
    let (workdir, hunt) = (workdir("stale_backup", &failing, ""), "hunt --seeds 0..40 --jobs 2");
    let report = run(&workdir, 2, hunt).to_string();
    assert!(report.contains("the step `backup`"), "{report}");
    let exempting = format!("may_not_reach = ['backup']\n{}", workdir.read("reprise.toml"));
    workdir.write("reprise.toml", &exempting);
    run(&workdir, 0, hunt);
}

/// Replays one step, just before the calm, on a server that no client watches.
fn replay_step(stage: &str, tables: &str, status: i32) -> Value {
    let step = "[[operator]]\nname = 'mend'\nmust_finish = true\nstages = [{ kill = 'target' }, ";
    let server = steering::machine("node", "server", "-1");
    let workdir = steering::system(
        &format!("recover_within = '60s'\n{server}{step}{stage}]\n{tables}"),
        "duration = '2s'",
    );
    let mut plan = run(&workdir, 0, "plan 1");
    plan["faults"] = json!([
        { "at": "1s", "lasts": "500ms", "target": { "nodes": [0] }, "do": { "operator": "mend" } }
    ]);
    workdir.write("plan.json", &plan.to_string());
    run(&workdir, status, "replay plan.json")
}

#[test]
fn a_step_that_must_finish_may_be_slow_but_not_endless() {
    replay_step("{ wait = '20s' }", "", 0);
    for tool in ["'false'", "'sleep', args = ['999']"] {
        let replayed = replay_step(&format!("{{ on_node = {{ program = {tool} }} }}"), "", 1);
        assert_eq!(replayed["violation"]["symptom"], "step mend never finishes");
    }
}

#[test]
fn a_command_alongside_leaves_the_process_running_and_needs_none() {
    let connect = "{ program = 'bash', args = ['-c', 'exec 3<>/dev/tcp/10.0.0.1/5000'] }";
    let with_server =
        |stage| format!("{{ start = 'target' }}, {{ wait = '200ms' }}, {{ {stage} = {connect} }}");
    for stages in [with_server("alongside"), "{ alongside = { program = 'true' } }".into()] {
        assert_eq!(replay_step(&stages, "", 0)["stats"]["step succeeded: mend"], 1);
    }
    for stages in [with_server("on_node"), with_server("alongside").replace("5000", "5001")] {
        assert_eq!(replay_step(&stages, "", 1)["violation"]["symptom"], "step mend never finishes");
    }
}

#[test]
fn final_commands_wait_for_the_operator() {
    let connect = "[[finally]]\nprogram = 'bash'\nargs = ['-c', 'exec 3<>/dev/tcp/10.0.0.1/5000']";
    replay_step("{ wait = '12s' }", connect, 0);
}

#[test]
fn a_system_that_loses_a_disk_after_a_recovery_may_wait_for_one_more() {
    let replay = |bug, steps: &[Value], status| {
        let order = "{ beside = { program = './store', args = ['backup', '{address}'] } }";
        let step = format!("\n[[operator]]\nname = 'recover'\nstages = ['accept_loss', {order}]");
        let workdir = workdir(bug, &step, "duration = '4s'\nonly_faults = []");
        let limits = "damaged_disks = 1\nrecover_within = '30s'";
        workdir.write("reprise.toml", &format!("{limits}\n{}", workdir.read("reprise.toml")));
        let mut plan = run(&workdir, 0, "plan 1");
        let wipe = json!({ "at": "3s", "lasts": "1ms", "target": "all", "do": "wipe" });
        (plan["faults"], plan["forbidden_faults"]) = (json!([steps, &[wipe]].concat()), json!([]));
        workdir.write("plan.json", &plan.to_string());
        run(&workdir, status, "replay plan.json --properties liveness");
    };
    let step =
        [json!({ "at": "1s", "lasts": "1s", "target": "all", "do": { "operator": "recover" } })];
    replay("emptied_awaits_order", &step, 0);
    replay("emptied_awaits_order", &[], 1);
    replay("emptied_never_serves", &step, 1);
}

#[test]
fn a_step_that_only_hangs_or_fails_with_no_fault_to_blame_is_no_pass() {
    let hunt = |script: &str, status| {
        let step = format!(
            "[[operator]]\nname = 'look'\nstages = [{{ beside = {{ program = 'bash', args = ['-c', '{script}'] }} }}]"
        );
        let profile = "duration = '6s'\nonly_faults = ['operator']\nfaults.operator = { percent = 100, every = '1s', lasts = '3s' }";
        let workdir =
            steering::system(&(steering::machine("node", "server", "-1") + &step), profile);
        run(&workdir, status, "hunt --seeds 0..3 --jobs 1")["error"].to_string()
    };
    for script in ["sleep 999", "false"] {
        assert!(hunt(script, 2).contains("the step `look`"));
    }
    hunt("sleep 1", 0);
}

#[test]
fn a_tool_that_polls_for_ever_is_no_pass_although_it_gets_replies() {
    let script =
        "while :; do (exec 3<>/dev/tcp/10.0.0.1/5000; echo >&3; read -t 0.1 <&3); sleep 0.3; done";
    let step = format!(
        "[[operator]]\nname = 'backup'\nstages = [{{ beside = {{ program = 'bash', args = ['-c', '{script}'] }} }}]"
    );
    let profile = "duration = '6s'\nonly_faults = ['operator']\nfaults.operator = { percent = 100, every = '1s', lasts = '3s' }";
    let workdir = steering::system(&(steering::machine("node", "server", "-1") + &step), profile);
    let error = run(&workdir, 2, "hunt --seeds 0..16 --jobs 1")["error"].to_string();
    assert!(error.contains("the step `backup` succeeded"), "{error}");
}
