//! How fast and how fair the farm was, by what passed the proxy.

use crate::farm::history::{Campaign, History};
use crate::farm::record::Status;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

pub fn print(history: &History, window: Range<f64>) {
    throughput(history, &window);
    println!("\nSeconds from submitting to a result; from the first failure to a finding, and to");
    println!("a shrunk one; and from cancelling to the end. Each as its user saw it.");
    println!("campaign  owner          checked   failed  result  finding  shrunk  cancelled");
    for campaign in history.campaigns.values() {
        if window.contains(&campaign.statuses[0].0.start) {
            waits(campaign);
        }
    }
}

fn throughput(history: &History, window: &Range<f64>) {
    let (mut users, mut workers) = (BTreeMap::<_, f64>::new(), BTreeSet::new());
    let (mut times, mut seeds, mut unanswered) = (Vec::new(), 0, 0);
    for campaign in history.campaigns.values() {
        for report in campaign.reports.iter().filter(|it| window.contains(&it.during.end)) {
            if !report.acknowledged {
                unanswered += 1;
                continue;
            }
            *users.entry(&campaign.last().owner).or_default() += report.piece.cpu;
            seeds += report.piece.seeds.end - report.piece.seeds.start;
            workers.insert(&report.worker);
            times.push(report.during.end);
        }
    }
    times.sort_by(f64::total_cmp);
    let [first, .., last] = times[..] else { return println!("Nothing was acknowledged.") };
    let pause = times.windows(2).map(|pair| pair[1] - pair[0]).fold(0.0, f64::max);
    let (span, cpu) = (last - first, users.values().sum::<f64>());
    let (rate, workers) = (seeds as f64 / span, workers.len());
    println!("{seeds} seeds in {span:.1} s from {workers} workers: {rate:.1} a second");
    println!("{:.1} cores busy; the longest pause was {pause:.1} s", cpu / span);
    println!("{} pieces acknowledged; {unanswered} unanswered, repeated or late", times.len());
    let equal = cpu / users.len() as f64;
    let shares = users.iter().map(|(user, cpu)| format!("{user} {:.0}%", 100.0 * cpu / equal));
    println!("CPU time, against an equal share: {}", shares.collect::<Vec<_>>().join(", "));
}

fn waits(campaign: &Campaign) {
    let wait = |since: Option<f64>, until: fn(&Status) -> bool| {
        let seen = campaign.statuses.iter().find(|(_, status)| until(status));
        since.zip(seen).map_or("-".into(), |(since, (seen, _))| format!("{:.1}", seen.end - since))
    };
    let failure = campaign.reports.iter().find(|report| !report.piece.failing.is_empty());
    let failure = failure.map(|report| report.during.start);
    let Status { campaign: name, owner, checked, failed, .. } = campaign.last();
    println!(
        "{name:10}{owner:12}{checked:>10}{failed:>9}{:>8}{:>9}{:>8}{:>11}",
        wait(Some(campaign.statuses[0].0.start), |it| it.checked > 0),
        wait(failure, |it| it.findings > 0),
        wait(failure, |it| it.shrunk > 0),
        wait(campaign.cancelled, |it| it.finished),
    );
}
