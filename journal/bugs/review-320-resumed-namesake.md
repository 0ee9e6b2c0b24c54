# review-320: After a restore, `hunt --resume` passed with a colleague's campaign (partly open)

## How it showed

A user submitted a failing build with `--detach`. The farm's database was restored from an earlier backup, and a colleague's clean hunt got the same name.
The user's `hunt --resume farm-1` exited with 0. Found by a tester of the operator's tools.

## Cause

Names come from a counter in the database. [The fix of FARM-9](farm-9-old-database.md) kept a campaign's nonce only in the memory of the process that followed it.

## Fix

A submission writes its nonce and the coordinators' addresses to `submitted/NAME` in the state directory. `hunt --resume`, `report`, `seeds` and `farm cancel` refuse
another campaign of that name, and say which file to delete if it is meant. A hunt that sees its name pass to another no longer suggests resuming it.

**What stays open.** A command in another state directory, or with other addresses, has only the name. So has one whose directory has since submitted the namesake itself.
The farm would have to give no name out twice, and a restored database cannot know which it has given. It sees only a gap in time, as after any restart.
Random names, or a jump in the counter after every gap, would do, but would change the names that users' scripts see on every farm.

## Test

`nor_does_a_user_who_comes_back_to_it` in `reprise/cli/tests/farm/troubles.rs`. Beside it, `known_issue_another_state_directory_takes_the_campaign_that_has_the_name_now` is expected to fail.

## Cost

One small file for each submission, and one more request in `farm cancel`.

**Review.** The original case, with a real `pg_dump` restore, now exits with 2.
FARM-9's test only had its setup moved into a helper, and is as strict.
