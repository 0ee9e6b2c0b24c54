//! What a node meets only after a fault: SIGTERM's sequel, and files that the build has left out.

use crate::run;
use crate::workdir::{Workdir, text};
use serde_json::{Value, json};

const SERVE: &str = "echo history: 1 read k; echo history: 1 ok nil; sleep 0.5";

/// Replays one fault, just before the calm, on a node that runs a shell script.
fn replay(fault: &str, keys: &str, script: &str, tables: &str, status: i32) -> Value {
    let (workdir, args) = (Workdir::new(), json!(["-c", script]));
    let profile = "[profile]\nduration = '2s'\ncalm = '4s'";
    let node = format!("[[node]]\nprogram = 'sh'\nargs = {args}");
    workdir.write("reprise.toml", &format!("{keys}\n{node}\n{tables}\n{profile}"));
    let mut plan = run(&workdir, 0, "plan 1");
    plan["faults"] = json!([{ "at": "1500ms", "target": "all", "do": fault }]);
    workdir.write("plan.json", &plan.to_string());
    run(&workdir, status, "replay plan.json")["violation"].clone()
}

#[test]
fn a_node_that_outlasts_sigterm_is_killed_and_started_again() {
    let draining = format!("trap 'sleep 999' TERM; while :; do {SERVE}; done");
    assert_eq!(replay("terminate", "", &draining, "", 1)["symptom"], "sh does not stop");
    replay("terminate", "may_not_reach = ['sh']", &draining, "", 0);
    assert_eq!(replay("terminate", "kill_after = '999s'", &draining, "", 1)["symptom"], "no calls");
}

#[test]
fn a_slow_stop_is_not_cut_short_and_final_commands_wait_for_it() {
    let script = "test -e running && echo history: 1 read k && echo history: 1 ok unsaved; \
                  : >running; trap 'sleep 20; rm running; exit' TERM; while :; do sleep 0.1; done";
    let last = "[[finally]]\nprogram = 'true'";
    replay("terminate", "", script, last, 0);
    let cut_short = replay("terminate", "kill_after = '10s'", script, last, 1);
    assert_eq!(cut_short["property"], "linearizability");
}

#[test]
fn a_program_is_not_blamed_for_an_installed_file_that_the_build_lacks() {
    let recover = |keys, recovery, status| {
        let script = format!(
            "if test -e used; then {recovery} || exit; fi; : >used; while :; do {SERVE}; done"
        );
        replay("crash", keys, &script, "", status)
    };
    let lacking = recover("", "env sha1sum used", 2);
    assert!(text(&lacking["summary"]).contains("also_uses = [\"/usr/bin/sha1sum\""), "{lacking}");
    let listed = "also_uses = ['/usr/bin/sha1sum']";
    recover(listed, "env sha1sum used", 0);
    assert_eq!(recover(listed, "env sha1sum lost", 1)["property"], "failed_start");
    assert_eq!(recover("", "cat /usr/bin/not-installed", 1)["property"], "failed_start");

    let wrong_read = "echo history: 1 read k; echo history: 1 ok 7; env sha1sum used";
    assert_eq!(recover("", wrong_read, 1)["property"], "linearizability");
}

#[test]
fn nor_for_a_module_that_it_imports_only_after_a_fault() {
    let script = format!(
        "/usr/bin/python3 -c 'import os; os.path.exists(\"used\") and __import__(\"cryptography.fernet\")' \
         || exit; : >used; while :; do {SERVE}; done"
    );
    let lacking = replay("crash", "", &script, "", 2);
    assert!(text(&lacking["symptom"]).ends_with("is not in the build"), "{lacking}");
}

#[test]
fn a_hunt_in_which_a_program_never_stops_when_asked_fails() {
    for (handler, status) in [("sleep 999", 1), ("sleep 20; exit", 0), ("", 0)] {
        let (workdir, script) =
            (Workdir::new(), format!("trap '{handler}' TERM; while :; do sleep 1; done"));
        let profile = "duration = '2s'\ncalm = '2s'\nonly_faults = ['terminate']\nfaults.terminate.every = '500ms'";
        let node = format!("[[node]]\nprogram = 'sh'\nargs = {}", json!(["-c", script]));
        workdir.write("reprise.toml", &format!("{node}\n[profile]\n{profile}"));
        let hunt = run(&workdir, status, "hunt --seeds 0..3 --jobs 1");
        assert_eq!(hunt["findings"][0]["symptom"] == "sh does not stop", status == 1, "{hunt}");
    }
}

/// A node that takes SIGTERM with this handler.
fn stopping(keys: &str, handler: &str) -> Workdir {
    let (workdir, script) =
        (Workdir::new(), format!("trap '{handler}' TERM; while :; do sleep 0.05; done"));
    let profile = "duration = '4s'\ncalm = '2s'\nonly_faults = ['terminate']\nfaults.terminate.every = '500ms'";
    let node = format!("[[node]]\nprogram = 'sh'\nargs = {}", json!(["-c", script]));
    workdir.write("reprise.toml", &format!("{keys}\n{node}\n[profile]\n{profile}"));
    workdir
}

#[test]
fn that_holds_however_soon_or_late_sigkill_follows() {
    for keys in [
        "kill_after = '200ms'",
        "kill_after = '1s'",
        "kill_after = '900s'",
        "recover_within = '0s'",
    ] {
        for (handler, status) in [("sleep 9999", 1), ("exit", 0)] {
            let hunt = run(&stopping(keys, handler), status, "hunt --seeds 0..3 --jobs 1");
            assert_eq!(hunt["findings"][0]["symptom"] == "sh does not stop", status == 1, "{keys}");
        }
    }
}

#[test]
fn a_hang_in_only_some_stops_is_a_finding_although_a_timer_runs() {
    let workdir = stopping("", "test -e once && while :; do sleep 1; done; : >once; exit");
    let hunt = run(&workdir, 1, "hunt --seeds 0..16 --jobs 1 --no-shrink");
    assert_eq!(hunt["findings"][0]["symptom"], "sh does not stop");
}

#[test]
fn a_stop_that_faults_overlap_is_judged_once_they_are_over() {
    let pause = json!({ "at": "2500ms", "lasts": "3s", "target": "all", "do": "pause" });
    let stall = json!({ "at": "2500ms", "lasts": "9s", "target": "all", "do": "disk_stall" });
    for fault in [pause, stall] {
        for (end, status) in [("sleep 999", 1), ("exit", 0)] {
            let handler = format!("sleep 1; echo >saved; sync saved; {end}");
            let workdir = stopping("kill_after = '4s'", &handler);
            let mut plan = run(&workdir, 0, "plan 1");
            plan["calm_at"] = json!("12s");
            plan["faults"] = json!([{ "at": "2s", "target": "all", "do": "terminate" }, fault]);
            workdir.write("plan.json", &plan.to_string());
            let symptom = run(&workdir, status, "replay plan.json")["violation"]["symptom"].take();
            assert_eq!(symptom == "sh does not stop", status == 1, "{fault}");
        }
    }
}

#[test]
fn a_server_may_wait_for_its_clients_but_must_stop_once_they_are_gone() {
    let source = r#"#include <netinet/in.h>
        volatile int is_asked;
        void ask(int signal) { is_asked = 1; }
        int main(int count, char **words) {
            int listener = socket(AF_INET, SOCK_STREAM, 0);
            setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &(int){1}, 4), signal(15, ask);
            bind(listener, &(struct sockaddr_in){AF_INET, htons(5000)}, 16), listen(listener, 9);
            for (int client = accept(listener, 0, 0); read(client, &count, 1) > 0;);
            while (*words[1] == 'h') sleep(1);
        }"#;
    let client = format!(
        "[[client]]\nprogram = 'bash'\nargs = {}",
        json!([
            "-c",
            format!("sleep 0.1; exec 3<>/dev/tcp/10.0.0.1/5000; while :; do {SERVE}; done")
        ])
    );
    let server = Workdir::new();
    crate::compile_source(&server, source, &["-w", "-o", "server"]);
    let keys = format!("read_only.'/server' = {:?}", server.path("server"));
    replay("terminate", &keys, "exec /server stops", &client, 0);
    let hang = replay("terminate", &keys, "exec /server hangs", &client, 1);
    assert_eq!(hang["symptom"], "sh does not stop");
}

/// One worker holds the queue's lock while it waits for a job. The argument says how many get one.
const POOL: &str = "#include <pthread.h>
    #include <semaphore.h>
    sem_t stop, jobs; pthread_mutex_t queue; pthread_t workers[2];
    void ask_to_stop(int signal) { sem_post(&stop); }
    void *work(void *unused) { pthread_mutex_lock(&queue); while (sem_wait(&jobs)); pthread_mutex_unlock(&queue); }
    int main(int count, char **words) {
        sem_init(&stop, 0, 0), sem_init(&jobs, 0, 0), signal(15, ask_to_stop);
        for (int it = 0; it < 2; it++) pthread_create(&workers[it], 0, work, 0);
        while (sem_wait(&stop));
        for (int it = 0; it < atoi(words[1]); it++) sem_post(&jobs);
        for (int it = 0; it < 2; it++) pthread_join(workers[it], 0);
    }";

#[test]
fn an_idle_pool_is_no_deadlock_but_one_that_sigterm_does_not_end_is_a_hang() {
    for (jobs, status, symptom) in [(2, 0, None), (1, 1, Some("as it stops, in main and work"))] {
        let workdir = Workdir::new();
        crate::compile_source(&workdir, POOL, &["-w", "-o", "pool"]);
        let profile = "only_faults = ['terminate']\nfaults.terminate.every = '2s'";
        workdir.write(
            "reprise.toml",
            &format!("[[node]]\nprogram = './pool'\nargs = ['{jobs}']\n[profile]\n{profile}"),
        );
        assert_eq!(run(&workdir, status, "replay 1")["violation"]["symptom"], json!(symptom));
    }
}
