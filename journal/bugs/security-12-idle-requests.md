# security-12: One user's idle requests held up every worker

Found by the audit of 3b9bb35, in its check of security.

## How it showed

Twelve requests declared 8 MiB and sent nothing. Another user's hunt nearly stopped, and its leases expired.

## Cause

A body reserves its declared size, from one pool that workers shared with users.

## Fix

Workers have a pool of their own, and each user may hold a quarter of the users'.

## Test

`one_users_idle_requests_hold_up_neither_workers_nor_other_users` in `reprise/farm/tests/coordinator.rs`.

## Cost

Bodies may take 64 MiB of a coordinator's memory, not 32.

**Review.** Beside 8,000 connections that kept asking for a write, a colleague's hunt took 4 s. Requests for large copies did stall it: see [review-152](review-152-one-user-fills-the-queues.md).
