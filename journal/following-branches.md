# One row for each finding on each branch

## The problem

Nothing knew of commits. The overview worked out each finding's label from every campaign that had seen it, and timed out at 24,000 campaigns. A fixed finding stayed open until each user who had met it verified the fix.

## Who writes the rows

| Option | Outcome |
|---|---|
| Upsert them where a campaign's findings are written | Not built. Campaigns have locks of their own, and all that show one known bug would queue on its row, or deadlock over two. |
| **Note that the campaign has changed, and let a tracker read it** | Chosen. The note is a row with a random key, so it waits for nothing, and it commits with the change. The tracker has its own lock. The migration is one such note for each campaign. |

The rows lag by one step of the grouper. A finding is not tracked until its campaign's rechecks are done, since it may be renamed until then, and the webhook would have announced a name that vanishes.

Trends sum one short row for each campaign. A row for each day would be faster, but a campaign can be reopened, and would have to be taken out of its sums again.

## Putting commits in order

A farm has no repository. The order of submission is wrong as soon as CI repeats an old job, and a commit's depth is unknown in a shallow clone. So it goes by the committer's time, which the client raises above its ancestors', as git's corrected dates do.

A hunt of an older commit after a reset is, byte for byte, what a repeated CI job sends. A clone's remote branch does not tell them apart, since it may be stale, and CI sets it to the job's commit. Moving the head on any `--follow`
would let one stale checkout reopen a week's findings. So a reset has to be said, with `--reset`. A rewritten branch need not be: a new head names its ancestors, and the commits after the latest of those are forgotten.

A fix holds on a followed branch only while that branch has its commit. That one rule reopens a finding after a reset, after a rewrite, and on a branch that was closed along with `main` before anybody followed it.
Commits are kept for each package, since two packages of one repository may give their systems the same name, and the standing hunt took whichever was built first.

An edited tree, or an unpushed commit, is of no branch. Otherwise every experiment on a local `main` would be announced to the team, and a fix that nobody else has would close a finding.

## Bisecting and closing

| Question | Choice | Why |
|---|---|---|
| Does an earlier commit have the bug? | The gate's test, with that commit as the base | A recheck's plan passes on most other builds by luck, and would blame the commit that shifted the schedule. |
| Which to try? | One back, then twice as far, then halves | Most bugs are found soon. In the test, 100 commits take at most 15 steps, and one if the last is to blame. |
| Is it fixed? | `verify`, once a later commit has passed the recheck | Only `fixed` closes it. A job that is given up counts as undecided. |
| Where is the state of all this? | Nowhere but in the answers | Each coordinator works out the next step from a snapshot, and a campaign's key makes starting it twice harmless. |
| Which findings does CI recheck? | All that are open | At first it took only the latest 64 of other pull requests, since nobody verifies the fix of a bug that was never merged. But a squashed branch looks like any other, so a hunt passed without an open finding that it had. Each costs some core-seconds, and at 1,000 no hunt passes; `--branch-life` lets the operator choose to leave out old ones. |
| Is a finding with an open one's symptom news? | Only if bisection puts it after that one's last sighting, or once that one is closed | A rare bug's recheck can pass by luck, and the search then names it again. It keeps both IDs, since to merge them could hide a second bug. |
| When does the list say `passed`? | When the hunt's own check of its goal says so | The list had rules of its own, which missed a recheck that was given up, an unreached assertion, and a finding that only a recheck showed. |
| Does muting change a verdict? | No | One user's muting would pass everyone's hunts, by symptom. `--base` already keeps an old bug from failing a pull request. |

An announcement is written in the transaction that makes its news, and deleted once the webhook has answered. So it can come twice. None is written until some coordinator has had a webhook, or the first would get a year's.

## Results

`history::slow` clones a campaign 150,000 times, with a finding in every fourth, and takes the worst of three requests here. The machine had a load of about 45 on 32 cores.

| | SQLite | PostgreSQL |
|---|--:|--:|
| The overview | 30 ms | 44 ms |
| `/metrics` | 14 ms | 37 ms |
| Findings, with the slowest filter | 45 ms | 29 ms |
| Campaigns, with a filter that nothing fits | 57 ms | 46 ms |
| Trends over 365 days | 99 ms | 89 ms |
| A campaign, or a finding | 5 ms | 7 ms |
| A submission by the user with 18,750 occurrences of findings | 311 ms | 742 ms |
| Making that history and tracking it, as an upgrade would | 20 s | 168 s |

The clones have no rechecks, and no finding is closed. A later run with 37,500 builds, on SQLite alone, gave 20 ms for the overview and 94 ms for the slowest page.

## What looking at it found

In Chromium, a chart of one finding had grid lines at 0.3 and 0.6, and a muted finding still turned the overview's count of new ones red.

## Line coverage

The client uploads what it has computed. A worker could replay the corpus, but only the client has the base's sources, and every campaign would pay core-minutes for a page that few open. So a detached or standing hunt has none.
