//! Exceptions that something caught and logged. See journal/exits-and-exceptions.md.
//!
//! Most may be right, so a run only counts them, and the hunt lists them. One is a finding if it is
//! a programming error that only a library caught, or if the description does not expect it.

use super::exceptions::{self, Exception, TRACEBACK};
use reprise::Span;
use serde_json::Value;

/// A report is complete once its process has added nothing for this long.
const LINES_WITHIN: Span = Span::secs(1);
const LINES_MAX: usize = 4000;

/// What Python prints between the exceptions of a chain.
const LINKS: [&str; 2] = ["During handling of the above exception", "The above exception was the"];

/// Python raises these for a mistake in the code, and nobody does to refuse a request.
const MISTAKES: &str = "AssertionError AttributeError IndexError KeyError NameError RecursionError \
                        TypeError UnboundLocalError ZeroDivisionError";

/// Folders that hold other people's code, and packages that are that wherever they are.
const LIBRARY_FOLDERS: [&str; 3] = ["/site-packages/", "/dist-packages/", "/lib/python"];
const FRAMEWORKS: &str = "aiohttp bottle.py cherrypy django falcon fastapi flask grpc gunicorn \
                          hypercorn quart sanic starlette tornado twisted uvicorn waitress werkzeug";

/// Gathers the stack traces in one process's output.
#[derive(Clone, Default)]
pub struct Traces {
    report: Vec<String>,
    /// When its last line was printed, since the boot.
    printed_at: Span,
}

impl Traces {
    /// Takes the next line, which is not blank, and gives the report that ended before it.
    pub fn read(&mut self, before: Option<&String>, line: &str, now: Span) -> Option<Logged> {
        let ended = if self.goes_on_with(line) {
            self.report.push(line.into());
            None
        } else {
            let report = if line.ends_with(TRACEBACK) || exceptions::ruby(line).is_some() {
                vec![line.into()]
            } else if is_frame(line) {
                before.cloned().into_iter().chain([line.into()]).collect()
            } else {
                trace_in_json(line).unwrap_or_default()
            };
            Logged::new(std::mem::replace(&mut self.report, report))
        };
        self.printed_at = now;
        ended
    }

    /// Gives the last report, unless more of it may come after this time.
    pub fn finish(&mut self, now: Option<Span>) -> Option<Logged> {
        let is_over = now.is_none_or(|now| self.printed_at + LINES_WITHIN < now);
        Logged::new((is_over && !self.report.is_empty()).then(|| std::mem::take(&mut self.report))?)
    }

    /// Whether a line would be the next of an unfinished report.
    pub fn goes_on_with(&self, line: &str) -> bool {
        let Some(last) = self.report.last().filter(|_| self.report.len() < LINES_MAX) else {
            return false;
        };
        let is_link = |line: &str| LINKS.iter().any(|it| line.starts_with(it));
        line.starts_with([' ', '\t'])
            || if self.report[0].ends_with(TRACEBACK) {
                last.starts_with(' ') || is_link(line) || is_link(last)
            } else {
                line.starts_with("Caused by: ")
            }
    }
}

/// Whether a line is a frame as Java, Node and .NET print them.
fn is_frame(line: &str) -> bool {
    line.starts_with([' ', '\t'])
        && line.trim_start().strip_prefix("at ").is_some_and(|it| it.contains([':', '(']))
}

/// A structured log has the whole trace in one field.
fn trace_in_json(line: &str) -> Option<Vec<String>> {
    fn find(value: &Value) -> Option<Vec<String>> {
        let Value::String(text) = value else { return value.as_object()?.values().find_map(find) };
        let start = text.find(TRACEBACK).or(text.lines().any(is_frame).then_some(0))?;
        Some(text[start..].lines().filter(|it| !it.is_empty()).map(String::from).collect())
    }
    (line.starts_with('{') && line.contains("\\n")).then_some(())?;
    find(&serde_json::from_str(line).ok()?)
}

pub struct Logged {
    pub exception: Exception,
    pub report: Vec<String>,
}

impl Logged {
    fn new(report: Vec<String>) -> Option<Logged> {
        Some(Logged { exception: exceptions::describe(&report)?, report })
    }

    /// Whether its type has this name, with or without its package.
    pub fn is_a(&self, name: &str) -> bool {
        let kind = self.exception.symptom.split(' ').next().unwrap_or_default();
        kind.strip_suffix(name).is_some_and(|it| it.is_empty() || it.ends_with(['.', '$', ':']))
    }

    /// Whether it is a mistake that the program's own code let through to a library. Only Python
    /// shows that, since its traceback begins at the function that caught the exception.
    pub fn is_escaped_mistake(&self) -> bool {
        let last = self.report.iter().rposition(|it| it.ends_with(TRACEBACK));
        let frames = self.report[last.unwrap_or_default()..].iter();
        let mut files = frames.filter_map(|it| it.strip_prefix("  File \"")?.split('"').next());
        let Some(catcher) = files.next() else { return false };
        let is_framework =
            |file: &str| file.split('/').any(|part| FRAMEWORKS.split(' ').any(|it| it == part));
        let is_library = |file: &str| {
            file.starts_with("<frozen ") || LIBRARY_FOLDERS.iter().any(|it| file.contains(it))
        };
        // The program may itself be installed among the libraries.
        let is_own = |file| !is_framework(file) && (is_framework(catcher) || !is_library(file));
        MISTAKES.split(' ').any(|it| self.is_a(it))
            && (is_framework(catcher) || is_library(catcher))
            && files.any(is_own)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn logged(text: &str) -> Vec<Logged> {
        let (mut traces, mut before, mut all) = (Traces::default(), None, Vec::new());
        for line in text.lines() {
            all.extend(traces.read(before.as_ref(), line, Span::ZERO));
            before = Some(line.to_owned());
        }
        all.into_iter().chain(traces.finish(None)).collect()
    }

    fn traceback(files: &[&str], error: &str) -> String {
        let frames = files.iter().map(|it| format!("  File \"{it}\", line 3, in f\n    g()\n"));
        format!("{TRACEBACK}\n{}{error}\n", frames.collect::<String>())
    }

    #[test]
    fn each_trace_in_a_log_is_one_exception_however_many_causes_it_has() {
        let log = [
            traceback(&["a.py"], "KeyError: 7"),
            "During handling of the above exception, another exception occurred:\n".into(),
            traceback(&["b.py"], "bank.Refused: no"),
            "retrying\n  at least once\njava.io.IOException: gone\n\tat Bank.pay(Bank.java:1)\n"
                .into(),
            "Caused by: java.net.SocketException\n\tat Net.send(Net.java:2)\n".into(),
            r#"{"err":{"stack":"TypeError: 7\n    at audit (/app.js:2:9)"}}"#.into(),
        ];
        assert_eq!(
            Vec::from_iter(logged(&log.concat()).into_iter().map(|it| it.exception.symptom)),
            [
                "bank.Refused at b.py:3",
                "java.io.IOException at Bank.pay(Bank.java:1)",
                "TypeError at audit (/app.js:2:9)"
            ]
        );
    }

    #[test]
    fn a_mistake_has_escaped_only_if_a_library_caught_it_from_the_programs_code() {
        let (web, installed) = ("/v/site-packages/web/app.py", "/v/site-packages/bank/pay.py");
        for (files, error, has_escaped) in [
            ([web, "/bank.py"], "KeyError: 7", true),
            (["/vendor/flask/app.py", installed], "TypeError: no", true),
            (["/bank.py", web], "KeyError: 7", false),
            ([installed, web], "KeyError: 7", false),
            ([web, "/bank.py"], "bank.NoSuchKeyError: 7", false),
            ([web, "/bank.py"], "TimeoutError", false),
        ] {
            let logged = logged(&traceback(&files, error));
            assert_eq!(logged[0].is_escaped_mistake(), has_escaped, "{files:?} {error}");
        }
    }
}
