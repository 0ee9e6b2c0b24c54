# review-175: two loops, or two crashes that are not panics, in one function were one finding (fixed in part)

## How it showed
Two endless loops in one function gave one finding. So did two bad memory accesses, two calls of `abort`, two of `exit(3)`, and two allocations that were too large. Found by a reviewer of the driver.

## Cause
Only a panic's symptom had its place within the function.

## Fix
A bad access, a signal and an exit have the site of their line, as a panic does. The line at which a loop is stopped is a matter of chance, so a loop has the site of the outermost loop statement around it in its function.
So has an allocation that is over the limit by itself.
An earlier finding without a site stands for all the sites in its function.

## Test
`supervision::crashes::each_bad_access_and_each_outermost_loop_in_a_function_has_one_symptom_of_its_own`. Beside it is `each_allocation_that_is_too_large_by_itself_has_a_symptom_of_its_own`.
`each_endless_loop_inside_an_outer_loop_has_a_symptom_of_its_own` is an expected failure for the rest.

## Cost
One dangling pointer that is used on several lines gives a finding for each. Editing a loop's first line changes its symptom.
These still share a finding until one is fixed:
- Loops inside one outer loop. No finite run tells an inner loop that never ends from a long one in an endless outer loop, and that one bug would be stopped in any of them. So do loops of an executable, whose source is not at hand.
- Allocations that only together pass the limit, since a leak crosses it at any of them.
- Calls of `abort` or `exit` that the compiler has merged, which have no line.

**Review.** A bad access and a loop kept their IDs when a comment, a statement and another loop were put above them. Those that ed49ed1e recorded stayed `known` on the old build and on an edited one, as did 3b9bb35's bad access, and `verify` said `not_fixed` of each. A fix of the access was `fixed`.
A loop that 3b9bb35 recorded became a new finding, which is [review-267](review-tester-267-earlier-spin-is-new.md).

**Review.** Of the allocations: two oversized ones were two findings. The one finding that 3b9bb35 had recorded for both stayed `known` at the site that its plan shows, and could be ignored; the other site was `new`. `verify` said `fixed` only when both were removed, and `not_fixed` when that allocation was split into smaller ones that together pass the limit.
