# review-335: with over 64 open findings, a hunt passed without rechecking the rest

## How it showed
Of 67 findings an edit fixed all but the rarest. The next hunt did not mention it, and exited with 0. Found by a tester of the `reprise` command.

## Cause
A hunt made at most 64 rechecks, and nothing recorded that some were left out.

## Fix
A local hunt rechecks every open finding, and the limit holds only for gone ones. A farm stores its tasks under the write lock, and so keeps the limit, but its hunt is `incomplete` if one of its owner's open findings is left out. The next goes on with those.

## Test
`driver::rechecks::every_open_finding_is_rechecked_however_many_there_are`, and the farm's `a_hunt_that_cannot_recheck_every_open_finding_says_so_and_the_next_goes_on`.

## Cost
Up to about 8 core-seconds for each open finding beyond 64. On a farm, no hunt passes while its owner has over 64 open findings of that system.

**Review.** The local case now holds. The farm's limit was only read.
