//! Which writes a history could have shown to be lost.

use crate::grammar::NIL;
use crate::{History, Verb};
use std::collections::BTreeMap;

impl History {
    /// Each key or set that was given a value, and whether a later call read it with success.
    pub fn keys_read_back(&self) -> BTreeMap<&str, bool> {
        let mut keys = BTreeMap::new();
        for (id, call) in self.calls.iter().enumerate().filter(|(_, it)| it.succeeded()) {
            if !matches!(
                call.verb,
                Verb::Read | Verb::Write | Verb::Swap | Verb::Txn | Verb::Add | Verb::Members
            ) {
                continue;
            }
            for step in self.steps(id) {
                let key = self.text(step.key);
                if let Some((written, is_read)) = keys.get_mut(key) {
                    *is_read |= (step.value.is_none() || call.verb == Verb::Swap)
                        && *written < Some(call.began);
                } else if step.value.is_some_and(|it| self.text(it) != NIL) {
                    keys.insert(key, (call.ended, false));
                }
            }
        }
        keys.into_iter().map(|(key, (_, is_read))| (key, is_read)).collect()
    }
}
