//! Checks the size and consistency of requests. Their contents come from builds, which are not
//! trusted.

use crate::api::release::PlantedBugs;
use crate::api::{
    CommitBuild, Compared, CorpusPart, DAY, End, Exchange, FindingChange, Lines, MARKS_MAX,
    NewToken, Piece, Source, Submission,
};
use reprise_campaign::guided::failure_id;
use reprise_campaign::{Batch, Finding, Goal, RecheckTask, Tally};
use reprise_driver::triage::FailureType;
use serde::Serialize;
use std::collections::BTreeSet;
use std::time::Duration;

/// The largest body of JSON in a request.
pub const REQUEST_BYTES_MAX: usize = 8 << 20;
/// The most pieces in one exchange.
pub const PIECES_MAX: usize = 1024;
/// The most failures that one exchange names.
pub const FAILURE_NAMES_MAX: usize = 4096;
/// The most entries in one [`CorpusPart`]. Even the largest fit in a request.
pub const CORPUS_PART_ENTRIES_MAX: usize = 200;

/// The largest plan, and the largest failure, as JSON.
pub const PLAN_BYTES_MAX: usize = 1 << 20;
pub const FAILURE_BYTES_MAX: usize = 256 << 10;
/// The most features in a failure's signature.
pub const FEATURES_MAX: usize = 512;

/// JSON is read to a depth of 128, and what is stored is later sent inside other messages.
pub(crate) const DEPTH_MAX: usize = 100;

const CORES_MAX: u32 = 1024;
const TIME_MAX: Duration = Duration::from_secs(7 * 24 * 3600);
const NAMES_MAX: usize = 4096;

fn require(holds: bool, otherwise: &str) -> Result<(), String> {
    if holds { Ok(()) } else { Err(otherwise.into()) }
}

pub(crate) fn name(field: &str, text: &str) -> Result<(), String> {
    let fits = (1..=128).contains(&text.len()) && !text.contains(char::is_control);
    require(fits, &format!("`{field}` must be 1 to 128 bytes of printable text"))
}

fn check_path(path: &str) -> Result<(), String> {
    let fits = path.len() <= 1024 && !path.contains(char::is_control);
    require(fits, "a description's path must be printable, and at most 1024 bytes")
}

fn within(bytes: usize, what: &str, value: &impl Serialize) -> Result<(), String> {
    match serde_json::to_vec(value) {
        Ok(json) if depth(&json) > DEPTH_MAX => {
            Err(format!("{what} is nested more than {DEPTH_MAX} levels deep"))
        }
        Ok(json) if json.len() <= bytes => Ok(()),
        _ => Err(format!("{what} takes more than {bytes} bytes")),
    }
}

/// Whether its JSON has at most so many arrays and objects inside one another.
pub(crate) fn is_shallow(value: &impl Serialize, depth_max: usize) -> bool {
    serde_json::to_vec(value).is_ok_and(|json| depth(&json) <= depth_max)
}

fn depth(json: &[u8]) -> usize {
    let (mut bytes, mut in_string, mut depth, mut deepest) = (json.iter(), false, 0, 0);
    while let Some(byte) = bytes.next() {
        match byte {
            b'\\' => _ = bytes.next(),
            b'"' => in_string = !in_string,
            b'[' | b'{' if !in_string => depth += 1,
            b']' | b'}' if !in_string => depth -= 1,
            _ => {}
        }
        deepest = deepest.max(depth);
    }
    deepest
}

impl NewToken {
    /// Says what is wrong with it, if anything.
    pub fn check(&self) -> Result<(), String> {
        name("name", &self.name)?;
        name("secret", &self.secret.0)?;
        require(self.secret.0.len() >= 16, "a token's secret must have at least 16 characters")
    }
}

impl CommitBuild {
    pub(crate) fn check_commit(commit: &str) -> Result<(), String> {
        name("commit", commit)
    }

    pub(crate) fn check(&self, commit: &str) -> Result<(), String> {
        CommitBuild::check_commit(commit)?;
        name("system", &self.system)?;
        check_path(&self.package)
    }
}

impl Submission {
    /// Each is a job, and every transaction reads every job.
    pub(crate) const RECHECKS_MAX: usize = 1000;

    /// Halves the samples of its rechecks until they fit in a request, or are empty.
    pub fn shorten_samples(&mut self) {
        while self.check_size_of_rechecks().is_err() {
            let halved = self.rechecks.iter_mut().map(RecheckTask::halve_sample);
            if halved.filter(|&is_smaller| is_smaller).count() == 0 {
                break;
            }
        }
    }

    /// Leaves out the oldest rechecks that are `needless`, until the rest fit in a request.
    pub fn shed_rechecks<E>(
        &mut self,
        mut needless: impl FnMut(&RecheckTask) -> Result<bool, E>,
    ) -> Result<(), E> {
        for place in (0..self.rechecks.len()).rev() {
            if self.rechecks.len() <= Self::RECHECKS_MAX && self.check_size_of_rechecks().is_ok() {
                break;
            }
            if needless(&self.rechecks[place])? {
                self.rechecks.remove(place);
            }
        }
        Ok(())
    }

    fn check_size_of_rechecks(&self) -> Result<(), String> {
        within(6 << 20, "the list of earlier findings' plans", &self.rechecks)
    }

    /// Says what is wrong with it, if anything.
    pub fn check(&self) -> Result<(), String> {
        name("key", &self.key.0)?;
        name("catalog.system", &self.catalog.system)?;
        self.corpus.iter().try_for_each(|corpus| name("corpus", corpus))?;
        let findings = BTreeSet::from_iter(self.rechecks.iter().map(|it| &it.finding.id));
        require(findings.len() == self.rechecks.len(), "a finding may be rechecked once")?;
        require(
            findings.len() <= Self::RECHECKS_MAX,
            "a hunt may begin with 1000 earlier findings",
        )
        .and_then(|()| self.check_size_of_rechecks())
        .map_err(|why| format!("{why}; hunt from another --state"))?;
        require(self.priority != crate::api::Priority::Canary, "only the farm submits canaries")?;
        self.source.iter().try_for_each(Source::check)?;
        let is_standing = self.source.as_ref().is_some_and(|it| it.is_standing);
        let is_background = self.priority == crate::api::Priority::Background;
        require(is_background || !is_standing, "a standing hunt runs in the background")?;
        check_goal(&self.goal)?;
        within(1 << 20, "the list of changed lines and removed checks", &self.gate)?;
        within(1 << 20, "the catalog", &self.catalog)
    }
}

fn check_goal(goal: &Goal) -> Result<(), String> {
    within(64 << 10, "the goal, with its profile,", goal)
}

impl Source {
    fn check(&self) -> Result<(), String> {
        let is_hash = |it: &String| {
            (7..=64).contains(&it.len()) && it.bytes().all(|it| it.is_ascii_hexdigit())
        };
        let named = self.parents.keys().chain(self.parents.values().flatten());
        let are_hashes = named.chain([&self.commit.id]).chain(&self.tip).all(is_hash);
        require(are_hashes, "a commit's ID must be 7 to 64 hexadecimal digits")?;
        require((0..1 << 50).contains(&self.commit.time), "a commit's time is out of range")?;
        require(
            self.parents.len() <= Self::COMMITS_MAX + Self::TIP_COMMITS_MAX
                && self.parents.values().all(|it| it.len() <= Self::PARENTS_MAX),
            "`parents` may have at most 1250 commits, with 16 parents each",
        )?;
        within(4 << 10, "the list of repositories", &self.repositories)?;
        check_path(&self.description)?;
        let is_printable = self.branch.len() <= 255 && !self.branch.contains(char::is_control);
        require(is_printable, "a branch's name must be printable, and at most 255 bytes")?;
        let is_of_branch = !(self.is_modified || self.branch.is_empty());
        require(
            !self.is_reset || is_of_branch,
            "a reset needs a build of a branch, with no uncommitted or unpushed changes",
        )?;
        require(
            !self.is_standing || is_of_branch,
            "a standing hunt needs a build of a branch, with no uncommitted or unpushed changes",
        )
    }
}

pub(crate) fn check_planted(system: &str, bugs: &PlantedBugs) -> Result<(), String> {
    name("system", system)?;
    within(1 << 20, "the list of planted bugs", bugs)
}

impl Lines {
    /// Says what is wrong with it, if anything.
    pub fn check(&self) -> Result<(), String> {
        within(2 << 20, "the line coverage", self)
    }
}

impl Compared {
    /// Says what is wrong with it, if anything.
    pub fn check(&self) -> Result<(), String> {
        if let Compared::Finding(finding) = self { check_compared(finding) } else { Ok(()) }
    }
}

fn check_compared(finding: &Finding) -> Result<(), String> {
    require(finding.attribution.is_some(), "a finding that was compared must have an origin")?;
    within(FAILURE_BYTES_MAX, "a failure", &finding.failure)?;
    within(4 << 20, "a finding", finding)
}

impl FindingChange {
    /// Says what is wrong with it at this time, if anything.
    pub fn check(&self, now: i64) -> Result<(), String> {
        match self {
            FindingChange::Assign(owner) if !owner.is_empty() => name("owner", owner),
            FindingChange::Mute(Some(until)) => require(
                (now + 1..now + 3660 * DAY).contains(until),
                "a finding can be muted until a day in the next ten years",
            ),
            _ => Ok(()),
        }
    }
}

impl CorpusPart {
    /// Says what is wrong with it, if anything. A corpus passes over entries that are too large.
    pub fn check(&self) -> Result<(), String> {
        name("name", &self.name)?;
        within(16 << 10, "a corpus's shares", &self.shares)?;
        require(self.entries.len() <= CORPUS_PART_ENTRIES_MAX, "`entries` may have at most 200")
    }
}

impl Exchange {
    /// Says what is wrong with it, if anything.
    pub fn check(&self) -> Result<(), String> {
        name("key", &self.key.0)?;
        name("name", &self.name)?;
        name("machine", &self.machine)?;
        require((1..=CORES_MAX).contains(&self.cores), "`cores` must be from 1 to 1024")?;
        require(self.want <= 2 * self.cores, "`want` may be at most twice `cores`")?;
        require(
            self.holding.len().max(self.waiting.len()) <= 8192,
            "`holding` may have at most 8192 leases",
        )?;
        require(self.failures.len() <= FAILURE_NAMES_MAX, "`failures` may have at most 4096")?;
        require(self.marks.len() <= MARKS_MAX, "`marks` may have at most 256")?;
        require(self.builds.len() <= 256, "`builds` may have at most 256")?;
        require(self.searches.len() <= 16_384, "`searches` may have at most 16,384")?;
        require(self.corpora.len() <= 16, "`corpora` may have at most 16")?;
        self.corpora.keys().try_for_each(|corpus| name("corpora", corpus))?;
        require(self.pieces.len() <= PIECES_MAX, "`pieces` may have at most 1024")?;
        self.pieces.iter().try_for_each(Piece::check)
    }
}

/// Of all the names in a tally. One may be long, since it may hold the message of an assertion.
const NAME_BYTES_MAX: usize = 1 << 20;

impl Piece {
    /// Says what is wrong with it, if anything. One such piece gets a whole exchange refused, so a
    /// worker asks first, and ends the lease as failed instead.
    pub fn check(&self) -> Result<(), String> {
        check_results(&self.batch)?;
        check_tally(&self.batch.tally)?;
        within(16 << 10, "a lease's terms", &self.terms)?;
        self.corpus.iter().try_for_each(CorpusPart::check)?;
        require(self.batch.analyses.len() <= 1, "a piece may have one examination")?;
        require(self.batch.rechecks.len() <= 1, "a piece may have one recheck")?;
        self.batch.analyses.iter().try_for_each(|it| within(1 << 20, "a shrunk plan", it))?;
        self.batch.rechecks.iter().try_for_each(|it| within(4 << 20, "a recheck", it))?;
        require(self.short_runs_left <= TIME_MAX, "a piece leaves too many short runs")?;
        let plans = self.plans.values().chain(self.batch.plans.values());
        let mut plans = plans.chain(self.unfinished.as_deref());
        plans.try_for_each(|plan| within(PLAN_BYTES_MAX, "a plan", plan))?;
        match &self.end {
            Some(End::Failed(why)) => within(16 << 10, "the reason for failing", why),
            Some(End::Repeated(repetition)) => within(1 << 20, "a repetition", repetition),
            Some(End::Located(bisect_step)) => within(256 << 10, "a part of a trace", bisect_step),
            Some(End::Drawn(page)) => require(page.len() <= 6 << 20, "a page may take 6 MiB"),
            Some(End::Expanded(plan)) => within(PLAN_BYTES_MAX, "a plan", plan),
            Some(End::Prepared(goal)) => check_goal(goal),
            Some(End::Concluded(conclusion)) => {
                conclusion.findings.iter().try_for_each(check_compared)
            }
            Some(End::Covered(lines)) => lines.check(),
            Some(End::Done | End::Yielded | End::Judged(_)) | None => Ok(()),
        }
    }

    /// Whether two pieces that pass their checks still would as one, apart from their size.
    pub(crate) fn can_merge(&self, later: &Piece) -> bool {
        let [one, other] = [self, later].map(|it| &it.batch);
        let sum = |of: fn(&Tally) -> usize| of(&one.tally) + of(&other.tally);
        let time = |of: fn(&Tally) -> Duration| of(&one.tally) + of(&other.tally);
        let is_repeat = |(seed, _): &(_, _)| one.failures.iter().any(|(known, _)| known == seed);
        time(|it| it.totals.cpu).max(time(|it| it.totals.elapsed)) <= TIME_MAX
            && sum(|it| it.totals.stats.len()).max(sum(|it| it.totals.faults.len())) <= NAMES_MAX
            && sum(|it| it.histograms.len()).max(sum(|it| it.totals.also_ignored.len()))
                <= NAMES_MAX
            && sum(name_bytes) <= NAME_BYTES_MAX
            && !other.failures.iter().any(is_repeat)
    }
}

fn check_results(batch: &Batch) -> Result<(), String> {
    require(batch.checked.len() <= 1, "a piece's seeds must be one range")?;
    let checked = batch.checked.first().map_or(0, |range| range.end - range.start);
    let totals = &batch.tally.totals;
    require(checked <= 1 << 20, "a piece may have 1,048,576 seeds")?;
    require(
        totals.seeds_checked.checked_add(totals.guided.seeds) == Some(checked)
            && totals.seeds_failed == batch.failures.len() as u64
            && totals.guided.failed == batch.plans.len() as u64,
        "a piece's tally must count its seeds and failures",
    )?;
    let mut failing = BTreeSet::new();
    for (seed, signature) in &batch.failures {
        let is_own = batch.checked.contains(&seed.0) != batch.plans.contains_key(seed);
        let once = is_own && failing.insert(*seed);
        require(once, "a failure must be of one of the piece's seeds or plans, and the only one")?;
        require(
            batch.examples.contains_key(&signature.failure_type),
            "a failure type must have an example",
        )?;
        require(
            signature.features.numbers().len() <= FEATURES_MAX,
            "a signature may have 512 features",
        )?;
    }
    let is_named = |(id, plan)| failing.contains(id) && *id == failure_id(plan);
    require(
        batch.plans.iter().all(is_named),
        "a short run's plan must be of a failure with its ID",
    )?;
    for (failure_type, example) in &batch.examples {
        let is_it = |(seed, signature): &(_, reprise_driver::triage::Signature)| {
            *seed == example.seed && signature.failure_type == *failure_type
        };
        let genuine =
            FailureType::of(&example.failure) == *failure_type && batch.failures.iter().any(is_it);
        require(genuine, "an example must be one of the piece's failures")?;
        within(FAILURE_BYTES_MAX, "a failure", example)?;
    }
    Ok(())
}

/// These bounds keep every sum over a campaign far from overflowing.
fn check_tally(tally: &Tally) -> Result<(), String> {
    let totals = &tally.totals;
    let slowest = totals.slowest_run.map_or(Duration::ZERO, |(time, _)| time);
    let times = [totals.cpu, totals.elapsed, slowest];
    require(times.iter().all(|&time| time <= TIME_MAX), "a piece may cover a week")?;
    within(4 << 10, "the summary of a crash", &totals.planner_crash)?;
    within(2 << 20, "a tally's gaps", &totals.gaps)?;
    within(64 << 10, "a tally's specialists", &totals.specialists)?;
    within(16 << 10, "a tally's milestones", &totals.milestones)?;
    require(totals.shrink_cpu <= totals.cpu, "shrinking is part of the CPU time")?;
    let counts = totals.stats.values().chain(totals.faults.values()).chain(&totals.probes);
    let histograms = tally.histograms.values().flat_map(|histogram| histogram.values().copied());
    let mut seeds = counts
        .map(|it| it.seeds)
        .chain(histograms)
        .chain([totals.seeds_measured])
        .chain(totals.also_ignored.values().copied());
    require(seeds.all(|seeds| seeds <= totals.seeds_checked), "a tally counts too many seeds")?;
    let is_counted =
        |(name, seeds): (_, &Vec<_>)| totals.also_ignored.get(name) >= Some(&(seeds.len() as u64));
    require(totals.also_ignored_seeds.iter().all(is_counted), "a tally names too many seeds")?;
    let sizes = [
        totals.stats.len(),
        totals.faults.len(),
        totals.probes.len(),
        tally.histograms.len(),
        totals.also_ignored.len(),
    ];
    require(
        sizes.iter().all(|&size| size <= NAMES_MAX) && name_bytes(tally) <= NAME_BYTES_MAX,
        "a tally may have 4096 stats, faults and probes, whose names take 1 MiB in all",
    )
}

fn name_bytes(Tally { totals, histograms, .. }: &Tally) -> usize {
    let names = totals.stats.keys().chain(totals.faults.keys()).chain(totals.also_ignored.keys());
    let histograms = histograms.keys().filter(|name| !totals.stats.contains_key(*name));
    names.chain(histograms).map(String::len).sum()
}

#[test]
fn a_stat_may_be_named_by_a_long_assertion() {
    let with_name_of = |bytes| {
        let mut tally = Tally::default();
        tally.totals.stats.insert("x".repeat(bytes), Default::default());
        check_tally(&tally)
    };
    assert_eq!(with_name_of(10_000), Ok(()));
    assert!(with_name_of(2 * NAME_BYTES_MAX).is_err());
}
