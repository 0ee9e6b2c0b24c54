//! Whether each kind of key that is written is also read afterwards. Otherwise no loss of it can show.
//!
//! A program may read only after a restart, and clients move on to new keys. So it is the hunt that
//! judges this, and by families: `order:17` and `order:18` are both `order*`, and
//! `order:17:items` is `order*items*`. A word belongs to a family's name if two trial runs with
//! different luck both have it there. Any other is a number or a random ID.

use crate::loaded::loaded;
use crate::pack::trial;
use crate::unused::UnusedInput;
use reprise::history::History;
use reprise_plan::Catalog;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// Each family makes two statistics, of which a farm keeps 4,096.
const FAMILIES_MAX: usize = 1_000;
/// Every key is also of this family, even one of a kind that the trial runs did not write.
const ALL: &str = "*";

#[derive(Clone, Copy)]
struct Word<'a> {
    text: &'a str,
    /// How many words come before it in its key.
    place: usize,
}

impl<'a> Word<'a> {
    /// Its letters, if only a number follows them. Anything may follow those that begin a key.
    fn stem(self) -> Option<&'a str> {
        let rest = self.text.trim_start_matches(|it: char| it.is_ascii_alphabetic());
        let stem = &self.text[..self.text.len() - rest.len()];
        let is_numbered = self.place == 0 || rest.chars().all(|it| it.is_ascii_digit());
        (is_numbered && !stem.is_empty()).then_some(stem)
    }

    fn is_hexadecimal(self) -> bool {
        self.text.chars().all(|it| it.is_ascii_hexdigit())
    }
}

fn words_of(key: &str) -> Vec<Word<'_>> {
    let texts = key.split(|it: char| !it.is_ascii_alphanumeric()).filter(|it| !it.is_empty());
    texts.enumerate().map(|(place, text)| Word { text, place }).collect()
}

/// What follows the name of a family in each of its keys, by trial run.
type Members<'a> = [Vec<&'a [Word<'a>]>; 2];

/// Divides a family by the first name that follows in each key.
fn narrower<'a>(members: &Members<'a>) -> BTreeMap<&'a str, Members<'a>> {
    let all_words = members.iter().flatten().copied().flatten();
    // Beside `1a` or `9`, a word such as `ab` is a counter's, which every run has.
    let numbers = all_words.filter(|word| word.is_hexadecimal() && word.stem().is_none());
    let numbered_places = BTreeSet::from_iter(numbers.map(|word| word.place));
    let stem = |word: &Word<'a>| {
        word.stem().filter(|_| !(word.is_hexadecimal() && numbered_places.contains(&word.place)))
    };
    let [first, second] = members
        .each_ref()
        .map(|keys| BTreeSet::from_iter(keys.iter().copied().flatten().filter_map(stem)));
    let mut narrower = BTreeMap::<_, Members<'a>>::new();
    for (run, keys) in members.iter().enumerate() {
        for words in keys {
            let mut stems = words.iter().enumerate().filter_map(|(at, it)| Some((at, stem(it)?)));
            if let Some((at, name)) =
                stems.find(|(_, it)| first.contains(it) && second.contains(it))
            {
                narrower.entry(name).or_default()[run].push(&words[at + 1..]);
            }
        }
    }
    narrower
}

/// The families of the keys that two trial runs wrote, the widest first.
fn families(runs: [&BTreeSet<String>; 2]) -> Vec<String> {
    let words = runs.map(|keys| Vec::from_iter(keys.iter().map(|key| words_of(key))));
    let all = words.each_ref().map(|keys| Vec::from_iter(keys.iter().map(Vec::as_slice)));
    let (mut families, mut undivided) = (Vec::new(), VecDeque::from([(String::new(), all)]));
    while let Some((family, members)) = undivided.pop_front() {
        for (name, members) in narrower(&members) {
            let family = format!("{family}{name}*");
            families.push(family.clone());
            undivided.push_back((family, members));
        }
    }
    families
}

/// The narrowest of these families that a key is of.
fn family_of<'a>(key: &str, known: &'a BTreeSet<String>) -> &'a str {
    let stems = words_of(key).into_iter().filter_map(Word::stem);
    stems.fold("", |family, stem| known.get(&format!("{family}{stem}*")).map_or(family, |it| it))
}

/// Whether a second trial run is needed, since the keys of the first may be of several families.
pub fn may_differ(keys: &BTreeSet<String>) -> bool {
    let known = BTreeSet::from_iter(families([keys, keys]));
    BTreeSet::from_iter(keys.iter().map(|key| family_of(key, &known))).len() > 1
}

/// Tells a trial the families of its keys and of another run's.
pub fn note_families(trial: &mut crate::description::Trial, other_keys: &BTreeSet<String>) {
    let families = families([&trial.keys, other_keys]);
    if families.iter().skip(FAMILIES_MAX).any(|family| !is_exempt(family)) {
        let reason = format!("only {FAMILIES_MAX} of them are checked for being read back");
        trial.unused.insert(UnusedInput::new("families of keys", reason));
    }
    trial.key_families.extend(families.into_iter().take(FAMILIES_MAX));
}

fn is_exempt(family: &str) -> bool {
    let mut exemptions = loaded().description.may_not_reach.iter();
    exemptions.any(|name| name == ALL || name.ends_with('*') && family.starts_with(name))
}

pub fn statistics(history: &History) -> impl Iterator<Item = (String, u64)> {
    let keys = history.keys_read_back();
    trial::note(|trial| trial.keys.extend(keys.keys().map(|&key| key.into())));
    let mut families = BTreeMap::<&str, bool>::new();
    for (key, is_read) in keys {
        for family in [family_of(key, &loaded().description.trial.key_families), ALL] {
            *families.entry(family).or_default() |= is_read;
        }
    }
    families.retain(|family, _| !family.is_empty() && !is_exempt(family));
    families.into_iter().map(|(name, is_read)| {
        (format!("{}{name}", if is_read { Catalog::READ_KEYS } else { Catalog::UNREAD_KEYS }), 1)
    })
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    /// Spaces part the keys of each run, and the families.
    fn families(first: &str, second: &str) -> String {
        let [first, second] =
            [first, second].map(|it| BTreeSet::from_iter(it.split(' ').map(String::from)));
        super::families([&first, &second]).join(" ")
    }

    #[test]
    fn a_family_goes_by_every_word_that_recurs_and_is_no_number() {
        let tables = families("app:acct:1 app:audit:2", "app:acct:7 app:audit:3");
        assert_eq!(tables, "app* app*acct* app*audit*");
        let users = families("/user/7/name user:8f3a-beef user:x7q", "/user/9/name user:x7q");
        assert_eq!(users, "user* user*name*");
    }

    #[test]
    fn an_id_that_looks_like_a_name_makes_no_family() {
        let counted = Vec::from_iter((0..400).map(|it| format!("order:{it:x}:items"))).join(" ");
        assert_eq!(families(&counted, &counted), "order* order*items*");
        assert_eq!(families("k:QZZ k:xyz:name", "k:WXY k:uvw:name"), "k* k*name*");
    }

    #[test]
    fn each_of_many_tables_is_a_family_however_few_keys_it_has() {
        let keys = Vec::from_iter(('a'..='z').map(|it| format!("app:{it}:1"))).join(" ");
        assert_eq!(families(&keys, &keys).split(' ').count(), 1 + 26);
    }
}
