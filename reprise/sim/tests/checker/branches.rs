//! One branch of the history of a system that went back to an earlier state.

use crate::bank::{Ask, Bank};
use reprise::linearizability::{History, InBranch};

#[test]
fn an_operation_precedes_others_only_in_a_branch_that_has_its_reply() {
    let mut history = History::new(Bank);
    let write = history.call(Ask::Put(vec![0], 1));
    history.finish(write, vec![]);
    let read = history.call(Ask::Get(vec![0]));
    history.finish(read, vec![0]);
    for (standing, precedes) in
        [(InBranch::Whole(1), true), (InBranch::Unanswered(None), false), (InBranch::Absent, false)]
    {
        let branch = history.branch(|op| if op == write { standing } else { InBranch::Whole(2) });
        assert_eq!(branch.precedes(write, read), precedes, "{standing:?}");
    }
}
