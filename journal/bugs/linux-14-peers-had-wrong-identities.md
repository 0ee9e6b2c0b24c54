# linux-14: peers and senders had the wrong identity

Found by the outside check of the emulation, at 38dd6d1f.

## How it showed
`SO_PEERCRED` gave user 1000 and the caller's own process, so PostgreSQL refused its own `psql`. A signal named its receiver as its sender.

## Cause
Both were made up when they were read.

## Fix
Credentials are noted at `connect`, `listen` and `socketpair`. Each pending signal keeps its own `siginfo_t`, which replaces the special cases for children and timers.

## Test
`reprise/linux/tests/linux/other_processes.rs`, which is compared with real Linux.

## Cost, and what is left
None.
