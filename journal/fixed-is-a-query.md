# `fixed` follows from the results of recorded failures

## The problem

Three wrong answers had one cause: `fixed` was a stored fact, and each reader had its own rule for what it excused.

| Wrong answer | How we knew |
|---|---|
| A hunt passed though a closed finding's failure was back, or a colleague's still failed. | Two pinned tests |
| A farm's `fixed` stood though a late failure from another branch still failed. | By reading, and now a test that fails on the old code |
| A farm said `fixed` after 4,096 of 5,000 failures. | A test asserted it |

A fourth came up while reading: a second `verify` of the fixed build could see the bug, and leave the finding `gone`.

## The design

What is stored is that `verify` accepted a build, and what has passed there. `gone` is the question whether that covers all that is on record now.

- **A state directory** has the tables `fixes` and `passes`. A `verify` that sees a failure deletes that build's rows.
- **A farm** has one comparison for each job, and a row of `reruns` for each occurrence that the job was given. It gives a fix jobs until nothing is owed. A later job only runs its failures, and goes through the whole of `verify` only if one fails.
- **A hunt of another build** makes a spot check, and says how large it was. The standing hunt runs everything.

## Options

| Question | Option | Outcome |
|---|---|---|
| What is a row? | One for each failure | A finding may have 100,000. A submission would have to carry them, and the fixes of layout 5 name occurrences whose seeds were never copied, so they could not be upgraded. |
| | A count and a cursor for each occurrence | A short run's ID is a hash, so a late failure falls before the cursor, and a growing occurrence starts again for ever. |
| | **A count for each occurrence, and on a farm the packed seeds of each job** | Chosen. The count answers the frequent question from summaries alone. The seeds are read only to make the next job. |
| Does a late failure reopen a followed branch's finding at once? | Yes | Every hunt of a pull request that lacks the fix would announce `found` and then `fixed`. |
| | **It stays closed, says how many are not yet run, and reopens unless they pass** | Chosen. |
| Must a fix catch up with a running hunt? | Always | A standing hunt of a release branch that has the bug would keep the fix on `main` from ever closing. |
| | **Once, and again when that hunt ends** | Chosen. |
| Whose findings does a hunt run? | Everyone's | One user's experiments could flood or hold up every hunt. Four tests in `colleagues.rs` forbid it. |
| | **Its user's, and those of followed branches that its commit contains** | Chosen. The pinned test had no branch, so it now follows one. |
| How is a spot check limited? | CPU time | The verdict would depend on the machine. |
| | **Simulated events: 150,000 for each second of the budget, shared equally** | Chosen. That is a tenth of the store's rate. |

## What it costs

- A state directory keeps up to 32 plans with each fix, so its spot checks need no old build. A farm's own spot checks still fetch the build that failed a reference seed, if it is there. Short runs have stored plans.
- An open bug of a followed branch now fails every hunt of a commit that has it, and not only those that meet it by luck.
- One failure among thousands that comes back is still missed by a spot check. The hunt says "32 of 3,000", and only the standing hunt runs the rest.

## A wrong guess

The first version kept a set of unfinished occurrences. A finding that is renamed leaves such a name behind, and the farm would have made jobs for ever. Now only the last job says whether it had room for everything.
