//! Numbers, lists and paths, written to be read.

pub use reprise_campaign::numbers::{abridged, counted, grouped, percent};
use std::path::Path;
use std::time::Duration;

/// How long ago a time was, given in seconds since 1970.
pub fn ago(then: i64) -> String {
    let then = std::time::UNIX_EPOCH + Duration::from_secs(then.unsigned_abs());
    format!("{} ago", indicatif::HumanDuration(then.elapsed().unwrap_or_default()))
}

/// A time, to about three digits.
pub fn time(time: Duration) -> String {
    match time.as_secs_f64() {
        seconds @ ..0.01 => format!("{:.2} ms", seconds * 1e3),
        seconds @ ..1.0 => format!("{:.0} ms", seconds * 1e3),
        seconds @ ..10.0 => format!("{seconds:.2} s"),
        seconds @ ..100.0 => format!("{seconds:.1} s"),
        _ => format!("{} s", grouped(time.as_secs())),
    }
}

/// The width to which text is wrapped.
pub fn width() -> usize {
    console::Term::stdout().size_checked().map_or(110, |(_, columns)| columns.clamp(60, 120).into())
}

/// Indented lines of items, with commas between them and no item split.
pub fn flow(items: impl IntoIterator<Item = String>) -> String {
    const JOINED: &str = "\u{a0}";
    let items: Vec<_> = items.into_iter().map(|item| item.replace(' ', JOINED)).collect();
    if items.is_empty() { String::new() } else { paragraph(&items.join(", ")).replace(JOINED, " ") }
}

/// Indented lines of words.
pub fn paragraph(text: &str) -> String {
    let options = textwrap::Options::new(width())
        .initial_indent("  ")
        .subsequent_indent("  ")
        .word_separator(textwrap::WordSeparator::AsciiSpace)
        .word_splitter(textwrap::WordSplitter::NoHyphenation)
        .wrap_algorithm(textwrap::WrapAlgorithm::FirstFit)
        .break_words(false);
    textwrap::fill(text, options) + "\n"
}

/// A path as it would be typed into a shell, from the current directory if it is under that.
pub fn quoted(path: &Path) -> String {
    let here = std::env::current_dir().unwrap_or_default();
    let below = path.strip_prefix(here).ok().filter(|rest| !rest.as_os_str().is_empty());
    let text = below.unwrap_or(path).display().to_string();
    if text.chars().all(|c| c.is_alphanumeric() || "/._-+".contains(c)) {
        text
    } else {
        format!("'{}'", text.replace('\'', r"'\''"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_path_is_quoted_only_if_a_shell_needs_that() {
        assert_eq!(quoted(Path::new("/a/b.json")), "/a/b.json");
        assert_eq!(quoted(Path::new("/it's here")), r"'/it'\''s here'");
    }
}
