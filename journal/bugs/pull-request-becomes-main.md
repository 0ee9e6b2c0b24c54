# outside-4: a pull request's commit became main's head

Found by the outside check of what the code assumes of git and CI.

## How it showed

A `pull_request_target` job checked out the request, and its bug was opened on `main`.

## Cause

CI's branch was paired with any detached commit.

## Fix

It is paired with no other commit than the one that `GITHUB_SHA` or `CI_COMMIT_SHA` names. That also holds for a fork's branch of the same name.

## Cost

A job that checks out another commit of the branch needs `--branch`.

## Test

`cli/src/farm/source/tests.rs`: `only_the_commit_that_ci_names_is_of_the_branch_that_it_names`.
