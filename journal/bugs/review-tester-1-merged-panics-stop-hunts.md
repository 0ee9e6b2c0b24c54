# review-tester-1: panics that an earlier version had merged stopped every hunt

Found by a review of the fixes that followed the audit.

## How it showed
3b9bb35 recorded two `unwrap`s in one function as one finding. After an upgrade, each hunt in that state directory that met both
exited with 2: "UNIQUE constraint failed". With only one of them, `--ignore` of the finding still gave exit status 1.

## Cause
The fix of tester-20 lets a symptom with no site stand for every site, so both panics were given the old ID. The verdict also counted
the finding's stored symptom, which has no site, and so was not the one that was ignored.

## Fix
An ID is given once in a campaign: to the panic that the finding's recheck showed, or else to the first. The verdict counts the failure
that the recheck saw.

## Test
`driver::rechecks::panics_that_an_earlier_version_merged_are_told_apart_and_one_keeps_the_id`, and
`a_panic_that_an_earlier_version_recorded_can_be_ignored`.

## Cost
The other panics are new findings, and each needs its own `--ignore`.

**Review.** 3b9bb35 recorded three `unwrap`s as one finding. Plain and guided hunts in that directory then gave three, one with the old ID,
and each plan showed its own. Ignoring the old ID gave exit status 1, and ignoring all three gave 0.
