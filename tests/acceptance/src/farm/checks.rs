//! One check for each promise in docs/promises.md. None depends on how fast anything was.

use crate::farm::history::{Campaign, History};
use std::collections::{BTreeSet, HashMap};

pub type Check = fn(&History, &mut Verdict);

pub const ALL: &[(&str, Check)] = &[
    ("nothing-lost", |it, verdict| each(it, verdict, nothing_lost)),
    ("short-runs-kept", |it, verdict| each(it, verdict, short_runs_kept)),
    ("never-reissued", |it, verdict| each(it, verdict, never_reissued)),
    ("one-result", |it, verdict| each(it, verdict, one_result)),
    ("nothing-invented", |it, verdict| each(it, verdict, nothing_invented)),
    ("never-backwards", |it, verdict| each(it, verdict, never_backwards)),
    ("cancelled", |it, verdict| each(it, verdict, cancelled)),
    ("fenced", fenced),
    ("submitted-once", submitted_once),
    ("same-everywhere", same_everywhere),
    ("same-as-local", same_as_local),
];

#[derive(Default)]
pub struct Verdict {
    pub cases: u64,
    pub broken: Vec<String>,
    subject: String,
}

impl Verdict {
    fn require(&mut self, holds: bool, otherwise: std::fmt::Arguments) {
        self.cases += 1;
        if !holds {
            self.broken.push(format!("{}{otherwise}", self.subject));
        }
    }
}

macro_rules! require {
    ($verdict:ident, $holds:expr, $($otherwise:tt)*) => {
        $verdict.require($holds, format_args!($($otherwise)*))
    };
}

pub fn apply(check: Check, history: &History) -> Verdict {
    let mut verdict = Verdict::default();
    check(history, &mut verdict);
    verdict
}

fn each(history: &History, verdict: &mut Verdict, mut check: impl FnMut(&Campaign, &mut Verdict)) {
    for (name, campaign) in &history.campaigns {
        verdict.subject = format!("{name}: ");
        check(campaign, verdict);
    }
}

/// Whatever a worker was told is recorded is there at the end, pass or failure.
fn nothing_lost(campaign: &Campaign, verdict: &mut Verdict) {
    let (checked, failing) = (campaign.checked(), campaign.failing());
    for report in campaign.acknowledged() {
        for seed in report.piece.seeds.clone() {
            let same = failing.contains(&seed) == report.piece.failing.contains(&seed);
            let at = report.during.end;
            require!(verdict, checked.contains(&seed) && same, "lost seed {seed}, sent at {at:.1}");
        }
    }
}

/// No seed can give a short run's failure again, so one that left a living worker is listed once.
fn short_runs_kept(campaign: &Campaign, verdict: &mut Verdict) {
    let mut times_listed = HashMap::<u64, u64>::new();
    campaign.failing.iter().flatten().for_each(|&id| *times_listed.entry(id).or_default() += 1);
    for id in campaign.short_runs_owed() {
        let times = times_listed.get(&id).copied().unwrap_or(0);
        require!(verdict, times == 1, "short run {id} is listed {times} times");
    }
}

/// A farm that forgot a result would run the seed again, and the end would look right.
fn never_reissued(campaign: &Campaign, verdict: &mut Verdict) {
    let (mut recorded, mut sent_by_holder) = (HashMap::new(), BTreeSet::new());
    for report in campaign.acknowledged() {
        for seed in report.piece.seeds.clone() {
            let earlier = recorded.insert(seed, report.piece.lease);
            // A worker may die before it has deleted its spool, which then repeats results of that lease.
            let is_once = earlier.is_none_or(|lease| lease == report.piece.lease)
                && (report.is_from_spool || sent_by_holder.insert(seed));
            require!(verdict, is_once, "seed {seed} was acknowledged twice");
        }
    }
    for (_, grant) in &campaign.grants {
        for (seed, lease) in grant.seeds.clone().filter_map(|it| Some((it, *recorded.get(&it)?))) {
            let again = grant.lease;
            require!(verdict, again <= lease, "lease {again} has seed {seed}, done in {lease}");
        }
    }
    // A database that goes back in time takes its lease numbers with it, so ask the clock as well.
    let told: HashMap<u64, f64> = (campaign.acknowledged())
        .flat_map(|report| report.piece.seeds.clone().map(|seed| (seed, report.during.end)))
        .collect();
    for (asked, grant) in &campaign.announcements {
        for (seed, told) in grant.seeds.clone().filter_map(|it| Some((it, told.get(&it)?))) {
            require!(verdict, asked <= told, "seed {seed}, done at {told:.1}, was issued again");
        }
    }
}

/// Every campaign ends, its counts are those of its lists, and if complete it lacks no seed.
fn one_result(campaign: &Campaign, verdict: &mut Verdict) {
    let (status, checked, failing) = (campaign.last(), campaign.checked(), campaign.failing());
    let (Some(listed), Some(ranges)) = (&campaign.failing, &campaign.checked) else {
        return require!(verdict, false, "the farm gave no final results");
    };
    let results = ranges.iter().map(|it| it.end - it.start).sum();
    let distinct = listed.iter().collect::<BTreeSet<_>>().len();
    for (what, counts) in [
        ("checked", [status.checked, results, checked.len() as u64]),
        ("failed", [status.failed, listed.len() as u64, distinct as u64]),
    ] {
        require!(verdict, counts == [counts[0]; 3], "{what} (said, listed, distinct): {counts:?}");
    }
    require!(verdict, failing.is_subset(&checked), "a seed failed and was not checked");
    let is_whole = checked.iter().copied().eq(status.goal.clone());
    require!(verdict, is_whole || !status.complete, "it is complete without every seed");
    require!(verdict, campaign.problems.is_empty(), "its own audit says {:?}", campaign.problems);
}

/// Every result is one that a worker sent.
fn nothing_invented(campaign: &Campaign, verdict: &mut Verdict) {
    let (sent, failing) = (sent(campaign).collect::<BTreeSet<_>>(), campaign.failing());
    for seed in campaign.checked() {
        let result = (seed, failing.contains(&seed));
        require!(verdict, sent.contains(&result), "nobody sent the result of seed {seed}");
    }
}

fn sent(campaign: &Campaign) -> impl Iterator<Item = (u64, bool)> {
    let pieces = campaign.reports.iter().map(|report| &report.piece);
    pieces.flat_map(|it| it.seeds.clone().map(|seed| (seed, it.failing.contains(&seed))))
}

/// A status counts all that any user or worker had been told before it was asked for.
fn never_backwards(campaign: &Campaign, verdict: &mut Verdict) {
    let mut asked: Vec<_> = campaign.statuses.iter().collect();
    asked.sort_by(|a, b| a.0.start.total_cmp(&b.0.start));
    let mut statuses = campaign.statuses.iter().peekable();
    let mut reports = campaign.acknowledged().peekable();
    let (mut shown, mut acknowledged) = (0, BTreeSet::new());
    for (during, status) in asked {
        while let Some((_, earlier)) = statuses.next_if(|it| it.0.end < during.start) {
            shown = earlier.checked.max(shown);
        }
        while let Some(report) = reports.next_if(|it| it.during.end < during.start) {
            acknowledged.extend(report.piece.seeds.clone());
        }
        let (least, now, at) = (shown.max(acknowledged.len() as u64), status.checked, during.start);
        require!(verdict, now >= least, "at {at:.1} it had {now} results, after having {least}");
    }
}

/// No seeds are given out after a cancellation was acknowledged.
fn cancelled(campaign: &Campaign, verdict: &mut Verdict) {
    let Some(cancelled) = campaign.cancelled else { return };
    for (during, grant) in campaign.grants.iter().filter(|(_, grant)| !grant.seeds.is_empty()) {
        require!(verdict, during.start < cancelled, "lease {} came after its end", grant.lease);
    }
}

/// A lease's number means one piece of work and one worker, for ever.
fn fenced(history: &History, verdict: &mut Verdict) {
    let mut meanings = HashMap::new();
    for it in &history.leases {
        let first = *meanings.entry(it.0.lease).or_insert(it);
        require!(verdict, first == it, "lease {} was given twice", it.0.lease);
    }
}

/// One key is one campaign, and one campaign has one key.
fn submitted_once(history: &History, verdict: &mut Verdict) {
    let mut names = HashMap::new();
    each(history, verdict, |campaign, verdict| {
        let name = &campaign.last().campaign;
        for key in &campaign.keys {
            let first = names.entry(*key).or_insert(name.clone());
            require!(verdict, first == name && *key == campaign.keys[0], "mixed up with {first}");
        }
    });
}

/// All who ran a seed of one build agree. An audit gives each build a single profile.
fn same_everywhere(history: &History, verdict: &mut Verdict) {
    let mut builds = HashMap::<_, HashMap<_, _>>::new();
    each(history, verdict, |campaign, verdict| {
        let results = builds.entry(campaign.last().build.clone()).or_default();
        for (seed, failed) in sent(campaign) {
            if let Some(before) = results.insert(seed, failed) {
                require!(verdict, before == failed, "seed {seed} both passed and failed");
            }
        }
    });
}

/// The failing set is that of an undisturbed local hunt, wherever both checked the same seeds.
fn same_as_local(history: &History, verdict: &mut Verdict) {
    each(history, verdict, |campaign, verdict| {
        let (checked, failing) = (campaign.checked(), campaign.failing());
        for hunt in history.local.iter().filter(|hunt| hunt.build == campaign.last().build) {
            for seed in checked.range(hunt.seeds.clone()) {
                let same = failing.contains(seed) == hunt.failing.contains(seed);
                require!(verdict, same, "seed {seed} has another result in a local hunt");
            }
        }
    });
}

#[test]
fn only_the_spool_of_its_own_lease_may_repeat_a_result() {
    use crate::farm::{history::Report, record::Piece};
    let report = |lease, is_from_spool| {
        let (worker, failing, short_runs) = Default::default();
        let piece = Piece { lease, number: 0, seeds: 0..1, failing, short_runs, cpu: 0.0 };
        Report { worker, during: 0.0..1.0, piece, is_from_spool, acknowledged: true }
    };
    for (lease, is_from_spool, wrong) in [(1, true, 0), (1, false, 1), (2, true, 1), (2, false, 1)]
    {
        let (mut campaign, mut verdict) = (Campaign::default(), Verdict::default());
        campaign.reports.extend([report(1, false), report(lease, is_from_spool)]);
        never_reissued(&campaign, &mut verdict);
        assert_eq!(verdict.broken.len(), wrong);
    }
}
