//! Hunts vary how late clients' threads run, and how long a run lasts.

use crate::workdir::Workdir;
use crate::{compile_source, run};
use serde_json::json;

/// Four sessions take turns, 25 ms apart. Each has a window of 1 ms, and they fail if those overlap.
const SESSIONS: &str = r#"#include <pthread.h>
    int inside;
    void *session(void *first_sleep) {
        for (usleep((long)first_sleep);; usleep(99000)) {
            if (inside++) abort();
            usleep(1000), inside--;
        }
    }
    int main() {
        for (long at = 0; at < 100000; at += 25000) pthread_create(&(pthread_t){0}, 0, session, (void *)at);
        pause();
    }"#;

#[test]
fn sessions_that_their_sleeps_keep_apart_are_made_to_overlap() {
    let workdir = Workdir::new();
    compile_source(&workdir, SESSIONS, &["-w", "-o", "client", "-pthread"]);
    let machines =
        "[[node]]\nprogram = 'sleep'\nargs = ['999']\n[[client]]\nprogram = './client'\n";
    let hunt = "hunt --seeds 0..12 --jobs 1 --first --no-shrink --properties client_exit";
    workdir.write("reprise.toml", machines);
    assert_eq!(run(&workdir, 1, hunt)["findings"][0]["property"], "program_crash");
    workdir.write("reprise.toml", &format!("{machines}[profile]\nsettings.client_lateness_us = 0"));
    run(&workdir, 0, hunt);
}

#[test]
fn a_default_hunt_has_some_runs_of_minutes() {
    let workdir = Workdir::new();
    // It fails if it is started again after more than a minute.
    let source = r#"int main() { if (time(0) % 86400 > 70) abort(); pause(); }"#;
    compile_source(&workdir, source, &["-w", "-o", "server"]);
    let node = "[[node]]\nprogram = './server'\n[profile]\nfaults.clock_offset.percent = 0\n";
    let hunt = "hunt --guided --runs 1500 --jobs 1 --first --no-shrink";
    workdir.write("reprise.toml", node);
    assert_eq!(run(&workdir, 1, hunt)["findings"][0]["property"], json!("program_crash"));
    workdir.write("reprise.toml", &format!("{node}duration = '15s'"));
    run(&workdir, 0, hunt);
}
