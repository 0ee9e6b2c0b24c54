# tester-13: a hunt that was stopped early passed

Found by the audit of 3b9bb35, in its check of the tester.

## How it showed
After SIGTERM, `hunt --seeds 0..3000` exited with 0, having checked one or two seeds.

## Cause
The exit status ignored the campaign's status. A farm's follower made an exception for Ctrl-C, to match.

## Fix
A campaign that is stopped or still running, and has seen no bug, is `incomplete`: exit status 2, with `error` in its JSON and an error in its JUnit report.
A hunt that ends with an error writes such a report too, so that an earlier green one is not left in place. An interrupted `zoo` that found nothing also exits with 2.

## Test
`driver::verdicts::a_hunt_that_is_stopped_or_cannot_start_is_an_error_in_junit_too`. The three tests of Ctrl-C, local and on a farm, expected 0 and now expect 2.

## Cost
A script that ends a hunt with `timeout` must use `--seconds` instead.

**Review.** SIGTERM and SIGINT gave exit status 2 and no green report. SIGHUP and SIGQUIT left an earlier hunt's green report in place, so a hunt now replaces that as it starts (`a_hunt_that_is_killed_leaves_no_earlier_junit_report_in_place`).
