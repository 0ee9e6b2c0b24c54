# chain-3: a few clients that scan make the chain drop its tail (also engine-10 and clients-5)

Found by the outside check of the protocol, at 38dd6d1f.

## How it showed
With 250,000 unsaved keys, ten scanners changed the chain 11 times in 30 s.

## Cause
Each page passed over all unsaved changes in the handler, and each count copied them.

## Fix
`Changes` also lists its keys in shared blocks of 1,024, each sorted once as it fills. A page merges the blocks from its first key on, and a count shares them with its job.

An index that is built only once a scan asks was rejected: building it is the same stall, once for each checkpoint.

## Test
`a_page_costs_about_the_same_however_many_keys_are_unsaved`, and `a_scan_gives_each_key_once_wherever_it_and_its_deletion_lie` for the order.

## Cost, and what is left
Each newly changed key costs 26 more bytes and about ten comparisons, whether or not anyone scans.
