//! Programs that the rewriter misreads, or whose loops are hard to judge.

use crate::workdir::{Workdir, text};
use crate::{compile_source, run};
use serde_json::Value;

fn system(source: &str, argument: &str) -> Workdir {
    let workdir = Workdir::new();
    compile_source(&workdir, source, &["-O2", "-w", "-D_GNU_SOURCE", "-o", "program"]);
    let node = format!("[[node]]\nprogram = \"./program\"\nargs = [\"{argument}\"]\n");
    workdir.write(
        "reprise.toml",
        &(node + "[profile]\nduration = \"4s\"\ncalm = \"4s\"\nonly_faults = []"),
    );
    workdir
}

/// The table reads as a system call, and a call could return to it.
pub const TABLE_AFTER_A_CALL: &str = r#"
    extern const volatile unsigned char holder[];
    __asm__(".pushsection .text; holder: .cfi_startproc; call 1f; .byte 0x89, 0xd0, 0x90, 0x0f, 0x05\n"
            "1: ret; .cfi_endproc; .popsection");
    int main(int count, char **arguments) {
        if (*arguments[1] == 'c' && holder[3 + count] != 0x89) abort();
        if (*arguments[1] == 'b') dprintf(1, "%d\n", holder[3 + count]), abort();
        for (;;) pause();
    }"#;

#[test]
fn a_program_is_not_blamed_for_a_table_that_was_rewritten() {
    let workdir = system(TABLE_AFTER_A_CALL, "correct");
    let hunt = run(&workdir, 2, "hunt --seeds 0..2 --jobs 1");
    let finding = &hunt["findings"][0];
    assert_eq!(text(&finding["kind"]), "unsupported");
    assert_eq!(text(&finding["symptom"]), "data among a program's instructions");
}

#[test]
fn nor_is_it_blamed_for_a_table_that_looks_like_a_case_of_a_switch() {
    // The program checks each result in place of printing it.
    let source = format!(
        "#include <stdio.h>\n#define printf(_, table) ({{ if ((int)(table >> 24) != 0x050fd089) abort(); for (;;) pause(); }})\n{}",
        include_str!("../../../linux/tests/linux/programs/delicate_code.c")
    );
    for case in ["table_behind_a_pointer", "table_before_code", "table_at_an_offset"] {
        let replay = run(&system(&source, case), 2, "replay 1");
        assert_eq!(replay["violation"]["symptom"], "data among a program's instructions");
    }
    run(&system(&source, "table_of_another_function"), 0, "replay 1");
}

#[test]
fn a_program_that_reads_its_code_and_would_fail_anyway_is_blamed() {
    let replay = run(&system(TABLE_AFTER_A_CALL, "broken"), 1, "replay 1");
    assert!(text(&replay["violation"]["symptom"]).starts_with("SIGABRT in main"), "{replay}");
}

#[test]
fn a_ring_of_tail_calls_that_seldom_changes_function_goes_by_the_first_of_their_names() {
    let source = "
        static volatile long turns;
        void first(void), second(void);
        void (*volatile states[])(void) = {first, second};
        __attribute__((noipa)) void first(void) { states[++turns % 1000000 == 0](); }
        __attribute__((noipa)) void second(void) { states[++turns % 1000000 != 0](); }
        int main(void) { second(); }";
    let refusal = run(&system(source, ""), 2, "replay 1").to_string();
    assert!(refusal.contains("still computing, in first"), "{refusal}");
}

#[test]
fn a_program_that_checks_code_which_it_runs_is_not_blamed() {
    let source = r#"
        extern const volatile unsigned char checked[], copy[];
        #define LOOP "mov $99, %ecx; 1: add $1000, %eax; imul %eax, %eax; dec %ecx; jnz 1b; ret"
        __asm__(".pushsection .text; checked: .cfi_startproc; " LOOP "; .cfi_endproc; .data; copy: " LOOP "; .popsection");
        int main(void) {
            ((void (*)(void))checked)();
            for (int at = 0; copy[at] != 0xc3; at++) if (checked[at] != copy[at]) abort();
            pause();
        }"#;
    let hunt = run(&system(source, ""), 2, "hunt --seeds 0..2 --jobs 1");
    assert_eq!(hunt["findings"][0]["symptom"], "data among a program's instructions");
}

#[test]
fn a_program_that_checks_the_code_of_its_system_calls_is_not_blamed_but_one_that_does_not_is() {
    let source = r#"
        extern const volatile unsigned char checked[];
        __asm__(".pushsection .text; checked: .cfi_startproc; mov $39, %eax; syscall; ret; .cfi_endproc; .popsection");
        int main(int count, char **words) {
            ((void (*)(void))checked)();
            if (*words[1] == 'b' || checked[0] != 0xb8 || checked[5] != 0x0f) abort();
            pause();
        }"#;
    let replay = run(&system(source, "correct"), 2, "replay 1");
    assert_eq!(replay["violation"]["symptom"], "data among a program's instructions");
    run(&system(source, "broken"), 1, "replay 1");
}

#[test]
fn nor_is_one_whose_self_test_is_long_enough_to_be_descheduled() {
    let source = r#"
        extern const volatile unsigned char checked[], copy[];
        #define LOOP "mov $999999, %ecx; 1: add $1000, %eax; imul %eax, %eax; dec %ecx; jnz 1b; ret"
        __asm__(".pushsection .text; checked: .cfi_startproc; " LOOP "; .cfi_endproc; .data; copy: " LOOP "; .popsection");
        int main(int count, char **words) {
            unsigned differences = 0;
            ((void (*)(void))checked)();
            for (int round = 0; round < 99999 && *words[1] == 'c'; round++)
                for (int at = 0; copy[at] != 0xc3; at++) differences |= checked[at] ^ copy[at];
            if (differences || *words[1] == 'b') abort();
            pause();
        }"#;
    run(&system(source, "correct"), 2, "replay 1");
    run(&system(source, "broken"), 1, "replay 1");
}

#[test]
fn nor_is_one_that_checks_its_code_after_much_other_work() {
    let source = r#"
        extern const volatile unsigned char checked[];
        __asm__(".pushsection .text; checked: .cfi_startproc; mov $39, %eax; syscall; ret; .cfi_endproc; .popsection");
        volatile int turns;
        int main(void) {
            ((void (*)(void))checked)();
            while (turns < 10000000) turns++;
            if (checked[0] != 0xb8 || checked[5] != 0x0f) abort();
            pause();
        }"#;
    let replay = run(&system(source, ""), 2, "replay 1");
    assert_eq!(replay["violation"]["symptom"], "data among a program's instructions");
}

#[test]
fn a_failure_is_doubted_only_after_a_child_of_vfork_has_held_other_threads_up() {
    let source = r#"
        volatile int ticks;
        void *tick(void *unused) { for (;; usleep(1000)) ticks++; }
        int main(int count, char **words) {
            pthread_create(&(long){0}, 0, tick, 0);
            if (!vfork()) *words[1] == 'w' && sleep(1), _exit(0);
            if (ticks < 100) abort();
            pause();
        }"#;
    // The trial run refuses a system that is unsupported without faults.
    let refusal = run(&system(source, "waits"), 2, "replay 1").to_string();
    assert!(refusal.contains("A child of `vfork` has waited"), "{refusal}");
    run(&system(source, "exits"), 1, "replay 1");
}

/// Replays a node that runs some code just before the planned end. The trial run does not.
#[track_caller]
fn ending_with(code: &str, status: i32) -> Value {
    let source = format!(
        "volatile unsigned flag = 1, turns; volatile long pthread;
         void lower(int signal) {{ flag = 0; }}
         void *tick(void *unused) {{ for (;;) sleep(1); }}
         void *serve(void *unused) {{
             for (;; usleep(100000)) dprintf(1, \"history: 1 read k\\nhistory: 1 ok nil\\n\");
         }}
         void again(int signal) {{ alarm(1); }}
         void *feed(void *unused) {{ for (;; flag = 0) sleep(1); }}
         int main(int count, char **words) {{ usleep(7900000); if (*words[1] == '1') {{ {code} }} tick(0); }}"
    );
    let workdir = system(&source, "{late}");
    let setting = "settings.late = { default = 0, range = [0, 1], percent = 0 }\n";
    workdir.write("reprise.toml", &(setting.to_owned() + &workdir.read("reprise.toml")));
    workdir.write("late.toml", "settings.late = 1");
    run(&workdir, status, "replay 1 --profile late.toml")
}

#[test]
fn waiting_for_a_flag_or_a_lock_is_a_hang_if_nothing_else_can_run() {
    for wait in [
        "volatile int own = 1; while (own);",
        "while (flag);",
        "while (__sync_lock_test_and_set(&flag, 1)) __builtin_ia32_pause();",
    ] {
        let violation = &ending_with(wait, 1)["violation"];
        assert_eq!([&violation["property"], &violation["symptom"]], ["program_hang", "in main"]);
    }
    ending_with("signal(14, lower), alarm(3); while (flag);", 0);
    ending_with("pthread_create(&pthread, 0, feed, 0); while (flag);", 0);
}

const WAITS: [&str; 4] = [
    "while (flag);",
    "while (flag) sched_yield();",
    "while (flag) turns = 0;",
    "while (__sync_lock_test_and_set(&flag, 1)) __builtin_ia32_pause();",
];

#[test]
fn a_thread_that_polls_passes_if_it_does_jobs_or_asks_the_kernel_or_the_system_serves() {
    for wait in WAITS {
        let worker = format!("for (;; flag = 1, pthread++) {wait}");
        ending_with(&format!("pthread_create(&pthread, 0, feed, 0); {worker}"), 0);
    }
    ending_with("pthread_create(&pthread, 0, serve, 0); while (flag);", 0);
    let beside_a_timer = |code| format!("pthread_create(&pthread, 0, tick, 0); {code}");
    ending_with(&beside_a_timer("for (;;) poll(0, 0, 0);"), 0);
    ending_with(&beside_a_timer("while (__sync_lock_test_and_set(&turns, turns + 1) < 2e7);"), 0);
}

#[test]
fn a_run_does_not_pass_while_a_computation_is_undecided() {
    for code in ["while (flag) turns++;", "signal(15, lower); while (flag);"] {
        let symptom = &ending_with(code, 2)["violation"]["symptom"];
        assert_eq!(symptom, "a computation that takes too long in main", "{code}");
    }
}

#[test]
fn a_run_waits_for_the_computations_that_began_before_its_planned_end() {
    let count = "for (long it = 0; it < 200000000; it++) turns = it;";
    ending_with(&format!("{count} abort();"), 1);
    assert_eq!(ending_with(count, 0)["simulated_seconds"], 9.0);
    ending_with(&format!("for (;; usleep(1)) {count}"), 0);
}

#[test]
#[should_panic(expected = "a computation that takes too long in main")]
fn known_issue_a_lone_thread_that_polls_for_sigterm_is_unsupported() {
    ending_with("signal(15, lower); while (flag);", 0);
}

#[test]
fn a_watched_thread_passes_the_trap_of_a_waiting_loop() {
    // Jumps lead to both sides of `pause`, so a patch has no room there.
    let wait =
        r#"__asm__ volatile("xor %%ecx, %%ecx; jrcxz 2f; 1: pause; 2: jrcxz 1b" ::: "rcx");"#;
    assert_eq!(ending_with(wait, 1)["violation"]["property"], "program_hang");
}

mod slow {
    use super::*;

    #[test]
    fn a_long_machine_of_tail_calls_is_no_hang_although_its_last_state_is_computed() {
        let source = "
            void step(long), done(long);
            volatile long first, distance;
            __attribute__((noipa)) void step(long left) { ((void (*)(long))(~first + distance * !left))(left - 1); }
            __attribute__((noipa)) void done(long left) { for (;;) pause(); }
            int main(void) { first = ~(long)step, distance = (long)done - (long)step, step(9000000000); }";
        run(&system(source, ""), 0, "replay 1");
    }

    #[test]
    fn a_long_machine_of_tail_calls_that_has_a_last_state_is_no_hang() {
        let source = "
            void step(long), done(long);
            void (*volatile states[])(long) = {step, done};
            __attribute__((noipa)) void step(long left) { states[left == 0](left - 1); }
            __attribute__((noipa)) void done(long left) { for (;;) pause(); }
            int main(void) { step(9000000000); }";
        run(&system(source, ""), 0, "replay 1");
    }

    #[test]
    fn with_no_client_a_thread_that_spins_for_ever_beside_other_code_is_no_pass() {
        for other in ["pthread_create(&pthread, 0, tick, 0);", "signal(14, again), alarm(1);"] {
            for wait in WAITS {
                let symptom = &ending_with(&format!("{other} {wait}"), 2)["violation"]["symptom"];
                assert_eq!(symptom, "a computation that takes too long in main", "{other} {wait}");
            }
        }
    }
}
