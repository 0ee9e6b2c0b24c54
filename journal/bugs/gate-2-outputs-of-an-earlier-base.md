# gate-2: a base was judged by the program of an earlier one

Found by the outside check of the gate.

## How it showed

Two bases differed in a flag of the Makefile. The second got the first one's program, so a new bug was `inherited`.

## Cause

The copy kept its untracked files, and make did nothing.

## Fix

The copy is cleaned for each gate, and made anew for another commit. Only a package's `target` folder lasts, beside the copy.

## Other options

Cleaning only for another commit would keep a program that was made with other variables or an older library.

## Cost

A description's `build` starts from nothing in each gate. For another commit, cargo compiles all the workspace's own crates again.

## Test

`cli/tests/executables/revisions.rs`: `a_base_is_not_judged_by_the_program_of_an_earlier_one`.
