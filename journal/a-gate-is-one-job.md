# A gate is one job

## The problem

With `--farm`, only a gate's search ran on the farm. The runner compiled the base, ran the declared bugs and the base's common violations, waited, copied the results, and compared them. So it could not leave, spent 29 to 47 core-seconds after compiling, and began each pull request with an empty memory of main's bugs. Every gate was also charged to the one token of CI.

## The decision

A submission may carry a `GateRequest`. Its campaign then has two more jobs, which any worker takes like a shrink.

| Stage | What a worker does |
|---|---|
| `unprepared` | Runs the declared bugs and the base, and returns the finished goal. No seed is leased before that. |
| `prepared` | Searches, as in any campaign. Nothing is shrunk. |
| `comparing` | Compares the failures with the base, on up to 64 borrowed cores, and returns the findings with their origins. |
| `compared` | Draws the pages of the findings that count, and finds the changed lines that no run reached. The verdict is out by then. |

**The logic is written once.** Both jobs call the local gate's `prepare` and `conclude`, in a state directory that lasts for the job. That holds a *dossier*: the base's findings, and the open ones that other gates have inherited. The farm's crate cannot depend on the command line, so the program that starts a worker hands it those two functions.

A late failure reopens the campaign, and it is compared again. A conclusion counts only if its job saw every failure that is on record when it arrives.

## What was considered

| Option | Why not |
|---|---|
| Compare on the coordinator | It would run uploaded builds, and one gate could stall every exchange. |
| Move judging into the farm's tables, symptom by symptom | A second implementation of the most delicate code, which would have to agree with the first. |
| A token for each author | CI has one secret. The role `ci` lets it name the author instead, and has no other power. |
| Make the local scheduler and the farm's one engine | The gate did not need it, since its steps were already functions of a state directory. |

## What stays on the runner

A hunt with `--ignore`, or from a state directory with findings of its own, is compared by its client as before, since the farm lacks those plans. So is a gate whose job has failed on every worker that tried it: its campaign ends without a pass, and `hunt --resume` compares it.

## What a check under faults found

It repeats each command locally, and compares the answers. Two differences came of gates, and neither changed a verdict or lost a failure.

- **The runs went past other symptoms.** A local gate read only each finding's latest occurrence, and a farm's read all of them, colleagues' too. Both now read every occurrence under the gate's own profile.
- **A later hunt shrank another plan.** A gate shrinks nothing, so its finding had the plan of whichever seed was reported first. With fixed seeds, the farm now keeps the lowest.
