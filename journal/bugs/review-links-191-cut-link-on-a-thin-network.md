# review-191: on a full thin network, a cut link stopped writes for over 4 s (fixed, but for the thinnest)

Found by a review of the fixes that followed the audit.

## How it showed

Load filled links of 8 Mbit/s, and one member's messages to the member before it were lost. In a schedule test writes stopped for 4.5 s, where one failure may stop them for 4.

## Cause

[The fix of review-72](review-links-72-thin-networks.md) let a peer be 4 s late on any network of under 12 Mbit/s, although that time was chosen for 1 Mbit/s.

## Fix

It is 2 s once any link has carried 4 Mbit/s. At 5, 8 and 10 Mbit/s, thirteen kinds of cut then stopped writes for at most 4.0 s. The worst was a tail that hears nobody.
On real processes with no fault, twenty writers still changed no chain in ten runs of 25 s, at 3 to 10 Mbit/s, with writes of 65 kB and 1 MB.

**Still open:** at 1.3 Mbit/s such a cut stopped writes for up to 4.1 s, and at 1 Mbit/s for 7 to 13 s. There a dead node stopped them for up to 11 s too.
A shorter allowance was tried for review-72, and let load alone change the chain.

## Test

`narrow_links::a_cut_link_stops_writes_*`, in `chainkv/fuzz/tests/schedules`. The one for the thinnest networks is expected to fail.

## Cost

None was measured.
