//! Turns a build's report of a panic, signal, hang or forbidden OS call into a [`Failure`].

use super::recording::Recording;
use crate::runner::build::{Build, Frame, Symbols, is_of_tester, unportable};
use reprise_plan::protocol::{AT_ONCE, Cause, CrashReport, IN_COLUMN, Leak, RAISED_AT};
use reprise_plan::{Actor, Failure, FailureKind, HandlerInfo};
use std::collections::BTreeMap;

/// The property of a run that allocated too much.
pub const MEMORY: &str = "memory";
/// The property of a run that used up its CPU time.
pub const SPIN: &str = "spin";

/// Comes last in a symptom, before the hash that stands for the failure's place in its function.
pub const SITE: &str = ", site ";

/// The symptom of a run of executables that filled the build's heap, which holds none of their memory.
const HEAP_IS_FULL: &str = "more than the simulator's own heap holds";
/// What the paths of other crates' sources start with, in a build.
const DEPENDENCIES: &str = "/deps/";
/// Where Linux puts a process's code, heap and stacks.
const ADDRESSES: std::ops::Range<u64> = 0x5000_0000_0000..0x8000_0000_0000;
const BACKTRACE_LINES_MAX: usize = 16;
const SYMPTOM_CHARS_MAX: usize = 100;

/// Such a run does not end at a fixed event, since tracing uses memory too.
pub fn ran_out_of_memory(failure: &Failure) -> bool {
    failure.property == MEMORY || failure.symptom == HEAP_IS_FULL
}

pub fn explained(crash: &CrashReport<'_>, recording: &Recording, build: &Build) -> Failure {
    let CrashReport { cause, detail, .. } = crash;
    let symbols = &build.symbols;
    let (detail, raised_at) = detail.rsplit_once(RAISED_AT).unwrap_or((detail, "/"));
    let (detail, column) = detail.rsplit_once(IN_COLUMN).unwrap_or((detail, ""));
    let (detail, at_once) = detail.strip_suffix(AT_ONCE).map_or((detail, false), |it| (it, true));
    let handler = recording.last();
    if let Some(summary) = crash.full_heap_advice().filter(|_| build.holds_executables()) {
        let (kind, property) = classify(Cause::Capacity);
        return failure(kind, property, HEAP_IS_FULL.into(), summary, handler);
    }
    let frames =
        backtrace([around(&crash.looping, symbols), symbols.frames(&crash.frames)].concat());
    let site = match cause {
        Cause::StackOverflow => commonest(&frames),
        // An executable's own frames are not known, and the simulator's would only mislead.
        Cause::Memory => innermost(&frames).filter(|frame| !is_of_tester(&frame.file)),
        _ => innermost(&frames),
    };
    // The compiler merges calls that panic, and a backtrace then has no line for them.
    let own = Some(raised_at).filter(|place| !place.starts_with('/'));
    let column = own.and(column.parse().ok()).unwrap_or(0);
    let source = own.map(String::from).or(site.map(Frame::place));
    let hash = match cause {
        // A leak crosses the limit at any of a function's allocations.
        Cause::Memory if !at_once => None,
        Cause::Panic | Cause::Segfault | Cause::Signal | Cause::Exit | Cause::Memory => {
            source.as_deref().and_then(|source| {
                let (file, line) = source.rsplit_once(':')?;
                symbols.site_at(file.trim_start_matches("./"), line.parse().ok()?, column)
            })
        }
        Cause::Spin | Cause::Slow | Cause::OutOfTime => {
            site.and_then(|site| loop_site(site, &crash.looping, symbols))
        }
        _ => None,
    };
    // The line at which a stack ran out is a matter of chance.
    let in_source =
        source.as_deref().filter(|_| *cause != Cause::StackOverflow).and_then(|source| {
            let (file, line) = source.rsplit_once(':')?;
            Some((symbols.function_at(file.trim_start_matches("./"), line.parse().ok()?)?, file))
        });
    // A symptom leaves out the line, so that it outlasts edits.
    let place = in_source.or(site.map(|site| (site.function.clone(), &*site.file)));
    let place = place.map_or(name(&handler), |(function, file)| format!("{function} ({file})"));
    let place = place + &hash.map_or(String::new(), |hash| format!("{SITE}{hash:06x}"));
    let line = source.map_or(String::new(), |source| format!(" at {source}"));
    let during = during(&handler);

    let (kind, property) = classify(*cause);
    let (symptom, summary) = match cause {
        Cause::Panic => {
            let first_line = detail.lines().next().unwrap_or_default();
            let message = without_values(first_line);
            let first_line = without_addresses(first_line);
            match place_in_dependency(raised_at, &frames) {
                Some(inner) => (
                    format!("{message} at {inner}, called from {place}"),
                    format!("A panic at {inner}, from a call{line}, {during}: {first_line}"),
                ),
                None => (
                    format!("{message} in {place}"),
                    format!("A panic{line}, {during}: {first_line}"),
                ),
            }
        }
        Cause::Segfault | Cause::Signal | Cause::Exit => (
            format!("{detail} in {place}"),
            format!("The process was ended by {detail}{line}, {during}."),
        ),
        Cause::StackOverflow | Cause::Memory | Cause::Output | Cause::Blocked => {
            (format!("{detail} in {place}"), format!("The run {detail}{line}, {during}."))
        }
        Cause::Capacity if detail == reprise_plan::protocol::REFUSED_MEMORY => {
            (detail.into(), format!("The run needs {detail}. Look at `ulimit -v` and `ulimit -d`."))
        }
        Cause::Capacity => (
            detail.into(),
            format!(
                "The run needs {detail}, which the simulator does not emulate. This is not a bug in the program."
            ),
        ),
        Cause::OutOfTime => (
            match crash.looping.is_empty() {
                true => "a run that takes too long".into(),
                false => format!("a loop that takes too long in {place}"),
            },
            format!(
                "The run was given up{line}, {during}. That loop may be endless, but it is too slow \
                 to reach the limit on work, so this is no verdict."
            ),
        ),
        // Unless the loop was found, where the handler was interrupted is a matter of chance.
        Cause::Spin | Cause::Slow if crash.looping.is_empty() => (
            format!("{} {detail}", name(&handler)),
            format!("The run used up its CPU time {during}, and was stopped{line}."),
        ),
        Cause::Spin | Cause::Slow => (
            format!("{} {detail} in {place}", name(&handler)),
            format!("The run used up its CPU time in a loop{line}, {during}."),
        ),
        Cause::Standstill | Cause::Storm => {
            let busiest = recording.busiest().unwrap_or_default();
            let summary = format!("Stopped because {detail}. The commonest was the {busiest}.");
            (format!("{busiest} runs without end"), summary)
        }
        Cause::Leak(leak) => {
            let what = describe(*leak).1;
            let named = unportable::name(detail).filter(|_| *leak == Leak::Instruction);
            let detail = named.as_deref().unwrap_or(detail);
            (format!("{detail} in {place}"), format!("The code{line} {what} ({detail}), {during}."))
        }
    };

    let mut evidence: Vec<String> = detail.lines().skip(1).map(without_addresses).collect();
    if !matches!(cause, Cause::Standstill | Cause::Storm) {
        evidence.extend(listed(&frames));
    }
    let output = without_addresses(&String::from_utf8_lossy(&crash.output));
    let printed: Vec<String> = output.lines().map(|line| format!("printed: {line}")).collect();
    evidence.extend_from_slice(&printed[printed.len().saturating_sub(5)..]);
    let failure = Failure { evidence, ..failure(kind, property, symptom, summary, handler) };
    match super::dead_code::departure(crash) {
        Some(departure) => departure.doubt_failure(failure),
        None => failure,
    }
}

/// The inlined calls that hold all these instructions of one function, innermost first.
fn around(instructions: &[u64], symbols: &Symbols) -> Vec<Frame> {
    // The compiler gives no line to what it has merged, and places that in some outer function.
    let has_line = |calls: &Vec<Frame>| calls.first().is_some_and(|frame| frame.line != 0);
    let mut sorted = instructions.to_vec();
    sorted.sort_unstable();
    let mut stacks = symbols.frames_at_each(&sorted);
    if stacks.iter().any(has_line) {
        stacks.retain(has_line);
    }
    let shared = |mut calls: Vec<Frame>, other: Vec<Frame>| {
        let pairs = calls.iter().rev().zip(other.iter().rev());
        let same_function = pairs.clone().take_while(|(a, b)| a.function == b.function).count();
        // Calls from different lines are different calls, even of one function.
        let same_line = pairs.take_while(|(a, b)| a.line == b.line).count();
        calls.split_off(calls.len() - same_function.min(same_line + 1))
    };
    stacks.into_iter().reduce(shared).unwrap_or_default()
}

/// The site of the loop statement in `holder`'s function that most of these instructions are in. The
/// compiler may have moved a few there from other lines.
fn loop_site(holder: &Frame, instructions: &[u64], symbols: &Symbols) -> Option<u32> {
    let is_holder = |it: &&Frame| (&it.function, &it.file) == (&holder.function, &holder.file);
    let mut lines = BTreeMap::new();
    for calls in symbols.frames_at_each(instructions) {
        let line = calls.iter().find(is_holder).map(|frame| frame.line);
        line.into_iter().for_each(|line| *lines.entry(line).or_insert(0) += 1);
    }
    // If the loop is in a dependency's function, this is the line that called that.
    lines.entry(holder.line).or_insert(1);
    let mut loops = BTreeMap::new();
    for (line, count) in lines {
        let start = symbols.loop_at(&holder.file, line);
        start.into_iter().for_each(|start| *loops.entry(start).or_insert(0) += count);
    }
    let (start, _) = loops.into_iter().max_by_key(|&(_, count)| count)?;
    symbols.site_at(&holder.file, start, 0)
}

/// The file and line of a panic, if a dependency raised it. One call into a dependency can reach
/// many bugs, and its lines do not move when the workspace is edited.
fn place_in_dependency(raised_at: &str, frames: &[Frame]) -> Option<String> {
    // The standard library may raise a panic in its own name, on its caller's behalf.
    let is_standard = raised_at.starts_with('/') && !raised_at.starts_with(DEPENDENCIES);
    let place = if is_standard { frames.first()?.place() } else { raised_at.into() };
    place.strip_prefix(DEPENDENCIES).map(String::from)
}

/// For a process that ends without a message, in the same place each time.
pub fn unexplained(status: &str, recording: &Recording) -> Failure {
    let handler = recording.last();
    let symptom = format!("{status} in {}", name(&handler));
    let summary = format!("The process ended with {status}, {}.", during(&handler));
    failure(FailureKind::Crash, "exit", symptom, summary, handler)
}

/// A failure that is placed at `handler`.
pub fn failure(
    kind: FailureKind,
    property: &str,
    symptom: String,
    summary: String,
    handler: Option<HandlerInfo>,
) -> Failure {
    let nodes = match handler {
        Some(HandlerInfo { actor: Actor::Node(node), .. }) => vec![node],
        _ => Vec::new(),
    };
    let events = handler.iter().map(|handler| handler.number).collect();
    let (property, at) = (property.into(), handler.as_ref().map(|handler| handler.at));
    Failure { kind, property, symptom, summary, evidence: Vec::new(), nodes, events, at, handler }
}

fn classify(cause: Cause) -> (FailureKind, &'static str) {
    match cause {
        Cause::Panic => (FailureKind::Crash, "panic"),
        Cause::Segfault => (FailureKind::Crash, "segfault"),
        Cause::Signal => (FailureKind::Crash, "signal"),
        Cause::StackOverflow => (FailureKind::Crash, "stack_overflow"),
        Cause::Exit => (FailureKind::Crash, "exit"),
        Cause::Memory => (FailureKind::Crash, MEMORY),
        Cause::Capacity | Cause::OutOfTime => {
            (FailureKind::Unsupported, reprise_plan::Violation::UNSUPPORTED)
        }
        Cause::Output => (FailureKind::Crash, "output"),
        Cause::Spin | Cause::Slow => (FailureKind::Hang, SPIN),
        Cause::Blocked => (FailureKind::Hang, "blocked"),
        Cause::Standstill => (FailureKind::Hang, "standstill"),
        Cause::Storm => (FailureKind::Hang, "event_storm"),
        Cause::Leak(leak) => (FailureKind::Nondeterminism, describe(leak).0),
    }
}

/// The property under which a source of nondeterminism is reported, and what the code did.
fn describe(leak: Leak) -> (&'static str, &'static str) {
    match leak {
        Leak::Clock => ("clock", "read a real clock"),
        Leak::Entropy => ("entropy", "drew real randomness, as a new HashMap or HashSet does"),
        Leak::Thread => ("thread", "started a real thread"),
        Leak::File => ("file", "used a real file"),
        Leak::Socket => ("socket", "used the real network"),
        Leak::Environment => ("environment", "consulted the machine's environment"),
        Leak::Process => ("process", "depended on a real process"),
        Leak::Sleep => ("sleep", "waited in real time"),
        Leak::FloatingPoint => ("floating_point", "used mathematics that varies by processor"),
        Leak::Instruction => ("instruction", "used an instruction that depends on the processor"),
        Leak::SystemCall => ("system_call", "called the operating system"),
    }
}

fn name(handler: &Option<HandlerInfo>) -> String {
    handler.as_ref().map_or("the setup".into(), HandlerInfo::name)
}

fn during(handler: &Option<HandlerInfo>) -> String {
    handler.as_ref().map_or("before the first event".into(), |handler| format!("in {handler}"))
}

/// Leaves out the standard library, and the build's own frames at both ends.
pub fn backtrace(mut frames: Vec<Frame>) -> Vec<Frame> {
    let hidden = ["/rustc/", "/rust/deps/", "library/"];
    frames.retain(|Frame { file, .. }| {
        let is_server = is_of_tester(file) && file.contains("/src/build/");
        !is_server && !hidden.iter().any(|prefix| file.starts_with(prefix))
    });
    frames
}

/// The innermost call, preferring the workspace's own to a dependency's.
pub fn innermost(frames: &[Frame]) -> Option<&Frame> {
    frames.iter().find(|frame| is_in_workspace(frame)).or(frames.first())
}

/// A backtrace as lines of evidence.
pub fn listed(frames: &[Frame]) -> impl Iterator<Item = String> {
    frames.iter().take(BACKTRACE_LINES_MAX).map(|frame| format!("in {frame}"))
}

pub fn is_in_workspace(frame: &Frame) -> bool {
    !frame.file.starts_with('/')
}

/// The function that recurses, since the innermost one is a matter of chance.
fn commonest(frames: &[Frame]) -> Option<&Frame> {
    let mut counts = BTreeMap::new();
    for frame in frames {
        counts.entry((&frame.file, &frame.function)).or_insert((0, frame)).0 += 1;
    }
    let most = counts.values().map(|&(count, _)| count).max()?;
    // The backtrace may end anywhere in a cycle of functions, so near ties go by name.
    let leaders = counts.into_values().filter(|&(count, _)| count * 2 > most);
    leaders.map(|(_, frame)| frame).min_by_key(|frame| !is_in_workspace(frame))
}

/// Blanks out what `{:p}` prints of an address, since those differ from process to process.
fn without_addresses(message: &str) -> String {
    let mut parts = message.split("0x");
    let mut text = parts.next().unwrap_or_default().to_owned();
    for part in parts {
        let rest = part.trim_start_matches(|letter: char| letter.is_ascii_hexdigit());
        let number = u64::from_str_radix(&part[..part.len() - rest.len()], 16).unwrap_or(0);
        text.extend(if ADDRESSES.contains(&number) { ["0x…", rest] } else { ["0x", part] });
    }
    text
}

/// Blanks out numbers, addresses, quoted text and lists, which differ from seed to seed.
fn without_values(message: &str) -> String {
    let mut general = String::new();
    let mut rest = message;
    while let Some(first) = rest.chars().next() {
        let through = |end: char| rest[1..].find(end).map_or(rest.len(), |place| place + 2);
        let word = rest.find(|letter: char| !letter.is_alphanumeric()).unwrap_or(rest.len());
        let is_number = rest[..word].contains(|letter: char| letter.is_ascii_digit())
            || word >= 8 && rest[..word].bytes().all(|letter| letter.is_ascii_hexdigit());
        let (length, blank) = match first {
            '"' => (through('"'), true),
            '[' => (rest.rfind(']').map_or(rest.len(), |place| place + 1), true),
            _ => (word.max(first.len_utf8()), is_number),
        };
        if blank {
            // A sign, a fraction or a run of numbers comes to one blank.
            let before = general.trim_end_matches(['-', '.', ',', ' ']);
            let kept = before.strip_suffix('#').unwrap_or(general.trim_end_matches('-'));
            general.truncate(kept.len());
        }
        general.push_str(if blank { "#" } else { &rest[..length] });
        rest = &rest[length..];
    }
    general.chars().take(SYMPTOM_CHARS_MAX).collect()
}

#[test]
fn panics_that_differ_only_in_particulars_look_alike() {
    for (message, general) in [
        ("the len is 3 but the index is 17", "the len is # but the index is #"),
        ("n3 lost 0x7ffe1c at -1.5ms", "# lost # at #"),
        (r#"no key "apple" in [[1, 2], [3]], é"#, "no key # in #, é"),
        ("bad checksum deadbeefcafe for {1, 2, 3}", "bad checksum # for {#}"),
    ] {
        assert_eq!(without_values(message), general);
    }
}

#[test]
fn a_message_keeps_all_its_numbers_but_addresses() {
    let message = "0x7ffe1c2b3a40 holds 0xdeadbeef, not 0x, at 0x000055d0c0ffee10.";
    assert_eq!(without_addresses(message), "0x… holds 0xdeadbeef, not 0x, at 0x….");
}

#[test]
fn a_panic_in_a_dependency_is_placed_at_the_dependencys_line() {
    let frame = |file: &str| [Frame { function: "step".into(), file: file.into(), line: 7 }];
    let (own, other) = (frame("src/node.rs"), frame("/deps/raft/src/log.rs"));
    let place = |raised_at, frames| place_in_dependency(raised_at, frames).unwrap_or_default();
    assert_eq!(place("/deps/raft/src/log.rs:292", &other), "raft/src/log.rs:292");
    assert_eq!(place("/rustc/library/core/src/slice.rs:9", &other), "raft/src/log.rs:7");
    assert_eq!(place("/rustc/library/core/src/slice.rs:9", &own), "");
    assert_eq!(place("src/node.rs:7", &other), "");
}
