# executables-2: a stuck writer, reader or server was called live

Found by the audit of 3b9bb35, in its check of executables.

## How it showed

A program whose writing or reading thread stopped after a second passed while the other went on. So did a Redis server that answered nobody for most of the calm.

## Cause

The check wanted three writes begun late, and did not look at reads. The register clients were satisfied for good by their first answers in the calm.

## Fix

`checks/liveness.rs` judges reads and writes apart. If a kind was left unanswered or keeps failing, one must succeed in the calm's last quarter.
The register clients write and read again late in the calm.

## Test

`a_stuck_writer_or_reader_is_found_although_the_other_goes_on` and `a_redis_server_that_stops_answering_during_the_calm_is_not_live` in `reprise/cli/tests/executables/verdicts.rs`.

## Cost

A client must try again, within the calm, a kind of call that it left unanswered, if it made such calls all through the trial run. Systems that use `RegisterClients` make up to 17 more calls
in a run, so their trace hashes change. One stuck writer among several that go on still looks like a timeout.

**Review.** A correct program that gave up on one write during a pause, and then only read, was blamed in 6 of 6 seeds. The trial run now records
which kinds of call a machine makes all along, and a call of another kind that faults left unanswered is excused. A writer that sticks only after a
restart is still found. Test: `a_call_that_faults_left_unanswered_is_held_against_a_program_only_if_it_makes_many`.
