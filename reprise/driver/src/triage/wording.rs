//! Compares the words in which two violations are reported. They often tell apart two bugs that
//! have one symptom, such as two different errors from one recovery.

use reprise_plan::{Failure, FailureKind};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// Two summaries differ if each has this many words that the other lacks.
const OWN_WORDS_MIN: usize = 2;

/// A summary's words in small letters. The others are mostly data.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Wording(BTreeSet<String>);

impl Wording {
    pub(crate) fn of(failure: &Failure) -> Wording {
        let prose = words(failure, 0).filter(|word| !word.contains(char::is_uppercase));
        Wording(prose.map(String::from).collect())
    }

    /// Cuts a text after about `bytes`, but keeps each new word of the rest, so that its wording is the
    /// same. It takes no more once it has `bytes_max`.
    pub fn abridge(text: &mut String, bytes: usize, bytes_max: usize) {
        if text.len() <= bytes {
            return;
        }
        let cut = text[..text.floor_char_boundary(bytes)].trim_end_matches(is_in_word).len();
        let (mut short, mut seen) =
            (format!("{} ...", &text[..cut]), BTreeSet::from_iter(words_of(&text[..cut])));
        for word in words_of(&text[cut..]) {
            if short.len() + word.len() < bytes_max && seen.insert(word) {
                short.extend([" ", word]);
            }
        }
        *text = short;
    }

    pub(crate) fn differs_from(&self, other: &Wording) -> bool {
        let own = |a: &Wording, b: &Wording| a.0.difference(&b.0).count();
        own(self, other).min(own(other, self)) >= OWN_WORDS_MIN
    }
}

/// The words, less numbers, of a violation's summary and first lines of evidence. A crash has none,
/// since its symptom already says all that is not chance.
pub(crate) fn words(failure: &Failure, lines: usize) -> impl Iterator<Item = &str> {
    let texts = [&failure.summary].into_iter().chain(failure.evidence.iter().take(lines));
    texts.filter(|_| failure.kind == FailureKind::Violation).flat_map(|text| words_of(text))
}

fn words_of(text: &str) -> impl Iterator<Item = &str> {
    text.split(|letter| !is_in_word(letter)).filter(|word| !word.is_empty() && !is_number(word))
}

fn is_in_word(letter: char) -> bool {
    letter.is_alphanumeric() || letter == '_'
}

/// Hexadecimal may have no digit.
fn is_number(word: &str) -> bool {
    word.contains(char::is_numeric)
        || word.len() >= 4 && word.bytes().all(|it| it.is_ascii_hexdigit())
}
