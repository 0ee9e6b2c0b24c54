//! A run that halts whenever a story wants to look at it.

use super::process::{Process, misunderstood};
use super::{RunError, Runner};
use reprise_plan::Plan;
use reprise_plan::protocol::{Limits, Reply, Request};
use reprise_plan::script::{Cue, Scene};

/// A process in which a story is being told. A method gives no scene once the run has ended.
#[derive(Debug)]
pub(crate) struct StoryProcess {
    process: Process,
    limits: Limits,
    is_halted: bool,
}

impl Runner {
    pub(crate) fn start_story(&self) -> Result<StoryProcess, RunError> {
        Ok(StoryProcess { process: self.start(0)?, limits: self.limits, is_halted: false })
    }
}

impl StoryProcess {
    /// Abandons any run, and begins this plan's.
    pub fn begin(&mut self, plan: &Plan) -> Result<Option<Scene>, RunError> {
        if self.is_halted {
            self.ask(&Request::Cue(None))?;
        }
        self.ask(&Request::Tell(Box::new(plan.for_build()), self.limits))
    }

    pub fn go_on(&mut self, cue: Cue) -> Result<Option<Scene>, RunError> {
        self.ask(&Request::Cue(Some(cue)))
    }

    fn ask(&mut self, request: &Request<'_>) -> Result<Option<Scene>, RunError> {
        let reply = self.process.ask(request, &mut |_| Ok(()))?;
        self.is_halted = matches!(reply, Some(Reply::Scene(_)));
        match reply {
            Some(Reply::Scene(scene)) => Ok(Some(scene)),
            Some(Reply::Refused(error)) => Err(error.into()),
            Some(Reply::Finished { .. } | Reply::Died(_)) | None => Ok(None),
            Some(_) => Err(misunderstood("it did not answer with a scene")),
        }
    }
}
