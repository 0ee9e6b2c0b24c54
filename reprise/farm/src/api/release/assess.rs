//! Sums up a commit's hunts.

use super::{
    Assessment, Catch, Concern, Effort, Hunt, PlantedBugs, Promise, Safety, Standing, Untried,
};
use reprise_campaign::numbers::counted;
use reprise_campaign::{Coverage, Goal, HitCount, Mode, Totals, WorkDone};
use reprise_plan::{Catalog, FaultKind};
use std::collections::{BTreeMap, BTreeSet};

const HOUR: f64 = 3600.0;

impl Assessment {
    /// That of a system with these hunts, the earliest first, of which there is at least one. `related` has
    /// what is known from other commits.
    pub fn of(
        package: String,
        hunts: &[Hunt],
        related: Vec<Concern>,
        planted: Option<&PlantedBugs>,
    ) -> Assessment {
        let catalog = &hunts.last().expect("it has a hunt").catalog;
        let mut totals = Totals::default();
        hunts.iter().for_each(|hunt| totals.add(&hunt.totals));
        let (findings, effort) = (concerns(hunts, related), effort(hunts, &totals));
        let promises = promises(catalog, hunts, &findings);
        let count =
            |standing| findings.iter().filter(|own| own.standing == standing).count() as u64;
        let (answer, reason) = match count(Standing::Open) {
            0 => match doubt(hunts, (catalog, &totals), &promises, &findings) {
                Some(doubt) => (Safety::Unknown, doubt),
                None if findings.is_empty() => (
                    Safety::NothingFound,
                    format!("No failure in {}.", counted(runs(&totals), "run")),
                ),
                None => (Safety::NothingFound, "Only accepted bugs have been met.".into()),
            },
            open => (Safety::Unsafe, format!("It has {}.", counted(open, "open finding"))),
        };
        let measured = hunts.iter().filter_map(|hunt| hunt.lines.as_ref());
        let lines = measured.filter(|lines| !lines.files.is_empty()).max_by_key(|own| own.totals());
        Assessment {
            system: catalog.system.clone(),
            package,
            answer,
            reason,
            findings,
            promises,
            assertions: catalog.assertions.clone(),
            lines: lines.cloned(),
            untested: untried(catalog, hunts, &totals),
            planted: planted.map(|bugs| catch(bugs, effort.search_core_hours * HOUR)),
            latest_runs: totals.milestones.latest_part(totals.discoveries()),
            effort,
        }
    }
}

/// Each finding once, with the worst that a hunt of this very commit says of it, if any has met it.
fn concerns(hunts: &[Hunt], related: Vec<Concern>) -> Vec<Concern> {
    let mut own = BTreeMap::<_, (Concern, u64)>::new();
    for hunt in hunts {
        for (id, failure_type, failures) in &hunt.findings {
            let (standing, evidence) = match hunt.goal.declaration(id) {
                Some(bug) => {
                    (Standing::Accepted, format!("declared as {}: {}", bug.name, bug.reason))
                }
                None if hunt.goal.profile_ignores(failure_type) => {
                    (Standing::Accepted, "the profile leaves out its symptom".into())
                }
                None if failure_type.kind.is_bug() => (Standing::Open, String::new()),
                None => (Standing::NoVerdict, String::new()),
            };
            let (id, failure_type, campaign) =
                (id.clone(), failure_type.clone(), hunt.name.clone());
            let new = Concern { id: id.clone(), failure_type, standing, evidence, campaign };
            let (concern, sum) = own.entry(id).or_insert((new.clone(), 0));
            *sum = sum.saturating_add(*failures);
            if standing < concern.standing {
                *concern = new;
            }
        }
    }
    let is_declared =
        |concern: &Concern| hunts.iter().any(|hunt| hunt.goal.declaration(&concern.id).is_some());
    let mut all = Vec::from_iter(
        related.into_iter().filter(|other| !own.contains_key(&other.id) && !is_declared(other)),
    );
    for (mut concern, failures) in own.into_values() {
        if concern.standing != Standing::Accepted {
            concern.evidence = match failures {
                0 => "its plan fails on this commit".into(),
                _ => format!("{} on this commit", counted(failures, "failure")),
            };
        }
        all.push(concern);
    }
    all.sort_by_key(|concern| concern.standing);
    all
}

fn runs(totals: &Totals) -> u64 {
    totals.seeds_checked.saturating_add(totals.guided.runs)
}

fn effort(hunts: &[Hunt], totals: &Totals) -> Effort {
    let profile =
        |hunt: &Hunt| hunt.goal.profile.as_ref().map_or("reference".into(), |own| own.name.clone());
    let searching = totals.cpu.saturating_sub(totals.shrink_cpu).saturating_sub(totals.recheck_cpu);
    Effort {
        hunts: hunts.iter().map(|hunt| hunt.name.clone()).collect(),
        running: hunts.iter().filter(|hunt| hunt.is_running).count(),
        profiles: BTreeSet::from_iter(hunts.iter().map(profile)).into_iter().collect(),
        seeds: totals.seeds_checked,
        short_runs: totals.guided.runs,
        core_hours: totals.cpu.as_secs_f64() / HOUR,
        search_core_hours: searching.as_secs_f64() / HOUR,
    }
}

fn promises(catalog: &Catalog, hunts: &[Hunt], findings: &[Concern]) -> Vec<Promise> {
    let promise = |(name, text): &(String, String)| {
        let checking = hunts.iter().filter(|hunt| hunt.goal.checks(name));
        let breaks =
            |own: &Concern| own.standing == Standing::Open && own.failure_type.property == *name;
        Promise {
            name: name.clone(),
            text: text.clone(),
            runs: checking.map(|hunt| runs(&hunt.totals)).fold(0, u64::saturating_add),
            is_broken: findings.iter().any(breaks),
        }
    };
    catalog.properties.iter().map(promise).collect()
}

/// Why a commit with no open finding is not known to be sound, if it is not.
fn doubt(
    hunts: &[Hunt],
    (catalog, totals): (&Catalog, &Totals),
    promises: &[Promise],
    findings: &[Concern],
) -> Option<String> {
    let has = |standing| findings.iter().find(|concern| concern.standing == standing);
    let is_lagging = |hunt: &&Hunt| hunt.totals.seeds_failed > 0 && hunt.findings.is_empty();
    // Those that the system's own profile leaves out are its authors' choice.
    let reference = &hunts.last()?.goal.reference_report.properties;
    let is_unchecked =
        |own: &&Promise| own.runs == 0 && (reference.is_empty() || reference.contains(&own.name));
    Some(if runs(totals) == 0 {
        "No run has been made yet.".into()
    } else if let Some(hunt) = hunts.iter().find(is_lagging) {
        format!("The failures of {} are in no finding yet.", hunt.name)
    } else if let Some(Concern { id, .. }) = has(Standing::Unproven) {
        format!("It has not been shown to be free of {id}.")
    } else if let Some(Concern { id, .. }) = has(Standing::NoVerdict) {
        format!("Some runs had no verdict, as {id} shows.")
    } else if let Some(Promise { name, .. }) = promises.iter().find(is_unchecked) {
        format!("No hunt has checked `{name}`.")
    } else {
        // Together they must have done what one hunt needs in order to pass.
        let mode = if totals.seeds_checked > 0 { Mode::Mixed } else { Mode::Guided };
        let (budget, ignore) = (Some(totals.cpu), hunts.last()?.goal.ignore.clone());
        let goal = &Goal { mode, budget, ignore, ..Goal::new(hunts[0].goal.seeds) };
        let done =
            WorkDone { goal, catalog, totals, rechecks: &[], counting: &[], is_compared: true };
        format!("Its testing {}.", done.shortfall()?)
    })
}

fn untried(catalog: &Catalog, hunts: &[Hunt], totals: &Totals) -> Untried {
    let of_each = hunts.iter().flat_map(|hunt| Coverage::of(&hunt.catalog, totals).faults);
    let allowed = BTreeMap::from_iter(of_each.map(|hits| (hits.name.clone(), hits.is_hit())));
    let kinds = FaultKind::ALL.iter().filter(|&&kind| kind != FaultKind::Buggify);
    let Coverage { buggify_sites, probes, .. } = Coverage::of(catalog, totals);
    let unhit = probes.into_iter().chain(buggify_sites).filter(|hits| !hits.is_hit());
    let gaps = |kind| totals.gaps.of_kind(kind).map(|(why, gap)| (why.into(), gap.runs)).collect();
    Untried {
        faults_off: kinds
            .map(|kind| kind.name().into())
            .filter(|name| !allowed.contains_key(name))
            .collect(),
        faults_never_hit: allowed
            .into_iter()
            .filter(|(_, is_hit)| !is_hit)
            .map(|(name, _)| name)
            .collect(),
        sites_never_hit: unhit.map(|HitCount { name, .. }| name).collect(),
        withheld: gaps(Catalog::WITHHELD),
        excused: gaps(Catalog::EXCUSED),
    }
}

fn catch(bugs: &PlantedBugs, core_seconds: f64) -> Catch {
    let (caught, missed): (Vec<_>, Vec<_>) =
        bugs.iter().partition(|(_, bug)| bug.is_found && bug.core_seconds <= core_seconds);
    Catch {
        caught: caught.len(),
        given_up_sooner: missed.iter().filter(|(_, bug)| bug.core_seconds < core_seconds).count(),
        missed: missed.into_iter().map(|(name, _)| name.clone()).collect(),
    }
}
