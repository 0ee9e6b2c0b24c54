# A summary that the farm had cut let `--ignore` hide another bug

**Found by** the outside check of the farm, at 38dd6d1f.

**How it showed.** Two bugs gave different reasons after 250 balances. The farm ignored both, and a local hunt only one.

**Cause.** Workers cut a summary at 1,000 bytes, and no wording differs from the few words that were left.

**Fix.** A cut summary keeps each new word of the rest, up to 16 KiB. A bug's wording is also learnt from fresh runs first, which covers records that were cut earlier.

**Cost.** A stored failure may be up to 30 KiB larger.

**Test.** `a_summary_that_is_cut_keeps_the_words_that_tell_two_bugs_apart`, in `reprise/farm/src/api/abridge.rs`.
