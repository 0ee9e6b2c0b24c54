# tester-37: `explain` refused a run whose fault was aimed at `prober`

Found by the audit of 3b9bb35, in its check of the tester.

## How it showed
Exit 2, with "`prober` needs a trigger".

## Cause
The experiment "Without F" took away the fault's trigger and kept its target, and the build's refusal ended the explanation.

## Fix
The fault keeps its trigger, and is only moved into the calm. An experiment that is refused is left out.

## Test
`driver::explaining::a_fault_that_is_aimed_at_its_prober_is_explained`.

## Cost
None.

**Review.** Four plans with triggered faults (two at once, of no length, outlasting the run) were explained in full and as a page, hardened and verified. Forty failing short runs were explained too.
