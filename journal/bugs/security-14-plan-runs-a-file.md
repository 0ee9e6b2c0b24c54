# security-14: `verify PLAN` ran any file that the plan named

Found by the audit of 3b9bb35, in its check of security.

## How it showed

A plan's note ended in `on build ./server.log`, and `verify` copied that file, made it executable and ran it.

## Cause

`BuildCache::find` took any text with a slash for a path.

## Fix

`find` takes only hex digits. Only the options `--build` and `--before` import a path.

## Test

`cli/tests/driver/triaging.rs`: `a_plan_cannot_name_a_file_to_be_run`.

## Cost

None.

**Review.** Tried five paths and names in a plan's note, with `verify`, `replay`, `explain` and `shrink`. None was run.
