# linux-3: under `ulimit -s unlimited`, every run was a finding

Found by the outside check of the emulation, at 38dd6d1f.

## How it showed
Every seed of every program died of SIGSYS at boot.

## Cause
With no limit, Linux maps the C library among the addresses that are kept for guests, whose system calls are trapped.

## Fix
`reprise`, and anything else that starts a build, lowers a limit of over 1 GiB to 64 MiB first. A build could not do so by running itself again, since the sandbox forbids that, and builds on record would not.

## Test
`a_seed_keeps_its_trace_with_no_limit_on_the_stack` in `reprise/cli/tests/executables/verdicts.rs`.

## Cost, and what is left
A description's `build` command inherits the lower limit. `setarch -L` and `vm.legacy_va_layout` choose the same layout, and were not tried.
