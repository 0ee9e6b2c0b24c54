# store-17: a retry paid twice after 100 million newer IDs

Found by reading.

## How it showed
At 24,000 transfers a second, an ID expired after 69 minutes, and sooner beside long replies. A client that repeated a transfer after that moved the money again.

## Cause
IDs were kept by count, to bound their space, and an expired one could not be told from a new one.

## Fix
[Every ID is kept for good](../ids-for-good.md).

## Test
`no_number_of_newer_ids_makes_a_repeat_pay_again` and its neighbours in `chainkv/fuzz/tests/hostile/transfer_ids.rs`. `zoo/late-retry-pays-twice.patch` brings the bug back at a millionth of its scale.

## Cost
79 bytes of disk for each transfer, for good.
