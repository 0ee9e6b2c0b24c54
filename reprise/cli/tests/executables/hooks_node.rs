//! The node of hooks.c, in Rust.

use reprise_host::{always, buggify, margin, sometimes};
use std::{thread::sleep, time::Duration};

fn main() {
    let arguments = Vec::from_iter(std::env::args());
    if arguments.len() > 9 {
        sometimes!("never.reached");
        always!(arguments.len() > 9, "never.checked");
        assert!(!buggify!("never.asked"));
    }
    for tick in 1.. {
        let is_early = buggify!("flush.comes_early");
        if buggify!("flush.is_harmless") {
            sleep(Duration::from_millis(1));
        }
        sometimes!(if is_early, "flush.was_early");
        margin!("ticks_to_wrap", 1000 - tick % 1000);
        always!(!is_early || arguments[1] != "early", "a flush has work");
        sleep(Duration::from_millis(50));
    }
}
