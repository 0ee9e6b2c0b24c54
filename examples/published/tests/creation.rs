//! Kills each engine while it creates its files, on the real kernel, and starts it again.

use std::process::{Command, Stdio};
use std::thread::sleep;
use std::time::Duration;

fn opens_after_a_kill(program: &str) {
    for attempt in 0..300 {
        let directory = tempfile::tempdir().unwrap();
        let run_for = |time| {
            let mut command = Command::new(program);
            command.current_dir(&directory).stdout(Stdio::null()).stderr(Stdio::piped());
            let mut child = command.spawn().unwrap();
            sleep(time);
            child.kill().unwrap();
            String::from_utf8(child.wait_with_output().unwrap().stderr).unwrap()
        };
        run_for(Duration::from_micros(attempt * 20));
        assert_eq!(run_for(Duration::from_millis(50)), "", "at attempt {attempt}");
    }
}

#[test]
fn fjall() {
    opens_after_a_kill(env!("CARGO_BIN_EXE_fjall"));
}

#[test]
fn redb() {
    opens_after_a_kill(env!("CARGO_BIN_EXE_redb"));
}
