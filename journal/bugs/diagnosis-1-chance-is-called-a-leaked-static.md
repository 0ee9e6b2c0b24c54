# diagnosis-1: a rare random difference was called state left by an earlier run

Found by a test that failed in 2 of 16 runs, at 38dd6d1f.

## How it showed
`intermittent_nondeterminism_is_located_every_time_that_it_shows` got the wrong source, which for a user splits one finding in two.

## Cause
By reading: suspects were compared with a single fresh run. If chance struck that one, they all differed from it, every time.

## Fix
Two fresh runs must agree, and a suspect must differ in each of four pairs of runs.

## Test
That test.

## Cost, and what is left
A few more runs for each mismatch of this kind.
