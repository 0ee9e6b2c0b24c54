//! A copy of a large state takes minutes, and must not be begun again without need.

use crate::saboteur::{Sabotage, Sabotaged};
use crate::{run, slow_copies};
use chainkv_core::Message;
use reprise_host::{Host, NodeId, Span};
use serde_json::json;
use std::collections::BTreeSet;
use std::sync::Mutex;

/// The lender and the number of each loan of which a chunk has arrived.
static LOANS: Mutex<BTreeSet<(NodeId, u64)>> = Mutex::new(BTreeSet::new());

#[derive(Default)]
struct Counts;

impl Sabotage for Counts {
    fn receive(
        &mut self,
        _host: &mut dyn Host,
        from: NodeId,
        message: Message,
    ) -> Vec<(NodeId, Message)> {
        if let Message::SnapshotChunk { loan, .. } = message {
            LOANS.lock().unwrap().insert((from, loan));
        }
        vec![(from, message)]
    }
}

/// A forced recovery puts every node in the chain, however far behind, and so does this buggify.
#[test]
fn a_node_that_is_put_in_a_chain_goes_on_with_the_copy_that_it_has_begun() {
    let takes_all =
        json!({ "buggify": { "site": "chain.take_laggards", "per_million": 1_000_000 } });
    let mut lenders_that_stayed_up = 0;
    for crashed in 0..4 {
        let faults = json!([
            { "at": "20s", "lasts": "1s", "target": { "nodes": [4] }, "do": "wipe" },
            { "at": "26s", "lasts": "30s", "target": "all", "do": takes_all },
            { "at": "26s", "lasts": "1s", "target": { "nodes": [crashed] }, "do": "crash" },
        ]);
        let plan = slow_copies(faults, Span::secs(60));
        assert_eq!(run::<Sabotaged<Counts>>(&plan).violation, None);
        let loans = std::mem::take(&mut *LOANS.lock().unwrap());
        if loans.iter().all(|&(lender, _)| lender != NodeId(crashed)) {
            lenders_that_stayed_up += 1;
            assert_eq!(loans.len(), 1, "{loans:?}");
        }
    }
    assert!(lenders_that_stayed_up > 0);
}
