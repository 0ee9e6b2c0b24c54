//! Whether each kind of key that is written is also read afterwards. Otherwise no loss of it can show.
//!
//! A program may read only after a restart, and clients move on to new keys. So it is the hunt that
//! judges this, and by families: `order:17` and `order:18` are both `order*`, and
//! `order:17:items` is `order*items*`.

use crate::loaded::loaded;
use crate::pack::trial;
use reprise::history::History;
use reprise_plan::Catalog;
use std::collections::{BTreeMap, BTreeSet};

/// If more words than this have one place in the trial run's keys, they are taken to be IDs.
const SIBLINGS_MAX: usize = 8;
/// A word in so many keys names a table, unless it has more siblings than there may be families.
const TABLE_KEYS_MIN: usize = 8;
const WORDS_MAX: usize = 5;
const WORD_BYTES_MAX: usize = 32;
const FAMILIES_MAX: usize = 32;
/// Every key is also of this family, even one of a kind that the trial run did not write.
const ALL: &str = "*";

/// A word of a key, unless it is a number.
enum Word<'a> {
    /// It narrows the key's family to this one.
    Name(String),
    /// It mixes letters and digits. Other IDs of its kind may look like names by chance.
    Id(&'a str),
}

/// A key's words, with their places.
fn words_of(key: &str) -> Vec<(usize, Word<'_>)> {
    let (mut words, mut family) = (Vec::new(), String::new());
    let pieces = key.split(|it: char| !it.is_ascii_alphanumeric()).filter(|it| !it.is_empty());
    for (place, word) in pieces.enumerate() {
        let is_decimal = |text: &str| text.chars().all(|it| it.is_ascii_digit());
        let is_number = word.len() > 1 && word.chars().all(|it| it.is_ascii_hexdigit());
        let letters = word.chars().take_while(|it| it.is_ascii_alphabetic() && !is_number).count();
        // A counter that has come to `1a` has been through `a`.
        let is_long_number = is_number && word.len() > 2;
        if family.matches('*').count() == WORDS_MAX {
            break;
        } else if place == 0 || letters > 0 && is_decimal(&word[letters..]) {
            family.extend([&word[..letters.min(WORD_BYTES_MAX)], "*"]);
            words.push((place, Word::Name(family.clone())));
        } else if !is_decimal(word) && !is_long_number {
            words.push((place, Word::Id(word)));
        }
    }
    words
}

/// What the keys show of a family.
#[derive(Default)]
struct Family<'a> {
    keys: usize,
    /// Each narrower family, with the first place at which its word is found.
    children: BTreeMap<String, usize>,
    /// The IDs that follow its last word, by their place.
    ids: BTreeMap<usize, BTreeSet<&'a str>>,
}

/// The families whose words are not random, the widest first.
fn regular_families<'a>(keys: impl Iterator<Item = &'a str>) -> Vec<String> {
    let mut families = BTreeMap::from([(String::new(), Family::default())]);
    for key in keys {
        let mut family = families.entry(String::new()).or_default();
        for (place, word) in words_of(key) {
            match word {
                Word::Id(id) => _ = family.ids.entry(place).or_default().insert(id),
                Word::Name(name) => {
                    let first = family.children.entry(name.clone()).or_insert(place);
                    *first = place.min(*first);
                    family = families.entry(name).or_default();
                    family.keys += 1;
                }
            }
        }
    }
    let of = |parent: &str| {
        let Family { children, ids, .. } = &families[parent];
        let regular = children.iter().filter(|&(name, place)| {
            let is_table = families[name].keys >= TABLE_KEYS_MIN;
            children.len() + ids.get(place).map_or(0, BTreeSet::len)
                <= if is_table { FAMILIES_MAX } else { SIBLINGS_MAX }
        });
        Vec::from_iter(regular.map(|(name, _)| name.clone()))
    };
    let (mut regular, mut next) = (of(""), 0);
    while let Some(parent) = regular.get(next) {
        regular.extend(of(parent));
        next += 1;
    }
    regular.truncate(FAMILIES_MAX);
    regular
}

pub fn statistics(history: &History) -> impl Iterator<Item = (String, u64)> {
    let (description, mut families) = (&loaded().description, BTreeMap::<_, bool>::new());
    let keys = history.keys_read_back();
    trial::note(|trial| trial.key_families.extend(regular_families(keys.keys().copied())));
    for (key, is_read) in keys {
        let known = &description.trial.key_families;
        let narrowest = words_of(key).iter().rev().find_map(|(_, word)| match word {
            Word::Name(family) => known.get(family),
            Word::Id(_) => None,
        });
        for name in narrowest.map(String::as_str).into_iter().chain([ALL]) {
            *families.entry(name).or_default() |= is_read;
        }
    }
    let exempts = |it: &str, name: &str| it == ALL || it.ends_with('*') && name.starts_with(it);
    families.retain(|name, _| !description.may_not_reach.iter().any(|it| exempts(it, name)));
    families.into_iter().map(|(name, is_read)| {
        (format!("{}{name}", if is_read { Catalog::READ_KEYS } else { Catalog::UNREAD_KEYS }), 1)
    })
}

#[test]
fn a_family_goes_by_every_word_that_is_neither_a_number_nor_random() {
    let families = |keys: &str| regular_families(keys.split(' ')).join(" ");
    assert_eq!(families("app:acct:1 app:audit:2 app:audit:3"), "app* app*acct* app*audit*");
    assert_eq!(families("/user/7/name user:8f3a-beef user:x7q"), "user* user*name*");
    assert_eq!(families("k:g k:h k:i k:j k:k k:l k:m k:n k:o:name"), "k*");
}

#[cfg(test)]
fn families_among(keys: impl Iterator<Item = String>) -> Vec<String> {
    regular_families(Vec::from_iter(keys).iter().map(String::as_str))
}

#[test]
fn an_id_that_looks_like_a_name_makes_no_family() {
    let counted = (0..40).map(|it| format!("order:{it:x}:items"));
    assert_eq!(families_among(counted), ["order*", "order*items*"]);
    let hashed = (0..9).map(|it| format!("order:Q{it}Z")).chain(["order:QZZ".into()]);
    assert_eq!(families_among(hashed), ["order*"]);
}

#[test]
#[should_panic(expected = "they are taken for IDs")]
fn known_issue_nine_tables_of_few_keys_are_one_family() {
    let families = families_among(('g'..='o').map(|it| format!("app:{it}:1")));
    assert!(families.len() > 1, "they are taken for IDs");
}
