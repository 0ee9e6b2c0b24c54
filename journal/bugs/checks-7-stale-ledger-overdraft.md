# checks-7: stale ledger overdraft

**Found by** the outside check of the checks of histories.

**How it showed.** Under `stale_reads`, an account spent 170 of its 100 and passed.

**Cause.** A debit counted only once reads had to show it.

**Fix.** The transfers are also checked by themselves, at their true times, including the search for an order.

**Test.** `stale_reads_allow_no_overdraft`.
