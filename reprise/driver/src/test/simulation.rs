//! The three kinds of test.

use crate::explain::{BuildReplayer, Length, Options, explain};
use crate::runner::{Build, Input, Run, Runner, Source};
use crate::test::batch::{self, Case, Verdict};
use crate::test::error::Error;
use crate::test::project::Project;
use crate::test::teller::Teller;
use crate::test::{LiveStory, Saved, Story};
use crate::triage::{BuildOracle, TriageError, shrink};
use crate::untested::Reached;
use reprise_plan::{FailureKind, Outcome, Plan, Seed};
use std::num::NonZero;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

/// Tests run side by side, so each takes only a few cores.
const JOBS: usize = 4;

/// A system under the simulator, ready to be checked.
///
/// Each check panics if a run fails, and also if it cannot do its job. Relative paths start at the
/// test's working directory, which is its package's.
#[derive(Clone, Debug)]
#[must_use = "nothing runs until one of the `check_` methods is called"]
pub struct Simulation {
    source: Source,
    /// A build to use in place of the source's.
    made: Option<Project>,
    profile: Option<String>,
    jobs: usize,
    expects_failure: bool,
    is_alone: bool,
}

// Nothing in it changes once it is made, so a test may catch the panic of a check.
impl std::panic::UnwindSafe for Simulation {}
impl std::panic::RefUnwindSafe for Simulation {}

impl Default for Simulation {
    fn default() -> Simulation {
        Simulation::new()
    }
}

impl Simulation {
    /// The test's own package, with the features that the test was compiled with. If that is no
    /// simulation, what `reprise` would build there, such as the executables of a `reprise.toml`.
    pub fn new() -> Simulation {
        let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
        Simulation {
            source: Source::new("."),
            made: None,
            profile: None,
            jobs: cores.min(JOBS),
            expects_failure: false,
            is_alone: false,
        }
    }

    /// The executables that this description names. Its `build` command runs first.
    pub fn system(description: impl Into<PathBuf>) -> Simulation {
        let mut simulation = Simulation::new();
        simulation.source.system = Some(description.into());
        simulation
    }

    /// A build that the driver has made, in this state directory.
    #[doc(hidden)]
    pub fn of_build(build: &Build, state: &Path) -> Result<Simulation, Error> {
        let state = std::path::absolute(state).map_err(Error::at(state))?;
        Ok(Simulation { made: Some(Project::new(build.clone(), state)?), ..Simulation::new() })
    }

    /// Builds this package of the workspace instead.
    pub fn package(mut self, name: &str) -> Simulation {
        self.source.package = Some(name.into());
        self
    }

    /// Builds the package with exactly these features.
    pub fn features(mut self, features: &[&str]) -> Simulation {
        self.source.features = Some(features.iter().map(|&it| it.into()).collect());
        self
    }

    /// Makes each check panic unless a run fails, and then return nothing. Unlike
    /// `#[should_panic]`, an error such as a patch that no longer applies does not satisfy this.
    pub fn expect_failure(self) -> Simulation {
        Simulation { expects_failure: true, ..self }
    }

    /// Builds a copy of the workspace with this patch. With [`Simulation::expect_failure`], that
    /// shows that a test can catch a planted bug.
    pub fn patch(mut self, file: impl Into<PathBuf>) -> Simulation {
        self.source.patches.push(file.into());
        self
    }

    /// Lays a profile, given as TOML, over the system's reference profile.
    pub fn profile(self, toml: &str) -> Simulation {
        Simulation { profile: Some(toml.into()), ..self }
    }

    /// Makes a story the only client and the only judge, for what the system's checks know nothing
    /// of. Its own clients and checks do not run, though panics and `always!` still fail. No damage
    /// is withheld, and `reconfigure` may change any setting. Seeds supply only the luck, and the
    /// settings that the profile fixes.
    pub fn alone(self) -> Simulation {
        Simulation { is_alone: true, ..self }
    }

    /// Uses this many cores instead of four. No result depends on it.
    pub fn jobs(self, jobs: usize) -> Simulation {
        Simulation { jobs: jobs.max(1), ..self }
    }

    /// Checks each seed as a hunt would, and gives their outcomes in order.
    ///
    /// As a hunt of those seeds would not pass, this also panics if no run reaches an assertion that
    /// must be reached, or if a step of the runbook only ever fails.
    #[track_caller]
    pub fn check_seeds(&self, seeds: Range<u64>) -> Vec<Outcome> {
        let runs = self.seeds(seeds, |seed, plan| Ok(Case { name: format!("seed {seed}"), plan }));
        self.or_panic(runs.and_then(|outcomes| {
            unless_lacking(Reached::by(&self.project()?.catalog, &outcomes).lack())?;
            Ok(outcomes)
        }))
    }

    /// Plays a story once for each seed, which supplies the settings, the workload and the luck.
    /// Gives their outcomes in order.
    ///
    /// This also panics if one of the story's faults never fires, or a probe that it should reach
    /// is never hit, under any of the seeds.
    #[track_caller]
    pub fn check_story(&self, story: &Story, seeds: Range<u64>) -> Vec<Outcome> {
        self.or_panic(self.play("the story", story, seeds))
    }

    pub(super) fn play(
        &self,
        name: &str,
        story: &Story,
        seeds: Range<u64>,
    ) -> Result<Vec<Outcome>, Error> {
        let (project, first) = (self.project()?, OnceLock::new());
        story.check_roles(&project.catalog.roles)?;
        let outcomes = self.seeds(seeds.clone(), |seed, mut plan| {
            plan.settings.extend(story.settings.clone());
            plan.fixed_settings.extend(story.settings.keys().cloned());
            let (name, mut teller) =
                (format!("{name} under seed {seed}"), self.teller(&project, plan));
            let (told, plan) = (story.tell(&mut teller), teller.plan());
            match told {
                // Checking the plan shows why the run ended.
                Ok(()) | Err(Error::RunEnded) => {}
                Err(Error::Unmet(what)) => {
                    let replay = project.replay_command(&project.save(&plan)?);
                    return Err(Error::Failed(format!(
                        "{name} fails: {what}\nReplay it: {replay}"
                    )));
                }
                Err(error) => return Err(error),
            }
            if seed.0 == seeds.start {
                first.get_or_init(|| plan.clone());
            }
            Ok(Case { name, plan })
        })?;
        story.draft.check_all_happened(&project.catalog, &outcomes).map_err(Error::Vacuous)?;
        project.seed_corpus(first.into_inner().expect("there was a seed"))?;
        Ok(outcomes)
    }

    /// Begins a story that the test goes on to tell, step by step, under one seed.
    #[track_caller]
    pub fn begin_story(&self, seed: u64) -> LiveStory {
        let begin = || {
            if self.expects_failure {
                return Err(Error::Story("only `check_story` can expect a failure".into()));
            }
            let project = self.project()?;
            let plan = Runner::new(&project.build).expand(Seed(seed), self.profile.as_deref());
            let teller = self.teller(&project, plan.map_err(Error::blaming("the profile"))?);
            Ok(LiveStory {
                simulation: self.clone(),
                project,
                teller: teller.into(),
                must_finish: false,
            })
        };
        begin().unwrap_or_else(|error| panic!("{error}"))
    }

    fn teller(&self, project: &Project, mut plan: Plan) -> Teller {
        if self.is_alone {
            plan.settings.retain(|name, _| plan.fixed_settings.contains(name));
        }
        Teller::new(&project.build, plan, self.is_alone)
    }

    /// Checks the plan of a story that has been told.
    pub(super) fn check_told(&self, plan: Plan) -> Result<Outcome, Error> {
        let mut outcomes =
            self.check(1, |_, _| Ok(Case { name: "the story".into(), plan: plan.clone() }))?;
        Ok(outcomes.remove(0))
    }

    /// Checks every `.json` plan in a directory, under its own luck and seven others, and plays every
    /// `.story` file there under eight seeds. Returns how many files there were. `reprise verify
    /// --save` writes such plans. The path may also be that of one file.
    ///
    /// This also panics if a plan names probes under `expected`, and no run of it reaches them all,
    /// even under more lucks. Such a plan has stopped testing what it was saved for.
    #[track_caller]
    pub fn check_regressions(&self, path: impl AsRef<Path>) -> usize {
        let check = |all: Vec<Saved>| self.try_saved(&all, Saved::SEEDS).map(|()| all.len());
        self.or_panic(Saved::read_all(path.as_ref()).and_then(check))
    }

    pub(super) fn project(&self) -> Result<Project, Error> {
        self.made.clone().map_or_else(|| Project::of(&self.source), Ok)
    }

    #[track_caller]
    fn or_panic<T: Default>(&self, result: Result<T, Error>) -> T {
        match (result, self.expects_failure) {
            (Ok(value), false) => value,
            (Ok(_), true) => {
                panic!("{}", Error::Vacuous("every run passed, and one should fail".into()))
            }
            (Err(Error::Failed(_)), true) => T::default(),
            (Err(error), _) => panic!("{error}"),
        }
    }

    fn seeds(
        &self,
        seeds: Range<u64>,
        case: impl Fn(Seed, Plan) -> Result<Case, Error> + Sync,
    ) -> Result<Vec<Outcome>, Error> {
        if seeds.is_empty() {
            return Err(Error::Vacuous(format!("the range {seeds:?} holds no seed")));
        }
        self.check((seeds.end - seeds.start) as usize, |runner, number| {
            let seed = Seed(seeds.start + number as u64);
            let plan = runner.expand(seed, self.profile.as_deref());
            case(seed, plan.map_err(Error::blaming("the profile"))?)
        })
    }

    pub(super) fn check(
        &self,
        count: usize,
        make: impl Fn(&mut Runner, usize) -> Result<Case, Error> + Sync,
    ) -> Result<Vec<Outcome>, Error> {
        let project = self.project()?;
        let (case, run) = match batch::check(&project.build, self.jobs, count, make)? {
            Verdict::Passed(outcomes) => {
                let lack = Reached::by(&project.catalog, &outcomes).lack_in_one_situation();
                return unless_lacking(lack.filter(|_| count > 0)).map(|()| outcomes);
            }
            Verdict::Failed(failed) => *failed,
        };
        // An error in explaining a failure must not hide the failure.
        let summary = run.failure.as_ref().map_or("", |failure| &failure.summary);
        let bare = format!("{} fails: {summary}", case.name);
        let is_bug = run.failure.as_ref().is_some_and(|failure| failure.kind.is_bug());
        if is_bug && self.expects_failure {
            return Err(Error::Failed(bare));
        }
        let report = describe_failure(&project, self.jobs, case, run);
        let report = report.unwrap_or_else(|error| format!("{bare}\nAnd then: {error}"));
        Err(if is_bug { Error::Failed(report) } else { Error::Unsupported(report) })
    }
}

fn unless_lacking(lack: Option<String>) -> Result<(), Error> {
    lack.map_or(Ok(()), |lack| Err(Error::Vacuous(format!("it {lack}"))))
}

const WIDTH: usize = 110;

/// Shrinks a failed case, saves its plan, and explains it.
fn describe_failure(
    project: &Project,
    jobs: usize,
    case: Case,
    mut run: Run,
) -> Result<String, Error> {
    let (Case { name, mut plan }, build) = (case, &project.build);
    let mut runner = Runner::new(build);
    let mut origin = format!("{name} on build {}", build.id().short());
    // Experiments on a nondeterministic run prove nothing.
    if run.failure.as_ref().is_some_and(|failure| failure.kind != FailureKind::Nondeterminism) {
        match shrink(&BuildOracle::new(build, jobs)?, &plan) {
            Ok(shrunk) => {
                let (before, after) = (plan.faults.len(), shrunk.plan.faults.len());
                origin += &format!(", with its faults shrunk from {before} to {after}");
                if !shrunk.minimal {
                    origin += " (shrinking stopped early)";
                }
                plan = shrunk.plan;
                run = runner.check(&Input::Plan(&plan))?;
            }
            Err(TriageError::Passes | TriageError::Nondeterministic) => {}
            Err(error) => return Err(error.into()),
        }
    }
    // `reprise verify` reads the build from the note's final message.
    plan.note = format!("From {name} of a test, on build {}", build.id().short());
    let path = project.save(&plan)?;

    let case = crate::explain::Case {
        catalog: &runner.catalog()?,
        plan: &plan,
        failure: run.failure.as_ref(),
        outcome: run.outcome.as_ref(),
        usual: &runner.usual_runs(&run, 1),
        origin: &origin,
        replay: &project.replay_command(&path),
    };
    let explanation = explain(&case, &Options::default(), &mut BuildReplayer::new(&mut runner))?;
    let text = explanation.text(WIDTH, Length::Screen);
    Ok(format!("{name} fails.\n\n{}", anstream::adapter::strip_str(&text)))
}
