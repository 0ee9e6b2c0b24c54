# tops-6: a fork's `main` becomes the team's

Found by the outside check of the farm's operator's tools, at 1f225e75.

## How it showed
A job that a comment had started checked out a pull request, whose bug was opened on main.

## Cause
Only a job with `GITHUB_HEAD_REF` was suspected of having a fork's commit.

## Fix
A job of another commit trusts its remote only if that is CI's own repository, or a push or a schedule started it.

## Test
`a_job_of_another_commit_trusts_only_its_own_repository`.

## Cost, and what is left
Any other job that hunts another repository needs `--branch`.
