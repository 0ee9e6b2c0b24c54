//! One node and one set of stories, played on the real host, with and without TLS, and
//! on the simulated one.

#![allow(
    clippy::disallowed_types,
    clippy::disallowed_methods,
    clippy::disallowed_macros,
    reason = "half of it is real"
)]

mod framing;
mod limits;
mod node;
mod real;
mod script;
mod simulated;
mod stories;
mod tls;

use libtest_mimic::{Arguments, Trial};
use script::Script;

fn trial(name: String, test: impl FnOnce() + Send + 'static) -> Trial {
    Trial::test(name, || {
        test();
        Ok(())
    })
}

fn main() {
    if let [_, flag, node, host, directory] = &std::env::args().collect::<Vec<_>>()[..]
        && flag == real::AS_NODE
    {
        real::be_a_node(node, host, directory);
    }
    let mut trials = Vec::new();
    for (host, play) in [
        ("real", real::play as fn(&Script)),
        ("tls", real::play_with_tls),
        ("simulated", simulated::play),
    ] {
        for (name, story) in stories::STORIES {
            let mut script = Script::default();
            story(&mut script);
            trials.push(trial(format!("{host}::{name}"), move || play(&script)));
        }
    }
    trials.extend(limits::TESTS.iter().map(|&(name, test)| trial(format!("limits::{name}"), test)));
    libtest_mimic::run(&Arguments::from_args(), trials).exit();
}
