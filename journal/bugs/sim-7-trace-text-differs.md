# SIM-7: a finding's trace file could differ between replays

Found by the audit of 3b9bb35, in its review of the simulator.

## How it showed
A node logged an address. Twenty failing seeds gave an ordinary finding, and two replays of it wrote different trace files.

## Cause
The trace hash leaves out log lines and descriptions, and their text was compared for one run in 512 only.

## Fix
A traced run hashes its text into the flight recorder. A failure's second run is now traced too, and the check compares the two hashes.
A difference is the finding "the words of the trace". Nodes' states, which only `--states` prints, are not compared.

## Test
`nondeterminism_that_only_reaches_a_log_line_is_caught_in_every_failing_seed`, in the driver's `supervision` tests.

## Cost
A violation has two traced runs and one untraced, where it had one and two. A crash or a hang has one run more.

**Review.** An address in a log line, in a violation's summary or in the reason for an exit was called nondeterminism, and so was the log line in short runs. One in a panic's message, or printed before it, leaves the symptom and the trace file alike in every replay, but not the summary or evidence.
