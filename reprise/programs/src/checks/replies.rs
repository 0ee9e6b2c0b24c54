//! What replies look like without faults, so that the errors of any protocol stand out.

use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// A place in a reply has a fixed choice of words if there were so many replies for each word.
const REPLIES_PER_WORD: u32 = 8;

/// How many replies began with each list of words, which are joined by spaces.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct UsualReplies(BTreeMap<String, u32>);

impl UsualReplies {
    pub fn learn(&mut self, words: &[String]) {
        *self.0.entry(words.join(" ")).or_default() += 1;
    }

    /// Whether these words could have come without faults. They could not if one is new, at a place
    /// that had a fixed choice.
    pub fn include(&self, words: &[String]) -> bool {
        (0..words.len()).all(|place| {
            let (mut choices, mut count) = (BTreeSet::new(), 0);
            for (usual, times) in &self.0 {
                let mut usual = usual.split(' ');
                if usual.by_ref().take(place).eq(&words[..place])
                    && let Some(choice) = usual.next()
                {
                    choices.insert(choice);
                    count += times;
                }
            }
            let is_fixed = count >= REPLIES_PER_WORD * choices.len().max(1) as u32;
            !is_fixed || choices.contains(&*words[place])
        })
    }
}

#[test]
fn only_a_new_word_where_the_choice_was_fixed_is_unusual() {
    let words = |text: &str| Vec::from_iter(text.split(' ').map(String::from));
    let mut usual = UsualReplies::default();
    assert!(usual.include(&words("busy")));
    for letter in 'a'..='z' {
        usual.learn(&words(&format!("value {letter}")));
        usual.learn(&words("ok true"));
    }
    let replies = ["value new", "ok true", "ok true again", "ok false", "busy"];
    assert_eq!(replies.map(|text| usual.include(&words(text))), [true, true, true, false, false]);
}
