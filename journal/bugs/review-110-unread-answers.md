# review-110: Answers that were never read took a coordinator past 2 GiB

Found by a review of the fixes that followed the audit.

## How it showed

A user uploaded a corpus of 41 MB, asked for it on 50 connections, and read nothing. The coordinator kept 2,377 MiB. Its limit in the Kubernetes recipe is 1 GiB.

## Cause

Requests and corpora had bounds. An answer stayed in memory until it was read, and nothing bounded how many did.

## Fix

Every answer counts against its connection until it has been sent. Beyond 256 MiB, the token that has left most unread loses its oldest such connection.
The same case now peaks at 724 MiB.

## Test

`a_user_who_leaves_large_answers_unread_loses_those_and_nobody_else_does` in `reprise/cli/tests/farm/security.rs`.

## Cost

Two short locks for each answer of over 8 KiB. If honest users have over 256 MiB under way at once, a download is cut off and its client asks again.

**Review.** Answers that were still being made had no such bound: see [review-152](review-152-one-user-fills-the-queues.md).
