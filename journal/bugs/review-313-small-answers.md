# review-313: small answers that differed from the documents, or from Redis

Found by a tester of the store's clients. The transaction's limit was fixed later, with [IDs for transactions](../ids-for-every-write.md).

## How it showed
1. `SCAN 0 MATCH [c-a]` omitted the key `b`.
2. With TLS, a connection beyond `connections_max` was closed without `ERR`.
3. A client that half-closed behind its command got no reply.
4. An `MGET` of 4,194,240 bytes was refused, and so is a transaction that reads just under 1 MiB.

## Cause
1. Redis swaps the ends of a reversed range.
2. The host dropped the output of a client that was closed in its handshake, so that it could not keep a socket.
3. The end of input was reported as a closed connection at once.
4. Both limits counted the replies' encoding.

## Fix
1. The ends are swapped.
2. Such a client has two seconds to finish its handshake. Like any closed connection that lingers, it holds no slot, and makes way when sockets are short.
3. The end of input is reported once the client has its replies, if it came within 250 ms of the last input. A half-close looks like a close, and the unsent commands of
   a client that has timed out and left should still be dropped: they would land behind its retries, and add to an overload.
4. A command's limit counts only values. That changes no logged request, in which the lower limit of a transaction, or of eight keys, comes first.

**The transaction's limit is unchanged.** Its replies are replicated state. With another count, a node that replays a log of 3b9bb35 would differ from one whose checkpoint covers it.
A marker in new entries would tell them apart, but it is a new logged command, which no earlier program can read. That should wait for the next change of format, since the refusal is truthful and the gap is a few bytes a value.

## Test
Each failed without its fix: `patterns_mean_what_they_do_in_redis`, `a_full_node_tells_a_client_why_it_is_refused_and_lets_no_silent_one_stay`,
`a_client_that_half_closes_behind_its_commands_gets_their_replies` and `a_command_may_read_anything_less_than_4_mib_of_values`.
`a_transaction_may_read_1_mib_of_values` is expected to fail.

## Cost
A refused client costs a handshake. A client that closes straight after sending has its commands executed until a reply finds it gone, and keeps its slot until then.

**Review.** 603 half-closed pipelines of 1 to 30,000 commands, with and without TLS, got all 3.7 million replies. A full node gave `ERR` to 200 of 200 clients under TLS, and the sockets of clients that closed or never read were freed.
Replicas agreed after replaying a log of 3b9bb35 (see [review-311](review-311-replayed-reads-silence-a-node.md)). The reversed range was only read. No existing test changed.
