# Address hints and broadcast: gaps for which the program was blamed

## How it showed
A program that asks `mmap` for an address of its own choice and aborts if it never gets one, as tcmalloc does, was a `program_crash`.
Two nodes that find each other by broadcast failed `liveness`, since `sendto` gave `ENETUNREACH`.

Reading the same code showed four more of the kind: `MAP_FIXED_NOREPLACE` outside the process's slot gave `EEXIST`, a reservation of over
250 GiB gave `ENOMEM`, and so did `bind` and `connect` fail for a broadcast or multicast address.

## Options for hints
- **`unsupported` at the first hint that is not followed.** Go hints 128 times at each start, and V8 in nearly every call. Neither would run.
- **A refusal, as for `io_uring`:** a failure within a second is `unsupported`. Node always has a recent hint, so its real crashes would be hidden.
- **A refusal that lapses once the program shows that it copes.** Chosen. It copes if it stores to the mapping that it got, changes its protection,
  maps over it, or gets as much again where it asked or with no hint. Go does the last, and V8 the second.

Only the third was built. Following the hints needs an address space for each process, which is separate work.

The two errors of `mmap` are now ordinary refusals. Broadcast and multicast addresses are `unsupported` at once, since a program that
ignores a failed `sendto` fails much later.

## Tests
In `reprise/linux/tests/linux/failures.rs`: `a_program_is_not_blamed_for_needing_addresses_that_linux_would_give`, its control
`a_program_that_has_coped_with_another_address_is_blamed_for_its_crash`, and `broadcast_and_multicast_are_unsupported_and_not_an_error_of_the_network`.
