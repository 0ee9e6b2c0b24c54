//! What one runner has found out about a build, so that no other in this process pays for it again.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

/// Answers that each take a long run.
pub(super) struct Learnt<Question, Answer>(Mutex<BTreeMap<Question, Arc<Mutex<Answer>>>>);

impl<Question: Ord, Answer: Default> Learnt<Question, Answer> {
    pub const fn new() -> Self {
        Learnt(Mutex::new(BTreeMap::new()))
    }

    /// Whoever finds the answer out holds its lock meanwhile, and so the others wait for that.
    pub fn answer_to(&self, question: Question) -> Arc<Mutex<Answer>> {
        let mut answers = self.0.lock().expect("nothing panics under this lock");
        answers.entry(question).or_default().clone()
    }
}
