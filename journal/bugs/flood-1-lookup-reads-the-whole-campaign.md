# Looking up a batch's seeds read all of a campaign's failures

**Found by** the outside check of floods.

**How it showed.** In two floods of four, one statement took up to 7.5 s, and exchanges were refused.

**Cause.** PostgreSQL takes a campaign that is newer than its statistics to have one row. Any index that begins with the campaign then seems good, and filtering seems cheaper than looking up a list.
The same held for the grouper's reads, second passes, changed rows, failure types, short runs' plans and the joining of ranges.

**Fix.** Such queries look up each key by itself, and name their index by an order while sorting is off (`database/sql/by_key.rs`). The layout is unchanged.

| Not chosen | Why |
|---|---|
| `ANALYZE` more often | A flood outgrows the statistics within a second. |
| Another index | It changes the layout, and the primary key would still seem as good. |
| No sorting in any query | Others would then read a whole index for its order. |

**Cost.** Two trivial statements around each such query, in the same round trip.

**Test.** `postgres_reads_no_more_*` in `reprise/farm/tests/database/flood.rs` counts pages. Before the fix, 20,000 more rows took one lease from 348 pages to 4,283.
