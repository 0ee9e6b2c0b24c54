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

/// A method with a default could be a stub in one host, and one that no story calls could differ.
fn every_method_is_required_and_played() {
    let traits = [
        (include_str!("../../../host/src/host.rs"), "pub trait Host"),
        (include_str!("../../../host/src/flow_control.rs"), "pub trait FlowControl"),
    ];
    let methods = Vec::from_iter(traits.into_iter().flat_map(|(source, heading)| {
        let (_, rest) = source.split_once(heading).unwrap();
        let (methods, _) = rest.split_once("\n}").unwrap();
        methods.split("\n    fn ").skip(1)
    }));
    assert!(methods.len() > 25);
    for method in methods {
        let (name, _) = method.split_once('(').unwrap();
        let ending = method.chars().find(|it| matches!(it, ';' | '{'));
        assert_eq!(ending, Some(';'), "`Host::{name}` must not have a default");
        let call = format!("host.{name}(");
        assert!(
            include_str!("node.rs").contains(&call) || name == "machine",
            "no story calls `Host::{name}`"
        );
    }
}

fn main() {
    if let [_, flag, node, host, directory] = &std::env::args().collect::<Vec<_>>()[..]
        && flag == real::AS_NODE
    {
        real::be_a_node(node, host, directory);
    }
    let mut trials = vec![trial(
        "every_method_is_required_and_played".into(),
        every_method_is_required_and_played,
    )];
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
