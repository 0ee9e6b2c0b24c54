//! Hunts vary how late clients' threads run, and how long a run lasts.

use crate::workdir::Workdir;
use crate::{compile_source, run};
use serde_json::Value;

/// Eight sessions take turns. Each is woken for its own, and fails if the next one's has come by then.
const SESSIONS: &str = r#"#include <pthread.h>
    #include <semaphore.h>
    sem_t wake[8]; long turn;
    void *session(void *own) { while (!sem_wait(&wake[(long)own])) if (turn % 8 != (long)own) abort(); }
    int main() {
        for (long own = 0; own < 8; own++) pthread_create(&(pthread_t){0}, 0, session, (void *)own);
        for (usleep(10000);; turn++) sem_post(&wake[turn % 8]), usleep(10000);
    }"#;

/// Hunts a program in a new directory, and gives the property of the first finding.
fn hunt(source: &str, description: &str, options: &str, status: i32) -> Value {
    let workdir = Workdir::new();
    compile_source(&workdir, source, &["-w", "-o", "program", "-pthread"]);
    workdir.write("reprise.toml", description);
    let hunt = run(&workdir, status, &format!("hunt {options} --jobs 1 --first --no-shrink"));
    hunt["findings"][0]["property"].clone()
}

#[test]
fn sessions_that_their_sleeps_keep_apart_are_made_to_overlap() {
    let machines =
        "[[node]]\nprogram = 'sleep'\nargs = ['999']\n[[client]]\nprogram = './program'\n";
    let options = "--seeds 0..16 --properties client_exit";
    assert_eq!(hunt(SESSIONS, machines, options, 1), "program_crash");
    hunt(SESSIONS, &format!("{machines}[profile]\nsettings.client_lateness_us = 0"), options, 0);
}

#[test]
fn a_default_hunt_has_some_runs_of_minutes() {
    // It fails if it is started again after more than a minute.
    let source = "int main() { if (time(0) % 86400 > 70) abort(); pause(); }";
    let node = "[[node]]\nprogram = './program'\n[profile]\nfaults.clock_offset.percent = 0\n";
    assert_eq!(hunt(source, node, "--guided --runs 20000", 1), "program_crash");
    hunt(source, &format!("{node}duration = '15s'"), "--guided --runs 1000", 0);
}
