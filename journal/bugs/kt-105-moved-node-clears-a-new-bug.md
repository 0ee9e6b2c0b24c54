# KT-105: moving a bug to another node cleared a new one

Found by reading the project's records.

## How it showed

The base fails on node 0, and the change on nodes 1 and 2: `inherited`.

## Cause

One shuffled plan that told against the base was enough.

## Fix

All orders of the nodes are run on both builds, and the change may have no more failing ones than the base. A change that fixes a bug on one node and brings its twin on another has the runs of one that moves it, and still passes.

## Test

`driver/tests/triage/near_the_plan.rs`: `moving_an_old_bug_to_another_node_does_not_clear_a_new_one_on_a_third`.
