# review-243: an address in a panic's message changed the violation from replay to replay

Found by a review of the fixes that followed the audit.

## How it showed
A message with `{:p}` gave another summary each time, with the same symptom and trace.

## Cause
Addresses differ between processes on purpose, and the summary quoted the message.

## Fix
In a crash's summary and evidence, a number after `0x` that lies where Linux puts a process's memory is shown as `0x…`.

## Test
`supervision::crashes::an_address_in_a_panics_message_leaves_the_failure_the_same_in_every_process`.

## Cost
Another number of twelve hex digits can be blanked too. An address that is printed in decimal still varies.

**Review.** A message with addresses of the heap, a large block, a static, a function and the stack, in both cases of hex and on two lines, gave one violation in three replays. `0xdeadbeef` was kept.
