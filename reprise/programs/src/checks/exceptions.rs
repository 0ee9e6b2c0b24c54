//! Reads what a language's runtime prints about an exception that nothing caught.
//!
//! Programs also log the exceptions that they do catch, with the same stack traces. So a trace
//! alone means nothing: only the runtime's own words around it count.

use std::path::Path;

pub const TRACEBACK: &str = "Traceback (most recent call last):";

/// The starts of lines that runtimes print only for an uncaught exception.
const BANNERS: [&str; 6] = [
    // Java's for any thread, and Python's for any but the main one.
    "Exception in thread ",
    "Exception ignored in thread started by",
    // .NET's, Deno's, and PHP's with and without `log_errors`.
    "Unhandled exception. ",
    "error: Uncaught ",
    "PHP Fatal error:  Uncaught ",
    "Fatal error: Uncaught ",
];

/// The ends of such lines: those of Python's asyncio, which may have a logger's prefix, and Ruby's.
const BANNER_ENDS: [&str; 6] = [
    "Fatal error: protocol.data_received() call failed.",
    "Fatal error: protocol.buffer_updated() call failed.",
    "Fatal error: protocol.eof_received() call failed.",
    "Task exception was never retrieved",
    "Unhandled exception in client_connected_cb",
    "terminated with exception (report_on_exception is true):",
];

/// Python's `socketserver` prints this, between two rules, for what a request's handler let through.
const FAILED_REQUEST: &str = " during processing of request from ";
const RULE: &str = "----------------------------------------";

/// A handler is meant to let these through, for the server to drop the connection. Those of Python's
/// own library do.
const CONNECTION_ERRORS: [&str; 11] = [
    "BrokenPipeError",
    "ConnectionAbortedError",
    "ConnectionRefusedError",
    "ConnectionResetError",
    "TimeoutError",
    "socket.timeout",
    "ssl.SSL",
    "http.client.RemoteDisconnected",
    // ENETUNREACH, ENOTCONN and EHOSTUNREACH have no class of their own.
    "OSError: [Errno 101]",
    "OSError: [Errno 107]",
    "OSError: [Errno 113]",
];

/// If the last of these lines shows that an exception was not caught, where its report begins.
pub fn uncaught(lines: &[String]) -> Option<usize> {
    let (line, earlier) = lines.split_last()?;
    if BANNERS.iter().any(|it| line.starts_with(it))
        || BANNER_ENDS.iter().any(|it| line.ends_with(it))
    {
        return Some(earlier.len());
    }
    // A program may use asyncio's first line itself, but not with the second.
    if line.starts_with("handle: <") && earlier.last()?.contains("Exception in callback ") {
        return Some(earlier.len() - 1);
    }
    // Python's `multiprocessing` names the child that has died.
    let names_child = |it: &String| it.starts_with("Process ") && it.ends_with(':');
    if line == TRACEBACK
        && earlier.last().is_some_and(|it| names_child(it) && it.split(' ').count() == 2)
    {
        return Some(earlier.len() - 1);
    }
    if line == RULE {
        return failed_request(earlier);
    }
    // Node marks the place in the source first, and signs with its version last.
    let version = line.strip_prefix("Node.js v")?;
    let marks_place = |it: &String| it.trim().chars().all(|it| it == '^');
    earlier.iter().rposition(marks_place).map(|it| it + 1).filter(|_| !version.contains(' '))
}

/// Where `socketserver`'s report begins, if it ends with these lines and no connection is to blame.
fn failed_request(lines: &[String]) -> Option<usize> {
    let start = lines.iter().rposition(|it| it.contains(FAILED_REQUEST) || it == RULE)?;
    let report = &lines[start..];
    let is_excused = |line: &String| CONNECTION_ERRORS.iter().any(|it| line.starts_with(it));
    (report[0] != RULE && python(report).is_some() && !report.iter().any(is_excused))
        .then_some(start)
}

/// As [`uncaught`], for the last words of a process that has exited with status 1. That is what
/// Python does after a program's own `sys.excepthook` has logged the exception, and what Ruby does.
///
/// `ended` has Python's arguments, if its script had ended, and not by `sys.exit`, when it printed.
pub fn fatal(lines: &[String], ended: Option<&[String]>) -> Option<usize> {
    // Ruby's frames begin with a tab, and follow the rest of the message and any hints.
    const MESSAGE_LINES_MAX: usize = 12;
    let is_frame = |(_, line): &(usize, &String)| line.starts_with('\t');
    let message =
        lines.iter().enumerate().rev().skip_while(is_frame).take_while(|it| !is_frame(it));
    if let Some((start, _)) = message.take(MESSAGE_LINES_MAX).find(|(_, it)| ruby(it).is_some()) {
        return Some(start);
    }
    let last = lines.iter().rposition(|it| !it.starts_with([' ', '\t']))?;
    let start = lines[..last].iter().rposition(|it| !it.starts_with(' '))?;
    // The traceback of a caught exception begins at the function that caught it.
    let (file, function) = lines[start + 1].strip_prefix("  File \"")?.split_once('"')?;
    let is_script = |it: &String| Path::new(it).file_name() == Path::new(file).file_name();
    let is_in_script = ended?.iter().any(is_script) || ["<string>", "<stdin>"].contains(&file);
    let is_whole = function.ends_with("in _run_module_as_main")
        || function.ends_with("in <module>") && is_in_script;
    (lines[start].ends_with(TRACEBACK) && is_whole).then_some(start)
}

/// An exception, as its report describes it.
#[derive(Debug, PartialEq)]
pub struct Exception {
    /// Its type and where it was thrown, which are the same in every run.
    pub symptom: String,
    /// The line with its type and message.
    pub message: String,
}

pub fn describe(report: &[String]) -> Option<Exception> {
    python(report)
        .or_else(|| java_or_node(report))
        .or_else(|| report.iter().find_map(|it| ruby(it)))
}

fn exception(message: &str, place: &str) -> Exception {
    let kind = message.split([':', ' ']).next().unwrap_or_default();
    Exception { symptom: format!("{kind} at {place}"), message: message.into() }
}

/// Of a chain of exceptions, the last is the one that was not caught.
fn python(report: &[String]) -> Option<Exception> {
    let report = report.split(|it| it == RULE).next()?;
    let start = report.iter().rposition(|it| it.ends_with(TRACEBACK))?;
    // The members of an exception group have a margin.
    let lines =
        report[start + 1..].iter().map(|it| it.trim_start().strip_prefix("| ").unwrap_or(it));
    let frames = lines.clone().take_while(|it| it.starts_with(' '));
    let frames = frames.filter_map(|it| it.strip_prefix("  File \"")?.split_once("\", line "));
    let (file, line) = frames.last()?;
    let place = format!("{file}:{}", line.split(',').next()?);
    Some(exception(lines.clone().find(|it| !it.starts_with(' '))?, &place))
}

fn java_or_node(report: &[String]) -> Option<Exception> {
    let mut frames = report.iter().filter_map(|it| it.trim_start().strip_prefix("at "));
    let is_own = |it: &&str| !it.starts_with("java.") && !it.contains("node:");
    let frame = frames.clone().find(is_own).or(frames.next())?;
    let first = report.first()?;
    let after_thread = first.strip_prefix(BANNERS[0]).and_then(|it| Some(it.split_once("\" ")?.1));
    let message = after_thread.or(BANNERS.iter().find_map(|it| first.strip_prefix(it)));
    Some(exception(message.unwrap_or(first), frame.trim_end_matches(" {")))
}

/// Ruby prints `FILE:LINE:in 'METHOD': MESSAGE (TYPE)`.
pub fn ruby(line: &str) -> Option<Exception> {
    let (place, _) = line.split_once(":in ").filter(|(place, _)| !place.contains(' '))?;
    let (_, kind) = line.strip_suffix(')')?.rsplit_once(" (")?;
    Some(Exception { symptom: format!("{kind} at {place}"), message: line.into() })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lines(text: &str) -> Vec<String> {
        text.lines().map(String::from).collect()
    }

    fn fatal(lines: &[String]) -> Option<usize> {
        super::fatal(lines, Some(&["./a.py".into()]))
    }

    #[test]
    fn a_chain_or_a_group_of_exceptions_is_named_by_its_last() {
        let chain = "Traceback (most recent call last):\n  File \"a.py\", line 2, in <module>\n\
                     OSError: gone\nDuring handling of the above exception, another exception occurred:\n\
                     Traceback (most recent call last):\n  File \"a.py\", line 4, in <module>\n    f()\n  \
                     File \"b.py\", line 9, in f\nKeyError: 7";
        let group = "  + Exception Group Traceback (most recent call last):\n  \
                     | ExceptionGroup: 1 sub-exception\n    | Traceback (most recent call last):\n    \
                     |   File \"b.py\", line 9, in f\n    | KeyError: 7\n    +-----";
        for report in [chain, group] {
            assert_eq!(describe(&lines(report)), Some(exception("KeyError: 7", "b.py:9")));
        }
    }

    #[test]
    fn the_reports_of_asyncio_and_of_php_without_a_log_are_known() {
        for line in [
            "Exception in callback main.<locals>.<lambda>() at /a.py:8",
            "ERROR:asyncio:Exception in callback tick()",
            "Fatal error: protocol.data_received() call failed.",
            "Fatal error: Uncaught Exception: no in /a.php:1",
        ] {
            let is_callback = line.contains("callback");
            let report = line.to_owned() + if is_callback { "\nhandle: <Handle f()>" } else { "" };
            assert_eq!(uncaught(&lines(&report)), Some(0), "{line}");
        }
        assert_eq!(uncaught(&lines("Exception in callback 7, which will be retried")), None);
    }

    #[test]
    fn rubys_message_may_have_several_lines() {
        let report = "a.rb:1:in `run': undefined method `frist' for []:Array (NoMethodError)\n\
                      [].frist\n  ^^^^^^\nDid you mean?  first\n\tfrom a.rb:5:in `<main>'";
        assert_eq!(fatal(&lines(report)), Some(0));
        assert_eq!(fatal(&lines(&format!("{report}\ngiving up"))), None);
    }

    #[test]
    fn last_words_are_an_uncaught_exception_only_if_it_left_every_function() {
        let from = |it| format!("{TRACEBACK}\n  File \"a.py\", line 2, in {it}\nOSError: in use");
        assert_eq!(fatal(&lines(&from("<module>"))), Some(0));
        assert_eq!(fatal(&lines(&from("main"))), None);
        assert_eq!(fatal(&lines(&(from("<module>") + "\ngiving up"))), None);
        let ruby = lines("ready\na.rb:3:in `run': no key 7 (KeyError)\n\tfrom a.rb:5:in `<main>'");
        assert_eq!(fatal(&ruby), Some(1));
        assert_eq!(describe(&ruby).unwrap().symptom, "KeyError at a.rb:3");
        assert_eq!(uncaught(&lines("starting\nNode.js v20.1.0")), None);
    }
}
