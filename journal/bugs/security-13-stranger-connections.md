# security-13: A stranger could hold all of a coordinator's connections

Found by the audit of 3b9bb35, in its check of security.

## How it showed

17,000 connections with no token each asked for `/healthz` every 10 s. No user's request was answered.

## Cause

A full coordinator stopped accepting, and closed nothing.

## Fix

It always accepts, and makes room by closing the oldest connection of the address that has most without a token. If those are under a quarter of all, it closes
one of the token that has most, so a user cannot do the same. The limit is lower if the process may have few descriptors.

## Test

`strangers_connections_neither_keep_a_user_out_nor_close_a_users` in `reprise/cli/tests/farm/security.rs`.

## Cost

One short lock for each request with a token.

**Review.** Two processes kept a coordinator with 1,024 descriptors full, from ever new addresses, with silence, half a request or a wrong token.
Five hunts passed meanwhile, each within 2 s.
