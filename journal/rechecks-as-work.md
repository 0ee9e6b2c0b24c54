# A campaign's own runs decide its verdict

## The problem

Three places chose which findings to run again: the state directory, the farm, and the client after a farm's hunt. A recheck could fail a hunt without being
in any finding, so the verdict read other campaigns. Two false passes came of that. `report` passed a detached hunt while a local finding still failed
(review-481), and a finding of another profile was not mentioned (review-334). A cursor in a ring of up to two million failures, for each build, decided `gone`
by other rules than `verify` decides `fixed`.

## The design

A finding's task is its shrunk plan, its variations and up to 32 recorded failures. One function makes it, for a state directory and for a farm. A farm's hunt
submits the local tasks with the campaign. Whatever fails becomes a finding, and the verdict reads only findings. `verify` alone closes a finding.

| Question | Options | Choice |
|---|---|---|
| Is a recheck's failure a row in `failures`, like a short run? | That was the first plan, and needs no table of rechecks. | No. `--seeds A..B` must list exactly those seeds' failures, and a second hunt of them would have listed more. It is a finding with no seeds. |
| Only the plan and the sample? | The variations cost about a second. | They stay. A shrunk plan often passes after any edit, and a finding would lose its ID. |
| Another profile's finding | Failing the hunt was tried in the last round, and failed a hunt that had no faults. | It runs as it is. A failure counts if it survives being fitted to this profile, and is otherwise listed apart. The same rule covers a profile that an edit has narrowed. That alone passed an edited build on which the finding still failed, so its own symptom always counts on a build on which no search has met it. |
| Colleagues' findings | Fitting and timing their plans took `Borrowed`, and three fixes. | They are not run unless the user has copied them with `report`. One bug can therefore have an ID for each user, which is only a cost. |
| The owner's findings on the farm | Leave it all to the client. | The farm adds them, since a state directory in CI starts empty. At first it added 64, and objected only if one that was never rechecked was left over. That was a false pass: a recheck on an earlier build says nothing of this one. Objecting at 65 would stop CI too soon, since findings stay open until `verify`. So it adds open ones up to a submission's own limit of 1,000, or 16 MiB, and a hunt that leaves one out does not pass. |
| A closed finding | Never run it again. | Its shrunk plan still runs, since a fix on one branch says nothing of another. |
| The sample's limit | It was 8 s of CPU time. | 12 million events, so that no verdict depends on the machine. |

## What it costs

An open finding costs every hunt up to about 9 core-seconds, by those limits, until somebody verifies its fix. Before, that ended by itself at `gone`.
A second bug that is in none of the 32 sampled failures now waits for `verify` or for the search.
The variations of a closed finding are not run, so a bug that comes back after an edit may wait for the search too.
Both were false passes, and [have since been changed](bugs/kt-17-failure-outside-the-sample.md).

## Any number of open findings

The limit of 1,000 meant that CI's user, whose pull requests leave findings that nobody verifies, would in time pass no hunt.

| Option | Outcome |
|---|---|
| Forget old findings by default | A false pass, if a branch was squashed into this one. |
| A job for every finding | Not built. Each choice of work reads every job, and a submission would write all their plans under the farm's lock. |
| Work out the list again for each page | Not built. Whether a finding is closed depends on the commit's ancestors, which are not stored. |
| **Record the rest as not run, and give them jobs 64 at a time** | Chosen. It needs no new table, and a coordinator that knows nothing of it says `incomplete`. |

A submission now reads 64 tasks, where it read those of all closed findings and of 1,000 open ones. A state directory may still submit only 1,000.

**Wrong guess.** A submission had timed out with 18,750 occurrences on PostgreSQL, and we blamed reading them. `pg_stat_activity` showed it waiting for the farm's lock.
The search for unused builds held that, in a `NOT EXISTS` over 150,000 campaigns that ran for over 30 s. It now uses scalar subqueries, which the planner cannot turn into joins.
With both changes the submission took 348, 353 and 340 ms, and on SQLite 1 s, 642 and 371 ms, at a load of 140. Neither was measured alone.

**Another profile's finding, on the same build,** was run as it is, and then fitted to the hunt's profile, though only the second run can count. So were all its variations and samples,
which for a hang take seconds each. Only the fitted plan is now run. The test of every leak then passed.
**That of the other defects still failed,** at its twelfth, on a machine with a load of 130: eleven rechecks had used 13.6 core-seconds, and seven had ended, after 94 s. A fitted plan takes the hunt's setting, so each meets the new hang.
A deadlock is found by the clock, and costs each recheck 5 s on any machine. `--first` could drop the rechecks that have not begun. That was not built, since findings' names and the gate's rounds depend on them.

## Names, and frozen hunts

A farm's campaign is now `farm-12-09f3a1c2`, with its nonce, so a name means one campaign in any state directory after any restore (review-320). The short
form still means whichever has the number now. The client compares the nonce; the HTTP API accepts it in a path, but does not compare it.

A hunt no longer sends signals to another that is frozen inside a save. It times out, and names that process.

## Old records

The migrations add a finding for each failure that only a recheck had, so old campaigns keep their verdicts, and turn `gone` into a closed finding. A layout 7
campaign that is still running lists a crash twice if its symptom has since gained a site. That replaces a count in every campaign's progress.

## The rules in detail

These were [moved here from the manual](a-shorter-manual.md).

Anything that needs the build is a task for a worker:

| Task | Purpose |
|---|---|
| Shrink | One failure of each symptom. After a second it borrows up to seven more cores. |
| Run | Lend a core to whatever shrinks, verifies or compares. Its plans pass through one coordinator's memory, and are not stored: the borrower makes any run that gets no answer. |
| Judge | Tell whether another commit has a finding's bug, for a followed branch. |
| Confirm | Replay each shrunk plan on another machine. |
| Spot check | Repeat up to one pass in 200 on another machine. A difference is a finding that shows both traces. |
| Recheck | Run earlier findings on the new build, as a local hunt does: those of the user's state directory, which are submitted with the campaign, and the others that the user has had on this farm. Beyond 64 of those it adds only open ones. Only a standing hunt runs anybody else's plans, those of its branch. |
| Expand | Get the plan of a failure that came without one. |
| Draw | Render the page of each of the first 300 findings for the dashboard. |
