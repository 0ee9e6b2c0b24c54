# security-18: Corpus uploads took a coordinator past 1 GiB

Found by the audit of 3b9bb35, in its check of security.

## How it showed

After 40 uploads, each of one entry with four million features, a coordinator kept over 1,260 MiB.

## Cause

An entry's features were truncated, but kept their memory. And only the number of corpora and entries was bounded, not their size.

## Fix

The memory is given back. A coordinator cuts each copy to 48 MiB, dropping its least valuable entries, and drops the least recently used copies beyond
320 MiB. Stored shares are no longer added to a copy's own, which let them grow.

## Test

The unit tests in `reprise/campaign/src/guided/corpus.rs` and `reprise/farm/src/database/corpora.rs`.

## Cost

A farm's corpus of very large plans has fewer than 4,096. A copy that gives way loses what it had not saved.

**Review.** Downloads that were never read still exhausted the memory: see [review-110](review-110-unread-answers.md).
