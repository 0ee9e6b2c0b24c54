//! Names that last from one campaign to the next.

use super::cluster::kinship;
use super::{Finding, FindingId};
use crate::{Cause, Class};
use std::collections::BTreeSet;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Gives each finding the name of the known one that it most resembles, or else a name made from
/// the class that comes with it, its first seed's. Findings are joined if they are different symptoms of one
/// known finding, since an earlier campaign has already shown that those belong together.
pub(super) fn name(findings: Vec<(Class, Finding)>, known: &[(FindingId, Cause)]) -> Vec<Finding> {
    let mut matches = Vec::new();
    for (index, (_, finding)) in findings.iter().enumerate() {
        for (id, cause) in known {
            matches.extend(kinship(&finding.cause, cause).map(|it| (it, index, id, cause)));
        }
    }
    matches.sort_by_key(|&(kinship, ..)| std::cmp::Reverse(kinship));

    let mut nameless: Vec<_> = findings.into_iter().map(Some).collect();
    let mut named: Vec<(Finding, Option<&Cause>)> = Vec::new();
    for (_, index, id, cause) in matches {
        let holder = named.iter_mut().map(|(holder, _)| holder).find(|holder| holder.id == *id);
        let fits = |(_, finding): &mut (Class, Finding)| {
            holder.as_ref().is_none_or(|it| it.cause.classes.is_disjoint(&finding.cause.classes))
        };
        match (nameless[index].take_if(fits), holder) {
            (None, _) => {}
            (Some((_, finding)), Some(holder)) => absorb(holder, finding),
            (Some((_, finding)), None) => {
                named.push((Finding { id: id.clone(), known: true, ..finding }, Some(cause)));
            }
        }
    }

    let mut taken: BTreeSet<_> = known.iter().map(|(id, _)| id.clone()).collect();
    for (first, finding) in nameless.into_iter().flatten() {
        let text = format!("{} {first}", first.kind);
        let name = |salt| format!("F-{:06x}", xxh3_64_with_seed(text.as_bytes(), salt) >> 40);
        let id = (0..).map(name).map(FindingId).find(|id| taken.insert(id.clone()));
        named.push((Finding { id: id.expect("names do not run out"), ..finding }, None));
    }
    let remember = |(mut finding, earlier): (Finding, Option<&Cause>)| {
        if let Some(earlier) = earlier {
            finding.cause.classes.extend(earlier.classes.clone());
            finding.cause.wordings.extend(earlier.wordings.clone());
        }
        finding
    };
    named.into_iter().map(remember).collect()
}

/// Joins two findings, keeping the smaller sample.
fn absorb(holder: &mut Finding, other: Finding) {
    let size = |it: &Finding| it.sample.as_ref().map_or(usize::MAX, |it| it.plan.faults.len());
    if size(&other) < size(holder) {
        (holder.class, holder.example_seed) = (other.class, other.example_seed);
        holder.sample = other.sample;
    }
    holder.seeds.extend(other.seeds);
    holder.cause.classes.extend(other.cause.classes);
    holder.cause.wordings.extend(other.cause.wordings);
}
