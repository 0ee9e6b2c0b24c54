//! The keys, values, log positions and files that a failure names, and where else they appear.
//!
//! A system says nothing about its data but the words of its violation. In "n2 read v7f3 from
//! `r280` at #13", the texts worth following are `v7f3`, `r280` and `#13`.

use crate::explain::words;
use reprise_plan::Failure;

/// No more texts than this are taken from a failure, since each is searched for in every write.
const TEXTS_MAX: usize = 12;
/// A bare number with fewer digits is too common to follow without the word before it.
const DIGITS_MIN: usize = 4;
/// The word after one of these is a name, even if it has no digit.
const BEFORE_A_NAME: [&str; 6] = ["key", "file", "GET", "SET", "DEL", "PUT"];
/// Ordinary words that may come after those, as in "a file or its directory".
const NEVER_A_NAME: [&str; 8] = ["of", "is", "was", "or", "and", "in", "at", "that"];
/// The number after one of these means something only together with it.
const BEFORE_A_NUMBER: [&str; 9] =
    ["key", "index", "entry", "term", "slot", "position", "epoch", "ballot", "round"];

/// The texts to follow: first those that the user asked for, and then those that the failure names.
pub fn choose(failure: Option<&Failure>, asked: &[String]) -> Vec<String> {
    let lines = failure.iter().flat_map(|it| [&it.summary].into_iter().chain(&it.evidence));
    let mut texts = asked.to_vec();
    for text in lines.filter(|line| words::places(line).is_empty()).flat_map(|line| named(line)) {
        if !texts.contains(&text) && texts.len() < asked.len() + TEXTS_MAX {
            texts.push(text);
        }
    }
    texts
}

fn named(line: &str) -> Vec<String> {
    let words = line.split(|c: char| !is_in_word(c) && !"#./-".contains(c));
    let words = words.map(|it| it.trim_end_matches(['.', '-'])).filter(|it| !it.is_empty());
    let mut previous = "";
    let name = |word| {
        let before = std::mem::replace(&mut previous, word);
        if str::bytes(word).all(|byte| byte.is_ascii_digit()) {
            match word.len() >= DIGITS_MIN && before != "event" {
                true => Some(word.into()),
                false => BEFORE_A_NUMBER.contains(&before).then(|| format!("{before} {word}")),
            }
        } else {
            let is_name = BEFORE_A_NAME.contains(&before) && !NEVER_A_NAME.contains(&word);
            let has_digit = word.contains(|c: char| c.is_ascii_digit());
            (is_name || has_digit && !is_time(word) && !is_node(word)).then(|| word.into())
        }
    };
    words.filter_map(name).collect()
}

fn is_time(word: &str) -> bool {
    ["s", "ms", "us"].contains(&word.trim_start_matches(|c: char| c.is_ascii_digit() || c == '.'))
}

/// Whether a word names a node, as `n2` does.
fn is_node(word: &str) -> bool {
    word.strip_prefix('n').is_some_and(|number| number.parse::<u8>().is_ok())
}

fn is_in_word(c: char) -> bool {
    c.is_alphanumeric() || c == '_'
}

/// Whether a description mentions a text as a whole word. `term 3` also matches `term=3`.
pub fn mentions(description: &str, text: &str) -> bool {
    let (first, rest) = text.split_once(' ').unwrap_or((text, ""));
    description.match_indices(first).any(|(start, _)| {
        let (before, after) = (&description[..start], &description[start + first.len()..]);
        let after = match rest {
            "" => Some(after),
            _ => after.trim_start_matches([' ', '=', ':', '#']).strip_prefix(rest),
        };
        !(first.starts_with(is_in_word) && before.ends_with(is_in_word))
            && after.is_some_and(|after| !after.starts_with(is_in_word))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_values_and_positions_are_followed_but_nodes_and_times_are_not() {
        let line = "SET k1 v0a95 was entry #13 of term 3 at 1.5s, event 4711, but n4 lacks key x.";
        assert_eq!(named(line), ["k1", "v0a95", "#13", "term 3", "x"]);
        assert!(named("Syncing a file or its directory saves its name.").is_empty());
    }

    #[test]
    fn a_text_is_mentioned_only_as_a_whole_word() {
        assert!(mentions("DEL r28; GET r280", "r280") && !mentions("GET r2801", "r280"));
        assert!(mentions("log to e1#13", "#13") && !mentions("#130", "#13"));
        assert!(mentions("Vote term=3", "term 3") && !mentions("log_term=3 term=31", "term 3"));
    }
}
