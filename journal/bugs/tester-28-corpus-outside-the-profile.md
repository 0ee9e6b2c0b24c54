# tester-28, security-8: a corpus brought in load that the profile does not allow

Found by the audit of 3b9bb35, in its check of the tester.

## How it showed
A profile went from 16 clients to 4, and the old corpus failed the correct build. On a farm, one user's plan with huge values failed everyone's hunts.

## Cause
`repair` fitted only settings and kinds of fault. An entry that claimed to await its second run on this build was run with no repair at all, and compared with the hash that it claimed.

## Fix
`repair` also fits the workload, its bursts and read-back load, and each fault's length and strength. It drops a plan that is far longer than a search makes.
Only an entry that this hunt has run itself is given a second run as it is.

## Test
`sim::specialists::a_saved_plan_is_unchanged_under_its_own_profile_and_fits_any_other`, and `driver::corpus::a_forged_entry_that_asks_for_its_second_run_is_no_finding`.

## Cost
Nothing was measured. The number of faults is not bounded, since a search piles them up too.

**Review.** By reading, a corpus takes no entry of over 18 KiB, and that bounds the faults of a forged plan as it does a search's own. Old corpora raised no false alarm after more edits of the profile: its kinds of fault, a pause's length, a setting's range, the fewest clients and the calm. An old finding's plan did: see [review-171](review-171-recheck-outside-the-profile.md). The first test fails if `repair` fits no numbers.
