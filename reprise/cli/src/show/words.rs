//! Numbers, lists and paths, written to be read.

use std::path::Path;
use std::time::Duration;

/// `1234567` as `1,234,567`.
pub fn grouped(number: u64) -> String {
    indicatif::HumanCount(number).to_string()
}

/// `1234567` as `1.23M`.
pub fn abridged(number: u64) -> String {
    let units = [(12, 'T'), (9, 'G'), (6, 'M'), (3, 'k')];
    match units.into_iter().find(|&(zeros, _)| number >= 10u64.pow(zeros)) {
        None => number.to_string(),
        Some((zeros, unit)) => {
            let places = (zeros + 2).saturating_sub(number.ilog10()) as usize;
            format!("{:.places$}{unit}", number as f64 / 10u64.pow(zeros) as f64)
        }
    }
}

/// `1 seed`, or `2 seeds`.
pub fn counted(number: u64, noun: &str) -> String {
    format!("{} {noun}{}", grouped(number), if number == 1 { "" } else { "s" })
}

/// A share from 0 to 1, which is never rounded to look like none or all.
pub fn percent(share: f64) -> String {
    match share * 100.0 {
        0.0 => "0%".into(),
        percent @ ..0.01 => format!("{percent:.4}%"),
        percent @ ..1.0 => format!("{percent:.2}%"),
        percent @ ..10.0 => format!("{percent:.1}%"),
        percent => format!("{}%", percent.floor()),
    }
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
    fn a_rare_thing_does_not_look_like_never_nor_a_common_one_like_always() {
        let shown = [0.0, 0.000_01, 0.004, 0.9999, 1.0].map(percent);
        assert_eq!(shown, ["0%", "0.0010%", "0.40%", "99%", "100%"]);
    }

    #[test]
    fn a_total_keeps_three_digits() {
        assert_eq!([999, 1_234, 56_789_000].map(abridged), ["999", "1.23k", "56.8M"]);
    }

    #[test]
    fn a_path_is_quoted_only_if_a_shell_needs_that() {
        assert_eq!(quoted(Path::new("/a/b.json")), "/a/b.json");
        assert_eq!(quoted(Path::new("/it's here")), r"'/it'\''s here'");
    }
}
