# A hunt passed though a recorded failure still failed

**Found by** the outside reading of the project's own records.

**How it showed.** A partial fix left one of 2,110 recorded failures, and its hunt passed. So did one whose failing build had been deleted, and one in which a closed bug was back but its shrunk plan passed.

**Cause.** A recheck ran a sample of 32, and kept no account of the rest. It took a seed's plan on the new build for the one that had failed. It ran no variations of a closed finding.

**Fix.** A recheck has a *backlog*: every occurrence, less what its sample really ran. A hunt passes only when each is empty. One function cuts it into parts, for a state directory and for a farm, and any core runs those.
A local hunt does so after its search, and only if that found nothing. A farm begins at once, and stops when a seed fails. A client runs the failures that its farm lacks before it submits.
What cannot be run makes the hunt `incomplete`. A build may be lost for good, so `--ignore` of the finding waives that, though no failure. A closed finding's variations run too.

| Not chosen | Why |
|---|---|
| `incomplete` until `verify` | A sound build would not pass. |
| All failures in the task | A submission would read every plan, and one core would run them all. |

**Still open,** each with a `known_issue_` test. A closed finding's recorded failures are not run, since that cost would never end. Nor are a colleague's: the farm promises that nobody's findings can fail or flood another's hunts.

**Cost.** Until `verify` closes a fixed finding, each hunt that passes takes as long again as its failing runs took, beyond `--budget` and `--seconds`. A closed finding costs each hunt up to 192 short runs. `hunt --farm` rechecks a local hunt's findings here first. None of this was timed.

**Test.** `a_failure_outside_the_sample_*`, `no_hunt_passes_while_a_build_*` and `a_closed_bug_that_is_back_*` in `reprise/cli/tests/driver/rechecks.rs`; `*_passes_only_once_*` in `reprise/cli/tests/farm/evidence.rs`; `reprise/cli/tests/farm/sequences.rs`.
