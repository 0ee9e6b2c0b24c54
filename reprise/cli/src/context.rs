//! The options that every command takes.

use crate::show::quoted;
use anyhow::Context as _;
use reprise_campaign::State;
use reprise_driver::runner::{Build, BuildCache, BuildId, DEFAULT_STATE, Provenance};
use reprise_farm::sandbox::{Sandbox, Timeouts};
use std::path::{Path, PathBuf};
use std::time::Duration;

/// Where state is kept, and how to answer.
#[derive(Debug, clap::Args)]
#[command(next_help_heading = "Options of every command")]
pub struct Context {
    /// Where builds and results are kept
    #[arg(long, global = true, value_name = "DIR", default_value = DEFAULT_STATE)]
    state: PathBuf,
    /// Answer with one JSON object, as the last line of standard output
    // Gives stable fields; use it in scripts. Off because people read text more easily. The gain
    // was not measured. No journal entry covers it.
    #[arg(long, global = true)]
    pub json: bool,
    /// Exit with 125 instead of 2 or 3, so that `git bisect run` skips what cannot be judged
    // Off because other scripts need to tell 2 from 3. Use it under `git bisect run`, which would
    // blame such a commit. The gain was not measured. See
    // journal/bugs/tester-34-bisect-blames-what-it-cannot-judge.md.
    #[arg(long, global = true)]
    pub bisect: bool,
    /// Run a build that came from a farm outside the sandbox, as gdb and emulators need
    // Off because a colleague's build would run with the user's own rights. Use it only for a build
    // that you trust, to debug it or where seccomp is not allowed. The gain was not measured. See
    // journal/bugs/security-3-unconfined-builds.md.
    #[arg(long, global = true)]
    unconfined: bool,
}

impl Context {
    /// Opens the database of campaigns and findings.
    pub fn state(&self) -> anyhow::Result<State> {
        crate::jobs::pause_only_between_saves()?;
        State::open(&self.state).context("--state")
    }

    /// The state directory, which may not exist yet.
    pub fn directory(&self) -> &Path {
        &self.state
    }

    /// The builds made so far.
    pub fn builds(&self) -> BuildCache {
        BuildCache::new(&self.state)
    }

    /// The build whose ID starts with `prefix`, ready to run.
    pub fn find_build(&self, prefix: &str) -> anyhow::Result<Build> {
        self.confined(self.builds().find(prefix)?)
    }

    /// A build whose failing seeds a hunt is to recheck, unless it is missing.
    pub fn earlier_build(&self, id: &BuildId) -> Option<Build> {
        self.find_build(id.as_str()).inspect_err(|error| note_missing_build(id, error)).ok()
    }

    /// Completes the findings of hunts that were killed, so that all their failures are run again.
    pub fn list_failures_of_killed_hunts(&self) -> anyhow::Result<()> {
        let state = self.state()?;
        for campaign in state.campaigns_with_unlisted_failures()? {
            let list = |build| Ok(reprise_campaign::list_failures(&state, &campaign, &build)?);
            if let Err(error) = self.find_build(campaign.build_id.as_str()).and_then(list) {
                let id = campaign.id;
                crate::show::note(format_args!(
                    "note: some failures of {id} are in no finding: {error}"
                ));
            }
        }
        Ok(())
    }

    /// The same build, in the sandbox if it came from a farm.
    pub fn confined(&self, build: Build) -> anyhow::Result<Build> {
        let is_of_a_farm = match build.provenance() {
            Some(provenance) => provenance == Provenance::Farm,
            None => self.is_of_a_copied_campaign(&build).unwrap_or(true),
        };
        if !is_of_a_farm || self.unconfined {
            return Ok(build.with_provenance(Provenance::Local));
        }
        // The user is there to interrupt a run, and a long trace may take any time.
        let timeouts = Timeouts { to_answer: Duration::from_secs(86_400), ..Timeouts::default() };
        let sandbox = Sandbox::new("/proc/self/exe", timeouts).with_context(|| {
            let id = build.id().short();
            format!("build {id} came from a farm; add --unconfined if you trust whoever made it")
        })?;
        Ok(sandbox.confine(&build.with_provenance(Provenance::Farm)))
    }

    /// Earlier versions kept no record of the builds that they fetched.
    fn is_of_a_copied_campaign(&self, build: &Build) -> anyhow::Result<bool> {
        let state = self.state()?;
        let campaigns = state.campaigns()?;
        Ok(campaigns.iter().any(|it| it.build_id == *build.id() && state.origin(it.id).is_some()))
    }

    /// The same options, with a separate state directory inside this one. The two share builds.
    pub fn apart(&self, folder: &str) -> anyhow::Result<Context> {
        let state = self.state()?.directory().join(folder);
        self.builds().share_with(&state).context("--state")?;
        Ok(Context { state: self.state.join(folder), ..*self })
    }

    /// A command for the user to paste, given all that follows `reprise`.
    pub fn command(&self, rest: impl std::fmt::Display) -> String {
        // Under the alias, there may be no `reprise` on the path.
        let aliased = std::env::var_os("CARGO_PKG_NAME").is_some_and(|name| name == "reprise-cli");
        let mut command = format!("{}reprise {rest}", if aliased { "cargo " } else { "" });
        if self.state != Path::new(DEFAULT_STATE) {
            command += &format!(" --state {}", quoted(&self.state));
        }
        command
    }
}

/// Says why a recheck cannot get the plans of a build's failing seeds.
pub fn note_missing_build(id: &BuildId, why: &anyhow::Error) {
    crate::show::note(format_args!(
        "note: the plans of the seeds that failed on build {} are not at hand: {why:#}",
        id.short()
    ));
}
