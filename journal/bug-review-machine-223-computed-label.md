# review-223: the jump to a preemption point's stub can cover a computed label

## How it showed
The review that found review-220 entered a spin loop, in assembly, at a label that it computed from another. The program crashed, as it does on ed49ed1e.

## Cause
The jump to a stub takes five bytes, and may cover several instructions. The loader avoids the labels that the file names, but cannot know those that are computed.

## Fix
Open, and none was tried. Counts of turns now cover less in functions that may have such labels. Doing the same here would make traps of some preemption points and drop others, also in the C library.

## Test
`tests/audit/run review-223`, an expected failure. What the program does depends on where the stub lies, so it only reports.

## Cost
None yet.
