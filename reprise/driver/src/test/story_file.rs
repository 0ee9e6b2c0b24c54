//! Reads a story that is written in a file, one step to a line. docs/reprise/stories.md has the steps.

use super::story::{Ending, Story};
use reprise_plan::script::Bytes;
use reprise_plan::{Action, NodeId, Span, Target};
use serde_json::Value;

/// The extension of such files.
pub const EXTENSION: &str = "story";

/// It keeps the sum of a story's waits from overflowing.
const WAIT_MAX: Span = Span::secs(86_400);

const STEPS: &str = "ask, buggify, crash, cut_power, heal, inject, partition, pause, reaches, \
                     repair, restart, resume, set, until, wait, when and wipe";

/// An error names the line.
pub fn parse(text: &str) -> Result<Story, String> {
    let (mut story, mut has_steps) = (Story::new(), false);
    for (number, line) in (1..).zip(text.trim_start_matches('\u{feff}').lines()) {
        let blame = |problem| format!("line {number}, `{}`: {problem}", line.trim().escape_debug());
        if line.contains(|character: char| character.is_control() && character != '\t') {
            return Err(blame("it has a control character; end each line with LF or CRLF".into()));
        }
        let words = shlex::split(line).ok_or_else(|| blame("a quotation is not closed".into()))?;
        if let [verb, words @ ..] = &Vec::from_iter(words.iter().map(String::as_str))[..] {
            (story, has_steps) = (add_step(story, verb, words).map_err(blame)?, true);
        }
    }
    if has_steps { Ok(story) } else { Err("it has no steps".into()) }
}

fn add_step(story: Story, verb: &str, words: &[&str]) -> Result<Story, String> {
    let usage = |words| Err(format!("write it like `{verb} {words}`"));
    match (&*verb.to_lowercase(), words) {
        ("wait", _) => Ok(story.wait_for(time(words)?)),
        ("crash", who) => Ok(story.crash(target(who)?)),
        ("cut_power", who) => Ok(story.cut_power(target(who)?)),
        ("wipe", who) => Ok(story.wipe(target(who)?)),
        ("pause", who) => Ok(story.pause(target(who)?)),
        ("partition", who) => Ok(story.partition(target(who)?)),
        ("restart", who) => story.end(Ending::RESTART, Some(target(who)?)),
        ("resume", who) => story.end(Ending::RESUME, Some(target(who)?)),
        ("repair", who) => story.end(Ending::REPAIR, Some(target(who)?)),
        ("heal", []) => story.end(Ending::HEAL, None),
        ("heal", _) => Err("it ends every partition, and names no node".into()),
        ("buggify", [site, who @ ..]) => Ok(story.buggify(site, target(who)?)),
        ("buggify", _) => usage("flush.comes_early all"),
        ("inject", [fault, who @ ..]) => Ok(story.inject(target(who)?, action(fault)?)),
        ("inject", _) => usage("disk_stall n0"),
        ("when", [probe]) => Ok(story.when(probe)),
        ("reaches", [probe]) => Ok(story.reaches(probe)),
        ("when" | "reaches", _) => usage("'the name of a probe'"),
        ("ask", [who, request, reply]) => {
            Ok(story.ask(target(&[who])?, unescape(request), unescape(reply)))
        }
        ("ask", _) => usage(r"n0 'PING\r\n' '+PONG'"),
        ("until", [role]) => Ok(story.until_role(role)),
        ("until", [who, name, value]) if let Some(NodeId(node)) = node(who) => {
            Ok(story.until(node, name, value))
        }
        ("until", _) => usage("leader` or `until n0 NAME VALUE"),
        ("set", [name, value]) if let Ok(value) = value.parse() => Ok(story.set(name, value)),
        ("set", _) => usage("segment_bytes 4096"),
        _ => Err(format!("`{}` is no step; the steps are {STEPS}", verb.escape_debug())),
    }
}

fn text_of(error: impl ToString) -> String {
    error.to_string()
}

fn time(words: &[&str]) -> Result<Span, String> {
    let text = match words {
        [number, unit] if unit.starts_with(char::is_alphabetic) => format!("{number}{unit}"),
        _ => words.join(" "),
    };
    let time: Span = text.parse().map_err(text_of)?;
    if time <= WAIT_MAX { Ok(time) } else { Err(format!("no wait is longer than {WAIT_MAX}")) }
}

fn node(word: &str) -> Option<NodeId> {
    word.strip_prefix(['n', 'N']).unwrap_or(word).parse().ok().map(NodeId)
}

fn target(words: &[&str]) -> Result<Target, String> {
    let words = words.iter().flat_map(|word| word.split(',')).filter(|word| !word.is_empty());
    match &Vec::from_iter(words)[..] {
        ["all"] => Ok(Target::All),
        ["all", "but", others @ ..] => Ok(Target::AllBut(target(others)?.into())),
        ["prober"] => Ok(Target::Prober),
        [role] if node(role).is_none() => Ok(Target::Role((*role).into())),
        words => {
            let nodes: Option<Vec<_>> = words.iter().map(|word| node(word)).collect();
            let mut nodes = nodes.filter(|nodes| !nodes.is_empty()).ok_or(
                "name the nodes like `n0`, `n0 n1`, `leader`, `all`, `all but leader` or `prober`",
            )?;
            // The step that ends a fault must name the same nodes, but may do so in any order.
            nodes.sort();
            Ok(Target::Nodes(nodes))
        }
    }
}

/// A fault's `do` in a plan. A name needs no quotes.
fn action(word: &str) -> Result<Action, String> {
    let json = match word.starts_with('{') {
        true => serde_json::from_str(word).map_err(text_of)?,
        false => Value::from(word),
    };
    serde_json::from_value(json).map_err(text_of)
}

/// Takes `\r`, `\n`, `\xFF` and the like for those bytes.
fn unescape(word: &str) -> Vec<u8> {
    let Ok(Bytes(bytes)) = word.parse();
    bytes
}

#[cfg(test)]
mod tests {
    use super::*;
    use reprise_plan::Chance;

    #[test]
    fn a_file_says_what_the_same_story_in_code_does() {
        let text = "\u{feff}# The leader loses its followers.\r\n\
                    set segment_bytes 4096\r\n\
                    until leader\r\n\
                    \r\n\
                    \twait 1.5 s   # time to write\r\n\
                    buggify 'flush comes early' all but leader\r\n\
                    when log.synced\r\n\
                    Crash n2, n1\r\n\
                    inject '{\"cpu_slow\": {\"by\": \"5ms\"}}' 0\r\n\
                    inject disk_stall leader\r\n\
                    restart n1 n2\r\n\
                    ask n0 'GET a\\\\n\\r\\n' '\\x2b'\r\n\
                    reaches log.replayed";
        let site =
            Action::Buggify { site: "flush comes early".into(), per_million: Chance::CERTAIN };
        let slow = serde_json::from_str(r#"{"cpu_slow": {"by": "5ms"}}"#).unwrap();
        let story = (Story::new().set("segment_bytes", 4096).until_role("leader").wait("1500ms"))
            .inject(Target::AllBut(Target::Role("leader".into()).into()), site)
            .when("log.synced")
            .crash([1, 2])
            .inject(0, slow)
            .inject("leader", Action::DiskStall)
            .restart([1, 2])
            .ask(0, "GET a\\n\r\n", "+")
            .reaches("log.replayed");
        assert_eq!(format!("{:?}", parse(text).unwrap()), format!("{story:?}"));
    }

    #[test]
    fn a_mistake_names_its_line_and_its_cure() {
        for (text, expected) in [
            ("wait 1s\nwait 2", "line 2, `wait 2`: `2` is not a time"),
            ("wait 1 500ms", "`1 500ms` is not a time"),
            ("wait 1,5s", "`1,5s` is not a time"),
            ("crash", "name the nodes like"),
            ("crash n0 leader", "name the nodes like"),
            ("crash n0\nrestart n1", "line 2, `restart n1`: at 0s there is nothing to restart"),
            ("kill n0", "`kill` is no step; the steps are ask"),
            ("when log is full", "write it like `when 'the name of a probe'`"),
            ("when it's full", "a quotation is not closed"),
            ("inject meteor n0", "unknown variant `meteor`"),
            ("# Nothing.\n", "it has no steps"),
            ("crash n0 # one\rwait 1s", "control character"),
        ] {
            let error = parse(text).unwrap_err();
            assert!(error.contains(expected), "{error}");
        }
    }
}
