# engine-6: `SCAN` never gets past a long range of deleted keys

Found by the outside check of the engine, at 38dd6d1f.

## How it showed
With 300 MB deleted and not yet merged, 14 of 14 tries timed out.

## Cause
The engine passed over deletions without telling its caller, so a page's work had no bound.

## Fix
`View::walk` shows deletions, and the bytes passed over, replaced entries included. A page ends after 4 MiB. Each source of a page says how far it was read, and the page ends at the least of those, so a short page no longer means the end.

The sweep of transfer IDs keeps its walk. It has no deadline, and never begins again.

## Test
`a_page_ends_within_a_long_range_of_deleted_values`.

## Cost, and what is left
A scan of long values takes more pages.
