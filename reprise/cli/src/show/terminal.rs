//! Keeps what builds and farms say from driving a terminal. All output passes through here.

use std::fmt::Write;

/// The styles that reprise itself uses: reset, bold, dim, red, green, yellow and cyan. None can hide
/// text.
const STYLES: [&str; 7] = ["0", "1", "2", "31", "32", "33", "36"];

/// `text` with its control characters spelt out, but for newlines, tabs and those styles, which are
/// dropped unless `has_colours`. JSON keeps its meaning.
pub fn harmless(text: &str, has_colours: bool) -> String {
    let (mut safe, mut rest) = (String::with_capacity(text.len()), text);
    while let Some(next) = rest.chars().next() {
        let after_style = rest.strip_prefix("\x1b[").and_then(|rest| {
            STYLES.iter().find_map(|style| rest.strip_prefix(style)?.strip_prefix('m'))
        });
        match next {
            _ if after_style.is_some() && !has_colours => {}
            '\n' | '\t' => safe.push(next),
            _ if after_style.is_none() && is_control(next) => {
                let _ = write!(safe, "\\u{:04x}", u32::from(next));
            }
            _ => safe += &rest[..after_style.map_or(next.len_utf8(), |it| rest.len() - it.len())],
        }
        rest = after_style.unwrap_or(&rest[next.len_utf8()..]);
    }
    safe
}

/// Standard error, for a farm's log. JSON escapes only some control characters.
pub struct Log;

impl std::io::Write for Log {
    fn write(&mut self, line: &[u8]) -> std::io::Result<usize> {
        let safe = harmless(&String::from_utf8_lossy(line), false);
        std::io::stderr().write_all(safe.as_bytes()).map(|()| line.len())
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}

/// Those that reverse the direction of a line count too.
fn is_control(it: char) -> bool {
    it.is_control() || matches!(it, '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

#[test]
fn only_the_styles_that_reprise_uses_get_through() {
    let text = "\x1b[31mé\x1b[0m\t\x1b[8m\x1b]52;c\x07\r\u{9b}2J\u{202e}\n";
    let rest = "\t\\u001b[8m\\u001b]52;c\\u0007\\u000d\\u009b2J\\u202e\n";
    assert_eq!(harmless(text, true), format!("\x1b[31mé\x1b[0m{rest}"));
    assert_eq!(harmless(text, false), format!("é{rest}"));

    let json = harmless(&serde_json::json!(text).to_string(), true);
    assert!(!json.contains(is_control) && serde_json::from_str::<String>(&json).unwrap() == text);
}
