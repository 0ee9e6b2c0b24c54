//! Turning `SEED|FINDING|PLAN` into a plan and the build to run it on.

use crate::Context;
use crate::build_choice::BuildChoice;
use crate::farm::FarmChoice;
use crate::profile::{self, ProfileChoice};
use crate::show::{note, quoted};
use anyhow::{Context as _, Result, anyhow, bail, ensure};
use reprise_campaign::{Profile, StoredFinding};
use reprise_driver::runner::{Build, MACHINE_MISMATCH, Run, RunError, RunHash, Runner};
use reprise_plan::{Catalog, Failure, Plan, Seed};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// The arguments of a command that is about one run.
#[derive(Clone, Debug, clap::Args)]
pub struct SubjectChoice {
    /// A seed in decimal or 0x hex, a finding's ID, or a plan file
    #[arg(value_name = "SEED|FINDING|PLAN", allow_negative_numbers = true)]
    pub subject: String,
    #[command(flatten)]
    pub profile: ProfileChoice,
    #[command(flatten)]
    pub build: BuildChoice,
    /// Run a finding on the working tree, instead of on the build that showed it
    // Shows what an edit changed. Off because only the finding's own build is sure to repeat it.
    // Use it while fixing; `verify` gives the verdict. The gain was not measured. See
    // journal/verifying-a-fix.md.
    #[arg(long, conflicts_with = "build")]
    pub tree: bool,
    /// Treat the seed as the ID of a short run that failed in a guided search
    // Off because a bare number is a reference seed. Use it to replay a short run by the ID that a
    // hunt gave. The gain was not measured. See journal/guided-search.md.
    #[arg(long)]
    pub guided: bool,
    #[command(flatten)]
    pub farm: FarmChoice,
}

/// What the user named.
#[derive(Clone, Debug)]
pub enum Named {
    /// A seed, under a profile or the reference profile.
    Seed(Seed, Option<Profile>),
    /// A short run that failed in a guided search, by its ID, with its plan.
    Guided(Seed, Box<Plan>),
    /// A finding, as it was last seen.
    Finding(Box<StoredFinding>),
    /// A plan file.
    Plan(PathBuf, Box<Plan>),
}

/// A run that is ready to be made.
#[derive(Clone, Debug)]
pub struct Subject {
    /// What the user named.
    pub named: Named,
    /// The build to run it on.
    pub build: Build,
    /// Its plan.
    pub plan: Plan,
}

impl Named {
    /// Refuses a build of another system. It may accept the plan, and pass it for that reason alone.
    pub fn check_system(&self, system: &str, build: &Catalog) -> Result<()> {
        ensure!(
            build.system == system,
            "{self} is of the system `{system}`, but that build is of `{}`; choose the right one \
             with --package, --system or --build",
            build.system
        );
        Ok(())
    }

    /// Refuses a build of another package than `own`, whatever the two call their systems.
    pub fn check_package(&self, own: &Build, build: &Build) -> Result<()> {
        let Some((own, other)) = own.package().zip(build.package()) else { return Ok(()) };
        ensure!(
            own == other,
            "{self} is of the package `{own}`, but build {} is of `{other}`; choose the right one \
             with --package or --build, or hunt again if the package was renamed",
            build.id().short()
        );
        Ok(())
    }

    /// Refuses an option's output file if that is the file which the plan is kept in.
    pub fn check_output(&self, option: &str, output: Option<&Path>) -> Result<()> {
        let plan_file = match self {
            Named::Plan(path, _) => path,
            Named::Finding(stored) => &stored.plan_file,
            Named::Seed(..) | Named::Guided(..) => return Ok(()),
        };
        let identity = |path: &Path| path.metadata().ok().map(|it| (it.dev(), it.ino()));
        let is_plan = output.and_then(identity).is_some_and(|it| Some(it) == identity(plan_file));
        ensure!(!is_plan, "{option}: that would replace the plan, {}", plan_file.display());
        Ok(())
    }
}

impl SubjectChoice {
    /// A subject with no options.
    pub fn plain(subject: &str) -> SubjectChoice {
        let (profile, build) = (ProfileChoice::default(), BuildChoice::default());
        SubjectChoice {
            subject: subject.into(),
            profile,
            build,
            tree: false,
            guided: false,
            farm: FarmChoice::default(),
        }
    }

    /// Reads what was named, and only then finds or compiles the build, so that a typing error is
    /// reported at once. A finding gets its own build unless another is asked for.
    pub fn resolve(&self, cx: &Context) -> Result<Subject> {
        let named = self.name(cx)?;
        let build = match &named {
            Named::Finding(stored) => self.build_for(cx, &named, stored)?,
            Named::Plan(_, plan) => self.build_for_plan(cx, plan)?,
            _ => self.build.get(cx)?,
        };
        let mut plan = match &named {
            Named::Seed(seed, profile) => profile::expand(&build, *seed, profile)?,
            Named::Finding(stored) => stored.finding.plan.clone(),
            Named::Guided(_, plan) | Named::Plan(_, plan) => Plan::clone(plan),
        };
        if let Some(hash) = hash_in_hunt(cx, &named, &build) {
            hash.record_in(&mut plan, build.id());
        }
        Ok(Subject { named, build, plan })
    }

    /// Reads what was named, without a build.
    pub fn name(&self, cx: &Context) -> Result<Named> {
        let (text, path) = (&self.subject, Path::new(&self.subject));
        let named = match text.parse() {
            Ok(seed) => self.name_seed(cx, seed)?,
            Err(_) if path.is_file() || text.contains('/') || text.ends_with(".json") => {
                Named::Plan(path.into(), Box::new(read_plan(path)?))
            }
            Err(_) if text.starts_with(char::is_alphabetic) => {
                Named::Finding(Box::new(find(cx, text, self.build.build.as_deref(), &self.farm)?))
            }
            Err(not_a_seed) => bail!(not_a_seed),
        };
        if let Named::Seed(..) = named {
            return Ok(named);
        }
        if self.profile.profile.is_some() {
            note("note: --profile is ignored, since only a seed is expanded by one");
        }
        if !self.profile.properties.is_empty() {
            note("note: --properties is ignored, since a plan says what it reports in `report`");
        }
        Ok(named)
    }

    /// A failing short run is listed among the failing seeds, so its ID is accepted as one.
    fn name_seed(&self, cx: &Context, seed: Seed) -> Result<Named> {
        let may_be_guided = seed.0 >> 63 == 1;
        let can_look = may_be_guided && cx.directory().exists();
        if let Some((_, plan)) = if can_look { cx.state()?.guided_plan(seed)? } else { None } {
            return Ok(Named::Guided(seed, Box::new(plan)));
        }
        if can_look && let Some(campaign) = cx.state()?.campaign_of_short_run(seed)? {
            bail!(
                "{seed} is a failing short run of {campaign}, but this copy lacks its plan; copy \
                 the campaign from its farm again with `report`"
            );
        }
        ensure!(
            !self.guided,
            "--guided: no short run with the ID {seed} has failed in {}; give its plan file instead",
            cx.directory().display()
        );
        if may_be_guided {
            note(format_args!(
                "note: {seed} is taken as a reference seed. If it is the ID of a failing short run, \
                 give that run's plan file, or the --state of the hunt that found it"
            ));
        }
        Ok(Named::Seed(seed, self.profile.read()?))
    }

    /// A plan runs on the working tree. One of executables names no package to compile there, so
    /// without `--system` it runs on the build that it was made on.
    fn build_for_plan(&self, cx: &Context, plan: &Plan) -> Result<Build> {
        let is_chosen = self.tree || self.build.is_explicit() || self.build.package.is_some();
        // A plan that was not shrunk records no run, but its finding knows the build.
        let of_finding = || {
            let findings = cx.state().ok()?.latest_findings().ok()?;
            own_build(cx, findings.iter().find(|seen| seen.finding.plan == *plan)?).ok()
        };
        match build_of_plan(cx, plan).or_else(of_finding) {
            Some(recorded) if !is_chosen && recorded.holds_executables() => {
                note(format_args!(
                    "note: the plan runs on build {}, which it was made on; --system tests today's programs",
                    recorded.id().short()
                ));
                Ok(recorded)
            }
            recorded => self.build.like(recorded.as_ref()).get(cx),
        }
    }

    fn build_for(&self, cx: &Context, named: &Named, stored: &StoredFinding) -> Result<Build> {
        if !self.tree && !self.build.is_explicit() {
            if self.build.package.is_some() || self.build.optimised {
                note(
                    "note: a finding runs on its own build; --package and --optimised need --tree",
                );
            }
            return own_build(cx, stored);
        }
        let own = own_build(cx, stored).ok();
        let build = self.build.like(own.as_ref()).get(cx)?;
        if *build.id() != stored.build_id {
            let system = cx.state()?.campaign(stored.campaign)?.catalog.system;
            named.check_system(&system, &Runner::new(&build).catalog()?)?;
            own.iter().try_for_each(|own| named.check_package(own, &build))?;
            note(format_args!(
                "note: {} was found on build {}, and may behave differently on build {}",
                stored.finding.id,
                stored.build_id.short(),
                build.id().short()
            ));
        }
        Ok(build)
    }
}

impl Named {
    /// How it was seen to fail, if it is a finding.
    pub fn failure(&self) -> Option<&Failure> {
        match self {
            Named::Finding(stored) => Some(&stored.finding.failure),
            _ => None,
        }
    }
}

impl Subject {
    /// Makes the run, at least twice, since one could not show a mismatch.
    pub fn check(&self, runner: &mut Runner) -> Result<Run> {
        let former = self.named.failure();
        let run = runner.check_again(&self.plan, former).map_err(|error| self.blame(error))?;
        // One machine cannot reproduce a difference between two, so the farm's failure is shown as
        // it is.
        let is_own_build =
            matches!(&self.named, Named::Finding(seen) if seen.build_id == *self.build.id());
        let Some(mut failure) =
            former.filter(|it| it.property == MACHINE_MISMATCH && is_own_build).cloned()
        else {
            return Ok(run);
        };
        failure.evidence.push(format!("on this machine, the trace's hash is {}", run.trace_hash));
        Ok(Run { failure: Some(failure), outcome: None, ..run })
    }

    /// The arguments that name this very run, whatever becomes of the working tree.
    pub fn arguments(&self) -> String {
        let option = |profile: &Option<Profile>| {
            let mut options = String::new();
            if let Some(profile) = profile {
                options += &format!(" --profile {}", quoted(Path::new(&profile.name)));
            }
            if !self.plan.report.properties.is_empty() {
                options += &format!(" --properties {}", self.plan.report.properties.join(","));
            }
            options
        };
        let named = match &self.named {
            Named::Finding(stored) if stored.build_id == *self.build.id() => {
                return stored.finding.id.to_string();
            }
            Named::Finding(stored) => stored.finding.id.to_string(),
            Named::Seed(seed, profile) => format!("{seed}{}", option(profile)),
            Named::Guided(id, _) => format!("{id} --guided"),
            Named::Plan(path, _) => quoted(path),
        };
        format!("{named} --build {}", self.build.id().short())
    }

    /// Says whose plan it was that the build refused.
    pub fn blame(&self, error: RunError) -> anyhow::Error {
        match error {
            RunError::Invalid(error) => anyhow!(error).context(self.named.to_string()),
            other => anyhow!(other),
        }
    }
}

impl std::fmt::Display for Named {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Named::Seed(seed, None) => write!(f, "seed {seed}"),
            Named::Seed(seed, Some(profile)) => write!(f, "seed {seed} of {}", profile.name),
            Named::Guided(id, _) => write!(f, "short run {id}"),
            Named::Finding(stored) => write!(f, "finding {}", stored.finding.id),
            Named::Plan(path, _) => write!(f, "plan {}", path.display()),
        }
    }
}

/// The hash that a finding's example seed had in its hunt, if that is the run that was named.
fn hash_in_hunt(cx: &Context, named: &Named, build: &Build) -> Option<RunHash> {
    let is_example = |seen: &StoredFinding| match named {
        Named::Seed(seed, profile) => {
            seen.finding.example_seed == *seed
                && Profile::text(&seen.profile) == Profile::text(profile)
        }
        Named::Guided(id, _) => seen.finding.example_seed == *id,
        Named::Finding(named) => seen.finding.plan == named.finding.plan && !seen.finding.shrunk,
        Named::Plan(..) => false,
    };
    // A replay does not need the database, so one that cannot be read is no error here.
    let state = cx.state().ok()?;
    let mut history = state.latest_findings().ok()?.into_iter();
    let seen = history.find(|seen| seen.build_id == *build.id() && is_example(seen))?;
    // A hunt that ignores a finding runs on past it, where a replay would stop.
    let ignored_nothing =
        Profile::reporting(&seen.profile).ignore.is_empty() && !seen.finding.ignored;
    seen.finding.example_hash.filter(|_| ignored_nothing)
}

/// The build on which a finding was seen, if it is still there and intact.
pub fn own_build(cx: &Context, stored: &StoredFinding) -> Result<Build> {
    cx.find_build(stored.build_id.as_str()).with_context(|| {
        format!(
            "finding {} needs its own build (ask for another with --tree, --patch or --build)",
            stored.finding.id
        )
    })
}

/// The build that a plan says it was made on, if that is at hand.
pub fn build_of_plan(cx: &Context, plan: &Plan) -> Option<Build> {
    // Older plans name their build only in their note.
    let noted = plan.note.rsplit_once("on build ").map(|(_, id)| id);
    let id = plan.recorded.as_ref().map(|run| &*run.build_id).or(noted)?;
    cx.find_build(id).ok()
}

/// A finding's latest occurrence, or its latest on `build` if it has one there. Among those
/// on one build, a shrunk one is preferred. One that was ignored comes last, since its example may be
/// another bug's. One that is not known here is copied from the farm, if one is named.
pub fn find(
    cx: &Context,
    id: &str,
    build: Option<&str>,
    farm: &FarmChoice,
) -> Result<StoredFinding> {
    let state = cx.state()?;
    let history = match id.parse() {
        Ok(id) => {
            if state.history(&id)?.is_empty() && farm.url().is_some() {
                farm.require()?.copy_finding(cx, &state, &id)?;
            }
            state.history(&id)?
        }
        Err(_) => Vec::new(),
    };
    let on_build =
        |seen: &&StoredFinding| build.is_some_and(|b| seen.build_id.as_str().starts_with(b));
    let reported = history.iter().find(|seen| !seen.finding.ignored);
    let best = history.iter().find(on_build).or(reported).or(history.first()).and_then(|latest| {
        let there = history.iter().filter(|seen| seen.build_id == latest.build_id);
        there.min_by_key(|seen| (seen.finding.ignored, !seen.finding.shrunk))
    });
    best.cloned().with_context(|| {
        format!(
            "`{id}` is not a seed, a plan file or a finding in {}; `{}` lists those",
            state.directory().display(),
            cx.command("findings")
        )
    })
}

/// A plan file. An error names the file and the field.
pub fn read_plan(path: &Path) -> Result<Plan> {
    let text = std::fs::read_to_string(path)
        .with_context(|| format!("cannot read plan {}", path.display()))?;
    Plan::from_json(&text).with_context(|| format!("plan {}", path.display()))
}
