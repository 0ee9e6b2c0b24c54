# operator-5: silent connections locked clients out and ended the process

Found by the audit of 3b9bb35, in its review of the operator's tools.

## How it showed

Under a limit of 4,096 open files, 4,000 silent connections left a client with the password unanswered. With 300 more on the peer port,
the node exited at its next log file.

## Cause

The host stopped accepting below `connections_max`, so the gateway never closed a stranger to make room. Strangers on the peer port could
hold every descriptor that was meant to be spare.

## Fix

One budget (`os/descriptors.rs`) reserves descriptors for files and peers, and `serve` lowers `connections_max` to what is left. When
the host is full, it drops a closed connection that it was still draining. It accepts clients only between rounds of reads, so a flood cannot
displace a client whose login is waiting to be read. On the peer port a new connection is safe for 50 ms, and those from hosts that are not
in `peers` are displaced first.

P-384 is no longer offered for key exchange. With it, a flood of handshakes from four processes kept a login waiting for 9 s. Without it, the
longest of 174 took 0.5 s, and a restarted peer rejoined in 0.7 s.

## Test

`strangers::silent_connections_keep_out_no_client_or_peer_and_leave_descriptors_for_files`. The audit's script holds.

## Cost

Under a limit of 4,096 open files, a node takes 3,328 clients, where it took 3,840. It says so as it starts.
A client must support X25519 or P-256, as TLS 1.3 requires. A flood of more handshakes than one core can answer still delays new connections.

**Review.** With a limit of only 300 descriptors, under a flood of silent connections on both ports, the node kept writing log files, a backup worked, and a peer rejoined in 1.3 s.
3 of 40 clients failed: with so few places, a flood can displace a client before it has logged in. [That is fixed too](operator-5-flood-displaces-logins.md).
