# operator-14: `status` called it safe to stop a node while another was stopping

Found by the audit of 3b9bb35, in its review of the operator's tools.

## How it showed

A script that restarted each node and waited for `chainkv status` to exit with 0 stopped all five together.

## Cause

The exit status ignored `slow:stopping`, and a node noticed SIGTERM only at its next timer. `status` also counted answers, so one address
given five times passed.

## Fix

`status` exits with 1 if any node is stopping or slow. Each member of the chain must answer for itself, with the same cluster and epoch.
A node looks for SIGTERM at every event.

## Test

`operating::status_fails_from_the_moment_that_a_node_is_told_to_stop`. In the audit's script writes now stopped for 0.1 s, and none failed.

## Cost

None.

**Review.** Five addresses that named only four nodes gave exit status 1.
