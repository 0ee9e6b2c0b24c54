# FARM-20: A bug that came after 250 other symptoms was not listed

Found by the audit of 3b9bb35, in its check of the farm.

## How it showed

A local hunt listed 341 symptoms. On a farm 91 of them shared one finding, and a rare bug was among those. A first fix raised the limit to 2,000,
and a review found 703 of 2,703 symptoms unlisted.

## Cause

Every transaction read a campaign's list of failure types, and findings were written as a whole under the farm's lock, so their number was limited.

## Fix

Symptoms are never merged. Failure types are looked up by digest in their table, and findings are written 500 to a transaction. Memory still needs a
bound, so a campaign stops at 10,000 symptoms or 96 MiB of examples, as it does at a million failures. It lists every symptom of every seed that it checked.

## Test

`each_of_thousands_of_symptoms_is_a_finding` in `reprise/farm/tests/database/findings.rs`, and `a_build_cannot_invent_symptoms_without_end` in
`database/state/progress.rs`. They replace a test that expected symptoms to be merged.

## Cost

Layout 8 has one more column and index, and a failure's row has two more bytes. The upgrade rewrites PostgreSQL's table of failures. A transaction with failures
makes one more query, in the same round trip. While over 500 findings of a running campaign are being replaced, a reader can see some old and some new.

**Review.** A build with a new symptom for each of 50,000 seeds was stopped at 10,034. All of those were listed, under different names, and the coordinator
peaked at 125 MiB. Two users' later hunts of a clean build passed.
