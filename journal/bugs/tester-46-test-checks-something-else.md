# tester-46: a `#[test]` could pass without testing what it names

Found by the audit of 3b9bb35, in its check of the tester.

## How it showed

By reading. With `REPRISE_PACKAGE` set, every package's tests checked that one package. `cargo test --features X` checked a build without
`X`. Under `#[should_panic]`, a patch that no longer applied passed the test.

## Cause

A test chose its build as the command line does, and panicked alike for a failure and for an error.

## Fix

A test in a simulation's package builds that package. It takes its features from cargo's record of the test program, and fails if the
package has features and that record is missing, unless `Simulation::features` names them. `expect_failure` is satisfied only by a run that
shows a bug.

## Test

`driver/tests/harness.rs`: `only_a_failing_run_satisfies_a_test_that_expects_one`, and `driver/tests/supervision/own_package.rs`.

## Cost

One more `cargo metadata` for each test program. The record is cargo's own, and a test checks that it is still there. A dependency's feature
that is named on cargo's command line is not seen.

**Review.** A real `cargo test`, with `REPRISE_PACKAGE` naming another package, checked the right build under the default features,
`--features`, `--no-default-features` and `--all-features`. Neither a stale patch nor a bad profile satisfied `expect_failure`.
