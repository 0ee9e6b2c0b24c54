//! Shows that each check could have failed, by giving it this very history with one lie in it.

use crate::farm::checks::{Check, apply};
use crate::farm::history::{Campaign, History};

pub fn is_caught(promise: &str, check: Check, history: &History) -> bool {
    let mut forged = history.clone();
    forge(promise, &mut forged).is_some()
        && apply(check, &forged).broken.len() > apply(check, history).broken.len()
}

/// None if the history has nothing of the kind to lie about.
fn forge(promise: &str, history: &mut History) -> Option<()> {
    let History { campaigns, leases, local } = history;
    let failure =
        |it: &Campaign| it.acknowledged().find_map(|it| it.piece.failing.first().copied());
    let is_compared = |it: &Campaign| {
        let mut hunts = local.iter().filter(|hunt| hunt.build == it.last().build);
        failure(it).is_some_and(|seed| hunts.any(|hunt| hunt.seeds.contains(&seed)))
    };
    let campaign = campaigns.values_mut().find(|it| match promise {
        "cancelled" => it.cancelled.is_some() && it.last().checked > 0,
        "same-as-local" => is_compared(it),
        "short-runs-kept" => it.short_runs_owed().next().is_some(),
        _ => failure(it).is_some(),
    })?;
    let seed = failure(campaign).unwrap_or_default();
    match promise {
        "nothing-lost" | "nothing-invented" | "same-as-local" => {
            campaign.failing.as_mut()?.retain(|&it| it != seed);
        }
        "short-runs-kept" => {
            let id = campaign.short_runs_owed().next()?;
            campaign.failing.as_mut()?.retain(|&it| it != id);
        }
        "never-reissued" => {
            let (_, grant) = campaign.grants.last_mut()?;
            (grant.lease, grant.seeds) = (u64::MAX, seed..seed + 1);
        }
        "one-result" => campaign.failing.as_mut()?.push(seed),
        "never-backwards" => campaign.statuses.last_mut()?.1.checked = 0,
        "cancelled" => campaign.cancelled = Some(0.0),
        "fenced" => leases.push((leases.first()?.0.clone(), 0)),
        "submitted-once" => campaign.keys.push(0),
        "same-everywhere" => {
            let mut report =
                campaign.reports.iter().find(|it| !it.piece.failing.is_empty())?.clone();
            report.piece.failing.clear();
            campaign.reports.push(report);
        }
        _ => unreachable!("{promise} has no forgery"),
    }
    Some(())
}
