//! `reprise hunt`

use crate::build_choice::BuildChoice;
use crate::campaign_choice::{campaign_name, find_local};
use crate::commits::UneditedTree;
use crate::farm::{self, ALL_CORES, Farm, FarmChoice, Follower, FollowerRole, SourceChoice};
use crate::gate::{self, Base};
use crate::ignored::{add_declared_bugs, expect_declared_bugs, ignored_findings};
use crate::jobs::{Jobs, interrupted};
use crate::lines::{self, Changes, Lines};
use crate::precedent_choice::PrecedentChoice;
use crate::profile::{self, ProfileChoice};
use crate::search_choice::SearchChoice;
use crate::show::{self, Detail, ProgressView, note};
use crate::{Answer, Context, Exit, subject};
use anyhow::{Context as _, Result, bail, ensure};
use reprise_campaign::guided::{Entry, read_precedents};
use reprise_campaign::recheck::LocalRechecker;
use reprise_campaign::{
    Campaign, CampaignId, Goal, Mode, Origin, Profile, Report, Resources, SeedRange, State,
    StoredFinding, Verdict,
};
use reprise_driver::runner::{Build, Runner};
use reprise_farm::api::{Client, Error, GateRequest, Key, Priority, Source, Status, Submission};
use reprise_plan::{Catalog, Seed};
use std::num::NonZero;
use std::path::PathBuf;
use std::time::Duration;

/// With a compilation before it and some shrinking after, this makes about a minute.
const DEFAULT_TIME: Duration = Duration::from_secs(40);

#[derive(clap::Args)]
pub struct Args {
    /// Check exactly these reference seeds, from A up to but not including B. With --guided, also
    /// make 200 short runs for each
    #[arg(long, value_name = "A..B", allow_hyphen_values = true)]
    seeds: Option<SeedRange>,
    /// Stop searching and shrinking after this much CPU time, counted over all cores
    #[arg(long, value_name = "CORE_SECONDS", value_parser = seconds, allow_hyphen_values = true)]
    budget: Option<Duration>,
    /// Stop searching and shrinking after this long [default: search for 40, unless --seeds,
    /// --budget or --runs is given]
    #[arg(long, value_name = "N", value_parser = seconds, allow_hyphen_values = true)]
    seconds: Option<Duration>,
    /// Stop searching after so many runs, however long they take. The hunt begins at seed 0 and makes
    /// 200 short runs for each seed, so with one job and the same corpus it repeats exactly
    #[arg(long, value_name = "N", conflicts_with = "farm", allow_hyphen_values = true)]
    runs: Option<NonZero<u64>>,
    /// Stop at the first bug, after shrinking it
    // Answers as soon as one bug is shrunk. Off because it leaves other bugs unfound. Use it while
    // fixing, or to time a search. The gain was not measured. See
    // journal/waiting-for-the-first-finding.md.
    #[arg(long)]
    first: bool,
    /// Ignore this finding's bug: its failures are counted and listed, but end no run and no search,
    /// and alone give exit status 0. Another bug with its symptom is still reported; may be repeated
    #[arg(long, value_name = "FINDING", value_delimiter = ',')]
    ignore: Vec<String>,
    /// Fail only for the bugs that this git revision, or this earlier build, does not have
    #[arg(long, value_name = "REV|BUILD", conflicts_with_all = ["resume", "background"])]
    base: Option<String>,
    #[command(flatten)]
    gate: gate::Options,
    /// Afterwards, run the corpus and some seeds again, and write the lines that they reach to this
    /// file, in lcov's format
    // Shows what a pass did not test. Off because it costs about a third of a short hunt again. Use it
    // when writing a workload. See journal/line-coverage.md.
    #[arg(long, value_name = "FILE", conflicts_with_all = ["resume", "detach", "background"])]
    lcov: Option<PathBuf>,
    /// After the summary, explain the first finding
    // Saves a second command. Off because it lengthens the summary. Use it with --first. The gain
    // was not measured. See journal/telling-a-story.md.
    #[arg(long, conflicts_with_all = ["detach", "background"])]
    explain: bool,
    /// Shrink nothing, as when measuring how often seeds fail
    // Leaves every core to the search. Off because a plan that is not shrunk is hard to read. The
    // gain was not measured. See journal/hunt-scheduling.md.
    #[arg(long)]
    no_shrink: bool,
    #[command(flatten)]
    jobs: Jobs,
    /// Carry on with a campaign that was stopped or killed, or follow one that is on a farm
    /// [default: the latest such]
    #[arg(
        long,
        value_name = "CAMPAIGN",
        value_parser = campaign_name,
        conflicts_with_all = [
            "seeds", "budget", "seconds", "first", "no_shrink", "profile", "patches", "build", "package",
            "detach", "background", "guided", "blind", "isolated", "properties", "ignore", "system",
            "optimised", "runs",
        ]
    )]
    resume: Option<Option<String>>,
    #[command(flatten)]
    search: SearchChoice,
    #[command(flatten)]
    precedents: PrecedentChoice,
    #[command(flatten)]
    profile: ProfileChoice,
    #[command(flatten)]
    build: BuildChoice,
    #[command(flatten)]
    detail: Detail,
    #[command(flatten)]
    farm: FarmChoice,
    /// Submit to the farm, print the campaign's name, and leave it running
    // Frees the terminal. Off because the exit status is then no verdict. Use it for a long
    // campaign, and follow that with --resume. The gain was not measured. See
    // journal/farm-worker.md.
    #[arg(long, requires = "farm", conflicts_with_all = ["junit", "markdown", "full"])]
    detach: bool,
    /// Detach, and use only the farm's idle time; with no other limit, until it is cancelled
    // Searches at no cost to colleagues. Off because a busy farm may give it no time. Use it for a
    // soak test. The gain was not measured. See journal/farm-record.md.
    #[arg(long, requires = "farm", conflicts_with_all = ["junit", "markdown", "full"])]
    background: bool,
    /// As --background, but move on to each later build of this branch that the farm is given. The farm
    /// then bisects the branch's findings, announces them, and closes those that it verifies as fixed
    // Off because it takes all idle cores for good. Use it once for each branch that a team shares. The
    // gain was not measured. See journal/following-branches.md.
    #[arg(
        long,
        requires = "farm",
        conflicts_with_all = ["junit", "markdown", "full", "resume", "base", "explain", "seeds", "first", "no_shrink"]
    )]
    follow: bool,
    #[command(flatten)]
    source: SourceChoice,
}

pub fn seconds(text: &str) -> Result<Duration, &'static str> {
    let time = text.parse().ok().and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
    time.filter(|time| !time.is_zero()).ok_or("it must be a number of seconds, more than zero")
}

pub fn run(cx: &Context, mut args: Args) -> Result<Answer> {
    args.background |= args.follow;
    args.detail.report_start();
    let mut answer = hunt(cx, &args).inspect_err(|error| args.detail.report_error(error))?;
    let first = answer.json["findings"][0]["id"].as_str();
    if let Some(id) = first.filter(|_| args.explain && answer.json["status"] != "stopped") {
        let explained = super::explain::finding(cx, id, args.jobs)
            .with_context(|| format!("the hunt is on record, but {id} could not be explained"))?;
        answer.text += &format!("\n{}", explained.text);
        answer.json["explanation"] = explained.json;
    }
    Ok(answer)
}

fn hunt(cx: &Context, args: &Args) -> Result<Answer> {
    let (state, farm) = (cx.state()?, args.farm.connect()?.map(|farm| farm.remembered_by(cx)));
    let summary = |id| {
        let report = Report::read(&state, id)?;
        let lines = farm.as_ref().and_then(|farm| lines_from(farm, &report));
        show::summary(cx, &state, (&report, lines.as_ref()), &args.detail)
    };
    let compare = |id| compare(cx, &state, id, farm.as_ref(), args.jobs);
    match (&args.resume, &farm) {
        (Some(name), None) => {
            let (campaign, build) = resume(cx, &state, name.as_deref())?;
            return summary(compare(hunt_here(cx, args, &campaign, &build)?)?);
        }
        (Some(name), Some(farm)) => {
            if args.search.corpus.is_some() {
                note(
                    "note: --corpus is ignored, since only the hunt that submits a campaign uses it",
                );
            }
            let status = farm.campaign(cx, name.as_deref())?;
            farm.copy_ignored_findings(cx, &state, &status.goal)?;
            let id = Follower::new(cx, farm, FollowerRole::Watcher)?.follow(&state, status)?;
            return summary(compare(id)?);
        }
        // A wrong address or token should not cost a compilation.
        (None, Some(farm)) => drop(farm.ask(Client::campaigns)?),
        (None, None) => {}
    }
    cx.list_failures_of_killed_hunts()?;
    let base = args.base.as_ref().map(|name| Base::find(cx, name, &args.build, farm.as_ref()));
    let base = base.transpose().context("--base")?;
    let read_source = || farm.as_ref().map_or(Ok(None), |_| args.source.read(&args.build));
    let mut source = read_source()?;
    ensure!(
        !args.follow || !Source::branch_of(&source).is_empty(),
        "--follow needs a build of a branch: commit and push all changes, or give --branch and --commit"
    );
    let to_ignore = args.ignore.iter().map(|name| subject::find(cx, name, None, &args.farm));
    let to_ignore = to_ignore.collect::<Result<Vec<_>>>().context("--ignore")?;
    let (mut goal, build, catalog) = prepare(cx, args)?;
    // The working tree may have changed while it was compiled.
    let brief = |it: &Source| (it.commit.id.clone(), it.is_modified);
    let now = read_source()?.as_ref().map(brief);
    if let Some(source) = &mut source {
        source.is_modified |= now != Some(brief(source));
        source.is_standing = args.follow;
        args.source.add_tip(source, &args.build)?;
    }
    // The change may be the one that adds the simulation, or that mends the build.
    let mut base_error = None;
    let base = base.and_then(|named| {
        match named.build(cx, &args.build, (&build, &catalog), farm.as_ref()).context("--base") {
            Ok(built) => Some((named, built)),
            Err(error) => {
                note(format_args!("note: any finding will fail this hunt, because of {error:#}"));
                base_error = Some(format!("{error:#}"));
                None
            }
        }
    });
    let base = base.as_ref().map(|(named, built)| (named, built));
    let changes = || base.map_or(Ok(None), |base| Changes::between(base, (&build, &args.build)));

    let (mut request, mut preparing) = (None, Duration::ZERO);
    match (&farm, base) {
        (Some(farm), Some((_, base))) if to_ignore.is_empty() && !has_own_findings(&state)? => {
            goal.base = Some(farm.upload(base)?);
            let watch = |changes: Changes| lines::to_watch(&build, &changes);
            let changed = changes().and_then(|changes| changes.map(watch).transpose());
            let changed = changed.inspect_err(note_no_lines).unwrap_or_default();
            request = Some(GateRequest { removed: args.gate.removed().to_vec(), changed });
        }
        _ => {
            preparing = add_known_bugs(cx, args, (&mut goal, &build), to_ignore)?;
            if let Some((_, base)) = base {
                let effort = (&args.gate, args.jobs);
                preparing += gate::prepare(&state, &mut goal, [base, &build], effort, None)?;
            }
        }
    }

    let is_farms_gate = request.is_some();
    let id = match &farm {
        None => {
            let campaign = state.create_campaign(build.id(), &catalog, &goal)?;
            gate::charge(&state, campaign.id, preparing)?;
            hunt_here(cx, args, &campaign, &build)?
        }
        Some(farm) => {
            let (follower, status) =
                submit(cx, farm, args, (&goal, &build, &catalog), (source, request))?;
            if args.detach || args.background {
                return Ok(show::farm::detached(cx, &farm.url, &status));
            }
            let id = follower.follow(&state, status)?;
            if !is_farms_gate {
                gate::charge(&state, id, preparing)?;
            }
            if let Some((name, to)) =
                goal.corpus_name(&catalog.system).zip(args.search.corpus.as_ref())
            {
                farm::corpus::download(farm, to, &name, build.id());
            }
            id
        }
    };

    let report = Report::read(&state, compare(id)?)?;
    let measure = || {
        let records = (&state, farm.as_ref(), &*corpus_directory(args, &state));
        lines::measure(
            (&build, &report),
            records,
            changes()?.as_ref(),
            (args.lcov.as_deref(), args.jobs),
        )
    };
    let lines = match &farm {
        _ if args.lcov.is_some() => {
            Some(measure().context("--lcov: the hunt is on record, but not its lines")?)
        }
        Some(farm) if is_farms_gate => lines_from(farm, &report),
        _ if base.is_some() && report.verdict() == Verdict::Passed => {
            measure().inspect_err(note_no_lines).ok()
        }
        _ => None,
    };
    let mut answer = show::summary(cx, &state, (&report, lines.as_ref()), &args.detail)?;
    if let Some(error) = base_error {
        if answer.exit != Exit::Clean {
            answer.text += &format!("Nothing was compared, because of {error}\n");
        }
        answer.json["base_error"] = error.into();
    }
    Ok(answer)
}

/// Whether a hunt on this machine has recorded failures. A farm lacks those, and so cannot judge by itself.
fn has_own_findings(state: &State) -> Result<bool> {
    for campaign in state.campaigns()? {
        if state.origin(campaign.id).is_none() && !state.findings(campaign.id)?.is_empty() {
            return Ok(true);
        }
    }
    Ok(false)
}

/// What a farm's workers have found of the changed lines, if the campaign is a gate that has passed.
fn lines_from(farm: &Farm, report: &Report) -> Option<Lines> {
    let is_wanted = report.campaign.goal.base.is_some() && report.verdict() == Verdict::Passed;
    let origin = report.origin.as_ref().filter(|_| is_wanted)?;
    farm.await_lines(&origin.name).inspect_err(note_no_lines).ok()?
}

fn note_no_lines(error: &anyhow::Error) {
    note(format_args!("note: no changed lines are named, because {error:#}"));
}

/// Makes the comparisons that a campaign is due. On a farm it makes them again after each late failure, and
/// returns the latest copy.
fn compare(
    cx: &Context,
    state: &State,
    mut id: CampaignId,
    farm: Option<&Farm>,
    jobs: Jobs,
) -> Result<CampaignId> {
    let builds = |id: &_| {
        // A build that stays missing gets its note.
        farm.iter().for_each(|farm| _ = farm.fetch(cx, id));
        cx.earlier_build(id)
    };
    let borrow = |[head, base]: [&Build; 2]| farm?.borrow(head, Some(base), jobs, ALL_CORES);
    loop {
        gate::conclude(state, id, jobs, builds, borrow)?;
        let report = Report::read(state, id)?;
        let Some(farm) = farm.filter(|_| report.is_compared()) else { return Ok(id) };
        let sent = farm.send_comparison(state, id);
        if report.verdict() == Verdict::Passed
            && let Some(news) = farm.news_of(state, id)?
        {
            id = Follower::new(cx, farm, FollowerRole::Watcher)?.follow(state, news)?;
            continue;
        }
        return match sent {
            // It is a colleague's campaign.
            Err(error)
                if matches!(error.downcast_ref(), Some(Error::Refused { status: 403, .. })) =>
            {
                note(format_args!("note: {error:#}"));
                Ok(id)
            }
            sent => sent.map(|()| id),
        };
    }
}

fn corpus_directory(args: &Args, state: &State) -> PathBuf {
    args.search.corpus.clone().unwrap_or_else(|| state.directory().join("corpus"))
}

fn precedents(
    args: &Args,
    state: &State,
    (goal, build, catalog): (&Goal, &Build, &Catalog),
) -> Result<Vec<Entry>> {
    if goal.corpus_name(&catalog.system).is_none() {
        return Ok(Vec::new());
    }
    let stories = reprise_driver::test::stories_in(&corpus_directory(args, state), &catalog.system);
    let mut all = args.precedents.read(&args.build.like(Some(build)))?;
    all.extend(read_precedents(&stories, |_| true));
    let fixed = state.recheck_tasks(build.id(), catalog, None)?.into_iter();
    let fixed = fixed.filter(|task| task.gone_on.is_some());
    all.extend(fixed.map(|task| Entry::precedent(task.finding.plan)));
    Ok(all)
}

fn hunt_here(cx: &Context, args: &Args, campaign: &Campaign, build: &Build) -> Result<CampaignId> {
    let (mut state, jobs) = (cx.state()?, args.jobs.count());
    let corpus = corpus_directory(args, &state);
    let builds = &|id: &_| cx.earlier_build(id);
    let precedents = &precedents(args, &state, (&campaign.goal, build, &campaign.catalog))?;
    let resources = Resources { jobs, corpus: &corpus, saves_corpus: true, precedents, builds };

    let interrupted = interrupted()?;
    state.heed(interrupted.clone());
    let (name, place) = (campaign.id.to_string(), show::counted(jobs as u64, "core"));
    let mut view =
        ProgressView::new(&name, &campaign.catalog.system, build.id(), &campaign.goal, &place);
    let hunted =
        reprise_campaign::hunt(&state, campaign.id, build, resources, &interrupted, |progress| {
            view.show(progress)
        });
    drop(view);
    hunted.with_context(|| {
        let resume = cx.command(format_args!("hunt --resume {}", campaign.id));
        format!("the results so far are kept for `{resume}`, but the hunt stopped")
    })?;
    Ok(campaign.id)
}

fn submit<'a>(
    cx: &'a Context,
    farm: &'a Farm,
    args: &Args,
    (goal, build, catalog): (&Goal, &Build, &Catalog),
    (source, gate): (Option<Source>, Option<GateRequest>),
) -> Result<(Follower<'a>, Status)> {
    let build_id = farm.upload(build)?;
    let corpus = goal.corpus_name(&catalog.system);
    if let Some(name) = &corpus {
        let precedents = precedents(args, &cx.state()?, (goal, build, catalog))?;
        farm::corpus::upload(farm, args.search.corpus.as_deref(), name, precedents);
    }
    let mut submission = Submission {
        key: Key::random(),
        rechecks: match goal.recheck {
            true => cx.state()?.recheck_tasks(&build_id, catalog, None)?,
            false => Vec::new(),
        },
        build_id,
        catalog: catalog.clone(),
        goal: goal.clone(),
        priority: if args.background { Priority::Background } else { Priority::Normal },
        corpus,
        source,
        gate,
    };
    let (state, builds) = (&cx.state()?, &|id: &_| cx.earlier_build(id));
    let rechecker = LocalRechecker { state, goal, build, builds, jobs: args.jobs.count() };
    if goal.recheck {
        farm.await_grouping(&catalog.system, farm::Whose::Own)?;
    }
    let mut has = farm.has_failures_of_copies_in(state);
    for task in &mut submission.rechecks {
        let _spinner = show::spinner("Rechecking", task.finding.id.to_string());
        rechecker.run_what_a_farm_lacks(&mut has, task)?;
    }
    submission.shorten_samples();
    submission.shed_rechecks(|task| {
        let _spinner = show::spinner("Rechecking", task.finding.id.to_string());
        rechecker.passes(task)
    })?;
    submission.check().map_err(anyhow::Error::msg)?;
    farm.upload_earlier_builds(cx, &submission);
    // From here on, Ctrl-C must not leave behind a campaign that nobody knows of.
    let follower = Follower::new(cx, farm, FollowerRole::Submitter)?;
    let status = farm.ask(|client| client.submit(&submission))?;
    farm::check_build(build.id(), &status.build_id)?;
    farm.remember_name(cx, &status, &submission);
    let branch = Source::branch_of(&submission.source);
    if branch != Source::branch_of(&status.source) {
        note(format_args!(
            "note: this build is of no branch, since the farm follows {branch} of another repository; \
             if this is the same one, run `hunt --follow` again, with --mirror for each other address"
        ));
    }
    Ok((follower, status))
}

/// Has a goal ignore the declared bugs, and the findings that `--ignore` names. Returns the CPU time that it
/// took to learn those.
fn add_known_bugs(
    cx: &Context,
    args: &Args,
    (goal, build): (&mut Goal, &Build),
    to_ignore: Vec<StoredFinding>,
) -> Result<Duration> {
    let before = reprise_campaign::total_cpu();
    // `--ignore` may name a declared bug, and named seeds have no budget to save.
    if !args.ignore.is_empty() || args.seeds.is_some() {
        add_declared_bugs(goal, build, args.jobs)?;
    } else {
        expect_declared_bugs(goal, build, args.jobs)?;
    }
    goal.ignore_too(ignored_findings(cx, &to_ignore, build, args.jobs)?);
    let named = to_ignore.into_iter().map(|stored| stored.finding.id);
    goal.waived = named.filter(|id| goal.demands_recheck(id)).collect();
    Ok(reprise_campaign::total_cpu() - before)
}

/// Makes the build, and a goal that knows of no bug yet.
fn prepare(cx: &Context, args: &Args) -> Result<(Goal, Build, Catalog)> {
    let is_counted = args.seeds.is_some() || args.runs.is_some();
    let unlimited = !is_counted && args.budget.is_none() && !args.background;
    let seeds = match (args.seeds, args.runs) {
        (Some(seeds), _) => seeds,
        (None, Some(_)) => SeedRange::new(0, u64::MAX)?,
        (None, None) => fresh_seeds()?,
    };
    let (mode, named_seeds) = match args.search.mode(args.seeds.is_some()) {
        // A mixed hunt takes turns by CPU time, and a guided hunt of named seeds does by count.
        Mode::Mixed if args.runs.is_some() => (Mode::Guided, true),
        mode => (mode, args.seeds.is_some()),
    };
    let profile = args.profile.read()?;
    let optimised = args.build.optimised || is_long(args);
    let tree = UneditedTree::find(&args.build);
    let build = BuildChoice { optimised, ..args.build.clone() }.get(cx)?;
    if let Some(Err(error)) = tree.map(|tree| tree.store(cx, &args.build, &build)) {
        note(format_args!("note: this build is not on record as its commit's, because {error:#}"));
    }

    let mut goal = Goal {
        named_seeds,
        profile,
        mode,
        isolated: args.search.isolated,
        budget: [args.budget, args.gate.terms().total_budget].into_iter().flatten().min(),
        time_limit: args.seconds.or(unlimited.then_some(DEFAULT_TIME)),
        limits_shrinking: args.budget.or(args.seconds).is_some(),
        runs: args.runs.map(NonZero::get),
        first: args.first,
        shrink: !args.no_shrink,
        recheck: true,
        gate: args.gate.terms(),
        ..Goal::new(seeds)
    };
    goal.read_reports(profile::expand(&build, Seed(0), &None)?.report);
    if goal.mode == Mode::Blind && args.search.corpus.is_some() {
        note("note: --corpus is ignored, since --seeds makes no short runs without --guided");
    }
    if goal.profile.is_some() {
        // A profile that the build refuses should leave no campaign behind.
        profile::expand(&build, Seed(goal.seeds.numbers().start), &goal.profile)?;
    }
    let mut catalog = Runner::new(&build).catalog()?;
    catalog.faults = catalog.faults.map(|reference| Profile::faults(&goal.profile, reference));
    catalog.package = build.package();
    catalog.known_bugs.clear();
    Ok((goal, build, catalog))
}

/// Whether cheaper runs would repay an optimised build, which costs a few core-minutes.
fn is_long(args: &Args) -> bool {
    const LONG: Duration = Duration::from_secs(3_600);
    const SEEDS_PER_SECOND: u64 = 3;
    let seeds = args.seeds.map(|seeds| seeds.numbers().end - seeds.numbers().start);
    let limits = [
        args.budget,
        args.seconds.map(|seconds| seconds.saturating_mul(args.jobs.count() as u32)),
        seeds.map(|seeds| Duration::from_secs(seeds / SEEDS_PER_SECOND)),
    ];
    !args.first && limits.into_iter().flatten().min().is_some_and(|cost| cost >= LONG)
}

/// All the seeds from a random one on. Neighbouring seeds have nothing in common, and a range is
/// cheap to record and easy to repeat.
fn fresh_seeds() -> Result<SeedRange> {
    let random = getrandom::u64().map_err(|error| anyhow::anyhow!("no randomness: {error}"))?;
    Ok(SeedRange::new(random >> 1, u64::MAX)?)
}

fn resume(cx: &Context, state: &State, name: Option<&str>) -> Result<(Campaign, Build)> {
    let stopped = |campaign: &Campaign| !campaign.finished && !state.is_running(campaign.id);
    let campaign = match name {
        Some(name) => find_local(cx, state, name)?,
        None => state.campaigns()?.into_iter().find(stopped).with_context(|| {
            let list = cx.command("campaigns");
            format!("--resume: no campaign is waiting to be resumed; `{list}` lists them all")
        })?,
    };
    if let Some(Origin { name, url, .. }) = state.origin(campaign.id) {
        bail!("--resume: {name} is a farm's campaign; add --farm {url}");
    }
    if campaign.finished {
        note(format_args!("note: {} had already finished", campaign.id));
    }
    let build = (cx.find_build(campaign.build_id.as_str()))
        .with_context(|| format!("{} can only be resumed with its own build", campaign.id))?;
    Ok((campaign, build))
}
