# review-farm-8: Failures that a profile ignores counted towards the limit of a million

Found by a review of the fixes that followed the audit.

## How it showed

A farm counted none of them as ignored, so a campaign would have stopped at a million of them, and not at ten million.

## Cause

The coordinator had its own copy of the rule, which knew only `--ignore`.

## Fix

It calls `Goal::ignores`, as a local hunt does.

## Test

`what_the_profile_ignores_does_not_count_towards_the_limit_on_failures` in `reprise/farm/tests/database/findings.rs`.

## Cost

None.

**Review.** Hunts under a profile that ignores two symptoms, beside a third, gave a local hunt's findings and exit status: plain, with `--first` and with `--guided`. The limit of a million was not reached.
