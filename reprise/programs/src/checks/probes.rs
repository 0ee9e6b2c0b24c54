//! Probes for programs that have no `sometimes!`: their SDK assertions, and the shapes of their
//! log lines. Faults can wait for these, and the guided search takes them as signs of progress.
//!
//! A build's probes must be listed before it runs, so they are those that its trial runs saw. The
//! rarest lines matter most, so lines of any other shape are spread over a few more probes.

use reprise_host::{Site, SiteKind};
use std::collections::BTreeMap;
use xxhash_rust::xxh3::xxh3_64;

const LOG_PREFIX: &str = "log: ";
const SHAPE_WORDS: usize = 10;
const UNLISTED_SHAPE_PROBES: u64 = 16;

pub struct Probes {
    /// In order of name.
    pub sites: Vec<Site>,
}

fn unlisted(number: u64) -> String {
    format!("{LOG_PREFIX}(rare lines, group {number})")
}

impl Probes {
    /// The names live as long as the process, as those of the macros' sites do.
    pub fn new(listed: &BTreeMap<String, (String, u32)>) -> Probes {
        let mut all = listed.clone();
        all.extend((0..UNLISTED_SHAPE_PROBES).map(|number| (unlisted(number), ("log".into(), 0))));
        let site = |(name, (file, line)): (String, (String, u32))| Site {
            kind: SiteKind::Probe,
            name: name.leak(),
            file: file.leak(),
            line,
        };
        Probes { sites: all.into_iter().map(site).collect() }
    }

    pub fn find(&self, name: &str) -> Option<&Site> {
        let place = |name: &str| self.sites.binary_search_by(|site| site.name.cmp(name)).ok();
        let group = || unlisted(xxh3_64(name.as_bytes()) % UNLISTED_SHAPE_PROBES);
        let place =
            place(name).or_else(|| name.starts_with(LOG_PREFIX).then(|| place(&group()))?);
        place.map(|place| &self.sites[place])
    }
}

/// The first words of a line, leaving out any that has a digit in it, such as a time, an address
/// or an ID. Lines from one statement of a program mostly have one shape.
pub fn shape(line: &str) -> String {
    let is_separator = |it: char| it.is_whitespace() || "\"'`,;=(){}[]<>|".contains(it);
    let words = line.split(is_separator).map(|word| word.trim_matches([':', '.']));
    let is_fixed = |word: &&str| {
        word.contains(char::is_alphabetic)
            && !word.contains(|it: char| it.is_ascii_digit() || it.is_control())
    };
    words.filter(is_fixed).take(SHAPE_WORDS).collect::<Vec<_>>().join(" ")
}

pub fn of_log_line(line: &str) -> Option<String> {
    Some(shape(line)).filter(|shape| !shape.is_empty()).map(|shape| format!("{LOG_PREFIX}{shape}"))
}

#[cfg(test)]
mod tests {
    use super::shape;

    #[test]
    fn lines_that_differ_only_in_numbers_have_one_shape() {
        let line = "2026-01-01 00:00:03.1 I | raft: 8e9e05c5 became leader at term 2";
        assert_eq!(shape(line), "I raft became leader at term");
        assert_eq!(shape("=== 12 ==="), "");
    }
}
