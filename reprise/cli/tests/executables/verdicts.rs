//! Systems that are dead, stuck or broken in ways that are easy to overlook.

use crate::workdir::{Workdir, list, text};
use crate::{compile_source, run};
use serde_json::{Value, json};

const NO_FAULTS: &str = "only_faults = []";
/// Some of the programs write one key and read another.
const UNREAD: &str = "may_not_reach = [\"*\"]\n";
const CRASHES: &str =
    "only_faults = [\"crash\"]\nfaults.crash = { percent = 100, every = \"100ms\" }";

fn machine(kind: &str, arguments: &[&str]) -> String {
    format!("[[{kind}]]\nprogram = \"./verdicts\"\nargs = {}\n", json!(arguments))
}

fn system(machines: &str, profile: &str) -> Workdir {
    let workdir = Workdir::new();
    compile_source(&workdir, include_str!("verdicts.c"), &["-w", "-o", "verdicts", "-pthread"]);
    let times = "duration = \"4s\"\ncalm = \"8s\"";
    workdir.write("reprise.toml", &format!("{machines}\n[profile]\n{times}\n{profile}\n"));
    workdir
}

#[track_caller]
fn hunt(workdir: &Workdir, status: i32) -> Value {
    run(workdir, status, "hunt --seeds 0..6 --jobs 1 --no-shrink")
}

#[track_caller]
fn finding(machines: &str, status: i32) -> Value {
    list(&hunt(&system(machines, NO_FAULTS), status)["findings"])[0].clone()
}

#[track_caller]
fn refusal(machines: &str) -> String {
    text(&hunt(&system(machines, NO_FAULTS), 2)["error"]).into()
}

#[test]
fn a_client_that_never_reaches_its_server_does_not_pass() {
    let client = machine("client", &["patient_client"]);
    hunt(&system(&(machine("node", &["server"]) + &client), ""), 0);
    let found = finding(&(machine("node", &["deaf_server"]) + &client), 1);
    assert_eq!((text(&found["property"]), text(&found["symptom"])), ("liveness", "no work shown"));
    let error = refusal(&(machine("node", &["idle"]) + &machine("client", &["gives_up"])));
    assert!(error.contains("No call succeeded"), "{error}");
}

#[test]
fn a_client_that_printed_a_history_without_faults_must_print_one_in_every_run() {
    // The other client's calls succeed, and the server is deaf before the late one first tries.
    let machines = machine("node", &["server_deaf_after_restart"])
        + &machine("client", &["late_client"])
        + &machine("client", &["threads"]);
    let hunt = hunt(&system(&machines, CRASHES), 1);
    assert_eq!(hunt["seeds_failed"], 6);
    assert_eq!(hunt["findings"][0]["symptom"], "no calls");
}

#[test]
fn a_stuck_writer_or_reader_is_found_although_the_other_goes_on() {
    let idle = UNREAD.to_owned() + &machine("node", &["idle"]);
    hunt(&system(&(idle.clone() + &machine("client", &["threads"])), NO_FAULTS), 0);
    // It is stuck before the calm, or after its middle.
    for turns in [20, 170] {
        for (kind, call) in [("writer", "write"), ("reader", "read")] {
            let client = machine("client", &[&format!("threads_with_stuck_{kind}")]);
            let error = refusal(&format!("{idle}{client}env.TURNS = \"{turns}\""));
            assert!(error.contains(&format!("n1 had no {call} succeed")), "{error}");
        }
    }
}

#[test]
fn a_call_that_faults_left_unanswered_is_held_against_a_program_only_if_it_makes_many() {
    let pauses = "only_faults = [\"pause\"]\n\
                  faults.pause = { percent = 100, every = \"200ms\", lasts = \"2s\" }";
    hunt(&system(&(UNREAD.to_owned() + &machine("node", &["write_once"])), pauses), 0);
    let hunt = hunt(&system(&machine("node", &["threads_stuck_after_restart"]), CRASHES), 1);
    assert_eq!(hunt["findings"][0]["symptom"], "writes stuck");
}

#[test]
fn a_redis_server_that_stops_answering_during_the_calm_is_not_live() {
    hunt(&system(&(machine("node", &["redis"]) + "[redis]"), NO_FAULTS), 0);
    let error = refusal(&(machine("node", &["redis_wedges"]) + "[redis]"));
    assert!(error.contains("No write succeeded"), "{error}");
}

#[test]
fn the_load_of_the_redis_clients_waits_for_a_slow_server() {
    let profile = format!("{NO_FAULTS}\nsettings.wait_for_service = 1");
    let workdir = system(&(machine("node", &["slow_redis"]) + "[redis]"), &profile);
    let replay = run(&workdir, 0, "replay 1");
    assert_eq!(replay["simulated_seconds"], 12.0);
    assert!(replay["stats"]["ops_ok"].as_u64() >= replay["stats"]["arrivals"].as_u64(), "{replay}");
}

#[test]
fn a_malformed_redis_reply_is_a_wrong_answer() {
    let found = finding(&(machine("node", &["redis_wrong_length"]) + "[redis]"), 1);
    assert_eq!(found["property"], "linearizability");
}

#[test]
fn a_child_that_faults_or_aborts_is_a_finding_unless_its_parent_sent_the_signal() {
    for (child, signal) in [("child_faults", "SIGSEGV"), ("child_aborts", "SIGABRT")] {
        let found = finding(&machine("node", &[child]), 1);
        assert_eq!(found["property"], "program_crash");
        assert_eq!(text(&found["symptom"]), format!("{signal} in run_child"));
    }
    hunt(&system(&machine("node", &["child_is_killed"]), ""), 0);
}

#[test]
fn an_assertion_is_never_dropped_for_what_its_details_hold() {
    let asserting = |details: &str| {
        let fields = r#""hit":true,"must_hit":true,"assert_type":"always","condition":false"#;
        let message = r#""message":"a \"NaN\" is rare""#;
        let line = format!(r#"{{"antithesis_assert":{{{fields},{message},"details":{details}}}}}"#);
        machine("node", &["assert", &line])
    };
    assert_eq!(finding(&asserting("[NaN, -Infinity]"), 1)["property"], "a \"NaN\" is rare");
    assert!(refusal(&asserting("oops")).contains("an assertion that cannot be read"));
}

/// Replays a seed where system calls cannot be trapped.
fn emulate(workdir: &Workdir) -> Value {
    let build = run(workdir, 0, "build");
    let mut replay =
        workdir.command(&format!("replay 1 --json --build {}", text(&build["build_id"])));
    replay.env("PATH", std::env::var_os("PATH").unwrap());
    let replay = replay.env("REPRISE_EMULATOR", "qemu-x86_64 -cpu Westmere").output().unwrap();
    serde_json::from_slice(&replay.stdout).unwrap()
}

#[test]
fn under_an_emulator_forked_processes_can_store_to_a_shared_mapping() {
    const SOURCE: &str = "#include <sys/shm.h>
        int main(void) {
            int *count = shmat(shmget(IPC_PRIVATE, 4, 0600), 0, 0);
            if (!fork()) _exit(++*count);
            wait(0);
            if (++*count != 2) abort();
            pause();
        }";
    let workdir = system(&machine("node", &[]), NO_FAULTS);
    compile_source(&workdir, SOURCE, &["-w", "-std=gnu89", "-o", "verdicts"]);
    let replay = emulate(&workdir);
    assert_eq!(replay.get("violation"), Some(&Value::Null), "{replay}");
}

#[test]
fn under_an_emulator_code_that_was_not_rewritten_makes_no_real_system_call() {
    let outside = Workdir::new();
    let marker = outside.path("marker");
    for code in ["generated", "skipped"] {
        let workdir = system(&machine("node", &[code, marker.to_str().unwrap()]), NO_FAULTS);
        let answer = emulate(&workdir);
        assert!(!marker.exists(), "{code} code made a real directory");
        assert_eq!(answer["violation"]["kind"], "unsupported", "{code}: {answer}");
    }
}

#[test]
fn under_an_emulator_no_jump_to_a_stub_is_taken_for_a_system_call() {
    // Each loop lies further from its stub than the last, so one jump holds the bytes of `syscall`.
    let source = r#"
        void loops(int *);
        __asm__(".text; loops: .cfi_startproc; xor %ecx, %ecx\n"
                ".rept 10000; 1: add (%rdi), %eax; dec %ecx; jg 1b; .endr; ret; .cfi_endproc");
        int pause(void);
        int main(void) { for (loops(&(int){0});;) pause(); }"#;
    let workdir = system("[[node]]\nprogram = \"./loops\"", NO_FAULTS);
    compile_source(&workdir, source, &["-o", "loops"]);
    let (emulated, native) = (emulate(&workdir), run(&workdir, 0, "replay 1"));
    assert_eq!(text(&emulated["trace_hash"]), text(&native["trace_hash"]), "{emulated}");
}

#[test]
fn a_call_into_a_closed_library_is_a_crash_but_only_in_the_process_that_closed_it() {
    let closing = |way| machine("node", &[way]) + "libraries = [\"libm.so.6\"]";
    hunt(&system(&closing("closed_library"), CRASHES), 0);
    for way in ["closed_library_in_use", "closed_library_in_a_child"] {
        let replay = run(&system(&closing(way), NO_FAULTS), 1, "replay 1");
        assert!(text(&replay["violation"]["symptom"]).starts_with("SIGSEGV"), "{way}: {replay}");
    }
}

#[test]
fn a_c_program_can_end_a_thread() {
    hunt(&system(&machine("node", &["pthread_exit"]), NO_FAULTS), 0);
}

#[test]
fn a_failure_after_a_refused_call_blames_no_program_and_hides_no_crash() {
    for (way, symptom) in [
        ("refused_and_panics", "inotify_init"),
        ("refused_and_lingers", "inotify_init"),
        ("refused_and_reports", "inotify_init"),
        ("refused_and_crashes", "inotify_init, and then SIGSEGV in main"),
    ] {
        let hunt = hunt(&system(&machine("node", &[way]), CRASHES), 2);
        let [found] = list(&hunt["findings"]) else { panic!("{way}: {hunt:#}") };
        assert_eq!((text(&found["kind"]), text(&found["symptom"])), ("unsupported", symptom));
    }
}

#[test]
fn a_32_bit_call_from_generated_code_blames_no_program() {
    let hunt = hunt(&system(&machine("node", &["generated_32_bit_call"]), CRASHES), 2);
    let [found] = list(&hunt["findings"]) else { panic!("{hunt:#}") };
    assert_eq!(found["symptom"], "a 32-bit system call (int 0x80)");
}

#[test]
fn a_32_bit_call_from_generated_code_does_not_reach_the_real_kernel() {
    let workdir = Workdir::new();
    // push rbx; mov eax, 39 (mkdir); mov ebx, edi; mov ecx, esi; int 0x80; pop rbx; ret
    let source = r#"#include <sys/mman.h>
        char path[4096];
        int main(int count, char **arguments) {
            char *page = mmap(0, 4096, 7, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
            memcpy(page, "\x53\xb8\x27\0\0\0\x89\xfb\x89\xf1\xcd\x80\x5b\xc3", 14);
            strcpy(path, arguments[1]);
            return ((int (*)(char *, int))page)(path, 0777) != 0;
        }"#;
    compile_source(&workdir, source, &["-include", "string.h", "-no-pie", "-o", "verdicts"]);
    workdir.write("reprise.toml", &machine("node", &[workdir.path("made").to_str().unwrap()]));
    assert!(hunt(&workdir, 2).to_string().contains("32-bit") && !workdir.path("made").exists());
}

#[test]
fn a_loop_that_keeps_a_runnable_thread_from_ending_it_is_not_called_a_hang() {
    hunt(&system(&machine("node", &["work_until_told"]), NO_FAULTS), 0);
}

/// A server that replies, and its client, under short crashes.
fn asking(server: &str, client: &str) -> Workdir {
    let server = machine("node", &[server]) + "env.REPLY = \"yes\"\n";
    let crashes = "only_faults = [\"crash\"]\n\
                   faults.crash = { percent = 100, every = \"500ms\", lasts = \"10ms\" }";
    system(&(server + &machine("client", &[client])), crashes)
}

#[test]
fn a_client_that_gives_up_in_silence_or_asserts_only_at_its_start_shows_no_work() {
    for client in ["ask_prints_quits", "ask_asserts_at_start", "ask_asserts_at_start_quits"] {
        let hunt = hunt(&asking("deaf_server", client), 1);
        assert_eq!(hunt["seeds_failed"], 6, "{client}");
        assert_eq!(hunt["findings"][0]["symptom"], "no work shown", "{client}");
    }
}

#[test]
fn a_server_that_is_deaf_after_a_restart_fails_although_its_client_gives_up_or_only_asserts() {
    for (client, symptom) in
        [("ask_prints_quits", "client gave up"), ("ask_asserts_once_served", "no replies")]
    {
        hunt(&asking("server", client), 0);
        let hunt = hunt(&asking("server_deaf_after_restart", client), 1);
        assert!(list(&hunt["findings"]).iter().any(|it| it["symptom"] == symptom), "{hunt:#}");
    }
}

#[test]
fn a_server_needs_so_reuseaddr_to_restart_at_once_unless_its_machine_lost_power() {
    let workdir = asking("server_without_reuse", "ask_prints");
    let found = &hunt(&workdir, 1)["findings"][0];
    assert_eq!(found["symptom"], "bind Address already in use");
    let workdir = asking("server_without_reuse", "ask_prints");
    workdir.write("reprise.toml", &workdir.read("reprise.toml").replace("crash", "power_loss"));
    hunt(&workdir, 0);
}

#[test]
fn a_loop_that_a_sleeping_thread_would_end_is_not_called_a_hang() {
    hunt(&system(&machine("node", &["work_until_told_late"]), NO_FAULTS), 0);
}

#[test]
fn a_loop_that_cannot_be_interrupted_is_not_called_a_hang() {
    let error = refusal(&machine("node", &["spin_without_room"]));
    assert!(error.contains("a switch of threads in a loop"), "{error}");
}

#[test]
fn an_endless_loop_is_a_hang_although_another_thread_keeps_waking() {
    let replay = run(&system(&machine("node", &["loop_beside_a_timer"]), NO_FAULTS), 1, "replay 1");
    assert_eq!(replay["violation"]["symptom"], "in loop_beside_a_timer");
}

#[test]
fn a_shared_directory_may_hold_elf_files_that_nothing_loads() {
    let shared = "read_only = { \"/usr/share/app\" = \"assets\" }\n";
    let workdir = system(&(shared.to_string() + &machine("node", &["idle"])), NO_FAULTS);
    std::fs::create_dir(workdir.path("assets")).unwrap();
    compile_source(&workdir, "int unused;", &["-c", "-o", "assets/unused.o"]);
    workdir.write("assets/for-another-processor", "\x7fELF\x01\x01\x01");
    run(&workdir, 0, "replay 1");
}

#[test]
fn running_an_elf_file_that_cannot_be_loaded_blames_no_program() {
    let shared = "read_only = { \"/bin/other\" = \"other\" }\n".to_string();
    let workdir = system(&(shared + &machine("node", &["execute", "/bin/other"])), NO_FAULTS);
    workdir.write("other", "\x7fELF\x01\x01\x01");
    let error = text(&hunt(&workdir, 2)["error"]).to_string();
    assert!(error.contains("/bin/other, which the simulator cannot load"), "{error}");
}

#[test]
fn an_endless_loop_is_named_by_its_own_function_and_not_by_the_one_that_takes_the_time() {
    let replay = run(&system(&machine("node", &["loop_over_functions"]), NO_FAULTS), 1, "replay 1");
    assert_eq!(replay["violation"]["property"], "program_hang");
    assert_eq!(replay["violation"]["symptom"], "in loop_over_functions");
}

#[test]
fn a_loop_of_tail_calls_or_of_long_jumps_has_one_name_wherever_it_is_stopped() {
    let replay = run(&system(&machine("node", &["call_election"]), NO_FAULTS), 1, "replay 1");
    assert_eq!(replay["violation"]["symptom"], "in call_election");
    // Where a jump leads through a pointer, nothing proves that the loop is endless.
    for name in ["announce", "loop_by_jumps"] {
        let error = refusal(&machine("node", &[name]));
        assert!(error.contains(&format!("still computing, in {name}")), "{error}");
    }
}

#[test]
fn a_program_that_uses_less_memory_than_its_machine_has_is_not_blamed() {
    run(&system(&machine("node", &["use_memory", "2900"]), NO_FAULTS), 0, "replay 1");
    let error = refusal(&machine("node", &["use_memory", "3500"]));
    assert!(error.contains("more than 3 GiB of memory in use"), "{error}");
}

#[test]
fn a_run_that_fills_the_simulators_own_heap_blames_no_program() {
    let error = refusal(&machine("node", &["large_file"]));
    assert!(error.contains("the simulator's own heap of 1024 MiB"), "{error}");
    let crashes = "only_faults = [\"crash\"]\nfaults.crash = { percent = 100, every = \"1s\" }";
    let workdir = system(&machine("node", &["large_file_after_restart"]), crashes);
    let hunt = run(&workdir, 2, "hunt --seeds 0..1 --jobs 1 --no-shrink");
    let [found] = list(&hunt["findings"]) else { panic!("{hunt:#}") };
    assert_eq!(found["kind"], "unsupported");
    assert_eq!(found["symptom"], "more than the simulator's own heap holds");
}

#[test]
#[should_panic(expected = "the simulator's own heap")]
fn known_issue_a_run_may_write_more_than_the_simulators_own_heap_holds() {
    hunt(&system(&machine("node", &["large_file"]), NO_FAULTS), 0);
}

#[test]
fn stores_to_a_file_in_memory_do_not_pile_up_in_the_simulators_heap() {
    let source = "#include <sys/mman.h>
        int main(void) {
            int file = memfd_create(\"code\", 0), size = 1 << 16;
            char *code = (ftruncate(file, size), mmap(0, size, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0));
            for (int turn = 0; turn < 20000; turn++) memset(code, turn, size), getppid();
            pause();
        }";
    let workdir = system(&machine("node", &[]), NO_FAULTS);
    compile_source(&workdir, source, &["-w", "-o", "verdicts"]);
    run(&workdir, 0, "build");
}

#[test]
fn a_seed_keeps_its_trace_however_the_driver_was_told_to_lay_out_addresses() {
    let workdir =
        system(&(machine("node", &["server"]) + &machine("client", &["patient_client"])), "");
    let expected = run(&workdir, 0, "replay 1")["trace_hash"].take();
    let usual = workdir.command("replay 1 --system reprise.toml --json");
    for (program, option) in [
        ("prlimit", "--stack=unlimited"),
        ("setarch", "--addr-compat-layout"),
        ("setarch", "--addr-no-randomize"),
        ("setarch", "--read-implies-exec"),
        ("setarch", "--mmap-page-zero"),
        ("setarch", "--32bit"),
    ] {
        let mut unusual = std::process::Command::new(program);
        unusual.arg(option).arg(usual.get_program()).args(usual.get_args());
        unusual.envs(usual.get_envs().filter_map(|(name, value)| Some((name, value?))));
        unusual.env("REPRISE_RUNTIME", &*crate::RUNTIME).env("PATH", "/usr/bin");
        let output = unusual.current_dir(workdir.path("")).output().unwrap();
        assert!(output.status.success(), "{option}: {output:?}");
        let answer: Value = serde_json::from_slice(&output.stdout).unwrap();
        assert_eq!(answer["trace_hash"], expected, "{option}");
    }
}

/// The driver cannot undo `vm.legacy_va_layout`, which has the same effect as this.
#[test]
fn a_build_that_is_loaded_among_its_guests_addresses_says_so_and_finds_nothing() {
    let workdir = system(&machine("node", &["server"]), "");
    let mut replay = workdir.command("replay 1 --system reprise.toml");
    replay.env("REPRISE_RUNTIME", &*crate::RUNTIME).env("PATH", "/usr/bin");
    let output = replay.env("REPRISE_EMULATOR", "setarch --addr-compat-layout").output().unwrap();
    assert_eq!(output.status.code(), Some(2), "{output:?}");
    assert!(String::from_utf8_lossy(&output.stderr).contains("vm.legacy_va_layout"), "{output:?}");
}

#[test]
fn a_clients_subshell_may_die_of_sigpipe() {
    let script =
        "while :; do (while echo x; do sleep 0.02; done >/dev/tcp/10.0.0.1/5000); sleep 0.1; done";
    let client = format!("[[client]]\nprogram = 'bash'\nargs = {}\n", json!(["-c", script]));
    let workdir = system(&(machine("node", &["server"]) + &client), CRASHES);
    run(&workdir, 0, "hunt --seeds 0..4 --jobs 1 --no-shrink --properties client_exit");
}

#[test]
fn a_client_whose_first_attempt_meets_a_fault_still_shows_work() {
    let workdir = asking("server", "ask_asserts_once_tried");
    workdir.write("reprise.toml", &workdir.read("reprise.toml").replace("\"10ms\"", "\"2s\""));
    run(&workdir, 0, "hunt --seeds 0..16 --jobs 1 --no-shrink");
}

#[test]
fn replies_to_one_client_do_not_excuse_that_another_starves() {
    let beside_another = |server| {
        let workdir = asking(server, "ask_asserts_once_served");
        let other = machine("node", &["server"])
            + "env.REPLY = \"yes\"\n"
            + &machine("client", &["ask_second_asserts_once_served"]);
        let text = workdir.read("reprise.toml").replace("[profile]", &(other + "[profile]"));
        workdir.write("reprise.toml", &text);
        workdir
    };
    hunt(&beside_another("server"), 0);
    let hunt = hunt(&beside_another("server_deaf_after_restart"), 1);
    assert_eq!(hunt["findings"][0]["symptom"], "no replies");
}

#[test]
fn a_server_that_only_gives_errors_after_a_fault_is_not_live_without_a_history() {
    let replying = |before: &str, after: &str, status| {
        let workdir = asking("server_errs_after_restart", "ask_asserts_once_served");
        let replies = format!("env.ANSWER = '{before}'\nenv.ERROR = '{after}'\nenv.REPLY");
        workdir.write("reprise.toml", &workdir.read("reprise.toml").replace("env.REPLY", &replies));
        hunt(&workdir, status)["findings"][0]["symptom"].clone()
    };
    assert_eq!(replying("HTTP/1.1 200 OK", "HTTP/1.1 503 No leader", 1), "no replies");
    assert_eq!(replying("+OK", "-LOADING still", 1), "no replies");
    replying("HTTP/1.1 200 OK", "HTTP/1.1 404 Not Found", 0);
    replying("-NOAUTH log in", "-NOAUTH log in", 2);
    for (before, after) in [
        ("yes", "busy"),
        ("ok: true", "ok: false"),
        ("HTTP/1.1 200 OK", "HTTP/1.1 429 Later"),
        ("the result is here", "the result is missing"),
        ("status 0", "status 5"),
    ] {
        assert_eq!(replying(before, after, 2), "recovery in doubt");
    }
}

#[test]
fn assertions_after_encrypted_replies_prove_no_recovery_but_a_ready_check_does() {
    let workdir = asking("server", "ask_asserts_success_sometimes");
    let record = "env.ANSWER = \"\\u0017\\u0003\\u0003secret\"\nenv.REPLY";
    let file = workdir.read("reprise.toml").replace("env.REPLY", record);
    workdir.write("reprise.toml", &file);
    let error = hunt(&workdir, 2)["error"].to_string();
    assert!(error.contains("encrypted") && error.contains("`ready_check = [...]`"), "{error}");
    workdir.write("reprise.toml", &file.replace("env.REPLY", "ready_check = ['true']\nenv.REPLY"));
    hunt(&workdir, 0);
}

#[test]
fn only_an_assertion_that_a_success_reaches_without_faults_proves_recovery() {
    for client in ["ask_asserts_each_outcome", "ask_asserts_success_sometimes"] {
        hunt(&asking("server", client), 0);
        let hunt = hunt(&asking("server_errs_after_restart", client), 2);
        assert_eq!(hunt["findings"][0]["symptom"], "recovery in doubt", "{client}");
    }
}

#[test]
fn errors_in_an_unknown_protocol_do_not_pass_without_a_history() {
    let workdir = asking("server_errs_after_restart", "ask_asserts_once_served");
    let mut plan = run(&workdir, 0, "plan 0");
    plan["faults"] =
        json!([{ "at": "2s", "lasts": "10ms", "target": { "nodes": [0] }, "do": "crash" }]);
    workdir.write("plan.json", &plan.to_string());
    let replay = run(&workdir, 1, "replay plan.json");
    assert_eq!(replay["violation"]["property"], "liveness");
}

#[test]
fn a_client_that_cannot_be_started_again_proves_nothing_and_is_not_blamed() {
    let workdir = asking("server", "ask_asserts_once_served_lives_once");
    let error = hunt(&workdir, 2)["error"].to_string();
    assert!(error.contains("`ready_check = [...]`"), "{error}");
}

/// How a run ends under an emulator, if its program makes this check of a table that reads as a system call.
fn emulated_check_of_a_table(is_wrong: &str) -> Value {
    let workdir = system(&machine("node", &["correct"]), NO_FAULTS);
    let source =
        crate::rewriting::TABLE_AFTER_A_CALL.replace("holder[3 + count] != 0x89", is_wrong);
    compile_source(&workdir, &source, &["-O2", "-w", "-o", "verdicts"]);
    emulate(&workdir)["violation"]["kind"].take()
}

#[test]
fn under_an_emulator_a_program_is_not_blamed_for_a_tables_bytes_beside_a_system_call() {
    assert_eq!(emulated_check_of_a_table("holder[3 + count] != 0x89"), "unsupported");
    assert_eq!(emulated_check_of_a_table("holder[3 + count] != 0"), "crash");
}

#[test]
fn under_an_emulator_nor_is_it_blamed_for_the_bytes_that_read_as_a_system_call() {
    assert_eq!(emulated_check_of_a_table("holder[6 + count] != 0x0f"), "unsupported");
}

#[test]
#[should_panic(expected = "inotify_init, and then SIGSEGV in main")]
fn known_issue_a_crash_just_after_an_unrelated_refusal_is_only_unsupported() {
    let workdir = system(&machine("node", &[]), CRASHES);
    let source = r#"int main() { inotify_init(); if (mkdir("once", 0700)) *(volatile int *)8 = 1; pause(); }"#;
    compile_source(&workdir, source, &["-w", "-o", "verdicts"]);
    hunt(&workdir, 1);
}

mod slow {
    use super::*;

    #[test]
    #[should_panic(expected = "a switch of threads in a loop")]
    fn known_issue_a_loop_with_no_room_for_a_jump_cannot_be_ended_by_another_thread() {
        run(&system(&machine("node", &["spin_without_room"]), NO_FAULTS), 0, "replay 1");
    }
}

#[test]
fn errors_are_no_replies_for_a_client_that_closes_late() {
    for (later, status) in [("+OK", 0), ("-LOADING still", 1)] {
        let workdir = asking("server_errs_after_restart", "ask_asserts_once_served_closes_late");
        let replies = format!("env.ANSWER = '+OK'\nenv.ERROR = '{later}'\nenv.REPLY");
        workdir.write("reprise.toml", &workdir.read("reprise.toml").replace("env.REPLY", &replies));
        hunt(&workdir, status);
    }
}
