# operator-17: a password without TLS kept no local process out

Found by the audit of 3b9bb35, in its review of the operator's tools.

## How it showed

On loopback, with passwords and no TLS, a process that knew no password took a stopped node's peer address, and read and overwrote a key.

## Cause

Only TLS proves who a peer is, and that configuration was accepted.

## Fix

`password_file` and `operator_password_file` need `[tls]`.

## Test

`secured::a_password_without_tls_is_refused`. The audit's script holds.

S57 in the audit's `store/check` drops `[tls]` to test a foreign directory, and would now pass for the wrong reason. The copy in `tests/audit/` drops the passwords too.

## Cost

A node with such a file exits with 2. Add certificates from `chainkv init`, or remove the passwords.

**Review.** A file with only the operators' password and no TLS is refused too.
