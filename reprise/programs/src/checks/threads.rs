//! Says what every thread of a system that is stuck waits for, and where.

use reprise::NodeId;
use reprise_linux::Process;

/// One line for each group of threads with the same wait and stack, innermost call first.
pub fn describe(machine: NodeId, process: &Process) -> Vec<String> {
    let mut groups: Vec<(String, String, usize)> = Vec::new();
    for (stack, wait) in process.stacks().into_iter().zip(process.waits()) {
        let frames =
            Vec::from_iter(stack.to_string().lines().skip(1).map(|it| it.trim().to_owned()));
        let state = format!("{wait}: {}", frames.join(" < "));
        match groups.iter_mut().find(|(_, known, _)| *known == state) {
            Some((.., others)) => *others += 1,
            None => groups.push((stack.thread, state, 0)),
        }
    }
    let line = |(first, state, others)| match others {
        0 => format!("{machine} thread {first} {state}"),
        _ => format!("{machine} thread {first}, like {others} more, {state}"),
    };
    groups.into_iter().map(line).collect()
}
