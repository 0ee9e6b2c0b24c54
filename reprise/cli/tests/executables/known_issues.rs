//! Each of these is expected to fail. docs/known-issues.md describes them.

use crate::workdir::{Workdir, text};
use crate::{compile_source, run};

fn system(source: &str) -> Workdir {
    let workdir = Workdir::new();
    compile_source(&workdir, source, &["-O2", "-g", "-w", "-o", "guest"]);
    let profile = "[profile]\nduration = '2s'\ncalm = '1s'";
    workdir.write("reprise.toml", &format!("[[node]]\nprogram = './guest'\n{profile}"));
    workdir
}

#[test]
#[should_panic(expected = "left: Some(0)")]
fn known_issue_a_race_within_one_instruction_is_found() {
    let source = r#"#include <pthread.h>
        long count;
        void *add(void *unused) { asm volatile("incq %0" : "+m"(count)); }
        int main() {
            for (pthread_t a, b;; count = 0, usleep(20000)) {
                pthread_create(&a, 0, add, 0), pthread_create(&b, 0, add, 0);
                pthread_join(a, 0), pthread_join(b, 0);
                if (count != 2) abort();
            }
        }"#;
    run(&system(source), 1, "hunt --jobs 2 --first --budget 5 --no-shrink");
}

#[test]
#[should_panic(expected = "it is put down to the simulator")]
fn known_issue_a_program_is_blamed_for_running_a_command_that_is_installed_nowhere() {
    let workdir = system(r#"int main() { execl("/bin/gone", "gone", 0); return 1; }"#);
    let error = run(&workdir, 2, "build")["error"].clone();
    assert!(!text(&error).contains("not emulate"), "it is put down to the simulator: {error}");
}
