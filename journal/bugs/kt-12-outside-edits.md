# KT-12: a bug that came from outside the repository was `inherited`

Found by a reading of the project's own records.

## How it showed

An edit was committed on a branch of a neighbouring repository, or was in a file that only the running system reads. The base got it too.

## Cause

Any commit counted as old, and packing was not traced.

## Fix

A neighbour's commit counts as an edit if it is newer than the base and not on that repository's main line. What packing opens counts as an input.

Three cases stay open. Once an edit is merged or installed, the base really has the bug when built, and nothing on the machine says whose it is. An outside file that only a running daemon reads has no name that could be watched.

## Other options

Counting every newer file refuses each base on a fresh machine, and after any commit to a library.

## Cost

An image or other packed file outside the repository must be older than the base, as a program had to be already.

## Test

`cli/tests/executables/revisions.rs`: `a_bug_on_a_branch_of_another_repository_is_inherited_only_once_it_is_merged`, `an_outside_edit_that_only_the_running_system_reads_is_no_pass`, and the expected failure `known_issue_a_bug_that_was_installed_with_the_change_is_no_pass`.
