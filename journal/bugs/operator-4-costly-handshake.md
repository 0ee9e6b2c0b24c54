# operator-4: a stranger's TLS handshake froze a node

Found by the audit of 3b9bb35, in its review of the operator's tools.

## How it showed

A stranger offered the peer port ten certificates that named each other as issuer. Refusing them held the event loop for over 4 s.

## Cause

The verifier tried the intermediate certificates in every order. Nothing limited the time that one turn of the loop spent on handshakes.

## Fix

More than three intermediates are refused before the verifier runs, on incoming and outgoing links. Links that have not said hello share
2 ms of each turn, plus the read that crosses that limit, and newcomers are accepted only once the earlier ones have been read.

## Test

`strangers::a_long_chain_of_certificates_is_refused_cheaply_in_both_directions` measures the event loop's CPU time.
In the audit's script a refusal now took at most 0.1 s, and none of 681 writes failed.

## Cost

A node whose own certificate comes with more than three intermediates refuses to start.

**Review.** About 800 connections fed the peer port endless handshakes, a byte at a time, and 1,200 the client port. All of 40 logins and writes succeeded, within 1.1 s; a backup worked, and a peer rejoined in 3 s.
