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

/// If more words than this have one place in the trial run's keys, they are taken to be random.
const SIBLINGS_MAX: usize = 8;
const WORDS_MAX: usize = 5;
const WORD_BYTES_MAX: usize = 32;
const FAMILIES_MAX: usize = 32;
/// Every key is also of this family, even one of a kind that the trial run did not write.
const ALL: &str = "*";

/// The families that a key may be of, from the widest.
fn families_of(key: &str) -> Vec<String> {
    let words = key.split(|it: char| !it.is_ascii_alphanumeric()).filter(|it| !it.is_empty());
    let names = words.enumerate().filter_map(|(place, word)| {
        let is_number = word.len() > 1 && word.chars().all(|it| it.is_ascii_hexdigit());
        let letters = word.chars().take_while(|it| it.is_ascii_alphabetic() && !is_number).count();
        let is_name = letters > 0 && word[letters..].chars().all(|it| it.is_ascii_digit());
        (is_name || place == 0).then(|| &word[..letters.min(WORD_BYTES_MAX)])
    });
    let narrow = |family: &mut String, name| {
        family.extend([name, "*"]);
        Some(family.clone())
    };
    names.take(WORDS_MAX).scan(String::new(), narrow).collect()
}

/// The families whose words are not random, the widest first.
fn regular_families<'a>(keys: impl Iterator<Item = &'a str>) -> Vec<String> {
    let mut children = BTreeMap::<String, BTreeSet<String>>::new();
    for key in keys {
        families_of(key).into_iter().fold(String::new(), |parent, family| {
            children.entry(parent).or_default().insert(family.clone());
            family
        });
    }
    let mut of = |parent: &str| children.remove(parent).filter(|it| it.len() <= SIBLINGS_MAX);
    let (mut regular, mut next) = (Vec::from_iter(of("").unwrap_or_default()), 0);
    while let Some(parent) = regular.get(next) {
        regular.extend(of(parent).unwrap_or_default());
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
        let narrowest = families_of(key).iter().rev().find_map(|it| known.get(it));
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
