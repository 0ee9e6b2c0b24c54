# team-11: a quiet branch went back to an old commit

Found by the outside check of the farm as a team uses it.

## How it showed

Once the head's build had been collected, the standing hunt moved to the buggy commit before it.

## Cause

The head was the latest commit that still had a build.

## Fix

The head is stored, and a followed head's build is kept.

## Other options

The first version named a standing hunt after its commit's first campaign, so a branch that came back to a commit got none. The test of resets showed that.

## Cost

One build for each followed branch.

## Test

`farm/tests/database/branches/ancestry.rs`: `a_followed_head_keeps_its_build`.
