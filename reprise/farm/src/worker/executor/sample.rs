//! A standing hunt's sample of the short runs that fail in a way of which it has plenty.
//!
//! Otherwise one open bug would fill the campaign in minutes, and the farm would idle. Reference seeds
//! are never left out. See journal/a-hunt-that-never-ends.md.

use crate::api::digest_of;
use reprise_campaign::Batch;

/// Counts, in place of listing them, the failures of one step of the search that the sample leaves out.
/// A plan's ID is its hash, so every core chooses alike.
pub fn thin_out(step: &mut Batch, sampled: &[(i64, u64)]) {
    let Batch { failures, plans, examples, tally, .. } = step;
    examples.retain(|failure_type, example| {
        let digest = digest_of(failure_type);
        let one_in =
            sampled.iter().find(|(other, _)| *other == digest).map_or(1, |&(_, count)| count);
        example.seed.0.is_multiple_of(one_in) || !plans.contains_key(&example.seed)
    });
    failures.retain(|(id, signature)| {
        let is_kept = examples.contains_key(&signature.failure_type);
        if !is_kept {
            plans.remove(id).expect("a step of the search has only short runs");
            tally.totals.seeds_failed -= 1;
            tally.totals.guided.failed -= 1;
            tally.totals.guided.failures_unrecorded += 1;
        }
        is_kept
    });
}
