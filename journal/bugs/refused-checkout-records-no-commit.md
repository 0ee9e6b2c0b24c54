# outside-5: a checkout that git refused was hunted as no commit

Found by the outside check of what the code assumes of git and CI.

## How it showed

In a checkout of another owner, CI's hunt exited with 0, and the followed branch stayed behind.

## Cause

Every error of git's was taken to mean that there is no repository.

## Fix

`cli/src/farm/checkout.rs` tells a no and a missing repository from an error, and the hunt fails with git's message.

## Other options

CI's variables give neither parents nor edits. Overriding `safe.directory` would switch off a protection of the user's.

## Cost

Such a job fails until git may read the checkout, or it gives `--branch` and a hash.

## Test

`cli/src/farm/source/tests.rs`: `a_checkout_that_git_refuses_is_an_error`.
