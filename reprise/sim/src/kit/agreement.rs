//! A check for the most common invariant of a replicated system: all nodes give the same answer to
//! a question, such as which entry is at an index.

use crate::Inspector;
use reprise_host::{NodeId, Span};
use reprise_plan::Violation;
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::fmt::Debug;

/// Checks that all who answer a question, such as "who leads term 3?", answer alike.
///
/// A node says `emit!(host, Leads { term })`, and the system hears it in `observe`:
///
/// ```
/// use reprise::{Agreement, Inspector, NodeId, Observation, Violation};
///
/// struct Leads {
///     term: u64,
/// }
///
/// type Leaders = Agreement<u64, NodeId>;
///
/// fn observe(leaders: &mut Leaders, world: &dyn Inspector, seen: Observation) -> Result<(), Violation> {
///     if let Observation::Emitted { node, event } = seen
///         && let Some(Leads { term }) = event.downcast_ref()
///     {
///         leaders.claim(world, node, *term, node)?;
///     }
///     Ok(())
/// }
///
/// let leaders = Leaders::new("one_leader", |term| format!("the leader of term {term}"));
/// ```
pub struct Agreement<Question, Answer> {
    property: &'static str,
    describe: fn(&Question) -> String,
    first: BTreeMap<Question, Claim<Answer>>,
}

struct Claim<Answer> {
    answer: Answer,
    node: NodeId,
    at: Span,
    event: u64,
}

impl<Question: Ord, Answer: PartialEq + Debug> Agreement<Question, Answer> {
    /// `describe` gives a question as a noun, such as "the leader of term 3".
    pub fn new(property: &'static str, describe: fn(&Question) -> String) -> Self {
        Agreement { property, describe, first: BTreeMap::new() }
    }

    /// Notes a node's answer. If that is not the first answer given, the violation shows both.
    pub fn claim(
        &mut self,
        world: &dyn Inspector,
        node: NodeId,
        question: Question,
        answer: Answer,
    ) -> Result<(), Violation> {
        let claim = Claim { answer, node, at: world.now(), event: world.event_number() };
        let known = match self.first.entry(question) {
            Entry::Occupied(known) if known.get().answer != claim.answer => known,
            entry => {
                entry.or_insert(claim);
                return Ok(());
            }
        };
        let (subject, both) = ((self.describe)(known.key()), [known.get(), &claim]);
        let (symptom, summary) = match known.get().node {
            other if other == node => ("self-contradiction", format!("{node} contradicted itself")),
            other => ("contradiction", format!("{node} contradicted {other}")),
        };
        let tell = |Claim { at, node, answer, event }: &Claim<Answer>| {
            format!("{at}, event {event}: by {node}'s word, {subject} is {answer:?}")
        };
        let mut nodes = vec![both[0].node, node];
        nodes.dedup();
        Err(Violation {
            evidence: both.map(tell).into(),
            nodes,
            events: both.map(|claim| claim.event).into(),
            ..Violation::new(self.property, symptom, format!("{summary} about {subject}."))
        })
    }

    /// How many questions have an answer.
    pub fn settled(&self) -> usize {
        self.first.len()
    }
}
