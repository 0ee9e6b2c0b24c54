# The head of a branch

## The problem

The farm first ordered commits by their times, and then by their parents. Both times it inferred where a branch is from what was hunted. An outside check then got a false `fixed` from a late job of an amended commit, and another from a stale clone after a reset.
No inference can be right. To the farm, a late job of a replaced commit looks like a rewrite that keeps old dates, and a stale clone of a dropped commit looks like a new push.

## Options

| Option | Outcome |
|---|---|
| One more rule of inference for each case | Rejected: each pair above has the same inputs, and needs different answers. |
| Coordinators read the repository | Not built. They would need its address and a credential, and a way out of their network. |
| Close no finding across a gap in the ancestry | Not built. Shallow CI would close none after a push of several commits. |
| **Each hunt asks its remote** | Chosen. |

## The rule

The head is the commit that a remote, or a reset, has last vouched for, once the farm has its build. It gives way only to newer evidence. A finding's state is about that head: only a commit that the head is known to contain closes it, a late sighting has the head judged, and other branches keep a fix only as long as the followed one does.

Two stricter designs failed on paper. If a remote could take the head back to an ancestor, so could any mirror that lags; that still takes `--reset`. If only a tip could become the head, a bot that adds a commit to each push would keep it still for good.

## What it costs, and what is left

One `git ls-remote` for each hunt of a branch, or up to 10 s if the remote is silent. Where none can be asked, the old inference remains, and wrong times across a gap still mislead it. A fork that a user's branch tracks is believed as if it were the team's.

## A second check

Another outside check showed that one decision did two jobs: which build to hunt, and which commit may close a finding. A strict rule left the head behind ([heads-5](bugs/heads-5-head-stays-behind.md)), and a lax one announced false fixes ([heads-4](bugs/heads-4-late-job-of-a-dropped-fix.md)).
They are now apart. The head may move on a guess, which at worst hunts the wrong build for a while. [Closing needs evidence](bugs/fixed-by-its-ancestor.md). A late job fetches the ancestry of the tip, and [a fork's word does not count](bugs/fork-passes-for-the-team.md).

## Ancestry alone

Two wrong answers were left. Hashes that no clone had counted in the order of their hunts, and a fork passed for the team if it was one of the follower's remotes or had the same last two names.

`Ancestry::follows` no longer falls back on times, and a move across a gap needs a remote or a clone that saw the tip. Asking that of a move to another line too was tried, and failed `a_fix_goes_with_its_commit_when_a_branch_is_rewritten`: a finding stayed closed after a rewrite had dropped its fix. So times still choose between lines that are known to have parted, but a head that nobody has seen as the tip closes nothing of the other line. `--parent` gives the ancestry that git cannot.
By itself that would have ended bisection and closing for shallow CI after each push of several commits. So a shallow hunt now always fetches its tip's ancestry, which only late jobs did. That costs one fetch without trees, or 10 s if the server cannot filter and the repository is large.

A repository is now its host and whole path, and `--follow` stores only the one that it asked. Having hunts look for the followed remote among their own was not built: it needs a request before the submission, and a fork's build is merely of no branch without it.
Stored names had no host, so each branch has to be followed again. Matching the old names by their ends would have kept the wrong answer.
