# executables-2: a stuck writer, reader or server was called live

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

A client must try again, within the calm, a kind of call that it left unanswered. Systems that use `RegisterClients` make up to 17 more calls
in a run, so their trace hashes change. One stuck writer among several that go on still looks like a timeout.
