# review-158: Hunts with 64 other profiles deleted a profile's corpus

Found by the repeated audit.

## How it showed

After hunts with 70 other profiles, the audit found the first one's 96 plans gone (promise F44). That costs only time.

## Cause

The database kept the latest 64 corpora, however small.

## Fix

It keeps 1 GiB of them. Each counts for 256 KiB more than its size, which bounds their number at about 4,000.

## Test

`corpora_are_kept_by_their_size_and_not_by_their_number` in `reprise/farm/tests/database/guided.rs`.

## Cost

The database may hold more corpora. There is still a limit, since any user can make up profiles.

**Review.** The audit's case for F44 held on 38e112be.
