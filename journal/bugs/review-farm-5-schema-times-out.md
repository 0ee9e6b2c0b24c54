# review-farm-5: A new database could not be set up on a busy machine

Found by the project's tests on a busy machine.

## How it showed

At a load of 300, three tests on PostgreSQL failed as they opened an empty database, with "no answer in 5s".

## Cause

By reading: the whole schema was one call with the time limit of one statement, and PostgreSQL syncs each index as it makes it.

## Fix

The schema has the time limit of an upgrade.

## Test

None of its own. Every test on PostgreSQL sets a database up.

## Cost

If a server falls silent just then, a coordinator waits for its connection to break, and not for five seconds.

**Review.** With each schema statement delayed by half a second, PostgreSQL was set up in 14 s. Of two coordinators that started together,
the second waited and then served. A `token create` during the set-up gave up after 5 s, with a clear error.
