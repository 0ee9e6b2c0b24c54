//! Whether each kind of key that is written is also read afterwards. Otherwise no loss of it can show.
//!
//! A program may read only after a restart, and clients move on to new keys. So it is the hunt that
//! judges this, and by families: `order:17` and `order:18` are both `order*`.

use crate::loaded::loaded;
use crate::pack::trial;
use reprise::history::History;
use reprise_plan::Catalog;
use std::collections::BTreeMap;

/// With more than this in the trial run, their names are taken to be random.
const FAMILIES_MAX: usize = 8;
const NAME_BYTES_MAX: usize = 40;
/// Every key is also of this family, even one of a kind that the trial run did not write.
const ALL: &str = "*";

fn family(key: &str) -> String {
    let word = key.split(|it: char| !it.is_ascii_alphanumeric()).find(|it| !it.is_empty());
    let is_number = |it: &&str| it.len() > 1 && it.chars().all(|it| it.is_ascii_hexdigit());
    let letters = word.filter(|it| !is_number(it)).unwrap_or_default().chars();
    letters.take_while(char::is_ascii_alphabetic).take(NAME_BYTES_MAX).chain(['*']).collect()
}

pub fn statistics(history: &History) -> impl Iterator<Item = (String, u64)> {
    let (description, mut families) = (&loaded().description, BTreeMap::<_, bool>::new());
    let known = Some(&description.trial.key_families).filter(|it| it.len() <= FAMILIES_MAX);
    for (key, is_read) in history.keys_read_back() {
        trial::note(|trial| trial.key_families.insert(family(key)));
        let name = known.and_then(|it| it.get(&family(key))).map(String::as_str);
        for name in name.into_iter().chain([ALL]) {
            *families.entry(name).or_default() |= is_read;
        }
    }
    families.retain(|name, _| !description.may_not_reach.iter().any(|it| it == name || it == ALL));
    families.into_iter().map(|(name, is_read)| {
        (format!("{}{name}", if is_read { Catalog::READ_KEYS } else { Catalog::UNREAD_KEYS }), 1)
    })
}
